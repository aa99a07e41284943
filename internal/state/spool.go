package state

import (
	"slices"

	"emberline/internal/state/tape"
)

// A spool is a list of short rows that only grows, and lies on the shelf in batches. Appending to it
// costs a commit a few nanoseconds and no memory. Whoever reads it builds an index of the batches.
type spool struct {
	batches []uint64 // their places on the shelf
	open    []byte   // the rows that follow them
}

// A batch ends once it has so many bytes.
const spoolBatch, eagerSpoolBatch = 4 << 10, 64

func (s *spool) fork() spool { return spool{slices.Clip(s.batches), slices.Clone(s.open)} }

// endRow follows each row that is appended to open.
func (s *spool) endRow(to Shelving) {
	if len(s.open) >= spoolBatch || to.Eager && len(s.open) >= eagerSpoolBatch {
		s.batches, s.open = append(s.batches, to.Shelf.Put(s.open)), s.open[:0]
	}
}

// agrees reports whether the spool's batches and some that were indexed are the same, as far as both go.
// Forks share an index, and may have gone different ways. A place stands for all the batches up to it.
func (s *spool) agrees(indexed []uint64) bool {
	n := min(len(s.batches), len(indexed))
	return n == 0 || s.batches[n-1] == indexed[n-1]
}

func transferSpool(t *tape.Tape, s *spool, shelf Shelf) {
	tape.List(t, &s.batches, func(place *uint64) {
		var rows string
		if !t.Loading() {
			rows = shelf.Get(*place)
		}
		if t.Text(&rows); t.Loading() && !t.Failed() {
			*place = shelf.Put([]byte(rows))
		}
	})
	t.Bytes(&s.open)
}
