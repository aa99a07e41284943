//go:build ignore

package state

import (
	"maps"
	"slices"
	"strings"
)

// An owner stands for the name that made a booking. For an id that no write has
// yet, it stands for the crews that have cancelled it ahead. Like keys, owners differ from
// replica to replica, and only their names may affect a verdict.
type owner uint32

// anybody includes every name. It is whose booking a dispatcher cancels ahead.
const anybody owner = 0

// CancelsAheadMax is how many crews may cancel one id before its booking comes. The next
// is rejected, and can cancel again when the booking is there.
const CancelsAheadMax = 8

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

func (t *ownerTable) includes(o owner, name string) bool {
	if o == anybody {
		return true
	}
	for included := range strings.SplitSeq(t.names[o-1], nameSeparator) {
		if included == name {
			return true
		}
	}
	return false
}

// hasRoomFor reports whether a crew may join those who have cancelled an id ahead.
func (t *ownerTable) hasRoomFor(o owner, name string) bool {
	return t.includes(o, name) || strings.Count(t.names[o-1], nameSeparator)+1 < CancelsAheadMax
}

// afterCancel returns what an applied cancel with this cause leaves of a cancellable entry.
func (t *ownerTable) afterCancel(e entry, name string, cause Cause) entry {
	switch {
	case e.is(known):
	case cause != CauseIfOwn:
		e.owner = anybody
	case !e.is(cancelled):
		e.owner = t.intern(name)
	case !t.includes(e.owner, name):
		e.owner = t.intern(t.names[e.owner-1] + nameSeparator + name)
	}
	e.flags = e.flags&^active | cancelled
	return e
}

// entry returns as much of k's record as a verdict can depend on.
func (l *ledger) entry(k key) entry { return l.get(k).entry() }

func (r record) entry() entry {
	return entry{r.bits & (known | active | cancelled), r.print, r.owner}
}

// ownedBy returns r as the record of a booking that name has made.
func (l *ledger) ownedBy(r record, name string) record {
	r.owner = l.names.intern(name)
	return r
}

// cancelledBy returns what an applied cancel with this cause leaves of r, but for its slots.
func (l *ledger) cancelledBy(r record, name string, cause Cause) record {
	r.bits, r.owner = r.bits|cancelled, l.names.afterCancel(r.entry(), name, cause).owner
	return r
}
