package state

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// A ledger holds an entry for every key. Each is changed in its place, and none is ever packed again, so a
// commit costs the few lines of the cache that it touches. journal/a-flat-ledger.md has the figures.
//
// The rows of a page of keys lie together in the arena. Dead records give up their rows, and go to the shelf a chunk at a time.
type ledger struct {
	arena  arena
	pages  []ledgerPage
	chunks []chunk

	apart     map[partKey]string // the parts that are too long for an annex
	ownsApart bool

	Shelving
	due []int // chunks for shelveDue to look at

	// fetched is the last record that was read from the shelf. A write asks for the same one several times.
	fetched struct {
		batch uint64
		shelved
	}

	// Scratch space for a batch, and for the parts of the entry that is about to be stored.
	scratch []byte
	further [SlotsMax * furtherSlotBytes]byte
	reach   [binary.MaxVarintLen32]byte
}

// A ledgerPage has a bit for each of its keys in each of its sets.
type ledgerPage struct {
	rows    address // of the keys that are not shelved, or zero while all their entries are
	shelved uint32
	dead    uint32 // and without parts, so that they can be shelved
	noticed uint32
}

// A chunk is what chunkSize consecutive keys have in common.
type chunk struct {
	order, start  uint32 // the bases of those fields, which the first record sets
	dead, shelved uint16
	lastBatch     uint64 // its place on the shelf, or zero
}

const (
	chunkSize     = 512
	pagesPerChunk = chunkSize / pageSize

	// youngChunks is how many of the newest chunks shelve only in large batches. Most of their keys are
	// used by the time that so many more have been handed out.
	youngChunks = 128
)

func (l *ledger) fork() ledger {
	l.ownsApart = false
	return ledger{arena: l.arena.fork(), pages: slices.Clone(l.pages), chunks: slices.Clone(l.chunks), apart: l.apart, Shelving: l.Shelving}
}

func (p *ledgerPage) size() int { return (pageSize - bits.OnesCount32(p.shelved)) * rowBytes }

func (p *ledgerPage) rowAt(k key) address {
	return p.rows + address(bits.OnesCount32(^p.shelved&(1<<(k%pageSize)-1)))*(rowBytes/grainBytes)
}

// row returns nil for a key that has none, as for noKey.
func (l *ledger) row(k key) *[rowBytes]byte {
	if n := int(k / pageSize); n < len(l.pages) {
		if p := &l.pages[n]; p.rows != 0 && p.shelved>>(k%pageSize)&1 == 0 {
			return (*[rowBytes]byte)(l.arena.read(p.rowAt(k)))
		}
	}
	return nil
}

// rowsOf yields the rows of a page, with their keys.
func (l *ledger) rowsOf(n int) iter.Seq2[key, *[rowBytes]byte] {
	return func(yield func(key, *[rowBytes]byte) bool) {
		if p := &l.pages[n]; p.rows != 0 {
			for rows, keys := l.arena.read(p.rows), ^p.shelved; keys != 0; rows, keys = rows[rowBytes:], keys&(keys-1) {
				if !yield(key(n*pageSize+bits.TrailingZeros32(keys)), (*[rowBytes]byte)(rows)) {
					return
				}
			}
		}
	}
}

func (l *ledger) isShelved(k key) bool {
	return int(k/pageSize) < len(l.pages) && l.pages[k/pageSize].shelved>>(k%pageSize)&1 != 0
}

// isBlank reports whether a key has neither a record nor a part.
func (l *ledger) isBlank(k key) bool {
	if row := l.row(k); row != nil {
		return *row == [rowBytes]byte{}
	}
	return !l.isShelved(k)
}

// get returns the zero record for a key that has none, as for noKey.
func (l *ledger) get(k key) (r record) {
	row := l.row(k)
	if row == nil {
		return l.fromShelf(k)
	}
	if tail, annexed := l.chunks[k/chunkSize].unpack(row, &r); annexed {
		readAnnexHead(l.arena.read(address(tail)), tail, &r)
	}
	return r
}

