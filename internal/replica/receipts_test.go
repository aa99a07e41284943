package replica

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/release"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

func signedReceipts(by trust.Notary, list ...bayou.Receipt) wire.Receipts {
	m := wire.Receipts{List: list, Sealer: somePrimaryKey}
	m.Signature = by.Sign(m.Statement())
	m.Packed = wire.PackReceipts(m)
	return m
}

func firstReceipt() bayou.Receipt {
	return bayou.Receipt{Commit: 1, Entry: someLog.blocks[0].Entries[0]}
}

func TestForgedReceiptsEndTheLinkWithoutAlarm(t *testing.T) {
	altered := signedReceipts(somePrimary, firstReceipt())
	altered.List[0].ID += "x"
	for _, m := range []wire.Receipts{altered, signedReceipts(anyLaptop, firstReceipt())} {
		g := newLaptop(t)
		if err := g.deliver(g.greeted(thief), m); !errors.Is(err, auth.ErrForged) || g.db.log.Ahead() > 0 || g.report().Status().Alarm != "" {
			t.Errorf("got %v, and %+v", err, g.report().Status())
		}
	}
}

func TestAReceiptThatTheLogContradictsRaisesTheAlarm(t *testing.T) {
	for _, lie := range []bool{false, true} {
		g, r := newLaptop(t), firstReceipt()
		if lie {
			r.ID += "x"
		}
		l := g.say(g.greeted(neighbour), signedReceipts(somePrimary, r), signedReceipts(somePrimary, r))
		if g.db.log.Ahead() != 1 {
			t.Fatalf("it has %d receipts, after the same one twice", g.db.log.Ahead())
		}
		g.say(l, wire.Commits{Block: someLog.span(0, 0)})
		g.run()
		if alarm := g.report().Status().Alarm; lie != strings.Contains(alarm, "receipt") || g.db.log.Ahead() > 0 || len(g.Tail.NotesFrom(notes.Receipts)) > 0 {
			t.Errorf("after a receipt that was false (%t), the alarm is %q, with %d receipts left", lie, alarm, g.db.log.Ahead())
		}
	}
}

func TestAWriteIsNotDeniedOnTheStrengthOfAReceiptThatSaysNothing(t *testing.T) {
	g := newLaptop(t)
	l := g.say(g.greeted(neighbour), wire.Commits{Block: someLog.span(0, 0)})
	g.pass(time.Minute, func() { g.say(l, wire.Status{Follow: true, Hops: 3}) })
	copy := bayou.Entry{Name: bayou.Name{Stream: 99, Seq: 1}, ID: "e41:1", Result: (&schema.Result{Outcome: schema.Duplicate}).Encode()}
	cursor := g.service.Cursor()
	g.say(l, signedReceipts(somePrimary, bayou.Receipt{Commit: 900, Entry: copy}))
	g.run()
	g.must(g.read(Session{}, Tentative))
	if g.db.view.Receipts() != 1 {
		t.Fatal("the view lacks the receipt")
	}
	if err := g.read(Session{Writes: []bayou.Name{copy.Name}}, Tentative); err == nil {
		t.Error("the writer is served from a view that doesn't know its id")
	}
	if told, _, _ := g.service.Changes(new(Session), &cursor, "e41:"); len(told) != 1 || !told[0].Pending {
		t.Errorf("the id reads as pending, and a stream is told %+v", told)
	}
}

// A voter passes writes on strictly in order, so a flood of urgent ones gains nothing outside its own site.
func TestOnlyASitePutsUrgentWritesFirst(t *testing.T) {
	laptop, voter := newLaptop(t), newVoterAmong(t)
	if terms := laptop.termsFor(laptop.greeted(server), laptop.now); terms.Urgent == nil {
		t.Error("a laptop doesn't")
	}
	if terms := voter.termsFor(voter.greeted(server), voter.now); terms.Urgent != nil {
		t.Error("a voter does")
	}
}

