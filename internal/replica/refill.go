package replica

import (
	"cmp"
	"fmt"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/highwater"
	"emberline/internal/replica/holds"
	"emberline/internal/replica/notes"
	"emberline/internal/store"
	"emberline/internal/topology"
)

// A refill is the catching up of a replica that has started on an old or empty folder. That replica may once have shown
// any commit that there is. So it serves no reads short of those that it has been told of, even if the link drops or it restarts.
type refill struct {
	*env
	db *database

	underWay bool
	goal     refillGoal // saved, and zero unless it is under way
	noted    bool       // the tail has its note
	endedAt  bayou.CSN
}

// A refillGoal has the highest commits that peers expected when their links opened.
type refillGoal struct {
	// Proven has a voter's word or the primary's signature. Only a primary can lower it, after commits were given up.
	Proven bayou.CSN
	// Claimed may be a thief's word. It lapses once the replica has caught up with a peer that serves reads.
	Claimed bayou.CSN
	// Restored is set if the folder has come from a backup, whose mark may be an old copy too. It lapses as Claimed does.
	Restored bool
	// Unmarked is set from the restore until the machine has had a mark. One that has never run has none to delete.
	Unmarked bool
	// Since is when the folder was restored, or else found to be old, in milliseconds since 1970.
	Since int64
}

func (g refillGoal) highest() bayou.CSN { return max(g.Proven, g.Claimed) }

// load ignores the note if the mark has gone, since an operator deletes that to have the folder served as it is.
func (f *refill) load() error {
	f.noted = f.Tail.Note(notes.Refill) != nil
	f.underWay = f.noted
	err := notes.Load(f.Tail, notes.Refill, &f.goal)
	if f.Mark == (highwater.Mark{}) && !f.goal.Unmarked {
		f.goal = refillGoal{}
	}
	return err
}

func (f *refill) begin() { f.underWay = true }

// hear raises the goal.
func (f *refill) hear(open []*Link, router *topology.Router) {
	if !f.underWay {
		return
	}
	goal := f.goal
	goal.Unmarked = goal.Unmarked && f.db.mark.Mark() == highwater.Mark{}
	goal.Since = cmp.Or(goal.Since, f.Wall().UnixMilli())
	for _, l := range open {
		if b := router.Beacon(); b != nil {
			goal.Proven = max(goal.Proven, min(l.horizon, b.Commit))
		}
		has := min(l.horizon, l.Peer.Status().Commit) // what it only expects may be a thief's word
		switch {
		case l.ToVoter():
			goal.Proven = max(goal.Proven, has)
		case !f.isVoter() && (!l.Peer.IsLaptop() || l.delivered):
			goal.Claimed = max(goal.Claimed, has)
		}
	}
	if goal != f.goal && f.disk.Space() != flush.Full {
		f.goal, f.noted = goal, true
		notes.Save(f.Tail, notes.Refill, goal)
		f.disk.Tail.Sync()
	}
}

// caughtUp is told that the replica has all that a peer which serves reads offers, and whether that is its way to a primary.
func (f *refill) caughtUp(withPrimary bool) {
	if withPrimary || f.db.view.Point().Commit >= f.goal.Proven {
		f.end()
	}
}

// isSince reports whether a time is known to be later than all that the folder has lost.
func (f *refill) isSince(unixMilli int64) bool {
	return unixMilli >= cmp.Or(f.goal.Since, time.Unix(f.Self.Since, 0).UnixMilli())
}

// short reports whether readers would see less than the goal. A release that can apply no more commits shows what it has.
func (f *refill) short() bool {
	return (f.goal.Restored || f.db.view.Point().Commit < f.goal.highest()) && f.db.log.Stopped() == nil
}

func (f *refill) explain() string {
	if f.goal.Restored {
		return "a current state: it was restored from a backup, and has yet to catch up with a replica that serves reads, or to read a file that a voter has written since"
	}
	return fmt.Sprintf("a current state: it has started with an old or empty data folder, and is catching up to commit %d", f.goal.highest())
}

func (f *refill) end() {
	if f.underWay {
		f.underWay, f.goal, f.endedAt = false, refillGoal{}, f.db.head()
	}
}

// conclude drops the note of a refill that has ended, once a crash could not undo that.
func (f *refill) conclude() {
	if !f.underWay && f.noted && f.History.Synced() >= f.endedAt {
		f.noted = false
		f.Tail.DropNote(notes.Refill)
	}
}

// RefillsTo returns the commit short of which a replica that started old or empty serves no reads, or zero.
func (r Reporter) RefillsTo() bayou.CSN { return r.start.refill.goal.highest() }

// shortOfBodies returns the voters that a voter's refill must pass over, because they may have dropped the bodies of its next
// commits, while another has those or has yet to be heard. Nothing would fetch them later.
func (r *Replica) shortOfBodies() (short []*topology.Peer) {
	if !r.isVoter() || !r.start.refill.underWay {
		return nil
	}
	head, heard, better := r.db.head(), 0, false
	for _, l := range r.links.voters {
		if l.Session.Answered() {
			heard++
		}
		if s := l.Peer.Status(); !l.Session.Answered() || s.Dropped > head {
			short = append(short, l.Peer)
		} else if s.Commit > head && !l.Peer.BackedOff() {
			better = true
		}
	}
	others := len(r.members.roster.Members())
	if r.members.roster.Has(r.members.asVoter()) {
		others--
	}
	if better || (others == 0 || heard < others) && r.awake < aloneAfter {
		return short
	}
	return nil
}

// NoteRestored tells the replica that will start on a tail that its history has come from a backup.
// The high-water mark can't always tell, since it lags, and may be an old copy itself.
func NoteRestored(tail *store.Tail) { NoteRestoredAt(tail, time.UnixMilli(0)) }

// NoteRestoredAt is for a restore whose time is known. Otherwise that of the next start stands for it.
func NoteRestoredAt(tail *store.Tail, at time.Time) {
	notes.Save(tail, notes.Restored, true)
	notes.Save(tail, notes.Claiming, true)
	holds.NoteRestored(tail)
	notes.Save(tail, notes.Refill, refillGoal{Restored: true, Unmarked: true, Since: at.UnixMilli()})
}
