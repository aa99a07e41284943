package model

import (
	"slices"

	"emberline/client"
)

// cancelsAheadMax is how many crews may cancel one id before its booking comes.
const cancelsAheadMax = 8

// administrator may do everything, and has nothing that a revocation could name.
var administrator = client.Author{Rights: "admin"}

// allows reports whether a write's author may make it at this point of the log.
func (m *Model) allows(by client.Author, w *client.Write) bool {
	crew := by.Rights == "crew"
	switch {
	case m.isRevoked(by):
		return false
	case w.Revoke != nil, w.SwitchHold != nil, w.Archive != nil:
		return by.Rights == "admin"
	case w.PutResource != nil, w.Move != nil, w.OutOfService != nil, w.PutHold != nil, w.Book != nil && len(w.Book.Divert) > 0,
		w.Cancel != nil && m.record(w.Cancel.Booking).down != "":
		return !crew
	case w.Amend != nil && crew:
		return m.record(w.Amend.Booking).author == by.Name
	case w.Cancel != nil && crew:
		booking := m.record(w.Cancel.Booking)
		if booking.write == nil && !booking.cancelled {
			return len(booking.cancelledBy) < cancelsAheadMax || slices.Contains(booking.cancelledBy, by.Name)
		}
		return booking.slots == nil || booking.author == by.Name
	}
	return true
}

func (m *Model) isRevoked(by client.Author) bool {
	return slices.ContainsFunc(m.revoked, func(r *client.Revoke) bool { return covers(r, by) })
}

func covers(r *client.Revoke, by client.Author) bool {
	switch {
	case r.Name != "":
		return by.Name == r.Name && by.Issued.Before(r.IssuedBefore)
	case r.Token != "":
		return by.Token == r.Token
	}
	return by.Replica == r.Replica || r.Issued && (by.ReplicaIssuer == r.Replica || by.TokenIssuer == r.Replica)
}

// cancel takes a cancel that is allowed.
func (m *Model) cancel(by client.Author, id string, booking *record) {
	if booking.slots != nil {
		booking.version = id
	}
	switch {
	case booking.write != nil || by.Rights != "crew":
		m.release(booking)
		booking.cancelled = true
	case !slices.Contains(booking.cancelledBy, by.Name):
		booking.cancelledBy = append(booking.cancelledBy, by.Name)
	}
}
