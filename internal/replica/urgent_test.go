package replica

import (
	"cmp"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

var (
	putOfT14    = booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T-14", Kind: "tender", InService: true}}
	bookingT14  = booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: 60, End: 120}}}}
	holdOfT14   = booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "ridge", Site: self.Site, Resources: []string{"T-14"}, Window: schema.Window{End: 1000}, Always: true}}
	cancelOfOld = booking.Request{Op: booking.Cancel, Booking: "old"}
)

// beforeAllSlots is when the tests of the rules take place, since a fallback is only for time that is still to come.
var beforeAllSlots = time.Unix(1, 0)

func (g *rig) early() *rig {
	g.setWall(func() time.Time { return beforeAllSlots.Add(g.now) })
	return g
}

func byAdmin(r booking.Request) string {
	r.By = schema.Author{Name: "ada", Rights: schema.Admin}
	return r.Encode()
}

// laptopAfter returns a laptop at which T-14 and these writes are committed. A book has the id "old".
func laptopAfter(t *testing.T, committed ...booking.Request) *rig {
	g, primary := newLaptop(t), newTestPrimary()
	for _, r := range append([]booking.Request{putOfT14}, committed...) {
		id := r.Op.String()
		if r.Op == booking.Book {
			id = "old"
		} else if r.Op == booking.Put {
			id = r.Resource.ID
		}
		if r.Op == booking.Cancel {
			r.Accepted = uint32(beforeAllSlots.Unix())
		}
		primary.Accept(id, byAdmin(r), time.Unix(1e9, 0))
	}
	for _, b := range primary.commitAll() {
		g.commit(b)
	}
	g.pass(time.Minute, nil)
	return g
}

// hurry sends an urgent write, and gives the primary its express copy and then all that waits. It returns the result, and whether that came ahead.
func (g *returning) hurry(s *Session, sub Submission) (got schema.Result, ahead bool) {
	a := g.submit(s, sub)
	if a.queued != "" {
		g.t.Fatalf("it queues, since %s", a.queued)
	}
	if got, ahead = g.deliver(a.express)[sub.ID]; ahead {
		return got, true
	}
	for _, w := range g.db.log.AcceptedAfter(0) {
		got = g.deliver(w.Name)[sub.ID]
	}
	return got, false
}

func TestAnUrgentBookWaitsForItsBacklogOnlyIfItWouldBeRejected(t *testing.T) {
	type writes = []booking.Request
	wanting := func(n booking.Need, divert ...string) booking.Request {
		n.Window = schema.Window{Start: 60, End: 120}
		return booking.Request{Op: booking.Book, Needs: []booking.Need{n}, Divert: divert}
	}
	var (
		putOfT15 = booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T-15", Kind: "tender", InService: true}}
		held     = booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "far", Site: "far", Resources: []string{"T-14"}, Window: schema.Window{End: 1000}, Always: true}}
		released = booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "far"}}
		down     = booking.Request{Op: booking.OutOfService, Resource: schema.Resource{ID: "T-14"}, Window: schema.Window{End: 1000}}
		up       = booking.Request{Op: booking.Cancel, Booking: down.Op.String()}
		moved    = booking.Request{Op: booking.Move, Resource: schema.Resource{ID: "T-14", At: geo.PointAt(10, 10)}}
		nearIt   = booking.Need{Resource: "T-15", Else: []booking.Fallback{{Kind: "tender", WithinM: 1000}}}
		farT15   = booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T-15", Kind: "tender", At: moved.Resource.At}}
		either   = booking.Need{Resource: "T-14", Else: []booking.Fallback{{Resource: "T-15"}}}
	)
	for name, c := range map[string]struct {
		committed, waiting writes
		urgent             booking.Request
		waits              bool
	}{
		"a cancel":                      {writes{bookingT14}, writes{cancelOfOld}, bookingT14, true},
		"a cancel inside a hold":        {writes{bookingT14, holdOfT14}, writes{cancelOfOld}, bookingT14, true},
		"a cancel, and a fallback":      {writes{bookingT14, putOfT15}, writes{cancelOfOld}, wanting(either), false},
		"a booking that came and went":  {nil, writes{bookingT14, cancelOfOld}, bookingT14, false},
		"an ended hold":                 {writes{held}, writes{released}, bookingT14, true},
		"a hold that came and went":     {nil, writes{held, released}, bookingT14, false},
		"an ended window, and a divert": {writes{down}, writes{up}, wanting(booking.Need{Resource: "T-14"}, "x"), true},
		"a window that came and went":   {nil, writes{down, up}, bookingT14, false},
		"a new resource, and a divert":  {nil, writes{putOfT15}, wanting(booking.Need{Resource: "T-15"}, "x"), true},
		"a move into reach":             {writes{farT15}, writes{moved}, wanting(nearIt), true},
		"a move that changes nothing":   {nil, writes{moved}, bookingT14, false},
		"a clash that it wins":          {writes{putOfT15}, writes{bookingT14}, wanting(either), false},
		"a divert of what is committed": {writes{bookingT14}, writes{putOfT15}, wanting(booking.Need{Resource: "T-14"}, "old"), false},
	} {
		t.Run(name, func(t *testing.T) {
			ids, count := map[booking.Op]string{booking.Book: "old", booking.OutOfService: down.Op.String()}, 0
			named := func(r booking.Request) Submission {
				count++
				return sending(cmp.Or(ids[r.Op], fmt.Sprint("w:", count)), r)
			}
			var committed []Submission
			for _, r := range c.committed {
				committed = append(committed, named(r))
			}
			g := newReturning(t, committed...)
			for _, r := range c.waiting {
				g.submit(new(Session), named(r))
			}
			if got, ahead := g.hurry(new(Session), urgently("new", c.urgent)); got.Outcome != schema.Booked || ahead == c.waits {
				t.Errorf("its result is %+v, and has come ahead: %t", got, ahead)
			}
		})
	}
}

