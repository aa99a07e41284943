// Package calendar keeps the claims that bookings have on one resource, and finds those that overlap a window of time.
//
// Calendars are far larger than any cache, so a write costs what it touches of them. The claims therefore lie
// in small leaves with some room to spare, and a lookup or a change needs the list of branches and one leaf.
//
// Invariants:
//
//  1. No two claims of a calendar overlap. Add panics rather than let them, so this is the last guard against a double booking.
//  2. A fork never sees a later change to the calendar that it was made from, nor the other way round.
package calendar

import (
	"fmt"
	"iter"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
	"emberline/internal/state/ids"
	"emberline/internal/state/tape"
)

// A Claim is the slot that a booking has in the calendar of one resource.
type Claim struct {
	schema.Window
	Booking ids.Key
}

// A Calendar lists the claims of one resource in order of time. The zero value is empty.
type Calendar struct {
	leaves []branch
	claimFormat
	hint  uint32 // the leaf that was last fetched for a commit
	owned bool   // otherwise a fork may see the leaves
}

// A branch leads to a leaf. A claim is in the first leaf whose bound is not before its end.
type branch struct {
	*leaf // all of one size, so that the allocator leaves no gaps as calendars grow
	bound schema.Minute
}

// A leaf has the words of some claims, and then vacant ones. Only the sole leaf of a calendar can be empty.
type leaf [leafWords]uint64

const (
	leafWords = 32
	vacant    = math.MaxUint64
)

// A claimFormat packs a claim into one word: from the top its end, its length and its booking. So words sort as
// their claims do. If a calendar's numbers are too far apart for that, the booking takes a second word.
type claimFormat struct {
	base                  schema.Minute // ends are counted from here
	endShift, lengthShift uint8
	extraWords            uint8
}

var wideClaims = claimFormat{endShift: 32, extraWords: 1}

// formatFor returns a format for some claims, and for those that are likely to follow.
func formatFor(claims []Claim) claimFormat {
	first, last, longest, topKey := schema.MinuteMax, schema.Minute(0), schema.Minute(0), ids.Key(0)
	for _, h := range claims {
		first, last, longest, topKey = min(first, h.End), max(last, h.End), max(longest, h.End-h.Start), max(topKey, h.Booking)
	}
	endBits, lengthBits, keyBits := bits.Len32(uint32(last-first)+1), bits.Len32(uint32(longest)), bits.Len32(uint32(topKey))
	spare := 64 - endBits - lengthBits - keyBits
	if spare < 0 {
		return wideClaims
	}
	lengthBits, keyBits = lengthBits+spare/5, min(keyBits+spare/3, 32)
	endBits = min(64-lengthBits-keyBits, 32)
	slack := schema.Minute(uint64(1)<<endBits-2) - (last - first)
	return claimFormat{base: first - min(first, slack/2), endShift: uint8(64 - endBits), lengthShift: uint8(keyBits)}
}

func (f *claimFormat) words() int { return 1 + int(f.extraWords) }

// endMax is what a vacant word has in the place of an end.
func (f *claimFormat) endMax() uint64 { return vacant >> (f.endShift & 63) }

func (f *claimFormat) fits(h Claim) bool {
	return h.End >= f.base && uint64(h.End-f.base) < f.endMax() && uint64(h.End-h.Start)>>((f.endShift-f.lengthShift)&63) == 0 &&
		(uint64(h.Booking)>>(f.lengthShift&63) == 0 || f.extraWords > 0)
}

func (f *claimFormat) window(word uint64) schema.Window {
	end := f.base + schema.Minute(word>>(f.endShift&63))
	return schema.Window{Start: end - schema.Minute(word&(1<<(f.endShift&63)-1)>>(f.lengthShift&63)), End: end}
}

func (f *claimFormat) read(words []uint64) Claim {
	h := Claim{f.window(words[0]), ids.Key(words[0] & (1<<(f.lengthShift&63) - 1))}
	if f.extraWords > 0 {
		h.Booking = ids.Key(words[1])
	}
	return h
}

