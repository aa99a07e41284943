package replica

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/long"
	"emberline/internal/release"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

const threeVoters = "a voter a\nb voter b\nc voter c\n"

func founded(t *testing.T, machines string) *network {
	n := &network{t: t, cuts: map[[2]string]bool{}, streams: map[bayou.Stream]string{}}
	n.found(machines, 0)
	return n
}

// roles returns the primary of three voters, and the other two.
func (n *network) roles() (primary, second, third *machine) {
	for i, m := range n.hosts[:3] {
		if m.up && m.voter.primary != nil {
			return m, n.hosts[(i+1)%3], n.hosts[(i+2)%3]
		}
	}
	n.t.Fatal("there is no primary")
	return
}

// commits reports whether a new write is committed at its replica within some time.
func (n *network) commits(m *machine, id string, within time.Duration) bool {
	n.submit(m, id+" book T-14")
	for end := n.now + within; n.now < end && m.report().CommitOf(id) == 0; {
		n.run(100 * time.Millisecond)
	}
	return m.report().CommitOf(id) != 0
}

func (n *network) mustCommit(m *machine, id string) {
	n.t.Helper()
	if !n.commits(m, id, 30*time.Second) {
		n.t.Fatalf("%s is not committed, and %s says: %s", id, m.name, m.report().Status().Stalled)
	}
}

// beginForce asks a voter for a forced election, as its shell would.
func (g *rig) beginForce(giveUp string) (request *commit.AdminRequest) {
	g.call(func() { request = must(g.voter.group.Admin().Begin(commit.Force, giveUp)) })
	return request
}

// force waits for the outcome.
func (n *network) force(m *machine, giveUp string) error {
	request, admin := m.beginForce(giveUp), m.voter.group.Admin()
	defer m.call(func() { admin.End(request) })
	for end := n.now + time.Minute; n.now < end; n.run(beat) {
		if over, err := admin.Outcome(request); over {
			return err
		}
	}
	return errors.New(admin.Awaited(request))
}

// forceIfAdvised runs the force that a voter's status names, if any.
func (n *network) forceIfAdvised(m *machine) {
	n.t.Helper()
	if advice := regexp.MustCompile("voters force(?: --give-up ([^`]*))?`").FindStringSubmatch(m.report().Status().Stalled); advice != nil {
		m.must(n.force(m, advice[1]))
	}
}

// putBack restarts a voter on another history, with the mark and the roster that it had.
func (n *network) putBack(m *machine, history *storetest.Memory) {
	n.crash(m)
	m.cfg.Mark, m.cfg.Roster = m.db.mark.Mark(), m.members.roster
	edits := []store.Edit{{Key: "\x00", End: "\xff"}}
	for _, p := range must(history.Scan("", "\xff", 1<<30)) {
		edits = append(edits, store.Edit{Key: p.Key, Value: p.Value})
	}
	m.must(m.historyDisk.Commit(edits))
	n.start(m)
}

func TestRestoredVotersTakeTheirCommitsBackFromACamp(t *testing.T) {
	for _, voters := range []string{"a voter a\n", threeVoters} {
		n := founded(t, voters+"server camp ridge\n")
		first, camp, group := n.hosts[0], n.machine("server"), n.hosts[:len(n.hosts)-1]
		var backups []*storetest.Memory
		for _, m := range group {
			backups = append(backups, m.historyDisk.Clone())
		}
		n.mustCommit(camp, "e41:1")
		n.run(3 * time.Second)
		n.crash(camp)
		for i, m := range group {
			n.putBack(m, backups[i])
		}
		if n.commits(first, "hq:1", 20*time.Second) {
			t.Fatalf("%d restored voters gave commit %d out again", len(group), first.report().CommitOf("hq:1"))
		}
		if why := first.report().Status().Stalled; !strings.Contains(why, "has had those up to 2") {
			t.Errorf("the status says %q", why)
		}
		n.start(camp)
		n.run(10 * time.Second)
		first.must(n.force(first, ""))
		n.mustCommit(camp, "e41:2")
		if got := fmt.Sprint(first.report().CommitOf("e41:1"), camp.report().CommitOf("e41:1")); got != "2 2" || first.report().CommitOf("hq:1") <= 2 {
			t.Errorf("e41:1 was commit 2, and is now %s", got)
		}
	}
}

// restoreVoters has the camp commit a write, and then puts the first three voters back to before it.
func (n *network) restoreVoters(camp *machine) {
	var backups []*storetest.Memory
	for _, m := range n.hosts[:3] {
		backups = append(backups, m.historyDisk.Clone())
	}
	n.mustCommit(camp, "e41:1")
	n.run(3 * time.Second)
	n.crash(camp)
	for i, m := range n.hosts[:3] {
		n.putBack(m, backups[i])
	}
	n.run(10 * time.Second)
}

