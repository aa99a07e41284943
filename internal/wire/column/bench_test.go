package column_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/lab/traffic"
	"emberline/internal/long"
	"emberline/internal/wire"
)

// BenchmarkReturn measures what a camp's return puts on its link, as rows and as columns.
func BenchmarkReturn(b *testing.B) {
	b.Run("season", func(b *testing.B) { benchmarkReturn(b, season(2_000_000)) })
	b.Run("agency", func(b *testing.B) { benchmarkReturn(b, agency(b)) })
}

func benchmarkReturn(b *testing.B, w *workload) {
	backlog := w.offered(w.writes(w.away, 200_000, 1))
	missed := w.inTouch(w.writes(w.others, 1_000_000, w.run))
	returned := w.entries(backlog)
	live := w.inTouch(w.writes(w.others, 100_000, 1))
	for _, size := range []int{1, 512, 2048, 4096} {
		measure(b, fmt.Sprint("backlog/", size), len(backlog), asWrites(backlog, size))
	}
	measure(b, "missed", len(missed), asCommits(missed, bayou.BlockEntriesMax))
	measure(b, "returned", len(returned), asCommits(returned, bayou.BlockEntriesMax))
	for _, size := range []int{32, 128, 512} {
		measure(b, fmt.Sprint("live/", size), len(live), asCommits(live, size))
	}
}

func asWrites(ws []*bayou.Write, size int) (messages []wire.Message) {
	for batch := range slices.Chunk(ws, size) {
		messages = append(messages, wire.Writes(batch))
	}
	return messages
}

// asCommits makes blocks of a given number of entries, or of as many as fit.
func asCommits(entries []bayou.Entry, most int) (messages []wire.Message) {
	for first := 0; first < len(entries); {
		var size bayou.Size
		for _, e := range entries[first:min(first+most, len(entries))] {
			if !size.Plus(e).FitsBlock() {
				break
			}
			size = size.Plus(e)
		}
		messages = append(messages, wire.Commits{Block: bayou.Block{First: bayou.CSN(1 + first), Entries: entries[first:][:size.Entries]}})
		first += size.Entries
	}
	return messages
}

func measure(b *testing.B, name string, entries int, messages []wire.Message) {
	for _, encoding := range []string{"rows", "columns"} {
		b.Run(name+"/"+encoding, func(b *testing.B) {
			var bytes int
			var encodeTime, decodeTime time.Duration
			for b.Loop() {
				e, d := &wire.Encoder{Far: encoding == "columns"}, wire.NewDecoder()
				for _, m := range messages {
					start := time.Now()
					frame := e.Encode(m)
					sent := time.Now()
					if _, err := d.Decode(frame); err != nil {
						b.Fatal(err)
					}
					bytes, encodeTime, decodeTime = bytes+len(frame), encodeTime+sent.Sub(start), decodeTime+time.Since(sent)
				}
			}
			total := float64(b.N * entries)
			b.ReportMetric(float64(bytes)/total, "B/entry")
			b.ReportMetric(float64(encodeTime)/total, "encode-ns/entry")
			b.ReportMetric(float64(decodeTime)/total, "decode-ns/entry")
		})
	}
}

// A return takes as long as its bytes. A bad day's commits take more than in release 0.3.1, since a rejected book keeps the crew's place and condition.
// Raise a figure here only for a field that is worth the time.
func TestBytesOfAReturnDoNotRise(t *testing.T) {
	long.Only(t)
	for name, c := range map[string]struct {
		workload                           func() *workload
		backlog, missed, returned, replies float64
	}{
		"season":  {func() *workload { return season(20_000) }, 10.15, 6.85, 7.55, 0.46},
		"notes":   {func() *workload { return seasonOf(traffic.Config{Notes: true}, 20_000) }, 15.8, 9.35, 10.15, 0.43},
		"uuids":   {func() *workload { return seasonOf(traffic.Config{UUIDs: true}, 20_000) }, 25.8, 22.65, 23.35, 0.6},
		"bad day": {func() *workload { return badDay(20_000) }, 29.05, 19.9, 25.0, 1.92},
		"agency":  {func() *workload { return agency(t) }, 25.95, 28.8, 26.25, 1.75},
	} {
		expect := func(what string, most float64, l *link, entries int, messages []wire.Message) {
			if got := float64(l.carry(t, messages...)) / float64(entries); got > most {
				t.Errorf("%s: each of the %s takes %.2f bytes, and took %.2f at most", name, what, got, most)
			}
		}
		w := c.workload()
		backlog := w.offered(w.writes(w.away, 20_000, 1))
		missed := w.inTouch(w.writes(w.others, 40_000, w.run))
		returned := asCommits(w.entries(backlog), bayou.BlockEntriesMax)
		up, down := connection()
		expect("waiting writes", c.backlog, up, len(backlog), asWrites(backlog, 2048))
		expect("missed commits", c.missed, new(link), len(missed), asCommits(missed, bayou.BlockEntriesMax))
		expect("backlog's commits at another camp", c.returned, new(link), len(backlog), returned)
		expect("backlog's commits at its own camp", c.replies, down, len(backlog), returned)
	}
}
