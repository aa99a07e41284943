package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/lab/model"
	"emberline/internal/replica"
	"emberline/internal/schema"
)

// A sight is what a replica's view had when it accepted a write, or gave a mark.
type sight struct {
	stream   bayou.Stream
	floor    bayou.CSN
	commit   bayou.CSN
	lost     bool // it had the book that the write edits as rejected
	anothers bool // it had that booking as somebody else's
	steps    []model.StepSight
	early    bayou.CSN // the last of its receipts
	tips     bayou.Vector
	twins    map[bayou.Name]sent // which of the thief's writes it had under each of his names
}

// has reports whether the view had this very write.
func (s sight) has(w *bayou.Write) bool {
	twin, stolen := s.twins[w.Name]
	return w.Seq <= s.tips[w.Stream] && (!stolen || twin == submissionOf(w))
}

// shows reports whether the view also had the write's answer. A waiting express copy has no effect without its ordinary copy.
func (s sight) shows(l *ledger, w *accepted) bool {
	if !s.has(w.Write) {
		return false
	} else if !booking.IsUrgent(w.Write) || w.commit != 0 && w.commit <= max(s.commit, s.early) {
		return true
	}
	ordinary := l.answererOf(w.Write)
	return ordinary == nil || ordinary.Seq <= s.tips[ordinary.Stream] || ordinary.commit != 0 && ordinary.commit <= s.commit
}

func (p *process) sightIn(which replica.View) sight {
	view := p.log().View()
	s := sight{stream: p.log().Own().Stream, floor: p.floor(), commit: view.Point().Commit, tips: bayou.Vector{}, twins: map[bayou.Name]sent{}}
	if which == replica.Committed {
		return s
	}
	for _, tip := range append(p.log().Tips(), view.EarlyWrites()...) {
		if s.tips[tip.Stream] = view.Tentative().Passed(uint64(tip.Stream)); p.world.ledger.stolen[tip.Stream] {
			for _, w := range p.log().WritesAfter(bayou.Name{Stream: tip.Stream}) {
				s.twins[w.Name] = submissionOf(w)
			}
		}
	}
	for stream := range p.world.ledger.committed { // the log may have gone on beside the view
		if s.commit < p.log().Head().Commit {
			s.tips[stream] = view.Tentative().Passed(uint64(stream))
		}
	}
	s.early = view.Early()
	return s
}

func positionOf(n bayou.Name) client.Position {
	return client.Position{Stream: fmt.Sprintf("%016x", n.Stream), Seq: n.Seq}
}

// A relabel is a write that gives a booking labels or an owner, or acknowledges some that were tentative.
type relabel struct {
	bayou.Name
	note bool
}

func (l *ledger) noteRelabels(w *bayou.Write) {
	for _, part := range partsAsAccepted(w) {
		if part.Sets != 0 {
			l.relabels[part.Booking] = append(l.relabels[part.Booking], relabel{w.Name, part.Sets&booking.NotePart != 0})
		}
		if id := cmp.Or(part.Booking, part.ID); part.For != "" { // a book may inherit another note at its commit
			l.relabels[id] = append(l.relabels[id], relabel{w.Name, part.Op == booking.Book && part.Number != ""})
		}
		for _, m := range part.Marks {
			if m.Labelled != 0 {
				l.relabels[m.Booking] = append(l.relabels[m.Booking], relabel{w.Name, false})
			}
		}
	}
}

func (s sight) forModel(l *ledger) model.Sight {
	hasCopy := func(id, author string) bool {
		return slices.ContainsFunc(l.copies[id+" "+author], func(n bayou.Name) bool {
			return slices.ContainsFunc(append([]*accepted{l.writes[n]}, l.twins[n]...), func(w *accepted) bool { return w.ID == id && s.has(w.Write) })
		})
	}
	relabels := func(booking string) (waited, noted bool) {
		for _, r := range l.relabels[booking] {
			if c := l.writes[r.Name].commit; c == 0 || c > s.commit {
				waited, noted = waited || r.Seq <= s.tips[r.Stream], noted || r.note
			}
		}
		return waited, noted
	}
	return model.Sight{Stream: positionOf(bayou.Name{Stream: s.stream}).Stream, Relabels: relabels, HasCopy: hasCopy, Commit: uint64(s.commit), Ahead: uint64(s.early), Lost: s.lost, Forgot: func(id string) bool { return l.mayLack(s.floor, id) }, Anothers: s.anothers, Steps: s.steps, Has: func(at client.Position) bool {
		w := l.writes[bayou.Name{Stream: bayou.Stream(must(strconv.ParseUint(at.Stream, 16, 64))), Seq: at.Seq}]
		if w == nil {
			return false
		}
		// A waiting copy that shares another's answer shows that.
		return s.shows(l, w) || slices.ContainsFunc(w.sharers, func(o *accepted) bool { return (o.commit == 0 || o.commit > s.commit) && s.shows(l, o) })
	}}
}

// revivedBefore reports whether a tentative write ahead of an edit in the view has given slots to the same booking.
func (p *process) revivedBefore(edit *bayou.Write, id string) bool {
	view := p.log().View()
	var res schema.Result
	gives := func(part schema.StepResult) bool {
		return res.Decode(part.Result) == nil && res.Booking() == id && len(res.Slots()) > 0
	}
	for i := range view.Len() {
		if w, result := view.Execution(i); w.ID == edit.ID {
			break
		} else if slices.ContainsFunc(partsOfResult(w.ID, result), gives) {
			return true
		}
	}
	return false
}
