package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"emberline/internal/disk"
)

// ErrReopen reports that a store has failed to leave its standby. Opening the folder again finds out why.
var ErrReopen = errors.New("a store could not be opened for writing")

// A folderStore is one of the two stores of an open folder.
//
// Opening a store for writing takes room, and salvaging one takes more. On a disk without it the
// store stands by: it can be read, its commits wait, and it is opened for writing once there is room.
type folderStore struct {
	folder *Folder
	kind   storeKind
	files  inventory

	anew    bool   // what is on the disk is missing or damaged, and must be replaced
	content []Edit // of the replacement

	writable atomic.Bool  // once it is set, kv never changes
	leaving  sync.Mutex   // held by whoever tries to end the standby
	reading  sync.RWMutex // read-locked by readers of kv
	kv       *pebbleKV
}

func (s *folderStore) open() (err error) {
	switch {
	case s.lackOfRoom() == nil:
		return s.openForWriting()
	case s.anew:
		s.kv, err = s.kind.fill(vfs.NewMem(), storeNames[s.kind], s.content)
	default:
		s.kv, err = openPebble(vfs.Default, s.kind.in(s.folder.dir), s.kind, readOnly)
	}
	return err
}

func (s *folderStore) lackOfRoom() error {
	var size uint64
	for _, e := range s.content {
		size += uint64(len(e.Key) + len(e.Value) + editOverheadMax)
	}
	return lackOfRoom(s.folder.dir, 3*size) // for the second copy, and a compaction may copy it all
}

func (s *folderStore) openForWriting() error {
	if s.anew {
		if err := s.kind.makeAnew(s.folder.dir, s.content); err != nil {
			return err
		}
	}
	dir := s.kind.in(s.folder.dir)
	kv, err := openPebble(s.files.track(patientFS{vfs.Default}, dir), dir, s.kind, readWrite)
	if err != nil {
		return err
	}
	kv.guard.room.Store(&s.folder.room)
	s.kv, s.content = kv, nil
	s.writable.Store(true)
	return nil
}

func (s *folderStore) standsBy() bool { return !s.writable.Load() }

// leaveStandby returns nil once the store is open for writing. A lack of room means to try again.
func (s *folderStore) leaveStandby() error {
	if s.writable.Load() {
		return nil
	}
	s.leaving.Lock()
	defer s.leaving.Unlock()
	if s.writable.Load() {
		return nil
	}
	if err := s.lackOfRoom(); err != nil {
		return err
	}
	if !s.reading.TryLock() { // to wait for a backup would hold up every other reader
		return fmt.Errorf("a read has yet to end that began with %w", syscall.ENOSPC)
	}
	defer s.reading.Unlock()
	err := s.kv.guard.do(s.kv.Close)
	if err == nil {
		err = s.openForWriting()
	}
	if disk.IsNoRoom(err) {
		err = errors.New(err.Error()) // it may be half open, so there is no waiting for room
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrReopen, err)
		s.kv.guard.fail(err)
	}
	return err
}

func (s *folderStore) Scan(from, to string, limit int) ([]Pair, error) {
	s.reading.RLock()
	defer s.reading.RUnlock()
	return s.kv.Scan(from, to, limit)
}

// Commit looks for its files after the sync, which succeeds even if they have been deleted.
func (s *folderStore) Commit(edits []Edit) error {
	if err := s.folder.room.await(s.leaveStandby); err != nil {
		return err
	}
	err := s.kv.Commit(edits)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = cmp.Or(s.files.checkLog(), s.folder.checkAnchors(), err)
	}
	return err
}

// compact does nothing in a standby. The next start tries again.
func (s *folderStore) compact(from, to string) error {
	if !s.writable.Load() {
		return nil
	}
	return s.kv.compact(from, to)
}
