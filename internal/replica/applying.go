package replica

import (
	"slices"
	"time"
)

// A voter that follows acknowledges a proposal once its disk has it, and applying takes several times as long as that.
// So a step that brings word of a commit applies only short proposals. The others are applied in steps of their own, which
// the group's messages pass. A slow voter then falls behind, where it would hold up every commit that needs it.
//
// Those steps come in runs, since clients make the voter replay its own writes after each, however many commits it has had.
// See journal/a-slow-survivor.md.
type applying struct {
	taken   int  // commits, in the step at hand
	granted bool // that step is for one proposal of any length
	putOff  bool // a proposal waits
	busy    bool // a job is under way

	ranAt      time.Duration
	replayTime time.Duration // the view's, when the last run was asked for

	// The long proposals since the last tick, by which voters compare their machines.
	commits int
	took    time.Duration
}

const (
	// shortCommitsMax are applied in any step, which spares a quiet cluster's writes the wait for a job.
	shortCommitsMax = 128
	// runProposalsMax are applied in one turn at the lock.
	runProposalsMax = 16
	// Unless that many wait, a run begins only so many times as long after the last as replay has taken since, or else runGapMax.
	runGapPerReplay, runGapMax = 16, 100 * time.Millisecond
)

func (h host) MayApply(commits int) bool {
	a := &h.applying
	idle := h.primary != nil && h.db.view.Replayed() == 0 // nobody waits for its acknowledgement, and it has nothing to replay
	may := a.granted || idle || a.taken+commits <= shortCommitsMax && !h.AlwaysApplyLater
	if a.granted, a.putOff = false, !may; may {
		a.taken += commits
	}
	return may
}

// concludeApplying starts the next run. Its job waits until those proposals are decoded, or a step would.
func (v *voter) concludeApplying() {
	a := &v.applying
	if v.proposals.decodeAhead(&v.out); !a.putOff || a.busy {
		a.taken = 0
		return
	}
	a.taken, a.busy = 0, true
	run := slices.Clone(v.proposals.list[:min(v.proposals.decoding, runProposalsMax)])
	replayTime, rest := v.db.view.Counters().ReplayTime, time.Duration(0)
	if v.group.Unapplied() < runProposalsMax {
		rest = max(a.ranAt+min(runGapPerReplay*(replayTime-a.replayTime), runGapMax)-v.Now(), 0)
	}
	a.ranAt, a.replayTime = v.Now()+rest, replayTime
	v.out.start(Job{Lane: Applying, After: rest, Run: func(emit func(Input) bool) error {
		for _, p := range run {
			_, _ = p.block()
		}
		for left := runProposalsMax; left > 0; left-- {
			emit(then(func(*Replica) {
				if a.busy = left > 1; a.putOff && v.voting() {
					a.granted, a.putOff = true, false
					v.group.Resume()
				}
				a.granted, a.putOff = false, a.putOff && v.voting()
			}))
		}
		return nil
	}})
}
