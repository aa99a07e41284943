package history

import (
	"cmp"
	"net/http"
	"slices"
)

// judgeCalendar checks that a calendar is free of overlaps, and that its committed part is the committed
// state at one commit number which the client's session and the clock allow.
func (c *checker) judgeCalendar(e *Event) {
	op := e.Op
	floor := c.floor(op)
	if op.Code == http.StatusNotFound {
		c.judgeResource(e)
		return
	}
	if !c.judgeHolds(e) {
		return
	}
	early := c.mayHaveEarly(e)
	steps := c.misfits(e, early)
	reach := c.timeline.reach(e.At)
	if commit, ok := firstFit(steps, floor, reach); ok {
		if c.session(op).see(commit); early {
			c.seeLines(e)
		}
		return
	}
	involved := c.oddOnes(op, floor)
	sessionless := *op
	sessionless.Stale = true
	if commit, ok := firstFit(c.misfits(&Event{At: e.At, Op: &sessionless}, early), 0, reach); ok {
		c.backward(e, involved, "shows the calendar of %s as of commit %d; they differ in %v", op.Key, commit, involved)
		return
	}
	c.fail(Final, e, involved, "%s shows a calendar of %s that fits no commit up to %d; from commit %d it differs in %v",
		op.Replica, op.Key, reach, floor, involved)
}

// seeLines notes the committed lines of a calendar that may lie ahead of the log.
func (c *checker) seeLines(e *Event) {
	for _, h := range e.Op.Holds {
		r := c.request(h.ID)
		i := slices.IndexFunc(r.versions, func(v version) bool { return clash(v.slots, []Slot{{Resource: e.Op.Key, Window: h.Window}}) })
		if h.State == Committed && i >= 0 {
			c.see(e, r.versions[i].from, row{booking: r.id})
		}
	}
}

// judgeHolds checks what can be said of a calendar's lines without knowing when it was served.
func (c *checker) judgeHolds(e *Event) bool {
	op := e.Op
	holds := slices.SortedFunc(slices.Values(op.Holds), func(a, b Hold) int { return cmp.Compare(a.Start, b.Start) })
	for i, h := range holds {
		r := c.request(h.ID)
		switch {
		case i > 0 && holds[i-1].overlaps(h.Window):
			c.fail(NoDoubleBook, e, ids(holds[i-1].ID, h.ID), "%s shows %s held by both %s and %s", op.Replica, op.Key, show(holds[i-1]), show(h))
		case !h.overlaps(op.Window) || h.State != Committed && h.State != Tentative:
			c.fail(Contract, e, ids(h.ID), "%s does not belong in a calendar of %v", show(h), op.Window)
		case r.firstCall > e.At:
			c.fail(ExactlyOnce, e, ids(h.ID), "%s shows booking %s, which nobody had sent", op.Replica, h.ID)
		case h.State == Tentative && op.CommittedView:
			c.fail(Final, e, ids(h.ID), "the committed view of %s shows the tentative booking %s", op.Replica, h.ID)
		case !op.CommittedView && c.knowsCancelled(op, r):
			c.fail(OwnWrites, e, ids(h.ID), "client %d cancelled %s or saw that committed, yet %s shows it holding %s", op.Client, h.ID, op.Replica, op.Key)
		default:
			c.sighted(e, r)
			continue
		}
		return false
	}
	return true
}

// A step says that from this commit on, a calendar is wrong in delta more ways than before it.
type step struct {
	commit uint64
	delta  int
}

// misfits returns, sorted, the steps in the number of lines by which the calendar in e differs from the
// committed state. A view with early results may have a line before its commit, and lack one whose end is on its way.
func (c *checker) misfits(e *Event, early bool) []step {
	op, reach := e.Op, c.timeline.reach(e.At)
	steps := []step{{0, 0}}
	for _, h := range op.Holds {
		if h.State == Committed {
			steps[0].delta++ // wrong except during its tenures
		}
	}
	for t := range c.timeline.tenures(op.Key, op.Window) {
		from, known := t.from, c.floorOf(op, row{booking: t.booking.id})
		if op.shows(t) {
			if from <= reach && early && c.mayBeEarly(e, from) {
				from = 0
			}
			if known < t.until || known == c.floor(op) {
				steps = append(steps, step{from, -1}, step{t.until, +1})
			}
			continue
		}
		if early && t.until <= reach && c.mayBeEarly(e, t.until) {
			continue
		}
		if from <= known && known > c.floor(op) {
			from = 0 // the client has seen it ahead of the log
		}
		if !op.CommittedView {
			// A tentative amend or cancel takes a committed hold out of this view.
			for _, change := range t.booking.changes {
				if change.firstCall < e.At {
					from = max(from, change.commit)
				}
			}
		}
		if from < t.until && !op.Paged {
			steps = append(steps, step{from, +1}, step{t.until, -1})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.commit, b.commit) })
	return steps
}

func (op *Op) shows(t *tenure) bool {
	return slices.Contains(op.Holds, Hold{t.booking.id, t.window, Committed})
}

// firstFit returns the lowest commit number from low to high at which the steps add up to nothing.
func firstFit(steps []step, low, high uint64) (commit uint64, ok bool) {
	wrong := 0
	for commit = low; commit <= high; commit = steps[0].commit {
		for len(steps) > 0 && steps[0].commit <= commit {
			wrong += steps[0].delta
			steps = steps[1:]
		}
		if wrong == 0 {
			return commit, true
		}
		if len(steps) == 0 {
			break
		}
	}
	return 0, false
}

// oddOnes names a few bookings in which a calendar differs from the committed state at the given commit.
func (c *checker) oddOnes(op *Op, commit uint64) (odd []string) {
	const oddOnesMax = 4
	var alive []Hold
	for t := range c.timeline.tenures(op.Key, op.Window) {
		if t.from <= commit && commit < t.until {
			alive = append(alive, Hold{t.booking.id, t.window, Committed})
			if !op.shows(t) {
				odd = append(odd, t.booking.id)
			}
		}
	}
	for _, h := range op.Holds {
		if h.State == Committed && !slices.Contains(alive, h) {
			odd = append(odd, h.ID)
		}
	}
	return odd[:min(len(odd), oddOnesMax)]
}
