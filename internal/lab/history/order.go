package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"time"

	"emberline/client"
)

// A session is what one client's token must stand for, as far as its answers reveal.
type session struct {
	floor   uint64           // the client has seen this commit or a later one
	base    uint64           // likewise, and not ahead of the log: the tentative view owes it all commits up to here
	early   map[row]uint64   // the commits that it may have seen ahead of the log
	wrote   precedents       // of its writes since resetAt
	resetAt time.Duration    // it gave up on the writes acknowledged before this
	covers  map[string]cover // by replica
}

// A cover is as much of a session as a replica has shown that it holds.
type cover struct {
	floor uint64
	wrote precedents
	since time.Duration
}

func (c *checker) session(op *Op) *session {
	if op.Aside {
		return &c.aside
	}
	s := c.sessions[op.Client]
	if s == nil {
		s = &session{covers: map[string]cover{}}
		c.sessions[op.Client] = s
	}
	return s
}

func (s *session) see(commit uint64) { s.floor, s.base = max(s.floor, commit), max(s.base, commit) }

func (s *session) reset(at time.Duration) { s.wrote, s.resetAt = nil, at }

// floor is the lowest commit that the answer to a read may reflect.
func (c *checker) floor(op *Op) uint64 {
	if op.Stale {
		return 0
	}
	if op.CommittedView || op.Kind == ReadLog {
		return max(c.session(op).floor, c.past(op.Replica).floor)
	}
	return max(c.session(op).base, c.past(op.Replica).floor)
}

// backward reports an answer that lies below its floor.
func (c *checker) backward(e *Event, writes []string, format string, args ...any) {
	op, what := e.Op, fmt.Sprintf(format, args...)
	if seen, shown := c.session(op).floor, c.past(op.Replica).floor; shown > seen && op.Kind != Submit {
		c.fail(OldFolder, e, writes, "%s had served commit %d before it stopped, yet now it %s", op.Replica, shown, what)
	} else {
		c.fail(OwnWrites, e, writes, "client %d had seen commit %d, yet %s %s", op.Client, seen, op.Replica, what)
	}
}

// owns reports whether r is among the writes that the client of op is entitled to see.
func (c *checker) owns(op *Op, r *request) bool {
	if op.Aside || op.Stale {
		return false
	}
	for _, a := range r.acks {
		if a.client == op.Client && a.answered <= op.Call && a.answered > c.session(op).resetAt {
			return true
		}
	}
	return false
}

// A precedent is the last to commit of some set of writes. Whatever must follow them all must follow it.
type precedent struct {
	id     string
	commit uint64
}

func (p precedent) raise(r *request) precedent {
	if r.commit > p.commit {
		return precedent{r.id, r.commit}
	}
	return p
}

// precedents has the precedent of each site's writes. Its urgent ones have their own, since they may have an excuse that the others lack.
type precedents map[lane]precedent

type lane struct {
	site   string
	urgent bool
}

// raise returns a copy if there is any change, since a cover may share the map.
func (all precedents) raise(site string, r *request) precedents {
	l := lane{site, r.wentAhead}
	if r.commit <= all[l].commit {
		return all
	}
	raised := precedents{}
	maps.Copy(raised, all)
	raised[l] = all[l].raise(r)
	return raised
}

// judgeSessionOrder checks that r committed after its session's earlier writes. It may pass those of another
// site while the primary is working through a backlog of that site, since sites then take turns. That site must
// have had its share before r commits: a backlog that comes only afterwards may not have reached the primary at all.
func (c *checker) judgeSessionOrder(e *Event, r *request, b *body, wrote precedents) {
	for _, l := range slices.SortedFunc(maps.Keys(wrote), func(a, b lane) int { return cmp.Compare(wrote[a].commit, wrote[b].commit) }) {
		site, p := l.site, wrote[l]
		if r.commit < p.commit && p.commit != never && r.copies() == 1 && !slices.Contains(b.sites, site) && c.backlogged(site, e.Op.Call, r.commit) {
			c.report.Met["write that passed another site's backlog"]++
		} else if r.commit < p.commit && p.commit != never && c.mayWait(c.request(p.id), r.commit, b.write) {
			c.report.Met["write that passed an urgent one that waited"]++
		} else {
			c.judgeOrder(e, r, p, "in the client's session, which the replica claimed to cover")
		}
	}
}

