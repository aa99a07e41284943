package session

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// A Line orders a session's edits where their ids don't. Counters order the edits of one CLIENT, so the epoch need
// rise only when the CLIENT changes. A session begins a line with its first edit, and keeps it while it has writes that may
// be waiting. It has several after a join, and each edit then records them all.
type Line struct {
	schema.Line        // of its last edit
	Client      uint32 // the hash of that edit's CLIENT, or zero if it had several last edits
}

// epochMax leaves room to count on from any epoch that a token gives.
const epochMax = 1 << 62

func clientHash(id string) uint32 { return max(uint32(xxhash.Sum64String(schema.ClientOf(id))), 1) }

// Place returns the lines and epochs that put a new edit after all the session's earlier ones.
//
// A client that sends an edit again may say which session it first sent it in. The edit then gets the place that it had
// there, and comes before all edits on the lines that have been begun since.
func (s *Session) Place(id string, first *Session, newLine func() uint64) (place []schema.Line) {
	client, from := clientHash(id), s
	if first != nil {
		from = first
	}
	for _, l := range from.Lines {
		if l.Client != client && !booking.IsAfterOld(l.Line) {
			l.Epoch++
		}
		place = append(place, l.Line)
	}
	if first != nil {
		for _, l := range s.Lines {
			if indexOf(first.Lines, l.ID) < 0 && !booking.IsAfterOld(l.Line) {
				place = append(place, schema.Line{ID: l.ID})
			}
		}
	}
	if !slices.ContainsFunc(place, func(l schema.Line) bool { return !booking.IsAfterOld(l) }) {
		place = append(place, schema.Line{ID: newLine(), Epoch: 1})
	}
	return place[max(len(place)-booking.LinesMax, 0):]
}

// Edited adds an edit that has this place, so that the session's later edits come after it.
func (s *Session) Edited(id string, place []schema.Line) {
	client := clientHash(id)
	for _, l := range place {
		s.joinLine(Line{l, client})
	}
	s.boundLines()
}

// epochsPerCall is more than one call can take, since each write of a batch takes at most one.
const epochsPerCall = 1 << 14

// passLost puts the session's next edit after those of some calls that have gone unanswered. They are in no token. Only
// the client can tell them from the edits of a program that has gone on from an older token, which must come later.
func (s *Session) passLost(calls int) {
	for i, l := range s.Lines {
		if epoch := l.Epoch + uint64(calls)*epochsPerCall; calls > 0 && epoch < epochMax && !booking.IsAfterOld(l.Line) {
			s.Lines[i].Epoch, s.Lines[i].Client = epoch, 0
		}
	}
}

// EndJoinedLines drops the lines of a session that has several, if all its writes are committed. Each of its overlapping
// requests may begin one, and they would pile up for as long as the view is too far behind for Shorten.
func (s *Session) EndJoinedLines(committed func(bayou.Name) bool) {
	waits := func(n bayou.Name) bool { return !committed(n) }
	if len(s.Lines) > 1 && !s.Overflowed && !slices.ContainsFunc(s.Writes, waits) && !slices.ContainsFunc(s.GivenUp, waits) {
		s.Lines = nil
	}
}

func (s *Session) joinLine(l Line) {
	switch i := indexOf(s.Lines, l.ID); {
	case l.Epoch >= epochMax:
	case i < 0:
		s.Lines = append(s.Lines, l)
	case l.Epoch > s.Lines[i].Epoch:
		s.Lines[i] = l
	case l.Epoch == s.Lines[i].Epoch && l.Client != s.Lines[i].Client:
		s.Lines[i].Client = 0
	}
}

func (s *Session) joinLines(lines []Line) {
	for _, l := range lines {
		s.joinLine(l)
		s.boundLines()
	}
}

// boundLines forgets the oldest lines. There are so many only if more first edits than that have overlapped.
func (s *Session) boundLines() { s.Lines = s.Lines[max(len(s.Lines)-booking.LinesMax, 0):] }

func indexOf(lines []Line, id uint64) int {
	return slices.IndexFunc(lines, func(l Line) bool { return l.ID == id })
}
