// Package highwater tells whether a replica's data folder has been wiped, or replaced by an older copy.
// The shell keeps a Mark outside that folder, and a Tracker compares the two.
//
//  1. The mark follows only what has been synced, so a power cut never makes a folder look old.
//  2. It drops nothing while the folder is old, so a restart doesn't make the replica forget that. It does gain the
//     writes that are saved meanwhile, since the operator may yet put the true folder back.
//  3. A missing commit is waited for until a forced election has given it up. A missing tentative write may have
//     existed nowhere else, so it is waited for only until there is nobody left to ask.
package highwater

import (
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

// A Mark says how far a replica's data folder has come.
type Mark struct {
	Commit bayou.CSN    // the last that was synced, and applied
	Write  bayou.Name   // the last tentative write that was synced, of any stream; zero if none
	Digest bayou.Digest // of the log up to Commit; zero if it is not known, as in a mark from before folder format 7
	// Earlier has the same as Write for other streams whose writes were still waiting, since Write may commit without them.
	// Unused places are zero. If there are more such streams, it has those that came first.
	Earlier [EarlierMax]bayou.Name
}

const (
	// EarlierMax is enough for a camp of 15 machines that have each restarted three times in an outage.
	EarlierMax = 64
	// usualPlaces leaves a few of those for the writes that are saved on a stand-in folder.
	usualPlaces = EarlierMax - 4
)

// Writes returns all that the mark names.
func (m Mark) Writes() []bayou.Name {
	return slices.DeleteFunc(append(m.Earlier[:], m.Write), func(n bayou.Name) bool { return n.Seq == 0 })
}

// Forget takes some writes out of the mark.
func (m *Mark) Forget(which func(bayou.Name) bool) {
	if m.forgetEarlier(which); which(m.Write) {
		m.Write = bayou.Name{}
	}
}

func (m *Mark) forgetEarlier(which func(bayou.Name) bool) {
	for i, n := range m.Earlier {
		if n.Seq != 0 && which(n) {
			m.Earlier[i] = bayou.Name{}
		}
	}
}

// add makes a write the last.
func (m *Mark) add(last bayou.Name) {
	if last.Stream != m.Write.Stream {
		m.forgetEarlier(func(n bayou.Name) bool { return n.Stream == last.Stream })
		if free := slices.Index(m.Earlier[:usualPlaces], bayou.Name{}); free >= 0 {
			m.Earlier[free] = m.Write
		}
	}
	m.Write = last
}

// With returns a mark that also names some writes, as far as it has room. It takes the last first.
func (m Mark) With(writes []bayou.Name) Mark { return m.with(writes, EarlierMax) }

func (m Mark) with(writes []bayou.Name, places int) Mark {
	for _, w := range slices.Backward(writes) {
		place := &m.Write
		if i := slices.IndexFunc(m.Earlier[:], func(n bayou.Name) bool { return n.Seq != 0 && n.Stream == w.Stream }); i >= 0 {
			place = &m.Earlier[i]
		} else if m.Write.Seq != 0 && m.Write.Stream != w.Stream {
			if i = slices.Index(m.Earlier[:places], bayou.Name{}); i < 0 {
				continue
			}
			place = &m.Earlier[i]
		}
		*place = bayou.Name{Stream: w.Stream, Seq: max(w.Seq, place.Seq)}
	}
	return m
}

// Point returns the mark's place in the log.
func (m Mark) Point() bayou.Point { return bayou.Point{Commit: m.Commit, Digest: m.Digest} }

// A Tracker decides whether the data folder is old, and moves the mark on.
type Tracker struct {
	mark   Mark // as the shell was last told
	whole  Mark // as it was before the folder was found to be old
	folder Mark // what the folder is known to hold
	wasOld bool // the folder has been old since the last mark that followed it

	// What the folder lacks of the mark. Until its commits have been read, sought may be wrong.
	lacksCommits bool
	sought       []bayou.Name
	lost         []bayou.Name // those for which the search was given up

	saved    bayou.Vector    // the last writes that the folder had at the start
	unsynced []unsyncedWrite // oldest first
	heads    []bayou.Point   // the ends of the blocks that the mark has yet to pass, oldest first
}

// An unsyncedWrite is durable once the tail has been flushed up to at.
type unsyncedWrite struct {
	name bayou.Name
	at   store.SyncPoint
}

// NewTracker compares the mark with the folder's last commit, and with the last of its tentative writes in each stream. The
// marked writes may also be among the commits, which SeekWrites finds out once they are read.
func NewTracker(mark Mark, last bayou.CSN, saved bayou.Vector) Tracker {
	k := Tracker{mark: mark, whole: mark, folder: mark, saved: saved, lacksCommits: last < mark.Commit}
	if k.lacksCommits {
		k.folder.Commit, k.folder.Digest = last, bayou.Digest{}
	}
	k.sought = slices.DeleteFunc(mark.Writes(), func(n bayou.Name) bool { return n.Seq <= saved[n.Stream] })
	k.folder.Forget(func(n bayou.Name) bool { return n.Seq > saved[n.Stream] })
	return k
}

// Loaded is told how far the history could be applied. After a rollback that came too late, that
// is less than the replica has shown before.
func (k *Tracker) Loaded(applied bayou.CSN) {
	k.moveTo(applied)
	k.lacksCommits = k.lacksCommits || applied < k.mark.Commit
}

// Found is told the last waiting writes once the folder has been read. The mark lacks them if the replica has run on another folder since.
func (k *Tracker) Found(tips []bayou.Name) {
	for _, tip := range tips {
		if tip.Seq = min(tip.Seq, k.saved[tip.Stream]); tip.Seq > 0 {
			k.folder = k.folder.with([]bayou.Name{tip}, usualPlaces)
		}
	}
	k.saved = nil
}

// Committed notes the end of a block.
func (k *Tracker) Committed(head bayou.Point) { k.heads = append(k.heads, head) }

func (k *Tracker) moveTo(commit bayou.CSN) {
	if commit != k.folder.Commit {
		k.folder.Commit, k.folder.Digest = commit, bayou.Digest{}
	}
	for ; len(k.heads) > 0 && k.heads[0].Commit <= commit; k.heads = k.heads[1:] {
		if k.heads[0].Commit == commit {
			k.folder.Digest = k.heads[0].Digest
		}
	}
}

// Old reports whether the folder lacks something that this replica once had on disk.
func (k *Tracker) Old() bool { return k.lacksCommits || k.LacksWrite() }

// Explain says what an old folder lacks. It is empty for any other.
func (k *Tracker) Explain() string {
	const why = "its data folder is empty or an older copy"
	switch {
	case k.lacksCommits:
		return fmt.Sprintf("commits that it once had, up to number %d: %s", k.mark.Commit, why)
	case k.LacksWrite():
		return "tentative writes that it once had: " + why
	}
	return ""
}

// SeekCommits ends the wait for the marked commit once readers would see it, and a crash would
// not take it away again.
func (k *Tracker) SeekCommits(shown bayou.CSN) {
	k.lacksCommits = k.lacksCommits && min(shown, k.folder.Commit) < k.mark.Commit
}

// GiveUpCommits ends the wait for commits that a forced election has gone on without.
func (k *Tracker) GiveUpCommits() { k.lacksCommits = false }

// SeekWrites ends the wait for the marked writes that the log holds, and for the rest too if the replica has asked around.
func (k *Tracker) SeekWrites(held func(bayou.Stream) uint64, askedAround bool) {
	k.sought = slices.DeleteFunc(k.sought, func(n bayou.Name) bool { return n.Seq <= held(n.Stream) })
	if k.LacksWrite() && askedAround {
		k.sought, k.lost = nil, k.sought
	}
}

// Added notes the last of some writes of one stream that have gone into the tail's buffer.
func (k *Tracker) Added(name bayou.Name, at store.SyncPoint) {
	k.unsynced = append(k.unsynced, unsyncedWrite{name, at})
}

// Dropped notes that the folder is no longer to hold some streams' writes.
func (k *Tracker) Dropped(upTo bayou.Vector) {
	k.folder.Forget(func(n bayou.Name) bool { return n.Seq <= upTo[n.Stream] })
}

// TailSynced notes the end of a flush of the tail.
func (k *Tracker) TailSynced(upTo store.SyncPoint, committed func(bayou.Name) bool) {
	k.folder.forgetEarlier(committed)
	for ; len(k.unsynced) > 0 && k.unsynced[0].at <= upTo; k.unsynced = k.unsynced[1:] {
		k.folder.add(k.unsynced[0].name)
	}
}

// CommitsSynced is told less than the folder holds while its history is still being read.
func (k *Tracker) CommitsSynced(last bayou.CSN) { k.moveTo(max(k.folder.Commit, last)) }

// Recovered reports whether the next mark is the first since the folder was old. The shell must sync that one at once,
// or a power cut would bring back one that names writes which have been given up.
func (k *Tracker) Recovered() bool { return k.wasOld && !k.Old() }

// Advance returns a new mark for the shell to keep, or nil.
func (k *Tracker) Advance() *Mark {
	next := k.folder
	if k.Old() {
		next, k.wasOld = k.whole.With(k.folder.Writes()), true
	} else {
		k.whole = next
	}
	if next == k.mark {
		return nil
	}
	k.mark, k.wasOld = next, k.Old()
	return new(k.mark)
}

// Mark returns the one that the shell was last given.
func (k *Tracker) Mark() Mark { return k.mark }

// LacksCommits reports whether the folder still falls short of the marked commit.
func (k *Tracker) LacksCommits() bool { return k.lacksCommits }

// LacksWrite reports whether a marked write is still sought. It may be wrong until the history has been read.
func (k *Tracker) LacksWrite() bool { return len(k.sought) > 0 }

// Lost returns the marked writes for which the search has been given up.
func (k *Tracker) Lost() []bayou.Name { return k.lost }
