package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"emberline/internal/bayou"
	"emberline/internal/long"
	"emberline/internal/store"
)

const (
	dir          = "store"
	faultKeepLog = 5000
	stepEntries  = 256 // committed by one step
	stepWrites   = 40  // added by one step
	stepsKept    = 5   // before a step's writes are forgotten
)

// A workload drives one kind of store in numbered steps, each of them one Flush.
type workload struct {
	name string
	// start opens the store and returns the function that takes a step.
	start func(t *testing.T, kv store.KV) (step func(n int) error, err error)
	// steps checks that the store is just as some step left it, and returns that step.
	steps func(t *testing.T, kv store.KV) (int, error)
}

var workloads = []workload{{"writes", startTail, tailSteps}, {"history", startHistory, historySteps}}

func startTail(_ *testing.T, kv store.KV) (func(int) error, error) {
	tail, err := store.OpenTail(kv)
	return func(n int) error {
		tail.Add(writesOf(1, uint64((n-1)*stepWrites+1), uint64(n*stepWrites)))
		tail.Add(writesOf(2, uint64(n), uint64(n))) // never committed
		tail.Forget(bayou.Vector{1: uint64(max(0, n-stepsKept) * stepWrites)})
		tail.SetNote("ballast", make([]byte, n%8*10_000)) // fills memtables
		_, err := tail.Flush()
		return err
	}, err
}

func tailSteps(t *testing.T, kv store.KV) (int, error) {
	got, err := readTail(t, kv)
	if err != nil || len(got) == 0 {
		return 0, err
	}
	n := got[len(got)-1].Seq
	want := append(writesOf(1, (max(n, stepsKept)-stepsKept)*stepWrites+1, n*stepWrites), writesOf(2, 1, n)...)
	if !slices.EqualFunc(got, want, func(a, b *bayou.Write) bool { return *a == *b }) {
		t.Fatalf("the %d writes are not the %d of step %d", len(got), len(want), n)
	}
	return int(n), nil
}

func groupEntry(n int) []byte { return bytes.Repeat([]byte{byte(n)}, 1+n%8*10_000) }

func startHistory(t *testing.T, kv store.KV) (func(int) error, error) {
	h, err := store.OpenHistory(kv, faultKeepLog)
	if err == nil {
		_, err = replay(t, h)
	}
	return func(n int) error {
		appendFull(h, bayou.CSN((n-1)*stepEntries+1), bayou.CSN(n*stepEntries), stepEntries)
		h.SaveGroup(store.GroupChange{Hard: fmt.Append(nil, n), DropBefore: uint64(n), From: uint64(n), Entries: [][]byte{groupEntry(n)}})
		_, _, err := h.Flush()
		return err
	}, err
}

func historySteps(t *testing.T, kv store.KV) (int, error) {
	last, g, err := readHistory(t, kv, faultKeepLog)
	if err != nil || last == 0 {
		return 0, err
	}
	n := int(last / stepEntries)
	if last%stepEntries != 0 || string(g.Hard) != fmt.Sprint(n) || g.First != uint64(n) || !bytes.Equal(g.Entries[0], groupEntry(n)) {
		t.Fatalf("commit %d goes with the group's state %q and entry %d", last, g.Hard, g.First)
	}
	return n, nil
}

func forEachWorkload(t *testing.T, test func(*testing.T, workload), more ...workload) {
	t.Parallel()
	for _, w := range slices.Concat(workloads, more) {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
			test(t, w)
		})
	}
}

// reopen opens a store the way a Folder does, and returns the step that it holds.
func (w workload) reopen(t *testing.T, files vfs.FS) (n int, err error) {
	if err := store.InspectPebble(files, dir, func(store.KV) error { return nil }); err != nil {
		return 0, err
	}
	kv, err := store.OpenPebble(files, dir)
	if err != nil {
		return 0, err
	}
	n, err = w.steps(t, kv)
	if err := kv.Close(); err != nil {
		t.Fatalf("a store that cannot be closed cannot be set aside: %v", err)
	}
	return n, err
}

func newDisk() *vfs.MemFS {
	files := vfs.NewCrashableMem()
	check(must(store.OpenPebble(files, dir)).Close())
	return files
}