func TestAFloodOfUrgentWritesLeavesRoomForTheBacklog(t *testing.T) {
	g := laptopAfter(t)
	g.write("waiting:1")
	body := (&booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: 60, End: 120}}}}).Encode()
	for i := range 3000 {
		g.submit(new(Session), Submission{ID: fmt.Sprint("flood:", i), Body: body, Urgent: true})
	}
	g.run()
	ids := g.offeredOn(g.greeted(server))
	if at := slices.Index(ids, "waiting:1"); at < 1 || at > 32 {
		t.Errorf("%d urgent writes went before the one that was waiting", at)
	}
}

// Whoever was the hub when receipts came may have another place in the camp by now.
func TestReceiptsSpreadEveryWayRoundASite(t *testing.T) {
	g := newLaptop(t)
	giver, full := g.greeted(neighbour), g.hear(thief, wire.Status{Full: true, Hops: 3})
	parent, voter := g.hear(server, wire.Status{Hops: 1}), g.hear(wire.Member{Name: "office", Site: "here", Role: wire.Voter}, wire.Status{Hops: 1})
	g.call(func() { g.db.setSpace(flush.Low) }) // while they were on their way
	g.say(giver, signedReceipts(somePrimary, firstReceipt()))
	expectReceipts(t, g, parent, 1)
	expectReceipts(t, g, giver, 0)
	expectReceipts(t, g, voter, 0)
	expectReceipts(t, g, full, 0)
	expectReceipts(t, g, g.say(full, wire.Status{Hops: 3}), 1)
}

func expectReceipts(t *testing.T, g *rig, l *Link, want int) {
	t.Helper()
	got := 0
	if g.pass(time.Second, func() { got += len(only[wire.Receipts](g.sent(l))) }); got != want {
		t.Errorf("%s is sent %d messages of receipts, want %d", l.Key.Name, got, want)
	}
}

func TestReceiptsWaitForTheCommitsThatHaveReplacedEarlierOnes(t *testing.T) {
	g, block := newLaptop(t), someLog.span(0, 0)
	var earlier []bayou.Receipt
	for i, e := range block.Entries {
		earlier = append(earlier, bayou.Receipt{Commit: block.First + bayou.CSN(i), Entry: e})
	}
	later := bayou.Receipt{Commit: block.Last() + 1, Entry: someLog.blocks[1].Entries[0]}
	hub := g.say(g.greeted(server), signedReceipts(somePrimary, earlier...), signedReceipts(somePrimary, later), wire.Commits{Block: block})
	g.pass(time.Minute, func() { g.say(hub, wire.Status{Commit: block.Last(), Hops: 1}) })
	l := g.hear(neighbour, wire.Status{Hops: 3})
	expectReceipts(t, g, l, 0)
	expectReceipts(t, g, g.say(l, wire.Status{Commit: block.Last(), Hops: 3}), 1)
}

// A message never goes back to its sender, which is right only if the sender has taken all of it.
func TestReceiptsWithAGapAreNotTakenInPart(t *testing.T) {
	g, late := newLaptop(t), firstReceipt()
	late.Commit, late.Name = 9, bayou.Name{Stream: 99, Seq: 2}
	if g.say(g.greeted(neighbour), signedReceipts(somePrimary, firstReceipt(), late)); g.db.log.Ahead() > 0 {
		t.Errorf("it has %d of the two receipts", g.db.log.Ahead())
	}
}

func TestAWriteThatLosesItsIDToAnotherNameIsNotLeftPending(t *testing.T) {
	g, first := newLaptop(t), someLog.blocks[0].Entries[0]
	body := (&booking.Request{Op: booking.Cancel, By: schema.Author{Name: "another"}, Booking: "e41:9"}).Encode()
	ticket := g.submit(new(Session), Submission{ID: first.ID, Body: body})
	g.say(g.greeted(server), wire.Commits{Block: someLog.span(0, 0)})
	g.run()
	if got := must(g.service.finalResult(new(Session), ticket, 0)); got.Outcome != schema.Conflict {
		t.Errorf("it is answered %+v", got)
	}
}

