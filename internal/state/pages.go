package state

import (
	"cmp"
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
	inPageMax, pageBytesMax = 127, 2 << 10
)

type boardPage struct {
	keys  uint64 // a bit for each key that has a row
	rows  []byte // a text for each of those keys, unless its row is kept apart
	apart *rowsApart
	owned bool // otherwise a fork may see rows and apart
}

type rowsApart struct {
	keys uint64
	rows [][]byte
}

func (p *boardPage) keysApart() uint64 {
	if p.apart == nil {
		return 0
	}
	return p.apart.keys
}

func (b board) fork() board {
	for i := range b {
		b[i].owned = false
	}
	return slices.Clone(b)
}

// find returns where in the page's rows the text of the key with a bit is, or would be.
func (p *boardPage) find(bit uint64) (from, to int) {
	keys := p.keys &^ p.keysApart()
	if keys < bit {
		return len(p.rows), len(p.rows)
	}
	for range bits.OnesCount64(keys & (bit - 1)) {
		from += 1 + int(p.rows[from])
	}
	if keys&bit != 0 {
		return from, from + 1 + int(p.rows[from])
	}
	return from, from
}

func (a *rowsApart) rank(bit uint64) int { return bits.OnesCount64(a.keys & (bit - 1)) }

// get returns nothing for a key that has no row, as for noKey.
func (b board) get(k key) string {
	p := b.page(k)
	if !p.has(k) {
		return ""
	}
	if row := b.apart(k); row != nil {
		return frozen(*row)
	}
	from, to := p.find(1 << (k % boardPageSize))
	return frozen(p.rows[from+1 : to])
}

// apart returns the row of k if that is kept apart, or else nil.
func (b board) apart(k key) *[]byte {
	if p, bit := b.page(k), uint64(1)<<(k%boardPageSize); p.keysApart()&bit != 0 {
		return &p.apart.rows[p.apart.rank(bit)]
	}
	return nil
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

func (b *board) set(k key, row []byte, spare *spareRows) {
	for int(k/boardPageSize) >= len(*b) {
		*b = append(*b, boardPage{owned: true})
	}
	p, bit := &(*b)[k/boardPageSize], uint64(1)<<(k%boardPageSize)
	p.own()
	if p.keysApart()&bit != 0 {
		p.apart.set(bit, row, spare)
	} else if from, to := p.find(bit); len(row) == 0 {
		p.rows = spare.splice(p.rows, from, to, 0)
	} else if len(row) <= inPageMax && len(p.rows) <= pageBytesMax {
		p.rows = spare.splice(p.rows, from, to, 1+len(row))
		p.rows[from] = byte(copy(p.rows[from+1:], row))
	} else {
		p.rows, p.apart = spare.splice(p.rows, from, to, 0), cmp.Or(p.apart, new(rowsApart))
		p.apart.set(bit, row, spare)
	}
	if p.keys &^= bit; len(row) > 0 {
		p.keys |= bit
	}
}

func (a *rowsApart) set(bit uint64, row []byte, spare *spareRows) {
	i := a.rank(bit)
	if len(row) == 0 {
		a.keys, a.rows = a.keys&^bit, slices.Delete(a.rows, i, i+1)
		return
	} else if a.keys&bit == 0 {
		a.keys, a.rows = a.keys|bit, slices.Insert(a.rows, i, nil)
	}
	a.rows[i] = spare.splice(a.rows[i], 0, len(a.rows[i]), len(row))
	copy(a.rows[i], row)
}

func (p *boardPage) own() {
	if p.owned {
		return
	}
	if p.rows, p.owned = slices.Clone(p.rows), true; p.apart != nil {
		p.apart = &rowsApart{p.apart.keys, slices.Clone(p.apart.rows)}
		for i, row := range p.apart.rows {
			p.apart.rows[i] = slices.Clone(row)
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

// all yields the rows in the order of their keys.
func (b board) all() iter.Seq2[key, string] {
	return func(yield func(key, string) bool) {
		for n := range b {
			p := &b[n]
			if p.keys == 0 {
				continue
			}
			for keys, in := p.keys, ReadRow(frozen(p.rows)); keys != 0; keys &= keys - 1 {
				k, row := key(n*boardPageSize+bits.TrailingZeros64(keys)), ""
				if p.keysApart()&keys&-keys != 0 {
					row = b.get(k)
				} else {
					row = in.Text()
				}
				if !yield(k, row) {
					return
				}
			}
		}
	}
}

func (t *tape) board(b *board) {
	list(t, b, func(p *boardPage) {
		if t.long(&p.keys); p.keys == 0 {
			return
		}
		t.bytes(&p.rows)
		apart := p.keysApart()
		if t.long(&apart); t.loading {
			p.owned = true
		}
		if apart == 0 {
			return
		} else if t.loading {
			p.apart = &rowsApart{keys: apart}
		}
		list(t, &p.apart.rows, t.bytes)
	})
}

// An extraKind is one of the boards that an overlay has no more to say about than a row.
type extraKind uint8

const (
	orders       extraKind = iota // see order.go
	acknowledged                  // see outage.go
	reaches                       // see reach.go
	requests                      // see requests.go
	sightings                     // see sighting.go
	extraKinds
)

type extraKey struct {
	kind extraKind
	key
}

func (t *Tables) extra(kind extraKind, k key) string { return t.extras[kind].get(k) }

func (t *Tables) setExtra(kind extraKind, k key, row []byte) {
	t.writes.key(k)
	t.extras[kind].set(k, row, &t.spare)
}

func (o *Overlay) extra(kind extraKind, k key) string {
	o.reads.key(k)
	if row, ok := o.extras[extraKey{kind, k}]; ok {
		return row
	}
	return o.base.extra(kind, k)
}

func (o *Overlay) setExtra(kind extraKind, k key, row []byte) {
	text := string(row)
	o.logChange(rowChange{kind: setsExtra, extra: kind, key: k, text: text}, nil, nil)
	setUndoably(o, &o.extras, extraKey{kind, k}, text)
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
