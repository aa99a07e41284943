package state

import (
	"math/bits"
	"unsafe"
)

// Applying a write follows a few chains of pointers, and most of their links are in no cache. One write at a
// time, the processor would wait for each link in turn. So commits pass through a pipeline. Each stage
// takes one link and asks for the next, which arrives while an earlier commit is applied.

// stages is also how many commits the first stage is ahead of the one that is applied.
const stages = 8

// step returns that of the nth commit at hand. Those before the first and after the last are not usual.
func (f *follower) step(n int) *followStep { return &f.steps[n&(len(f.steps)-1)] }

// prepare moves the commits after the nth one stage on. It finds what their names stand for, and changes no answer.
func (f *follower) prepare(n int) {
	if n == -stages {
		clear(f.steps[:])
	}
	if s := f.step(n + stages); n+stages < f.from.Len() {
		f.fetchMeanings(s, &f.from.commits[n+stages])
	} else {
		*s = followStep{}
	}
	if s := f.step(n + 7); s.numberedCommit != nil && f.findResources(s) {
		s.usual = true
		f.fetchRoots(s)
	}
	if s := f.step(n + 6); s.usual {
		f.fetchBranches(s)
	}
	if s := f.step(n + 5); s.usual {
		f.fetchLeaves(s)
	}
	if s := f.step(n + 4); s.usual {
		f.findKeys(s)
	}
	// An edit goes on from its booking's row to the slot that it will release.
	if s := f.step(n + 3); s.key != s.own {
		if s.held, s.holds = f.ledger.fetchAnnex(&f.ahead, s.key); s.holds {
			f.fetchResource(&f.ahead, s.held.resource)
		}
	}
	if s := f.step(n + 2); s.holds {
		f.calendars[s.held.resource].fetchBounds(&f.ahead)
	}
	if s := f.step(n + 1); s.holds {
		f.calendars[s.held.resource].fetchLeaf(&f.ahead, s.held.start)
	}
	f.ahead.send()
}

func (f *follower) fetchMeanings(s *followStep, c *numberedCommit) {
	*s = followStep{numberedCommit: c}
	for _, slot := range f.from.slotsOf(c) {
		fetch(&f.ahead, &f.meanings.resources[slot.resource])
	}
	fetch(&f.ahead, f.meanings.combined.places(ownerCombination(c)))
	f.hashNames(s)
}

func (f *follower) hashNames(s *followStep) {
	if s.ownHash = f.fetchName(s.has(formCounted), s.client, s.id, s.booking); s.has(formTarget) {
		s.bookHash = f.fetchName(s.has(formCountedTarget), s.target, s.booking, s.tail)
	} else if s.has(formPut) {
		s.bookHash = hashText(f.from.glossary.text(resourceTerm, s.target))
		f.fleet.numbers.fetchEntry(&f.ahead, s.bookHash)
		fetch(&f.ahead, &f.meanings.resources[s.target])
	}
}

// findResources reports whether a commit has been taken apart, and names only resources of the fleet.
func (f *follower) findResources(s *followStep) (ok bool) {
	if s.has(formPut) {
		_, ok = f.resource(s.target)
		return ok
	}
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		if _, ok := f.resource(slot.resource); !ok {
			return false
		}
	}
	return !s.has(formWhole)
}

// fetchName takes the first link towards a key. It returns the hash of an id that is not counted.
func (f *follower) fetchName(counted bool, client term, from, to uint32) (hash textHash) {
	if !counted {
		hash = hashText(f.from.text(from, to))
		f.names.ids.loose.fetchEntry(&f.ahead, hash)
	} else {
		fetch(&f.ahead, &f.meanings.clients[client])
	}
	return hash
}

func (f *follower) fetchRoots(s *followStep) {
	ids := f.names.ids
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		f.fetchResource(&f.ahead, f.meanings.resources[slot.resource]-1)
	}
	fetchClient := func(client term) {
		if n := f.meanings.clients[client].number; n != 0 {
			fetch(&f.ahead, &ids.clients[n-1])
		}
	}
	if s.has(formCounted) {
		fetchClient(s.client)
	}
	switch {
	case s.has(formCountedTarget):
		fetchClient(s.target)
	case s.has(formTarget):
		ids.loose.fetchGroup(&f.ahead, s.bookHash)
	case s.has(formPut):
		f.fleet.numbers.fetchText(&f.ahead, s.bookHash)
		fetch(&f.ahead, &f.fleet.members[f.resourcePut(s)])
	}
}

