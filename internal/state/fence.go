package state

import (
	"maps"
	"slices"
)

// SessionSeq marks a position as one in a session, since no stream gets so far. A session with too many streams
// to name counts its writes from here, under an id that takes the place of a stream. Nothing ever passes such a position.
const SessionSeq = 1 << 52

// NextInSession returns the position of a write in its session, given the last of the positions that it came after.
func (p Position) NextInSession() (at Position, inSession bool) {
	if p.Seq < SessionSeq || p.Seq >= 2*SessionSeq {
		return Position{}, false
	}
	return Position{p.Stream, p.Seq + 1}, true
}

// An authoredRow names one author's writes to one row.
type authoredRow struct {
	by     string
	target Target
}

// A fenceKey names those of them that are in one stream.
type fenceKey struct {
	stream uint64
	authoredRow
}

// A fencer is a write that has set a fence on a row. A row keeps each one for as long as it stands,
// since a later one may be of another client or session, or may have less to wait for.
//
// A write that got no answer and was sent again elsewhere has two copies. The session knows only
// the second, so only that is behind the fence. The first is known by its id: it has the fencer's
// client, and a lower counter.
type fencer struct {
	id   string
	upTo []Position // never changed in place
}

// stands reports whether a write that the fencer had made before it is still to come.
func (f fencer) stands(passed func(stream uint64) uint64) bool {
	return slices.ContainsFunc(f.upTo, func(p Position) bool { return p.Seq > passed(p.Stream) })
}

// follows reports whether the fencer's client made the write with this id earlier.
func (f fencer) follows(id string) bool { return CountedBefore(id, f.id) }

// CountedBefore reports whether two ids are of one client, and the first has the lower counter.
func CountedBefore(first, second string) bool {
	client, counter, ok := splitID(first)
	otherClient, otherCounter, otherOK := splitID(second)
	return ok && otherOK && client == otherClient && counter < otherCounter
}

// covers reports whether f will stop every write that an earlier fencer would.
func (f fencer) covers(earlier fencer, passed func(stream uint64) uint64) bool {
	atEnd := func(stream uint64) uint64 {
		if i := slices.IndexFunc(f.upTo, func(p Position) bool { return p.Stream == stream }); i >= 0 {
			return max(f.upTo[i].Seq, passed(stream))
		}
		return passed(stream)
	}
	return f.follows(earlier.id) && !earlier.stands(atEnd)
}

// fences holds the fences that can still stop a write. One is dropped as soon as its stream
// reaches its position, so usually there are none.
type fences struct {
	upTo    map[fenceKey]uint64
	due     map[Position][]fenceKey  // may still list a fence that has been raised since
	fencers map[authoredRow][]fencer // a list is never changed in place
}

func newFences() fences {
	return fences{map[fenceKey]uint64{}, map[Position][]fenceKey{}, map[authoredRow][]fencer{}}
}

func (fs fences) clone() fences {
	due := make(map[Position][]fenceKey, len(fs.due))
	for p, keys := range fs.due {
		due[p] = slices.Clone(keys)
	}
	return fences{maps.Clone(fs.upTo), due, maps.Clone(fs.fencers)}
}

func (fs fences) raise(f fenceKey, seq uint64) {
	p := Position{f.stream, seq}
	fs.upTo[f], fs.due[p] = seq, append(fs.due[p], f)
}

// pass drops the fences that end at p. A stream skips no position.
func (fs fences) pass(p Position, passed func(stream uint64) uint64) {
	if len(fs.due) == 0 {
		return
	}
	for _, f := range fs.due[p] {
		if fs.upTo[f] == p.Seq {
			delete(fs.upTo, f)
		}
		left := slices.DeleteFunc(slices.Clone(fs.fencers[f.authoredRow]), func(f fencer) bool { return !f.stands(passed) })
		if fs.fencers[f.authoredRow] = left; len(left) == 0 {
			delete(fs.fencers, f.authoredRow)
		}
	}
	delete(fs.due, p)
}
