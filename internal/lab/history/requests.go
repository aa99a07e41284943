package history

import (
	"cmp"
	"net/http"
	"reflect"
	"slices"
	"time"

	"emberline/client"
)

// A request is all that is known about one write id.
type request struct {
	id        string
	bodies    []*body // more than one if the id was reused
	firstCall time.Duration
	acks      []ack
	wentAhead bool       // it was sent as urgent, and not told that it must queue
	changes   []*request // the amends, cancels and diverts that name it

	made *Booking // what a committed read showed of its booking, if the id was reused

	commit    uint64 // of its first log entry, or never
	winner    *body  // the body of that entry; nil if the result fits more than one
	claimant  *body  // the first that was answered with that entry's result
	entries   int
	later     []uint64 // the commits of all entries but the first
	conflicts []uint64
	versions  []version // of the booking that it made
	downtime  *tenure   // or the service window

	witness string // a replica that showed it and then ran undisturbed to the end
}

// A body is one write as one author sent it. The same text from another author is a different write.
type body struct {
	write                 *client.Write
	author                string
	client                int // the first to send it
	firstCall, lastAnswer time.Duration
	copies                int // times sent and not refused: each may have been stored
	express               int // of those, the urgent ones that were not told to queue: each may have been stored twice
	acks                  int
	unheard               int      // copies whose refusal would stand, and whose tentative answer is not on the record
	sites                 []string // where those copies may have been accepted
}

// An ack is a 200 for one write.
type ack struct {
	body           *body
	client         int
	replica        string
	call, answered time.Duration
	outcome        string
	shown          *Result // the answer, if it is one that the replica gave without waiting for a commit
}

func (c *checker) request(id string) *request {
	r := c.requests[id]
	if r == nil {
		r = &request{id: id, firstCall: forever, commit: never}
		c.requests[id] = r
	}
	return r
}

func (r *request) body(op *Op, w *client.Write) *body {
	for _, b := range r.bodies {
		if b.author == op.Author && reflect.DeepEqual(b.write, w) {
			return b
		}
	}
	return nil
}

func (r *request) copies() (n int) {
	for _, b := range r.bodies {
		n += b.copies
	}
	return n
}

// entriesMax is how many entries of the log the copies can have made.
func (r *request) entriesMax() (n int) {
	for _, b := range r.bodies {
		n += b.entriesMax()
	}
	return n
}

func (b *body) entriesMax() int { return b.copies + b.express }

// target is the booking that an amend or a cancel names.
func target(w *client.Write) string {
	switch {
	case w.Amend != nil:
		return w.Amend.Booking
	case w.Cancel != nil:
		return w.Cancel.Booking
	}
	return ""
}

func (c *checker) learnSubmit(e *Event) {
	op := e.Op
	for i := range op.Writes {
		r, b := c.learnWrite(op, &op.Writes[i])
		b.lastAnswer = e.At
		if op.Code/100 != 4 {
			b.copies++
			b.sites = c.sites.addTo(b.sites, op)
			if op.Urgent && (len(op.Results) == 0 || op.Results[0].Queued == "") {
				b.express++
				c.expressCalls = append(c.expressCalls, op.Call)
			}
			if !op.Waited && (i >= len(op.Results) || op.Results[i].State != Tentative) {
				b.unheard++
			}
		}
		if op.Code == http.StatusOK {
			b.acks++
			a := ack{b, op.Client, op.Replica, op.Call, e.At, Pending, nil}
			if i < len(op.Results) {
				r.wentAhead = r.wentAhead || op.Urgent && op.Results[i].Queued == ""
				if a.outcome = op.Results[i].Outcome; op.Results[i].State == Tentative && !op.Waited {
					a.shown = &op.Results[i]
				}
			}
			r.acks = append(r.acks, a)
		}
	}
}

func (c *checker) learnWrite(op *Op, w *client.Write) (*request, *body) {
	r := c.request(w.ID)
	if len(r.bodies) == 0 {
		c.sent = append(c.sent, r)
	}
	b := r.body(op, w)
	if b == nil {
		b = &body{write: w, author: op.Author, client: op.Client, firstCall: op.Call}
		r.bodies = append(r.bodies, b)
		named := ids(target(w))
		if w.Book != nil {
			named = w.Book.Divert
		}
		for _, booking := range named {
			changed := c.request(booking)
			changed.changes = append(changed.changes, r)
		}
	}
	b.firstCall = min(b.firstCall, op.Call)
	r.firstCall = min(r.firstCall, op.Call)
	return r, b
}

