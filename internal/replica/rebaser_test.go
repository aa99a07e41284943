package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

func pinnedLaptop(t *testing.T) (*rig, *Link) {
	g := newLaptop(t)
	l := g.greeted(server)
	g.start.ready = true
	for i := range 5 * bayou.BlockEntriesMax {
		g.db.log.Accept(fmt.Sprint("own:", i), cancelBody, g.cfg.Wall())
	}
	g.call(func() {})
	g.work()
	return g, l
}

func TestWaitingReaderIsWokenByTheEndOfTheReplay(t *testing.T) {
	g, _ := pinnedLaptop(t)
	var session Session
	for i := range 16 * bayou.BlockEntriesMax {
		session.Wrote(g.db.log.Accept(fmt.Sprint("more:", i), cancelBody, g.cfg.Wall()).Name)
	}
	if g.read(session, Tentative) == nil || !g.rebaser.replaying {
		t.Fatal("setup: the first reader need not wait")
	}

	for g.db.view.Busy() {
		g.moved = false
		g.must(g.read(Session{}, Tentative))
		g.doOne(Replaying)
	}
	if moved, err := g.moved, g.read(session, Tentative); err != nil || !moved {
		t.Fatalf("the first reader would get %v, and is woken: %v", err, moved)
	}
}

// Such a rebase would put the replica out of step with its camp, and its clients would force more.
func TestAReaderForcesOnlyTheRebaseThatItNeeds(t *testing.T) {
	g, l := pinnedLaptop(t)
	g.say(l, wire.Commits{Block: someLog.blocks[0]})
	read := func(s Session) error { return g.read(s, Tentative) }
	if read(Session{Commit: g.db.head() + 1}); g.db.view.Rebasing() {
		t.Fatal("a rebase began for a commit that is not here")
	}
	seen := Session{Commit: g.db.head()}
	if read(seen); !g.db.view.Rebasing() {
		t.Fatal("no rebase began for a commit that is here")
	}
	g.say(l, wire.Commits{Block: someLog.blocks[1]})
	for g.db.view.Rebasing() {
		_ = read(seen)
		g.doOne(Replaying)
	}
	if err := read(seen); err != nil || g.db.view.Rebasing() {
		t.Fatalf("after the rebase, the reader gets %v, and rebasing is %v", err, g.db.view.Rebasing())
	}
}

func TestACommittedReadGetsItsRebaseThoughTheClientsWriteIsLost(t *testing.T) {
	g, l := pinnedLaptop(t)
	g.say(l, wire.Commits{Block: someLog.blocks[0]})
	s := Session{Commit: g.db.head(), Writes: []bayou.Name{{Stream: 7, Seq: 1}}}
	if err := g.read(s, Committed); !g.db.view.Rebasing() {
		t.Fatalf("the reader is left with: %v", err)
	}
}

func TestOwnPauseDuringARebaseEarnsNoRest(t *testing.T) {
	g, l := pinnedLaptop(t)
	rebasesFor := func(b bayou.Block) bool {
		g.say(l, wire.Commits{Block: b})
		g.now += time.Second
		_ = g.read(Session{Commit: g.db.head()}, Tentative)
		return g.db.view.Rebasing()
	}
	if !rebasesFor(someLog.blocks[0]) {
		t.Fatal("no rebase began")
	}
	g.now += time.Hour
	g.work()
	if !rebasesFor(someLog.blocks[1]) {
		t.Fatal("a reader must wait while it rests")
	}
}

// replayingLaptop has just accepted more writes than one reader may replay. It returns a session that has made them.
func replayingLaptop(t *testing.T) (g *rig, session Session, lastID string) {
	g, _ = pinnedLaptop(t)
	for i := range 32 * bayou.BlockEntriesMax {
		lastID = fmt.Sprint("more:", i)
		session.Wrote(g.db.log.Accept(lastID, cancelBody, g.cfg.Wall()).Name)
	}
	return g, session, lastID
}

func TestAWriteThatIsHereIsNotUnknownDuringAReplay(t *testing.T) {
	g, _, id := replayingLaptop(t)
	var err error
	read := func() { _, err = g.service.Record(new(Session), Tentative, id) }
	if g.call(read); !errors.As(err, new(*BehindError)) {
		t.Fatalf("during the replay, a reader without a session gets: %v", err)
	}
	g.work()
	if g.call(read); err != nil {
		t.Fatalf("after the replay: %v", err)
	}
}

func TestAStaleReadStillWaitsForTheWritesThatWereMadeHere(t *testing.T) {
	g, session, _ := replayingLaptop(t)
	session.Commit = g.db.head() + 1
	session.Wrote(bayou.Name{Stream: 7, Seq: 1})
	part := g.service.WithinReach(session)
	if g.read(part, Tentative) == nil {
		t.Fatal("it is shown a view without its writes")
	}
	g.work()
	g.must(g.read(part, Tentative))
}

