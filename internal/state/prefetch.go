package state

import (
	"unsafe"
)

// Applying a write follows a few chains of pointers, and most of their links are in no cache. One write at a
// time, the processor would wait for each link in turn. So each pass over a batch takes one link of all its
// writes, and asks for the next, which has arrived by the time that the following pass needs it.

// prepare finds what the names of a batch stand for, and fetches what applying it will touch. It changes no answer.
func (f *follower) prepare(steps []followStep, commits []numberedCommit) {
	var usual, edits stepList
	var claims [4 * batchMax]slotRef
	slots := claims[:0]
	for i := range steps {
		s := &steps[i]
		if *s = (followStep{numberedCommit: &commits[i]}); !f.findResources(s) {
			continue
		}
		s.usual, s.ownHash = true, f.fetchName(s.has(formCounted), s.client, s.id, s.booking)
		if usual.add(i); s.has(formTarget) {
			s.bookHash = f.fetchName(s.has(formCountedTarget), s.target, s.booking, s.tail)
			edits.add(i)
		}
		fetch(f.meanings.combined.places(ownerCombination(s.numberedCommit)))
		for _, slot := range f.from.slotsOf(s.numberedCommit) {
			slots = append(slots, slotRef{start: slot.Start, resource: f.meanings.resources[slot.resource] - 1})
		}
	}
	if len(steps) == 1 { // there is nothing to wait with
		f.findKeys(&usual)
		return
	}
	for _, slot := range slots {
		f.fetchResource(slot.resource)
	}
	f.fetchPages(&usual, &edits)
	for _, slot := range slots {
		f.calendars[slot.resource].fetchBounds()
	}
	f.fetchTargets(&edits, false)
	for _, slot := range slots {
		f.calendars[slot.resource].fetchLeaf(slot.start)
	}
	f.findKeys(&usual)
	f.fetchReleased(&edits)
}

// A stepList has the places of some of a batch's steps.
type stepList struct {
	places [batchMax]uint8
	count  int
}

func (l *stepList) add(i int) { l.places[l.count], l.count = uint8(i), l.count+1 }

func (l *stepList) all() []uint8 { return l.places[:l.count] }

// findResources reports whether a commit has a usual shape, and names only resources of the fleet.
func (f *follower) findResources(s *followStep) (ok bool) {
	if s.has(formPut) {
		_, ok = f.resource(s.target)
		return ok && s.outcome != Duplicate
	}
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		if _, ok := f.resource(slot.resource); !ok {
			return false
		}
	}
	if s.changes() {
		return s.outcome != Duplicate && (s.has(formTarget) || !s.has(formOrder))
	}
	return !s.has(formOrder | formWhole)
}

// fetchName takes the first link towards a key. It returns the hash of an id that is not counted.
func (f *follower) fetchName(counted bool, client term, from, to uint32) (hash textHash) {
	if !counted {
		hash = hashText(f.from.text(from, to))
		f.names.ids.loose.fetchEntry(hash)
	} else if n := f.meanings.clients[client].number; n != 0 {
		fetch(&f.names.ids.clients[n-1])
	}
	return hash
}

func (f *follower) fetchPages(usual, edits *stepList) {
	f.fetchTargets(edits, true)
	for _, i := range usual.all() {
		s := &f.steps[i]
		if s.has(formCounted) {
			f.fetchPage(s.client, s.counter, true)
		}
		if s.has(formPut) {
			f.fetchMember(f.meanings.resources[s.target] - 1)
		}
	}
}

// fetchTargets takes two calls, of which the first is early.
func (f *follower) fetchTargets(edits *stepList, early bool) {
	for _, i := range edits.all() {
		if s, loose := &f.steps[i], &f.names.ids.loose; s.has(formCountedTarget) {
			f.fetchPage(s.target, s.targetCounter, early)
		} else if n, ok := loose.fetchGroup(s.bookHash); ok && !early {
			fetchText(loose.groups[n/pageSize].spellings)
		}
	}
}

func (f *follower) fetchPage(client term, counter uint64, early bool) {
	if n := f.meanings.clients[client].number; n != 0 {
		f.ledger.fetchPage(f.names.ids.fetchPageOf(n-1, counter, early))
	}
}

func (f *follower) findKeys(usual *stepList) {
	for _, i := range usual.all() {
		s := &f.steps[i]
		if s.has(formCounted) {
			s.own = f.countedKey(s.client, s.counter)
		} else {
			s.own = f.names.ids.internSpelled(f.from.texts[s.id:s.booking], s.ownHash)
		}
		if f.ledger.fetchRow(s.own); s.has(formCountedTarget) {
			s.key = f.countedKey(s.target, s.targetCounter)
			f.ledger.fetchRow(s.key)
		} else if s.key = s.own; s.has(formTarget) {
			s.key = f.names.ids.internSpelled(f.from.texts[s.booking:s.tail], s.bookHash)
			f.ledger.fetchRow(s.key)
		}
		if s.changes() {
			s.owner = f.ownerOf(s)
		}
	}
}

// fetchReleased goes on from the rows of the bookings that are edited to the slots that they hold.
func (f *follower) fetchReleased(edits *stepList) {
	slots := make([]slotRef, 0, batchMax)
	for _, i := range edits.all() {
		if slot, ok := f.ledger.fetchAnnex(f.steps[i].key); ok {
			f.fetchResource(slot.resource)
			slots = append(slots, slot)
		}
	}
	for _, slot := range slots {
		f.calendars[slot.resource].fetchBounds()
	}
	for _, slot := range slots {
		f.calendars[slot.resource].fetchLeaf(slot.start)
	}
}