// Its crew has been told so, with the whole backlog in the view.
func TestAnUrgentBookThatItsCampHasRejectedTooIsFinalAtOnce(t *testing.T) {
	g := newReturning(t, sending("old:1", bookingT14), sending("old:2", bookingAt(600)))
	g.submit(new(Session), sending("cancel", booking.Request{Op: booking.Cancel, Booking: "old:2"}))
	if got, ahead := g.hurry(new(Session), urgently("new", bookingT14)); got.Outcome != schema.Rejected || !ahead {
		t.Errorf("its result is %+v, and has come ahead: %t", got, ahead)
	}
}

// On a crowded machine the view may lag for as long as the return lasts.
func TestAnUrgentBookNeedsNoView(t *testing.T) {
	for _, broken := range []bool{false, true} {
		g := newReturning(t)
		g.held[Replaying] = true
		for i := range 8000 {
			g.db.log.Accept(fmt.Sprint("own:", i), byAdmin(bookingAt(schema.Minute(600+60*i))), g.Wall())
		}
		g.db.log.Accept("put", byAdmin(booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "t-14", Kind: "tender", InService: !broken}}), g.Wall())
		g.pass(time.Second, nil)
		a := g.submit(new(Session), urgently("new", bookingT14))
		if a.writes[0].offered() {
			t.Fatal("setup: the view is ready")
		} else if broken != strings.Contains(a.queued, "out of service") || !broken && g.deliver(a.express)["new"].Outcome != schema.Booked {
			t.Errorf("if its unit is broken (%t), the reason to queue is %q", broken, a.queued)
		}
	}
}

// A copy that was shown nothing would be an outsider to the hold, and be rejected ahead of the original.
func TestAnExpressCopyHasTheCoverOfTheFirstCopyEvenIfItIsPending(t *testing.T) {
	hold := holdOfT14
	hold.Secret = "sixteen bytes..."
	g, sub := newReturning(t, sending("hold", hold)), sending(coverableID, bookingT14)
	if answer := g.send(new(Session), sub); answer.CoveredBy == "" {
		t.Fatalf("the answer is %+v", answer)
	}
	sub.Urgent = true
	again := g.submit(&Session{Commit: 900}, sub)
	if got := g.deliver(again.express)[coverableID]; again.writes[0].offered() || got.By == "" || got.Outcome != schema.Booked {
		t.Errorf("the retry is answered %+v, and its express copy gets %+v", again.writes[0].answer, got)
	}
}

// A returning is a laptop whose log stands still, and the primary that goes on without it.
type returning struct {
	*rig
	primary *testPrimary
	missed  []bayou.Block
}

