package antientropy

import (
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// Senders whose tails differ cut different ranges. Each may then skip a part of its own for the other's,
// so that neither range has its turn, though all the writes are here. The receiver merges such ranges.

const (
	untangleEvery = 500 * time.Millisecond
	// tangleMax bounds the work. A longer tangle waits for its senders' patience to end.
	tangleMax = 32
)

// untangle replaces the oldest ranges that wait only for each other by the same writes in the tentative order.
// That has each write after all that its origin had seen.
func (in *Intake) untangle() {
	tangle := in.tangle()
	if len(tangle) < 2 {
		return
	}
	var writes wire.Writes
	for _, r := range tangle {
		writes = append(writes, r.Writes...)
	}
	slices.SortStableFunc(writes, (*bayou.Write).Compare)
	writes = slices.CompactFunc(writes, func(a, b *bayou.Write) bool { return a.Name == b.Name })
	whole := &Range{Writes: writes, From: in.nobody(), bytes: memoryOf(writes), cameAt: tangle[0].cameAt}
	whole.spans, _ = spansOf(writes)
	in.early = append(slices.DeleteFunc(in.early, func(r *Range) bool { return slices.Contains(tangle, r) }), whole)
}

// tangle returns the fewest of the oldest ranges that need nothing but each other, or none while any range has its turn.
func (in *Intake) tangle() []*Range {
	lacks := func(n bayou.Name) bool { return !in.holds(n) }
	var oldest []*Range
	for _, r := range in.early {
		if !slices.ContainsFunc(r.After.Names, lacks) {
			return nil
		}
		if slices.ContainsFunc(r.spans, func(span wire.Span) bool { return lacks(span.Last()) }) {
			oldest = append(oldest, r)
		}
	}
	slices.SortStableFunc(oldest, func(a, b *Range) int { return a.Writes[0].Compare(b.Writes[0]) })
	needed, here := bayou.Vector{}, map[bayou.Stream][]wire.Span{}
	for i, r := range oldest[:min(len(oldest), tangleMax)] {
		for _, n := range r.After.Names {
			needed[n.Stream] = max(needed[n.Stream], n.Seq)
		}
		for _, span := range r.spans {
			here[span.Stream] = append(here[span.Stream], span)
		}
		for stream, seq := range needed {
			here[stream] = merged(append(here[stream], wire.Span{First: 1, Count: in.log.Held(stream)}))
			if covered(wire.Span{First: 1, Count: seq}, here[stream]) == seq {
				delete(needed, stream)
			}
		}
		if len(needed) == 0 {
			return oldest[:i+1]
		}
	}
	return nil
}
