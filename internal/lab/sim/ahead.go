package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/fold"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/wire"
)

// No time passes within a step, so a run's few hundred writes would all be replayed in one slice. With Options.Receipts a
// step of replay counts as much as hundreds do, and the camps return again and again to a log that only trickles.
// Receipts then go on top of tentative steps, writes pass them, and rollbacks undo them, as with a real backlog.

func (s *scenario) makeRoomForReceipts(c chance) {
	s.StepCost, s.ReceiptLag, s.Bulk = pick(c, ms/5, ms/2, 6*ms/5, 3*ms), 1, 0
}

func (m *machine) stepCost() time.Duration {
	if m.role == wire.Voter {
		return 0
	}
	return m.world.StepCost
}

func (w *world) startReturns() {
	for _, camp := range w.camps() {
		var leave func()
		leave = func() {
			away := w.between(0, 4*time.Second)
			if max(camp.up.cutUntil, camp.down.cutUntil) <= w.now { // or else it would end a longer cut
				w.cutFor(camp, away)
			}
			camp.starvedUntil = w.now + away + w.between(3*time.Second, 12*time.Second)
			w.afterFault(away+w.between(0, 2*time.Second), func() { w.handSlotTo(camp) })
			w.afterFault(camp.starvedUntil-w.now+w.between(0, 3*time.Second), leave)
		}
		w.afterFault(w.between(3*time.Second, 6*time.Second), leave)
	}
}

// glancedWritesMax leaves the views of a longer run to the crews' reads. Beside a thief's flood, glances would take many minutes.
const glancedWritesMax = 2000

// unaskedRate has the camps of half those runs take a few receipts for a flood. It is zero for the usual rate, which no run reaches.
func (m *machine) unaskedRate() int {
	if cost := m.stepCost(); !m.world.noFloods && (cost == ms/2 || cost == 3*ms) {
		return 8
	}
	return 0
}

// mayGlance now and then reads a view that has just moved, as a client without a session could. The crews' own
// reads are too far apart to fall between two slices.
func (p *process) mayGlance() {
	w := p.world
	if p.machine.stepCost() == 0 || p.machine.stolen() || !p.log().View().Mixed() || len(w.ledger.writes) > glancedWritesMax || !w.oneIn(8) {
		return
	}
	p.after(0, func() {
		_ = p.call(func(sv *replica.Service) error {
			reader, err := sv.Read(new(session.Session), replica.Tentative)
			if err != nil {
				return err
			}
			w.tally["views with receipts due"] += count(p.log().View().Due() > 0)
			p.checkTentative()
			p.checkNoReceiptIsLeft()
			for _, c := range w.clients {
				if c.owner != nil && c.owner.device == 0 {
					c.owner.checkBeliefs(p, reader)
				}
			}
			return nil
		})
	})
}

// checkNoReceiptIsLeft holds a view that has nothing to do to all the receipts that have come.
func (p *process) checkNoReceiptIsLeft() {
	log, view := p.log(), p.log().View()
	deferred := view.DefersReceipts() && p.machine.unaskedRate() != 0
	if p.world.tally["views that defer receipts"] += count(deferred); deferred || view.Due() > 0 || view.LacksReceipts() || log.Stopped() != nil {
		return
	}
	for _, tip := range log.Tips() {
		if tip.Seq = log.Final(tip.Stream); !log.IsCommitted(tip) && !view.IsFinal(tip) {
			p.violate("view", "has the receipt of %v, which it neither shows nor has due", tip)
		}
	}
}

// A statedRow is a booking as some commit has left it.
type statedRow struct {
	schema.Row
	commit bayou.CSN
}

