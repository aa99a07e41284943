package ledger

import (
	"maps"
	"math/bits"
	"strings"
	"unsafe"

	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/names"
)

// An Entry is all that the ledger has of one key: its record, and the parts that only some keys have.
// Most entries fit in a row (rows.go). One that has a part or a version also has an annex in the arena.
type Entry struct {
	Record
	parts [partKinds]string // good until the key next changes; only setPart assigns them
	has   uint32            // a bit for each that is not empty

	// These say where it was loaded from.
	annex      address
	annexBytes int
	apart      uint32 // a bit for each part that was too long for the annex
}

// Part returns one of the parts, or "". It is good until the key next changes.
func (e *Entry) Part(kind PartKind) string { return e.parts[kind] }

// SetPart keeps the text, which must last until the entry is stored.
func (e *Entry) SetPart(kind PartKind, part string) {
	if e.parts[kind], e.has = part, e.has|1<<kind; part == "" {
		e.has &^= 1 << kind
	}
}

// Reset makes an entry zero, at a cost that follows what it has.
func (e *Entry) Reset() {
	for ; e.has != 0; e.has &= e.has - 1 {
		e.parts[bits.TrailingZeros32(e.has)] = ""
	}
	e.Record, e.annex, e.annexBytes, e.apart = Record{}, 0, 0, 0
}

// A PartKind names one of the parts of an entry. Most mean nothing to the ledger. The numbers are in checkpoints.
type PartKind uint8

const (
	FurtherSlots PartKind = iota // of a booking, beyond its first; see NextSlot
	conflictList                 // the commits of other writes under the id
	Notices                      // the answers that names have been given about the booking
	Orders                       // the latest edits of a row
	Acknowledged                 // the outages that the booking's owners know of
	Reaches                      // see Record.Reach
	Requests                     // the number of the booking's request, or the booking of a number
	Reports                      // when a resource was last seen, or what a dispatcher has told of a booking
	Needs                        // the row of a request
	LostParts                    // the last amend that has lost time

	partKinds
)

// An annex begins with the order, the version, the seq, and a word that has the source above a bit for each part. If the
// record is oversized, its other fields follow. Then come the parts, each as a text, which is empty for one that is kept apart.
const (
	annexHeadBytes, oversizedBytes = 16, 17
	annexSourceBits                = 32 - partKinds

	partBytesMax = (blockBytesMax-annexHeadBytes-oversizedBytes)/int(partKinds) - 2
)

// readAnnexHead completes a record, and returns a bit for each part, and where those begin.
func readAnnexHead(annex []byte, r *Record) (parts uint32, at int) {
	head := (*[annexHeadBytes]byte)(annex)
	parts, at = little.Uint32(head[12:]), annexHeadBytes
	r.Order, r.Version, r.Seq, r.Source = little.Uint32(head[:]), little.Uint32(head[4:]), little.Uint32(head[8:]), names.SourceNumber(parts>>partKinds)
	if r.Status == oversized {
		s := annex[at:]
		r.Start, r.Bits, r.Owner = schema.Minute(little.Uint32(s)), little.Uint32(s[4:]), names.Owner(little.Uint32(s[8:]))
		r.Source, r.Status, at = names.SourceNumber(little.Uint32(s[12:])), schema.Status(s[16]), at+oversizedBytes
	}
	return parts % (1 << partKinds), at
}

// newAnnex writes the head of an annex of some size, and returns the room that follows for the parts.
func (l *Ledger) newAnnex(r *Record, isOversized bool, parts uint32, size int) (at address, room []byte) {
	if isOversized {
		size += oversizedBytes
	}
	at = l.arena.take(size)
	room = unsafe.Slice((*byte)(l.arena.writable(at)), size)[:annexHeadBytes]
	little.PutUint64(room, uint64(r.Version)<<32|uint64(r.Order))
	if little.PutUint64(room[8:], uint64(uint32(r.Source)<<partKinds|parts)<<32|uint64(r.Seq)); isOversized {
		for _, v := range [...]uint32{uint32(r.Start), r.Bits, uint32(r.Owner), uint32(r.Source)} {
			room = little.AppendUint32(room, v)
		}
		room = append(room, byte(r.Status))
	}
	return at, room
}

