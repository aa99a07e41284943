package state

import (
	"math/bits"
	"unsafe"
)

// Applying a write follows a few chains of pointers, and most of their links are in no cache. One write at a
// time, the processor would wait for each link in turn. So commits pass through a pipeline. Each stage takes one
// link and asks for the next, which arrives while an earlier commit is applied.

// stages is how far ahead of the commit at hand the pipeline begins.
const stages = 8

func (f *follower) step(i int) *followStep { return &f.steps[uint(i)%uint(len(f.steps))] }

// usualStep returns nil unless there is such a commit, and it has been found to be usual.
func (f *follower) usualStep(i int) *followStep {
	if s := f.step(i); uint(i) < uint(f.from.Len()) && s.usual {
		return s
	}
	return nil
}

// prepare moves the commits after the ith one stage on. It finds what their names stand for, and changes no answer.
func (f *follower) prepare(i int) {
	if i+stages < f.from.Len() {
		f.fetchMeanings(f.step(i+stages), &f.from.commits[i+stages])
	}
	if s := f.step(i + 7); uint(i+7) < uint(f.from.Len()) && f.findResources(s) {
		s.usual = true
		f.fetchRoots(s)
	}
	if s := f.usualStep(i + 6); s != nil {
		f.fetchBranches(s)
	}
	if s := f.usualStep(i + 5); s != nil {
		f.fetchLeaves(s)
	}
	if s := f.usualStep(i + 4); s != nil {
		f.findKeys(s)
	}
	// An edit goes on from its booking's row to the slot that it will release.
	if s := f.usualStep(i + 3); s != nil && s.key != s.own {
		if s.held, s.holds = f.ledger.fetchAnnex(s.key); s.holds {
			f.fetchResource(s.held.resource)
		}
	}
	if s := f.usualStep(i + 2); s != nil && s.holds {
		f.calendars[s.held.resource].fetchBounds()
	}
	if s := f.usualStep(i + 1); s != nil && s.holds {
		f.calendars[s.held.resource].fetchLeaf(s.held.start)
	}
}

func (f *follower) fetchMeanings(s *followStep, c *numberedCommit) {
	*s = followStep{numberedCommit: c}
	for _, slot := range f.from.slotsOf(c) {
		fetch(&f.meanings.resources[slot.resource])
	}
	fetch(f.meanings.combined.places(ownerCombination(c)))
	if s.ownHash = f.fetchName(s.has(formCounted), s.client, s.id, s.booking); s.has(formTarget) {
		s.bookHash = f.fetchName(s.has(formCountedTarget), s.target, s.booking, s.tail)
	} else if s.has(formPut) {
		s.bookHash = hashText(f.from.glossary.text(resourceTerm, s.target))
		f.fleet.numbers.fetchEntry(s.bookHash)
		fetch(&f.meanings.resources[s.target])
	}
}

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
	} else {
		fetch(&f.meanings.clients[client])
	}
	return hash
}

func (f *follower) fetchRoots(s *followStep) {
	ids := f.names.ids
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		f.fetchResource(f.meanings.resources[slot.resource] - 1)
	}
	fetchClient := func(client term) {
		if n := f.meanings.clients[client].number; n != 0 {
			fetch(&ids.clients[n-1])
		}
	}
	if s.has(formCounted) {
		fetchClient(s.client)
	}
	switch {
	case s.has(formCountedTarget):
		fetchClient(s.target)
	case s.has(formTarget):
		ids.loose.fetchGroup(s.bookHash)
	case s.has(formPut):
		f.fleet.numbers.fetchText(s.bookHash)
		fetch(&f.fleet.members[f.resourcePut(s)])
	}
}

func (f *follower) fetchBranches(s *followStep) {
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		f.calendars[f.meanings.resources[slot.resource]-1].fetchBounds()
	}
	if s.has(formCounted) {
		f.fetchPage(s.client, s.counter, true)
	}
	switch loose := &f.names.ids.loose; {
	case s.has(formCountedTarget):
		f.fetchPage(s.target, s.targetCounter, true)
	case s.has(formTarget):
		if n, ok := loose.fetchGroup(s.bookHash); ok {
			fetchText(loose.groups[n/pageSize].spellings)
			f.ledger.fetchPage(loose.groups[n/pageSize].first)
		}
	case s.has(formPut):
		n := f.resourcePut(s)
		if fetchAll(f.fleet.members[n]); int(n) < len(f.deferred) {
			fetch(&f.deferred[n])
		}
	}
}

func (f *follower) fetchLeaves(s *followStep) {
	for _, slot := range f.from.slotsOf(s.numberedCommit) {
		f.calendars[f.meanings.resources[slot.resource]-1].fetchLeaf(slot.Start)
	}
	if s.has(formCountedTarget) {
		f.fetchPage(s.target, s.targetCounter, false)
	} else if s.has(formPut) {
		m := f.fleet.members[f.resourcePut(s)]
		fetchText(m.ID)
		fetchText(m.Kind)
		fetchText(m.kindKey)
	}
}

func (f *follower) fetchPage(client term, counter uint64, early bool) {
	if n := f.meanings.clients[client].number; n != 0 {
		f.ledger.fetchPage(f.names.ids.fetchPageOf(n-1, counter, early))
	}
}

func (f *follower) findKeys(s *followStep) {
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

// fetchDead asks for what shelving a chunk will read.
func (l *ledger) fetchDead(chunk int) {
	for n := chunk * pagesPerChunk; n < (chunk+1)*pagesPerChunk; n++ {
		l.fetchRows(n)
	}
	for n := chunk * pagesPerChunk; n < (chunk+1)*pagesPerChunk; n++ {
		l.fetchAnnexes(n, l.keysWith(n, known|active|hasAnnex, known|hasAnnex)&^l.pages[n].noticed)
	}
}

// fetchRows asks for the rows of a page, if there is such a page.
func (l *ledger) fetchRows(n int) {
	if n >= 0 && l.pages[n].rows != 0 {
		fetchLines(l.arena.pointer(l.pages[n].rows), l.pages[n].size(l.chunks[n/pagesPerChunk].isWide(n)))
	}
}

// fetchAnnexes asks for those of some keys of a page.
func (l *ledger) fetchAnnexes(n int, keys uint32) {
	for ; keys != 0; keys &= keys - 1 {
		row, _ := l.row(key(n*pageSize + bits.TrailingZeros32(keys)))
		fetchLines(l.arena.pointer(address(little.Uint32(row[8:])&^shortAnnex)), lineBytes/2)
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