func TestRestoredVoterThatMissedTheElectionCatchesUp(t *testing.T) {
	n := founded(t, threeVoters+"server camp ridge\n")
	camp, late := n.machine("server"), n.machine("c")
	n.restoreVoters(camp)
	for _, site := range []string{"a", "b", "ridge"} {
		n.cuts[sitesOf(site, late.name)] = true
	}
	n.start(camp)
	n.run(20 * time.Second)
	late.must(n.force(n.hosts[0], late.name))
	primary, _, _ := n.roles()
	clear(n.cuts)
	n.run(20 * time.Second)
	late.must(late.report().Whole())
	n.crash(primary)
	if n.mustCommit(late, "hq:1"); late.report().CommitOf("hq:1") != 3 {
		t.Errorf("the next commit is %d", late.report().CommitOf("hq:1"))
	}
}

// A laptop believes only a beacon that is later than its last, and backs off from a server that brings none.
func TestLaptopBelievesTheBeaconsOfRestoredVoters(t *testing.T) {
	n := founded(t, threeVoters+"server camp ridge\ne41 laptop ridge\n")
	laptop := n.machine("e41")
	var backups []*storetest.Memory
	for _, m := range n.hosts[:3] {
		backups = append(backups, m.historyDisk.Clone())
	}
	for round := range 2 {
		for i := range 5 {
			primary, _, _ := n.roles()
			n.crash(primary)
			n.start(primary)
			n.mustCommit(laptop, fmt.Sprint("e41:", 5*round+i+1))
		}
		n.run(20 * time.Second)
		for i, m := range n.hosts[:3] {
			n.putBack(m, backups[i])
		}
		n.run(20 * time.Second)
		laptop.must(n.force(n.hosts[0], ""))
		for end := n.now + 90*time.Second; n.now < end; n.run(time.Second) {
			if laptop.links.find(func(l *Link) bool { return l.Peer.BackedOff() }) != nil {
				t.Fatalf("after restore %d, the laptop backs off from its server", round+1)
			}
		}
		if primary, _, _ := n.roles(); laptop.router.Beacon().Term != primary.voter.primary.term {
			t.Fatalf("after restore %d, the laptop's last beacon is %+v", round+1, laptop.router.Beacon())
		}
	}
}

func TestStolenLaptopDoesNotHoldRestoredVotersUp(t *testing.T) {
	n := founded(t, threeVoters+"server camp ridge\n")
	camp, first := n.machine("server"), n.hosts[0]
	n.restoreVoters(camp)
	n.start(camp)
	n.submit(first, "hq:1 book T-14")
	n.run(5 * time.Second)
	first.beginForce(commit.AllLaptops)
	for round := 0; first.report().CommitOf("hq:1") == 0; round++ { // with a new link each time
		if round == 15 {
			t.Fatal(first.report().Status().Stalled)
		}
		l := first.hear(thief, wire.Status{Commit: 1000, Hops: 2, Ready: true})
		n.run(2 * time.Second)
		first.drop(l)
	}
}

// The thief has a voter's key, and a server's that it had issued.
func TestRestoredVoterTakesNoSealsThatAVoterMadeAfterItsRevocation(t *testing.T) {
	log := newTestPrimary()
	sealed := func(id string, r booking.Request) wire.Commits {
		log.Accept(id, r.Encode(), time.Unix(1e9, 0))
		return wire.Commits{Block: log.commitAll()[0]}
	}
	g := install(t, office, office.Name)
	g.cfg.Roster = commit.Roster{Epoch: 5, Voters: []commit.Voter{{Name: office.Name, Key: keyOf(office.Name)}}, Removed: []trust.KeyID{somePrimaryKey}}
	g.cfg.Mark.Commit = 2
	g.switchOn()
	g.beginForce("")
	g.pass(time.Second, nil)
	l := g.say(g.greeted(server), sealed("ada:1", booking.Request{
		Op: booking.Revoke, By: schema.Author{Name: "ada", Rights: schema.Admin}, Revocation: schema.Revocation{Replica: somePrimaryKey},
	}))
	if err := g.deliver(l, sealed("forged:1", booking.Request{Op: booking.Cancel, Booking: "e41:1"})); !errors.Is(err, auth.ErrForged) || g.db.head() != 1 {
		t.Errorf("got %v at commit %d", err, g.db.head())
	}
}

