package bayou_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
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
	terms := &schema.HoldTerms{ID: "ridge", Site: "camp", Resources: []string{"A"}, Window: schema.Window{End: 1000}}
	a.primary.accept("hold", booking.Request{Op: booking.PutHold, By: dispatcher, Hold: terms}, noon)
	a.camp.commit(t, mustPropose(t, a.primary))
	return a
}

func wanting(site, resource string, otherwise ...string) booking.Request {
	need := booking.Need{Resource: resource, Window: getT14.Needs[0].Window}
	for _, id := range otherwise {
		need.Else = append(need.Else, booking.Fallback{Resource: id})
	}
	return booking.Request{Op: booking.Book, By: dispatcher, Copy: booking.Copy{Site: site, Accepted: uint32(noon.Unix())}, Needs: []booking.Need{need}, SkipHold: true}
}

// blind has the camp answer a write, an hour after noon.
func (a absence) blind(id string, r booking.Request) *bayou.Write {
	a.camp.finishReplay()
	w := a.camp.Accept(id, a.camp.offered(id, r, booking.CutOff), noon.Add(time.Hour))
	a.camp.finishReplay()
	return w
}

// lateWrite returns a write that a laptop has accepted so many minutes after noon.
func lateWrite(id string, minutes int, r booking.Request) []*bayou.Write {
	return []*bayou.Write{newSite(bayou.Stream(10+minutes), 1).accept(id, r, noon.Add(time.Duration(minutes)*time.Minute))}
}

