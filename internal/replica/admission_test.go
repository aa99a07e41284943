package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/replica/admit"
	"emberline/internal/wire"
)

// A sendingCamp offers a voter the writes of one stream.
type sendingCamp struct {
	g     *rig
	link  *Link
	last  bayou.Name
	body  string
	since bayou.Stamp
}

func campsAt(g *rig, n int) (camps []*sendingCamp) {
	for i := range n {
		name := fmt.Sprint("camp-", i)
		camps = append(camps, &sendingCamp{g, g.greeted(wire.Member{Name: name, Site: name, Role: wire.Camp}), bayou.Name{Stream: bayou.Stream(100 + i)}, cancelBody, 0})
	}
	return camps
}

// offer sends the next n writes, and reports whether they have entered the log at once.
func (c *sendingCamp) offer(n int) bool {
	var m wire.Writes
	for len(m) < n {
		c.last.Seq++
		m = append(m, &bayou.Write{Name: c.last, Stamp: c.since + bayou.Stamp(c.last.Seq), ID: fmt.Sprintf("c%d:%d", c.last.Stream, c.last.Seq), Body: c.body})
	}
	c.g.say(c.link, m)
	return c.taken() == int(c.last.Seq)
}

func (c *sendingCamp) taken() int { return int(c.g.db.log.Held(c.last.Stream)) }

// serve lets the primary commit what it has, too slowly for the window to grow. It returns the camps that get writes in meanwhile.
func serve(g *rig, camps []*sendingCamp) (served string) {
	var before []int
	for _, c := range camps {
		before = append(before, c.taken())
	}
	g.held[Drafting] = true
	g.pass(3*planEvery, nil)
	g.doOne(Drafting)
	g.pass(3*planEvery, nil)
	for i, c := range camps {
		served += strings.Repeat(fmt.Sprint(i), c.taken()/partWrites-before[i]/partWrites)
	}
	return served
}

func batchOf(client string, n int) *WriteCall {
	subs := make([]Submission, n)
	for i := range subs {
		subs[i] = Submission{ID: fmt.Sprint(client, ":", i+1), Body: cancelBody}
	}
	return callOf(new(Session), subs...)
}

func (g *rig) accepts(c *WriteCall, age time.Duration) bool {
	g.step(Call(func(sv *Service) error { must(sv.Advance(c, age)); return nil }))
	return c.Accepted()
}

// stalledPrimary returns a primary whose draft stands still.
func stalledPrimary(t *testing.T) *rig {
	g := newVoterAmong(t)
	g.run()
	g.held[Drafting] = true
	return g
}

func TestReturningCampsAreServedInTurnAndKeepTheQueueShort(t *testing.T) {
	g, full := stalledPrimary(t), antientropy.OfferQuota.Writes
	camps := campsAt(g, 9)
	returning, staying := camps[:8], camps[8]
	for _, c := range returning {
		c.offer(full)
		c.offer(full)
	}
	for !slices.ContainsFunc(returning, func(c *sendingCamp) bool { return c.taken() == 2*full }) {
		if serve(g, returning); !staying.offer(30) || g.db.log.Uncommitted() > 2*full+staying.taken() {
			t.Fatalf("the camp that stays has got %d writes in, and %d are queued", staying.taken(), g.db.log.Uncommitted())
		}
		for _, c := range returning {
			if lead := returning[0].taken() - c.taken(); lead < 0 || lead > partWrites {
				t.Fatalf("one camp has got %d writes in, and another %d", returning[0].taken(), c.taken())
			}
		}
	}
}

// commitAfter lets the primary commit all that it has now, once some time has passed.
func commitAfter(g *rig, d time.Duration) {
	all := g.db.head() + bayou.CSN(g.db.log.Uncommitted())
	for g.pass(d, nil); g.db.head() < all && g.doOne(Drafting); {
		g.work()
	}
}

func TestSlowCommitsKeepTheQueueAtOneMessage(t *testing.T) {
	g, full := stalledPrimary(t), antientropy.OfferQuota.Writes
	camps := campsAt(g, 9)
	returning, staying := camps[:8], camps[8]
	for _, c := range returning {
		c.offer(full)
		c.offer(full)
	}
	for range 2 * len(returning) {
		if first, second := staying.offer(30), staying.offer(30); !first || !second || g.db.log.Uncommitted() > full+60 {
			t.Fatalf("the camp that stays has got %d writes in, and %d are queued", staying.taken(), g.db.log.Uncommitted())
		}
		commitAfter(g, voterLimits.Delay+planEvery)
	}
	if last := returning[len(returning)-1]; last.taken() < partWrites {
		t.Errorf("the last camp has got %d writes in", last.taken())
	}
}

