package bayou_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// priced are rules for bodies such as "camp 10ms", which name their site and their cost.
type priced struct{}

var noEffect = (&schema.Result{Outcome: schema.Rejected}).Encode()

func (priced) Decide(_ state.Reader, w *bayou.Write) (string, int) {
	cost, _ := time.ParseDuration(strings.Fields(w.Body)[1])
	return noEffect, int(cost / (100 * time.Nanosecond))
}

func (priced) IsUrgent(w *bayou.Write) bool { return strings.HasSuffix(w.Body, "urgent") }

func (priced) Repeat(state.Reader, *bayou.Write, bool, func() string) string { return noEffect }
func (priced) Hash(string) bayou.BodyHash                                    { return bayou.BodyHash{1} }
func (priced) Site(body string) string                                       { return strings.Fields(body)[0] }

func (priced) Declines(state.Reader, *bayou.Write, string) string { return "" }

func (priced) Presumes(state.Reader, *bayou.Write) *state.Hold { return nil }
func (priced) StepIDs(string) []string                         { return nil }
func (priced) Squats(*bayou.Write) bool                        { return false }
func (priced) Expect(state.Expecter, []*bayou.Write)           {}
func (priced) Recall(func(bayou.CSN) (string, string, string)) {}
func (priced) AwaitsResult(state.Reader, *bayou.Write) bool    { return true }
func (priced) Resent(w *bayou.Write) string                    { return w.Body }
func (priced) Tick(time.Time)                                  {}

func (priced) Alters(state.Reader, *bayou.Write, bool) []bayou.Row { return nil }
func (priced) DependsOn(state.Reader, *bayou.Write) []bayou.Row    { return nil }

// A pricedPrimary notes the order in which it commits writes.
type pricedPrimary struct {
	*bayou.Log
	t     *testing.T
	draft *bayou.Draft
	now   time.Duration
	stamp bayou.Stamp
	order []string
}

func newPricedPrimary(t *testing.T) *pricedPrimary {
	p := &pricedPrimary{t: t}
	p.Log = bayou.NewLog(priced{}, 1, nil, func() time.Duration { return p.now })
	p.draft = bayou.NewDraft(p.Log, priced{}, nil)
	return p
}

// arrive adds n writes to a stream, after all others in the tentative order, and returns their ids.
func (p *pricedPrimary) arrive(s bayou.Stream, n int, body string) (ids []string) {
	for range n {
		p.stamp++
		w := &bayou.Write{Name: bayou.Name{Stream: s, Seq: p.Held(s) + 1}, Stamp: p.stamp, ID: fmt.Sprint("w:", p.stamp), Body: body}
		if _, err := p.Receive(bayou.NewPeer(), []*bayou.Write{w}); err != nil {
			p.t.Fatal(err)
		}
		ids = append(ids, w.ID)
	}
	return ids
}

func (p *pricedPrimary) commitBatch() {
	for _, b := range execute(p.t, p.draft) {
		p.commit(b)
	}
}

func (p *pricedPrimary) commit(b bayou.Block) {
	if _, err := p.Commit(b); err != nil {
		p.t.Fatal(err)
	}
	for _, e := range b.Entries {
		p.order = append(p.order, e.ID)
	}
}

// commitAll takes batches only while a replica would.
func (p *pricedPrimary) commitAll() {
	for p.draft.Untaken() > 0 || p.draft.TurnWanted() {
		p.commitBatch()
	}
	if p.Uncommitted() > 0 || p.draft.Ahead() != 0 {
		p.t.Fatalf("%d writes are left, and the draft is %d ahead", p.Uncommitted(), p.draft.Ahead())
	}
}

func (p *pricedPrimary) place(id string) int { return slices.Index(p.order, id) }

