package booking

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
)

// A longAbsence is a camp with a long backlog, and a primary that others have kept busy.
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
	return Request{Op: Put, Resource: schema.Resource{ID: unit, Kind: "tender", InService: a.IntN(10) > 0, At: geo.Point{Lat: 1 + a.Int32N(1e7), Lon: 1}}}
}

func (a *longAbsence) needs() []Need {
	start := schema.Minute(30 * (100 + a.IntN(24)))
	n := Need{Resource: a.unit(), Window: schema.Window{Start: start, End: start + 60}}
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
	r.By, r.Accepted = schema.Author{Name: fmt.Sprint("user", client), Rights: []schema.Rights{schema.Dispatcher, schema.Crew}[client%2]}, 1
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
	a.rules.Offer(a.view, bayou.Name{Stream: 2, Seq: uint64(len(a.backlog.streams[2]) + 1)}, id, &r, Setting{Reach: CutOff})
	a.backlog.add(2, id, r.Encode())
	w := a.backlog.streams[2][len(a.backlog.streams[2])-1]
	w.Stamp = bayou.Stamp(w.Seq)
	result, _ := a.rules.Decide(a.view, w)
	a.view.Apply(2, w.Seq, id, result)
}

func byDispatch(r Request) Request {
	r.By, r.Accepted = schema.Author{Name: "dispatch", Rights: schema.Dispatcher}, 1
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
	r, ordinary := &Request{Op: Book, Needs: needs, Keep: keep, By: schema.Author{Name: "hurried"}}, bayou.Name{Stream: 2, Seq: 10_000}
	r.Accepted = 1
	a.rules.Offer(a.view, ordinary, "urgent", r, Setting{Reach: CutOff})
	b := Backlog{Committed: a.camp, Tentative: a.view, InView: func(bayou.Name) bool { return true }, Whole: true, Writes: a.backlog, Index: &a.index}
	passed, queues := a.rules.AsUrgent(&b, "urgent", r)
	if queues != "" {
		return nil, r
	}
	return &bayou.Write{Name: bayou.Name{Stream: 3, Seq: 1}, ID: "urgent", Body: r.Express(ordinary, passed).Encode()}, r
}

// decide returns the slot that a write would get at the primary now, if any, and whether that would decline it.
func (a *longAbsence) decide(w *bayou.Write) (got schema.Slot, declined bool) {
	var res schema.Result
	result, _ := a.rules.Decide(a.primary, w)
	if res.Decode(result) == nil && res.Outcome == schema.Booked {
		got = res.Slots()[0]
	}
	return got, a.rules.Declines(a.primary, w, result) != ""
}

func TestAnUrgentBookWaitsOnlyIfItWouldBeRejectedOrGetABrokenUnitOrTimeGivenBack(t *testing.T) {
	met := map[string]int{}
	for seed := range uint64(12) {
		a := drawAbsence(t, seed)
		isBroken := func(s schema.Slot) bool { return a.view.Obstacle(s.Resource, s.Window, "") == schema.CauseOutOfService }
		givenBack := a.givenBack()
		var later []func()
		for _, waiting := range a.backlog.streams[2] {
			needs := a.needs()
			w, r := a.express(needs, a.IntN(2) == 0)
			if w == nil {
				if met["queued"]++; !isBroken(schema.Slot{Resource: needs[0].Resource, Window: needs[0].Window}) && !slices.ContainsFunc(r.firstChoices(r.Shown.Slots, 0), givenBack.has) {
					t.Fatalf("seed %d: %+v queues, though its unit is in service", seed, needs)
				}
			} else if got, declined := a.decide(w); got.Resource != "" {
				_, tentative, _ := a.view.Resource(got.Resource)
				if met[fmt.Sprint("booked, declined: ", declined)]++; declined && !isBroken(got) && !(tentative && r.searches()) && !givenBack.has(schema.Slot{Resource: got.Resource, Window: r.span()}) ||
					!declined && (isBroken(got) && tentative && a.stillBreaks(got.Resource) || givenBack.guards(got)) {
					t.Fatalf("seed %d: %+v would get %v, and is declined: %t", seed, needs, got, declined)
				}
			} else if met[fmt.Sprint("rejected, declined: ", declined)]++; !declined && len(r.Shown.Slots) > 0 {
				later = append(later, func() {
					if got, _ := a.decide(w); got.Resource != "" {
						t.Fatalf("seed %d: %+v is rejected for good, and would get %v after the backlog", seed, needs, got)
					}
				})
			}
			a.commit(t, waiting)
			a.backlog.final[2]++
			for len(givenBack) > 0 && givenBack[0].seq <= waiting.Seq {
				givenBack = givenBack[1:]
			}
		}
		for _, check := range later {
			check()
		}
	}
	if t.Log(met); len(met) != 5 || met["rejected, declined: false"] < met["rejected, declined: true"] {
		t.Errorf("the books came to %v", met)
	}
}

type askedSlots []askedSlot

type askedSlot struct {
	schema.Slot
	seq     uint64
	guarded bool // or else it is a cancelled book's, and may be free to take
}

func (asked askedSlots) guards(s schema.Slot) bool {
	return slices.ContainsFunc(asked, func(o askedSlot) bool { return o.guarded && o.Clashes(s) })
}

func (asked askedSlots) has(s schema.Slot) bool {
	return slices.ContainsFunc(asked, func(o askedSlot) bool { return o.Clashes(s) })
}