func brief(t *testing.T, id, result string) string {
	var r schema.Result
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
	by := schema.Author{Name: "voter", Rights: schema.Admin}
	engage := booking.Request{Op: booking.SwitchHold, By: by, Hold: &schema.HoldTerms{ID: "ridge"}, IfVersion: "hold", InForce: true}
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
	outage := booking.Request{Op: booking.OutOfService, By: dispatcher, Resource: schema.Resource{ID: "A"}, Window: schema.Window{End: 1000}}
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
	earlier.Needs[0].Window = schema.Window{Start: 60, End: 120}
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

// A write that went up just before the link broke has committed while the hold was dormant, unknown to the camp.
func TestAPresumptionGivesNoCoverToASlotThatItHasTakenFromAWaitingWrite(t *testing.T) {
	at := func(start schema.Minute, r booking.Request) booking.Request {
		r.Needs[0].Window = schema.Window{Start: start, End: start + 10}
		return r
	}
	a := newAbsence(t, 1)
	stepping := at(0, wanting("camp", "A"))
	stepping.Needs[0].Else = []booking.Fallback{{Shift: 10, Until: 30}}
	a.camp.accept("sent", stepping, noon) // both are answered as pending
	a.camp.accept("sent-too", stepping, noon)
	a.blind("inside", wanting("camp", "A"))
	a.expectShown("sent booked A; sent-too booked A; inside booked A, covered")
	a.camp.receive(t, bayou.NewPeer(), lateWrite("late", 1, wanting("another camp", "A")))
	for i, id := range []string{"first", "second", "third"} {
		a.blind(id, at(schema.Minute(10*i), wanting("camp", "A")))
	}
	a.expectShown("sent rejected; sent-too rejected; late rejected; inside booked A, covered; first booked A; second booked A; third booked A, covered")
}

func TestManyHoldsOfOneSiteStartTheReplayAgainOnce(t *testing.T) {
	const holds = 200
	a := absence{t, newSite(1, 1), newSite(2, 1)}
	for i := range holds {
		put := putT14
		put.Resource.ID = fmt.Sprint("R", i)
		a.primary.accept(put.Resource.ID, put, noon)
		terms := &schema.HoldTerms{ID: put.Resource.ID, Site: "camp", Resources: []string{put.Resource.ID}, Window: schema.Window{End: 1000}}
		a.primary.accept(fmt.Sprint("hold:", i), booking.Request{Op: booking.PutHold, By: dispatcher, Hold: terms}, noon)
	}
	a.camp.commit(t, mustPropose(t, a.primary))
	laptop := newSite(9, 1)
	var late []*bayou.Write
	for i := range holds {
		a.blind(fmt.Sprint("inside:", i), wanting("camp", fmt.Sprint("R", i)))
		late = append(late, laptop.accept(fmt.Sprint("late:", i), wanting("another camp", fmt.Sprint("R", i)), noon))
	}
	before := a.camp.view.Counters().Executions
	a.camp.receive(t, bayou.NewPeer(), late)
	a.camp.finishReplay()
	if n, tail := a.camp.view.Counters().Executions-before, uint64(a.camp.view.Len()); n > 2*tail {
		t.Errorf("a tail of %d writes took %d executions", tail, n)
	}
	if id := fmt.Sprint("inside:", holds-1); !a.camp.view.Tentative().Standing(id).Active {
		t.Errorf("%s is shown as lost", id)
	}
}

// The simulation seldom meets a presumption, so here a few slots in the holds of two camps are wanted by all.
func TestCampsThatPresumeHoldsAgreeInAnyOrderOfDelivery(t *testing.T) {
	camps, resources, presumed := []string{"east", "west"}, []string{"A", "B", "C", "D"}, 0
	primary := newSite(1, 1)
	for _, id := range resources {
		put := putT14
		put.Resource.ID = id
		primary.accept(id, put, noon)
	}
	for i, id := range resources[:3] {
		terms := &schema.HoldTerms{ID: "hold-" + id, Site: camps[i%2], Resources: []string{id}, Window: schema.Window{End: 1000}}
		primary.accept(terms.ID, booking.Request{Op: booking.PutHold, By: dispatcher, Hold: terms}, noon)
	}
	block := mustPropose(t, primary)
	results := func(s *site) (all []string) {
		s.finishReplay()
		for i := range s.view.Len() {
			w, result := s.view.Execution(i)
			all = append(all, w.ID+result)
		}
		return all
	}
	for seed := range uint64(300) {
		random, sites := rand.New(rand.NewPCG(seed, 0)), make([]*site, 5)
		for i := range sites {
			sites[i] = newSite(bayou.Stream(i+2), []int{1, 1, 2000}[random.IntN(3)])
			sites[i].commit(t, block)
		}
		writers, fresh := sites[:4], sites[4]
		for n := range 40 {
			i, id := random.IntN(len(writers)), fmt.Sprint("w", n)
			s, r := writers[i], wanting(camps[i%2], resources[random.IntN(4)], resources[random.IntN(4)])
			r.Needs[0].Start = schema.Minute(10 * random.IntN(5))
			r.Needs[0].End, r.SkipHold = r.Needs[0].Start+10, random.IntN(2) == 0
			if other := writers[random.IntN(len(writers))]; other != s && random.IntN(3) == 0 {
				other.send(t, s, 1)
				s.view.Look()
			}
			body := r.Encode()
			if kind := random.IntN(6); kind == 0 {
				body = (&booking.Request{Op: booking.Cancel, By: dispatcher, Booking: fmt.Sprint("w", random.IntN(n+1))}).Encode()
			} else if kind > 1 {
				s.finishReplay()
				body = s.offered(id, r, booking.Reach(min(kind-2, 2)))
			}
			s.Accept(id, body, noon.Add(time.Duration(n+random.IntN(20))*time.Second))
		}
		for range 10 {
			for i, from := range writers {
				to := writers[(i+1)%len(writers)]
				from.send(t, to, 1+random.IntN(3))
				to.view.Look()
			}
		}
		writers[0].send(t, fresh, 100)
		want := results(fresh)
		for i, s := range writers {
			if got := results(s); len(got) != 40 || !slices.Equal(got, want) {
				t.Fatalf("with seed %d, replica %d shows %q, and a new one %q", seed, i, got, want)
			}
		}
		presumed += len(fresh.view.Presumed())
	}
	if presumed < 100 {
		t.Errorf("only %d holds were presumed", presumed)
	}
}
