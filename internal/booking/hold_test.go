package booking

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// An absence is a camp that has a hold on A and B from minute 0 to 1000, and no link to the primary.
type absence struct {
	*primary
	t       *testing.T
	view    *state.Overlay
	reach   Reach
	backlog []*bayou.Write
}

func holdFor(site string, always bool, resources ...string) Request {
	return Request{Op: PutHold, By: dispatcher, Hold: &schema.HoldTerms{ID: "ridge", Site: site, Resources: resources, Window: schema.Window{End: 1000}, Always: always}}
}

func wanting(resource string, start schema.Minute, otherwise ...string) Request {
	n := Need{Resource: resource, Window: schema.Window{Start: start, End: start + 60}}
	for _, id := range otherwise {
		n.Else = append(n.Else, Fallback{Resource: id})
	}
	return Request{Op: Book, By: dispatcher, Needs: []Need{n}}
}

func amending(booking string, r Request) Request {
	r.Op, r.Booking = Amend, booking
	return r
}

// newAbsence has the booking "old" on A at minute 0, from before the hold.
func newAbsence(t *testing.T) *absence {
	a := &absence{primary: newPrimary(), t: t, reach: CutOff}
	for _, id := range []string{"A", "B", "C"} {
		a.write(t, id, putAt(id, 44, -121))
	}
	old := wanting("A", 0)
	old.Shown = Shown{Known: true, Slots: []schema.Slot{{Resource: "A", Window: old.Needs[0].Window}}}
	a.write(t, "old", old)
	hold := holdFor("camp", false, "A", "B")
	hold.Secret = "sixteen of these"
	a.write(t, "hold", hold)
	a.view = a.Fork().Overlay()
	return a
}

func (a *absence) engage(inForce bool) {
	h := a.Hold("ridge")
	by := schema.Author{Name: "voter", Rights: schema.Admin}
	a.write(a.t, fmt.Sprint("switch:", a.commits), Request{Op: SwitchHold, By: by, Hold: &schema.HoldTerms{ID: h.ID}, IfVersion: h.Version, InForce: inForce})
}

func brief(res *schema.Result) string {
	words := res.Outcome.String()
	for _, s := range res.Slots() {
		words += " " + s.Resource
	}
	if res.CoveredBy() != "" {
		words += ", covered"
	} else if res.Breach() != schema.CauseNone {
		words += ", " + res.Breach().String()
	}
	return words
}

// atOffice commits a write of another site.
func (a *absence) atOffice(id string, r Request, want string) (result string) {
	a.t.Helper()
	r.Site = "office"
	e, _ := a.commit(a.t, &bayou.Write{Name: next(a, 1), ID: id, Body: r.Encode()})
	equal(a.t, id, brief(decoded(a.t, e.result)), want)
	return e.result
}

// blind has the camp accept a write.
func (a *absence) blind(id string, r Request, want string) {
	a.t.Helper()
	r.Site, r.Accepted = "camp", 1
	result, _ := a.rules.Offer(a.view, next(a.view, 7), id, &r, Setting{Reach: a.reach, MayCover: true})
	w := &bayou.Write{Name: next(a.view, 7), ID: id, Body: r.Encode()}
	again, _ := a.rules.Decide(a.view, w)
	equal(a.t, "the result of "+id+" in a replay", again, result)
	equal(a.t, "the answer to "+id, brief(decoded(a.t, result)), want)
	a.view.Apply(7, w.Seq, id, result)
	a.backlog = append(a.backlog, w)
}

// returns commits the backlog, on tables that have been through a checkpoint.
func (a *absence) returns(want ...string) {
	a.t.Helper()
	a.Tables = throughCheckpoint(a.t, a.Tables)
	var got []string
	for _, w := range a.backlog {
		e, _ := a.commit(a.t, w)
		got = append(got, brief(decoded(a.t, e.result)))
	}
	equal(a.t, "the results", got, want)
}

func TestOnlyASiteThatIsCutOffReliesOnADormantHold(t *testing.T) {
	a := newAbsence(t)
	skipping := wanting("C", 300, "A")
	skipping.SkipHold = true
	a.blind("first", wanting("C", 100, "A"), "booked A, covered")
	a.blind("astride", wanting("A", 970), "booked A")
	a.blind("skipping", skipping, "booked C")
	a.reach = Apart
	a.blind("apart", wanting("C", 200, "A"), "booked C")
	a.blind("apart:2", wanting("A", 200), "booked A")
	a.engage(true)
	a.returns("booked A", "booked A", "booked C", "booked C", "booked A")
}

