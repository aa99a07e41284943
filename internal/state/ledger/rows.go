package ledger

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/names"
)

// The rows of a page lie in one block of the arena, after a head. From its lowest bit on, a row has
//
//	the flags, the status, the start, the owner, the choice and the resource; and then the seq and the order
//
// A page is mostly one client's, and so its head has the source of all its rows, and a base for their seqs.
// Any other page is wide: each row has a fourth word, for the bits in which its source differs and the high bits of its seq and order.
// If an entry has an annex, the address of that takes the place of the seq and the order.
// An entry that lacks only room for its version has a short annex, with that and the word which the address has displaced.
const (
	pageHeadBytes, rowBytes, wideRowBytes = 8, 12, 16

	rowFlagBits, statusBits, startBits, ownerBits, rowChoiceBits, resourceBits = 5, 3, 20, 18, 3, 15
	seqBits, orderBits, sourceBits, highSeqBits, highOrderBits                 = 11, 21, 18, 10, 4

	startShift    = rowFlagBits + statusBits
	ownerShift    = startShift + startBits
	choiceShift   = ownerShift + ownerBits
	resourceShift = choiceShift + rowChoiceBits

	rowFlags                    = Several | Known | Active | Cancelled
	shortAnnex, shortAnnexBytes = 1 << 31, 8 // the former is set in its address
	hasAnnex                    = Tentative  // which no committed record is

	// oversized is the status of a row whose record has a field that is too large, and so is wholly in the annex.
	oversized schema.Status = 1<<statusBits - 1
)

var little = binary.LittleEndian

// A ledgerPage has a bit for each of its keys in each of its sets.
type ledgerPage struct {
	rows             address // of the keys that are not spilled, or zero while all their entries are
	spilled, noticed uint32
}

func (c *chunk) isWide(page int) bool { return c.wide>>(page&(pagesPerChunk-1))&1 != 0 }

func (p *ledgerPage) hasRow(k ids.Key) bool { return p.rows != 0 && p.spilled>>(k%ids.PageSize)&1 == 0 }

func rowsEnd(keys uint32, wide bool) int {
	size := rowBytes
	if wide {
		size = wideRowBytes
	}
	return pageHeadBytes + bits.OnesCount32(keys)*size
}

func (p *ledgerPage) size(wide bool) int { return rowsEnd(^p.spilled, wide) }

func (p *ledgerPage) offset(k ids.Key, wide bool) int {
	return rowsEnd(^p.spilled&(1<<(k%ids.PageSize)-1), wide)
}

// row returns nil for a key that has none, as for None.
func (l *Ledger) row(k ids.Key) (row *[rowBytes]byte, head *[pageHeadBytes]byte) {
	if n := int(k / ids.PageSize); n < len(l.pages) && l.pages[n].hasRow(k) {
		at := l.arena.pointer(l.pages[n].rows)
		return (*[rowBytes]byte)(unsafe.Add(at, l.pages[n].offset(k, l.chunks[k/chunkSize].isWide(n)))), (*[pageHeadBytes]byte)(at)
	}
	return nil, nil
}

// IsBlank reports whether a key has nothing at all.
func (l *Ledger) IsBlank(k ids.Key) bool {
	if row, _ := l.row(k); row != nil {
		return little.Uint64(row[:])|uint64(little.Uint32(row[8:])) == 0
	}
	return !l.IsSpilled(k)
}

// fourthWord needs a row of a wide page.
func fourthWord(row *[rowBytes]byte) []byte {
	return (*[wideRowBytes]byte)(unsafe.Pointer(row))[rowBytes:]
}

// keysWith returns those of a page that have rows, and just the wanted ones of some flags.
func (l *Ledger) keysWith(n int, flags, wanted byte) (found uint32) {
	p, size := &l.pages[n], rowsEnd(1, l.chunks[n/pagesPerChunk].isWide(n))-pageHeadBytes
	if p.rows == 0 {
		return 0
	}
	for rows, at, keys := l.arena.read(p.rows), pageHeadBytes, ^p.spilled; keys != 0; at, keys = at+size, keys&(keys-1) {
		found |= keys & -keys & uint32((int32(rows[at]&flags^wanted)-1)>>31)
	}
	return found
}

func field(word uint64, shift, width int) uint32 { return uint32(word >> shift & (1<<width - 1)) }

// Zero often stands for nothing, so it is kept as it is. Any other value is kept as its distance from a base below it.
func fromBase(distance, base uint32) uint32 { return distance + base&uint32(-int64(distance)>>63) }

