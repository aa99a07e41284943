package history

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// SilenceLimit is how long a replica may show a result that it has not told on an open stream.
const SilenceLimit = 5 * time.Second

// A stream is all that one client has heard, over one connection after another.
type stream struct {
	opened *Event // the Op of the present connection, or nil between two
	prefix string
	// heard is the commit of the latest event. Before the first, the stream owes nothing up to start.
	heard, start uint64
	shownAt      string             // the replica of all its connections so far, if that is one
	seen         uint64             // the connection's token covered the log up to here
	early        map[string]bool    // writes whose commit it has told ahead of the log
	beliefs      map[string]*belief // by write, until its commit is heard
}

// A belief is what a client may think of one of its writes.
type belief struct {
	told []Result // the latest event, and the acknowledgements since
	// other is a result that is not among those, and that the stream's replica has shown in every read since then.
	other Result
	since time.Duration
}

func (c *checker) openStream(e *Event) {
	op := e.Op
	s := c.streams[op.Client]
	if s == nil || op.LastEvent == "" {
		s = &stream{prefix: op.Key, shownAt: op.Replica, early: map[string]bool{}, beliefs: map[string]*belief{}}
		c.streams[op.Client] = s
	} else {
		c.report.Met["resumed stream"]++
	}
	if s.shownAt != op.Replica {
		s.shownAt = ""
	}
	if op.LastEvent == "" {
		s.start = c.timeline.reach(e.At)
	}
	if s.opened, s.seen = e, op.Seen; c.sessions[op.Client] != nil && c.sessions[op.Client].floor >= s.seen {
		s.seen = min(s.seen, c.sessions[op.Client].base)
	}
}

// acknowledge notes the answer to a write. The client need not have a stream.
func (s *stream) acknowledge(got Result) {
	if s == nil || !strings.HasPrefix(got.ID, s.prefix) {
		return
	}
	if s.beliefs[got.ID] == nil {
		s.beliefs[got.ID] = &belief{}
	}
	s.beliefs[got.ID].told = append(s.beliefs[got.ID].told, got)
}

func (c *checker) judgeTold(e *Event) {
	told, got := e.Told, e.Told.Result
	s := c.streams[told.Client]
	switch {
	case s == nil:
		return // it never opened, and the refusals have been judged
	case told.Event == Drained:
		c.judgeGap(e, s, uint64(len(c.log)))
		return
	case s.opened == nil:
		return // its opening was malformed
	case told.Event == Closed:
		s.opened = nil
		return
	}
	c.report.Answers["event "+told.Event]++
	e = &Event{At: e.At, Op: s.opened.Op}
	switch {
	case !strings.HasPrefix(got.ID, s.prefix):
		c.fail(Contract, e, ids(got.ID), "a stream for %q tells of %s", s.prefix, got.ID)
	case told.Event == Committed:
		c.judgeCommitEvent(e, s, got, told.Early)
	case told.Event == Changed:
		c.judgeChangeEvent(e, s, got)
	default:
		c.fail(Contract, e, ids(got.ID), "%s sent an event of the kind %q", e.Op.Replica, told.Event)
	}
}

func (c *checker) judgeCommitEvent(e *Event, s *stream, got Result, early bool) {
	switch {
	case got.Commit == 0 || got.Commit > c.timeline.reach(e.At) || !sameResult(got, c.log[got.Commit-1].Result):
		c.fail(Final, e, ids(got.ID), "%s told of %s, which is not in the final log, or could not be by then", e.Op.Replica, show(got))
	case got.Commit <= s.heard:
		c.fail(Informed, e, ids(got.ID), "%s told client %d of commit %d after commit %d", e.Op.Replica, e.Op.Client, got.Commit, s.heard)
	case early && c.past(e.Op.Replica).latest.Role == "voter":
		c.fail(Informed, e, ids(got.ID), "%s, a voter, told of commit %d ahead of its log", e.Op.Replica, got.Commit)
	case early: // it must come again in its place
		c.report.Met["event ahead of the log"]++
		s.early[got.ID], s.beliefs[got.ID] = true, &belief{told: []Result{got}}
	default:
		c.judgeGap(e, s, got.Commit-1)
		s.heard, s.start = got.Commit, 0
		delete(s.beliefs, got.ID)
	}
}

