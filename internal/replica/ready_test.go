package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

func TestTimeSpentLoadingIsNoSearchForPeers(t *testing.T) {
	g := newLaptop(t)
	g.setInStepAtZero(true)
	must(g.tail.Flush())
	g.Replica = must(New(g.cfg, g.tail, g.history))
	g.now += time.Minute
	g.must(g.Loaded())
	if g.pass(aloneAfterLaptop/4, nil); g.ready {
		t.Error("it serves what may be an old disk, before any peer could answer")
	}
	if g.pass(aloneAfterLaptop, nil); !g.ready {
		t.Error("it is alone, and serves nothing")
	}
}

// startedWithBacklog returns a laptop that has one block and a long tail, and has begun to replay it.
func startedWithBacklog(t *testing.T, writes int) *rig {
	g := newLaptop(t)
	g.must(g.commit(oneRange.blocks[0]))
	for i := range writes {
		g.log.Accept(fmt.Sprint("own:", i), cancelBody, g.cfg.Wall())
	}
	g.Work()
	return g
}

func (g *rig) finishReplay() {
	for g.Effects().Work {
		g.Work()
	}
	g.pass(planEvery, nil)
}

func TestStartDuringAReturnWaitsForWhatNeighboursShowAndNoMore(t *testing.T) {
	const backlog = 5 * bayou.RangeSize
	shown := oneRange.blocks[1].Last()
	serving := wire.Status{Commit: bayou.RangeSize, Horizon: endless, RebasedAt: shown, Hops: 2, Primary: office.Name, Ready: true}
	starting, unpinned := serving, serving
	starting.Ready, unpinned.RebasedAt = false, 0
	for name, c := range map[string]struct {
		writes    int
		neighbour wire.Status
		another   bayou.CSN // the head of a second neighbour
		ready     bool
	}{
		"beside one that serves a backlog":   {backlog, serving, 0, true},
		"with no backlog of its own":         {1, serving, 0, false},
		"beside one that is starting itself": {backlog, starting, 0, false},
		"beside one that shows its head":     {backlog, unpinned, 0, false},
		"while another shows more":           {backlog, serving, shown + 1, false},
	} {
		g := startedWithBacklog(t, c.writes)
		g.hear(server, c.neighbour)
		g.hear(office, wire.Status{Commit: endless, Hops: 4, Ready: true})
		g.hear(wire.Member{Name: "another", Site: "here", Role: wire.Laptop}, wire.Status{Commit: c.another, Hops: 4})
		if g.pass(planEvery, nil); g.ready {
			t.Errorf("%s: it serves less than its neighbour", name)
		}
		g.must(g.commit(oneRange.blocks[1]))
		if g.finishReplay(); g.ready != c.ready || g.ready && g.log.Shown().Commit != shown {
			t.Errorf("%s: ready is %v, at commit %d", name, g.ready, g.log.Shown().Commit)
		}
		if executed := g.log.Counters().Executions; c.ready && executed > backlog*3/2 {
			t.Errorf("%s: %d executions for %d writes", name, executed, backlog)
		}
	}
}

func TestAcknowledgementAwaitsTheFirstReplayOfAShortBacklogOnly(t *testing.T) {
	for writes, want := range map[int]bool{firstReplayAwaitedMax - 1: true, firstReplayAwaitedMax: false} {
		g := startedWithBacklog(t, writes)
		var s Session
		results, soon, err := g.Results(&s, must(g.Submit(&s, []Submission{{ID: "fresh", Body: cancelBody}})))
		if g.must(err); !results[0].Pending || soon != want {
			t.Errorf("behind %d writes: the result is %+v, and soon is %v", writes, results[0], soon)
		}
	}
}
