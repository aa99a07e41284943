package model

import (
	"cmp"
	"fmt"
	"slices"

	"emberline/client"
)

// This file follows spec/plans.md. A step is decided by the code for such a write; trial.go puts the steps of an alternative together.

// Steps returns an entry for each step of the last commit, if that was a plan. It has the result that the rules give the step.
// The cause is there only if the step has not taken effect.
func (m *Model) Steps() []client.Entry { return m.steps }

// NoteFailedStep says which of its steps the cause of the next plan is about, if that is rejected. The log gives that only in words.
func (m *Model) NoteFailedStep(index int) { m.failed = index }

// stepsOf returns the steps of a plan, each with the keep that counts for it, and the same by alternative.
func stepsOf(e *client.Entry) (steps []client.Entry, alternatives [][]client.Entry) {
	steps = e.Parts()
	for i := range steps {
		if w := steps[i].Write; w.Book != nil {
			w.Book = new(*w.Book)
			w.Book.Keep = cmp.Or(w.Book.Keep, e.Write.Keep)
		} else if w.Amend != nil {
			w.Amend = new(*w.Amend)
			w.Amend.Keep = cmp.Or(w.Amend.Keep, e.Write.Keep)
		}
		for _, said := range [...]**client.Shown{&steps[i].Shown, &steps[i].Answered} {
			if w := steps[i].Write; w.Cancel == nil && w.Release == nil && *said != nil && (*said).Outcome == client.Applied {
				*said = nil // a forged plan records no answer
			}
		}
	}
	rest := steps
	for _, a := range e.Write.Plan {
		alternatives, rest = append(alternatives, rest[:len(a.Do)]), rest[len(a.Do):]
	}
	return steps, alternatives
}

func keepsPlan(w *client.Write) bool {
	if w.Keep != nil {
		return *w.Keep
	}
	return slices.ContainsFunc(w.Steps(), func(s client.Step) bool { return keeps(new(s.Write())) })
}

// commitPlan is Commit for a plan.
func (m *Model) commitPlan(e *client.Entry) (err error) {
	steps, alternatives := stepsOf(e)
	var chosen []client.Entry
	m.commit, m.touched, m.turnedDown, m.steps = m.commit+1, m.touched[:0], nil, steps
	m.outdatedSteps = map[string]bool{}
	for i := range steps {
		if own := m.record(steps[i].Write.ID); own.write == nil {
			own.plan, own.instead = e.Write.ID, nil
			for _, s := range steps {
				if targetOf(s.Write) == targetOf(steps[i].Write) && s.Shown != nil && (s.Shown.Outcome == client.Booked || s.Shown.Outcome == client.Applied) {
					own.instead = s.Shown
				}
			}
		}
		if b := m.record(targetOf(steps[i].Write)); b.status != noBooking {
			m.outdatedSteps[steps[i].Write.ID] = m.changed(&steps[i], b, cmp.Or(b.version, b.id))
		}
		m.forestalls = m.onlyForestalls(authorOf(e), steps...)
		m.noteMeant(&steps[i])
		m.compareWithSeen(&steps[i])
	}
	misjudged := m.forestalls || e.Result.Cause == "no_rights" && e.Shown != nil && e.Shown.Stands && m.hasRightsForSteps(authorOf(e))
	v, free := m.takeID(e)
	if free {
		if v, chosen, err = m.choose(e, alternatives); err != nil {
			return err
		}
		m.finish(e, v)
	}
	if r := e.Result; v.outcome != r.Outcome || !v.explains(r.Cause) || len(r.Steps) != len(chosen) {
		return fmt.Errorf("is %s (%s) with %d steps, but the rules say %s %v with %d", r.Outcome, r.Cause, len(r.Steps), v.outcome, v.causes, len(chosen))
	}
	for i := range steps {
		if s := &steps[i]; !slices.ContainsFunc(chosen, func(c client.Entry) bool { return c.Write == s.Write }) {
			m.passOver(e, s)
		}
	}
	if v.outcome == client.Rejected && (leavesWant(e.Result.Cause) || misjudged) {
		m.misjudged = misjudged
		m.wantSteps(e, alternatives)
		m.misjudged = false
	} else if len(chosen) == 1 && chosen[0].Write.Amend != nil {
		m.noteCutShort(chosen[0].Write.Amend)
	}
	return nil
}

