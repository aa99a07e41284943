package column_test

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
)

// BenchmarkWaitingForTheBacklog decides fresh books at ten points of a returning backlog, and again at its end.
func BenchmarkWaitingForTheBacklog(b *testing.B) {
	w := season(200_000)
	backlog, view := w.offered(w.writes(w.away, 200_000, 1)), w.tables.Overlay()
	for _, write := range backlog {
		result, _ := w.rules.Decide(view, write)
		view.Apply(uint64(write.Stream), write.Seq, write.ID, result)
	}
	var urgent []*bayou.Write
	for _, write := range w.writes(w.away, 20_000, 1) {
		if booking.OpOf(write.Body) == booking.Book {
			shown, _ := w.offer(view, write, booking.CutOff)
			urgent = append(urgent, shown)
		}
	}
	w.inTouch(w.writes(w.others, 1_000_000, w.run))
	rank := func(write *bayou.Write) (rank int, slots []state.Slot) { // lower is better
		var r state.Result
		var q booking.Request
		result, _ := w.rules.Decide(w.tables, write)
		if r.Decode(result) != nil || q.Decode(write.Body) != nil || r.Outcome != state.Booked {
			return 1000, nil
		} else if state.SameSlots(q.Shown.Slots, r.Slots()) {
			return 0, r.Slots()
		}
		for _, s := range r.Slots() {
			rank += s.Choice
		}
		return rank, r.Slots()
	}
	early, got := make([]int, len(urgent)), make([][]state.Slot, len(urgent))
	for tenth := range 10 {
		for i := tenth; i < len(urgent); i += 10 {
			early[i], got[i] = rank(urgent[i])
		}
		w.entries(backlog[tenth*20_000:][:20_000])
	}
	counts := map[string]float64{}
	for i, write := range urgent {
		switch late, slots := rank(write); {
		case early[i] == 0:
			counts["at-once-%"]++
		case late < early[i]:
			counts["better-%"]++
		case late > early[i]:
			counts["worse-%"]++
		case !state.SameSlots(slots, got[i]):
			counts["another-unit-%"]++
		default:
			counts["same-%"]++
		}
	}
	for name, n := range counts {
		b.ReportMetric(100*n/float64(len(urgent)), name)
	}
}