func TestReceiptsOutliveACrashThatTheHistoryHasNoTimeFor(t *testing.T) {
	g := newLaptop(t)
	g.say(g.greeted(server), signedReceipts(somePrimary, firstReceipt()))
	must(g.Tail.Flush())
	g.must(g.boot())
	if g.work(); g.db.log.Ahead() != 1 {
		t.Error("the receipt has gone with its signer's certificate")
	}
}

// In a return the history has megabytes to save at any moment. An answer need not wait for those, unless a restart would lose its receipt without them.
func TestAnEarlyResultWaitsForTheHistoryOnlyIfItRestsOnThat(t *testing.T) {
	applied := (&schema.Result{Outcome: schema.Applied}).Encode()
	for _, follows := range []bool{false, true} {
		g, l := pinnedLaptop(t)
		g.held[SavingHistory] = true
		g.pass(time.Second, nil)
		synced := g.History.Synced()
		block := someLog.span(0, 0)
		g.say(l, wire.Commits{Block: block})
		r := bayou.Receipt{Commit: 9000, Entry: bayou.Entry{Name: bayou.Name{Stream: 77, Seq: 1}, ID: "early:1", Result: applied}}
		if last := block.Entries[len(block.Entries)-1]; follows {
			r.Name = bayou.Name{Stream: last.Stream, Seq: last.Seq + 1}
		}
		g.say(l, signedReceipts(somePrimary, r))
		var shown Shown
		g.call(func() {
			g.service.told(new(Session), &Result{Commit: r.Commit, name: r.Name})
			shown = g.service.Shown()
		})
		if g.work(); g.History.Synced() != synced || g.db.view.Point().Commit > synced || g.db.head() == synced {
			t.Fatalf("setup: commit %d is saved and %d shown, of %d", g.History.Synced(), g.db.view.Point().Commit, g.db.head())
		}
		kept := g.service.Keeps(shown)
		g.must(g.boot())
		if g.work(); kept == follows || kept != (g.db.log.Final(r.Stream) == r.Seq) {
			t.Errorf("if its receipt follows an unsaved commit (%t), the answer may go: %t, and a restart finds %d receipts", follows, kept, g.db.log.Ahead())
		}
	}
}

// The server's own view has them, so a laptop that refused them would differ from it until the log came.
func TestARevokedVotersReceiptsAreBelievedOnlyFromTheServer(t *testing.T) {
	for from, want := range map[wire.Member]int{server: 1, thief: 0} {
		g, r := laptopAfter(t, booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: somePrimaryKey}}), firstReceipt()
		g.members.adopt(commit.Roster{Epoch: 2, Voters: []commit.Voter{{Name: "kept", Key: keyOf("kept")}}, Removed: []trust.KeyID{somePrimaryKey}})
		r.Commit, r.Name = 900, bayou.Name{Stream: 99, Seq: 1}
		if g.say(g.greeted(from), signedReceipts(somePrimary, r)); g.db.log.Ahead() != want {
			t.Errorf("it takes %d receipts from the %s, want %d", g.db.log.Ahead(), from.Name, want)
		}
	}
}

// A retry is answered from a receipt, and the log passes that commit while the new copy is being saved.
func TestTheSessionHasARetrysFinalAnswer(t *testing.T) {
	g, s := newReturning(t), new(Session)
	g.atOffice("other", cancelOfOld)
	g.commitAhead(g.submit(new(Session), through(1, bookingT14)).writes[0].copy)
	ticket := g.submit(s, through(2, bookingT14))
	g.catchUp()
	g.work()
	var results []Result
	if g.call(func() { results, _, _ = g.service.results(s, ticket) }); results[0].Commit == 0 || s.Commit < results[0].Commit {
		t.Errorf("the answer is %+v, and the session %+v", results[0], s)
	}
}

