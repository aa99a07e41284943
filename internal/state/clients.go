package state

import (
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/schema"
	"emberline/internal/state/tape"
)

// Anybody can read a CLIENT in the log and count on from there. So our clients end theirs with the name whose it is.
// Any other with a dot in it, as those of release 0.1.0 drew, belongs to the name that first commits under it.
// The rest stay free for names to share.

// clientOwners has the NameHash of each such CLIENT's name, by a hash of the CLIENT. A base leaves it out:
// only the primary's decides anything, and the others learn it again from later commits.
type clientOwners map[uint64]uint32

// ownable returns the key of an id's CLIENT, if the first name to commit under it gets it.
func ownable(id, client string) (key uint64, ok bool) {
	// A replica of release 0.1.0 gives the ids of one such series to all names.
	if strings.IndexByte(strings.TrimPrefix(client, "auto."), '.') < 0 || schema.NamedOwner(id) != "" {
		return 0, false
	}
	return xxhash.Sum64String(client), true
}

// note takes a write that has got its id. It reports false for one that can't be read, which doesn't count,
// since the log shows no author for it.
func (cs clientOwners) note(id, by string, cause schema.Cause) bool {
	client, _, _ := schema.SplitID(id)
	counts := cause != schema.CauseMalformed && cause != schema.CauseAboveLevel
	if k, ok := ownable(id, client); ok && counts {
		if _, owned := cs[k]; !owned {
			cs[k] = schema.NameHash(by)
		}
	}
	return counts
}

// isFree reports whether the CLIENT of an id will be that of the next name to commit under it.
func (cs clientOwners) isFree(id string) bool {
	client, _, _ := schema.SplitID(id)
	k, ok := ownable(id, client)
	if ok {
		_, owned := cs[k]
		return !owned
	}
	return false
}

// IsForeign implements Reader.
func (t *Tables) IsForeign(id, by string) bool {
	client, _, _ := schema.SplitID(id)
	k, ok := ownable(id, client)
	owner, owned := t.clients[k]
	return ok && owned && owner != schema.NameHash(by) || schema.NamesAnother(id, by)
}

// IsForeign implements Reader.
func (o *Overlay) IsForeign(id, by string) bool { return schema.NamesAnother(id, by) }

// ShutsOut implements Reader.
func (t *Tables) ShutsOut(via schema.Credential) bool {
	return t.Bars(&schema.Author{Via: via}) != schema.CauseNone
}

// ShutsOut implements Reader.
func (o *Overlay) ShutsOut(schema.Credential) bool { return false }

// ShutOut stands in for the author's name when such a write is looked up with TurnedAway. It binds no name, since a retry may yet get the id.
const ShutOut = "\x00"

func turnedAwayAs(r *schema.Result) string {
	if schema.IsShutOut(r.Outcome, r.Cause) {
		return ShutOut
	}
	return r.By
}

// turnedAway has the commit of a name's first such write under an id, by a hash of both, so that its author can read it.
// A base keeps it, since an id that was left free is not among the forgotten ones.
type turnedAway map[uint64]uint32

func authoredID(id, by string) uint64 { return xxhash.Sum64String(id + " " + by) }

func (ta turnedAway) note(id, by string, commit uint64) {
	if k := authoredID(id, by); ta[k] == 0 {
		ta[k] = uint32(commit)
	}
}

// TurnedAway returns the commit at which a name's write lost an id to the owner of its CLIENT, and left it free, or zero.
func (t *Tables) TurnedAway(id, by string) uint64 {
	if len(t.turnedAway) == 0 {
		return 0
	}
	return uint64(t.turnedAway[authoredID(id, by)])
}

// TurnedAway implements Reader.
func (o *Overlay) TurnedAway(id, by string) uint64 {
	o.reads.Key(o.findKey(id))
	if commit := o.base.TurnedAway(id, by); commit != 0 || len(o.turnedAway) == 0 {
		return commit
	}
	return o.turnedAway[authoredID(id, by)]
}

func (o *Overlay) noteTurnedAway(c *change, at Known) {
	if !c.IsForeign() || o.TurnedAway(c.id, turnedAwayAs(&c.Result)) != 0 {
		return
	}
	if o.turnedAway == nil {
		o.turnedAway = map[uint64]uint64{}
	}
	k := authoredID(c.id, turnedAwayAs(&c.Result))
	o.writes.Key(c.key)
	o.turnedAway[k] = at.Place()
	o.onUndo(func() { delete(o.turnedAway, k) })
}

func transferByHash(t *tape.Tape, m map[uint64]uint32) {
	hashes := slices.Sorted(maps.Keys(m))
	tape.List(t, &hashes, func(hash *uint64) {
		value := m[*hash]
		t.Long(hash)
		if tape.Word(t, &value); t.Loading() {
			m[*hash] = value
		}
	})
}
