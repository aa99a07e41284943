package booking

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

// A long history is applied by a pipeline. A State has four parts that a write changes one
// after another: the fleet, the id table, the ledger and the calendars. Each stage owns one
// of them and takes the writes in their order, so the result owes nothing to the scheduler.

const (
	bulkStageCount  = 4
	bulkBatchWrites = 8192
	// calendarBatch is how many changes gather for one calendar before it is brought into
	// the processor's cache to take them all. Writes jump between thousands of calendars.
	calendarBatch = 64
)

var bulkStages = [bulkStageCount]func(*bulk, *bulkBatch){(*bulk).read, (*bulk).name, (*bulk).record, (*bulk).book}

type bulk struct {
	filling *bulkBatch
	passing []*bulkBatch // oldest first; at most one more than there are stages

	state      *State // the first three stages each have a part of it
	idRepeated bool   // record met a put or a revoke that read should not have made
	scaffold   scaffold
	calendars  []bulkCalendar
}

// A bulkBatch goes through all stages on one goroutine, behind the batch before it.
type bulkBatch struct {
	writes    []bulkWrite
	grants    []grant
	resources []uint64 // the hashes of those that it adds to the fleet
	changes   []calendarChange
	passed    [bulkStageCount]chan struct{}
}

type bulkWrite struct {
	result
	commit uint64
	print  uint32
}

// A calendarChange adds a hold, or removes the one that starts at hold.Start.
type calendarChange struct {
	hold
	resource resourceNumber
	removes  bool
	idHash   uint64 // of the booking
}

type bulkCalendar struct {
	calendar
	resourceHash uint64
	waiting      []calendarChange // oldest first
	sum          uint64           // of its holds
	clashed      bool
}

// BeginBulk makes Apply use several cores, for loading a long history into an empty
// state. The state shows none of it until EndBulk.
func (s *State) BeginBulk() { s.bulk = &bulk{state: NewState(), filling: new(bulkBatch)} }

// EndBulk completes the state. It fails if some result could not be true, which no sound
// primary records. Apply should have ignored that result, and it is too late now: the
// history must be applied to a new state.
func (s *State) EndBulk() (ok bool) {
	b := s.bulk
	b.launch()
	b.passing[len(b.passing)-1].wait()
	*s = State{ids: b.state.ids, ledger: b.state.ledger, fleet: b.state.fleet, revoked: b.state.revoked, sum: b.state.sum}
	ok = !b.idRepeated
	for n := range b.calendars {
		c := &b.calendars[n]
		if c.catchUp(&b.scaffold); c.rows != nil {
			c.reallocate() // side by side, and without the room to spare
		}
		s.fleet.calendars[n], s.sum, ok = c.calendar, s.sum+c.sum, ok && !c.clashed
	}
	return ok
}

func (b *bulk) add(w bulkWrite) {
	if b.filling.writes = append(b.filling.writes, w); len(b.filling.writes) == bulkBatchWrites {
		b.launch()
	}
}

// launch sends the batch that was filling on its way, and waits if the pipeline is full.
func (b *bulk) launch() {
	batch := b.filling
	var ahead [bulkStageCount]chan struct{}
	if n := len(b.passing); n > 0 {
		ahead = b.passing[n-1].passed
	}
	for i := range batch.passed {
		batch.passed[i] = make(chan struct{})
	}
	go func() {
		for i, stage := range bulkStages {
			if ahead[i] != nil {
				<-ahead[i]
			}
			stage(b, batch)
			close(batch.passed[i])
		}
	}()

	b.passing, b.filling = append(b.passing, batch), new(bulkBatch)
	if old := b.passing[0]; len(b.passing) > bulkStageCount {
		old.wait()
		b.passing = slices.Delete(b.passing, 0, 1)
		*b.filling = bulkBatch{writes: old.writes[:0], grants: old.grants[:0], changes: old.changes[:0]}
	}
}

