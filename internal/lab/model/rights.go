package model

import (
	"slices"
	"strings"

	"emberline/client"
	"emberline/internal/fold"
)

const crewRights = "crew"

// administrator may do everything, and has nothing that a revocation could name.
var administrator = client.Author{Rights: "admin"}

// hasRights reports whether a token is of the sort that a write takes.
func (m *Model) hasRights(by client.Author, w *client.Write) bool {
	switch {
	case by.Rights == "track":
		return w.Move != nil
	case w.Revoke != nil, w.SwitchHold != nil, w.Archive != nil, w.PutLimit != nil:
		return by.Rights == "admin"
	case w.PutResource != nil, w.Move != nil, w.OutOfService != nil, w.PutHold != nil, w.PutIncident != nil, w.Told != nil, overrides(w),
		w.Book != nil && (len(w.Book.Divert) > 0 || w.Book.For != ""), w.Amend != nil && w.Amend.For != "",
		w.Book != nil && m.isAnothersNextID(by, w.Book.Request),
		w.Cancel != nil && m.record(w.Cancel.Booking).down != "":
		return by.Rights != crewRights
	}
	return true
}

// onlyForestalls reports whether a write, or the steps of a plan, lack no rights but to give another's id as a request.
func (m *Model) onlyForestalls(by client.Author, parts ...client.Entry) (forestalls bool) {
	for _, e := range parts {
		w := *e.Write
		if w.Book != nil {
			forestalls = forestalls || by.Rights == crewRights && m.isAnothersNextID(by, w.Book.Request)
			w.Book = new(*w.Book)
			w.Book.Request = ""
		}
		if w.Cancel == nil && !m.hasRights(by, &w) {
			return false
		}
	}
	return forestalls && !m.isRevoked(by)
}

func (m *Model) isAnothersNextID(by client.Author, number string) bool {
	if !strings.Contains(number, ":") {
		number = fold.Key(number)
	}
	owner := namedClient.FindStringSubmatch(number)
	return owner != nil && owner[1] != by.Name && m.record(number).write == nil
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

// isShutOut reports whether a write's replica is revoked. No other rejection leaves an id free.
func (m *Model) isShutOut(e *client.Entry) bool {
	return m.isRevoked(client.Author{Replica: authorOf(e).Replica, ReplicaIssuer: authorOf(e).ReplicaIssuer})
}

// lostID reports whether a write has not got its id, although it repeats no other.
func lostID(r client.Result) bool { return r.Outcome == client.Conflict || r.IDFree }
