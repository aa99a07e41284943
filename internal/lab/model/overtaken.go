package model

import (
	"math"
	"slices"

	"emberline/client"
)

// This file follows spec/edits.md, "Writes that are overtaken".

// A deed is a write about a booking, with what it has left of that.
type deed struct {
	*client.Entry
	verdict
	commit  uint64
	changed bool
	status  status
	left    []slot
	standIn *client.Entry // what its result shows of it, if anything
}

// noteDeed adds the first write under an id to the history of each booking that it is about, other than its own.
func (m *Model) noteDeed(e *client.Entry, v verdict) {
	ids := []string{targetOf(e.Write)}
	if own := m.record(e.Write.ID); e.Write.Book != nil {
		ids, own.booked = e.Write.Book.Divert, own.slots
	}
	for _, id := range ids {
		if b := m.records[id]; b != nil && id != e.Write.ID && (e.Write.Book == nil || b.version == e.Write.ID) {
			d := &deed{Entry: new(*e), verdict: v, commit: m.commit, changed: b.version == e.Write.ID, status: b.status, left: b.slots}
			if m.Lacked != nil && e.Write.Book == nil {
				d.standIn = m.standInFor(d, b)
			}
			b.history = append(b.history, d)
		}
	}
}

// standInFor returns the edit that a primary without a deed's request takes it for. That is nil unless it has changed its booking or come ahead of it.
func (m *Model) standInFor(d *deed, b *record) *client.Entry {
	e := &client.Entry{Write: &client.Write{ID: d.Write.ID}, By: d.By, CommittedAt: d.CommittedAt, MadeAt: d.CommittedAt}
	if !d.changed && (d.Write.Cancel == nil || d.outcome != client.Applied || b.write != nil) {
		return nil
	}
	had := b.booked
	for _, earlier := range b.history {
		if earlier.changed {
			had = earlier.left
		}
	}
	var set parts
	for _, s := range slices.Concat(without(had, d.left), without(d.left, had)) {
		e.MadeAt, set = min(minuteOf(e.MadeAt), s.start).time(), slotsPart
	}
	if edits := m.edits[subject{d.author(), ofBooking, b.id}]; d.changed && d.status == active {
		e.Lines, set = d.Lines, set|edits[len(edits)-1].set
	}
	switch {
	case d.Write.Amend != nil:
		op := &client.Amend{Booking: b.id}
		for part, label := range map[parts]**string{crewPart: &op.Crew, incidentPart: &op.Incident, notePart: &op.Note} {
			if set&part != 0 {
				*label = new(string)
			}
		}
		if e.Write.Amend = op; set&ownerPart != 0 {
			op.For = b.owner
		}
		if set&slotsPart != 0 {
			op.Needs = []client.Need{{}}
		}
	case d.Write.Release != nil && d.left != nil:
		e.Write.Release = &client.Release{Booking: b.id, At: max(minuteOf(e.MadeAt), endOf(d.left)).time()}
	default:
		e.Write.Cancel = &client.Cancel{Booking: b.id}
	}
	return e
}

// recalled returns a booking's history as the primary knows it.
func (m *Model) recalled(b *record) (history []*deed) {
	for _, d := range b.history {
		if m.lacked(d) && d.Write.Book == nil {
			if d = new(*d); d.standIn == nil {
				continue
			}
			d.Entry = d.standIn
		}
		history = append(history, d)
	}
	return history
}

func (d *deed) author() string { return authorOf(d.Entry).Name }

func (d *deed) hasCause(causes ...client.Cause) bool {
	return len(d.causes) > 0 && slices.Contains(causes, d.causes[0])
}

func (d *deed) cameTooLate() bool {
	return d.outcome == client.Rejected && d.hasCause(client.Superseded, cancelledCause)
}

// bounds reports whether a deed is a later edit of a write's session that counts.
func (m *Model) bounds(d *deed, e *client.Entry) bool {
	return m.madeBefore(e, d.Entry) && (d.outcome != client.Rejected || d.cameTooLate() && !rewrites(d.Write))
}

func (m *Model) lacked(d *deed) bool { return m.Lacked != nil && m.Lacked(d.commit) }

// ownMoment returns the moment of an edit, unless it is late.
func (m *Model) ownMoment(e *client.Entry) minute {
	switch w := e.Write; {
	case rewrites(w):
		return 0
	case corrects(w):
		return minuteOf(w.Release.At)
	case m.wasRefused(e):
		return max(believed(e, madeAt(e)), minuteOf(e.CommittedAt))
	}
	return believed(e, madeAt(e))
}

