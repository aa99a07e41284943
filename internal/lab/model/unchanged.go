package model

import (
	"slices"

	"emberline/client"
)

// This file follows spec/requests.md, "What the author saw".

// compareWithSeen judges a write's if_unfilled and if_versions, before any part of it has taken effect. It comes after noteMeant.
func (m *Model) compareWithSeen(e *client.Entry) {
	w, own := e.Write, m.record(e.Write.ID)
	if own.write != nil {
		return
	}
	var versions map[string]string
	switch own.stale, own.diverts = false, nil; {
	case w.Book != nil:
		own.diverts = slices.DeleteFunc(slices.Clone(w.Book.Divert), func(id string) bool {
			version, named := w.Book.IfVersions[id]
			return named && m.record(id).version != version
		})
		own.stale = w.Book.IfUnfilled != nil && !m.isAsListed(e, w.Book.IfUnfilled, &own.meant)
	case w.Cancel != nil:
		versions = w.Cancel.IfVersions
	case w.Release != nil:
		versions = w.Release.IfVersions
	}
	for id, version := range versions {
		own.stale = own.stale || m.record(id).version != version
	}
}

func (m *Model) isAsListed(e *client.Entry, listed *client.Listed, meant *booking) bool {
	if b := m.record(listed.Booking); b.write == nil && !b.cancelled && !slices.Contains(b.cancelledBy, meant.owner) || isCovered(e) && m.rivalOfBook(e) != nil {
		return true
	}
	w := m.wants[m.keyOf(meant, meant.labels)]
	if b := m.record(listed.Booking); !w.reaches(m.open) && b.status != noBooking {
		w = m.wants[m.keyOf(meant, labels{owner: b.owner, incident: meant.incident})]
	}
	units := func(hours []client.Hours, at minute) (count int) {
		for _, h := range hours {
			if minuteOf(h.Start) <= at && at < minuteOf(h.End) {
				count++
			}
		}
		return count
	}
	needed := w.Listed().Hours
	for _, h := range slices.Concat(needed, listed.Hours) {
		for _, at := range []minute{minuteOf(h.Start), minuteOf(h.End)} {
			if at = max(at, minuteOf(e.CommittedAt), m.open); units(needed, at) != units(listed.Hours, at) {
				return false
			}
		}
	}
	kindOf := func(n client.Need) string {
		if n.Resource == "" {
			return m.fleet.fold(n.Else[0].Kind)
		} else if unit, known := m.fleet.get(n.Resource); known {
			return m.fleet.fold(unit.Kind)
		}
		return ""
	}
	for _, n := range w.Needs {
		given := slices.ContainsFunc(e.Write.Book.Needs, func(g client.Need) bool { return kindOf(g) == kindOf(n) })
		if w.Booking != listed.Booking && minuteOf(n.End) > max(minuteOf(e.CommittedAt), m.open) && kindOf(n) != "" && !given {
			return false
		}
	}
	return w.reaches(max(minuteOf(e.AcceptedAt), m.open))
}
