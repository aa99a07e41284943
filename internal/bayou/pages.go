package bayou

import (
	"encoding/binary"
	"slices"
	"strings"
	"weak"

	"emberline/internal/schema"
)

// A long backlog is read only now and then, and mostly in order. So its older writes, their tentative results and
// their commits leave the heap, a page at a time.

// A Scratch keeps a copy of some bytes outside the heap, for as long as the function that reads them is reachable.
// Like a spill.File it waits for no disk, and the reader panics if the bytes are lost.
type Scratch func(data []byte) (read func() string)

// Paging says where a log puts its pages. With the zero value it keeps everything in memory.
type Paging struct {
	// NewScratch is called for each set of pages that will be dropped at about the same time.
	NewScratch func() Scratch
	// Eager pages out even a short tail. That is slow, and is for tests.
	Eager bool
}

const (
	pagedTailMin = 8192
	pageLen      = 128
	eagerPageLen = 3
)

// SetPaging must come before the log gets a write.
func (l *Log) SetPaging(p Paging) { l.tail.paging = p }

// pageLen returns how many items make a page, or zero if they are to stay as they are.
func (t *tail) pageLen() int {
	switch {
	case t.paging.Eager:
		return eagerPageLen
	case t.paging.NewScratch != nil && t.holding >= pagedTailMin:
		return pageLen
	}
	return 0
}

// put keeps the bytes of a page, in a scratch that it makes if need be. They must have been appended to t.buffer[:0].
func (t *tail) put(in *Scratch, data []byte) (read func() string) {
	if t.buffer = data; t.paging.NewScratch == nil || t.pageLen() == 0 {
		kept := string(data)
		return func() string { return kept }
	} else if *in == nil {
		*in = t.paging.NewScratch()
	}
	return (*in)(data)
}

// A page is some items that are unpacked when they are needed, and then stay until the next garbage collection.
type page[T any] struct {
	unpack   func() []T
	unpacked weak.Pointer[[]T]
}

func (p *page[T]) items() []T {
	items := p.unpacked.Value()
	if items == nil {
		items = new(p.unpack())
		p.unpacked = weak.Make(items)
	}
	return *items
}

// A writePage has consecutive writes of one stream.
type writePage struct {
	page[Write]
	first uint64 // Seq
}

// pageOut is called when a stream's run has grown. The newest writes stay, since the last may still be unsigned.
func (t *tail) pageOut(run []*held) {
	n := t.pageLen()
	if n == 0 || len(run) < 2*n || run[len(run)-2*n].young == nil {
		return
	}
	for end := len(run) - n; end > 0 && run[end-1].young != nil; {
		from := end - 1
		for from > max(end-n, 0) && run[from-1].young != nil && run[from-1].Seq+1 == run[from].Seq {
			from--
		}
		t.packWrites(run[from:end])
		end = from
	}
}

const (
	withoutProof = iota
	withinRun
	endsRun
)

func (t *tail) packWrites(run []*held) {
	var credentials []*Credentials
	b, start := schema.BeginText(t.buffer[:0])
	for _, h := range run {
		b = schema.AppendText(b, h.young.ID)
	}
	b = schema.EndText(b, start)
	for _, h := range run {
		w := h.young
		if b = schema.AppendText(binary.BigEndian.AppendUint64(b, uint64(w.Stamp)), w.Body); w.Proof == nil {
			b = append(b, withoutProof)
			continue
		} else if w.EndsRun() {
			b = schema.AppendText(append(b, endsRun), string(w.Proof.Signature[:]))
		} else {
			b = append(b, withinRun)
		}
		if !slices.Contains(credentials, w.Proof.Credentials) {
			credentials = append(credentials, w.Proof.Credentials)
		}
		b = append(schema.AppendText(b, string(w.Proof.Before[:])), byte(slices.Index(credentials, w.Proof.Credentials)))
	}
	first, count, read := run[0].Name, len(run), t.put(&t.scratch, b)
	p := &writePage{page[Write]{unpack: func() []Write { return unpackWrites(read(), first, count, credentials) }}, first.Seq}
	for _, h := range run {
		h.young, h.page = nil, p
	}
}

func unpackWrites(data string, first Name, count int, credentials []*Credentials) []Write {
	in, writes, proofs := schema.ReadRow(data), make([]Write, count), make([]Proof, count)
	ids := schema.ReadRow(strings.Clone(in.Text())) // an overlay keeps some, and must not keep the rest with them
	for i := range writes {
		writes[i] = Write{Name: Name{first.Stream, first.Seq + uint64(i)}, ID: ids.Text(), Stamp: Stamp(in.BigEndian64()), Body: in.Text()}
		kind, p := in.Byte(), &proofs[i]
		if kind == endsRun {
			copy(p.Signature[:], in.Text())
		}
		if kind != withoutProof {
			copy(p.Before[:], in.Text())
			p.Credentials, writes[i].Proof = credentials[in.Byte()], p
		}
	}
	return writes
}

// A resultList has the results of a replay's steps.
type resultList struct {
	pages   []*page[string]
	perPage int
	latest  []string // those after the pages
	scratch Scratch
}

func (l *resultList) paged() int { return len(l.pages) * l.perPage }

func (l *resultList) at(step int) string {
	if step >= l.paged() {
		return l.latest[step-l.paged()]
	}
	return l.pages[step/l.perPage].items()[step%l.perPage]
}

// pageOut is told how many of the first results will stay.
func (l *resultList) pageOut(t *tail, fixed int) {
	for n := t.pageLen(); n > 0 && l.paged()+n <= fixed; {
		b := t.buffer[:0]
		for _, result := range l.latest[:n] {
			b = schema.AppendText(b, result)
		}
		read := t.put(&l.scratch, b)
		l.pages = append(l.pages, &page[string]{unpack: func() []string {
			in, results := schema.ReadRow(read()), make([]string, n)
			for i := range results {
				results[i] = in.Text()
			}
			return results
		}})
		clear(l.latest[:n])
		l.perPage, l.latest = n, l.latest[n:]
	}
}

// A commitPage has the entries that one block has for writes in the tail.
type commitPage struct {
	page[Receipt]
	late bool // the tail was long, so the view will not show them soon
}

// packCommits tells the tail's writes of their commits, which the view may need in the place of receipts.
func (t *tail) packCommits(in *Scratch, first CSN, entries []Entry, late bool) {
	p, b, count := &commitPage{late: late}, t.buffer[:0], 0
	for i := range entries {
		e := &entries[i]
		if h := t.find(e.Name); h != nil {
			b = binary.AppendUvarint(binary.BigEndian.AppendUint64(binary.AppendUvarint(b, uint64(i)), uint64(e.Stream)), e.Seq)
			b = schema.AppendText(schema.AppendText(b, e.ID), e.Result)
			h.commits, h.commitAt, count = p, uint16(count), count+1
			if late && h.express && h.idSum == sumOf(e.ID) && !schema.IsOld(e.Result) {
				t.noteReceipt(h, &Receipt{first + CSN(i), Entry{Name: e.Name, ID: strings.Clone(e.ID), Result: strings.Clone(e.Result)}})
			}
		}
	}
	read := t.put(in, b)
	p.unpack = func() []Receipt {
		in, list := schema.ReadRow(read()), make([]Receipt, count)
		for i := range list {
			list[i] = Receipt{first + CSN(in.Uint64()), Entry{Name: Name{Stream(in.BigEndian64()), in.Uint64()}, ID: in.Text(), Result: in.Text()}}
		}
		return list
	}
}