// outline returns the record of a row, but perhaps without its version, source and seq. That spares a look at the annex.
func (l *ledger) outline(k key, row *[rowBytes]byte) (r record) {
	if tail, annexed := l.chunks[k/chunkSize].unpack(row, &r); annexed && tail&tailSpilled != 0 {
		return l.get(k)
	}
	return r
}

func (l *ledger) fromShelf(k key) record {
	if !l.isShelved(k) {
		return record{}
	}
	if f, c, i := &l.fetched, &l.chunks[k/chunkSize], k%chunkSize; f.batch != c.lastBatch || f.index != i {
		f.shelved, f.batch = shelved{i, findShelved(l.Shelf, c.lastBatch, i)}, c.lastBatch
	}
	return l.fetched.record
}

// part is good until the key next changes.
func (l *ledger) part(k key, kind partKind) string {
	if row := l.row(k); row == nil || row[0]&hasAnnex == 0 {
		return ""
	}
	var e entry
	l.load(k, &e)
	return e.parts[kind]
}

func (l *ledger) setPart(k key, kind partKind, part string) {
	if part != "" || l.row(k) != nil {
		var e entry
		l.load(k, &e)
		e.parts[kind] = part
		l.store(k, &e)
	}
}

// set is for a key that has no slots.
func (l *ledger) set(k key, r record) {
	var e entry
	if !l.isShelved(k) {
		l.load(k, &e)
	}
	e.record = r
	l.store(k, &e)
}

func (l *ledger) addConflict(k key, commit uint64) {
	if len(l.conflicts(k)) < ConflictsMax {
		var e entry
		l.load(k, &e)
		e.bits, e.parts[conflictList] = e.bits|contested, string(binary.AppendUvarint([]byte(e.parts[conflictList]), commit))
		l.store(k, &e)
	}
}

func (l *ledger) conflicts(k key) (commits []uint64) {
	for in := ReadRow(l.part(k, conflictList)); in.Rest() != ""; {
		commits = append(commits, in.Uint64())
	}
	return commits
}

// rowFor returns the row that a record is about to be written to. A key that was shelved gets a row again.
func (l *ledger) rowFor(k key, r *record, noticed uint32) (*[rowBytes]byte, *chunk) {
	for int(k/pageSize) >= len(l.pages) {
		l.grow()
	}
	n, i := int(k/chunkSize), k%pageSize
	p, c, dead := &l.pages[k/pageSize], &l.chunks[n], uint32(0)
	if p.rows == 0 || p.shelved>>i&1 != 0 {
		c.shelved -= uint16(p.shelved >> i & 1)
		l.moveRows(int(k/pageSize), p.shelved&^(1<<i))
	}
	if c.order == 0 || c.start == 0 {
		c.setBases(r)
	}
	if r.isDead() {
		dead = 1 &^ noticed
	}
	c.dead += uint16(dead - p.dead>>i&1)
	p.dead, p.noticed = p.dead&^(1<<i)|dead<<i, p.noticed&^(1<<i)|noticed<<i
	if c.wantsShelving() && (n < len(l.chunks)-youngChunks || c.dead >= chunkSize/4) || l.Eager && dead != 0 && r.order%eagerEvery == 0 {
		l.due = append(l.due, n)
	}
	return (*[rowBytes]byte)(l.arena.write(p.rowAt(k))), c
}

// setBases makes them odd, since zero says that there is none yet. They may wrap around.
func (c *chunk) setBases(r *record) {
	if c.order == 0 && r.order != 0 {
		c.order = r.order - 2 | 1
	}
	if c.start == 0 && r.start != 0 {
		c.start = uint32(r.start) - 1<<(startBits-1) | 1
	}
}

func (l *ledger) grow() {
	l.chunks = append(withRoom(l.chunks), chunk{})
	for range pagesPerChunk {
		l.pages = append(withRoom(l.pages), ledgerPage{})
	}
	if old := len(l.chunks) - 1 - youngChunks; old >= 0 {
		l.due = append(l.due, old)
	}
}

