package replica

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"emberline/internal/commit"
	"emberline/internal/knownbug"
	"emberline/internal/store/storetest"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

func TestSnapshotsOfAllVotersRememberACampsSeal(t *testing.T) {
	t.Parallel()
	for _, voters := range []string{"a voter a\n", threeVoters} {
		n := founded(t, voters+"server camp ridge\n")
		first, camp, group := n.hosts[0], n.machine("server"), n.hosts[:len(n.hosts)-1]
		var copies []voterCopy
		for _, m := range group {
			must(m.Tail.Flush())
			copies = append(copies, m.copied())
		}
		n.mustCommit(camp, "e41:1")
		for i, m := range group {
			n.crash(m)
			copyOnto(&m.historyDisk, copies[i].history)
			copyOnto(&m.tailDisk, copies[i].tail)
			n.start(m)
		}
		n.run(time.Minute) // in which they have nothing to commit
		n.crash(camp)
		for _, m := range group {
			n.crash(m)
			n.start(m)
		}
		if n.commits(first, "hq:1", 20*time.Second) {
			t.Fatalf("%d voters gave commit %d out again", len(group), first.report().CommitOf("hq:1"))
		}
		if err := n.force(first, ""); err == nil || !strings.Contains(err.Error(), "ridge: not heard, and has shown results up to commit 2") {
			t.Fatalf("a force gives %v", err)
		}
		n.start(camp)
		n.run(10 * time.Second)
		first.must(n.force(first, ""))
		if n.mustCommit(first, "hq:2"); first.report().CommitOf("e41:1") != 2 {
			t.Errorf("e41:1 is now commit %d", first.report().CommitOf("e41:1"))
		}
	}
}

func TestAServerThatClaimsCommitsWithoutASealStopsNobody(t *testing.T) {
	t.Parallel()
	n := founded(t, threeVoters)
	lost, asked, _ := n.roles()
	n.crash(lost)
	n.crash(asked)
	n.start(asked)
	n.run(time.Second)
	boast := wire.Status{Commit: 1000, Hops: topology.NoRoute, Head: &wire.SealedHead{Commit: 1000}}
	l := asked.hear(server, boast)
	asked.call(func() { must(asked.voter.group.Admin().Begin(commit.RemoveLost, lost.name)) })
	for range 30 {
		asked.say(l, boast)
		n.run(time.Second)
	}
	if !n.commits(asked, "hq:1", time.Second) {
		t.Error(asked.report().Status().Stalled)
	}
}

func TestAForceStartsVotersOfWhichMostAreEmpty(t *testing.T) {
	t.Parallel()
	n := founded(t, threeVoters)
	n.mustCommit(n.hosts[2], "hq:1")
	for _, m := range n.hosts[:2] {
		n.putBack(m, new(storetest.Memory))
	}
	n.run(10 * time.Second)
	n.hosts[0].must(n.force(n.hosts[0], ""))
	if n.mustCommit(n.hosts[1], "hq:2"); n.hosts[1].report().CommitOf("hq:1") != 2 {
		t.Error("a commit is lost")
	}
}

func TestAForceGivesUpAMarkAndReadsResume(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\n")
	m := n.hosts[0]
	backup := m.historyDisk.Clone()
	n.mustCommit(m, "hq:1")
	n.run(3 * time.Second)
	copyOnto(&m.tailDisk, new(storetest.Memory))
	n.putBack(m, backup)
	n.run(10 * time.Second)
	if n.force(m, "") == nil {
		t.Fatal("the force names no site")
	}
	m.must(n.force(m, "a"))
	if n.run(10 * time.Second); !m.start.ready {
		t.Errorf("it serves no reads: %+v", m.report().Status())
	}
}

func TestAnOnlyVoterThatIsBackAtItsAddressNeedsNoForce(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\n")
	m := n.hosts[0]
	for i, addr := range []string{"elsewhere", "elsewhere", m.cfg.Self.Addr} {
		n.crash(m)
		m.cfg.Self.Addr = addr
		n.start(m)
		m.succession.own.Former = nil // this network has no such machine
		if got := n.commits(m, fmt.Sprint("hq:", i+1), 10*time.Second); got != (addr != "elsewhere") {
			t.Errorf("at %s it commits: %t", addr, got)
		}
	}
}

