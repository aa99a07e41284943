package booking

import (
	"encoding/binary"
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/fold"
	"emberline/internal/state"
)

// A long backlog acts on too much for a hint to mark. Its hint has a summary instead, which errs only toward declining:
// it marks whole clients, and excepts the bookings that the camp has seen in the request's way and no waiting write names.
// See journal/where-an-urgent-write-waits.md.
type summary struct {
	groups string        // marks, as groupOf makes them
	stay   []uint32      // no write that may free a slot names a booking with one of these sums
	places []state.Point // for each need, where waiting writes have put its resource, or else zero
}

const stayMax = 16

// groupOf returns the client of an id. All ids without one make a single group.
func groupOf(id string) string {
	if !state.IsCounted(id) {
		return ":"
	}
	return id[:strings.LastIndexByte(id, ':')+1]
}

// actsOnGroups is like actsOn, but has a resource only if the request takes it out of service.
func (r *Request) actsOnGroups() []string {
	if r.By.Rights < state.Dispatcher {
		return []string{r.By.Name}
	} else if r.Op == OutOfService || r.Op == Put && !r.Resource.InService {
		return []string{fold.Key(r.Resource.ID)}
	}
	names := r.named()
	for i, name := range names {
		names[i] = groupOf(name)
	}
	return names
}

// withSummary puts a zero and a summary before a hint that has no marks, unless even the groups are too many.
func (b *Backlog) withSummary(hint string, req *Request) string {
	if _, marks := readPassed(b.Committed, hint); hint == "" || marks != "" {
		return hint
	}
	var groups, stay []byte
	var marked [1 << 16]bool
	for _, s := range b.Index.streams {
		for _, k := range s.keys[groupKeys] {
			marked[k.sum] = true
		}
	}
	for mark := range marked {
		if marked[mark] {
			groups = binary.BigEndian.AppendUint16(groups, uint16(mark))
		}
	}
	if len(groups) > 2*marksMax {
		return hint
	}
	for _, id := range b.seenInWay(req) {
		if !b.mayFreeByName(id) {
			stay = binary.AppendUvarint(stay, uint64(sumOf(id)))
		}
	}
	text := state.AppendText(state.AppendText(nil, string(groups)), string(stay))
	for _, n := range req.Needs {
		wanted, moved, _ := b.Tentative.Resource(n.Resource)
		setIf(&wanted.At, state.Point{}, !moved)
		text = binary.AppendVarint(binary.AppendVarint(text, int64(wanted.At.Lat)), int64(wanted.At.Lon))
	}
	return string(state.AppendText([]byte{0}, string(text))) + hint
}

// seenInWay returns the first few bookings that the tentative view has in the slots which a request names.
func (b *Backlog) seenInWay(req *Request) (ids []string) {
	for _, n := range req.Needs {
		for choice := 0; choice <= len(n.Else) && len(ids) < stayMax; choice++ {
			if slot, ok := n.Slot(Pick{Choice: choice}); ok {
				for _, c := range b.Tentative.Claims(slot.Resource, slot.Window, stayMax-len(ids)) {
					ids = append(ids, c.Booking)
				}
			}
		}
	}
	return ids
}

func (b *Backlog) mayFreeByName(booking string) bool {
	for n := range b.withKey(nameKeys, booking) {
		if mayFree(b.Writes.Find(n).Body) {
			return true
		}
	}
	return false
}

// cutSummary returns nil and the whole hint if that has none.
func cutSummary(hint string) (_ *summary, rest string) {
	if !strings.HasPrefix(hint, "\x00") {
		return nil, hint
	}
	whole := state.ReadRow(hint[1:])
	in := state.ReadRow(whole.Text())
	s := &summary{groups: in.Text()}
	for stay := state.ReadRow(in.Text()); stay.Rest() != "" && len(s.stay) < stayMax; {
		s.stay = append(s.stay, stay.Uint32())
	}
	for range NeedsMax {
		s.places = append(s.places, state.Point{Lat: in.Int32(), Lon: in.Int32()})
	}
	return s, whole.Rest()
}

// mayHelp reports whether a request that has lost a slot might get an earlier choice, or what it was shown, after the backlog. It also
// does if a search has found a unit that is out of reach from where the backlog moves the wanted one.
func (s *summary) mayHelp(r state.Reader, req *Request, res *state.Result) bool {
	booked := res.Outcome == state.Booked
	if res.Cause != state.CauseHeld || booked && len(res.Slots()) < len(req.Needs) {
		return true
	}
	for i := range req.Needs {
		n, got := &req.Needs[i], state.Slot{Choice: len(req.Needs[i].Else) + 1}
		if booked {
			got = res.Slots()[i]
			found, _, _ := r.Resource(got.Resource)
			if f := n.Fallback(got.Choice); f.Searches() && f.Near == nil && s.places[i] != (state.Point{}) && !found.At.IsWithin(f.WithinM, s.places[i]) {
				return true
			}
		}
		for choice := range got.Choice {
			slot, named := n.Slot(Pick{Choice: choice})
			if f := n.Fallback(choice); f.Searches() || f.steps() > 1 || named && s.mayFree(r, slot) {
				return true
			}
		}
	}
	return slices.ContainsFunc(req.Shown.Slots, func(slot state.Slot) bool { return s.mayFree(r, slot) })
}

// mayFree is false only of a slot that has nothing in it but bookings which stay.
func (s *summary) mayFree(r state.Reader, slot state.Slot) bool {
	cause, claims := r.Obstacle(slot.Resource, slot.Window, ""), r.Claims(slot.Resource, slot.Window, DivertMax+1)
	if cause != state.CauseNone && cause != state.CauseHeld || len(r.HoldsOn(slot.Resource, slot.Window)) > 0 {
		return true
	}
	return s.groups != "" && slices.ContainsFunc(claims, func(c state.Claim) bool {
		return !slices.Contains(s.stay, sumOf(c.Booking)) && marksFit(s.groups, []bayou.Row{{ID: groupOf(c.Booking)}, {ID: r.Standing(c.Booking).Owner}})
	})
}