// moveRows gives a page a new block, with rows for all but some keys.
func (l *ledger) moveRows(n int, shelved uint32) {
	p := &l.pages[n]
	moved := ledgerPage{shelved: shelved, dead: p.dead, noticed: p.noticed}
	if size := moved.size(); size > 0 {
		moved.rows = l.arena.take(size)
		rows := l.arena.write(moved.rows)[:size]
		clear(rows)
		for kept := ^(shelved | p.shelved); kept != 0 && p.rows != 0; kept &= kept - 1 {
			i := key(bits.TrailingZeros32(kept))
			*(*[rowBytes]byte)(rows[(moved.rowAt(i)-moved.rows)*grainBytes:]) = [rowBytes]byte(l.arena.read(p.rowAt(i)))
		}
	}
	if p.rows != 0 {
		l.arena.giveBack(p.rows, p.size())
	}
	*p = moved
}

// wantsShelving reports whether enough of a chunk is dead to pay for moving its rows.
// The least is also what bounds the batches that a lookup may have to read.
func (c *chunk) wantsShelving() bool {
	const deadMin = 16
	return c.dead >= max(deadMin, (chunkSize-c.shelved)/8)
}

// shelveDue shelves what is dead in the chunks that want it, and tells ids. It is called between
// writes, since a booking's record is dead for a moment before it gets its slots.
func (l *ledger) shelveDue(ids *idTable) {
	for _, n := range l.due {
		if l.chunks[n].dead > 0 {
			l.shelve(n, ids)
		}
	}
	l.due = l.due[:0]
}

func (l *ledger) shelve(number int, ids *idTable) {
	c, first, batch := &l.chunks[number], number*pagesPerChunk, l.scratch[:0]
	l.fetchChunk(number)
	var last shelved
	for n := first; n < first+pagesPerChunk; n++ {
		p := &l.pages[n]
		gone := p.shelved
		for ; p.dead != 0; p.dead &= p.dead - 1 {
			k := key(n*pageSize + bits.TrailingZeros32(p.dead))
			next := shelved{index: k % chunkSize}
			if tail, annexed := c.unpack(l.row(k), &next.record); annexed {
				parts, size := readAnnexHead(l.arena.read(address(tail)), tail, &next.record)
				if parts != 0 {
					continue
				}
				l.arena.giveBack(address(tail), size)
			}
			batch, last, gone = next.appendAfter(batch, &last), next, gone|1<<(k%pageSize)
			c.shelved++
		}
		if gone != p.shelved {
			l.moveRows(n, gone)
			ids.dropShelved(n, gone)
		}
	}
	if c.dead, l.scratch = 0, batch; len(batch) > 0 {
		c.lastBatch = putBatch(l.Shelf, c.lastBatch, batch)
	}
}

// inMemory yields the records that are not shelved, in the order of their keys. Some are zero.
func (l *ledger) inMemory(yield func(key, record) bool) {
	for n := range l.pages {
		for k := range l.rowsOf(n) {
			if !yield(k, l.get(k)) {
				return
			}
		}
	}
}

// all yields the records that are not zero, the shelved ones too, in no order.
func (l *ledger) all() iter.Seq2[key, record] {
	return func(yield func(key, record) bool) {
		for k, r := range l.inMemory {
			if r != (record{}) && !yield(k, r) {
				return
			}
		}
		for n := range l.chunks {
			var seen [chunkSize]bool
			for at := range shelvedIn(l.Shelf, l.chunks[n].lastBatch) {
				if k := key(n*chunkSize) + at.index; !seen[at.index] && l.isShelved(k) && !yield(k, at.record) {
					return
				}
				seen[at.index] = true
			}
		}
	}
}

// noticed yields the keys that have notices, in order.
func (l *ledger) noticed(yield func(key) bool) {
	for n := range l.pages {
		for keys := l.pages[n].noticed; keys != 0; keys &= keys - 1 {
			if !yield(key(n*pageSize + bits.TrailingZeros32(keys))) {
				return
			}
		}
	}
}
