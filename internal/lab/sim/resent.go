package sim

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
)

// An honest replica sends its writes again in a new stream if an earlier one of their stream is gone: with its
// history, or with the log of a voter that has been restored. The copies are promised what their originals were.
// The primary decides copies of any parked writes, and those may be a thief's.

// recordResent enters such copies in the ledger. Any other write that no client has made stays unknown, and so is a violation.
func (p *process) recordResent() {
	l, log := p.world.ledger, p.log()
	if !p.loaded || p.reporter().Resending() == 0 {
		return
	}
	for _, tip := range log.Tips() {
		for _, w := range log.WritesAfter(bayou.Name{Stream: tip.Stream}) {
			if l.writes[w.Name] != nil || w.Stream == log.Own().Stream || w.Stream == log.Urgent().Stream {
				continue
			}
			if original := p.originalOf(w); original != nil {
				l.acceptAgain(original, w)
			}
		}
	}
}

// originalOf returns the honest write that w repeats, or nil. It must be this replica's.
func (p *process) originalOf(w *bayou.Write) *accepted {
	l := p.world.ledger
	for _, name := range l.honest(l.copies[w.ID+" "+booking.AuthorOf(w.Body).Name]) {
		a := l.writes[name]
		taken := slices.ContainsFunc(a.resentAs, func(n bayou.Name) bool { return n.Stream == w.Stream })
		if a.key == p.machine.key && !taken && booking.Resent(a.Write) == w.Body {
			return a
		}
	}
	return nil
}

func (l *ledger) acceptAgain(original *accepted, w *bayou.Write) {
	again := *original
	again.Write, again.after, again.commit, again.resentAs = w, nil, 0, nil
	l.writes[w.Name], original.resentAs = &again, append(original.resentAs, w.Name)
	l.noteCopy(w)
	l.tally["writes sent again"]++
}

// recordCopied enters a commit that the primary has copied from a write of the matching stream.
func (l *ledger) recordCopied(got *bayou.Entry, request bayou.Request) {
	stream := bayou.CopiesOf(got.Stream)
	var originals []*accepted
	for name, a := range l.writes {
		if name.Stream == stream && name.Seq > 1 && l.stolen[stream] {
			originals = append(originals, l.twins[name]...)
		} else if name.Stream == stream && name.Seq > 1 {
			originals = append(originals, a)
		}
	}
	slices.SortStableFunc(originals, func(a, b *accepted) int {
		return cmp.Or(cmp.Compare(len(a.resentAs), len(b.resentAs)), cmp.Compare(a.Seq, b.Seq))
	})
	for _, a := range originals {
		w := &bayou.Write{Name: got.Name, Stamp: a.Stamp, ID: a.ID, Body: booking.Resent(a.Write)}
		switch {
		case w.ID != got.ID || request.Body != "" && w.Body != request.Body:
		case l.stolen[stream]:
			l.acceptStolen(w)
			l.tally["a thief's writes that the primary copied"]++
		default:
			l.acceptAgain(a, w)
			l.tally["honest writes that the primary copied"]++
			return
		}
	}
}

// survives reports whether a place has a write, or a copy of it that was sent again.
func (l *ledger) survives(n bayou.Name, has func(bayou.Name) bool) bool {
	return has(n) || slices.ContainsFunc(l.writes[n].resentAs, func(again bayou.Name) bool { return l.survives(again, has) })
}
