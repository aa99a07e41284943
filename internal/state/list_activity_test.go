package state

import (
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
)

func TestActivityLooksOnlyAtTheServiceWindowsThatHaveChanged(t *testing.T) {
	s, ana := New(), []string{"ana"}
	commit(t, s, put("T"))
	commit(t, s, book(slotOf("T", 0)))
	outage := func(start schema.Minute) {
		commit(t, s, schema.Effect{Kind: schema.OpenWindow, Slots: []schema.Slot{slotOf("T", start)}})
	}
	for n := range schema.Minute(1000) {
		outage(100 + 60*n)
	}
	last := s.Activity(ana, Activity{})
	var now Activity
	if allocations := testing.AllocsPerRun(1, func() { now = s.Activity(ana, last) }); allocations > 10 || now.Outages[0] {
		t.Errorf("with nothing new it makes %v allocations, and finds outages %v", allocations, now.Outages)
	}
	outage(90_000)
	last = s.Activity(ana, last)
	expect.Equal(t, "an outage beside the booking concerns it", last.Outages[0], false)
	outage(30)
	expect.Equal(t, "an outage during the booking concerns it", s.Activity(ana, last).Outages[0], true)
}
