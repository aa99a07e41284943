package state

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"strings"
)

// An entry is all that the ledger has of one key: its record, and the parts that only some keys have.
//
// Most records fit in a row of two words, which has these fields from the lowest bit on:
//
//	flags, status, start, owner, source
//	choice, resource, order, seq
//
// An entry that has a part or a version also has an annex in the arena. The annex's address then takes
// the place of source and seq, which move there. If any other field is too large for the row, they all do.
type entry struct {
	record
	parts [partKinds]string // good until the key next changes

	// These say where it was loaded from.
	annex      address
	annexBytes int
	apart      uint16 // a bit for each part that was too long for the annex
}

type partKind uint8

const (
	furtherSlots partKind = iota // beyond a booking's first
	conflictList
	noticeList
	firstExtra
	partKinds = firstExtra + partKind(extraKinds)
)

// The widths of a row's fields. The start and the order count from their chunk's.
const (
	rowBytes                                                  = 16
	rowFlagBits, statusBits, startBits, ownerBits, sourceBits = 4, 3, 20, 19, 18
	rowChoiceBits, resourceBits, orderBits, seqBits           = 3, 16, 24, 21

	startShift, ownerShift, sourceShift = rowFlagBits + statusBits, 64 - sourceBits - ownerBits, 64 - sourceBits
	orderShift, seqShift                = rowChoiceBits + resourceBits, 64 - seqBits
)

// A row has the flags known, active and cancelled one bit lower than a record does, and hasAnnex in the gap between them.
const (
	usualFlags = known | active | cancelled
	hasAnnex   = tentative >> 1
)

// These lie above the address of an annex.
const (
	tailSeveral = 1 << (32 + iota)
	tailSpilled // the annex has the whole record
)

// An annex begins with the version, the seq, and a word that has the source above a bit for each part. If the
// record is spilled, its other fields follow. Then come the parts, each as a text, which is empty for one that is kept apart.
const (
	annexHeadBytes, spilledBytes = 12, 21
	annexSourceBits              = 32 - partKinds

	partBytesMax = (blockBytesMax-annexHeadBytes-spilledBytes)/int(partKinds) - 2
)

var little = binary.LittleEndian

func field(word uint64, shift, width int) uint32 { return uint32(word >> shift & (1<<width - 1)) }

// unpack reads what a row has of its record. The tail is the source and the seq, or else tells of the annex.
func (c *chunk) unpack(row *[rowBytes]byte, r *record) (tail uint64, annexed bool) {
	low, high := little.Uint64(row[:]), little.Uint64(row[8:])
	r.order, r.start = fromBase(field(high, orderShift, orderBits), c.order), Minute(fromBase(field(low, startShift, startBits), c.start))
	r.bits = (field(high, rowChoiceBits, resourceBits)<<choiceBits|field(high, 0, rowChoiceBits))<<flagBits | uint32(low)<<1&usualFlags
	r.owner, r.status = owner(field(low, ownerShift, ownerBits)), Status(field(low, rowFlagBits, statusBits))
	if tail, annexed = tailOf(row); annexed {
		r.bits |= uint32(tail / tailSeveral & several)
		r.version, r.source, r.seq = 0, 0, 0
	} else {
		r.version, r.source, r.seq = 0, sourceNumber(low>>sourceShift), uint32(high>>seqShift)
	}
	return tail, annexed
}

func tailOf(row *[rowBytes]byte) (tail uint64, annexed bool) {
	return little.Uint64(row[:])>>sourceShift | little.Uint64(row[8:])>>seqShift<<sourceBits, row[0]&hasAnnex != 0
}

// Zero often stands for nothing, so it is kept as it is. Any other value is kept as its distance from a base below it.
func fromBase(distance, base uint32) uint32 { return distance + base&uint32(-int64(distance)>>63) }

// toBase gives a huge number for a value that is not above the base.
func toBase(v, base uint32) uint64 {
	if v == 0 {
		return 0
	}
	return uint64(v-base-1) + 1
}

// readAnnexHead completes a record, and returns a bit for each part, and where those begin.
func readAnnexHead(annex []byte, tail uint64, r *record) (parts uint32, at int) {
	head := (*[annexHeadBytes]byte)(annex)
	parts = little.Uint32(head[8:])
	r.version, r.seq, r.source, at = little.Uint32(head[:]), little.Uint32(head[4:]), sourceNumber(parts>>partKinds), annexHeadBytes
	if tail&tailSpilled != 0 {
		s := annex[at:]
		r.order, r.start, r.bits, r.owner = little.Uint32(s), Minute(little.Uint32(s[4:])), little.Uint32(s[8:]), owner(little.Uint32(s[12:]))
		r.source, r.status, at = sourceNumber(little.Uint32(s[16:])), Status(s[20]), at+spilledBytes
	}
	return parts % (1 << partKinds), at
}

// load needs an entry that is zero.
func (l *ledger) load(k key, e *entry) {
	row := l.row(k)
	if row == nil {
		e.record = l.fromShelf(k)
		return
	}
	tail, annexed := l.chunks[k/chunkSize].unpack(row, &e.record)
	if !annexed {
		return
	}
	annex := l.arena.read(address(tail))
	parts, at := readAnnexHead(annex, tail, &e.record)
	for ; parts != 0; parts &= parts - 1 {
		kind, size := partKind(bits.TrailingZeros32(parts)), int(annex[at])
		if at++; size >= 0x80 {
			size, at = size&0x7f|int(annex[at])<<7, at+1
		}
		if e.parts[kind], at = frozen(annex[at:at+size]), at+size; size == 0 {
			e.parts[kind], e.apart = l.apart[partKey{k, kind}], e.apart|1<<kind
		}
	}
	e.annex, e.annexBytes = address(tail), at
}