// newReturning has T-14 committed, and then these writes.
func newReturning(t *testing.T, committed ...Submission) *returning {
	g := &returning{rig: newLaptop(t).early(), primary: newTestPrimary()}
	g.atOffice("T-14", putOfT14)
	for _, sub := range committed {
		g.primary.Accept(sub.ID, sub.Body, time.Unix(1e9, 0))
	}
	g.catchUp()
	g.pass(time.Minute, nil)
	return g
}

func sending(id string, r booking.Request) Submission { return Submission{ID: id, Body: byAdmin(r)} }

func urgently(id string, r booking.Request) Submission {
	return Submission{ID: id, Body: byAdmin(r), Urgent: true}
}

// atOffice commits a write that the laptop doesn't hear of.
func (g *returning) atOffice(id string, r booking.Request) {
	g.primary.Accept(id, byAdmin(r), time.Unix(1e9, 0))
	g.missed = append(g.missed, g.primary.commitAll()...)
}

// commitAhead commits one of the laptop's writes, and shows the laptop only its receipt.
func (g *returning) commitAhead(name bayou.Name) {
	must(g.primary.Receive(bayou.NewPeer(), []*bayou.Write{g.db.log.Find(name)}))
	b := g.primary.commitAll()[0]
	g.missed = append(g.missed, b)
	g.say(g.greeted(server), signedReceipts(somePrimary, bayou.Receipt{Commit: b.First, Entry: b.Entries[0]}))
	g.pass(time.Second, func() { _ = g.read(Session{}, Tentative) })
}

func (g *returning) catchUp() {
	for _, b := range append(g.missed, g.primary.commitAll()...) {
		g.commit(b)
	}
	g.missed = nil
}

func bookingAt(start schema.Minute) booking.Request {
	return booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: schema.Window{Start: start, End: start + 60}}}}
}

func TestAnUrgentBookThatIsPendingPassesNoWriteThatFreesItsSlot(t *testing.T) {
	old, cancel := sending("old", bookingT14), sending("cancel", cancelOfOld)
	for name, c := range map[string]struct {
		committed, own, others []Submission
		missed                 []Submission
		waits                  bool
	}{
		"its own cancel":                       {[]Submission{old}, []Submission{cancel}, nil, nil, true},
		"another's cancel":                     {[]Submission{old}, nil, []Submission{cancel}, nil, true},
		"a booking that also waits":            {nil, nil, []Submission{old, cancel}, nil, false},
		"its cancel of what the replica lacks": {nil, []Submission{cancel}, nil, []Submission{old}, true},
		"a book of another slot":               {nil, []Submission{sending("other", bookingAt(600))}, nil, nil, false},
		"a cancel of another slot":             {[]Submission{sending("old", bookingAt(600))}, nil, []Submission{cancel}, nil, false},
	} {
		for _, staleOK := range []bool{false, true} {
			g, s := newReturning(t, c.committed...), new(Session)
			for _, sub := range c.missed {
				g.atOffice(sub.ID, bookingT14)
			}
			for _, sub := range c.own {
				g.submit(s, sub)
			}
			for _, sub := range c.others {
				g.submit(new(Session), sub)
			}
			s.Saw(900)
			sub := urgently("new", bookingT14)
			sub.StaleOK = staleOK
			if got, ahead := g.hurry(s, sub); got.Outcome != schema.Booked || ahead == c.waits {
				t.Errorf("behind %s, with stale=ok %t, its result is %+v, and has come ahead: %t", name, staleOK, got, ahead)
			}
		}
	}
}

// deliver gives the primary one of the laptop's writes, and returns the results that it then commits.
func (g *returning) deliver(name bayou.Name) map[string]schema.Result {
	must(g.primary.Receive(bayou.NewPeer(), []*bayou.Write{g.db.log.Find(name)}))
	results := map[string]schema.Result{}
	for b, err := range g.primary.draft.Take(beforeAllSlots).Execute() {
		for _, e := range must(g.primary.Commit(must(b, err))).Entries {
			var r schema.Result
			g.must(r.Decode(e.Result))
			results[e.ID] = r
		}
	}
	return results
}