func (p *pricedPrimary) expectInOrder(ids []string) {
	p.t.Helper()
	if got := slices.DeleteFunc(slices.Clone(p.order), func(id string) bool { return !slices.Contains(ids, id) }); !slices.Equal(got, ids) {
		p.t.Errorf("committed %v, want %v", got, ids)
	}
}

func TestAPrimaryThatKeepsUpCommitsInTheTentativeOrder(t *testing.T) {
	p := newPricedPrimary(t)
	for range 5 { // the time that it has spent is forgotten whenever it has caught up
		ids := slices.Concat(p.arrive(2, 15, "camp 10ms"), p.arrive(3, 2, "office 1ms"), p.arrive(2, 2, "camp 10ms"))
		p.commitAll()
		p.expectInOrder(ids)
	}
}

func TestOtherSitesPassACostlyBatchAndItsOwnSiteDoesNot(t *testing.T) {
	long.Only(t)
	p := newPricedPrimary(t)
	camp := slices.Concat(
		p.arrive(2, 100, "camp 10ms"),
		p.arrive(3, 1, "camp 1us"),
		p.arrive(2, 1, "office 1us"), // a stream can't jump the queue by naming another site
	)
	early := p.arrive(4, 1, "office 1us")[0]
	p.commitBatch()
	p.commitBatch()
	before, late := len(p.order), p.arrive(4, 1, "office 1us")[0]
	p.commitAll()

	if p.expectInOrder(camp); p.place(early) > 21 || p.place(late) != before || before > 30 {
		t.Errorf("the office's writes have places %d and %d; the second came after %d commits", p.place(early), p.place(late), before)
	}
}

// A laptop that starts again in another camp has a new stream, which takes that camp's turns.
func TestALaptopThatHasMovedKeepsItsOwnOrder(t *testing.T) {
	p := newBusyPrimary(t)
	by := func(name string, key byte) booking.Request {
		author := schema.Author{Name: name, Rights: schema.Crew, Via: schema.Credential{ID: schema.KeyID{key}}}
		return booking.Request{Op: booking.Cancel, By: author, Booking: name + ":1"}
	}
	p.send(3, "camp", "before", by("e41", 1))
	p.send(4, "ridge", "after", by("h7", 1))
	p.send(5, "ridge", "neighbour", by("e12", 2))
	p.send(6, "office", "bystander", by("desk", 3))
	p.commitAll()
	p.expectInOrder([]string{"bystander", "plan:59", "before", "after", "neighbour"})
}

func TestCostlySitesGetEqualTime(t *testing.T) {
	p := newPricedPrimary(t)
	first, second := p.arrive(2, 200, "camp-1 10ms"), p.arrive(3, 500, "camp-2 1ms")
	p.commitAll()
	p.expectInOrder(first)
	p.expectInOrder(second)
	// By the time that the second camp has had its 500 ms, the first should have had as much.
	if ahead := p.place(second[499]) - 499; ahead < 46 || ahead > 54 {
		t.Errorf("%d of the first camp's writes came before the second camp's last", ahead)
	}
}

func TestWithheldWritesGoToNoPeerAndNoDraft(t *testing.T) {
	p, peer := newPricedPrimary(t), bayou.NewPeer()
	for i := range 3 {
		p.Accept(fmt.Sprint("own:", i), "office 1us", noon)
	}
	p.Withhold(2)
	p.commitBatch()
	peer.Reached(1)
	if offer := p.Offer(peer, bayou.Quota{Writes: 10, Bytes: 1 << 20}); len(offer) > 0 || len(p.order) != 1 || p.draft.Untaken() != 0 {
		t.Fatalf("%d writes were offered, and %v committed", len(offer), p.order)
	}
	version := p.Version()
	if p.Withhold(0); p.Version() == version || len(p.Offer(peer, bayou.Quota{Writes: 10, Bytes: 1 << 20})) != 2 {
		t.Error("nothing tells a link of the released writes, or they are not offered")
	}
	p.commitAll()
}

