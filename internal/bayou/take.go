package bayou

import (
	"iter"
	"slices"
	"time"
)

// This file chooses which writes a draft decides next. draft.go decides them.

const takeWritesMax = 1024

// Ahead counts the writes that have their place in the draft, or soon will, and are not committed.
func (d *Draft) Ahead() int {
	return int(int64(d.count-d.log.head.Commit) - d.putOff.Load())
}

// Untaken counts the writes that Take could give the draft.
func (d *Draft) Untaken() int {
	l := d.log
	n := l.Uncommitted() + d.copies.uncommitted(l) - int(d.count-min(d.count, l.head.Commit))
	if l.withheld != 0 {
		n -= int(l.own.Seq - l.withheld + 1)
	}
	return n
}

// Undecided counts those, and the writes of batches that have yet to begin.
func (d *Draft) Undecided() int { return d.Untaken() + int(d.queued.Load()) }

// TurnWanted reports whether writes that were put off need a batch to go on.
func (d *Draft) TurnWanted() bool { return d.putOff.Load() > 0 && !d.turnDue.Load() }

// A Batch is the next work for a draft. Batches must be executed one after another.
type Batch struct {
	draft  *Draft
	now    time.Time
	writes []*Write
	head   CSN  // of the log
	last   bool // no other write was waiting
	turn   bool // a site whose writes were put off goes on afterwards
}

// Take returns the next writes that the draft lacks. Whatever the batch decides has the commit time now.
//
// Writes are taken in rounds: all that were held when the round began, in the tentative
// order. So a write follows whatever its origin had seen, and a backlog that keeps coming
// can't hold up a fresh booking, for all its older stamps. Urgent streams open a round, or they
// would fall back behind the part of a backlog that they have just passed on their link.
func (d *Draft) Take(now time.Time) *Batch {
	b := &Batch{draft: d, now: now, head: d.log.head.Commit, last: true, turn: d.TurnWanted()}
	if b.turn {
		d.turnDue.Store(true)
	}
	d.copyParked()
	for h := range d.inRounds() {
		if len(b.writes) == takeWritesMax {
			b.last = false
			break
		}
		b.writes = append(b.writes, h.write())
		d.taken[h.Stream] = h.Seq
	}
	d.count += CSN(len(b.writes))
	d.queued.Add(int64(len(b.writes)))
	return b
}

// PutFirst begins a round of only one stream's writes, up to this one.
func (d *Draft) PutFirst(last Name) { d.round = Vector{last.Stream: last.Seq} }

// inRounds yields the untaken writes of the draft's round, and then starts the next round.
func (d *Draft) inRounds() iter.Seq[*held] {
	return func(yield func(*held) bool) {
		for h := range d.untaken().upTo(d.round).inOrder() {
			if !yield(h) {
				return
			}
		}
		next := d.untaken()
		d.round = next.tips()
		for h := range next.pick(d.rules.IsUrgent).inOrder() {
			if !yield(h) {
				return
			}
		}
		d.untaken().inOrder()(yield)
	}
}

// Len returns the number of writes that were taken.
func (b *Batch) Len() int { return len(b.writes) }

// putOffLeading puts off the first of some writes, up to one that may be decided now. It returns the rest.
func (d *Draft) putOffLeading(writes []*Write) []*Write {
	for ; len(writes) > 0; writes = writes[1:] {
		w := writes[0]
		site := d.turns.siteOf(w)
		if !d.turns.mustWait(site) && !d.dependsOnOthers(site, w, d.turns.tickets) {
			break
		}
		// A session that moves on may pass its writes in a site's backlog, but not those that wait for another's sake.
		d.turns.putOff(site, w, d.rules.Alters(d.tables, w, !d.turns.hadShare(site)))
		d.putOff.Add(1)
	}
	return writes
}

// dependsOnOthers reports whether a site's next write depends on one that another site has had put off before some ticket.
func (d *Draft) dependsOnOthers(s *site, w *Write, ticket uint64) bool {
	earlier := func(o *site) bool { return o != s && o.waiting[0].ticket < ticket }
	return slices.ContainsFunc(d.turns.waiting, earlier) && d.turns.altersBefore(ticket, d.rules.DependsOn(d.tables, w))
}

// giveTurn executes some of the writes that were put off, of the site that has had the least time. If that one
// must wait for another, the next goes on: a block for each would leave the commit group with a few writes a round trip.
func (d *Draft) giveTurn(out *blockMaker) {
	canGoOn := func(s *site) bool {
		return len(s.waiting) > 0 && !d.dependsOnOthers(s, s.waiting[0].Write, s.waiting[0].ticket)
	}
	out.expected = min(int(d.putOff.Load()), BlockEntriesMax)
	var site *site
	for left, until := out.expected, d.turns.spent+siteShare; left > 0 && d.turns.spent < until; left-- {
		if site == nil || !canGoOn(site) {
			site = d.turns.next(canGoOn) // the oldest write waits for nothing
		}
		d.putOff.Add(-1)
		if _, ok := out.addAll([]*Write{d.turns.resume(site)}); !ok {
			return
		}
	}
	out.flush()
}