func TestVoterTakesFromACampWhatADamagedPrimaryCannotSend(t *testing.T) {
	t.Parallel()
	n := founded(t, threeVoters+"server camp ridge\n")
	damaged, behind, sound := n.roles()
	n.crash(behind)
	for i := range 1100 { // until the group's own log no longer has the first
		n.submit(damaged, fmt.Sprint("desk:", i, " put T-15"))
		n.run(6 * beat)
	}
	n.run(5 * time.Second)
	damaged.badUpTo = 100
	n.cuts[sitesOf(behind.name, sound.name)] = true
	n.cuts[sitesOf("ridge", sound.name)] = true // so the camp turns to the other two
	n.start(behind)
	if n.run(time.Minute); behind.db.head() != damaged.db.head() {
		t.Errorf("it has %d commits of %d", behind.db.head(), damaged.db.head())
	}
}

// Two restores that know nothing of each other are ordered by their clocks.
func TestAnEarlierRestoreByAFastClockShutsNobodyOut(t *testing.T) {
	t.Parallel()
	n := founded(t, "n1 voter north\nserver camp ridge\n")
	camp, backup := n.machine("server"), n.hosts[0].copied()
	n.crash(n.hosts[0])
	first, second := n.rebuilt(backup, "b", fromBackup), n.rebuilt(backup, "c", fromBackup)
	first.cfg.Wall = func() time.Time { return time.Unix(4e9, 0) }
	meetCamp := func(m *machine) {
		m.dials = append(m.dials, topology.Target{Addr: camp.name})
		n.runRestarting(20 * time.Second)
	}
	n.start(first)
	n.run(time.Second)
	meetCamp(first)
	n.crash(first)
	n.cut(true, "south", "ridge")
	n.start(second)
	n.run(10 * time.Second)
	second.must(n.force(second, "ridge"))
	n.cut(false, "south", "ridge")
	meetCamp(second)
	var symptom error
	if why := second.report().Disputed(); why != "" {
		symptom = errors.New(why)
	}
	knownbug.Stands(t, "vote-2", symptom)
}

func TestRestoredVoterServesNothingUntilItHasCaughtUpWithAnother(t *testing.T) {
	t.Parallel()
	n := founded(t, threeVoters)
	m := n.hosts[0]
	must(m.Tail.Flush())
	n.crash(m)
	m.reclaim()
	n.cut(true, "a", "b", "c")
	n.start(m)
	if n.run(20 * time.Second); m.start.ready {
		t.Error("it serves its backup")
	}
	clear(n.cuts)
	if n.run(20 * time.Second); !m.start.ready {
		t.Error("it serves nothing beside the others")
	}
}

func TestAForceListsACampThatOnlyTheLostDataFolderNamed(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\n")
	m := n.hosts[0]
	n.mustCommit(n.machine("server"), "e41:1")
	n.crash(n.machine("server"))
	copyOnto(&m.tailDisk, new(storetest.Memory))
	n.putBack(m, new(storetest.Memory))
	n.run(time.Second)
	if err := n.force(m, "a"); err == nil || !strings.Contains(err.Error(), "ridge: not heard") {
		t.Errorf("the force gives %v", err)
	}
}

func TestAVoterThatWasGivenUpAndReturnsAheadRaisesTheAlarm(t *testing.T) {
	t.Parallel()
	n := founded(t, threeVoters)
	restored, ahead := n.hosts[:2], n.hosts[2]
	backups := []voterCopy{restored[0].copied(), restored[1].copied()}
	n.mustCommit(ahead, "e41:1")
	n.run(3 * time.Second)
	n.crash(ahead)
	for i, m := range restored {
		n.crash(m)
		copyOnto(&m.historyDisk, backups[i].history)
		copyOnto(&m.tailDisk, backups[i].tail)
		m.reclaim()
		n.start(m)
	}
	n.run(10 * time.Second)
	restored[0].must(n.force(restored[0], "c"))
	n.start(ahead)
	if n.run(10 * time.Second); ahead.report().PrimaryHas(ahead.db.head()) {
		t.Error("it could be retired")
	}
	n.run(time.Minute)
	ahead.mustDispute()
}
