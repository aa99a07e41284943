package model

import (
	"cmp"
	"slices"
	"strings"

	"emberline/client"
)

// This file follows spec/edits.md, "Time that is over".

// madeAt returns the minute in which a write was made, as its entry has that.
func madeAt(e *client.Entry) minute {
	at := e.MadeAt
	if at.IsZero() && e.Shown != nil && e.Write.Amend == nil {
		at = e.Shown.At
	}
	if at.IsZero() && e.AcceptedAt.Unix() >= 60 {
		at = e.AcceptedAt
	}
	return minuteOf(cmp.Or(at, e.CommittedAt))
}

// believed gives the commit's minute in place of one that only a fast clock can have had.
func believed(e *client.Entry, t minute) minute {
	if committed := minuteOf(e.CommittedAt); t > committed+1 {
		return committed
	}
	return t
}

func rewrites(w *client.Write) bool {
	return w.Amend != nil && w.Amend.Rewrite || w.Cancel != nil && w.Cancel.Rewrite
}

func corrects(w *client.Write) bool { return rewrites(w) || w.Release != nil && !w.Release.At.IsZero() }

// changesFrom returns the first minute that the edit at hand may change.
func (m *Model) changesFrom(e *client.Entry) minute {
	switch w := e.Write; {
	case rewrites(w):
		return m.open
	case corrects(w):
		return max(minuteOf(w.Release.At), m.open)
	}
	return max(believed(e, madeAt(e)), m.late, m.open)
}

// goesOnWith returns what the crew of an amended booking expects to have.
func (m *Model) goesOnWith(e *client.Entry) []slot {
	if shown := m.shownTo(e); len(shown) > 0 {
		return shown
	}
	return m.wanted(e.Write.Amend.Needs)
}

// wasRefused reports whether the first answer to an edit, or to its plan, left the booking as it was.
func (m *Model) wasRefused(e *client.Entry) bool {
	return e.Write.Book == nil && e.Shown != nil && e.Shown.Outcome == client.Rejected && m.record(e.Write.ID).instead == nil
}

// spares returns the passed time that an edit leaves its booking, whatever its moment.
func (m *Model) spares(e *client.Entry) []slot {
	var kept []slot
	if m.wasRefused(e) && m.records[targetOf(e.Write)] != nil {
		kept = m.record(targetOf(e.Write)).slots
	} else if other := m.record(e.Write.ID).instead; other != nil && e.Shown != nil && e.Shown.Outcome == client.Rejected {
		kept = m.shownTo(&client.Entry{Shown: other})
	}
	return append(m.givenSince(e), before(since(kept, madeAt(e)), minuteOf(e.CommittedAt))...)
}

// lateUntil returns the moment of an edit that is late, or else zero.
func (m *Model) lateUntil(e *client.Entry) minute {
	w := e.Write
	if w.Book != nil || targetOf(w) == "" {
		return 0
	} else if m.wasRefused(e) && madeAt(e) < minuteOf(e.CommittedAt) {
		return minuteOf(e.CommittedAt)
	} else if corrects(w) || m.record(targetOf(w)).owner == authorOf(e).Name || authorOf(e).Rights == crewRights {
		return 0
	}
	b := m.record(targetOf(w))
	taken := b.slots
	if op := w.Amend; op != nil {
		switch {
		case op.Needs == nil:
			taken = nil
		default:
			taken = without(taken, m.goesOnWith(e))
		}
	}
	if taken = since(taken, madeAt(e)); !m.takesUnheard(e, b, taken) {
		return endOf(before(taken, min(minuteOf(e.AcceptedAt), minuteOf(e.CommittedAt))))
	}
	return endOf(before(taken, minuteOf(e.CommittedAt)))
}

// takesUnheard reports whether some time that a write would take has passed, at a crew that can't have heard of the write.
func (m *Model) takesUnheard(e *client.Entry, b *record, taken []slot) bool {
	if b.owner == authorOf(e).Name || before(taken, minuteOf(e.CommittedAt)) == nil {
		return false
	}
	_, home, _ := strings.Cut(b.owner, "@")
	here := func(w *record) bool { return w.site == e.Site && (m.Lacked == nil || !m.Lacked(w.commit)) }
	return cmp.Or(home, e.Site) != e.Site || !here(b) || b.status == active && !here(b.widened)
}