// pinnedWithCommits returns a laptop with a long tail, whose first ten writes have committed.
func pinnedWithCommits(t *testing.T) (*rig, []*bayou.Write) {
	g, _ := pinnedLaptop(t)
	primary, writes := newTestPrimary(), g.db.log.AcceptedAfter(0)[:10]
	must(primary.Receive(bayou.NewPeer(), writes))
	if g.commit(primary.commitAll()[0]); g.db.view.Point().Commit != 0 {
		t.Fatal("setup: the view has followed the log")
	}
	return g, writes
}

func TestAWaitingClientIsGivenItsCommitWithoutARebase(t *testing.T) {
	g, writes := pinnedWithCommits(t)
	var s Session
	var rec Record
	if g.call(func() { rec = must(g.service.Record(&s, Earliest, writes[4].ID)) }); rec.Commit != 5 || g.report().CommitOf(writes[4].ID) != 5 {
		t.Fatalf("it is given %+v", rec.Result)
	}
	neighbour, _ := pinnedWithCommits(t)
	for at, session := range map[*rig]Session{g: {}, neighbour: s} {
		at.must(at.read(session, Tentative))
		if known, _ := at.db.view.Tentative().Lookup(writes[4].ID); known.Commit != 5 || at.db.view.Rebasing() {
			t.Errorf("a list has the write as %+v, and rebasing is %v", known, at.db.view.Rebasing())
		}
	}
}

// laggingVoter has committed the write that it returns. Its view has not, for a long tail of its own.
func laggingVoter(t *testing.T) (*rig, Submission) {
	g := newVoterAmong(t)
	g.run()
	g.db.view.SetStepCost(20 * time.Microsecond)
	g.held[Drafting] = true
	sub := sending("first", bookingAt(nextYear(g)))
	sub.Ticket = g.send(new(Session), sub).Ticket
	g.accepts(batchOf("busy", 4000), 0)
	g.doOne(Drafting)
	if g.work(); g.db.head() != 1 || g.db.view.Point().Commit != 0 {
		t.Fatalf("the view is at commit %d of %d", g.db.view.Point().Commit, g.db.head())
	}
	return g, sub
}

func TestAVoterShowsNoResultAheadOfItsLog(t *testing.T) {
	g, sub := laggingVoter(t)
	cursor := g.service.Cursor()
	for _, view := range []View{Earliest, Tentative, Tentative} {
		if rec := must(g.service.Record(new(Session), view, sub.ID)); rec.Commit > g.report().Commit() {
			t.Errorf("a read gives %+v", rec.Result)
		}
	}
	if news, _, err := g.service.Changes(new(Session), &cursor, sub.ID); err != nil || len(news) > 0 {
		t.Errorf("a stream tells %+v: %v", news, err)
	}
	var s Session
	sub.StaleOK = true
	if r := g.send(&s, sub); r.Commit != 1 || s.Commit != 1 {
		t.Errorf("a retry is given %+v, in the session %+v", r, s)
	}
}

func TestAVoterRebasesAtOnceForAWaitingClient(t *testing.T) {
	g, sub := laggingVoter(t)
	g.step(Tick{Awaited: true})
	if g.work(); g.report().CommitOf(sub.ID) != 1 || g.report().Commit() != 1 {
		t.Errorf("readers see commit %d", g.report().Commit())
	}
}

func TestARetryIsNotDecidedAnewWhileTheViewLacksItsCommit(t *testing.T) {
	g, _ := pinnedLaptop(t)
	primary, retry := newTestPrimary(), Submission{ID: "sent", Body: byAdmin(bookingT14), StaleOK: true}
	primary.Accept(retry.ID, retry.Body, g.cfg.Wall())
	g.commit(primary.commitAll()[0])
	if a := g.submit(new(Session), retry); a.writes[0].offered() {
		t.Errorf("it is answered %+v", a.writes[0].answer)
	}
}

