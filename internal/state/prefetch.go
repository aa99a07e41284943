package state

import (
	"math/bits"
	"unsafe"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/intern"
)

// Applying a write follows a few chains of pointers, and most of their links are in no cache. One write at a time, the processor
// would wait for each link in turn. So a follower prepares a batch of commits table by table. Each pass takes one link for
// all of them, and asks for the next. It goes through a list of like things, and so has few branches to guess wrong.

// preparedMax is the size of a batch. What it fetches takes about a tenth of the second cache.
const preparedMax = 64

// A batch is some consecutive commits that have been prepared.
type batch struct {
	from, to  int
	steps     [preparedMax]followStep
	firstSlot uint32
	grants    []fleet.Slot // the slots from that one on
	places    []slotRef    // of those and of the ones that edits will release

	counted, loose, countedEdits, looseEdits, puts stepSet
}

// A stepSet has a bit for each of some steps of a batch.
type stepSet uint64

func (set stepSet) all(yield func(uint8) bool) {
	for ; set != 0 && yield(uint8(bits.TrailingZeros64(uint64(set)))); set &= set - 1 {
	}
}

func (b *batch) step(i uint8) *followStep { return &b.steps[i%preparedMax] }

// prepare finds what the names of a batch stand for, and fetches what its commits will touch. It changes no answer.
func (f *follower) prepare(from int) {
	f.batch.from, f.batch.to = from, min(from+preparedMax, f.from.Len())
	f.sortSteps(f.from.All()[from:f.to])
	f.fetchNames()
	f.fetchPages()
	f.findKeys()
	f.findSlots()
	f.fetchPuts()
	for _, s := range f.places {
		f.calendars[s.resource].FetchBounds(&f.ahead)
	}
	f.ahead.Load()
	for _, s := range f.places {
		f.calendars[s.resource].Prepare(&f.ahead, s.start)
	}
	f.ahead.Load()
}

func (f *follower) sortSteps(commits []numbered.Commit) {
	b, last := &f.batch, &commits[len(commits)-1]
	var forms [preparedMax]byte
	for i := range commits {
		c, s := &commits[i], b.step(uint8(i))
		s.Commit, s.usual, s.own, forms[i%preparedMax] = c, !c.Has(numbered.FormWhole), ids.None, c.Form
		prefetch.Start(&f.ahead, f.meanings.combined.places(ownerCombination(c)))
	}
	with := func(form byte) (set stepSet) {
		const each, gather = 0x0101010101010101, 0x0102040810204080
		for i := 0; i < len(commits); i += 8 {
			set |= stepSet(little.Uint64(forms[i:])>>bits.TrailingZeros8(form)&each*gather>>56) << i
		}
		return set
	}
	b.counted, b.countedEdits, b.puts = with(numbered.FormCounted), with(numbered.FormCountedTarget), with(numbered.FormPut)
	b.loose, b.looseEdits = (1<<len(commits)-1)&^b.counted&^with(numbered.FormWhole), with(numbered.FormTarget)&^b.countedEdits
	b.firstSlot = commits[0].FirstSlot
	slots := f.from.Slots()[b.firstSlot : last.FirstSlot+uint32(last.Slots)]
	b.grants = mem.Resize(b.grants, len(slots))
	for i, s := range slots {
		b.grants[i] = fleet.Slot{Window: s.Window, Resource: f.meanings.resources[s.Resource].number - 1, Choice: s.Choice}
	}
}

func (f *follower) fetchNames() {
	q, idTable := &f.ahead, f.names.ids
	for i := range f.loose.all {
		s := f.step(i)
		s.ownHash = intern.HashOf(f.from.PackedID(s.Commit))
		idTable.FetchPacked(q, s.ownHash)
	}
	for i := range f.looseEdits.all {
		s := f.step(i)
		s.bookHash = intern.HashOf(f.from.PackedBooking(s.Commit))
		idTable.FetchPacked(q, s.bookHash)
	}
	for i := range f.countedEdits.all {
		s := f.step(i)
		idTable.FetchCounter(q, f.meanings.clients[s.Target].KnownClient, s.TargetCounter, true)
	}
	q.Load()
}

func (f *follower) fetchPages() {
	q, idTable := &f.ahead, f.names.ids
	for i := range f.countedEdits.all {
		s := f.step(i)
		f.ledger.fetchPage(q, idTable.FetchCounter(q, f.meanings.clients[s.Target].KnownClient, s.TargetCounter, false))
	}
	for i := range f.looseEdits.all {
		f.ledger.fetchPage(q, idTable.FetchPackedText(q, f.step(i).bookHash))
	}
	q.Load()
}

// findKeys takes the writes' own ids first, since a counter that got its key out of turn would get no page.
func (f *follower) findKeys() {
	q, idTable := &f.ahead, f.names.ids
	for i := range f.counted.all {
		if s := f.step(i); s.usual || schema.OutcomeOf(f.from.Rest(s.Commit)) != schema.Declined {
			s.own = f.countedKey(s.Client, s.Counter)
			s.key = s.own
		}
	}
	for i := range f.loose.all {
		s := f.step(i)
		s.own = idTable.InternPacked(f.from.PackedID(s.Commit), s.ownHash)
		s.key = s.own
	}
	for i := range f.countedEdits.all {
		s := f.step(i)
		s.key = f.countedKey(s.Target, s.TargetCounter)
		f.ledger.fetchRow(q, s.key)
	}
	for i := range f.looseEdits.all {
		s := f.step(i)
		s.key = idTable.InternPacked(f.from.PackedBooking(s.Commit), s.bookHash)
		f.ledger.fetchRow(q, s.key)
	}
	last := ids.None
	for i := range f.steps[:f.to-f.batch.from] {
		if own := f.steps[i].own; own != last+1 { // or else its row is beside the last one
			f.ledger.fetchRow(q, own)
		}
		last = f.steps[i].own
	}
	q.Load()
}

