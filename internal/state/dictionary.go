package state

import (
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"
)

// A dictionary numbers texts from zero, in the order of adding. Every write looks up several, so it is kept
// small enough for the cache, where a map would follow a pointer to each text. The zero value is empty.
type dictionary[N ~uint32] struct {
	index   []uint32 // places in entries, by open addressing; a power of two, and at most half full
	entries []byte   // for each text its number, its length and its bytes, which never change
	places  []uint32 // by number: where its bytes begin
}

// dictionarySeed is secret, so that nobody can choose texts that collide.
var dictionarySeed = maphash.MakeSeed()

func (d *dictionary[N]) clone() dictionary[N] {
	return dictionary[N]{slices.Clone(d.index), slices.Clip(d.entries), slices.Clone(d.places)}
}

func (d *dictionary[N]) len() int { return len(d.places) }

func (d *dictionary[N]) text(n N) string { return textAt(d.entries, d.places[n]) }

func textAt(entries []byte, place uint32) string {
	return frozen(entries[place : place+binary.LittleEndian.Uint32(entries[place-4:place])])
}

// frozen returns bytes as a string, without a copy. They must not change while that is in use.
func frozen(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// slot returns where in the index a text is, or would be. There must be an index.
func (d *dictionary[N]) slot(text string) *uint32 {
	for i := maphash.String(dictionarySeed, text); ; i++ {
		if slot := &d.index[i&uint64(len(d.index)-1)]; *slot == 0 || textAt(d.entries, *slot) == text {
			return slot
		}
	}
}

func (d *dictionary[N]) find(text string) (N, bool) {
	if len(d.index) > 0 {
		if place := *d.slot(text); place != 0 {
			return N(binary.LittleEndian.Uint32(d.entries[place-8:])), true
		}
	}
	return 0, false
}

// intern returns the number of a text, which it copies if it is new.
func (d *dictionary[N]) intern(text string) N {
	n, ok := d.find(text)
	if ok {
		return n
	}
	n = N(d.len())
	d.entries = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(d.entries, uint32(n)), uint32(len(text)))
	d.places, d.entries = append(d.places, uint32(len(d.entries))), append(d.entries, text...)
	unindexed := d.places[n:]
	if 2*d.len() > len(d.index) {
		d.index, unindexed = make([]uint32, 2<<bits.Len(uint(d.len()))), d.places
	}
	for _, place := range unindexed {
		*d.slot(textAt(d.entries, place)) = place
	}
	return n
}

// removeLast takes out the text that was added last. No other has had to pass its slot.
func (d *dictionary[N]) removeLast() {
	*d.slot(d.text(N(d.len() - 1))) = 0
	d.places = d.places[:d.len()-1]
}

func texts[N ~uint32](t *tape, d *dictionary[N]) {
	for n := range t.count(d.len(), 4) {
		var text string
		if !t.loading {
			text = d.text(N(n))
		}
		if t.text(&text); t.loading && d.intern(text) != N(n) {
			t.fail()
		}
	}
	t.spill()
}
