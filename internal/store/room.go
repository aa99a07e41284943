package store

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"emberline/internal/disk"
)

// A room lets a folder's file operations wait out a lack of bytes, inodes, quota or descriptors.
// Such an operation has changed nothing, so it can be tried again. The zero value, and nil, never wait.
type room struct {
	until   atomic.Pointer[context.Context] // operations wait for as long as this lasts
	waiting atomic.Int32

	dir     string
	reserve atomic.Uint64
	lost    atomic.Pointer[func(error)] // is told of a spill file that can't be read
}

const tryForRoomEvery = 100 * time.Millisecond

// await repeats an operation while it fails for lack of room.
func (r *room) await(operation func() error) error {
	err := operation()
	if r == nil || !disk.IsNoRoom(err) || r.until.Load() == nil {
		return err
	}
	r.waiting.Add(1)
	defer r.waiting.Add(-1)
	for disk.IsNoRoom(err) {
		select {
		case <-time.After(tryForRoomEvery):
			err = operation()
		case <-(*r.until.Load()).Done():
			return err
		}
	}
	return err
}

// WaitForRoom has flushes wait for room instead of failing, until ctx ends.
func (f *Folder) WaitForRoom(ctx context.Context) { f.room.until.Store(&ctx) }

// SetReserve keeps so many free bytes from the files that are only copies.
func (f *Folder) SetReserve(bytes uint64) { f.room.reserve.Store(bytes) }

// OnSpillFileLost has a function hear of each ErrSpillFileLost before the read panics with it, so that no recover can hide one.
func (f *Folder) OnSpillFileLost(hear func(error)) { f.room.lost.Store(&hear) }

// reserveSlack is more than any copy takes between two looks at the disk.
const reserveSlack = 16 << 20

// spares reports whether a copy may take so many more bytes of the disk.
func (r *room) spares(bytes int) bool {
	free, err := FreeBytes(r.dir)
	return err != nil || free-min(free, reserveSlack+uint64(bytes)) > r.reserve.Load()
}

// LacksRoom reports whether a flush might have to wait. It does not touch the disk.
func (f *Folder) LacksRoom() bool {
	return f.room.waiting.Load() > 0 || slices.ContainsFunc(f.stores, (*folderStore).standsBy)
}

const (
	openingBytes = 8 << 20 // more than the logs of both stores hold, which an opening turns into tables
	openingFiles = 16      // more than it makes
)

// FreeBytes returns the space left to this user on the disk that holds dir.
func FreeBytes(dir string) (uint64, error) {
	usage, err := vfs.Default.GetDiskUsage(dir)
	return usage.AvailBytes, err
}

// lackOfRoom says why a store could not be opened and given so many more bytes, or returns nil.
// It tries making files, since the free space tells nothing of inodes and quotas.
func lackOfRoom(dir string, more uint64) error {
	if free, err := FreeBytes(dir); err == nil && free < openingBytes+more {
		return fmt.Errorf("%d MiB must be free: %w", (openingBytes+more)>>20+1, syscall.ENOSPC)
	}
	content := make([]byte, 64<<10)
	rand.Read(content) // zeros would take no room on a disk that compresses
	for i := range openingFiles {
		path := filepath.Join(dir, fmt.Sprint("probe-", i))
		defer os.Remove(path)
		if err := os.WriteFile(path, content, 0o600); disk.IsNoRoom(err) {
			return err
		}
		content = nil
	}
	return nil
}