func (f *claimFormat) write(words []uint64, h Claim) {
	words[f.extraWords] = 0
	words[0] = uint64(h.End-f.base)<<(f.endShift&63) | uint64(h.End-h.Start)<<(f.lengthShift&63)
	words[f.extraWords] |= uint64(h.Booking)
}

// ifBelow returns n if a < b, and otherwise zero. A search that branched would guess wrong at every other step.
func ifBelow(a, b uint64, n int) int {
	_, borrow := bits.Sub64(a, b, 0)
	return n & -int(borrow)
}

// rank returns the number of words before the first claim whose word is at least w.
func (l *leaf) rank(w uint64, wordsEach int) (at int) {
	if wordsEach == 1 { // Three comparisons at a time take little longer than one, since each step waits for the last.
		at = ifBelow(l[7], w, 8) + ifBelow(l[15], w, 8) + ifBelow(l[23], w, 8)
		at += ifBelow(l[at&24+1], w, 2) + ifBelow(l[at&24+3], w, 2) + ifBelow(l[at&24+5], w, 2)
		return at + ifBelow(l[at&30], w, 1) + ifBelow(l[at&30+1], w, 1)
	}
	for at < leafWords && l[at] < w {
		at += wordsEach
	}
	return at
}

// leafAfter returns the leaf for a claim that ends just after m. There must be a leaf.
func (c *Calendar) leafAfter(m schema.Minute) int {
	if n := int(c.hint); n < len(c.leaves) && c.leaves[n].bound > m && (n == 0 || c.leaves[n-1].bound <= m) {
		return n
	}
	return c.searchLeaves(m)
}

func (c *Calendar) searchLeaves(m schema.Minute) (n int) {
	for size := len(c.leaves); size > 1; size -= size >> 1 {
		n += ifBelow(uint64(c.leaves[n+size>>1-1].bound), uint64(m)+1, size>>1)
	}
	return n
}

// seek returns that leaf, and the place for such a claim in it. All claims from there on end after m.
func (c *Calendar) seek(m schema.Minute) (n, at int) {
	n = c.leafAfter(m)
	end := min(uint64(max(int64(m)+1-int64(c.base), 0)), c.endMax())
	return n, c.leaves[n].rank(end<<(c.endShift&63), c.words())
}

// During yields the claims that overlap w, in order.
func (c *Calendar) During(w schema.Window) iter.Seq[Claim] {
	return func(yield func(Claim) bool) {
		if len(c.leaves) == 0 {
			return
		}
		for n, at := c.seek(w.Start); n < len(c.leaves); n, at = n+1, 0 {
			for l := c.leaves[n].leaf; at < leafWords && l[at] != vacant; at += c.words() {
				if h := c.read(l[at:]); h.Start >= w.End || !yield(h) {
					return
				}
			}
		}
	}
}

// AppendDuring appends the first limit claims that overlap w.
func (c *Calendar) AppendDuring(claims []Claim, w schema.Window, limit int) []Claim {
	for h := range c.During(w) {
		if limit--; limit < 0 {
			break
		}
		claims = append(claims, h)
	}
	return claims
}

// Claimant returns the first booking other than self that has part of w, or None.
func (c *Calendar) Claimant(w schema.Window, self ids.Key) ids.Key {
	for h := range c.During(w) {
		if h.Booking != self {
			return h.Booking
		}
	}
	return ids.None
}

// At returns the claim that starts at a minute, which must exist.
func (c *Calendar) At(start schema.Minute) Claim {
	h, _, _ := c.find(start)
	return h
}

// Size counts the leaves, each of which has up to 32 claims.
func (c *Calendar) Size() int { return len(c.leaves) }

// Fork returns an independent copy. The two share their memory until either changes.
func (c *Calendar) Fork() Calendar {
	c.owned = false
	return *c
}

// find returns a claim that must exist, and its place.
func (c *Calendar) find(start schema.Minute) (h Claim, n, at int) {
	if n, at = c.seek(start); at == leafWords || c.leaves[n].leaf[at] == vacant {
		n, at = n+1, 0
	}
	if n < len(c.leaves) {
		if h = c.read(c.leaves[n].leaf[at:]); h.Start == start {
			return h, n, at
		}
	}
	panic(fmt.Sprintf("state: no claim starts at minute %d", start))
}

