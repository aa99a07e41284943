package replica

import (
	"testing"
	"time"

	"emberline/internal/wire"
)

func TestAgeOutlastsRestartsAndSuspends(t *testing.T) {
	const night = 12 * time.Hour
	g, asleep := newLaptop(t), time.Duration(0)
	g.cfg.Wall = func() time.Time { return time.Unix(1e9, 0).Add(g.now + asleep) }
	expect := func(when string, age, margin time.Duration) {
		t.Helper()
		if got := g.Status().OutOfTouch; got < age || got > age+margin {
			t.Errorf("%s it is out of touch for %v, not %v", when, got, age)
		}
	}
	keepInTouch := func() *Link {
		l := g.hear(server, wire.Status{Hops: 2, Primary: "office"})
		g.pass(5*time.Minute, func() { g.must(g.Receive(l, l.status)) })
		return l
	}

	parent := keepInTouch()
	asleep += night // the monotonic clock stands still, and the link seems alive until its silence
	g.pass(nearTiming.silence, nil)
	g.Close(parent)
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
	expect("after a power cut", night, touchNotedEvery)
}

func TestAgeIncludesTheSilenceBeforeALinkWasGivenUp(t *testing.T) {
	hub, laptop := newLaptop(t), newLaptop(t)
	for _, g := range []*rig{hub, laptop} {
		g.cfg.Wall = func() time.Time { return time.Unix(1e9, 0).Add(g.now) }
		g.pass(time.Minute, nil)
	}
	uplink := hub.hear(office, wire.Status{Hops: 1, Primary: "office"})
	hub.pass(farTiming.silence, nil)
	hub.Close(uplink)
	hub.Effects()

	toHub := laptop.hear(server, wire.Status{Hops: 2, Primary: "office"})
	laptop.pass(planEvery, nil)
	laptop.must(laptop.Receive(toHub, hub.statusFor(hub.greeted(neighbour))))
	for name, g := range map[string]*rig{"hub": hub, "laptop": laptop} {
		if g.pass(time.Second, nil); g.age() < farTiming.silence {
			t.Errorf("the %s is out of touch for only %v", name, g.age())
		}
	}
}

// A sync that fails stops the replica, which could have gone on serving reads.
func TestAgeIsNotNotedOnAFullDisk(t *testing.T) {
	g := newLaptop(t)
	g.cfg.Wall = func() time.Time { return time.Unix(1e9, 0).Add(g.now) }
	l := g.hear(server, wire.Status{Hops: 2, Primary: "office"})
	g.pass(time.Second, nil)
	g.SetSpace(Full)
	before := g.tail.Mark()
	if g.pass(3*touchNotedEvery, func() { g.must(g.Receive(l, l.status)) }); g.tail.Mark() != before {
		t.Error("it goes on writing")
	}
}