func TestAnUrgentWriteStaysAheadOfTheBacklogThatItHasPassed(t *testing.T) {
	p := newPricedPrimary(t)
	p.arrive(2, 100, "camp 1µs")
	urgent := p.arrive(3, 1, "camp 1µs urgent")
	if p.commitAll(); p.order[0] != urgent[0] || len(p.order) != 101 {
		t.Errorf("it has place %d of %d", slices.Index(p.order, urgent[0]), len(p.order))
	}
}

// costlyPlans are the real rules, for which a write with the id "plan:N" takes 10 ms.
type costlyPlans struct{ *booking.Rules }

func (rs costlyPlans) Decide(r state.Reader, w *bayou.Write) (string, int) {
	result, work := rs.Rules.Decide(r, w)
	if strings.HasPrefix(w.ID, "plan:") {
		work = 100_000
	}
	return result, work
}

// noPast takes every write under a committed id for a different one.
type noPast struct{ bayou.Past }

func (noPast) Repeats(bayou.CSN, bayou.Request) (bool, error) { return false, nil }

// newBusyPrimary has a camp whose costly writes make it put off those that follow them.
func newBusyPrimary(t *testing.T, committed ...booking.Request) *pricedPrimary {
	p := &pricedPrimary{t: t}
	p.Log = bayou.NewLog(new(booking.Rules), 1, nil, func() time.Duration { return p.now })
	p.draft = bayou.NewDraft(p.Log, costlyPlans{new(booking.Rules)}, noPast{})
	for _, r := range append([]booking.Request{putT14}, committed...) {
		p.send(9, "office", r.Op.String(), r)
	}
	p.commitAll()
	for i := range 60 {
		p.send(2, "camp", fmt.Sprint("plan:", i), booking.Request{Op: booking.Cancel, Booking: "nothing"})
	}
	return p
}

// send adds a write of some site to a stream. Its author is a dispatcher of that site, unless it has one.
// With the note "old" it is of an earlier release.
func (p *pricedPrimary) send(s bayou.Stream, site, id string, r booking.Request) {
	if r.Site = site; r.By.Name == "" || r.By == dispatcher {
		r.By = schema.Author{Name: site + "-desk", Rights: schema.Dispatcher}
	}
	if r.Note != "old" {
		r.Accepted = 1
	}
	p.stamp++
	w := &bayou.Write{Name: bayou.Name{Stream: s, Seq: p.Held(s) + 1}, Stamp: p.stamp, ID: id, Body: r.Encode()}
	if _, err := p.Receive(bayou.NewPeer(), []*bayou.Write{w}); err != nil {
		p.t.Fatal(err)
	}
}