// Add takes a claim whose window is free.
func (c *Calendar) Add(h Claim) {
	if !c.addIfFree(h) {
		panic(fmt.Sprintf("state: claim %v overlaps another", h))
	}
}

func (c *Calendar) addIfFree(h Claim) bool {
	if c.own(); !c.fits(h) {
		c.layOutFor(h)
	}
	if c.Fill(c.GapFor(h.Window), h) {
		return true
	} else if c.Claimant(h.Window, ids.None) != ids.None {
		return false
	}
	n, at := c.seek(h.End - 1)
	if c.leaves[n].leaf[leafWords-1] != vacant {
		c.makeRoom(n, at)
		n, at = c.seek(h.End - 1)
	}
	return c.Fill(n*leafWords+at, h)
}

// GapFor returns the place, among the words of all leaves, at which a window that is free would go. It returns -1 if that is not
// free, or if a neighbour in another leaf might overlap it.
func (c *Calendar) GapFor(w schema.Window) int {
	if len(c.leaves) == 0 {
		return -1
	}
	n, at := c.seek(w.End - 1)
	l := c.leaves[n].leaf
	if at == leafWords || at == 0 && n > 0 || at > 0 && c.window(l[(at-c.words())%leafWords]).End > w.Start {
		return -1
	} else if next := l[at%leafWords]; next == vacant && n < len(c.leaves)-1 || next != vacant && c.window(next).Start < w.End {
		return -1
	}
	return n*leafWords + at
}

// Fill puts a claim into its gap. It reports false if there is none, or if the calendar has to be prepared for it.
func (c *Calendar) Fill(gap int, h Claim) bool {
	if gap < 0 || !c.owned || !c.fits(h) {
		return false
	}
	l, at := c.leaves[gap/leafWords].leaf, uint(gap)%leafWords
	if l[leafWords-1] != vacant {
		return false
	}
	copy(l[at+uint(c.words()):], l[at:])
	c.write(l[at:], h)
	return true
}

// Remove returns the window of the claim.
func (c *Calendar) Remove(start schema.Minute) schema.Window {
	c.own()
	h, n, at := c.find(start)
	l, size := c.leaves[n].leaf, c.words()
	copy(l[at:], l[at+size:])
	if l[leafWords-size], l[leafWords-1] = vacant, vacant; l[0] == vacant && len(c.leaves) > 1 {
		c.leaves = slices.Delete(c.leaves, n, n+1)
		c.leaves[len(c.leaves)-1].bound = math.MaxUint32
	}
	return h.Window
}

// Clear removes all claims, and keeps the memory.
func (c *Calendar) Clear() {
	if c.own(); len(c.leaves) > 0 {
		c.leaves, c.leaves[0].bound = c.leaves[:1], math.MaxUint32
		c.leaves[0].fill(nil)
	}
}

func (c *Calendar) own() {
	if !c.owned {
		c.copyLeaves()
	}
}

func (c *Calendar) copyLeaves() {
	c.leaves, c.owned = slices.Clone(c.leaves), true
	for n, l := range c.leaves {
		c.leaves[n].leaf = new(*l.leaf)
	}
}

var emptyLeaf = leaf(slices.Repeat([]uint64{vacant}, leafWords))

func (l *leaf) fill(words []uint64) {
	*l = emptyLeaf
	copy(l[:], words)
}

// makeRoom shares the claims of a full leaf with its neighbours, and with a new leaf if those are nearly full too.
// Leaves are then over eight tenths full, where splitting one in two would leave them seven tenths full.
func (c *Calendar) makeRoom(n, at int) {
	if n == len(c.leaves)-1 && at == leafWords { // claims that come in order of time leave full leaves behind
		c.addLeaf(n)
		c.leaves[n].bound = c.read(c.leaves[n].leaf[leafWords-c.words():]).End
		return
	}
	const neighbours, spareMin = 1, 3
	from, to, size := max(n-neighbours, 0), min(n+neighbours+1, len(c.leaves)), c.words()
	var lines [2*neighbours + 1][unsafe.Sizeof(leaf{}) / prefetch.LineBytes]uintptr
	for i, l := range c.leaves[from:to] {
		for j := range lines[i] {
			lines[i][j] = uintptr(unsafe.Pointer(l.leaf)) + uintptr(j*prefetch.LineBytes)
		}
	}
	prefetch.Addresses(unsafe.Slice(&lines[0][0], (to-from)*len(lines[0])))
	words := make([]uint64, 0, (2*neighbours+1)*leafWords)
	for i := from; i < to; i++ {
		words = append(words, c.leaves[i].leaf[:c.leaves[i].rank(vacant, size)]...)
	}
	if len(words) > (to-from)*(leafWords-spareMin*size) {
		c.addLeaf(to - 1)
		to++
	}
	c.spread(words, from, to)
}

