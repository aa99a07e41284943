package model

import (
	"slices"

	"emberline/client"
)

// noteWithdrawal notes a dispatcher's cancel of the book under which another's request is listed.
func (m *Model) noteWithdrawal(e *client.Entry, was *booking, outcome client.Outcome) {
	w := m.wants[m.keyOf(was, m.labelsOfRequest(was))]
	if e.Write.Cancel != nil && outcome == client.Applied && authorOf(e).Name != was.owner && was.status != active && was.status != cancelled &&
		w.Booking == was.id && w.reaches(m.open) {
		m.turnedDown = append(m.turnedDown, turnedDown{Party{was.id, was.owner}, m.steps == nil && !m.hasRival(&booking{request: w.Request}, w.Incident)})
	}
}

// turnedDown is an owner whose request has been withdrawn. It need not be told if that was filled, or by a step of a plan.
type turnedDown struct {
	Party
	mustHear bool
}

// cutShort stands for the cause of a step whose plan has amended the same booking to part of its time instead.
const cutShort client.Cause = "cut short"

// noteCutShort takes the one step that a plan has carried out.
func (m *Model) noteCutShort(done *client.Amend) {
	for _, s := range m.steps {
		op := s.Write.Amend
		if op == nil || op.Booking != done.Booking || s.Result.Outcome != client.Rejected {
			continue
		}
		within := done.Needs != nil
		for _, n := range done.Needs {
			within = within && slices.ContainsFunc(op.Needs, func(o client.Need) bool { return !o.Start.After(n.Start) && !n.End.After(o.End) })
		}
		if s.Urgent = false; within {
			m.noteEditOfPart(&s, m.record(op.Booking), client.Rejected, cutShort)
		}
	}
}

// noteEditOfPart follows the time that a booking's amends were shown and have lost.
func (m *Model) noteEditOfPart(e *client.Entry, b *record, outcome client.Outcome, cause client.Cause) {
	w, by := e.Write, authorOf(e).Name
	lost := outcome == client.Rejected && (slices.Contains(slotCauses, cause) || cause == cutShort) && w.Amend != nil && b.status == active && len(m.shownTo(e)) > 0
	outdated := b.part != nil && CountedBefore(m.orderID(e), b.part.id)
	if outcome == client.Rejected && (!lost || outdated) || w.Amend != nil && w.Amend.Needs == nil {
		return
	}
	if part := b.part; part != nil {
		key := m.keyOf(&part.booking, m.labelsOfRequest(&part.booking))
		if old := m.wants[key]; old.Booking == part.id && old.reaches(m.open) {
			switch {
			case w.Release != nil:
				old.Needs = needsBefore(old.Needs, m.changesFrom(e))
			case w.Amend != nil && !lost && (outdated || by != part.owner && by != part.author):
				old.Needs = unmet(old.Needs, b.slots, nil)
			default:
				old.Needs = nil
			}
			m.setWant(key, old)
		}
	}
	if !lost {
		return
	}
	standIns := append(without(b.slots, m.wanted(w.Amend.Needs)), slot{window: window{0, max(minuteOf(e.CommittedAt), m.open)}})
	if needs := unmet(m.firstChoices(e, w.Amend.Needs), b.slots, standIns); needs != nil {
		b.part = m.record(w.ID)
		b.part.labels, b.part.status = b.labels, refused
		as := listedAs(b.part, cause)
		if cause == cutShort {
			as.Cause = client.NotChosen
		}
		as.Needs, as.Urgent = needs, e.Urgent
		m.setWant(m.keyOf(&b.part.booking, b.labels), want{Unfilled: as})
	}
}

// unmet returns the stretches of some needs in which their own unit is not held, and no other slot stands in.
func unmet(needs []client.Need, held, standIns []slot) (rest []client.Need) {
	for _, n := range needs {
		open := without([]slot{{resource: n.Resource, window: windowOf(n.Start, n.End)}}, held)
		for _, s := range standIns {
			open = without(open, []slot{{resource: n.Resource, window: s.window}})
		}
		for _, s := range open {
			n.Start, n.End = s.start.time(), s.end.time()
			rest = append(rest, n)
		}
	}
	return rest[:min(len(rest), needsMax)]
}
