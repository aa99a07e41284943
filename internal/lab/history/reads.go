package history

import (
	"net/http"
	"slices"
	"strings"

	"emberline/client"
)

// judgeResult checks a result that a replica gave for r to a client who had seen commit floor.
func (c *checker) judgeResult(e *Event, r *request, got Result, floor uint64) {
	op := e.Op
	switch {
	case got.ID != r.id || !wellFormed(got):
		c.fail(Contract, e, ids(r.id), "%s is no result for %s", show(got), r.id)
	case r.firstCall > e.At:
		c.fail(ExactlyOnce, e, ids(r.id), "%s has a result for %s, which nobody had sent", op.Replica, r.id)
	case got.State == Committed:
		c.judgeCommitted(e, r, got)
	case op.CommittedView:
		c.fail(Final, e, ids(r.id), "the committed view of %s shows %s as tentative", op.Replica, r.id)
	case r.commit <= floor && (op.Kind != Submit || got.Outcome != Pending):
		c.backward(e, ids(r.id), "shows commit %d (%s) as tentative", r.commit, r.id)
	default:
		c.sighted(e, r)
		c.judgeCover(e, r, got)
	}
}

func wellFormed(r Result) bool {
	if (r.Outcome == Booked) != (len(r.Slots) > 0) {
		return false
	}
	decided := r.Outcome == Booked || r.Outcome == Applied || r.Outcome == Rejected
	if r.State == Committed {
		return r.Commit > 0 && decided && r.CoveredBy == ""
	}
	return r.State == Tentative && r.Commit == 0 && (decided || r.Outcome == Pending)
}

// sighted notes that a replica holds r. Unless it dies later, r has a copy that was never destroyed.
func (c *checker) sighted(e *Event, r *request) {
	if r.commit == never && c.faults.keptMemory(e.Op.Replica, e.Op.Call, forever) {
		r.witness = e.Op.Replica
	}
}

func (c *checker) judgeCommitted(e *Event, r *request, got Result) {
	if r.commit == never {
		c.fail(Final, e, ids(r.id), "%s showed %s, but the final log lacks it", e.Op.Replica, show(got))
		return
	}
	if want := c.log[r.commit-1].Result; !sameResult(got, want) {
		c.fail(Final, e, ids(r.id), "%s showed %s, but the final log has %s", e.Op.Replica, show(got), show(want))
		return
	}
	c.seeCommitted(e, r, got)
}

// seeCommitted raises the client's floor to a result that is in the final log, if it could have been there by then.
func (c *checker) seeCommitted(e *Event, r *request, got Result) {
	if reach := c.timeline.reach(e.At); got.Commit > reach {
		c.fail(OneOrder, e, ids(r.id, c.log[reach].Result.ID), "%s was shown as commit %d before commit %d had been sent", r.id, got.Commit, reach+1)
		return
	}
	if got.Commit == r.commit {
		c.see(e, got.Commit, c.rowsOf(r)...)
	} else {
		c.see(e, got.Commit)
	}
	for _, commit := range got.Conflicts {
		if !slices.Contains(r.conflicts, commit) {
			c.fail(Final, e, ids(r.id), "%s lists commit %d as a conflict, and the final log does not", r.id, commit)
			return
		}
		c.see(e, commit)
	}
}

func sameResult(a, b Result) bool {
	return a.ID == b.ID && a.State == b.State && a.Commit == b.Commit && a.Outcome == b.Outcome && slices.Equal(a.Slots, b.Slots) &&
		(a.State != Committed || a.Cause == b.Cause && a.Breach == b.Breach)
}