func (f *follower) fetchBranches(s *followStep) {
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		f.calendars[f.meanings.resources[slot.resource]-1].fetchBounds(&f.ahead)
	}
	if s.has(formCounted) {
		f.fetchPage(s.client, s.counter, true)
	}
	switch loose := &f.names.ids.loose; {
	case s.has(formCountedTarget):
		f.fetchPage(s.target, s.targetCounter, true)
	case s.has(formTarget):
		if n, ok := loose.fetchGroup(&f.ahead, s.bookHash); ok {
			fetchText(&f.ahead, loose.groups[n/pageSize].spellings)
			f.ledger.fetchPage(&f.ahead, loose.groups[n/pageSize].first)
		}
	case s.has(formPut):
		n := f.resourcePut(s)
		if fetchAll(&f.ahead, f.fleet.members[n]); int(n) < len(f.deferred) {
			fetch(&f.ahead, &f.deferred[n])
		}
	}
}

func (f *follower) fetchLeaves(s *followStep) {
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		f.calendars[f.meanings.resources[slot.resource]-1].fetchLeaf(&f.ahead, slot.Start)
	}
	if s.has(formCountedTarget) {
		f.fetchPage(s.target, s.targetCounter, false)
	} else if s.has(formPut) {
		m := f.fleet.members[f.resourcePut(s)]
		fetchText(&f.ahead, m.ID)
		fetchText(&f.ahead, m.Kind)
		if n := int(f.resourcePut(s)); n < len(f.deferred) && len(f.deferred[n]) > 0 {
			fetch(&f.ahead, &f.deferred[n][len(f.deferred[n])-1])
		}
	}
}

func (f *follower) fetchPage(client term, counter uint64, early bool) {
	if n := f.meanings.clients[client].number; n != 0 {
		f.ledger.fetchPage(&f.ahead, f.names.ids.fetchPageOf(&f.ahead, n-1, counter, early))
	}
}

func (f *follower) findKeys(s *followStep) {
	if s.has(formCounted) {
		s.own = f.countedKey(s.client, s.counter)
	} else {
		s.own = f.names.ids.internSpelled(f.from.texts[s.id:s.booking], s.ownHash)
	}
	if f.ledger.fetchRow(&f.ahead, s.own); s.has(formCountedTarget) {
		s.key = f.countedKey(s.target, s.targetCounter)
		f.ledger.fetchRow(&f.ahead, s.key)
	} else if s.key = s.own; s.has(formTarget) {
		s.key = f.names.ids.internSpelled(f.from.texts[s.booking:s.tail], s.bookHash)
		f.ledger.fetchRow(&f.ahead, s.key)
	}
	if s.changes() {
		s.owner = f.ownerOf(s)
	}
	s.source = f.source(s)
	if s.flags&resultGiven != 0 {
		fetch(&f.ahead, &f.names.sources.list[s.source])
	}
}

// fetchGroup returns the number of the first loose id with a hash.
func (l *looseIDs) fetchGroup(q *fetcher, hash textHash) (uint32, bool) {
	for n := range l.candidates(hash) {
		fetch(q, &l.groups[n/pageSize])
		return n, true
	}
	return 0, false
}

func (d *dictionary[N]) fetchEntry(q *fetcher, hash textHash) {
	if len(d.index) > 0 {
		fetch(q, &d.index[int(hash)&(len(d.index)-1)])
	}
}

// fetchText also returns the number that the text probably has.
func (d *dictionary[N]) fetchText(q *fetcher, hash textHash) (N, bool) {
	for i := int(hash); len(d.index) > 0; i++ {
		if e := &d.index[i&(len(d.index)-1)]; e.hash == hash {
			fetchText(q, frozen(d.texts[e.start:e.end]))
			return N(e.number), true
		} else if e.hash == 0 {
			break
		}
	}
	return 0, false
}

func (t *Tables) fetchResource(q *fetcher, n resourceNumber) {
	fetch(q, &t.calendars[n])
	fetch(q, &t.fleet.idHashes[n])
}

func (t *idTable) fetchEntry(q *fetcher, l *idLookup) {
	if l.counted {
		t.clientNames.fetchEntry(q, l.hash)
	} else {
		t.loose.fetchEntry(q, l.hash)
	}
}

