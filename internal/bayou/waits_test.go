package bayou_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// waiting are priced rules with further words. "awaits=N" is write N of stream 2, and "passes=N" the first of stream N.
// "alters" changes the one row, which is in the way of all that wait, "needs" names it, and "wants" would have it changed.
// "via=N" is replica N of its site.
type waiting struct{ priced }

func numberIn(body, word string) (n uint64) {
	_, rest, _ := strings.Cut(body, word+"=")
	_, _ = fmt.Sscan(rest, &n)
	return n
}

func (waiting) Awaits(r state.Reader, w *bayou.Write) (passed []bayou.Name, inWay []bayou.Row, work int) {
	if s := numberIn(w.Body, "passes"); s != 0 && r.Passed(s) == 0 {
		passed = append(passed, bayou.Name{Stream: bayou.Stream(s), Seq: 1})
	}
	if seq := numberIn(w.Body, "awaits"); seq > r.Passed(2) {
		passed = append(passed, bayou.Name{Stream: 2, Seq: seq})
	}
	return passed, []bayou.Row{{}}, 0
}

func (rules waiting) Origin(body string) (c state.Credential) {
	copy(c.Issuer[:], rules.Site(body))
	binary.BigEndian.PutUint64(c.ID[:], numberIn(body, "via"))
	return c
}

func rowIf(w *bayou.Write, word string) []bayou.Row {
	if strings.Contains(w.Body, word) {
		return []bayou.Row{{}}
	}
	return nil
}

func (waiting) Alters(_ state.Reader, w *bayou.Write, _ bool) []bayou.Row { return rowIf(w, "alters") }
func (waiting) DependsOn(_ state.Reader, w *bayou.Write) []bayou.Row      { return rowIf(w, "needs") }

func (waiting) BuildsOn(_ state.Reader, w *bayou.Write) (rows, named []bayou.Row) {
	return append(rowIf(w, "needs"), rowIf(w, "wants")...), rowIf(w, "needs")
}

// newWaitingPrimary has had two urgent writes of a camp, of which the first awaits write 100 of the backlog.
func newWaitingPrimary(t *testing.T) (p *pricedPrimary, urgent []string) {
	p = newPricedPrimary(t)
	p.draft, p.stamp = bayou.NewDraft(p.Log, waiting{}, nil), 1000
	urgent = slices.Concat(p.arrive(3, 1, "camp 1us awaits=100 urgent"), p.arrive(3, 1, "camp 1us alters urgent"))
	if p.commitBatch(); len(p.order) > 0 || !p.draft.Waiting() || p.draft.Ahead() != 0 || p.draft.TurnWanted() {
		t.Fatalf("%v have committed, and the draft is %d ahead", p.order, p.draft.Ahead())
	}
	return p, urgent
}

// backlog is arrive for writes of stream 2 that are older than the urgent ones.
func (p *pricedPrimary) backlog(n int, body string) []string {
	now := p.stamp
	defer func() { p.stamp = now }()
	p.stamp = bayou.Stamp(p.Held(2))
	return p.arrive(2, n, body)
}

func (p *pricedPrimary) pass(d time.Duration, inTouch bool) {
	batch := p.draft.Take(noon)
	batch.After(d, map[string]bool{"camp": inTouch})
	for b, err := range batch.Execute() {
		if err != nil {
			p.t.Fatal(err)
		}
		p.commit(b)
	}
}

func TestAnUrgentWriteFollowsTheWriteThatItAwaitsAtOnce(t *testing.T) {
	for _, cost := range []string{"1us", "10ms"} {
		p, urgent := newWaitingPrimary(t)
		office := p.arrive(4, 1, "office 1us")
		p.commitBatch()
		backlog := p.backlog(200, "camp "+cost)
		urgent = append(urgent, p.arrive(3, 1, "camp 1us urgent")...)
		p.commitAll()
		p.expectInOrder(slices.Concat(office, backlog[:100], urgent, backlog[100:]))
	}
}

func TestUrgentWritesThatHaveWaitedStillTakeTurns(t *testing.T) {
	p, urgent := newWaitingPrimary(t)
	urgent = append(urgent, p.arrive(3, 100, "camp 10ms urgent")...)
	p.commitBatch()
	p.backlog(100, "camp 1us")
	office, needy := p.arrive(4, 1, "office 1us")[0], p.arrive(5, 1, "ridge 1us needs")[0]
	p.commitAll()
	p.expectInOrder(urgent)
	p.expectInOrder([]string{urgent[1], needy})
	p.expectInOrder([]string{office, urgent[30]})
}

func TestNoWritePassesAnUrgentOneThatItDependsOn(t *testing.T) {
	p, urgent := newWaitingPrimary(t)
	p.backlog(1, "camp 1us needs") // it is older, so it can't have seen them
	if p.commitBatch(); len(p.order) != 1 {
		t.Fatalf("%v have committed", p.order)
	}
	needy := p.arrive(4, 1, "office 1us needs")
	p.commitAll()
	p.expectInOrder(append(urgent, needy...))
}

// These rules reject every write, which the primary can know only of the first in a wait, and only if that is cheap.
func TestAWaitIsNotEndedForAChangeThatItWouldNotMake(t *testing.T) {
	for _, c := range []struct {
		bodies []string
		ends   bool
	}{
		{[]string{"camp 1us awaits=100 alters urgent", "camp 1us urgent"}, false},
		{[]string{"camp 1us awaits=100 alters urgent", "camp 1us alters urgent"}, true},
		{[]string{"camp 10ms awaits=100 alters urgent"}, true},
	} {
		p := newPricedPrimary(t)
		p.draft = bayou.NewDraft(p.Log, waiting{}, nil)
		for _, body := range c.bodies {
			p.arrive(3, 1, body)
		}
		office := p.arrive(4, 1, "office 1us wants")[0]
		if p.commitBatch(); p.place(office) < 0 || p.draft.Waiting() == c.ends {
			t.Errorf("behind %q, %v have committed", c.bodies, p.order)
		}
	}
}

