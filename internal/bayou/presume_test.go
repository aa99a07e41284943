package bayou_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
)

// An absence is a camp that is cut off. It has a hold on A, which is dormant as far as it knows.
type absence struct {
	t             *testing.T
	primary, camp *site
}

func newAbsence(t *testing.T, factor int) absence {
	a := absence{t, newSite(1, 1), newSite(2, factor)}
	for _, id := range []string{"A", "C"} {
		put := putT14
		put.Resource.ID = id
		a.primary.accept(id, put, noon)
	}
	terms := &state.HoldTerms{ID: "ridge", Site: "camp", Resources: []string{"A"}, Window: state.Window{End: 1000}}
	a.primary.accept("hold", booking.Request{Op: booking.PutHold, By: dispatcher, Hold: terms}, noon)
	a.camp.commit(t, mustPropose(t, a.primary))
	return a
}

func wanting(site, resource string, otherwise ...string) booking.Request {
	need := booking.Need{Resource: resource, Window: getT14.Needs[0].Window}
	for _, id := range otherwise {
		need.Else = append(need.Else, booking.Fallback{Resource: id})
	}
	return booking.Request{Op: booking.Book, By: dispatcher, Site: site, Needs: []booking.Need{need}, SkipHold: true}
}

// blind has the camp answer a write, an hour after noon.
func (a absence) blind(id string, r booking.Request) *bayou.Write {
	a.camp.finishReplay()
	body, _, _ := new(booking.Rules).Offer(a.camp.view.Next(), &bayou.Write{ID: id, Body: r.Encode()}, booking.CutOff)
	w := a.camp.Accept(id, body, noon.Add(time.Hour))
	a.camp.finishReplay()
	return w
}

// lateWrite returns a write that a laptop has accepted so many minutes after noon.
func lateWrite(id string, minutes int, r booking.Request) []*bayou.Write {
	return []*bayou.Write{newSite(bayou.Stream(10+minutes), 1).accept(id, r, noon.Add(time.Duration(minutes)*time.Minute))}
}

func brief(t *testing.T, id, result string) string {
	var r state.Result
	if err := r.Decode(result); err != nil {
		t.Fatal(err)
	}
	words := fmt.Sprint(id, " ", r.Outcome)
	for _, s := range r.Slots() {
		words += " " + s.Resource
	}
	if r.CoveredBy() != "" {
		words += ", covered"
	}
	return words
}

func (a absence) expectShown(want string) {
	a.t.Helper()
	var got []string
	for i := range a.camp.view.Len() {
		w, result := a.camp.view.Execution(i)
		got = append(got, brief(a.t, w.ID, result))
	}
	if strings.Join(got, "; ") != want {
		a.t.Errorf("the camp shows %q, want %q", got, want)
	}
}

// expectFinal has the primary put the hold in force, and then commit some writes.
func (a absence) expectFinal(want string, writes ...*bayou.Write) {
	a.t.Helper()
	a.primary = newSite(1, 1)
	a.primary.commit(a.t, a.camp.blocks[0])
	by := state.Author{Name: "voter", Rights: state.Admin}
	engage := booking.Request{Op: booking.SwitchHold, By: by, Hold: &state.HoldTerms{ID: "ridge"}, IfVersion: "hold", InForce: true}
	a.primary.receive(a.t, bayou.NewPeer(), lateWrite("engage", 0, engage), writes)
	var got []string
	for _, e := range mustPropose(a.t, a.primary).Entries[1:] {
		got = append(got, brief(a.t, e.ID, e.Result))
	}
	if strings.Join(got, "; ") != want {
		a.t.Errorf("the final results are %q, want %q", got, want)
	}
}

func TestACampDoesNotShowItsCoveredBookingLostToItsOwnFallback(t *testing.T) {
	a := newAbsence(t, 1)
	outside, inside := a.blind("outside", wanting("camp", "C", "A")), a.blind("inside", wanting("camp", "A"))
	late := lateWrite("late", 1, wanting("camp", "C"))
	a.camp.receive(t, bayou.NewPeer(), late)
	a.camp.view.Look()
	a.expectShown("late booked C; outside rejected; inside booked A, covered")
	a.expectFinal("late booked C; outside rejected; inside booked A", late[0], outside, inside)
}

func TestACampDoesNotShowItsCoveredBookingLostToAnotherSite(t *testing.T) {
	a := newAbsence(t, 1)
	inside, late := a.blind("inside", wanting("camp", "A")), lateWrite("late", 1, wanting("another camp", "A"))
	a.camp.receive(t, bayou.NewPeer(), late)
	a.camp.view.Look()
	a.expectShown("late rejected; inside booked A, covered")
	a.expectFinal("late rejected; inside booked A", late[0], inside)
	if a.camp.view.Tentative().Hold("ridge").InForce || a.camp.view.Committed().Hold("ridge").Binds() {
		t.Error("the camp says that its hold is in force, which it can't know")
	}
}

func TestACampDoesNotShowItsCoveredBookingLostToAnOutage(t *testing.T) {
	a := newAbsence(t, 1)
	outage := booking.Request{Op: booking.OutOfService, By: dispatcher, Resource: state.Resource{ID: "A"}, Window: state.Window{End: 1000}}
	inside, late := a.blind("inside", wanting("camp", "A")), lateWrite("late", 1, outage)
	a.camp.receive(t, bayou.NewPeer(), late)
	a.camp.view.Look()
	a.expectShown("late applied; inside booked A, covered")
	a.expectFinal("late applied; inside booked A", late[0], inside)
}

func TestReadersWaitWhileALongTailIsReplayedForACover(t *testing.T) {
	a := newAbsence(t, 5000)
	for i := range 20 {
		a.camp.accept(fmt.Sprint("put:", i), putT14, noon)
	}
	a.blind("inside", wanting("camp", "A"))
	a.camp.receive(t, bayou.NewPeer(), lateWrite("late", 1, wanting("another camp", "A")))
	waited := false
	for ; !a.camp.view.Look(); waited = true {
		a.camp.view.Work()
	}
	if !waited || !a.camp.view.Tentative().Standing("inside").Active {
		t.Errorf("readers have waited: %t, and are shown the covered booking as %+v", waited, a.camp.view.Tentative().Standing("inside"))
	}
}

// The cancel ends the need for a presumption, and so a dormant hold keeps nobody out.
func TestWhatACampPresumesDoesNotDependOnTheOrderOfArrival(t *testing.T) {
	earlier := wanting("another camp", "A")
	earlier.Needs[0].Window = state.Window{Start: 60, End: 120}
	cancel := booking.Request{Op: booking.Cancel, By: dispatcher, Booking: "late"}
	for first := range 3 {
		a := newAbsence(t, 1)
		a.blind("inside", wanting("camp", "A"))
		writes := [][]*bayou.Write{lateWrite("earlier", 1, earlier), lateWrite("late", 2, wanting("another camp", "A")), lateWrite("cancel", 3, cancel)}
		for _, w := range slices.Concat(writes[first:], writes[:first]) {
			a.camp.receive(t, bayou.NewPeer(), w)
			if a.camp.finishReplay(); !a.camp.view.Tentative().Standing("inside").Active {
				t.Errorf("after %s the covered booking is shown as lost", w[0].ID)
			}
		}
		a.expectShown("earlier booked A; late booked A; cancel applied; inside booked A")
	}
}
