package bayou

import "slices"

// A range takes some 10 ms to apply, and a returning camp gets them back to back. Readers
// who are pinned don't see the head, so its state may lag: Work applies a large block in
// slices, and acknowledgements get in between.

const (
	// applySlice is how many entries are applied at a time. That takes about a millisecond.
	applySlice = 512
	// prefetchMax is how many the state is told of ahead. More would leave the cache again.
	prefetchMax = 128
)

// unapplied is the end of the committed log that the state has yet to get. It is empty
// unless readers are pinned.
type unapplied struct {
	first   CSN
	entries []Entry // trimmed
}

// Applying reports whether the state lags the head. Commit then has more to do than usual.
func (l *Log[S, L]) Applying() bool { return len(l.unapplied.entries) > 0 }

// HeadState returns the state after every commit.
func (l *Log[S, L]) HeadState() S {
	l.finishApplying()
	return l.state
}

// NewestState is HeadState without the wait: it may lack commits that are not yet shown.
func (l *Log[S, L]) NewestState() S { return l.state }

// apply gives the state the entries that end at the head, now or through Work.
func (l *Log[S, L]) apply(first CSN, trimmed []Entry) {
	l.finishApplying()
	l.unapplied = unapplied{first, trimmed}
	if l.pinned == nil || len(trimmed) <= takeWritesMax {
		l.finishApplying()
	}
}

func (l *Log[S, L]) finishApplying() {
	for l.Applying() {
		l.applyNext()
	}
}

func (l *Log[S, L]) applyNext() {
	u := &l.unapplied
	first, entries := u.first, u.entries[:min(len(u.entries), applySlice)]
	u.first, u.entries = first+CSN(len(entries)), u.entries[len(entries):]

	for batch := range slices.Chunk(entries, prefetchMax) {
		l.applyBatch(first, batch)
		first += CSN(len(batch))
	}
	if !l.Applying() {
		l.head.Sum, *u = l.state.Sum(), unapplied{}
		if l.follower != nil {
			l.follower.repay(blockAllowance)
		}
	}
}

func (l *Log[S, L]) applyBatch(first CSN, entries []Entry) {
	l.state.Prefetch(len(entries), func(i int) (id, body, verdict string) {
		return entries[i].ID, entries[i].Body, entries[i].Verdict
	})
	applied := 0
	if l.follower != nil {
		applied = l.applyFollowed(first, entries)
	}
	for i := applied; i < len(entries); i++ {
		e := &entries[i]
		l.state.Apply(uint64(first)+uint64(i), e.ID, e.Body, e.Verdict, e.Print)
	}
}
