package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func (m *machine) mustDispute() {
	m.t.Helper()
	if why := m.report().Disputed(); !strings.Contains(why, "two logs") || m.report().Status().Alarm != why {
		m.t.Errorf("%s says %q", m.name, why)
	}
}

// forkValley lets that camp take some commits from the north, and then has the voters restored without them.
// It takes three sites, since one of two offices commits nothing by itself.
func forkValley(t *testing.T, lost int) (n *network, valley *machine) {
	n = founded(t, "n1 voter north\nn2 voter east\ns1 voter south\nserver camp ridge\nvalley camp valley\n")
	valley, old := n.machine("valley"), n.hosts[:2]
	copies := []voterCopy{old[0].copied(), old[1].copied()}
	n.cut(true, "north", "south", "ridge")
	n.cut(true, "east", "south", "ridge")
	n.cut(true, "valley", "south", "ridge")
	for i := range lost {
		n.mustCommit(valley, fmt.Sprint("lost:", i+1))
	}
	for i, m := range old {
		n.crash(m)
		n.start(n.rebuilt(copies[i], "b", fromBackup))
	}
	n.run(20 * time.Second)
	return n, valley
}

func TestBothOfTwoLogsStopCallingAnythingFinal(t *testing.T) {
	for _, made := range []int{1, 2, 3} { // fewer commits than were lost, as many, and more
		for _, linkedFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(made, linkedFirst), func(t *testing.T) {
				t.Parallel()
				n, valley := forkValley(t, 2)
				voter, camp := n.machine("s1"), n.machine("server")
				if n.cut(!linkedFirst, "valley", "south"); linkedFirst {
					n.run(15 * time.Second)
					if why := valley.report().Disputed(); why != "" {
						t.Errorf("its log is only longer, and it says %q", why)
					}
				}
				for i := range made {
					n.mustCommit(camp, fmt.Sprint("new:", i+1))
				}
				n.cut(false, "valley", "south")
				n.run(10 * time.Second)
				valley.mustDispute()
				n.run(80 * time.Second)
				for range 60 {
					n.run(time.Second)
					valley.mustDispute()
					voter.mustDispute()
				}
				n.mustCommit(camp, "more:1") // at a replica that has met no other log
				camp.mustBeWell()

				n.cut(true, "valley", "south")
				n.crash(valley)
				n.start(valley)
				n.run(2 * disputeLasts)
				valley.mustDispute()
				voter.mustBeWell()
			})
		}
	}
}

func TestTwoLogsMeetWithNoVoterInReach(t *testing.T) {
	n, valley := forkValley(t, 1)
	camp := n.machine("server")
	n.mustCommit(camp, "new:1")
	n.mustCommit(camp, "new:2")
	n.cut(true, "ridge", "south")
	n.cut(false, "valley", "ridge")
	n.run(time.Minute)
	valley.mustDispute()
	camp.mustDispute()

	n.cut(true, "valley", "ridge")
	n.run(2 * disputeLasts)
	camp.mustDispute()
	n.cut(false, "ridge", "south")
	n.run(2 * disputeLasts)
	camp.mustBeWell()
}

func TestDigestOfACommitInsideABlock(t *testing.T) {
	g, joined := newLaptop(t), newLaptop(t)
	g.commit(someLog.span(0, 0))
	g.commit(someLog.span(1, 1))
	joined.commit(someLog.span(0, 1))
	for _, b := range someLog.blocks[:2] {
		for _, at := range []*rig{g, joined} {
			if got, known := at.db.digestAt(b.Last()); !known || got != b.Digest {
				t.Errorf("commit %d has the digest %v, and not %v", b.Last(), got, b.Digest)
			}
		}
	}
}
