package client

import (
	"slices"
	"sync"
)

// bookedIDs are the writes that were answered tentatively as Booked: at least the latest BatchMax, and at most twice that.
type bookedIDs struct {
	mu           sync.Mutex
	newer, older map[string]bool
}

func (b *bookedIDs) add(results ...Result) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range results {
		if r := &results[i]; r.State == Tentative && r.Outcome == Booked {
			if b.newer == nil || len(b.newer) >= BatchMax {
				b.newer, b.older = map[string]bool{}, b.newer
			}
			b.newer[r.ID] = true
		}
	}
}

// options adds BookedBefore if that is true of any of the writes.
func (b *bookedIDs) options(opts []Option, writes []Write) []Option {
	b.mu.Lock()
	defer b.mu.Unlock()
	if slices.ContainsFunc(writes, func(w Write) bool { return b.newer[w.ID] || b.older[w.ID] }) {
		return append(slices.Clip(opts), BookedBefore())
	}
	return opts
}
