package replica

import (
	"cmp"
	"time"

	"emberline/internal/replica/flush"
	"emberline/internal/replica/notes"
	"emberline/internal/wire"
)

// A health is what a replica tells the voters of its own state, so that an office can see who needs somebody. No decision rests on it.
type health struct {
	troubles  wire.Troubles
	ofShell   wire.Troubles
	checkedAt time.Duration
	backedUp  int64 // as in wire.Status
}

// ShellTroubles are those that only the shell knows of.
type ShellTroubles wire.Troubles

const healthCheckEvery = time.Second

// An alarm is raised if it has a text.
type alarm struct {
	trouble wire.Troubles
	text    string
}

// alarms lists the gravest first.
func (r Reporter) alarms() []alarm {
	db := r.db
	var contradicted, hangs, stopped string
	if err := db.log.Contradicted(); err != nil {
		contradicted = err.Error() + "; clients may have been given a false final result"
	}
	if db.disk.Space() != flush.Full && db.disk.Hangs() {
		hangs = diskHangs
	}
	if db.upgradeNeeded() != "" || db.log.Stopped() != nil {
		stopped = explainStop(db)
	}
	return []alarm{
		{wire.TwoLogs, cmp.Or(r.Disputed(), r.surplusAlarm(), contradicted, db.alarm)},
		{wire.Damage, cmp.Or(r.voter.damageAlarm(), r.voter.rosterAlarm())},
		{wire.DiskHangs, hangs},
		{wire.Cloned, r.clones.Alarm(r.Now())},
		{wire.Stopped, stopped},
		{wire.WrongClock, r.clock.Alarm()},
	}
}

func (r *Replica) checkHealth(now time.Duration) {
	h := &r.health
	if now-h.checkedAt < healthCheckEvery {
		return
	}
	h.checkedAt, h.troubles = now, h.ofShell
	for _, a := range (Reporter{r}).alarms() {
		if a.text != "" {
			h.troubles |= a.trouble
		}
	}
	if r.disk.Space() == flush.Full {
		h.troubles |= wire.DiskFull
	} else if r.disk.Space() != flush.Plenty {
		h.troubles |= wire.DiskLow
	}
	if r.start.oldFolder() != "" {
		h.troubles |= wire.OldFolder
	}
}

func (r *Replica) noteBackup() {
	if r.health.backedUp = r.Wall().Unix(); r.isVoter() && r.disk.Space() != flush.Full {
		notes.Save(r.Tail, notes.BackupAt, r.health.backedUp)
		r.disk.Tail.Sync()
	}
}

func (h *health) describe(s *wire.Status, l *Link, isVoter bool) {
	if l.ToVoter() || !l.Peer.Far() || s.Relayed {
		s.Troubles = h.troubles
	}
	if isVoter && l.ToVoter() {
		s.BackedUp = h.backedUp
	}
}
