package history

import (
	"net/http"
	"slices"
	"sort"
	"time"
)

// overtakenMax is how long after a later write's acknowledgement an earlier one's may come.
const overtakenMax = 1500 * time.Millisecond

// A pace lists, in order of time, the writes that one replica has stored and given an outcome, each sent
// later than the one before.
type pace []stretch

// judgePace checks that an acknowledgement did not wait for its session. A slow machine or disk delays
// all writes alike, so this compares it with those that the same replica got later.
func (c *checker) judgePace(e *Event) {
	op := e.Op
	if op.Waited || len(op.Results) != 1 {
		return
	}
	done := c.paces[op.Replica]
	n := sort.Search(len(done), func(i int) bool { return done[i].until > e.At-overtakenMax })
	if n > 0 && done[n-1].from > op.Call && !c.faults.mayBeSilent(op.Replica, op.Call, e.At) {
		c.fail(NoWaiting, e, ids(op.Writes[0].ID), "%s took %v to acknowledge %s, though it answered a later write in %v", op.Replica,
			(e.At - op.Call).Round(time.Millisecond), op.Writes[0].ID, (done[n-1].until - done[n-1].from).Round(time.Millisecond))
	}
	if op.Results[0].Outcome != Pending && (len(done) == 0 || op.Call > done[len(done)-1].from) {
		c.paces[op.Replica] = append(done, stretch{op.Replica, op.Call, e.At})
	}
}

// Succeeded reports whether a request got all that it asked for: an answer, an outcome, and the commit if it waited.
func (op *Op) Succeeded() bool {
	for _, r := range op.Results {
		if r.Outcome == Pending || op.Waited && r.State != Committed || op.Wants != "" && op.Wants != r.CoveredBy && op.Wants != string(r.Cause) {
			return false
		}
	}
	if op.Kind == ReadChanges && op.Wants != "" {
		return slices.ContainsFunc(op.Changes, func(c Change) bool { return c.Kind == op.Wants })
	}
	return op.Code == http.StatusOK
}

func (c *checker) judgeOwed(e *Event) {
	op := e.Op
	if op.Owed == "" {
		return
	}
	c.report.Met["owed answer"]++
	if !op.Succeeded() {
		c.fail(NoWaiting, e, ids(op.Key), "%s, yet %s answered a %s request with %d %s%s", op.Owed, op.Replica, op.Kind, op.Code, op.Problem, show(op.Results))
	}
}
