package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/model"
	"emberline/internal/replica"
)

// The ledger is the truth that replicas are held to: every write that any accepted, and the
// one committed order. The first replica to reach a CSN says which write has it. The ledger
// works out the result for itself, and the model must agree.
type ledger struct {
	requests  *requests
	writes    map[bayou.Name]*accepted
	hasThief  bool
	stolen    map[bayou.Stream]bool      // the thief's
	twins     map[bayou.Name][]*accepted // every write that he has signed under a name; writes has the one that commits
	entries   []entry                    // by CSN, less one
	committed bayou.Vector
	first     map[string]bayou.CSN // by ID
	digests   map[bayou.CSN]bayou.Digest

	state   *booking.State
	trimmer booking.Trimmer
	model   *model.Model
}

type accepted struct {
	*bayou.Write
	after   []bayou.Name // the tentative writes that its origin held
	commit  bayou.CSN
	relayed bool // the thief has passed it on, perhaps without those
	planted bool // the thief has had it parked, so that to hold it is not to have seen it
}

type entry struct {
	*accepted
	verdict                     string
	trimmedBody, trimmedVerdict string
	outcome                     booking.Outcome
	slots                       []booking.Slot
	sum                         uint64 // of the state after it
}

func newLedger(r *requests) *ledger {
	return &ledger{
		requests: r, writes: map[bayou.Name]*accepted{}, committed: bayou.Vector{},
		stolen: map[bayou.Stream]bool{}, twins: map[bayou.Name][]*accepted{},
		first: map[string]bayou.CSN{}, digests: map[bayou.CSN]bayou.Digest{},
		state: booking.NewState(), model: model.New(),
	}
}

func (l *ledger) head() bayou.CSN { return bayou.CSN(len(l.entries)) }

func (l *ledger) at(c bayou.CSN) *entry { return &l.entries[c-1] }

func (l *ledger) sumAt(c bayou.CSN) uint64 {
	if c == 0 {
		return 0
	}
	return l.at(c).sum
}

func (l *ledger) accept(w *bayou.Write, after []bayou.Name) error {
	if _, taken := l.writes[w.Name]; taken {
		return fmt.Errorf("reuses the name %v for %s", w.Name, w.ID)
	}
	l.writes[w.Name] = &accepted{Write: w, after: after}
	return nil
}

func (l *ledger) acceptStolen(w *bayou.Write) {
	twin := &accepted{Write: w}
	l.stolen[w.Stream], l.twins[w.Name] = true, append(l.twins[w.Name], twin)
	l.writes[w.Name] = cmp.Or(l.writes[w.Name], twin)
}

// honest leaves out the thief's writes, which are promised nothing.
func (l *ledger) honest(names []bayou.Name) []bayou.Name {
	return slices.DeleteFunc(slices.Clone(names), func(n bayou.Name) bool { return l.stolen[n.Stream] })
}

// wildStamp is beyond any wall clock. Past it a slow clock can't follow a fast one.
const wildStamp = 1 << 62

// reorderable reports whether the thief could have put w before a write that its origin held.
func (l *ledger) reorderable(earlier bayou.Name, w *accepted) bool {
	held := l.writes[earlier]
	return l.hasThief && (w.relayed || l.stolen[earlier.Stream] || held.planted || held.Stamp >= max(w.Stamp, wildStamp))
}

// knows reports whether a write is as it was accepted. A voter may raise a thief's stamp.
func (l *ledger) knows(w *bayou.Write) bool {
	if l.stolen[w.Stream] {
		return slices.ContainsFunc(l.twins[w.Name], func(t *accepted) bool { return t.ID == w.ID && t.Body == w.Body && t.Stamp <= w.Stamp })
	}
	return l.writes[w.Name] != nil && unproved(l.writes[w.Name].Write) == unproved(w)
}

// commit gives the next CSN to the write that an entry names.
func (l *ledger) commit(got *bayou.Entry) error {
	name := got.Name
	for _, twin := range l.twins[name] {
		if twin.ID == got.ID && (twin.Body == got.Body || got.Form == bayou.Trimmed && booking.Fingerprint(twin.Body) == got.Print) {
			l.writes[name] = twin
		}
	}
	c, w := l.head()+1, l.writes[name]
	switch {
	case w == nil:
		return fmt.Errorf("commits %v at %d, which nobody accepted", name, c)
	case w.Seq != l.committed[w.Stream]+1:
		return fmt.Errorf("commits %v at %d, when its stream stands at %d", name, c, l.committed[w.Stream])
	}
	for _, earlier := range w.after {
		if l.committed[earlier.Stream] < earlier.Seq && !l.reorderable(earlier, w) {
			return fmt.Errorf("commits %s %v at %d, before %s %v which its origin held; their stamps are %x and %x",
				w.ID, name, c, l.writes[earlier].ID, earlier, w.Stamp, l.writes[earlier].Stamp)
		}
	}
	w.commit, l.committed[w.Stream] = c, w.Seq
	if l.first[w.ID] == 0 {
		l.first[w.ID] = c
	}

	e := entry{accepted: w}
	e.verdict, _ = l.state.Execute(w.ID, w.Body)
	e.sum = l.state.Sum()
	l.state.Undo(0)
	var req booking.Request
	var verdict booking.Verdict
	var err error
	if e.trimmedBody, e.trimmedVerdict, err = l.trimmer.Trim(w.Body, e.verdict); err != nil {
		return err
	}
	if err := errors.Join(req.Decode(w.Body), verdict.Decode(e.verdict)); err != nil {
		return err
	}
	e.outcome, e.slots = verdict.Outcome, verdict.Slots(&req)
	l.entries = append(l.entries, e)
	e.applyTo(l.state, booking.Fingerprint(w.Body))
	sent := l.requests.writes[replica.Submission{ID: w.ID, Body: w.Body}]
	return l.model.CommitBy(sent.by, sent.Write, e.result())
}

func (e *entry) applyTo(s *booking.State, print uint32) {
	s.Apply(uint64(e.commit), e.ID, e.trimmedBody, e.trimmedVerdict, print)
}

func (e *entry) result() client.Result {
	r := client.Result{ID: e.ID, Commit: uint64(e.commit), Outcome: client.Outcome(e.outcome.String())}
	for _, s := range e.slots {
		r.Slots = append(r.Slots, client.Slot{Resource: s.Resource, Start: s.Start.Time(), End: s.End.Time(), Choice: s.Choice})
	}
	return r
}

// matches reports whether a replica's copy of the entry is right, in whichever form.
func (e *entry) matches(got *bayou.Entry) bool {
	if got.Name != e.Name || got.ID != e.ID {
		return false
	}
	if got.Form == bayou.Full {
		return got.Body == e.Body && got.Verdict == e.verdict
	}
	return got.Body == e.trimmedBody && got.Verdict == e.trimmedVerdict &&
		(got.Print == 0 || got.Print == booking.Fingerprint(e.Body))
}