// The camp has missed the commit that took the slot, so it can't see what its waiting write frees.
func TestAnUrgentBookPassesNoCancelOfABookingThatItsCampHasElsewhere(t *testing.T) {
	type subs = []Submission
	byCrew := func(name, id string, r booking.Request) Submission {
		return Submission{ID: id, Body: by(name, schema.Crew, r)}
	}
	wanting := func(resource string, fallback booking.Fallback) booking.Request {
		r := bookingAt(60)
		r.Needs[0].Resource, r.Needs[0].Else = resource, []booking.Fallback{fallback}
		return r
	}
	var (
		made, elsewhere = subs{sending("old", bookingT14)}, subs{sending("old", bookingAt(600))}
		moved, cancel   = subs{sending("amend", amendOf("old", 60))}, sending("cancel", cancelOfOld)
		putOfT15        = sending("T-15", booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T-15", Kind: "tender", InService: true}})
		retired         = booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T-14", Kind: "tender"}}
		down            = booking.Request{Op: booking.OutOfService, Resource: schema.Resource{ID: "T-14"}, Window: schema.Window{End: 1000}}
		held            = booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "far", Site: "far", Resources: []string{"T-14"}, Window: down.Window, Always: true}}
		released        = booking.Request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "far"}}
		divert          = booking.Request{Op: booking.Book, Needs: bookingAt(10).Needs, Divert: []string{"old"}}
		inT15           = booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-15", Window: bookingT14.Needs[0].Window}}}
		search          = booking.Fallback{Kind: "tender", WithinM: 1000}
	)
	divert.Needs[0].End = 60
	for name, c := range map[string]struct {
		committed, missed subs
		waiting           Submission
		urgent            booking.Request
		own               bool // the waiting write is of the urgent one's session
		clashes           bool
	}{
		"made":            {missed: made, waiting: cancel, urgent: bookingT14},
		"moved":           {committed: elsewhere, missed: moved, waiting: cancel, urgent: bookingT14},
		"own cancel":      {committed: elsewhere, missed: moved, waiting: cancel, urgent: bookingT14, own: true},
		"a crew's cancel": {missed: subs{byCrew("e41", "old", bookingT14)}, waiting: byCrew("e41", "cancel", cancelOfOld), urgent: bookingT14},
		"amended away":    {committed: elsewhere, missed: moved, waiting: sending("away", amendOf("old", 900)), urgent: bookingT14},
		"diverted":        {committed: elsewhere, missed: subs{sending("amend", amendOf("old", 30))}, waiting: sending("divert", divert), urgent: bookingT14},
		"an outage":       {missed: subs{sending("old", down)}, waiting: cancel, urgent: bookingT14},
		"a hold":          {missed: subs{sending("hold", held)}, waiting: sending("release", released), urgent: bookingT14},
		"a resource":      {missed: subs{sending("retire", retired)}, waiting: sending("put", putOfT14), urgent: bookingT14},
		"an urgent amend": {committed: subs{sending("mine", bookingAt(600))}, missed: made, waiting: cancel, urgent: amendOf("mine", 60)},
		"its fallback":    {committed: subs{putOfT15}, missed: subs{made[0], sending("rival", inT15)}, waiting: cancel, urgent: wanting("T-15", booking.Fallback{Resource: "T-14"})},
		"its search":      {committed: subs{putOfT15}, missed: subs{made[0], sending("rival", inT15)}, waiting: cancel, urgent: wanting("T-15", search)},

		"a fallback left":     {committed: subs{putOfT15}, missed: made, waiting: cancel, urgent: wanting("T-14", booking.Fallback{Resource: "T-15"}), clashes: true},
		"a clash":             {committed: elsewhere, missed: subs{sending("rival:1", bookingT14)}, waiting: cancel, urgent: bookingT14, clashes: true},
		"a clash with a crew": {missed: subs{byCrew("h7", "old", bookingT14)}, waiting: byCrew("e41", "cancel", cancelOfOld), urgent: bookingT14, clashes: true},
	} {
		t.Run(name, func(t *testing.T) {
			g, s := newReturning(t, c.committed...), new(Session)
			for _, sub := range c.missed {
				g.primary.Accept(sub.ID, sub.Body, time.Unix(1e9, 0))
			}
			g.primary.commitAll()
			waiting := g.submit(s, c.waiting).writes[0].copy
			if !c.own {
				s = new(Session)
			}
			ticket := g.submit(s, urgently("new", c.urgent))
			if ticket.queued != "" {
				t.Fatalf("setup: it queues, since %s", ticket.queued)
			}
			if got, early := g.deliver(ticket.express)["new"]; early != c.clashes {
				t.Fatalf("whether it has passed the waiting write is %t, with the result %+v", early, got)
			}
			if g.deliver(waiting); c.clashes {
				return
			}
			if got := g.deliver(ticket.writes[0].copy)["new"]; got.Outcome != schema.Booked || got.Slots()[0].Resource != "T-14" {
				t.Errorf("after the waiting write its result is %+v", got)
			}
		})
	}
}

