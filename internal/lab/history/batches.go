package history

import "slices"

// A tornBatch is one of which some writes committed and others never did.
type tornBatch struct {
	*Event
	kept, lost *request
}

// noteBatch looks at any batch, answered or not. Only a write that was sent once shows that this very batch was stored.
func (c *checker) noteBatch(e *Event) {
	if len(e.Op.Writes) < 2 {
		return
	}
	batch := tornBatch{Event: e}
	for _, w := range e.Op.Writes {
		if r := c.request(w.ID); r.commit == never {
			batch.lost = r
		} else if r.copies() == 1 {
			batch.kept = r
		}
	}
	switch refused := e.Op.Code/100 == 4; {
	case refused:
	case batch.kept != nil && batch.lost != nil:
		c.torn = append(c.torn, batch)
	case e.Op.Code == 0 && batch.kept != nil:
		c.report.Met["unanswered batch that committed"]++
	}
}

// judgeTornBatches excuses a batch only if its replica lost its disk, and no write that it took in between
// has committed. Such a write would have followed the whole batch.
func (c *checker) judgeTornBatches() {
	if c.settled == nil || !Agree(c.settled.Settled) {
		return // the rest may be yet to come
	}
	for _, batch := range c.torn {
		op := batch.Op
		followed := slices.ContainsFunc(c.origin(op.Replica).delivered, func(s stretch) bool {
			return s.from > batch.At && c.faults.keptDisk(op.Replica, op.Call, s.until)
		})
		if followed || c.faults.keptDisk(op.Replica, op.Call, forever) {
			c.fail(WholeBatch, batch.Event, ids(batch.kept.id, batch.lost.id), "of a batch of %d at %s, %s committed and %s never did",
				len(op.Writes), op.Replica, batch.kept.id, batch.lost.id)
		}
	}
}