// A hub that is far behind for ten minutes is sent so many.
func TestANewNeighbourIsPassedMoreReceiptsThanItsLinkCanQueue(t *testing.T) {
	const filed = 10_000
	g, m := newLaptop(t), signedReceipts(somePrimary, firstReceipt())
	for range filed {
		g.db.receipts.file(m, nil)
	}
	l := g.greeted(neighbour)
	if sent := len(only[wire.Receipts](g.sent(l))); sent != filed || l.closed {
		t.Errorf("it was sent %d, and its link is closed: %v", sent, l.closed)
	}
}

func TestAStreamIsGivenAReceiptBeforeTheViewIsRebuilt(t *testing.T) {
	g, l := pinnedLaptop(t)
	g.held[Replaying] = true
	entry := func(seq uint64, outcome schema.Outcome) bayou.Receipt {
		w := g.db.log.Find(bayou.Name{Stream: g.db.log.Own().Stream, Seq: seq})
		return bayou.Receipt{Commit: bayou.CSN(900 + seq), Entry: bayou.Entry{Name: w.Name, ID: w.ID, Result: (&schema.Result{Outcome: outcome}).Encode()}}
	}
	g.say(l, signedReceipts(somePrimary, entry(1, schema.Applied), entry(2, schema.Duplicate), entry(3, schema.Rejected)))
	var s Session
	var cursor uint64
	var ids []string
	for more := true; more; {
		var results []Result
		results, more = g.service.Receipted(&s, &cursor, "own:", 1)
		for _, r := range results {
			ids = append(ids, r.ID)
		}
	}
	if !slices.Equal(ids, []string{"own:0", "own:2"}) || s.Early.Commit != 903 || g.db.view.Receipts() != 0 {
		t.Errorf("it is given %v, with the session %+v, and the view has %d receipts", ids, s, g.db.view.Receipts())
	}
}

// Lists, changes and streams of named writes read the view.
func TestAListHasAnEarlyResultAsSoonAsAWaitingClient(t *testing.T) {
	g, l := pinnedLaptop(t)
	g.held[Replaying] = true
	w := g.db.log.Find(bayou.Name{Stream: g.db.log.Own().Stream, Seq: 1})
	g.say(l, signedReceipts(somePrimary, bayou.Receipt{Commit: 901, Entry: bayou.Entry{Name: w.Name, ID: w.ID, Result: (&schema.Result{Outcome: schema.Applied}).Encode()}}))
	if _, ok := g.service.receipted(w.ID); !ok {
		t.Fatal("setup: a waiting client would not have the result")
	}
	view, err := g.service.open(new(Session), Tentative)
	g.must(err)
	if known, _ := view.Lookup(w.ID); known.Commit != 901 {
		t.Error("the view calls the write tentative until all waiting writes have been replayed")
	}
}

func TestAReaderForcesNoRebaseForReceiptsThatAreGoingOnTop(t *testing.T) {
	g, l := pinnedLaptop(t)
	g.held[Replaying] = true
	var list []bayou.Receipt
	for _, w := range g.db.log.AcceptedAfter(0) {
		list = append(list, bayou.Receipt{Commit: bayou.CSN(900 + w.Seq), Entry: bayou.Entry{Name: w.Name, ID: w.ID, Result: (&schema.Result{Outcome: schema.Applied}).Encode()}})
	}
	for part := range slices.Chunk(list, 1024) {
		g.say(l, signedReceipts(somePrimary, part...))
	}
	var s Session
	last := list[len(list)-1]
	s.SawEarly(session.Early{Commit: last.Commit, Writes: []bayou.Name{last.Name}})
	if g.read(s, Tentative) == nil {
		t.Fatal("setup: the reader need not wait")
	}
	g.call(func() { _, _ = g.service.Record(new(Session), Tentative, last.ID) })
	if g.db.view.Rebasing() || g.db.view.Len() < len(list) {
		t.Fatal("a rebase has begun")
	}
	g.held[Replaying] = false
	g.work()
	g.must(g.read(s, Tentative))
}

