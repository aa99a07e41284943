package bayou_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// A homecoming is a camp of two replicas with a backlog, and a primary that has committed all of it.
type homecoming struct {
	*rand.Rand
	t                     *testing.T
	primary, camp, laptop *site
	ids                   []string
	fleet                 bayou.Block
	receipts              map[bayou.Stream][]bayou.Receipt // that are still to come
	given                 []bayou.Receipt
	rows                  map[string][]committedRow
}

type committedRow struct {
	commit bayou.CSN
	schema.Row
}

const firstHour = 31_000_000

var allTime = state.Filter{Window: schema.Window{End: schema.MinuteMax}}

func (h *homecoming) tender() string { return fmt.Sprint("T-", h.IntN(4)) }

func (h *homecoming) window() schema.Window {
	start := schema.Minute(firstHour + 60*h.IntN(12))
	return schema.Window{Start: start, End: start + schema.Minute(60+60*h.IntN(3))}
}

// request mostly edits what is there, and half of its authors are crews.
func (h *homecoming) request(view state.Reader) booking.Request {
	r := booking.Request{Op: booking.Book, By: dispatcher, Needs: []booking.Need{{Resource: h.tender(), Window: h.window()}}, Keep: h.IntN(2) == 0}
	if h.IntN(2) == 0 {
		r.Needs[0].Else = []booking.Fallback{{Kind: "tender", WithinM: 100_000}}
	}
	if h.IntN(2) == 0 {
		r.By = schema.Author{Name: fmt.Sprint("crew", h.IntN(2)), Rights: schema.Crew}
	}
	target := h.ids[h.IntN(len(h.ids))]
	if row, ok := view.Row(target); ok && h.IntN(3) > 0 && row.Owner != dispatcher.Name {
		r.By = schema.Author{Name: row.Owner, Rights: schema.Crew}
	}
	resource := schema.Resource{ID: h.tender(), Kind: "tender", At: geo.PointAt(44+h.Float64()/9, -121), InService: h.IntN(6) > 0}
	switch h.IntN(20) {
	case 0, 1, 2, 3:
		r.Op, r.Booking = booking.Amend, target
	case 4:
		r = booking.Request{Op: booking.Amend, By: dispatcher, Booking: target, For: "crew0", Sets: booking.CrewPart, Crew: h.tender()}
	case 5, 6:
		r = booking.Request{Op: booking.Cancel, By: r.By, Booking: target}
	case 7:
		r = booking.Request{Op: booking.Release, By: r.By, Booking: target, At: h.window().Start}
	case 8:
		r.By, r.Divert = dispatcher, []string{target}
	case 9:
		r = booking.Request{Op: []booking.Op{booking.Put, booking.Move}[h.IntN(2)], By: dispatcher, Resource: resource}
	case 10:
		r = booking.Request{Op: booking.OutOfService, By: dispatcher, Resource: resource, Window: h.window()}
	case 11:
		terms := schema.HoldTerms{ID: "ridge", Site: "camp", Resources: []string{h.tender()}[:h.IntN(2)], Window: h.window(), Always: true}
		r = booking.Request{Op: booking.PutHold, By: dispatcher, Hold: &terms}
	case 12:
		if list := view.Changes(allTime, 0, paging.Cursor{}, 1).Changes; len(list) > 0 {
			r = booking.Request{Op: booking.Seen, By: schema.Author{Name: list[0].Owner, Rights: schema.Crew}, Marks: []changes.AckToken{changes.AckTokenOf(&list[0], 0)}}
		}
	}
	return r
}

// answer accepts a random write with its answer, as a replica does.
func (h *homecoming) answer(s *site, site string) *bayou.Write {
	for s.view.Look(); s.view.Busy(); {
		s.view.Work()
	}
	r, id := h.request(s.view.Tentative()), fmt.Sprint("w", len(h.ids))
	r.Site, r.Accepted, h.ids = site, uint32(noon.Unix()), append(h.ids, id)
	return s.Accept(id, s.offered(id, r, booking.InTouch), noon.Add(time.Duration(len(h.ids))*time.Minute))
}

