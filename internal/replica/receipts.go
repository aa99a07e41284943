package replica

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"emberline/internal/antientropy"
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/replica/flush"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// A receiptFile holds the signed messages in which receipts came, until the log has caught up with
// them. They go round a site as they are, like its writes, so that all there show the same. They are also saved, since a client that has
// been shown one can read nowhere without it, and the link may be gone again for days.
type receiptFile struct {
	*env
	log    *bayou.Log
	filed  []filedReceipts // in the order in which they came
	next   uint64          // the number of the next
	saved  store.SyncPoint // of the tail, once that has them all
	pruned bayou.CSN       // the rest may build on any commit up to here

	// A restart finds the final results of each stream up to here, once the tail is saved and the history has the commit restsOn.
	upTo    bayou.Vector
	restsOn bayou.CSN
}

type filedReceipts struct {
	number uint64
	packed []byte
	last   bayou.CSN
	head   bayou.CSN // when they came; they follow on for any peer that has come as far
	from   *Link     // nil if they are of the last run
}

func (f filedReceipts) note() string { return fmt.Sprintf("%s%016x", notes.Receipts, f.number) }

// load takes the receipts of the last run. The history must have been read. Those that no longer follow on
// from it are dropped, and so are any that a neighbour would not believe.
func (rf *receiptFile) load(sealers *auth.Sealers) error {
	for _, name := range rf.Tail.NotesFrom(notes.Receipts) {
		number, badName := strconv.ParseUint(name[len(notes.Receipts):], 16, 64)
		m, err := wire.UnpackReceipts(rf.Tail.Note(name))
		if err := errors.Join(badName, err); err != nil {
			return asDamage(err)
		}
		if rf.next = number; sealers.CheckReceipts(m) != nil || rf.log.TakeReceipts(m.List).Entries == 0 {
			rf.Tail.DropNote(name)
			continue
		}
		rf.file(m, nil)
	}
	return nil
}

// take keeps a message whose signature is good, and measures what was new in it.
func (rf *receiptFile) take(m wire.Receipts, from *Link) bayou.Size {
	fresh := rf.log.TakeReceipts(m.List)
	if fresh.Entries > 0 {
		rf.Tail.SetNote(rf.file(m, from).note(), m.Packed)
		rf.saved, rf.out.Moved = rf.Tail.SyncPoint(), true
	}
	return fresh
}

func (rf *receiptFile) file(m wire.Receipts, from *Link) filedReceipts {
	f := filedReceipts{number: rf.next, packed: m.Packed, last: m.Last(), head: rf.log.Head().Commit, from: from}
	rf.filed, rf.next = append(rf.filed, f), rf.next+1
	if rf.upTo == nil {
		rf.upTo = bayou.Vector{}
	}
	for _, r := range m.List {
		if r.Seq > rf.upTo[r.Stream]+1 { // only the log has brought the write before it
			rf.restsOn = f.head
		}
		rf.upTo[r.Stream] = max(rf.upTo[r.Stream], r.Seq)
	}
	return f
}

// needs returns the commit that the history must have saved, if a restart is to find a final result again. To wait
// for the commit of a receipt would make every read in a return wait for a sync of the flood.
func (rf *receiptFile) needs(n bayou.Name, commit bayou.CSN) bayou.CSN {
	if n.Seq != 0 && n.Seq <= rf.upTo[n.Stream] && rf.log.Contradicted() == nil {
		return min(commit, rf.restsOn)
	}
	return min(commit, rf.log.Head().Commit)
}

// prune forgets the messages whose commits are on disk.
func (rf *receiptFile) prune() {
	synced := rf.History.Synced()
	rf.filed = slices.DeleteFunc(rf.filed, func(f filedReceipts) bool {
		done := f.last <= synced || rf.log.Contradicted() != nil
		if done {
			rf.Tail.DropNote(f.note())
			rf.pruned = max(rf.pruned, f.last)
		}
		return done
	})
}

