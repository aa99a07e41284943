package bayou_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state/register"
)

// A dozen units are booked up to their duty limits, while each round also moves them and changes their attributes, the limits and the incident.
func TestLanesGiveTheSerialResultsUnderLimitsIncidentsAndAttributes(t *testing.T) {
	overLimit := 0
	for seed := range uint64(long.Count(10, 100, 2000)) {
		writes := drawAgencyWrites(rand.New(rand.NewPCG(seed, 0)), 600)
		batches, lanes := slices.Collect(slices.Chunk(writes, 12<<(seed%5))), onGoroutines(3)
		lanes.Check = seed%2 == 0
		log := decideAll(t, memoryPast{}, new(counted), bayou.Lanes{}, batches)
		sameLog(t, decideAll(t, memoryPast{}, new(counted), lanes, batches), log)
		for _, e := range log {
			var res schema.Result
			if stopAt(t, res.Decode(e.Result)); res.Cause == schema.CauseMalformed {
				t.Fatalf("seed %d: %s is malformed", seed, e.ID)
			} else if res.Cause == schema.CauseOverLimit {
				overLimit++
			}
		}
	}
	if overLimit < 100 {
		t.Errorf("only %d writes have met a limit", overLimit)
	}
}

func drawAgencyWrites(rng *rand.Rand, n int) (writes []*bayou.Write) {
	const units = 12
	place := func() geo.Point { return geo.PointAt(44+float64(rng.IntN(6))/10, -121) }
	unit := func(i int) schema.Resource { return schema.Resource{ID: fmt.Sprint("T-", i), At: place()} }
	put := func(i int) booking.Request {
		r := booking.Request{Op: booking.Put, Resource: unit(i), Describes: rng.IntN(3) > 0}
		r.Resource.Kind, r.Resource.InService = []string{"tender", "tender", "tender", "dozer"}[rng.IntN(4)], rng.IntN(10) > 0
		if r.Resource.Tags = []string{"night"}[:rng.IntN(2)]; r.Describes {
			r.Resource.Attributes = schema.AttributesOf(map[string]string{"litres": fmt.Sprint(1000 * rng.IntN(4))})
		}
		return r
	}
	needs := func() (needs []booking.Need) {
		for range 1 + rng.IntN(5)/4 {
			start := firstHour + schema.Minute(60*rng.IntN(240))
			need := booking.Need{Resource: unit(rng.IntN(units)).ID, Window: schema.Window{Start: start, End: start + schema.Minute(60+60*rng.IntN(4))}}
			if rng.IntN(3) > 0 {
				need.Else = []booking.Fallback{{Kind: "tender", WithinM: 25_000, Where: []string{"", "attrs.litres >= 2000", `"night" in tags`}[rng.IntN(3)]}}
			}
			needs = append(needs, need)
		}
		return needs
	}
	booked := []string{"none"}
	for i := range n {
		id, recent := fmt.Sprint("w:", i+1), booked[len(booked)-1-rng.IntN(min(len(booked), 30))]
		var r booking.Request
		switch kind := rng.IntN(200); {
		case i < units:
			r = put(i)
		case i == units || kind == 0:
			r = booking.Request{Op: booking.PutLimit, Limit: &register.Limit{ID: "day", Kind: "tender", Most: schema.Minute(180 + 60*rng.IntN(3)), Per: 1440}}
		case kind == 1:
			r = booking.Request{Op: booking.PutLimit, Limit: &register.Limit{ID: "night", Tag: "night", Most: 240, Per: 2880}, Removes: rng.IntN(3) == 0}
		case kind < 4:
			r = booking.Request{Op: booking.PutIncident, Registration: &register.Incident{Name: "Ridge", At: place()}, Removes: rng.IntN(4) == 0}
		case kind < 14:
			r = put(rng.IntN(units))
		case kind < 30:
			r = booking.Request{Op: booking.Move, Resource: unit(rng.IntN(units))}
		case kind < 60:
			r = booking.Request{Op: booking.Cancel, Booking: recent}
		case kind < 90:
			r = booking.Request{Op: booking.Amend, Booking: recent, Needs: needs()}
		default:
			r = booking.Request{Op: booking.Book, Needs: needs(), Incident: []string{"", "Ridge"}[rng.IntN(2)]}
			if booked = append(booked, id); kind < 100 {
				r.Divert = []string{recent}
			}
		}
		r.By = schema.Author{Name: "chief", Rights: schema.Admin}
		writes = append(writes, &bayou.Write{Name: bayou.Name{Stream: 1, Seq: uint64(i + 1)}, ID: id, Body: r.Encode()})
	}
	return writes
}
