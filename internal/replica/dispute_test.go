package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/store/storetest"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

func (m *machine) mustDispute() {
	m.t.Helper()
	if why := m.report().Disputed(); !strings.Contains(why, "two logs") || m.report().Status().Alarm != why {
		m.t.Errorf("%s says %q", m.name, why)
	}
}

// forkValley lets that camp take some commits from the north, and then has the voters restored without them.
// It takes three sites, since one of two offices commits nothing by itself.
func forkValley(t *testing.T, lost int, more ...string) (n *network, valley *machine) {
	n = founded(t, "n1 voter north\nn2 voter east\ns1 voter south\nserver camp ridge\nvalley camp valley\n"+strings.Join(more, ""))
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
	n.forceIfAdvised(n.machine("s1"))
	return n, valley
}

func TestBothOfTwoLogsStopCallingAnythingFinal(t *testing.T) {
	long.Only(t)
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

func TestLaptopBehindADisputedServerCallsNothingFinal(t *testing.T) {
	n, valley := forkValley(t, 1, "e41 laptop valley\n")
	laptop := n.machine("e41")
	laptop.withheld = []string{"dials"}
	n.mustCommit(n.machine("server"), "new:1")
	n.cut(false, "valley", "south")
	n.run(10 * time.Second)
	valley.mustDispute()
	laptop.mustDispute()
}

func TestEmptiedLaptopGetsNoDisputedLog(t *testing.T) {
	n, valley := forkValley(t, 1, "e41 laptop valley\n")
	laptop := n.machine("e41")
	n.mustCommit(n.machine("server"), "new:1")
	n.cut(false, "valley", "south")
	n.run(10 * time.Second)

	n.cut(true, "valley", "south")
	n.crash(laptop)
	copyOnto(&laptop.tailDisk, new(storetest.Memory))
	copyOnto(&laptop.historyDisk, new(storetest.Memory))
	laptop.cfg.Seeds = []string{valley.name}
	n.start(laptop)
	if n.run(30 * time.Second); laptop.db.head() > 0 || laptop.start.ready {
		t.Fatalf("it has %d commits, and serves reads: %t", laptop.db.head(), laptop.start.ready)
	}
	if _, err := (Courier{valley.Replica}).Ship("", new(bayou.CSN)); !errors.Is(err, ErrCarry) {
		t.Errorf("a file with the disputed commits: %v", err)
	}
	n.cut(false, "valley", "south")
	if n.run(30 * time.Second); laptop.report().CommitOf("new:1") == 0 {
		t.Errorf("it has not got the voters' log: %+v", laptop.report().Status())
	}
}

func TestCommitsThatThePrimaryLacksRaiseTheAlarm(t *testing.T) {
	n, valley := forkValley(t, 2, "e41 laptop valley\n")
	n.machine("e41").withheld = []string{"dials"}
	n.cut(false, "valley", "south")
	n.run(45 * time.Second)
	for range 90 {
		n.run(time.Second)
		valley.mustDispute()
		n.machine("e41").mustDispute()
	}
	alarmed := func(m *machine) bool { return strings.Contains(m.report().Status().Alarm, "two logs") }
	if !slices.ContainsFunc(n.in("south"), alarmed) || !alarmed(n.machine("e41")) {
		t.Error("the voters or the laptop raise no alarm")
	}
	if camp := n.machine("server"); valley.report().PrimaryHas(valley.db.head()) || !camp.report().PrimaryHas(camp.db.head()) {
		t.Error("retire would pass the valley's server, or refuse the ridge's")
	}
}

func TestWriteThatCommitsUnderAnotherNumberThanItsReceiptsBeginsADispute(t *testing.T) {
	g, r := newLaptop(t), firstReceipt()
	r.Commit = 60_000
	g.say(g.greeted(neighbour), signedReceipts(somePrimary, r), wire.Commits{Block: someLog.span(0, 0)})
	if why := g.report().Disputed(); !strings.Contains(why, "receipt") || g.db.log.Ahead() > 0 {
		t.Errorf("it says %q, and has %d receipts left", why, g.db.log.Ahead())
	}
}

func TestVoterGivesNoDisputedLogOnceTheOtherHasAPrimary(t *testing.T) {
	voter := func(name string) wire.Member { return wire.Member{Name: name, Site: name, Role: wire.Voter} }
	for _, primary := range []string{"", "forced"} {
		g := newVoterAmong(t, "forced", "emptied")
		g.commit(someLog.blocks[0])
		other := wire.Hello{Self: voter("forced"), Commit: g.db.head(), Digest: bayou.Digest{1}}
		g.opened(other, wire.Status{Hops: topology.NoRoute, Primary: primary})
		g.work()
		g.restart()
		if l := g.opened(wire.Hello{Self: voter("emptied")}); l.Aside != (primary != "") {
			t.Errorf("the other log has the primary %q, and the emptied voter is set aside: %t", primary, l.Aside)
		}
	}
}
