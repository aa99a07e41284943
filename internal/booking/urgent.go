package booking

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// An urgent write passes its site's backlog, and so commits before writes that were accepted earlier.
// It is judged like any other. The mark in its body only tells relays to send it first, and the primary to take it first.

// IsUrgent reports whether a write was accepted as urgent.
func IsUrgent(w *bayou.Write) bool {
	for in := state.ReadRow(split(w.Body).attributes()); in.Rest() != ""; {
		if tag, value := in.Byte(), in.Text(); tag == tagWishes {
			return value != "" && value[0]&wishUrgent != 0
		}
	}
	return false
}

// IsUrgent implements bayou.Rules. It reads nothing that the other methods change.
func (*Rules) IsUrgent(w *bayou.Write) bool { return IsUrgent(w) }

// AsUrgent returns a body marked as urgent, or says why the write must queue. The tentative state
// is nil if the replica can't decide the write now. Otherwise result is what it would be answered with.
// Even without that state, waiting knows whether a write with some id has yet to commit.
//
// A write queues if it depends on the backlog: if it names a booking that a tentative write has made or
// changed, or gets a slot that only a tentative write has freed.
func (rs *Rules) AsUrgent(committed, tentative state.Reader, waiting func(id string) bool, body, result string) (marked, queues string) {
	var req Request
	switch {
	case req.Decode(body) != nil || !req.Op.mayBeUrgent():
		return "", "only a book, an amend or a cancel can be urgent"
	case rs.Level(committed) < fieldLevels[tagWishes]:
		return "", "the cluster's rules level has no urgent writes yet"
	}
	named := slices.DeleteFunc(append(slices.Clip(req.Divert), req.Booking), func(name string) bool { return name == "" })
	if tentative == nil && len(named) > 0 {
		if i := slices.IndexFunc(named, waiting); i >= 0 {
			return "", dependsOn(named[i])
		}
		return "", CantTellYet
	}
	for _, name := range named {
		if b, ok := tentative.Booking(name); b.Tentative || !ok && req.Booking != "" {
			return "", dependsOn(name)
		}
	}
	if res := new(state.Result); tentative != nil && res.Decode(result) == nil {
		for _, s := range res.Slots() {
			if tentative.Vacated(s) || len(req.Divert) == 0 && committed.Obstacle(s.Resource, s.Window, req.Booking) != state.CauseNone {
				return "", "it depends on a waiting write, which has made " + s.Resource + " free"
			}
		}
	}
	req.Urgent = true
	if marked = req.Encode(); Check(marked) != nil {
		return "", "it is too large"
	}
	return marked, ""
}

func dependsOn(booking string) string {
	return "it depends on booking " + booking + ", which has writes that are still waiting"
}

// CantTellYet is why a write queues at a replica that can't decide it now.
const CantTellYet = "this replica can't tell yet whether it depends on writes that are waiting"

func (o Op) mayBeUrgent() bool { return o.books() || o == Cancel }
