package store

import (
	"errors"
	"io"
	"io/fs"
	"runtime"
	"strings"

	"emberline/internal/disk"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// patientFS is the real file system, with renames that outlast a virus scanner. Pebble renames an
// old log to use it again, and a refusal would halt the store.
type patientFS struct{ vfs.FS }

func (patientFS) Rename(from, to string) error { return disk.Rename(from, to) }

func (p patientFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !exists(to) { // or else this is a second try, after the opening has failed
		if err := p.Rename(from, to); err != nil {
			return nil, err
		}
	}
	return p.OpenReadWrite(to, category)
}

// OpenDir gives a folder that is synced on Windows too, where Pebble's own ignores Sync.
func (p patientFS) OpenDir(name string) (vfs.File, error) {
	dir, err := p.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return syncedDir{dir, name}, nil
}

type syncedDir struct {
	vfs.File
	path string
}

func (d syncedDir) Sync() error {
	if runtime.GOOS == "windows" {
		return disk.SyncDir(d.path)
	}
	return d.File.Sync() // which needs no further descriptor
}

// guardedFS is the file system as Pebble sees it. An operation that lacks room waits for it. Any other
// failure to write, and any failed sync, halts the store and never returns,
// because some of Pebble's reactions to one cannot be recovered from: when
// it fails to close a log, it panics with a mutex in a state that aborts the process.
type guardedFS struct {
	vfs.FS
	guard *guard
}

func (g guardedFS) whenRoom(open func() (vfs.File, error)) (file vfs.File, err error) {
	err = g.guard.change(func() error {
		file, err = open()
		return err
	})
	return file, err
}

// Lock leaves locking to the Folder. Pebble's own lock rewrites its file even to read.
func (guardedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Create syncs the directory before it makes a marker. Pebble syncs it only after making both
// a manifest and the marker that names it, so a power cut could keep the marker alone.
func (g guardedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	g.syncDirIfMarker(name)
	file, err := g.whenRoom(func() (vfs.File, error) { return g.FS.Create(name, category) })
	return guardedFile{file, g.guard}, g.guard.haltOn(err)
}

// Remove does the same. Pebble removes the old marker before it has synced the name of the
// new one, so a power cut could leave neither, and then there is no store.
func (g guardedFS) Remove(name string) error {
	g.syncDirIfMarker(name)
	return g.guard.change(func() error { return g.FS.Remove(name) })
}

func (g guardedFS) Rename(from, to string) error {
	return g.guard.change(func() error { return g.FS.Rename(from, to) })
}

// Link hides a refusal's kind. Pebble copies a file that it can't link, but not after the EPERM of a disk that has no hard links.
func (g guardedFS) Link(from, to string) error {
	err := g.guard.change(func() error { return g.FS.Link(from, to) })
	if errors.Is(err, fs.ErrPermission) {
		return errors.ErrUnsupported
	}
	return err
}

func (g guardedFS) syncDirIfMarker(name string) {
	if strings.HasPrefix(g.PathBase(name), "marker.") {
		dir, err := g.OpenDir(g.PathDir(name))
		if err == nil {
			err = errors.Join(dir.Sync(), dir.Close())
		}
		_ = g.guard.haltOn(err)
	}
}

func (g guardedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.whenRoom(func() (vfs.File, error) { return g.FS.ReuseForWrite(from, to, category) })
	return guardedFile{file, g.guard}, g.guard.haltOn(err)
}

// OpenDir does return its error: Pebble uses it to find out if a directory exists.
func (g guardedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := g.whenRoom(func() (vfs.File, error) { return g.FS.OpenDir(name) })
	if err != nil {
		return nil, err
	}
	return guardedFile{dir, g.guard}, nil
}

type guardedFile struct {
	vfs.File
	guard *guard
}

func (f guardedFile) Write(p []byte) (written int, err error) {
	err = f.guard.change(func() error {
		n, err := f.File.Write(p[written:])
		written += max(n, 0)
		return err
	})
	return written, f.guard.haltOn(err)
}

func (f guardedFile) SyncTo(length int64) (bool, error) {
	full, err := f.File.SyncTo(length)
	return full, f.guard.haltOn(err)
}

func (f guardedFile) Sync() error     { return f.guard.haltOn(f.File.Sync()) }
func (f guardedFile) SyncData() error { return f.guard.haltOn(f.File.SyncData()) }
func (f guardedFile) Close() error    { return f.guard.haltOn(f.File.Close()) }
