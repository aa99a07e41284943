package sim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/lab/model"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// vary makes most writes of a workday bear on one request, and gives some amends a plan that settles for less.
func (d *workday) vary(id string, r booking.Request) (string, booking.Request) {
	incident := [...]string{"F", "F", "G", ""}[d.IntN(4)]
	switch {
	case r.Op == booking.Amend && d.IntN(4) == 0:
		r.Sets, r.Incident = r.Sets|booking.IncidentPart, incident
	case r.Op == booking.Amend && len(r.Needs) > 0 && d.IntN(3) == 0:
		less := r
		less.Needs = slices.Clone(r.Needs[:1])
		less.Needs[0].End -= 30
		steps := []booking.Step{{ID: id, Request: r}, {ID: d.id(r.By), Alternative: 1, Request: less}}
		return d.id(r.By), booking.Request{Op: booking.Plan, By: r.By, Keep: r.Keep, Conditions: []string{"", ""}, Steps: steps}
	case r.Op != booking.Book && d.IntN(4) == 0:
		r = booking.Request{Op: booking.Book, Needs: d.needs(), Keep: true, By: r.By}
		d.bookings, d.lastEdit[id] = append(d.bookings, id), id
	}
	if r.Op != booking.Book {
		return id, r
	}
	r.Incident, r.Number = incident, [...]string{"", "E-1", d.bookings[max(0, len(d.bookings)-2-d.IntN(2))]}[d.IntN(3)]
	if r.By.Rights == schema.Dispatcher && d.IntN(2) == 0 {
		r.For, r.Divert = "e41", nil
	} else if r.By.Rights == schema.Dispatcher && len(d.bookings) > 1 {
		victim := d.bookings[max(0, len(d.bookings)-2-d.IntN(2))]
		if row, _ := d.sites[d.IntN(len(d.sites))].view.Row(victim); len(row.Slots) > 0 {
			r.Number, r.Divert, r.Needs[0].Resource = "", []string{victim}, row.Slots[0].Resource
		}
	}
	return id, r
}

func (d *workday) checkUnfilled() error {
	want := d.model.Unfilled(schema.Minute(noTimeHasPassed).Time())
	return otherRequest(unfilledOf(d.tables, state.UnfilledFilter{}, 3), want, func(...string) string { return "" })
}

func TestTheModelAgreesOnRequestsWhoseWritesChangePlaces(t *testing.T) {
	t.Parallel()
	t.Run("under one CLIENT", func(t *testing.T) {
		playRequests(t, 0, client.Filled, client.BreachDiverted, client.NotChosen, "no_rights")
	})
	t.Run("under several", func(t *testing.T) { playRequests(t, 1, client.Filled, client.BreachDiverted, "no_rights") })
}

func playRequests(t *testing.T, epoch uint64, reached ...client.Cause) {
	listed := map[client.Cause]int{}
	for seed := range long.Count(300, 3000, 30000) {
		d := &workday{Rand: rand.New(rand.NewPCG(uint64(seed), 1)), now: 1000, tables: state.New(), model: model.New(), lastEdit: map[string]string{}, requests: true, epoch: epoch}
		if err := d.run(); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, strings.Join(d.story, ""))
		}
		for _, u := range d.model.Unfilled(schema.Minute(noTimeHasPassed).Time()) {
			listed[u.Cause]++
		}
	}
	for _, cause := range reached {
		if listed[cause] == 0 {
			t.Errorf("no request was listed as %s", cause)
		}
	}
}
