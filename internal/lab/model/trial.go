package model

import (
	"fmt"
	"slices"

	"emberline/client"
)

// A trial is the run of one alternative. It changes the model itself, and a checkpoint undoes that.
type trial struct {
	lifted  map[*record]bool // the bookings whose slots are not in the calendars
	windows []*record        // that it has cancelled
}

// A failure is the step at which an alternative has failed.
type failure struct {
	verdict
	step *client.Entry
}

// run decides some steps in order, until one fails. It asks for a chooser just before each.
func (m *Model) run(steps []client.Entry, chooserOf func(step *client.Entry) chooser) *failure {
	m.trial = &trial{lifted: map[*record]bool{}}
	m.late, m.spared = 0, map[string][]slot{}
	for i := range steps {
		m.late = max(m.late, m.lateUntil(&steps[i]))
		m.spared[steps[i].Write.ID] = m.spares(&steps[i])
	}
	held, had := map[*record][]slot{}, map[*record][]slot{}
	for i := range steps {
		b := m.record(targetOf(steps[i].Write))
		had[b] = b.slots
	}
	for i := range steps {
		if b := m.record(targetOf(steps[i].Write)); b.status == active || b.slots != nil && amendsSlots(steps[i].Write) {
			held[b] = m.release(b)
			m.claim(b, m.retained(&steps[i], held[b]))
		}
	}
	var filling []*client.Entry
	for i := range steps {
		s := new(steps[i])
		b := m.record(targetOf(s.Write))
		if held[b] != nil { // the step goes by all that its booking had, though others may have some of that by now
			m.release(b)
			b.slots, m.trial.lifted[b] = held[b], true
		}
		was, choose := b.booking, chooserOf(s)
		v := m.try(s, authorOf(s), m.record(s.Write.ID), choose)
		if v.outcome == client.Rejected {
			return &failure{v, &steps[i]}
		} else if m.claim(b, m.release(b)); m.trial.lifted[b] {
			return &failure{rejected("held"), &steps[i]}
		}
		if m.finishStep(s, v); b.status == active && (was.status != active || was.incident != b.incident) {
			filling = append(filling, &steps[i])
		}
	}
	for _, s := range filling {
		if b := m.record(targetOf(s.Write)); m.hasRival(&b.booking, b.incident) || s.Write.Book != nil && m.hasRival(&b.booking, b.meant.incident) {
			return &failure{rejected(client.Filled), s}
		}
	}
	if s := m.stepsOverLimit(steps, had); s != nil {
		return &failure{rejected("over_limit"), s}
	}
	return nil
}

func amendsSlots(w *client.Write) bool { return w.Amend != nil && w.Amend.Needs != nil }

// retained returns what an edit does not give up for the other steps.
func (m *Model) retained(e *client.Entry, held []slot) []slot {
	op, cut := e.Write.Amend, m.changesFrom(e)
	if op == nil {
		return m.left(e, held)
	} else if op.Needs == nil {
		return held
	}
	goes := without(since(held, cut), m.spared[e.Write.ID])
	if !op.Rewrite {
		goes = without(goes, before(m.goesOnWith(e), minuteOf(e.CommittedAt)))
	}
	return without(held, without(goes, m.wanted(op.Needs)))
}

// carryOut runs the alternative that has taken effect, and holds its steps to their recorded results.
func (m *Model) carryOut(steps []client.Entry) error {
	f := m.run(steps, func(s *client.Entry) chooser {
		return func(ways [][]slot) []slot {
			return ways[max(0, slices.IndexFunc(ways, func(way []slot) bool { return slices.Equal(way, slotsOf(s.Result.Slots)) }))]
		}
	})
	if f != nil {
		return fmt.Errorf("has taken effect, but the rules reject its step %s as %v", f.step.Write.ID, f.causes)
	}
	windows := m.trial.windows
	m.trial = nil
	for _, w := range windows {
		m.putBackInService(w)
	}
	for i := range steps {
		s, outcome := &steps[i], client.Applied
		if m.noteClient(s); s.Write.Book != nil || s.Write.Amend != nil {
			outcome = client.Booked
		}
		var slots []slot
		if b := m.record(targetOf(s.Write)); b.version == s.Write.ID && s.Write.Cancel == nil {
			slots = b.slots
		}
		if s.Result.Outcome != outcome || !slices.Equal(slotsOf(s.Result.Slots), slots) {
			return fmt.Errorf("has its step %s %s with %v, but the rules say %s with %v", s.Write.ID, s.Result.Outcome, slotsOf(s.Result.Slots), outcome, slots)
		}
	}
	return nil
}

// findFailure tries an alternative in every way that the rules allow, until it fails in one that fits. It changes nothing.
func (m *Model) findFailure(steps []client.Entry, fits func(*failure) bool) *failure {
	var picks, counts []int // of the choices so far
	pick := func(count int) int {
		if counts = append(counts, count); len(picks) < len(counts) {
			picks = append(picks, 0)
		}
		return picks[len(counts)-1]
	}
	for ; ; counts = counts[:0] {
		restore := m.checkpoint(steps)
		f := m.run(steps, func(s *client.Entry) chooser {
			b := m.record(targetOf(s.Write))
			if s.Result = (client.Result{}); (b.status == maybeLost || b.status == lost && m.unread[b.owner]) && pick(2) == 1 {
				s.Result = client.Result{Outcome: client.Applied, Cause: unknownBooking} // which says that its owner has given it up
			}
			return func(ways [][]slot) []slot { return ways[pick(len(ways))] }
		})
		if restore(); f != nil && fits(f) {
			return f
		}
		for len(picks) > 0 && picks[len(picks)-1] == counts[len(picks)-1]-1 {
			picks = picks[:len(picks)-1]
		}
		if len(picks) == 0 {
			return nil
		}
		picks[len(picks)-1]++
	}
}

// checkpoint returns a function that undoes a run of some steps.
func (m *Model) checkpoint(steps []client.Entry) (restore func()) {
	records, touched := map[*record]record{}, len(m.touched)
	var undo []func()
	m.undoWants = nil
	for i := range steps {
		w := steps[i].Write
		ids := []string{w.ID, targetOf(w)}
		if w.Book != nil {
			ids, undo = append(ids, w.Book.Divert...), append(undo, keepEntry(m.numbered, m.numberOf(&m.record(w.ID).meant)))
		}
		for _, id := range ids {
			b := m.record(id)
			records[b] = *b
			undo = append(undo, keepEntry(m.edits, subject{authorOf(&steps[i]).Name, ofBooking, id}))
			if h := m.holds[id]; h != nil {
				yields := h.yields
				undo = append(undo, func() { h.yields = yields })
			}
		}
	}
	return func() {
		for b := range records {
			m.release(b)
		}
		m.trial, m.touched = nil, m.touched[:touched]
		for b, was := range records {
			*b = was
			m.claim(b, was.slots)
		}
		slices.Reverse(m.undoWants)
		undo, m.undoWants, m.tried = append(undo, m.undoWants...), nil, nil
		for _, f := range undo {
			f()
		}
	}
}

func keepEntry[K comparable, V any](lists map[K][]V, key K) (restore func()) {
	was, had := lists[key]
	if was = slices.Clone(was); !had {
		return func() { delete(lists, key) }
	}
	return func() { lists[key] = was }
}
