package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// ErrDamaged reports that the History is not what was written. All of it can be fetched
// again: see SetHistoryAside. Damage to the Tail is never ErrDamaged.
var ErrDamaged = errors.New("the committed history is damaged")

// asDamage turns corruption, as opposed to a failure to read or write, into ErrDamaged.
func asDamage(err error) error {
	if errors.Is(err, errCorrupt) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// The keys of a History. Ranges come first, so that the keys of a flush all sort after
// the old ranges and compactions have no cause to rewrite those.
const (
	rangePrefix      = 'a' // and the last and first CSN: the packed range
	logPrefix        = 'b' // and the last and first CSN: the packed block
	groupPrefix      = 'g' // and an index: that entry of the commit group's log
	sealerPrefix     = 'v' // and a hash: a voter's certificate
	groupHardKey     = "h"
	groupSnapshotKey = "s"
	extentKey        = "x"
)

// An extent says what a History holds. It is written with every Flush, so that a missing
// end is noticed like any other gap.
type extent struct {
	last      bayou.CSN
	truncated bayou.CSN
	group     groupSpan
}

func (e extent) edit() Edit {
	return put(extentKey, appendNumbers(nil, uint64(e.last), uint64(e.truncated), e.group.first, e.group.end))
}

func loadExtent(kv KV) (e extent, err error) {
	value, err := get(kv, extentKey)
	if err != nil {
		return e, err
	}
	if value == nil {
		p, err := seek(kv, key(rangePrefix), extentKey)
		if p.Key != "" {
			return e, corruptf("the record of its extent is missing")
		}
		return e, err
	}
	err = readNumbers(value, (*uint64)(&e.last), (*uint64)(&e.truncated), &e.group.first, &e.group.end)
	return e, err
}

// wholeRanges returns the last CSN of the last range that is complete at c.
func wholeRanges(c bayou.CSN) bayou.CSN { return c - c%bayou.RangeSize }

// A History stores the committed log in two overlapping ways. Ranges hold trimmed entries
// and are kept for ever. The log holds blocks as they were appended, until they are both
// truncated and in a range.
type History struct {
	kv      KV
	keepLog bayou.CSN

	flushing sync.Mutex // held throughout a Flush; taken before mu
	err      error      // of the Flush that failed

	mu            sync.Mutex
	mark, flushed Mark
	durable       extent // changed under both locks, so either will do for reading
	last          bayou.CSN
	truncated     bayou.CSN
	open          *wire.Gatherer // the trimmed entries after the last whole range
	log           window         // the latest blocks, with all that are not yet durable
	ranges        window         // the latest range, and all that are not yet durable
	cache         cache
	recalled      map[bayou.CSN]recalled
	moved         bayou.Vector  // by the entries that are buffered
	changes       []GroupChange // buffered
	sealers       []Edit        // buffered
}

// OpenHistory returns the History in kv, which will serve the full bodies of the last
// keepLog entries. Pass what Replay yields to Append before appending anything new.
func OpenHistory(kv KV, keepLog int) (*History, error) {
	e, err := loadExtent(kv)
	if err != nil {
		return nil, asDamage(err)
	}
	h := &History{kv: kv, keepLog: bayou.CSN(max(keepLog, 0)), durable: e, last: e.last, truncated: e.truncated}
	h.open, h.moved, h.recalled = new(wire.Gatherer), bayou.Vector{}, map[bayou.CSN]recalled{}
	h.truncate()
	return h, nil
}

// Append buffers the next block, which has no notices, and keeps it. It copies trimmed,
// the same entries in their Trimmed form. A block from Replay is not written again.
func (h *History) Append(b bayou.Block, trimmed []bayou.Entry) {
	h.mu.Lock()
	defer h.mu.Unlock()
	next := wholeRanges(h.last) + bayou.CSN(h.open.Len()) + 1
	if b.Last() < next && b.Last() <= h.durable.last {
		return // a replayed range
	}
	if b.First != next || b.Last() > next.RangeEnd() || len(trimmed) != len(b.Entries) {
		panic(fmt.Sprintf("store: commits %d to %d, with %d trimmed, appended where %d is next",
			b.First, b.Last(), len(trimmed), next))
	}

	h.log.push(newUnit(b))
	h.fillRange(b, trimmed)
	if b.Last() > h.last {
		h.last = b.Last()
		for i := range b.Entries {
			e := &b.Entries[i]
			if h.moved[e.Stream] = e.Seq; e.Form != bayou.Full {
				h.truncated = b.First + bayou.CSN(i)
			}
		}
		h.truncate()
		h.mark++
	}
	h.evict()
}

// fillRange adds a block's entries to the open range, and closes that when it is full.
func (h *History) fillRange(b bayou.Block, trimmed []bayou.Entry) {
	isFull := func(e bayou.Entry) bool { return e.Form == bayou.Full }
	if len(b.Entries) == bayou.RangeSize && !slices.ContainsFunc(b.Entries, isFull) {
		h.ranges.push(newUnit(b)) // with its packed form
		return
	}
	if h.open.Add(trimmed); h.open.Len() == bayou.RangeSize {
		h.ranges.push(gatheredRange(h.open, b))
		h.open = h.open.Next()
	}
}

func (h *History) truncate() {
	if h.last > h.keepLog {
		h.truncated = max(h.truncated, h.last-h.keepLog)
	}
}

// evict lets go of what is on disk and no longer recent, and of the blocks that will
// never be written because a range has already replaced them.
func (h *History) evict() {
	h.log.dropWhile(func(u *unit) bool {
		return u.last <= wholeRanges(h.truncated) || u.last <= h.durable.last && u.block == nil
	})
	h.ranges.dropWhile(func(u *unit) bool {
		old := u.last <= h.durable.last && u.last < wholeRanges(h.last)
		if old {
			h.cache.remove(rangePrefix, u.first) // or whoever follows the log would fill the cache with ranges
		}
		return old
	})
}

// Truncated returns the highest CSN whose full body is not served.
func (h *History) Truncated() bayou.CSN {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.truncated
}

// Mark returns the mark of all that has been buffered so far.
func (h *History) Mark() Mark {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.mark
}

// Synced returns the last commit that is durable.
func (h *History) Synced() bayou.CSN {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.durable.last
}

// Backlog returns the number of entries that are not yet durable. They are all held in
// memory, so the caller must stop appending when it grows large.
func (h *History) Backlog() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return int(h.last - h.durable.last)
}
