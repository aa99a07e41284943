package replica

import (
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/release"
	"emberline/internal/state"
)

// A Numbering lets a change guard against any number of its session's earlier writes, though it has
// room to name only booking.AfterMax streams. Once a session has writes waiting in more than namedMax,
// it counts its further writes as if they were in one more stream, which is its own. A change then names
// the streams that came before the count, and the count. The zero value is none, which is usual.
type Numbering struct {
	ID      bayou.Stream
	Count   uint64                // of the calls that have written under it; below state.SessionSeq
	Streams map[bayou.Stream]bool // those in which it covers all the session's writes; never changed in place
}

// namedMax leaves room for the streams of requests that overlap as a numbering begins.
const namedMax = booking.AfterMax * 3 / 4

// numberIfLong begins or ends a numbering, before the write with this id is accepted. A retry
// at another replica begins the same one as its first copy did.
func (s *Session) numberIfLong(id string, level release.Level) {
	if names := s.Guarded(); len(names) <= namedMax {
		s.Numbering = Numbering{}
	} else if s.Numbering.ID == 0 && level >= booking.NumberingLevel {
		s.Numbering.ID = bayou.Stream(xxhash.Sum64String(fmt.Sprint(id, names[len(names)-1], s.Commit)))
	}
}

// after returns the positions that a new write carries, less the names that it has no need of.
func (s *Session) after(needless func(bayou.Name) bool) []bayou.Name {
	names := slices.DeleteFunc(slices.Clone(s.Guarded()), func(n bayou.Name) bool { return s.Numbering.Streams[n.Stream] || needless(n) })
	if s.Numbering.ID != 0 {
		names = append(names, bayou.Name{Stream: s.Numbering.ID, Seq: state.SessionSeq + s.Numbering.Count})
	}
	return names
}

// within cuts positions down to the writes that the session had made, or to zero. A retry must not guard against those that came
// after its first copy, since the author's other devices may have made later changes among them. A count stays as it is.
func (s *Session) within(after []bayou.Name) []bayou.Name {
	made := bayou.Vector{}
	for _, n := range s.Guarded() {
		made[n.Stream] = n.Seq
	}
	for i, n := range after {
		if n.Seq < state.SessionSeq {
			after[i].Seq = min(n.Seq, made[n.Stream])
		}
	}
	return after
}

// wroteNew adds the last of the writes that have just been accepted with the positions from after.
func (s *Session) wroteNew(n bayou.Name) {
	if s.wrote(n, true); s.Numbering.ID != 0 {
		s.Numbering.Count++
	}
}

// wroteBefore adds the copy that a retry has found.
func (s *Session) wroteBefore(w *bayou.Write) {
	if s.Numbering.ID == 0 {
		s.wrote(w.Name, false)
		return
	}
	at, ordered := booking.PlaceInSession(w.Body)
	ours := at.Stream == uint64(s.Numbering.ID)
	if s.wrote(w.Name, ours || !ordered); ours {
		s.Numbering.Count = max(s.Numbering.Count, at.Seq-state.SessionSeq)
	}
}

// wrote adds a write, which the numbering may cover.
func (s *Session) wrote(n bayou.Name, covered bool) {
	if s.Numbering.ID != 0 {
		first := !slices.ContainsFunc(s.Guarded(), func(w bayou.Name) bool { return w.Stream == n.Stream })
		streams := map[bayou.Stream]bool{}
		maps.Copy(streams, s.Numbering.Streams)
		streams[n.Stream] = covered && (first || streams[n.Stream])
		s.Numbering.Streams = streams
	}
	s.Writes = joinNames(s.Writes, []bayou.Name{n})
}

// joinNumberings keeps the numbering that covers most. The streams of any other are named again.
func joinNumberings(sessions []Session) Numbering {
	most := slices.MaxFunc(sessions, func(a, b Session) int { return len(a.Numbering.Streams) - len(b.Numbering.Streams) })
	if len(most.Numbering.Streams) == 0 {
		return Numbering{}
	}
	joined := Numbering{ID: most.Numbering.ID, Streams: map[bayou.Stream]bool{}}
	for _, s := range sessions {
		same := s.Numbering.ID == joined.ID
		if same {
			joined.Count = max(joined.Count, s.Numbering.Count)
		}
		for _, n := range s.Guarded() {
			covered, met := joined.Streams[n.Stream]
			joined.Streams[n.Stream] = same && s.Numbering.Streams[n.Stream] && (covered || !met)
		}
	}
	maps.DeleteFunc(joined.Streams, func(_ bayou.Stream, covered bool) bool { return !covered })
	if len(joined.Streams) == 0 {
		return Numbering{}
	}
	return joined
}
