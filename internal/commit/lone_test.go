package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
)

// addTrucks has every voter know of so many lone replicas, none of which is in reach.
func (c *cluster) addTrucks(n int) {
	for _, v := range c.voters {
		for i := range n {
			v.lone = append(v.lone, Lone{Name: fmt.Sprintf("t%05d", i)})
		}
	}
}

func TestAFailoverNeitherWaitsForLoneReplicasNorListsThem(t *testing.T) {
	t.Parallel()
	c := newOffices(t, []int{1, 1, 1}, 0, 1)
	c.run(reconnectTime)
	c.addTrucks(16_000)
	lost, rest := c.settle()
	lost.crash()
	c.mustGoOn(rest[0])
	for _, v := range rest {
		if v.listedLone != 0 || len(v.group.Roster().Arbiters) != 0 {
			t.Errorf("%s has listed the lone replicas %d times, and has the arbiters %v", v.name, v.listedLone, v.group.Roster().Arbiters)
		}
	}
}

func TestStatusSaysThatLoneReplicasBreakNoTie(t *testing.T) {
	t.Parallel()
	for _, offices := range [][]int{{2, 1}, {1, 1, 1}} {
		c := newOffices(t, offices, 0, 1)
		c.addTrucks(3)
		c.run(time.Second)
		if said := c.voters[0].group.Outlives(); strings.Contains(said, "voters at three sites") != (len(offices) == 2) {
			t.Errorf("with %v voters, the cluster outlives %s", offices, said)
		}
	}
}

// restoredBesideTrucks leaves two voters of three restored. Only the second has word of t00001.
func restoredBesideTrucks(t *testing.T, trucks int) (*cluster, *voter) {
	c := newOffices(t, []int{1, 1, 1}, 0, 1)
	c.addTrucks(trucks)
	c.quiesce()
	each(c.voters, (*voter).crash)
	c.voters[1].lone[1].Heard = true
	for _, v := range c.voters {
		v.record.Restored = true
		v.start()
	}
	return c, c.voters[0]
}

func TestForceNamesEveryLoneReplicaThatMayHoldLaterCommits(t *testing.T) {
	t.Parallel()
	c, v := restoredBesideTrucks(t, 4)
	c.voters[2].lone[2] = Lone{Name: "t00002", Heard: true, Ahead: bayou.CSN(len(c.commits) + 1)}
	c.voters[2].lone = append(c.voters[2].lone, Lone{Name: "t99999"})
	c.mustWait(v, "--give-up t00000,t00002,t00003,t99999`")
	wantRefusal(t, v.ask(Force, "t00000,t00002,t00003"), "--give-up t00000,t00002,t00003,t99999")
	v.forceAsAdvised()
	c.mustGoOn(v)
}

func TestOneWordGivesUpThousandsOfLoneReplicasAndNoOthers(t *testing.T) {
	t.Parallel()
	const trucks = 3000
	c, v := restoredBesideTrucks(t, trucks)
	c.mustWait(v, "--give-up all:lone`")
	refusal := v.ask(Force, "")
	wantRefusal(t, refusal, "t00000, t00002, t00003")
	if named := strings.Count(refusal.Error(), " t0"); named != trucks-1 {
		t.Errorf("the refusal names %d of the %d that are not heard", named, trucks-1)
	}
	v.forceAsAdvised()
	c.mustGoOn(v)
	c.quiesce()
	for _, v := range c.voters {
		if givenUp := v.group.Record().GivenUp; len(givenUp) != trucks-1 || slices.Contains(givenUp, "t00001") {
			t.Errorf("%s has given up %d, from %q on", v.name, len(givenUp), givenUp[:min(len(givenUp), 3)])
		}
	}
	later := bayou.CSN(len(c.commits) + 1000)
	if v.group.HearOf(later, "t00000", 0); v.group.Record().Heard.Commit == later {
		t.Error("the commits of one that was given up still count")
	}
	v.group.Rejoined("t00000")
	if v.group.HearOf(later, "t00000", v.Commit()); v.group.Record().Heard.Commit != later {
		t.Error("those of one that has followed the new log count for nothing")
	}
}

func TestAllLoneGivesUpNoCamp(t *testing.T) {
	t.Parallel()
	c := newOffices(t, []int{2, 1}, 3, 1)
	c.addTrucks(20)
	c.darken(c.servers[:2]...)
	c.voters[2].crash()
	c.run(time.Second)
	wantRefusal(t, c.voters[0].ask(Force, AllLone+",office-2"), "--give-up camp-1,camp-2,office-2,all:lone")
}
