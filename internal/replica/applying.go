package replica

import (
	"slices"
	"time"
)

// A voter that follows acknowledges a proposal once its disk has it, and applying takes several times as long as that.
// So a step that brings word of a commit applies only short proposals. The others are applied in steps of their own, which
// the group's messages pass. A slow voter then falls behind, where it would hold up every commit that needs it.
//
// Those steps come in runs. After each, however many commits it has had, the next client makes the voter replay its own
// writes. So the runs are spaced by what that costs. See journal/a-slow-survivor.md.
type applying struct {
	taken   int  // commits, in the step at hand
	granted bool // that step is for one proposal of any length
	putOff  bool // a proposal waits
	busy    bool // a run is under way

	resting     bool
	appliedAt   time.Duration
	rebuildTime time.Duration // the view's, then

	// The long proposals since the last tick, by which voters compare their machines.
	commits int
	took    time.Duration
}

const (
	// shortCommitsMax are applied in any step, which spares a quiet cluster's writes the wait for a job.
	shortCommitsMax = 128
	// A run is one turn at the lock. It may last so many times as long as the last replay, within these bounds.
	runPerReplay, runTimeMin, runTimeMax = 8, 20 * time.Millisecond, 150 * time.Millisecond
	// Unless decodedMax proposals wait, applying rests for so many times as long as the replay after it has taken, or else restMax.
	restPerReplay, restMax = 12, 400 * time.Millisecond
)

func (h host) MayApply(commits int) bool {
	a := &h.applying
	idle := h.primary != nil && h.db.view.Replayed() == 0 // nobody waits for its acknowledgement, and it has nothing to replay
	may := a.granted || !a.resting && (idle || a.taken+commits <= shortCommitsMax && !h.AlwaysApplyLater)
	a.granted, a.putOff = false, !may
	return may
}

// noteApplied follows a proposal of so many commits.
func (v *voter) noteApplied(commits int, began time.Duration) {
	a := &v.applying
	a.taken, a.appliedAt, a.rebuildTime = a.taken+commits, v.Now(), v.db.view.Counters().RebuildTime
	if commits > shortCommitsMax {
		a.commits, a.took = a.commits+commits, a.took+a.appliedAt-began
	}
}

// replayed returns the time that it has taken to build the view again, since the last proposal was applied.
func (v *voter) replayed() time.Duration {
	return v.db.view.Counters().RebuildTime - v.applying.rebuildTime
}

// concludeApplying starts the next run if it is due. Its job waits until those proposals are decoded, or a step would.
func (v *voter) concludeApplying() {
	a := &v.applying
	rest := min(restPerReplay*v.replayed(), restMax)
	a.taken, a.resting = 0, v.Now() < a.appliedAt+rest && v.group.Unapplied() < decodedMax
	if v.proposals.decodeAhead(&v.out, v.History); !a.putOff || a.busy || a.resting {
		return
	}
	a.busy = true
	steps := min(v.group.Unapplied()+1, decodedMax)
	run := slices.Clone(v.proposals.list[:min(v.proposals.decoding, steps)])
	v.out.start(Job{Lane: Applying, Run: func(emit func(Input) bool) error {
		for _, p := range run {
			_, _ = p.block()
		}
		var end time.Duration
		for i := range steps {
			emit(then(func(*Replica) {
				if i == 0 {
					end = v.Now() + min(max(runPerReplay*v.replayed(), runTimeMin), runTimeMax)
				}
				if a.busy = i < steps-1; !v.voting() {
					a.putOff = false // the group offers it again once it runs
				} else if a.putOff && v.Now() < end {
					a.granted, a.putOff = true, false
					v.group.Resume()
					a.granted = false
				}
			}))
		}
		return nil
	}})
}
