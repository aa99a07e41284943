package bayou_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
	"emberline/internal/state/spill"
)

// counted are rules that count the writes which the draft decides by itself.
type counted struct {
	booking.Rules
	decided int
}

func (r *counted) Decide(reader state.Reader, w *bayou.Write) (string, int) {
	r.decided++
	return r.Rules.Decide(reader, w)
}

func (r *counted) Repeat(reader state.Reader, w *bayou.Write, same bool, first func() string) string {
	r.decided++
	return r.Rules.Repeat(reader, w, same, first)
}

type laneRules interface {
	bayou.Rules
	bayou.LaneRules
}

func onGoroutines(count int) bayou.Lanes {
	return bayou.Lanes{Count: count, Start: func(lane func()) { go lane() }}
}

// decideAll returns the log that a draft makes of some batches.
func decideAll(t *testing.T, before memoryPast, rules laneRules, lanes bayou.Lanes, batches [][]*bayou.Write) []bayou.Entry {
	draft, past := before.draft(t, spill.Policy{}, rules, lanes)
	past.decide(t, draft, batches, noon)
	return past.entries
}

func sameLog(t *testing.T, got, want []bayou.Entry) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("lanes have made %d commits, and the serial draft %d", len(got), len(want))
	}
	for i := range want {
		if got[i] != want[i] {
			t.Fatalf("%s has the result\n%q, but the serial draft gives %s\n%q", got[i].ID, got[i].Result, want[i].ID, want[i].Result)
		}
	}
}

// Three camps have booked one small fleet blind.
func TestLanesGiveTheSerialResultsAndDecideMostWrites(t *testing.T) {
	for _, mix := range []string{"usual", "bad-day"} {
		r, rules := makeReturn(mix, traffic.Config{Seed: 1, Camps: 3, Aircraft: 200, Tenders: 800, Days: 20}, 1000, 2000), new(counted)
		batches := slices.Collect(slices.Chunk(r.writes, 600))
		sameLog(t, decideAll(t, r.memoryPast, rules, onGoroutines(4), batches), decideAll(t, r.memoryPast, new(counted), bayou.Lanes{}, batches))
		if rules.decided > len(r.writes)/4 {
			t.Errorf("%s: the draft has decided %d of %d writes by itself", mix, rules.decided, len(r.writes))
		}
	}
}

// The fleet is full, so searches go by what earlier ones have found taken. A lane must forget that of a slot which has been freed.
func TestALaneFindsAUnitThatItOnceFoundTaken(t *testing.T) {
	const units = 100
	var batches [][]*bayou.Write
	seq := uint64(0)
	add := func(id string, r booking.Request) {
		r.By, seq = dispatcher, seq+1
		batches[len(batches)-1] = append(batches[len(batches)-1], &bayou.Write{Name: bayou.Name{Stream: 1, Seq: seq}, ID: id, Body: r.Encode()})
	}
	need := func(unit int, orAny bool) []booking.Need {
		n := booking.Need{Resource: fmt.Sprint("T-", unit), Window: schema.Window{Start: firstHour, End: firstHour + 480}}
		if orAny {
			n.Else = []booking.Fallback{{Kind: "tender", WithinM: 100_000}}
		}
		return []booking.Need{n}
	}
	batches = append(batches, nil)
	for i := range units {
		add(fmt.Sprint("put", i), booking.Request{Op: booking.Put, Resource: schema.Resource{ID: fmt.Sprint("T-", i), Kind: "tender", At: geo.PointAt(44+float64(i)/1000, -121), InService: true}})
	}
	batches = append(batches, nil)
	for i := range units {
		add(fmt.Sprint("b", i), booking.Request{Op: booking.Book, Needs: need(i, false)})
	}
	batches = append(batches, nil)
	add("learns", booking.Request{Op: booking.Book, Needs: need(0, true)})
	add("frees", booking.Request{Op: booking.Cancel, Booking: "b99"})
	batches = append(batches, nil)
	add("finds", booking.Request{Op: booking.Book, Needs: need(0, true)})
	log := decideAll(t, memoryPast{}, new(counted), bayou.Lanes{Count: 1, Check: true}, batches)
	if learns, finds := schema.OutcomeOf(log[2*units].Result), schema.OutcomeOf(log[len(log)-1].Result); learns != schema.Rejected || finds != schema.Booked {
		t.Errorf("the search is %v while the fleet is full, and %v after a cancel", learns, finds)
	}
}

