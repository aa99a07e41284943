package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/wire"
)

func TestAVoterReadsPastABacklogForTheCampsRepliesWithoutTakingIt(t *testing.T) {
	const messages = 8
	n, full := withArbiters(t, twoAndTwo), antientropy.OfferQuota.Writes
	left := n.machine("s1")
	head := left.db.head()
	for _, m := range n.in("north") {
		n.crash(m)
	}
	n.run(2 * time.Second)
	camp := campsAt(left.rig, 1)[0]
	for range messages {
		camp.offer(full) // which fails if a reply would lie unread behind the backlog
	}
	if taken := left.db.log.Uncommitted(); taken > full || left.db.head() != head {
		t.Errorf("it has taken %d writes, and %d have committed already", taken, left.db.head()-head)
	}
	if n.run(15 * time.Second); left.db.head() != head+bayou.CSN(messages*full) {
		t.Errorf("%d writes have committed in the end", left.db.head()-head)
	}
}

func TestACampRelaysABacklogOnlyAsFastAsItCommits(t *testing.T) {
	g := install(t, server).switchOn()
	up := g.reach(wire.Member{Name: "hq", Site: "office", Role: wire.Voter}, wire.Status{Primary: "hq", Ready: true})
	camp := campsAt(g, 1)[0]
	for camp.last.Seq < 16384 {
		camp.offer(256)
	}
	g.submit(new(Session), Submission{ID: "crew:1", Body: cancelBody})
	g.work()
	if ids := g.offeredOn(up); slices.Index(ids, "crew:1") != unsentRelayedMax {
		t.Fatalf("its own write goes up after %d others", slices.Index(ids, "crew:1"))
	}
	for range 16384 / unsentRelayedMax {
		g.now += 30 * time.Millisecond
		g.sent(up)
	}
	if camp.taken() < relayLimits.Floor || camp.taken() > 8192 {
		t.Fatalf("it has taken %d writes, though none has committed", camp.taken())
	}
	g.drop(up)
	if g.pass(spreadAfter+planEvery, nil); !camp.offer(256) {
		t.Errorf("it has taken %d of %d writes once it is cut off itself", camp.taken(), camp.last.Seq)
	}
}

func TestLinksGetSlackWhileTheMachineIsCrowded(t *testing.T) {
	g := newLaptop(t)
	l, usual := g.greeted(server), antientropy.Near.Pace().Silence
	silence := func() time.Duration { return g.step(Writable{Link: l}).Send.Silence }
	for range 10 {
		g.now += 3 * planEvery
		g.step(Tick{Late: 2 * planEvery})
	}
	if got := silence(); got < usual+2*time.Second {
		t.Errorf("a link may be silent for %v", got)
	}
	if g.pass(20*time.Second, nil); silence() != usual {
		t.Errorf("afterwards it may be for %v", silence())
	}
}

func TestAStartWithALongTailWaitsForNoCommitsThatCameAfterIt(t *testing.T) {
	g := newLaptop(t)
	for i := range 5 * bayou.BlockEntriesMax {
		g.db.log.Accept(fmt.Sprint("own:", i), cancelBody, g.cfg.Wall())
	}
	status := wire.Status{Commit: someLog.blocks[0].Last(), Hops: 2, Primary: "hq", Ready: true}
	l := g.reach(server, status)
	g.work()
	for range 3 { // other camps' backlogs commit faster than the link brings them
		status.Horizon = max(status.Horizon, status.Commit) + antientropy.CatchingUpLag/2
		g.say(l, status)
	}
	if g.pass(time.Second, nil); g.start.ready {
		t.Fatal("it serves reads without the commits that there were at its start")
	}
	g.say(l, wire.Commits{Block: someLog.blocks[0]})
	if g.pass(time.Second, nil); !g.start.ready {
		t.Error("it has those, and serves no reads")
	}
}
