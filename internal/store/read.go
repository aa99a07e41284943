package store

import (
	"cmp"
	"fmt"
	"iter"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

const replayAheadMax = 4 // ranges being decoded while the caller applies one

// Read returns the stored unit that holds csn, whether or not it is durable yet. That is
// its block of the log if csn is in no whole range, or if bodies are wanted and csn is
// not truncated. Otherwise it is its range.
func (h *History) Read(csn bayou.CSN, bodies bool) (bayou.Block, error) {
	u, prefix, err := h.locate(csn, bodies)
	if err != nil {
		return bayou.Block{}, err
	}
	if u.block != nil {
		return *u.block, nil
	}
	b, err := record{prefix, u.first, u.last, u.packed()}.decode()
	if err != nil {
		return bayou.Block{}, asDamage(err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.cache.add(prefix, newUnit(b))
	return b, nil
}

// ReadPacked returns the unit that Read would, in its packed form, and its last CSN.
func (h *History) ReadPacked(csn bayou.CSN, bodies bool) (packed []byte, last bayou.CSN, err error) {
	u, _, err := h.locate(csn, bodies)
	if err != nil {
		return nil, 0, err
	}
	return u.packed(), u.last, nil
}

// locate finds the unit that holds csn, in memory or else on disk.
func (h *History) locate(csn bayou.CSN, bodies bool) (u *unit, prefix byte, err error) {
	if u, prefix, err = h.lookUp(csn, bodies); u != nil || err != nil {
		return u, prefix, err
	}
	r, err := fetch(h.kv, prefix, csn)
	if err != nil {
		// A Flush may have deleted the block since. Then its range, which stays, has it.
		if _, now, _ := h.lookUp(csn, bodies); now != prefix {
			return h.locate(csn, bodies)
		}
		return nil, 0, asDamage(err)
	}
	return &unit{first: r.first, last: r.last, packed: func() []byte { return r.packed }}, prefix, nil
}

// lookUp says whether the log or a range serves csn, with a copy of the unit if it is in memory.
func (h *History) lookUp(csn bayou.CSN, bodies bool) (u *unit, prefix byte, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case csn == 0 || csn > h.last:
		return nil, 0, fmt.Errorf("commit %d is not in the history, which ends at %d", csn, h.last)
	case csn > wholeRanges(h.last) || bodies && csn > h.truncated:
		u, prefix = h.log.find(csn), logPrefix
	default:
		u, prefix = h.ranges.find(csn), rangePrefix
	}
	if u == nil || u.block == nil {
		u = cmp.Or(h.cache.find(prefix, csn), u)
	}
	if u != nil {
		u = new(*u)
	}
	return u, prefix, nil
}

// A record is a unit as it comes from the disk.
type record struct {
	prefix      byte
	first, last bayou.CSN
	packed      []byte
}

func recordOf(p Pair) (record, error) {
	r := record{prefix: p.Key[0], packed: p.Value}
	err := readNumbers([]byte(p.Key[1:]), (*uint64)(&r.last), (*uint64)(&r.first))
	return r, err
}

// fetch returns the record with the given prefix that holds csn, which must exist.
func fetch(kv KV, prefix byte, csn bayou.CSN) (record, error) {
	p, err := seek(kv, key(prefix, uint64(csn)), key(prefix+1))
	if err != nil {
		return record{}, err
	}
	var r record
	if p.Key != "" {
		if r, err = recordOf(p); err != nil {
			return record{}, err
		}
	}
	if csn < r.first || csn > r.last {
		return record{}, corruptf("commit %d is missing", csn)
	}
	return r, nil
}

func (r record) decode() (bayou.Block, error) {
	b, err := wire.UnpackBlock(r.packed)
	if err != nil {
		return bayou.Block{}, corruptf("commits %d to %d: %w", r.first, r.last, err)
	}
	if b.First != r.first || b.Last() != r.last {
		return bayou.Block{}, corruptf("commits %d to %d are where %d to %d belong", b.First, b.Last(), r.first, r.last)
	}
	return b, nil
}

// Replay yields what is durable after the end of a range, or after zero, given the digest
// there: the ranges, then the blocks after the last of them. An error ends it. Nothing new
// may be appended meanwhile.
func (h *History) Replay(end bayou.CSN, digest bayou.Digest) iter.Seq2[bayou.Block, error] {
	return func(yield func(bayou.Block, error) bool) {
		h.mu.Lock()
		r := replay{kv: h.kv, read: end, last: h.durable.last, digest: make(chan bayou.Digest, 1)}
		h.mu.Unlock()
		r.digest <- digest
		for r.readAhead(); len(r.ahead) > 0; r.readAhead() {
			d := <-r.ahead[0]
			r.ahead = r.ahead[1:]
			if !yield(d.block, asDamage(d.err)) || d.err != nil {
				return
			}
		}
	}
}

// A replay reads in order on its caller's goroutine, and only decodes and hashes on
// others, so a simulated disk sees the same calls on every run.
type replay struct {
	kv         KV
	read, last bayou.CSN
	ahead      []chan decoded
	digest     chan bayou.Digest // of the log up to read, once that is decoded
}

type decoded struct {
	block bayou.Block
	err   error
}

func (r *replay) readAhead() {
	for r.read < r.last && len(r.ahead) < replayAheadMax {
		result := make(chan decoded, 1)
		r.ahead = append(r.ahead, result)
		rec, err := r.next()
		if err != nil {
			result <- decoded{err: err}
			r.read = r.last
			return
		}
		r.read = rec.last
		before, after := r.digest, make(chan bayou.Digest, 1)
		r.digest = after
		go func() {
			b, err := rec.decode()
			after <- b.Digest
			result <- decoded{b.Verify(<-before), err}
		}()
	}
}

func (r *replay) next() (record, error) {
	prefix, first := byte(logPrefix), r.read+1
	if first <= wholeRanges(r.last) {
		prefix = rangePrefix
	}
	rec, err := fetch(r.kv, prefix, first)
	if err == nil && (rec.first != first || rec.last > r.last) {
		return rec, corruptf("commits %d to %d follow %d, of %d", rec.first, rec.last, r.read, r.last)
	}
	return rec, err
}
