package bayou_test

import (
	"runtime"
	"slices"
	"syscall"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
)

func threadSeconds() float64 {
	var r syscall.Rusage
	_ = syscall.Getrusage(1, &r)
	return float64(r.Utime.Nano()) / 1e9
}

func decideOn(rules *booking.Rules, o *state.Overlay, w *bayou.Write) (result string) {
	if _, taken := o.Lookup(w.ID); taken {
		result = rules.Repeat(o, w, true, nil)
	} else {
		result, _ = rules.Decide(o, w)
	}
	return o.ApplyOrReject(uint64(w.Stream), w.Seq, w.ID, result)
}

func differing(a, b []string) (n float64) {
	var x, y state.Result
	for i := range a {
		if _, _ = x.Decode(a[i]), y.Decode(b[i]); x.Outcome != y.Outcome || !state.SameSlots(x.Slots(), y.Slots()) {
			n++
		}
	}
	return n
}

// BenchmarkDesigns moves a long tail over a million commits, in three ways.
func BenchmarkDesigns(b *testing.B) {
	runtime.LockOSThread()
	s, rules := theSeason(), new(booking.Rules)
	primary, camp := s.replica(2, stopped), s.replica(3, stopped)
	for own, i := s.crews(9, 64), 0; i < longTail; i++ {
		own(camp, 0)
	}
	writes := camp.AcceptedAfter(0)
	build := func(name string, on *state.Tables, step func(o *state.Overlay, i int, w *bayou.Write) string) []string {
		results, o, began := make([]string, len(writes)), on.Overlay(), threadSeconds()
		for i, w := range writes {
			results[i] = step(o, i, w)
			o.Freeze(i + 1)
		}
		b.ReportMetric(threadSeconds()-began, name+"-s")
		return results
	}
	decide := func(o *state.Overlay, _ int, w *bayou.Write) string { return decideOn(rules, o, w) }
	blind := build("blind", camp.Tables(), decide)
	missed := elsewhere(s, primary, 9)(1_000_000)
	exact := build("exact", primary.Tables(), decide)

	// A laptop adopts its hub's results.
	sent := 0
	build("adopt", primary.Tables(), func(o *state.Overlay, i int, w *bayou.Write) string {
		if exact[i] != blind[i] {
			sent += len(exact[i])
		}
		return o.ApplyOrReject(uint64(w.Stream), w.Seq, w.ID, exact[i])
	})

	// Only a write that no longer fits is decided again, and the later ones about its booking.
	again, redone, deciding := map[string]bool{}, 0, 0.0
	var res state.Result
	clash := build("clash", primary.Tables(), func(o *state.Overlay, i int, w *bayou.Write) string {
		if _ = res.Decode(blind[i]); !again[res.Booking()] && o.ApplyOrReject(uint64(w.Stream), w.Seq, w.ID, blind[i]) == blind[i] {
			return blind[i]
		}
		defer func(began float64) { deciding += threadSeconds() - began }(threadSeconds())
		if again[w.ID], redone = true, redone+1; res.Booking() != "" {
			again[res.Booking()] = true
		}
		o.Undo(i)
		return decideOn(rules, o, w)
	})

	// The floor of finding the clashes as the commits come: each slot, decoded already, probes a sorted list.
	var lists [][]state.Window
	numbers := map[string]int{}
	number := func(resource string) int {
		if _, ok := numbers[resource]; !ok {
			numbers[resource], lists = len(lists), append(lists, nil)
		}
		return numbers[resource]
	}
	for _, result := range blind {
		_ = res.Decode(result)
		for _, slot := range res.Slots() {
			n := number(slot.Resource)
			lists[n] = append(lists[n], slot.Window)
		}
	}
	byStart := func(a, b state.Window) int { return int(a.Start) - int(b.Start) }
	for _, list := range lists {
		slices.SortFunc(list, byStart)
	}
	type probe struct {
		resource int
		state.Window
	}
	var probes []probe
	for _, block := range missed {
		for _, e := range block.Entries {
			_ = res.Decode(e.Result)
			for _, slot := range res.Slots() {
				probes = append(probes, probe{number(slot.Resource), slot.Window})
			}
		}
	}
	began, hits := threadSeconds(), 0
	for _, p := range probes {
		list := lists[p.resource]
		if at, _ := slices.BinarySearchFunc(list, p.Window, byStart); slices.ContainsFunc(list[max(at-1, 0):min(at+1, len(list))], p.Overlaps) {
			hits++
		}
	}
	b.ReportMetric(threadSeconds()-began, "probe-s")

	if _, err := primary.Receive(bayou.NewPeer(), writes); err != nil {
		b.Fatal(err)
	}
	var final []string
	for _, block := range commitAll(primary, bayou.NewDraft(primary, new(booking.Rules), nil)) {
		for _, e := range block.Entries {
			final = append(final, e.Result)
		}
	}
	for name, value := range map[string]float64{
		"sent-MB": float64(sent) / 1e6, "redone": float64(redone), "deciding-s": deciding, "hits": float64(hits),
		"blind-wrong": differing(blind, final), "exact-wrong": differing(exact, final), "clash-wrong": differing(clash, final),
	} {
		b.ReportMetric(value, name)
	}
}
