package sim

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/wire"
)

// An honest replica sends its writes again in a new stream if an earlier one of their stream is gone: with its
// history, or with the log of a voter that has been restored. The copies are promised what their originals were.
// A voter does the same for the writes of others that it has set aside, and those may be a thief's.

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
				again := *original
				again.Write, again.after, again.commit, again.resentAs = w, nil, 0, nil
				l.writes[w.Name], original.resentAs = &again, append(original.resentAs, w.Name)
				l.noteCopy(w)
				p.world.tally["writes sent again"]++
			} else if p.repeatsStolen(w) {
				l.acceptStolen(w)
				p.world.tally["a thief's writes sent again"]++
			}
		}
	}
}

// originalOf returns the honest write that w repeats, or nil. It must be this replica's, unless that is a voter.
func (p *process) originalOf(w *bayou.Write) *accepted {
	l := p.world.ledger
	for _, name := range l.honest(l.copies[w.ID+" "+booking.AuthorOf(w.Body).Name]) {
		a := l.writes[name]
		taken := slices.ContainsFunc(a.resentAs, func(n bayou.Name) bool { return n.Stream == w.Stream })
		if (a.key == p.machine.key || p.machine.role == wire.Voter) && !taken && booking.Resent(a.Write) == w.Body {
			return a
		}
	}
	return nil
}

// repeatsStolen reports whether w is a voter's copy of a write that the thief has signed.
func (p *process) repeatsStolen(w *bayou.Write) bool {
	l := p.world.ledger
	return p.machine.role == wire.Voter && slices.ContainsFunc(l.copies[w.ID+" "+booking.AuthorOf(w.Body).Name], func(n bayou.Name) bool {
		return slices.ContainsFunc(l.twins[n], func(twin *accepted) bool { return twin.ID == w.ID && booking.Resent(twin.Write) == w.Body })
	})
}

// survives reports whether a place has a write, or a copy of it that was sent again.
func (l *ledger) survives(n bayou.Name, has func(bayou.Name) bool) bool {
	return has(n) || slices.ContainsFunc(l.writes[n].resentAs, func(again bayou.Name) bool { return l.survives(again, has) })
}
