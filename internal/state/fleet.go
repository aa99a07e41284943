package state

import (
	"maps"
	"slices"
	"strings"

	"emberline/internal/fold"
	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/intern"

	"github.com/cespare/xxhash/v2"
)

// FleetMax is the most resources in a fleet. A put of one more is rejected.
const FleetMax = 1 << (32 - flagBits - choiceBits)

// A resourceNumber counts resources in the order of their first put.
type resourceNumber uint32

// A member is one version of a resource. It never changes, so fleets can share it.
type member struct {
	schema.Resource
	sum       uint64 // its part of the state's
	kindKey   string
	vector    geo.Vector
	tags      tagList
	likely    resourceNumber // spares fleet.put a lookup if it is right
	tentative bool           // put by a tentative write
	putBy     string         // the id of that put, if it is an overlay's
	outage    outage         // while it is out of service
	windows   []*ServiceWindow
	holds     []holdRef
	described *Entered // by the write that has set its attributes, if that is an overlay's
}

var noMember member

// A fleet holds the resources. One never leaves it, except by undo.
type fleet struct {
	members []*member
	kinds   map[string]places // of the resources in service, by the fold.Key of their kind

	// Most resources move many times between two searches of a replica that is catching up. These are where kinds still has them.
	left    []place
	hasLeft []uint32 // by number, 1 + its index in left

	numbers   intern.Table[resourceNumber]
	spellings map[string][]resourceNumber // by the fold.Key of their ids; see spelling.go
	byID      []resourceNumber
	idHashes  []uint64 // by number
	ownsIDs   bool     // otherwise another fleet may see numbers, spellings, byID and idHashes
}

func newFleet() *fleet {
	return &fleet{spellings: map[string][]resourceNumber{}, kinds: map[string]places{}}
}

func (f *fleet) fork() *fleet {
	fork := &fleet{}
	fork.copy(f)
	f.ownsIDs = false
	return fork
}

// copy makes f a copy of from, in the memory that f has. The copy is good only until from
// gains a resource, unless from gives up its ids too.
func (f *fleet) copy(from *fleet) {
	from.followMoves()
	kinds := make(map[string]places, len(from.kinds))
	for kind, p := range from.kinds {
		kinds[kind] = append(f.kinds[kind][:0], p...)
	}
	*f = fleet{members: append(f.members[:0], from.members...), kinds: kinds, left: f.left[:0], hasLeft: f.hasLeft[:0], numbers: from.numbers, spellings: from.spellings, byID: from.byID, idHashes: from.idHashes}
}

// newMember copies r out of the buffer that it was decoded from. It shares what it can
// with the member that it will replace, since most puts only move a resource.
func newMember(r *schema.Resource, old *member, lists *tagListTable) *member {
	m := &member{Resource: old.Resource, kindKey: old.kindKey, vector: r.At.Vector(), tags: old.tags, windows: old.windows, holds: old.holds, described: old.described}
	if len(r.Tags) == 0 || !slices.Equal(r.Tags, old.Tags) {
		m.tags = lists.intern(r.Tags)
	}
	m.At, m.Tags, m.InService = r.At, lists.lists[m.tags], r.InService
	if !m.InService {
		m.outage = old.outage
	}
	if m.ID != r.ID {
		m.ID = strings.Clone(r.ID)
	}
	if m.Kind != r.Kind {
		m.Kind = strings.Clone(r.Kind)
		m.kindKey = fold.Key(m.Kind)
	}
	m.sum = xxhash.Sum64(schema.AppendResource(make([]byte, 0, 256), r))
	return m
}

func (m *member) place(n resourceNumber) place { return place{m.vector, n, m.tags} }

// number needs a resource that is in the fleet.
func (f *fleet) number(id string) resourceNumber {
	n, _ := f.numbers.Find(id)
	return n
}

// rank returns where id is, or would be, in byID.
func (f *fleet) rank(id string) (int, bool) {
	return slices.BinarySearchFunc(f.byID, id, func(n resourceNumber, id string) int {
		return strings.Compare(f.members[n].ID, id)
	})
}

