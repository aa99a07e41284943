package client

import (
	"cmp"
	"slices"
	"sync"
)

// An answer is what a retry must know of its write's tentative results.
type answer struct {
	ticket string
	booked bool
}

// answers has those of at least the latest BatchMax writes, and at most twice that.
type answers struct {
	mu           sync.Mutex
	newer, older map[string]answer
}

func (a *answers) of(id string) answer {
	if known, ok := a.newer[id]; ok {
		return known
	}
	return a.older[id]
}

func (a *answers) note(results ...Result) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i := range results {
		r := &results[i]
		if r.State != Tentative || r.Ticket == "" && r.Outcome != Booked {
			continue
		}
		known := a.of(r.ID)
		if a.newer == nil || len(a.newer) >= BatchMax {
			a.newer, a.older = map[string]answer{}, a.newer
		}
		a.newer[r.ID] = answer{cmp.Or(r.Ticket, known.ticket), known.booked || r.Outcome == Booked}
	}
}

// recall gives writes their tickets, unless they have their own, and adds BookedBefore if that is true of any.
func (a *answers) recall(writes []Write, opts []Option) []Option {
	a.mu.Lock()
	defer a.mu.Unlock()
	booked := false
	for i := range writes {
		known := a.of(writes[i].ID)
		writes[i].Ticket, booked = cmp.Or(writes[i].Ticket, known.ticket), booked || known.booked
	}
	if booked {
		return append(slices.Clip(opts), BookedBefore())
	}
	return opts
}
