package column

import (
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// This file codes what a request for a booking and its result have in common.

// resize keeps the elements that s had, so that their own slices are reused too.
func resize[T any](s []T, n int) []T { return slices.Grow(s[:0], n)[:n] }

// booked notes that an id is a booking's, so that later amends and cancels can refer to it cheaply.
func (m *model) booked(form idForm, id string, from *sender) {
	if form == idCounted {
		c := &from.key.client.memo
		c.standing.add(m, c.counter)
	} else {
		m.recentIDs.add(id, !m.decoding)
	}
}

// note codes a note word by word.
func (m *model) note(noted bool, note string) string {
	if !noted {
		return ""
	}
	m.row = m.row[:0]
	for range 1 + m.count(colWordCount, strings.Count(note, " "), parsedBytesMax) {
		var word string
		if !m.decoding {
			word, note, _ = strings.Cut(note, " ")
		}
		if word = m.repeat(m.words.code(m, colWord, word, nil, (*model).spell).key); m.decoding {
			m.row = append(append(m.row, word...), ' ')
		}
	}
	if !m.decoding {
		return ""
	}
	m.row = m.row[:len(m.row)-1]
	return m.keepRow()
}

type length = term[schema.Minute, struct{}]

// A claim is a resource and a window: a need without its fallbacks, or a slot.
type claim struct {
	resource *resource
	length   *length
	start    schema.Minute
}

func (c claim) window() schema.Window {
	return schema.Window{Start: c.start, End: c.start + c.length.key}
}

func (m *model) slot(c claim, choice int) schema.Slot {
	m.expand(1)
	return schema.Slot{Resource: m.repeat(c.resource.key), Window: c.window(), Choice: choice}
}

// claimColumns keeps apart the windows that are predicted in different ways.
type claimColumns struct{ hour, minute, length column }

var (
	freshColumns   = claimColumns{colHour, colMinute, colLength}
	amendedColumns = claimColumns{colAmendedHour, colAmendedMinute, colAmendedLength}
	furtherColumns = claimColumns{colFurtherHour, colFurtherMinute, colFurtherLength}
)

// firstClaim predicts a booking's first claim from the one that it had before, if that is remembered.
func (m *model) firstClaim(booking uint64, amends bool, resource string, w schema.Window) (c claim) {
	const inertia = 32 // of usualStart, in bookings
	if amends {
		c = m.bookings.claim(m.bookings.find(booking))
	}
	if c.resource != nil {
		c = m.claim(m.resource(colAmendedResource, resource, c.resource), w, c, amendedColumns)
	} else {
		usual := claim{start: schema.Minute(m.usualStart / 60 * 60)}
		c = m.claim(m.resource(colResource, resource, nil), w, usual, freshColumns)
		m.usualStart += (int64(c.start) - m.usualStart) / min(int64(m.bookings.count)+1, inertia)
	}
	m.bookings.setClaim(m.bookings.remember(booking, amends), c)
	return c
}

// furtherClaim predicts any other claim from the first.
func (m *model) furtherClaim(first claim, resource string, w schema.Window) claim {
	return m.claim(m.alternative(first.resource, resource), w, first, furtherColumns)
}

// claim codes a window beside that of like.
func (m *model) claim(r *resource, w schema.Window, like claim, cols claimColumns) claim {
	return claim{
		resource: r,
		start:    like.start + schema.Minute(m.split(cols.hour, cols.minute, 60, int64(w.Start)-int64(like.start))),
		length:   m.lengths.code(m, cols.length, w.End-w.Start, like.length, (*model).spellLength),
	}
}

// knownClaim returns the terms of one that both ends can name.
func (m *model) knownClaim(resource string, w schema.Window) claim {
	c := claim{m.knownResource(resource), m.lengths.find(w.End - w.Start), w.Start}
	if c.length == nil {
		c.length = m.lengths.add(m, w.End-w.Start)
	}
	return c
}

func (m *model) spellLength(v schema.Minute) schema.Minute {
	return schema.Minute(m.number(m.rare(), uint64(v)))
}

const bookingsMax, oldBookingsMax = 1 << 16, 1 << 14

// bookings remembers the first claims and the labels of recent bookings, by a hash of their IDs. A collision
// forgets one or mistakes it for another, which costs only bytes.
type bookings struct {
	slots []bookingSlot // a power of two of them
	limit int
	count uint64

	resources roll[string, resourceMemo]
	labels    roll[string, labelMemo]
	lengths   roll[schema.Minute, struct{}]
	streams   roll[bayou.Stream, streamMemo]
}

// A bookingSlot is half a line of the cache, and nothing that the collector must read. Its terms are numbers in the rolls, or zero.
type bookingSlot struct {
	check          uint32
	resource       uint32
	crew, incident uint32
	start          schema.Minute
	length         uint16

	// The entry that last had its row. The numbers are only the low bits.
	stream     uint16
	seq, entry uint32
}

// narrow returns the number of some term, which is the same one unless there are very many. A wrong one costs only bytes.
func narrow(number uint32) uint16 { return uint16(min(number, math.MaxUint16)) }

// claim returns that of a slot, which may be nil or have none.
func (b *bookings) claim(s *bookingSlot) claim {
	if s == nil || s.resource == 0 {
		return claim{}
	}
	return claim{b.resources.term(s.resource), b.lengths.term(uint32(s.length)), s.start}
}

func (b *bookings) setClaim(s *bookingSlot, c claim) {
	s.resource, s.length, s.start = b.resources.number(c.resource), narrow(b.lengths.number(c.length)), c.start
}

// end returns that of a slot's claim, or zero if there is none.
func (b *bookings) end(s *bookingSlot) schema.Minute {
	if s.resource == 0 {
		return 0
	}
	return b.claim(s).window().End
}

// hashOf gives consecutive IDs neighbouring slots, which are then in the processor's cache.
func (m *model) hashOf(booking string) uint64 {
	if last := len(booking) - 1; last >= 0 && !m.isOldFile() {
		return xxhash.Sum64String(booking[:last]) + uint64(booking[last])
	}
	return xxhash.Sum64String(booking)
}

func (b *bookings) slot(hash uint64) *bookingSlot { return &b.slots[hash&uint64(len(b.slots)-1)] }

// find returns a booking's slot, or nil.
func (b *bookings) find(hash uint64) *bookingSlot {
	if b.count > 0 {
		if s := b.slot(hash); s.check == uint32(hash>>32) {
			return s
		}
	}
	return nil
}

// remember returns a booking's slot, which is empty unless the booking is edited and was known.
func (b *bookings) remember(hash uint64, edited bool) *bookingSlot {
	switch b.count++; {
	case b.slots == nil:
		b.slots = make([]bookingSlot, 16, 32)
	case len(b.slots) < b.limit && 4*b.count > uint64(len(b.slots)):
		if len(b.slots) == cap(b.slots) { // in few steps, which leave little garbage
			b.slots = append(make([]bookingSlot, 0, min(16*len(b.slots), b.limit)), b.slots...)
		}
		b.slots = append(b.slots, b.slots...) // each is then found in one of its two places
	}
	s := b.slot(hash)
	if !edited || s.check != uint32(hash>>32) {
		*s = bookingSlot{check: uint32(hash >> 32)}
	}
	return s
}
