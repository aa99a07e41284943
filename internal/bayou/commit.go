package bayou

import (
	"errors"
	"fmt"
	"slices"
)

// ErrFork means that a block does not continue this replica's committed log.
var ErrFork = errors.New("committed logs have forked")

// Commit checks that a block continues the log, and applies it. It returns the part that was
// new. If the block came without Requests, that part has the bodies which were in the tail.
// On an error nothing has changed.
func (l *Log) Commit(b Block) (fresh Block, err error) {
	switch {
	case b.Last() == l.head.Commit && b.Digest != l.head.Digest:
		return Block{}, fmt.Errorf("%w at or before commit %d", ErrFork, b.Last())
	case b.Last() <= l.head.Commit:
		return Block{}, nil
	case b.First > l.head.Commit+1:
		return Block{}, fmt.Errorf("commit %d does not follow %d", b.First, l.head.Commit)
	}
	b = b.From(l.head.Commit + 1)
	if b.tips, err = l.follow(b); err != nil {
		return Block{}, err
	}
	if !b.Continues(l.head.Digest) {
		return Block{}, fmt.Errorf("%w at or before commit %d", ErrFork, b.Last())
	}
	held := slices.ContainsFunc(b.tips, func(n Name) bool { return l.tail.last(n.Stream) != nil })
	if b.Requests == nil && held {
		b.Requests = l.heldRequests(b.Entries)
	}

	if l.segment = l.segment.Plus(b.Entries...); b.Seal.EndsSegment {
		l.segment = Size{}
	}
	late := held && l.view.Long()
	l.advance(Point{b.Last(), b.Digest}, b.tips)
	l.redeem(b)
	if l.stopped == nil {
		if l.view.staysBehind(len(b.Entries)) {
			l.applied = l.applied.fork()
		}
		l.view.watch()
		l.stopped = l.applied.apply(b)
		l.view.follow()
	}
	if l.view.shown.base != l.applied && held && !l.view.inTurn {
		for i := 0; i < len(b.Entries); i += BlockEntriesMax {
			l.tail.packCommits(&l.view.shown.results.scratch, b.First+CSN(i), b.Entries[i:min(i+BlockEntriesMax, len(b.Entries))], late)
		}
	}
	return b, nil
}

// advance moves the head, given where that leaves the streams which it moves.
func (l *Log) advance(to Point, tips []Name) {
	l.head = to
	for _, tip := range tips {
		l.committed[tip.Stream] = tip.Seq
		l.parked.stir(tip.Stream)
	}
}

// follow checks that b takes each stream on without a gap or a repeat, and returns
// where it leaves those that it moves.
func (l *Log) follow(b Block) ([]Name, error) {
	tips := tipsOf(b.Entries, l.committed)
	if tips == nil {
		return nil, fmt.Errorf("%w: commits %d to %d leave a gap in a stream, or repeat a write", ErrFork, b.First, b.Last())
	}
	return tips, nil
}

// heldRequests returns the bodies that the tail has for these entries, or nil if it has none.
func (l *Log) heldRequests(entries []Entry) (requests []Request) {
	for i := range entries {
		if h := l.tail.find(entries[i].Name); h != nil && h.idSum == sumOf(entries[i].ID) {
			if requests == nil {
				requests = make([]Request, len(entries))
			}
			requests[i].Body = h.write().Body
		}
	}
	return requests
}
