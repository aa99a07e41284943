package ids

import (
	"unsafe"

	"emberline/internal/mem/prefetch"
	"emberline/internal/state/intern"
)

// FetchPacked adds what InternPacked reads first, given the same hash.
func (t *Table) FetchPacked(q *prefetch.Batch, hash intern.Hash) { t.loose.fetchEntry(q, hash) }

// FetchPackedText adds what it reads next. It returns a key of the page that the id is probably in, or None.
func (t *Table) FetchPackedText(q *prefetch.Batch, hash intern.Hash) Key {
	n, ok := t.loose.fetchGroup(q, hash)
	if !ok {
		return None
	}
	prefetch.Text(q, t.loose.groups[n/PageSize].spellings)
	return t.loose.groups[n/PageSize].first
}

// FetchCounter is FetchPage for InternCounter. It returns a key of the page that the id is probably in, or None.
func (t *Table) FetchCounter(q *prefetch.Batch, c KnownClient, counter uint64, early bool) Key {
	if c.number == 0 {
		return None
	}
	return t.fetchPageOf(q, c.number-1, counter, early)
}

// LikelyKey returns the key that an id has or would get in an open page, or None. It follows FindClient.
func (t *Table) LikelyKey(l *Lookup) Key {
	k, _ := t.paged(l, l.counter)
	return k
}

// fetchGroup returns the number of the first loose id with a hash.
func (l *looseIDs) fetchGroup(q *prefetch.Batch, hash intern.Hash) (uint32, bool) {
	for n := range l.candidates(hash) {
		prefetch.Start(q, &l.groups[n/PageSize])
		return n, true
	}
	return 0, false
}

// FetchEntry adds what a lookup reads first. FetchClient, FindClient and FetchPage follow, each once the last batch has been sent.
func (t *Table) FetchEntry(q *prefetch.Batch, l *Lookup) {
	if l.counted {
		t.clientNames.FetchEntry(q, l.hash)
	} else {
		t.loose.fetchEntry(q, l.hash)
	}
}

func (l *looseIDs) fetchEntry(q *prefetch.Batch, hash intern.Hash) {
	const entriesEach = prefetch.LineBytes / int(unsafe.Sizeof(looseEntry{}))
	home := l.home(hash)
	prefetch.Start(q, &l.index[home])
	prefetch.Start(q, &l.index[min(home+entriesEach, len(l.index)-1)])
}

// FetchClient adds what FindClient reads.
func (t *Table) FetchClient(q *prefetch.Batch, l *Lookup) {
	if !l.counted {
		t.loose.fetchGroup(q, l.hash)
	} else if n, ok := t.clientNames.FetchText(q, l.hash); ok {
		prefetch.Start(q, &t.clients[n])
	}
}

// FetchPage takes two calls for a page that is not its client's latest, of which the first is early.
func (t *Table) FetchPage(q *prefetch.Batch, l *Lookup, early bool) {
	if l.hasPages {
		t.fetchPageOf(q, l.number, l.counter, early)
	}
}

// fetchPageOf also returns a key of the page that the counter is probably in, or None if that is not known yet.
func (t *Table) fetchPageOf(q *prefetch.Batch, client uint32, counter uint64, early bool) Key {
	c := &t.clients[client]
	p := c.latest
	if behind := int(c.latestNumber) - int(counter/PageSize); behind >= len(c.pages) {
		return None
	} else if behind > 0 && early {
		prefetch.Start(q, &c.pages[len(c.pages)-1-behind])
		return None
	} else if behind > 0 {
		p = c.pages[len(c.pages)-1-behind]
	}
	prefetch.Start(q, &t.pages[p])
	return Key(p) * PageSize
}
