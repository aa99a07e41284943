package state

import "unsafe"

// Applying a write follows a few chains of pointers, and most of their links are in no cache. One write at a
// time, the processor would wait for each link in turn. So ApplyAll works as a pipeline: while it applies one
// write, it asks for the next link of each of the following few, which has arrived by the time that it is needed.

// stages is the length of that pipeline.
const stages = 8

// A coming is a write in the pipeline.
type coming struct {
	change
	ready    bool    // it has been decoded, and has its keys and resources
	released slotRef // the first slot that its booking has now, if frees is set
	frees    bool
}

// ApplyAll is Apply for n consecutive commits, and takes about half the time. It returns how many it has applied.
func (t *Tables) ApplyAll(first uint64, n int, entry func(i int) (at Position, id, result string)) (applied int, err error) {
	defer t.emptyPipeline(n)
	at := func(i int) *coming { return &t.pipeline[uint(i)%stages] }
	ready := func(i int) bool { return uint(i) < uint(n) && at(i).ready }
	for i := -6; i < n; i++ {
		if c := at(i + 6); i+6 < n {
			c.Position, c.id, c.row = entry(i + 6)
			if c.ready = t.prepare(&c.change) == nil; c.ready { // a write before it may put the resource that it lacks
				t.fetchHeads(c)
			}
		}
		if ready(i + 5) {
			t.fetchRecords(at(i + 5))
		}
		if ready(i + 4) {
			t.fetchGranted(at(i + 4))
		}
		if c := at(i + 3); ready(i+3) && c.frees {
			t.calendars[c.released.resource].fetchBounds()
		}
		if c := at(i + 2); ready(i+2) && c.frees {
			t.calendars[c.released.resource].fetchLeaf(c.released.start)
		}
		if i < 0 {
			continue
		}
		if !ready(i) {
			if err := t.prepare(&at(i).change); err != nil {
				return i, err
			}
		}
		if err := t.commit(&at(i).change, first+uint64(i)); err != nil {
			return i, err
		}
	}
	return n, nil
}

// emptyPipeline lets go of the texts of the last writes. Each would keep its whole block in memory.
func (t *Tables) emptyPipeline(used int) {
	for i := range min(used, stages) {
		c := &t.pipeline[i]
		c.id, c.row = "", ""
		c.Result.clear()
	}
}

// fetch asks for the line of the cache that has the start of *p, and doesn't wait for it.
func fetch[T any](p *T) { fetchLine(unsafe.Pointer(p)) }

func (t *Tables) fetchHeads(c *coming) {
	for _, g := range c.grants {
		fetch(&t.calendars[g.resource])
	}
	t.ledger.fetchChunk(c.key)
	if fetch(t.board.page(c.key)); c.edits() {
		t.ledger.fetchChunk(c.booking)
		fetch(t.board.page(c.booking))
		fetch(t.extras[orders].page(c.booking))
		fetch(t.extras[reaches].page(c.booking))
	}
}

// edits reports whether the first effect is about another write's booking.
func (c *coming) edits() bool { return c.booking != c.key && c.booking != noKey }

func (t *Tables) fetchRecords(c *coming) {
	for _, g := range c.grants {
		t.calendars[g.resource].fetchBounds()
	}
	if t.ledger.fetchRecord(c.key); c.edits() {
		t.ledger.fetchRecord(c.booking)
		t.extras[orders].page(c.booking).fetchRows()
		t.extras[reaches].page(c.booking).fetchRows()
	}
	if p := t.board.page(c.booking); len(c.Effects) > 1 || p.has(c.booking) {
		p.fetchRows()
	}
}

func (t *Tables) fetchGranted(c *coming) {
	for _, g := range c.grants {
		t.calendars[g.resource].fetchLeaf(g.Start)
	}
	if c.frees = false; c.edits() {
		if c.released, c.frees = t.ledger.firstSlot(c.booking); c.frees {
			fetch(&t.calendars[c.released.resource])
		}
	}
}

func (l *ledger) fetchChunk(k key) {
	if n := int(k / chunkSize); n < len(l.chunks) {
		c := &l.chunks[n]
		if fetch(c); n < len(l.chunks)-plainChunks {
			fetch(&c.columns[recordColumns-1])
			fetch(&c.shelved[len(c.shelved)-1])
		}
	}
}

func (l *ledger) fetchRecord(k key) {
	if n, i := int(k/chunkSize), k%chunkSize; n < len(l.chunks) {
		if c := &l.chunks[n]; c.plain != nil {
			fetch(&c.plain[i])
		} else if c.rowBytes != 0 && !c.shelved.has(i) {
			row := c.row(i)
			fetch(&row[0])
			fetch(&row[c.rowBytes-1])
		}
	}
}

// firstSlot returns that of an active booking, without a look at the shelf.
func (l *ledger) firstSlot(k key) (slotRef, bool) {
	n, i := int(k/chunkSize), k%chunkSize
	if n >= len(l.chunks) || l.chunks[n].isShelved(i) {
		return slotRef{}, false
	}
	r := l.chunks[n].get(i)
	return r.firstSlot(), r.is(active)
}

const lineBytes = 64

func (p *boardPage) fetchRows() {
	const most = 8 * lineBytes // the processor follows longer rows by itself
	for at := 0; at < min(len(p.rows), most); at += lineBytes {
		fetch(unsafe.StringData(p.rows[at:]))
	}
}

func (c *calendar) fetchBounds() {
	if n := len(c.bounds); n > 1 {
		fetch(&c.bounds[n/4])
		fetch(&c.bounds[n*3/4])
	}
}

func (c *calendar) fetchLeaf(m Minute) {
	if len(c.leaves) > 0 {
		l := &c.leaves[c.leafAfter(m)]
		for at := 0; at < leafWords; at += lineBytes / 8 {
			fetch(&l[at])
		}
	}
}
