package sim

import (
	"testing"
	"time"

	"emberline/internal/lab/traffic"
)

// Work takes no time here, so only the protocol's round trips can hold anything up.
func TestAnOfficeWaitsBehindNoBacklogWhenManyCampsReturn(t *testing.T) {
	if light() {
		t.Skip("a backlog takes too long")
	}
	t.Parallel()
	const camps, backlog = 10, 16_000
	f := newField(t, 1, camps, 0).begin()
	office, desk := f.voters()[0], f.traffic.NewClient(traffic.Office)
	for i, camp := range f.camps() {
		camp.cut(forever)
		f.writeMany(camp.server, i, backlog)
	}
	f.run(15 * time.Second)
	for _, camp := range f.camps() {
		camp.cut(0)
	}
	var all, worst time.Duration
	for end := office.process.log().Head().Commit + camps*backlog; office.process.log().Head().Commit < end; {
		w := desk.Next()
		f.submit(office, w)
		took := f.until("the office's commit", time.Minute, func() bool { return f.ledger.first[w.ID] != 0 })
		all, worst = all+took, max(worst, took)
	}
	if t.Logf("the backlogs took %v, and a write at the office at most %v", all, worst); worst > 500*ms || all > 10*time.Second {
		t.Fail()
	}
}