func newHomecoming(t *testing.T, seed uint64, factor, officeWrites int) *homecoming {
	h := &homecoming{
		Rand: rand.New(rand.NewPCG(seed, 2)), t: t, ids: []string{"nothing"}, primary: newSite(1, 1), camp: newSite(2, factor), laptop: newSite(3, 1),
		receipts: map[bayou.Stream][]bayou.Receipt{}, rows: map[string][]committedRow{},
	}
	for i := range 4 {
		h.primary.accept(fmt.Sprint("put", i), booking.Request{Op: booking.Put, By: dispatcher, Resource: schema.Resource{ID: fmt.Sprint("T-", i), Kind: "tender", At: geo.PointAt(44, -121), InService: true}}, noon)
	}
	h.fleet = mustPropose(t, h.primary)
	h.camp.commit(t, h.fleet)
	h.laptop.commit(t, h.fleet)
	for range 40 {
		from, to := h.camp, h.laptop
		if h.IntN(2) == 0 {
			from, to = to, from
		}
		w := h.answer(from, "camp")
		to.receive(t, bayou.NewPeer(), []*bayou.Write{w})
		h.primary.receive(t, bayou.NewPeer(), []*bayou.Write{w})
		h.receipts[w.Stream] = append(h.receipts[w.Stream], h.commit())
		if h.IntN(40) < officeWrites {
			h.answer(h.primary, "office")
			h.commit()
		}
	}
	h.camp.finishReplay()
	return h
}

// commit commits the primary's one waiting write, and notes every row as that leaves it.
func (h *homecoming) commit() bayou.Receipt {
	b := mustPropose(h.t, h.primary)
	for _, id := range h.ids {
		if row, ok := h.primary.Tables().Row(id); ok {
			h.rows[id] = append(h.rows[id], committedRow{b.First, row})
		}
	}
	return bayou.Receipt{Commit: b.First, Entry: b.Entries[0]}
}

// deliver gives the camp the next receipt, by commit or else of either stream. It reports false if none is left.
func (h *homecoming) deliver(inOrder bool) bool {
	a, b := h.receipts[2], h.receipts[3]
	if len(a) == 0 || len(b) > 0 && (inOrder && b[0].Commit < a[0].Commit || !inOrder && h.IntN(2) == 0) {
		a = b
	}
	if len(a) == 0 {
		return false
	}
	h.receipts[a[0].Stream], h.given = a[1:], append(h.given, a[0])
	if h.camp.TakeReceipts(a[:1]); !h.camp.view.Look() {
		h.t.Fatal("a receipt has made the view unfit to be shown")
	}
	return true
}

// afresh returns the view of a replica that has got the same receipts before it executed anything.
func (h *homecoming) afresh() state.Reader {
	s := newSite(9, 1)
	s.commit(h.t, h.fleet)
	for _, stream := range []bayou.Stream{2, 3} {
		s.receive(h.t, bayou.NewPeer(), h.camp.WritesAfter(bayou.Name{Stream: stream}))
	}
	s.TakeReceipts(slices.SortedFunc(slices.Values(h.given), func(a, b bayou.Receipt) int { return int(a.Commit) - int(b.Commit) }))
	s.finishReplay()
	return s.view.Tentative()
}

// portrait is what readers see of a view. Of a change it has only what doesn't name commits.
func (h *homecoming) portrait(view state.Reader) map[string]any {
	seen := map[string]any{"sum": view.Sum()}
	for _, id := range h.ids {
		known, _ := view.Lookup(id)
		b, _ := view.Booking(id)
		b.Made.Depth = 0
		seen[id] = []any{known.Commit, b, view.ServiceWindow(id)}
	}
	for _, r := range view.Resources("", 9) {
		seen[r.ID] = r
	}
	for _, hold := range view.Holds() {
		seen[hold.ID] = []any{hold.HoldTerms, hold.Version, hold.Tentative}
	}
	for _, c := range view.Changes(allTime, 0, paging.Cursor{}, 99).Changes {
		seen[c.Booking+" "+c.Owner] = []any{c.Kind, c.Was, c.Now}
	}
	return seen
}