// passOn sends a neighbour the receipts that it can use. They go up to the hub as well as down from it,
// since they may have come while another was the hub, or with a laptop from another site.
func (rf *receiptFile) passOn(l *Link) {
	if len(rf.filed) == 0 || l.receiptsFrom == rf.next || l.Kind != antientropy.Near || l.ToVoter() || !l.Peer.Greeted() || l.Peer.Status().Full {
		return
	}
	for _, f := range rf.filed {
		if l.Session.Commit() < max(f.head, rf.pruned) || l.Session.Crowded() {
			return
		}
		if f.number >= l.receiptsFrom && f.from != l && f.last > l.Session.Commit() {
			l.Session.Send(wire.Receipts{Packed: f.packed})
		}
		l.receiptsFrom = max(l.receiptsFrom, f.number+1)
	}
}

// Receipted returns up to limit final results that the view has yet to show, of writes whose ID has the prefix. It adds them to the
// session, moves the cursor past them, and reports whether it has moved. Changes gives them again once the view has them.
func (sv *Service) Receipted(s *session.Session, cursor *uint64, prefix string, limit int) (results []Result, moved bool) {
	if !sv.start.ready {
		return nil, false
	}
	next, reader := *cursor, sv.db.view.Committed()
	sv.forOneTurn(reader, func() bool {
		var found []*bayou.Receipt
		if found, next = sv.db.view.Unshown(next, prefix, min(limit, 1)); len(found) == 0 {
			return false
		}
		r, kept := found[0], bayou.Request{}
		if w := sv.db.log.FindTentative(r.ID); w != nil && w.Name == r.Name {
			kept.Body = w.Body
		}
		limit--
		rec, err := describe(reader, r.Commit, r.Entry, kept)
		if err != nil {
			return true // it is of a later release, and the log will say so
		}
		for _, rec := range rec.withPrefix(reader, prefix) {
			if !rec.Outcome.Repeats() {
				sv.told(s, &rec.Result)
				results = append(results, rec.Result)
			}
		}
		return true
	})
	moved, *cursor = next != *cursor, next
	return results, moved
}

// receiptTerms says which receipts a hub wants on a link to a voter. It asks its source while it may be far
// behind. A new link may show that it is, and to wait for the answer would cost the crews a round trip.
func (r *Replica) receiptTerms(l *Link, t *antientropy.Terms) {
	source := r.router.Source()
	if source == nil || !source.Far() || !l.Peer.Far() || !l.ToVoter() {
		return
	}
	t.Standby = l.Peer != source && l.Session.Answered()
	t.AskReceipts = t.Standby || l.Peer == source && (!l.Peer.Greeted() || l.Peer.Status().Commit > r.db.head()+min(r.ReceiptLag, antientropy.ReceiptLagMin))
}

func (m *membership) signReceipts(r *wire.Receipts) {
	r.Sealer, r.Signature = m.sealer, m.Seals.Sign(r.Statement())
}

// receiveReceipts believes what any voter has signed, whoever brings it. A receipt is an entry of
// the log, so it is as true when it is replayed, or was meant for another site.
func (r *Replica) receiveReceipts(l *Link, m wire.Receipts) error {
	if r.isVoter() || l.Peer.Far() && !l.ToVoter() {
		return errors.New("receipts go only from a voter to a site, and round that site")
	}
	if err := r.members.sealers.CheckReceipts(m); err != nil {
		return err
	}
	room := r.disk.Space() == flush.Plenty || !l.Peer.Far() // a neighbour stops once it hears, and sends nothing twice
	// As with seals, the site's server may have taken honest ones before it knew of their signer's revocation.
	disowned := l.Key.Role != wire.Camp && auth.Disowned(m.Sealer, r.db.log.Tables(), r.members.roster)
	if !room || disowned || r.mayBeOfLevel1(m.List) || r.db.log.Contradicted() != nil {
		return nil
	}
	if fresh := r.db.receipts.take(m, l); fresh.Entries > 0 {
		r.disk.Tail.Sync() // at once, like a commit
		if l.Peer.Far() || l.Peer == r.router.Source() {
			r.router.Fed(fresh.Bytes, r.Now())
		}
	}
	return nil
}

// mayBeOfLevel1 reports whether some results may say too little to be shown out of turn. At level 1 a cancel that found its
// booking ended had no effect. An old result doesn't say its level, but none is of level 1 once the log here has passed that.
func (r *Replica) mayBeOfLevel1(receipts []bayou.Receipt) bool {
	var result schema.Result
	return max(r.FirstLevel, r.db.log.Tables().Level()) == 1 &&
		slices.ContainsFunc(receipts, func(receipt bayou.Receipt) bool { return result.Decode(receipt.Result) == nil && result.Old })
}
