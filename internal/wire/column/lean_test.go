package column_test

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/traffic"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// BenchmarkLeanReturn measures what would have to cross first if notes and labels followed later, or a net delta went ahead of the log.
func BenchmarkLeanReturn(b *testing.B) {
	for name, workload := range map[string]func() *workload{
		"season":  func() *workload { return season(200_000) },
		"notes":   func() *workload { return seasonOf(traffic.Config{Notes: true}, 200_000) },
		"uuids":   func() *workload { return seasonOf(traffic.Config{UUIDs: true}, 200_000) },
		"bad day": func() *workload { return badDay(200_000) },
	} {
		b.Run(name, func(b *testing.B) {
			w := workload()
			backlog := w.offered(w.writes(w.away, 200_000, 1))
			measureLean(b, backlog, w.inTouch(w.writes(w.others, 1_000_000, w.run)))
		})
	}
}

func measureLean(b *testing.B, backlog []*bayou.Write, missed []bayou.Entry) {
	report := func(name string, each int, messages []wire.Message) {
		e, size := wire.Encoder{Far: true}, 0
		for _, m := range messages {
			size += len(e.Encode(m))
		}
		b.ReportMetric(float64(size)/float64(each), name)
	}
	for level, name := range []string{"whole", "less-notes", "less-labels"} {
		report("up-"+name, len(backlog), asWrites(leanWrites(backlog, level), 2048))
		report("down-"+name, len(missed), asCommits(leanEntries(missed, level), bayou.BlockEntriesMax))
	}
	delta, slotBytes := netDelta(missed)
	report("delta-whole", len(missed), asCommits(delta, bayou.BlockEntriesMax))
	report("delta-less-labels", len(missed), asCommits(leanEntries(delta, 2), bayou.BlockEntriesMax))
	b.ReportMetric(slotBytes/float64(len(missed)), "taken-slots")
}

func leanWrites(ws []*bayou.Write, level int) (lean []*bayou.Write) {
	var r booking.Request
	for _, w := range ws {
		if r.Decode(w.Body) == nil && level > 0 {
			if r.Note, r.WriteNote = "", ""; level > 1 {
				r.Crew, r.Incident = "", ""
			}
			w = &bayou.Write{Name: w.Name, Stamp: w.Stamp, ID: w.ID, Body: r.Encode()}
		}
		lean = append(lean, w)
	}
	return lean
}

func leanEntries(entries []bayou.Entry, level int) []bayou.Entry {
	var r state.Result
	entries = slices.Clone(entries)
	for i := range entries {
		if r.Decode(entries[i].Result) != nil || level == 0 {
			continue
		}
		for j := range r.Effects {
			if e := &r.Effects[j]; e.Kind == state.PutBooking {
				if e.Note = ""; level > 1 {
					e.Crew, e.Incident = "", ""
				}
			}
		}
		entries[i].Result = r.Encode()
	}
	return entries
}

// netDelta returns the last row of each booking that has changed, in the place of its first, and the last put of each resource.
// It leaves out what was made and has ended again. It also returns the entropy of the calendars' new slots, as gaps and lengths.
func netDelta(entries []bayou.Entry) (delta []bayou.Entry, slotBytes float64) {
	type change struct {
		first  int
		effect state.Effect
	}
	changes := map[string]*change{}
	for i, entry := range entries {
		var r state.Result
		_ = r.Decode(entry.Result)
		for _, e := range r.Effects {
			if id := cmp.Or(e.Resource.ID, e.Booking, entry.ID); e.Kind == state.PutResource || e.Kind == state.PutBooking && e.Changed {
				if changes[id] == nil {
					changes[id] = &change{first: i}
				}
				if e.Booking == entries[changes[id].first].ID {
					e.Booking = ""
				}
				changes[id].effect = e
			}
		}
	}
	seqs, calendars := bayou.Vector{}, map[string][]state.Window{}
	for _, c := range slices.SortedFunc(maps.Values(changes), func(a, b *change) int { return a.first - b.first }) {
		e, entry := c.effect, entries[c.first]
		if e.Kind == state.PutBooking && e.Booking == "" && len(e.Slots) == 0 {
			continue
		}
		for i, s := range e.Slots {
			calendars[s.Resource], e.Slots[i].Choice = append(calendars[s.Resource], s.Window), 0
		}
		seqs[entry.Stream]++
		entry.Seq, entry.Result = seqs[entry.Stream], (&state.Result{Effects: []state.Effect{e}}).Encode()
		delta = append(delta, entry)
	}
	gaps, lengths, slots := map[state.Minute]float64{}, map[state.Minute]float64{}, 0.0
	for _, windows := range calendars {
		slices.SortFunc(windows, func(a, b state.Window) int { return cmp.Compare(a.Start, b.Start) })
		end := windows[0].Start
		for _, w := range windows {
			gaps[w.Start-end]++
			lengths[w.End-w.Start]++
			end, slots = w.End, slots+1
		}
	}
	for _, n := range slices.AppendSeq(slices.Collect(maps.Values(gaps)), maps.Values(lengths)) {
		slotBytes += n * math.Log2(slots/n) / 8
	}
	return delta, slotBytes
}