// Mostly the primary decides as the camp has. A receipt must then undo no later write, and leave nothing tentative that is final.
func TestReceiptsThatConfirmTheViewShowWhatANewReplayWould(t *testing.T) {
	long.Only(t)
	for seed := range uint64(150) {
		h := newHomecoming(t, seed, 1, 0)
		for executed := h.camp.view.Counters().Executions; h.deliver(true); executed++ {
			if diff := cmp.Diff(h.portrait(h.afresh()), h.portrait(h.camp.view.Tentative())); diff != "" {
				t.Fatalf("seed %d, after the receipt of %s: %s", seed, h.given[len(h.given)-1].ID, diff)
			} else if n := h.camp.view.Counters().Executions - executed; n != 1 {
				t.Fatalf("seed %d: a receipt has taken %d steps", seed, n)
			}
		}
	}
}

// checkFinal holds a view to its receipts: each has its commit, and no booking is final as it was before one of them.
func (h *homecoming) checkFinal() error {
	view, since := h.camp.view.Tentative(), map[string]bayou.CSN{}
	for _, r := range h.given {
		if !h.camp.view.IsFinal(r.Name) {
			if h.camp.view.LacksReceipts() {
				continue
			}
			return fmt.Errorf("the receipt of %s is not shown, and no rebase is due", r.ID)
		}
		if known, _ := view.Lookup(r.ID); known.Commit != uint64(r.Commit) {
			return fmt.Errorf("%s has the commit %d", r.ID, known.Commit)
		}
		var result schema.Result
		_ = result.Decode(r.Result)
		for _, e := range result.Effects {
			if row := e.Row(r.ID, result.By); e.Kind == schema.PutBooking {
				since[row.ID] = max(since[row.ID], r.Commit)
				if now, _ := view.Row(row.ID); now.Status == schema.StatusActive && row.Status != schema.StatusActive && row.Status != schema.StatusLost {
					return fmt.Errorf("%s is active, though %s has ended it", row.ID, r.ID)
				}
			}
		}
	}
	for i := range h.camp.view.Len() {
		var r booking.Request
		if w, result := h.camp.view.Execution(i); r.Decode(w.Body) == nil && r.Op == booking.Cancel && r.By == dispatcher && !h.camp.view.IsFinal(w.Name) {
			if schema.OutcomeOf(result) == schema.Applied && view.Standing(r.Booking).Active {
				return fmt.Errorf("%s is active, though %s is shown to have cancelled it", r.Booking, w.ID)
			}
		}
	}
	for _, id := range h.ids {
		row, _ := view.Row(id)
		left := func(c committedRow) bool { return c.commit >= since[id] && reflect.DeepEqual(c.Row, row) }
		b, ok := view.Booking(id)
		if ok && !b.Tentative && !slices.ContainsFunc(h.rows[id], left) {
			return fmt.Errorf("%+v is final, though no commit from %d on left it so", row, since[id])
		}
		for _, s := range b.Slots {
			if claims := view.Claims(s.Resource, s.Window, 9); len(claims) != 1 || claims[0].Booking != id {
				return fmt.Errorf("the slot of %s has the claims %+v", id, claims)
			}
		}
	}
	return nil
}

