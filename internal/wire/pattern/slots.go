package pattern

import (
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/schema/numbered"
)

// How the resource and the window of a slot are coded. Each is beside a like slot, if there is one.
const (
	resourceRanked = iota
	resourceAlike
	resourceFormer
	resourceSeated // in the like one's circle
)

const (
	windowCoded = iota
	windowAlike
	windowFormer
	windowShifted // it has the like one's length
)

// codeSlots codes each beside the one in its place in m.like, or else beside the first. They then become m.like.
func (m *model) codeSlots(col column, slots []numbered.Slot) {
	for i := range slots {
		var like *numbered.Slot
		if i < len(m.like) && (m.likeIsOwn || i == 0) {
			like = &m.like[i]
		} else if i > 0 {
			like = &slots[0]
		}
		m.slot(col, &slots[i], like, m.likeIsOwn || i > 0)
		col = colSlot.by(oneIf(m.likeIsOwn))
	}
	m.like, m.likeIsOwn = append(m.like[:0], slots...), true
}

// slot codes one beside a like one, which may be nil. If that is of the same commit, the two resources are likely to stand in for each other.
func (m *model) slot(col column, s, like *numbered.Slot, sameCommit bool) {
	const choiceFollows = 15
	var form byte
	if m.encoding {
		form = m.formOf(s, like) | min(s.Choice, choiceFollows)<<4
	}
	form = m.symbol(col, form)
	if choice := form >> 4; choice < choiceFollows {
		s.Choice = choice
	} else {
		s.Choice = m.symbol(colSlot.by(2), s.Choice)
	}
	if like == nil {
		m.freshSlot(s)
		return
	}
	require(m.former.length > 0 || form&3 != resourceFormer && form>>2&3 != windowFormer, "no former slot")
	switch form & 3 {
	case resourceRanked:
		if s.Resource = m.term(colTerm.by(11+oneIf(sameCommit)), numbered.ResourceTerm, s.Resource); sameCommit {
			m.acquaint(like.Resource, s.Resource)
		}
	case resourceAlike:
		s.Resource = like.Resource
	case resourceFormer:
		s.Resource = m.former.resource
	case resourceSeated:
		s.Resource = m.seat(like.Resource, s.Resource)
	}
	switch window, sort := form>>2&3, 1+oneIf(sameCommit); window {
	case windowAlike:
		s.Window = like.Window
	case windowFormer:
		s.Window = m.former.slot().Window
	default:
		length := s.End - s.Start
		s.Start = like.Start + schema.Minute(m.split(colHour.by(sort), colMinute.by(sort), 60, int64(s.Start)-int64(like.Start)))
		if s.End = s.Start + like.End - like.Start; window == windowCoded {
			s.End = s.Start + m.length(length)
		}
	}
}

func (m *model) formOf(s, like *numbered.Slot) (form byte) {
	if like == nil {
		return 0
	}
	switch {
	case s.Resource == like.Resource:
		form = resourceAlike
	case s.Resource == m.former.resource && m.former.length > 0:
		form = resourceFormer
	case int(s.Resource) < len(m.units) && m.units[s.Resource].circle != 0 && m.units[s.Resource].circle == m.units[like.Resource].circle:
		form = resourceSeated
	}
	switch {
	case s.Window == like.Window:
		form |= windowAlike << 2
	case s.Window == m.former.slot().Window && m.former.length > 0:
		form |= windowFormer << 2
	case s.End-s.Start == like.End-like.Start:
		form |= windowShifted << 2
	}
	return form
}

func (m *model) freshSlot(s *numbered.Slot) {
	const inertia = 16 // of the usual start, in bookings
	length, from := s.End-s.Start, m.usual/60*60
	s.Resource = m.term(colTerm.by(13), numbered.ResourceTerm, s.Resource)
	s.Start = schema.Minute(from + m.split(colHour, colMinute, 60, int64(s.Start)-from))
	s.End = s.Start + m.length(length)
	if m.bookings.count < inertia {
		m.usual += (int64(s.Start) - m.usual) / int64(m.bookings.count+1)
	} else {
		m.usual += (int64(s.Start) - m.usual) / inertia
	}
}

