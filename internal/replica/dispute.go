package replica

import (
	"cmp"
	"fmt"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/state"
	"emberline/internal/wire"
)

// Two logs come about if voters are restored without some commits, or if the machines that they replace
// run on while cut off. A replica that meets a second log can't tell which will be kept. So it calls
// nothing final, until it has been in touch with a primary for a while and has met the other no more.
//
// That takes a voter's word or a seal, so no thief can bring it about. Nor does a voter stop voting for it.

// A dispute is a replica's last meeting with another log. It is saved, and zero if there is none.
type dispute struct {
	With   string
	Commit bayou.CSN // the logs differ at or before it

	calmSince time.Duration // on the awake clock
}

const (
	// disputeLasts outlasts the pause between two links to a replica of the other log.
	disputeLasts = 3 * asideFor
	// evidenceGap bounds how often a link makes a replica read its history.
	evidenceGap = time.Second
)

// A comparison is what a link has done about the two ends' logs.
type comparison struct {
	shown              bayou.CSN // the last commit that the peer has been given a digest of
	shownAt, weighedAt time.Duration
	answered           bool // it has been shown that the logs differ
	wasAhead           bool
}

// Disputed says why the replica calls nothing final, or is empty.
func (r Reporter) Disputed() string {
	var why string
	if d := r.dispute; d.With != "" {
		why = fmt.Sprintf("there are two logs: that of %s and this replica's have forked at or before commit %d, so nothing is called final here. "+
			"See \"Two logs\" in the operations guide", d.With, d.Commit)
	}
	return cmp.Or(r.succession.explain(), why)
}

// meetOtherLog begins or renews the dispute. It heeds no key that has been revoked, even
// tentatively, since a stolen voter can seal what it likes.
func (r *Replica) meetOtherLog(peer string, vouchedBy state.Credential, at bayou.CSN) {
	if r.db.revocations.Barred().Revoked(auth.Key{Credential: vouchedBy}) {
		return
	}
	if r.dispute.With != peer {
		r.Log.Error("met another log, so nothing is called final here", "peer", peer, "commit", at)
		r.dispute = dispute{With: peer, Commit: at}
		saveNote(r.Tail, noteDispute, r.dispute)
		r.db.flush.tail.want(r.Tail.Mark())
	}
	r.dispute.calmSince = r.awake
}

// tickDispute ends a dispute in time. No link lasts between two logs, so one that stays in touch has the primary's.
func (r *Replica) tickDispute(now time.Duration) {
	switch d := &r.dispute; {
	case d.With == "":
	case r.router.Lost() || r.router.Unproven(now) > 0 || r.voter != nil && r.voter.group.Err() != nil:
		d.calmSince = r.awake
	case r.awake-d.calmSince >= disputeLasts:
		r.Log.Info("the other log is gone, and results are called final again", "peer", d.With)
		*d = dispute{}
		r.Tail.DropNote(noteDispute)
	}
	for _, l := range r.links.open {
		r.watchAhead(l, now)
	}
}

// watchAhead shows each new head to a follower that is ahead. It is sent no block, so nothing else would
// tell it that its commit numbers have been given out again.
func (r *Replica) watchAhead(l *Link, now time.Duration) {
	c, status, head := &l.comparison, l.peer.Status(), r.db.head()
	follows := status.Follow || r.isVoter() && !l.toVoter()
	c.wasAhead = c.wasAhead || follows && status.Commit > head && l.peer != r.router.Source()
	if c.wasAhead && c.shown < head && now-c.shownAt >= 2*evidenceGap {
		c.wasAhead = status.Commit > head
		r.showLog(l, min(head, status.Commit))
	}
}

// showLog sends the evidence of what this log has at a commit.
func (r *Replica) showLog(l *Link, at bayou.CSN) {
	l.comparison.shown, l.comparison.shownAt = at, r.Now()
	if at == 0 {
		return
	}
	before, known := r.db.digestAt(at - 1)
	if b, err := r.History.Read(at); known && err == nil {
		l.session.Send(wire.Evidence{Before: before, Block: wire.PackBlock(b.From(at))})
	}
}

// weigh holds a peer's evidence against the log. If they differ, the peer gets this replica's in return.
func (r *Replica) weigh(l *Link, m wire.Evidence) error {
	c := &l.comparison
	if r.isShutOut(l) || c.weighedAt != 0 && r.Now()-c.weighedAt < evidenceGap {
		return nil
	}
	c.weighedAt = r.Now()
	b, err := wire.UnpackBlock(m.Block)
	if err == nil {
		err = r.members.sealers.CheckBlockAfter(bayou.Point{Commit: b.First - 1, Digest: m.Before}, b)
	}
	if err != nil {
		return err
	}
	at := min(b.Last(), r.db.head())
	if at < b.First-1 || r.db.compare(at, b.DigestAt(at, m.Before)) == nil {
		return nil
	}
	r.meetOtherLog(l.key.Name, state.Credential{ID: b.Seal.Sealer}, at)
	r.setAside(l)
	r.answerOtherLog(l, at)
	return nil
}

func (r *Replica) answerOtherLog(l *Link, at bayou.CSN) {
	if !l.comparison.answered {
		l.comparison.answered = true
		r.showLog(l, at)
	}
}

// compare holds a peer's digest at some commit against the log, if that reaches there.
func (db *database) compare(at bayou.CSN, digest bayou.Digest) error {
	if own, known := db.digestAt(at); known && own != digest {
		return fmt.Errorf("%w at or before commit %d", bayou.ErrFork, at)
	}
	return nil
}

// digestAt may read the disk. If that fails, the damage will show again where it matters.
func (db *database) digestAt(at bayou.CSN) (digest bayou.Digest, known bool) {
	head, floor := db.log.Head(), db.History.Bases().Floor()
	switch {
	case at == head.Commit:
		return head.Digest, true
	case at == floor.Commit:
		return floor.Digest, true
	case at > head.Commit || at < floor.Commit:
		return digest, false
	}
	b, err := db.History.Read(at)
	if err != nil || at == b.Last() {
		return b.Digest, err == nil
	}
	b = b.From(max(b.First, floor.Commit+1))
	before, known := db.digestAt(b.First - 1)
	if !known {
		return digest, false
	}
	return b.DigestAt(at, before), true
}
