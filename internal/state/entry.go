package state

import (
	"maps"
	"math/bits"
	"strings"
)

// An entry is all that the ledger has of one key: its record, and the parts that only some keys have.
// Most entries fit in a row (ledger_rows.go). One that has a part or a version also has an annex in the arena.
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

// An annex begins with the order, the version, the seq, and a word that has the source above a bit for each part. If the
// record is spilled, its other fields follow. Then come the parts, each as a text, which is empty for one that is kept apart.
const (
	annexHeadBytes, spilledBytes = 16, 17
	annexSourceBits              = 32 - partKinds

	partBytesMax = (blockBytesMax-annexHeadBytes-spilledBytes)/int(partKinds) - 2
)

// readAnnexHead completes a record, and returns a bit for each part, and where those begin.
func readAnnexHead(annex []byte, r *record) (parts uint32, at int) {
	head := (*[annexHeadBytes]byte)(annex)
	parts, at = little.Uint32(head[12:]), annexHeadBytes
	r.order, r.version, r.seq, r.source = little.Uint32(head[:]), little.Uint32(head[4:]), little.Uint32(head[8:]), sourceNumber(parts>>partKinds)
	if r.status == spilled {
		s := annex[at:]
		r.start, r.bits, r.owner = Minute(little.Uint32(s)), little.Uint32(s[4:]), owner(little.Uint32(s[8:]))
		r.source, r.status, at = sourceNumber(little.Uint32(s[12:])), Status(s[16]), at+spilledBytes
	}
	return parts % (1 << partKinds), at
}

// newAnnex writes the head of an annex of some size, and returns the room that follows for the parts.
func (l *ledger) newAnnex(r *record, spill bool, parts uint32, size int) (at address, room []byte) {
	if spill {
		size += spilledBytes
	}
	at = l.arena.take(size)
	room = little.AppendUint64(l.arena.write(at)[:0:size], uint64(r.version)<<32|uint64(r.order))
	if room = little.AppendUint32(little.AppendUint32(room, r.seq), uint32(r.source)<<partKinds|parts); spill {
		for _, v := range [...]uint32{uint32(r.start), r.bits, uint32(r.owner), uint32(r.source)} {
			room = little.AppendUint32(room, v)
		}
		room = append(room, byte(r.status))
	}
	return at, room
}

// load needs an entry that is zero.
func (l *ledger) load(k key, e *entry) {
	var parts uint32
	if e.annex, parts, e.annexBytes = l.read(k, &e.record); parts == 0 {
		return
	}
	annex, at := l.arena.read(e.annex), e.annexBytes
	for ; parts != 0; parts &= parts - 1 {
		kind, size := partKind(bits.TrailingZeros32(parts)), int(annex[at])
		if at++; size >= 0x80 {
			size, at = size&0x7f|int(annex[at])<<7, at+1
		}
		if e.parts[kind], at = frozen(annex[at:at+size]), at+size; size == 0 {
			e.parts[kind], e.apart = l.apart[partKey{k, kind}], e.apart|1<<kind
		}
	}
	e.annexBytes = at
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