func by(name string, rights schema.Rights, r booking.Request) string {
	r.By = schema.Author{Name: name, Rights: rights}
	return r.Encode()
}

func amendOf(id string, start schema.Minute) booking.Request {
	r := bookingAt(start)
	r.Op, r.Booking, r.Accepted = booking.Amend, id, uint32(beforeAllSlots.Unix())
	return r
}

func TestAnUrgentWriteDoesNotQueueForAWriteThatIsFinal(t *testing.T) {
	putOfT15, bookingT15 := putOfT14, bookingAt(60)
	putOfT15.Resource.ID, bookingT15.Needs[0].Resource = "T-15", "T-15"
	for _, c := range [][2]booking.Request{{cancelOfOld, bookingT14}, {putOfT15, bookingT15}} {
		g := newReturning(t, sending("old", bookingT14))
		g.commitAhead(g.submit(new(Session), sending("first", c[0])).writes[0].copy)
		if why := g.submit(new(Session), urgently("new", c[1])).queued; why != "" {
			t.Errorf("after the receipt of a %s, the reason to queue is %q", c[0].Op, why)
		}
	}
}

func TestAWaitingChangeCanBeSentAgainAsUrgent(t *testing.T) {
	amend, divert := bookingAt(90), bookingT14
	amend.Op, amend.Booking, divert.Divert = booking.Amend, "old", []string{"old"}
	for _, r := range []booking.Request{cancelOfOld, amend, divert} {
		for _, alone := range []bool{true, false} {
			g := newReturning(t, sending("old", bookingT14))
			if !alone {
				g.submit(new(Session), sending("earlier", amend))
			}
			g.submit(new(Session), sending("new", r))
			if why := g.submit(new(Session), urgently("new", r)).queued; (why == "") != alone {
				t.Errorf("for a %s that is its booking's only change (%t), the reason to queue is %q", r.Op, alone, why)
			}
		}
	}
}

// Every other request waits while an urgent write is judged. To decode a dispatcher's cancel and
// name its booking allocates, so allocations count the waiting writes that a step reads.
func TestAnUrgentWriteDoesNotReadALongBacklogUnderTheLock(t *testing.T) {
	const waiting = 40_000
	g, divert := newReturning(t, sending("old", bookingT14)), bookingT14
	divert.Divert = []string{"old"}
	for i := range waiting {
		g.db.log.Accept(fmt.Sprint("own:", i), byAdmin(booking.Request{Op: booking.Cancel, Booking: fmt.Sprint("gone:", i)}), g.Wall())
	}
	g.pass(time.Second, func() { _ = g.read(Session{}, Tentative) })
	g.submit(new(Session), sending("divert", divert))
	for _, sub := range []Submission{urgently("first", bookingAt(600)), urgently("second", bookingAt(900)), urgently("divert", divert)} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		why := g.submit(new(Session), sub).queued
		runtime.ReadMemStats(&after)
		if n := after.Mallocs - before.Mallocs; why != "" || n > waiting/10 {
			t.Errorf("%q has made %d allocations, and its reason to queue is %q", sub.ID, n, why)
		}
	}
}