func (c *checker) judgeSubmit(e *Event) {
	op := e.Op
	c.noteBatch(e)
	for i := range op.Writes {
		c.tellOwner(e, i)
	}
	switch {
	case op.Code == http.StatusOK:
		c.judgeAcks(e)
		c.judgePace(e)
	case op.Code == http.StatusConflict && c.mayClash(e):
	case op.Code == 0 && c.faults.mayBeSilent(op.Replica, op.Call, e.At):
	default:
		c.fail(AlwaysWritable, e, ids(op.Writes[0].ID), "%s was running and answered a valid write with %d: %s", op.Replica, op.Code, op.Problem)
	}
}

// mayClash reports whether some write of the op has an id under which a different one had been sent.
func (c *checker) mayClash(e *Event) bool {
	for i := range e.Op.Writes {
		w := &e.Op.Writes[i]
		if r := c.request(w.ID); r.hadRival(r.body(e.Op, w), e.At) {
			return true
		}
	}
	return false
}

func (r *request) hadRival(b *body, at time.Duration) bool {
	return slices.ContainsFunc(r.bodies, func(other *body) bool { return other != b && other.copies > 0 && other.firstCall < at })
}

func (c *checker) judgeAcks(e *Event) {
	op := e.Op
	if len(op.Results) != len(op.Writes) {
		c.fail(Contract, e, ids(op.Writes[0].ID), "%d writes got %d results", len(op.Writes), len(op.Results))
		return
	}
	s := c.session(op)
	before, held := *s, c.claimed(e)
	passes := op.Urgent && len(op.Results) == 1 && op.Results[0].Queued == ""
	var batch precedent
	for i, got := range op.Results {
		r := c.request(op.Writes[i].ID)
		b := r.body(op, &op.Writes[i])
		c.judgeOrder(e, r, batch, "earlier in the same batch")
		if passes {
			c.judgeUrgent(e, r, b.write)
		} else {
			c.judgeOrder(e, r, c.origin(op.Replica).held(op.Call, e.At, c.faults), "acknowledged earlier by the same replica")
		}
		c.judgeOrder(e, r, c.precedentAt(before.floor), "which the client had already seen committed")
		if got.Outcome != Pending {
			c.judgeBlindness(e, r, b, held.floor)
		}
		if got.Outcome != Pending && !passes {
			c.judgeSessionOrder(e, r, b, held.wrote)
		}
		var floor uint64
		if !op.Stale {
			floor = max(before.base, s.early[row{result: r.id}])
		}
		c.judgeAnswer(e, r, b, got, floor)
		c.streams[op.Client].acknowledge(got)
		batch = batch.raise(r)
		s.wrote = s.wrote.raise(c.past(op.Replica).latest.Site, r)
	}
	c.origin(op.Replica).acknowledge(batch, op.Call, e.At, c.faults)
	if op.Waited || len(op.Results) == 0 || op.Results[0].Outcome == Pending {
		return
	}
	if !op.Stale {
		s.covers[op.Replica] = cover{s.base, s.wrote, op.Call}
	}
	if r := c.request(op.Writes[0].ID); r.copies() == 1 && r.commit != never && !passes {
		o := c.origin(op.Replica)
		o.delivered = append(o.delivered, stretch{op.Replica, op.Call, e.At})
	}
}

// judgeAnswer holds the answer to a write to that write, which may have lost its id to another.
func (c *checker) judgeAnswer(e *Event, r *request, b *body, got Result, floor uint64) {
	switch {
	case got.Outcome == Conflict:
		c.judgeConflict(e, r, b, got, floor)
	case got.State == Committed && cmp.Or(r.winner, r.claimant, b) != b,
		len(r.bodies) > 1 && got.Outcome != Pending && !fits(b.write, got):
		c.fail(ExactlyOnce, e, ids(r.id), "%s answered a write with %s, the result of a different one", e.Op.Replica, show(got))
	default:
		if got.State == Committed {
			r.claimant = b
		}
		c.judgeResult(e, r, got, floor)
	}
}

