package state

import (
	"hash/maphash"
	"slices"

	"emberline/internal/mem"
	"emberline/internal/state/tape"
)

// A dictionary numbers texts from zero, in the order of adding. Unlike a map it has no pointer for each text,
// and a lookup can be begun ahead of time; see prefetch.go. The zero value is empty.
type dictionary[N ~uint32] struct {
	index  []dictionaryEntry // open addressing; a power of two, and at most two thirds full
	texts  []byte            // one after another; they never change
	ends   []uint32          // in texts, by number
	shared bool              // see names
}

type dictionaryEntry struct {
	hash               textHash
	number, start, end uint32
}

// A textHash is never zero, which marks a vacancy.
type textHash uint32

// textSeed is secret, so that nobody can choose texts that collide.
var textSeed = maphash.MakeSeed()

func hashText(text string) textHash { return max(textHash(maphash.String(textSeed, text)), 1) }

func (d *dictionary[N]) clone() dictionary[N] {
	return dictionary[N]{slices.Clone(d.index), slices.Clip(d.texts), slices.Clone(d.ends), false}
}

func (d *dictionary[N]) len() int { return len(d.ends) }

func (d *dictionary[N]) start(n N) uint32 {
	if n == 0 {
		return 0
	}
	return d.ends[n-1]
}

func (d *dictionary[N]) text(n N) string { return mem.Frozen(d.texts[d.start(n):d.ends[n]]) }

// entry returns where in the index a text is, or would be. There must be an index.
func (d *dictionary[N]) entry(text string, hash textHash) *dictionaryEntry {
	for i := int(hash); ; i++ {
		if e := &d.index[i&(len(d.index)-1)]; e.hash == hash && string(d.texts[e.start:e.end]) == text || e.hash == 0 {
			return e
		}
	}
}

func (d *dictionary[N]) find(text string) (N, bool) { return d.findHashed(text, hashText(text)) }

func (d *dictionary[N]) findHashed(text string, hash textHash) (N, bool) {
	if len(d.index) == 0 {
		return 0, false
	}
	e := d.entry(text, hash)
	return N(e.number), e.hash != 0
}

// intern returns the number of a text, which it copies if it is new.
func (d *dictionary[N]) intern(text string) N { return d.internHashed(text, hashText(text)) }

func (d *dictionary[N]) internHashed(text string, hash textHash) N {
	n, ok := d.findHashed(text, hash)
	if ok {
		return n
	} else if d.shared {
		panic(errShared)
	}
	n, d.texts = N(d.len()), append(d.texts, text...)
	from := n
	if d.ends = append(d.ends, uint32(len(d.texts))); 3*d.len() > 2*len(d.index) {
		d.index, from = make([]dictionaryEntry, max(2*len(d.index), 8)), 0
	}
	for i := from; i <= n; i++ {
		hash := hashText(d.text(i))
		*d.entry(d.text(i), hash) = dictionaryEntry{hash, uint32(i), d.start(i), d.ends[i]}
	}
	return n
}

// removeLast takes out the text that was added last. No other has had to pass its entry.
func (d *dictionary[N]) removeLast() {
	n := N(d.len() - 1)
	*d.entry(d.text(n), hashText(d.text(n))) = dictionaryEntry{}
	d.texts, d.ends = slices.Clip(d.texts[:d.start(n)]), d.ends[:n]
}

func texts[N ~uint32](t *tape.Tape, d *dictionary[N]) {
	for n := range t.Count(d.len(), 4) {
		var text string
		if !t.Loading() {
			text = d.text(N(n))
		}
		if t.Text(&text); t.Loading() && d.intern(text) != N(n) {
			t.Fail()
		}
	}
	t.Flush()
}
