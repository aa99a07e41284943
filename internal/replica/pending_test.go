package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

func keeping(via byte, r booking.Request) Submission {
	r.Keep = true
	return through(via, r)
}

// pendingElsewhere returns a session in which another replica has answered a write as pending, and has since been given up on.
func pendingElsewhere(t *testing.T, sub Submission) *Session {
	s := &Session{Commit: 900}
	if answer := laptopAfter(t).send(s, sub); !answer.Pending {
		t.Fatalf("setup: the answer is %+v", answer)
	}
	return &Session{GivenUp: []bayou.Name{{Stream: 999, Seq: 1}}, Tickets: s.Tickets, Clock: s.Clock}
}

// The answer to this replica's copy was lost, and the copy that was pending may yet commit first.
func TestARetryAfterPendingIsPendingWhereAnotherCopyWasAnswered(t *testing.T) {
	for _, via := range []byte{1, 2} {
		g := laptopAfter(t, holdOfT14)
		g.submit(new(Session), keeping(1, bookingT14))
		for range 3 {
			if answer, shown := g.acknowledged(g.submit(pendingElsewhere(t, keeping(1, bookingT14)), keeping(via, bookingT14))); !answer.Pending || !shown.Pending {
				t.Errorf("by way of replica %d, the answer is %+v, and the record %+v", via, answer, shown)
			}
		}
		if n := g.db.log.Uncommitted(); n != 2 {
			t.Errorf("by way of replica %d, there are %d copies", via, n)
		}
	}
}

// Every copy that was sent with the ticket records the covered answer.
func TestACoveredAnswerIsGivenAgainAfterARetryWasPending(t *testing.T) {
	hold := holdOfT14
	hold.Secret = "sixteen bytes..."
	g, s := laptopAfter(t, hold), new(Session)
	g.send(s, coverable(keeping(1, bookingT14)))
	s.Join(*pendingElsewhere(t, coverable(keeping(1, bookingT14))))
	for _, via := range []byte{1, 2} {
		if answer, _ := g.acknowledged(g.submit(s, coverable(keeping(via, bookingT14)))); answer.CoveredBy != "ridge" {
			t.Errorf("by way of replica %d, the answer is %+v", via, answer)
		}
	}
}

func TestAnUrgentRetryThatIsPendingDoesNotPassACopyThatWasAnswered(t *testing.T) {
	for _, answered := range []bool{true, false} {
		g, first, sub := laptopAfter(t), &Session{Commit: 900}, keeping(1, bookingT14)
		if answered {
			first = new(Session)
		}
		g.submit(first, sub)
		s := pendingElsewhere(t, sub)
		sub.Urgent = true
		if why := g.submit(s, sub).queued; (why != "") != answered {
			t.Errorf("if it is %t that the first copy was answered, the reason to queue is %q", answered, why)
		}
	}
}

// The retry's fallback has been freed by a waiting cancel. Below rules level 4, a copy that is shown nothing can't enter its site's hold.
func TestAnUrgentRetryThatIsPendingIsJudgedByWhatItWillGet(t *testing.T) {
	putOfT15, old, r, othersHold := putOfT14, bookingT14, bookingT14, holdOfT14
	putOfT15.Resource.ID = "T-15"
	old.Needs = []booking.Need{{Resource: "T-15", Window: schema.Window{Start: 60, End: 120}}}
	r.Needs = []booking.Need{{Resource: "T-14", Window: schema.Window{Start: 60, End: 120}, Else: []booking.Fallback{{Resource: "T-15"}}}}
	othersHold.Hold = new(*holdOfT14.Hold)
	othersHold.Hold.Site = "elsewhere"
	for _, c := range []struct {
		level release.Level
		hold  booking.Request
		gets  string
	}{{3, holdOfT14, "T-15"}, {4, othersHold, "T-15"}, {4, holdOfT14, "T-14"}} {
		g, sub := laptopAfter(t, putOfT15, old, c.hold).early(), keeping(1, r)
		g.db.rules.FirstLevel = c.level
		g.submit(new(Session), sending("cancel", cancelOfOld))
		sub.Urgent = true
		ticket := g.submit(pendingElsewhere(t, sub), sub)
		result := must(g.service.record(g.db.view.Tentative(), "new"))
		if len(result.Slots) != 1 || result.Slots[0].Resource != c.gets || ticket.queued != "" {
			t.Fatalf("at level %d, with a hold for %s, it gets %+v and the reason to queue is %q", c.level, c.hold.Hold.Site, result.Result, ticket.queued)
		}
		express, committed := g.db.log.Find(ticket.express), g.db.log.Tables()
		ahead, _ := g.db.rules.Decide(committed, express)
		if declined := g.db.rules.Declines(committed, express, ahead) != ""; declined != (c.gets == "T-15") {
			t.Errorf("at level %d, with a hold for %s, its express copy is declined: %t", c.level, c.hold.Hold.Site, declined)
		}
	}
}

