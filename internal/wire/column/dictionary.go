package column

import "sort"

const (
	// termBytes is about what a term costs in memory, apart from its text.
	termBytes = 160
	// Counts are halved after this many uses a term, so that ranks follow a change of habits.
	usesPerTermMax = 128
)

// A dictionary ranks the keys that have been seen, most used first, and keeps a memo
// about each. Its zero value is empty.
type dictionary[K comparable, M any] struct {
	byKey   map[K]*term[K, M] // only an encoder has it, unless indexed is set
	indexed bool
	ranked  []*term[K, M]
	counts  []uint32 // by rank
	uses    int      // since the counts were last halved
}

type term[K comparable, M any] struct {
	memo M
	key  K
	rank int
}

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
		} else if t := d.byKey[key]; t != nil {
			if code = codeRank + uint64(t.rank); guess != nil && t.rank > guess.rank {
				code--
			}
		}
	}
	code = m.number(col, code)
	if guess != nil && code >= codeRank+uint64(guess.rank) {
		code++ // the guess has its own code, and leaves no gap among the ranks
	}
	switch {
	case code == codeGuess && guess != nil:
		return guess
	case code == codeNew:
		return d.add(m, spell(m, key))
	case code >= codeRank && code-codeRank < uint64(len(d.ranked)):
		return d.use(int(code - codeRank))
	}
	m.require(false, "no such term")
	return new(term[K, M])
}

func (d *dictionary[K, M]) add(m *model, key K) *term[K, M] {
	t := &term[K, M]{key: key, rank: len(d.ranked)}
	if m.full() {
		return t
	}
	m.learned += termBytes
	if !m.decoding || d.indexed {
		if d.byKey == nil {
			d.byKey = map[K]*term[K, M]{}
		}
		d.byKey[key] = t
	}
	d.ranked, d.counts = append(d.ranked, t), append(d.counts, 0)
	return d.use(t.rank)
}

// use counts a use of a term, after moving it ahead of the others with its count.
func (d *dictionary[K, M]) use(rank int) *term[K, M] {
	t, count := d.ranked[rank], d.counts[rank]
	if rank > 0 && d.counts[rank-1] == count {
		first := sort.Search(rank, func(i int) bool { return d.counts[i] == count })
		other := d.ranked[first]
		d.ranked[first], d.ranked[rank] = t, other
		t.rank, other.rank, rank = first, rank, first
	}
	d.counts[rank]++
	if d.uses++; d.uses > usesPerTermMax*len(d.counts) {
		for i := range d.counts {
			d.counts[i] /= 2
		}
		d.uses = 0
	}
	return t
}
