package sim

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/wire"
)

// Views with more tentative writes than this are costly to check, and only sampled.
const replayedAlwaysMax = 500

// checkTentative compares the view that a client has just been shown with a plain replay,
// in order, of the writes in it.
func (p *process) checkTentative() {
	w, l, view := p.world, p.world.ledger, p.log().View()
	at, due := view.Point().Commit, p.log().Uncommitted()
	if view.OwnOnly() && p.machine.role == wire.Voter {
		due = len(slices.DeleteFunc(acceptedAfter(p.log(), 0, 0), func(w *bayou.Write) bool { return p.log().IsCommitted(w.Name) }))
	}
	early := view.Receipts()
	if early > 0 && !view.Stale() {
		due = p.log().Unanswered() + early
	}
	if !view.Stale() && !view.Busy() && !view.Mixed() && (view.Len() < due || view.Len() > max(due, p.log().Uncommitted())) {
		p.violate("view", "shows %d of its %d tentative writes, and has no replay due", view.Len(), due)
	}
	lagging := at < p.log().Head().Commit // commits have gone on beside it
	if view.Len() > replayedAlwaysMax && !lagging && !w.oneIn(8) {
		return
	}
	w.tally["views replayed"]++
	w.tally["views with receipts"] += count(early > 0)
	w.tally["views with receipts on top"] += count(view.Mixed())
	w.tally["views replayed behind the head"] += count(lagging)
	if p.reference == nil {
		p.reference = p.firstReference()
	}
	for ; p.viewed < at; p.viewed++ {
		must(p.reference, l.at(p.viewed+1).applyTo(p.reference))
	}
	r := p.newPlainReplay()
	p.checkPresumptions()
	for i := range view.Len() {
		if got, result := view.Execution(i); r.receipts[i] {
			r.takeReceipt(i, got, result)
		} else {
			r.execute(i, got, result)
		}
	}
	if r.checkCalendars(); early > 0 {
		p.checkClaims(view.Tentative())
		p.checkFinalRows(view)
		p.checkRowsThatStand(view)
		p.checkResultsThatStand(view)
	} else if p.floor() != 0 {
		p.checkAgainstWholeLog()
	}
	p.checkRequests(view.Tentative(), r.Reader)
	if p.checkChanges(view.Tentative(), r.Reader); view.Tentative().Sum() != r.Sum() {
		p.violate("view", "shows a state that is not commit %d and its %d tentative writes", at, view.Len())
	}
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// A plainReplay follows a view step by step. It uses tables, which share little code with the view's overlay,
// wherever those can give the same state. Their results have commit numbers, so the view's bytes are held to a new overlay's.
type plainReplay struct {
	state.Reader
	p        *process
	tables   *state.Tables
	overlay  *state.Overlay
	receipts map[int]bool // by step

	have, final  bayou.Vector
	previous     *bayou.Write // the latest of the steps without a receipt
	sinceReceipt *bayou.Write // the same for those after the last receipt
	lastReceipt  bayou.CSN
	calendars    calendars             // as the receipts leave them, for as long as there has been nothing else
	stated       map[string]schema.Row // of the bookings in those
}

func (p *process) newPlainReplay() *plainReplay {
	view := p.log().View()
	r := &plainReplay{p: p, receipts: map[int]bool{}, have: bayou.Vector{}, final: bayou.Vector{}, lastReceipt: p.viewed}
	for _, step := range view.ReceiptSteps() {
		r.receipts[step] = true
	}
	plain := len(r.receipts) == 0 && p.floor() == 0
	for i := 0; plain && i < view.Len(); i++ {
		plain = !p.needsOverlay(view.Execution(i))
	}
	if r.overlay = p.reference.Overlay(); plain {
		r.tables = p.reference.Fork()
		r.Reader = tentatively{r.tables}
	} else {
		r.Reader, r.calendars, r.stated = r.overlay, calendarsOf(p.reference), map[string]schema.Row{}
	}
	return r
}

// needsOverlay reports whether a step would list other changes if it were taken for the next commit. Only a commit tells of
// a revocation, of a breach, or of what a later write under an id has lost. And a write may replace the answers of commits that are still to come.
func (p *process) needsOverlay(w *bayou.Write, result string) bool {
	if schema.OutcomeOf(result) == schema.Declined {
		return true // only a view leaves out an express copy
	}
	parts := partsAsAccepted(w)
	for i, part := range partsOfResult(w.ID, result) {
		if p.partNeedsOverlay(&parts[i], part.Result) {
			return true
		}
	}
	return false
}

func (p *process) partNeedsOverlay(r *booking.Step, result string) bool {
	ahead := func(s changes.Scope) bool { return s.Through > uint64(p.viewed) }
	var res schema.Result
	breached := r.Shown.Cover.Hold != "" && (res.Decode(result) != nil || !schema.SameSlots(res.Slots(), r.Shown.Slots))
	if r.Op == booking.Book && schema.OutcomeOf(result).Repeats() && r.Answer().Known {
		return true // only a commit compares its answer with the first copy's result
	} else if r.Op == booking.Seen && schema.OutcomeOf(result).Repeats() {
		return true // only a commit knows that it is no different write, and so leaves its marks out
	} else if r.Made > schema.Minute(r.Accepted/60) {
		return true // only a commit finds that the clock in its ticket was fast
	}
	return breached || r.Op == booking.Revoke || (r.For != "" || p.world.requests.reused[r.ID]) && schema.OutcomeOf(result).Repeats() ||
		ahead(r.Replaces) || slices.ContainsFunc(r.Marks, func(m changes.AckToken) bool { return ahead(m.Replaces) })
}

func (r *plainReplay) isCommitted(n bayou.Name) bool {
	writes := r.p.world.ledger.writes
	return n.Seq == 0 || writes[n].commit != 0 && writes[n].commit <= r.p.viewed
}

// decide gives a write the result that it has next in a state. Its moment is that of its acceptance.
func (p *process) decide(r state.Reader, w *bayou.Write) (result string) {
	rules := &p.world.ledger.viewRules
	if !r.IsTentative() {
		rules = &p.world.ledger.plainRules
		rules.Tick(time.Unix(int64(requestOf(w).Accepted), 0))
	}
	if _, taken := r.Lookup(w.ID); taken && r.IsTentative() {
		return rules.Repeat(r, w, true, nil)
	} else if taken {
		return rules.Repeat(r, w, true, func() string { return p.firstResult(w.ID) })
	}
	result, _ = rules.Decide(r, w)
	return result
}

func (r *plainReplay) execute(step int, got *bayou.Write, result string) {
	p := r.p
	if r.checkCalendars(); r.previous == nil {
		if p.presumeAsView(r.overlay.Presume); r.tables != nil {
			p.presumeAsView(r.tables.Presume)
		}
	}
	want := p.decide(r.overlay, got)
	onTables := want
	if r.tables != nil {
		onTables = p.decide(r.Reader, got)
	}
	p.checkCoverIsShown(r.Reader, got, onTables)
	if r.overlay.Apply(uint64(got.Stream), got.Seq, got.ID, want); r.tables != nil {
		must(r, r.tables.Apply(uint64(p.viewed)+uint64(step)+1, uint64(got.Stream), got.Seq, got.ID, whileTentative(got, onTables)))
	}
	before := bayou.Name{Stream: got.Stream, Seq: got.Seq - 1}
	view, passed := p.log().View(), r.previous != nil && r.previous.Compare(got) >= 0
	switch {
	case !p.world.ledger.knows(got):
		p.violate("P2", "shows %s %v, which nobody accepted like that", got.ID, got.Name)
	case r.isCommitted(got.Name):
		p.violate("P2", "shows %s %v as tentative over commit %d, which includes it", got.ID, got.Name, p.viewed)
	case r.have[got.Stream] != before.Seq && !r.isCommitted(before):
		p.violate("view", "shows %s %v without the write before it", got.ID, got.Name)
	case r.sinceReceipt != nil && r.sinceReceipt.Compare(got) >= 0:
		p.violate("view", "shows %s before %s, against their stamps", r.sinceReceipt.ID, got.ID)
	case passed && !view.Stale() && !view.Rebasing():
		p.violate("view", "shows %s before %s, against their stamps, and has no replay due", r.previous.ID, got.ID)
	case r.tables != nil && !looksTheSame(result, onTables):
		p.violate("view", "gives %s the result %s, but a replay on tables gives %s", got.ID, visible(result), visible(onTables))
	case result != want:
		p.violate("view", "gives %s the result %s, but a plain replay gives %s\n  %q\n  %q%s", got.ID, visible(result), visible(want), result, want, p.storyOf(got.ID, requestOf(got).Booking, requestOf(got).Number))
	}
	if r.have[got.Stream], r.sinceReceipt = got.Seq, got; !passed {
		r.previous = got
	}
}

// visible spells out all of a result that doesn't depend on whether it is final.
func visible(result string) string {
	var r schema.Result
	if r.Decode(result) != nil {
		return result
	}
	text := fmt.Sprintf("%s %s (need %d) by %s with %v", r.Outcome, r.Cause, r.Need, r.By, r.Slots())
	for _, s := range r.Steps() {
		text += fmt.Sprintf("; %s: %s", s.ID, visible(s.Result))
	}
	return text
}

// looksTheSame compares what visible spells out.
func looksTheSame(result, other string) bool {
	var a, b schema.Result
	if a.Decode(result) != nil || b.Decode(other) != nil {
		return result == other
	}
	return a.Outcome == b.Outcome && a.Cause == b.Cause && a.Need == b.Need && a.By == b.By && slices.Equal(a.Slots(), b.Slots()) &&
		slices.EqualFunc(a.Steps(), b.Steps(), func(a, b schema.StepResult) bool { return looksTheSame(a.Result, b.Result) })
}

// firstResult returns the result of the write that has an id in the tentative view. Plain tables are not tentative, so the rules may ask for it.
func (p *process) firstResult(id string) string {
	l, view := p.world.ledger, p.log().View()
	switch k, taken := view.Tentative().Lookup(id); {
	case !taken:
		return ""
	case k.Commit == 0:
		_, result := view.Execution(k.Depth)
		return result
	}
	return l.at(l.first[id]).result
}

// whileTentative takes its effect from an archive, which closes nothing until it commits.
func whileTentative(w *bayou.Write, result string) string {
	if booking.OpOf(w.Body) != booking.Archive {
		return result
	}
	var r schema.Result
	must(w, r.Decode(result))
	r.Effects = nil
	return r.Encode()
}

// checkChanges holds a view's changes to those of a state that has applied the same writes plainly.
func (p *process) checkChanges(view, plain state.Reader) {
	p.compareChanges(view, plain, 50)
}

func (p *process) compareChanges(view, plain state.Reader, compared int) {
	var lists [2]state.ChangeList
	for i, r := range [...]state.Reader{view, plain} {
		lists[i] = r.Changes(state.Filter{Window: allTime}, noTimeHasPassed, paging.Cursor{}, compared)
		lists[i].Sum = 0
		for j, c := range lists[i].Changes {
			lists[i].Changes[j] = described(c)
		}
	}
	if reflect.DeepEqual(lists[0], lists[1]) {
		return
	}
	if lists[0].Next != nil && reflect.DeepEqual(lists[0].Changes, lists[1].Changes) { // the report is to show where they differ
		p.compareChanges(view, plain, 2*compared)
		return
	}
	var at int
	for at < min(len(lists[0].Changes), len(lists[1].Changes))-1 && reflect.DeepEqual(lists[0].Changes[at], lists[1].Changes[at]) {
		at++
	}
	var story string
	for i := range lists {
		lists[i].Changes = lists[i].Changes[min(at, len(lists[i].Changes)):min(at+1, len(lists[i].Changes))]
		for _, c := range lists[i].Changes {
			story += p.world.ledger.storyOf(c.Booking) + p.tailOf(c.Booking)
		}
	}
	p.violate("P9", "lists the changes %+v, but a plain replay gives %+v%s", lists[0], lists[1], story)
}

// described leaves out what is only for a change's mark, and whether it is final.
func described(c state.Change) state.Change {
	c.Answers, c.Head, c.Outages, c.Labelled, c.Tentative = nil, 0, nil, 0, false
	if c.Told != nil {
		c.Told.At = 0
	}
	return c
}