// findSlots goes on from the edited bookings' rows to the first slots that they will release.
func (f *follower) findSlots() {
	q, b := &f.ahead, &f.batch
	b.places = b.places[:0]
	for i := range b.grants {
		if g := &b.grants[i]; g.Resource != noResource || f.findResourceOf(i) {
			b.places = append(b.places, slotRef{start: g.Start, resource: g.Resource})
		}
	}
	for i := range (b.countedEdits | b.looseEdits).all {
		if held, ok := f.ledger.fetchAnnex(q, f.step(i).key); ok {
			b.places = append(b.places, held)
		}
	}
	for _, s := range b.places {
		f.fetchResource(q, s.resource)
	}
	q.Load()
}

// findResourceOf is for a slot whose resource has not been met before. Its commit is not usual if that is not in the fleet, where an earlier one may yet put it.
func (f *follower) findResourceOf(slot int) (ok bool) {
	at := f.firstSlot + uint32(slot)
	if f.grants[slot].Resource, ok = f.resource(f.from.Slots()[at].Resource); !ok {
		for i := range f.steps[:f.to-f.batch.from] {
			s := &f.steps[i]
			s.usual = s.usual && at-s.FirstSlot >= uint32(s.Slots)
		}
	}
	return ok
}

func (f *follower) fetchPuts() {
	for i := range f.puts.all {
		s := f.step(i)
		var n fleet.Number
		if n, s.usual = f.resource(s.Target); s.usual {
			m := f.fleet.Member(n)
			prefetch.Whole(&f.ahead, m)
			prefetch.Text(&f.ahead, m.Kind)
			if int(n) < len(f.deferred) && len(f.deferred[n]) > 0 {
				prefetch.Start(&f.ahead, &f.deferred[n][len(f.deferred[n])-1])
			}
		}
	}
}

func (t *Tables) fetchResource(q *prefetch.Batch, n fleet.Number) {
	prefetch.Start(q, &t.calendars[n])
	t.fleet.FetchHash(q, n)
}

func (l *ledger) fetchPage(q *prefetch.Batch, k ids.Key) {
	if int(k/ids.PageSize) < len(l.pages) {
		prefetch.Start(q, &l.pages[k/ids.PageSize])
		prefetch.Start(q, &l.chunks[k/chunkSize])
	}
}

func (l *ledger) fetchRow(q *prefetch.Batch, k ids.Key) {
	if row, head := l.row(k); row != nil {
		prefetch.Start(q, head)
		q.Line(unsafe.Add(unsafe.Pointer(row), rowBytes-1))
	}
}

// fetchAnnex also returns the first slot of an active booking.
func (l *ledger) fetchAnnex(q *prefetch.Batch, k ids.Key) (slotRef, bool) {
	var r record
	if row, _ := l.row(k); row != nil {
		if l.chunks[k/chunkSize].readFirstWord(row, &r); row[0]&hasAnnex != 0 {
			l.fetchAnnexOf(q, row)
		}
	}
	return r.firstSlot(), r.is(active)
}

func (l *ledger) fetchAnnexOf(q *prefetch.Batch, row *[rowBytes]byte) {
	const usualBytes = 56
	annex := l.arena.read(address(little.Uint32(row[8:]) &^ shortAnnex))
	prefetch.Start(q, &annex[0])
	prefetch.Start(q, &annex[min(usualBytes, len(annex)-1)])
}

// fetchDead asks for what spilling a chunk will read.
func (l *ledger) fetchDead(q *prefetch.Batch, chunk int) {
	for n := chunk * pagesPerChunk; n < (chunk+1)*pagesPerChunk; n++ {
		l.fetchRows(q, n)
	}
	q.Load()
	for n := chunk * pagesPerChunk; n < (chunk+1)*pagesPerChunk; n++ {
		l.fetchAnnexes(q, n, l.keysWith(n, known|active|hasAnnex, known|hasAnnex)&^l.pages[n].noticed)
	}
	q.Load()
}

// fetchRows asks for the rows of a page, if there is such a page.
func (l *ledger) fetchRows(q *prefetch.Batch, n int) {
	if n >= 0 && l.pages[n].rows != 0 {
		prefetch.Text(q, mem.Frozen(l.arena.read(l.pages[n].rows)[:l.pages[n].size(l.chunks[n/pagesPerChunk].isWide(n))]))
	}
}

// fetchAnnexes asks for those of some keys of a page.
func (l *ledger) fetchAnnexes(q *prefetch.Batch, n int, keys uint32) {
	for ; keys != 0; keys &= keys - 1 {
		row, _ := l.row(ids.Key(n*ids.PageSize + bits.TrailingZeros32(keys)))
		l.fetchAnnexOf(q, row)
	}
}