// toBase gives a huge number for a value that is not above the base.
func toBase(v, base uint32) uint64 { return (uint64(v-base-1) + 1) & uint64(-int64(v)>>63) }

func (c *chunk) readFirstWord(row *[rowBytes]byte, r *Record) {
	first := little.Uint64(row[:])
	r.Bits = (uint32(first>>resourceShift)<<choiceBits|field(first, choiceShift, rowChoiceBits))<<flagBits | uint32(first)&rowFlags
	r.Owner, r.Status = names.Owner(field(first, ownerShift, ownerBits)), schema.Status(field(first, rowFlagBits, statusBits))
	r.Start = schema.Minute(fromBase(field(first, startShift, startBits), c.start))
}

// read fills a zero record, unless that is spilled. It returns the address of any annex, a bit for each part in that, and where those begin.
func (l *Ledger) read(k ids.Key, r *Record) (annex address, parts uint32, at int) {
	row, head := l.row(k)
	if row == nil || little.Uint64(row[:])|uint64(little.Uint32(row[8:])) == 0 { // as that of a new id is
		return 0, 0, 0
	}
	c, third := &l.chunks[k/chunkSize], little.Uint32(row[8:])
	if c.readFirstWord(row, r); row[0]&hasAnnex != 0 {
		if annex = address(third &^ shortAnnex); third&shortAnnex == 0 {
			parts, at = readAnnexHead(l.arena.read(annex), r)
			return annex, parts, at
		}
		short := little.Uint64(l.arena.read(annex))
		third, r.Version, at = uint32(short), uint32(short>>32), shortAnnexBytes
	}
	if r.Seq, r.Order = third%(1<<seqBits), third>>seqBits; c.isWide(int(k / ids.PageSize)) {
		fourth := little.Uint32(fourthWord(row))
		r.Source, r.Order = names.SourceNumber(fourth%(1<<sourceBits)), r.Order|field(uint64(fourth), sourceBits, highOrderBits)<<orderBits
		r.Seq |= uint32(int32(fourth)>>(32-highSeqBits)) << seqBits
	}
	if r.Seq != 0 {
		r.Source, r.Seq = r.Source^names.SourceNumber(little.Uint32(head[:])), r.Seq+little.Uint32(head[4:])
	}
	r.Order = fromBase(r.Order, c.order)
	return annex, 0, at
}

// storeRecord writes a row, and an annex if the entry has parts, which then take so many bytes with its head, or needs one otherwise.
// It returns the room there for the parts.
func (l *Ledger) storeRecord(k ids.Key, r *Record, parts uint32, size int) (room []byte) {
	n := int(k / ids.PageSize)
	if n >= len(l.pages) || !l.pages[n].hasRow(k) {
		l.makeRow(k)
	}
	p, c := &l.pages[n], &l.chunks[k/chunkSize]
	if c.order == 0 || c.start == 0 {
		c.setBases(r)
	}
	if c.noteOrder(r); r.IsDead() {
		if c.dead++; c.dead >= deadMin || l.Eager {
			l.noteDeath(int(k/chunkSize), r)
		}
	}
	p.noticed = p.noticed&^(1<<(k%ids.PageSize)) | parts>>Notices&1<<(k%ids.PageSize)
	const fitting = (1<<resourceBits-1)<<(flagBits+choiceBits) | (1<<rowChoiceBits-1)<<flagBits | rowFlags
	start, slot, first := toBase(uint32(r.Start), c.start), r.FirstSlot(), uint64(r.Bits&rowFlags)
	isOversized := start>>startBits|uint64(uint32(r.Owner>>ownerBits)|uint32(r.Source>>annexSourceBits)|r.Bits&^fitting) != 0 || r.Status >= oversized
	if isOversized {
		first |= uint64(oversized) << rowFlagBits
	} else {
		first |= uint64(r.Status)<<rowFlagBits | start<<startShift | uint64(r.Owner)<<ownerShift | uint64(slot.Choice)<<choiceShift | uint64(slot.Resource)<<resourceShift
	}
	fits, head, wide := !isOversized && parts == 0, l.arena.writable(p.rows), c.isWide(n)
	var third, fourth uint32
	if fits {
		third, fourth, fits = laterWords(r, c, (*[pageHeadBytes]byte)(head)[:])
	}
	if !fits || r.Version != 0 && fourth != 0 && !wide {
		var at address
		at, room = l.newAnnex(r, isOversized, parts, size)
		first, third = first|hasAnnex, uint32(at)
	} else if r.Version != 0 {
		at := l.arena.take(shortAnnexBytes)
		little.PutUint64((*[shortAnnexBytes]byte)(l.arena.writable(at))[:], uint64(r.Version)<<32|uint64(third))
		first, third = first|hasAnnex, uint32(at)|shortAnnex
	} else if fourth != 0 && !wide {
		l.moveRows(n, p.spilled, true)
		head, wide = l.arena.writable(p.rows), true
	}
	row := (*[rowBytes]byte)(unsafe.Add(head, p.offset(k, wide)))
	little.PutUint64(row[:], first)
	if little.PutUint32(row[8:], third); wide {
		little.PutUint32(fourthWord(row), fourth)
	}
	return room
}

