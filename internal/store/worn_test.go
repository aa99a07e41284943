//go:build unix

package store_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"emberline/internal/store"
)

// useDisk puts another file system under all folders. No test that does so may run in parallel.
func useDisk(t *testing.T, files vfs.FS) {
	real := vfs.Default
	vfs.Default = files
	t.Cleanup(func() { vfs.Default = real })
}

// A wornDisk fails the reads of the files that bad picks.
type wornDisk struct {
	vfs.FS
	bad func(name string) bool
}

func (d wornDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return wornFile{file, name, d.bad}, nil
}

type wornFile struct {
	vfs.File
	name string
	bad  func(name string) bool
}

func (f wornFile) Read(p []byte) (int, error) {
	if f.bad(f.name) {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	return f.File.Read(p)
}

func (f wornFile) ReadAt(p []byte, at int64) (int, error) {
	if f.bad(f.name) {
		return 0, &fs.PathError{Op: "read", Path: f.name, Err: syscall.EIO}
	}
	return f.File.ReadAt(p, at)
}

func TestABadSectorIsDamageToItsOwnStore(t *testing.T) {
	var bad atomic.Value
	useDisk(t, wornDisk{vfs.Default, func(name string) bool {
		worn, _ := bad.Load().(fs.FileInfo)
		info, _ := os.Stat(name)
		return os.SameFile(info, worn)
	}})
	sound := usedFolder(t)
	check(must(open(sound)).Close()) // which turns its logs into tables
	for _, pattern := range []string{"MANIFEST-*", "*.sst", "*.log", "OPTIONS-*", store.WitnessName} {
		for kind, says := range map[string]string{"history": "history is damaged", "writes": "tentative writes are damaged"} {
			dir := t.TempDir()
			check(os.CopyFS(dir, os.DirFS(sound)))
			files := must(filepath.Glob(filepath.Join(dir, kind, pattern)))
			bad.Store(must(os.Stat(files[len(files)-1])))
			f, err := open(dir)
			if err == nil && f.Tail.Loss() != nil {
				err = errors.Join(store.ErrWritesDamaged, f.Close())
			} else if err == nil { // that table has yet to be read
				_, err = replay(t, f.History)
				check(f.Close())
			}
			if err == nil || !strings.Contains(err.Error(), says) || errors.Is(err, store.ErrDamaged) != (kind == "history") {
				t.Errorf("with %s of the %s unreadable: %v", pattern, kind, err)
			}
		}
	}
}

// A store that has halted can't be closed, and so its history could not be set aside.
func TestACompactionThatMeetsABadSectorLeavesAStoreThatCloses(t *testing.T) {
	var worn atomic.Bool
	files := wornDisk{vfs.NewMem(), func(name string) bool { return worn.Load() && strings.HasSuffix(name, ".sst") }}
	kv := must(store.OpenHistoryPebble(files))
	overwrite := func() error {
		return errors.Join(kv.Commit([]store.Edit{store.Put("h", []byte("vote"))}), kv.FlushMemtable())
	}
	check(overwrite())
	worn.Store(true)
	err := overwrite()
	for ; err == nil; err = overwrite() {
		time.Sleep(time.Millisecond)
	}
	if !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
	if err := kv.Close(); err != nil {
		t.Error(err)
	}
}

// A smallDisk has room for so many bytes in one folder.
type smallDisk struct {
	vfs.FS
	dir  string
	size uint64
}

func bytesIn(dir string) (used uint64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() { // a file may go meanwhile
			used += uint64(info.Size())
		}
		return nil
	})
	return used
}

func (d smallDisk) free() uint64 { return d.size - min(d.size, bytesIn(d.dir)) }

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free(), TotalBytes: d.size}, nil
}

func (d smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.free() == 0 {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
	}
	return d.FS.Create(name, category)
}

func TestAFolderOpensOnADiskThatIsFullToTheLastByte(t *testing.T) {
	dir := usedFolder(t)
	useDisk(t, smallDisk{vfs.Default, dir, bytesIn(dir)})
	for range 3 {
		f, err := open(dir)
		if err != nil {
			t.Fatal(err)
		}
		check(f.Close())
	}
	checkFolder(t, dir, 3, 10)
}

func TestATableThatIsCutShortWhileOpenIsDamage(t *testing.T) {
	dir := t.TempDir()
	kv := must(store.OpenPebble(vfs.Default, dir))
	defer kv.Close()
	check(errors.Join(kv.Commit([]store.Edit{store.Put("a", make([]byte, 8<<10)), store.Put("b", make([]byte, 8<<10))}), kv.FlushMemtable()))
	must(kv.Scan("a", "b", 1)) // which opens the table
	check(os.Truncate(must(filepath.Glob(filepath.Join(dir, "*.sst")))[0], 10<<10))
	if _, err := kv.Scan("b", "c", 1); !errors.Is(err, store.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}
