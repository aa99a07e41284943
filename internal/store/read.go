package store

import (
	"cmp"
	"fmt"
	"iter"

	"emberline/internal/bayou"
	"emberline/internal/schema/numbered"
	"emberline/internal/wire"
)

const replayAheadMax = 16 // segments being decoded while the caller applies one

// Read returns a block that holds csn, whether or not it is durable yet. That is its whole
// segment, unless the commit is recent.
func (h *History) Read(csn bayou.CSN) (bayou.Block, error) {
	u, err := h.locate(csn)
	if err != nil {
		return bayou.Block{}, err
	}
	if u.block != nil {
		return *u.block, nil
	}
	b, err := u.decode(wire.UnpackNumbered)
	if err != nil {
		return bayou.Block{}, asDamage(err)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.cache.add(newUnit(b))
	return b, nil
}

// ReadPacked returns the block that Read would, with only its Packed and its Dictionary, and its last CSN.
func (h *History) ReadPacked(csn bayou.CSN) (packed bayou.Block, last bayou.CSN, err error) {
	u, err := h.locate(csn)
	if err != nil {
		return packed, 0, err
	}
	return bayou.Block{Packed: u.packed(), Dictionary: u.dictionary}, u.last, nil
}

// locate finds the unit that holds csn, in memory or else on disk.
func (h *History) locate(csn bayou.CSN) (*unit, error) {
	u, prefix, err := h.lookUp(csn)
	if u != nil || err != nil {
		return u, err
	}
	r, err := fetch(h.kv, prefix, csn)
	if err == nil {
		u, err = h.unitOf(r)
	}
	return u, asDamage(err)
}

func (h *History) unitOf(r record) (*unit, error) {
	b, err := h.withDictionary(r)
	if err == nil && wire.DictionaryNeeded(b.Packed) > len(b.Dictionary.Definitions()) {
		err = corruptf("the dictionary of commits %d to %d is cut short", r.first, r.last)
	}
	return &unit{first: r.first, last: r.last, packed: func() []byte { return b.Packed }, dictionary: b.Dictionary}, err
}

// lookUp returns a copy of the unit that holds csn if that is in memory, or else its prefix.
func (h *History) lookUp(csn bayou.CSN) (u *unit, prefix byte, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if csn == 0 || csn > h.now.last {
		return nil, 0, fmt.Errorf("commit %d is not in the history, which ends at %d", csn, h.now.last)
	}
	if csn <= h.bases.floor.Commit {
		return nil, 0, ErrArchived
	}
	if u = cmp.Or(h.blocks.find(csn), h.segments.find(csn)); u == nil || u.block == nil {
		u = cmp.Or(h.cache.find(csn), u)
	}
	if u != nil {
		u = new(*u)
	}
	return u, h.durable.prefixOf(csn), nil
}

func (e *extent) prefixOf(csn bayou.CSN) byte {
	if csn <= e.segmented {
		return segmentPrefix
	}
	return blockPrefix
}

// A record is what is stored under one key about consecutive commits.
type record struct {
	first, last bayou.CSN
	packed      []byte
}

// recordKey puts the last CSN first, so that a seek from any CSN in a record finds it.
func recordKey(prefix byte, first, last bayou.CSN) string {
	return key(prefix, uint64(last), uint64(first))
}

// seekRecord returns the first record with the prefix that ends at or after csn, or the zero record.
func seekRecord(kv KV, prefix byte, csn bayou.CSN) (record, error) {
	p, err := seek(kv, key(prefix, uint64(csn)), key(prefix+1))
	if err != nil || p.Key == "" {
		return record{}, err
	}
	return recordIn(p)
}

func recordIn(p Pair) (r record, err error) {
	r.packed = p.Value
	err = readNumbers([]byte(p.Key[1:]), (*uint64)(&r.last), (*uint64)(&r.first))
	return r, err
}

func (r record) holds(csn bayou.CSN) bool { return r.first <= csn && csn <= r.last }

// fetch returns the record with the prefix that holds csn, which must exist.
func fetch(kv KV, prefix byte, csn bayou.CSN) (record, error) {
	r, err := seekRecord(kv, prefix, csn)
	if err == nil && !r.holds(csn) {
		return record{}, corruptf("commit %d is missing", csn)
	}
	return r, err
}

func (u *unit) decode(unpackNumbers func([]byte, *numbered.Dictionary) (bayou.Block, error)) (b bayou.Block, err error) {
	if u.dictionary != nil {
		b, err = unpackNumbers(u.packed(), u.dictionary)
	} else {
		b, err = wire.UnpackBlock(u.packed())
	}
	if err != nil {
		return bayou.Block{}, corruptf("commits %d to %d: %w", u.first, u.last, err)
	}
	if b.First != u.first || b.Last() != u.last {
		return bayou.Block{}, corruptf("commits %d to %d are where %d to %d belong", b.First, b.Last(), u.first, u.last)
	}
	return b, nil
}

// Replay yields what is durable after the end of a segment, or after zero, given the digest
// there: the segments, then the blocks after the last of them. An error ends it. Nothing new
// may be appended meanwhile.
func (h *History) Replay(end bayou.CSN, digest bayou.Digest) iter.Seq2[bayou.Block, error] {
	return func(yield func(bayou.Block, error) bool) {
		h.mu.Lock()
		r := replay{h: h, read: end, floor: h.bases.floor.Commit, extent: h.durable, digest: make(chan bayou.Digest, 1)}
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
	h *History
	extent
	read, floor bayou.CSN
	ahead       []chan decoded
	digest      chan bayou.Digest // of the log up to read, once that is decoded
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
			b, err := rec.decode(wire.LendNumbered)
			after <- b.Digest
			result <- decoded{b.Verify(<-before), err}
		}()
	}
}

func (r *replay) next() (*unit, error) {
	first := r.read + 1
	rec, err := fetch(r.h.kv, r.prefixOf(first), first)
	if err != nil {
		return nil, err
	}
	// A dishonest relay may have joined blocks across the floor.
	if rec.first != first && r.read != r.floor || rec.last > r.last {
		return nil, corruptf("commits %d to %d follow %d, of %d", rec.first, rec.last, r.read, r.last)
	}
	return r.h.unitOf(rec)
}
