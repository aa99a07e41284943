package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state/idfilter"
	"emberline/internal/topology"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

var someBase = wire.Base{BaseID: wire.BaseID{Commit: 9, Sum: 1}, Level: release.LevelMax, Parts: 1}

// Nobody is ahead in a cut-off camp, so there is no source to ask.
func TestACutOffLaptopAsksOneNeighbourForItsBase(t *testing.T) {
	g := newLaptop(t)
	offer := wire.Status{Base: someBase.BaseID, Hops: topology.NoRoute}
	links := []*Link{g.hear(server, offer), g.hear(neighbour, offer)}
	g.pass(planEvery, nil)
	asked := 0
	for _, l := range links {
		if slices.ContainsFunc(only[wire.Status](g.sent(l)), func(s wire.Status) bool { return s.Wish.Base == someBase.BaseID }) {
			asked++
		}
	}
	if source := g.router.Source(); asked != 1 || source != nil {
		t.Errorf("it asks %d neighbours, and its source is %s", asked, nameOf(source))
	}
}

// The voter signed the base while it was honest. A thief could have done so since, and no log tells.
func TestALaptopWithTheBaseOfARevokedVoterIsNoForger(t *testing.T) {
	g, log := newLaptop(t), newTestPrimary()
	roster := commit.Roster{Epoch: 2, Voters: []commit.Voter{{Name: office.Name, Key: keyOf(office.Name)}}, Removed: []trust.KeyID{somePrimaryKey}}
	log.Accept("ada:1", byAdmin(booking.Request{Op: booking.Revoke, Revocation: schema.Revocation{Replica: somePrimaryKey}}), time.Unix(1e9, 0))
	g.drop(g.say(g.greeted(office), wire.Config{Roster: roster.Encode()}, wire.Commits{Block: log.commitAll()[0]}))
	offer := wire.Status{Base: someBase.BaseID, Hops: topology.NoRoute}
	asks := func(l *Link) bool {
		g.pass(planEvery, nil)
		return g.archivist.wishOf(l, g.router.Source(), g.links).Base == someBase.BaseID
	}
	l := g.hear(neighbour, offer)
	if !asks(l) {
		t.Fatal("it doesn't ask for the base")
	}
	part := wire.Part{PartHeader: wire.PartHeader{Base: someBase}}
	part.Sealer = somePrimaryKey
	part.Signature = somePrimary.Sign(part.Statement())
	if err := g.deliver(l, part); err != nil || g.links.refuses(keyOf(neighbour.Name)) {
		t.Fatalf("it shuts its neighbour out: %v", err)
	}
	if g.History.Bases().Held(someBase.BaseID) != 0 || asks(l) || !asks(g.hear(server, offer)) {
		t.Error("it has taken the part, or asks for it again, or doesn't turn to its server")
	}
}

func TestANewSeasonWaitsForWritesThatAreBeingSaved(t *testing.T) {
	g := newLaptop(t)
	g.submit(new(Session), Submission{ID: "e41:1", Body: cancelBody})
	g.call(func() { g.archivist.keep(wire.Part{PartHeader: wire.PartHeader{Base: someBase}}) })
	g.doOne(SavingHistory)
	if g.step(Tick{}).StartAgain {
		t.Error("it starts again with a write that is only in memory")
	}
	if g.work(); !g.step(Tick{}).StartAgain {
		t.Error("it doesn't start again once that is saved")
	}
}

// The base takes the server's link longer than a laptop waits for progress.
func TestAServerPassesABaseOnWhileItFetchesThat(t *testing.T) {
	g, base := install(t, server).switchOn(), wire.Base{BaseID: someBase.BaseID, Level: 2, Parts: 3}
	g.reach(office, wire.Status{Commit: base.Commit, Hops: 1, Primary: office.Name, Base: base.BaseID})
	follows := wire.Status{Follow: true, Hops: topology.NoRoute, Wish: wire.BaseWish{Base: base.BaseID}}
	laptop := g.opened(wire.Hello{Self: neighbour, Build: release.This()}, follows, wire.Have{})
	for index := range base.Parts - 1 {
		g.call(func() { g.archivist.keep(wire.Part{PartHeader: wire.PartHeader{Base: base, Index: index}}) })
		if early := only[wire.Part](g.sent(laptop)); len(early) > 0 {
			t.Fatalf("part %d went before it was saved", index)
		}
		g.work()
		sent := g.sent(laptop)
		offered := slices.ContainsFunc(only[wire.Status](sent), func(s wire.Status) bool { return s.Base == base.BaseID })
		if parts := only[wire.Part](sent); len(parts) != 1 || parts[0].Index != index || index == 0 && !offered {
			t.Fatalf("once part %d was saved, the laptop was sent %+v", index, sent)
		}
	}
}

