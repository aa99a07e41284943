package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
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
		a.newer[r.ID] = answer{cmp.Or(r.Ticket, known.ticket), known.booked || holdsSlots(*r)}
	}
}

// recall gives writes their tickets, and adds BookedBefore if that is true of any. It returns those that had none of their own.
func (a *answers) recall(writes []Write, opts []Option) (ticketed []*Write, _ []Option) {
	a.mu.Lock()
	defer a.mu.Unlock()
	booked := false
	for i := range writes {
		known := a.of(writes[i].ID)
		if booked = booked || known.booked; known.ticket != "" && writes[i].Ticket == "" {
			writes[i].Ticket, ticketed = known.ticket, append(ticketed, &writes[i])
		}
	}
	if booked {
		opts = append(slices.Clip(opts), BookedBefore())
	}
	return ticketed, opts
}

// sendWrites sends writes with what is known of earlier answers. A ticket is refused if its id has been given to another
// request. The writes then go without, so that the caller hears of that conflict, and not of a field that it never set.
func sendWrites[T any](ctx context.Context, c *Client, path string, writes []Write, body any, opts []Option) (T, error) {
	done := c.unanswered.sending(&c.session, writes)
	ticketed, opts := c.answers.recall(writes, opts)
	answer, err := post[T](ctx, c, path, body, opts)
	if p, ok := errors.AsType[*Problem](err); ok && strings.HasSuffix(p.Field, "ticket") && ticketed != nil {
		for _, w := range ticketed {
			w.Ticket = ""
		}
		answer, err = post[T](ctx, c, path, body, opts)
	}
	if done(err); err == nil {
		c.answers.note(resultsIn(answer)...)
	}
	return answer, err
}