func TestAVoterTakesInMoreWhileCommitsAreQuick(t *testing.T) {
	g := stalledPrimary(t)
	camp := campsAt(g, 1)[0]
	for range 16 {
		camp.offer(antientropy.OfferQuota.Writes)
	}
	var queued []int
	for range 6 {
		queued = append(queued, g.db.log.Uncommitted())
		commitAfter(g, 0)
	}
	if queued[0] != partWrites || slices.Min(queued[1:]) <= satedWrites || slices.Max(queued) > satedWrites+2*partWrites {
		t.Errorf("it had %v writes queued", queued)
	}
}

func TestEveryReturningCampGetsItsFirstWritesInSoon(t *testing.T) {
	g := stalledPrimary(t)
	camps := campsAt(g, 8)
	for _, c := range camps {
		c.offer(2 * partWrites)
	}
	for range 2 {
		serve(g, camps)
	}
	if i := slices.IndexFunc(camps, func(c *sendingCamp) bool { return c.taken() == 0 }); i >= 0 {
		t.Errorf("camp %d still waits at commit %d", i, g.db.head())
	}
}

func TestALongBacklogGetsMoreTurns(t *testing.T) {
	g := stalledPrimary(t)
	camps := campsAt(g, 2)
	g.say(camps[1].link, wire.Status{Follow: true, Hops: 3, Waiting: 200_000})
	for range 10 {
		camps[0].offer(2 * partWrites)
		camps[1].offer(2 * partWrites)
	}
	for camps[1].taken() < 16*partWrites {
		serve(g, camps)
	}
	if short := camps[0].taken(); short < 2*partWrites || short > 4*partWrites {
		t.Errorf("the short backlog has got %d writes in", short)
	}
}

func TestWritesThatDoNotCommitHoldUpOnlyTheirOwnCamp(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	camps := campsAt(g, 2)
	camps[0].last.Seq = 5 // so all are parked
	if camps[0].offer(8 * partWrites); camps[1].offer(partWrites) {
		t.Fatal("the first message should fill the queue")
	}
	if g.pass(admit.Patience+planEvery, nil); camps[1].taken() != partWrites {
		t.Error("the other camp still waits")
	}
}

func TestAVoterTakesABacklogBehindAGapAtFullSpeed(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	camp := campsAt(g, 1)[0]
	camp.last.Seq = 5 // so all are parked
	camp.offer(8 * partWrites)
	if g.pass(admit.Patience/2, nil); g.db.head() < 8*partWrites {
		t.Errorf("only %d have committed", g.db.head())
	}
}

func TestQueuedWritesOutlastTheirLinkButNotAFaultOfIt(t *testing.T) {
	g := stalledPrimary(t)
	camps := campsAt(g, 3)
	for _, c := range camps {
		c.offer(2 * partWrites)
	}
	g.drop(camps[1].link)
	forged := &bayou.Write{Name: bayou.Name{Stream: g.db.log.Own().Stream, Seq: 1}, ID: "forged", Body: cancelBody}
	g.say(camps[2].link, wire.Writes{forged})
	camps[2].offer(1)
	g.held[Drafting] = false
	if g.pass(time.Second, nil); camps[1].taken() != 2*partWrites || camps[2].taken() != 2*partWrites || !camps[2].link.closed {
		t.Errorf("the camps have got %d and %d writes in", camps[1].taken(), camps[2].taken())
	}
}

func TestAnExpressCopyPassesItsCampsQueue(t *testing.T) {
	g := stalledPrimary(t)
	camp := campsAt(g, 1)[0]
	camp.offer(4 * partWrites)
	express := &bayou.Write{Name: bayou.Name{Stream: 7, Seq: 1}, ID: "urgent:1", Body: readable(cancelBody).Express(camp.last, "").Encode()}
	if g.say(camp.link, wire.Writes{express}); g.db.log.Held(7) != 1 || camp.taken() != partWrites {
		t.Errorf("%d express copies and %d other writes have entered", g.db.log.Held(7), camp.taken())
	}
}

