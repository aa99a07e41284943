//go:build unix

package checkpoint

import (
	"flag"
	"fmt"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"syscall"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/wire"
)

var measure = flag.Bool("measure", false, "run the measurement, which takes minutes and about 6 GB")

// movedOn is what the sender commits during an interruption of ten seconds.
const movedOn = 30_000

func TestMeasure(t *testing.T) {
	if !*measure {
		t.Skip("needs -measure")
	}
	p := newPrimary(2_000_000, 150)
	left := p.now()
	var returns []moment
	for _, missed := range []int{1000, 100_000, 1_000_000} {
		p.write(len(left.entries) + missed - len(p.entries))
		returns = append(returns, p.now())
	}
	last := p.now()
	p.write(movedOn)
	later := p.now()

	t.Run("ranges", func(t *testing.T) {
		for _, to := range returns {
			p.measureRanges(t, len(left.entries), to)
		}
		p.measureRanges(t, 0, last)
	})
	for _, layout := range layouts {
		for _, rows := range []int{16, 256, 4096} {
			t.Run(fmt.Sprint(layout, "-", rows), func(t *testing.T) {
				held, _ := left.cut(layout, rows)
				var sender Store
				var m *Manifest
				for _, to := range returns {
					cut := cpu(func() { sender, m = to.cut(layout, rows) })
					t.Logf("missed %d: cut %v, %s", len(to.entries)-len(left.entries), cut, fetch(t, maps.Clone(held), sender, m, to))
				}
				t.Logf("empty: %s", fetch(t, Store{}, sender, m, last))
				t.Log(footprint(sender, m))

				newer, m2 := later.cut(layout, rows)
				direct := size(newer.Pack(held.Missing(m2)))
				missing := held.Missing(m)
				var half []Hash // every other chunk, so that no table is favoured
				for i := 0; i < len(missing); i += 2 {
					half, held[missing[i]] = append(half, missing[i]), sender[missing[i]]
				}
				wasted := size(sender.Pack(slices.DeleteFunc(half, func(h Hash) bool { return newer[h] != "" })))
				t.Logf("resumed halfway: %d B fetched in vain, of %d B; or the sender pins %d B", wasted, direct, size(sender.Pack(newer.Missing(m))))
			})
		}
	}
}

func fetch(t *testing.T, receiver, sender Store, m *Manifest, want moment) string {
	missing := receiver.Missing(m)
	var parcels [][]byte
	send := cpu(func() { parcels = sender.Pack(missing) })
	take := cpu(func() {
		for _, parcel := range parcels {
			must(0, receiver.Take(parcel))
		}
	})
	var state *booking.State
	var results []Result
	var err error
	install := cpu(func() { state, results, err = Install(receiver, m) })
	want.expect(t, must(state, err), results, 997)
	return fmt.Sprintf("%d of %d chunks, %d B + manifest %d B; send %v, take %v, install %v",
		len(missing), len(sender), size(parcels), m.Size(), send, take, install)
}

func footprint(store Store, m *Manifest) string {
	rows := 0
	for _, chunk := range store {
		rows += len(chunk)
	}
	before := heap()
	state, _, err := Install(store, m)
	defer runtime.KeepAlive(must(state, err))
	defer runtime.KeepAlive(store)
	return fmt.Sprintf("memory: %d MB of rows, and a second state of %d MB", rows>>20, (heap()-before)>>20)
}

func (p *primary) measureRanges(t *testing.T, from int, to moment) {
	receiver := newLog()
	commit := func(b bayou.Block) {
		_, _, err := receiver.Commit(b)
		must(0, err)
	}
	for _, b := range p.ranges(0, from) {
		commit(b)
	}
	blocks := p.ranges(from, len(to.entries))
	var packed [][]byte
	send := cpu(func() {
		for _, b := range blocks {
			packed = append(packed, wire.PackBlock(b))
		}
	})
	take := cpu(func() {
		for _, b := range packed {
			commit(must(wire.UnpackBlock(b)))
		}
	})
	if receiver.Head() != to.manifest.Point {
		t.Fatalf("reached %v, want %v", receiver.Head(), to.manifest.Point)
	}
	t.Logf("missed %d: %d B, or %d B in tight rows; send %v, take and apply %v",
		len(to.entries)-from, size(packed), tightSize(blocks, to.state), send, take)

	far, columns := wire.Encoder{Far: true}, 0
	for _, b := range blocks {
		columns += len(far.Encode(wire.Commits{Block: b}))
	}
	t.Logf("missed %d: %d B in columns", len(to.entries)-from, columns)
}

// tightSize gives ranges the savings of ByCommit that lose nothing: a stream is numbered,
// Seq follows from the vector, and a target is the distance back to its commit.
func tightSize(blocks []bayou.Block, state *booking.State) (size int) {
	var r booking.Request
	for _, b := range blocks {
		w := tableWriter{chunk: b.Digest[:]}
		var streams []bayou.Stream
		for i, e := range b.Entries {
			if !slices.Contains(streams, e.Stream) {
				streams = append(streams, e.Stream)
				w.number(uint64(e.Stream))
			}
			w.number(uint64(slices.Index(streams, e.Stream)))
			w.text(e.ID)
			w.text(e.Verdict)
			must(0, r.Decode(e.Body))
			commit := uint64(b.First) + uint64(i)
			if target, ok := state.Lookup(r.Booking); ok && target.Commit < commit {
				r.Booking = ""
				w.text(r.Encode())
				w.number(commit - target.Commit)
			} else {
				w.text(e.Body)
			}
		}
		size += len(compressor.EncodeAll(w.chunk, nil))
	}
	return size
}

func (p *primary) ranges(from, to int) (blocks []bayou.Block) {
	for from < to {
		first := bayou.CSN(from + 1)
		end := min(first.RangeEnd(), bayou.CSN(to))
		blocks = append(blocks, bayou.Block{First: first, Entries: p.entries[from:end], Digest: p.digests[end]})
		from = int(end)
	}
	return blocks
}

func size(parcels [][]byte) (n int) {
	for _, p := range parcels {
		n += len(p)
	}
	return n
}

// cpu leaves the collector out, since most of the heap is the measurement's own.
func cpu(f func()) time.Duration {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	used := func() time.Duration {
		var u syscall.Rusage
		must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	before := used()
	f()
	return (used() - before).Round(100 * time.Microsecond)
}

func heap() int64 {
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}
