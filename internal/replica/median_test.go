package replica

import (
	"testing"
	"time"

	"emberline/internal/wire"
)

func TestOneWrongClockDoesNotChangeTheTimeOfACommit(t *testing.T) {
	const day = 24 * time.Hour
	var wrongBy time.Duration
	g := install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, self.Name, office.Name)
	truth := g.cfg.Wall
	g.cfg.Wall = func() time.Time { return truth().Add(wrongBy) }
	g.switchOn()
	says := func(name string, off time.Duration) wire.Clock {
		return wire.Clock{Name: name, Milli: truth().Add(off).UnixMilli()}
	}
	expect := func(when string, want time.Duration) {
		t.Helper()
		if off := g.median.read().Sub(truth()); off != want {
			t.Errorf("%s, the time is out by %v; want %v", when, off, want)
		}
	}

	ridge := g.greeted(wire.Member{Name: "ridge", Site: "ridge", Role: wire.Camp})
	for _, off := range []time.Duration{day, -day} {
		g.say(ridge, wire.Clocks{says("", off), says("invented", off), says("another", off)})
		expect("beside one wrong server, which speaks for others too", 0)
	}
	g.say(g.greeted(neighbour), wire.Clocks{says("", -day)})
	expect("beside a laptop that agrees with it", 0)

	g.say(ridge, wire.Clocks{says("", 0)})
	voter := g.say(g.greeted(office), wire.Clocks{says("", 0)})
	g.now += time.Second
	for _, wrongBy = range []time.Duration{day, -day} {
		expect("with its own clock wrong", 0)
	}
	g.drop(ridge)
	g.say(voter, wire.Clocks{says("", 0), says("ridge", 0)})
	expect("with the server linked only to the other voter", 0)
	g.drop(voter)
	expect("alone", wrongBy)
}

func TestAServerTellsTheTimeOnlyWhenItsClockIsSet(t *testing.T) {
	var wrongBy time.Duration
	g := install(t, server)
	truth := g.cfg.Wall
	g.cfg.Wall = func() time.Time { return truth().Add(wrongBy) }
	voter := g.switchOn().reach(office, wire.Status{Hops: 1, Primary: office.Name})
	for _, wrongBy = range []time.Duration{0, time.Hour, 0} {
		var told []time.Duration
		g.pass(time.Minute, func() {
			g.say(voter, wire.Status{Hops: 1, Primary: office.Name, Beacon: g.beacon(0)})
			for _, clocks := range only[wire.Clocks](g.sent(voter)) {
				told = append(told, time.UnixMilli(clocks[0].Milli).Sub(truth()))
			}
		})
		if len(told) != 1 || told[0] != wrongBy {
			t.Errorf("a clock that is out by %v is told as out by %v", wrongBy, told)
		}
	}
}
