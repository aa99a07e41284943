package replica

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/long"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

const twoOffices = "n1 voter north\nn2 voter north\ns1 voter south\nserver camp ridge\n"

// A voterCopy is what an operator has kept of a voter.
type voterCopy struct {
	of            *machine
	cfg           Config
	tail, history *storetest.Memory
}

func (m *machine) copied() voterCopy {
	cfg := m.cfg
	cfg.Roster = m.members.roster
	return voterCopy{m, cfg, m.tailDisk.Clone(), m.historyDisk.Clone()}
}

func copyOnto(to, from *storetest.Memory) {
	edits := []store.Edit{{Key: "\x00", End: "\xff"}}
	for _, p := range must(from.Scan("", "\xff", 1<<30)) {
		edits = append(edits, store.Edit{Key: p.Key, Value: p.Value})
	}
	must(0, to.Commit(edits))
}

// A rebuild is how a new machine gets its data folder.
type rebuild string

const (
	fromBackup rebuild = "restored"
	fromFiles  rebuild = "copied"
	fromNaught rebuild = "empty"
)

// rebuilt prepares a new machine in the south, whose address is that of the old one with a suffix.
func (n *network) rebuilt(c voterCopy, suffix string, how rebuild) *machine {
	self := c.cfg.Self
	self.Site, self.Addr = "south", self.Name+suffix
	g := install(n.t, self, self.Name)
	g.cfg.Seals, g.cfg.Roster, g.cfg.Succession = c.cfg.Seals, c.cfg.Roster, c.cfg.Succession
	g.cfg.Rand = rand.New(rand.NewPCG(2, uint64(len(n.hosts))))
	if how == fromNaught {
		c.tail, c.history = new(storetest.Memory), new(storetest.Memory)
	}
	copyOnto(&g.tailDisk, c.tail)
	if copyOnto(&g.historyDisk, c.history); how == fromBackup {
		g.reclaim()
	}
	n.add(g)
	m := n.hosts[len(n.hosts)-1]
	m.name = self.Addr
	for _, other := range n.in("south") {
		if other != m {
			g.cfg.Seeds = append(g.cfg.Seeds, other.name)
		}
	}
	return m
}

func (g *rig) reclaim() {
	tail := must(store.OpenTail(&g.tailDisk))
	NoteRestored(tail)
	must(tail.Flush())
}

// runRestarting also starts again the machines that ask for it.
func (n *network) runRestarting(d time.Duration) {
	for end := n.now + d; n.now < end; n.run(beat) {
		for _, m := range n.hosts {
			if m.up && m.again {
				must(m.Tail.Flush())
				n.crash(m)
				m.again = false
				n.start(m)
			}
		}
	}
}

func (n *network) in(site string) []*machine {
	return slices.DeleteFunc(slices.Clone(n.hosts), func(m *machine) bool { return m.cfg.Self.Site != site })
}

func (n *network) cut(lost bool, site string, from ...string) {
	for _, other := range from {
		n.cuts[sitesOf(site, other)] = lost
	}
}

// loseNorth has that office make a commit that nobody else gets, if it can, and lose power. Its voters are then rebuilt.
func (n *network) loseNorth(how ...rebuild) (old, successors []*machine) {
	var copies []voterCopy
	for _, m := range n.in("north") {
		old, copies = append(old, m), append(copies, m.copied())
	}
	n.mustCommit(n.machine("server"), "kept:1")
	n.cut(true, "north", "south", "ridge")
	n.commits(old[0], "lost:1", 5*time.Second)
	n.run(3 * time.Second)
	for i, m := range old {
		n.crash(m)
		m.cfg.Roster = m.members.roster
		successors = append(successors, n.rebuilt(copies[i], "b", how[i]))
	}
	for _, m := range successors {
		n.start(m)
	}
	if camp := n.machine("server"); len(successors) == len(camp.members.roster.Voters) { // it knows of no address that still holds
		n.crash(camp)
		camp.cfg.Seeds = []string{successors[0].name}
		n.start(camp)
	}
	n.runRestarting(20 * time.Second)
	n.forceIfAdvised(successors[0])
	n.mustCommit(n.machine("server"), "new:1")
	return old, successors
}

func (m *machine) mustBeShutOut() {
	m.t.Helper()
	if s := m.report().Status(); !strings.Contains(s.Alarm, "restored or moved") || s.Stalled == "" || s.Primary != "" || m.report().Disputed() == "" {
		m.t.Errorf("%s follows %q, with the alarm %q", m.name, s.Primary, s.Alarm)
	}
}

