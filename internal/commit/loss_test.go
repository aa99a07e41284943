package commit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/long"
)

func commaNames(voters ...*voter) string {
	var list []string
	for _, v := range voters {
		list = append(list, v.Name)
	}
	return strings.Join(list, ",")
}

func TestLostVotersAreRemovedWithoutAPrimary(t *testing.T) {
	for _, tc := range []struct{ size, lost, restarted int }{{3, 1, 1}, {3, 1, 2}, {5, 1, 4}, {5, 2, 1}, {5, 2, 3}} {
		c := newCluster(t, tc.size, 1)
		primary, followers := c.settle()
		all := append([]*voter{primary}, followers...)
		lost, remaining := all[:tc.lost], all[tc.lost:]
		for _, v := range lost {
			v.crash()
		}
		for _, v := range remaining[:tc.restarted] {
			v.restart()
		}
		c.run(10 * time.Second)
		for _, v := range remaining {
			if why := v.group.Explain(); !strings.Contains(why, "`emberline voters remove --lost ") || !strings.Contains(why, primary.Name) {
				t.Errorf("%+v: %s says %q", tc, v.name, why)
			}
		}
		if tc.lost > 1 {
			wantRefusal(t, remaining[0].ask(RemoveLost, lost[0].Name), lost[1].Name+" does not answer")
		}
		remaining[0].mustAsk(RemoveLost, commaNames(lost...))
		for _, v := range remaining {
			if len(v.kept.Voters) != len(remaining) {
				t.Errorf("%+v: the removal was reported while %s had kept %+v", tc, v.name, v.kept)
			}
		}
		c.settle()
	}
}

func TestRemovalOfLostVotersIsRefused(t *testing.T) {
	for words, harm := range map[string]func(v *voter, backup disk){
		"does not answer": func(v *voter, _ disk) { v.crash() },
		"empty data":      func(v *voter, _ disk) { v.unnoticed = true; v.restore(disk{}) },
		"old data":        (*voter).restore,
	} {
		c := newCluster(t, 3, 1)
		lost, others := c.settle()
		backup := others[1].disk
		c.run(time.Second)
		lost.crash()
		others[0].restart()
		harm(others[1], backup)
		c.run(2 * reconnectTime)
		wantRefusal(t, others[0].ask(RemoveLost, lost.Name), words)
		wantRefusal(t, others[0].ask(RemoveLost, commaNames(lost, others[1])), "no majority")
		wantRefusal(t, others[0].ask(RemoveLost, others[0].Name), "not lost")
		if c.run(5 * time.Second); !others[0].group.recovering() {
			t.Errorf("%s: it went on", words)
		}
		c.heal()
		c.settle()
	}
}

// Each of two voters is declared lost at the other, and the third can hear both.
func TestOnlyOneOfTwoRivalRemovalsSucceeds(t *testing.T) {
	long.Only(t)
	for seed := range uint64(20) {
		c := newCluster(t, 3, seed)
		c.settle()
		rivals := c.voters[:2]
		rivals[0].cut(true, rivals[1])
		for _, v := range c.voters {
			if c.rand.IntN(3) > 0 {
				v.restart()
			}
		}
		var requests [2]*AdminRequest
		for i, v := range rivals {
			requests[i], _ = v.group.admin.Begin(RemoveLost, rivals[1-i].Name)
			c.run(c.upTo(askEvery))
		}
		c.run(20 * time.Second)
		succeeded := 0
		for i, v := range rivals {
			if over, err := v.group.admin.Outcome(requests[i]); over && err == nil {
				succeeded++
			}
		}
		if succeeded != 1 || len(c.roster.Voters) != 2 {
			t.Errorf("seed %d: %d succeeded, and the roster is %+v", seed, succeeded, c.roster)
		}
		c.heal()
		c.settle()
	}
}

// Both requests pass their checks, since all three voters run. Only the first leaves a majority.
func TestSecondRemovalIsJudgedByTheNewRoster(t *testing.T) {
	c := newCluster(t, 3, 1)
	primary, followers := c.settle()
	first, _ := primary.group.admin.Begin(RemoveLost, followers[0].Name)
	wantRefusal(t, primary.ask(RemoveLost, followers[1].Name), "no majority")
	if over, err := primary.group.admin.Outcome(first); !over || err != nil {
		t.Errorf("the first removal: %t, %v", over, err)
	}
}

// stalledPair returns the two remaining voters of three. The first has restarted, and
// has begun to remove the lost one.
func stalledPair(t *testing.T) (c *cluster, asking, other *voter) {
	c = newCluster(t, 3, 1)
	lost, remaining := c.settle()
	lost.crash()
	remaining[0].restart()
	c.run(2 * reconnectTime)
	if _, err := remaining[0].group.admin.Begin(RemoveLost, lost.Name); err != nil {
		t.Fatal(err)
	}
	return c, remaining[0], remaining[1]
}

func TestNobodyIsExcusedUntilFetchedCommitsAreDurable(t *testing.T) {
	c, asking, other := stalledPair(t)
	other.diskFrozen = true
	if c.run(3 * time.Second); !asking.group.recovering() {
		t.Fatal("it went on")
	}
	other.diskFrozen = false
	c.settle()
}

func TestReportFromAnEndedRunExcusesNobody(t *testing.T) {
	c, asking, other := stalledPair(t)
	c.await("the reports", func() bool { return asking.group.recovery.excused() != nil })
	asking.group.recovery.answers[other.ID()] = testimony{answer: answer{Incarnation: other.group.recovery.incarnation + 1}}
	if asking.group.recovery.excused() != nil {
		t.Error("an answer from another run was taken on the strength of this run's report")
	}
}

// A primary is cut off with proposals in its log. The two others commit other things, and
// then one is lost and the other restored without notice. Only a camp has those commits.
func TestCommitsThatOnlyACampHoldsAreKept(t *testing.T) {
	for _, more := range []int{1, 3, 500} { // fewer than the deposed primary has proposed, or more
		c := newCluster(t, 3, 1)
		deposed, others := c.settle()
		c.proposing = false
		c.run(time.Second)
		lost, restored, backup := others[0], others[1], others[1].disk
		deposed.cut(true, others...)
		deposed.propose(2)
		deposed.propose(2)
		c.await("another primary", func() bool { return c.primary() != deposed && c.primary() != nil && c.primary().group.CanPropose() })
		want := len(c.commits) + more
		c.primary().propose(uint64(more))
		c.await("its commits", func() bool { return len(c.commits) == want })

		lost.crash()
		restored.unnoticed = true
		restored.restore(backup)
		deposed.cut(false, restored)
		restored.camp, restored.campDelay = slices.Clone(c.commits), c.now+2*reconnectTime
		// Terms and places in the Raft log are forgotten and used again. Commits must not be.
		clear(c.terms)
		clear(c.leaders)
		c.proposing = true
		deposed.mustAsk(RemoveLost, lost.Name)
		c.settle()
		deposed.restart()
		c.settle()
	}
}