// addLeaf puts an empty leaf after leaf n, with the same bound.
func (c *Calendar) addLeaf(n int) {
	c.leaves = slices.Insert(mem.WithRoom(c.leaves), n+1, branch{new(emptyLeaf), c.leaves[n].bound})
}

// spread shares words evenly among some leaves. The bound of the last stays.
func (c *Calendar) spread(words []uint64, from, to int) {
	for n, size := from, c.words(); n < to; n++ {
		share := len(words) / size / (to - n) * size
		if c.leaves[n].fill(words[:share]); n < to-1 {
			c.leaves[n].bound = c.read(words[share-size:]).End
		}
		words = words[share:]
	}
}

// layOutFor changes to a format that can also take h.
func (c *Calendar) layOutFor(h Claim) {
	const few = 4 * leafWords // most calendars have, when they outgrow their format
	claims := c.AppendDuring(slices.Grow(make([]Claim, 0, few), len(c.leaves)*leafWords+1), schema.Window{End: schema.MinuteMax}, math.MaxInt)
	c.claimFormat = formatFor(append(claims, h))
	words := mem.Resize(make([]uint64, 0, few), len(claims)*c.words())
	for i, h := range claims {
		c.write(words[i*c.words():], h)
	}
	count := len(words)/(leafWords-2) + 1
	for len(c.leaves) < count {
		c.leaves = append(c.leaves, branch{leaf: new(leaf)})
	}
	c.leaves, c.leaves[count-1].bound = c.leaves[:count], math.MaxUint32
	c.spread(words, 0, count)
}

// FetchBounds adds the list of leaves to a batch, or four lines of a long one. A search of a long one touches few of its lines, and such a calendar is busy enough to be in the cache.
func (c *Calendar) FetchBounds(q *prefetch.Batch) {
	if n := uintptr(len(c.leaves)); n > 0 {
		const size = unsafe.Sizeof(branch{})
		q.Four(uintptr(unsafe.Pointer(unsafe.SliceData(c.leaves))), n/3*size, (n-1-n/3)*size, (n-1)*size)
	}
}

// Prepare is FetchLeaf for a calendar that is about to change. It remembers the leaf, and so is not for one that others are reading.
func (c *Calendar) Prepare(q *prefetch.Batch, m schema.Minute) { c.hint = c.FetchLeaf(q, m) }

// FetchLeaf adds the leaf for a minute to a batch, and returns its number. It follows FetchBounds.
func (c *Calendar) FetchLeaf(q *prefetch.Batch, m schema.Minute) (n uint32) {
	if len(c.leaves) > 0 {
		n = uint32(c.searchLeaves(m))
		l := c.leaves[n].leaf
		q.Four(uintptr(unsafe.Pointer(l)), prefetch.LineBytes, 2*prefetch.LineBytes, 3*prefetch.LineBytes)
	}
	return n
}

// Transfer passes a calendar through a tape.
func Transfer(t *tape.Tape, c *Calendar) {
	tape.Word(t, &c.base)
	tape.Word(t, &c.endShift)
	tape.Word(t, &c.lengthShift)
	if tape.Word(t, &c.extraWords); t.Loading() {
		c.owned = true
	}
	tape.List(t, &c.leaves, func(b *branch) {
		if tape.Word(t, &b.bound); t.Loading() {
			b.leaf = new(emptyLeaf)
		}
		l := b.leaf
		for i := range min(t.Count(l.rank(vacant, c.words()), 8), leafWords) {
			t.Long(&l[i])
		}
	})
}