// The voters were restored, and the book has committed again, later than its amend had. Both receipts are genuine.
func TestReceiptsOfTwoHistoriesStopNoReplica(t *testing.T) {
	receipt := func(commit bayou.CSN, id string, e schema.Effect, start schema.Minute) wire.Receipts {
		e.Slots = []schema.Slot{{Resource: "T-14", Window: schema.Window{Start: start, End: start + 60}}}
		result := schema.Result{Outcome: schema.Booked, By: "e41", Effects: []schema.Effect{e}}
		entry := bayou.Entry{Name: bayou.Name{Stream: bayou.Stream(commit), Seq: 1}, ID: id, Result: result.Encode()}
		return signedReceipts(somePrimary, bayou.Receipt{Commit: commit, Entry: entry})
	}
	g := newLaptop(t)
	g.say(g.greeted(thief), wire.Commits{Block: someLog.span(0, 0)},
		receipt(800, "e41:2", schema.Effect{Kind: schema.SetSlots, Booking: "e41:1"}, 600),
		receipt(900, "e41:1", schema.Effect{Kind: schema.MakeBooking}, 60),
		receipt(901, "e41:3", schema.Effect{Kind: schema.SetSlots, Booking: "e41:1"}, 600))
	for range 2 {
		l := g.greeted(neighbour)
		g.pass(time.Minute, func() { g.say(l, wire.Status{Follow: true, Hops: 3}) })
		if g.must(g.read(Session{}, Tentative)); g.db.view.Receipts() != 3 {
			t.Fatalf("the view has %d receipts", g.db.view.Receipts())
		}
		g.restart()
	}
}

// At level 1 a cancel that found its booking ended had no effect, so its receipt would bring the booking back.
func TestNoResultOfLevel1IsShownAheadOfTheLog(t *testing.T) {
	for _, c := range []struct {
		firstLevel release.Level
		old        bool
		want       int
	}{{1, true, 0}, {1, false, 1}, {2, true, 1}} {
		g := install(t, self)
		g.cfg.FirstLevel = c.firstLevel
		g.switchOn()
		result := schema.Result{Outcome: schema.Applied, Old: c.old}
		r := bayou.Receipt{Commit: 900, Entry: bayou.Entry{Name: bayou.Name{Stream: 99, Seq: 1}, ID: "e41:2", Result: result.Encode()}}
		l := g.reach(office, wire.Status{Commit: 90_000, Hops: 1, Beacon: g.beacon(90_000)})
		if g.say(l, signedReceipts(somePrimary, r)); g.db.log.Ahead() != c.want {
			t.Errorf("with %+v it takes %d receipts", c, g.db.log.Ahead())
		}
	}
}

func TestAWaitingWriteIsPendingOnceAReceiptHasTakenItsSlot(t *testing.T) {
	g := newReturning(t)
	g.db.view.SetStepCost(10 * time.Millisecond) // so that a rebase is a job
	relabel := booking.Request{Op: booking.Amend, Booking: "b:1", Sets: booking.CrewPart, Crew: "Hotshots 7"}
	g.send(new(Session), sending("b:1", bookingT14))
	g.send(new(Session), sending("b:2", relabel))
	g.held[Replaying] = true
	cursor := g.service.Cursor()
	g.atOffice("a:1", bookingT14)
	won := g.missed[0]
	g.say(g.greeted(server), signedReceipts(somePrimary, bayou.Receipt{Commit: won.First, Entry: won.Entries[0]}))
	for _, id := range []string{"b:1", "b:2"} {
		if rec := must(g.service.Record(new(Session), Tentative, id)); !rec.Pending {
			t.Errorf("%s is %+v", id, rec.Result)
		}
	}
	if told, _, _ := g.service.Changes(new(Session), &cursor, "b:"); len(told) != 2 || !told[0].Pending {
		t.Errorf("a stream is told %+v", told)
	}
	g.held[Replaying] = false
	g.pass(time.Minute, nil)
	if rec := must(g.service.Record(new(Session), Tentative, "b:1")); rec.Pending || rec.Outcome != schema.Rejected {
		t.Errorf("after a rebase, b:1 is %+v", rec.Result)
	}
}
