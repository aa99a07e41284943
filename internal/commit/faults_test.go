package commit

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/long"
)

var seeds = flag.Uint64("seeds", 30, "random fault schedules for each size of group")

func TestRandomFaults(t *testing.T) {
	count := *seeds
	if !long.Tagged() {
		count = min(count, 3)
	}
	for _, size := range []int{1, 3, 5} {
		for seed := range count {
			t.Run(fmt.Sprintf("voters=%d/seed=%d", size, seed), func(t *testing.T) {
				t.Parallel()
				runFaults(t, size, seed, func(*voter) {})
			})
		}
	}
}

func TestRandomChanges(t *testing.T) {
	count := *seeds / 3
	if !long.Sweeps() {
		count = 1 // a run has up to 16 machines and one goroutine, so the race detector is slow and finds nothing
	}
	for _, size := range []int{1, 3, 5} {
		for seed := range count {
			t.Run(fmt.Sprintf("voters=%d/seed=%d", size, seed), func(t *testing.T) {
				t.Parallel()
				runFaults(t, size, seed, (*voter).changeRoster)
			})
		}
	}
}

func TestRandomLosses(t *testing.T) {
	count := *seeds / 2
	if !long.Sweeps() {
		count = 1
	}
	for _, size := range []int{3, 5} {
		for seed := range count {
			t.Run(fmt.Sprintf("voters=%d/seed=%d", size, seed), func(t *testing.T) {
				t.Parallel()
				runFaults(t, size, seed, (*voter).loseVoters)
			})
		}
	}
}

func TestSeedReproducesRun(t *testing.T) {
	for _, size := range []int{3, 5} {
		if first, second := runFaults(t, size, 1, (*voter).changeRoster), runFaults(t, size, 1, (*voter).changeRoster); first != second {
			t.Errorf("%d voters sent different messages in two runs of one seed", size)
		}
	}
}

// runFaults injects faults, heals, demands progress, and returns a hash of all messages.
// After each fault, the voter that suffered it gets to do something more.
func runFaults(t *testing.T, size int, seed uint64, more func(*voter)) uint64 {
	c := newCluster(t, size, seed)
	c.unbroken = true
	c.latency = c.upTo(40 * time.Millisecond)
	c.syncTime = c.upTo(80 * time.Millisecond)
	backups := make([][]disk, machinesMax)
	for range 60 {
		for i, v := range c.voters {
			backups[i] = append(backups[i], v.disk)
		}
		v := c.voters[c.rand.IntN(len(c.voters))]
		if primary := c.primary(); primary != nil && c.rand.IntN(3) == 0 {
			v = primary
		}
		v.suffer(backups[v.index])
		more(v)
		c.run(c.upTo([]time.Duration{30 * time.Millisecond, 300 * time.Millisecond, 1500 * time.Millisecond}[c.rand.IntN(3)]))
	}
	c.heal()
	c.removeGone()
	c.settle()
	return c.trace.Sum64()
}

func (v *voter) suffer(backups []disk) {
	peer := v.voters[v.rand.IntN(len(v.voters))]
	switch v.rand.IntN(16) {
	case 0:
		v.crash()
	case 1:
		v.restart()
	case 2:
		v.loseState(backups[v.rand.IntN(len(backups))])
	case 3:
		v.loseState(disk{})
	case 4:
		v.loseState(disk{})
		peer.restart()
	case 5:
		for _, each := range v.voters {
			each.crash()
		}
		v.loseState(backups[v.rand.IntN(len(backups))])
		v.heal()
	case 6:
		v.paused = true
	case 7:
		v.links[peer.index].deaf = true
	case 8:
		v.cut(true, v.voters...)
	case 9:
		v.disconnect(peer)
	case 10:
		v.diskFrozen = true
	case 11:
		v.proposing = !v.proposing
	case 12:
		v.mend()
	default:
		v.heal()
	}
}

// loseState keeps to the assumption that only a minority is forgetful at any moment.
func (v *voter) loseState(d disk) {
	forgetful := v.forgetfuls()
	if !v.forgetful {
		forgetful++
	}
	if forgetful <= v.tolerance() && len(v.goneVoters()) == 0 {
		v.restore(d)
	}
}

// tolerance is how many may be forgetful, even once all removals asked for have been made.
func (c *cluster) tolerance() int {
	staying := 0
	for _, v := range c.voters {
		if c.roster.Votes(v.Voter) && !v.leaving {
			staying++
		}
	}
	return max(staying-1, 0) / 2
}

