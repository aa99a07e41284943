package state

import (
	"maps"
	"slices"
	"strings"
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

// A fencer is a write that has set a fence on a row. A row keeps each one for as long as it stands,
// since a later one may be of another client or session, or may have less to wait for.
//
// A write that got no answer and was sent again elsewhere has two copies. The session knows only
// the second, so only that is behind the fence. The first is known by its id: it has the fencer's
// client, and a lower counter.
type fencer struct {
	id   string
	upTo []Position // not empty, and never changed in place
}

// stands reports whether a write that the fencer had made before it is still to come.
func (f fencer) stands(passed func(stream uint64) uint64) bool {
	return slices.ContainsFunc(f.upTo, func(p Position) bool { return p.Seq > passed(p.Stream) })
}

// stops reports whether the fencer's session made a write before it.
func (f fencer) stops(id string, at Position, passed func(stream uint64) uint64) bool {
	named := func(p Position) bool { return p.Stream == at.Stream && at.Seq <= p.Seq }
	return slices.ContainsFunc(f.upTo, named) || f.follows(id) && f.stands(passed)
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

// addFence keeps only the positions that are still to come.
func (v *view) addFence(c *change, e *Fence) {
	gone := func(p Position) bool { return p.Seq <= v.rows.Passed(p.Stream) }
	f := fencer{strings.Clone(c.id), slices.DeleteFunc(slices.Clone(e.UpTo), gone)}
	if len(f.upTo) == 0 {
		return
	}
	row := authoredRow{strings.Clone(c.By), Target{e.Target.Table, strings.Clone(e.Target.ID)}}
	others := slices.DeleteFunc(slices.Clone(v.rows.fencersOf(row)), func(o fencer) bool { return f.covers(o, v.rows.Passed) })
	v.rows.setFencers(row, append(others, f))
}

// NarrowFence is a duplicate's. The fence of its id then stops nothing that follows it in its stream, since
// the write had been made by then. It uses Fence, with the duplicate's own position, and always fits the state.
const NarrowFence EffectKind = 19

func (v *view) narrowFence(c *change, e *Fence) {
	row := authoredRow{strings.Clone(c.By), Target{e.Target.Table, strings.Clone(e.Target.ID)}}
	list := slices.Clone(v.rows.fencersOf(row))
	i := slices.IndexFunc(list, func(f fencer) bool { return f.id == c.id })
	if i < 0 {
		return
	}
	list[i].upTo = slices.DeleteFunc(slices.Clone(list[i].upTo), func(p Position) bool {
		return p.Seq <= v.rows.Passed(p.Stream) || slices.ContainsFunc(e.UpTo, func(own Position) bool { return own.Stream == p.Stream })
	})
	v.rows.setFencers(row, slices.DeleteFunc(list, func(f fencer) bool { return len(f.upTo) == 0 }))
}

// IsCounted reports whether an id is a CLIENT:COUNTER.
func IsCounted(id string) bool {
	_, _, ok := splitID(id)
	return ok
}

// fences holds the fencers that can still stop a write. One is dropped as soon as the last of its
// positions has passed, so usually there are none.
//
// A position that was lost with a laptop never passes. So each fencer waits for one position at a
// time, and costs little more than its list, however many such positions it has.
type fences struct {
	fencers map[authoredRow][]fencer   // a list is never changed in place
	due     map[Position][]authoredRow // the rows whose fencers have, or had, this as their first position
}

func newFences() fences { return fences{map[authoredRow][]fencer{}, map[Position][]authoredRow{}} }

func (fs fences) clone() fences {
	due := make(map[Position][]authoredRow, len(fs.due))
	for p, rows := range fs.due {
		due[p] = slices.Clip(rows)
	}
	return fences{maps.Clone(fs.fencers), due}
}

func (fs fences) set(row authoredRow, list []fencer) {
	for _, f := range list {
		if p := f.upTo[0]; !slices.ContainsFunc(fs.fencers[row], func(old fencer) bool { return old.upTo[0] == p }) {
			fs.due[p] = append(fs.due[p], row)
		}
	}
	if fs.fencers[row] = list; len(list) == 0 {
		delete(fs.fencers, row)
	}
}

// pass moves on the fencers that were waiting for p. A stream skips no position.
func (fs fences) pass(p Position, passed func(stream uint64) uint64) {
	if len(fs.due) == 0 {
		return
	}
	for _, row := range fs.due[p] {
		var left []fencer
		for _, f := range fs.fencers[row] {
			if i := slices.IndexFunc(f.upTo, func(p Position) bool { return p.Seq > passed(p.Stream) }); i >= 0 {
				left = append(left, fencer{f.id, f.upTo[i:]})
			}
		}
		fs.set(row, left)
	}
	delete(fs.due, p)
}