func TestVoterRestartsBesideOneThatIsLowOnDisk(t *testing.T) {
	n := founded(t, threeVoters)
	primary, low, restarted := n.roles()
	low.step(SpaceLeft(flush.Low))
	n.mustCommit(primary, "e41:1")
	n.crash(restarted)
	n.start(restarted)
	n.mustCommit(primary, "e41:2")
}

func TestStalledVoterNamesThoseThatTakeNoPart(t *testing.T) {
	n := founded(t, threeVoters)
	primary, low, old := n.roles()
	low.step(SpaceLeft(flush.Low))
	old.step(SpaceLeft(flush.Low)) // which is all that the others see of a release that has been outgrown
	n.run(3 * time.Second)
	primary.links.toVoter(old.members.asVoter()).Build = release.Build{Name: "0.0.7", Level: 1}
	why := primary.report().Status().Stalled
	if !strings.Contains(why, low.name+" is low on disk") || !strings.Contains(why, old.name+" runs release 0.0.7, which is too old") {
		t.Errorf("the status says %q", why)
	}
}

// mend does what a shell would for a voter that has asked to set its history aside.
func (n *network) mend(m *machine) {
	m.ended, m.badUpTo = nil, 0
	n.putBack(m, new(storetest.Memory))
}

func TestDamagedVoterStaysUntilTheEmptyOneIsWhole(t *testing.T) {
	n := founded(t, threeVoters)
	damaged, empty, sound := n.roles()
	for i := range 1100 { // until the group's own log no longer has the first
		n.submit(damaged, fmt.Sprint("desk:", i, " put T-15"))
		n.run(6 * beat)
	}
	damaged.badUpTo = 1
	n.cuts[sitesOf(empty.name, sound.name)] = true // so it has to ask the damaged one
	n.putBack(empty, new(storetest.Memory))
	n.run(30 * time.Second)
	if alarm := damaged.report().Status().Alarm; damaged.ended != nil || !strings.Contains(alarm, empty.name+" has yet to catch up") {
		t.Fatalf("the primary has ended with %v, and its alarm is %q", damaged.ended, alarm)
	}
	if err := empty.report().Whole(); err == nil {
		t.Error("the empty voter would make a backup")
	}
	n.mustCommit(sound, "e41:2")

	clear(n.cuts)
	for end := n.now + 15*time.Second; damaged.ended == nil; n.run(beat) {
		if n.now > end {
			t.Fatalf("it keeps its history for ever: %s", damaged.report().Status().Alarm)
		}
	}
	empty.must(empty.report().Whole())
	n.mend(damaged)
	n.mustCommit(damaged, "e41:3")
}

func TestDamagedVotersSetTheirHistoriesAsideOneAtATime(t *testing.T) {
	n := founded(t, threeVoters)
	for _, m := range n.hosts[:2] {
		err := m.step(Call(func(*Service) error { return store.ErrDamaged })).Err
		if _, behind := errors.AsType[*BehindError](err); !behind {
			t.Fatalf("a read that meets damage gets %v", err)
		}
	}
	for i, m := range n.hosts[:2] {
		if n.run(20 * time.Second); m.ended == nil || n.hosts[1-i].ended != nil {
			t.Fatalf("in %s's turn, it has ended with %v, and the other with %v", m.name, m.ended, n.hosts[1-i].ended)
		}
		n.mend(m)
	}
	n.mustCommit(n.hosts[2], "e41:1")
}

// Such a voter has every commit and serves reads, but a backup of it would restore an empty voter.
func TestVoterWithoutTheGroupsLogIsNotFitForABackup(t *testing.T) {
	n := founded(t, threeVoters)
	for _, m := range n.hosts[:2] {
		n.putBack(m, new(storetest.Memory))
	}
	n.run(20 * time.Second)
	if m := n.hosts[0]; !m.start.ready || m.report().Whole() == nil {
		t.Errorf("it is ready: %t, and lacks %v", m.start.ready, m.report().Whole())
	}
	n.hosts[2].must(n.hosts[2].report().Whole())
}

func TestNewSeasonDoesNotStopTheReadsOfAReplicaThatIsBehind(t *testing.T) {
	for _, wasReady := range []bool{false, true} {
		g := newLaptop(t)
		primary := newTestPrimary()
		primary.Accept("a:1", cancelBody, g.Wall())
		g.commit(primary.commitAll()[0])
		g.run()
		g.cfg.WasReady = wasReady
		g.restart()
		l := g.hear(server, wire.Status{Commit: 50_000, Hops: 2, Ready: true})
		g.pass(3*time.Second, func() { g.say(l, *l.Peer.Status()) })
		if err := g.read(Session{}, Committed); (err == nil) != wasReady {
			t.Errorf("it had served before: %t, and a read gets %v", wasReady, err)
		}
	}
}

