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
// changed, if it would fare worse without the backlog, or if only a part of the backlog would be in its way.
func (rs *Rules) AsUrgent(committed, tentative state.Reader, waiting func(id string) bool, site, body, result string) (marked, queues string) {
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
		slots := res.Slots()
		i := slices.IndexFunc(slots, tentative.Vacated)
		if i < 0 {
			i = rs.worseAhead(committed, req, site, slots)
		}
		if i >= 0 {
			return "", "it depends on a waiting write, which has made " + slots[i].Resource + " available"
		}
	}
	req.Urgent = true
	if marked = req.Encode(); Check(marked) != nil {
		return "", "it is too large"
	}
	return marked, ""
}

// worseAhead fills a request's needs on the committed state, as the primary would if it came first. It returns
// the index of a need that can't have the slot that it is shown there, or would get a later choice, or else -1.
// To get an earlier choice is only to win a clash with the backlog.
func (rs *Rules) worseAhead(committed state.Reader, req Request, site string, shown []state.Slot) int {
	if len(shown) == 0 || !req.CouldFill(shown) {
		return -1
	}
	req.Site, req.Shown = site, Shown{Known: true, Slots: shown}
	for _, keep := range [...]bool{true, req.Keep} {
		var ahead state.Effect
		req.Keep = keep
		rs.merge.fill(committed, &req, new(state.Result), &ahead)
		for i, s := range shown {
			if i == len(ahead.Slots) || ahead.Slots[i].Choice > s.Choice || keep && ahead.Slots[i] != s {
				return i
			}
		}
	}
	return -1
}

func dependsOn(booking string) string {
	return "it depends on booking " + booking + ", which has writes that are still waiting"
}

// CantTellYet is why a write queues at a replica that can't decide it now.
const CantTellYet = "this replica can't tell yet whether it depends on writes that are waiting"

func (o Op) mayBeUrgent() bool { return o.books() || o == Cancel }