// The office has been busy, receipts come out of order, and the camp goes on writing, in part with stamps that roll its view back.
func TestReceiptsOnTopOfTentativeWritesAreShownTruly(t *testing.T) {
	long.Only(t)
	putOff := 0
	for seed := range uint64(400) {
		h := newHomecoming(t, seed, []int{1, 200, 5000}[seed%3], 20)
		late := newSite(4, 1)
		late.commit(t, h.fleet)
		for h.deliver(false) {
			switch h.IntN(12) {
			case 0:
				h.answer(h.camp, "camp")
			case 1:
				w := late.accept(fmt.Sprint("late:", late.Own().Seq), h.request(late.Tables()), noon.Add(time.Duration(late.Own().Seq*15)*time.Minute))
				h.camp.receive(t, bayou.NewPeer(), []*bayou.Write{w})
			case 2:
				if h.camp.view.Stale() {
					h.camp.view.Rebase()
				}
			}
			for h.camp.view.Work(); !h.camp.view.Look() || h.IntN(2) == 0 && h.camp.view.Busy() || !h.camp.view.Complete() && h.camp.view.Busy(); {
				h.camp.view.Work()
			}
			if err := h.checkFinal(); err != nil {
				t.Fatalf("seed %d, after the receipt of %s: %v", seed, h.given[len(h.given)-1].ID, err)
			} else if h.camp.view.LacksReceipts() {
				putOff++
			}
		}
		if h.camp.finishReplay(); h.camp.view.Mixed() || h.camp.view.LacksReceipts() || h.checkFinal() != nil {
			t.Fatalf("seed %d: a rebase has not put the view in order: %v", seed, h.checkFinal())
		}
	}
	if putOff == 0 || putOff > 400*40/10 {
		t.Errorf("after %d receipts the view lacked some", putOff)
	}
}

// The view stays on an old commit while the tail is long, so it lacks the commits that a receipt follows.
func TestAReceiptBringsTheCommitsOfItsStreamThatTheViewLacks(t *testing.T) {
	primary, camp := newSite(1, 1), newSite(2, 100_000)
	var writes []*bayou.Write
	for i := range 4 {
		writes = append(writes, camp.accept(fmt.Sprint("put:", i), putT14, noon))
	}
	camp.finishReplay()
	primary.receive(t, bayou.NewPeer(), writes[:1])
	camp.commit(t, mustPropose(t, primary))
	primary.receive(t, bayou.NewPeer(), writes[1:2])
	b := mustPropose(t, primary)
	camp.TakeReceipts([]bayou.Receipt{{Commit: b.First, Entry: b.Entries[0]}})
	if camp.view.Look(); camp.view.Point().Commit != 0 {
		t.Fatal("setup: the view has followed the log")
	}
	for i, want := range []uint64{1, 2, 0} {
		if known, _ := camp.view.Tentative().Lookup(writes[i].ID); known.Commit != want || camp.view.IsFinal(writes[i].Name) != (want != 0) {
			t.Errorf("%s has the commit %d", writes[i].ID, known.Commit)
		}
	}
}

// A neighbour's write reaches a replica after that has made a later one, and has put a message of receipts on top.
func TestAFloodOfReceiptsLeavesOutNoWriteAndIsNotRedone(t *testing.T) {
	const backlog, perMessage = 40_000, 2000
	var now time.Duration
	camp := bayou.NewLog(new(booking.Rules), 2, nil, func() time.Duration { now += 10 * time.Microsecond; return now })
	view, neighbour, link := camp.View(), newSite(3, 1), bayou.NewPeer()
	cancel := booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "nothing"}
	var receipts []bayou.Receipt
	for i := range backlog {
		w := camp.Accept(fmt.Sprint("own:", i), cancel.Encode(), noon)
		receipts = append(receipts, bayou.Receipt{Commit: bayou.CSN(100 + i), Entry: bayou.Entry{Name: w.Name, ID: w.ID, Result: (&schema.Result{Outcome: schema.Applied}).Encode()}})
	}
	work := func() {
		for view.Look(); view.Busy(); {
			view.Work()
		}
	}
	view.SetUnaskedRate(100 * backlog)
	work()
	before, at := view.Counters().Executions, noon
	for message := range slices.Chunk(receipts, perMessage) {
		at = at.Add(time.Minute)
		late := neighbour.accept(fmt.Sprint("late:", at.Unix()), cancel, at)
		own := camp.Accept(fmt.Sprint("fresh:", at.Unix()), cancel.Encode(), at.Add(time.Second))
		work()
		camp.TakeReceipts(message)
		if view.Look(); view.Due() == 0 || !view.Has(own.Name) || !view.Admits(at.Add(2*time.Second)) {
			t.Fatalf("with %d receipts due, the view lacks a write or takes none", view.Due())
		}
		if own = camp.Accept(own.ID+"0", cancel.Encode(), at.Add(time.Second)); !view.Look() || view.Due() == 0 || !view.Has(own.Name) {
			t.Fatalf("with %d receipts due, a new write has not joined the view", view.Due())
		}
		work()
		if _, err := camp.Receive(link, []*bayou.Write{late}); err != nil {
			t.Fatal(err)
		}
		if work(); !view.Has(late.Name) || !view.IsFinal(message[perMessage-1].Name) {
			t.Fatalf("the view has left out %s, or a receipt", late.ID)
		}
	}
	if steps := view.Counters().Executions - before; steps > backlog*11/10 {
		t.Errorf("%d receipts have taken %d steps", backlog, steps)
	}
}

