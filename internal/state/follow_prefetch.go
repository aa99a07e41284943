package state

import (
	"encoding/binary"
	"math/bits"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/intern"
	"emberline/internal/state/ledger"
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
	grants    []fleet.Slot     // the slots from that one on
	places    []ledger.SlotRef // of those and of the ones that edits will release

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
		f.calendars[s.Resource].FetchBounds(&f.ahead)
	}
	f.ahead.Send()
	for _, s := range f.places {
		f.calendars[s.Resource].Prepare(&f.ahead, s.Start)
	}
	f.ahead.Send()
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
			set |= stepSet(binary.LittleEndian.Uint64(forms[i:])>>bits.TrailingZeros8(form)&each*gather>>56) << i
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
	q.Send()
}

func (f *follower) fetchPages() {
	q, idTable := &f.ahead, f.names.ids
	for i := range f.countedEdits.all {
		s := f.step(i)
		f.ledger.FetchPage(q, idTable.FetchCounter(q, f.meanings.clients[s.Target].KnownClient, s.TargetCounter, false))
	}
	for i := range f.looseEdits.all {
		f.ledger.FetchPage(q, idTable.FetchPackedText(q, f.step(i).bookHash))
	}
	q.Send()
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
		f.ledger.FetchRow(q, s.key)
	}
	for i := range f.looseEdits.all {
		s := f.step(i)
		s.key = idTable.InternPacked(f.from.PackedBooking(s.Commit), s.bookHash)
		f.ledger.FetchRow(q, s.key)
	}
	last := ids.None
	for i := range f.steps[:f.to-f.batch.from] {
		if own := f.steps[i].own; own != last+1 { // or else its row is beside the last one
			f.ledger.FetchRow(q, own)
		}
		last = f.steps[i].own
	}
	q.Send()
}

// findSlots goes on from the edited bookings' rows to the first slots that they will release.
func (f *follower) findSlots() {
	q, b := &f.ahead, &f.batch
	b.places = b.places[:0]
	for i := range b.grants {
		if g := &b.grants[i]; g.Resource != noResource || f.findResourceOf(i) {
			b.places = append(b.places, ledger.SlotRef{Start: g.Start, Resource: g.Resource})
		}
	}
	for i := range (b.countedEdits | b.looseEdits).all {
		if held, ok := f.ledger.FetchAnnex(q, f.step(i).key); ok {
			b.places = append(b.places, held)
		}
	}
	for _, s := range b.places {
		f.fetchResource(q, s.Resource)
	}
	q.Send()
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
