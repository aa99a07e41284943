package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// spillFilePrefix starts the name of a spill file's file in the data folder.
const spillFilePrefix = "shelf-"

const (
	// spillFilePiece is about how much a spill file writes at a time.
	spillFilePiece = 128 << 10
	// A place is an offset in the file, and then so many bits for a length.
	spillFileLengthBits = 20
	spillFileSumSize    = 4
)

// ErrSpillFileLost reports that a spill file can't be read. Opening the folder again mends that.
var ErrSpillFileLost = errors.New("the shelf of old ids can't be read back")

// A SpillFile is a spill.File in a file. Like swap space, it is never synced, and means nothing to
// whoever opens the folder next. They fill their own from the checkpoint and the history.
type SpillFile struct {
	room   *room
	writer sync.WaitGroup

	mu        sync.Mutex
	file      *os.File // nil until the first write
	written   int64
	unwritten []byte // what follows that
	writeAt   int    // the length of unwritten at which a write begins
	writing   bool
	closed    bool
}

// newSpillFile removes the spill files that earlier processes have left.
func newSpillFile(r *room) *SpillFile {
	entries, _ := os.ReadDir(r.dir) // what is left only wastes space
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), spillFilePrefix) {
			_ = os.Remove(filepath.Join(r.dir, e.Name()))
		}
	}
	return &SpillFile{room: r, writeAt: spillFilePiece}
}

// close removes the file, which Windows allows only once it is closed.
func (s *SpillFile) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	if s.writer.Wait(); s.file != nil {
		_, _ = s.file.Close(), os.Remove(s.file.Name()) // newSpillFile tries again
	}
}

// Put implements spill.File.
func (s *SpillFile) Put(data []byte) (place uint64) {
	length := len(data) + spillFileSumSize
	if length >= 1<<spillFileLengthBits {
		panic(fmt.Sprintf("store: %d bytes are too many to spill at once", len(data)))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	place = uint64(s.written+int64(len(s.unwritten)))<<spillFileLengthBits | uint64(length)
	s.unwritten = binary.LittleEndian.AppendUint32(append(s.unwritten, data...), spillFileSum(place, data))
	if !s.writing && !s.closed && len(s.unwritten) >= s.writeAt {
		s.writing = true
		s.writer.Go(s.write)
	}
	return place
}

// spillFileSum covers the place too, so that neither zeros nor another place's bytes can pass.
func spillFileSum(place uint64, data []byte) uint32 {
	return uint32(xxhash.Sum64(data) ^ place ^ place>>32)
}

// write empties the buffer. What the disk refuses, or has no room for beside the reserve, stays in memory, and is tried again later.
func (s *SpillFile) write() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unwritten) >= s.writeAt {
		file, piece, offset := s.file, s.unwritten, s.written
		s.mu.Unlock()
		var err error
		if !s.room.spares(len(piece)) {
			err = syscall.ENOSPC
		} else if file == nil {
			file, err = os.CreateTemp(s.room.dir, spillFilePrefix)
		}
		if err == nil {
			_, err = file.WriteAt(piece, offset)
		}
		s.mu.Lock()
		if s.file = file; err != nil {
			s.writeAt = len(s.unwritten) + spillFilePiece
			break
		}
		s.written, s.unwritten, s.writeAt = offset+int64(len(piece)), slices.Delete(s.unwritten, 0, len(piece)), spillFilePiece
		if cap(s.unwritten) > 4*spillFilePiece {
			s.unwritten = slices.Clone(s.unwritten)
		}
	}
	s.writing = false
}

// Get implements spill.File. If the disk fails it, it panics with an ErrSpillFileLost.
func (s *SpillFile) Get(place uint64) string {
	offset, item := int64(place>>spillFileLengthBits), make([]byte, place&(1<<spillFileLengthBits-1))
	s.mu.Lock()
	file, onDisk := s.file, offset < s.written
	if !onDisk {
		copy(item, s.unwritten[offset-s.written:])
	}
	s.mu.Unlock()

	var err error
	if onDisk {
		_, err = file.ReadAt(item, offset)
	}
	data, sum := item[:len(item)-spillFileSumSize], item[len(item)-spillFileSumSize:]
	if err == nil && binary.LittleEndian.Uint32(sum) != spillFileSum(place, data) {
		err = errors.New("a checksum is wrong")
	}
	if err != nil {
		err = fmt.Errorf("%w from %s: %w", ErrSpillFileLost, s.room.dir, err)
		if hear := s.room.lost.Load(); hear != nil {
			(*hear)(err)
		}
		panic(err)
	}
	return unsafe.String(unsafe.SliceData(data), len(data))
}