// judgeGap checks that the stream has passed over nothing of its own up to the given commit.
func (c *checker) judgeGap(e *Event, s *stream, upTo uint64) {
	for _, missed := range c.log[min(max(s.heard, s.start), upTo):upTo] {
		if missed.Result.Outcome != Declined && strings.HasPrefix(missed.Result.ID, s.prefix) {
			c.fail(Informed, e, ids(missed.Result.ID), "the stream for %q never told of commit %d (%s)", s.prefix, missed.Commit, missed.Result.ID)
			return
		}
	}
}

func (c *checker) judgeChangeEvent(e *Event, s *stream, got Result) {
	op, r := e.Op, c.request(got.ID)
	lostID := got.Outcome == Conflict && len(r.bodies) > 1
	switch floor := max(s.heard, s.seen); {
	case got.State != Tentative || !wellFormed(got) && !lostID:
		c.fail(Contract, e, ids(r.id), "%s is no tentative result", show(got))
	case r.firstCall > e.At:
		c.fail(ExactlyOnce, e, ids(r.id), "%s told of %s, which nobody had sent", op.Replica, r.id)
	case (r.commit <= floor || s.early[r.id]) && !lostID:
		c.fail(OwnWrites, e, ids(r.id), "client %d had seen commit %d, yet an event from %s calls commit %d (%s) tentative", op.Client, floor, op.Replica, r.commit, r.id)
	default:
		if b := s.beliefs[r.id]; b != nil && !b.knows(got) {
			c.report.Met["event with a changed result"]++
		}
		s.beliefs[r.id] = &belief{told: []Result{got}}
		c.judgeCover(e, r, got)
	}
}

// knows reports whether the client has been told this result, or a final one.
func (b *belief) knows(got Result) bool {
	return slices.ContainsFunc(b.told, func(told Result) bool { return told.State == Committed || sameResult(told, got) })
}

// judgeSilence takes a read at the replica of its client's stream. A stream may merge quick changes, so it
// is at fault only once the replica has shown the same untold result for SilenceLimit.
func (c *checker) judgeSilence(e *Event) {
	op := e.Op
	s := c.streams[op.Client]
	if s == nil || s.opened == nil || s.opened.Op.Replica != op.Replica || s.opened.At > op.Call || op.CommittedView {
		return
	}
	r, b := c.request(op.Key), s.beliefs[op.Key]
	if b == nil || len(r.bodies) > 1 || r.commit <= s.heard {
		return
	}
	// A replica that lacks commits which the stream has covered must keep its tentative results to itself.
	number, _, shownMore := strings.Cut(s.opened.Op.LastEvent, ",")
	covered, _ := strconv.ParseUint(number, 10, 64)
	if shownMore && s.shownAt != op.Replica { // tokens are never opened, so that may be any commit by then
		covered = c.timeline.reach(s.opened.Op.Call)
	}
	behind := c.past(op.Replica).latest.Commit < covered
	if behind || len(op.Results) == 0 || op.Results[0].Outcome == Pending || b.knows(op.Results[0]) {
		b.other = Result{}
		return
	}
	switch got := op.Results[0]; {
	case !sameResult(got, b.other) || b.since < s.opened.At || c.faults.mayBeSilent(op.Replica, b.since, e.At):
		b.other, b.since = got, e.At
	case op.Call-b.since >= SilenceLimit:
		c.fail(Informed, e, ids(r.id), "client %d was last told %s; %s has shown %s for %v, and its open stream says nothing",
			op.Client, show(b.told[len(b.told)-1]), op.Replica, show(got), (op.Call - b.since).Round(time.Millisecond))
		delete(s.beliefs, r.id)
	}
}
