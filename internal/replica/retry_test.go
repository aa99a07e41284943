package replica

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// through returns the request as the replica with this key would have it from a client.
func through(via byte, r booking.Request) Submission {
	r.By = schema.Author{Name: "ada", Rights: schema.Admin, Via: schema.Credential{ID: schema.KeyID{via}}}
	return Submission{ID: "new", Body: r.Encode()}
}

const coverableID = "new.by=ada:1"

func coverable(s Submission) Submission {
	s.ID = coverableID
	return s
}

// acknowledged returns the answer to an accepted write, and the answer that its copy records.
func (g *rig) acknowledged(ticket *acceptance) (Result, booking.Shown) {
	var results []Result
	var copy booking.Request
	var err error
	g.call(func() { results, _, err = g.service.results(new(Session), ticket) })
	g.must(errors.Join(err, copy.Decode(g.db.log.Find(ticket.writes[0].copy).Body)))
	return results[0], *copy.Answer()
}

func TestARetryIsGivenTheAnswerThatItsCopyRecords(t *testing.T) {
	for via := range byte(2) { // at the same replica, and at a second one that has the first copy
		g := laptopAfter(t, holdOfT14)
		g.submit(new(Session), coverable(through(0, bookingT14)))
		for range 2 {
			ticket := g.submit(new(Session), coverable(through(via, bookingT14)))
			ticket.needs = Session{Commit: 900} // as if the view fell behind while the copy was being saved
			answer, shown := g.acknowledged(ticket)
			if answer.Pending || !shown.Known || !slices.Equal(answer.Slots, shown.Slots) || answer.CoveredBy != g.copyOf(ticket).Shown.Cover.Hold {
				t.Errorf("by way of replica %d, the answer is %+v, and the record %+v", via, answer, shown)
			}
			if n := g.db.log.Uncommitted(); n != 1+int(via) || answer.CoveredBy != "ridge" {
				t.Errorf("by way of replica %d, there are %d copies, and the cover is %q", via, n, answer.CoveredBy)
			}
		}
	}
}

func (g *rig) copyOf(a *acceptance) *booking.Request {
	return readable(g.db.log.Find(a.writes[0].copy).Body)
}

func TestASecondCopyThatIsRecordedAsPendingStaysSo(t *testing.T) {
	g := laptopAfter(t)
	g.submit(new(Session), through(1, bookingT14))
	ticket := g.submit(&Session{Commit: 900}, through(2, bookingT14))
	ticket.blind, ticket.needs = false, Session{} // as if the view caught up while the copy was being saved
	if answer, shown := g.acknowledged(ticket); !answer.Pending || !shown.Pending {
		t.Errorf("the answer is %+v, and the record %+v", answer, shown)
	}
}

func TestAWaitThatRunsOutGivesNoAnswerThatIsNotRecorded(t *testing.T) {
	stale := cancelOfOld
	stale.IfVersion = "other"
	for _, r := range []booking.Request{bookingT14, stale} {
		g := laptopAfter(t, bookingT14)
		ticket := g.submit(&Session{Commit: 900}, through(1, r))
		ticket.needs = Session{} // as if the replica caught up during the wait
		ticket.blind = false
		if answer, shown := g.acknowledged(ticket); !answer.Pending || shown.Known {
			t.Errorf("the answer to a %s is %+v, and the record %+v", r.Op, answer, shown)
		}
	}
}

func TestACancelRecordsItsAnswer(t *testing.T) {
	for version, want := range map[string]schema.Outcome{"old": schema.Applied, "other": schema.Rejected} {
		cancel := cancelOfOld
		cancel.IfVersion = version
		for _, before := range []*Session{nil, {}, {Commit: 900}} { // a first copy: none, answered, or pending
			g := laptopAfter(t, bookingT14)
			if before != nil {
				g.submit(before, through(1, cancel))
			}
			ticket := g.submit(new(Session), through(1, cancel))
			answer, shown := g.acknowledged(ticket)
			if answer.Outcome != want || answer.Pending || shown.Pending || shown.Known != (want == schema.Rejected) {
				t.Errorf("after %v, the answer is %+v, and the record %+v", before, answer, shown)
			}
		}
	}
}