func TestASitesOwnFallbackStaysOutOfItsHold(t *testing.T) {
	a := newAbsence(t)
	outside := wanting("C", 100, "A")
	outside.SkipHold = true
	a.blind("outside", outside, "booked C")
	a.blind("inside", wanting("A", 100), "booked A, covered")
	a.engage(true)
	a.atOffice("rival", wanting("A", 100, "C"), "booked C")
	a.returns("rejected", "booked A")
}

func TestNoWaitingEditFreesASlotForACover(t *testing.T) {
	a := newAbsence(t)
	a.blind("out", amending("old", wanting("C", 0)), "booked C")
	a.blind("after", wanting("A", 0), "booked A")
	a.blind("on the uncovered", amending("after", wanting("A", 500)), "booked A")

	a.blind("made", wanting("B", 0), "booked B, covered")
	a.blind("within", amending("made", wanting("B", 100)), "booked B")
	a.blind("next", wanting("B", 0), "booked B")
	a.blind("cancel", Request{Op: Cancel, By: dispatcher, Booking: "made", IfVersion: "within"}, "applied")
	a.blind("last", wanting("B", 100), "booked B")

	a.engage(true)
	a.atOffice("rival", wanting("C", 0), "booked C")
	a.returns("rejected", "rejected", "rejected", "booked B", "booked B", "booked B", "applied", "booked B")
}

func TestACoverRestsOnNoOtherCover(t *testing.T) {
	a := newAbsence(t)
	a.blind("away", amending("old", wanting("B", 0)), "booked B, covered")
	a.blind("in its place", wanting("A", 0), "booked A")
	a.blind("made", wanting("B", 500), "booked B, covered")
	a.blind("amended", amending("made", wanting("B", 600)), "booked B")
	a.atOffice("rival", wanting("B", 0), "booked B")
	a.atOffice("rival:2", wanting("B", 500), "booked B")
	a.engage(true)
	a.returns("rejected, gap", "rejected", "rejected, gap", "rejected")
}

func TestAnEditThatLooksRejectedLeavesItsBookingUncovered(t *testing.T) {
	a := newAbsence(t)
	a.atOffice("rival", wanting("C", 0), "booked C")
	a.view = a.Fork().Overlay()
	first, second := amending("old", wanting("C", 0)), amending("old", wanting("B", 0))
	first.IfVersion, second.IfVersion = "old", "old"
	a.blind("first", first, "rejected")
	a.blind("second", second, "booked B")
	a.engage(true)
	a.atOffice("cancel", Request{Op: Cancel, By: dispatcher, Booking: "rival"}, "applied")
	a.returns("booked C", "rejected")
}

// An archive that spares a hold may still close all the time before it.
func TestACoverRestsOnNoTimeBeforeItsHold(t *testing.T) {
	a := newAbsence(t)
	hold := holdFor("camp", true, "A", "B")
	hold.Hold.Start = 100
	a.write(t, "later", hold)
	a.view = a.Fork().Overlay()
	shifted := wanting("A", 0)
	shifted.Needs[0].Else = []Fallback{{Shift: 200}}
	a.blind("shifted", shifted, "booked A")
	a.blind("moved", amending("old", wanting("B", 300)), "booked B")
	a.blind("within", wanting("B", 100), "booked B, covered")
	a.atOffice("archive", Request{Op: Archive, By: schema.Author{Rights: schema.Admin}, Before: 100}, "applied")
	a.returns("rejected", "rejected", "booked B")
}

// The primary may get two writes of one id in another order than the camp's view has them.
func TestACoverAllowsForAWriteWhoseIDLooksTaken(t *testing.T) {
	a, r := newAbsence(t), wanting("C", 100, "A")
	a.reach = InTouch
	a.blind("twice", r, "booked C")
	a.blind("contested", wanting("C", 300), "booked C")
	second := func(seq uint64, id string, r Request, same bool) {
		w := &bayou.Write{Name: bayou.Name{Stream: 8, Seq: seq}, ID: id, Body: oldBody(r.Encode(), "camp", nil)}
		a.view.Apply(8, seq, id, a.rules.Repeat(a.view, w, same, nil))
	}
	r.Shown = Shown{Known: true, Slots: []schema.Slot{{Resource: "A", Window: r.Needs[0].Window, Choice: 1}}}
	second(1, "twice", r, true)
	second(2, "contested", Request{Op: Cancel, By: dispatcher, Booking: "old"}, false)
	a.reach = CutOff
	a.blind("on its slot", wanting("A", 100), "booked A")
	a.blind("on its booking", amending("old", wanting("B", 0)), "booked B")
	a.blind("elsewhere", wanting("B", 100), "booked B, covered")
}