func TestNoWritePassesOneThatItDependsOn(t *testing.T) {
	type request = booking.Request
	wanting := func(resource string, divert ...string) request {
		return request{Op: booking.Book, Needs: []booking.Need{{Resource: resource, Window: getT14.Needs[0].Window}}, Divert: divert}
	}
	var (
		t15      = schema.Resource{ID: "T-15", Kind: "tender", InService: true}
		putT15   = request{Op: booking.Put, Resource: t15}
		moveT14  = request{Op: booking.Move, Resource: schema.Resource{ID: "T-14"}}
		down     = request{Op: booking.OutOfService, Resource: schema.Resource{ID: "T-14"}, Window: schema.Window{End: 9000}}
		held     = request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "far", Site: "far", Resources: []string{"T-14"}, Window: down.Window, Always: true}}
		released = request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "far"}}
		amend    = request{Op: booking.Amend, Booking: "book", Needs: getT14.Needs}
		cancel   = request{Op: booking.Cancel, Booking: "book"}
		stranger = request{Op: booking.Cancel, Booking: "book", By: schema.Author{Name: "h7", Rights: schema.Crew}}
		book     = []request{getT14}
		release  = request{Op: booking.Release, Booking: "book", At: 600}
		forH7    = request{Op: booking.Amend, Booking: "book", For: "h7"}
		labels   = request{Op: booking.Amend, Booking: "book", Sets: booking.CrewPart, Crew: "H7"}
		shown    = request{Op: booking.Book, By: stranger.By, Needs: getT14.Needs, Copy: booking.Copy{Shown: booking.Shown{Known: true, Slots: []schema.Slot{{Resource: "T-14", Window: getT14.Needs[0].Window}}}}}
		revival  = request{Op: booking.Amend, By: stranger.By, Booking: "earlier", Needs: wanting("T-15").Needs, Keep: true}
		givesUp  = request{Op: booking.Seen, By: stranger.By, Marks: []changes.AckToken{{Booking: "earlier", Owner: schema.NameHash("h7")}}}
	)
	for name, c := range map[string]struct {
		committed      []request
		earlier, later request
		waits          bool
	}{
		"an amend, its booking":             {nil, getT14, request{Op: booking.Amend, Booking: "earlier", Needs: getT14.Needs}, true},
		"a cancel, the version it asks for": {book, amend, request{Op: booking.Cancel, Booking: "book", IfVersion: "earlier"}, true},
		"a divert, what it names":           {nil, getT14, wanting("T-14", "earlier"), true},
		"a book, the cancel that frees it":  {book, cancel, getT14, true},
		"a book, its resource":              {nil, putT15, wanting("T-15"), true},
		"a book, an outage":                 {nil, down, getT14, true},
		"a book, the end of an outage":      {[]request{down}, request{Op: booking.Cancel, Booking: "out_of_service"}, getT14, true},
		"a book, the end of a hold":         {[]request{held}, released, getT14, true},
		"a move, its resource":              {nil, putT15, request{Op: booking.Move, Resource: t15}, true},
		"a book, the release that frees it": {book, release, getT14, true},
		"a release, an amend":               {book, amend, release, true},
		"a cancel, its new owner's right":   {book, forH7, stranger, true},
		"a cancel, a book for that crew":    {nil, request{Op: booking.Book, Needs: getT14.Needs, For: "h7"}, request{Op: booking.Cancel, Booking: "earlier", By: stranger.By}, true},
		"an amend, another of the labels":   {book, labels, amend, true},
		"a revival, the book that is lost":  {book, shown, revival, true},
		"a mark, the book that it gives up": {book, shown, givesUp, true},
		"a book, another spelling of it":    {nil, putT15, wanting("t-15 "), true},
		"a book, a move":                    {nil, moveT14, getT14, false},
		"a book, another resource":          {nil, putT15, getT14, false},
		"an amend, a stranger's cancel":     {book, stranger, amend, false},
	} {
		p := newBusyPrimary(t, c.committed...)
		p.send(2, "camp", "earlier", c.earlier)
		p.send(3, "ridge", "later", c.later)
		p.send(4, "office", "bystander", request{Op: booking.Cancel, Booking: "other"})
		if p.commitAll(); p.place("later") > p.place("earlier") != c.waits || p.place("bystander") > p.place("plan:59") {
			t.Errorf("%s: the two have places %d and %d, and a bystander has %d", name, p.place("earlier"), p.place("later"), p.place("bystander"))
		}
	}
}