func (m *machine) mustBeWell() {
	m.t.Helper()
	if s := m.report().Status(); s.Alarm != "" || s.Stalled != "" || m.report().Disputed() != "" {
		m.t.Errorf("%s has the alarm %q, and the stall %q", m.name, s.Alarm, s.Stalled)
	}
}

func TestReplacedMachinesCommitNothingOnceTheyHaveRestarted(t *testing.T) {
	long.Only(t)
	const camp = "server camp ridge\n"
	for _, c := range []struct {
		machines string
		how      []rebuild
	}{
		{twoOffices, []rebuild{fromBackup, fromBackup}},
		{twoOffices, []rebuild{fromBackup, fromNaught}},
		{twoOffices, []rebuild{fromFiles, fromFiles}},
		{"n3 voter north\n" + twoOffices + "s2 voter south\n", []rebuild{fromNaught, fromBackup, fromNaught}},
		{"n1 voter north\ns1 voter south\ns2 voter south\n" + camp, []rebuild{fromNaught}},
		{"n1 voter north\nn2 voter north\nn3 voter north\n" + camp, []rebuild{fromBackup, fromBackup, fromBackup}},
		{"n1 voter north\n" + camp, []rebuild{fromBackup}},
	} {
		t.Run(fmt.Sprint(strings.Count(c.machines, "voter"), c.how), func(t *testing.T) {
			t.Parallel()
			n := founded(t, c.machines)
			old, successors := n.loseNorth(c.how...)
			n.cut(false, "north", "south")
			for round := range 2 {
				for _, m := range old {
					n.start(m)
				}
				n.run(beat)
				for _, m := range old {
					n.submit(m, fmt.Sprintf("%s-%d:1 book T-14", m.name, round))
				}
				head := old[0].db.head()
				n.runRestarting(15 * time.Second)
				for _, m := range old {
					if m.mustBeShutOut(); m.db.head() > head {
						t.Errorf("%s has gone on from commit %d to %d", m.name, head, m.db.head())
					}
					if id := fmt.Sprintf("%s-%d:1", m.name, round); round == 0 && successors[0].report().CommitOf(id) == 0 {
						t.Errorf("%s, which %s has acknowledged, is not committed", id, m.name)
					}
					n.crash(m)
				}
				n.cut(true, "north", "south") // it must remember
			}
			n.mustCommit(n.machine("server"), "new:2")
			for _, m := range append(n.in("south"), n.machine("server")) {
				m.mustBeWell()
			}
		})
	}
}

// The survivor is all that stands between the old machines and a second log.
func TestAVoterThatLosesItsFolderStillKnowsOfARestore(t *testing.T) {
	n := founded(t, twoOffices)
	old, successors := n.loseNorth(fromBackup, fromBackup)
	survivor := n.machine("s1")
	for _, m := range append(successors, survivor, n.machine("server")) {
		n.crash(m)
	}
	survivor.cfg.Roster = survivor.members.roster
	copyOnto(&survivor.tailDisk, new(storetest.Memory))
	copyOnto(&survivor.historyDisk, new(storetest.Memory))
	n.cut(false, "north", "south")
	for _, m := range append(old, survivor) {
		n.start(m)
	}
	if n.commits(old[0], "old:1", 30*time.Second) {
		t.Error("the old machines commit")
	}
	old[0].mustBeShutOut()
}

func TestAVoterAnswersNoPollUntilItHasKeptAClaim(t *testing.T) {
	n := founded(t, twoOffices)
	old, survivor := n.machine("n1"), n.machine("s1")
	n.crash(old)
	n.crash(n.machine("n2"))
	successor := n.rebuilt(old.copied(), "b", fromBackup)
	survivor.held[SavingTail] = true
	n.start(successor)
	waitsForSurvivor := func() bool { return strings.Contains(successor.report().Status().Stalled, "n2 and s1") }
	if n.run(2 * time.Second); !waitsForSurvivor() || len(survivor.cfg.Succession.Claims) > 0 {
		t.Errorf("the successor says %q", successor.report().Status().Stalled)
	}
	survivor.held[SavingTail] = false
	if n.run(2 * time.Second); waitsForSurvivor() || len(survivor.cfg.Succession.Claims) == 0 {
		t.Errorf("at last the successor says %q", successor.report().Status().Stalled)
	}
}