// A search measures from the wanted unit, which earlier writes of the round move, or only try to.
func TestALaneForeseesAMoveButNotOneThatIsRejected(t *testing.T) {
	var writes []*bayou.Write
	add := func(id string, r booking.Request) {
		r.By = dispatcher
		writes = append(writes, &bayou.Write{Name: bayou.Name{Stream: 1, Seq: uint64(len(writes) + 1)}, ID: id, Body: r.Encode()})
	}
	unit := func(id string, lat float64) schema.Resource {
		return schema.Resource{ID: id, Kind: "tender", At: geo.PointAt(lat, -121), InService: true}
	}
	book := func(id string, start schema.Minute, orNear ...booking.Fallback) {
		add(id, booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "wanted", Window: schema.Window{Start: start, End: start + 60}, Else: orNear}}})
	}
	add("p1", booking.Request{Op: booking.Put, Resource: unit("wanted", 42)})
	add("p2", booking.Request{Op: booking.Put, Resource: unit("south", 40)})
	add("p3", booking.Request{Op: booking.Put, Resource: unit("north", 44)})
	book("b1", firstHour)
	book("b2", firstHour+60)
	before, near := len(writes), booking.Fallback{Kind: "tender", WithinM: 10_000}
	add("m:2", booking.Request{Op: booking.Move, Resource: unit("wanted", 44)})
	book("foreseen", firstHour, near)
	add("m:1", booking.Request{Op: booking.Move, Resource: unit("wanted", 40)}) // which m:2 supersedes
	book("misled", firstHour+60, near)
	batches, rules := [][]*bayou.Write{writes[:3], writes[3:before], writes[before:]}, new(counted)
	draft, past := memoryPast{}.draft(t, spill.Policy{}, rules, bayou.Lanes{Count: 1, Check: true})
	past.decide(t, draft, batches, noon)
	for _, e := range []bayou.Entry{past.entries[before+1], past.entries[before+3]} {
		var res schema.Result
		if stopAt(t, res.Decode(e.Result)); len(res.Slots()) != 1 || res.Slots()[0].Resource != "north" {
			t.Errorf("%s has got %v", e.ID, res.Slots())
		}
	}
}

// costly are rules whose lanes count much work for each write.
type costly struct{ *counted }

func (c costly) Fork(r state.Reader, commit func(bayou.CSN) (id, body, result string)) bayou.Rules {
	return costly{&counted{Rules: *c.Rules.Fork(r, commit).(*booking.Rules)}}
}

func (c costly) Decide(r state.Reader, w *bayou.Write) (string, int) {
	result, _ := c.counted.Decide(r, w)
	return result, 800
}

// A service window spoils every later guess of its round, and lanes stop once they have done a block's work.
// They must then guess again, and not leave the rest of the flood to the draft.
func TestLanesGoOnAfterARoundThatEndsEarly(t *testing.T) {
	requests := []booking.Request{{Op: booking.Put, Resource: schema.Resource{ID: "T", Kind: "tender", InService: true}}}
	for i := range schema.Minute(1000) {
		w := schema.Window{Start: firstHour + i, End: firstHour + i + 1}
		if requests = append(requests, booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T", Window: w}}}); i == 300 {
			requests = append(requests, booking.Request{Op: booking.OutOfService, Resource: schema.Resource{ID: "T"}, Window: schema.Window{Start: w.End, End: w.End + 60}})
		}
	}
	var writes []*bayou.Write
	for i, r := range requests {
		r.By = dispatcher
		writes = append(writes, &bayou.Write{Name: bayou.Name{Stream: 1, Seq: uint64(i + 1)}, ID: fmt.Sprint("w:", i+1), Body: r.Encode()})
	}
	batches, rules := [][]*bayou.Write{writes[:1], writes[1:]}, new(counted)
	log := decideAll(t, memoryPast{}, costly{rules}, onGoroutines(1), batches)
	if sameLog(t, log, decideAll(t, memoryPast{}, new(counted), bayou.Lanes{}, batches)); schema.OutcomeOf(log[310].Result) != schema.Rejected {
		t.Error("the service window has had no effect")
	} else if rules.decided > 1 {
		t.Errorf("the draft has decided %d writes by itself", rules.decided)
	}
}