// partAt returns the part that begins at some place in an annex, and where it ends.
func partAt(annex []byte, at int) (part string, end int) {
	size := int(annex[at])
	if at++; size >= 0x80 {
		size, at = size&0x7f|int(annex[at])<<7, at+1
	}
	return mem.Frozen(annex[at : at+size]), at + size
}

// Load fills an entry, which must be zero.
func (l *Ledger) Load(k ids.Key, e *Entry) {
	if l.IsSpilled(k) {
		s := l.fromSpillFile(k)
		e.Record = s.Record
		e.SetPart(Orders, s.orders)
		e.SetPart(Needs, s.needs)
		return
	}
	if e.annex, e.has, e.annexBytes = l.read(k, &e.Record); e.has == 0 {
		return
	}
	annex := l.arena.read(e.annex)
	for left := e.has; left != 0; left &= left - 1 {
		kind := PartKind(bits.TrailingZeros32(left))
		if e.parts[kind], e.annexBytes = partAt(annex, e.annexBytes); e.parts[kind] == "" {
			e.parts[kind], e.apart = l.apart[partKey{k, kind}], e.apart|1<<kind
		}
	}
}

// Store takes an entry that was loaded for this key, or a new one for a key that has nothing. It uses the entry up.
func (l *Ledger) Store(k ids.Key, e *Entry) {
	if e.has|e.apart == 0 && e.annex == 0 {
		l.storeRecord(k, &e.Record, 0, annexHeadBytes)
		return
	}
	size := annexHeadBytes + bits.OnesCount32(e.has)
	for left := e.has | e.apart; left != 0; left &= left - 1 {
		kind := PartKind(bits.TrailingZeros32(left))
		if len(e.parts[kind]) > partBytesMax || e.apart>>kind&1 != 0 {
			l.keepApart(partKey{k, kind}, &e.parts[kind])
		}
		if size += len(e.parts[kind]); len(e.parts[kind]) >= 0x80 {
			size++
		}
	}
	annex := l.storeRecord(k, &e.Record, e.has, size)
	for left := e.has; left != 0; left &= left - 1 {
		annex = schema.AppendText(annex, e.parts[bits.TrailingZeros32(left)])
	}
	if e.annex != 0 {
		l.arena.giveBack(e.annex, e.annexBytes) // only now, since the parts may lie there
	}
}

// StoreNew is Store for a record without parts, and a key that IsBlank.
func (l *Ledger) StoreNew(k ids.Key, r *Record) { l.storeRecord(k, r, 0, annexHeadBytes) }

type partKey struct {
	key  ids.Key
	kind PartKind
}

// keepApart moves a part out of its entry if it is long, and otherwise forgets the long one that it replaces.
func (l *Ledger) keepApart(at partKey, part *string) {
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

// NextSlot takes the first slot from an entry's FurtherSlots.
func NextSlot(slots string) (first SlotRef, rest string) {
	word := little.Uint64([]byte(slots[:furtherSlotBytes]))
	return SlotRef{schema.Minute(word), fleet.Number(word >> 40), uint8(word >> 32)}, slots[furtherSlotBytes:]
}

// ExchangeSlots gives an entry some slots in the place of those that it had. The booking is active if there are any.
func (l *Ledger) ExchangeSlots(e *Entry, released, slots []fleet.Slot) {
	l.keepReach(e, fleet.EndOf(released), fleet.EndOf(slots))
	e.Bits &= allFlags &^ (Active | Several)
	if e.SetPart(FurtherSlots, ""); len(slots) == 0 {
		return
	}
	e.SetFirstSlot(SlotRef{slots[0].Start, slots[0].Resource, slots[0].Choice})
	if e.Bits |= Active; len(slots) > 1 {
		texts := l.texts
		for _, g := range slots[1:] {
			texts = little.AppendUint64(texts, uint64(g.Resource)<<40|uint64(g.Choice)<<32|uint64(g.Start))
		}
		e.Bits |= Several
		e.SetPart(FurtherSlots, l.keep(texts))
	}
}
