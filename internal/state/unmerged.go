package state

import "slices"

// unmerged has the claims of a flood that have yet to go into the calendars. They are appended in the order of their commits,
// and merged a calendar at a time. The claims of a booking that is edited meanwhile never get there.
//
// This is a trial for timing. Only following and forking know of these claims, and a double booking panics in the merge.
type unmerged struct {
	claims, sorted []unmergedClaim
	at             []uint32 // by key, 1 + the place of its first claim
}

type unmergedClaim struct {
	claim
	resource resourceNumber
}

const unmergedMax = 128 << 10

func (u *unmerged) of(k key) []unmergedClaim {
	if int(k) < len(u.at) && u.at[k] != 0 {
		return u.claims[u.at[k]-1:]
	}
	return nil
}

func (f *follower) exchangeLater(s *followStep, e *entry) {
	u := &f.unmerged
	recent := u.of(s.key)
	for i := range e.slotCount() {
		if ref := e.slot(i); recent != nil {
			f.released, recent[i].booking = append(f.released, grant{recent[i].Window, ref.resource, ref.choice}), noKey
		} else {
			f.released = append(f.released, grant{f.calendars[ref.resource].remove(ref.start), ref.resource, ref.choice})
		}
	}
	extend(&u.at, int(s.key)+1)
	if u.at[s.key] = 0; s.slots > 0 {
		u.at[s.key] = uint32(len(u.claims)) + 1
	}
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		g := grant{slot.Window, f.meanings.resources[slot.resource] - 1, slot.choice}
		f.granted, u.claims = append(f.granted, g), append(u.claims, unmergedClaim{claim{g.Window, s.key}, g.resource})
	}
	if len(u.claims) >= unmergedMax {
		f.mergeClaims()
	}
}

func (t *Tables) mergeClaims() {
	u := &t.unmerged
	if len(u.claims) == 0 {
		return
	}
	ends := make([]int32, len(t.calendars)+1)
	for _, c := range u.claims {
		ends[c.resource+1]++
	}
	for n := range t.calendars {
		ends[n+1] += ends[n]
	}
	u.sorted = slices.Grow(u.sorted[:0], len(u.claims))[:len(u.claims)]
	for _, c := range u.claims {
		u.sorted[ends[c.resource]] = c
		ends[c.resource]++
	}
	var q fetcher
	for i, c := range u.sorted {
		if i%8 == 0 && i+40 < len(u.sorted) {
			for j := i + 8; j < i+16; j++ {
				t.calendars[u.sorted[j].resource].fetchLeaf(&q, u.sorted[j].Start)
				if n := u.sorted[j+16].resource; n != u.sorted[j+15].resource {
					t.calendars[n].fetchBounds(&q)
				}
			}
			q.send()
		}
		if c.booking != noKey {
			t.calendars[c.resource].add(c.claim)
		}
	}
	for _, c := range u.claims {
		if c.booking != noKey {
			u.at[c.booking] = 0
		}
	}
	u.claims = u.claims[:0]
}