func TestABrokenCoverNamesItsCause(t *testing.T) {
	for want, meanwhile := range map[string]func(*absence){
		"booked A": func(a *absence) {
			a.engage(true)
			a.atOffice("down", Request{Op: OutOfService, By: dispatcher, Resource: schema.Resource{ID: "A"}, Window: schema.Window{End: 500}}, "applied")
			a.atOffice("rival", wanting("B", 100), "rejected")
		},
		"rejected, gap": func(a *absence) {
			a.atOffice("rival", wanting("A", 100), "booked A")
			a.engage(true)
		},
		"rejected, released": func(a *absence) {
			a.engage(true)
			a.engage(false)
			a.atOffice("rival", wanting("A", 100), "booked A")
			a.engage(true)
		},
		"rejected, diverted": func(a *absence) {
			a.engage(true)
			r := wanting("A", 100)
			r.Divert = []string{"ridge"}
			a.atOffice("rival", r, "booked A")
		},
		"rejected, edited": func(a *absence) {
			a.engage(true)
			a.atOffice("cancel", Request{Op: Cancel, By: dispatcher, Booking: "old"}, "applied")
		},
		"rejected, same_site": func(a *absence) {
			a.engage(true)
			r := wanting("A", 100)
			r.Site, r.Shown = "camp", Shown{Known: true, Slots: []schema.Slot{{Resource: "A", Window: r.Needs[0].Window}}}
			a.commit(a.t, &bayou.Write{Name: next(a, 8), ID: "unseen", Body: r.Encode()})
		},
		"rejected, token_revoked": func(a *absence) {
			a.atOffice("revoke", Request{Op: Revoke, By: schema.Author{Rights: schema.Admin}, Revocation: schema.Revocation{Name: dispatcher.Name, Before: 1 << 31}}, "applied")
		},
	} {
		t.Run(want, func(t *testing.T) {
			a := newAbsence(t)
			a.blind("covered", amending("old", wanting("A", 100)), "booked A, covered")
			meanwhile(a)
			a.returns(want)
		})
	}
}

func TestAHoldThatIsKnownOnlyFromAReceiptCoversNothing(t *testing.T) {
	a := newAbsence(t)
	a.atOffice("missing", wanting("C", 100), "booked C")
	put := holdFor("camp", true, "C")
	put.Hold.ID = "second"
	w := &bayou.Write{Name: next(a, 7), ID: "second", Body: put.Encode()}
	e, _ := a.commit(t, w)
	equal(t, "the receipt is shown", a.view.ApplyEarly(uint64(a.commits), 7, w.Seq, w.ID, e.result), true)
	a.blind("blind", wanting("C", 100), "booked C")
	a.returns("rejected")
}

// No honest replica would claim these covers.
func TestABreachBlamesNobodyWithoutProof(t *testing.T) {
	a := newAbsence(t)
	for i, r := range []Request{wanting("A", 0), amending("never:1", wanting("B", 600))} {
		slots := []schema.Slot{{Resource: r.Needs[0].Resource, Window: r.Needs[0].Window}}
		r.Site, r.Shown = "camp", Shown{Known: true, Slots: slots, Cover: Cover{"ridge", a.Hold("ridge").Opened}}
		a.backlog = append(a.backlog, &bayou.Write{Name: bayou.Name{Stream: 7, Seq: uint64(i + 1)}, ID: fmt.Sprint("claim:", i), Body: r.Encode()})
	}
	a.engage(true)
	a.returns("rejected, unfounded", "rejected, unfounded")
}

// Without a voucher, the copy at the office is final before anybody there knows of the covered one.
func TestACoverThatIsLostToItsOwnRetrySaysSo(t *testing.T) {
	for _, shown := range []Shown{{Known: true}, {Pending: true}} {
		a, r := newAbsence(t), wanting("A", 100)
		a.blind("twice", r, "booked A, covered")
		a.engage(true)
		r.Shown = shown
		first := a.atOffice("twice", r, "rejected")
		covered := a.backlog[0]
		a.commits++
		e := entry{covered, a.rules.Repeat(a.Tables, covered, true, func() string { return first })}
		e.applyTo(t, a.Tables, a.commits)
		equal(t, "the covered copy's result", brief(decoded(t, e.result)), "duplicate, retried")
		changes := a.Changes(state.Filter{Window: schema.Window{End: 1000}}, 0, paging.Cursor{}, 10).Changes
		if len(changes) != 1 || changes[0].Kind != schema.Lost || changes[0].Cause != schema.CauseRetried {
			t.Errorf("after a copy that was shown %+v, the changes are %+v", shown, changes)
		}
	}
}

