package sim

import (
	"errors"
	"fmt"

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
	entries   []entry // by CSN, less one
	committed bayou.Vector
	first     map[string]bayou.CSN // by ID
	digests   map[bayou.CSN]bayou.Digest

	state   *booking.State
	trimmer booking.Trimmer
	model   *model.Model
}

type accepted struct {
	*bayou.Write
	after  []bayou.Name // the tentative writes that its origin held
	commit bayou.CSN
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

// commit gives the next CSN to the named write.
func (l *ledger) commit(name bayou.Name) error {
	c, w := l.head()+1, l.writes[name]
	switch {
	case w == nil:
		return fmt.Errorf("commits %v at %d, which nobody accepted", name, c)
	case w.Seq != l.committed[w.Stream]+1:
		return fmt.Errorf("commits %v at %d, when its stream stands at %d", name, c, l.committed[w.Stream])
	}
	for _, earlier := range w.after {
		if l.committed[earlier.Stream] < earlier.Seq {
			return fmt.Errorf("commits %s %v at %d, before %s %v which its origin held", w.ID, name, c, l.writes[earlier].ID, earlier)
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