func (c *checker) judgeResultRead(e *Event) {
	op := e.Op
	r, floor := c.request(op.Key), c.floorOf(op, row{result: op.Key})
	if op.Code == http.StatusOK {
		got := op.Results[0]
		c.judgeResult(e, r, got, floor)
		for _, commit := range r.conflicts {
			if commit <= floor && !slices.Contains(got.Conflicts, commit) {
				c.fail(ExactlyOnce, e, ids(r.id), "client %d had seen commit %d, yet %s does not list its conflict at %d", op.Client, floor, r.id, commit)
			}
		}
		return
	}
	switch {
	case r.commit <= floor:
		c.backward(e, ids(r.id), "does not know commit %d (%s)", r.commit, r.id)
	case op.CommittedView:
	case c.owns(op, r):
		c.fail(OwnWrites, e, ids(r.id), "client %d wrote %s, yet %s does not know it", op.Client, r.id, op.Replica)
	case slices.ContainsFunc(r.acks, func(a ack) bool { return c.stillHolds(a, e) }):
		c.fail(Durable, e, ids(r.id), "%s acknowledged %s and kept its disk, yet does not know it", op.Replica, r.id)
	}
}

func (c *checker) judgeBooking(e *Event) {
	op := e.Op
	r, floor, got := c.request(op.Key), c.floorOf(op, row{booking: op.Key}), op.Booking
	if op.Code == http.StatusNotFound {
		if len(r.versions) > 0 && r.versions[0].from <= floor {
			c.backward(e, ids(r.id), "lacks booking %s, made by commit %d", r.id, r.commit)
		}
		return
	}
	if got.Status != Active && got.Status != Cancelled && got.Status != Diverted || got.State != Committed && got.State != Tentative {
		c.fail(Contract, e, ids(r.id), "%s is no booking", show(got))
		return
	}
	if got.Status == Active && !op.CommittedView && c.knowsCancelled(op, r) {
		c.fail(OwnWrites, e, ids(r.id), "client %d cancelled %s or saw that committed, yet %s shows it active", op.Client, r.id, op.Replica)
		return
	}
	diverts := func(change *request) bool { return change.firstCall < e.At && change.id == got.Version }
	if got.Status == Diverted && !slices.ContainsFunc(r.changes, diverts) {
		c.fail(Rules, e, ids(r.id, got.Version), "%s shows %s as diverted by %s, which does not name it", op.Replica, r.id, got.Version)
		return
	}
	if got.State == Tentative {
		if op.CommittedView {
			c.fail(Final, e, ids(r.id), "the committed view of %s shows booking %s as tentative", op.Replica, r.id)
		}
		c.sighted(e, r)
		return
	}
	standIn := got.Version != r.id && c.mayBeEarly(e, r.commit) // an early edit has come, and the book has not
	if r.winner != nil && r.winner.write.Book != nil && !r.winner.made(got) && !standIn {
		c.fail(ExactlyOnce, e, ids(r.id), "%s shows booking %s with an author or a note that it was not made with: %s", op.Replica, r.id, show(got))
		return
	}
	if got.Version == "" {
		c.fail(Contract, e, ids(r.id), "%s shows booking %s without a version", op.Replica, r.id)
	}
	stale := false
	for i, v := range r.versions {
		if !v.matches(got) || v.from > c.timeline.reach(e.At) {
			continue
		}
		if i+1 == len(r.versions) || r.versions[i+1].from > floor {
			c.see(e, v.from, row{booking: r.id})
			return
		}
		stale = true
	}
	if stale {
		c.backward(e, ids(r.id), "shows booking %s as it was before: %s", r.id, show(got))
		return
	}
	c.fail(Final, e, ids(r.id), "%s shows booking %s as %s, which it had never been in the committed order", op.Replica, r.id, show(got))
}

func (v version) matches(b *Booking) bool {
	if b.Status != Active {
		return v.cancelled && v.diverted == (b.Status == Diverted)
	}
	return !v.cancelled && slices.Equal(v.slots, b.Slots) && (b.Version == "" || b.Version == v.id)
}

// knowsCancelled reports whether any tentative view served to the client must contain a cancel of the booking.
func (c *checker) knowsCancelled(op *Op, booking *request) bool {
	for _, change := range booking.changes {
		cancel := change.bodies[0].write.Cancel
		if len(change.bodies) > 1 || cancel == nil {
			continue
		}
		seen := change.commit <= c.floorOf(op, row{result: change.id})
		// A cancel that names a version may be rejected, so only its commit tells.
		if cancel.IfVersion == "" && (seen || c.owns(op, change)) || seen && c.log[change.commit-1].Result.Outcome == Applied {
			return true
		}
	}
	return false
}