func (c *cluster) forgetfuls() (n int) {
	for _, v := range c.voters {
		if v.forgetful && !c.roster.HasRemoved(v.Key) {
			n++
		}
	}
	return n
}

// changeRoster starts a new machine, or an errand that v keeps up for as long as it runs.
func (v *voter) changeRoster() {
	other := v.voters[v.rand.IntN(len(v.voters))]
	switch op := Op(v.rand.IntN(8)); {
	case op == 0 && len(v.voters) < machinesMax:
		v.enrol([]string{other.Name, fmt.Sprint("new-", len(v.voters))}[v.rand.IntN(2)]).start()
	case op == 0 || op > HandOver || v.group == nil || v.paused:
	case op == Remove:
		if target, _ := v.group.Roster().Named(other.Name); target == other.Voter && other.mayLeave() {
			_, _ = v.group.admin.Begin(op, other.Name) // it may well be refused
		}
	default:
		if e, err := v.group.admin.Begin(op, other.Name); err == nil {
			v.run(v.upTo(200 * time.Millisecond))
			v.group.admin.End(e)
		}
	}
}

// loseVoters starts a new machine, ends a voter for good, or has v declare voters lost. That
// may be true, or they may be running, and other declarations may be under way.
func (v *voter) loseVoters() {
	other := v.voters[v.rand.IntN(len(v.voters))]
	switch choice := v.rand.IntN(12); {
	case choice == 0 && len(v.voters) < machinesMax:
		v.enrol(fmt.Sprint("new-", len(v.voters))).start()
	case choice <= 2 && v.forgetfuls() == 0 && v.roster.Votes(other.Voter) && v.majorityStaysWithout(other):
		other.crash()
		other.gone, other.leaving = true, true
	case choice <= 4 && v.group != nil && !v.paused:
		lost := v.goneVoters()
		if len(lost) == 0 || v.rand.IntN(3) == 0 && v.majorityStaysWithout(other) {
			lost, other.leaving = append(lost, other), true
		}
		_, _ = v.group.admin.Begin(RemoveLost, commaNames(lost...)) // it may well be refused
	case choice == 5:
		v.run(reconnectTime) // or declarations would seldom outlast the wait for camps
	}
}

func (c *cluster) goneVoters() []*voter {
	return slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return !v.gone || !c.roster.Has(v.Voter) })
}

func (c *cluster) majorityStaysWithout(other *voter) bool {
	staying := slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return v == other || v.leaving || !c.roster.Votes(v.Voter) })
	return len(staying) >= c.roster.Majority()
}

// removeGone does what an administrator would, in a group that has healed but for its dead.
// It goes by the roster of the voter that is asked, since all may have crashed before they had kept a later one.
func (c *cluster) removeGone() {
	goneAt := func(at *voter) []*voter {
		return slices.DeleteFunc(slices.Clone(c.voters), func(v *voter) bool { return !v.gone || !at.group.roster.Has(v.Voter) })
	}
	mayBeAsked := func(v *voter) bool { return v.group != nil && c.roster.Votes(v.Voter) && len(goneAt(v)) > 0 }
	if !slices.ContainsFunc(c.voters, mayBeAsked) {
		return
	}
	for _, v := range c.voters {
		if v.group != nil {
			v.group.admin.requests = nil // their administrators have given up
		}
	}
	c.run(2 * declarationLasts)
	at := slices.IndexFunc(c.voters, func(v *voter) bool { return !v.leaving && mayBeAsked(v) })
	if at < 0 {
		at = slices.IndexFunc(c.voters, mayBeAsked)
	}
	if at >= 0 {
		c.voters[at].mustAsk(RemoveLost, commaNames(goneAt(c.voters[at])...))
	}
}

func (v *voter) mayLeave() bool {
	was := v.leaving
	if v.leaving = true; v.forgetfuls() > v.tolerance() {
		v.leaving = was
		return false
	}
	return true
}

func (v *voter) mend() {
	v.paused, v.diskFrozen = false, false
	v.cut(false, v.voters...)
	if v.group == nil {
		v.start()
	}
	for _, peer := range v.voters {
		v.connect(peer)
	}
}

func (c *cluster) heal() {
	c.proposing = true
	for _, s := range c.servers {
		s.dark, s.cutFrom = false, nil
	}
	for _, v := range c.voters {
		v.mend()
	}
}
