//go:build unix

package store_test

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"emberline/internal/long"
	"emberline/internal/store"
)

// A fillingDisk has no free space while full is set.
type fillingDisk struct {
	vfs.FS
	full *atomic.Bool
}

func (d fillingDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if d.full.Load() {
		return vfs.DiskUsage{}, nil
	}
	return d.FS.GetDiskUsage(dir)
}

// useFillingDisk returns the switch that fills it, and has some kinds of operation fail.
func useFillingDisk(t *testing.T, err error, kinds ...errorfs.OpKind) *atomic.Bool {
	full := new(atomic.Bool)
	useDisk(t, fillingDisk{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && slices.Contains(kinds, op.Kind) {
			return err
		}
		return nil
	})), full})
	return full
}

func TestAFlushWaitsOutAnyLackOfRoom(t *testing.T) {
	for lack, kinds := range map[syscall.Errno][]errorfs.OpKind{
		syscall.ENOSPC: {errorfs.OpFileWrite},
		syscall.EDQUOT: {errorfs.OpFileWriteAt},
		syscall.EMFILE: {errorfs.OpCreate, errorfs.OpReuseForWrite, errorfs.OpOpen, errorfs.OpOpenDir},
	} {
		t.Run(lack.Error(), func(t *testing.T) {
			dir, full := usedFolder(t), useFillingDisk(t, lack, kinds...)
			f := must(open(dir))
			f.WaitForRoom(t.Context())
			full.Store(true)
			go func() {
				for !f.LacksRoom() && t.Context().Err() == nil {
					time.Sleep(time.Millisecond)
				}
				full.Store(false)
			}()
			writes := 3
			for full.Load() {
				writes++
				f.Tail.Add(writesOf(1, uint64(writes), uint64(writes)))
				f.Tail.SetNote("bulk", make([]byte, 200<<10)) // so that it soon needs another file
				must(f.Tail.Flush())
			}
			check(f.Close())
			checkFolder(t, dir, writes, 10)
		})
	}
}

func TestAFolderOnAFullDiskIsReadAtOnceAndWrittenWhenThereIsRoom(t *testing.T) {
	for name, harm := range map[string]func(string){"sound": func(string) {}, "damaged": spoilManifest} {
		t.Run(name, func(t *testing.T) {
			dir, full := usedFolder(t), useFillingDisk(t, syscall.ENOSPC, errorfs.OpCreate, errorfs.OpFileWrite)
			harm(dir)
			before := fingerprints(filepath.Join(dir, "writes"))
			full.Store(true)
			checkFolder(t, dir, 3, 10)

			f := must(open(dir))
			stopping, stop := context.WithCancel(t.Context())
			stop()
			f.WaitForRoom(stopping)
			f.Tail.Add(writesOf(1, 4, 4))
			if _, err := f.Tail.Flush(); !errors.Is(err, syscall.ENOSPC) || f.Tend() != nil || !f.LacksRoom() {
				t.Errorf("a flush that may wait no longer gives %v", err)
			}
			if check(f.Close()); !maps.Equal(before, fingerprints(filepath.Join(dir, "writes"))) {
				t.Error("the writes have changed")
			}

			f = must(open(dir))
			full.Store(false)
			if check(f.Tend()); f.LacksRoom() {
				t.Error("it has not resumed")
			}
			f.Tail.Add(writesOf(1, 4, 4))
			must(f.Tail.Flush())
			check(f.Close())
			checkFolder(t, dir, 4, 10)
		})
	}
}

func TestNothingIsFlushedIntoAFolderThatHasGone(t *testing.T) {
	remove := func(pattern string) func(string) {
		return func(dir string) {
			for _, path := range must(filepath.Glob(filepath.Join(dir, pattern))) {
				check(os.RemoveAll(path))
			}
		}
	}
	for name, harm := range map[string]func(string){
		"all": remove("."), "the log": remove("writes/*.log"), "the lock": remove("LOCK"), "the label": remove(store.LabelName),
		"a table": remove("writes/*.sst"),
		"a copy in its place": func(dir string) {
			check(os.Rename(dir, dir+".unmounted"))
			check(os.CopyFS(dir, os.DirFS(copyOf(t, dir+".unmounted"))))
		},
	} {
		dir := usedFolder(t)
		f := must(open(dir))
		harm(dir)
		f.Tail.Add(writesOf(1, 4, 4))
		if _, err := f.Tail.Flush(); !errors.Is(err, store.ErrGone) && name != "a table" { // which a new write does not need
			t.Errorf("%s: a flush gives %v", name, err)
		}
		if err := f.Tend(); !errors.Is(err, store.ErrGone) {
			t.Errorf("%s: tending gives %v", name, err)
		}
		check(f.Close())
	}
}

