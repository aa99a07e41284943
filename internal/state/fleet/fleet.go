// Package fleet holds the resources, and finds them by id, by any spelling of an id, and by kind and position.
// It knows nothing of bookings.
//
// Invariants:
//
//  1. A Member never changes once it has been put. To change a resource, put a changed copy. So forks share their members.
//  2. A resource never leaves the fleet, except by undo, and so it keeps its Number.
//  3. Places has one order for one set of resources, however they were put, moved and undone. So a search yields the same at every replica.
package fleet

import (
	"maps"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/mem"
	"emberline/internal/mem/prefetch"
	"emberline/internal/state/intern"
)

// A Number counts resources in the order of their first put.
type Number uint32

// A Fleet holds the resources. One never leaves it, except by undo.
type Fleet struct {
	members []*Member
	kinds   map[string]Places // of the resources in service, by the fold.Key of their kind

	// Most resources move many times between two searches of a replica that is catching up. These are where kinds still has them.
	left    []Place
	hasLeft []uint32 // by number, 1 + its index in left

	numbers   intern.Table[Number]
	spellings map[string][]Number // by the fold.Key of their ids; see spelling.go
	byID      []Number
	idHashes  []uint64 // by number
	ownsIDs   bool     // otherwise another fleet may see numbers, spellings, byID and idHashes
}

// New returns an empty fleet.
func New() *Fleet {
	return &Fleet{spellings: map[string][]Number{}, kinds: map[string]Places{}}
}

// Len counts the resources.
func (f *Fleet) Len() int { return len(f.members) }

// Member returns a resource by its number.
func (f *Fleet) Member(n Number) *Member { return f.members[n] }

// Members returns all of them, by number. The caller must not change the list.
func (f *Fleet) Members() []*Member { return f.members }

// ByID returns their numbers in the order of their ids. The caller must not change the list.
func (f *Fleet) ByID() []Number { return f.byID }

// Find returns the number of the resource with exactly this id.
func (f *Fleet) Find(id string) (Number, bool) { return f.numbers.Find(id) }

// ID is the inverse of Find.
func (f *Fleet) ID(n Number) string { return f.numbers.Text(n) }

// HasKind reports whether any resource of a kind is in service. It takes the fold.Key.
func (f *Fleet) HasKind(kind string) bool { return len(f.kinds[kind]) > 0 }

// Places returns where those are. The list is good until the fleet changes.
func (f *Fleet) Places(kind string) Places {
	f.FollowMoves()
	return f.kinds[kind]
}

// FetchEntry adds to a batch what Find reads first, given the intern.HashOf an id.
func (f *Fleet) FetchEntry(q *prefetch.Batch, hash intern.Hash) { f.numbers.FetchEntry(q, hash) }

// FetchID adds what it reads next, and returns the number that the id probably has.
func (f *Fleet) FetchID(q *prefetch.Batch, hash intern.Hash) (Number, bool) {
	return f.numbers.FetchText(q, hash)
}

// FetchHash adds what HashSlots reads of a resource.
func (f *Fleet) FetchHash(q *prefetch.Batch, n Number) { prefetch.Start(q, &f.idHashes[n]) }

// Fork returns an independent copy.
func (f *Fleet) Fork() *Fleet {
	fork := &Fleet{}
	fork.Copy(f)
	f.ownsIDs = false
	return fork
}

// Copy makes f a copy of from, in the memory that f has. The copy is good only until from
// gains a resource, unless from gives up its ids too.
func (f *Fleet) Copy(from *Fleet) {
	from.FollowMoves()
	kinds := make(map[string]Places, len(from.kinds))
	for kind, p := range from.kinds {
		kinds[kind] = append(f.kinds[kind][:0], p...)
	}
	*f = Fleet{members: append(f.members[:0], from.members...), kinds: kinds, left: f.left[:0], hasLeft: f.hasLeft[:0], numbers: from.numbers, spellings: from.spellings, byID: from.byID, idHashes: from.idHashes}
}

// Number is Find for a resource that is known to be in the fleet.
func (f *Fleet) Number(id string) Number {
	n, _ := f.numbers.Find(id)
	return n
}