// judgeConflict is judgeResult for an answer which says that b has lost its id.
func (c *checker) judgeConflict(e *Event, r *request, b *body, got Result, floor uint64) {
	op := e.Op
	asRejection := got
	asRejection.Outcome = Rejected
	switch {
	case got.ID != r.id || !wellFormed(asRejection):
		c.fail(Contract, e, ids(r.id), "%s is no result for %s", show(got), r.id)
	case !r.hadRival(b, e.At):
		c.fail(ExactlyOnce, e, ids(r.id), "%s called %s a conflict, but no different write had been sent", op.Replica, r.id)
	case got.State == Committed && (r.winner == b || !slices.Contains(r.conflicts, got.Commit)):
		c.fail(Final, e, ids(r.id), "%s showed %s, but the final log has no such conflict", op.Replica, show(got))
	case got.State == Committed:
		c.seeCommitted(e, r, got)
	case r.commit <= floor && r.winner == b:
		c.fail(OwnWrites, e, ids(r.id), "client %d had seen commit %d, yet %s calls commit %d (%s) a tentative conflict", op.Client, floor, op.Replica, r.commit, r.id)
	default:
		c.sighted(e, r)
	}
}

// claimed returns what a replica that gives a write an outcome must have held when it accepted it.
// That is the whole session, unless the answer waited for the commit: the write may then have been
// pending at first. Then, and if the answer is stale, only what the same process had covered earlier is certain.
func (c *checker) claimed(e *Event) cover {
	s := c.session(e.Op)
	if !e.Op.Waited && !e.Op.Stale {
		return cover{floor: s.base, wrote: s.wrote}
	}
	if earlier := s.covers[e.Op.Replica]; c.faults.keptMemory(e.Op.Replica, earlier.since, e.At) {
		return earlier
	}
	return cover{}
}

// judgeBlindness checks that a replica which took b under a reused id could not have known better.
func (c *checker) judgeBlindness(e *Event, r *request, b *body, floor uint64) {
	if b.copies > 1 {
		return // another copy of b may have reached the replica from a peer, making this one a retry
	}
	// Only voters keep every write. Another replica may have said pending, which a client that waits doesn't see.
	role := c.past(e.Op.Replica).latest.Role
	couldTell := !e.Op.Waited || role != "camp" && role != "laptop"
	if couldTell && r.commit <= floor && r.winner != nil && r.winner != b {
		c.fail(ExactlyOnce, e, ids(r.id), "%s took a different write under %s, which it knew as commit %d, instead of answering 409", e.Op.Replica, r.id, r.commit)
		return
	}
	for _, a := range r.acks {
		// After a restart, a write that waited may have been accepted before the disk was read.
		if a.body != b && c.stillHolds(a, e) && (!e.Op.Waited || c.faults.keptMemory(a.replica, a.call, e.At)) {
			c.fail(ExactlyOnce, e, ids(r.id), "%s took a second, different write under %s instead of answering 409", a.replica, r.id)
			return
		}
	}
}

// stillHolds reports whether e went to the replica that had earlier executed and acknowledged a, on the same disk.
func (c *checker) stillHolds(a ack, e *Event) bool {
	return a.replica == e.Op.Replica && a.outcome != Pending && a.answered < e.Op.Call && c.faults.keptDisk(a.replica, a.call, e.At)
}

// judgeLosses looks for acknowledged writes that the final log lacks.
func (c *checker) judgeLosses() {
	for _, r := range c.sent {
		var acked, kept []*body
		var keeper string
		var example ack
		for _, a := range r.acks {
			if !slices.Contains(acked, a.body) {
				acked = append(acked, a.body)
			}
			if replica, ok := c.faults.keeper(a); ok && !slices.Contains(kept, a.body) {
				kept, keeper, example = append(kept, a.body), replica, a
			}
		}
		c.report.Acknowledged += len(acked)
		logged := min(r.entries, 1) + len(r.conflicts)
		switch {
		case logged >= len(acked):
		case logged < len(kept):
			c.fail(Durable, &Event{At: example.answered}, ids(r.id),
				"%s acknowledged %s and the disk of %s kept it, but the final log has %d of the %d different writes under that id",
				example.replica, r.id, keeper, logged, len(acked))
		case logged == 0 && r.witness != "":
			c.fail(ExactlyOnce, &Event{At: r.acks[0].answered}, ids(r.id), "%s never committed, though %s held it and ran to the end", r.id, r.witness)
		default:
			c.report.Excused += len(acked) - logged
		}
	}
}
