package state

import (
	"iter"
	"math/bits"
	"slices"
)

// A board has a short row for some of the keys. There can be hundreds of thousands, so the rows of
// neighbouring keys share a page, which is copied on first write. A row is good only until the next change.
type board []boardPage

const (
	boardPageSize = 64
	// Finding a row passes those before it, and changing it moves those after. So rows that are longer than
	// inPageMax, or that find pageBytesMax there already, are kept apart.
	inPageMax, pageBytesMax = 127, 4 << 10
)

type boardPage struct {
	keys   uint64            // a bit for each key that has a row
	owners uint64            // has the ownerBit of each owner that ever had a notice here
	rows   []byte            // a text for each of those keys, which is empty for a row that is kept apart
	apart  *sideList[[]byte] // those rows
	owned  bool              // otherwise a fork may see rows and apart
}

func (b board) fork() board {
	for i := range b {
		b[i].owned = false
	}
	return slices.Clone(b)
}

// find returns where in the page's rows the text of k is, or would be.
func (p *boardPage) find(k key) (from, to int) {
	if !p.has(k) && p.keys>>(k%boardPageSize) == 0 {
		return len(p.rows), len(p.rows)
	}
	for range bits.OnesCount64(p.keys & (1<<(k%boardPageSize) - 1)) {
		from += 1 + int(p.rows[from])
	}
	if p.has(k) {
		return from, from + 1 + int(p.rows[from])
	}
	return from, from
}

// row returns that of a key which has one, given where its text is.
func (p *boardPage) row(k key, from, to int) string {
	if to == from+1 {
		i, _ := p.apart.span(k)
		return frozen((*p.apart)[i].value)
	}
	return frozen(p.rows[from+1 : to])
}

// get returns nothing for a key that has no row, as for noKey.
func (b board) get(k key) string {
	p := b.page(k)
	if !p.has(k) {
		return ""
	}
	from, to := p.find(k)
	return p.row(k, from, to)
}

var emptyPage boardPage

// page returns the page of k, to be read.
func (b board) page(k key) *boardPage {
	if n := int(k / boardPageSize); n < len(b) {
		return &b[n]
	}
	return &emptyPage
}

func (p *boardPage) has(k key) bool { return p.keys>>(k%boardPageSize)&1 != 0 }

func (b *board) set(k key, row []byte, ownerBit uint64, spare *spareRows) {
	for int(k/boardPageSize) >= len(*b) {
		*b = append(withRoom(*b), boardPage{owned: true})
	}
	p, bit := &(*b)[k/boardPageSize], uint64(1)<<(k%boardPageSize)
	p.own()
	from, to := p.find(k)
	size := 0
	if p.keys &^= bit; len(row) > 0 {
		p.keys, p.owners, size = p.keys|bit, p.owners|ownerBit, 1+len(row)
	}
	if to == from+1 || len(row) > inPageMax || len(row) > 0 && len(p.rows) > pageBytesMax {
		p.setApart(k, row, spare)
		row, size = nil, min(size, 1)
	}
	if p.rows = spare.splice(p.rows, from, to, size); size > 0 {
		p.rows[from] = byte(copy(p.rows[from+1:], row))
	}
}

func (p *boardPage) setApart(k key, row []byte, spare *spareRows) {
	if p.apart == nil {
		p.apart = new(sideList[[]byte])
	}
	i, end := p.apart.span(k)
	if len(row) == 0 {
		p.apart.drop(k)
		return
	} else if i == end {
		p.apart.add(k, nil)
	}
	kept := &(*p.apart)[i].value
	*kept = spare.splice(*kept, 0, len(*kept), len(row))
	copy(*kept, row)
}

func (p *boardPage) own() {
	if p.owned {
		return
	}
	if p.rows, p.owned = slices.Clone(p.rows), true; p.apart != nil {
		p.apart = new(slices.Clone(*p.apart))
		for i, item := range *p.apart {
			(*p.apart)[i].value = slices.Clone(item.value)
		}
	}
}

// spareRows keeps the memory that pages have outgrown, by size, for the next ones that grow so far.
// Otherwise most changes would allocate a page.
type spareRows [64][][]byte

const spareStep, sparesMax = 16, 32

// splice returns rows with room for size bytes in the place of rows[from:to]. Nobody else may have their memory.
func (s *spareRows) splice(rows []byte, from, to, size int) []byte {
	length := len(rows) - (to - from) + size
	if length <= cap(rows) && 2*length+2*spareStep >= cap(rows) {
		copy(rows[from+size:length], rows[to:])
		return rows[:length]
	}
	moved := s.take(length)
	copy(moved, rows[:from])
	copy(moved[from+size:], rows[to:])
	if n := cap(rows) / spareStep; 0 < n && n < len(s) && len(s[n]) < sparesMax {
		s[n] = append(s[n], rows)
	}
	return moved
}

func (s *spareRows) take(length int) []byte {
	steps := (length + spareStep - 1) / spareStep
	for n := steps; n < len(s) && n <= steps+steps/8; n++ { // the allocator's sizes lie so far apart
		if last := len(s[n]) - 1; last >= 0 {
			rows := s[n][last]
			s[n] = s[n][:last]
			return rows[:length]
		}
	}
	return slices.Grow([]byte(nil), steps*spareStep)[:length]
}

// all yields the rows of the pages that are wanted.
func (b board) all(wanted func(*boardPage) bool) iter.Seq2[key, string] {
	return func(yield func(key, string) bool) {
		for n := range b {
			p := &b[n]
			if p.keys == 0 || !wanted(p) {
				continue
			}
			for keys, from := p.keys, 0; keys != 0; keys &= keys - 1 {
				k, to := key(n*boardPageSize+bits.TrailingZeros64(keys)), from+1+int(p.rows[from])
				if !yield(k, p.row(k, from, to)) {
					return
				}
				from = to
			}
		}
	}
}

func (t *tape) board(b *board) {
	list(t, b, func(p *boardPage) {
		if t.long(&p.keys); p.keys == 0 {
			return
		}
		t.long(&p.owners)
		t.bytes(&p.rows)
		var apart sideList[[]byte]
		if p.apart != nil {
			apart = *p.apart
		}
		list(t, &apart, func(item *sideItem[[]byte]) {
			word(t, &item.key)
			t.bytes(&item.value)
		})
		if !t.loading {
			return
		}
		if p.owned = true; apart != nil {
			p.apart = new(apart)
		}
	})
}

// An extraKind is one of the boards that an overlay has no more to say about than a row.
type extraKind uint8

const (
	orders       extraKind = iota // see order.go
	acknowledged                  // see outage.go
	reaches                       // see reach.go
	extraKinds
)

type extraKey struct {
	kind extraKind
	key
}

func (t *Tables) extra(kind extraKind, k key) string { return t.extras[kind].get(k) }

func (t *Tables) setExtra(kind extraKind, k key, row []byte) { t.extras[kind].set(k, row, 0, &t.spare) }

func (o *Overlay) extra(kind extraKind, k key) string {
	if row, ok := o.extras[extraKey{kind, k}]; ok {
		return row
	}
	return o.base.extra(kind, k)
}

func (o *Overlay) setExtra(kind extraKind, k key, row []byte) {
	setUndoably(o, &o.extras, extraKey{kind, k}, string(row))
}

// setUndoably sets a value in one of an overlay's maps, which may be nil.
func setUndoably[K comparable, V any](o *Overlay, m *map[K]V, k K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	if before, ok := (*m)[k]; ok {
		o.onUndo(func() { (*m)[k] = before })
	} else {
		o.onUndo(func() { delete(*m, k) })
	}
	(*m)[k] = value
}
