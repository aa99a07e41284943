package replica

import (
	"slices"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/commit"
	"emberline/internal/schema"
	"emberline/internal/topology"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func TestRosterIsBelievedOnlyFromVotersNotRemoved(t *testing.T) {
	for _, g := range []*rig{newLaptop(t), newVoterAmong(t, "kept", "ousted")} {
		tell := func(from string, role wire.Role, epoch uint64) error {
			roster := commit.Roster{Epoch: epoch, Voters: []commit.Voter{{Name: "kept", Key: keyOf("kept")}}, Removed: []trust.KeyID{keyOf("ousted")}}
			return g.deliver(g.greeted(wire.Member{Name: from, Site: "here", Role: role}), wire.Config{Roster: roster.Encode()})
		}
		g.must(tell("kept", wire.Voter, 2))
		g.must(tell("ousted", wire.Voter, 3))
		if (tell("server", wire.Camp, 4) == nil) == g.isVoter() || tell("laptop", wire.Laptop, 5) == nil {
			t.Error("of the replicas that are no voters, only a server may tell of rosters, and only to a laptop")
		}
		if got := g.report().Roster().Epoch; got != 2 {
			t.Errorf("a %v believes roster %d", g.Self.Role, got)
		}
	}
}

// Only voters are believed about the roster, so a laptop's may be very old when it needs one of them.
func TestAnOldRosterDoesNotTieALaptopToALyingHub(t *testing.T) {
	for name, successor := range map[string]wire.Member{
		"the same name": {Name: "founder", Site: "afar", Role: wire.Voter, Addr: "new", Since: 2},
		"another name":  {Name: "heir", Site: "afar", Role: wire.Voter, Addr: "new", Since: 2},
	} {
		g := newLaptop(t)
		g.members.adopt(commit.Roster{Epoch: 1, Voters: []commit.Voter{{Name: "founder", Key: keyOf("gone")}}})
		g.members.learn(wire.Member{Name: "founder", Site: "afar", Role: wire.Voter, Addr: "old", Since: 1})
		g.members.learn(successor)
		roster := commit.Roster{Epoch: 2, Voters: []commit.Voter{{Name: successor.Name, Key: keyOf(successor.Name)}}}
		claim := wire.Status{Hops: 2, Ready: true, Primary: successor.Name}
		liar := g.hear(firstThief, claim)
		g.submit(new(Session), Submission{ID: "own:1", Body: cancelBody})

		var uplink *Link
		for end := g.now + 2*falseRouteLasts; uplink == nil && g.now < end; g.now += planEvery {
			claim.Beacon = g.beacon(0)
			g.say(liar, claim)
			if g.step(Tick{}); slices.Contains(g.dialed(), successor.Addr) {
				uplink = g.dial(successor)
			}
		}
		if uplink == nil {
			t.Errorf("%s: the laptop never tried the new voter", name)
			continue
		}
		if g.pass(time.Second, nil); uplink.closed { // a round trip
			t.Errorf("%s: it hung up before the voter could answer", name)
			continue
		}
		for _, m := range []wire.Message{wire.Hello{Self: successor}, wire.Status{Primary: successor.Name}, wire.Config{Roster: roster.Encode()}, wire.Have{}} {
			g.say(uplink, m)
		}
		if g.pass(falseRouteLasts+time.Second-g.now, func() { g.say(uplink, wire.Status{Primary: successor.Name}) }); g.router.Parent() != uplink.Peer {
			t.Errorf("%s: the parent is %s", name, nameOf(g.router.Parent()))
		}
	}
}

func TestReplacedVoterThatNeverAnswersIsNotHeardOutForEver(t *testing.T) {
	g := newLaptop(t)
	g.members.adopt(commit.Roster{Epoch: 2, Voters: []commit.Voter{{Name: "founder", Key: keyOf("heir")}, {Name: office.Name, Key: keyOf(office.Name)}}})
	g.inTouch()
	replaced := NewLink(auth.Key{Name: "founder", Role: wire.Voter, Credential: schema.Credential{ID: keyOf("gone")}}, &topology.Target{Addr: "old"})
	g.must(g.step(Opened{replaced}).Err)
	g.say(replaced, wire.Hello{Self: wire.Member{Name: "founder", Site: "afar", Role: wire.Voter, Addr: "old"}})
	alive := func() { g.say(replaced, wire.Status{Hops: topology.NoRoute}) }

	if g.pass(hearOutMax-time.Second, alive); replaced.closed {
		t.Fatal("it hung up on a voter that might yet have told of a newer roster")
	}
	if g.pass(2*time.Second, alive); !replaced.closed {
		t.Error("the link is still open")
	}
}
