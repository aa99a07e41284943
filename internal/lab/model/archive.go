package model

import (
	"slices"

	"emberline/client"
)

// isArchived reports whether a booking had ended when the open time begins.
func (m *Model) isArchived(booking *record) bool {
	return booking.slots != nil && !slices.ContainsFunc(booking.slots, func(s slot) bool { return s.end > m.open })
}

// isLate reports whether a write is for a time that has been archived.
func (m *Model) isLate(w *client.Write) bool {
	startsEarlier := func(n client.Need) bool { return minuteOf(n.Start) < m.open }
	switch {
	case w.Book != nil:
		return slices.ContainsFunc(w.Book.Needs, startsEarlier)
	case w.Amend != nil:
		endsLater := func(n client.Need) bool { return minuteOf(n.End) > m.open }
		return w.Amend.Needs != nil && !slices.ContainsFunc(w.Amend.Needs, endsLater) || m.isArchived(m.record(w.Amend.Booking))
	case w.Cancel != nil, w.Release != nil:
		b := m.record(targetOf(w))
		return m.isArchived(b) && (w.Cancel == nil || b.status != diverted)
	case w.OutOfService != nil:
		return minuteOf(w.OutOfService.End) <= m.open
	case w.PutHold != nil:
		return len(w.PutHold.Resources) > 0 && minuteOf(w.PutHold.End) <= m.open
	}
	return false
}

// archive closes no time that is still open in a hold that is in force.
func (m *Model) archive(before minute) verdict {
	if m.open < before && m.anyHold(func(_ string, h *hold) bool { return h.inForce && h.overlaps(window{m.open, before}) }) {
		return rejected(client.OnHold)
	}
	if m.open < before {
		m.open, m.archived = before, m.commit
	}
	return verdict{outcome: client.Applied}
}
