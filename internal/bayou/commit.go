package bayou

import (
	"errors"
	"fmt"
	"maps"
	"slices"
)

// ErrFork means that a block does not continue this replica's committed log.
var ErrFork = errors.New("committed logs have forked")

// Commit applies a block, after checking that it continues the log. It returns the
// part that was new, with notices filled in, and the same entries trimmed. On an error
// nothing has changed.
func (l *Log[S, L]) Commit(b Block) (fresh Block, trimmed []Entry, err error) {
	switch {
	case b.Last() == l.head.Commit && b.Digest != l.head.Digest:
		return Block{}, nil, fmt.Errorf("%w at or before commit %d", ErrFork, b.Last())
	case b.Last() <= l.head.Commit:
		return Block{}, nil, nil
	}
	if b, err = l.Fresh(b); err != nil {
		return Block{}, nil, err
	}
	moved, err := l.follow(b)
	if err != nil {
		return Block{}, nil, err
	}
	if trimmed, err = l.verify(b); err != nil {
		return Block{}, nil, err
	}
	b.verified = nil // the block is kept, and the trimmed entries needn't be

	l.apply(b.First, trimmed)
	l.head.Commit, l.head.Digest = b.Last(), b.Digest
	maps.Copy(l.committed, moved)
	for s := range moved {
		l.movedAt[s] = b.Last()
		l.stir(s)
	}
	l.waryFor = max(l.waryFor-len(trimmed), 0)
	l.showHeadIfCheap()
	return b, trimmed, nil
}

// Fresh returns what is new in a block that ends after the head, with notices filled in.
func (l *Log[S, L]) Fresh(b Block) (Block, error) {
	switch next := l.head.Commit + 1; {
	case b.First > next:
		return Block{}, fmt.Errorf("commit %d does not follow %d", b.First, l.head.Commit)
	case b.First < next:
		b = Block{First: next, Entries: b.Entries[next-b.First:], Digest: b.Digest, Seal: b.Seal}
	}
	return l.fillNotices(b)
}

func (l *Log[S, L]) fillNotices(b Block) (Block, error) {
	if !slices.ContainsFunc(b.Entries, func(e Entry) bool { return e.Form == Notice }) {
		return b, nil
	}
	b.Entries, b.Packed = slices.Clone(b.Entries), nil
	for i := range b.Entries {
		if e := &b.Entries[i]; e.Form == Notice {
			h := l.tail.find(e.Name)
			if h == nil {
				return Block{}, fmt.Errorf("commit %d is a notice for a write that is not here", b.First+CSN(i))
			}
			e.Form, e.ID, e.Body = Full, h.ID, h.Body
		}
	}
	return b, nil
}

// follow checks that b takes each stream on without a gap or a repeat, and returns
// where it leaves those that it moves.
func (l *Log[S, L]) follow(b Block) (Vector, error) {
	moved := Vector{}
	for i := range b.Entries {
		e := &b.Entries[i]
		last, ok := moved[e.Stream]
		if !ok {
			last = l.committed[e.Stream]
		}
		if e.Seq != last+1 {
			return nil, fmt.Errorf("%w: commit %d is write %d of a stream that stands at %d", ErrFork, b.First+CSN(i), e.Seq, last)
		}
		moved[e.Stream] = e.Seq
	}
	return moved, nil
}

// verify checks that b's digest follows from the head's, and returns its entries trimmed.
func (l *Log[S, L]) verify(b Block) ([]Entry, error) {
	if v := b.verified; v != nil && v.follows == l.head.Digest {
		return v.trimmed, nil
	}
	trimmed, err := trim(l.rules, b.Entries)
	if err == nil && l.head.Digest.chain(trimmed) != b.Digest {
		err = fmt.Errorf("%w at or before commit %d", ErrFork, b.Last())
	}
	return trimmed, err
}

func trim(rules Rules, entries []Entry) ([]Entry, error) {
	if !slices.ContainsFunc(entries, func(e Entry) bool { return e.Form == Full }) {
		return entries, nil
	}
	trimmed := slices.Clone(entries)
	for i := range trimmed {
		e := &trimmed[i]
		if e.Form != Full {
			continue
		}
		body, verdict, err := rules.Trim(e.Body, e.Verdict)
		if err != nil {
			return nil, fmt.Errorf("write %q: %w", e.ID, err)
		}
		e.Form, e.Print, e.Body, e.Verdict = Trimmed, rules.Fingerprint(e.Body), body, verdict
	}
	return trimmed, nil
}
