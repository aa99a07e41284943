package pattern

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
)

// A client is the part of an id before its counter.
type client struct {
	hash, counter uint64
	skipped       int // whether each of its last three ids was out of turn
	// Its bookings that it has not cancelled, in rising order. They are what it edits, and far fewer than the ids that it has used.
	standing []uint32
}

const standingMax = 1 << 13

// ownID codes the id of the commit.
func (m *model) ownID() {
	if !m.shape.Counted {
		m.ID = numbered.ID{Packed: m.spelling(m.ID.Packed)}
		return
	}
	c := &m.clients[m.sender.client]
	next := c.counter + 1
	c.counter = m.near(colCounter.by(c.skipped+8*oneIf(m.shape.Whole)), next, m.ID.Counter)
	c.skipped = c.skipped&3<<1 | oneIf(c.counter != next)
	m.ID = numbered.ID{Client: m.sender.client, Counter: c.counter}
}

// booked notes that the commit's id is a booking's, so that later edits can name it cheaply.
func (m *model) booked() {
	if !m.shape.Counted {
		m.loose.add(m.ID.Packed, m.encoding)
		return
	}
	c, counter := &m.clients[m.ID.Client], uint32(m.ID.Counter)
	if n := len(c.standing); n > 0 && c.standing[n-1] >= counter {
		return
	} else if n == standingMax {
		c.standing = slices.Delete(c.standing, 0, standingMax/2)
	}
	m.learned += 4 * oneIf(len(c.standing) < standingMax/2)
	c.standing = append(c.standing, counter)
}

// target codes an id that a result names.
func (m *model) target(id *numbered.ID, counted bool, circumstance int, cancels bool) {
	if !counted {
		*id = numbered.ID{Packed: m.uncountedTarget(id.Packed)}
		return
	}
	const ofOther, notStanding = 0, 1 // and then how far back it is among those that stand
	own, code, limit := m.sender.client, ofOther, ofOther
	var standing []uint32
	if own != noTerm {
		standing = m.clients[own].standing
		limit = notStanding + len(standing)
	}
	if m.encoding && id.Client == own {
		at, found := slices.BinarySearch(standing, uint32(id.Counter))
		code = notStanding + oneIf(found && id.Counter>>32 == 0)*(len(standing)-at)
	}
	switch code = m.count(colTarget.by(circumstance), code, limit); code {
	case ofOther:
		c := m.among(&m.stream.edited, colTarget.by(24), numbered.ClientTerm, id.Client)
		*id = numbered.ID{Client: c, Counter: m.near(colTarget.by(16+oneIf(m.clients[c].counter == 0)), m.clients[c].counter, id.Counter)}
	case notStanding:
		*id = numbered.ID{Client: own, Counter: m.near(colTarget.by(18), m.clients[own].counter, id.Counter)}
	default:
		at := len(standing) - (code - notStanding)
		if *id = (numbered.ID{Client: own, Counter: uint64(standing[at])}); cancels {
			m.clients[own].standing = append(standing[:at], standing[at+1:]...)
		}
	}
}

func (m *model) uncountedTarget(spelling string) string {
	r := &m.loose
	var back int // counted from 1
	if m.encoding {
		if at, ok := r.places[xxhash.Sum64String(spelling)]; ok && r.ring[at%looseIDsMax].spelling() == spelling {
			back = r.count - at
		}
	}
	if back = m.count(colTarget.by(19), back, len(r.ring)); back == 0 {
		spelling = m.spelling(spelling)
		r.add(spelling, m.encoding) // a booking that is edited once may well be again
		return spelling
	}
	from := len(m.spellings)
	m.spellings = append(m.spellings, r.ring[(r.count-back)%looseIDsMax].spelling()...)
	return frozen(m.spellings[from:])
}

// These begin a spelling; see state.NumberedID.
const uuidMark, otherMark = 'u', 'o'

func isUUID(spelling string) bool { return byteAt(spelling, 0) == uuidMark }

// spelling codes one. Of a UUID it puts the version and the variant into a column. The other 122 bits are noise, unless the version says that the first 48 are a time.
func (m *model) spelling(spelling string) string {
	const timedVersion, noUUID = 7, 1 << 6
	var high, low uint64
	fixed, from := uint64(noUUID), len(m.spellings)
	if m.encoding && isUUID(spelling) {
		high, low = binary.BigEndian.Uint64([]byte(spelling[1:9])), binary.BigEndian.Uint64([]byte(spelling[9:]))
		fixed = high>>12&0xf<<2 | low>>62
	}
	if fixed = uint64(m.symbol(colUUID, byte(fixed))); fixed >= noUUID {
		m.spellings = m.otherID(append(m.spellings, otherMark), strings.TrimPrefix(spelling, string(otherMark)))
		return frozen(m.spellings[from:])
	}
	first := high >> 16
	if fixed>>2 == timedVersion {
		first = m.near(colUUID.by(1), m.loose.time, first)
		m.loose.time = first
	} else {
		first = m.bits(first, 48)
	}
	m.spellings = binary.BigEndian.AppendUint64(append(m.spellings, uuidMark), first<<16|fixed>>2<<12|m.bits(high, 12))
	m.spellings = binary.BigEndian.AppendUint64(m.spellings, fixed<<62|m.bits(low>>31, 31)<<31|m.bits(low, 31))
	return frozen(m.spellings[from:])
}

