package replica

import (
	"strings"
	"testing"
	"time"

	"emberline/internal/replica/clock"
	"emberline/internal/wire"
)

func (s *skewed) meetsTwoLaptops(off time.Duration) {
	s.meetsLaptop("one", s.Self.Site, off)
	s.meetsLaptop("two", s.Self.Site, off)
}

func (s *skewed) expectNoWait(id string) {
	s.t.Helper()
	s.submit(new(Session), Submission{ID: id, Body: cancelBody})
	s.expectCommit(id)
}

// meetsVoter has a voter tell the time, and go dark.
func (s *skewed) meetsVoter() {
	up := s.say(s.greeted(wire.Member{Name: "hq", Site: "office", Role: wire.Voter}), wire.Clocks{s.clock("", 0), s.clock(agreedName, 0)})
	s.pass(time.Second, nil)
	s.drop(up)
}

func TestLaptopsThatAreKnownToBeWrongStopNoVoter(t *testing.T) {
	for _, off := range []time.Duration{-time.Hour, time.Hour} {
		g := loneVoter(t, 0)
		g.meetsTwoLaptops(off)
		g.meetsCamp(0)
		g.expectNoWait("e41:2")

		g.slept = 3 * time.Hour
		g.restart()
		g.pass(20*time.Second, nil)
		g.meetsTwoLaptops(off)
		g.expectNoWait("e41:3")

		g.wrongBy = aWeek
		g.expectWait("e41:4")
	}
}

func TestLaptopsThatAreSetWrongWhileLinkedStopNoVoter(t *testing.T) {
	for _, off := range []time.Duration{-time.Hour, time.Hour} {
		g := loneVoter(t, 0)
		g.meetsTwoLaptops(0)
		for _, l := range g.links.open {
			g.say(l, wire.Clocks{g.clock("", off)})
		}
		g.expectNoWait("e41:2")
	}
}

func TestLaptopsBehindTheLastAgreedTimeStopNoVoter(t *testing.T) {
	g := loneVoter(t, 0)
	g.meetsCamp(0)
	g.meetsTwoLaptops(-time.Hour)
	g.expectNoWait("e41:2")
}

// A virtual machine that is paused stops both of its clocks, and so notices nothing.
func TestLaptopsStopAVoterWhoseMachineWasPaused(t *testing.T) {
	g := loneVoter(t, 0)
	g.say(g.greeted(wire.Member{Name: "ridge", Site: "ridge", Role: wire.Camp}), wire.Clocks{g.clock("", 0)})
	dead := g.links.open[0]
	g.pass(time.Second, nil)
	g.slept, g.wrongBy = 6*time.Hour, -6*time.Hour
	g.meetsTwoLaptops(0)
	g.pass(time.Second, nil)
	g.drop(dead)
	g.expectWait("e41:2")
	if why := (Reporter{g.Replica}).Status().Stalled; !strings.Contains(why, "zone of one or two") {
		t.Errorf("it says %q", why)
	}
}

func TestLaptopsThatAreKnownToBeFastDateNoWriteAfterAPowerCut(t *testing.T) {
	g := skew(install(t, server), 0)
	g.meetsTwoLaptops(24 * time.Hour)
	g.meetsVoter()
	g.expectOff("in the dark", 0)
	g.slept = 3 * time.Hour
	g.restart()
	g.meetsLaptop("one", server.Site, 24*time.Hour)
	g.expectOff("after the power cut", 0)
}

func TestAServerThatNoVoterBoreOutYieldsToLaptopsThatAreSetRight(t *testing.T) {
	g := skew(install(t, server), time.Hour)
	g.meetsTwoLaptops(time.Hour)
	g.pass(time.Second, nil)
	for _, l := range g.links.open {
		g.say(l, wire.Clocks{g.clock("", 0)})
	}
	g.expectOff("against two", 0)
}

func TestTheTimeOutlastsARestartOnlyWithinOneBoot(t *testing.T) {
	const down, fast = 3 * time.Hour, 24 * time.Hour
	for name, c := range map[string]struct {
		boot            string
		wrongBy, laptop time.Duration
	}{
		"beside a fast laptop":       {"first", 0, fast},
		"with its clock set back":    {"first", -time.Hour, 0},
		"with a clock that had hung": {"second", -down, 0},
	} {
		g := install(t, server)
		g.cfg.Boot = clock.Boot{ID: "first", Ran: time.Minute}
		s := skew(g, 0)
		s.meetsVoter()
		s.slept, s.wrongBy, g.cfg.Boot = down, c.wrongBy, clock.Boot{ID: c.boot, Ran: time.Minute + down + c.wrongBy}
		if c.boot == "first" {
			g.cfg.Boot.Ran = time.Minute + down
		}
		s.restart()
		s.meetsLaptop("one", server.Site, c.laptop)
		s.expectOff(name, 0)
	}
}

func TestAnErrorIsForgottenOnceItsClockHasBeenSet(t *testing.T) {
	const slow = -3 * time.Hour
	for sets, want := range map[int64]time.Duration{1: -slow, 2: 0} {
		g := skew(install(t, server), 0)
		meet := func(off time.Duration, sets int64) {
			for _, name := range []string{"one", "two"} {
				g.say(g.greeted(wire.Member{Name: name, Site: server.Site, Role: wire.Laptop}), wire.Clocks{g.clock("", off), {Name: setsName, Milli: sets}})
			}
		}
		meet(slow, 1)
		g.meetsVoter()
		g.pass(5*time.Second, nil)
		g.wrongBy = -slow
		g.restart()
		meet(0, sets)
		g.expectOff("beside two right laptops", want) // without a new count, they seem as slow as ever
	}
}

func TestALaptopTellsHowOftenItsClockWasSet(t *testing.T) {
	for name, c := range map[string]struct {
		wrongBy, then, slept time.Duration
		sets                 int64
	}{
		"set ahead to the right time": {wrongBy: -3 * time.Hour, sets: 1},
		"set back":                    {wrongBy: 3 * time.Hour, sets: 1},
		"suspended":                   {wrongBy: -3 * time.Hour, then: -3 * time.Hour, slept: 8 * time.Hour},
		"nudged":                      {then: -10 * time.Second},
	} {
		g := skew(install(t, self), c.wrongBy)
		up := g.say(g.greeted(server), wire.Clocks{g.clock("", 0), g.clock(agreedName, 0)})
		g.pass(time.Second, nil)
		g.drop(up)
		g.wrongBy, g.slept = c.then, c.slept
		g.pass(5*time.Second, nil)
		g.restart()
		up = g.greeted(server)
		g.pass(time.Second, nil)
		sets := int64(0)
		for _, told := range only[wire.Clocks](g.sent(up))[0] {
			if told.Name == setsName {
				sets = told.Milli
			}
		}
		if sets != c.sets {
			t.Errorf("%s, it counts %d", name, sets)
		}
	}
}
