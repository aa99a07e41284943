package store_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/long"
	"emberline/internal/state/spill"
	"emberline/internal/store"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

var recording = flag.String("recording", "", "a data folder whose log BenchmarkFollow follows, as from emberlab bench settle --record")

// recordedSegments yields the segments of the recording, each with the digest before it.
func recordedSegments(b *testing.B) func(func(bayou.Digest, bayou.Block) bool) {
	return func(yield func(bayou.Digest, bayou.Block) bool) {
		dir := b.TempDir()
		check(os.CopyFS(dir, os.DirFS(*recording)))
		var label struct{ Cluster, Replica string }
		check(json.Unmarshal(must(os.ReadFile(filepath.Join(dir, store.LabelName))), &label))
		f := must(store.Open(dir, label.Cluster, label.Replica, math.MaxInt))
		defer f.Close()
		var before bayou.Digest
		for s, err := range f.History.Replay(0, before) {
			if check(err); !yield(before, bayou.Block{First: s.First, Entries: s.Entries, Digest: s.Digest, Seal: s.Seal}) {
				return
			}
			before = s.Digest
		}
	}
}

// recordedFrames returns the log as a voter or a camp server would send it: in whole segments up to a commit, and then some in small blocks.
func recordedFrames(b *testing.B, far bool, floodEnd bayou.CSN) (flood, steady [][]byte) {
	const blocks, blockSize = 100, 192
	encoder, server := &wire.Encoder{Far: far}, must(store.Open(b.TempDir(), "cluster", "server", 0))
	defer server.Close()
	for before, segment := range recordedSegments(b) {
		if segment.First <= floodEnd {
			if !far {
				segment = server.History.NumberAny(segment)
			}
			flood = append(flood, encoder.Encode(wire.Commits{Block: segment}))
			continue
		}
		block := bayou.Block{First: segment.First}
		for block.Entries = range slices.Chunk(segment.Entries, blockSize) {
			block.Digest, block.Seal.EndsSegment = segment.DigestAt(block.Last(), before), block.Last() == segment.Last() && segment.Seal.EndsSegment
			steady, block.First = append(steady, encoder.Encode(wire.Commits{Block: block})), block.Last()+1
		}
		if len(steady) >= blocks {
			break
		}
	}
	return flood, steady
}

// BenchmarkFollow does all that a replica does for a commit, but for TLS and its steps. It reports the
// processor time for a flood, for the checkpoint and the spilling after it, and for 3,000 commits a second. The recording is in the
// heap, so GOGC=30 and -cpu 1 make it collect about as often as a laptop does in a flood.
func BenchmarkFollow(b *testing.B) {
	if *recording == "" {
		b.Skip("needs -recording")
	}
	b.Run("laptop", func(b *testing.B) { follow(b, false) })
	b.Run("server", func(b *testing.B) { follow(b, true) })
}

func follow(b *testing.B, far bool) {
	const gap, floodEnd = 60 * time.Millisecond, 1_400_000
	flood, steady := recordedFrames(b, far, floodEnd)
	self := must(process.NewProcess(int32(os.Getpid())))
	timed := func(stage string, work func()) (seconds float64) {
		used := func() float64 { t := must(self.Times()); return t.User + t.System }
		runtime.GC()
		pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("stage", stage)))
		defer pprof.SetGoroutineLabels(b.Context())
		began := used()
		work()
		return used() - began
	}
	notary := must(must(trust.NewAuthority()).Enrol("voter", trust.Voter)).Notary()
	key, seal := must(notary.Voter(notary.Certificates())), notary.Sign(nil)
	for b.Loop() {
		f := must(store.Open(b.TempDir(), "cluster", "laptop", math.MaxInt))
		log, decoder := bayou.NewLog(&booking.Rules{}, 1, nil, func() time.Duration { return 0 }), wire.NewDecoder()
		log.Tables().SetSpilling(spill.Policy{File: f.SpillFile})
		take := func(frames [][]byte, gap time.Duration, unsavedMax int) {
			for _, frame := range frames {
				time.Sleep(gap)
				m := must(decoder.Decode(bytes.Clone(frame)))
				key.Signed(nil, seal)
				f.History.Append(must(log.Commit(f.History.Number(m.(wire.Commits).Block))))
				if wire.Release(m); f.History.Backlog() >= unsavedMax {
					flush(f.History)
				}
			}
		}
		log.Tables().PaceSpilling(true)
		took := timed("flood", func() { take(flood, 0, 64<<10) })
		flooded := log.Head().Commit
		b.ReportMetric(took*1e6/float64(flooded), "flood-cpu-s/million")
		b.ReportMetric(timed("checkpoint", func() { check(f.SaveCheckpoint(log.Checkpoint().Encode)) }), "checkpoint-cpu-s")
		b.ReportMetric(timed("shelving", func() {
			for range 100 {
				log.Tables().PaceSpilling(false)
			}
		}), "shelving-cpu-s")
		if long.Sweeps() {
			took = timed("steady", func() { take(steady, gap, 6000) })
			b.ReportMetric(took*3000/float64(log.Head().Commit-flooded), "steady-cores")
		}
		check(log.Stopped())
		check(f.Close())
	}
}