// givenBack returns the time that waiting writes were granted, and that their bookings have since given up. It leaves out a cancelled book without fallbacks.
func (a *longAbsence) givenBack() (asked askedSlots) {
	for _, w := range a.backlog.streams[2] {
		var r Request
		if r.Decode(w.Body) != nil {
			continue
		}
		if now, _ := a.view.Row(cmp.Or(r.Booking, w.ID)); len(now.Slots) > 0 || r.Op == Amend || r.Op == Book && len(r.Needs[0].Else) > 0 {
			for _, s := range without(r.Shown.Slots, now.Slots) {
				asked = append(asked, askedSlot{s, w.Seq, len(now.Slots) > 0 || r.Op == Amend})
			}
		}
	}
	return asked
}

// stillBreaks reports whether a write that has yet to commit takes a unit out of service.
func (a *longAbsence) stillBreaks(unit string) bool {
	return slices.ContainsFunc(a.backlog.waiting(), func(w *bayou.Write) bool {
		var r Request
		return r.Decode(w.Body) == nil && r.Op == Put && r.Resource.ID == unit && !r.Resource.InService && r.By.Rights >= schema.Dispatcher
	})
}

// The hint once had room for 128 marks, and said nothing at all behind a backlog that took more units out of service.
func TestManyBrokenUnitsDoNotMakeAClashWait(t *testing.T) {
	a, window := newLongAbsence(0), schema.Window{Start: 600, End: 660}
	for i := range 300 {
		unit := schema.Resource{ID: fmt.Sprint("T-", i), Kind: "tender", InService: true}
		a.atOffice(t, unit.ID, byDispatch(Request{Op: Put, Resource: unit}), a.camp)
	}
	a.atOffice(t, "office:1", byDispatch(Request{Op: Book, Needs: []Need{{Resource: "T-0", Window: window}}}))
	for i := 2; i < 300; i++ {
		a.atCamp(fmt.Sprint("camp:", i), byDispatch(Request{Op: Put, Resource: schema.Resource{ID: fmt.Sprint("T-", i), Kind: "tender"}}))
	}
	for fallback, waits := range map[string]bool{"T-0": false, "T-1": false, "T-2": true} {
		w, _ := a.express([]Need{{Resource: "T-0", Window: window, Else: []Fallback{{Resource: fallback}}}}, false)
		if got, declined := a.decide(w); declined != waits {
			t.Errorf("with the fallback %s it would get %v, and is declined: %t", fallback, got, declined)
		}
	}
}

// The hints are as that release wrote them, for a dispatcher's cancel of old:1 as write 1 of stream 2.
func TestTheHintsOfRelease031AreUnderstood(t *testing.T) {
	mark := func(name string) string { return string(binary.BigEndian.AppendUint16(nil, fingerprintOf(name))) }
	const last = "\x01\x02\x01"
	for _, c := range []struct {
		hint        string
		old, others bool // whether it waits for old:1, and for a booking of another client
	}{
		{last + mark("old:1"), true, false},
		{"\x00\x06\x02" + mark("old:") + "\x00\x00\x00" + last, true, false},
		{last, true, true},
		{"", false, false},
	} {
		for inWay, waits := range map[string]bool{"old:1": c.old, "office:1": c.others} {
			a, r := newLongAbsence(0), byDispatch(Request{Op: Book, Needs: []Need{{Resource: "T-1", Window: schema.Window{Start: 600, End: 660}}}})
			a.atOffice(t, "T-1", byDispatch(Request{Op: Put, Resource: schema.Resource{ID: "T-1", Kind: "tender", InService: true}}))
			a.atOffice(t, inWay, r)
			w := &bayou.Write{Name: bayou.Name{Stream: 3, Seq: 1}, ID: "urgent", Body: r.Express(bayou.Name{Stream: 2, Seq: 2}, c.hint).Encode()}
			if _, declined := a.decide(w); declined != waits {
				t.Errorf("with the hint %x and %s in its way, it is declined: %t", c.hint, inWay, declined)
			}
		}
	}
}

func TestAnUrgentBookThatLosesItsSlotGetsNoUnitThatItsCampHasTakenOut(t *testing.T) {
	on := func(unit string) []Need { return []Need{{Resource: unit, Window: schema.Window{Start: 600, End: 660}}} }
	for _, others := range []int{0, 256, 2 * fingerprintsMax} {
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
				unit := schema.Resource{ID: fmt.Sprint("T-", i+1), Kind: "tender", InService: true, At: geo.Point{Lat: 1e4 * i}}
				a.atOffice(t, unit.ID, byDispatch(Request{Op: Put, Resource: unit}), a.camp)
			}
			for _, unit := range c.taken {
				a.atOffice(t, "office:"+unit, byDispatch(Request{Op: Book, Needs: on(unit)}))
			}
			a.atCamp("camp:0", byDispatch(Request{Op: OutOfService, Resource: schema.Resource{ID: c.broken}, Window: schema.Window{End: 900}}))
			for i := range others {
				a.atCamp(fmt.Sprint("camp:", 1+i), byDispatch(Request{Op: Cancel, Booking: fmt.Sprint("old", i, ":1")}))
			}
			needs := on("T-1")
			needs[0].Else = []Fallback{{Kind: "tender", WithinM: 20_000}}
			w, _ := a.express(needs, true)
			unmarked := others > fingerprintsMax && c.taken != nil // so any unit that it was not shown may be broken
			if got, declined := a.decide(w); got.Resource != c.gets || declined != (c.declined || unmarked) {
				t.Errorf("%+v, behind %d others: it would get %v, and is declined: %t", c, others, got, declined)
			}
		}
	}
}

func FuzzPassed(f *testing.F) {
	f.Add("\x00\x07\x02ab\x01\x07\x02\x02\x01\x02\x05")
	f.Fuzz(func(t *testing.T, hint string) {
		if p := readPassed(hint); len(p.fingerprints)+len(p.last) > len(hint) || p.tooMany && p.fingerprints != "" {
			t.Errorf("it is read as %+v", p)
		}
	})
}