// levelTwoRequests has each operation and field that concerns dispatchers.
func levelTwoRequests() []Request {
	rich := wanting("R1", 60, "R2")
	rich.Needs[0].Else = append(rich.Needs[0].Else, Fallback{Kind: "tender", WithinM: 9000, Shift: -15, Until: -60})
	rich.WriteNote, rich.Divert, rich.Keep, rich.SkipHold = "why", []string{"a:1", "ridge"}, true, true
	rich.Shown = Shown{Known: true, Cause: schema.CauseHeld, Cover: Cover{"ridge", 7}, Slots: []schema.Slot{{Resource: "R3", Window: schema.Window{Start: 15, End: 75}, Choice: 2}}}
	return []Request{
		rich, holdFor("camp", true, "R1", "R2"), holdFor("", false),
		{Op: SwitchHold, By: dispatcher, Hold: &schema.HoldTerms{ID: "ridge"}, IfVersion: "a:1", InForce: true},
		{Op: Move, By: dispatcher, Resource: schema.Resource{ID: "R1", At: geo.PointAt(44, -121)}},
		{Op: OutOfService, By: dispatcher, Resource: schema.Resource{ID: "R1"}, Window: schema.Window{End: 90}, WriteNote: "brakes"},
	}
}

func TestLevelTwoRowsDoNotChange(t *testing.T) {
	var all []byte
	for _, r := range levelTwoRequests() {
		var got Request
		must(t, got.Decode(r.Encode()))
		equal(t, "the row once decoded", got.Encode(), r.Encode())
		equal(t, "what was shown", slices.Equal(got.Shown.Slots, r.Shown.Slots), true)
		all = r.Append(all)
	}
	equal(t, "a hash of the rows", fmt.Sprintf("%016x", xxhash.Sum64(all)), "9902b134114a2701")
}

func TestARevokedAuthorIsOfferedWhatAReplayGives(t *testing.T) {
	a := newAbsence(t)
	a.write(t, "end", holdFor("camp", false))
	early := amending("new", wanting("C", 0)) // which leaves a notice under the id of the book
	early.Shown = Shown{Known: true, Slots: []schema.Slot{{Resource: "C", Window: early.Needs[0].Window}}}
	a.atOffice("early", early, "rejected")
	a.write(t, "revoke", Request{Op: Revoke, By: schema.Author{Rights: schema.Admin}, Revocation: schema.Revocation{Name: dispatcher.Name, Before: 1 << 31}})
	a.view = a.Fork().Overlay()
	a.blind("new", wanting("C", 0), "rejected")
}

// The office took the slot before the hold came into force, and has only relabelled or shortened its booking since.
func TestABreachGoesByTheWriteThatTookTheSlot(t *testing.T) {
	for _, since := range []Request{{Op: Amend, By: dispatcher, Booking: "o:1", Sets: NotePart, Note: "x"}, {Op: Release, By: dispatcher, Booking: "o:1", At: 130}} {
		a := newAbsence(t)
		a.blind("c:1", wanting("A", 100), "booked A, covered")
		a.atOffice("o:1", wanting("A", 100), "booked A")
		a.engage(true)
		since.Accepted = 1
		a.write(t, "o:2", since)
		a.write(t, "o:3", since)
		a.returns("rejected, gap")
	}
}

func TestHoldsThatAreOverLeaveRoomForOthers(t *testing.T) {
	t.Parallel()
	p := newPrimary()
	p.write(t, "A", putAt("A", 44, -121))
	put := func(n int, end, now schema.Minute) *schema.Result {
		r := holdFor("camp", true, "A")
		r.Hold.ID, r.Hold.End = fmt.Sprint("hold-", n), end
		p.rules.Tick(now.Time())
		return p.write(t, fmt.Sprint("put:", p.commits), r)
	}
	for n := range HoldsMax {
		equal(t, "outcome", put(n, 1000, 1).Outcome, schema.Applied)
	}
	equal(t, "one too many", put(HoldsMax, 2000, 999).Cause, schema.CauseTooMany)
	equal(t, "a replacement", put(0, 1000, 999).Outcome, schema.Applied)
	for n := range HoldsMax {
		res := put(HoldsMax+n, 2000, 1000)
		equal(t, "once those are over", res.Outcome, schema.Applied)
		equal(t, "revision", res.Revision(), revision040)
	}
	equal(t, "an old one with new time", put(0, 2000, 1000).Cause, schema.CauseTooMany)
	for n := 2 * HoldsMax; n < HoldsKeptMax; n++ {
		equal(t, "outcome", put(n, 1000, 2000).Outcome, schema.Applied)
	}
	equal(t, "one too many in all", put(HoldsKeptMax, 3000, 2000).Cause, schema.CauseTooMany)
}
