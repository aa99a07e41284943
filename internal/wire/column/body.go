package column

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/booking"
)

// body codes m.request, but for its author.
func (m *model) body(h *head, id string, target parsedID, from *sender) {
	r := &m.request
	r.Op, r.Needs = h.op, resize(r.Needs, int(h.needs))
	switch h.op {
	case booking.Book:
		m.needs(id, false)
		switch {
		case h.needs == 0: // it was rejected, and has been trimmed
		case h.id == idCounted:
			c := &from.key.client.memo
			c.standing.add(m, c.counter)
		default:
			m.recentIDs.add(id, !m.decoding)
		}
		r.Crew = m.crew(from, r.Crew)
		r.Incident = from.key.stream.memo.incidents.code(m, colIncident, r.Incident, nil, (*model).label).key
		r.Note = m.note(h.noted, r.Note)
	case booking.Amend:
		r.Booking = m.target(h.target, target, from)
		m.needs(r.Booking, true)
	case booking.Cancel:
		r.Booking = m.target(h.target, target, from)
	case booking.Put:
		m.put(&r.Resource)
	case booking.Revoke:
		r.Revocation, r.Note = m.revocation(r.Revocation), m.note(h.noted, r.Note)
	}
}

// resize keeps the elements that s had, so that their own slices are reused too.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// note codes a note word by word.
func (m *model) note(noted bool, note string) string {
	if !noted {
		return ""
	}
	m.row = m.row[:0]
	for range 1 + m.count(colWordCount, strings.Count(note, " "), booking.NoteMax) {
		var word string
		word, note, _ = strings.Cut(note, " ")
		m.row = append(append(m.row, m.words.code(m, colWord, word, nil, (*model).spell).key...), ' ')
	}
	return string(m.row[:len(m.row)-1])
}

type length = term[booking.Minute, struct{}]

// An ask is a need without its fallbacks.
type ask struct {
	resource *resource
	length   *length
	start    booking.Minute
}

// askColumns keeps apart the windows that are predicted in different ways.
type askColumns struct{ hour, minute, length column }

var (
	freshColumns   = askColumns{colHour, colMinute, colLength}
	amendedColumns = askColumns{colAmendedHour, colAmendedMinute, colAmendedLength}
	furtherColumns = askColumns{colFurtherHour, colFurtherMinute, colFurtherLength}
)

// needs predicts the first need from what the booking asked for before, if that is
// remembered, and further needs from the first.
func (m *model) needs(id string, amends bool) {
	var first ask
	for i := range m.request.Needs {
		n := &m.request.Needs[i]
		var a ask
		if i == 0 {
			first = m.firstAsk(n, xxhash.Sum64String(id), amends)
			a = first
		} else {
			a = m.ask(n, m.alternative(first.resource, n.Resource), first, furtherColumns)
		}
		n.Resource, n.Start, n.End = a.resource.key, a.start, a.start+a.length.key
		n.Else = resize(n.Else, m.count(colFallbackCount, len(n.Else), booking.FallbacksMax))
		for j := range n.Else {
			m.fallback(&n.Else[j], a.resource)
		}
		m.wanted = append(m.wanted, a.resource)
	}
}

func (m *model) firstAsk(n *booking.Need, idHash uint64, amends bool) (a ask) {
	const inertia = 32 // of usualStart, in bookings
	if amends {
		a = m.bookings.find(idHash)
	}
	if a.resource != nil {
		a = m.ask(n, m.resource(colAmendedResource, n.Resource, a.resource), a, amendedColumns)
	} else {
		usual := ask{start: booking.Minute(m.usualStart / 60 * 60)}
		a = m.ask(n, m.resource(colResource, n.Resource, nil), usual, freshColumns)
		m.usualStart += (int64(a.start) - m.usualStart) / min(int64(m.bookings.count)+1, inertia)
	}
	m.bookings.remember(idHash, a)
	return a
}

// ask codes the window of n beside that of like.
func (m *model) ask(n *booking.Need, r *resource, like ask, cols askColumns) ask {
	return ask{
		resource: r,
		start:    like.start + booking.Minute(m.split(cols.hour, cols.minute, 60, int64(n.Start)-int64(like.start))),
		length:   m.lengths.code(m, cols.length, n.End-n.Start, like.length, (*model).spellLength),
	}
}

func (m *model) spellLength(v booking.Minute) booking.Minute {
	return booking.Minute(m.number(colRare, uint64(v)))
}

const bookingsMax = 1 << 14

// bookings remembers what recent bookings asked for, by a hash of their IDs. A collision
// forgets one or mistakes it for another, which costs only bytes.
type bookings struct {
	slots []bookingSlot // a power of two of them
	count uint64
}

type bookingSlot struct {
	resource *resource
	length   *length
	start    booking.Minute
	check    uint32
}

func (b *bookings) slot(hash uint64) *bookingSlot { return &b.slots[hash&uint64(len(b.slots)-1)] }

func (b *bookings) find(hash uint64) ask {
	if b.count > 0 {
		if s := b.slot(hash); s.check == uint32(hash>>32) {
			return ask{s.resource, s.length, s.start}
		}
	}
	return ask{}
}

func (b *bookings) remember(hash uint64, a ask) {
	switch b.count++; {
	case b.slots == nil:
		b.slots = make([]bookingSlot, 16)
	case len(b.slots) < bookingsMax && 4*b.count > uint64(len(b.slots)):
		b.slots = slices.Concat(b.slots, b.slots) // each is then found in one of its two places
	}
	*b.slot(hash) = bookingSlot{a.resource, a.length, a.start, uint32(hash >> 32)}
}
