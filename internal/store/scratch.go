package store

import (
	"runtime"
	"slices"
	"strings"
	"sync"

	"emberline/internal/bayou"
)

const (
	// scratchSpillFileBytes is how much one of a scratch's spill files takes. It is deleted once none of that is needed.
	scratchSpillFileBytes = 16 << 20
	scratchItemMax        = 1 << (spillFileLengthBits - 1)
)

// scratchSpillFiles are those of a folder's scratches.
type scratchSpillFiles struct {
	room *room

	mu   sync.Mutex
	open map[*SpillFile]bool // nil once the folder is closed
}

// A scratchSpillFile is reachable for as long as anything may be put there or read.
type scratchSpillFile struct {
	*SpillFile
	bytes int
}

// NewScratch returns a scratch that lasts no longer than the folder is open. It is not safe for concurrent use.
func (f *Folder) NewScratch() bayou.Scratch {
	var last *scratchSpillFile
	return func(data []byte) func() string {
		if last == nil || last.bytes >= scratchSpillFileBytes {
			last = f.scratch.add()
		}
		spillFile, places := last, make([]uint64, 0, 1)
		for item := range slices.Chunk(data, scratchItemMax) {
			places = append(places, spillFile.Put(item))
		}
		spillFile.bytes += len(data)
		return func() string {
			defer runtime.KeepAlive(spillFile)
			items := make([]string, len(places))
			for i, place := range places {
				items[i] = spillFile.Get(place)
			}
			return strings.Join(items, "")
		}
	}
}

func (s *scratchSpillFiles) add() *scratchSpillFile {
	s.mu.Lock()
	defer s.mu.Unlock()
	spillFile := &scratchSpillFile{SpillFile: &SpillFile{room: s.room, writeAt: spillFilePiece, closed: s.open == nil}}
	if !spillFile.closed { // or else it writes nothing
		s.open[spillFile.SpillFile] = true
		runtime.AddCleanup(spillFile, s.remove, spillFile.SpillFile)
	}
	return spillFile
}

func (s *scratchSpillFiles) remove(spillFile *SpillFile) {
	spillFile.close() // a second time does no harm
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, spillFile)
}

func (s *scratchSpillFiles) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for spillFile := range s.open {
		spillFile.close()
	}
	s.open = nil
}
