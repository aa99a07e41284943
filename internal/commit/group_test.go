package commit

import (
	"errors"
	"strings"
	"testing"
	"time"

	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
	"emberline/internal/store"
)

// All durations in these tests are simulated.

func TestLoneVoterLeadsWithoutTimeout(t *testing.T) {
	c := newCluster(t, 1, 1)
	if took := c.await("a commit", func() bool { return len(c.commits) > 0 }); took >= electionTimeoutMin {
		t.Errorf("first commit after %v", took)
	}
}

func TestNewRefuses(t *testing.T) {
	v := newCluster(t, 1, 1).voters[0]
	var twins disk
	twins.change(Genesis(quorum.FirstRoster(v.Voter, Voter{Name: v.Name})))
	for name, saved := range map[string]store.GroupState{
		"two voters of one name": twins.group,
		"a damaged state":        {Hard: []byte{0xff}, Snapshot: v.disk.group.Snapshot},
		"a damaged entry":        {Hard: v.disk.group.Hard, Snapshot: v.disk.group.Snapshot, Entries: [][]byte{{}}},
	} {
		if _, err := New(v.config(), saved, v, 0); err == nil {
			t.Errorf("started with %s", name)
		}
	}
}

func TestLoneEmptyVoterFoundsNoCluster(t *testing.T) {
	for _, keepsRoster := range []bool{false, true} {
		c := newCluster(t, 1, 1)
		v, _ := c.settle()
		if !keepsRoster {
			v.kept = Roster{}
		}
		v.restore(disk{})
		c.run(5 * time.Second)
		if why := v.group.Explain(); !v.group.recovering() || !strings.Contains(why, "empty") {
			t.Errorf("explanation: %q", why)
		}
	}
}

func TestKilledPrimaryIsReplacedWithoutTimeout(t *testing.T) {
	for _, size := range []int{3, 5} {
		for seed := range uint64(20) {
			c := newCluster(t, size, seed)
			old, _ := c.settle()
			old.crash()
			if took := c.await("a primary", func() bool { return c.primary() != nil }); took >= electionTimeoutMin {
				t.Errorf("%d voters, seed %d: replaced after %v", size, seed, took)
			}
		}
	}
}

func TestHealthyPrimaryKeepsItsTerm(t *testing.T) {
	for name, disturb := range map[string]func(primary, follower *voter){
		"a follower loses its link": func(primary, follower *voter) {
			follower.disconnect(primary)
			follower.run(3 * time.Second)
			follower.connect(primary)
		},
		"a follower restarts": func(_, follower *voter) { follower.restart() },
		"a follower returns from behind the snapshot": func(primary, follower *voter) {
			follower.crash()
			follower.await("compaction", func() bool { return primary.group.log.Base().Index > 100 })
			follower.start()
		},
		"the whole machine stalls": func(primary, _ *voter) { primary.now += 10 * time.Second },
		"syncs take a second":      func(primary, _ *voter) { primary.syncTime = time.Second; primary.run(10 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			primary, followers := c.settle()
			term := primary.group.term
			disturb(primary, followers[0])
			c.run(time.Second)
			if now, _ := c.settle(); now.group.term != term {
				t.Errorf("term went from %d to %d", term, now.group.term)
			}
		})
	}
}

func TestDeposedPrimaryWakes(t *testing.T) {
	c := newCluster(t, 3, 1)
	old, _ := c.settle()
	c.proposing = false
	c.await("an idle primary", old.group.CanPropose)
	old.paused, c.proposing = true, true
	successor, _ := c.settle()
	old.propose(1) // the first thing that it does on waking
	old.paused = false
	if primary, _ := c.settle(); primary != successor {
		t.Errorf("%s leads instead of %s", primary.name, successor.name)
	}
}

func TestPrimaryWithDeadDiskIsReplaced(t *testing.T) {
	c := newCluster(t, 3, 1)
	old, _ := c.settle()
	old.diskFrozen = true
	c.await("another primary", func() bool { return c.primary() != nil && c.primary() != old })
	if why := old.group.Explain(); !strings.Contains(why, "disk") {
		t.Errorf("explanation: %q", why)
	}
}

func TestSnapshotWaitsForHistory(t *testing.T) {
	for name, padding := range map[string]int{"many entries": 0, "large entries": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3, 1)
			c.padding = padding
			primary, followers := c.settle()
			late := followers[0]
			late.crash()
			c.await("compaction", func() bool { return primary.group.log.Base().Index > 10 })
			c.padding = 0
			late.noFetching = true
			late.restore(disk{})
			c.run(2 * time.Second)
			if g := late.group; g.recovering() || !g.Behind() || g.Current() || !g.log.Empty() {
				t.Fatalf("without history: behind %v, log %+v: %s", g.Behind(), g.log.Last(), g.Explain())
			}
			late.noFetching = false
			c.settle()
			if kept := len(primary.disk.group.Entries); kept > raftlog.AppliedEntriesMax+2 {
				t.Errorf("%d entries on disk", kept)
			}
		})
	}
}

func TestProposalWaitsForGap(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.settle()
	c.run(time.Second)
	_, followers := c.settle()
	v := followers[0]
	v.noFetching = true
	v.cache.history = nil
	c.run(time.Second)
	if !v.group.Behind() || v.Commit() != 0 {
		t.Fatalf("behind %v at commit %d", v.group.Behind(), v.Commit())
	}
	v.noFetching = false
	c.settle()
}

type refusingHost struct{ *voter }

var errFork = errors.New("fork")

func (refusingHost) Apply([]byte) error { return errFork }

func TestApplyErrorStopsGroup(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.proposing = false
	v := c.voters[0]
	c.await("a primary", v.group.CanPropose)
	v.group.host = refusingHost{v}
	v.propose(1)
	v.group.Saved(v.point)
	if g := v.group; !errors.Is(g.Err(), errFork) || g.CanPropose() || g.Current() || g.Explain() == "" {
		t.Errorf("error %v, explanation %q", g.Err(), g.Explain())
	}
}