// length codes one, which mostly is whole quarters of an hour.
func (m *model) length(v schema.Minute) schema.Minute {
	const quarter, exactMax = 15, 127
	symbol := m.symbol(colLength, byte(min(v/quarter, exactMax)<<1)|byte(oneIf(v%quarter != 0)))
	quarters, rest := schema.Minute(symbol>>1), schema.Minute(0)
	if quarters == exactMax {
		quarters += schema.Minute(m.number(colLength.by(1), uint64(v/quarter-exactMax)))
	}
	if symbol&1 != 0 {
		rest = schema.Minute(m.symbol(colLength.by(2), byte(v%quarter)))
	}
	return quarters*quarter + rest
}

// A unit is what is known of a resource.
type unit struct {
	circle uint16 // counted from 1
	seat   uint8  // in that
	ties   uint8  // how firmly it sits there
	stem   uint16
	put    uint16 // 1 + the pattern of its last put
	area   uint16 // counted from 1

	at, was geo.Point // as last put, and before that
	asked   geo.Point // the last other place at which a crew has wanted it
}

// A circle is resources that have stood in for each other, directly or through others. They are likely to do so again, and to be close together.
type circle struct {
	members []numbered.Term
	area    uint16 // of the last that was located
}

const (
	circleMax = 256
	// A circle of up to looseMax members joins any other that it meets.
	looseMax = 8
	tiesMax  = 2
)

// seat codes a resource that is in the circle of another.
func (m *model) seat(other, r numbered.Term) numbered.Term {
	members := m.circleOf(other).members
	var seat int
	if m.encoding {
		seat = int(m.units[r].seat)
	}
	r = members[m.count(colSeat.by(int(bucketOf(uint64(len(members))))), seat, len(members)-1)]
	m.units[r].ties, m.units[other].ties = min(m.units[r].ties+1, tiesMax), min(m.units[other].ties+1, tiesMax)
	return r
}

func (m *model) circleOf(r numbered.Term) *circle {
	if m.units[r].circle == 0 {
		m.circles = append(m.circles, circle{})
		m.join(r, uint16(len(m.circles)))
	}
	return &m.circles[m.units[r].circle-1]
}

func (m *model) join(r numbered.Term, circle uint16) {
	c := &m.circles[circle-1]
	m.units[r].circle, m.units[r].seat, c.members = circle, uint8(len(c.members)), append(c.members, r)
}

// merge makes the circles of two resources one, if there is room.
func (m *model) merge(a, b numbered.Term) {
	if len(m.circleOf(a).members) < len(m.circleOf(b).members) {
		a, b = b, a
	}
	if to, from := m.circleOf(a), m.circleOf(b); to != from && len(to.members)+len(from.members) <= circleMax {
		for _, r := range from.members {
			m.join(r, m.units[a].circle)
		}
		from.members = nil
	}
}

// acquaint takes note that resources of two circles have stood in for each other. One that has been driven
// to another fire must not make the two fires' circles one, so it changes circles by itself.
func (m *model) acquaint(a, b numbered.Term) {
	if min(len(m.circleOf(a).members), len(m.circleOf(b).members)) <= looseMax {
		m.merge(a, b)
		return
	}
	if m.units[a].ties < m.units[b].ties {
		a, b = b, a
	}
	if mover := &m.units[b]; mover.ties > 0 {
		mover.ties--
	} else if from := m.circleOf(b); len(m.circleOf(a).members) < circleMax {
		last := from.members[len(from.members)-1]
		from.members[mover.seat], m.units[last].seat = last, mover.seat
		from.members = from.members[:len(from.members)-1]
		m.join(b, m.units[a].circle)
	}
}
