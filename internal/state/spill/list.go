package spill

import (
	"slices"

	"emberline/internal/mem"
	"emberline/internal/state/tape"
)

// A List is an append-only list of short rows, spilled to the file in batches of 4 KiB. Appending costs a commit a few
// nanoseconds and no memory. Whoever reads it builds an index of the batches.
type List struct {
	batches []uint64 // their places in the spill file
	open    []byte   // the rows that follow them
}

// A batch ends once it has so many bytes.
const batchBytes, eagerBatchBytes = 4 << 10, 64

// Places returns where the batches are in the file, oldest first. The caller must not change them.
func (s *List) Places() []uint64 { return s.batches }

// Latest returns the rows that are not in a batch yet. They are good until the next Append.
func (s *List) Latest() string { return mem.Frozen(s.open) }

// Fork returns an independent copy.
func (s *List) Fork() List { return List{slices.Clip(s.batches), slices.Clone(s.open)} }

// Append adds a copy of a row.
func (s *List) Append(row []byte, to Policy) {
	if s.open = append(s.open, row...); len(s.open) >= batchBytes || to.Eager && len(s.open) >= eagerBatchBytes {
		s.batches, s.open = append(s.batches, to.File.Put(s.open)), s.open[:0]
	}
}

// Agrees reports whether the spool's batches and some that were indexed are the same, as far as both go.
// Forks share an index, and may have gone different ways. A place stands for all the batches up to it.
func (s *List) Agrees(indexed []uint64) bool {
	n := min(len(s.batches), len(indexed))
	return n == 0 || s.batches[n-1] == indexed[n-1]
}

// Transfer passes a list through a tape, with the contents of its batches.
func Transfer(t *tape.Tape, s *List, spillFile File) {
	tape.List(t, &s.batches, func(place *uint64) {
		var rows string
		if !t.Loading() {
			rows = spillFile.Get(*place)
		}
		if t.Text(&rows); t.Loading() && !t.Failed() {
			*place = spillFile.Put([]byte(rows))
		}
	})
	t.Bytes(&s.open)
}