// spanEnd returns the minute until which an overtaken write counts, and what its session has set since.
func (m *Model) spanEnd(e *client.Entry, b *record, owner string) (end minute, set parts) {
	var ends []minute
	endedAt := func(t minute) {
		if believed(e, madeAt(e)) >= t {
			t = 0
		}
		ends = append(ends, t)
	}
	for _, d := range m.recalled(b) {
		w, ended := d.Write, d.changed && d.status != active && !d.hasCause(client.Superseded)
		heard := m.ownMoment(d.Entry)
		if d.author() != owner && d.Site != e.Site && !corrects(w) {
			heard = minuteOf(d.CommittedAt)
		}
		switch {
		case w.Book != nil:
			endedAt(endOf(d.left))
		case w.Release != nil && m.madeBefore(d.Entry, e):
		case ended:
			endedAt(max(heard, endOf(d.left)))
		case w.Cancel != nil:
			if d.outcome == client.Applied && (authorOf(d.Entry).Rights != crewRights || d.author() == owner) {
				endedAt(heard)
			}
		case !m.bounds(d, e):
		case w.Amend != nil && w.Amend.Needs == nil:
			set |= partsOf(w.Amend)
		default:
			if ends = append(ends, m.ownMoment(d.Entry)); w.Amend != nil {
				set |= partsOf(w.Amend)
			}
		}
	}
	if ends == nil {
		return 0, 0
	}
	return slices.Min(ends), set
}

// catchUp carries out an overtaken write within its span. It reports whether the slots have changed, and returns the labels that it may set.
func (m *Model) catchUp(e *client.Entry, b *record, owner, ifVersion string, released bool) (moved bool, labels parts) {
	w, committed := e.Write, minuteOf(e.CommittedAt)
	end, set := m.spanEnd(e, b, owner)
	if !released {
		end = min(end, committed+1)
	}
	start := max(m.ownMoment(e), m.open)
	var shown []slot
	switch {
	case w.Book != nil:
		if start, shown = m.open, m.shownTo(e); shown == nil {
			shown = m.wanted(w.Book.Needs)
		}
	case w.Amend != nil:
		if labels, shown = partsOf(w.Amend)&^slotsPart&^set, m.goesOnWith(e); w.Amend.Needs == nil {
			shown = b.slots
		}
	}
	inSpan := func(slots []slot) []slot { return before(since(slots, start), end) }
	held, had := before(since(b.slots, start), committed+1), b.slots
	if taken := inSpan(without(had, shown)); authorOf(e).Rights != crewRights && !corrects(w) && m.takesUnheard(e, b, taken) {
		start = endOf(before(taken, committed))
	}
	if end <= start || ifVersion != "" && !m.undisturbed(e, b, ifVersion, true) {
		return false, 0
	}
	if w.Amend == nil || w.Amend.Needs != nil {
		m.release(b)
		slots := had
		if w.Book == nil {
			slots = m.withRegained(e, b, had)
		}
		slots = m.spliced(e, slots, shown, window{start, end})
		if moved = slots != nil && (without(slots, had) != nil || without(had, slots) != nil); !moved {
			slots = had
		}
		m.claim(b, slots)
		m.noteWidened(e, b, had)
	}
	if moved && without(b.slots, had) != nil {
		b.filled = m.record(w.ID)
	}
	if moved && w.Release == nil {
		b.moved = m.record(w.ID)
	}
	return moved, labels.when(moved || held != nil)
}

// forgone returns the unsettled time of an edit for which the last amend that was shown it has been overtaken.
func (m *Model) forgone(e *client.Entry, b *record) (forgone []slot) {
	for _, d := range b.history {
		passedOver := slices.ContainsFunc(b.history, func(o *deed) bool { return o.commit == d.commit && o.changed && m.stepIndex(o) < m.stepIndex(d) })
		if !amendsSlots(d.Write) || m.lacked(d) || d.commit == m.commit || passedOver {
			continue
		}
		shown := since(m.goesOnWith(d.Entry), m.ownMoment(d.Entry))
		if forgone = without(forgone, shown); d.cameTooLate() || d.hasCause(client.Superseded) {
			forgone = append(forgone, shown...)
		}
	}
	unsettled := m.asStored(e.Shown.Unsettled)
	return without(unsettled, without(unsettled, forgone))
}

// stepIndex returns a deed's place in its plan. Of a plan's amends of one booking, the first is the last word on forgone time.
func (m *Model) stepIndex(d *deed) int {
	if plan := m.record(m.record(d.Write.ID).plan).write; plan != nil {
		return slices.IndexFunc(plan.Steps(), func(s client.Step) bool { return s.ID == d.Write.ID })
	}
	return 0
}

// isFollowedByAmend reports whether a later amend with needs bounds a release, though it may have changed nothing.
func (m *Model) isFollowedByAmend(e *client.Entry, b *record) bool {
	return slices.ContainsFunc(m.recalled(b), func(d *deed) bool { return amendsSlots(d.Write) && m.bounds(d, e) })
}

