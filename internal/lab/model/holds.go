package model

import (
	"maps"
	"slices"

	"emberline/client"
)

// The limits that spec/writes.md gives.
const holdsMax, holdsKeptMax, windowsMax = 1024, 4096, 1024

type hold struct {
	site      string
	resources map[string]bool
	window
	always, inForce bool
	version         string
	opened, engaged uint64   // commits
	yields          []string // bookings that have diverted from it
	keepers         []keeper
}

func (h *hold) meets(s slot) bool { return h.overlaps(s.window) && h.resources[s.resource] }

func (h *hold) contains(s slot) bool {
	return h.start <= s.start && s.end <= h.end && h.resources[s.resource]
}

func (m *Model) anyHold(test func(id string, h *hold) bool) bool {
	for id, h := range m.holds {
		if test(id, h) {
			return true
		}
	}
	return false
}

// onHold is the one rule: inside a hold that is in force, a slot goes only to a write of that site
// which was shown that very slot or was pending, or to one that diverts the hold.
func (m *Model) onHold(s slot) bool {
	return m.anyHold(func(id string, h *hold) bool {
		insider := h.site == m.asker.site && (m.asker.pending || slices.ContainsFunc(m.asker.shown, s.same))
		return h.inForce && h.meets(s) && !insider && !slices.Contains(m.asker.divert, id)
	})
}

func (m *Model) meetsOwnHold(s slot) bool {
	return m.anyHold(func(_ string, h *hold) bool { return h.site == m.asker.site && h.meets(s) })
}

func (m *Model) insideOwnHold(s slot) bool {
	return m.anyHold(func(_ string, h *hold) bool { return h.site == m.asker.site && h.inForce && h.contains(s) })
}

func (m *Model) othersToCome(id string, now minute) (count int) {
	for other, h := range m.holds {
		if other != id && h.end > now {
			count++
		}
	}
	return count
}

func (m *Model) putHold(e *client.Entry) verdict {
	op := e.Write.PutHold
	about := subject{authorOf(e).Name, ofHold, op.ID}
	if m.overtaken(about, e, termsPart) != 0 {
		return rejected(client.Superseded)
	}
	h := &hold{site: op.Site, resources: map[string]bool{}, window: windowOf(op.Start, op.End), always: op.When == client.Always, version: e.Write.ID, opened: m.commit}
	for _, name := range op.Resources {
		r, known := m.fleet.get(name)
		if !known || m.anyHold(func(other string, o *hold) bool {
			return other != op.ID && o.site != h.site && o.meets(slot{resource: r.ID, window: h.window})
		}) {
			return rejected()
		}
		h.resources[r.ID] = true
	}
	old := m.holds[op.ID]
	if h.inForce = h.always || old != nil && old.inForce && old.site == h.site; h.inForce {
		h.engaged = m.commit
	}
	switch {
	case len(op.Resources) == 0:
		delete(m.holds, op.ID)
	case old == nil && len(m.holds) == holdsKeptMax, m.othersToCome(op.ID, minuteOf(e.CommittedAt)) >= holdsMax:
		return rejected()
	default:
		m.holds[op.ID] = h
		if e.Keeping != nil && !h.always {
			m.enlist(h, e.Keeping.Named, true, h.inForce)
		}
	}
	m.noteEdit(about, e, termsPart)
	return verdict{outcome: client.Applied}
}

// switchHold doesn't check the version of a write that names none, as in /v1/results.
func (m *Model) switchHold(e *client.Entry) verdict {
	op := e.Write.SwitchHold
	h := m.holds[op.ID]
	switch {
	case h == nil || h.always || op.IfVersion != "" && op.IfVersion != h.version, op.Act == "" && h.inForce == op.InForce:
		return rejected(client.Changed)
	case op.Act != "":
		return m.act(h, e)
	}
	if m.flip(h, e); h.inForce && e.Keeping != nil {
		m.enlist(h, e.Keeping.Named, false, false)
	}
	return verdict{outcome: client.Applied}
}

// flip puts a dormant hold in force, or stands one down.
func (m *Model) flip(h *hold, e *client.Entry) {
	if h.version, h.inForce = e.Write.ID, !h.inForce; h.inForce {
		h.engaged = m.commit
	} else {
		h.opened, h.engaged, h.yields = m.commit, 0, nil
	}
	h.keepers = slices.DeleteFunc(h.keepers, func(k keeper) bool { return !k.Server || m.isLost(k) })
	for i := range h.keepers {
		k := &h.keepers[i]
		k.asked, k.since, k.Back, k.Answered = h.inForce, m.commit, false, false
	}
}

