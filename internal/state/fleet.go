//go:build ignore

package state

import (
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// FleetMax is the most resources in a fleet. A put of one more is rejected.
const FleetMax = 1 << (32 - flagBits - choiceBits)

// A resourceNumber counts resources in the order of their first put.
type resourceNumber uint32

// A member is a resource in the fleet. Its Tags are shared, and never modified.
type member struct {
	Resource
	vector    vector
	idHash    uint64
	tentative bool // last put by a tentative write
}

// A fleet holds the resources and their calendars. A resource never leaves it, except by undo.
type fleet struct {
	members   []member
	calendars []calendar // apart from members, so that a search touches little memory
	numbers   map[string]resourceNumber
	byID      []resourceNumber
	kinds     map[string]places // of the resources in service
}

func newFleet() fleet {
	return fleet{numbers: make(map[string]resourceNumber), kinds: make(map[string]places)}
}

// fork copies everything but the holds, which are copied when a calendar first changes.
func (f *fleet) fork() fleet {
	for i := range f.calendars {
		f.calendars[i].owned = false
	}
	return fleet{slices.Clone(f.members), slices.Clone(f.calendars), maps.Clone(f.numbers), slices.Clone(f.byID), f.cloneKinds()}
}

func (f *fleet) cloneKinds() map[string]places {
	kinds := make(map[string]places, len(f.kinds))
	for kind, p := range f.kinds {
		kinds[kind] = slices.Clone(p)
	}
	return kinds
}

// newMember copies r out of the buffer that it was decoded from. It shares what it can
// with the member that it will replace, since most puts only move a resource.
func newMember(r *Resource, old *member) member {
	m := member{Resource: old.Resource, vector: r.At.vector(), idHash: xxhash.Sum64String(r.ID)}
	m.At, m.InService = r.At, r.InService
	if m.ID != r.ID {
		m.ID = strings.Clone(r.ID)
	}
	if m.Kind != r.Kind {
		m.Kind = strings.Clone(r.Kind)
	}
	if !slices.Equal(m.Tags, r.Tags) {
		m.Tags = nil
		for _, tag := range r.Tags {
			m.Tags = append(m.Tags, strings.Clone(tag))
		}
	}
	return m
}

func (m *member) hash() uint64 {
	return xxhash.Sum64(AppendResource(make([]byte, 0, 256), &m.Resource))
}

// export returns a Resource that the caller may keep and modify.
func (m *member) export() Resource {
	r := m.Resource
	r.Tags = slices.Clone(r.Tags)
	return r
}

// rank returns where id is, or would be, in byID.
func (f *fleet) rank(id string) (int, bool) {
	return slices.BinarySearchFunc(f.byID, id, func(n resourceNumber, id string) int {
		return strings.Compare(f.members[n].ID, id)
	})
}

func (f *fleet) add(m member) {
	n := resourceNumber(len(f.members))
	rank, _ := f.rank(m.ID)
	f.byID = slices.Insert(f.byID, rank, n)
	f.members = append(f.members, m)
	f.calendars = append(f.calendars, calendar{})
	f.numbers[m.ID] = n
	f.list(n)
}

// removeLast undoes add.
func (f *fleet) removeLast() {
	n := resourceNumber(len(f.members) - 1)
	f.unlist(n)
	rank, _ := f.rank(f.members[n].ID)
	f.byID = slices.Delete(f.byID, rank, rank+1)
	delete(f.numbers, f.members[n].ID)
	f.members, f.calendars = f.members[:n], f.calendars[:n]
}

func (f *fleet) replace(n resourceNumber, m member) {
	if old := &f.members[n]; old.InService && m.InService && old.Kind == m.Kind {
		f.kinds[m.Kind].move(place{old.vector, n}, m.vector)
		*old = m
		return
	}
	f.unlist(n)
	f.members[n] = m
	f.list(n)
}

func (f *fleet) list(n resourceNumber) {
	if m := &f.members[n]; m.InService {
		f.kinds[m.Kind] = f.kinds[m.Kind].with(place{m.vector, n})
	}
}

func (f *fleet) unlist(n resourceNumber) {
	m := &f.members[n]
	if !m.InService {
		return
	}
	if rest := f.kinds[m.Kind].without(place{m.vector, n}); len(rest) > 0 {
		f.kinds[m.Kind] = rest
	} else {
		delete(f.kinds, m.Kind)
	}
}