// The restarted voter may have acknowledged commits that only the dead one holds, and can't know
// that its folder is current. Only camps could tell it that no such commits were made.
func TestWithoutCampsAVoterThatRestartsWaitsForADeadOne(t *testing.T) {
	n := founded(t, threeVoters)
	primary, dead, restarted := n.roles()
	n.crash(dead)
	n.mustCommit(primary, "e41:1")
	n.run(3 * time.Second) // it has saved everything, as at a clean stop
	n.crash(restarted)
	n.start(restarted)
	if n.commits(primary, "e41:2", time.Minute) {
		t.Error("the restarted voter helps to commit")
	}
	if why := restarted.report().Status().Stalled; !strings.Contains(why, "--lost "+dead.name) {
		t.Errorf("the status says %q", why)
	}
	n.start(dead)
	n.mustCommit(primary, "e41:3")
}

// withACommitThatOnlyACampKnowsOf has the primary die between committing a write and telling its follower so. It returns the write's hash.
func withACommitThatOnlyACampKnowsOf(t *testing.T) (n *network, lost, follower, third *machine, want bayou.BodyHash) {
	n = founded(t, threeVoters+"server camp ridge\n")
	lost, follower, third = n.roles()
	camp := n.machine("server")
	n.crash(third)
	n.cuts[sitesOf("ridge", follower.name)] = true
	n.run(20 * time.Second)
	n.submit(lost, "e41:1 book T-14")
	for lost.db.head() < 2 {
		n.run(beat)
	}
	n.crash(follower)
	if n.run(2 * time.Second); follower.History.Synced() != 1 || camp.db.head() != 2 {
		t.Fatalf("the follower has saved commit %d, and the camp has %d", follower.History.Synced(), camp.db.head())
	}
	want = must(lost.History.Hash(2))
	n.crash(lost)
	clear(n.cuts)
	n.start(follower)
	n.start(third)
	n.run(15 * time.Second)
	return n, lost, follower, third, want
}

func TestRemovalOfALostVoterLosesNoHashThatAnotherHas(t *testing.T) {
	n, lost, follower, third, want := withACommitThatOnlyACampKnowsOf(t)
	follower.call(func() { must(follower.voter.group.Admin().Begin(commit.RemoveLost, lost.name)) })
	n.mustCommit(follower, "e41:2")
	n.run(3 * time.Second)
	for _, m := range []*machine{follower, third} {
		if m.History.Truncated() != 2 {
			t.Errorf("%s did not take the commit from the camp", m.name)
		}
		saved := must(store.OpenHistory(m.historyDisk.Clone(), 10))
		if got := must(saved.Hash(2)); got != want || must(m.History.Request(2)).Hash != want {
			t.Errorf("%s has the hash %x, not %x", m.name, got, want)
		}
	}
}

// The proposal may not be known to be committed for a long time, and the voter answers clients meanwhile.
func TestAVoterTakesTheHashOfACampsCommitFromItsOwnProposalAtOnce(t *testing.T) {
	n, lost, follower, _, want := withACommitThatOnlyACampKnowsOf(t)
	follower.call(func() { must(follower.voter.group.Admin().Begin(commit.RemoveLost, lost.name)) })
	for end := n.now + time.Minute; follower.db.head() < 2 && n.now < end; {
		n.run(beat)
	}
	if got := must(follower.History.Hash(2)); got != want || follower.History.Truncated() != 2 {
		t.Errorf("it has the hash %x, not %x, and no bodies up to commit %d", got, want, follower.History.Truncated())
	}
}

// withAVoterThatMissedAProposal has the last of four voters take a commit from the camp, and be down until the entry
// has left the group's log. It returns that commit's hash.
func withAVoterThatMissedAProposal(t *testing.T) (n *network, voters []*machine, want bayou.BodyHash) {
	if !long.Sweeps() {
		t.Skip("over a thousand blocks")
	}
	n = founded(t, threeVoters+"d voter d\ne voter e\nserver camp ridge\n")
	voters = slices.Clone(n.hosts[:5])
	leading := func() int {
		return slices.IndexFunc(voters, func(m *machine) bool { return m.up && m.voter.primary != nil })
	}
	lost := voters[leading()]
	voters = slices.DeleteFunc(voters, func(m *machine) bool { return m == lost })
	last := voters[3]
	n.crash(last)
	for _, m := range voters {
		n.cuts[sitesOf("ridge", m.name)] = true
	}
	n.run(20 * time.Second)
	n.submit(lost, "e41:1 book T-14")
	for lost.db.head() < 2 {
		n.run(beat)
	}
	for _, m := range voters {
		n.crash(m)
	}
	n.run(2 * time.Second)
	want = must(lost.History.Hash(2))
	n.crash(lost)
	clear(n.cuts)
	for _, m := range voters {
		n.start(m)
	}
	n.run(15 * time.Second)
	voters[0].call(func() { must(voters[0].voter.group.Admin().Begin(commit.RemoveLost, lost.name)) })
	for end := n.now + time.Minute; leading() < 0 && n.now < end; {
		n.run(beat)
	}
	n.crash(last)
	primary := voters[leading()]
	for i := range 1100 {
		n.submit(primary, fmt.Sprint("h7:", i+1, " book T-14"))
		n.run(30 * time.Millisecond)
	}
	return n, voters, want
}

