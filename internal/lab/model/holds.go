package model

import (
	"maps"
	"slices"

	"emberline/client"
)

// The limits that docs/api.md gives.
const holdsMax, windowsMax = 1024, 1024

type hold struct {
	site      string
	resources map[string]bool
	window
	always, inForce bool
	version         string
	opened, engaged uint64   // commits
	yields          []string // bookings that have diverted from it
}

func (h *hold) meets(s slot) bool { return h.overlaps(s.window) && h.resources[s.resource] }

func (h *hold) contains(s slot) bool {
	return h.start <= s.start && s.end <= h.end && h.resources[s.resource]
}

// An asker is what holds need to know of the book or amend at hand.
type asker struct {
	site   string
	shown  []slot
	divert []string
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
// which was shown that very slot, or to one that diverts the hold.
func (m *Model) onHold(s slot) bool {
	return m.anyHold(func(id string, h *hold) bool {
		insider := h.site == m.asker.site && slices.ContainsFunc(m.asker.shown, s.same)
		return h.inForce && h.meets(s) && !insider && !slices.Contains(m.asker.divert, id)
	})
}

func (m *Model) meetsOwnHold(s slot) bool {
	return m.anyHold(func(_ string, h *hold) bool { return h.site == m.asker.site && h.meets(s) })
}

func (m *Model) insideOwnHold(s slot) bool {
	return m.anyHold(func(_ string, h *hold) bool { return h.site == m.asker.site && h.inForce && h.contains(s) })
}

func (m *Model) putHold(id string, op *client.PutHold) bool {
	h := &hold{site: op.Site, resources: map[string]bool{}, window: windowOf(op.Start, op.End), always: op.When == client.Always, version: id, opened: m.commit}
	for _, r := range op.Resources {
		taken := m.anyHold(func(other string, o *hold) bool {
			return other != op.ID && o.site != h.site && o.meets(slot{resource: r, window: h.window})
		})
		if _, known := m.fleet.get(r); !known || taken {
			return false
		}
		h.resources[r] = true
	}
	old := m.holds[op.ID]
	if h.inForce = h.always || old != nil && old.inForce && old.site == h.site; h.inForce {
		h.engaged = m.commit
	}
	switch {
	case len(op.Resources) == 0:
		delete(m.holds, op.ID)
	case old == nil && len(m.holds) == holdsMax:
		return false
	default:
		m.holds[op.ID] = h
	}
	return true
}

// maySwitch doesn't check the version of a write that names none, as in /v1/results.
func (m *Model) maySwitch(op *client.SwitchHold) bool {
	h := m.holds[op.ID]
	return h != nil && !h.always && h.inForce != op.InForce && (op.IfVersion == "" || op.IfVersion == h.version)
}

func (m *Model) switchHold(id string, op *client.SwitchHold) {
	h := m.holds[op.ID]
	if h.version, h.inForce = id, op.InForce; h.inForce {
		h.engaged = m.commit
	} else {
		h.opened, h.engaged, h.yields = m.commit, 0, nil
	}
}

// setAside releases the bookings that a book may divert, and returns what they had.
func (m *Model) setAside(names []string) map[string][]slot {
	aside := map[string][]slot{}
	for _, id := range names {
		if booking := m.records[id]; booking != nil && booking.slots != nil {
			aside[id] = m.release(booking)
		}
	}
	return aside
}

// displace gives those bookings their slots back, unless one of them is in the way.
func (m *Model) displace(id string, aside map[string][]slot, granted []slot) {
	for _, other := range slices.Sorted(maps.Keys(aside)) {
		if booking := m.records[other]; slices.ContainsFunc(aside[other], func(s slot) bool { return slices.ContainsFunc(granted, s.clashes) }) {
			booking.cancelled, booking.version = true, id
			booking.known.meddle()
		} else {
			m.claim(booking, aside[other])
		}
	}
	for _, name := range m.asker.divert {
		if h := m.holds[name]; h != nil && slices.ContainsFunc(granted, h.meets) {
			h.yields = append(h.yields, id)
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
	revoked := e.By != nil && slices.ContainsFunc(m.revoked, func(r *client.Revoke) bool { return covers(r, *e.By) })
	add("token_revoked", revoked)
	add("replica_revoked", revoked)

	add(client.Archived, m.isLate(e.Write) || slices.ContainsFunc(shownTo(e), func(s slot) bool { return s.start < m.open }))

	own := m.record(e.Write.ID)
	booking, ifVersion := own, ""
	if op := e.Write.Amend; op != nil {
		booking, ifVersion = m.record(op.Booking), op.IfVersion
	}
	edited := booking.cancelled || booking.cancelledBy != nil || ifVersion != "" && ifVersion != booking.version
	add(client.BreachEdited, edited || e.By != nil && m.superseded(e, e.By))
	add(client.BreachRetried, own.write != nil || m.isForeign(e))

	h := m.holds[e.Shown.CoveredBy]
	if h == nil || e.Shown.HoldOpened != 0 && h.opened != e.Shown.HoldOpened {
		return append(causes, client.BreachReleased)
	}
	add(client.BreachReleased, e.Shown.HoldOpened == 0 && !h.inForce)
	add(client.BreachGap, !h.inForce)
	for _, s := range shownTo(e) {
		for _, id := range m.calendars[s.resource].during(s.window) {
			if other := m.records[id]; other != booking {
				last := m.records[other.version]
				add(client.BreachDiverted, slices.Contains(h.yields, id))
				add(client.BreachGap, h.opened < last.commit && last.commit < h.engaged)
				add(client.BreachSameSite, last.site == e.Site && last.commit > h.opened)
			}
		}
	}
	return causes
}

// A downtime is a service window.
type downtime struct {
	id string
	window
}

func (m *Model) inService(r *client.Resource, w window) bool {
	return r.InService && !slices.ContainsFunc(m.downtimes[r.ID], func(d downtime) bool { return d.overlaps(w) })
}

func (m *Model) takeOutOfService(own *record, op *client.Downtime) bool {
	if _, known := m.fleet.get(op.Resource); !known || len(m.downtimes[op.Resource]) == windowsMax {
		return false
	}
	m.downtimes[op.Resource] = append(m.downtimes[op.Resource], downtime{own.write.ID, windowOf(op.Start, op.End)})
	own.down = op.Resource
	return true
}

func (m *Model) putBackInService(own *record) {
	m.downtimes[own.down] = slices.DeleteFunc(m.downtimes[own.down], func(d downtime) bool { return d.id == own.write.ID })
	own.down = ""
}

func (m *Model) move(op *client.Move) bool {
	r, known := m.fleet.get(op.Resource)
	if known {
		moved := *r
		moved.Lat, moved.Lon = op.Lat, op.Lon
		m.fleet.put(moved)
	}
	return known
}
