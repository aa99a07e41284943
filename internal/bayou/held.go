package bayou

import (
	"cmp"
	"hash/maphash"
	"math"
)

// held is a tentative write with what readers have been shown of it. It has only what a long tail needs at hand.
type held struct {
	Name
	Stamp Stamp
	idSum uint64

	young *Write     // nil once it is on a page
	page  *writePage // see pages.go

	receipt *Receipt
	commits *commitPage // that has its commit, if that lies beyond the state that readers are shown

	told     uint64 // the sum of its result, as readers could last see it; zero before the first
	toldAt   uint32 // the end of the number in the changeLog at which it got that result
	commitAt uint16 // its place in commits
	weight   uint16

	owed bool // some reader lacks that result, so its next execution is news in any case
	// news is false only for the first result of a write that was accepted here, which its
	// acknowledgement gives. Any other write may have been given another result elsewhere.
	news bool
	// displaced is set if it was answered as the last write, and then executed in an earlier place.
	displaced bool
	squats    bool // its ID is another name's, so it is no copy of that request
	express   bool // it is an express copy, and another copy stands for it in byID
	sentAhead bool // it is that other copy
	hasSteps  bool
	copied    bool // it is parked, and the newest draft has seen that
}

// sumSeed is secret, so nobody can choose texts with one sum.
var sumSeed = maphash.MakeSeed()

// sumOf stands for an ID or a result within this process. It is never zero.
func sumOf(text string) uint64 { return max(maphash.String(sumSeed, text), 1) }

// slabMax is the most helds that are allocated together. The collector then has fewer objects to mark.
const slabMax = 256

// hold returns a held for w that is not in the tail yet.
func (t *tail) hold(w *Write) *held {
	if len(t.slab) == 0 {
		t.slab = make([]held, min(1+t.holding/slabMax, slabMax))
	}
	h := &t.slab[0]
	*h = held{Name: w.Name, Stamp: w.Stamp, idSum: sumOf(w.ID), young: w, weight: uint16(min(w.Weight(), math.MaxUint16)), squats: t.rules.Squats(w)}
	h.hasSteps = len(t.rules.StepIDs(w.Body)) > 0
	t.slab, t.holding = t.slab[1:], t.holding+1
	return h
}

// write returns the whole write, which may have to be read back.
func (h *held) write() *Write {
	if h.young != nil {
		return h.young
	}
	return &h.page.items()[h.Seq-h.page.first]
}

// compare is Write.Compare.
func (h *held) compare(o *held) int {
	if h.Stamp != o.Stamp {
		return cmp.Compare(h.Stamp, o.Stamp)
	}
	return cmp.Or(cmp.Compare(h.Stream, o.Stream), cmp.Compare(h.Seq, o.Seq))
}