// put adds a resource and returns nil, or replaces one and returns what it was.
func (f *fleet) put(m *member) (old *member) {
	n := m.likely
	if int(n) >= len(f.members) || f.members[n].ID != m.ID {
		var ok bool
		if n, ok = f.numbers.Find(m.ID); !ok {
			f.add(m)
			return nil
		}
	}
	if old = f.members[n]; old.InService && m.InService && old.kindKey == m.kindKey {
		if mem.Extend(&f.hasLeft, len(f.members)); f.hasLeft[n] == 0 {
			f.left = append(f.left, old.place(n))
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

// followMoves comes before kinds is searched.
func (f *fleet) followMoves() {
	for len(f.left) > 0 {
		f.followMove(f.left[len(f.left)-1].resource)
	}
}

func (f *fleet) followMove(n resourceNumber) {
	if int(n) >= len(f.hasLeft) || f.hasLeft[n] == 0 {
		return
	}
	m, i, last := f.members[n], f.hasLeft[n]-1, f.left[len(f.left)-1]
	f.kinds[m.kindKey].move(f.left[i], m.place(n))
	f.left[i], f.hasLeft[last.resource] = last, i+1
	f.left, f.hasLeft[n] = f.left[:len(f.left)-1], 0
}

func (f *fleet) ownIDs() {
	if !f.ownsIDs {
		f.numbers, f.spellings, f.byID, f.ownsIDs = f.numbers.Clone(), maps.Clone(f.spellings), slices.Clone(f.byID), true
		f.idHashes = slices.Clone(f.idHashes)
	}
}

func (f *fleet) add(m *member) {
	f.ownIDs()
	n := resourceNumber(len(f.members))
	rank, _ := f.rank(m.ID)
	f.byID = slices.Insert(f.byID, rank, n)
	f.members, f.idHashes = append(f.members, m), append(f.idHashes[:n], xxhash.Sum64String(m.ID))
	f.numbers.Intern(m.ID)
	f.addSpelling(n)
	f.list(n)
}

// removeLast undoes add.
func (f *fleet) removeLast() {
	n := resourceNumber(len(f.members) - 1)
	f.unlist(n)
	rank, _ := f.rank(f.members[n].ID)
	f.byID = slices.Delete(f.byID, rank, rank+1)
	f.numbers.RemoveLast()
	f.removeSpelling(n)
	f.members = f.members[:n]
}

func (f *fleet) list(n resourceNumber) {
	if m := f.members[n]; m.InService {
		f.kinds[m.kindKey] = f.kinds[m.kindKey].with(m.place(n))
	}
}

func (f *fleet) unlist(n resourceNumber) {
	f.followMove(n)
	m := f.members[n]
	if !m.InService {
		return
	}
	if rest := f.kinds[m.kindKey].without(m.place(n)); len(rest) > 0 {
		f.kinds[m.kindKey] = rest
	} else {
		delete(f.kinds, m.kindKey)
	}
}

// A tagList stands for one list of tags, in one order. A fleet has far fewer of them than
// resources, so a search can judge all the resources with the same tags at once. Its number
// means something only to the Reader that gave it.
type tagList uint32

// A tagListTable gives numbers to lists of tags, for good.
type tagListTable struct {
	lists   [][]string
	keys    [][]string         // the fold.Key of each tag
	numbers map[string]tagList // by row
}

func newTagListTable() *tagListTable { return &tagListTable{numbers: map[string]tagList{}} }

func (t *tagListTable) clone() *tagListTable {
	return &tagListTable{slices.Clone(t.lists), slices.Clone(t.keys), maps.Clone(t.numbers)}
}

func (t *tagListTable) intern(tags []string) tagList {
	row := schema.AppendTags(make([]byte, 0, 128), tags)
	if n, ok := t.numbers[string(row)]; ok {
		return n
	}
	in := schema.ReadRow(string(row))
	t.numbers[in.Rest()] = tagList(len(t.lists))
	list := in.Tags(nil)
	t.lists, t.keys = append(t.lists, list), append(t.keys, appendKeys(nil, list))
	return tagList(len(t.lists) - 1)
}

// putResource carries out the put of the write with an id.
func (v *view) putResource(r *schema.Resource, id, by string) {
	n, ok := v.fleet.numbers.Find(r.ID)
	v.putResourceAt(n, ok, r, id, by)
}

// putResourceAt is given the resource's number, if it has one.
func (v *view) putResourceAt(n resourceNumber, has bool, r *schema.Resource, id, by string) {
	old := &noMember
	if has {
		old = v.fleet.members[n]
		v.reads.place(n)
		v.sum -= old.sum
	}
	m := newMember(r, old, v.names.tagLists)
	if !m.InService && m.outage.hash == 0 {
		m.outage = outage{hash: schema.NameHash(id), by: v.names.owners.Intern(by)}
	}
	if _, overlaid := v.rows.(*Overlay); overlaid {
		m.putBy = strings.Clone(id) // or it would keep the whole message that brought the write
	}
	v.sum, m.tentative, m.likely = v.sum+m.sum, v.tentative, n
	v.rows.putMember(m)
}