// otherID codes one that is no UUID, and appends it to b. Only a stem that is likely to repeat is remembered: a random id may end in digits by chance.
func (m *model) otherID(b []byte, id string) []byte {
	stem, number := cutNumber(id)
	random := number == 0 || stem != "" && isLetter(stem[len(stem)-1]) && strings.ContainsAny(stem, "0123456789")
	if m.flag(colUUID.by(2), random) {
		for i := range m.count(colUUID.by(3), len(id), wordBytesMax) {
			b = append(b, m.symbol(colIDLetter.by(i), byteAt(id, i)))
		}
		return b
	}
	at := m.word(&m.stems, colStem.by(int(numbered.TermKinds)), stem)
	m.loose.numbers = grown(m.loose.numbers, int(at))
	m.loose.numbers[at] = m.near(colUUID.by(4), m.loose.numbers[at]+1, number)
	return appendNumber(m.stems.append(b, at), m.loose.numbers[at])
}

const looseIDsMax = 1 << 15

// looseIDs is what is remembered of the ids that are no CLIENT:COUNTER.
type looseIDs struct {
	ring    []looseID // those of the last bookings
	count   int
	places  map[uint64]int // by a hash; only an encoder has it
	time    uint64         // of the last UUID that had one
	numbers []uint64       // the last after each stem
}

type looseID struct {
	size  uint8
	bytes [39]byte
}

func (id *looseID) spelling() string { return frozen(id.bytes[:id.size]) }

func (r *looseIDs) add(spelling string, indexed bool) {
	if len(spelling) > len(looseID{}.bytes) {
		return
	}
	r.ring = grown(r.ring, r.count%looseIDsMax)
	id := &r.ring[r.count%looseIDsMax]
	if indexed {
		if r.places == nil {
			r.places = map[uint64]int{}
		}
		delete(r.places, xxhash.Sum64String(id.spelling()))
		r.places[xxhash.Sum64String(spelling)] = r.count
	}
	id.size = uint8(copy(id.bytes[:], spelling))
	r.count++
}

// keyOf gives consecutive ids neighbouring keys, so that what is remembered of them is in the processor's cache.
func (m *model) keyOf(id *numbered.ID) uint64 {
	if id.Packed == "" {
		return m.clients[id.Client].hash + id.Counter
	}
	return xxhash.Sum64String(id.Packed)
}

func mix(v uint64) uint64 {
	v = (v + 1) * 0x9e3779b97f4a7c15
	return (v ^ v>>29) * 0xbf58476d1ce4e5b9 >> 8
}

const bookingsMax = 1 << 16

// bookings remembers recent ones by their keys. A collision forgets one or mistakes it for another, which costs only bytes.
type bookings struct {
	places []booking // a power of two of them
	count  int
}

// A booking is its first slot and its labels, and the commit that last had its row. The numbers are only the low bits.
type booking struct {
	start                            schema.Minute
	seq, commit                      uint32
	length                           uint16 // zero if it has had no slot
	resource, crew, incident, stream numbered.Term
	check                            uint8
	known                            bool
}

func checkOf(key uint64) uint8 { return uint8(key>>16 ^ key>>32) }

func (b *booking) slot() numbered.Slot {
	return numbered.Slot{Window: schema.Window{Start: b.start, End: b.start + schema.Minute(b.length)}, Resource: b.resource}
}

// recall finds what is remembered of a booking, and returns its key.
func (m *model) recall(id *numbered.ID) (key uint64) {
	key, m.former = m.keyOf(id), booking{}
	if places := m.bookings.places; places != nil {
		if b := &places[key&uint64(len(places)-1)]; b.known && b.check == checkOf(key) {
			if m.former = *b; b.length > 0 && !m.likeIsOwn {
				m.like = append(m.like[:0], b.slot())
			}
		}
	}
	return key
}

// remember notes the row of the commit.
func (m *model) remember(key uint64) {
	b := &m.bookings
	if b.count++; b.places == nil {
		b.places = make([]booking, 64)
	} else if len(b.places) < bookingsMax && 4*b.count > len(b.places) {
		b.places = slices.Repeat(b.places, 4) // each is then found in one of its places
	}
	var slot numbered.Slot
	if len(m.Slots) > 0 {
		slot = m.Slots[0]
	} else if len(m.like) > 0 {
		slot = m.like[0]
	}
	b.places[key&uint64(len(b.places)-1)] = booking{
		slot.Start, uint32(m.Seq), uint32(m.csn), uint16(slot.End - slot.Start), slot.Resource, m.Crew, m.Incident, m.Stream, checkOf(key), true,
	}
}
