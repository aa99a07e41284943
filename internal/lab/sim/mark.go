package sim

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica/highwater"
)

// A markFile is the mark that a machine keeps beside its key. A power cut takes it back to
// what was last synced.
type markFile struct {
	current, synced markState
	lostData        bool // the folder has been replaced, and the mark has not moved since, but to gain writes while it was old
}

type markState struct {
	highwater.Mark
	// hadCommit is the last commit that the machine had synced, by the simulation's own account.
	hadCommit bayou.CSN
}

const markSyncEvery = 5 * time.Second

func (p *process) noteSyncedCommits() {
	p.syncedCommit = p.history.Synced()
	if p.loaded && p.reporter().Status().OldFolder == "" {
		p.machine.mark.current.hadCommit = p.syncedCommit
	}
}

func (p *process) keepMark(mark highwater.Mark) {
	f, now := &p.machine.mark, p.world.now
	stillOld := f.lostData && mark.Point() == f.current.Point() && (!p.loaded || p.reporter().Status().OldFolder != "")
	if mark.Commit > p.syncedCommit && !stillOld {
		p.violate("P5", "marks commit %d, though it has synced only %d", mark.Commit, p.syncedCommit)
	}
	f.current.Mark, f.lostData = mark, stillOld
	if now >= p.markSyncedUntil {
		f.synced, p.markSyncedUntil = f.current, now+markSyncEvery
	}
}

// checkOldFolder runs once a replica has read its disk. No crash may make a folder look old, and
// one that has lost a synced commit must look so.
func (p *process) checkOldFolder() {
	f, lacks := &p.machine.mark, p.reporter().Status().OldFolder
	switch {
	case lacks != "" && !f.lostData:
		p.violate("P5", "takes the folder that it left for an old one, and says that it lacks %s", lacks)
	case lacks != "":
		p.world.tally["old folders noticed"]++
	case p.head < p.hadAtStart:
		p.violate("P5", "does not notice that its folder has gone back from commit %d to %d", p.hadAtStart, p.head)
	}
}

// checkNotOld runs when a client has been answered from a view, with a session token or without.
func (p *process) checkNotOld() {
	if had := p.hadAtStart; p.shown < had {
		p.violate("P5", "answers from commit %d, though it had synced %d before this start", p.shown, had)
	}
}
