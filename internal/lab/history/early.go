package history

import (
	"sort"
	"time"
)

// A camp that is far behind gets the results of its own writes ahead of its log. Such a result tells a
// client nothing of the commits before it. An answer doesn't say that it is early, so the judge allows
// for that only where the statuses show that it may be.

const (
	// farBehind is half the lag at which early results begin, since statuses are not read at every moment.
	farBehind = 4096
	// earlyGrace is how long after such a status they may still be on their way.
	earlyGrace = 5 * time.Second
)

// A service is how far one replica's log has been seen to go, in order of time.
type service []served

type served struct {
	call, answered time.Duration
	commit         uint64
}

func (c *checker) learnStatus(e *Event) {
	op := e.Op
	c.services[op.Replica] = append(c.services[op.Replica], served{op.Call, e.At, op.Status.Commit})
	c.sites.learnStatus(op.Replica, op.Status.Site)
}

// logOf returns a commit that a replica must have had all the way from from to until.
func (c *checker) logOf(replica string, from, until time.Duration) uint64 {
	all := c.services[replica]
	n := sort.Search(len(all), func(i int) bool { return all[i].answered > from })
	if n == 0 || !c.faults.keptMemory(replica, all[n-1].call, until) {
		return 0
	}
	return all[n-1].commit
}

// noteLag takes a status. The replicas of a site pass their early results round.
func (c *checker) noteLag(e *Event) {
	s, p := e.Op.Status, c.past(e.Op.Replica)
	if s.Role == "voter" {
		return
	}
	if c.timeline.reach(e.At) > s.Commit+farBehind {
		p.earlyUpTo = c.timeline.reach(e.At + earlyGrace)
	}
	p.earlyUpTo = max(p.earlyUpTo, c.earlyUpTo[s.Site])
	c.earlyUpTo[s.Site] = p.earlyUpTo
}

// mayBeEarly reports whether the answer in e can have shown a commit that its replica's log lacked.
func (c *checker) mayBeEarly(e *Event, commit uint64) bool {
	op, p := e.Op, c.past(e.Op.Replica)
	if op.CommittedView || p.latest.Role == "voter" {
		return false
	}
	had := c.logOf(op.Replica, op.Call, e.At)
	return commit > had && (commit <= p.earlyUpTo || commit > had+farBehind)
}

// mayHaveEarly reports whether that is so for any commit.
func (c *checker) mayHaveEarly(e *Event) bool {
	reach := c.timeline.reach(e.At)
	return c.mayBeEarly(e, reach) || c.mayBeEarly(e, min(reach, c.past(e.Op.Replica).earlyUpTo))
}

// A row is the result of a write, a booking or a resource.
type row struct{ result, booking, resource string }

// see notes that an answer has shown some rows as a commit left them.
func (c *checker) see(e *Event, commit uint64, rows ...row) {
	s := c.session(e.Op)
	if !c.mayBeEarly(e, commit) {
		s.see(commit)
		return
	}
	if all := c.services[e.Op.Replica]; len(all) > 0 {
		next := sort.Search(len(all)-1, func(i int) bool { return all[i].call > e.At })
		if all[next].commit < commit && c.faults.keptMemory(e.Op.Replica, e.Op.Call, all[next].answered) {
			c.report.Met["answer ahead of the log"]++
		}
	}
	s.seeEarly(commit, rows...)
}

func (s *session) seeEarly(commit uint64, rows ...row) {
	if s.floor = max(s.floor, commit); s.early == nil {
		s.early = map[row]uint64{}
	}
	for _, r := range rows {
		s.early[r] = max(s.early[r], commit)
	}
}

// floorOf is the lowest commit that an answer may reflect in one row.
func (c *checker) floorOf(op *Op, r row) uint64 {
	if op.Stale {
		return 0
	}
	return max(c.floor(op), c.session(op).early[r])
}

// rowsOf returns what the first commit of r has written.
func (c *checker) rowsOf(r *request) []row {
	rows := []row{{result: r.id}}
	if r.winner == nil || c.log[r.commit-1].Result.Outcome == Rejected {
		return rows
	}
	switch w := r.winner.write; {
	case w.PutResource != nil:
		rows = append(rows, row{resource: w.PutResource.ID})
	case w.Book != nil:
		rows = append(rows, row{booking: r.id})
	case target(w) != "":
		if booking := c.request(target(w)); booking.versionAt(r.commit).from == r.commit {
			rows = append(rows, row{booking: booking.id})
		}
	}
	return rows
}

// versionAt returns the booking as it stood at a commit, or the zero value.
func (r *request) versionAt(commit uint64) version {
	n := sort.Search(len(r.versions), func(i int) bool { return r.versions[i].from > commit })
	if n == 0 {
		return version{}
	}
	return r.versions[n-1]
}
