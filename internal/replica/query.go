package replica

import (
	"errors"
	"fmt"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/store"
)

var (
	// ErrUnknown means that the view has no write with that ID.
	ErrUnknown = errors.New("no such write")
	// ErrTruncated means that the bodies of those writes have been dropped here.
	ErrTruncated = errors.New("that part of the log is truncated here")
)

// A Result is what came of a write.
type Result struct {
	ID        string
	Commit    bayou.CSN // zero while tentative
	Pending   bool      // no outcome can be given yet
	Outcome   booking.Outcome
	Cause     booking.Cause
	Slots     []booking.Slot
	Reason    string
	Conflicts []bayou.CSN // different writes that were accepted blind under the same ID
}

// A Record is a write with its result.
type Record struct {
	Result
	Request *booking.Request
	Trimmed bool // Request is only what truncation has left of it

	print uint32 // of its body, if it was found by its ID and that is known
}

// Read returns a view of the state, which is good until the next call.
func (r *Replica) Read(s *Session, view View) (booking.View, error) {
	v, err := r.open(s, view)
	return v.state, err
}

// Record returns the write with this ID and its result in the view.
func (r *Replica) Record(s *Session, view View, id string) (Record, error) {
	if r.CommitOf(id) != 0 && view == Tentative && len(s.Writes) == 0 {
		view = Committed // the answer is the same, and needs no replay
	}
	v, err := r.open(s, view)
	if err != nil {
		return Record{}, err
	}
	return r.record(v, id)
}

// Commit returns the highest CSN that readers see.
func (r *Replica) Commit() bayou.CSN { return r.log.Shown().Commit }

// CommitOf returns the CSN at which readers see an ID committed, or zero.
func (r *Replica) CommitOf(id string) bayou.CSN {
	k, _ := r.log.Committed().Lookup(id)
	return bayou.CSN(k.Commit)
}

func (r *Replica) record(v reading, id string) (rec Record, err error) {
	k, ok := v.state.Lookup(id)
	switch {
	case !ok:
		return Record{}, ErrUnknown
	case k.Commit == 0:
		body, verdict := v.execution(id, k)
		rec, err = describe(v.state, 0, bayou.Entry{ID: id, Body: body, Verdict: verdict})
	default:
		rec, err = r.committedRecord(bayou.CSN(k.Commit))
	}
	rec.print = k.Print
	for _, c := range k.Conflicts {
		rec.Conflicts = append(rec.Conflicts, bayou.CSN(c))
	}
	return rec, err
}

func (r *Replica) committedRecord(c bayou.CSN) (Record, error) {
	e, err := r.history.Entry(c)
	if err != nil {
		return Record{}, err
	}
	return describe(r.log.Committed(), c, e)
}

// Log returns committed writes from after on: at most limit, and no more than one read
// of the history gives. It returns none at the end of the log.
func (r *Replica) Log(s *Session, after bayou.CSN, limit int, bodies bool) ([]Record, error) {
	v, err := r.open(s, Committed)
	shown := r.log.Shown().Commit
	if err != nil || after >= shown {
		return nil, err
	}
	if bodies && after < r.history.Truncated() {
		return nil, ErrTruncated
	}
	b, err := r.history.Read(after+1, true)
	if err != nil {
		return nil, err
	}
	var records []Record
	for c := after + 1; c <= min(b.Last(), shown) && len(records) < limit; c++ {
		rec, err := describe(v.state, c, b.Entries[c-b.First])
		if err != nil {
			return nil, err
		}
		if bodies && rec.Trimmed {
			return nil, ErrTruncated
		}
		records = append(records, rec)
	}
	return records, nil
}

// Changes returns the tentative results that have changed since the cursor; see
// bayou.Log.Changed.
func (r *Replica) Changes(cursor uint64) (changed []Result, next uint64, err error) {
	if !r.ready {
		return nil, cursor, nil
	}
	ids, next := r.log.Changed(cursor)
	if len(ids) == 0 {
		return nil, next, nil
	}
	t := r.log.LastReading() // a second look could move the view on
	v := reading{state: ViewOf(t), tentative: t}
	for _, id := range ids {
		if r.CommitOf(id) != 0 {
			continue // what changed was a later copy of a committed request
		}
		rec, err := r.record(v, id)
		if err != nil {
			return nil, cursor, err
		}
		changed = append(changed, rec.Result)
	}
	return changed, next, nil
}

// describe spells an entry out. The state lends names to the reason.
func describe(state booking.View, c bayou.CSN, e bayou.Entry) (Record, error) {
	req, verdict := new(booking.Request), new(booking.Verdict)
	if err := errors.Join(req.Decode(e.Body), verdict.Decode(e.Verdict)); err != nil {
		return Record{}, fmt.Errorf("%w: write %q: %w", store.ErrDamaged, e.ID, err)
	}
	return Record{
		Result: Result{
			ID: e.ID, Commit: c, Outcome: verdict.Outcome, Cause: verdict.Cause,
			Slots: verdict.Slots(req), Reason: state.Explain(e.ID, req, verdict),
		},
		Request: req, Trimmed: e.Form == bayou.Trimmed,
	}, nil
}
