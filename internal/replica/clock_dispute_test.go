package replica

import (
	"strings"
	"testing"
	"time"

	"emberline/internal/replica/clock"
	"emberline/internal/wire"
)

const aWeek = 7 * 24 * time.Hour

func loneVoter(t *testing.T, wrongBy time.Duration) *skewed {
	g := skew(install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, self.Name), wrongBy)
	g.pass(5*time.Second, nil)
	return g
}

// meetsCamp has a server tell its clock, and go dark.
func (s *skewed) meetsCamp(off time.Duration) {
	ridge := s.say(s.greeted(wire.Member{Name: "ridge", Site: "ridge", Role: wire.Camp}), wire.Clocks{s.clock("", off)})
	s.pass(time.Second, nil)
	s.drop(ridge)
}

func (s *skewed) meetsLaptop(name, site string, off time.Duration) {
	s.say(s.greeted(wire.Member{Name: name, Site: site, Role: wire.Laptop}), wire.Clocks{s.clock("", off)})
}

func (s *skewed) expectWait(id string) {
	s.t.Helper()
	before := s.db.head()
	s.submit(new(Session), Submission{ID: id, Body: cancelBody})
	s.pass(500*time.Millisecond, nil)
	if why := (Reporter{s.Replica}).Status().Stalled; s.db.head() != before || !strings.HasPrefix(why, clock.DisputeText) {
		s.t.Fatalf("it is at commit %d after %d, and says %q", s.db.head(), before, why)
	}
}

func (s *skewed) expectCommit(id string) {
	s.t.Helper()
	s.pass(500*time.Millisecond, nil)
	if at := s.lastCommitTime(id); !agree(at, s.truth()) {
		s.t.Errorf("the commit is dated %v", at)
	}
}

func TestAClockDisputeOutlastsItsLink(t *testing.T) {
	g := loneVoter(t, aWeek)
	g.meetsCamp(0)
	g.expectWait("e41:2")
	g.wrongBy = 0
	g.expectCommit("e41:2")
}

func TestAVoterThatIsPutRightAloneWaitsForASecondClock(t *testing.T) {
	g := loneVoter(t, aWeek)
	g.meetsCamp(aWeek)
	g.wrongBy = 0
	g.restart()
	g.pass(5*time.Second, nil)
	g.meetsLaptop("far", "ridge", 0)
	g.expectWait("e41:2")
	g.meetsLaptop("near", self.Site, 0)
	g.expectCommit("e41:2")
	g.restart()
	g.pass(20*time.Second, nil)
	g.expectOff("alone again", 0)
	g.expectCommit("alone again")
}

func TestLaptopsStopALoneVoterWhoseClockIsFast(t *testing.T) {
	g := loneVoter(t, aWeek)
	g.meetsLaptop("one", self.Site, 0)
	g.meetsLaptop("two", self.Site, 0)
	g.expectWait("e41:2")

	g = loneVoter(t, 0)
	g.meetsCamp(0)
	g.meetsLaptop("one", self.Site, 0)
	g.wrongBy = aWeek
	g.expectWait("e41:2")
	g.wrongBy = 0
	g.expectCommit("e41:2")
}

func TestOneWrongLaptopStopsNoVoter(t *testing.T) {
	for _, off := range []time.Duration{-aWeek, aWeek} {
		g := loneVoter(t, 0)
		g.meetsLaptop("one", self.Site, off)
		g.submit(new(Session), Submission{ID: "e41:2", Body: cancelBody})
		g.expectCommit("e41:2")
	}
}

func TestTwoClocksThatAgreeOutvoteTwoThatDoNot(t *testing.T) {
	g := loneVoter(t, 48*time.Hour)
	for i, off := range []time.Duration{36 * time.Hour, 0, 0} {
		name := string(rune('a' + i))
		g.say(g.greeted(wire.Member{Name: name, Site: name, Role: wire.Camp}), wire.Clocks{g.clock("", off)})
	}
	g.submit(new(Session), Submission{ID: "e41:2", Body: cancelBody})
	g.expectCommit("e41:2")
}
