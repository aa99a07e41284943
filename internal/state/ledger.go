package state

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/spill"
)

// A ledger holds an entry for every key. Each is changed in its place, and none is ever packed again, so a
// commit costs the few lines of the cache that it touches. journal/a-flat-ledger.md has the figures.
//
// The rows of a page of keys lie together in the arena. Dead records give up their rows, and go to the spill file a chunk at a time.
type ledger struct {
	arena   arena
	pages   []ledgerPage
	chunks  []chunk
	unmoved int // so many of the first pages may have blocks in retired slabs

	apart     map[partKey]string // the parts that are too long for an annex
	ownsApart bool

	spill.Policy
	due []int // chunks for spillDue to look at
	arrears

	// fetched is the last record that was read from the spill file. A write asks for the same one several times.
	fetched struct {
		batch uint64
		spilled
	}

	openEntries
	scratch []byte // for a batch
}

// A chunk is what chunkSize consecutive keys have in common.
type chunk struct {
	order, start     uint32 // the bases of those fields, which the first record sets
	earliest, latest uint32 // of the orders that its records have had; see mayHave
	dead, spilled    uint16 // records; the former have died since the last batch
	wide             uint16 // a bit for each page
	lastBatch        uint64 // its place in the spill file, or zero
}

const (
	chunkSize     = 512
	pagesPerChunk = chunkSize / ids.PageSize

	// youngChunks is how many of the newest chunks spill only in large batches. Most of their keys are
	// used by the time that so many more have been handed out.
	youngChunks = 128

	deadMin = 16 // in a batch
)

func (l *ledger) fork() ledger {
	l.ownsApart = false
	return ledger{arena: l.arena.fork(), pages: slices.Clone(l.pages), chunks: slices.Clone(l.chunks), unmoved: l.unmoved, apart: l.apart, Policy: l.Policy, arrears: l.arrears}
}

func (l *ledger) isSpilled(k ids.Key) bool {
	return int(k/ids.PageSize) < len(l.pages) && l.pages[k/ids.PageSize].spilled>>(k%ids.PageSize)&1 != 0
}

// get returns the zero record for a key that has none, as for None.
func (l *ledger) get(k ids.Key) record {
	if e := l.opened(k); e != nil {
		return e.record
	}
	return l.stored(k)
}

func (l *ledger) stored(k ids.Key) (r record) {
	if l.isSpilled(k) {
		return l.fromSpillFile(k).record
	}
	l.read(k, &r)
	return r
}

// fromSpillFile returns what is good until the next call.
func (l *ledger) fromSpillFile(k ids.Key) *spilled {
	if f, c, i := &l.fetched, &l.chunks[k/chunkSize], k%chunkSize; f.batch != c.lastBatch || f.index != i {
		f.spilled, f.batch = findSpilled(l.File, c.lastBatch, i), c.lastBatch
	}
	return &l.fetched.spilled
}

// part is good until the key next changes.
func (l *ledger) part(k ids.Key, kind partKind) string {
	if e := l.opened(k); e != nil {
		return e.parts[kind]
	}
	return l.storedPart(k, kind)
}

func (l *ledger) storedPart(k ids.Key, kind partKind) string {
	if row, _ := l.row(k); row != nil && row[0]&hasAnnex != 0 || spilledParts>>kind&1 != 0 && l.isSpilled(k) {
		var e entry
		l.load(k, &e)
		return e.parts[kind]
	}
	return ""
}

// setPart copies the part.
func (l *ledger) setPart(k ids.Key, kind partKind, part []byte) {
	if len(part) > 0 || l.part(k, kind) != "" {
		l.edit(k).setPart(kind, l.keep(append(l.texts, part...)))
		l.done()
	}
}

// set is for a key that has no slots.
func (l *ledger) set(k ids.Key, r record) {
	l.edit(k).record = r
	l.done()
}

func (l *ledger) addConflict(k ids.Key, commit uint64) {
	if len(l.conflicts(k)) < ConflictsMax {
		e := l.edit(k)
		e.bits |= contested
		e.setPart(conflictList, string(binary.AppendUvarint([]byte(e.parts[conflictList]), commit)))
		l.done()
	}
}

func (l *ledger) conflicts(k ids.Key) (commits []uint64) {
	for in := schema.ReadRow(l.part(k, conflictList)); in.Rest() != ""; {
		commits = append(commits, in.Uint64())
	}
	return commits
}

func (l *ledger) grow() {
	l.chunks = append(mem.WithRoom(l.chunks), chunk{})
	for range pagesPerChunk {
		l.pages = append(mem.WithRoom(l.pages), ledgerPage{})
	}
	if old := len(l.chunks) - 1 - youngChunks; old >= 0 {
		l.due = append(l.due, old)
	}
}

// wantsSpilling reports whether enough of a chunk is dead to pay for moving its rows.
// The least is also what bounds the batches that a lookup may have to read.
func (c *chunk) wantsSpilling() bool {
	return c.dead >= max(deadMin, (chunkSize-c.spilled)/8)
}