// choose returns the verdict on a plan that has got its id, and the steps that it has carried out.
func (m *Model) choose(e *client.Entry, alternatives [][]client.Entry) (v verdict, chosen []client.Entry, err error) {
	by := authorOf(e)
	switch {
	case m.isRevoked(by):
		return rejected("token_revoked", "replica_revoked"), nil, nil
	case !m.hasRightsForSteps(by):
		return rejected("no_rights"), nil, nil
	case e.Shown != nil && e.Shown.Stands:
		return rejected(e.Shown.Cause), nil, nil
	case slices.ContainsFunc(m.steps, func(s client.Entry) bool { return m.record(s.Write.ID).write != nil || m.isForeign(&s) }):
		return rejected(client.IDTaken), nil, nil
	}
	var failed *failure // the first
	for _, n := range orderOfTrial(e) {
		superseded := slices.ContainsFunc(alternatives[n], m.isSuperseded)
		if met := m.isTrue(e.Write.Plan[n].If, e.Site); !met && superseded {
			return rejected(client.Superseded), nil, nil
		} else if !met {
			continue
		} else if a := e.Result.Alternative; a != nil && *a == n {
			return verdict{outcome: client.Applied}, alternatives[n], m.carryOut(alternatives[n])
		}
		fits := func(f *failure) bool {
			return failed != nil || e.Result.Outcome != client.Rejected || e.Result.Cause == client.Superseded || f.explains(e.Result.Cause) && f.step == &m.steps[m.failed]
		}
		f := m.findFailure(alternatives[n], fits)
		if f == nil && failed == nil {
			f = m.failureInOwnHold(e, alternatives[n], fits)
		}
		if f == nil {
			return v, nil, fmt.Errorf("is %s (%s, in step %d), but the rules don't let alternative %d fail so", e.Result.Outcome, e.Result.Cause, m.failed, n)
		}
		if failed = cmp.Or(failed, f); superseded {
			return rejected(client.Superseded), nil, nil
		}
	}
	return cmp.Or(failed, &failure{verdict: rejected(client.Unmet)}).verdict, nil, nil
}

func (m *Model) hasRightsForSteps(by client.Author) bool {
	return !slices.ContainsFunc(m.steps, func(s client.Entry) bool { return s.Write.Cancel == nil && !m.hasRights(by, s.Write) })
}

// failureInOwnHold is for a plan that was shown a refusal, and so is kept out of its site's holds.
// If a hold stops it, and it would fail inside too, it has the cause of that failure.
func (m *Model) failureInOwnHold(e *client.Entry, steps []client.Entry, fits func(*failure) bool) *failure {
	if e.Shown == nil || e.Shown.Outcome != client.Rejected || m.findFailure(steps, func(f *failure) bool { return f.explains("on_hold") }) == nil {
		return nil
	}
	m.inOwnHold = true
	defer func() { m.inOwnHold = false }()
	return m.findFailure(steps, fits)
}

// isSuperseded reports whether a step's author has since changed some part of what it edits.
func (m *Model) isSuperseded(s client.Entry) bool {
	b, asked := m.record(targetOf(s.Write)), releasedPart.when(s.Write.Release != nil)
	if op := s.Write.Amend; op != nil {
		asked = partsOf(op) | shortenedPart.when(op.Needs != nil)
	}
	if b.status != active {
		return asked != 0 && b.status == cancelled && CountedBefore(m.orderID(&s), b.version)
	}
	return m.overtaken(subject{authorOf(&s).Name, ofBooking, b.id}, &s, asked) != 0
}

func orderOfTrial(e *client.Entry) (order []int) {
	if e.Shown != nil && e.Shown.Alternative != nil && keepsPlan(e.Write) {
		order = append(order, *e.Shown.Alternative)
	}
	for n := range e.Write.Plan {
		if !slices.Contains(order, n) {
			order = append(order, n)
		}
	}
	return order
}

// passOver gives its result to a step that has not taken effect in this copy of its plan.
func (m *Model) passOver(plan, s *client.Entry) {
	own, cause := m.record(s.Write.ID), client.NotChosen
	if c := plan.Result.Cause; c == "token_revoked" || c == "replica_revoked" || c == "no_rights" {
		cause = c
	}
	s.Result = client.Result{ID: own.id, Commit: s.Commit, Outcome: client.Conflict}
	if _, free := m.takeID(s); free {
		if cause == client.NotChosen && m.outdatedSteps[s.Write.ID] {
			cause = client.Changed
		}
		s.Result.Outcome, s.Result.Cause = client.Rejected, cause
		m.finishStep(s, rejected(cause))
		own.noSlots = cause == client.NotChosen && s.Write.Book == nil
	} else if plan.Result.Outcome == client.Duplicate && own.commit == m.record(plan.Write.ID).commit {
		s.Result.Outcome = client.Duplicate
	}
}

func (m *Model) finishStep(s *client.Entry, v verdict) {
	m.finish(s, v)
	m.record(s.Write.ID).isStep = true
}

// wantSteps takes a plan that has been rejected for want of a slot.
func (m *Model) wantSteps(e *client.Entry, alternatives [][]client.Entry) {
	n := slices.IndexFunc(alternatives, func(steps []client.Entry) bool {
		return slices.ContainsFunc(steps, func(s client.Entry) bool { return s.Write == m.steps[m.failed].Write })
	})
	if e.Shown != nil && e.Shown.Alternative != nil {
		n = *e.Shown.Alternative
	}
	if slices.ContainsFunc(alternatives[n], func(s client.Entry) bool { return s.Write.Cancel != nil || s.Write.Release != nil }) {
		return
	}
	for _, s := range alternatives[n] {
		if s.Urgent = false; s.Result.Outcome == client.Rejected && (s.Write.Book != nil || len(m.shownTo(&s)) > 0) {
			m.noteWant(&s, m.record(targetOf(s.Write)).booking, client.Rejected, e.Result.Cause)
		}
	}
}
