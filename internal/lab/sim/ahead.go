package sim

import (
	"time"

	"emberline/internal/replica"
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
			w.cutFor(camp, away)
			camp.starvedUntil = w.now + away + w.between(3*time.Second, 12*time.Second)
			w.afterFault(away+w.between(0, 2*time.Second), func() { w.handSlotTo(camp) })
			w.afterFault(camp.starvedUntil-w.now+w.between(0, 3*time.Second), leave)
		}
		w.afterFault(w.between(3*time.Second, 6*time.Second), leave)
	}
}

// mayGlance now and then reads a view that has just moved, as a client without a session could. The crews' own
// reads are too far apart to fall between two slices.
func (p *process) mayGlance() {
	w := p.world
	if p.machine.stepCost() == 0 || p.machine.stolen() || !p.log().View().Mixed() || !w.oneIn(8) {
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
			for _, c := range w.clients {
				if c.owner != nil && c.owner.device == 0 {
					c.owner.checkBeliefs(p, reader)
				}
			}
			return nil
		})
	})
}
