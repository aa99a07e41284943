package store

import (
	"cmp"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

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

	EndIDs map[bayou.Stream]string `json:",omitempty"` // of each stream, the last write that was found
}

// A Gap is consecutive writes of one stream.
type Gap struct {
	Stream      bayou.Stream
	First, Last uint64
	// After and Before are the IDs of the writes on either side, or empty if none was found there.
	After, Before string `json:",omitempty"`
}

// A foundPiece has the IDs of its first and last writes.
type foundPiece struct {
	piece
	firstID, lastID string
}

// lossAmong takes pieces in the order of their first writes.
func lossAmong(pieces []foundPiece) *Loss {
	l := &Loss{Ends: bayou.Vector{}, EndIDs: map[bayou.Stream]string{}}
	for _, pc := range pieces {
		l.lacksUpTo(bayou.Name{Stream: pc.stream, Seq: pc.first - 1}, pc.firstID)
		if end := l.Ends[pc.stream]; pc.last > end {
			l.Kept, l.Ends[pc.stream], l.EndIDs[pc.stream] = l.Kept+pc.last-end, pc.last, pc.lastID
		}
	}
	return l
}

func (l *Loss) lacksUpTo(last bayou.Name, nextID string) {
	if end := l.Ends[last.Stream]; end < last.Seq {
		l.Gaps, l.Ends[last.Stream] = append(l.Gaps, Gap{last.Stream, end + 1, last.Seq, l.EndIDs[last.Stream], nextID}), last.Seq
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

// open returns the gaps without overlaps, and without the writes that the replica holds by now, committed or not.
func (l *Loss) open(held func(bayou.Stream) uint64) (gaps []Gap) {
	counted := bayou.Vector{}
	for _, g := range slices.SortedStableFunc(slices.Values(l.Gaps), func(a, b Gap) int { return cmp.Compare(a.First, b.First) }) {
		if g.First = max(g.First, held(g.Stream)+1, counted[g.Stream]+1); g.First <= g.Last {
			gaps, counted[g.Stream] = append(gaps, g), g.Last
		}
	}
	return gaps
}

// Missing counts the writes in the gaps, but for those that the replica holds by now.
func (l *Loss) Missing(held func(bayou.Stream) uint64) (n uint64) {
	for _, g := range l.open(held) {
		n += g.Last - g.First + 1
	}
	return n
}

const gapsNamedMax = 8

// Whereabouts says between which writes the missing ones were made. It is empty if none is missing.
func (l *Loss) Whereabouts(held func(bayou.Stream) uint64) string {
	var places []string
	for i, g := range l.open(held) {
		place := "made at one machine"
		switch {
		case i == gapsNamedMax:
			return strings.Join(append(places, "and more"), ", ")
		case g.After != "" && g.Before != "":
			place = fmt.Sprintf("between %q and %q", g.After, g.Before)
		case g.After != "":
			place = fmt.Sprintf("after %q", g.After)
		case g.Before != "":
			place = fmt.Sprintf("before %q", g.Before)
		}
		places = append(places, fmt.Sprint(g.Last-g.First+1, " ", place))
	}
	return strings.Join(places, ", ")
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
		l.lacksUpTo(last, "")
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
