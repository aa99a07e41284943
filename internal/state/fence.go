package state

import (
	"maps"
	"slices"
)

// A fenceKey names the writes that one author made to one row in one stream.
type fenceKey struct {
	stream uint64
	by     string
	target Target
}

// fences holds the fences that can still stop a write. One is dropped as soon as its stream
// reaches its position, so usually there are none.
type fences struct {
	upTo map[fenceKey]uint64
	due  map[Position][]fenceKey // may still list a fence that has been raised since
}

func newFences() fences { return fences{map[fenceKey]uint64{}, map[Position][]fenceKey{}} }

func (fs fences) clone() fences {
	due := make(map[Position][]fenceKey, len(fs.due))
	for p, keys := range fs.due {
		due[p] = slices.Clone(keys)
	}
	return fences{maps.Clone(fs.upTo), due}
}

func (fs fences) raise(f fenceKey, seq uint64) {
	p := Position{f.stream, seq}
	fs.upTo[f], fs.due[p] = seq, append(fs.due[p], f)
}

// pass drops the fences that end at p. A stream skips no position.
func (fs fences) pass(p Position) {
	if len(fs.due) == 0 {
		return
	}
	for _, f := range fs.due[p] {
		if fs.upTo[f] == p.Seq {
			delete(fs.upTo, f)
		}
	}
	delete(fs.due, p)
}