// prying are rules that answer some writes with what one method of the state returns for random arguments.
type prying struct {
	*booking.Rules
	names []string       // ids, resources and so on
	joins bool           // many of those writes join the chains of bookings
	asked map[string]int // of the draft itself, by method, unless it is nil
}

const pryingPrefix = "pry-"

var readerMethods = reflect.TypeFor[state.Reader]()

func (p prying) Fork(r state.Reader, commit func(bayou.CSN) (id, body, result string)) bayou.Rules {
	return prying{Rules: p.Rules.Fork(r, commit).(*booking.Rules), names: p.names, joins: p.joins}
}

func (p prying) Subject(w *bayou.Write) string {
	if strings.HasPrefix(w.ID, pryingPrefix) && p.joins && w.Stamp%2 == 0 {
		return p.names[w.Stamp]
	}
	return p.Rules.Subject(w)
}

func (p prying) Decide(r state.Reader, w *bayou.Write) (string, int) {
	if !strings.HasPrefix(w.ID, pryingPrefix) {
		return p.Rules.Decide(r, w)
	}
	rng := rand.New(rand.NewPCG(w.Seq, 0))
	method := readerMethods.Method(int(w.Seq) % readerMethods.NumMethod())
	var answers []any
	for range 1 + rng.IntN(6) { // most arguments mean nothing
		answers = append(answers, p.call(r, method, rng, p.names[w.Stamp])...)
	}
	text, _ := json.Marshal(answers)
	text = bytes.ReplaceAll(text, []byte("[]"), []byte("null"))
	if p.asked != nil {
		p.asked[method.Name]++
	}
	const tag = 250
	said := fmt.Sprintf("%s: %x %.400s", method.Name, schema.NameHash(string(text)), text)
	return (&schema.Result{Outcome: schema.Rejected, Cause: schema.CauseMalformed, By: "pry", Attributes: schema.WithAttribute("", tag, said)}).Encode(), 1
}

func (p prying) call(r state.Reader, method reflect.Method, rng *rand.Rand, about string) (answers []any) {
	var args []reflect.Value
	for arg := range method.Type.Ins() {
		args = append(args, p.random(rng, arg, about))
	}
	for _, answer := range reflect.ValueOf(r).MethodByName(method.Name).Call(args) {
		switch answer := answer.Interface().(type) {
		case *state.Search:
			first, _ := answer.Next()
			answers = append(answers, first)
		case state.ChangeList: // its Sum means something only for one set of tables
			answers = append(answers, answer.Changes)
		default:
			answers = append(answers, answer)
		}
	}
	return answers
}

// random returns an argument. It is often about some booking.
func (p prying) random(rng *rand.Rand, typ reflect.Type, about string) reflect.Value {
	v := reflect.New(typ).Elem()
	switch x := v.Addr().Interface().(type) {
	case *string:
		*x = []string{about, about, "", "crew0", dispatcher.Name, "tender", "Ridge", fmt.Sprint("E-", rng.IntN(3)), fmt.Sprint("T-", rng.IntN(4)), fmt.Sprint("T-", rng.IntN(4))}[rng.IntN(10)]
	case *schema.Window:
		*x = (&homecoming{Rand: rng}).window()
		x.End += schema.Minute(600 * rng.IntN(2))
	case *state.Query:
		*x = state.Query{Kind: "tender", Around: fmt.Sprint("T-", rng.IntN(4)), WithinM: 20_000, Window: (&homecoming{Rand: rng}).window()}
	case **schema.Row:
		*x = &schema.Row{ID: "other", Labels: schema.Labels{Incident: "Ridge"}, Request: fmt.Sprint("E-", rng.IntN(3))}
	case **schema.Author:
		*x = &dispatcher
	case *schema.Table:
		*x = schema.Table(rng.IntN(2))
	case *int:
		*x = 1000
	case *uint64:
		*x = uint64(1 + rng.IntN(3))
	default:
		for i := 0; typ.Kind() == reflect.Struct && i < typ.NumField(); i++ {
			if typ.Field(i).IsExported() {
				v.Field(i).Set(p.random(rng, typ.Field(i).Type, about))
			}
		}
	}
	return v
}