func (batch *bulkBatch) wait() { <-batch.passed[bulkStageCount-1] }

// read decodes the writes, makes the puts and revokes, and finds the resources that the others name.
func (b *bulk) read(batch *bulkBatch) {
	s := b.state
	r, before := &s.request.Request, len(s.fleet.members)
	for i := range batch.writes {
		res := &batch.writes[i].result
		switch s.read(res, &batch.grants); {
		case !res.changes:
		case res.op == Put:
			s.put(&r.Resource)
		case res.op == Revoke:
			s.revoke(res.id, r)
		}
	}
	for _, m := range s.fleet.members[before:] {
		batch.resources = append(batch.resources, m.idHash)
	}
}

// name gives the ids their keys.
func (b *bulk) name(batch *bulkBatch) {
	for i := range batch.writes {
		b.state.ids.name(&batch.writes[i].result)
	}
}

// record enters the writes in the ledger, and lists what they do to the calendars.
func (b *bulk) record(batch *bulkBatch) {
	l := &b.state.ledger
	for i := range batch.writes {
		w := &batch.writes[i]
		repeated := l.enter(w.key, w.commit, w.print, w.conflict).is(known)
		switch r := l.get(w.bookingKey); {
		case !w.changes:
		case repeated:
			b.idRepeated = b.idRepeated || w.op == Put || w.op == Revoke
		case w.op == Book:
			batch.rebook(l, w, l.ownedBy(r, w.by))
		case w.op == Amend && r.is(active):
			batch.rebook(l, w, r)
		case w.op == Cancel && cancellable(r.bits):
			batch.rebook(l, w, l.cancelledBy(r, w.by, w.cause))
		}
	}
}

func (batch *bulkBatch) rebook(l *ledger, w *bulkWrite, r record) {
	k, idHash := w.bookingKey, xxhash.Sum64String(w.booking)
	for _, ref := range l.appendSlots(make([]slotRef, 0, NeedsMax), k, r) {
		batch.changes = append(batch.changes, calendarChange{hold{Window{Start: ref.start}, k}, ref.resource, true, idHash})
	}
	for _, g := range w.grants {
		batch.changes = append(batch.changes, calendarChange{hold{g.Window, k}, g.resource, false, idHash})
	}
	l.setSlots(k, r, w.grants)
}

// book passes the changes to their calendars.
func (b *bulk) book(batch *bulkBatch) {
	for _, hash := range batch.resources {
		b.calendars = append(b.calendars, bulkCalendar{resourceHash: hash})
	}
	for _, change := range batch.changes {
		c := &b.calendars[change.resource]
		if c.waiting = append(c.waiting, change); len(c.waiting) == calendarBatch {
			c.catchUp(&b.scaffold)
		}
	}
}

// catchUp makes the changes in their order, so it finds every clash that Apply would have.
func (c *bulkCalendar) catchUp(s *scaffold) {
	if !c.hasRoom(len(c.waiting)) {
		c.moveTo(s.take(c.bytes(c.count() + c.count()/4 + len(c.waiting))))
	}
	for _, change := range c.waiting {
		switch {
		case c.clashed:
		case change.removes:
			c.sum -= hashSlot(change.idHash, c.resourceHash, c.remove(change.Start))
		case change.Start < change.End && c.addIfFree(change.hold):
			c.sum += hashSlot(change.idHash, c.resourceHash, change.Window)
		default:
			c.clashed = true
		}
	}
	c.waiting = c.waiting[:0]
}

// A scaffold has the rows of calendars that are still growing. Were each allocated by itself,
// they would lie among the rows that stay, and leave the heap full of holes.
type scaffold struct{ free []byte }

const scaffoldBytes = 256 << 10

func (s *scaffold) take(n int) (rows []byte) {
	if n > len(s.free) {
		s.free = make([]byte, max(n, scaffoldBytes))
	}
	rows, s.free = s.free[:n:n], s.free[n:]
	return rows
}
