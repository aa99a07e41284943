package store_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"flag"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/store"
	"emberline/internal/wire"
)

var recording = flag.String("recording", "", "a data folder whose log BenchmarkFollow follows, as from emberlab bench settle --record")

// recordedFrames returns the log as a camp server would send it: in whole segments, but for some last ones in small blocks.
func recordedFrames(b *testing.B, steadySegments, blockSize int) (flood, steady [][]byte) {
	dir := b.TempDir()
	check(os.CopyFS(dir, os.DirFS(*recording)))
	var label struct{ Cluster, Replica string }
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(dir, store.LabelName))), &label))
	f := must(store.Open(dir, label.Cluster, label.Replica, math.MaxInt))
	defer f.Close()
	encoder, digest := wire.NewEncoder(), bayou.Digest{}
	for segment, err := range f.History.Replay(0, digest) {
		flood = append(flood, encoder.Encode(wire.Commits{Block: must(segment, err)}))
	}
	cut := len(flood) - steadySegments
	for i, frame := range flood[cut-1:] {
		segment := must(wire.NewDecoder().Decode(frame)).(wire.Commits).Block
		block := bayou.Block{First: segment.First}
		for block.Entries = range slices.Chunk(segment.Entries, blockSize) {
			block.Digest, block.Seal.EndsSegment = segment.DigestAt(block.Last(), digest), block.Last() == segment.Last() && segment.Seal.EndsSegment
			if i > 0 {
				steady = append(steady, encoder.Encode(wire.Commits{Block: block}))
			}
			block.First = block.Last() + 1
		}
		digest = segment.Digest
	}
	return flood[:cut], steady
}

// BenchmarkFollow does all that a laptop does for a commit, but for TLS and the steps of its replica. It reports the
// processor time for a flood, with the checkpoint after it, and for 3,000 commits a second. The recording is in the
// heap, so GOGC=22 and -cpu 1 make it collect about as often as a laptop does in a flood.
func BenchmarkFollow(b *testing.B) {
	if *recording == "" {
		b.Skip("needs -recording")
	}
	const gap, blockSize = 60 * time.Millisecond, 192
	flood, steady := recordedFrames(b, 100, blockSize)
	self := must(process.NewProcess(int32(os.Getpid())))
	used := func() float64 { t := must(self.Times()); return t.User + t.System }
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	seal := ed25519.Sign(key, nil)
	for b.Loop() {
		f := must(store.Open(b.TempDir(), "cluster", "laptop", math.MaxInt))
		log, decoder := bayou.NewLog(&booking.Rules{}, 1, nil, func() time.Duration { return 0 }), wire.NewDecoder()
		log.Tables().SetShelving(state.Shelving{Shelf: f.Shelf})
		take := func(frame []byte, unsavedMax int) {
			m := must(decoder.Decode(bytes.Clone(frame)))
			ed25519.Verify(key.Public().(ed25519.PublicKey), nil, seal)
			f.History.Append(must(log.Commit(m.(wire.Commits).Block)))
			if wire.Release(m); f.History.Backlog() >= unsavedMax {
				flush(f.History)
			}
		}
		began := used()
		for _, frame := range flood {
			take(frame, 64<<10)
		}
		check(f.SaveCheckpoint(log.Checkpoint().Encode))
		flooded := log.Head().Commit
		b.ReportMetric((used()-began)*1e6/float64(flooded), "flood-cpu-s/million")
		runtime.GC()
		began = used()
		for _, frame := range steady {
			time.Sleep(gap)
			take(frame, 6000)
		}
		b.ReportMetric((used()-began)*3000/float64(log.Head().Commit-flooded), "steady-cores")
		check(log.Stopped())
		check(f.Close())
	}
}