// After a start the whole backlog is there at once, and ticks alone would take long to index it.
func TestTheFirstUrgentWriteAfterAStartDoesNotReadTheBacklog(t *testing.T) {
	const waiting = 60_000
	for _, replayed := range []bool{false, true} {
		g := newReturning(t)
		for i := range waiting {
			g.db.log.Accept(fmt.Sprint("own:", i), byAdmin(booking.Request{Op: booking.Cancel, Booking: fmt.Sprint("gone:", i)}), g.Wall())
		}
		g.held[Replaying] = !replayed
		_ = g.read(Session{}, Tentative)
		g.work()
		if g.db.view.Complete() != replayed {
			t.Fatalf("replayed is %t, and the view is not so", replayed)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		why := g.submit(new(Session), urgently("first", bookingAt(600))).queued
		runtime.ReadMemStats(&after)
		if n := after.Mallocs - before.Mallocs; (why == "") != replayed || n > waiting/2 {
			t.Errorf("replayed is %t: it has made %d allocations, and its reason to queue is %q", replayed, n, why)
		}
	}
}

// A thief can start any number of streams, and to bring the index up to date walks them all.
func TestTheIndexOfABacklogCostsAnIdleTickNothing(t *testing.T) {
	const streams = 2 * indexedPerTick
	g := newReturning(t)
	g.held[Replaying] = true
	for seq := range uint64(2) {
		for s := range bayou.Stream(streams) {
			w := &bayou.Write{Name: bayou.Name{Stream: 1000 + s, Seq: seq + 1}, ID: fmt.Sprint(s, ":", seq), Body: cancelBody}
			must(g.db.log.Receive(bayou.NewPeer(), []*bayou.Write{w}))
		}
		g.pass(time.Second, nil)
		if !g.db.waiting.Update(g.db.log, 0) {
			t.Errorf("the ticks have not indexed write %d of each stream", seq+1)
		}
		if n := testing.AllocsPerRun(20, func() { g.db.indexWaiting(indexedPerTick) }); n > 10 {
			t.Errorf("with nothing new, it makes %v allocations", n)
		}
	}
}

// A receipt has turned the first copy away, so the view finds its id free again.
func TestARetryUnderAClientThatAnotherHasTakenIsNotAnsweredCovered(t *testing.T) {
	hold, squat := holdOfT14, bookingAt(2000)
	hold.Secret, squat.By = "sixteen bytes...", schema.Author{Name: "mallory", Rights: schema.Crew}
	for _, c := range []struct{ urgent, behind bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		g, sub := newReturning(t, sending("hold", hold)), sending("ada.x:2", bookingT14)
		first := g.submit(&Session{Commit: 900}, sub).writes[0].copy
		g.primary.Accept("ada.x:1", squat.Encode(), time.Unix(1e9, 0))
		if c.behind { // so that only the receipt tells
			g.missed = g.primary.commitAll()
		} else {
			g.catchUp()
		}
		g.commitAhead(first)
		sub.Urgent = c.urgent
		if answer, _ := g.acknowledged(g.submit(new(Session), sub)); !answer.Pending || answer.CoveredBy != "" {
			t.Errorf("%+v: the answer is %+v", c, answer)
		}
	}
}

// The primary may decline that copy. An edit of the booking would then commit before it.
func TestAReplicaWithOnlyTheExpressCopyShowsNoBooking(t *testing.T) {
	g := newReturning(t)
	ordinary, express := urgentCopies(t)
	for _, w := range []*bayou.Write{express, ordinary} {
		g.call(func() { must(g.db.log.Receive(bayou.NewPeer(), []*bayou.Write{w})) })
		rec := must(g.service.Record(new(Session), Tentative, w.ID))
		if _, shown := g.db.view.Tentative().Booking(w.ID); rec.Pending != (w == express) || shown == rec.Pending {
			t.Errorf("with copy %v, the result is %+v, and it is %t that the booking is shown", w.Name, rec.Result, shown)
		}
	}
}

// A replica that has lost its disk may get back only that copy of its own write.
func TestNoRetryIsAcknowledgedOnTheStrengthOfAnExpressCopy(t *testing.T) {
	g := newReturning(t)
	_, express := urgentCopies(t)
	g.call(func() { must(g.db.log.Receive(bayou.NewPeer(), []*bayou.Write{express})) })
	if a := g.submit(&Session{Commit: 900}, sending(express.ID, bookingT14)); a.writes[0].copy != g.db.log.Own() {
		t.Errorf("the retry rests on copy %v, and the express copy is %v", a.writes[0].copy, express.Name)
	}
}

// urgentCopies returns those of a pending book, in other streams than a new rig has.
func urgentCopies(t *testing.T) (ordinary, express *bayou.Write) {
	camp := newReturning(t)
	camp.restart()
	camp.pass(time.Minute, nil)
	a := camp.submit(&Session{Commit: 900}, urgently("e41:1", bookingT14))
	return camp.db.log.Find(a.writes[0].copy), camp.db.log.Find(a.express)
}