func TestAVoterThatMissesTheProposalOfACampsCommitGetsItsHash(t *testing.T) {
	n, voters, want := withAVoterThatMissedAProposal(t)
	last := voters[3]
	n.start(last)
	n.mustCommit(last, "e41:2")
	if got := must(last.History.Hash(2)); got != want {
		t.Errorf("it has the hash %x, not %x", got, want)
	}
}

// No primary answers it before it is elected itself.
func TestAPrimaryGetsTheHashOfACampsCommitFromItsFollowers(t *testing.T) {
	n, voters, want := withAVoterThatMissedAProposal(t)
	last, others := voters[3], voters[:3]
	for _, m := range others {
		m.withheld = []string{"hashes"}
	}
	n.start(last)
	n.mustCommit(last, "e41:2")
	for end := n.now + 10*time.Minute; last.voter.primary == nil; n.run(beat) {
		if i := slices.IndexFunc(others, func(m *machine) bool { return m.voter.primary != nil }); i >= 0 {
			n.run(3 * time.Second)
			n.crash(others[i])
			n.start(others[i])
		}
		if n.now > end {
			t.Fatal("it is never elected")
		}
	}
	if !last.voter.lacksHash(2) {
		t.Fatal("it has the hash already")
	}
	for _, m := range others {
		m.withheld = nil
	}
	n.run(3 * time.Second)
	if got := must(last.History.Hash(2)); got != want {
		t.Errorf("it has the hash %x, not %x", got, want)
	}
}

// The follower has saved an archive, and not heard that it is committed. The camp has started from its base, so it can't say.
func TestRemovalOfALostVoterBesideACampThatHasArchivedACommit(t *testing.T) {
	for name, saved := range map[string]bool{"the follower has the proposal": true, "its disk has gone back unnoticed": false} {
		n := founded(t, threeVoters+"server camp ridge\n")
		lost, follower, third := n.roles()
		camp := n.machine("server")
		n.crash(third)
		n.cuts[sitesOf("ridge", follower.name)] = true
		n.run(20 * time.Second)
		before := follower.historyDisk.Clone()
		lost.submit(new(Session), Submission{ID: "archive", Body: byAdmin(booking.Request{Op: booking.Archive, Before: 1})})
		for lost.db.head() < 2 {
			n.run(beat)
		}
		n.crash(follower)
		lost.backUp()
		n.run(5 * time.Second)
		n.crash(lost)
		n.crash(camp)
		if clear(n.cuts); !saved {
			follower.historyDisk = *before.Clone()
		}
		for _, m := range []*machine{camp, follower, third} {
			n.start(m)
		}
		if n.run(15 * time.Second); camp.History.Bases().Floor().Commit != 2 || follower.db.head() != 1 {
			t.Fatalf("the camp starts from commit %d, and the follower is at %d", camp.History.Bases().Floor().Commit, follower.db.head())
		}
		third.call(func() { must(third.voter.group.Admin().Begin(commit.RemoveLost, lost.name)) })
		if goOn := n.commits(third, "e41:1", time.Minute); goOn != saved {
			t.Fatalf("commits go on when %s: %t", name, goOn)
		}
		if !saved {
			continue
		}
		if n.run(30 * time.Second); camp.db.log.Head() != third.db.log.Head() {
			t.Errorf("the camp is at %+v, and the voters are at %+v", camp.db.log.Head(), third.db.log.Head())
		}
	}
}

func TestVoterThatIsCutFromThePrimaryAloneBlamesTheLink(t *testing.T) {
	n := founded(t, threeVoters)
	primary, cut, other := n.roles()
	n.cut(true, cut.name, primary.name)
	n.run(10 * time.Second)
	if why := cut.report().Status().Stalled; strings.Contains(why, "--lost") || !strings.Contains(why, other.name+" follows "+primary.name) {
		t.Errorf("the status says %q", why)
	}
}