// mayWait reports whether the primary may have declined an urgent write's express copy before another write took some commit. A write of
// its site that could free a slot or has hours under a duty limit, and was sent before it was answered, must have come in between. A write that names its booking never passes it.
func (c *checker) mayWait(urgent *request, commit uint64, passing *client.Write) bool {
	u := urgent.winner
	if !urgent.wentAhead || u == nil || !slices.ContainsFunc(c.log[:commit], func(entry Entry) bool { return entry.Result.Outcome == Declined }) {
		return false
	}
	if booking := cmp.Or(target(u.write), urgent.id); target(passing) == booking || passing.Book != nil && slices.Contains(passing.Book.Divert, booking) {
		return false
	}
	limited := slices.ContainsFunc(c.log[:urgent.commit-1], func(entry Entry) bool {
		b := c.request(entry.Result.ID).winner
		return b != nil && b.write.PutLimit != nil
	})
	return slices.ContainsFunc(c.log[commit:urgent.commit-1], func(entry Entry) bool {
		b := c.request(entry.Result.ID).winner
		frees := b != nil && b.firstCall <= u.lastAnswer && b.write.Seen == nil && (b.write.Book == nil || len(b.write.Book.Divert) > 0 || limited)
		return frees && slices.ContainsFunc(b.sites, func(s string) bool { return slices.Contains(u.sites, s) })
	})
}

// backlogged reports whether much has committed for a site, from just before the given time up to the given commit.
func (c *checker) backlogged(site string, at time.Duration, upTo uint64) bool {
	const many, justBefore, costly = 1000, 2 * time.Second, 8
	var head uint64
	for replica := range c.services {
		head = max(head, c.logOf(replica, at-justBefore, at-justBefore))
	}
	count := 0
	for _, entry := range c.log[min(head, upTo):upTo] {
		b := c.request(entry.Result.ID).winner
		if b == nil || !slices.Contains(b.sites, site) {
			continue
		}
		if count++; count >= many || slices.ContainsFunc(needsOf(b.write), func(n client.Need) bool { return len(n.Else) > costly }) {
			return true
		}
	}
	return false
}

func (c *checker) precedentAt(commit uint64) precedent {
	if commit == 0 || commit > uint64(len(c.log)) { // whoever was shown such a commit has been judged for it
		return precedent{}
	}
	return precedent{c.log[commit-1].Result.ID, commit}
}

// judgeOrder checks that r committed after p, which its origin held when accepting it. Only a write
// that was sent once has a known origin.
func (c *checker) judgeOrder(e *Event, r *request, p precedent, how string) {
	if r.commit >= p.commit || r.copies() != 1 {
		return
	}
	if p.commit == never {
		c.fail(Causality, e, ids(r.id, p.id), "%s is commit %d, but %s, %s, never committed", r.id, r.commit, p.id, how)
		return
	}
	c.fail(Causality, e, ids(r.id, p.id), "%s is commit %d, but %s, %s, is commit %d", r.id, r.commit, p.id, how, p.commit)
}

// judgeUrgent checks that a write which may pass the backlog has not passed those that it depends on: the
// writes of its replica that made or changed the booking which it names.
func (c *checker) judgeUrgent(e *Event, r *request, w *client.Write) {
	if c.origin(e.Op.Replica).held(e.Op.Call, e.At, c.faults).commit > r.commit {
		c.report.Met["urgent write that passed another"]++
	}
	booking := c.request(target(w))
	for _, earlier := range append(slices.Clip(booking.changes), booking) {
		held := slices.ContainsFunc(earlier.acks, func(a ack) bool { return c.stillHolds(a, e) })
		if held && earlier != r && booking.versionAt(earlier.commit).from == earlier.commit && earlier.acks[0].outcome != Rejected {
			c.judgeOrder(e, r, precedent{}.raise(earlier), "on which it depends")
		}
	}
}

// An origin follows the writes that one replica has acknowledged on its present disk.
type origin struct {
	replica string
	marks   []mark // rising in time, and in precedent while the disk is the same
	// delivered lists, in order of time, the acknowledgements of writes that can only have reached the log from here.
	delivered []stretch
}

type mark struct {
	precedent
	call, answered time.Duration
}

func (c *checker) origin(replica string) *origin {
	o := c.origins[replica]
	if o == nil {
		o = &origin{replica: replica}
		c.origins[replica] = o
	}
	return o
}

func (o *origin) acknowledge(p precedent, call, answered time.Duration, f *faults) {
	if f.keptDisk(o.replica, call, answered) && p.commit > o.held(answered, answered, f).commit {
		o.marks = append(o.marks, mark{p, call, answered})
	}
}

// held returns the precedent of the writes that the replica must have held all the way from from to until.
func (o *origin) held(from, until time.Duration, f *faults) precedent {
	n := sort.Search(len(o.marks), func(i int) bool { return o.marks[i].answered > from })
	if n == 0 || !f.keptDisk(o.replica, o.marks[n-1].call, until) {
		return precedent{}
	}
	return o.marks[n-1].precedent
}
