package store

import (
	"cmp"
	"encoding/json"
	"path/filepath"
	"slices"

	"emberline/internal/bayou"
)

// lossNote is the Tail's note with the Loss of its last salvage.
const lossNote = "salvaged"

// A Loss is what a salvage of the tentative writes has not found.
type Loss struct {
	Cause string       // how the damage showed
	Aside string       // the name under which the data folder keeps the damaged store
	Kept  uint64       // the number of writes that were found
	Gaps  []Gap        // these may overlap, and may also have left the store because they were committed
	Ends  bayou.Vector // of each stream, the last write that is known to have been there
}

// A Gap is consecutive writes of one stream.
type Gap struct {
	Stream      bayou.Stream
	First, Last uint64
}

// lossAmong takes pieces in the order of their first writes.
func lossAmong(pieces []piece) *Loss {
	l := &Loss{Ends: bayou.Vector{}}
	for _, pc := range pieces {
		l.lacksUpTo(bayou.Name{Stream: pc.stream, Seq: pc.first - 1})
		l.Kept += pc.last - min(pc.last, l.Ends[pc.stream])
		l.Ends[pc.stream] = max(l.Ends[pc.stream], pc.last)
	}
	return l
}

func (l *Loss) lacksUpTo(last bayou.Name) {
	if end := l.Ends[last.Stream]; end < last.Seq {
		l.Gaps, l.Ends[last.Stream] = append(l.Gaps, Gap{last.Stream, end + 1, last.Seq}), last.Seq
	}
}

// inherit adds the gaps in an earlier salvage's note, if its alarm still stands. The writes behind them may have
// been sent again in a new stream, so that the store no longer shows those gaps.
func (l *Loss) inherit(dir string, note []byte) {
	var earlier Loss
	if json.Unmarshal(note, &earlier) == nil && exists(filepath.Join(dir, earlier.Aside)) {
		l.Gaps = append(l.Gaps, earlier.Gaps...)
	}
}

// Missing counts the writes in the gaps, but for those that the replica holds by now, committed or not.
func (l *Loss) Missing(held func(bayou.Stream) uint64) (n uint64) {
	counted := bayou.Vector{}
	for _, g := range slices.SortedFunc(slices.Values(l.Gaps), func(a, b Gap) int { return cmp.Compare(a.First, b.First) }) {
		n += g.Last - min(g.Last, max(g.First-1, held(g.Stream), counted[g.Stream]))
		counted[g.Stream] = max(counted[g.Stream], g.Last)
	}
	return n
}

// Includes reports whether a write lies in one of the gaps.
func (l *Loss) Includes(w bayou.Name) bool {
	for _, g := range l.Gaps {
		if g.Stream == w.Stream && g.First <= w.Seq && w.Seq <= g.Last {
			return true
		}
	}
	return false
}

// Loss returns that of the last salvage, or nil. It does not touch the disk.
func (t *Tail) Loss() (l *Loss) {
	if note := t.Note(lossNote); note != nil {
		_ = json.Unmarshal(note, &l) // it has passed its checksum
	}
	return l
}

// NoteStored tells a folder that has just been salvaged of a write that it is known to have had.
// No gap shows a loss at the end of a stream.
func (f *Folder) NoteStored(last bayou.Name) {
	if l := f.Tail.Loss(); l != nil && f.salvaged {
		l.lacksUpTo(last)
		note, _ := json.Marshal(l) // strings and numbers always encode
		f.Tail.SetNote(lossNote, note)
	}
}

// forgetLossIfSeen takes the deletion of the damaged store as an operator's word that the loss is known.
func (f *Folder) forgetLossIfSeen() {
	if l := f.Tail.Loss(); l != nil && !exists(filepath.Join(f.dir, l.Aside)) {
		f.Tail.DropNote(lossNote)
	}
}