// The missed commits are few, so the log has about caught up while the backlog's results are still coming ahead of it.
func TestReceiptsShowThatABacklogIsCommitting(t *testing.T) {
	g, l := pinnedLaptop(t)
	writes, applied := g.db.log.AcceptedAfter(0), (&schema.Result{Outcome: schema.Applied}).Encode()
	g.say(l, wire.Status{Hops: 2, Ready: true, Horizon: 2 * antientropy.CatchingUpLag}, wire.Commits{Block: someLog.span(0, 0)})
	for part := range slices.Chunk(writes[:8000], 1000) {
		var list []bayou.Receipt
		for _, w := range part {
			list = append(list, bayou.Receipt{Commit: bayou.CSN(900 + w.Seq), Entry: bayou.Entry{Name: w.Name, ID: w.ID, Result: applied}})
		}
		g.now += 300 * time.Millisecond
		g.say(l, signedReceipts(somePrimary, list...), wire.Status{Hops: 2, Ready: true, Horizon: 2 * antientropy.CatchingUpLag})
		g.work()
	}
	g.say(l, wire.Status{Hops: 2, Ready: true})
	if g.work(); g.db.view.Point().Commit != 0 {
		t.Error("the whole backlog has been replayed")
	}
	if g.pass(5*time.Second, func() { g.say(l, wire.Status{Hops: 2, Ready: true}) }); g.db.view.Point().Commit == 0 {
		t.Error("the view stays behind, though the backlog has stalled")
	}
}

// The last blocks of a backlog come 50 ms apart. With a tail that stays, as in a busy camp, the view must not wait for its end.
func TestReadersKeepTheirViewUntilABacklogHasEnded(t *testing.T) {
	for _, stay := range []int{0, 1500} {
		g, _ := pinnedLaptop(t)
		view, primary, rebases := g.db.view, newTestPrimary(), 0
		writes := g.db.log.AcceptedAfter(0)
		for part := range slices.Chunk(writes[:len(writes)-stay], 700) {
			must(primary.Receive(bayou.NewPeer(), part))
			shown := view.Point().Commit
			for _, b := range primary.commitAll() {
				g.commit(b)
			}
			if g.must(g.read(Session{}, Tentative)); view.Point().Commit != shown {
				rebases++
			}
			g.now += 50 * time.Millisecond
			g.work()
		}
		if rebases > 2 || stay == 0 && view.Point().Commit != g.db.head() {
			t.Errorf("with %d writes left, the view has moved %d times, to commit %d of %d", stay, rebases, view.Point().Commit, g.db.head())
		}
		g.now += commitLull
		if g.step(Tick{}); view.Point().Commit != g.db.head() {
			t.Errorf("with %d writes left, the view stays at commit %d of %d", stay, view.Point().Commit, g.db.head())
		}
	}
}

func TestTheLastCommitsAreShownThoughNoOtherFollowsToPayForThem(t *testing.T) {
	g := newLaptop(t)
	l, view := g.greeted(server), g.db.view
	g.start.ready = true
	view.SetStepCost(100 * time.Microsecond)
	for i := range 100 {
		g.db.log.Accept(fmt.Sprint("own:", i), cancelBody, g.cfg.Wall())
	}
	var tickAt time.Duration
	g.observe = func(out Output) {
		if out.NextTick > 0 {
			tickAt = g.now + out.NextTick
		}
	}
	for i := 0; view.Point().Commit == g.db.head(); i++ {
		if i == len(someLog.blocks) {
			t.Fatal("setup: every commit paid for its replay")
		}
		g.must(g.read(Session{}, Tentative))
		g.step(Tick{})
		g.say(l, wire.Commits{Block: someLog.blocks[i]})
	}
	for end := g.now + 100*time.Millisecond; tickAt < end; g.work() { // it gets only the ticks that it asks for
		g.now = tickAt
		g.step(Tick{})
	}
	if view.Point().Commit != g.db.head() {
		t.Errorf("the view stays at commit %d of %d", view.Point().Commit, g.db.head())
	}
}

func TestACampThatFallsBehindDoesNotReplayItsTailForEveryBlock(t *testing.T) {
	const blocks, writesPerBlock, gap = 40, 25, 150 * time.Millisecond
	g, primary := newLaptop(t), newTestPrimary()
	l, view := g.greeted(server), g.db.view
	g.start.ready = true
	view.SetStepCost(10 * time.Microsecond)
	rebases := 0
	for i := range blocks {
		shown := view.Point().Commit
		g.say(l, wire.Status{Hops: 2, Ready: true, Horizon: 2 * antientropy.CatchingUpLag})
		for j := range writesPerBlock {
			g.db.log.Accept(fmt.Sprint("own:", i*writesPerBlock+j), cancelBody, g.cfg.Wall())
		}
		g.must(g.read(Session{}, Tentative))
		primary.Accept(fmt.Sprint("other:", i), cancelBody, g.cfg.Wall())
		g.commit(primary.commitAll()[0])
		g.now += gap
		g.step(Tick{})
		if g.work(); view.Point().Commit != shown {
			rebases++
		}
	}
	if rebases < 2 || rebases > blocks/3 {
		t.Errorf("the view moved on %d times in %d blocks", rebases, blocks)
	}
	g.say(l, wire.Status{Hops: 2, Ready: true})
	if g.work(); view.Point().Commit != blocks {
		t.Errorf("once the log has caught up, the view stays at commit %d", view.Point().Commit)
	}
}
