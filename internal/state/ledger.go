package state

import (
	"iter"
	"slices"
	"sort"
)

// A record is all that the state knows of one id. There are millions, hence the packing.
type record struct {
	order   uint32 // the write's commit number, or its depth while tentative
	version uint32 // 1 + the key of the last write that changed the booking, or 0 if none has
	start   Minute // of an active booking's first slot, whose end is in the calendar; a dead record has its reach here
	bits    uint32 // that slot's resource and choice, then the flags
	owner   owner
	status  Status

	// These name the owner's one open answer, which says what the booking holds. They count only if the owner has no notice.
	source sourceNumber
	seq    uint32
}

// Flags of a record.
const (
	several   = 1 << iota // the booking has further slots in its chunk; it is lowest, since only it varies among live records
	known                 // a write has this id
	tentative             // that write is tentative
	active                // it made a booking, which holds slots
	cancelled             // it made one that was cancelled; without known, a cancel came first
	touched               // a tentative write made or last changed the booking
	contested             // the id has conflicts in its chunk

	flagBits   = iota
	allFlags   = 1<<flagBits - 1
	choiceBits = 5
)

func (r record) is(flags uint32) bool { return r.bits&flags == flags }

// hasRow reports whether the id is a booking's, or that of a book which was rejected.
func (r record) hasRow() bool { return r.status != 0 && r.status != statusUnfilled }

// isBooking reports whether the id is a booking's, which may have ended.
func (r record) isBooking() bool { return r.status != 0 && r.status <= StatusDiverted }

// isDead reports whether the write holds nothing. Only the amend of a lost book changes that.
func (r record) isDead() bool { return r.bits&(known|active) == known }

func (r *record) setVersion(k key) { r.version = uint32(k) + 1 }

// A slotRef is enough to find a slot in the calendars.
type slotRef struct {
	start    Minute
	resource resourceNumber
	choice   uint8
}

func (r record) firstSlot() slotRef {
	return slotRef{
		start:    r.start,
		resource: resourceNumber(r.bits >> (flagBits + choiceBits)),
		choice:   uint8(r.bits >> flagBits & (1<<choiceBits - 1)),
	}
}

func (r *record) setFirstSlot(s slotRef) {
	r.start = s.start
	r.bits = uint32(s.resource)<<(flagBits+choiceBits) | uint32(s.choice)<<flagBits | r.bits&(1<<flagBits-1)
}

// ConflictsMax is how many conflicts are listed for one id. Later ones are only in the log.
const ConflictsMax = 64

// plainChunks is how many of the newest chunks are left unpacked. Most of their keys are
// used by the time that so many more have been handed out.
const plainChunks = 128

// A ledger holds a record for every key, in chunks that are copied on first write.
type ledger struct {
	chunks []chunk
	Shelving
	due   []int              // chunks for shelveDue to look at
	spare *[chunkSize]record // of the chunk that was packed last, for the next new one

	// fetched is the last record that was read from the shelf. A write asks for the same one several times.
	fetched struct {
		batch uint64
		shelved
	}
}

func (l *ledger) fork() ledger {
	for i := range l.chunks {
		l.chunks[i].owned = false
	}
	return ledger{chunks: slices.Clone(l.chunks), Shelving: l.Shelving}
}

// get returns the zero record for a key that has none, as for noKey.
func (l *ledger) get(k key) record {
	if int(k/chunkSize) >= len(l.chunks) {
		return record{}
	}
	c, i := &l.chunks[k/chunkSize], k%chunkSize
	if !c.isShelved(i) {
		return c.get(i)
	}
	if f := &l.fetched; f.batch != c.lastBatch || f.index != i {
		f.shelved, f.batch = shelved{i, findShelved(l.Shelf, c.lastBatch, i)}, c.lastBatch
	}
	return l.fetched.record
}

func (l *ledger) isShelved(k key) bool {
	return int(k/chunkSize) < len(l.chunks) && l.chunks[k/chunkSize].isShelved(k%chunkSize)
}

// all yields the records that are not zero, the shelved ones too, in no order.
func (l *ledger) all() iter.Seq2[key, record] {
	return func(yield func(key, record) bool) {
		for n := range l.chunks {
			c := &l.chunks[n]
			records, left := c.all(), c.shelved
			for at := range shelvedIn(l.Shelf, c.lastBatch) {
				if left.has(at.index) {
					records[at.index] = at.record
					left.remove(at.index)
				}
			}
			for i, r := range &records {
				if r != (record{}) && !yield(key(n*chunkSize+i), r) {
					return
				}
			}
		}
	}
}

