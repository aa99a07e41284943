package pattern

import (
	"math"
	"slices"
	"sort"
)

const (
	// Counts are halved after this many uses a member, so that ranks follow a change of habits.
	usesPerMemberMax = 128
	// With manyMembers, ties are so long that a ranking notes where each begins, for counts below tiedCountMax.
	manyMembers, tiedCountMax = 128, 512
)

// A ranking has some numbers, the most used first. Its zero value is empty.
type ranking struct {
	members []member
	uses    int32                 // since the counts were last halved
	ahead   *[tiedCountMax]uint16 // how many members have more than each count, if there are manyMembers
	ranks   []uint16              // with manyMembers, an encoder has 1 + the rank of each number
}

type member struct{ number, count uint16 }

// code codes a number by its rank. It reports false for one that is no member, which the caller must then code in another way, and add.
func (r *ranking) code(s *sheet, col column, number uint16) (_ uint16, ok bool) {
	var rank int // counted from 1
	if s.encoding {
		rank = r.find(number)
	}
	if rank = s.count(col, rank, len(r.members)); rank == 0 {
		return number, false
	}
	return r.use(rank - 1), true
}

func (r *ranking) find(number uint16) (rank int) {
	if len(r.members) < manyMembers {
		return 1 + slices.IndexFunc(r.members, func(m member) bool { return m.number == number })
	}
	if r.ranks == nil {
		for rank := range r.members {
			r.noteRank(rank)
		}
	}
	if int(number) < len(r.ranks) {
		rank = int(r.ranks[number])
	}
	return rank
}

func (r *ranking) noteRank(rank int) {
	number := r.members[rank].number
	r.ranks = grown(r.ranks, int(number))
	r.ranks[number] = uint16(rank + 1)
}

func (r *ranking) add(number uint16) {
	require(len(r.members) < math.MaxUint16, "too many members")
	if r.members = append(r.members, member{number: number}); len(r.members) == manyMembers {
		r.noteTies()
	} else if r.ranks != nil {
		r.noteRank(len(r.members) - 1)
	}
	r.use(len(r.members) - 1)
}

// use counts a use of a member, after moving it ahead of the others with its count.
func (r *ranking) use(rank int) uint16 {
	members := r.members
	m, first := members[rank], rank
	if r.ahead == nil {
		for first > 0 && members[first-1].count == m.count {
			first--
		}
	} else if m.count < tiedCountMax {
		first = int(r.ahead[m.count])
		r.ahead[m.count]++
	} else if rank > 0 && members[rank-1].count == m.count {
		first = sort.Search(rank, func(i int) bool { return members[i].count == m.count })
	}
	members[rank] = members[first]
	if members[first] = (member{m.number, m.count + 1}); r.ranks != nil {
		r.ranks[members[rank].number], r.ranks[m.number] = uint16(rank+1), uint16(first+1)
	}
	if r.uses++; int(r.uses) > usesPerMemberMax*len(members) || m.count+1 == math.MaxUint16 {
		r.halve()
	}
	return m.number
}

func (r *ranking) halve() {
	for i := range r.members {
		r.members[i].count /= 2
	}
	if r.uses = 0; r.ahead != nil {
		r.noteTies()
	}
}

func (r *ranking) noteTies() {
	r.ahead = new([tiedCountMax]uint16)
	n := len(r.members)
	for count := range r.ahead {
		for n > 0 && int(r.members[n-1].count) <= count {
			n--
		}
		r.ahead[count] = uint16(n)
	}
}

// toFront moves an element to the front of a list.
func toFront[T any](list []T, i int) {
	if i > 0 {
		moved := list[i]
		copy(list[1:], list[:i])
		list[0] = moved
	}
}
