package replica

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

func TestWritesRideWithBlocksWhileThoseFlow(t *testing.T) {
	g := newLaptop(t)
	l := g.greeted(neighbour)
	g.must(g.deliver(l, wire.Status{Follow: true, Hops: topology.HopsMax})) // so it is no parent
	primary, ids := newTestPrimary(), 0
	nextID := func() string { ids++; return fmt.Sprint("a:", ids) }

	block := func() {
		primary.Accept(nextID(), cancelBody, time.Unix(1e9, 0))
		g.commit(primary.commitAll()[0])
	}
	write := func() {
		g.submit(new(Session), Submission{ID: nextID(), Body: cancelBody})
	}
	expect := func(after time.Duration, event func(), wantOffer bool, what string) {
		t.Helper()
		g.now += after
		event()
		offered := len(idsIn(g.sent(l)...)) > 0
		if offered != wantOffer {
			t.Fatalf("%s: offered is %v", what, offered)
		}
	}

	const step = antientropy.RideWait / 3
	expect(time.Second, block, false, "a lone block")
	expect(step, write, true, "a write after a lone block")
	expect(step, block, false, "a second block")
	expect(step, write, false, "a write between blocks")
	expect(step, block, true, "the next block")
	expect(step, write, false, "a write after the last block")
	expect(2*step, func() {}, true, "the end of the wait")
}

// The first answer may have been lost. If the retry is then told nothing, the log must say so, or the
// crew would be taken to know a result that it never saw.
func TestARetryThatIsAnsweredAsPendingIsRecordedSo(t *testing.T) {
	g, sub := laptopAfter(t), Submission{ID: "new", Body: byAdmin(bookingT14)}
	g.submit(new(Session), sub)
	if g.submit(new(Session), sub); g.db.log.Uncommitted() != 1 {
		t.Fatal("a retry that is told the same result was stored again")
	}
	for range 2 {
		if ticket := g.submit(&Session{Commit: 900}, sub); g.db.log.Uncommitted() != 2 || ticket.Answered(0) {
			t.Fatalf("after a retry that is told nothing, the log has %d waiting writes, not 2", g.db.log.Uncommitted())
		}
	}
}

// An answer that was looked for later might be pending, while the log said that a result had been shown.
func TestASecondCopyIsAnsweredWithWhatItRecords(t *testing.T) {
	g, request := laptopAfter(t), bookingT14
	for via := range byte(2) {
		request.By = state.Author{Name: "ada", Rights: state.Admin, Via: state.Credential{ID: state.KeyID{via + 1}}}
		if answer := g.submit(new(Session), Submission{ID: "new", Body: request.Encode()}).answer(0); len(answer.Slots) != 1 {
			t.Errorf("copy %d was accepted with the answer %+v", via, answer)
		}
	}
	if g.db.log.Uncommitted() != 2 {
		t.Error("there is no second copy")
	}
}

// A stream may tell of a change before the acknowledgement, which has the older result, has been sent.
func TestAnAnswerThatWasOvertakenIsFollowedByTheChangeAgain(t *testing.T) {
	for _, copies := range []byte{1, 2} {
		g, primary, request := newLaptop(t), newTestPrimary(), bookingT14
		commit := func(id string, r booking.Request) {
			primary.Accept(id, byAdmin(r), time.Unix(1e9, 0))
			for _, b := range primary.commitAll() {
				g.commit(b)
			}
			g.pass(time.Minute, nil)
		}
		commit("put", putOfT14)
		var ticket *Ticket
		for via := range copies {
			request.By = state.Author{Name: "ada", Rights: state.Admin, Via: state.Credential{ID: state.KeyID{via + 1}}}
			ticket = g.submit(new(Session), Submission{ID: "new", Body: request.Encode()})
		}
		sv, cursor := g.service, g.service.Cursor()
		commit("rival", bookingT14)
		sv.db.view.Look()
		_, cursor, _ = sv.db.view.Changed(cursor, "")
		g.call(func() { _, _, _ = sv.Results(new(Session), ticket) })
		if news, _, _ := sv.db.view.Changed(cursor, ""); len(news) != 1 {
			t.Errorf("with %d copies, %d changes follow the answer", copies, len(news))
		}
	}
}