// A spilledFunc is told which keys of a page have their records in the spill file, whenever those become more.
type spilledFunc func(page int, keys uint32)

// spillDue spills what is dead in the chunks that want it, and reports which keys. It is called between
// writes, since a booking's record is dead for a moment before it gets its slots.
func (l *ledger) spillDue(onSpill spilledFunc) {
	due := l.due
	if l.due = due[:0]; l.putOff {
		return
	}
	for _, n := range due {
		if l.chunks[n].dead > 0 {
			l.spill(n, onSpill)
		}
	}
	l.closeGaps()
}

// closeGaps goes some way towards an arena without many, and reports whether there is more to do.
func (l *ledger) closeGaps() bool {
	if l.unmoved == 0 && l.unswept == 0 && l.arena.retireIfSparse() {
		l.unmoved = len(l.pages)
	}
	if l.unmoved > 0 {
		l.moveSome()
	}
	return l.unmoved > 0
}

// moveSome takes some pages and their annexes out of the retired slabs, in under a millisecond.
func (l *ledger) moveSome() {
	const pagesEach = 512
	var q prefetch.Batch
	for end := max(l.unmoved-pagesEach, 0); l.unmoved > end; l.unmoved-- {
		n := l.unmoved - 1
		if l.fetchRows(&q, n-2); n > 0 {
			l.fetchAnnexes(&q, n-1, l.keysWith(n-1, hasAnnex, hasAnnex))
		}
		q.Send()
		p, wide := &l.pages[n], l.chunks[n/pagesPerChunk].isWide(n)
		if p.rows != 0 {
			p.rows = l.arena.move(p.rows, p.size(wide))
		}
		for keys := l.keysWith(n, hasAnnex, hasAnnex); keys != 0; keys &= keys - 1 {
			var e entry
			k := ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys))
			l.load(k, &e)
			third := l.arena.write(p.rows)[p.offset(k, wide)+8:]
			little.PutUint32(third, little.Uint32(third)&shortAnnex|uint32(l.arena.move(e.annex, e.annexBytes)))
		}
	}
	if l.unmoved == 0 {
		l.arena.dropRetired()
	}
}

func (l *ledger) spill(number int, onSpill spilledFunc) {
	c, first, batch := &l.chunks[number], number*pagesPerChunk, binary.AppendUvarint(l.scratch[:0], l.chunks[number].lastBatch)
	l.fetchDead(new(prefetch.Batch), number)
	var last spilled
	var e entry
	for n := first; n < first+pagesPerChunk; n++ {
		moved := l.pages[n]
		for dead := l.keysWith(n, known|active, known) &^ moved.noticed; dead != 0; dead &= dead - 1 {
			k := ids.Key(n*ids.PageSize + bits.TrailingZeros32(dead))
			e.reset()
			if l.load(k, &e); !e.isSpillable() {
				continue
			}
			next := spilled{k % chunkSize, e.record, e.parts[orders.part()], e.parts[needs.part()]}
			batch, last = next.appendAfter(batch, &last), next
			l.arena.giveBack(e.annex, e.annexBytes)
			moved.spilled, c.spilled = moved.spilled|1<<(k%ids.PageSize), c.spilled+1
		}
		if moved != l.pages[n] {
			l.moveRows(n, moved.spilled, c.isWide(n))
			onSpill(n, moved.spilled)
		}
	}
	if c.dead, l.scratch = 0, batch; last != (spilled{}) {
		c.lastBatch = l.File.Put(batch) // as putBatch would
	}
}

// inMemory yields the records that are not spilled, in the order of their keys. Some are zero.
func (l *ledger) inMemory(yield func(ids.Key, record) bool) {
	for n := range l.pages {
		for keys := l.keysWith(n, 0, 0); keys != 0; keys &= keys - 1 {
			if k := ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys)); !yield(k, l.get(k)) {
				return
			}
		}
	}
}

// all yields the records that are not zero, the spilled ones too, in no order.
func (l *ledger) all() iter.Seq2[ids.Key, record] {
	return func(yield func(ids.Key, record) bool) {
		for k, r := range l.inMemory {
			if r != (record{}) && !yield(k, r) {
				return
			}
		}
		for n := range l.chunks {
			var seen [chunkSize]bool
			for at := range spilledIn(l.File, l.chunks[n].lastBatch) {
				if k := ids.Key(n*chunkSize) + at.index; !seen[at.index] && l.isSpilled(k) && !yield(k, at.record) {
					return
				}
				seen[at.index] = true
			}
		}
	}
}

// noticed yields the keys that have notices, in order.
func (l *ledger) noticed(yield func(ids.Key) bool) {
	for n := range l.pages {
		for keys := l.pages[n].noticed; keys != 0; keys &= keys - 1 {
			if !yield(ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys))) {
				return
			}
		}
	}
}
