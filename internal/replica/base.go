package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/notes"
	"emberline/internal/state"
	"emberline/internal/store"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A season ends by one rule: a replica that is no voter starts from the newest base that it can get.
//
// At an archive each voter condenses its state into a base, and signs it. The base goes down the links
// behind the commits. A replica that has all of it asks its shell to start it again, and adopts it at
// that start. It makes no difference whether the replica was up to date, asleep or empty.
//
// A camp that has adopted a base can no longer lead a restored voter past the archive. So a voter hands
// out no base until a backup of it has that archive.

// ErrArchived means that the answer may lie in a season that this replica has forgotten.
var ErrArchived = store.ErrArchived

// An archivist makes bases at a voter, and gathers them at any other replica.
type archivist struct {
	*env
	db       *database
	members  *membership
	wholeAt  time.Duration    // when a base was first found ready to be adopted, or zero
	backedUp state.Season     // the last that a backup of this voter has; saved
	saveUpTo *store.SyncPoint // of the tail, before the replica starts again. The shell saves the rest as it stops
}

// adoptAfter lets clients and neighbours that follow the log get past the archive, before the
// commits up to it are gone from here.
const adoptAfter = 2 * time.Second

// awaitsBackup returns the last archive if this is a voter of which no backup has that, and otherwise zero.
// A commit's number alone would not do, since a restore can give it out again.
func (a *archivist) awaitsBackup() state.Season {
	if !a.isVoter() || !a.db.loaded || a.db.log.Tables().Season() == a.backedUp {
		return state.Season{}
	}
	return a.db.log.Tables().Season()
}

// AwaitsBackup returns the archive whose base waits for a backup of this voter, or zero.
func (r Reporter) AwaitsBackup() state.Season { return r.archivist.awaitsBackup() }

func (a *archivist) noteBackedUp(s state.Season) {
	if s == a.awaitsBackup() && s.Commit != 0 {
		a.backedUp = s
		notes.Save(a.Tail, notes.BackedUp, s)
		a.disk.Tail.Sync()
	}
}

// lacksBase reports whether a voter has yet to save the base of the last archive in some tables. It must
// then keep no later checkpoint, since only the tables as they were at the archive can give it.
func (e *env) lacksBase(t *state.Tables) bool {
	return e.isVoter() && bayou.CSN(t.Season().Commit) > e.History.Bases().Newest().Commit
}

// conclude starts the work that an archive calls for.
func (a *archivist) conclude() {
	if at := a.db.archived; at != nil && a.disk.Space() == flush.Plenty {
		a.db.archived = nil
		level := a.db.rules.Level(at.Tables)
		a.out.start(Job{Lane: SavingCheckpoint, Run: func(emit func(Input) bool) error { return a.makeBase(at, level, emit) }})
	}
	if a.isVoter() || !a.db.loaded || !a.History.Bases().Adoptable() {
		return
	}
	if a.wholeAt == 0 {
		a.wholeAt = a.Now()
	}
	if a.Now()-a.wholeAt >= adoptAfter || a.db.head() < a.History.Bases().Newest().Commit {
		if a.saveUpTo == nil { // it is fixed now, since a busy replica always has newer writes
			a.saveUpTo = new(a.Tail.SyncPoint())
			a.disk.Tail.Want(*a.saveUpTo)
		}
		a.out.StartAgain = a.out.StartAgain || a.disk.Tail.Has(*a.saveUpTo)
	}
}

// makeBase runs alongside Step.
func (a *archivist) makeBase(at *bayou.Checkpoint, level release.Level, emit func(Input) bool) error {
	parts, kept := packRows(at.Tables)
	results, err := packResults(a.History, kept)
	if err != nil {
		return err
	}
	parts = append(parts, results...)
	hash := sha256.New()
	for _, p := range parts {
		hash.Write(p.Contents)
	}
	base := wire.Base{Digest: at.Digest, Level: level, Parts: uint32(len(parts))}
	base.Commit, base.Sum = at.Commit, binary.BigEndian.Uint64(hash.Sum(nil))
	for i, p := range parts {
		p.Base, p.Index, p.Sealer = base, uint32(i), a.members.sealer
		p.Signature = a.Seals.Sign(p.Statement())
		if !emit(then(func(*Replica) { a.keep(p) })) {
			break
		}
	}
	a.Log.Info("made the base of a new season", "commit", at.Commit, "writes_kept", len(kept), "parts", len(parts))
	return nil
}

// partBytes is about a segment, so that a broken link wastes as little.
const partBytes = 56 << 10

// packRows also returns the commits of the writes that the base keeps.
func packRows(tables *state.Tables) (parts []wire.Part, kept []bayou.CSN) {
	var rows []byte
	for commit, row := range tables.Condense() {
		if commit != 0 {
			kept = append(kept, bayou.CSN(commit))
		}
		if len(rows) >= partBytes {
			parts, rows = append(parts, wire.Part{Contents: wire.PackRows(rows)}), rows[:0]
		}
		rows = append(binary.AppendUvarint(rows, uint64(len(row))), row...)
	}
	return append(parts, wire.Part{Contents: wire.PackRows(rows)}), slices.Compact(kept) // the steps of a plan share a commit
}