// This fails if a method of state.Reader, today's or a new one, reads something that a write can change and that no footprint has.
func TestWhateverALaneReadsIsAsTheSerialDraftReadsIt(t *testing.T) {
	for seed := range uint64(long.Count(12, 100, 1000)) {
		h := newHomecoming(t, seed, 1, 0)
		writes, names := h.primaryWrites(), []string{""}
		for n := range 150 {
			site := []*site{h.camp, h.laptop, h.primary}[h.IntN(3)]
			if numbered := h.request(site.view.Committed()); numbered.Op == booking.Book && h.IntN(2) == 0 {
				numbered.Number, numbered.Incident = fmt.Sprint("E-", h.IntN(3)), "Ridge"
				h.ids = append(h.ids, fmt.Sprint("n.", n%7, ":", n))
				writes = append(writes, site.accept(h.ids[len(h.ids)-1], numbered, noon))
			} else {
				writes = append(writes, h.answer(site, "camp"))
			}
			w := writes[len(writes)-1]
			if h.IntN(8) == 0 { // a retry
				writes = append(writes, &bayou.Write{Name: bayou.Name{Stream: 98, Seq: uint64(n + 1)}, ID: w.ID, Body: w.Body})
			}
			names = append(names, w.ID, new(booking.Rules).Subject(w), new(booking.Rules).Subject(w))
			for range readerMethods.NumMethod() / 2 {
				seq := uint64(len(writes))
				writes = append(writes, &bayou.Write{Name: bayou.Name{Stream: 99, Seq: seq}, Stamp: bayou.Stamp(len(names) - 1 - h.IntN(4)), ID: fmt.Sprint(pryingPrefix, seq)})
			}
		}
		batches := slices.Collect(slices.Chunk(writes, 64+int(seed%3)*64))
		serial, guessed := prying{new(booking.Rules), names, false, map[string]int{}}, prying{new(booking.Rules), names, seed%2 == 0, nil}
		lanes := onGoroutines(3)
		lanes.Check = true
		sameLog(t, decideAll(t, memoryPast{}, guessed, lanes, batches), decideAll(t, memoryPast{}, serial, bayou.Lanes{}, batches))
		if len(serial.asked) != readerMethods.NumMethod() {
			t.Fatalf("only these methods were called: %v", serial.asked)
		}
	}
}

// askingRules answer the write "ask" with the row of the request "lost", in that booking's chain.
type askingRules struct{ *booking.Rules }

func (a askingRules) Fork(r state.Reader, commit func(bayou.CSN) (id, body, result string)) bayou.Rules {
	return askingRules{a.Rules.Fork(r, commit).(*booking.Rules)}
}

func (a askingRules) Subject(w *bayou.Write) string {
	if w.ID == "ask" {
		return "lost"
	}
	return a.Rules.Subject(w)
}

func (a askingRules) Decide(r state.Reader, w *bayou.Write) (string, int) {
	if w.ID != "ask" {
		return a.Rules.Decide(r, w)
	}
	q := r.Request("lost", schema.Labels{Owner: dispatcher.Name})
	return (&schema.Result{Outcome: schema.Rejected, Cause: schema.CauseMalformed, By: fmt.Sprint(q.IsOpen(0), q.Setter)}).Encode(), 1
}

// Other overlays note which write has set a request's row, and the tables don't.
func TestALaneSupposesARequestsRowAsTheTablesHaveIt(t *testing.T) {
	var writes []*bayou.Write
	add := func(id string, r booking.Request) {
		r.By = dispatcher
		writes = append(writes, &bayou.Write{Name: bayou.Name{Stream: 1, Seq: uint64(len(writes) + 1)}, ID: id, Body: r.Encode()})
	}
	book := booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T", Window: schema.Window{Start: firstHour, End: firstHour + 60}}}}
	add("put", booking.Request{Op: booking.Put, Resource: schema.Resource{ID: "T", Kind: "tender", InService: true}})
	add("won", book)
	add("lost", book)
	add("ask", book)
	log := decideAll(t, memoryPast{}, askingRules{new(booking.Rules)}, bayou.Lanes{Count: 1, Check: true}, [][]*bayou.Write{writes[:1], writes[1:2], writes[2:]})
	var res schema.Result
	if stopAt(t, res.Decode(log[3].Result)); res.By != "true" {
		t.Errorf("whether the request is open, and its setter: %q", res.By)
	}
}

// primaryWrites returns all that the primary has committed.
func (h *homecoming) primaryWrites() (writes []*bayou.Write) {
	for _, b := range h.primary.blocks {
		for i, e := range b.Entries {
			writes = append(writes, &bayou.Write{Name: e.Name, ID: e.ID, Body: b.Requests[i].Body})
		}
	}
	return writes
}
