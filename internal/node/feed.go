package node

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/store"
)

// The feed of changed bookings needs no index. It reads the log, outside the lock, and gives each booking at the last commit that changed it.

// A Feed has the bookings whose last change lies within some commits.
type Feed[T any] struct {
	Bookings []T
	Notes    []string  // of each
	Through  bayou.CSN // the last of those commits
	More     bool      // the replica has later ones
}

// feedEntriesMax bounds how much of the log one page decodes, first to find its bookings and then again for their notes.
const feedEntriesMax = 16 << 10

// ReadFeed returns about limit bookings that have changed after a commit. It never splits a commit. It calls spell under the lock.
func ReadFeed[T any](ctx context.Context, n *Node, s *session.Session, since bayou.CSN, limit int, spell func(state.Reader, state.Booking) T) (f Feed[T], err error) {
	var head bayou.CSN
	for _, s := range []*session.Session{{Commit: since}, s} { // since stays out of the client's session, as it may be a slip
		if err := n.Read(ctx, s, replica.Committed, func(view state.Reader) { head = bayou.CSN(view.Head()) }); err != nil {
			return f, err
		}
	}
	var found, edits []edit
	var log logReader
	if err := n.withLog(ctx, &log, func() (err error) { found, f.Through, err = log.edits(since, head, limit); return err }); err != nil {
		return f, err
	}
	err = n.Read(ctx, s, replica.Committed, func(view state.Reader) {
		f.Bookings, edits = nil, slices.DeleteFunc(slices.Clone(found), func(e edit) bool { row, _ := view.Row(e.booking); return row.Version != e.write })
		for i := range edits {
			b, _ := view.Booking(edits[i].booking)
			noted, _ := view.Lookup(b.Noted)
			f.Bookings, edits[i].noted, edits[i].notedAt = append(f.Bookings, spell(view, b)), b.Noted, bayou.CSN(noted.Commit)
		}
	})
	if err != nil {
		return f, err
	}
	err = n.withLog(ctx, &log, func() error {
		f.Notes, log.decoded = nil, 0
		for i, e := range edits {
			if i > 0 && e.commit != edits[i-1].commit && log.decoded > feedEntriesMax {
				f.Bookings, f.Through = f.Bookings[:i], e.commit-1
				break
			}
			note, err := log.note(e.notedAt, e.noted)
			if f.Notes = append(f.Notes, note); err != nil {
				return err
			}
		}
		return nil
	})
	f.More = f.Through < head
	return f, err
}

// withLog runs read while a reader may use the history.
func (n *Node) withLog(ctx context.Context, log *logReader, read func() error) error {
	return n.acrossShells(ctx, func(sh *shell) error {
		release, err := sh.holdFolder()
		if err != nil {
			return err
		}
		defer release()
		log.history = sh.folder.History
		return read()
	})
}

// An edit is a write that has made or changed a booking.
type edit struct {
	commit, notedAt       bayou.CSN
	write, booking, noted string
}

// A logReader keeps the blocks that it has read.
type logReader struct {
	history *store.History
	blocks  []bayou.Block
	decoded int // entries
	result  schema.Result
}

func (l *logReader) entry(c bayou.CSN) (bayou.Entry, error) {
	for i := len(l.blocks) - 1; i >= 0; i-- {
		if b := &l.blocks[i]; b.First <= c && c <= b.Last() {
			return b.Entries[c-b.First], nil
		}
	}
	b, err := l.history.Read(c)
	if err != nil {
		return bayou.Entry{}, err
	}
	l.blocks, l.decoded = append(l.blocks, b), l.decoded+len(b.Entries)
	return b.Entries[c-b.First], nil
}

// results calls visit with an entry's result, or with that of each of its steps.
func (l *logReader) results(e bayou.Entry, visit func(id string, r *schema.Result)) error {
	steps := schema.StepsOf(e.Result)
	if steps == nil {
		steps = []schema.StepResult{{ID: e.ID, Result: e.Result}}
	}
	for _, step := range steps {
		if err := l.result.Decode(step.Result); err != nil {
			return err
		}
		visit(step.ID, &l.result)
	}
	return nil
}

// edits returns those after a commit, and how far it has read.
func (l *logReader) edits(after, head bayou.CSN, limit int) (edits []edit, through bayou.CSN, err error) {
	for through = after; through < min(head, after+feedEntriesMax) && len(edits) < limit && err == nil; through++ {
		var e bayou.Entry
		if e, err = l.entry(through + 1); err == nil {
			err = l.results(e, func(id string, r *schema.Result) {
				for booking := range r.Changed {
					edits = append(edits, edit{commit: through + 1, write: id, booking: cmp.Or(booking, id)})
				}
			})
		}
	}
	return edits, through, err
}

// note returns the one that a write gave its booking.
func (l *logReader) note(c bayou.CSN, write string) (note string, err error) {
	if c == 0 {
		return "", replica.ErrArchived
	}
	e, err := l.entry(c)
	if errors.Is(err, store.ErrArchived) {
		e, _, err = l.history.Commit(c) // the base has it
	}
	if err != nil {
		return "", err
	}
	err = l.results(e, func(id string, r *schema.Result) {
		if id == write {
			note = r.Note()
		}
	})
	return note, err
}
