package sim

import (
	"testing"
	"time"

	"emberline/internal/lab/link"
)

// The camp is far behind, so the log doesn't show it how much of its backlog has committed.
func TestACampWhoseVoterFallsSilentInAReturnGoesOnFromItsStandby(t *testing.T) {
	eachSeed(t, 4, func(t *testing.T, seed uint64) {
		const backlog = 2000
		f := newField(t, seed, 1, 0).begin()
		camp := f.camps()[0]
		camp.DownBits = must(link.Named("thin")).DownBits
		camp.cut(forever)
		f.run(12 * time.Second)
		f.bookLongNotes(f.voters()[0], "office", 1000)
		for range backlog {
			f.write(camp.server)
		}
		f.run(time.Second)
		f.open, f.bodies[&camp.up] = nil, 0
		camp.cut(0)
		f.run(10 * time.Second)

		f.parentOf(camp.server).site.cut(forever)
		f.run(500 * ms) // for what is on its way
		log := camp.server.process.log()
		at, lost := log.Head().Commit, f.parentOf(camp.server)
		f.until("the turn to the standby", time.Second, func() bool { return f.parentOf(camp.server) != lost })
		f.until("more commits", 3*time.Second, func() bool { return log.Head().Commit > at }) // a frame takes nearly 2 s
		f.until("the camp's own", time.Minute, func() bool { return log.Uncommitted() == 0 })
		if sent := f.bodies[&camp.up]; sent > backlog {
			t.Errorf("%d writes went up for a backlog of %d", sent, backlog)
		}
	})
}