// Rank returns where id is, or would be, in ByID.
func (f *Fleet) Rank(id string) (int, bool) {
	return slices.BinarySearchFunc(f.byID, id, func(n Number, id string) int {
		return strings.Compare(f.members[n].ID, id)
	})
}

// Put adds a resource and returns nil, or replaces one and returns what it was.
func (f *Fleet) Put(m *Member) (old *Member) {
	n := m.Likely
	if int(n) >= len(f.members) || f.members[n].ID != m.ID {
		var ok bool
		if n, ok = f.numbers.Find(m.ID); !ok {
			f.add(m)
			return nil
		}
	}
	if old = f.members[n]; old.InService && m.InService && old.KindKey == m.KindKey {
		if mem.Extend(&f.hasLeft, len(f.members)); f.hasLeft[n] == 0 {
			f.left = append(f.left, old.Place(n))
			f.hasLeft[n] = uint32(len(f.left))
		}
		f.members[n] = m
		return old
	}
	f.unlist(n)
	f.members[n] = m
	f.list(n)
	return old
}

// FollowMoves brings Places up to date. Until the next change, searches then only read the fleet.
func (f *Fleet) FollowMoves() {
	for len(f.left) > 0 {
		f.followMove(f.left[len(f.left)-1].Resource)
	}
}

func (f *Fleet) followMove(n Number) {
	if int(n) >= len(f.hasLeft) || f.hasLeft[n] == 0 {
		return
	}
	m, i, last := f.members[n], f.hasLeft[n]-1, f.left[len(f.left)-1]
	f.kinds[m.KindKey].move(f.left[i], m.Place(n))
	f.left[i], f.hasLeft[last.Resource] = last, i+1
	f.left, f.hasLeft[n] = f.left[:len(f.left)-1], 0
}

// OwnIDs makes a Copy stay good whatever becomes of its source.
func (f *Fleet) OwnIDs() {
	if !f.ownsIDs {
		f.numbers, f.spellings, f.byID, f.ownsIDs = f.numbers.Clone(), maps.Clone(f.spellings), slices.Clone(f.byID), true
		f.idHashes = slices.Clone(f.idHashes)
	}
}

func (f *Fleet) add(m *Member) {
	f.OwnIDs()
	n := Number(len(f.members))
	rank, _ := f.Rank(m.ID)
	f.byID = slices.Insert(f.byID, rank, n)
	f.members, f.idHashes = append(f.members, m), append(f.idHashes[:n], xxhash.Sum64String(m.ID))
	f.numbers.Intern(m.ID)
	f.addSpelling(n)
	f.list(n)
}

// RemoveLast undoes a Put that has added a resource.
func (f *Fleet) RemoveLast() {
	n := Number(len(f.members) - 1)
	f.unlist(n)
	rank, _ := f.Rank(f.members[n].ID)
	f.byID = slices.Delete(f.byID, rank, rank+1)
	f.numbers.RemoveLast()
	f.removeSpelling(n)
	f.members = f.members[:n]
}

func (f *Fleet) list(n Number) {
	if m := f.members[n]; m.InService {
		f.kinds[m.KindKey] = f.kinds[m.KindKey].with(m.Place(n))
	}
}

func (f *Fleet) unlist(n Number) {
	f.followMove(n)
	m := f.members[n]
	if !m.InService {
		return
	}
	if rest := f.kinds[m.KindKey].without(m.Place(n)); len(rest) > 0 {
		f.kinds[m.KindKey] = rest
	} else {
		delete(f.kinds, m.KindKey)
	}
}

// HashSlots adds up the XXH64 of three words for each slot. To call the library for so few would take twice as long.
func (f *Fleet) HashSlots(idHash uint64, grants []Slot) (sum uint64) {
	const prime1, prime2, prime3, prime4, prime5 = 11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579, 2870177450012600261
	take := func(h, word uint64) uint64 {
		return bits.RotateLeft64(h^bits.RotateLeft64(word*prime2, 31)*prime1, 27)*prime1 + prime4
	}
	for _, g := range grants {
		h := take(take(take(prime5+24, idHash), f.idHashes[g.Resource]), uint64(g.Start)<<32|uint64(g.End))
		h = (h ^ h>>33) * prime2
		h = (h ^ h>>29) * prime3
		sum += h ^ h>>32
	}
	return sum
}
