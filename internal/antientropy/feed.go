package antientropy

import (
	"emberline/internal/antientropy/chain"
	"emberline/internal/bayou"
	"emberline/internal/store"
)

// A Feed does once, for all of a replica's far links, what each would otherwise do to the whole log: it codes
// the commits, and sorts them by whose they are. It is safe for concurrent use.
type Feed struct {
	history *store.History
	chain   *chain.Chain
	index   *index
}

// NewFeed returns the feed of a history. A peer is far behind if it lacks more than lag commits.
// Spans and pages grow with that number, so that a short simulation has many of each.
func NewFeed(history *store.History, lag bayou.CSN) *Feed {
	return &Feed{history, chain.New(history, 32*lag), newIndex(history, max(lag/2, 2))}
}

// Chain returns its coded log.
func (f *Feed) Chain() *chain.Chain { return f.chain }
