package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrGone reports that an open folder is no longer what the next start would find under its name.
var ErrGone = errors.New("the data folder has been deleted, moved or unmounted while in use, in whole or in part")

// An anchor is a file that must stay where it was when it was opened.
type anchor struct {
	path string
	info fs.FileInfo // nil if that is not known, and then any file will do
}

func anchorAt(path string) anchor {
	info, _ := os.Stat(path)
	return anchor{path, info}
}

func (a anchor) check() error {
	now, err := os.Stat(a.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && a.info != nil && !os.SameFile(a.info, now) {
		return fmt.Errorf("%w: %s is gone or replaced. Put it back if you can, and start the replica again", ErrGone, a.path)
	}
	return err
}

// An inventory is a file system that knows which of a store's files with data should exist: those
// that were there at the start or that Pebble has made, and that Pebble has not removed.
type inventory struct {
	vfs.FS
	dir string

	mu    sync.Mutex
	names map[string]bool // a name enters after its file is made, and leaves before that is removed
	log   anchor          // the one that takes the commits

	logFile, manifest *appended
}

func (v *inventory) track(files vfs.FS, dir string) vfs.FS {
	v.FS, v.dir, v.names = files, dir, map[string]bool{}
	names, _ := files.List(dir) // Pebble will meet the same error
	for _, name := range names {
		v.names[name] = holdsData(name)
	}
	return v
}

func holdsData(name string) bool {
	return strings.HasSuffix(name, ".log") || strings.HasSuffix(name, ".sst") || strings.HasPrefix(name, "MANIFEST-")
}

// made takes the result of making a file, and passes it on.
func (v *inventory) made(path string, err error) error {
	if name := filepath.Base(path); err == nil && holdsData(name) {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.names[name] = true; strings.HasSuffix(name, ".log") {
			v.log = anchorAt(path)
		}
	}
	return err
}

// watch takes a file that has just been made, or nil.
func (v *inventory) watch(path string, file vfs.File) vfs.File {
	name := filepath.Base(path)
	if file == nil || !holdsData(name) || strings.HasSuffix(name, ".sst") {
		return file
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	watched := &appended{File: file, path: path}
	if strings.HasSuffix(name, ".log") {
		v.logFile = watched
	} else {
		v.manifest = watched
	}
	return watched
}

func (v *inventory) drop(path string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.names, filepath.Base(path))
}

func (v *inventory) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := v.FS.Create(name, category)
	return v.watch(name, file), v.made(name, err)
}

func (v *inventory) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	v.drop(from)
	file, err := v.FS.ReuseForWrite(from, to, category)
	return v.watch(to, file), v.made(to, err)
}

func (v *inventory) Link(from, to string) error { return v.made(to, v.FS.Link(from, to)) }

func (v *inventory) Remove(name string) error {
	v.drop(name)
	return v.FS.Remove(name)
}

// checkLog is cheap enough for every commit.
func (v *inventory) checkLog() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return cmp.Or(v.log.check(), v.logFile.check(), v.manifest.check())
}

func (v *inventory) checkAll() error {
	present, _ := v.List(v.dir) // without a list, each file is looked for
	slices.Sort(present)
	v.mu.Lock()
	defer v.mu.Unlock()
	for name, needed := range v.names {
		if _, listed := slices.BinarySearch(present, name); needed && !listed {
			if err := (anchor{path: filepath.Join(v.dir, name)}).check(); err != nil {
				return err
			}
		}
	}
	return cmp.Or(v.log.check(), v.logFile.check(), v.manifest.check())
}
