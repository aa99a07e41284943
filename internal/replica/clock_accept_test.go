package replica

import (
	"strings"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/replica/clock"
	"emberline/internal/replica/notes"
	"emberline/internal/wire"
)

// A skewed rig has a wall clock that a test can set, and a true time that runs on while it sleeps.
type skewed struct {
	*rig
	wrongBy, slept time.Duration
	running        func() time.Time
}

func skew(g *rig, wrongBy time.Duration) *skewed {
	s := &skewed{rig: g, wrongBy: wrongBy, running: g.cfg.Wall}
	g.cfg.Wall = func() time.Time { return s.truth().Add(s.wrongBy) }
	g.tellsClocks = true
	g.switchOn()
	return s
}

func (s *skewed) truth() time.Time { return s.running().Add(s.slept) }

func (s *skewed) clock(name string, off time.Duration) wire.Clock {
	return wire.Clock{Name: name, Milli: s.truth().Add(off).UnixMilli()}
}

func (s *skewed) expectOff(when string, want time.Duration) {
	s.t.Helper()
	s.pass(time.Second, nil)
	var accepted booking.Request
	s.submit(new(Session), Submission{ID: when, Body: cancelBody})
	s.must(accepted.Decode(s.db.log.FindTentative(when).Body))
	if off := time.Unix(int64(accepted.Accepted), 0).Sub(s.truth()); (off - want).Abs() > 10*time.Second {
		s.t.Errorf("%s, writes are dated %v from the true time; want %v", when, off, want)
	}
}

func TestALaptopsWrongClockDatesNoWrite(t *testing.T) {
	for _, wrongBy := range []time.Duration{-8 * time.Hour, 2 * time.Hour} {
		g := skew(install(t, self), wrongBy)
		up := g.say(g.greeted(server), wire.Clocks{g.clock("", 0), g.clock(agreedName, 0)})
		g.expectOff("beside its server", 0)
		if alarm := (Reporter{g.Replica}).Status().Alarm; !strings.HasPrefix(alarm, clock.AlarmText) {
			t.Errorf("a clock that is out by %v raises the alarm %q", wrongBy, alarm)
		}
		g.drop(up)
		g.expectOff("alone", 0)
		g.wrongBy = 0
		g.expectOff("once its clock is set right", 0)
		if alarm := (Reporter{g.Replica}).Status().Alarm; alarm != "" {
			t.Errorf("the alarm stays: %s", alarm)
		}
	}
}

func TestTheLastAgreedTimeIsOnlyALowerBound(t *testing.T) {
	g := skew(install(t, self), 0)
	up := g.say(g.greeted(server), wire.Clocks{g.clock("", 0), g.clock(agreedName, 0)})
	g.expectOff("at first", 0)
	g.slept = 5 * time.Hour
	g.expectOff("after a sleep, beside a link that has yet to be found dead", 0)
	g.drop(up)
	g.expectOff("after a sleep, alone", 0)

	g.wrongBy = -20 * 365 * 24 * time.Hour
	g.restart()
	g.expectOff("after a start with a dead battery", -g.slept)
	g.say(g.greeted(neighbour), wire.Clocks{g.clock("", 0)})
	g.expectOff("with a dead battery, beside another laptop", 0)
}

func TestAClockThatStoodStillWhileSwitchedOffYieldsToALaptopThatRanOn(t *testing.T) {
	g := skew(install(t, server), 0)
	g.say(g.greeted(neighbour), wire.Clocks{g.clock("", 0)})
	g.expectOff("at first", 0)
	g.slept, g.wrongBy = 6*time.Hour, -6*time.Hour
	g.restart()
	g.say(g.greeted(neighbour), wire.Clocks{g.clock("", 0), g.clock(agreedName, 0)})
	g.expectOff("after the start", 0)
	g.restart()
	g.say(g.greeted(neighbour), wire.Clocks{g.clock("", 0)})
	g.expectOff("beside a laptop that has slept", 0)
}

func TestALoneVotersClockThatIsSetBackDatesNoCommit(t *testing.T) {
	g := skew(install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, self.Name), 0)
	ridge := g.say(g.greeted(wire.Member{Name: "ridge", Site: "ridge", Role: wire.Camp}), wire.Clocks{g.clock("", 0)})
	g.pass(6*time.Second, nil)
	g.drop(ridge)
	g.wrongBy = -5 * time.Hour
	g.expectWait("e41:2")
	if g.restart(); !agree(g.Replica.clock.AcceptTime(), g.truth()) {
		t.Error("after a restart it believes its clock")
	}
	g.expectWait("e41:3")
	g.wrongBy = 0
	g.expectCommit("e41:3")
}

func TestALinkThatOpensAfterAPauseTellsNoOldTime(t *testing.T) {
	g := skew(install(t, self), 48*time.Hour)
	g.pass(5*time.Second, nil)
	g.now += time.Hour
	g.say(g.greeted(server), wire.Clocks{g.clock("", 0), g.clock(agreedName, 0)})
	g.expectOff("after the pause", 0)
}