// Two replicas' backlogs get their results side by side, and an urgent write gets its own amid them.
func TestOnlyReceiptsThatComeInAFloodWaitUntilSomebodyAsks(t *testing.T) {
	const perMessage = 2000
	cancel, applied := booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "nothing"}, (&schema.Result{Outcome: schema.Applied}).Encode()
	for gap, floods := range map[time.Duration]bool{time.Second / 2: false, time.Second / 10: true} {
		var now time.Duration
		camp, neighbour := bayou.NewLog(new(booking.Rules), 2, nil, func() time.Duration { return now }), newSite(3, 1)
		view, writes := camp.View(), make([]*bayou.Write, 0, 30_000)
		for i := range cap(writes) / 2 {
			writes = append(writes, camp.Accept(fmt.Sprint("own:", i), cancel.Encode(), noon), neighbour.accept(fmt.Sprint("next:", i), cancel, noon))
		}
		mustReceive(camp, bayou.NewPeer(), neighbour.AcceptedAfter(0))
		camp.OpenUrgent(4)
		urgent := camp.AcceptUrgent("urgent", cancel.Encode(), noon)
		work := func() {
			for view.Look(); view.Busy(); {
				view.Work()
			}
		}
		work()
		commit := bayou.CSN(100)
		for message := range slices.Chunk(append(writes, urgent), perMessage) {
			var receipts []bayou.Receipt
			for _, w := range message {
				commit++
				receipts = append(receipts, bayou.Receipt{Commit: commit, Entry: bayou.Entry{Name: w.Name, ID: w.ID, Result: applied}})
			}
			now += gap
			camp.TakeReceipts(receipts)
			work()
		}
		own, others := writes[len(writes)-2], writes[len(writes)-1]
		if view.DefersReceipts() != floods || view.IsFinal(own.Name) == floods || floods && view.Receipts() > 2*bayou.UnaskedRate || !view.IsFinal(urgent.Name) {
			t.Fatalf("with a message every %v, the view has %d receipts, and that of the urgent write: %t", gap, view.Receipts(), view.IsFinal(urgent.Name))
		}
		if receipt, _ := camp.ReceiptOf(others.ID); receipt == nil {
			t.Errorf("with a message every %v, a waiting client gets no result", gap)
		}
		soon := writes[view.Receipts()%len(writes)/2*2+perMessage]
		view.Anticipate(own.Name)
		view.Anticipate(soon.Name)
		if work(); view.IsFinal(own.Name) == floods || !view.IsFinal(soon.Name) {
			t.Fatalf("with a message every %v, the view has %d receipts for clients that have yet to read", gap, view.Receipts())
		}
		for i, w := range []*bayou.Write{others, own} {
			view.Hasten(w.Name)
			work()
			known, _ := view.Tentative().Lookup(w.ID)
			if known.Commit != uint64(commit)-uint64(1+i) || view.IsFinal(own.Name) != (!floods || w == own) || view.LacksReceipts() {
				t.Fatalf("with a message every %v, a client that asks for %s finds %+v, among %d receipts", gap, w.ID, known, view.Receipts())
			} else if e, _ := view.Receipt(bayou.CSN(known.Commit)); e.ID != w.ID {
				t.Errorf("commit %d is given as %s", known.Commit, e.ID)
			}
		}
	}
}

