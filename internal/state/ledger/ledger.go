package ledger

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/spill"
)

// A Ledger holds an entry for every key. The zero value is empty, and needs a Policy before anything is spilled.
type Ledger struct {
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

// Fork returns an independent copy, which shares memory until either side changes it. The ledger must be closed.
func (l *Ledger) Fork() Ledger {
	l.ownsApart = false
	return Ledger{arena: l.arena.fork(), pages: slices.Clone(l.pages), chunks: slices.Clone(l.chunks), unmoved: l.unmoved, apart: l.apart, Policy: l.Policy, arrears: l.arrears}
}

// IsSpilled reports whether reading a key would take a look at the spill file.
func (l *Ledger) IsSpilled(k ids.Key) bool {
	return int(k/ids.PageSize) < len(l.pages) && l.pages[k/ids.PageSize].spilled>>(k%ids.PageSize)&1 != 0
}

// Get returns the record of a key. It is zero for one that has none, such as None.
func (l *Ledger) Get(k ids.Key) Record {
	if e := l.opened(k); e != nil {
		return e.Record
	}
	return l.stored(k)
}

func (l *Ledger) stored(k ids.Key) (r Record) {
	if l.IsSpilled(k) {
		return l.fromSpillFile(k).Record
	}
	l.read(k, &r)
	return r
}

// Part returns a part of a key's entry, or "". It is good until the key next changes.
func (l *Ledger) Part(k ids.Key, kind PartKind) string {
	if e := l.opened(k); e != nil {
		return e.parts[kind]
	}
	return l.storedPart(k, kind)
}

func (l *Ledger) storedPart(k ids.Key, kind PartKind) string {
	if row, _ := l.row(k); row != nil && row[0]&hasAnnex != 0 || spilledParts>>kind&1 != 0 && l.IsSpilled(k) {
		var e Entry
		l.Load(k, &e)
		return e.parts[kind]
	}
	return ""
}

// SetPart replaces a part of a key's entry with a copy of some bytes.
func (l *Ledger) SetPart(k ids.Key, kind PartKind, part []byte) {
	if len(part) > 0 || l.Part(k, kind) != "" {
		l.Edit(k).SetPart(kind, l.keep(append(l.texts, part...)))
		l.Done()
	}
}

// Set replaces the record of a key that has no slots.
func (l *Ledger) Set(k ids.Key, r Record) {
	l.Edit(k).Record = r
	l.Done()
}

// AddConflict notes the commit of another write under an id, unless it has ConflictsMax.
func (l *Ledger) AddConflict(k ids.Key, commit uint64) {
	if len(l.Conflicts(k)) < ConflictsMax {
		e := l.Edit(k)
		e.Bits |= Contested
		e.SetPart(conflictList, string(binary.AppendUvarint([]byte(e.parts[conflictList]), commit)))
		l.Done()
	}
}

// Conflicts returns what AddConflict has noted.
func (l *Ledger) Conflicts(k ids.Key) (commits []uint64) {
	for in := schema.ReadRow(l.Part(k, conflictList)); in.Rest() != ""; {
		commits = append(commits, in.Uint64())
	}
	return commits
}

func (l *Ledger) grow() {
	l.chunks = append(mem.WithRoom(l.chunks), chunk{})
	for range pagesPerChunk {
		l.pages = append(mem.WithRoom(l.pages), ledgerPage{})
	}
	if old := len(l.chunks) - 1 - youngChunks; old >= 0 {
		l.due = append(l.due, old)
	}
}

// closeGaps goes some way towards an arena without many, and reports whether there is more to do.
func (l *Ledger) closeGaps() bool {
	if l.unmoved == 0 && l.unswept == 0 && l.arena.retireIfSparse() {
		l.unmoved = len(l.pages)
	}
	if l.unmoved > 0 {
		l.moveSome()
	}
	return l.unmoved > 0
}

// moveSome takes some pages and their annexes out of the retired slabs, in under a millisecond.
func (l *Ledger) moveSome() {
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
			var e Entry
			k := ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys))
			l.Load(k, &e)
			third := l.arena.write(p.rows)[p.offset(k, wide)+8:]
			little.PutUint32(third, little.Uint32(third)&shortAnnex|uint32(l.arena.move(e.annex, e.annexBytes)))
		}
	}
	if l.unmoved == 0 {
		l.arena.dropRetired()
	}
}