// Power is cut just before random file operations, those of opening, closing and
// compacting included. A random part of what was not synced survives.
func TestNoAcknowledgedFlushIsLostInACrash(t *testing.T) {
	forEachWorkload(t, func(t *testing.T, w workload) {
		type crash struct {
			files *vfs.MemFS
			acked int
		}
		var (
			mu      sync.Mutex
			rng     = rand.New(rand.NewPCG(1, 0))
			acked   atomic.Int64
			crashes []crash
		)
		for files, round := newDisk(), 0; round < 4; round++ {
			cutPower := errorfs.InjectorFunc(func(op errorfs.Op) error {
				mu.Lock()
				defer mu.Unlock()
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && rng.IntN(12) == 0 {
					before := int(acked.Load())
					crashes = append(crashes, crash{files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rng.IntN(101), RNG: rng}), before})
				}
				return nil
			})
			kv := must(store.OpenPebble(errorfs.Wrap(apartFromClones{files, &mu}, cutPower), dir))
			acked.Store(int64(must(w.steps(t, kv))))
			step := must(w.start(t, kv))
			for range 40 {
				check(step(int(acked.Load()) + 1))
				acked.Add(1)
			}
			check(kv.Close())

			// The next round starts from a crash, so that recovery is itself interrupted.
			next := crashes[len(crashes)*3/4]
			files = next.files.CrashClone(vfs.CrashCloneCfg{})
			acked.Store(int64(next.acked))
			for i, c := range crashes {
				if !sample(i, 4) {
					continue
				}
				if n, err := w.reopen(t, c.files); err != nil || n < c.acked {
					t.Fatalf("step %d was acknowledged, but after a crash there is step %d, %v", c.acked, n, err)
				}
			}
			crashes = nil
		}
	}, seasons, flood)
}

// The nth operation of some kinds fails, either once or from then on.
func TestAFailingDiskNeverYieldsAFalseSuccess(t *testing.T) {
	faults := []struct {
		kinds   []errorfs.OpKind
		err     error
		lasting bool
		stride  int64
	}{
		{[]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}, syscall.EIO, false, 4},
		{[]errorfs.OpKind{errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpCreate}, syscall.ENOSPC, true, 11},
	}
	forEachWorkload(t, func(t *testing.T, w workload) {
		for _, fault := range faults {
			for nth := int64(1); nth < 16*fault.stride; nth += fault.stride {
				if !sample(int(nth/fault.stride), 3) {
					continue
				}
				var count atomic.Int64
				files := newDisk()
				acked, err := w.runUntilFailure(t, errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if !slices.Contains(fault.kinds, op.Kind) {
						return nil
					}
					if n := count.Add(1); n == nth || n > nth && fault.lasting {
						return fault.err
					}
					return nil
				})))
				if errors.Is(err, store.ErrCorrupt) || err == nil && fault.lasting {
					t.Fatalf("%v at operation %d was reported as %v", fault.err, nth, err)
				}
				if n, err := w.reopen(t, files.CrashClone(vfs.CrashCloneCfg{})); err != nil || n < acked {
					t.Fatalf("%v at operation %d: step %d was acknowledged, but there is step %d, %v", fault.err, nth, acked, n, err)
				}
			}
		}
	}, seasons, flood)
}

func (w workload) runUntilFailure(t *testing.T, files vfs.FS) (acked int, err error) {
	kv, err := store.OpenPebble(files, dir)
	if err != nil {
		return 0, err
	}
	defer kv.Close()
	step := must(w.start(t, kv))
	for ; acked < 100; acked++ {
		if err := step(acked + 1); err != nil {
			if step(acked+2) == nil {
				t.Fatalf("a Flush succeeded after %v", err)
			}
			return acked, err
		}
	}
	return acked, nil
}

const (
	youngSteps = 4  // leave one table, which only the manifest's last record names
	oldSteps   = 34 // leave compacted tables and reused logs
)

