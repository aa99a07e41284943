package booking

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// A longAbsence is a camp with a backlog too long to mark, and a primary that others have kept busy.
type longAbsence struct {
	*rand.Rand
	rules             Rules
	primary, camp     *state.Tables
	view              *state.Overlay
	index             BacklogIndex
	backlog           *plainBacklog
	writes, committed uint64
}

const absenceUnits = 30

func (a *longAbsence) unit() string { return fmt.Sprint("T-", a.IntN(absenceUnits)) }

func (a *longAbsence) put(unit string) Request {
	return Request{Op: Put, Resource: state.Resource{ID: unit, Kind: "tender", InService: a.IntN(10) > 0, At: state.Point{Lat: 1 + a.Int32N(1e7), Lon: 1}}}
}

func (a *longAbsence) needs() []Need {
	start := state.Minute(30 * (100 + a.IntN(24)))
	n := Need{Resource: a.unit(), Window: state.Window{Start: start, End: start + 60}}
	for range a.IntN(3) {
		n.Else = append(n.Else, []Fallback{{Resource: a.unit()}, {Shift: 60}, {Shift: 30, Until: 90}, {Kind: "tender", WithinM: 20_000}}[a.IntN(4)])
	}
	return []Need{n}
}

// draw returns some client's next write. Odd clients are crews, and the others dispatchers.
func (a *longAbsence) draw(client int, known *[]string) (string, Request) {
	a.writes++
	id, r := fmt.Sprint("c", client, []string{":", "-"}[a.IntN(100)/99], a.writes), Request{Op: Book, Needs: a.needs()}
	switch roll := a.IntN(20); {
	case roll == 0:
		r = a.put(a.unit())
	case roll < 5 && len(*known) > 0:
		r.Op, r.Booking = Amend, (*known)[a.IntN(len(*known))]
	case roll < 10 && len(*known) > 0:
		r = Request{Op: Cancel, Booking: (*known)[a.IntN(len(*known))]}
	default:
		*known = append(*known, id)
	}
	r.By, r.Accepted = state.Author{Name: fmt.Sprint("user", client), Rights: []state.Rights{state.Dispatcher, state.Crew}[client%2]}, 1
	return id, r
}

func (a *longAbsence) commit(t *testing.T, w *bayou.Write, at ...*state.Tables) {
	result, _ := a.rules.Decide(a.primary, w)
	a.committed++
	for _, tables := range append(at, a.primary) {
		if err := tables.Apply(a.committed, uint64(w.Stream), w.Seq, w.ID, result); err != nil {
			t.Fatal(err)
		}
	}
}

// atOffice commits a write, at the primary and at some other replicas.
func (a *longAbsence) atOffice(t *testing.T, id string, r Request, at ...*state.Tables) {
	a.commit(t, &bayou.Write{Name: bayou.Name{Stream: 1, Seq: a.committed + 1}, ID: id, Body: r.Encode()}, at...)
}

func (a *longAbsence) atCamp(id string, r Request) {
	if a.view == nil {
		a.view = a.camp.Overlay()
	}
	a.backlog.add(2, id, r.Encode())
	w := a.backlog.streams[2][len(a.backlog.streams[2])-1]
	result, _ := a.rules.Decide(a.view, w)
	a.view.Apply(2, w.Seq, id, result)
}

func byDispatch(r Request) Request {
	r.By, r.Accepted = state.Author{Name: "dispatch", Rights: state.Dispatcher}, 1
	return r
}

func newLongAbsence(seed uint64) *longAbsence {
	return &longAbsence{Rand: rand.New(rand.NewPCG(seed, 1)), primary: state.New(), camp: state.New(), backlog: newPlainBacklog()}
}

func drawAbsence(t *testing.T, seed uint64) *longAbsence {
	a := newLongAbsence(seed)
	for i := range absenceUnits {
		a.atOffice(t, fmt.Sprint("fleet:", i), byDispatch(a.put(fmt.Sprint("T-", i))), a.camp)
	}
	var known [4][]string
	for i := range 300 {
		id, r := a.draw(i%4, &known[i%4])
		a.atOffice(t, id, r, a.camp)
	}
	for i, elsewhere := 0, append(known[0][:20:20], known[1]...); i < 400; i++ {
		id, r := a.draw(4, &elsewhere)
		a.atOffice(t, id, r)
	}
	for i := range 900 {
		a.atCamp(a.draw(i%3/2, &known[i%3/2]))
	}
	return a
}