func (t *Tables) fetchMember(n resourceNumber) {
	if fetchAll(t.fleet.members[n]); int(n) < len(t.deferred) {
		fetch(&t.deferred[n])
	}
}

// fetchGroup returns the number of the first loose id with a hash.
func (l *looseIDs) fetchGroup(hash textHash) (uint32, bool) {
	for n := range l.candidates(hash) {
		fetch(&l.groups[n/pageSize])
		return n, true
	}
	return 0, false
}

func fetchAll[T any](p *T) { fetchText(unsafe.String((*byte)(unsafe.Pointer(p)), unsafe.Sizeof(*p))) }

// fetch asks for the line of the cache that has the start of *p, and doesn't wait for it.
func fetch[T any](p *T) { fetchLine(unsafe.Pointer(p)) }

func fetchText(text string) {
	const most = 16 * lineBytes // the processor follows a longer one by itself
	if text != "" {
		fetchLines(unsafe.Pointer(unsafe.StringData(text)), min(len(text), most))
	}
}

func (d *dictionary[N]) fetchEntry(hash textHash) {
	if len(d.index) > 0 {
		fetch(&d.index[int(hash)&(len(d.index)-1)])
	}
}

// fetchText also returns the number that the text probably has.
func (d *dictionary[N]) fetchText(hash textHash) (N, bool) {
	for i := int(hash); len(d.index) > 0; i++ {
		if e := &d.index[i&(len(d.index)-1)]; e.hash == hash {
			fetchText(frozen(d.texts[e.start:e.end]))
			return N(e.number), true
		} else if e.hash == 0 {
			break
		}
	}
	return 0, false
}

func (t *Tables) fetchResource(n resourceNumber) {
	fetch(&t.calendars[n])
	fetch(&t.fleet.idHashes[n])
}

func (t *idTable) fetchEntry(l *idLookup) {
	if l.counted {
		t.clientNames.fetchEntry(l.hash)
	} else {
		t.loose.fetchEntry(l.hash)
	}
}

func (l *looseIDs) fetchEntry(hash textHash) {
	home := l.home(hash)
	fetch(&l.index[home])
	fetch(&l.index[min(home+lineBytes/8, len(l.index)-1)])
}

func (t *idTable) fetchClient(l *idLookup) {
	if !l.counted {
		t.loose.fetchGroup(l.hash)
	} else if n, ok := t.clientNames.fetchText(l.hash); ok {
		fetch(&t.clients[n])
	}
}

// fetchPage takes two calls for a page that is not its client's latest, of which the first is early.
func (t *idTable) fetchPage(l *idLookup, early bool) {
	if l.hasPages {
		t.fetchPageOf(l.number, l.counter, early)
	}
}

// fetchPageOf also returns a key of the page that the counter is probably in, or noKey if that is not known yet.
func (t *idTable) fetchPageOf(client uint32, counter uint64, early bool) key {
	c := &t.clients[client]
	p := c.latest
	if behind := int(c.latestNumber) - int(counter/pageSize); behind >= len(c.pages) {
		return noKey
	} else if behind > 0 && early {
		fetch(&c.pages[len(c.pages)-1-behind])
		return noKey
	} else if behind > 0 {
		p = c.pages[len(c.pages)-1-behind]
	}
	fetch(&t.pages[p])
	return key(p) * pageSize
}

func (l *ledger) fetchPage(k key) {
	if int(k/pageSize) < len(l.pages) {
		fetch(&l.pages[k/pageSize])
		fetch(&l.chunks[k/chunkSize])
	}
}

func (l *ledger) fetchRow(k key) {
	if n := int(k / pageSize); n < len(l.pages) && l.pages[n].hasRow(k) {
		p := &l.pages[n]
		fetchLine(l.arena.pointer(p.rows))
		fetchLine(l.arena.pointer(p.rows + address(p.offset(k, l.chunks[k/chunkSize].isWide(n))/grainBytes)))
	}
}

// fetchAnnex also returns the first slot of an active booking.
func (l *ledger) fetchAnnex(k key) (slotRef, bool) {
	var r record
	if row, _ := l.row(k); row != nil {
		if l.chunks[k/chunkSize].readFirstWord(row, &r); row[0]&hasAnnex != 0 {
			fetchLines(l.arena.pointer(address(little.Uint32(row[8:])&^shortAnnex)), lineBytes)
		}
	}
	return r.firstSlot(), r.is(active)
}

// fetchChunk asks for the pages of a chunk.
func (l *ledger) fetchChunk(n int) {
	for i, p := range l.pages[n*pagesPerChunk:][:pagesPerChunk] {
		if p.rows != 0 {
			fetchLines(l.arena.pointer(p.rows), p.size(l.chunks[n].isWide(i)))
		}
	}
}

const lineBytes = 64

func (c *calendar) fetchBounds() {
	fetchText(unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(c.bounds))), 4*len(c.bounds)))
	fetchText(unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(c.leaves))), int(unsafe.Sizeof(&emptyLeaf))*len(c.leaves)))
}

func (c *calendar) fetchLeaf(m Minute) {
	if len(c.leaves) > 0 {
		fetchAll(c.leaves[c.leafAfter(m)])
	}
}