func TestAVoterStopsReadingACampWhoseQueueIsFull(t *testing.T) {
	g := stalledPrimary(t)
	g.admission.Bytes = 4 << 20
	camps := campsAt(g, 2)
	for !g.admission.Full(sender{"writes", camps[0].link.Key.Name}) {
		camps[0].offer(partWrites)
	}
	next := wire.Writes{{Name: bayou.Name{Stream: 7, Seq: 1}, ID: "next:1", Body: cancelBody}}
	if err := g.deliver(camps[0].link, next); err != ErrLater || !camps[1].offer(1) {
		t.Fatalf("its next message gets %v, and the other camp has got %d writes in", err, camps[1].taken())
	}
	g.held[Drafting], g.moved = false, false
	if g.pass(time.Second, nil); !g.moved || g.deliver(camps[0].link, next) != nil {
		t.Error("it is still not read")
	}
}

func TestABusyVoterSlowsLargeBatchesDownAndRefusesNone(t *testing.T) {
	g := stalledPrimary(t)
	late := batchOf("late", 100)
	if !g.accepts(batchOf("first", 8192), 0) || g.accepts(late, 0) || !g.accepts(batchOf("small", smallBatchMax), 0) {
		t.Fatal("only the second batch should wait")
	}
	g.held[Drafting] = false
	if g.pass(planEvery, nil); !g.accepts(late, planEvery) {
		t.Errorf("it still waits, with %d writes queued", g.db.log.Uncommitted())
	}
}

func TestABatchThatIsGivenUpLeavesItsRoomToTheNext(t *testing.T) {
	g, called := stalledPrimary(t), ""
	var passes []*Pass
	for _, name := range []string{"a", "b", "c"} {
		g.call(func() { passes = append(passes, g.service.Queue("ops", 9000, func() { called += name })) })
	}
	g.call(func() { g.service.Cancel(passes[1]) })
	if called != "a" {
		t.Fatalf("%q have been called", called)
	}
	if g.call(func() { g.service.Cancel(passes[0]) }); called != "ac" {
		t.Fatalf("%q have been called in the end", called)
	}
	batch := batchOf("c", 2000)
	if batch.Pass = passes[2]; !g.accepts(batch, 0) {
		t.Error("a batch waits again after it has been called")
	}
}

func TestAVoterThatCannotCommitTakesBatchesAllTheSame(t *testing.T) {
	g := newVoterAmong(t, "second", "third")
	g.run()
	g.accepts(batchOf("first", 8192), 0)
	g.pass(admit.Patience, nil)
	for i := range 3 {
		if !g.accepts(batchOf(fmt.Sprint("next-", i), 8192), 0) {
			t.Fatalf("batch %d has to wait", i)
		}
	}
}

func TestAVoterThatIsCatchingUpTakesBatches(t *testing.T) {
	for _, missed := range []bayou.CSN{0, 5000} {
		g := newVoterAmong(t, "second", "third")
		g.run()
		peer := wire.Member{Name: "second", Site: "afar", Role: wire.Voter}
		l := g.hear(peer, wire.Status{Hops: 1, Primary: "third", Ready: true})
		g.beside = func() {
			g.db.committedAt = g.now // others' commits keep coming
			g.say(l, wire.Status{Commit: missed, Hops: 1, Primary: "third", Ready: true})
		}
		g.pass(planEvery, nil)
		first, next := batchOf("ops", 2000), batchOf("more", 2000)
		g.accepts(first, 0)
		g.pass(10*time.Second, nil)
		g.accepts(next, 0)
		if g.pass(admit.Patience+planEvery, nil); g.accepts(next, admit.Patience) != (missed > 0) {
			t.Errorf("with %d commits to fetch, and none yet of the first batch, the next is accepted: %v", missed, next.Accepted())
		}
	}
}

func TestASlowPrimaryIsSentNoMore(t *testing.T) {
	g := stalledPrimary(t)
	camps := campsAt(g, 2)
	for i := range 4 { // these commit one by one, ahead of the backlog
		g.submit(new(Session), Submission{ID: fmt.Sprint("early:", i+1), Body: cancelBody})
		g.pass(planEvery, nil)
	}
	camps[0].offer(2 * partWrites)
	camps[1].offer(2 * partWrites)
	for range 4 {
		g.doOne(Drafting)
		if g.pass(admit.Patience/2, nil); camps[0].taken()+camps[1].taken() > partWrites {
			t.Fatalf("%d writes are queued at commit %d", g.db.log.Uncommitted(), g.db.head())
		}
	}
}

