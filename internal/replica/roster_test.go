package replica

import (
	"testing"
	"time"

	"emberline/internal/commit"
	"emberline/internal/partner"
	"emberline/internal/state"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func TestRosterIsBelievedOnlyFromVotersNotRemoved(t *testing.T) {
	for _, voters := range [][]string{nil, {"self", "kept", "ousted"}} {
		g, err := newRig(t, voters, nil)
		g.must(err)
		tell := func(from string, role wire.Role, epoch uint64) error {
			roster := commit.Roster{Epoch: epoch, Voters: []commit.Voter{{Name: "kept", Key: keyOf("kept")}}, Removed: []trust.KeyID{keyOf("ousted")}}
			return g.Receive(g.greeted(wire.Member{Name: from, Site: "here", Role: role}), wire.Roster(roster.Encode()))
		}
		g.must(tell("kept", wire.Voter, 2))
		g.must(tell("ousted", wire.Voter, 3))
		if (tell("server", wire.Camp, 4) == nil) == g.isVoter() || tell("laptop", wire.Laptop, 5) == nil {
			t.Error("of the replicas that are no voters, only a server may tell of rosters, and only to a laptop")
		}
		if got := g.Roster().Epoch; got != 2 {
			t.Errorf("among the voters %q, it believes roster %d", voters, got)
		}
	}
}

func TestRelayedRosterLetsRevokedVotersInOnlyIfTheyAreAMajority(t *testing.T) {
	b := Barred{relayed: commit.Roster{Epoch: 2}}
	for _, name := range []string{"a", "b", "c"} {
		b.relayed.Voters = append(b.relayed.Voters, commit.Voter{Name: name, Key: keyOf(name)})
	}
	barred := func(name string) bool {
		return b.Replica(Key{Name: name, Role: wire.Voter, Credential: state.Credential{ID: keyOf(name)}})
	}
	revoke := func(name string) {
		r := state.Revoked{ID: name}
		r.Replica = keyOf(name)
		b.final.Add(r)
	}
	if revoke("a"); !barred("a") {
		t.Error("one revoked voter of three is let in, though it may have been removed since")
	}
	revoke("b")
	if revoke("ousted"); barred("a") || !barred("ousted") {
		t.Errorf("with two of three revoked, barred are a member: %t, an outsider: %t", barred("a"), barred("ousted"))
	}
	if b.roster.Epoch = 3; !barred("a") {
		t.Error("the server's word counts for more than a voter's later one")
	}
}

// Only voters are believed about the roster, so a laptop's may be very old when it needs one of them.
func TestAnOldRosterDoesNotTieALaptopToALyingHub(t *testing.T) {
	for name, successor := range map[string]wire.Member{
		"the same name": {Name: "founder", Site: "afar", Role: wire.Voter, Addr: "new", Since: 2},
		"another name":  {Name: "heir", Site: "afar", Role: wire.Voter, Addr: "new", Since: 2},
	} {
		g := newLaptop(t)
		g.adopt(commit.Roster{Epoch: 1, Voters: []commit.Voter{{Name: "founder", Key: keyOf("gone")}}})
		g.learn(wire.Member{Name: "founder", Site: "afar", Role: wire.Voter, Addr: "old", Since: 1})
		g.learn(successor)
		roster := commit.Roster{Epoch: 2, Voters: []commit.Voter{{Name: successor.Name, Key: keyOf(successor.Name)}}}
		claim := wire.Status{Hops: 2, Ready: true, Primary: successor.Name}
		liar := g.hear(wire.Member{Name: "a-thief", Site: "here", Role: wire.Laptop, Addr: "thief"}, claim)
		g.write("own:1")

		var uplink *Link
		for end := g.now + 2*parentCredit; uplink == nil && g.now < end; g.now += planEvery {
			g.must(g.Receive(liar, claim))
			g.Tick()
			for _, target := range g.Effects().Dial {
				if target.Addr == successor.Addr {
					uplink = g.Open(successor.Name, wire.Voter, keyOf(successor.Name), &target)
				}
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
		for _, m := range []wire.Message{wire.Hello{Self: successor}, wire.Status{Primary: successor.Name}, wire.Roster(roster.Encode()), wire.Have{}} {
			g.must(g.Receive(uplink, m))
		}
		if g.pass(time.Second, nil); g.route.parent != uplink {
			t.Errorf("%s: the parent is %s", name, g.route.parent.Peer())
		}
	}
}

func TestReplacedVoterThatNeverAnswersIsNotHeardOutForEver(t *testing.T) {
	g := newLaptop(t)
	g.adopt(commit.Roster{Epoch: 2, Voters: []commit.Voter{{Name: "founder", Key: keyOf("heir")}, {Name: office.Name, Key: keyOf(office.Name)}}})
	g.inTouch()
	replaced := g.Open("founder", wire.Voter, keyOf("gone"), &partner.Target{Addr: "old"})
	g.must(g.Receive(replaced, wire.Hello{Self: wire.Member{Name: "founder", Site: "afar", Role: wire.Voter, Addr: "old"}}))
	alive := func() { g.must(g.Receive(replaced, wire.Status{Hops: partner.NoRoute})) }

	if g.pass(starveLong-time.Second, alive); replaced.closed {
		t.Fatal("it hung up on a voter that might yet have told of a newer roster")
	}
	if g.pass(2*time.Second, alive); !replaced.closed {
		t.Error("the link is still open")
	}
}
