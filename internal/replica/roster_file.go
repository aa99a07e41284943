package replica

import (
	"bytes"
	"fmt"
	"time"

	"emberline/internal/commit"
	"emberline/internal/store"
)

// A rosterFile is the roster beside a voter's key, which says whom to ask after the history is lost.
// The voter tells the group that its history is durable only while that file names the present members.
type rosterFile struct {
	kept    commit.Roster
	durable store.SyncPoint // of the history
	failed  error           // of the last try at saving the file
	retryAt time.Duration   // if that has failed
}

const saveRosterAgainAfter = time.Second

// namesMembersOf reports whether the file lacks no more of a roster than who is absent.
func (f *rosterFile) namesMembersOf(r commit.Roster) bool {
	r.Epoch, r.Absent = f.kept.Epoch, f.kept.Absent
	return bytes.Equal(r.Encode(), f.kept.Encode())
}

// saved tells the group that the history is durable up to a mark, once the present roster is saved.
func (v *voter) saved(point store.SyncPoint) {
	file, roster := &v.rosterFile, v.group.Roster()
	file.durable = max(file.durable, point)
	switch {
	case roster.Epoch <= file.kept.Epoch:
		v.group.Saved(point)
	case file.failed == nil:
		v.saveRoster(point)
	case file.namesMembersOf(roster): // or else one voter's silence would stop all that can't write the file
		v.group.Saved(point)
	}
}

func (v *voter) saveRoster(point store.SyncPoint) {
	file, roster := &v.rosterFile, v.group.Roster()
	file.retryAt = v.Now() + saveRosterAgainAfter
	v.out.start(Job{Lane: SavingHistory, Run: func(emit func(Input) bool) error {
		err := v.Files.SaveRoster(roster)
		emit(then(func(*Replica) {
			if err == nil {
				file.kept = roster
			} else if file.failed == nil {
				v.Log.Error("can't save the roster beside the key, and will go on trying", "err", err)
			}
			if file.failed != nil {
				point = file.durable // later points have started no job of their own
			}
			file.failed = err
			v.saved(point)
		}))
		return nil
	}})
}

func (v *voter) saveRosterAgainIfDue(now time.Duration) {
	if v.rosterFile.failed != nil && now >= v.rosterFile.retryAt {
		v.saveRoster(v.rosterFile.durable)
	}
}

// rosterAlarm is empty unless the roster can't be saved.
func (v *voter) rosterAlarm() string {
	if v == nil || v.rosterFile.failed == nil {
		return ""
	}
	effect := "it confirms no commit"
	if v.rosterFile.namesMembersOf(v.group.Roster()) {
		effect = "it will confirm no commit after the next change of voters or camp servers"
	}
	return fmt.Sprintf("this voter can't save the roster beside its key (%v), so %s; make that folder writable, or free some space there", v.rosterFile.failed, effect)
}
