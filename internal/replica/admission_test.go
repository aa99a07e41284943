package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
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

// offer reports whether the voter has taken the next n writes.
func (c *sendingCamp) offer(n int) bool {
	var m wire.Writes
	for name := c.last; len(m) < n; {
		name.Seq++
		m = append(m, &bayou.Write{Name: name, Stamp: c.since + bayou.Stamp(name.Seq), ID: fmt.Sprintf("c%d:%d", name.Stream, name.Seq), Body: c.body})
	}
	err := c.g.step(Received{c.link, m}).Err
	if err != ErrLater {
		c.g.must(err)
		c.last = m[n-1].Name
	}
	return err == nil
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

func TestReturningCampsAreServedInTurnAndKeepTheQueueShort(t *testing.T) {
	g, full := newVoterAmong(t), antientropy.OfferQuota.Writes
	g.run()
	camps := campsAt(g, 9)
	returning, staying := camps[:8], camps[8]
	var served []int
	for range 2 * len(returning) { // each round the primary is slower than queueTarget
		g.held[Drafting] = true
		for i, c := range returning {
			for c.offer(full) {
				served = append(served, i)
			}
		}
		if first, second := staying.offer(30), staying.offer(30); !first || !second || g.db.log.Uncommitted() > full+60 {
			t.Fatalf("the camp that stays has sent %d writes, and %d are queued", staying.last.Seq, g.db.log.Uncommitted())
		}
		g.held[Drafting] = false
		g.pass(3*planEvery, nil)
	}
	if want := []int{0, 0, 1, 2, 3, 4, 5, 6, 7, 0, 1, 2, 3, 4, 5, 6}; !slices.Equal(served, want) {
		t.Errorf("the camps were served in the order %v", served)
	}
}

func TestAVoterTakesInMoreWhileCommitsAreQuick(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	camp := campsAt(g, 1)[0]
	var taken []int
	for range 4 {
		n := 0
		for camp.offer(antientropy.OfferQuota.Writes) {
			n++
		}
		taken = append(taken, n)
		g.work()
	}
	if !slices.Equal(taken, []int{1, 2, 4, 8}) {
		t.Errorf("it took %v messages", taken)
	}
}

func TestWritesThatDoNotCommitHoldUpOnlyTheirOwnCamp(t *testing.T) {
	g, full := newVoterAmong(t), antientropy.OfferQuota.Writes
	g.run()
	camps := campsAt(g, 2)
	camps[0].last.Seq = 5 // so all are parked
	if !camps[0].offer(full) || camps[1].offer(full) {
		t.Fatal("the first message should fill the queue")
	}
	if g.pass(lotOverdue+planEvery, nil); !camps[1].offer(full) {
		t.Error("the other camp still waits")
	}
}

func TestABusyVoterSlowsLargeBatchesDownAndRefusesNone(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	g.held[Drafting] = true
	late := batchOf("late", 100)
	if !g.accepts(batchOf("first", queueBurst), 0) || g.accepts(late, 0) || !g.accepts(batchOf("small", smallBatchMax), 0) {
		t.Fatal("only the second batch should wait")
	}
	g.held[Drafting] = false
	if g.pass(planEvery, nil); !g.accepts(late, planEvery) {
		t.Errorf("it still waits, with %d writes queued", g.db.log.Uncommitted())
	}
}

func TestAVoterThatCannotCommitTakesBatchesAllTheSame(t *testing.T) {
	g := newVoterAmong(t, "second", "third")
	g.run()
	g.accepts(batchOf("first", queueBurst), 0)
	g.pass(lotOverdue, nil)
	for i := range 3 {
		if !g.accepts(batchOf(fmt.Sprint("next-", i), queueBurst), 0) {
			t.Fatalf("batch %d has to wait", i)
		}
	}
}

func TestABusyCampThatKeepsUpWaitsBehindNoBacklog(t *testing.T) {
	g, full := newVoterAmong(t), antientropy.OfferQuota.Writes
	g.run()
	g.held[Drafting] = true
	camps := campsAt(g, 3)
	if !camps[0].offer(full) || camps[1].offer(full) {
		t.Fatal("the first message should fill the queue")
	}
	for camps[2].offer(32) {
	}
	if sent := camps[2].last.Seq; sent != liveMax {
		t.Errorf("it had to wait after %d writes", sent)
	}
}

func TestASlowPrimaryIsSentNoMore(t *testing.T) {
	g, full := newVoterAmong(t), antientropy.OfferQuota.Writes
	g.run()
	camps := campsAt(g, 2)
	g.held[Drafting] = true
	for i := range 4 { // these commit one by one, ahead of the backlog
		g.submit(new(Session), Submission{ID: fmt.Sprint("early:", i+1), Body: cancelBody})
		g.pass(planEvery, nil)
	}
	camps[0].offer(full)
	for range 4 {
		g.doOne(Drafting)
		if g.pass(lotOverdue/2, nil); camps[1].offer(full) {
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

func TestABacklogThatHoldsUpAnUrgentWritePassesTheOthers(t *testing.T) {
	g, full := newVoterAmong(t), antientropy.OfferQuota.Writes
	g.run()
	camps := campsAt(g, 4)
	urgent := *readable(cancelBody)
	urgent.Site = "ridge"
	camps[3].body = urgent.Encode()
	rounds := 2 * int(pressedLead/(3*planEvery))
	ordinary := bayou.Name{Stream: camps[3].last.Stream, Seq: uint64(rounds * 3 / 4 * full)}
	g.admission.notice(bayou.Block{Entries: make([]bayou.Entry, 1), Requests: []bayou.Request{{Body: urgent.Express(ordinary, "").Encode()}}})
	var served string
	for range rounds + 6 {
		g.held[Drafting] = true
		for i, c := range camps {
			for c.offer(full) {
				served += fmt.Sprint(i)
			}
		}
		g.held[Drafting] = false
		g.pass(3*planEvery, nil)
	}
	// The others have a turn once they have waited for pressedLead, and all take turns once the write has committed.
	if want := "0" + strings.Repeat("3", 20) + "012" + strings.Repeat("3", 11) + "01230123012"; served != want {
		t.Errorf("the camps were served in the order %s", served)
	}
}

// As when a camp has moved on from a dead voter, and sends seconds of writes at once.
func TestLongMessagesOfFreshWritesPassOldBacklogs(t *testing.T) {
	g, full := newVoterAmong(t), antientropy.OfferQuota.Writes
	g.run()
	camps := campsAt(g, 3)
	g.held[Drafting] = true
	camps[2].since = g.db.log.Find(g.submit(new(Session), Submission{ID: "now", Body: cancelBody}).writes[0].copy).Stamp
	if !camps[0].offer(full) || camps[1].offer(full) || camps[2].offer(full) {
		t.Fatal("the first message should fill the queue")
	}
	g.held[Drafting] = false
	if g.pass(3*planEvery, nil); camps[1].offer(full) || !camps[2].offer(full) {
		t.Error("the old writes came first")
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