// withRegained adds to what a booking holds the worked time that an edit was shown, as far as it is free.
func (m *Model) withRegained(e *client.Entry, b *record, held []slot) []slot {
	if e.Shown == nil || rewrites(e.Write) {
		return held
	}
	shown := m.asStored(e.Shown.Unsettled)
	if b.version == "" && e.Write.Amend != nil && len(e.Shown.Slots) > 0 {
		shown = m.shownTo(e)
	}
	m.ask(e)
	defer m.ask(e)
	m.asker.regains = true
	m.asker.shown = without(before(shown, min(m.changesFrom(e), believed(e, madeAt(e)))), slices.Concat(held, m.forgone(e, b)))
	unshown, held := without(held, slices.Concat(m.shownTo(e), shown)), slices.Clone(held)
	for _, s := range m.asker.shown {
		if !m.passes(s, held) || slices.ContainsFunc(unshown, func(o slot) bool { return o.overlaps(s.window) }) {
			continue
		} else if i := slices.IndexFunc(held, s.continues); i >= 0 {
			held[i].end = s.end
		} else {
			held = append(held, s)
		}
	}
	return held
}

// continues reports whether s begins where another slot of its resource ends.
func (s slot) continues(o slot) bool { return s.resource == o.resource && s.start == o.end }

// amendWays is ways for an amend.
func (m *Model) amendWays(e *client.Entry, held []slot) [][]slot {
	needs, cut := e.Write.Amend.Needs, m.changesFrom(e)
	open := slices.DeleteFunc(slices.Clone(needs), func(n client.Need) bool { return minuteOf(n.End) <= cut })
	m.asker.shown, m.asker.cut, m.asker.moment = m.shownFrom(e, cut), cut, max(m.asker.moment, cut)
	m.asker.kept = m.retained(e, held)
	ways := [][]slot{{}}
	if len(open) > 0 {
		ways = m.ways(e, open, held)
	}
	for i, way := range ways {
		if way == nil {
			continue
		}
		worked := m.left(e, held)
		if !rewrites(e.Write) {
			worked = without(before(held, m.asker.moment), without(since(held, cut), slices.Concat(m.goesOnWith(e), m.spared[e.Write.ID])))
		} else if slices.ContainsFunc(way, func(s slot) bool { return s.choice != 0 }) {
			from := believed(e, madeAt(e))
			if m.wasRefused(e) {
				from = max(from, minuteOf(e.CommittedAt))
			}
			worked = without(before(held, max(cut, from)), way)
		}
		if len(open) == 0 && without(m.wanted(needs), worked) != nil {
			ways[i], m.asker.tooLate = nil, true
		} else {
			ways[i] = assemble(m.wanted(needs), way, without(worked, way), cut)
		}
	}
	return ways
}

// assemble gives a booking's slots in their order.
func assemble(wanted, granted, worked []slot, cut minute) (slots []slot) {
	for _, w := range wanted {
		if w.end > cut {
			slots, granted = append(slots, granted[0]), granted[1:]
		} else if within([]slot{w}, worked) {
			slots, worked = append(slots, w), without(worked, []slot{w})
		}
	}
	for i := range slots {
		for slots[i].end > cut && slices.ContainsFunc(worked, slots[i].continues) {
			j := slices.IndexFunc(worked, slots[i].continues)
			slots[i].start = worked[j].start
			worked = slices.Concat(worked[:j], worked[j+1:])
		}
	}
	return append(slots, worked...)
}

// shownFrom returns the choices that an amend was shown, from a minute on. It returns none unless each need with time left has one.
func (m *Model) shownFrom(e *client.Entry, cut minute) (choices []slot) {
	shown, made := m.shownTo(e), madeAt(e)
	for _, n := range e.Write.Amend.Needs {
		var s slot
		if len(shown) > 0 && (minuteOf(n.End) > made || shown[0].end <= made || rewrites(e.Write)) && m.isChoiceOf(n, shown[0]) {
			s, shown = shown[0], shown[1:]
			start := minuteOf(n.Start) + s.end - minuteOf(n.End)
			if s.choice != 0 {
				start = max(start, believed(e, s.start))
			}
			s.start = max(start, cut)
		}
		if minuteOf(n.End) <= cut {
			continue
		} else if s.start >= s.end {
			return nil
		}
		choices = append(choices, s)
	}
	return choices
}

// isChoiceOf goes by a slot's resource, end and choice.
func (m *Model) isChoiceOf(n client.Need, s slot) bool {
	if s.choice > len(n.Else) {
		return false
	}
	f := append([]client.Fallback{{}}, n.Else...)[s.choice]
	return slices.Contains(shifts(f), s.end-minuteOf(n.End)) && (f.Kind != "" || s.resource == m.fleet.spelling(cmp.Or(f.Resource, n.Resource)))
}
