package state

import (
	"maps"
	"slices"
	"strings"
)

// An owner stands for the name that made a booking. For an id that no write has
// yet, it stands for the crews that have cancelled it ahead. Like keys, owners differ from
// replica to replica, and only their names may affect a result.
type owner uint32

// anybody includes every name. It is whose booking a dispatcher cancels ahead.
const anybody owner = 0

// nameSeparator joins the names of one owner. No name has a control character.
const nameSeparator = "\n"

// An ownerTable gives numbers to names, for good. A write adds at most one.
type ownerTable struct {
	names   []string // by owner, less one
	numbers map[string]owner
	last    owner // one author's writes mostly come together
}

func newOwnerTable() *ownerTable { return &ownerTable{numbers: map[string]owner{}} }

func (t *ownerTable) clone() *ownerTable {
	return &ownerTable{names: slices.Clone(t.names), numbers: maps.Clone(t.numbers)}
}

func (t *ownerTable) intern(name string) owner {
	if t.last != anybody && t.names[t.last-1] == name {
		return t.last
	}
	if t.last = t.numbers[name]; t.last == anybody {
		name = strings.Clone(name)
		t.names = append(t.names, name)
		t.last = owner(len(t.names))
		t.numbers[name] = t.last
	}
	return t.last
}

// name returns the names that o stands for. It is empty for anybody.
func (t *ownerTable) name(o owner) string {
	if o == anybody {
		return ""
	}
	return t.names[o-1]
}

// cancellers returns for whom an id that no write has yet is cancelled, after one more cancel.
func (t *ownerTable) cancellers(r record, name string, ifOwn bool) owner {
	switch {
	case !ifOwn:
		return anybody
	case !r.is(cancelled):
		return t.intern(name)
	case r.owner == anybody || slices.Contains(strings.Split(t.name(r.owner), nameSeparator), name):
		return r.owner
	}
	return t.intern(t.name(r.owner) + nameSeparator + name)
}