func TestNothingIsFlushedIntoALogThatWasWrittenOver(t *testing.T) {
	dir := usedFolder(t)
	f := must(open(dir))
	older := map[string][]byte{}
	for _, path := range must(filepath.Glob(filepath.Join(dir, "writes/*.log"))) {
		older[path] = must(os.ReadFile(path))
	}
	f.Tail.Add(writesOf(1, 4, 4))
	must(f.Tail.Flush())
	for path, content := range older {
		check(os.WriteFile(path, content, 0o600))
	}
	f.Tail.Add(writesOf(1, 5, 5))
	if _, err := f.Tail.Flush(); !errors.Is(err, store.ErrGone) {
		t.Errorf("a flush gives %v", err)
	}
	check(f.Close())
}

func TestAnyFileOperationMayFailWithoutLosingAFlush(t *testing.T) {
	long.Only(t)
	sound, real, rng := usedFolder(t), vfs.Default, rand.New(rand.NewPCG(1, 0))
	t.Cleanup(func() { vfs.Default = real })
	for kind := errorfs.OpCreate; kind <= errorfs.OpFileFlush; kind++ {
		for _, nth := range []int64{1 + rng.Int64N(4), 5 + rng.Int64N(20)} {
			var count atomic.Int64
			var ended atomic.Bool
			dir, acknowledged := copyOf(t, sound), 3
			vfs.Default = errorfs.Wrap(real, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if ended.Load() {
					select {} // as if the process had
				}
				if op.Kind == kind && count.Add(1) == nth {
					return syscall.EIO
				}
				return nil
			}))
			if f, err := open(dir); err == nil {
				for seq := 4; seq < 12 && err == nil; seq++ {
					f.Tail.Add(writesOf(1, uint64(seq), uint64(seq)))
					f.Tail.SetNote("bulk", make([]byte, 200<<10))
					if _, err = f.Tail.Flush(); err == nil {
						acknowledged = seq
					}
				}
				_ = f.Close() // a store that has halted says so
			}
			ended.Store(true)
			vfs.Default = real
			check(errors.Join(os.Rename(dir, dir+".after"), os.Remove(dir+".after/LOCK"))) // which the halted store still holds
			f := must(open(dir + ".after"))
			if kept := len(must(f.Tail.Load())); kept < acknowledged || must(replay(t, f.History)) != 10 {
				t.Errorf("after operation %d of kind %d has failed, %d of %d writes are left", nth, kind, kept, acknowledged)
			}
			check(f.Close())
		}
	}
}

func TestABaseIsAdoptedOnlyOnceThereIsRoom(t *testing.T) {
	dir, full := usedFolder(t), useFillingDisk(t, syscall.ENOSPC, errorfs.OpCreate, errorfs.OpFileWrite)
	f := must(open(dir))
	for _, p := range partsAt(segmentSize) {
		f.History.Bases().Add(p)
	}
	flush(f.History)
	check(f.Close())
	full.Store(true)
	f = must(open(dir))
	defer f.Close()
	if err := f.History.Bases().Adopt(); err != nil || must(replay(t, f.History)) != 10 {
		t.Errorf("it does not go on from the old floor: %v", err)
	}
	full.Store(false)
	if check(f.Tend()); !f.History.Bases().Adoptable() {
		t.Error("the base is forgotten")
	}
}

func TestAFolderOpensAgainAfterAFlushHasGivenUpWaiting(t *testing.T) {
	dir, full := usedFolder(t), useFillingDisk(t, syscall.ENOSPC, errorfs.OpFileWrite)
	f := must(open(dir))
	full.Store(true)
	f.Tail.Add(writesOf(1, 4, 4))
	if _, err := f.Tail.Flush(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the flush gives %v", err)
	}
	_ = f.Close() // a store that has halted says so
	checkFolder(t, dir, 3, 10)
	full.Store(false)
	checkFolder(t, dir, 3, 10)
}

func TestDamageThatIsMetAtTheEndOfAStandbyIsSalvaged(t *testing.T) {
	dir, full := darkCampsFolder(t), useFillingDisk(t, syscall.ENOSPC, errorfs.OpCreate)
	full.Store(true)
	f := must(open(dir))
	damageLog(dir, "writes")
	full.Store(false)
	if err := f.Tend(); !errors.Is(err, store.ErrWritesDamaged) {
		t.Errorf("got %v", err)
	}
	check(errors.Join(f.Close(), store.CondemnWrites(dir)))
	f = must(open(dir))
	defer f.Close()
	if loss := f.Tail.Loss(); loss == nil || loss.Kept != waitingWrites {
		t.Errorf("the report is %v", loss)
	}
}

func TestAFloodIsSavedOnADiskWithoutHardLinks(t *testing.T) {
	files := errorfs.Wrap(newDisk(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpLink {
			return &os.LinkError{Op: "link", Err: syscall.EPERM}
		}
		return nil
	}))
	kv := must(store.OpenPebble(files, dir))
	step := must(flood.start(t, kv))
	check(errors.Join(step(1), step(2), kv.Close()))
	if n, err := flood.reopen(t, files); n != 2 {
		t.Errorf("it has step %d: %v", n, err)
	}
}