// A camp gets results without their requests, so it can't tell a retry from a different write.
func TestARetryThatMeetsOnlyItsResult(t *testing.T) {
	for _, seenWaiting := range []bool{false, true} {
		g, primary := newLaptop(t), newTestPrimary()
		commit := func() {
			for _, b := range primary.commitAll() {
				g.commit(b)
			}
			g.pass(time.Minute, nil)
		}
		primary.Accept("put", byAdmin(putOfT14), time.Unix(1e9, 0))
		commit()
		if first := primary.Accept("new", through(1, bookingT14).Body, time.Unix(1e9, 0)); seenWaiting {
			g.call(func() { must(g.db.log.Receive(bayou.NewPeer(), []*bayou.Write{first})) })
		} else {
			commit()
		}
		ticket := g.submit(new(Session), through(2, bookingT14))
		commit()
		if answer, shown := g.acknowledged(ticket); answer.Pending != shown.Pending || answer.Pending == seenWaiting {
			t.Errorf("the answer is %+v, and the record %+v", answer, shown)
		}
	}
}

// Only the primary can tell whether that commit is the same write. To answer pending would take a second copy, to record that.
func TestAnAnswerStandsIfAnotherCopyCommitsWhileItIsSaved(t *testing.T) {
	g := newReturning(t)
	ticket := g.submit(new(Session), through(2, bookingT14))
	g.primary.Accept("new", through(1, bookingT14).Body, time.Unix(1e9, 0))
	g.catchUp()
	g.pass(time.Minute, nil)
	if answer, shown := g.acknowledged(ticket); answer.Pending || answer.Commit != 0 || !shown.Known || !slices.Equal(answer.Slots, shown.Slots) {
		t.Errorf("the answer is %+v, and the record %+v", answer, shown)
	}
}

// The first copy decides the id, and it has no answer to keep.
func TestARetryThatAsksToKeepIsPendingAgain(t *testing.T) {
	for _, via := range []byte{1, 2} {
		for _, keep := range []bool{false, true} {
			g, r := laptopAfter(t), bookingT14
			r.Keep = keep
			g.submit(&Session{Commit: 900}, through(1, r))
			copies := 2 // each records one answer
			if keep && via == 1 {
				copies = 1
			}
			if answer, _ := g.acknowledged(g.submit(new(Session), through(via, r))); answer.Pending != keep || g.db.log.Uncommitted() != copies {
				t.Errorf("by way of replica %d, with keep %t, there are %d copies and the answer is %+v", via, keep, g.db.log.Uncommitted(), answer)
			}
		}
	}
}

// A stream may tell of a change before the acknowledgement, which has the older result, has been sent.
func TestAnAnswerThatWasOvertakenIsFollowedByTheChangeAgain(t *testing.T) {
	for _, vias := range [][]byte{{1}, {1, 1}, {1, 2}} {
		g, primary := newLaptop(t), newTestPrimary()
		commit := func(id string, r booking.Request) {
			primary.Accept(id, byAdmin(r), time.Unix(1e9, 0))
			for _, b := range primary.commitAll() {
				g.commit(b)
			}
			g.pass(time.Minute, nil)
		}
		commit("put", putOfT14)
		var ticket *acceptance
		for _, via := range vias {
			ticket = g.submit(new(Session), through(via, bookingT14))
		}
		view, cursor := g.db.view, g.service.Cursor()
		commit("rival", bookingT14)
		view.Look()
		_, cursor, _ = view.Changed(cursor, "", 1024)
		answer, _ := g.acknowledged(ticket)
		if news, _, _ := view.Changed(cursor, "", 1024); answer.Outcome != schema.Booked || len(news) != 1 {
			t.Errorf("by way of %v, %d changes follow the answer %+v", vias, len(news), answer)
		}
	}
}