// laterWords returns the end of a row that has no annex. The first record with a source sets the page's head.
func laterWords(r *Record, c *chunk, head []byte) (third, fourth uint32, fits bool) {
	order, source, seq := toBase(r.Order, c.order), uint32(r.Source), r.Seq
	if fits = order>>(orderBits+highOrderBits) == 0; source|seq != 0 {
		if little.Uint64(head) == 0 && source != 0 {
			const slack = 64 // for an id that has overtaken others
			little.PutUint64(head, uint64(seq-slack)<<32|uint64(source))
		}
		const half = 1 << (seqBits + highSeqBits - 1)
		source, seq = source^little.Uint32(head), seq-little.Uint32(head[4:])
		fits = fits && r.Source != 0 && source>>sourceBits == 0 && seq != 0 && seq+half < 2*half
	}
	return uint32(order)<<seqBits | seq%(1<<seqBits), source | uint32(order>>orderBits)<<sourceBits | seq>>seqBits<<(32-highSeqBits), fits
}

// makeRow is for a key that has none. One that was spilled gets a row again.
func (l *Ledger) makeRow(k ids.Key) {
	n := int(k / ids.PageSize)
	for n >= len(l.pages) {
		l.grow()
	}
	p, c := &l.pages[n], &l.chunks[k/chunkSize]
	c.spilled -= uint16(p.spilled >> (k % ids.PageSize) & 1)
	l.moveRows(n, p.spilled&^(1<<(k%ids.PageSize)), c.isWide(n))
}

// noteDeath makes a chunk due if it now has enough dead records. A sweep finds those of a flood.
func (l *Ledger) noteDeath(number int, r *Record) {
	if c := &l.chunks[number]; !l.putOff && (c.wantsSpilling() && (number < len(l.chunks)-youngChunks || c.dead >= chunkSize/4) || l.Eager && r.Order%eagerEvery == 0) {
		l.due = append(l.due, number)
	}
}

// setBases makes them odd, since zero says that there is none yet. They may wrap around.
func (c *chunk) setBases(r *Record) {
	if c.order == 0 && r.Order != 0 {
		c.order = r.Order - 2 | 1
	}
	if c.start == 0 && r.Start != 0 {
		c.start = uint32(r.Start) - 1<<(startBits-1) | 1
	}
}

// moveRows gives a page a new block, with rows for all but some keys. A page that is wide stays so.
func (l *Ledger) moveRows(n int, spilled uint32, wide bool) {
	p, c := &l.pages[n], &l.chunks[n/pagesPerChunk]
	moved, wasWide := ledgerPage{spilled: spilled, noticed: p.noticed}, c.isWide(n)
	if ^spilled != 0 {
		moved.rows = l.arena.take(moved.size(wide))
		to := l.arena.write(moved.rows)[:moved.size(wide)]
		if clear(to); p.rows != 0 {
			from := l.arena.read(p.rows)
			copy(to, from[:pageHeadBytes])
			for kept := ^(spilled | p.spilled); kept != 0; kept &= kept - 1 {
				i := ids.Key(bits.TrailingZeros32(kept))
				if to, from := to[moved.offset(i, wide):], from[p.offset(i, wasWide):]; wasWide {
					*(*[wideRowBytes]byte)(to) = [wideRowBytes]byte(from)
				} else {
					*(*[rowBytes]byte)(to) = [rowBytes]byte(from)
				}
			}
		}
	}
	if p.rows != 0 {
		l.arena.giveBack(p.rows, p.size(wasWide))
	}
	if *p = moved; wide {
		c.wide |= 1 << (n % pagesPerChunk)
	}
}