func (l *ledger) set(k key, r record) {
	c := l.own(k)
	if c.set(k%chunkSize, r); r.isDead() && (c.wantsShelving() || l.Eager && r.order%eagerEvery == 0) {
		l.due = append(l.due, int(k/chunkSize))
	}
}

// shelveDue shelves what is dead in the chunks that want it, and tells ids. It is called between
// writes, since a booking's record is dead for a moment before it gets its slots.
func (l *ledger) shelveDue(ids *idTable) {
	for _, n := range l.due {
		if c := &l.chunks[n]; c.plain != nil || c.wantsShelving() || l.Eager && c.dead > 0 {
			if c.owned && c.plain != nil {
				l.spare = c.plain
			}
			c.shelve(l.Shelf)
			ids.dropShelved(n, &c.shelved)
		}
	}
	l.due = l.due[:0]
}

func (l *ledger) own(k key) *chunk {
	for int(k/chunkSize) >= len(l.chunks) {
		l.grow()
	}
	c := &l.chunks[k/chunkSize]
	if !c.owned {
		// Keys that tentative writes took long ago can be the first of a chunk that is already old.
		if c.own(&l.spare); c.plain != nil && int(k/chunkSize) < len(l.chunks)-plainChunks {
			l.due = append(l.due, int(k/chunkSize))
		}
	}
	return c
}

func (l *ledger) grow() {
	l.chunks = append(withRoom(l.chunks), chunk{})
	if old := len(l.chunks) - 1 - plainChunks; old >= 0 && l.chunks[old].plain != nil {
		l.due = append(l.due, old)
	}
}

// setSlots makes r the record of k, with these slots in the place of those that it has.
// The booking is active if there are any.
func (l *ledger) setSlots(k key, r record, slots []grant) {
	c := l.own(k)
	if r.is(several) {
		c.slots.drop(k)
	}
	r.bits &^= active | several
	r.setFirstSlot(slotRef{start: r.start})
	for i, g := range slots {
		if ref := (slotRef{g.Start, g.resource, g.choice}); i == 0 {
			r.setFirstSlot(ref)
			r.bits |= active
		} else {
			c.slots.add(k, ref)
			r.bits |= several
		}
	}
	l.set(k, r)
}

// slots yields the slots of k, whose record is r.
func (l *ledger) slots(k key, r record) iter.Seq[slotRef] {
	return func(yield func(slotRef) bool) {
		if !r.is(active) || !yield(r.firstSlot()) || !r.is(several) {
			return
		}
		list := l.chunks[k/chunkSize].slots
		from, to := list.span(k)
		for _, item := range list[from:to] {
			if !yield(item.value) {
				return
			}
		}
	}
}

func (l *ledger) addConflict(k key, commit uint64) {
	r, c := l.get(k), l.own(k)
	r.bits |= contested
	l.set(k, r)
	if from, to := c.conflicts.span(k); to-from < ConflictsMax {
		c.conflicts.add(k, commit)
	}
}

func (l *ledger) conflicts(k key) []uint64 {
	if !l.get(k).is(contested) {
		return nil
	}
	return l.chunks[k/chunkSize].conflicts.appendTo(nil, k)
}

// A sideList holds a few values for a few keys: by key, then in the order of adding.
type sideList[T any] []sideItem[T]

type sideItem[T any] struct {
	key   key
	value T
}

func (l sideList[T]) span(k key) (from, to int) {
	from = sort.Search(len(l), func(i int) bool { return l[i].key >= k })
	to = from
	for to < len(l) && l[to].key == k {
		to++
	}
	return from, to
}

func (l sideList[T]) appendTo(values []T, k key) []T {
	from, to := l.span(k)
	for _, item := range l[from:to] {
		values = append(values, item.value)
	}
	return values
}

func (l *sideList[T]) add(k key, value T) {
	_, to := l.span(k)
	*l = slices.Insert(*l, to, sideItem[T]{k, value})
}

func (l *sideList[T]) drop(k key) {
	from, to := l.span(k)
	*l = slices.Delete(*l, from, to)
}
