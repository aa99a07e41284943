package replica

import (
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

// A HighWaterMark says how far a replica's data folder has come. The shell keeps it outside that
// folder, so that a folder which was wiped, or replaced by an older copy, falls short of it.
type HighWaterMark struct {
	Commit bayou.CSN    // the last that was synced, and applied
	Write  bayou.Name   // the last tentative write that was synced, of any stream; zero if none
	Digest bayou.Digest // of the log up to Commit; zero if it is not known, as in a mark from before folder format 7
}

// Point returns the mark's place in the log.
func (m HighWaterMark) Point() bayou.Point { return bayou.Point{Commit: m.Commit, Digest: m.Digest} }

// An OldFolderError is the BehindError of a replica whose data folder falls short of its mark.
type OldFolderError struct{ BehindError }

func (e *OldFolderError) Unwrap() error { return &e.BehindError }

// A highWater decides whether the data folder is old, and moves the mark on while it is not.
// The mark follows only what has been synced, so a power cut never makes a folder look old.
type highWater struct {
	mark   HighWaterMark // as the shell was last told
	folder HighWaterMark // what the folder is known to hold

	// What the folder lacks of the mark. Until its commits have been read, lacksWrite may be wrong.
	lacksCommits, lacksWrite bool
	lost                     bayou.Name // the marked write, if the search for it was given up

	unsynced []unsyncedWrite // oldest first
	heads    []bayou.Point   // the ends of the blocks that the mark has yet to pass, oldest first
}

// An unsyncedWrite is durable once the tail has been flushed up to at.
type unsyncedWrite struct {
	name bayou.Name
	at   store.SyncPoint
}

// newMarkKeeper compares the mark with the folder's last commit and its tentative writes. The
// marked write may also be among the commits, which seekWrite finds out once they are read.
func newMarkKeeper(mark HighWaterMark, last bayou.CSN, saved []*bayou.Write) highWater {
	k := highWater{mark: mark, folder: HighWaterMark{Commit: min(last, mark.Commit)}, lacksCommits: last < mark.Commit, lacksWrite: true}
	if !k.lacksCommits {
		k.folder.Digest = mark.Digest
	}
	covers := func(w *bayou.Write) bool { return w.Stream == mark.Write.Stream && w.Seq >= mark.Write.Seq }
	if mark.Write.Seq == 0 || slices.ContainsFunc(saved, covers) {
		k.lacksWrite, k.folder.Write = false, mark.Write
	}
	return k
}

// loaded is told how far the history could be applied. After a rollback that came too late, that
// is less than the replica has shown before.
func (k *highWater) loaded(applied bayou.CSN) {
	k.moveTo(applied)
	k.lacksCommits = k.lacksCommits || applied < k.mark.Commit
}

// committed notes the end of a block.
func (k *highWater) committed(head bayou.Point) { k.heads = append(k.heads, head) }

func (k *highWater) moveTo(commit bayou.CSN) {
	if commit != k.folder.Commit {
		k.folder.Commit, k.folder.Digest = commit, bayou.Digest{}
	}
	for ; len(k.heads) > 0 && k.heads[0].Commit <= commit; k.heads = k.heads[1:] {
		if k.heads[0].Commit == commit {
			k.folder.Digest = k.heads[0].Digest
		}
	}
}

// old reports whether the folder lacks something that this replica once had on disk.
func (k *highWater) old() bool { return k.lacksCommits || k.lacksWrite }

// explain says what an old folder lacks. It is empty for any other.
func (k *highWater) explain() string {
	const why = "its data folder is empty or an older copy"
	switch {
	case k.lacksCommits:
		return fmt.Sprintf("commits that it once had, up to number %d: %s", k.mark.Commit, why)
	case k.lacksWrite:
		return "tentative writes that it once had: " + why
	}
	return ""
}

// seekCommits ends the wait for the marked commit once readers would see it, and a crash would
// not take it away again.
func (k *highWater) seekCommits(shown bayou.CSN) {
	k.lacksCommits = k.lacksCommits && min(shown, k.folder.Commit) < k.mark.Commit
}

// giveUpCommits ends the wait for commits that a forced election has gone on without.
func (k *highWater) giveUpCommits() { k.lacksCommits = false }

// seekWrite ends the wait for the marked write if the log holds it. Unlike a commit, it may have
// existed nowhere else, so the wait also ends when there is nobody better left to ask.
func (k *highWater) seekWrite(held func(bayou.Stream) uint64, askedAround bool) {
	k.lacksWrite = k.lacksWrite && held(k.mark.Write.Stream) < k.mark.Write.Seq
	if k.lacksWrite && askedAround {
		k.lacksWrite, k.lost = false, k.mark.Write
	}
}

// added notes the last of some writes that have gone into the tail's buffer.
func (k *highWater) added(name bayou.Name, at store.SyncPoint) {
	k.unsynced = append(k.unsynced, unsyncedWrite{name, at})
}

// dropped notes that the folder is no longer to hold some streams' writes.
func (k *highWater) dropped(upTo bayou.Vector) {
	if w := k.folder.Write; w.Seq <= upTo[w.Stream] {
		k.folder.Write = bayou.Name{}
	}
}

func (k *highWater) tailSynced(upTo store.SyncPoint) {
	for ; len(k.unsynced) > 0 && k.unsynced[0].at <= upTo; k.unsynced = k.unsynced[1:] {
		k.folder.Write = k.unsynced[0].name
	}
}

// commitsSynced is told less than the folder holds while its history is still being read.
func (k *highWater) commitsSynced(last bayou.CSN) { k.moveTo(max(k.folder.Commit, last)) }

// advance returns a new mark for the shell to keep, or nil. The mark stands still while the
// folder is old, so that a restart doesn't make the replica forget that.
func (k *highWater) advance() *HighWaterMark {
	if k.old() || k.folder == k.mark {
		return nil
	}
	k.mark = k.folder
	return new(k.mark)
}

// LacksMarkedWrite reports whether the replica is still looking for a tentative write that it once had.
// The history must have been read.
func (r Reporter) LacksMarkedWrite() bool { return r.db.mark.lacksWrite }

// LostWrite returns the marked write if the replica has given up looking for it since it started, and otherwise zero.
func (r Reporter) LostWrite() bayou.Name { return r.db.mark.lost }
