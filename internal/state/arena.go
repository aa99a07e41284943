package state

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// An arena hands out small blocks of memory that the garbage collector need not look at. They are cut from slabs,
// which forks share until one of them writes there. A block that is given back serves the next request that it fits.
type arena struct {
	slabs []*slab
	owned []bool // otherwise a fork may see that slab
	top   address

	free    [blockSizes]address // by size; each free block begins with the address of the next
	stocked [blockSizes / 64]uint64
	spare   address // grains in free blocks
}

// An address counts grains from the start of an arena. No block has the address zero.
type address uint32

const (
	grainBytes    = 4
	slabBytes     = 16 << 10
	slabGrains    = slabBytes / grainBytes
	blockSizes    = 2048
	blockBytesMax = (blockSizes - 1) * grainBytes
)

type slab [slabBytes]byte

func grainsFor(size int) int { return (size + grainBytes - 1) / grainBytes }

func (a *arena) fork() arena {
	clear(a.owned)
	fork := *a
	fork.slabs, fork.owned = slices.Clone(a.slabs), slices.Clone(a.owned)
	return fork
}

// read returns the memory from an address to the end of its slab.
func (a *arena) read(at address) []byte { return a.slabs[at/slabGrains][at%slabGrains*grainBytes:] }

// write is read for memory that is about to change.
func (a *arena) write(at address) []byte {
	if !a.owned[at/slabGrains] {
		a.own(at / slabGrains)
	}
	return a.read(at)
}

func (a *arena) own(n address) {
	a.slabs[n], a.owned[n] = (*slab)(slices.Clone(a.slabs[n][:])), true
}

// take returns a block of at most blockBytesMax, whose contents may be anything.
func (a *arena) take(size int) address {
	grains := grainsFor(size)
	if a.free[grains] != 0 {
		return a.pop(grains)
	}
	// To split a block that barely fits would leave an offcut that nothing does.
	if largest := a.largestIfMuchIsFree(); largest > grains {
		at := a.pop(largest)
		a.giveBack(at+address(grains), (largest-grains)*grainBytes)
		return at
	}
	if left := len(a.slabs)*slabGrains - int(a.top); left < grains {
		a.giveBack(a.top, left*grainBytes)
		a.grow()
	}
	a.top += address(grains)
	return a.top - address(grains)
}

// largestIfMuchIsFree returns the grains in the largest free block, or else zero.
func (a *arena) largestIfMuchIsFree() int {
	for i := len(a.stocked) - 1; i >= 0 && a.spare > a.top/64; i-- {
		if a.stocked[i] != 0 {
			return 64*i + bits.Len64(a.stocked[i]) - 1
		}
	}
	return 0
}

func (a *arena) grow() {
	if len(a.slabs) == 1<<32/slabGrains-1 {
		panic("state: out of addresses") // at 16 GiB, which is some 500 million live bookings
	}
	a.top = max(address(len(a.slabs))*slabGrains, 1)
	a.slabs, a.owned = append(a.slabs, new(slab)), append(a.owned, true)
}

func (a *arena) pop(grains int) address {
	at := a.free[grains]
	a.spare -= address(grains)
	if a.free[grains] = address(binary.LittleEndian.Uint32(a.read(at))); a.free[grains] == 0 {
		a.stocked[grains/64] &^= 1 << (grains % 64)
	}
	return at
}

func (a *arena) giveBack(at address, size int) {
	if grains := grainsFor(size); grains > 0 {
		binary.LittleEndian.PutUint32(a.write(at), uint32(a.free[grains]))
		a.free[grains], a.spare = at, a.spare+address(grains)
		a.stocked[grains/64] |= 1 << (grains % 64)
	}
}

func (t *tape) arena(a *arena) {
	list(t, &a.slabs, func(s **slab) {
		if !t.loading {
			t.data = append(t.data, (*s)[:]...)
		} else if b := t.take(slabBytes); b != nil {
			*s, a.owned = (*slab)(slices.Clone(b)), append(a.owned, true)
		}
	})
	word(t, &a.top)
	word(t, &a.spare)
	for grains := range a.free {
		if word(t, &a.free[grains]); t.loading && a.free[grains] != 0 {
			a.stocked[grains/64] |= 1 << (grains % 64)
		}
	}
}