func TestACampThatKnowsOfARestoreStopsAMachineThatRanOn(t *testing.T) {
	n := founded(t, twoOffices)
	old := n.in("north")
	n.cut(true, "north", "south", "ridge")
	for _, m := range old {
		n.start(n.rebuilt(m.copied(), "b", fromBackup))
	}
	camp := n.machine("server")
	n.run(20 * time.Second)
	n.forceIfAdvised(n.machine("s1"))
	n.mustCommit(camp, "new:1")
	n.mustCommit(old[0], "old:1")
	n.cut(false, "north", "ridge")
	old[0].dials = append(old[0].dials, topology.Target{Addr: camp.name})
	if n.run(2 * time.Second); n.commits(old[1], "old:2", 20*time.Second) {
		t.Error("the old machines still commit")
	}
	for _, m := range old {
		m.mustBeShutOut()
	}
	n.mustCommit(camp, "new:2")
	camp.mustBeWell()
}

// The second restore is from the same copies as the first, by a clock that is years behind.
func TestTheLatestRestoreWinsWhateverItsClock(t *testing.T) {
	n := founded(t, twoOffices)
	early := n.machine("n1").copied()
	old, first := n.loseNorth(fromBackup, fromBackup)
	second := n.rebuilt(early, "c", fromBackup)
	right, wall := second.cfg.Wall, func() time.Time { return time.Unix(1e6, 0) }
	second.cfg.Wall = func() time.Time { return wall() }
	n.start(second)
	n.runRestarting(20 * time.Second)
	n.mustCommit(second, "new:2")
	wall = right // which ends the alarm about it
	second.mustBeWell()
	first[0].mustBeShutOut()

	// Nor does another address bring a machine back, though its clock is ahead. Only its operator can.
	moved := n.rebuilt(old[0].copied(), "d", fromFiles)
	moved.cfg.Wall = func() time.Time { return time.Unix(2e9, 0) }
	n.start(moved)
	n.runRestarting(10 * time.Second)
	moved.mustBeShutOut()
	n.crash(first[0])
	first[0].reclaim()
	n.start(first[0])
	n.runRestarting(20 * time.Second)
	n.mustCommit(first[0], "new:3")
	second.mustBeShutOut()
}

func TestALaptopCantClaimAVotersKey(t *testing.T) {
	voter := must(authority.Enrol(self.Name, "voter"))
	g := install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, self.Name)
	g.cfg.Credential, g.cfg.Claims = voter.Credential(), voter.Notary()
	g.switchOn()
	signed := func(c wire.Claim, by auth.Notary) wire.Claim {
		c.Signature = by.Sign(c.Statement())
		return c
	}
	later := wire.Claim{Certificate: voter.Certificates(), Generation: wire.Generation{Restored: 9}, Addr: "thief"}
	own, raised := later, signed(wire.Claim{Certificate: voter.Certificates(), Addr: "thief"}, voter.Notary())
	own.Certificate, raised.Generation = anyLaptop.Certificates(), later.Generation
	for i, c := range []wire.Claim{later, signed(later, anyLaptop), signed(own, anyLaptop), raised} {
		err := g.deliver(g.greeted(wire.Member{Name: fmt.Sprint("thief-", i), Role: wire.Laptop}), wire.Config{Claims: []wire.Claim{c}})
		if !errors.Is(err, auth.ErrForged) || g.report().Disputed() != "" {
			t.Errorf("claim %d: got %v, and the voter says %q", i, err, g.report().Disputed())
		}
	}
	g.say(g.greeted(neighbour), wire.Config{Claims: []wire.Claim{signed(later, voter.Notary())}})
	if g.report().Disputed() == "" {
		t.Error("a true claim counts for nothing if a laptop brings it")
	}
}

// It had been restored itself, and had yet to follow a primary when it lost power.
func TestAMachineThatWasReplacedInMidRestoreStaysShutOut(t *testing.T) {
	n := founded(t, twoOffices)
	old := n.machine("n1")
	backup := old.copied()
	n.crash(old)
	n.cut(true, "north", "south", "ridge")
	old.reclaim()
	n.start(old)
	n.run(time.Second)
	n.crash(old)
	n.run(2 * time.Second)
	successor := n.rebuilt(backup, "b", fromBackup)
	n.cut(false, "north", "south", "ridge")
	n.start(successor)
	n.mustCommit(successor, "new:1")
	n.start(old)
	n.runRestarting(10 * time.Second)
	old.mustBeShutOut()
	successor.mustBeWell()
}
