package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
)

// campsAtThreeOffices returns a network in which some camps have settled on their voters.
func campsAtThreeOffices(t *testing.T, camps int) *network {
	n, lines := &network{t: t, cuts: map[[2]string]bool{}, streams: map[bayou.Stream]string{}}, "v1 voter east\nv2 voter west\nv3 voter north\n"
	for i := range camps {
		lines += fmt.Sprintf("camp-%d camp site-%d\n", i, i)
	}
	n.found(lines, 0)
	return n
}

// shares counts the camps by their sources.
func (n *network) shares() []int {
	shares := make([]int, 3)
	for _, camp := range n.hosts[3:] {
		if i := slices.IndexFunc(n.hosts[:3], func(v *machine) bool { return v.name == nameOf(camp.router.Source()) }); i >= 0 {
			shares[i]++
		}
	}
	return shares
}

func (n *network) follower() int {
	return slices.IndexFunc(n.hosts, func(m *machine) bool { return m.voter.primary == nil })
}

func TestAVoterThatReturnsGetsItsShareOfTheSites(t *testing.T) {
	n := campsAtThreeOffices(t, 12)
	lost := n.follower()
	n.crash(n.hosts[lost])
	if n.run(15 * time.Second); n.shares()[lost] > 0 {
		t.Fatalf("the shares are %v", n.shares())
	}
	n.start(n.hosts[lost])
	if n.run(25 * time.Second); slices.Min(n.shares()) < 2 || slices.Max(n.shares()) > 5 {
		t.Errorf("the shares are %v", n.shares())
	}
}

func TestSitesLeaveAVoterThatIsAliveButLags(t *testing.T) {
	n := campsAtThreeOffices(t, 6)
	slow := n.follower()
	if n.shares()[slow] == 0 {
		t.Fatalf("the shares are %v", n.shares())
	}
	for i := range 40 {
		for _, e := range n.hosts[slow].ends {
			if e.peer.at.isVoter() && e.peer.at.voter.primary != nil {
				e.late += 50 * time.Millisecond // it takes in the primary's messages at half their rate
			}
		}
		n.submit(n.hosts[(slow+1)%3], fmt.Sprintf("desk:%d cancel nothing", i+1))
		n.run(100 * time.Millisecond)
	}
	if shares := n.shares(); shares[slow] > 0 || shares[0]+shares[1]+shares[2] != 6 {
		t.Errorf("the shares are %v, and it lags by %v", shares, n.hosts[slow].sharer.Load().Lag)
	}
}
