package drift

import (
	"testing"

	"emberline/internal/schema"
	"emberline/internal/state"
)

func TestCheckSeesWhatTheSumDoesNot(t *testing.T) {
	slots := []schema.Slot{{Resource: "A", Window: schema.Window{Start: 60, End: 120}}}
	edit := func() []schema.Effect {
		return []schema.Effect{
			{Kind: schema.PutBooking, Booking: "a:1", Changed: true, Status: schema.StatusActive, Slots: slots, Crew: "Engine 41"},
			{Kind: schema.Order, Parts: 1, Lines: []schema.Line{{ID: 7, Epoch: 2}}},
			{Kind: schema.PutNotice, Notice: schema.Notice{Booking: "a:1", Kind: schema.Lost, Asked: slots}},
			{Kind: schema.PutShortage, Shortage: schema.Shortage{Cause: schema.CauseHeld, Asked: slots}},
		}
	}
	encode := func(effects ...schema.Effect) string {
		return (&schema.Result{Outcome: schema.Applied, By: "ana", At: 1, Effects: effects}).Encode()
	}
	play := func(tables *state.Tables, last []schema.Effect) *state.Tables {
		for i, c := range [][2]string{
			{"put", encode(schema.Effect{Kind: schema.PutResource, Resource: schema.Resource{ID: "A", Kind: "tender", InService: true}})},
			{"a:1", encode(schema.Effect{Kind: schema.PutBooking, Changed: true, Status: schema.StatusActive, Slots: slots})},
			{"a:2", encode(last...)},
		} {
			if err := tables.Apply(uint64(i+1), 1, uint64(i+1), c[0], c[1]); err != nil {
				t.Fatal(err)
			}
		}
		return tables
	}
	want := play(Reference(), edit())
	if got := play(state.New(), edit()); got.ShortCuts() < 2 || want.ShortCuts() > 0 {
		t.Fatalf("%d and %d commits took the short cut", got.ShortCuts(), want.ShortCuts())
	} else if err := Check(got, want, "a:2", encode(edit()...)); err != nil {
		t.Error(err)
	}
	for what, alter := range map[string]func([]schema.Effect){
		"label":   func(e []schema.Effect) { e[0].Crew = "Engine 42" },
		"order":   func(e []schema.Effect) { e[1].Lines[0].Epoch++ },
		"notice":  func(e []schema.Effect) { e[2].Notice.Kind = schema.Moved },
		"request": func(e []schema.Effect) { e[3].Shortage.Cause = schema.CauseOnHold },
	} {
		other := edit()
		alter(other)
		if got := play(state.New(), other); got.Sum() != want.Sum() || Check(got, want, "a:2", encode(edit()...)) == nil {
			t.Errorf("another %s goes unseen, or alters the sum", what)
		}
	}
}