func TestAnUrgentWriteDoesNotWaitForEverForALostWrite(t *testing.T) {
	p, urgent := newWaitingPrimary(t)
	p.pass(36*time.Hour, false)
	for range 5 {
		p.pass(20*time.Second, true)
		p.backlog(1, "camp 1us")
	}
	if p.pass(time.Second, true); p.place(urgent[0]) >= 0 {
		t.Fatal("it has not waited while its site was cut off, or while the backlog was coming")
	}
	p.pass(30*time.Second, true)
	p.expectInOrder(urgent)

	p, urgent = newWaitingPrimary(t)
	p.pass(48*time.Hour, false)
	p.expectInOrder(urgent)
}

func TestAFloodDoesNotPileUpBehindAnUrgentWriteThatWaits(t *testing.T) {
	p, honest := newWaitingPrimary(t)
	flood := p.arrive(4, 5000, "ridge 1us awaits=999 urgent")
	for p.draft.Untaken() > 0 {
		p.commitBatch()
	}
	if p.commitBatch(); p.place(honest[0]) >= 0 || len(flood)-len(p.order) > 1024 {
		t.Errorf("%d writes have committed, and the other site's has place %d", len(p.order), p.place(honest[0]))
	}
}

func TestAThiefWithManyStreamsEndsNoWaitButHisOwn(t *testing.T) {
	for thief, c := range map[string]struct {
		body func(i int) string
		left int
	}{
		"a laptop of the same camp": {func(int) string { return "camp 1us via=1" }, bayou.WaitingMax},
		"another camp's server":     {func(i int) string { return fmt.Sprint("ridge 1us via=", i) }, 4096},
	} {
		p, honest := newWaitingPrimary(t)
		for i := range 5000 {
			p.arrive(bayou.Stream(10+i), 1, c.body(i)+" awaits=999 urgent")
		}
		for p.draft.Untaken() > 0 {
			p.commitBatch()
		}
		if p.commitBatch(); p.place(honest[0]) >= 0 || p.Uncommitted() > len(honest)+c.left {
			t.Errorf("with %s, %d writes still wait, and the honest one has place %d", thief, p.Uncommitted(), p.place(honest[0]))
		}
	}
}

// A thief's write waits for ever, and his old stamps keep the time from running out. It may come before or after the one that has passed it.
func TestAnUrgentWriteAwaitsOneThatWaitsOnlyIfThatCanHelpIt(t *testing.T) {
	for _, other := range []string{"camp 1us via=1 awaits=999 urgent", "camp 1us via=1 awaits=999 alters urgent"} {
		for _, first := range []bool{true, false} {
			p := newPricedPrimary(t)
			p.draft, p.stamp = bayou.NewDraft(p.Log, waiting{}, nil), 1000
			if first {
				p.arrive(4, 1, other)
			}
			urgent := p.arrive(3, 1, "camp 1us passes=4 awaits=1 urgent")[0]
			if p.commitBatch(); !first {
				p.arrive(4, 1, other)
			}
			p.pass(time.Second, true)
			if p.pass(time.Second, true); p.place(urgent) >= 0 {
				t.Fatal("it has passed its cancel")
			}
			p.backlog(1, "camp 1us")
			if p.pass(time.Second, true); (p.place(urgent) < 0) != strings.Contains(other, "alters") {
				t.Errorf("with %q, which came first (%t), it has place %d", other, first, p.place(urgent))
			}
		}
	}
}

// Older writes of any stream and site may be ahead of the cancel on its link, since camps trade their backlogs.
func TestAnUrgentWriteWaitsWhileAnothersBacklogIsComing(t *testing.T) {
	p, urgent := newWaitingPrimary(t)
	for p.stamp = 0; p.stamp < 10; p.pass(20*time.Second, true) {
		p.arrive(4, 1, "ridge 1us")
	}
	if p.place(urgent[0]) >= 0 {
		t.Error("it has given up")
	}
}

// chained are waiting rules by which a write of a stream beyond 3 first awaits the stream before its own.
type chained struct{ waiting }

func (c chained) Awaits(r state.Reader, w *bayou.Write) ([]bayou.Name, []bayou.Row, int) {
	if before := w.Stream - 1; before >= 3 && r.Passed(uint64(before)) == 0 {
		return []bayou.Name{{Stream: before, Seq: 1}}, nil, 0
	}
	return c.waiting.Awaits(r, w)
}

// Each laptop has an urgent amend that passes the one before it, and all of them pass a cancel that is lost.
func TestUrgentWritesThatAwaitEachOtherWaitOnlyOnceForALostWrite(t *testing.T) {
	p := newPricedPrimary(t)
	p.draft = bayou.NewDraft(p.Log, chained{}, nil)
	for laptop := range bayou.Stream(3) {
		p.arrive(3+laptop, 1, "camp 1us awaits=100 urgent")
		p.commitBatch()
		p.pass(time.Second, true)
	}
	for range 30 {
		p.pass(time.Second, true)
	}
	if len(p.order) != 3 {
		t.Errorf("30 s after the last one came, only %v have committed", p.order)
	}
}