func TestADeclaredRetryIsPendingOnlyWhereThatProtectsKeep(t *testing.T) {
	putOfT15, flexible := putOfT14, bookingT14
	putOfT15.Resource.ID = "T-15"
	flexible.Needs = []booking.Need{{Resource: "T-14", Window: schema.Window{Start: 60, End: 120}, Else: []booking.Fallback{{Resource: "T-15"}}}}
	lost := func(sub Submission) Submission { sub.Retry = true; return sub }
	again := keeping(1, flexible)
	again.First = new(Session)
	elsewhere := []bayou.Name{{Stream: 999, Seq: 1}}
	for _, c := range []struct {
		how       string
		committed []booking.Request
		session   Session
		sub       Submission
		pending   bool
	}{
		{how: "with a fallback", sub: lost(keeping(1, flexible)), pending: true},
		{how: "behind the session", session: Session{Writes: elsewhere}, sub: lost(keeping(1, flexible)), pending: true},
		{how: "without keep", sub: lost(through(1, flexible))},
		{how: "without a fallback", sub: lost(keeping(1, bookingT14))},
		{how: "if its slot is taken here", committed: []booking.Request{bookingT14}, sub: lost(keeping(1, bookingT14)), pending: true},
		{how: "in the site's hold", committed: []booking.Request{holdOfT14}, sub: lost(keeping(1, flexible))},
		{how: "with its first token", sub: again, pending: true},
		{how: "if the crew may have had the first answer", session: Session{Writes: elsewhere}, sub: again},
		{how: "if it has given up on that", session: Session{GivenUp: elsewhere}, sub: again},
	} {
		for _, urgent := range []bool{false, true} {
			g, s := laptopAfter(t, append([]booking.Request{putOfT15}, c.committed...)...).early(), c.session.Clone()
			c.sub.StaleOK, c.sub.Urgent = true, urgent
			for range 2 {
				answer, shown := g.acknowledged(g.submit(&s, c.sub))
				if answer.Pending != c.pending || shown.Pending != c.pending || !c.pending && answer.Outcome != schema.Booked {
					t.Errorf("%s, the answer is %+v, and the record %+v", c.how, answer, shown)
				}
			}
			if n, express := g.db.log.Uncommitted(), int(g.db.log.Urgent().Seq); n != 1+express || express > 1 || express > 0 && !urgent {
				t.Errorf("%s, there are %d copies, and the session is %+v", c.how, n, s)
			}
		}
	}
}

// The first copy records T-14. If that comes free again it gets that, although T-15 is free too.
func TestARetryAfterALostAnswerIsNotShownSlotsThatItsFirstCopyDoesNotRecord(t *testing.T) {
	putOfT15, flexible := putOfT14, bookingT14
	putOfT15.Resource.ID = "T-15"
	flexible.Needs = []booking.Need{{Resource: "T-14", Window: bookingT14.Needs[0].Window, Else: []booking.Fallback{{Resource: "T-15"}}}}
	for _, overtaken := range []bool{false, true} {
		for _, via := range []byte{1, 2} {
			g, sub := laptopAfter(t, putOfT15).early(), keeping(via, flexible)
			g.submit(new(Session), keeping(1, flexible))
			if overtaken {
				rival := &bayou.Write{Name: bayou.Name{Stream: 99, Seq: 1}, Stamp: 1, ID: "rival", Body: byAdmin(bookingT14)}
				g.call(func() { must(g.db.log.Receive(bayou.NewPeer(), []*bayou.Write{rival})) })
				g.pass(time.Minute, nil)
			}
			sub.Retry = true
			if answer, shown := g.acknowledged(g.submit(new(Session), sub)); answer.Pending != overtaken || shown.Pending != overtaken {
				t.Errorf("by way of replica %d, if it is %t that T-14 has gone, the answer is %+v, and the record %+v", via, overtaken, answer, shown)
			}
		}
	}
}