func TestGreetingsThatWaitedThroughAPauseDateNoCommitBack(t *testing.T) {
	g, servers, _ := primaryWithTwoServers(t)
	stale := wire.Clocks{{Milli: g.Wall().UnixMilli()}}
	g.drop(servers[0])
	g.drop(servers[1])
	g.now, g.tellsClocks = g.now+time.Hour, true
	for _, name := range []string{"ridge", "creek"} {
		g.say(g.greeted(wire.Member{Name: name, Site: name, Role: wire.Camp}), stale)
	}
	if at := g.clock.CommitTime(); !agree(at, g.Wall()) {
		t.Errorf("the time is back by %v", g.Wall().Sub(at))
	}
}

func TestOneNeighbourCannotDateAnothersWrites(t *testing.T) {
	for _, off := range []time.Duration{-time.Hour, time.Hour} {
		g := skew(install(t, self), 0)
		g.say(g.greeted(neighbour), wire.Clocks{g.clock("", off), g.clock(agreedName, off), g.clock("invented", off)})
		g.expectOff("beside a laptop that speaks for others too", 0)
	}
}

func TestAPeerWhoseClockLeapsIsToldTheTimeAgain(t *testing.T) {
	g := skew(install(t, server), 0)
	laptop := g.say(g.greeted(neighbour), wire.Clocks{g.clock("", 0)})
	g.pass(time.Second, nil)
	g.sent(laptop)
	g.say(laptop, wire.Clocks{g.clock("", time.Hour)})
	g.pass(500*time.Millisecond, nil)
	told := only[wire.Clocks](g.sent(laptop))
	if len(told) != 1 || len(told[0]) != 2 || !agree(time.UnixMilli(told[0][1].Milli), g.truth()) {
		t.Errorf("it is told %v", told)
	}
}

func TestALoneVoterCommitsNothingWhileItsClockIsDisputed(t *testing.T) {
	g := skew(install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, self.Name), 7*24*time.Hour)
	g.pass(5*time.Second, nil)
	ridge, before := g.greeted(wire.Member{Name: "ridge", Site: "ridge", Role: wire.Camp}), g.db.head()
	g.submit(new(Session), Submission{ID: "e41:2", Body: cancelBody})
	g.pass(500*time.Millisecond, nil)
	g.say(ridge, wire.Clocks{g.clock("", 0)})
	g.pass(500*time.Millisecond, nil)
	if why := (Reporter{g.Replica}).Status().Stalled; g.db.head() != before || !strings.HasPrefix(why, clock.DisputeText) {
		t.Fatalf("it is at commit %d after %d, and says %q", g.db.head(), before, why)
	}
	g.wrongBy = 0
	g.pass(500*time.Millisecond, nil)
	if at := g.lastCommitTime("e41:2"); !agree(at, g.truth()) {
		t.Errorf("the commit is dated %v", at)
	}
}

func TestSlowLaptopsTakeNoServerBehindTheVotersTime(t *testing.T) {
	g := skew(install(t, server), 0)
	up := g.say(g.greeted(wire.Member{Name: "hq", Site: "office", Role: wire.Voter}), wire.Clocks{g.clock("", 0), g.clock(agreedName, 0)})
	g.pass(time.Second, nil)
	g.drop(up)
	for _, when := range []string{"in the dark", "after a restart"} {
		for _, name := range []string{"one", "two"} {
			g.say(g.greeted(wire.Member{Name: name, Site: server.Site, Role: wire.Laptop}), wire.Clocks{g.clock("", -7*time.Hour)})
		}
		g.expectOff(when, 0)
		g.restart()
	}
}

func TestAServerThatGoesByOneOtherClockSaysSo(t *testing.T) {
	g := skew(install(t, server), 0)
	g.say(g.greeted(neighbour), wire.Clocks{g.clock("", 0)})
	g.expectOff("at first", 0)
	g.restart()
	g.say(g.greeted(neighbour), wire.Clocks{g.clock("", 24*time.Hour)})
	if alarm := (Reporter{g.Replica}).Status().Alarm; !strings.Contains(alarm, "set the wrong one") {
		t.Errorf("the alarm is %q", alarm)
	}
}

func TestALaptopRemembersThatItsClockIsSlow(t *testing.T) {
	g := skew(install(t, self), -7*time.Hour)
	up := g.say(g.greeted(server), wire.Clocks{g.clock("", 0), g.clock(agreedName, 0)})
	g.expectOff("beside its server", 0)
	g.drop(up)
	g.slept = 8 * time.Hour
	g.expectOff("after a sleep", 0)
	g.restart()
	g.expectOff("after a restart", 0)
	g.wrongBy = 0
	g.expectOff("once it is set right", 0)
}

func TestACopiedFolderBringsNoSlowClockAlong(t *testing.T) {
	slow := skew(install(t, self), -7*time.Hour)
	slow.say(slow.greeted(server), wire.Clocks{slow.clock("", 0), slow.clock(agreedName, 0)})
	slow.expectOff("beside its server", 0)
	g := skew(install(t, neighbour), 0)
	g.Tail.SetNote(notes.Moment, slow.Tail.Note(notes.Moment))
	g.restart()
	if off := g.Replica.clock.AcceptTime().Sub(g.truth()); off.Abs() > time.Minute {
		t.Errorf("its time is out by %v", off)
	}
}