// express returns the express copy of a new book, or nil if that queues.
func (a *longAbsence) express(needs []Need, keep bool) (*bayou.Write, *Request) {
	r, ordinary := &Request{Op: Book, Needs: needs, Keep: keep, By: state.Author{Name: "hurried"}}, bayou.Name{Stream: 2, Seq: 10_000}
	r.Accepted = 1
	result, _ := a.rules.Offer(a.view, ordinary, "urgent", r, Setting{Reach: CutOff})
	passed, queues := a.rules.AsUrgent(&Backlog{Committed: a.camp, Tentative: a.view, Writes: a.backlog, Index: &a.index}, "urgent", r, result)
	if queues != "" {
		return nil, nil
	}
	return &bayou.Write{Name: bayou.Name{Stream: 3, Seq: 1}, ID: "urgent", Body: r.Express(ordinary, passed).Encode()}, r
}

// rank is lower for a better result, and zero for some slots that would do as well as the first choice.
func (a *longAbsence) rank(w *bayou.Write, asGood []state.Slot) (rank int, got state.Slot, declined bool) {
	var res state.Result
	result, _ := a.rules.Decide(a.primary, w)
	if declined = a.rules.Declines(a.primary, w, result) != ""; res.Decode(result) != nil || res.Outcome != state.Booked {
		return FallbacksMax + 1, got, declined
	} else if got = res.Slots()[0]; state.SameSlots(asGood, res.Slots()) {
		return 0, got, declined
	}
	return got.Choice, got, declined
}

func TestBehindALongBacklogAnUrgentBookIsFinalOnlyIfWaitingWouldNotHelp(t *testing.T) {
	var final, declined, helped int
	for seed := range uint64(12) {
		a := drawAbsence(t, seed)
		var later []func()
		for _, waiting := range a.backlog.streams[2] {
			if w, r := a.express(a.needs(), a.IntN(2) == 0); w != nil {
				rank, got, waits := a.rank(w, r.Shown.Slots)
				setIf(&r.Shown.Slots, nil, !r.Keep)
				if n := &r.Needs[0]; rank > 0 && !waits && n.Fallback(got.Choice).Searches() {
					wanted, moved, _ := a.view.Resource(n.Resource)
					if found, _, _ := a.primary.Resource(got.Resource); moved && !found.At.IsWithin(20_000, wanted.At) {
						t.Fatalf("seed %d: %+v gets %+v, though its camp has moved the unit to %v", seed, n, found, wanted.At)
					}
				}
				later = append(later, func() {
					switch after, slot, _ := a.rank(w, r.Shown.Slots); {
					case waits && after < rank:
						helped++
					case waits:
						declined++
					case after < rank:
						t.Fatalf("seed %d: %+v is final with %v, and would get %v after the backlog", seed, r.Needs, got, slot)
					case rank > 0:
						final++
					}
				})
			}
			a.commit(t, waiting)
		}
		for _, check := range later {
			check()
		}
	}
	if t.Log(final, declined, helped); final < declined/2 || helped == 0 {
		t.Errorf("of the books that lost a slot, %d were final at once, %d waited in vain, and %d gained by it", final, declined, helped)
	}
}