// After a start it would refuse reads until it had them. So it should, if it is empty or can get them from a voter.
func TestAPeerThatIsTooOldForTheBaseIsPromisedNoCommits(t *testing.T) {
	const old = release.LevelMax - 1
	for _, c := range []struct {
		level     release.Level
		inTouch   bool
		has, want bayou.CSN
	}{
		{old, false, 3, 3}, {old, false, 0, someBase.Commit}, {old, true, 3, 2 * someBase.Commit},
		{release.LevelMax, false, 3, someBase.Commit}, {release.LevelMax, true, 3, 2 * someBase.Commit},
	} {
		g := install(t, server).switchOn()
		primary := newTestPrimary()
		primary.Accept("archive:1", (&booking.Request{Op: booking.Archive, Before: 1, By: schema.Author{Name: "ops", Rights: schema.Admin}}).Encode(), time.Unix(1e9, 0))
		primary.commitAll()
		parts, _ := packRows(primary.Tables())
		parts[0].Base = someBase
		g.call(func() { g.archivist.keep(parts[0]) })
		g.work()
		if g.restart(); c.inTouch {
			g.reach(office, wire.Status{Commit: 2 * someBase.Commit, Hops: 1, Primary: office.Name})
		}
		l := NewLink(certified(neighbour), nil)
		build := release.This()
		build.Level = c.level
		g.must(g.step(Opened{l}).Err)
		g.say(l, wire.Hello{Self: neighbour, Commit: c.has, Build: build}, wire.Status{Commit: c.has, Follow: true, Hops: topology.NoRoute})
		if s := only[wire.Status](g.sent(l))[0]; max(s.Commit, s.Horizon) != c.want {
			t.Errorf("%+v is told %+v", c, s)
		}
	}
}

// laptopAfterArchive returns a laptop that has forgotten a season of so many books, with their ids made by a format.
func laptopAfterArchive(t *testing.T, books int, format string) (g, voter *rig, forgotten []Submission) {
	voter, g = newVoterAmong(t), newLaptop(t)
	subs := []Submission{through(1, booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T-14", Kind: "tender", InService: true}})}
	for i := range schema.Minute(books) {
		subs = append(subs, through(1, booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: i, End: i + 1}}}}))
	}
	subs = append(subs, through(1, booking.Request{Op: booking.Archive, Before: schema.Minute(books)}))
	for i := range subs {
		subs[i].ID = fmt.Sprintf(format, i+1)
	}
	voter.run()
	voter.submit(new(Session), subs...)
	voter.run()
	base := voter.History.Bases().Newest()
	for i := range base.Parts {
		part, _, err := voter.History.Bases().Part(base.BaseID, i)
		g.must(err)
		g.call(func() { g.archivist.keep(part) })
	}
	g.work()
	g.restart()
	if g.run(); g.db.log.Tables().Base() != uint64(len(subs)) {
		t.Fatalf("the laptop starts from commit %d", g.db.log.Tables().Base())
	}
	return g, voter, subs[1 : 1+books]
}

func TestARetryDoesNotMakeAForgottenWriteTentativeOrUnknown(t *testing.T) {
	for format, want := range map[string]idfilter.Likelihood{"e41:%d": idfilter.Likely, "uuid-%d": idfilter.Maybe} {
		g, _, books := laptopAfterArchive(t, 9000, format) // which crowds the filter
		old, session, cursor := books[0], new(Session), bayou.Cursor{}
		if got := g.db.log.Tables().Forgot(old.ID); got != want {
			t.Fatalf("the filter says %d of %s", got, old.ID)
		}
		g.submit(session, old)
		g.run()
		g.call(func() {
			for _, view := range []View{Tentative, Earliest, Committed} {
				if rec, err := g.service.Record(session, view, old.ID); err != ErrArchived {
					t.Errorf("view %v gives %+v for %s, with the error %v", view, rec.Result, old.ID, err)
				}
			}
			if changed, _, err := g.service.Changes(session, &cursor, ""); len(changed) > 0 || err != nil {
				t.Errorf("the events are %+v, with the error %v", changed, err)
			}
		})
	}
}

func TestADispatchersAmendRecordsWhetherTheBookingIsAnothers(t *testing.T) {
	for author, want := range map[string]bool{"ada": false, "desk": true} {
		g := laptopAfter(t, holdOfT14)
		g.submit(new(Session), through(1, bookingT14))
		amend := booking.Request{Op: booking.Amend, By: schema.Author{Name: author, Rights: schema.Dispatcher}, Booking: "new", Needs: bookingT14.Needs}
		ticket := g.submit(new(Session), Submission{ID: "amend", Body: amend.Encode()})
		if g.must(amend.Decode(g.db.log.Find(ticket.writes[0].copy).Body)); amend.OfAnother != want {
			t.Errorf("the amend of %s records %t", author, amend.OfAnother)
		}
	}
}

