package history

import "time"

// MarkLag is how long a replica may take to note, beside its key, how far it has served.
// An old folder that lacks only the commits of these last moments can't be noticed.
const MarkLag = 3 * time.Second

// A past is what one replica has said of itself under its present key.
type past struct {
	latest Status
	marked uint64 // it served this commit, and ran on for MarkLag
	floor  uint64 // marked, when it last stopped
	// earlyUpTo is the highest commit that it may hold ahead of its log.
	earlyUpTo uint64
}

func (c *checker) past(replica string) *past {
	p := c.pasts[replica]
	if p == nil {
		p = &past{}
		c.pasts[replica] = p
	}
	return p
}

func (p *past) suffer(a Action, reach uint64) {
	switch a {
	case Start:
		p.floor = p.marked
	case Restore: // the folder may be another laptop's
		p.earlyUpTo = max(p.earlyUpTo, reach)
	case NewKey:
		*p = past{}
	}
}

// judgeReadiness takes a status, and checks that the replica serves no reads from below its past.
func (c *checker) judgeReadiness(e *Event) {
	op, p := e.Op, c.past(e.Op.Replica)
	p.latest = *op.Status
	switch s := op.Status; {
	case s.Commit < p.floor && s.Ready:
		c.fail(OldFolder, e, nil, "%s had served commit %d before it stopped, yet now it is ready at commit %d", op.Replica, p.floor, s.Commit)
	case s.Commit < p.floor:
		c.report.Met["status of a replica behind its past"]++
	case s.Ready && !c.faults.mayBeSilent(op.Replica, op.Call, e.At+MarkLag):
		p.marked = max(p.marked, s.Commit)
	}
}
