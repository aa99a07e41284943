package traffic

import (
	"slices"
	"strings"

	"emberline/client"
)

// A Tally counts what kinds of writes were committed and how they ended.
type Tally struct {
	writes, books, amends, cancels, moves, uuids int
	several, notes, fallbacks, rejected          int
	wanted                                       map[string]int
}

// Add counts a write with its committed result.
func (t *Tally) Add(w *client.Write, r client.Result) {
	t.writes++
	t.uuids += count(!strings.Contains(w.ID, ":"))
	t.amends += count(w.Amend != nil)
	t.cancels += count(w.Cancel != nil)
	t.moves += count(w.PutResource != nil)
	if w.Book == nil {
		return
	}
	t.books++
	t.several += count(len(w.Book.Needs) > 1)
	t.notes += count(w.Book.Note != "")
	t.rejected += count(r.Outcome == client.Rejected)
	t.fallbacks += count(slices.ContainsFunc(r.Slots, func(s client.Slot) bool { return s.Choice > 0 }))
	if t.wanted == nil {
		t.wanted = map[string]int{}
	}
	t.wanted[w.Book.Needs[0].Resource]++
}

// A Mix gives a Tally in per cent.
type Mix struct {
	// Of all writes.
	Book   float64 `json:"book_pct"`
	Amend  float64 `json:"amend_pct"`
	Cancel float64 `json:"cancel_pct"`
	Move   float64 `json:"move_pct"`
	UUID   float64 `json:"uuid_pct"`

	// Of the bookings.
	SeveralNeeds float64 `json:"several_needs_pct"`
	Note         float64 `json:"note_pct"`
	Hottest      float64 `json:"hottest_pct"` // want one of the hottest 1% of resources
	Fallback     float64 `json:"fallback_pct"`
	Rejected     float64 `json:"rejected_pct"`
}

// Mix sums up a tally of the world's traffic.
func (w *World) Mix(t *Tally) Mix {
	wanted := make([]int, len(w.resources))
	for i, r := range w.resources {
		wanted[i] = t.wanted[r.id]
	}
	slices.Sort(wanted)
	hottest := 0
	for _, n := range wanted[len(wanted)-len(wanted)/100:] {
		hottest += n
	}
	return Mix{
		Book:         percent(t.books, t.writes),
		Amend:        percent(t.amends, t.writes),
		Cancel:       percent(t.cancels, t.writes),
		Move:         percent(t.moves, t.writes),
		UUID:         percent(t.uuids, t.writes),
		SeveralNeeds: percent(t.several, t.books),
		Note:         percent(t.notes, t.books),
		Hottest:      percent(hottest, t.books),
		Fallback:     percent(t.fallbacks, t.books),
		Rejected:     percent(t.rejected, t.books),
	}
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// percent keeps one decimal.
func percent(part, whole int) float64 { return float64(1000*part/max(whole, 1)) / 10 }