func TestAStreamGoesOnWhenAReceiptRecallsAWriteWhoseRetryWaits(t *testing.T) {
	g, voter, books := laptopAfterArchive(t, 2, "e41:%d")
	g.submit(new(Session), books[0])
	cancel := &bayou.Write{Name: bayou.Name{Stream: 99, Seq: 1}, ID: "late", Body: through(1, booking.Request{Op: booking.Cancel, Booking: books[0].ID}).Body}
	result, _ := voter.db.rules.Decide(voter.db.log.Tables(), cancel)
	g.say(g.greeted(neighbour), signedReceipts(somePrimary, bayou.Receipt{Commit: 900, Entry: bayou.Entry{Name: cancel.Name, ID: cancel.ID, Result: result}}))
	g.run()
	if g.must(g.read(Session{}, Tentative)); g.db.view.Receipts() != 1 {
		t.Fatal("the view lacks the receipt")
	}
	g.call(func() {
		for cursor, more := (bayou.Cursor{}), true; more; {
			changed, rest, err := g.service.Changes(new(Session), &cursor, books[0].ID)
			if more = rest; len(changed) > 0 || err != nil {
				t.Errorf("the events are %+v, with the error %v", changed, err)
			}
		}
	})
}

// A later archive has the primary recall bookings that this laptop has never had, and its crowded filter matches their ids.
func TestAReceiptRecallsOnlyWhatWasForgotten(t *testing.T) {
	g, voter, _ := laptopAfterArchive(t, 9000, "uuid-%d")
	book := through(1, booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: 9000, End: 9060}}}})
	for i := 0; i == 0 || g.db.log.Tables().Forgot(book.ID) == idfilter.No; i++ {
		book.ID = fmt.Sprint("new-", i)
	}
	archive := through(1, booking.Request{Op: booking.Archive, Before: 9100})
	archive.ID = "next-archive"
	voter.submit(new(Session), book, archive)
	voter.run()
	cancel := &bayou.Write{Name: bayou.Name{Stream: 99, Seq: 1}, ID: "late", Body: through(1, booking.Request{Op: booking.Cancel, Booking: book.ID}).Body}
	result, _ := voter.db.rules.Decide(voter.db.log.Tables(), cancel)
	g.say(g.greeted(neighbour), signedReceipts(somePrimary, bayou.Receipt{Commit: 9900, Entry: bayou.Entry{Name: cancel.Name, ID: cancel.ID, Result: result}}))
	g.run()
	if g.must(g.read(Session{}, Tentative)); g.db.view.Receipts() != 1 {
		t.Fatal("the view lacks the receipt")
	}
	g.call(func() {
		if rec, err := g.service.Record(new(Session), Tentative, book.ID); err != ErrArchived {
			t.Errorf("the book reads as %+v, with the error %v", rec.Result, err)
		}
	})
}

func TestANewSeasonDoesNotWaitForWritesThatKeepComing(t *testing.T) {
	g, again := newLaptop(t), false
	g.observe = func(out Output) { again = again || out.StartAgain }
	g.submit(new(Session), Submission{ID: "e41:1", Body: cancelBody})
	g.call(func() { g.archivist.keep(wire.Part{PartHeader: wire.PartHeader{Base: someBase}}) })
	g.doOne(SavingHistory)
	for i := range 3 {
		for _, job := range g.takeJobs() {
			g.must(job.Run(func(synced Input) bool {
				g.submit(new(Session), Submission{ID: fmt.Sprint("h7:", i), Body: cancelBody})
				return g.step(synced).Err == nil
			}))
		}
	}
	if !again {
		t.Error("it doesn't start again while a write arrives during each sync")
	}
}

// backUp tells a voter that a backup of it has its last archive.
func (g *rig) backUp() { g.step(BackedUp{g.report().AwaitsBackup()}) }

func TestCampsKeepTheOldSeasonUntilAVoterIsBackedUp(t *testing.T) {
	t.Parallel()
	n := founded(t, "a voter a\nserver camp ridge\n")
	m, camp := n.hosts[0], n.machine("server")
	expectFloor := func(when string, want uint64) {
		t.Helper()
		if n.runRestarting(20 * time.Second); camp.History.Bases().Floor().Commit != bayou.CSN(want) {
			t.Fatalf("%s the camp starts from commit %d, and not from %d", when, camp.History.Bases().Floor().Commit, want)
		}
	}
	must(m.Tail.Flush())
	backup := m.copied()
	m.submit(new(Session), archiving(1))
	expectFloor("before any backup", 0)
	n.mustCommit(camp, "e41:1")
	n.crash(m)
	copyOnto(&m.historyDisk, backup.history)
	copyOnto(&m.tailDisk, backup.tail)
	m.reclaim()
	n.start(m)
	n.run(20 * time.Second)
	n.forceIfAdvised(m)
	if n.mustCommit(m, "hq:1"); m.report().CommitOf("e41:1") == 0 {
		t.Fatal("the commit after the archive is lost, though the camp has it")
	}

	first := m.report().AwaitsBackup()
	m.backUp()
	n.run(beat)
	n.crash(m)
	n.start(m)
	expectFloor("after a backup and a restart", first.Commit)
	m.submit(new(Session), archiving(2))
	n.run(time.Second)
	second := m.report().AwaitsBackup()
	m.step(BackedUp{first})
	expectFloor("after a backup that lacks the second archive", first.Commit)
	m.backUp()
	expectFloor("after one that has it", second.Commit)
}