// usedDisk holds a closed store with batches both in tables and in its log.
func (w workload) usedDisk(t *testing.T, steps int) *vfs.MemFS {
	files := newDisk()
	kv := must(store.OpenPebble(files, dir))
	step := must(w.start(t, kv))
	for n := 1; n <= steps; n++ {
		check(step(n))
		if n%10 == 1 {
			check(kv.FlushMemtable())
		}
	}
	check(kv.Close())
	return files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

func readFile(files vfs.FS, path string) []byte {
	f := must(files.Open(path))
	defer f.Close()
	return must(io.ReadAll(f))
}

// withFile returns a copy of files with other data at path; nil removes the file.
func withFile(files *vfs.MemFS, path string, data []byte) *vfs.MemFS {
	files = files.CrashClone(vfs.CrashCloneCfg{})
	check(files.Remove(path))
	if data != nil {
		f := must(files.Create(path, vfs.WriteCategoryUnspecified))
		must(f.Write(data))
		check(errors.Join(f.Sync(), f.Close()))
	}
	parent := must(files.OpenDir(dir)) // or a copy of the copy would have the old file again
	check(errors.Join(parent.Sync(), parent.Close()))
	return files
}

// sample reports whether to try the nth case: each in a full run, and otherwise one in so many.
func sample(n, oneIn int) bool { return long.Sweeps() || n%oneIn == 0 }

const flipsPerFile = 30

// damaged returns data removed, cut short, and with single bits flipped. Half of the flips
// are near the end, where tables keep their indexes and logs their latest records.
func damaged(rng *rand.Rand, data []byte) [][]byte {
	versions := [][]byte{nil, {}, bytes.Clone(data[:len(data)/2])}
	for i := range min(flipsPerFile, len(data)) {
		span := len(data)
		if i%2 == 0 {
			span = min(span, 1500)
		}
		flipped := bytes.Clone(data)
		flipped[len(data)-1-rng.IntN(span)] ^= 1 << rng.IntN(8)
		versions = append(versions, flipped)
	}
	return versions
}

func TestADamagedFileGivesAnErrorOrTheRightData(t *testing.T) {
	forEachWorkload(t, func(t *testing.T, w workload) {
		for _, steps := range []int{youngSteps, oldSteps} {
			t.Run(fmt.Sprint(steps, " steps"), func(t *testing.T) {
				t.Parallel()
				w.damageEveryFile(t, steps)
			})
		}
	})
}

func (w workload) damageEveryFile(t *testing.T, steps int) {
	sound, rng := w.usedDisk(t, steps), rand.New(rand.NewPCG(1, 0))
	seen, tried, refused := 0, 0, 0
	for _, name := range slices.Sorted(slices.Values(must(sound.List(dir)))) {
		path := sound.PathJoin(dir, name)
		for i, data := range damaged(rng, readFile(sound, path)) {
			if seen++; !sample(seen, 11) {
				continue
			}
			tried++
			switch n, err := w.reopen(t, withFile(sound, path, data)); {
			case errors.Is(err, store.ErrCorrupt):
				refused++
			case err != nil || n != steps:
				t.Errorf("%s, damage %d: got step %d of %d, %v", name, i, n, steps, err)
			}
		}
	}
	if refused == 0 {
		t.Error("nothing was refused, so the damage never reached the store")
	}
	t.Logf("%d of %d damaged stores refused", refused, tried)
}

// withDamagedBatch flips a bit in one of the last batches. That need not be near the end of
// the file, because Pebble writes its logs over old ones.
func withDamagedBatch(files *vfs.MemFS, step int) *vfs.MemFS {
	names := slices.Sorted(slices.Values(must(files.List(dir))))
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	path := files.PathJoin(dir, names[len(names)-1])
	data := readFile(files, path)
	data[bytes.Index(data, store.TallyOfBatch(uint64(step)))] ^= 1
	return withFile(files, path, data)
}

// This is also the known limit. If the witness is behind, as it may be after a power cut,
// a damaged end of the log looks like a torn one: the store opens at an earlier Flush.
func TestOnlyTheWitnessTellsADamagedLogFromATornOne(t *testing.T) {
	forEachWorkload(t, func(t *testing.T, w workload) {
		const last, refused, path = youngSteps, -1, dir + "/" + store.WitnessName
		sound := w.usedDisk(t, last)
		current, behind := readFile(sound, path), readFile(w.usedDisk(t, last-1), path)
		for _, c := range []struct {
			name    string
			files   *vfs.MemFS
			witness []byte
			want    int
		}{
			{"a sound log and no witness", sound, nil, last},
			{"a sound log and a witness that is behind", sound, behind, last},
			{"damage that the witness has seen", withDamagedBatch(sound, last), current, refused},
			{"damage that a witness that is behind has seen", withDamagedBatch(sound, last-1), behind, refused},
			{"damage after all that the witness has seen", withDamagedBatch(sound, last), behind, last - 1},
			{"damage and no witness", withDamagedBatch(sound, last), nil, last - 1},
		} {
			n, err := w.reopen(t, withFile(c.files, path, c.witness))
			if errors.Is(err, store.ErrCorrupt) {
				n, err = refused, nil
			}
			if err != nil || n != c.want {
				t.Errorf("%s: got step %d, %v; want %d", c.name, n, err, c.want)
			}
		}
	})
}

// apartFromClones keeps two calls from running while a crash is cloned. In a MemFS each takes the read lock
// twice, and would deadlock with a clone that asked for the write lock in between.
type apartFromClones struct {
	vfs.FS
	cloning *sync.Mutex
}

func (fs apartFromClones) Link(from, to string) error {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return fs.FS.Link(from, to)
}

func (fs apartFromClones) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return fs.FS.ReuseForWrite(from, to, category)
}
