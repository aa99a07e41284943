package topology

import (
	"log/slog"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A desk is a Router with a clock, and with a log that is only numbers.
type desk struct {
	*Router
	t       *testing.T
	now     time.Duration
	needs   Needs
	head    bayou.CSN
	waiting []bayou.Name
}

func (d *desk) Head() bayou.Point           { return bayou.Point{Commit: d.head} }
func (d *desk) Tips() []bayou.Name          { return d.waiting }
func (d *desk) IsCommitted(bayou.Name) bool { return d.waiting == nil }

func newDesk(t *testing.T, self string) *desk {
	d := &desk{t: t}
	d.Router = NewRouter(NewDirectory(cast[self], everybody), d, slog.New(slog.DiscardHandler), 0)
	return d
}

// dial adds a peer that has yet to answer.
func (d *desk) dial(name string) *Peer {
	p := NewPeer(cast[name], trust.KeyIDOf([]byte(name)), &Target{Addr: name, Local: cast[name].Site == d.dir.self.Site}, d.now)
	d.Add(p, d.now)
	d.Choose(d.now, d.needs)
	return p
}

func (d *desk) link(name string, hops uint8, commit bayou.CSN) *Peer {
	p := d.dial(name)
	p.Greet(wire.Hello{Self: cast[name]}, !p.Dialed.Local, d.now)
	d.hear(p, hops, commit)
	return p
}

// withRival links a standby voter to a laptop that has an upstream, as soon as that is overdue.
func (d *desk) withRival() {
	if p := d.Parent(); p.overdue && len(d.peers) == 1 {
		d.link("v3", 1, 0)
	}
}

func (d *desk) hear(p *Peer, hops uint8, commit bayou.CSN) {
	p.Hear(wire.Status{Hops: hops, Commit: commit, Primary: "v1"}, d.now)
	d.Choose(d.now, d.needs)
}

const tick = 100 * time.Millisecond

// pass lets time go by, in which all links stay alive. It calls each, if any, once a second.
func (d *desk) pass(long time.Duration, each func()) {
	for end := d.now + long; d.now < end; {
		if d.now += tick; each != nil && d.now%time.Second == 0 {
			each()
		}
		for _, p := range d.peers {
			p.Hear(wire.Have{}, d.now)
		}
		d.Judge(d.now, tick, d.needs)
		d.Choose(d.now, d.needs)
	}
}

func (d *desk) beaconAt(commit bayou.CSN) func() {
	return func() {
		d.SetBeacon(&wire.Beacon{Count: uint64(d.now), Commit: commit})
		d.Brought(d.Parent(), d.Beacon())
	}
}

func (d *desk) expect(when, parent, source string) {
	d.t.Helper()
	name := func(p *Peer) string {
		if p == nil {
			return ""
		}
		return p.Name
	}
	if name(d.Parent()) != parent || name(d.Source()) != source {
		d.t.Errorf("%s, the parent is %q and the source %q; want %q and %q", when, name(d.Parent()), name(d.Source()), parent, source)
	}
}

func TestTheParentIsKeptUnlessAnotherIsNearer(t *testing.T) {
	d := newDesk(t, "a-server")
	d.link("b-server", 2, 0)
	d.expect("with only another camp", "b-server", "b-server")
	first := d.link("v2", 1, 0)
	d.expect("with a voter", "v2", "v2")
	d.link("v1", 0, 0)
	d.expect("with the primary itself", "v2", "v2")
	d.hear(first, NoRoute, 0)
	d.expect("once the voter has lost its way", "v1", "v1")
}

// Or a laptop that has just started would follow it, and yet be out of touch for good.
func TestALaptopThatNamesNoPrimaryIsTheLastChoice(t *testing.T) {
	d := newDesk(t, "a2")
	liar := d.dial("a1")
	liar.Greet(wire.Hello{Self: cast["a1"]}, false, d.now)
	liar.Hear(wire.Status{}, d.now)
	d.pass(time.Second, nil)
	d.link("b-server", 2, 0)
	d.pass(holdDown, nil)
	if d.expect("beside a real way", "b-server", "b-server"); d.Lost() {
		t.Error("it is out of touch")
	}
}

func TestALoopOfParentsEnds(t *testing.T) {
	d := newDesk(t, "a2")
	p := d.link("a1", 3, 0)
	var back wire.Status
	if d.Describe(&back, p, false); back.Hops != NoRoute || !back.Follow {
		t.Errorf("the parent is told %+v", back)
	}
	if d.hear(p, HopsMax, 0); !d.Lost() {
		t.Error("the hops may count up for ever")
	}
}

func TestAVoterThatHasJustBeenDialedIsAskedForCommitsAtOnce(t *testing.T) {
	d := newDesk(t, "a-server")
	d.dial("b-server")
	d.expect("after dialing another camp", "", "")
	d.dial("v1")
	d.expect("after dialing a voter", "", "v1")
	d.link("v3", 1, 10)
	d.expect("when a later dial is answered first", "", "v1")
	d.pass(greetingPatience, nil)
	d.expect("when the first stays silent", "v3", "v3")
}

// Or all that was sent at once would be sent again, and the commits that were asked for would come twice.
func TestAVoterThatWasAskedAtOnceIsNotLeftBetweenItsHelloAndItsStatus(t *testing.T) {
	d := newDesk(t, "a-server")
	first := d.dial("v1")
	d.link("v3", 1, 10)
	first.Greet(wire.Hello{Self: cast["v1"], Commit: 10}, true, d.now)
	d.Choose(d.now, d.needs)
	d.hear(first, 1, 10)
	d.expect("once both have answered", "v1", "v1")
}

func TestAQuietParentIsLeftForAStandbyThatHasMore(t *testing.T) {
	d := newDesk(t, "a-server")
	d.link("v1", 1, 0)
	standby := d.link("v3", 1, 0)
	d.pass(time.Second, nil)
	d.hear(standby, 1, 1000)
	d.pass(quietSource-tick, nil)
	d.expect("while its commits may be on their way", "v1", "v1")
	d.pass(2*tick, nil)
	d.expect("after that", "v3", "v3")
}

// Two voters that both sent a long backlog would share a thin link for minutes.
func TestASourceThatClaimsCommitsIsKeptForAsLongAsTheyCome(t *testing.T) {
	for bytesPerSecond, want := range map[int]string{0: "v3", 100: "v3", 2 << 10: "v1"} {
		d := newDesk(t, "a-server")
		d.link("v1", 1, 1_000_000)
		d.link("v3", 1, 1_000_000)
		trickle := func() {
			d.beaconAt(0)()
			d.Fed(bytesPerSecond, d.now)
		}
		d.pass(stallMax-time.Second, trickle)
		d.expect("in the midst of what may be one long message", "v1", "v1")
		d.pass(2*time.Second, trickle)
		d.expect("after that", want, want)
	}
}

func TestASilentSourceIsLeftInAReturnOnceTheStandbyNamesANewPrimary(t *testing.T) {
	for primary, want := range map[string]string{"v1": "v1", "v3": "v3"} {
		d := newDesk(t, "a-server")
		d.link("v1", 1, 1_000_000)
		standby := d.link("v3", 1, 1_000_000)
		d.now += doubtAfter
		standby.Hear(wire.Status{Commit: 1_000_001, Primary: primary}, d.now)
		d.Choose(d.now, d.needs)
		d.expect("when the standby names "+primary, want, want)
	}
}

func TestASourceThatOwesCommitsIsLeftOnceOnlyTheStandbyGetsThrough(t *testing.T) {
	const heartbeat = 400 * time.Millisecond
	for _, c := range []struct {
		what             string
		claims, standbys bayou.CSN
		packets, cut     bool
		want             string
	}{
		{"its office is lost", 1_000_000, 1_000_000, false, false, "v3"},
		{"its office is lost while the camp has caught up", 0, 100, false, false, "v3"},
		{"a long message is on its way", 1_000_000, 1_000_000, true, false, "v1"},
		{"the camp's link is cut", 1_000_000, 1_000_000, false, true, "v1"},
		{"it has nothing to send", 0, 0, false, false, "v1"},
	} {
		d := newDesk(t, "a-server")
		d.now = time.Minute
		source, standby, since := d.link("v1", 1, c.claims), d.link("v3", 1, 0), d.now
		source.roundTrip = greetingPatience
		source.Silence = func() time.Duration {
			if c.packets {
				return 0
			}
			return d.now - since
		}
		for range 2 {
			if d.now += heartbeat; !c.cut {
				standby.Hear(wire.Status{Hops: 1, Commit: c.standbys, Primary: "v1"}, d.now)
			}
			d.Choose(d.now, d.needs)
		}
		d.expect("when "+c.what, c.want, c.want)
	}
}

func TestAHubThatHasJustTurnedBearsItsNewSourcesSilence(t *testing.T) {
	d := newDesk(t, "a-server")
	d.now = time.Minute
	onlyHears := func(name string, long time.Duration) {
		silent, since := d.Source(), d.now
		silent.Silence = func() time.Duration { return d.now - since }
		for standby := d.link(name, 1, 1_000_000); d.now-since < long; {
			d.now += 400 * time.Millisecond
			d.hear(standby, 1, 1_000_000)
		}
	}
	first := d.link("v1", 1, 1_000_000)
	onlyHears("v3", 800*time.Millisecond)
	d.expect("when the first is silent", "v3", "v3")
	d.Remove(first)
	onlyHears("v2", turnRest-time.Second)
	d.expect("when the second is silent at once", "v3", "v3")
	d.now += time.Second
	d.hear(d.peers[1], 1, 1_000_000)
	d.expect("when it stays so", "v2", "v2")
}

func TestASourceHasAMomentToRecoverFromACut(t *testing.T) {
	d := newDesk(t, "a-server")
	source, standby := d.link("v1", 1, 1_000_000), d.link("v3", 1, 1_000_000)
	source.Silence = func() time.Duration { return d.now - 100*time.Millisecond }
	d.now += 3 * time.Second
	for range 3 { // its heartbeats have queued
		d.now += 100 * time.Millisecond
		d.hear(standby, 1, 1_000_000)
	}
	d.expect("when the standby has recovered first", "v1", "v1")
}

func TestAStarvedHubIsLeftOnlyByAReplicaThatIsNot(t *testing.T) {
	for starved, want := range map[bool]string{false: "v1", true: "a-server"} {
		d := newDesk(t, "a1")
		d.needs.Starved = starved
		d.link("a-server", 2, 0).Hear(wire.Status{Hops: 2, Primary: "v1", Starved: true}, d.now)
		d.link("v1", 1, 0)
		d.expect("beside a voter", want, want)
	}
}

func TestNobodyIsBackedOffWhileNoOtherPathWorks(t *testing.T) {
	d := newDesk(t, "a2")
	p := d.link("a1", 2, 0)
	if d.pass(2*laptopOwingMax, nil); p.BackedOff() || !p.overdue {
		t.Errorf("backed off is %v, and overdue %v", p.BackedOff(), p.overdue)
	}
}

func TestABacklogIsFetchedWithinTheSiteIfSomebodyThereHasIt(t *testing.T) {
	d := newDesk(t, "a-server")
	d.link("v1", 1, 100_000)
	laptop := d.link("a1", NoRoute, backlogCommits)
	d.expect("for a few commits", "v1", "v1")
	d.hear(laptop, NoRoute, 50_000)
	d.expect("for a backlog", "v1", "a1")
	d.head = 49_999
	d.pass(tick, nil)
	d.expect("for the last of it", "v1", "a1")
	d.head = 50_000
	d.pass(tick, nil)
	d.expect("for the rest", "v1", "v1")
}

func TestAPeerThatIsBackedOffIsTheLastChoiceOnEveryLinkUntilItsTimeIsUp(t *testing.T) {
	for name, lasts := range map[string]time.Duration{"a-server": serverBackOff, "a1": laptopBackOff} {
		d := newDesk(t, "a2")
		p := d.link(name, 2, 0)
		if d.pass(stallMax, d.withRival); !p.BackedOff() {
			t.Fatalf("%s has brought no beacon, and is not backed off", name)
		}
		d.Remove(d.peers[1])
		d.pass(tick, nil)
		d.expect("for want of any other", name, name)
		d.Remove(p)
		d.link(name, 2, 0)
		d.link("b1", 4, 0)
		d.pass(holdDown, nil)
		d.expect("on a new link, beside a longer way", "b1", "b1")
		d.pass(lasts, d.beaconAt(0))
		d.expect("when its time is up", name, name)
	}
}

func TestANeighboursSteadyLinkDoesNotShowThatTheSatelliteWasUp(t *testing.T) {
	for bytesPerSecond, blamed := range map[int]bool{6 << 10: false, 1 << 10: true} {
		d := newDesk(t, "a2")
		hub := d.link("a1", 2, 0)
		d.link("a-server", 3, 0).Role = wire.Laptop
		d.hear(d.peers[1], 2, 0)
		d.waiting = []bayou.Name{{Stream: 7, Seq: 1}}
		if d.pass(stallMax+time.Second, func() { d.beaconAt(0)(); d.Carried(bytesPerSecond, d.now) }); hub.BackedOff() != blamed {
			t.Errorf("at %d bytes a second, backed off is %v", bytesPerSecond, hub.BackedOff())
		}
	}
}

func TestOnlyALaptopOwesTheCommitsOfWaitingWrites(t *testing.T) {
	for name, owes := range map[string]bool{"a-server": false, "a1": true} {
		d := newDesk(t, "a2")
		p := d.link(name, 2, 0)
		d.waiting = []bayou.Name{{Stream: 7, Seq: 1}}
		if d.pass(stallMax+time.Second, func() { d.beaconAt(0)(); d.withRival() }); p.BackedOff() != owes {
			t.Errorf("%s: backed off is %v", name, p.BackedOff())
		}
	}
}

func TestAReplicaWithNoRoomForCommitsAsksForNoneAndBlamesNobody(t *testing.T) {
	d := newDesk(t, "a2")
	d.needs.NoCommits = true
	p := d.link("a1", 2, 1000)
	if d.pass(2*stallMax, d.beaconAt(1000)); p.BackedOff() {
		t.Error("the hub is backed off")
	}
	d.expect("with a full disk", "a1", "")
}

func TestAnUplinkIsHeldDownOnlyWhileTheHubIsAlive(t *testing.T) {
	d := newDesk(t, "a1")
	d.link("a-server", NoRoute, 0)
	d.link("v1", 1, 0)
	d.pass(time.Second, nil)
	d.expect("while the server may be about to have a way", "", "")
	d.now += doubtAfter
	d.Choose(d.now, d.needs)
	d.expect("once it has fallen silent", "v1", "v1")
}

func TestASeatedVoterFollowsTheGroupAndFetchesOnlyFromVoters(t *testing.T) {
	d := newDesk(t, "v2")
	d.needs = Needs{Seat: &Seat{}, VotersOnly: true}
	d.link("a-server", 1, 1000)
	d.expect("with only a camp in reach", "", "")
	d.link("v3", 1, 500)
	d.expect("while it is behind, with no primary", "", "v3")
	*d.needs.Seat = Seat{Leader: "v1", Link: d.link("v1", 0, 500), Fed: true}
	d.pass(2*stallMax, nil)
	d.expect("once the group feeds it", "v1", "")
}

// The next beacon waits behind the commits, which a slow machine may take minutes to apply.
func TestOnlyAVotersCommitsStandForABeaconAndNotForEver(t *testing.T) {
	for _, name := range []string{"v1", "a-server", "a1"} {
		for bytesPerSecond, want := range map[int]time.Duration{10 << 10: stallMax, 100 << 10: laptopOwingMax} {
			d := newDesk(t, "a2")
			p := d.link(name, 2, 0)
			if name != "v1" {
				want = stallMax
			} else {
				d.link("v3", 2, 0) // a hub has a standby all along
			}
			for !p.BackedOff() && d.now < 2*want {
				d.pass(tick, func() { d.Fed(bytesPerSecond, d.now); d.withRival() })
			}
			if d.now != want {
				t.Errorf("%s was kept for %v by %d bytes a second, want %v", name, d.now, bytesPerSecond, want)
			}
		}
	}
}

func TestABacklogPassesAHubWithNoWayOnlyAfterItHasMissedASpell(t *testing.T) {
	d := newDesk(t, "a2")
	d.link("a-server", NoRoute, 0)
	passInASpell := func() bool {
		voter := d.link("v2", 1, 0)
		d.pass(2*time.Second, nil)
		passes := d.Bypasses(voter, d.now, true)
		d.Remove(voter)
		d.pass(10*time.Second, nil)
		return passes
	}
	for seq := range uint64(2) {
		d.waiting = []bayou.Name{{Stream: 7, Seq: seq + 1}}
		if first, second := passInASpell(), passInASpell(); first || !second {
			t.Errorf("backlog %d passes in its first spell: %t, and in its second: %t", seq+1, first, second)
		}
		d.waiting = nil
		d.pass(time.Second, nil)
	}
}

func TestACampLeavesAnOverloadedVoterOnlyForOneThatIsNot(t *testing.T) {
	d := newDesk(t, "a-server")
	overloaded := wire.Status{Hops: 1, Commit: 100_000, Horizon: 600_000, Primary: "v1", Overloaded: true}
	d.link("v3", 1, 100_000).Hear(overloaded, d.now)
	d.link("b-server", 2, 600_000)
	d.expect("beside another camp", "v3", "v3")
	standby := d.dial("v2")
	standby.Greet(wire.Hello{Self: cast["v2"]}, true, d.now)
	standby.Hear(overloaded, d.now)
	d.pass(tick, nil)
	d.expect("beside one that is no better", "v3", "v3")
	d.link("v1", 0, 600_000)
	d.expect("beside one that keeps up", "v1", "v1")
	if d.peers[0].BackedOff() {
		t.Error("it is blamed")
	}
}

func TestACampHeedsAReferralOnceTheOtherVoterHasAWay(t *testing.T) {
	d := newDesk(t, "a-server")
	d.link("v1", 1, 0).Hear(wire.Status{Hops: 1, Primary: "v1", Refer: "v2"}, d.now)
	d.link("v3", 1, 0)
	d.expect("beside its standby", "v1", "v1")
	named := d.link("v2", NoRoute, 0)
	d.expect("while the other has no way", "v1", "v1")
	d.hear(named, 1, 0)
	d.pass(time.Second, nil)
	d.expect("then", "v2", "v2")
}

func TestOnlyAVoterCanReferACamp(t *testing.T) {
	d := newDesk(t, "a-server")
	relay := d.link("b-server", 2, 0)
	if relay.Hear(wire.Status{Hops: 2, Primary: "v1", Refer: "v2"}, d.now); d.Link(relay, true, d.now).Refers != "" {
		t.Error("another camp has")
	}
}

func TestALaptopThatIsAwayPrefersAVoterToItsServer(t *testing.T) {
	d := newDesk(t, "a1")
	d.link("a-server", 2, 600_000).SetDistant()
	d.pass(tick, nil)
	d.expect("with no other way", "a-server", "a-server")
	d.link("v1", 0, 600_000)
	d.expect("with a voter", "v1", "v1")
}

func TestACrowdedLaptopDoesNotDoubtItsHubForItsOwnDelays(t *testing.T) {
	d := newDesk(t, "a1")
	d.needs.Slack = 2 * time.Second
	hub := d.link("a-server", 2, 0)
	for silence, doubted := range map[time.Duration]bool{3 * time.Second: false, 4 * time.Second: true} {
		if quiet := d.Link(hub, true, d.now+silence).Quiet; quiet >= doubtAfter != doubted {
			t.Errorf("after %v it counts as quiet for %v", silence, quiet)
		}
	}
}
