package ids

import (
	"cmp"
	"math/bits"
	"slices"
)

// A Set is a set of keys, which is small if they are those of a few clients. The zero value is empty.
type Set struct {
	pages []keyPage // in order
	count int
}

type keyPage struct{ number, keys uint32 }

// Len counts the keys.
func (s *Set) Len() int { return s.count }

// Add adds a key.
func (s *Set) Add(k Key) {
	number, bit := uint32(k/PageSize), uint32(1)<<(k%PageSize)
	i := len(s.pages) - 1
	if i < 0 || s.pages[i].number != number {
		var found bool
		if i, found = s.find(number); !found {
			s.pages = slices.Insert(s.pages, i, keyPage{number: number})
		}
	}
	if p := &s.pages[i]; p.keys&bit == 0 {
		p.keys, s.count = p.keys|bit, s.count+1
	}
}

// Clone returns an independent copy.
func (s *Set) Clone() *Set { return &Set{slices.Clone(s.pages), s.count} }

func (s *Set) find(number uint32) (int, bool) {
	return slices.BinarySearchFunc(s.pages, number, func(p keyPage, n uint32) int { return cmp.Compare(p.number, n) })
}

// Has reports whether the set has a key.
func (s *Set) Has(k Key) bool {
	i, found := s.find(uint32(k / PageSize))
	return found && s.pages[i].keys>>(k%PageSize)&1 != 0
}

// All yields the keys in order.
func (s *Set) All(yield func(Key) bool) {
	for _, p := range s.pages {
		for keys := p.keys; keys != 0; keys &= keys - 1 {
			if !yield(Key(p.number)*PageSize + Key(bits.TrailingZeros32(keys))) {
				return
			}
		}
	}
}
