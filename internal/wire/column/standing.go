package column

import "slices"

// standingMax bounds the bookings that are remembered of one client.
const standingMax = 1 << 13

// standing is a client's bookings that it has not cancelled. They are what it amends and
// cancels, and far fewer than the IDs that it has used.
type standing struct {
	counters []uint64 // in rising order
	peak     int      // the most that there have been
}

func (s *standing) add(m *model, counter uint64) {
	const counterBytes = 8
	if n := len(s.counters); m.full() || n > 0 && s.counters[n-1] >= counter {
		return
	}
	if len(s.counters) == standingMax {
		s.counters = slices.Delete(s.counters, 0, standingMax/2)
	} else if len(s.counters) == cap(s.counters) {
		s.counters = append(make([]uint64, 0, min(2+4*len(s.counters), standingMax)), s.counters...)
	}
	if s.counters = append(s.counters, counter); len(s.counters) > s.peak {
		s.peak++
		m.learned += counterBytes
	}
}

// code codes a target by how far back it is among the bookings, if it is one of them.
func (s *standing) code(m *model, counter uint64, cancels bool) (_ uint64, ok bool) {
	back := 0
	if !m.decoding {
		if at, found := slices.BinarySearch(s.counters, counter); found {
			back = len(s.counters) - at
		}
	}
	if back = m.count(colOwnTarget, back, len(s.counters)); back == 0 {
		return 0, false
	}
	at := len(s.counters) - back
	if counter = s.counters[at]; cancels {
		s.counters = slices.Delete(s.counters, at, at+1)
	}
	return counter, true
}