// judgeResource checks that a resource which is shown as committed is as some put left it, between the floor and the reach.
func (c *checker) judgeResource(e *Event) {
	op := e.Op
	puts, floor, got := c.timeline.puts[op.Key], c.floorOf(op, row{resource: op.Key}), op.Resource
	switch {
	case got == nil:
		if len(puts) > 0 && puts[0].from <= floor {
			c.backward(e, nil, "lacks resource %s, put by commit %d", op.Key, puts[0].from)
		}
		return
	case got.State != Committed:
		if op.CommittedView {
			c.fail(Final, e, nil, "the committed view of %s shows resource %s as tentative", op.Replica, op.Key)
		}
		return
	}
	reach := c.timeline.reach(e.At)
	current := currentPut(puts, floor)
	matches := func(p put) bool { return p.from <= reach && alike(p.resource, &got.Resource) }
	if i := slices.IndexFunc(puts[current:], matches); i >= 0 {
		c.see(e, puts[current+i].from, row{resource: op.Key})
	} else if slices.ContainsFunc(puts[:current], matches) {
		c.backward(e, nil, "shows resource %s as it was before: %s", op.Key, show(got))
	} else {
		c.fail(Final, e, nil, "%s shows %s, which that resource had never been in the committed order", op.Replica, show(got))
	}
}

func (c *checker) judgeLogPage(e *Event) {
	op := e.Op
	s := c.session(op)
	if len(op.Entries) == 0 && op.After < c.floor(op) {
		c.backward(e, nil, "has nothing in its log after %d", op.After)
	}
	reach := c.timeline.reach(e.At)
	for i, got := range op.Entries {
		commit, id := op.After+uint64(i)+1, got.Result.ID
		switch {
		case got.Commit != commit:
			c.fail(OneOrder, e, ids(id), "the log of %s has commit %d where %d belongs", op.Replica, got.Commit, commit)
		case commit > reach:
			c.fail(OneOrder, e, ids(id), "%s has commit %d (%s), but only the first %d of the final log had been sent by then", op.Replica, commit, id, reach)
		case !sameResult(got.Result, c.log[commit-1].Result):
			c.fail(OneOrder, e, ids(id, c.log[commit-1].Result.ID), "the log of %s has %s, but the final log has %s", op.Replica, show(got.Result), show(c.log[commit-1].Result))
		case got.Write != nil && !c.belongs(got):
			c.fail(ExactlyOnce, e, ids(id), "the log of %s has a write at commit %d that does not belong there: %s", op.Replica, commit, show(got.Write))
		default:
			s.see(commit)
			continue
		}
		return
	}
}

// belongs reports whether an entry can have its write. That of a declined one has no id, and must have been sent as urgent.
func (c *checker) belongs(e Entry) bool {
	if e.Write.ID != e.Result.ID {
		return false
	} else if e.Result.Outcome != Declined {
		return c.request(e.Write.ID).mayLog(e.Commit, e.Write)
	}
	named := *e.Write
	for id, r := range c.requests {
		if named.ID = id; slices.ContainsFunc(r.bodies, func(b *body) bool { return b.express > 0 && alike(b.write, &named) }) {
			return true
		}
	}
	return false
}

// byPrimary reports whether no client sent r, and its id is of the kind with which the primary switches a hold.
func (r *request) byPrimary() bool { return len(r.bodies) == 0 && strings.HasPrefix(r.id, "hold.") }

// mayLog reports whether w can be the write of r's entry at the given commit.
func (r *request) mayLog(commit uint64, w *client.Write) bool {
	if r.byPrimary() {
		return w.SwitchHold != nil
	}
	for _, b := range r.bodies {
		if alike(b.write, w) && (commit != r.commit || r.winner == nil || r.winner == b) {
			return true
		}
	}
	return false
}