func packResults(history *store.History, commits []bayou.CSN) (parts []wire.Part, err error) {
	var b bayou.Block
	var results wire.Receipts
	var size bayou.Size
	for i, c := range commits {
		if len(b.Entries) == 0 || c > b.Last() {
			if b, err = history.Read(c); err != nil {
				return nil, err
			}
		}
		e := b.Entries[c-b.First]
		e.ID, e.Result = strings.Clone(e.ID), strings.Clone(e.Result) // or they keep their block alive
		results.List, size = append(results.List, bayou.Receipt{Commit: c, Entry: e}), size.Plus(e)
		if size.Bytes >= partBytes || size.Entries == bayou.BlockEntriesMax || i == len(commits)-1 {
			parts = append(parts, wire.Part{PartHeader: wire.PartHeader{Through: c}, Contents: wire.PackReceipts(results)})
			results.List, size = results.List[:0], bayou.Size{}
		}
	}
	return parts, nil
}

// keep saves a part at once, if it is the next.
func (a *archivist) keep(p wire.Part) bool {
	if !a.History.Bases().Add(p) {
		return false
	}
	a.disk.History.Sync()
	return true
}

// offerTo says which base to hand out on a link. One that is coming from the source is passed on part by
// part, or followers would see no progress for as long as it takes, and fetch it for themselves.
func (a *archivist) offerTo(l *Link, t *antientropy.Terms, source *topology.Peer, links *links) {
	bases := a.History.Bases()
	base := bases.Floor()
	if l.ToVoter() { // it takes no base, but may need one as a proof; see salvage.go
		if !a.isVoter() && l.Peer.Greeted() && l.Session.Commit() < base.Commit {
			t.Base, t.Parts = base, base.Parts
		}
		return
	}
	if a.isVoter() {
		if base = bases.Newest(); !a.db.loaded || a.awaitsBackup().Commit != 0 {
			return
		}
	} else if l.Peer.Status().Follow && l.Peer != source && l.Session.Commit() >= base.Commit {
		if from := links.find(func(o *Link) bool { return o.Peer == source }); from != nil && from.Session.Offered().Commit > base.Commit {
			if coming, parts := bases.Durable(from.Session.Offered()); parts > 0 && l.takes(coming) {
				t.Base, t.Parts, t.Relaying = coming, parts, true
				return
			}
		}
	}
	if l.takes(base) {
		t.Base, t.Parts = base, base.Parts
	}
}

// takes reports whether the peer can start from a base. A release that doesn't know the base's level
// can't, since it must stop at the first effect that it doesn't know, and never skip one.
func (l *Link) takes(base wire.Base) bool {
	return l.Build.Level >= base.Level
}

// leavesBehind reports whether a peer is too old for the base here, and lacks commits that are gone.
func (a *archivist) leavesBehind(l *Link) bool {
	floor := a.History.Bases().Floor()
	return l.Peer.Greeted() && !l.ToVoter() && l.Session.Commit() < floor.Commit && !l.takes(floor)
}

// wishOf returns what to ask on a link. A base comes from the source. A cut-off camp has none, and
// its views agree only if all start from the same base, so the first neighbour that has one gives it.
func (a *archivist) wishOf(l *Link, source *topology.Peer, links *links) wire.BaseWish {
	gives := func(l *Link) bool {
		fit := l.Peer == source || source == nil && !l.Peer.Far() && a.disk.Space() == flush.Plenty
		return fit && l.Session.Offered() != l.disownedBase && l.Session.Offered().Commit > a.History.Bases().Newest().Commit
	}
	if a.isVoter() || !gives(l) || l != links.find(gives) {
		return wire.BaseWish{}
	}
	id := l.Session.Offered()
	return wire.BaseWish{Base: id, From: a.History.Bases().Held(id)}
}

// receive believes a part as it would a block with the same signer, and reports whether it was new.
func (a *archivist) receive(from *Link, p wire.Part) (fresh bool, err error) {
	if p.Level > release.LevelMax {
		return false, errors.New("this replica can't use that base, and has not asked for it")
	}
	if err := a.members.sealers.CheckPart(p); err != nil {
		return false, err
	}
	if from.Key.Role == wire.Laptop && auth.Disowned(p.Sealer, a.db.log.Tables(), a.members.roster) {
		from.disownedBase = p.BaseID // it may well be from before the revocation, so the laptop is not to blame
		return false, nil
	}
	if p.Index == 0 && a.History.Bases().Floor().Commit < p.Commit && p.Commit <= a.db.head() {
		if err := a.matchLog(from, p.Base); err != nil {
			return false, err
		}
	}
	return a.keep(p), nil
}

// matchLog refuses a base that is not of the commits which are here.
func (a *archivist) matchLog(from *Link, base wire.Base) error {
	b, err := a.History.Read(base.Commit)
	if err != nil || b.Last() != base.Commit || b.Digest == base.Digest {
		return err
	}
	if !from.ToVoter() { // only a voter's word shows a fork
		return fmt.Errorf("%w: the base at commit %d is of another history", auth.ErrForged, base.Commit)
	}
	return fmt.Errorf("%w at or before commit %d", bayou.ErrFork, base.Commit)
}
