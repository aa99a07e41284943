// Package taken remembers which resources searches have found taken, so that later searches can skip them.
//
// When the fleet is nearly full, a search passes thousands of resources that are taken, and a look at each
// calendar would cost it most of a millisecond. An Index has one bit for each resource and each cell of time.
//
// Invariant: a set bit means that some claim overlaps the cell, and a clear bit means nothing. So the index is
// never built, a new claim needn't touch it, and a replica that doesn't search doesn't have one. The caller
// must only report every slot that is freed, with Forget.
package taken

import (
	"slices"

	"emberline/internal/schema"
	"emberline/internal/state/calendar"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
)

// cellMinutes lists the lengths of cell, longest first. A window is tested against the cells
// that lie wholly inside it, so short or unaligned windows need short cells.
var cellMinutes = [...]uint64{240, 15, 5, 1}

const (
	tileCells = 64
	// WordsMax bounds an index at 8 MiB. The oldest tile makes room for a new one.
	WordsMax = 1 << 20
	// dropIdleEvery is in slots that have been freed.
	dropIdleEvery = 1024
	// These bound the work of learning about one resource, the first time and later.
	learnedClaimsMax   = 2 * tileCells
	relearnedClaimsMax = 4
)

// A tileID names tileCells consecutive cells of one length.
type tileID struct{ cell, number uint64 }

// window returns the time that the tile covers.
func (id tileID) window() schema.Window {
	size := id.cell * tileCells
	return schema.Window{Start: schema.Minute(id.number * size), End: schema.Minute((id.number + 1) * size)}
}

// cells returns the bits of those cells, from and up to the given ones, that are in the tile.
func (id tileID) cells(from, to uint64) uint64 {
	first := id.number * tileCells
	if from, to = max(from, first), min(to, first+tileCells); from >= to {
		return 0
	}
	return (1<<(to-from) - 1) << (from - first)
}

// touched returns the bits of the cells that overlap w.
func (id tileID) touched(w schema.Window) uint64 {
	return id.cells(uint64(w.Start)/id.cell, (uint64(w.End)+id.cell-1)/id.cell)
}

// A tile has a word for each resource.
type tile struct {
	words   []uint64
	learned int // how many times a search has added to it
	idle    int // how many slots it has had to forget since a search last used it
}

// An Index holds the tiles that searches have needed. Its zero value is empty.
type Index struct {
	tiles  map[tileID]*tile
	order  []tileID // oldest first
	forgot int      // slots, since idle tiles were last dropped
}

// A Probe is the part of the index that can tell whether a resource is taken in one window.
type Probe [2]struct {
	*tile
	id   tileID
	mask uint64
}

// Probe finds the first two tiles of w. If they are needed it makes them. Otherwise it reports
// false unless they already tell of much of the fleet.
func (x *Index) Probe(p *Probe, w schema.Window, resources int, needed bool) bool {
	if len(x.order) == 0 && !needed || w.Start >= w.End || w.End > schema.MinuteMax {
		return false
	}
	var cell, from, to uint64
	for _, cell = range cellMinutes {
		from, to = (uint64(w.Start)+cell-1)/cell, uint64(w.End)/cell
		if from < to && 3*(to-from)*cell >= 2*uint64(w.End-w.Start) {
			break // these cells cover most of the window
		}
	}
	for i := range p {
		id := tileID{cell, min(from/tileCells+uint64(i), (to-1)/tileCells)}
		t := x.tiles[id]
		if !needed && (t == nil || t.learned < resources/2) {
			return false
		}
		if t == nil {
			x.makeRoom(resources)
			t = &tile{}
			x.tiles[id], x.order = t, append(x.order, id)
		}
		if more := resources - len(t.words); more > 0 {
			t.words = append(t.words, make([]uint64, more)...)
		}
		p[i].tile, p[i].id, p[i].mask, t.idle = t, id, id.cells(from, to), 0
	}
	return true
}

// Tiles counts the tiles, each of which has a word for every resource.
func (x *Index) Tiles() int { return len(x.tiles) }

func (x *Index) makeRoom(resources int) {
	if x.tiles == nil {
		x.tiles = map[tileID]*tile{}
	}
	// A small fleet counts as a larger one, since forget may look at every tile.
	for len(x.order) > 1 && (len(x.order)+1)*max(resources, 1024) > WordsMax {
		delete(x.tiles, x.order[0])
		x.order = x.order[1:]
	}
}

// Has reports whether a resource is known to be taken.
func (p *Probe) Has(n fleet.Number) bool {
	return p[0].words[n]&p[0].mask|p[1].words[n]&p[1].mask != 0
}

// CountTaken returns how many places at the start of ps are taken. In a full fleet this loop is
// most of a search.
func (p *Probe) CountTaken(ps fleet.Places) int {
	first, firstMask, second, secondMask := p[0].words, p[0].mask, p[1].words, p[1].mask
	for i := range ps {
		if n := ps[i].Resource; first[n]&firstMask|second[n]&secondMask == 0 {
			return i
		}
	}
	return len(ps)
}

// ToLearn returns which claims of a resource Learn should be given, once a search has found it taken during w.
// The first time that is all which the tiles cover, since the calendar is in the cache.
func (p *Probe) ToLearn(n fleet.Number, w schema.Window) (within schema.Window, limit int) {
	if p[0].words[n]|p[1].words[n] == 0 {
		return schema.Window{Start: p[0].id.window().Start, End: p[1].id.window().End}, learnedClaimsMax
	}
	return w, relearnedClaimsMax
}

// Learn notes some claims of a resource, but for those of self.
func (p *Probe) Learn(n fleet.Number, claims []calendar.Claim, self ids.Key) {
	p[0].learned++
	p[1].learned++
	for _, h := range claims {
		if h.Booking != self {
			p[0].words[n] |= p[0].id.touched(h.Window)
			p[1].words[n] |= p[1].id.touched(h.Window)
		}
	}
}

// Forget must be called for every slot that stops being held.
func (x *Index) Forget(slots []fleet.Slot) {
	if len(x.order) == 0 {
		return
	}
	if x.forgot += len(slots); x.forgot >= dropIdleEvery {
		x.dropIdle()
	}
	for _, g := range slots {
		if uint64(g.End-g.Start)/tileCells > uint64(len(x.order)) {
			for _, id := range x.order {
				x.clear(id, g)
			}
			continue
		}
		for _, cell := range cellMinutes {
			for n := uint64(g.Start) / cell / tileCells; n*tileCells*cell < uint64(g.End); n++ {
				x.clear(tileID{cell, n}, g)
			}
		}
	}
}

// dropIdle drops the tiles that have cost more to keep true than they would to learn again.
func (x *Index) dropIdle() {
	x.forgot, x.order = 0, slices.DeleteFunc(x.order, func(id tileID) bool {
		t := x.tiles[id]
		if t.idle > t.learned {
			delete(x.tiles, id)
		}
		return t.idle > t.learned
	})
}

func (x *Index) clear(id tileID, g fleet.Slot) {
	if t := x.tiles[id]; t != nil && int(g.Resource) < len(t.words) {
		t.words[g.Resource] &^= id.touched(g.Window)
		t.idle++
	}
}
