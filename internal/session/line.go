package session

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// Lines order a session's edits where their ids don't. A session begins a line with its first edit, and keeps it while
// it has writes that may be waiting. It has several after a join, and each edit then records them all.
//
// Every request takes the token's lines exactly one epoch further, whatever its CLIENTs and however many edits it has. If its answer
// is lost, the next request goes on from the same token and gets the same epoch. So a lost edit never supersedes a later one.

// epochMax leaves room to count on from any epoch that a token gives.
const epochMax = 1 << 62

// A Placer puts the edits of one request after all the earlier ones of its session, and after each other.
type Placer struct {
	session *Session
	given   []schema.Line // by the token
	lines   []lastEdit    // that the next edit must follow
	later   []schema.Line // begun since a retry was first sent, at epoch zero
	mixed   bool
	newLine func() uint64
}

// A lastEdit is the latest place on a line. Counters order the edits of one CLIENT, so those of one request share an epoch.
type lastEdit struct {
	schema.Line
	client string // empty if no edit may share the place
}

// Placer begins a request. If that is mixed, which is to say that its edits have several CLIENTs, it orders those on a line of its own.
//
// A client that sends edits again may say which session it first sent them in. They then get the place that they had
// there, and come before all edits on the lines that have been begun since.
func (s *Session) Placer(first *Session, mixed bool, newLine func() uint64) Placer {
	p := Placer{session: s, given: slices.Clone(s.Lines), mixed: mixed, newLine: newLine}
	if first != nil {
		p.given = first.Lines
		for _, l := range s.Lines {
			if !hasLine(first.Lines, l) && !booking.IsAfterOld(l) {
				p.later = append(p.later, schema.Line{ID: l.ID})
			}
		}
	}
	for _, l := range p.given {
		p.lines = append(p.lines, lastEdit{Line: l})
	}
	return p
}

// Place returns the lines and epochs of the next edit.
func (p *Placer) Place(id string) (place []schema.Line) {
	for _, l := range p.lines {
		if l.client != schema.ClientOf(id) && !booking.IsAfterOld(l.Line) {
			l.Epoch++
		}
		place = append(place, l.Line)
	}
	place = append(place, p.later...)
	hasPlace := slices.ContainsFunc(place, func(l schema.Line) bool { return !booking.IsAfterOld(l) })
	if !hasPlace || p.mixed && !slices.ContainsFunc(place, p.isOwn) {
		place = append(place, schema.Line{ID: p.newLine(), Epoch: 1})
	}
	return newest(place)
}

// Edited adds an edit that has this place, so that later edits come after it. A retry may have another place than Place gave it.
func (p *Placer) Edited(id string, place []schema.Line) {
	// If a line of the request's own orders the next edit, that shares this one's epoch on the token's lines.
	ownLine := slices.ContainsFunc(place, p.isOwn)
	for _, l := range place {
		if ownLine && isPlace(l) && hasLine(p.given, l) {
			p.follow(lastEdit{Line: schema.Line{ID: l.ID, Epoch: l.Epoch - 1}})
		} else if isPlace(l) {
			p.follow(lastEdit{l, schema.ClientOf(id)})
		}
	}

	// One common line puts the session's later edits after this one. To keep the others too would add one for each mixed request.
	s := p.session
	common := slices.ContainsFunc(place, func(l schema.Line) bool { return isPlace(l) && hasLine(s.Lines, l) })
	for _, l := range place {
		if !common || hasLine(s.Lines, l) {
			s.joinLine(l)
		}
	}
}

// isOwn reports whether a line orders an edit, and is none of the token's.
func (p *Placer) isOwn(l schema.Line) bool { return isPlace(l) && !hasLine(p.given, l) }

func (p *Placer) follow(e lastEdit) {
	switch i := slices.IndexFunc(p.lines, func(l lastEdit) bool { return l.ID == e.ID }); {
	case i < 0:
		p.lines = newest(append(p.lines, e))
	case e.Epoch > p.lines[i].Epoch:
		p.lines[i] = e
	case e.Epoch == p.lines[i].Epoch && e.client != p.lines[i].client:
		p.lines[i].client = ""
	}
}

// isPlace reports whether an edit can both precede and follow others on a line.
func isPlace(l schema.Line) bool { return l.Epoch > 0 && l.Epoch < epochMax && !booking.IsAfterOld(l) }

// EndJoinedLines drops the lines of a session that has several, if all its writes are committed. Each of its overlapping
// requests may begin one, and they would pile up for as long as the view is too far behind for Shorten.
func (s *Session) EndJoinedLines(committed func(bayou.Name) bool) {
	waits := func(n bayou.Name) bool { return !committed(n) }
	if len(s.Lines) > 1 && !s.Overflowed && !slices.ContainsFunc(s.Writes, waits) && !slices.ContainsFunc(s.GivenUp, waits) {
		s.Lines = nil
	}
}

func (s *Session) joinLine(l schema.Line) {
	switch i := indexOf(s.Lines, l); {
	case l.Epoch >= epochMax:
	case i < 0:
		s.Lines = newest(append(s.Lines, l))
	default:
		s.Lines[i].Epoch = max(s.Lines[i].Epoch, l.Epoch)
	}
}

// newest forgets the oldest lines. There are too many only if more first edits than booking.LinesMax have overlapped.
func newest[L any](lines []L) []L { return lines[max(len(lines)-booking.LinesMax, 0):] }

func hasLine(lines []schema.Line, l schema.Line) bool { return indexOf(lines, l) >= 0 }

func indexOf(lines []schema.Line, line schema.Line) int {
	return slices.IndexFunc(lines, func(l schema.Line) bool { return l.ID == line.ID })
}