func TestARetryAtAVoterWaitsForTheCommitThatItsClientHasSeen(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	g.held[Drafting] = true
	campsAt(g, 1)[0].offer(1)
	retry := callOf(&Session{Commit: 1}, Submission{ID: "c100:1", Body: cancelBody})
	if g.accepts(retry, 0) {
		t.Fatal("it has not waited")
	}
	if !g.accepts(callOf(&Session{Commit: 9}, Submission{ID: "e41:2", Body: cancelBody}), commitPatience) {
		t.Error("a write goes on waiting for commits that don't come")
	}
	g.held[Drafting] = false
	if g.pass(planEvery, nil); !g.accepts(retry, commitPatience/2) || retry.Copies()[0] != (bayou.Name{}) {
		t.Errorf("the retry has the copies %v", retry.Copies())
	}
}

// As when the client's last voter has lost power.
func TestAVoterWaitsOnlyOnceForAWriteThatDoesNotCome(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	after := func(id string, lost uint64) *WriteCall {
		c := callOf(&Session{Writes: []bayou.Name{{Stream: 7, Seq: lost}}}, Submission{ID: id, Body: cancelBody})
		c.Wait = 30 * time.Second
		return c
	}
	first := after("e41:2", 1)
	if g.accepts(first, 0) || !g.accepts(first, replayPatience) {
		t.Fatal("the first call should wait, and then be accepted")
	}
	if again, other := g.accepts(after("e41:3", 1), 0), g.accepts(after("e41:4", 2), 0); !again || other {
		t.Errorf("accepted at once: the next call %t, and one that lacks a later write %t", again, other)
	}
}

func TestABacklogThatHoldsUpAnUrgentWritePassesTheOthers(t *testing.T) {
	g := stalledPrimary(t)
	camps := campsAt(g, 4)
	urgent := *readable(cancelBody)
	urgent.Site = "ridge"
	camps[3].body = urgent.Encode()
	for _, c := range camps {
		for range 20 {
			c.offer(2 * partWrites)
		}
	}
	ordinary := bayou.Name{Stream: camps[3].last.Stream, Seq: 24 * partWrites}
	g.admission.notice(bayou.Block{Entries: make([]bayou.Entry, 1), Requests: []bayou.Request{{Body: urgent.Express(ordinary, "").Encode()}}})
	var until, after string
	for !g.db.log.IsCommitted(ordinary) {
		until += serve(g, camps)
	}
	shutOut := camps[1].taken() <= firstPartWrites
	for len(after) < 12 {
		after += serve(g, camps)
	}
	// The others aren't shut out, and all take turns once the write has committed.
	if until != "3333333333333133233333333301" || shutOut || after != "201323012301" {
		t.Errorf("the camps were served in the order %s, and then %s", until, after)
	}
}

// Such a write was answered "queued", or its express copy was declined before it came.
func TestAnUrgentWriteWithoutAnExpressCopyPassesOtherBacklogs(t *testing.T) {
	for _, express := range []bool{false, true} {
		g := stalledPrimary(t)
		camps := campsAt(g, 3)
		ridge, plain := camps[2], *readable(cancelBody)
		plain.Site = ridge.link.Peer.Site
		urgent := bookingT14
		urgent.Site, urgent.Pressing = plain.Site, true
		ordinary := bayou.Name{Stream: ridge.last.Stream, Seq: 8*partWrites + 1}
		if express {
			g.say(ridge.link, wire.Writes{{Name: bayou.Name{Stream: 7, Seq: 1}, ID: fmt.Sprintf("c%d:%d", ordinary.Stream, ordinary.Seq), Body: urgent.Express(ordinary, "").Encode()}})
		}
		ridge.body = plain.Encode()
		for _, c := range camps {
			for range 4 {
				c.offer(2 * partWrites)
			}
		}
		ridge.body = urgent.Encode()
		ridge.offer(1)
		for !g.db.log.IsCommitted(ordinary) {
			serve(g, camps)
		}
		if passed := camps[0].taken()+camps[1].taken() < ridge.taken(); passed == express {
			t.Errorf("with an express copy (%t), the others had %d and %d writes taken meanwhile", express, camps[0].taken(), camps[1].taken())
		}
	}
}

