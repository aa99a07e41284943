package replica

import (
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/replica/flush"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

func TestAgeOutlastsRestartsAndSuspends(t *testing.T) {
	const night = 12 * time.Hour
	g, asleep := newLaptop(t), time.Duration(0)
	g.cfg.Wall = func() time.Time { return time.Unix(1e9, 0).Add(g.now + asleep) }
	g.restart()
	expect := func(when string, age, margin time.Duration) {
		t.Helper()
		if got := g.report().Status().OutOfTouch; got < age || got > age+margin {
			t.Errorf("%s it is out of touch for %v, not %v", when, got, age)
		}
	}
	keepInTouch := func() *Link {
		l := g.hear(server, wire.Status{Hops: 2, Primary: "office"})
		g.pass(5*time.Minute, func() { g.say(l, *l.Peer.Status()) })
		return l
	}

	parent := keepInTouch()
	asleep += night // the monotonic clock stands still, and the link seems alive until its silence
	g.pass(antientropy.Near.Pace().Silence, nil)
	g.drop(parent)
	g.pass(time.Second, nil)
	expect("after a suspend", night, 5*time.Second)

	g.now += night
	g.restart()
	g.pass(time.Second, nil)
	expect("after a restart", 2*night, 10*time.Second)

	keepInTouch()
	expect("in reach of the primary", 0, 0)
	g.now += night
	g.restart()
	expect("after a power cut", night, time.Minute)
}

func TestAgeIncludesTheSilenceBeforeALinkWasGivenUp(t *testing.T) {
	hub, laptop := newLaptop(t), newLaptop(t)
	for _, g := range []*rig{hub, laptop} {
		g.pass(time.Minute, nil)
	}
	uplink := hub.hear(office, wire.Status{Hops: 1, Primary: "office"})
	hub.pass(antientropy.Far.Pace().Silence, nil)
	hub.drop(uplink)

	toHub := laptop.hear(server, wire.Status{Hops: 2, Primary: "office"})
	laptop.pass(planEvery, nil)
	laptop.say(toHub, only[wire.Status](hub.sent(hub.hear(neighbour, wire.Status{Hops: topology.NoRoute})))[0])
	for name, g := range map[string]*rig{"hub": hub, "laptop": laptop} {
		if g.pass(time.Second, nil); g.report().Status().OutOfTouch < antientropy.Far.Pace().Silence {
			t.Errorf("the %s is out of touch for only %v", name, g.report().Status().OutOfTouch)
		}
	}
}

// A sync that fails stops the replica, which could have gone on serving reads.
func TestAgeIsNotNotedOnAFullDisk(t *testing.T) {
	g := newLaptop(t)
	l := g.hear(server, wire.Status{Hops: 2, Primary: "office"})
	g.pass(time.Second, nil)
	g.step(SpaceLeft(flush.Full))
	before := g.Tail.SyncPoint()
	if g.pass(3*time.Minute, func() { g.say(l, *l.Peer.Status()) }); g.Tail.SyncPoint() != before {
		t.Error("it goes on writing")
	}
}
