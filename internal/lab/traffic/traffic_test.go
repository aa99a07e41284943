package traffic_test

import (
	"encoding/json"
	"hash/crc32"
	"reflect"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/model"
	"emberline/internal/lab/traffic"
)

func stream(seed uint64) []client.Write {
	world := traffic.NewWorld(traffic.Config{Seed: seed, Camps: 2})
	writes := append(world.Fleet(), world.History(100, 0)...)
	c := world.NewClient(traffic.Office)
	for range 1000 {
		writes = append(writes, c.Next())
	}
	return writes
}

func TestSeedDecidesEverything(t *testing.T) {
	if !reflect.DeepEqual(stream(1), stream(1)) {
		t.Error("one seed gave two streams")
	}
	if reflect.DeepEqual(stream(1), stream(2)) {
		t.Error("two seeds gave one stream")
	}
}

// Figures of two commits compare only while a seed gives both the same requests.
func TestTheUsualTrafficNeverChanges(t *testing.T) {
	world := traffic.NewWorld(traffic.Config{Seed: 1, Camps: 3})
	writes := append(world.Fleet(), world.History(5000, 100)...)
	for _, c := range []*traffic.Client{world.NewClient(traffic.Office), world.NewClient(2), world.Rehearsal(1)} {
		for range 5000 {
			writes = append(writes, c.Next())
			c.NextRead()
		}
	}
	encoded, err := json.Marshal(writes)
	if sum := crc32.ChecksumIEEE(encoded); err != nil || sum != 0xd0e96845 {
		t.Errorf("the traffic's checksum is %#x (%v)", sum, err)
	}
}

// TestMix runs a fiftieth of the benchmarks' data in a fiftieth of the season,
// which leaves the calendars as full.
func TestMix(t *testing.T) {
	for _, camps := range []int{3, 35} {
		world := traffic.NewWorld(traffic.Config{Seed: 7, Camps: camps, Days: 3})
		rules := model.New()
		for _, w := range append(world.Fleet(), world.History(40_000, 0)...) {
			if r := rules.Decide(&w); r.Outcome == client.Rejected {
				t.Fatalf("%d camps: %s of the history is rejected", camps, w.ID)
			}
		}
		clients := []*traffic.Client{world.NewClient(traffic.Office)}
		for camp := range camps {
			clients = append(clients, world.NewClient(camp))
		}
		var tally traffic.Tally
		for i := range 24_000 {
			w := clients[i%len(clients)].Next()
			tally.Add(&w, rules.Decide(&w))
		}

		mix := world.Mix(&tally)
		t.Logf("%d camps: %+v", camps, mix)
		for _, share := range []struct {
			name           string
			got, low, high float64
		}{
			{"book", mix.Book, 53, 57},
			{"amend", mix.Amend, 19, 21},
			{"cancel", mix.Cancel, 19, 21},
			{"move", mix.Move, 4, 6},
			{"uuid", mix.UUID, 4, 6},
			{"several needs", mix.SeveralNeeds, 4, 6},
			{"note", mix.Note, 23, 27},
			{"hottest", mix.Hottest, 10, 100},
			{"fallback", mix.Fallback, 25, 100},
			{"rejected", mix.Rejected, 0, 25},
		} {
			if share.got < share.low || share.got > share.high {
				t.Errorf("%d camps: %s is %v%%, want %v to %v", camps, share.name, share.got, share.low, share.high)
			}
		}
	}
}

func TestOtherMixes(t *testing.T) {
	for name, holds := range map[string]func(mix traffic.Mix, days int) bool{
		"bad-day": func(m traffic.Mix, days int) bool { return m.Cancel < 3 && m.Rejected < 10 && m.UUID > 30 && days == 2 },
		"one-day": func(m traffic.Mix, days int) bool { return m.Rejected > 10 && days == 1 },
		"churn":   func(m traffic.Mix, days int) bool { return m.Book < 30 && days == 150 },
	} {
		habits, err := traffic.HabitsNamed(name)
		if err != nil {
			t.Fatal(err)
		}
		world, rules := traffic.NewWorld(traffic.Config{Seed: 7, Camps: 3, Habits: habits}), model.New()
		for _, w := range world.Fleet() {
			rules.Decide(&w)
		}
		var tally traffic.Tally
		c, days := world.NewClient(0), map[int]bool{}
		for c.Elapsed = range 24_000 {
			w := c.Next()
			if tally.Add(&w, rules.Decide(&w)); w.Book != nil {
				days[w.Book.Needs[0].Start.YearDay()] = true
			}
		}
		mix := world.Mix(&tally)
		if t.Logf("%s is for %d days: %+v", name, len(days), mix); !holds(mix, len(days)) {
			t.Errorf("%s is not what its name says", name)
		}
	}
	if _, err := traffic.HabitsNamed("calm"); err == nil || !strings.Contains(err.Error(), "bad-day") {
		t.Errorf("an unknown mix gave %v", err)
	}
}

func TestCancelledHistoryLeavesTheLiveBookings(t *testing.T) {
	const live, cancelled = 1001, 3000
	world, rules := traffic.NewWorld(traffic.Config{Seed: 1, Camps: 2, Days: 3}), model.New()
	fleet, history := world.Fleet(), world.History(live, cancelled)
	for _, w := range append(fleet, history...) {
		if r := rules.Decide(&w); r.Outcome == client.Rejected {
			t.Fatalf("%s is rejected", w.ID)
		}
	}
	held := 0
	for _, w := range fleet {
		held += len(rules.Calendar(w.PutResource.ID))
	}
	if held != live || len(history) != live+2*cancelled {
		t.Errorf("%d writes leave %d reservations", len(history), held)
	}
}

func TestVariants(t *testing.T) {
	const history, writes = 40_000, 5000
	world := traffic.NewWorld(traffic.Config{Seed: 7, Camps: 3, Notes: true, UUIDs: true, FullWith: history})
	var booked time.Duration
	for _, w := range world.History(history, 0) {
		booked += w.Book.Needs[0].End.Sub(w.Book.Needs[0].Start)
	}
	full := booked.Hours() / world.Season().Hours() / float64(len(world.Fleet()))
	notes, c := 0, world.NewClient(0)
	for range writes {
		w := c.Next()
		if w.Note != "" || w.Book != nil && w.Book.Note != "" {
			notes++
		}
		if strings.Contains(w.ID, ":") {
			t.Fatalf("%s is no UUID", w.ID)
		}
	}
	if t.Logf("%.2f of the season is booked", full); full < 0.8 || notes < writes*3/4 {
		t.Errorf("%d of %d writes have a note", notes, writes)
	}
}
