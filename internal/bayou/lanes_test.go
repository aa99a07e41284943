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
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
	"emberline/internal/long"
	"emberline/internal/state"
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
	began := time.Now()
	return bayou.Lanes{Count: count, Start: func(lane func()) { go lane() }, Now: func() time.Duration { return time.Since(began) }}
}

// decideAll returns the log that a draft makes of some batches.
func decideAll(t *testing.T, before memoryPast, rules laneRules, lanes bayou.Lanes, batches [][]*bayou.Write) []bayou.Entry {
	draft, past := before.draft(t, state.Shelving{}, rules, lanes)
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

// Three camps have booked one small fleet blind. If it is crowded, searches use what earlier ones have found taken.
func TestLanesGiveTheSerialResults(t *testing.T) {
	for _, c := range []struct {
		name, mix     string
		days, history int
	}{{"usual", "usual", 20, 1000}, {"bad day", "bad-day", 20, 1000}, {"crowded", "usual", 1, 4000}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r, rules := makeReturn(c.mix, traffic.Config{Seed: 1, Camps: 3, Aircraft: 200, Tenders: 800, Days: c.days}, c.history, 2000), new(counted)
			batches := slices.Collect(slices.Chunk(r.writes, 600))
			sameLog(t, decideAll(t, r.memoryPast, rules, onGoroutines(4), batches), decideAll(t, r.memoryPast, new(counted), bayou.Lanes{}, batches))
			if rules.decided > len(r.writes)*2/5 {
				t.Errorf("the draft has decided %d of %d writes by itself", rules.decided, len(r.writes))
			}
		})
	}
}

// prying are rules that answer some writes with what one method of the state returns for random arguments.
type prying struct {
	*booking.Rules
	names []string       // ids, resources and so on
	asked map[string]int // of the draft itself, by method, unless it is nil
}

const pryingPrefix = "pry-"

var readerMethods = reflect.TypeFor[state.Reader]()

func (p prying) Fork(r state.Reader, commit func(bayou.CSN) (id, body, result string)) bayou.Rules {
	return prying{Rules: p.Rules.Fork(r, commit).(*booking.Rules), names: p.names}
}

// Subject puts many of those writes into the chains of bookings.
func (p prying) Subject(w *bayou.Write) string {
	if strings.HasPrefix(w.ID, pryingPrefix) && w.Stamp%2 == 0 {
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
	var args []reflect.Value
	for arg := range method.Type.Ins() {
		args = append(args, p.random(rng, arg, p.names[w.Stamp]))
	}
	var answers []any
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
	text, _ := json.Marshal(answers)
	text = bytes.ReplaceAll(text, []byte("[]"), []byte("null"))
	if p.asked != nil {
		p.asked[method.Name]++
	}
	const tag = 250
	said := fmt.Sprintf("%s%v: %x %.400s", method.Name, args[:min(len(args), 1)], state.NameHash(string(text)), text)
	return (&state.Result{Outcome: state.Rejected, Cause: state.CauseMalformed, By: "pry", Attributes: state.WithAttribute("", tag, said)}).Encode(), 1
}

// random returns an argument. It is often about some booking.
func (p prying) random(rng *rand.Rand, typ reflect.Type, about string) reflect.Value {
	v := reflect.New(typ).Elem()
	switch x := v.Addr().Interface().(type) {
	case *string:
		*x = []string{about, about, "", "crew0", dispatcher.Name, "tender", "Ridge", fmt.Sprint("E-", rng.IntN(3)), fmt.Sprint("T-", rng.IntN(4)), fmt.Sprint("T-", rng.IntN(4))}[rng.IntN(10)]
	case *state.Window:
		*x = (&homecoming{Rand: rng}).window()
	case *state.Query:
		*x = state.Query{Kind: "tender", Around: fmt.Sprint("T-", rng.IntN(4)), WithinM: 20_000, Window: (&homecoming{Rand: rng}).window()}
	case **state.Row:
		*x = &state.Row{ID: "other", Labels: state.Labels{Incident: "Ridge"}, Request: fmt.Sprint("E-", rng.IntN(3))}
	case **state.Author:
		*x = &dispatcher
	case *state.Table:
		*x = state.Table(rng.IntN(2))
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
			names = append(names, w.ID, new(booking.Rules).Subject(w), new(booking.Rules).Subject(w))
			for range readerMethods.NumMethod() / 2 {
				seq := uint64(len(writes))
				writes = append(writes, &bayou.Write{Name: bayou.Name{Stream: 99, Seq: seq}, Stamp: bayou.Stamp(len(names) - 1 - h.IntN(4)), ID: fmt.Sprint(pryingPrefix, seq)})
			}
		}
		batches := slices.Collect(slices.Chunk(writes, 64+int(seed%3)*64))
		serial, guessed := prying{new(booking.Rules), names, map[string]int{}}, prying{Rules: new(booking.Rules), names: names}
		lanes := onGoroutines(3)
		lanes.Check = true
		sameLog(t, decideAll(t, memoryPast{}, guessed, lanes, batches), decideAll(t, memoryPast{}, serial, bayou.Lanes{}, batches))
		if len(serial.asked) != readerMethods.NumMethod() {
			t.Fatalf("only these methods were called: %v", serial.asked)
		}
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
