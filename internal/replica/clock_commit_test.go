package replica

import (
	"testing"
	"time"

	"emberline/internal/schema"
	"emberline/internal/wire"
)

func TestOneWrongClockDoesNotChangeTheTimeOfACommit(t *testing.T) {
	const day = 24 * time.Hour
	var wrongBy time.Duration
	g := install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, self.Name, office.Name)
	truth := g.cfg.Wall
	g.cfg.Wall = func() time.Time { return truth().Add(wrongBy) }
	g.tellsClocks = true
	g.switchOn()
	says := func(name string, off time.Duration) wire.Clock {
		return wire.Clock{Name: name, Milli: truth().Add(off).UnixMilli()}
	}
	expect := func(when string, want time.Duration) {
		t.Helper()
		if off := g.clock.CommitTime().Sub(truth()); off != want {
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
	g.say(voter, wire.Clocks{says("", 0)})
	expect("with only the other voter left", 0)
	g.drop(voter)
	expect("alone", 0)
	wrongBy = time.Hour
	expect("alone, once its clock has been set", wrongBy)
}

func TestAVoterThatStartsWithAWrongClockLearnsTheAgreedTime(t *testing.T) {
	me := wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}
	stayed := install(t, me, self.Name, office.Name).switchOn()
	ridge := stayed.say(stayed.greeted(wire.Member{Name: "ridge", Site: "ridge", Role: wire.Camp}), wire.Clocks{{Milli: stayed.Wall().UnixMilli()}})
	stayed.pass(time.Second, nil)
	stayed.drop(ridge)
	voter := stayed.greeted(office)
	stayed.pass(time.Second, nil)
	told := only[wire.Clocks](stayed.sent(voter))

	started := install(t, me, self.Name, office.Name)
	started.tellsClocks = true
	started.cfg.Wall = func() time.Time { return stayed.Wall().AddDate(1, 0, 0) }
	started.switchOn().say(started.greeted(office), told[len(told)-1])
	if off := started.clock.CommitTime().Sub(stayed.Wall()); off.Abs() > time.Second {
		t.Errorf("the time is out by %v", off)
	}
}

func TestAServerTellsTheTimeOnlyWhenItsClockIsSet(t *testing.T) {
	var wrongBy time.Duration
	g := install(t, server)
	truth := g.cfg.Wall
	g.cfg.Wall = func() time.Time { return truth().Add(wrongBy) }
	voter := g.switchOn().reach(office, wire.Status{Hops: 1, Primary: office.Name})
	for _, wrongBy = range []time.Duration{0, time.Hour, 0} {
		var told []time.Duration
		listen := func() {
			g.say(voter, wire.Status{Hops: 1, Primary: office.Name, Beacon: g.beacon(0)})
			for _, clocks := range only[wire.Clocks](g.sent(voter)) {
				told = append(told, time.UnixMilli(clocks[0].Milli).Sub(truth()))
			}
		}
		listen()
		g.pass(time.Minute, listen)
		if len(told) != 1 || told[0] != wrongBy {
			t.Errorf("a clock that is out by %v is told as out by %v", wrongBy, told)
		}
	}
}

// primaryWithTwoServers has heard the right time from both. Its own wall clock is ahead of the monotonic one by *jump.
func primaryWithTwoServers(t *testing.T) (g *rig, servers []*Link, jump *time.Duration) {
	g, jump = install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, self.Name), new(time.Duration)
	wall := g.cfg.Wall
	g.cfg.Wall = func() time.Time { return wall().Add(*jump) }
	g.switchOn().pass(5*time.Second, nil)
	for _, name := range []string{"ridge", "creek"} {
		servers = append(servers, g.say(g.greeted(wire.Member{Name: name, Site: name, Role: wire.Camp}), wire.Clocks{{Milli: g.Wall().UnixMilli()}}))
	}
	return g, servers, jump
}

// lastCommitTime returns the time of the latest commit, which must be that of the write with this id.
func (g *rig) lastCommitTime(id string) time.Time {
	g.t.Helper()
	entry, _, err := g.History.Commit(g.db.head())
	if err != nil || entry.ID != id {
		g.t.Fatalf("the last commit is %q, not %s: %v", entry.ID, id, err)
	}
	var result schema.Result
	g.must(result.Decode(entry.Result))
	return time.Unix(int64(result.At), 0)
}

func TestTimesThatWaitedThroughAPauseDoNotDateACommitBack(t *testing.T) {
	g, servers, _ := primaryWithTwoServers(t)
	stale := wire.Clocks{{Milli: g.Wall().UnixMilli()}}
	g.now += 10 * time.Minute
	for _, l := range servers {
		g.say(l, stale)
	}
	g.submit(new(Session), Submission{ID: "e41:2", Body: cancelBody})
	g.pass(time.Second, nil)
	if age := g.Wall().Sub(g.lastCommitTime("e41:2")); age.Abs() > 2*time.Second {
		t.Errorf("a commit after the pause is dated back by %v", age)
	}

	g.pass(drainMax, nil)
	for _, l := range servers {
		g.say(l, wire.Clocks{{Milli: g.Wall().Add(-time.Minute).UnixMilli()}})
	}
	if behind := g.Wall().Sub(g.clock.CommitTime()); behind != time.Minute {
		t.Errorf("after two clocks of three were set back by a minute, the time is back by %v", behind)
	}
}

// To the primary, both look like a wall clock that jumps ahead.
func TestASuspendIsToldFromAClockThatWasSetAhead(t *testing.T) {
	for _, suspended := range []bool{true, false} {
		g, servers, jump := primaryWithTwoServers(t)
		*jump = time.Hour
		g.submit(new(Session), Submission{ID: "e41:2", Body: cancelBody})
		g.pass(3*time.Second, nil)
		wantAge := time.Duration(0)
		for _, l := range servers {
			if suspended {
				g.drop(l)
			} else {
				g.say(l, *l.Peer.Status())
				wantAge = *jump
			}
		}
		g.pass(time.Second, nil)
		if age := g.Wall().Sub(g.lastCommitTime("e41:2")); (age - wantAge).Abs() > 2*time.Second {
			t.Errorf("suspended %t: the commit is %v old by the primary's clock; want %v", suspended, age, wantAge)
		}
	}
}

func TestTimesThatWaitedInStalledLinksDoNotDateACommitBack(t *testing.T) {
	g, servers, _ := primaryWithTwoServers(t)
	stale := wire.Clocks{{Milli: g.Wall().UnixMilli()}}
	g.pass(5*time.Second, nil)
	for _, l := range servers {
		g.say(l, stale)
	}
	if behind := g.Wall().Sub(g.clock.CommitTime()); behind != 0 {
		t.Errorf("the time is back by %v", behind)
	}
}