// Behind its costly writes a crew names what is not its own, or not yet anybody's.
func TestACrewHoldsUpNoSiteThatDoesNotNeedItsWrites(t *testing.T) {
	type request = booking.Request
	var (
		crew    = schema.Author{Name: "h7", Rights: schema.Crew}
		window  = getT14.Needs[0].Window
		down    = request{Op: booking.OutOfService, Resource: schema.Resource{ID: "T-14"}, Window: window}
		held    = request{Op: booking.PutHold, Hold: &schema.HoldTerms{ID: "far", Site: "far", Resources: []string{"T-14"}, Window: window, Always: true}}
		book    = request{Op: booking.Book, Needs: getT14.Needs}
		ownBook = request{Op: booking.Book, Needs: getT14.Needs, By: crew}
		cancel  = func(id string) request { return request{Op: booking.Cancel, Booking: id, By: crew} }
	)
	for name, c := range map[string]struct {
		committed []request
		id        string
		crews     request
		later     request
	}{
		"a book under a hold's id":       {[]request{held}, "far", ownBook, book},
		"the same, and a divert":         {[]request{held}, "far", ownBook, request{Op: booking.Book, Needs: getT14.Needs, Divert: []string{"far"}}},
		"a cancel of a hold":             {[]request{held}, "crews", cancel("far"), book},
		"a cancel of an outage":          {[]request{down}, "crews", cancel("out_of_service"), book},
		"a book under another's next id": {nil, "next", ownBook, request{Op: booking.Cancel, Booking: "next"}},
		"a cancel of another's next id":  {nil, "crews", cancel("next"), request{Op: booking.Cancel, Booking: "next"}},
		"a book that was shown no slot":  {[]request{ownBook}, "crews", cancel("book"), request{Op: booking.Book, Needs: getT14.Needs, Copy: booking.Copy{Shown: booking.Shown{Known: true}}}},
	} {
		p := newBusyPrimary(t, c.committed...)
		p.send(2, "camp", c.id, c.crews)
		if c.later.Booking == "next" {
			p.send(3, "ridge", "next", book)
		}
		p.send(3, "ridge", "later", c.later)
		if p.commitAll(); p.place("later") > p.place("plan:59") {
			t.Errorf("%s: the other site has waited for all the costly writes", name)
		}
	}
}

// When the cancel is taken, nobody can tell yet that the booking will be the crew's.
func TestAWriteWaitsForTheOwnersChangeOfABookingThatWasPutOffToo(t *testing.T) {
	p, crew := newBusyPrimary(t), schema.Author{Name: "h7", Rights: schema.Crew}
	p.send(2, "camp", "book", booking.Request{Op: booking.Book, Needs: getT14.Needs, By: crew})
	for i := range 10 {
		p.send(2, "camp", fmt.Sprint("plan:6", i), booking.Request{Op: booking.Cancel, Booking: "nothing"})
	}
	p.send(2, "camp", "amend", booking.Request{Op: booking.Amend, Booking: "book", Needs: getT14.Needs, By: crew})
	p.send(3, "ridge", "cancel", booking.Request{Op: booking.Cancel, Booking: "book", IfVersion: "amend"})
	p.commitAll()
	p.expectInOrder([]string{"book", "amend", "cancel"})
}

// inSession returns a request as a replica accepts it from a session that has these writes elsewhere.
func inSession(r booking.Request, waiting ...bayou.Name) booking.Request {
	r.Follows(waiting)
	return r
}

func TestAWriteThatWaitsForAnotherSiteKeepsItsOwnOrder(t *testing.T) {
	p, crew := newBusyPrimary(t), schema.Author{Name: "e41", Rights: schema.Dispatcher}
	roamed := inSession(booking.Request{Op: booking.Cancel, By: crew, Booking: "another"}, bayou.Name{Stream: 3, Seq: 1})
	p.send(2, "camp", "book", getT14)
	p.send(3, "ridge", "amend", booking.Request{Op: booking.Amend, By: crew, Booking: "book", Needs: getT14.Needs})
	p.send(4, "ridge", "neighbour", booking.Request{Op: booking.Cancel, Booking: "other"})
	p.send(2, "camp", "cancel", booking.Request{Op: booking.Cancel, Booking: "book"}) // so each site waits for the other
	p.send(5, "office", "roamer", roamed)
	p.send(6, "depot", "refused", booking.Request{Op: booking.Put, By: schema.Author{Name: crew.Name, Rights: schema.Crew}, Resource: putT14.Resource})
	p.commitAll()
	p.expectInOrder([]string{"amend", "refused"})
	p.expectInOrder([]string{"book", "amend", "cancel"})
	p.expectInOrder([]string{"amend", "neighbour"})
	p.expectInOrder([]string{"amend", "roamer"})
}