// The committed copy may record a rejection, while the crew now takes the booking for cancelled.
func TestTheRetryOfACommittedCancelThatIsAnsweredAsPendingIsRecorded(t *testing.T) {
	cancel := cancelOfOld
	cancel.IfVersion = "other"
	for _, s := range []*Session{{}, {Commit: 900}} {
		g, primary := newLaptop(t), newTestPrimary()
		primary.Accept("put", byAdmin(putOfT14), time.Unix(1e9, 0))
		primary.Accept("old", byAdmin(bookingT14), time.Unix(1e9, 0))
		commit := func() {
			for _, b := range primary.commitAll() {
				g.commit(b)
			}
			g.pass(time.Minute, nil)
		}
		commit()
		first := g.db.log.Find(g.submit(new(Session), through(1, cancel)).writes[0].copy)
		must(primary.Receive(bayou.NewPeer(), []*bayou.Write{first}))
		commit()
		behind := s.Commit != 0
		g.submit(s, through(1, cancel))
		if copies := g.db.log.Uncommitted(); (copies == 1) != behind {
			t.Errorf("there are %d new copies, and the replica is behind the session: %t", copies, behind)
		}
	}
}

// Another replica may have its result, and lack the ordinary copy for as long as the backlog takes.
func TestASessionDoesNotWaitForTheOrdinaryCopyOfAnUrgentWriteThatIsFinal(t *testing.T) {
	g, s := newReturning(t), new(Session)
	c := callOf(s, urgently("new", bookingT14))
	c.Wait = time.Minute
	advance := func() (wait Wait) {
		g.work()
		g.call(func() { wait = must(g.service.Advance(c, 0)) })
		return wait
	}
	if advance(); advance().For != Commit || !slices.Equal(s.Writes, c.Copies()) {
		t.Fatalf("while it waits, the session is %+v", s)
	}
	g.commitAhead(c.accepted.express)
	if wait, answer := advance(), must(c.End(nil))[0]; wait.For != Answered || answer.Commit == 0 || len(s.Writes) > 0 || !s.Covers(answer.Commit, answer.name) {
		t.Errorf("the answer is %+v, with the session %+v", answer, s)
	}
}

func TestARowForTheAuditHasNoSecret(t *testing.T) {
	hold := holdOfT14
	hold.Secret = "sixteen bytes..."
	g := laptopAfter(t, hold)
	rec := must(g.service.Record(new(Session), Committed, hold.Op.String()))
	if row := rec.PublicRow(); !strings.Contains(rec.result, hold.Secret) || strings.Contains(row, hold.Secret) || !strings.Contains(row, "ridge") {
		t.Errorf("of %q a client gets %q", rec.result, row)
	}
}

// The timesheet bills a new incident that was answered "pending", and not one that was answered "rejected".
func TestTheLogSaysWhetherANewIncidentWasRefused(t *testing.T) {
	relabel := booking.Request{Op: booking.Amend, Booking: "elsewhere", Sets: booking.IncidentPart, Incident: "Pine", Keep: true}
	for _, wait := range []time.Duration{0, 1500 * time.Millisecond} {
		g, primary := laptopAfter(t), newTestPrimary()
		c := callOf(new(Session), Submission{ID: "new", Body: byAdmin(relabel), Retry: true})
		c.Wait = wait
		g.call(func() { g.must(g.service.admit(c)) })
		copied := g.copyOf(c.accepted)
		if want := (booking.Sending{Retry: true, Wait: wait.Round(time.Second)}); !copied.Shown.Pending || copied.Sending() != want {
			t.Fatalf("the copy records %+v and %+v", copied.Shown, copied.Sending())
		}

		// It commits while it is being saved.
		primary.Accept(putOfT14.Resource.ID, byAdmin(putOfT14), time.Unix(1e9, 0))
		primary.commitAll()
		must(primary.Receive(bayou.NewPeer(), []*bayou.Write{new(*g.db.log.Find(c.Copies()[0]))}))
		g.commit(primary.commitAll()[0])
		g.pass(time.Minute, nil)
		if answer := g.answer(c)[0]; answer.Pending != (wait == 0) || wait > 0 && answer.Cause != schema.CauseNotArrived {
			t.Errorf("with a wait of %v, the answer is %+v", wait, answer)
		}
		if again := g.send(new(Session), Submission{ID: "new", Body: byAdmin(relabel)}); again.Cause != schema.CauseNotArrived {
			t.Errorf("a later retry is answered %+v", again)
		}
	}
}
