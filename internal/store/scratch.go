package store

import (
	"runtime"
	"slices"
	"strings"
	"sync"

	"emberline/internal/bayou"
)

const (
	// scratchShelfBytes is how much one of a scratch's shelves takes. It is deleted once none of that is needed.
	scratchShelfBytes = 16 << 20
	scratchItemMax    = 1 << (shelfLengthBits - 1)
)

// scratchShelves are those of a folder's scratches.
type scratchShelves struct {
	dir string

	mu   sync.Mutex
	open map[*Shelf]bool // nil once the folder is closed
}

// A scratchShelf is reachable for as long as anything may be put there or read.
type scratchShelf struct {
	*Shelf
	bytes int
}

// NewScratch returns a scratch that lasts no longer than the folder is open. It is not safe for concurrent use.
// It keeps its bytes in memory if they would leave less than reserve free on the disk.
func (f *Folder) NewScratch(reserve uint64) bayou.Scratch {
	var last *scratchShelf
	return func(data []byte) func() string {
		if last == nil || last.bytes >= scratchShelfBytes {
			free, err := FreeBytes(f.dir)
			last = f.scratch.add(err == nil && free > reserve && free-reserve > 4*scratchShelfBytes)
		}
		shelf, places := last, make([]uint64, 0, 1)
		for item := range slices.Chunk(data, scratchItemMax) {
			places = append(places, shelf.Put(item))
		}
		shelf.bytes += len(data)
		return func() string {
			defer runtime.KeepAlive(shelf)
			items := make([]string, len(places))
			for i, place := range places {
				items[i] = shelf.Get(place)
			}
			return strings.Join(items, "")
		}
	}
}

func (s *scratchShelves) add(onDisk bool) *scratchShelf {
	s.mu.Lock()
	defer s.mu.Unlock()
	shelf := &scratchShelf{Shelf: &Shelf{dir: s.dir, writeAt: shelfPiece, closed: !onDisk || s.open == nil}}
	if !shelf.closed { // or else it writes nothing
		s.open[shelf.Shelf] = true
		runtime.AddCleanup(shelf, s.remove, shelf.Shelf)
	}
	return shelf
}

func (s *scratchShelves) remove(shelf *Shelf) {
	shelf.close() // a second time does no harm
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, shelf)
}

func (s *scratchShelves) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for shelf := range s.open {
		shelf.close()
	}
	s.open = nil
}