// Dispatchers at several sites share a name, and one of them has a write that waits for a costly site's.
func TestOnlyAWaitingWritesOwnSessionWaitsWithIt(t *testing.T) {
	by, waits := schema.Author{Name: "ops", Rights: schema.Dispatcher}, []bayou.Name{{Stream: 3, Seq: 1}}
	book := func(after []bayou.Name) booking.Request {
		return inSession(booking.Request{Op: booking.Book, By: by, Needs: getT14.Needs, Copy: booking.Copy{Shown: booking.Shown{Known: true}}}, after...)
	}
	cancel := booking.Request{Op: booking.Cancel, By: by, Booking: "other"}
	for name, c := range map[string]struct {
		later booking.Request
		waits bool
	}{
		"a book of that session":           {book(waits), true},
		"a cancel of that session":         {inSession(cancel, waits...), true},
		"an amend of that session":         {inSession(booking.Request{Op: booking.Amend, By: by, Booking: "other", Needs: getT14.Needs}, waits...), true},
		"an amend of another session":      {booking.Request{Op: booking.Amend, By: by, Booking: "other", Needs: getT14.Needs, Copy: booking.Copy{Shown: booking.Shown{Known: true}}}, false},
		"a book of a long session":         {book(slices.Repeat([]bayou.Name{{Stream: 77, Seq: 1}}, 9)), true},
		"a book of an earlier release":     {booking.Request{Op: booking.Book, By: by, Needs: getT14.Needs, Note: "old"}, true},
		"a book of another session":        {book(nil), false},
		"a book of one that has moved too": {book([]bayou.Name{{Stream: 77, Seq: 1}}), false},
		"a cancel of another session":      {cancel, false},
	} {
		p := newBusyPrimary(t)
		p.send(2, "camp", "book", getT14)
		p.send(3, "ridge", "amend", booking.Request{Op: booking.Amend, By: by, Booking: "book", Needs: getT14.Needs})
		p.send(4, "office", "later", c.later)
		if p.commitAll(); p.place("later") > p.place("amend") != c.waits || !c.waits && p.place("later") > p.place("plan:59") {
			t.Errorf("%s has place %d, and the write that waits has %d", name, p.place("later"), p.place("amend"))
		}
	}
}

func TestOrdinaryBacklogsAreNeverPutOff(t *testing.T) {
	p := newPricedPrimary(t)
	ids := slices.Concat(p.arrive(2, 25_000, "camp-1 10us"), p.arrive(3, 5000, "camp-2 10us"), p.arrive(4, 1, "office 10us"))
	if p.commitAll(); !slices.Equal(p.order, ids) {
		t.Error("the writes have not committed in the order in which they came")
	}
}

// entangled are priced rules under which every write depends on all before it.
type entangled struct{ priced }

func (entangled) Alters(state.Reader, *bayou.Write, bool) []bayou.Row { return []bayou.Row{{}} }
func (entangled) DependsOn(state.Reader, *bayou.Write) []bayou.Row    { return []bayou.Row{{}} }

func TestSitesThatWaitForEachOtherShareABlock(t *testing.T) {
	p := newPricedPrimary(t)
	p.draft = bayou.NewDraft(p.Log, entangled{}, nil)
	ids := p.arrive(2, 22, "camp-1 10ms")
	for range 200 {
		ids = slices.Concat(ids, p.arrive(3, 1, "camp-2 1us"), p.arrive(2, 1, "camp-1 1us"))
	}
	p.commitBatch()
	if p.commitBatch(); !slices.Equal(p.order, ids) {
		t.Errorf("%d of %d writes have committed after one turn", len(p.order), len(ids))
	}
}