// Drawn traffic hardly ever has these.
func TestBehindALongBacklogAnUrgentBookWaitsForWhatItsCampCannotForesee(t *testing.T) {
	on := func(unit string) []Need { return []Need{{Resource: unit, Window: state.Window{Start: 600, End: 660}}} }
	for name, c := range map[string]struct {
		camp, office Request
		declined     bool
	}{
		"an amend that fails only at the camp": {Request{Op: Amend, Booking: "old:1", Needs: on("T-4")}, Request{Op: Cancel, Booking: "old:4"}, true},
		"a cancel that frees what was shown":   {Request{Op: Cancel, Booking: "old:4"}, Request{Op: Amend, Booking: "old:4", Needs: on("T-2")}, true},
		"a cancel that frees nothing for it":   {Request{Op: Cancel, Booking: "old:4"}, Request{Op: Book, Needs: on("T-2")}, false},
	} {
		a := newLongAbsence(0)
		for i := range int32(4) {
			unit := state.Resource{ID: fmt.Sprint("T-", i+1), Kind: "tender", InService: true, At: state.Point{Lat: 1e4 * i}}
			a.atOffice(t, unit.ID, byDispatch(Request{Op: Put, Resource: unit}), a.camp)
		}
		a.atOffice(t, "old:1", byDispatch(Request{Op: Book, Needs: on("T-1")}), a.camp)
		a.atOffice(t, "old:4", byDispatch(Request{Op: Book, Needs: on("T-4")}), a.camp)
		a.atOffice(t, "office:1", byDispatch(c.office))
		a.atOffice(t, "office:2", byDispatch(Request{Op: Book, Needs: on("T-2")}))
		a.atCamp("camp:0", byDispatch(c.camp))
		for i := range 2 * marksMax {
			a.atCamp(fmt.Sprint("camp:", 1+i), byDispatch(Request{Op: Cancel, Booking: fmt.Sprint("old:", 100+i)}))
		}
		needs := on("T-1")
		needs[0].Else = []Fallback{{Kind: "tender", WithinM: 20_000}}
		w, _ := a.express(needs, true)
		if _, got, declined := a.rank(w, nil); got.Resource != "T-3" || declined != c.declined {
			t.Errorf("behind %s it would get %v, and is declined: %t", name, got, declined)
		}
	}
}

func TestAnUrgentBookThatLosesItsSlotGetsNoUnitThatItsCampHasTakenOut(t *testing.T) {
	on := func(unit string) []Need { return []Need{{Resource: unit, Window: state.Window{Start: 600, End: 660}}} }
	for _, others := range []int{0, 2 * marksMax} {
		for _, c := range []struct {
			broken, gets string
			taken        []string // at the office
			declined     bool
		}{
			{"T-1", "T-1", []string{"T-2"}, true},
			{"T-2", "T-2", []string{"T-1"}, true},
			{"T-4", "T-2", []string{"T-1"}, false},
			{"T-1", "T-2", nil, false},
		} {
			a := newLongAbsence(0)
			for i := range int32(4) {
				unit := state.Resource{ID: fmt.Sprint("T-", i+1), Kind: "tender", InService: true, At: state.Point{Lat: 1e4 * i}}
				a.atOffice(t, unit.ID, byDispatch(Request{Op: Put, Resource: unit}), a.camp)
			}
			for _, unit := range c.taken {
				a.atOffice(t, "office:"+unit, byDispatch(Request{Op: Book, Needs: on(unit)}))
			}
			a.atCamp("camp:0", byDispatch(Request{Op: OutOfService, Resource: state.Resource{ID: c.broken}, Window: state.Window{End: 900}}))
			for i := range others {
				a.atCamp(fmt.Sprint("camp:", 1+i), byDispatch(Request{Op: Cancel, Booking: fmt.Sprint("old:", 100+i)}))
			}
			needs := on("T-1")
			needs[0].Else = []Fallback{{Kind: "tender", WithinM: 20_000}}
			w, _ := a.express(needs, true)
			if _, got, declined := a.rank(w, nil); got.Resource != c.gets || declined != c.declined {
				t.Errorf("%+v, behind %d others: it would get %v, and is declined: %t", c, others, got, declined)
			}
		}
	}
}

func FuzzSummary(f *testing.F) {
	f.Add("\x00\x07\x02ab\x01\x07\x02\x02\x01\x02\x05")
	f.Fuzz(func(t *testing.T, hint string) {
		if s, rest := cutSummary(hint); len(rest) > len(hint) || s != nil && (len(s.places) != NeedsMax || len(s.stay) > stayMax) {
			t.Errorf("it is read as %+v and %q", s, rest)
		} else if s != nil && !s.places[0].IsWithin(0, s.places[0]) {
			t.Errorf("%v is far from itself", s.places[0])
		}
	})
}
