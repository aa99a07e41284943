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
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// shelfPrefix starts the name of a shelf's file in the data folder.
const shelfPrefix = "shelf-"

const (
	// shelfPiece is about how much a shelf writes at a time.
	shelfPiece = 128 << 10
	// A place is an offset in the file, and then so many bits for a length.
	shelfLengthBits = 20
	shelfSumSize    = 4
)

// ErrShelfLost reports that a shelf can't be read. Opening the folder again mends that.
var ErrShelfLost = errors.New("the shelf of old ids can't be read back")

// A Shelf is a state.Shelf in a file. Like swap space, it is never synced, and means nothing to
// whoever opens the folder next. They fill their own from the checkpoint and the history.
type Shelf struct {
	dir    string
	writer sync.WaitGroup

	mu        sync.Mutex
	file      *os.File // nil until the first write
	written   int64
	unwritten []byte // what follows that
	writeAt   int    // the length of unwritten at which a write begins
	writing   bool
	closed    bool
}

// newShelf removes the shelves that earlier processes have left in dir.
func newShelf(dir string) *Shelf {
	entries, _ := os.ReadDir(dir) // what is left only wastes space
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), shelfPrefix) {
			_ = os.Remove(filepath.Join(dir, e.Name()))
		}
	}
	return &Shelf{dir: dir, writeAt: shelfPiece}
}

// close removes the file, which Windows allows only once it is closed.
func (s *Shelf) close() {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	if s.writer.Wait(); s.file != nil {
		_, _ = s.file.Close(), os.Remove(s.file.Name()) // newShelf tries again
	}
}

// Put implements state.Shelf.
func (s *Shelf) Put(data []byte) (place uint64) {
	length := len(data) + shelfSumSize
	if length >= 1<<shelfLengthBits {
		panic(fmt.Sprintf("store: %d bytes are too many to shelve at once", len(data)))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	place = uint64(s.written+int64(len(s.unwritten)))<<shelfLengthBits | uint64(length)
	s.unwritten = binary.LittleEndian.AppendUint32(append(s.unwritten, data...), shelfSum(place, data))
	if !s.writing && !s.closed && len(s.unwritten) >= s.writeAt {
		s.writing = true
		s.writer.Go(s.write)
	}
	return place
}

// shelfSum covers the place too, so that neither zeros nor another place's bytes can pass.
func shelfSum(place uint64, data []byte) uint32 {
	return uint32(xxhash.Sum64(data) ^ place ^ place>>32)
}

// write empties the buffer. What the disk refuses stays in memory, and is tried again later.
func (s *Shelf) write() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.unwritten) >= s.writeAt {
		file, piece, offset := s.file, s.unwritten, s.written
		s.mu.Unlock()
		var err error
		if file == nil {
			file, err = os.CreateTemp(s.dir, shelfPrefix)
		}
		if err == nil {
			_, err = file.WriteAt(piece, offset)
		}
		s.mu.Lock()
		if s.file = file; err != nil {
			s.writeAt = len(s.unwritten) + shelfPiece
			break
		}
		s.written, s.unwritten, s.writeAt = offset+int64(len(piece)), slices.Delete(s.unwritten, 0, len(piece)), shelfPiece
		if cap(s.unwritten) > 4*shelfPiece {
			s.unwritten = slices.Clone(s.unwritten)
		}
	}
	s.writing = false
}

// Get implements state.Shelf. If the disk fails it, it panics with an ErrShelfLost.
func (s *Shelf) Get(place uint64) string {
	offset, item := int64(place>>shelfLengthBits), make([]byte, place&(1<<shelfLengthBits-1))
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
	data, sum := item[:len(item)-shelfSumSize], item[len(item)-shelfSumSize:]
	if err == nil && binary.LittleEndian.Uint32(sum) != shelfSum(place, data) {
		err = errors.New("a checksum is wrong")
	}
	if err != nil {
		panic(fmt.Errorf("%w from %s: %w", ErrShelfLost, s.dir, err))
	}
	return unsafe.String(unsafe.SliceData(data), len(data))
}
