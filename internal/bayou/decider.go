package bayou

import (
	"cmp"
	"errors"

	"emberline/internal/state"
)

// A decider finds the results of a draft's writes, and changes nothing. The draft has one, and so has each of its lanes.
type decider struct {
	draft  *Draft
	rules  Rules
	unread error // why an earlier commit could not be read for the write at hand
}

// errSupposed is for a lane that asks for a commit which it has only supposed.
var errSupposed = errors.New("bayou: a commit has yet to be made")

// decide returns the entry that a write gets if it comes next on r. An express copy that is declined has
// no id in the log, so the id stays free for the ordinary copy.
func (d *decider) decide(r state.Reader, w *Write) (e Entry, work int, err error) {
	e, d.unread = Entry{Name: w.Name, ID: w.ID}, nil
	if first, taken := r.Lookup(w.ID); taken {
		c := CSN(first.Commit)
		e.Result = d.rules.Repeat(r, w, d.repeats(c, w), func() string { _, _, result := d.recall(c); return result })
		return e, workOfRepeat(e.Result), d.unread
	}
	e.Result, work = d.rules.Decide(r, w)
	if declined := d.rules.Declines(r, w, e.Result); declined != "" {
		e.ID, e.Result = "", declined
	}
	return e, work, d.unread
}

// repeats reports whether a write has the same request as an earlier commit.
func (d *decider) repeats(c CSN, w *Write) bool {
	r := Request{d.rules.Hash(w.Body), w.Body}
	if first := d.recently(c); first != nil {
		return d.rules.Hash(first.body) == r.Hash
	}
	same, err := d.draft.past.Repeats(c, r)
	d.unread = cmp.Or(d.unread, err)
	return same
}

// recall returns an earlier commit.
func (d *decider) recall(c CSN) (id, body, result string) {
	if w := d.recently(c); w != nil {
		return w.id, w.body, w.result
	}
	id, body, result, err := d.draft.past.Recall(c)
	d.unread = cmp.Or(d.unread, err)
	return id, body, result
}

// recently returns a commit that the log may lack, or nil.
func (d *decider) recently(c CSN) *decided {
	at, recent := d.draft.at, d.draft.recent
	if c > at {
		d.unread = errSupposed
		return new(decided)
	} else if back := int(at - c); back < len(recent) {
		return &recent[len(recent)-1-back]
	}
	return nil
}