// checkRowsThatStand holds a view with receipts to the results that it gives, in whatever order it has applied them.
// Unlike a plain replay, it shares no code with the overlay.
func (p *process) checkRowsThatStand(view *bayou.View) {
	l, shown, latest := p.world.ledger, view.Tentative(), map[string]statedRow{}
	for _, step := range view.ReceiptSteps() {
		w, _ := view.Execution(step)
		e := l.at(l.writes[w.Name].commit)
		for _, part := range partsOfResult(e.id, e.result) {
			if known, _ := shown.Lookup(part.ID); l.first[e.ID] != e.commit || l.first[part.ID] != e.commit {
				continue // a later copy's result need not be shown
			} else if known.Commit != uint64(e.commit) {
				p.violate("P4", "has the receipt of %s, commit %d, and shows it as %+v%s%s", part.ID, e.commit, known, l.storyOf(part.ID), p.tailOf(part.ID))
			}
			for _, row := range e.of(part.ID).rows() {
				latest[row.ID] = statedRow{row, e.commit}
			}
		}
	}
	edits := p.tentativeEdits(view)
	for _, id := range slices.Sorted(maps.Keys(latest)) {
		stated := latest[id]
		edit, edited := edits[id]
		if first := l.first[edit.by]; first != 0 && first < stated.commit {
			edited = false // its id was taken by then, so it can change the stated row no further
		}
		row, _ := shown.Row(id)
		b, _ := shown.Booking(id)
		fault := ""
		switch version, has := shown.Lookup(row.Version); {
		case hasEnded(&stated.Row):
			if row.Status == schema.StatusActive {
				fault = "a receipt has ended"
			}
		case edited && hasEnded(&edit.Row) && row.Status == schema.StatusLost && stated.Status == schema.StatusLost: // there was nothing to end
		case edited && edit.Status == schema.StatusLost && row.Labels == edit.Labels && row.Noted == edit.Noted: // a lost book's labels are all that it set
		case edited && edit.Status == schema.StatusLost && stated.Status == schema.StatusActive: // the edit is shown as rejected, and the book was not lost after all
		case edited && !hasEnded(&row) && version.Commit != 0 && (hasEnded(&edit.Row) || l.first[edit.by] == 0 || l.first[edit.by] > view.Early()):
			fault = "the tentative result of " + edit.by + " has changed"
		case row.Version != stated.Version && l.first[row.Version] < stated.commit && (version.Commit != 0 || !b.Tentative || row.Version == id):
			fault = "a later receipt has changed"
		case row.Version == stated.Version && (version.Commit != 0 || !has) && (b.Tentative || !sameHours(row.Slots, stated.Slots)) && !l.changedSince(id, stated.commit):
			fault = "is final"
		}
		if fault != "" {
			p.violate("P4", "shows %+v (tentative: %t), which %s; commit %d left %+v%s%s", row, b.Tentative, fault, stated.commit, stated.Row, l.storyOf(id), p.tailOf(id))
		}
	}
}

// checkResultsThatStand demands that a waiting write is pending once a receipt has taken a slot of the row that it has left.
func (p *process) checkResultsThatStand(view *bayou.View) {
	var res schema.Result
	for i := range view.Len() {
		w, result := view.Execution(i)
		for _, part := range partsOfResult(w.ID, result) {
			known, _ := view.Tentative().Lookup(part.ID)
			if known.Commit != 0 || known.Depth != i || view.IsDisplaced(i) || res.Decode(part.Result) != nil || res.Outcome != schema.Booked {
				continue
			}
			if b, _ := view.Tentative().Booking(cmp.Or(res.Booking(), part.ID)); b.Version == part.ID && b.Tentative && len(b.Slots) < len(res.Slots()) {
				p.violate("P8", "gives %s the result %s, though its booking is %+v%s", part.ID, visible(part.Result), b, p.storyOf(b.ID))
			}
		}
	}
}

func hasEnded(row *schema.Row) bool {
	return row.Status != schema.StatusActive && row.Status != schema.StatusLost
}

func sameHours(a, b []schema.Slot) bool {
	return slices.EqualFunc(a, b, func(a, b schema.Slot) bool { return fold.Same(a.Resource, b.Resource) && a.Window == b.Window })
}

// An editedRow is a booking as some tentative result leaves it.
type editedRow struct {
	schema.Row
	by string // the write's id
}

// tentativeEdits names for each booking the last write that has changed it, and whose result is still tentative.
func (p *process) tentativeEdits(view *bayou.View) map[string]editedRow {
	edits := map[string]editedRow{}
	var res schema.Result
	for i := range view.Len() {
		w, result := view.Execution(i)
		for _, part := range partsOfResult(w.ID, result) {
			if res.Decode(part.Result) != nil {
				continue
			}
			known, _ := view.Tentative().Lookup(part.ID)
			for _, e := range res.Effects {
				if e.Kind != schema.PutBooking || !e.Changed || e.Booking == "" {
					continue
				}
				left := e.Row(part.ID, res.By)
				confirms := func(row schema.Row) bool {
					return row.ID == left.ID && row.Version == left.Version && row.Labels == left.Labels && row.Noted == left.Noted && sameHours(row.Slots, left.Slots)
				}
				if row, _ := view.Tentative().Row(e.Booking); known.Commit == 0 && !view.IsFinal(w.Name) {
					edits[e.Booking] = editedRow{left, part.ID}
				} else if confirms(row) || known.Commit != 0 && slices.ContainsFunc(p.world.ledger.at(bayou.CSN(known.Commit)).rows(), confirms) {
					delete(edits, e.Booking) // it was overwritten in the view, and the receipt has only confirmed that row
				}
			}
		}
	}
	return edits
}