// spliced returns what a booking holds once it has, within a span, what is free of the slots that a write was shown.
func (m *Model) spliced(e *client.Entry, held, shown []slot, span window) []slot {
	inSpan := func(slots []slot) []slot { return before(since(slots, span.start), span.end) }
	wanted, leaves := inSpan(without(shown, held)), without(inSpan(without(held, shown)), m.spared[e.Write.ID])
	m.ask(e)
	if m.asker.divert = nil; m.asker.shown != nil {
		m.asker.shown = wanted
	}
	var granted []slot
	for _, s := range wanted {
		if m.asker.kept = without(held, leaves); m.passes(s, granted) {
			granted = append(granted, s)
		} else {
			leaves = slices.Concat(before(leaves, s.start), since(leaves, s.end))
		}
	}
	held = slices.Clone(without(held, leaves))
	for _, s := range granted {
		if i := slices.IndexFunc(held, func(h slot) bool { return h.continues(s) }); i >= 0 {
			s.end, s.choice = held[i].end, held[i].choice
			held = slices.Delete(held, i, i+1)
		}
		if i := slices.IndexFunc(held, s.continues); i >= 0 {
			held[i].end = s.end
		} else {
			held = append(held, s)
		}
	}
	rank := func(s slot) int {
		if i := slices.IndexFunc(shown, s.clashes); s.end > span.end {
			return -1
		} else if i >= 0 {
			return i
		}
		return math.MaxInt32
	}
	slices.SortStableFunc(held, func(a, b slot) int { return rank(a) - rank(b) })
	return held
}

// cancelOfNewOwner returns the moment of a cancel that has come ahead of the book, by the crew that an amend hands the booking to.
func (m *Model) cancelOfNewOwner(e *client.Entry, b *record) (end minute, found bool) {
	end = math.MaxInt64
	for _, d := range m.recalled(b) {
		if d.Write.Cancel != nil && d.outcome == client.Applied && d.commit < b.commit && d.author() == e.Write.Amend.For &&
			authorOf(d.Entry).Rights == crewRights && believed(d.Entry, madeAt(d.Entry))+1 >= believed(e, madeAt(e)) {
			end, found = min(end, max(m.ownMoment(d.Entry), m.open)), true
		}
	}
	return end, found
}

// givenSince returns the passed time that other sites have given a booking after an edit of it was made.
func (m *Model) givenSince(e *client.Entry) (given []slot) {
	b := m.records[targetOf(e.Write)]
	if b == nil || e.Write.Book != nil || b.version == ifVersionOf(e.Write) {
		return nil
	}
	had := b.booked
	for _, d := range b.history {
		if !d.changed {
			continue
		}
		if d.Write.Amend != nil && !m.lacked(d) && believed(d.Entry, madeAt(d.Entry)) > madeAt(e)+1 && d.Site != e.Site && !m.madeBefore(d.Entry, e) {
			given = append(given, without(since(d.left, m.ownMoment(d.Entry)), had)...)
		}
		had = d.left
	}
	if madeAt(e)+1 >= minuteOf(e.CommittedAt) {
		return nil
	}
	return before(given, minuteOf(e.CommittedAt))
}

// left returns what a cancel or a release leaves of some slots.
func (m *Model) left(e *client.Entry, held []slot) []slot {
	return without(held, without(since(held, m.changesFrom(e)), m.spared[e.Write.ID]))
}

func ifVersionOf(w *client.Write) string {
	switch {
	case w.Amend != nil:
		return w.Amend.IfVersion
	case w.Release != nil:
		return w.Release.IfVersion
	case w.Cancel != nil:
		return w.Cancel.IfVersion
	}
	return ""
}

// changed reports whether a write's if_version fails on a booking that has some version.
func (m *Model) changed(e *client.Entry, b *record, version string) bool {
	named := ifVersionOf(e.Write)
	if named == "" || version == "" || named == version {
		return false
	}
	v := m.record(named)
	if v.write == nil {
		return !CountedBefore(named, m.orderID(e)) || version != b.id && !CountedBefore(version, named)
	}
	failed := v.noSlots && v.author == authorOf(e).Name && v.write.Book == nil && m.record(version).commit <= v.commit
	return !failed && !CountedBefore(version, named) || !m.undisturbed(e, b, named, false)
}

// undisturbed reports whether only the author's own edits, as far as they may, have changed a booking since a version.
func (m *Model) undisturbed(e *client.Entry, b *record, named string, overtaken bool) bool {
	for _, d := range slices.Backward(b.history) {
		id, own := d.Write.ID, d.author() == authorOf(e).Name
		if d.commit < b.commit && b.booked != nil && (b.author != authorOf(e).Name || !CountedBefore(b.id, named)) {
			break // the book has come since
		} else if id != named {
			later := overtaken && (d.status != active || m.madeBefore(e, d.Entry))
			if d.changed && !(own && (later || CountedBefore(id, named) || d.commit == m.record(named).commit)) {
				return false
			}
		} else if d.changed || own && m.record(id).noSlots {
			return true
		} else if !overtaken || !own || !d.cameTooLate() || m.lacked(d) {
			return false
		} else if named = ifVersionOf(d.Write); named == "" {
			return true
		}
	}
	return named == b.id
}