// store takes an entry that was loaded for this key, or a new one for a key that has nothing. It uses the entry up.
func (l *ledger) store(k key, e *entry) {
	parts, size := uint32(0), annexHeadBytes
	for kind, part := range &e.parts {
		if len(part) > 0 {
			parts, size = parts|1<<kind, size+1
		}
		if len(part) > partBytesMax || e.apart>>kind&1 != 0 {
			l.keepApart(partKey{k, partKind(kind)}, &e.parts[kind])
		}
		if size += len(e.parts[kind]); len(e.parts[kind]) >= 0x80 {
			size++
		}
	}
	annex := l.storeRecord(k, &e.record, parts, size)
	for ; parts != 0; parts &= parts - 1 {
		annex = AppendText(annex, e.parts[bits.TrailingZeros32(parts)])
	}
	l.arena.giveBack(e.annex, e.annexBytes) // only now, since the parts may lie there
}

// storeRecord writes a row. If that needs an annex of a size, it returns the room there for the parts.
func (l *ledger) storeRecord(k key, r *record, parts uint32, size int) (room []byte) {
	row, c := l.rowFor(k, r, parts>>noticeList&1)
	start, order, slot := toBase(uint32(r.start), c.start), toBase(r.order, c.order), r.firstSlot()
	spilled := start>>startBits|order>>orderBits|uint64(r.owner)>>ownerBits|uint64(slot.resource)>>resourceBits|uint64(slot.choice)>>rowChoiceBits|
		uint64(r.status)>>statusBits|uint64(r.bits&allFlags&^(usualFlags|several)) != 0
	low, high, tail := uint64(r.bits&usualFlags>>1), uint64(0), uint64(r.seq)<<sourceBits|uint64(r.source)
	if spilled = spilled || r.source>>annexSourceBits != 0; spilled {
		size += spilledBytes
	} else {
		low |= uint64(r.status)<<rowFlagBits | start<<startShift | uint64(r.owner)<<ownerShift
		high = uint64(slot.choice) | uint64(slot.resource)<<rowChoiceBits | order<<orderShift
	}
	if size > annexHeadBytes || r.version|r.seq>>seqBits|uint32(r.source)>>sourceBits|r.bits&several != 0 {
		at := l.arena.take(size)
		room, low, tail = l.arena.write(at)[:0:size], low|hasAnnex, uint64(at)|uint64(r.bits&several)*tailSeveral
		room = little.AppendUint32(little.AppendUint64(room, uint64(r.seq)<<32|uint64(r.version)), uint32(r.source)<<partKinds|parts)
	}
	if spilled {
		for _, v := range [...]uint32{r.order, uint32(r.start), r.bits, uint32(r.owner), uint32(r.source)} {
			room = little.AppendUint32(room, v)
		}
		room, tail = append(room, byte(r.status)), tail|tailSpilled
	}
	little.PutUint64(row[:], low|tail<<sourceShift)
	little.PutUint64(row[8:], high|tail>>sourceBits<<seqShift)
	return room
}

type partKey struct {
	key  key
	kind partKind
}

// keepApart moves a part out of its entry if it is long, and otherwise forgets the long one that it replaces.
func (l *ledger) keepApart(at partKey, part *string) {
	if !l.ownsApart {
		l.apart, l.ownsApart = maps.Collect(maps.All(l.apart)), true
	}
	if len(*part) <= partBytesMax {
		delete(l.apart, at)
		return
	} else if l.apart[at] != *part {
		l.apart[at] = strings.Clone(*part)
	}
	*part = ""
}

// A further slot is its start, and its resource above its choice.
const furtherSlotBytes = 8

// slotCount returns how many slots the booking holds.
func (e *entry) slotCount() int {
	if !e.is(active) {
		return 0
	}
	return 1 + len(e.parts[furtherSlots])/furtherSlotBytes
}

func (e *entry) slot(i int) slotRef {
	if i == 0 {
		return e.firstSlot()
	}
	word := little.Uint64([]byte(e.parts[furtherSlots][(i-1)*furtherSlotBytes:][:furtherSlotBytes]))
	return slotRef{Minute(word), resourceNumber(word >> 40), uint8(word >> 32)}
}

// exchangeSlots gives an entry some slots in the place of those that it had. The booking is active if there are any.
func (l *ledger) exchangeSlots(e *entry, released, slots []grant) {
	l.keepReach(e, endOfGrants(released), endOfGrants(slots))
	e.bits, e.parts[furtherSlots] = e.bits&allFlags&^(active|several), ""
	if len(slots) == 0 {
		return
	}
	e.setFirstSlot(slotRef{slots[0].Start, slots[0].resource, slots[0].choice})
	if e.bits |= active; len(slots) > 1 {
		further := l.further[:0]
		for _, g := range slots[1:] {
			further = little.AppendUint64(further, uint64(g.resource)<<40|uint64(g.choice)<<32|uint64(g.Start))
		}
		e.bits, e.parts[furtherSlots] = e.bits|several, frozen(further)
	}
}
