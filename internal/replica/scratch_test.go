package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/schema"
)

// busyVoter has committed T-14 and some other writes. Its next ones don't commit until the test lets them.
// Among those is a booking of T-14 by the session that it returns.
func busyVoter(t *testing.T, committed ...Submission) (*rig, *Session) {
	g, first := newVoterAmong(t), new(Session)
	g.run()
	put := booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T-14", Kind: "tender", InService: true}}
	g.submit(new(Session), append([]Submission{sending("put", put)}, committed...)...)
	g.pass(planEvery, nil)
	g.held[Drafting] = true
	g.submit(first, sending("first", bookingAt(nextYear(g))))
	g.accepts(batchOf("busy", scratchFrom), 0)
	return g, first
}

func nextYear(g *rig) schema.Minute { return schema.MinuteOf(g.Wall().AddDate(1, 0, 0)) }

func waitingCall(s *Session, subs ...Submission) *WriteCall {
	c := callOf(s, subs...)
	c.Wait = scratchWaitMin
	return c
}

func (g *rig) answer(c *WriteCall) []Result {
	for came := g.now; ; g.pass(planEvery, nil) {
		var wait Wait
		if g.call(func() { wait = must(g.service.Advance(c, g.now-came)) }); wait.For == Answered {
			return must(c.End(nil))
		}
	}
}

func TestABusyVoterReplaysNothingForThoseWhoGetFinalResults(t *testing.T) {
	g, _ := busyVoter(t, sending("done", cancelOfOld))
	at, before := nextYear(g), g.db.view.Counters().Executions
	c := waitingCall(new(Session), sending("clash", bookingAt(at)), sending("free", bookingAt(at+60)), sending("second", bookingAt(at+60)))
	g.accepts(c, 0)
	if retried := g.answer(callOf(new(Session), sending("done", cancelOfOld)))[0]; retried.Commit != 2 {
		t.Errorf("a retry is answered with %+v", retried)
	}
	if n := g.db.view.Counters().Executions - before; n > 0 || !c.Offered(0) || c.accepted.writes[2].answer.Outcome != schema.Rejected {
		t.Errorf("the view has run %d writes, and the batch records %+v", n, c.accepted.recorded())
	}
	g.held[Drafting] = false
	for i, r := range g.answer(c) {
		if want := []schema.Outcome{schema.Rejected, schema.Booked, schema.Rejected}[i]; r.Commit == 0 || r.Outcome != want {
			t.Errorf("%+v", r)
		}
	}
	g.must(g.read(*c.Session, Tentative))
}

func TestAnAnswerFromAScratchOverlayIsCorrectedIfTheClientGetsIt(t *testing.T) {
	g, _ := busyVoter(t)
	cursor := g.service.Cursor()
	c := waitingCall(new(Session), sending("clash", bookingAt(nextYear(g))))
	if r := g.answer(c)[0]; r.Commit != 0 || r.Outcome != schema.Booked || c.Session.Commit != g.db.head() {
		t.Fatalf("it is answered with %+v, in session %+v", r, c.Session)
	}
	if news, _, err := g.service.Changes(c.Session, &cursor, "clash"); err != nil || len(news) != 1 || news[0].Outcome != schema.Rejected {
		t.Errorf("a stream tells %+v: %v", news, err)
	}
	g.held[Drafting] = false
	g.pass(planEvery, nil)
	if n := g.db.log.Tables().Notice("clash", c.Writes[0].Request.By.Name); !n.Kind.IsChange() {
		t.Errorf("its notice is %+v", n)
	}
}

func TestWhoeverMayNeedTheViewGetsIt(t *testing.T) {
	for i, prepare := range []func(g *rig, c *WriteCall, first *Session){
		func(_ *rig, c *WriteCall, _ *Session) { c.Wait = 0 },
		func(_ *rig, c *WriteCall, _ *Session) { c.Wait = 100 * time.Millisecond },
		func(_ *rig, c *WriteCall, first *Session) { c.Session = first },
		func(g *rig, _ *WriteCall, _ *Session) { g.pass(2*scratchLull, nil) },
		nil,
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			var committed []Submission
			if prepare == nil {
				hold := schema.HoldTerms{ID: "h", Site: "elsewhere", Resources: []string{"T-14"}, Window: schema.Window{End: schema.MinuteMax}}
				committed = append(committed, sending("hold", booking.Request{Op: booking.PutHold, Hold: &hold}))
			}
			g, first := busyVoter(t, committed...)
			c := waitingCall(new(Session), sending("clash", bookingAt(nextYear(g))))
			if prepare != nil {
				prepare(g, c, first)
			}
			if !g.accepts(c, 0) || c.accepted.writes[0].answer.Outcome != schema.Rejected {
				t.Errorf("it records %+v", c.accepted.recorded())
			}
		})
	}
}

// A tentative answer would add a copy, and that would not go by the retry's ticket.
func TestARetryGetsItsFinalResultThoughTheViewLagsBehindThat(t *testing.T) {
	g := newVoterAmong(t)
	g.run()
	g.db.view.SetStepCost(20 * time.Microsecond)
	g.held[Drafting], g.held[Replaying] = true, true
	sub := sending("first", bookingAt(nextYear(g)))
	sub.Ticket = g.send(new(Session), sub).Ticket
	g.accepts(batchOf("busy", 2000), 0)
	g.doOne(Drafting)
	if g.work(); g.db.head() != 1 || g.db.view.Point().Commit != 0 {
		t.Fatalf("the view is at commit %d of %d", g.db.view.Point().Commit, g.db.head())
	}
	before := g.db.log.Own()
	sub.StaleOK = true
	if r := g.send(new(Session), sub); r.Commit != 1 || g.db.log.Own() != before {
		t.Errorf("it is answered with %+v, and has added %d copies", r, g.db.log.Own().Seq-before.Seq)
	}
}