// setAside releases the bookings that a book may divert, and returns what they had.
func (m *Model) setAside(e *client.Entry, names []string) map[string][]slot {
	aside := map[string][]slot{}
	for _, id := range names {
		if b := m.records[id]; b != nil && b.slots != nil {
			aside[id] = m.release(b)
			m.asker.aside = append(m.asker.aside, aside[id]...)
		}
	}
	if len(aside) > 0 {
		m.asker.leaves = func(granted []slot) (left []slot) {
			for id, slots := range aside {
				slots, _ = m.leftByDivert(e, m.records[id], slots, granted)
				left = append(left, slots...)
			}
			return left
		}
	}
	return aside
}

// leftByDivert returns what a booking keeps of its slots. One that is in the way gets only the time that is over, and that is not granted.
func (m *Model) leftByDivert(e *client.Entry, b *record, slots, granted []slot) (left []slot, inTheWay bool) {
	if !slices.ContainsFunc(slots, func(s slot) bool { return slices.ContainsFunc(granted, s.clashes) }) {
		return slots, false
	}
	cut := max(believed(e, madeAt(e)), min(minuteOf(e.AcceptedAt), minuteOf(e.CommittedAt)))
	if !same(granted, m.shownTo(e)) || m.takesUnheard(e, b, since(slots, cut)) {
		cut = minuteOf(e.CommittedAt)
	}
	return without(before(slots, max(cut, m.open)), granted), true
}

// displace gives those bookings that much back.
func (m *Model) displace(e *client.Entry, aside map[string][]slot, granted []slot) {
	for _, id := range slices.Sorted(maps.Keys(aside)) {
		b := m.records[id]
		slots, inTheWay := m.leftByDivert(e, b, aside[id], granted)
		if inTheWay {
			again := b.status == diverted
			if b.status != cancelled {
				b.status = diverted
			}
			if lost := since(aside[id], endOf(slots)); b.status == diverted && lost != nil {
				m.wantDiverted(b, lost, again)
			}
			m.touch(b, e.Write.ID, b.status)
		}
		m.claim(b, slots)
	}
	for _, name := range m.asker.divert {
		if h := m.holds[name]; h != nil && slices.ContainsFunc(granted, h.meets) {
			h.yields = append(h.yields, e.Write.ID)
		}
	}
}

// breaches lists the causes, of those that the documents give, which the log so far shows for a
// covered write that doesn't get its slots. It is called before the write is applied. If there are
// none, such a write must commit as it was shown.
func (m *Model) breaches(e *client.Entry) (causes []client.Cause) {
	add := func(cause client.Cause, shown bool) {
		if shown {
			causes = append(causes, cause)
		}
	}
	by := authorOf(e)
	revoked := m.isRevoked(by)
	add("token_revoked", revoked)
	add("replica_revoked", revoked)

	add(client.Archived, m.isLate(e.Write) || slices.ContainsFunc(m.shownTo(e), func(s slot) bool { return s.start < m.open }))

	own := m.record(e.Write.ID)
	booking := own
	if op := e.Write.Amend; op != nil {
		booking = m.record(op.Booking)
	}
	edited := booking.cancelled || booking.cancelledBy != nil || booking.status == cancelled || booking.status == diverted
	edited = edited || e.Write.Amend != nil && by.Rights == crewRights && booking.owner != by.Name
	add(client.BreachEdited, edited || m.changed(e, booking, booking.version) || m.overtaken(subject{by.Name, ofBooking, booking.id}, e, slotsPart) != 0)
	if e.Write.Amend != nil {
		m.late = m.lateUntil(e)
		cut := m.changesFrom(e)
		add(client.Past, cut != madeAt(e))
		add(client.BreachEdited, without(since(m.shownTo(e), cut), slotsOf(e.Result.Slots)) == nil) // it has other worked time
		add(client.BreachEdited, m.overtaken(subject{by.Name, ofBooking, booking.id}, e, shortenedPart) != 0)
	}
	if m.noteMeant(e); e.Result.Cause == client.Filled { // which is judged by itself
		add(client.Filled, e.Write.Book == nil)
	}
	m.compareWithSeen(e)
	add(client.BreachEdited, own.stale)
	add(client.BreachRetried, own.write != nil || m.isForeign(e))

	h := m.holds[e.Shown.CoveredBy]
	if h == nil || e.Shown.HoldOpened != 0 && h.opened != e.Shown.HoldOpened {
		return append(causes, client.BreachReleased)
	}
	add(client.BreachReleased, e.Shown.HoldOpened == 0 && !h.inForce)
	add(client.BreachGap, !h.inForce)
	for _, s := range m.shownTo(e) {
		for _, id := range m.calendars[s.resource].during(s.window) {
			if other := m.records[id]; other != booking {
				add(client.BreachDiverted, slices.Contains(h.yields, id))
				for _, last := range []*record{other.filled, m.records[other.version]} {
					add(client.BreachGap, h.opened < last.commit && last.commit < h.engaged)
					add(client.BreachSameSite, last.site == e.Site && last.commit > h.opened)
				}
			}
		}
	}
	return causes
}