// Once the crew has acknowledged the first "pending", only a new copy can keep the booking listed.
func TestPendingIsRecordedAgainAfterItWasAcknowledged(t *testing.T) {
	g, sub := laptopAfter(t), keeping(1, bookingT14)
	listed := func() []state.Change {
		g.must(g.read(Session{}, Tentative))
		return g.db.view.Tentative().Changes(state.Filter{Window: schema.Window{End: schema.MinuteMax}}, 0, paging.Cursor{}, 10).Changes
	}
	g.send(&Session{Commit: 900}, sub)
	seen := through(1, booking.Request{Op: booking.Seen, Marks: []changes.AckToken{changes.AckTokenOf(&listed()[0], 0)}})
	seen.ID = "seen"
	if g.send(new(Session), seen); len(listed()) != 0 {
		t.Fatalf("setup: the list has %+v", listed())
	}
	if answer := g.send(new(Session), sub); !answer.Pending || len(listed()) != 1 {
		t.Errorf("after the answer %+v, the list has %+v", answer, listed())
	}
}

// A program that keeps no tickets has only its session token.
func TestATokenHasAPendingAnswerAfterManyCoveredOnes(t *testing.T) {
	hold := holdOfT14
	hold.Secret = "sixteen bytes..."
	g, s, codec := laptopAfter(t, hold), new(Session), session.NewCodec("cluster")
	for i := range 50 {
		r := bookingT14
		r.Needs = []booking.Need{{Resource: "T-14", Window: schema.Window{Start: schema.Minute(200 + i), End: schema.Minute(201 + i)}}}
		if answer := g.send(s, sending(fmt.Sprint("e41.by=ada:", i), r)); answer.CoveredBy == "" {
			t.Fatalf("setup: the answer is %+v", answer)
		}
	}
	s.Saw(900)
	if answer := g.send(s, keeping(1, bookingT14)); !answer.Pending {
		t.Fatalf("setup: the answer is %+v", answer)
	}
	carried := must(codec.Decode(codec.Encode(*s)))
	if answer := laptopAfter(t).send(&Session{Tickets: carried.Tickets, Clock: carried.Clock}, keeping(2, bookingT14)); !answer.Pending {
		t.Errorf("at another replica, its retry is answered %+v", answer)
	}
}

// The write has committed at the office, where its session has since read something else.
func TestAStaleRetryIsPendingThoughItsSessionHasNothingWaiting(t *testing.T) {
	s, sub := pendingElsewhere(t, keeping(1, bookingT14)), keeping(2, bookingT14)
	s.Shorten(900, func(bayou.Name) bool { return true })
	old := s.Clone()
	sub.StaleOK = true
	if answer := laptopAfter(t).send(s, sub); !answer.Pending {
		t.Errorf("it is answered %+v", answer)
	}
	old.Clock += 100
	if old.Shorten(900, nil); len(old.Tickets) > 0 {
		t.Errorf("after many later answers the token still has %v", old.Tickets)
	}
}

// The first copy records T-14, and will get it. So a refusal elsewhere could not stand, and the crew has heard nothing else.
func TestARetryStaysPendingThoughItsLostFirstAnswerWasNot(t *testing.T) {
	hold := holdOfT14
	hold.Secret = "sixteen bytes..."
	for _, committed := range [][]booking.Request{nil, {hold}} {
		g, s := laptopAfter(t, committed...), &Session{Commit: 900}
		g.send(new(Session), coverable(keeping(1, bookingT14)))
		heard := g.send(s, coverable(keeping(1, bookingT14)))
		if !heard.Pending || booking.Ticket(heard.Ticket).Covered() != (committed != nil) {
			t.Fatalf("setup: the answer is %+v", heard)
		}
		for _, withTicket := range []bool{true, true, false} {
			retry, carried := coverable(keeping(2, bookingT14)), s.Clone()
			if retry.StaleOK = true; withTicket {
				retry.Ticket, carried = heard.Ticket, Session{}
			}
			camp := laptopAfter(t, bookingT14)
			heard = camp.send(&carried, retry)
			if shown := readable(camp.db.log.FindTentative(retry.ID).Body).Shown; !heard.Pending || len(shown.Slots) != 1 {
				t.Errorf("if it is %t that it has its ticket, the answer is %+v, and the record %+v", withTicket, heard, shown)
			}
		}
	}
}
