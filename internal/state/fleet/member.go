package fleet

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/names"
)

// A Member is one version of a resource. It never changes, so fleets can share it.
type Member struct {
	schema.Resource
	Sum       uint64 // its part of the state's
	KindKey   string
	Vector    geo.Vector
	TagList   TagList
	Likely    Number // spares fleet.put a lookup if it is right
	Tentative bool   // put by a tentative write
	PutBy     string // the id of that put, if it is an overlay's
	Outage    Outage // while it is out of service
	Windows   []*schema.ServiceWindow
	Holds     []HoldRef
	Described *Description // if an overlay has set its attributes
}

// An Outage stands for the writes that have put some slots out of service. The hash is of
// their ids, so a resource that comes back and goes out again is news again.
type Outage struct {
	Hash      uint32      // zero if there are none
	By        names.Owner // the author of one of them
	Tentative bool
}

// A Description says which write has set a member's attributes.
type Description struct {
	By        string // its id
	Tentative bool
}

// A HoldRef is a hold as one of its resources has it.
type HoldRef struct {
	Id string
	schema.Window
}

// NewMember copies r out of the buffer that it was decoded from. It shares what it can
// with the member that it will replace, since most puts only move a resource.
func NewMember(r *schema.Resource, old *Member, lists *TagLists) *Member {
	m := &Member{Resource: old.Resource, KindKey: old.KindKey, Vector: r.At.Vector(), TagList: old.TagList, Windows: old.Windows, Holds: old.Holds, Described: old.Described}
	if len(r.Tags) == 0 || !slices.Equal(r.Tags, old.Tags) {
		m.TagList = lists.intern(r.Tags)
	}
	m.At, m.Tags, m.InService = r.At, lists.lists[m.TagList], r.InService
	if !m.InService {
		m.Outage = old.Outage
	}
	if m.ID != r.ID {
		m.ID = strings.Clone(r.ID)
	}
	if m.Kind != r.Kind {
		m.Kind = strings.Clone(r.Kind)
		m.KindKey = fold.Key(m.Kind)
	}
	m.Sum = xxhash.Sum64(schema.AppendResource(make([]byte, 0, 256), r))
	return m
}

// Place returns the entry that the member has in Places.
func (m *Member) Place(n Number) Place { return Place{m.Vector, n, m.TagList} }

// DownDuring reports whether the resource is out of service for any part of w.
func (m *Member) DownDuring(w schema.Window) bool {
	return !m.InService || slices.ContainsFunc(m.Windows, func(s *schema.ServiceWindow) bool { return s.Overlaps(w) })
}

// OnlyMoves reports whether m differs from an earlier version in nothing but its position.
func (m *Member) OnlyMoves(was *Member) bool {
	return m.InService == was.InService && m.TagList == was.TagList && m.Kind == was.Kind && m.Attributes == was.Attributes
}

// IsStandIn reports whether nothing is known of a resource but its id.
func (m *Member) IsStandIn() bool { return m.Kind == "" && m.Tentative }

// AttributesInDoubt reports whether they may not be those that the member's last put has left for good. A result
// that comes ahead of the log leaves those of the view unless it states any, and a missing commit may have changed them.
func (m *Member) AttributesInDoubt() bool {
	if m.Described == nil {
		return m.PutBy != ""
	}
	return m.Described.Tentative || m.Described.By != m.PutBy
}
