package ledger

import (
	"slices"
	"unsafe"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/state/tape"
)

// An arena hands out small blocks of memory that the garbage collector need not look at. They are cut from slabs,
// which forks share until one of them writes there. A block that is given back serves the next request of its size.
//
// Sizes go out of use, as when old pages shrink. Once much is free, the arena retires its slabs, and its user moves the blocks to new ones.
type arena struct {
	slabs  []*slab // nil where one has been let go
	states []slabState
	inUse  int

	top  address // of the newest slab
	left int     // grains above that

	free  [blockSizes]address // by size; each free block begins with the address of the next
	spare int                 // grains in those
}

type slabState struct {
	owned   bool // otherwise a fork may see it
	retired bool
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

func grainsFor(size int) int { return int(uint(size+grainBytes-1) / grainBytes) }

func (a *arena) fork() arena {
	for n := range a.states {
		a.states[n].owned = false
	}
	fork := *a
	fork.slabs, fork.states = slices.Clone(a.slabs), slices.Clone(a.states)
	return fork
}

// pointer doesn't touch the slab, as the check for nil in a slice of it would.
func (a *arena) pointer(at address) unsafe.Pointer {
	return unsafe.Add(unsafe.Pointer(a.slabs[at/slabGrains]), at%slabGrains*grainBytes)
}

// read returns the memory from an address to the end of its slab.
func (a *arena) read(at address) []byte {
	return unsafe.Slice((*byte)(a.pointer(at)), slabBytes-at%slabGrains*grainBytes)
}

// write is read for memory that is about to change.
func (a *arena) write(at address) []byte {
	return unsafe.Slice((*byte)(a.writable(at)), slabBytes-at%slabGrains*grainBytes)
}

// writable is the same for pointer.
func (a *arena) writable(at address) unsafe.Pointer {
	if !a.states[at/slabGrains].owned {
		a.own(at / slabGrains)
	}
	return a.pointer(at)
}

//go:noinline
func (a *arena) own(n address) {
	a.slabs[n], a.states[n].owned = (*slab)(slices.Clone(a.slabs[n][:])), true
}

// take returns a block of at most blockBytesMax, whose contents may be anything.
func (a *arena) take(size int) address {
	grains := grainsFor(size)
	if at := a.free[grains]; at != 0 {
		a.free[grains], a.spare = address(little.Uint32((*[4]byte)(a.pointer(at))[:])), a.spare-grains
		if next := a.free[grains]; next != 0 {
			prefetch.Addresses([]uintptr{uintptr(a.pointer(next))})
		}
		return at
	}
	if a.left < grains {
		a.giveBack(a.top, a.left*grainBytes)
		a.grow()
	}
	a.top, a.left = a.top+address(grains), a.left-grains
	return a.top - address(grains)
}

// grow adds a slab in the next vacant place.
func (a *arena) grow() {
	n := int(a.top / slabGrains)
	for n < len(a.slabs) && a.slabs[n] != nil {
		n++
	}
	if n == 1<<31/slabGrains-1 {
		panic("state: out of addresses") // at 8 GiB, which is some 250 million live bookings
	}
	mem.Extend(&a.slabs, n+1)
	mem.Extend(&a.states, n+1)
	a.slabs[n], a.states[n], a.inUse, a.top = new(slab), slabState{owned: true}, a.inUse+1, max(address(n)*slabGrains, 1)
	a.left = slabGrains - int(a.top%slabGrains)
}

func (a *arena) giveBack(at address, size int) {
	if grains := grainsFor(size); grains > 0 && !a.states[at/slabGrains].retired {
		little.PutUint32((*[4]byte)(a.writable(at))[:], uint32(a.free[grains]))
		a.free[grains], a.spare = at, a.spare+grains
	}
}

// retireIfSparse reports whether it has retired all slabs. The caller then moves every block, and ends with dropRetired.
func (a *arena) retireIfSparse() bool {
	const slabsMin = 8
	if a.spare/slabGrains < max(slabsMin, a.inUse/12) {
		return false
	}
	for n := range a.states {
		a.states[n].retired = true
	}
	a.top, a.left, a.inUse, a.free, a.spare = 0, 0, 0, [blockSizes]address{}, 0
	return true
}

// move returns the address that a block has from now on.
func (a *arena) move(at address, size int) address {
	if !a.states[at/slabGrains].retired {
		return at
	}
	to := a.take(size)
	copy(a.write(to), a.read(at)[:size])
	return to
}

func (a *arena) dropRetired() {
	for n, s := range a.states {
		if s.retired {
			a.slabs[n] = nil
		}
	}
}

func transferArena(t *tape.Tape, a *arena) {
	tape.List(t, &a.slabs, func(s **slab) {
		var contents []byte
		if *s != nil {
			contents = (*s)[:]
		}
		if t.Bytes(&contents); t.Loading() && len(contents) == slabBytes {
			*s = (*slab)(contents)
		}
	})
	tape.List(t, &a.states, func(s *slabState) { t.Flag(&s.retired) })
	tape.Word(t, &a.top)
	for _, n := range [...]*int{&a.inUse, &a.left, &a.spare} {
		tape.Word(t, n)
	}
	for grains := range a.free {
		tape.Word(t, &a.free[grains])
	}
	for n := 0; n < len(a.states) && t.Loading(); n++ {
		a.states[n].owned = true
	}
}
