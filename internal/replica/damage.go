package replica

import (
	"errors"
	"fmt"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A replica that finds its history damaged stops, and its shell sets that history aside. A voter's
// votes go with it, and most of the voters must never be empty at once. But old commits are read
// mainly when another voter is empty. So a voter that can go on without them does, and raises an
// alarm, until the others can spare it.

// A damage is what a voter has found it can't read.
type damage struct {
	cause  error         // nil if there is none
	upTo   bayou.CSN     // a peer that lacks this commit can't be sent the next that it needs
	needed time.Duration // on the awake clock: when the others last could not spare this voter
}

// spareAfter is how long the other voters must have looked whole. One that has fetched all the
// commits needs a moment more to save its place in the group.
const spareAfter = 3 * time.Second

// bear returns the error that must stop the replica, or nil if it goes on for now.
func (v *voter) bear(d Damaged) error {
	if v == nil || !v.members.roster.Votes(v.members.asVoter()) {
		return d.Err
	}
	if v.damage.cause == nil {
		v.damage.cause, v.damage.needed = d.Err, v.awake
		v.Log.Error("keeping a damaged history until the other voters can spare this one", "err", d.Err)
	}
	v.damage.upTo = max(v.damage.upTo, d.Commit)
	return nil
}

// bearInCall turns the damage that a client's call has met into a refusal, if the replica goes on.
func (v *voter) bearInCall(err error) error {
	if errors.Is(err, store.ErrDamaged) && v.bear(Damaged{Err: err}) == nil {
		return &BehindError{Missing: "a sound copy of that part of its history"}
	}
	return err
}

// giveUpDamaged returns the damage once the history may be set aside.
func (v *voter) giveUpDamaged() error {
	switch {
	case v == nil || v.damage.cause == nil:
	case v.neededBecause() != "":
		v.damage.needed = v.awake
	case v.awake-v.damage.needed >= spareAfter:
		return v.damage.cause
	}
	return nil
}

// neededBecause says why the group can't do without this voter's history, or returns "".
func (v *voter) neededBecause() string {
	for _, other := range v.members.roster.Voters {
		switch l := v.links.toVoter(other); {
		case other == v.members.asVoter() && len(v.members.roster.Voters) == 1:
			return "it is the only voter; see \"Damaged disk\" in docs/emergencies.md"
		case other == v.members.asVoter():
		case l == nil:
			return other.Name + " is out of reach"
		case !isWhole(l.Peer.Status(), v.db.head()):
			return other.Name + " has yet to catch up and follow the primary, or is damaged too"
		}
	}
	return ""
}

func isWhole(s *wire.Status, head bayou.CSN) bool {
	return s.Ready && !s.Full && s.Primary != "" && s.Hops < topology.HopsMax && s.Commit+bayou.BlockEntriesMax >= head
}

// admitDamage changes what a peer is told. It reports whether the peer must get its commits elsewhere.
func (v *voter) admitDamage(l *Link, s *wire.Status) (withhold bool) {
	if v == nil || v.damage.cause == nil {
		return false
	}
	if l.InGroup() && v.Self.Name < l.Key.Name {
		s.Ready = false // so that of two damaged voters the first goes first
	}
	if at := l.Session.Commit(); at < v.damage.upTo {
		s.Commit, s.Horizon = at, max(s.Horizon, s.Commit) // it then turns to a peer that has more
		return true
	}
	return false
}

// deniedByDamage reports whether the primary withholds the commits that this voter needs, and no other voter in reach has them.
func (v *voter) deniedByDamage() bool {
	if !v.group.Behind() {
		return false
	}
	leader, _ := v.members.roster.Named(v.group.Leader())
	l, head := v.links.toVoter(leader), v.db.head()
	return l != nil && l.Peer.Status().Horizon > head && v.links.findVoter(func(o *Link) bool { return o.Peer.Status().Commit > head }) == nil
}

// damageAlarm is empty unless there is damage.
func (v *voter) damageAlarm() string {
	if v == nil || v.damage.cause == nil {
		return ""
	}
	if why := v.neededBecause(); why != "" {
		return fmt.Sprintf("%v; this voter goes on without setting it aside, because %s", v.damage.cause, why)
	}
	return fmt.Sprintf("%v; this voter is about to set it aside, and fetch it again", v.damage.cause)
}
