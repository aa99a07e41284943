package commit

import (
	"fmt"
	"hash/fnv"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A roster names the voters and their Raft ids.
type roster struct {
	self   uint64
	ids    []uint64 // sorted
	others []uint64 // sorted
	names  map[uint64]string
}

// idOf derives a Raft id from a name, avoiding those that the library reserves: zero and
// the two highest.
func idOf(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()>>1 + 1
}

func idsOf(names []string) []uint64 {
	ids := make([]uint64, len(names))
	for i, name := range names {
		ids[i] = idOf(name)
	}
	slices.Sort(ids)
	return ids
}

func newRoster(self string, voters []string) (roster, error) {
	if !slices.Contains(voters, self) {
		return roster{}, fmt.Errorf("%q is not among the voters %q", self, voters)
	}
	r := roster{self: idOf(self), ids: idsOf(voters), names: make(map[uint64]string)}
	for _, name := range voters {
		id := idOf(name)
		if twin, taken := r.names[id]; taken {
			return roster{}, fmt.Errorf("the voters %q and %q can't be told apart; give each its own name", twin, name)
		}
		r.names[id] = name
	}
	r.others = slices.DeleteFunc(slices.Clone(r.ids), func(id uint64) bool { return id == r.self })
	return r, nil
}

// other returns the id of a voter other than this one.
func (r roster) other(name string) (id uint64, ok bool) {
	id = idOf(name)
	known, ok := r.names[id]
	return id, ok && known == name && id != r.self
}

func (r roster) majority() int { return len(r.ids)/2 + 1 }

// rankAfter counts the voters between leader and this one, going round in order of id.
func (r roster) rankAfter(leader uint64) int {
	n := len(r.ids)
	return (slices.Index(r.ids, r.self) - slices.Index(r.ids, leader) - 1 + n) % n
}

func (r roster) confState() *pb.ConfState { return &pb.ConfState{Voters: r.ids} }
