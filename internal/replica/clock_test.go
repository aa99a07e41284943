package replica

import (
	"testing"
	"time"

	"emberline/internal/topology"
	"emberline/internal/wire"
)

// These tests play the peers of a whole replica, and so know package clock only by what it sends and promises.
const (
	agreedName      = "=" // among the clocks that are told
	setsName        = "#"
	wallLeadMax     = time.Minute
	clockNotedEvery = 10 * time.Minute
	drainMax        = 2 * time.Second
)

func agree(a, b time.Time) bool { return a.Sub(b).Abs() <= time.Minute }

func TestTokensExpireByTheEarlierOfTwoClocks(t *testing.T) {
	const year = 365 * 24 * time.Hour
	var wrongBy time.Duration
	g := install(t, self)
	truth := g.cfg.Wall
	g.cfg.Wall = func() time.Time { return truth().Add(wrongBy) }
	g.switchOn()
	expect := func(when string, earliest, latest time.Duration) {
		t.Helper()
		if off := g.report().TokenTime().Sub(truth()); off < earliest || off > latest {
			t.Errorf("%s, the time is out by %v; want %v to %v", when, off, earliest, latest)
		}
	}
	beaconOf := func(at time.Time, hops uint8) wire.Status {
		b := g.beacon(0)
		b.Time = at.Unix()
		b.Signature = somePrimary.Sign(b.Statement())
		return wire.Status{Hops: hops, Beacon: b}
	}

	wrongBy = year
	expect("before any beacon", -100*year, 0)
	hub := g.hear(server, beaconOf(truth().Add(year), 2))
	g.say(hub, beaconOf(truth(), 2))
	expect("after the primary's clock was set right", 0, wallLeadMax)
	g.drop(hub)
	g.pass(25*time.Minute, func() {})
	expect("cut off", 0, wallLeadMax)
	g.restart()
	expect("after a restart", -clockNotedEvery, wallLeadMax)
	g.hear(server, beaconOf(truth().Add(-48*time.Hour), topology.NoRoute))
	expect("after a beacon from before the cut", -clockNotedEvery, wallLeadMax)
	wrongBy = -year
	expect("with a slow clock", -year, -year)
}