// A peer's stamp is beyond any clock, so a new write goes before that one, and below the receipts.
func TestAWriteThatIsAdmittedTakesNoReceiptOutOfTheView(t *testing.T) {
	for count, admitted := range map[int]bool{5: true, 100: false} {
		camp, peer := newSite(2, 1), newSite(3, 1)
		camp.view.SetStepCost(time.Millisecond)
		cancel := booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "nothing"}
		var receipts []bayou.Receipt
		for i := range count {
			w := camp.accept(fmt.Sprint("own:", i), cancel, noon)
			receipts = append(receipts, bayou.Receipt{Commit: bayou.CSN(100 + i), Entry: bayou.Entry{Name: w.Name, ID: w.ID, Result: (&schema.Result{Outcome: schema.Applied}).Encode()}})
		}
		far := *peer.accept("far", cancel, noon)
		far.Stamp = math.MaxUint64 - 1
		camp.receive(t, bayou.NewPeer(), []*bayou.Write{&far})
		camp.finishReplay()
		for camp.TakeReceipts(receipts); camp.view.Busy(); {
			camp.view.Work()
		}
		if camp.view.Admits(noon) {
			camp.view.Extend(camp.accept("new", cancel, noon), receipts[0].Result, 1)
		} else if admitted {
			t.Errorf("%d receipts keep a write out", count)
		}
		if camp.view.Receipts() != count {
			t.Errorf("the view has gone back from %d receipts to %d", count, camp.view.Receipts())
		}
	}
}

// The receipt of a second copy leaves its write tentative. Here it comes while a rebase is giving that write another result.
func TestANewResultIsToldThoughItsCopyHasAReceiptThatSaysNothing(t *testing.T) {
	primary, camp := newSite(1, 1), newSite(2, 100_000)
	need := booking.Need{Resource: putT14.Resource.ID, Window: schema.Window{Start: firstHour, End: firstHour + 60}}
	book := camp.accept("book", booking.Request{Op: booking.Book, By: dispatcher, Needs: []booking.Need{need}}, noon)
	for i := range 8 {
		camp.accept(fmt.Sprint("more:", i), booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "nothing"}, noon)
	}
	camp.finishReplay()
	primary.accept("put", putT14, noon)
	camp.commit(t, mustPropose(t, primary))
	camp.view.Rebase()
	camp.view.Work()
	second := (&schema.Result{Outcome: schema.Duplicate}).Encode()
	camp.TakeReceipts([]bayou.Receipt{{Commit: 90, Entry: bayou.Entry{Name: book.Name, ID: book.ID, Result: second}}})
	var cursor bayou.Cursor
	for camp.view.Rebasing() {
		_, cursor = camp.news(cursor)
		camp.view.Work()
	}
	if ids, _ := camp.news(cursor); cursor == (bayou.Cursor{}) || !slices.Contains(ids, book.ID) {
		t.Errorf("the rebase has booked it, and the news is %v", ids)
	}
}

func TestOnlySoManyReceiptsGoOnTopOfOneView(t *testing.T) {
	camp, receipts := newSite(2, 1), make([]bayou.Receipt, 300_000)
	for i := range receipts {
		receipts[i].Commit, receipts[i].Name = bayou.CSN(i+1), bayou.Name{Stream: 3, Seq: uint64(i + 1)}
	}
	if camp.TakeReceipts(receipts[:250_000]); camp.view.Due() != 250_000 || camp.view.LacksReceipts() {
		t.Fatalf("only %d are due", camp.view.Due())
	}
	if camp.TakeReceipts(receipts[250_000:]); camp.view.Due() == len(receipts) || !camp.view.LacksReceipts() {
		t.Fatalf("%d are due, and whether the view waits for a rebase is %t", camp.view.Due(), camp.view.LacksReceipts())
	}
	if camp.view.Rebase(); camp.view.Due() != len(receipts) || camp.view.LacksReceipts() {
		t.Errorf("%d are due after a rebase", camp.view.Due())
	}
}
