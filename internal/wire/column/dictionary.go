package column

import (
	"hash/maphash"
	"math/bits"
	"sort"
	"unsafe"
)

const (
	// termBytes is about what a term costs in memory, apart from its text.
	termBytes = 160
	// Counts are halved after this many uses a term, so that ranks follow a change of habits.
	usesPerTermMax = 128
	// Up to so many terms are searched in the order of their ranks.
	scannedMax = 4
	// With manyTerms, ties are so long that a dictionary notes where each begins, for counts below tiedCountMax.
	manyTerms, tiedCountMax = 128, 512
	// Terms are made in batches, which double up to this size.
	batchMax = 64
)

// A dictionary ranks the keys that have been seen, most used first, and keeps a memo
// about each. Its zero value is empty.
type dictionary[K comparable, M any] struct {
	ranked   []tallied[K, M]
	uses     int32                // since the counts were last halved
	warmedAt int32                // what that was at the last call of warm
	exact    bool                 // each of the first ranks has a symbol of its own, since its likelihood depends on the column
	ahead    *[tiedCountMax]int32 // how many terms have more than each count, if there are manyTerms
	byHash   []hashed[K, M]       // an open table, at most half full; a search makes it when it is too small
	spare    []term[K, M]
	batches  [][]term[K, M]
}

type tallied[K comparable, M any] struct {
	term  *term[K, M]
	count uint32
}

type hashed[K comparable, M any] struct {
	term *term[K, M]
	hash uint64
}

type term[K comparable, M any] struct {
	memo   M
	key    K
	rank   int32
	number uint32   // in a roll, or zero
	text   [32]byte // the bytes of a key that is a short string, which then come into the cache with the rest
}

// hashSeed only places terms in memory, so the two ends needn't agree on it.
var hashSeed = maphash.MakeSeed()

// Plain strings, of which nothing else is remembered.
type (
	names = dictionary[string, struct{}]
	name  = term[string, struct{}]
)

const (
	codeGuess = iota
	codeNew   // its spelling follows
	codeRank  // and up
)

// code codes key as the guess, which is nil or a term of this dictionary, or by its rank, or else by spelling it.
func (d *dictionary[K, M]) code(m *model, col column, key K, guess *term[K, M], spell func(*model, K) K) *term[K, M] {
	code := uint64(codeNew)
	if !m.decoding {
		if guess != nil && guess.key == key {
			code = codeGuess
		} else if t := d.find(key); t != nil {
			if code = codeRank + uint64(t.rank); guess != nil && t.rank > guess.rank {
				code--
			}
		}
	}
	if d.exact {
		code = m.exactly(col, code)
	} else if bucket := m.symbol(col, bucketOf(code)); bucket < bucketsOfOne { // as in number, which is too long to be inlined
		code = uint64(bucket)
	} else {
		code = m.inBucket(bucket, code)
	}
	if guess != nil && code >= codeRank+uint64(guess.rank) {
		code++ // the guess has its own code, and leaves no gap among the ranks
	}
	switch {
	case code == codeGuess && guess != nil:
		return guess
	case code == codeNew:
		outer := m.spelling
		if m.v4 {
			m.spelling = (col % (1 << columnBits)).by(variantMax)
		}
		key, m.spelling = spell(m, key), outer
		return d.add(m, key)
	case code >= codeRank && code-codeRank < uint64(len(d.ranked)):
		return d.use(int(code - codeRank))
	}
	m.require(false, "no such term")
	return new(term[K, M])
}

// find returns a key's term, or nil.
func (d *dictionary[K, M]) find(key K) *term[K, M] {
	if len(d.ranked) > scannedMax {
		if 2*len(d.ranked) > len(d.byHash) {
			d.makeIndex()
		}
		return d.place(key, maphash.Comparable(hashSeed, key)).term
	}
	for _, r := range d.ranked {
		if r.term.key == key {
			return r.term
		}
	}
	return nil
}

// place returns where in byHash a key is, or else belongs.
func (d *dictionary[K, M]) place(key K, hash uint64) *hashed[K, M] {
	for at := hash; ; at++ {
		if p := &d.byHash[at&uint64(len(d.byHash)-1)]; p.term == nil || p.hash == hash && p.term.key == key {
			return p
		}
	}
}

func (d *dictionary[K, M]) add(m *model, key K) *term[K, M] {
	if m.full() {
		return &term[K, M]{key: key, rank: int32(len(d.ranked))}
	}
	m.terms, m.learned = m.terms+1, m.learned+termBytes
	if len(d.spare) == 0 {
		d.spare = make([]term[K, M], min(1+len(d.ranked), batchMax))
		if d.batches = append(d.batches, d.spare); len(d.ranked) == 0 {
			m.dictionaries = append(m.dictionaries, d)
		}
	}
	t := &d.spare[0]
	t.key, t.rank, d.spare = key, int32(len(d.ranked)), d.spare[1:]
	if s, ok := any(&t.key).(*string); ok && len(*s) <= len(t.text) {
		*s = unsafe.String(&t.text[0], copy(t.text[:], *s))
	}
	if d.ranked = append(d.ranked, tallied[K, M]{term: t}); len(d.ranked) == manyTerms {
		d.noteTies()
	}
	if 2*len(d.ranked) <= len(d.byHash) {
		d.index(t)
	}
	return d.use(int(t.rank))
}

func (d *dictionary[K, M]) makeIndex() {
	d.byHash = make([]hashed[K, M], 2<<bits.Len(uint(len(d.ranked))))
	for _, r := range d.ranked {
		d.index(r.term)
	}
}

func (d *dictionary[K, M]) index(t *term[K, M]) {
	hash := maphash.Comparable(hashSeed, t.key)
	*d.place(t.key, hash) = hashed[K, M]{t, hash}
}

// use counts a use of a term, after moving it ahead of the others with its count.
func (d *dictionary[K, M]) use(rank int) *term[K, M] {
	ranked := d.ranked
	t, count, first := ranked[rank].term, ranked[rank].count, rank
	if d.ahead != nil && count < tiedCountMax {
		first = int(d.ahead[count])
		d.ahead[count]++
	} else if d.ahead == nil {
		for first > 0 && ranked[first-1].count == count {
			first--
		}
	} else if rank > 0 && ranked[rank-1].count == count {
		first = sort.Search(rank, func(i int) bool { return ranked[i].count == count })
	}
	other := ranked[first].term
	ranked[rank].term, other.rank = other, int32(rank)
	ranked[first], t.rank = tallied[K, M]{t, count + 1}, int32(first)
	if d.uses++; int(d.uses) > usesPerTermMax*len(ranked) {
		d.halve()
	}
	return t
}

func (d *dictionary[K, M]) halve() {
	for i := range d.ranked {
		d.ranked[i].count /= 2
	}
	if d.uses = 0; d.ahead != nil {
		d.noteTies()
	}
}

func (d *dictionary[K, M]) noteTies() {
	d.ahead = new([tiedCountMax]int32)
	n := len(d.ranked)
	for count := range d.ahead {
		for n > 0 && d.ranked[n-1].count <= uint32(count) {
			n--
		}
		d.ahead[count] = int32(n)
	}
}

// A roll numbers terms from 1, so that a large table can name them without pointers.
type roll[K comparable, M any] []*term[K, M]

func (r *roll[K, M]) number(t *term[K, M]) uint32 {
	if t.number == 0 {
		*r = append(*r, t)
		t.number = uint32(len(*r))
	}
	return t.number
}

func (r roll[K, M]) term(number uint32) *term[K, M] { return r[number-1] }
