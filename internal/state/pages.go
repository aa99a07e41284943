package state

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
)

// A board has a short row for some of the keys. There can be hundreds of thousands, so they are kept
// in pages that are replaced and never changed.
type board []boardPage

const boardPageSize = 64

// inPageMax is the most bytes of a row that lies among the others, which every change of the page copies.
const inPageMax = 256

type boardPage struct {
	keys   uint64   // a bit for each key that has a row
	owners uint64   // has the ownerBit of each owner that ever had a notice here
	rows   string   // a text for each of those keys
	large  []string // nil, or by key the rows that are too long for that; their text is empty
}

// whole returns the row of a key that has one, given its text.
func (p *boardPage) whole(k key, text string) string {
	if text == "" {
		return p.large[k%boardPageSize]
	}
	return text
}

func (p *boardPage) setLarge(k key, row string) {
	large := make([]string, boardPageSize)
	copy(large, p.large)
	if large[k%boardPageSize], p.large = row, nil; slices.ContainsFunc(large, func(s string) bool { return s != "" }) {
		p.large = large
	}
}

// find returns the row of k, and where in its page's rows it is or would be.
func (p *boardPage) find(k key) (row string, from, to int) {
	for range bits.OnesCount64(p.keys & (1<<(k%boardPageSize) - 1)) {
		if size := int(p.rows[from]); size < 0x80 {
			from += 1 + size
		} else { // no text here is longer than inPageMax
			from += 2 + size&0x7f + int(p.rows[from+1])<<7
		}
	}
	in := ReadRow(p.rows[from:])
	if p.has(k) {
		row = p.whole(k, in.Text())
	}
	return row, from, len(p.rows) - len(in.Rest())
}

// get returns nothing for a key that has no row, as for noKey.
func (b board) get(k key) string {
	p := b.page(k)
	if !p.has(k) {
		return ""
	}
	row, _, _ := p.find(k)
	return row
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

func (b *board) set(k key, row []byte, ownerBit uint64) {
	if short := int(k/boardPageSize) + 1 - len(*b); short > 0 {
		*b = append(*b, make(board, short)...)
	}
	p, bit := &(*b)[k/boardPageSize], uint64(1)<<(k%boardPageSize)
	old, from, to := p.find(k)
	text := make([]byte, 0, inPageMax+2)
	if len(row) > inPageMax {
		p.setLarge(k, string(row))
		text = append(text, 0)
	} else if len(row) > 0 {
		text = append(binary.AppendUvarint(text, uint64(len(row))), row...)
	}
	if len(old) > inPageMax && len(row) <= inPageMax {
		p.setLarge(k, "")
	}
	if p.keys &^= bit; len(row) > 0 {
		p.keys, p.owners = p.keys|bit, p.owners|ownerBit
	}
	if p.rows[from:to] != string(text) {
		p.rows = p.rows[:from] + string(text) + p.rows[to:]
	}
}

// all yields the rows of the pages that are wanted.
func (b board) all(wanted func(*boardPage) bool) iter.Seq2[key, string] {
	return func(yield func(key, string) bool) {
		for n := range b {
			p := &b[n]
			if p.keys == 0 || !wanted(p) {
				continue
			}
			for keys, in := p.keys, ReadRow(p.rows); keys != 0; keys &= keys - 1 {
				if k := key(n*boardPageSize + bits.TrailingZeros64(keys)); !yield(k, p.whole(k, in.Text())) {
					return
				}
			}
		}
	}
}

func (t *tape) board(b *board) {
	list(t, b, func(p *boardPage) {
		t.long(&p.keys)
		t.long(&p.owners)
		t.text(&p.rows)
		list(t, &p.large, t.text)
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

func (t *Tables) setExtra(kind extraKind, k key, row []byte) { t.extras[kind].set(k, row, 0) }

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