// The standby would send it too, but may be lost.
func TestASitesSourceSendsTheReceiptOfAnExpressCopyAheadOfTheLog(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	camps := campsAt(g, 2)
	ridge, backlog := camps[0], camps[1]
	for range 12 {
		backlog.offer(2 * partWrites)
		g.pass(time.Second, nil)
	}
	g.say(ridge.link, wire.Status{Follow: true, Hops: 2}, wire.Ask{Names: []bayou.Name{{Stream: 7}}})
	receipts := func(sent bayou.CSN) (n int) {
		out := g.step(Writable{ridge.link, sent}).Send
		messages, _, err := out.Read()
		g.must(err)
		for _, m := range messages {
			if m, ok := m.(wire.Receipts); ok {
				n += len(m.List)
			}
		}
		return n
	}
	receipts(0)
	g.pass(2500*time.Millisecond, nil)
	receipts(g.db.head() / 2) // at this pace the rest takes too short a time for receipts
	express := readable(cancelBody).Express(bayou.Name{Stream: 8, Seq: 1}, "")
	g.say(ridge.link, wire.Writes{{Name: bayou.Name{Stream: 7, Seq: 1}, ID: "urgent", Body: express.Encode()}})
	if g.pass(200*time.Millisecond, nil); receipts(g.db.head()/2) != 1 {
		t.Error("the receipt waits for the log")
	}
}

// As when a busy camp has moved on from a dead voter, and sends seconds of writes at once.
func TestFreshWritesPassOldBacklogs(t *testing.T) {
	for _, each := range []int{32, 2 * partWrites} {
		g := stalledPrimary(t)
		camps := campsAt(g, 3)
		camps[2].since = g.db.log.Find(g.submit(new(Session), Submission{ID: "now", Body: cancelBody}).writes[0].copy).Stamp
		camps[0].offer(2 * partWrites)
		camps[1].offer(2 * partWrites)
		for camps[2].last.Seq < 8192 {
			camps[2].offer(each)
		}
		g.observe = func(Output) {
			if camps[2].taken() < 8192 && camps[0].taken()+camps[1].taken() > partWrites+firstPartWrites {
				t.Fatalf("old writes came before the last %d fresh ones, in messages of %d", 8192-camps[2].taken(), each)
			}
		}
		g.held[Drafting] = false
		if g.pass(time.Second, nil); camps[1].taken() != 2*partWrites {
			t.Error("the old writes still wait")
		}
	}
}

func TestReplayTakesOnlyAShareOfASlowVotersTime(t *testing.T) {
	g := install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, self.Name)
	var each, spent time.Duration // that a write takes to decide again
	var executed uint64
	g.cfg.Now = func() time.Duration {
		if g.Replica != nil {
			n := g.db.view.Counters().Executions
			took := time.Duration(n-executed) * each
			g.now, spent, executed = g.now+took, spent+took, n
		}
		return g.now
	}
	g.switchOn().run()
	g.held[Drafting], each = true, 500*time.Microsecond
	began, worst := g.now, bayou.CSN(0)
	for i := range 400 { // each commits a hundred writes later
		g.submit(new(Session), Submission{ID: fmt.Sprint("e41:", i+1), Body: cancelBody})
		g.now += 50 * time.Millisecond
		if g.step(Tick{Awaited: true}); g.db.log.Uncommitted() > 100 {
			g.doOne(Drafting)
		}
		g.work()
		worst = max(worst, g.db.head()-g.db.view.Point().Commit)
	}
	if all := g.now - began; spent > all/6 || spent == 0 || worst > 50 || g.db.head() < 250 {
		t.Errorf("replay took %v of %v, and the view was up to %d commits behind, of %d", spent, all, worst, g.db.head())
	}
}

func TestBatchesThatKeepComingLetAVotersViewCatchUp(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	g.db.view.SetStepCost(20 * time.Microsecond)
	g.held[Replaying] = true
	next, worst := batchOf("first", 2000), 0
	for i := range 60 { // a slice of replay and a batch take turns at the lock
		g.held[Drafting] = true
		if g.accepts(next, 0) {
			next = batchOf(fmt.Sprint("batch-", i), 2000)
		}
		g.pass(planEvery, nil)
		for g.db.log.Uncommitted() > 2000 && g.doOne(Drafting) {
			g.work()
		}
		g.submit(new(Session), Submission{ID: fmt.Sprint("small:", i+1), Body: cancelBody})
		g.db.committedAt = g.now // others' commits go on
		g.doOne(Replaying)
		worst = max(worst, g.db.view.Settled())
	}
	if worst > 20_000 || g.db.head() < 22_000 {
		t.Errorf("the view was up to %d commits behind, of %d", worst, g.db.head())
	}
}
