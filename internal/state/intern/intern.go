// Package intern gives small numbers to texts, such as the ids of resources and the names of owners.
//
// A text keeps its number, and its bytes never move, so callers may keep both. Numbers depend on the order of
// adding and so differ between replicas. No result, sum or answer may depend on one.
package intern

import (
	"errors"
	"hash/maphash"
	"slices"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/state/tape"
)

// A Table numbers texts from zero, in the order of adding. Unlike a map it has no pointer for each text,
// and a lookup can be begun ahead of time. The zero value is empty.
type Table[N ~uint32] struct {
	index  []entry  // open addressing; a power of two, and at most two thirds full
	texts  []byte   // one after another; they never change
	ends   []uint32 // in texts, by number
	shared bool     // see SetShared
}

type entry struct {
	hash               Hash
	number, start, end uint32
}

// A Hash is never zero, which marks a vacancy.
type Hash uint32

// textSeed is secret, so that nobody can choose texts that collide.
var textSeed = maphash.MakeSeed()

// HashOf returns a hash that means something only within this process.
func HashOf(text string) Hash { return max(Hash(maphash.String(textSeed, text)), 1) }

// ErrShared is the panic of a change to a table that several goroutines are reading.
var ErrShared = errors.New("state: a lane may not change the tables")

// SetShared says whether several goroutines are reading d. Meanwhile adding a text panics with ErrShared.
func (d *Table[N]) SetShared(shared bool) { d.shared = shared }

// Clone returns an independent copy.
func (d *Table[N]) Clone() Table[N] {
	return Table[N]{slices.Clone(d.index), slices.Clip(d.texts), slices.Clone(d.ends), false}
}

// Len counts the texts.
func (d *Table[N]) Len() int { return len(d.ends) }

func (d *Table[N]) start(n N) uint32 {
	if n == 0 {
		return 0
	}
	return d.ends[n-1]
}

// Text returns the text that has a number.
func (d *Table[N]) Text(n N) string { return mem.Frozen(d.texts[d.start(n):d.ends[n]]) }

// place returns where in the index a text is, or would be. There must be an index.
func (d *Table[N]) place(text string, hash Hash) *entry {
	for i := int(hash); ; i++ {
		if e := &d.index[i&(len(d.index)-1)]; e.hash == hash && string(d.texts[e.start:e.end]) == text || e.hash == 0 {
			return e
		}
	}
}

// Find returns the number of a text, if it has one.
func (d *Table[N]) Find(text string) (N, bool) { return d.FindHashed(text, HashOf(text)) }

// FindHashed is Find, given the hash of the text.
func (d *Table[N]) FindHashed(text string, hash Hash) (N, bool) {
	if len(d.index) == 0 {
		return 0, false
	}
	e := d.place(text, hash)
	return N(e.number), e.hash != 0
}

// Intern returns the number of a text, which it copies if it is new.
func (d *Table[N]) Intern(text string) N {
	n, ok := d.FindHashed(text, HashOf(text))
	if ok {
		return n
	} else if d.shared {
		panic(ErrShared)
	}
	n, d.texts = N(d.Len()), append(d.texts, text...)
	from := n
	if d.ends = append(d.ends, uint32(len(d.texts))); 3*d.Len() > 2*len(d.index) {
		d.index, from = make([]entry, max(2*len(d.index), 8)), 0
	}
	for i := from; i <= n; i++ {
		hash := HashOf(d.Text(i))
		*d.place(d.Text(i), hash) = entry{hash, uint32(i), d.start(i), d.ends[i]}
	}
	return n
}

// RemoveLast takes out the text that was added last. No other has had to pass its entry.
func (d *Table[N]) RemoveLast() {
	n := N(d.Len() - 1)
	*d.place(d.Text(n), HashOf(d.Text(n))) = entry{}
	d.texts, d.ends = slices.Clip(d.texts[:d.start(n)]), d.ends[:n]
}

// Transfer passes a table through a tape.
func Transfer[N ~uint32](t *tape.Tape, d *Table[N]) {
	for n := range t.Count(d.Len(), 4) {
		var text string
		if !t.Loading() {
			text = d.Text(N(n))
		}
		if t.Text(&text); t.Loading() && d.Intern(text) != N(n) {
			t.Fail()
		}
	}
	t.Flush()
}

// FetchEntry adds to a batch what a lookup reads first.
func (d *Table[N]) FetchEntry(q *prefetch.Batch, hash Hash) {
	if len(d.index) > 0 {
		prefetch.Start(q, &d.index[int(hash)&(len(d.index)-1)])
	}
}

// Text also returns the number that the text probably has.
func (d *Table[N]) FetchText(q *prefetch.Batch, hash Hash) (N, bool) {
	for i := int(hash); len(d.index) > 0; i++ {
		if e := &d.index[i&(len(d.index)-1)]; e.hash == hash {
			prefetch.Text(q, mem.Frozen(d.texts[e.start:e.end]))
			return N(e.number), true
		} else if e.hash == 0 {
			break
		}
	}
	return 0, false
}
