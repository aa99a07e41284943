package replica

import (
	"strings"
	"testing"
	"time"

	"emberline/internal/long"
	"emberline/internal/wire"
)

const moreCamps = "valley camp valley\nlake camp lake\nmesa camp mesa\n"

// twoAndTwo lets either office go on alone.
const twoAndTwo = twoOffices + "s2 voter south\n"

var allCamps = []string{"ridge", "valley", "lake", "mesa"}

func withArbiters(t *testing.T, machines string) *network {
	n := founded(t, machines+moreCamps)
	n.run(10 * time.Second)
	return n
}

func (n *network) mustCommitSoon(m *machine, id string) {
	n.t.Helper()
	if !n.commits(m, id, 10*time.Second) {
		n.t.Fatalf("%s is not committed after 10 s, and %s says: %s", id, m.name, m.report().Status().Stalled)
	}
}

func TestCampsWritesCommitWithoutEitherOffice(t *testing.T) {
	n := withArbiters(t, twoAndTwo)
	for _, lost := range []string{"north", "south"} {
		if got := n.machine("s1").report().Overview().Outlives; !strings.HasPrefix(got, "the loss of any one voter or north or south; 4 of the 4 camp") {
			t.Errorf("it outlives %q", got)
		}
		for _, m := range n.in(lost) {
			n.crash(m)
		}
		n.mustCommitSoon(n.machine("server"), lost+":1")
		for _, m := range n.in(lost) {
			n.start(m)
		}
		n.run(15 * time.Second)
	}
}

func TestStatusSaysThatOneCampBreaksNoTie(t *testing.T) {
	n := founded(t, twoOffices)
	n.run(5 * time.Second)
	if got := n.machine("s1").report().Overview().Outlives; got != "the loss of any one voter or south, but not of north" {
		t.Errorf("it outlives %q", got)
	}
}

func TestVoterRestartsWhileAnotherIsDown(t *testing.T) {
	for _, machines := range []string{twoOffices, threeVoters + "server camp ridge\n"} {
		n := withArbiters(t, machines)
		primary, dead, restarted := n.roles()
		n.crash(dead)
		n.mustCommit(primary, "e41:1")
		n.run(10 * time.Second)
		n.crash(restarted)
		n.start(restarted)
		n.mustCommitSoon(primary, "e41:2")
		n.start(dead)
		n.mustCommit(dead, "e41:3")
	}
}

// The south can't see that the north still runs, and its operator restores the north's voters.
func TestOfficeThatRunsOnAndItsSuccessorsNeverBothCommit(t *testing.T) {
	long.Only(t)
	for _, how := range []rebuild{fromBackup, fromFiles, fromNaught} {
		for _, withoutCamps := range []string{"north", "south"} {
			n := withArbiters(t, twoAndTwo)
			old := n.in("north")
			copies := []voterCopy{old[0].copied(), old[1].copied()}
			n.cut(true, "north", "south")
			n.cut(true, withoutCamps, allCamps...)
			for _, c := range copies {
				n.start(n.rebuilt(c, "b", how))
			}
			north, south := n.commits(old[0], "north:1", 20*time.Second), n.commits(n.machine("s1"), "south:1", 20*time.Second)
			if north != (withoutCamps == "south") || south == north {
				t.Errorf("%s, with the %s out of the camps' reach: the north commits %v, and the south %v", how, withoutCamps, north, south)
			}
		}
	}
}

func TestOnlyAVoterMayQuestionAnArbiter(t *testing.T) {
	n := founded(t, twoOffices+"e41 laptop ridge\n")
	n.run(2 * time.Second)
	for _, pair := range [][2]string{{"server", "e41"}, {"e41", "server"}} {
		m := n.machine(pair[0])
		if err := m.receive(m.links.named(pair[1], m.members.roster), wire.Arbitration{}); err == nil || !strings.Contains(err.Error(), "may arbitrate") {
			t.Errorf("%s answers %s with %v", pair[0], pair[1], err)
		}
	}
}
