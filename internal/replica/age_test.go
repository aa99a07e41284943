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
	inTouch := wire.Status{Hops: 2, Primary: "office"}

	parent := g.hear(server, inTouch)
	g.pass(5*time.Minute, nil)
	asleep += night // the monotonic clock stands still, and the link seems alive until its silence
	g.pass(nearTiming.silence, nil)
	g.Close(parent)
	g.pass(time.Second, nil)
	expect("after a suspend", night, 5*time.Second)

	g.now += night
	g.restart()
	g.pass(time.Second, nil)
	expect("after a restart", 2*night, 10*time.Second)

	g.hear(server, inTouch)
	g.pass(5*time.Minute, nil)
	expect("in reach of the primary", 0, 0)
	g.now += night
	g.restart()
	expect("after a power cut", night, touchNotedEvery)
}

// A sync that fails stops the replica, which could have gone on serving reads.
func TestAgeIsNotNotedOnAFullDisk(t *testing.T) {
	g := newLaptop(t)
	g.cfg.Wall = func() time.Time { return time.Unix(1e9, 0).Add(g.now) }
	g.hear(server, wire.Status{Hops: 2, Primary: "office"})
	g.pass(time.Second, nil)
	g.SetSpace(Full)
	before := g.tail.Mark()
	if g.pass(3*touchNotedEvery, nil); g.tail.Mark() != before {
		t.Error("it goes on writing")
	}
}