func (l *looseIDs) fetchEntry(q *fetcher, hash textHash) {
	home := l.home(hash)
	q.lines(unsafe.Pointer(&l.index[home]), 3*lineBytes) // it is so full that the next vacancy is often far
}

func (t *idTable) fetchClient(q *fetcher, l *idLookup) {
	if !l.counted {
		t.loose.fetchGroup(q, l.hash)
	} else if n, ok := t.clientNames.fetchText(q, l.hash); ok {
		fetch(q, &t.clients[n])
	}
}

// fetchPage takes two calls for a page that is not its client's latest, of which the first is early.
func (t *idTable) fetchPage(q *fetcher, l *idLookup, early bool) {
	if l.hasPages {
		t.fetchPageOf(q, l.number, l.counter, early)
	}
}

// fetchPageOf also returns a key of the page that the counter is probably in, or noKey if that is not known yet.
func (t *idTable) fetchPageOf(q *fetcher, client uint32, counter uint64, early bool) key {
	c := &t.clients[client]
	p := c.latest
	if behind := int(c.latestNumber) - int(counter/pageSize); behind >= len(c.pages) {
		return noKey
	} else if behind > 0 && early {
		fetch(q, &c.pages[len(c.pages)-1-behind])
		return noKey
	} else if behind > 0 {
		p = c.pages[len(c.pages)-1-behind]
	}
	fetch(q, &t.pages[p])
	return key(p) * pageSize
}

func (l *ledger) fetchPage(q *fetcher, k key) {
	if int(k/pageSize) < len(l.pages) {
		fetch(q, &l.pages[k/pageSize])
		fetch(q, &l.chunks[k/chunkSize])
	}
}

func (l *ledger) fetchRow(q *fetcher, k key) {
	if n := int(k / pageSize); n < len(l.pages) && l.pages[n].hasRow(k) {
		p := &l.pages[n]
		q.line(l.arena.pointer(p.rows))
		q.line(l.arena.pointer(p.rows + address(p.offset(k, l.chunks[k/chunkSize].isWide(n))/grainBytes)))
	}
}

// fetchAnnex also returns the first slot of an active booking.
func (l *ledger) fetchAnnex(q *fetcher, k key) (slotRef, bool) {
	var r record
	if row, _ := l.row(k); row != nil {
		if l.chunks[k/chunkSize].readFirstWord(row, &r); row[0]&hasAnnex != 0 {
			q.lines(l.arena.pointer(address(little.Uint32(row[8:])&^shortAnnex)), lineBytes)
		}
	}
	return r.firstSlot(), r.is(active)
}

// fetchDead asks for what shelving a chunk will read.
func (l *ledger) fetchDead(q *fetcher, chunk int) {
	for n := chunk * pagesPerChunk; n < (chunk+1)*pagesPerChunk; n++ {
		l.fetchRows(q, n)
	}
	q.send()
	for n := chunk * pagesPerChunk; n < (chunk+1)*pagesPerChunk; n++ {
		l.fetchAnnexes(q, n, l.keysWith(n, known|active|hasAnnex, known|hasAnnex)&^l.pages[n].noticed)
	}
	q.send()
}

// fetchRows asks for the rows of a page, if there is such a page.
func (l *ledger) fetchRows(q *fetcher, n int) {
	if n >= 0 && l.pages[n].rows != 0 {
		q.lines(l.arena.pointer(l.pages[n].rows), l.pages[n].size(l.chunks[n/pagesPerChunk].isWide(n)))
	}
}

// fetchAnnexes asks for those of some keys of a page.
func (l *ledger) fetchAnnexes(q *fetcher, n int, keys uint32) {
	for ; keys != 0; keys &= keys - 1 {
		row, _ := l.row(key(n*pageSize + bits.TrailingZeros32(keys)))
		q.lines(l.arena.pointer(address(little.Uint32(row[8:])&^shortAnnex)), lineBytes/2)
	}
}

func (c *calendar) fetchBounds(q *fetcher) {
	fetchText(q, unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(c.leaves))), int(unsafe.Sizeof(branch{}))*len(c.leaves)))
}

func (c *calendar) fetchLeaf(q *fetcher, m Minute) {
	if len(c.leaves) > 0 {
		l := unsafe.Pointer(c.leaves[c.leafAfter(m)].leaf)
		q.line(l)
		q.line(unsafe.Add(l, lineBytes))
		q.line(unsafe.Add(l, 2*lineBytes))
		q.line(unsafe.Add(l, 3*lineBytes))
	}
}
