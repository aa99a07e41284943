package replica

import (
	"cmp"
	"fmt"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/replica/notes"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// Two logs come about if voters are restored without some commits, or if the machines that they replace
// run on while cut off. A replica that meets a second log can't tell which will be kept. So it calls
// nothing final, until it has been in touch with a primary for a while and has met the other no more.
// Without a link, a later carried file from a voter with its log does the same.
//
// That takes a voter's word or signature, so no stolen laptop can bring it about. Nor does a voter stop voting for it.
//
// A camp server or a laptop passes the seal on, so that the others with its log stop too. And unless a primary
// bears its log out, it gives that log to nobody who lacks the disputed commits.

// A dispute is a replica's last meeting with another log. It is saved, and zero if there is none.
type dispute struct {
	With   string
	Commit bayou.CSN // the logs differ at or before it
	Met    int64     // in milliseconds since 1970

	Proof *wire.Evidence // of the other log, if one has been shown
	// Led is set at a voter once it has seen that the other log has a primary.
	Led bool

	calmSince time.Duration // on the awake clock
	meetings  int           // counts the proofs that have come from a holder of the other log itself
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

	relayed        int // one more than the dispute's meetings, when its proof was last passed on
	relayWeighedAt time.Duration

	// See surplus.go.
	surplusShown bool
	beyond       bayou.CSN     // the peer has shown a seal for this commit, which this voter lacked
	beyondSince  time.Duration // on the awake clock
}

// Disputed says why the replica calls nothing final, or is empty.
func (r Reporter) Disputed() string {
	var why string
	if d := r.dispute; d.With != "" {
		why = fmt.Sprintf("there are two logs: that of %s and this replica's have forked at or before commit %d, so nothing is called final here. "+
			"See \"Two logs\" in docs/emergencies.md", d.With, d.Commit)
	}
	return cmp.Or(r.succession.explain(), why)
}

// meetOtherLog begins or renews the dispute. It heeds no key that has been revoked, even
// tentatively, since a stolen voter can seal what it likes.
func (r *Replica) meetOtherLog(peer string, vouchedBy schema.Credential, at bayou.CSN) (heeded bool) {
	if r.db.revocations.Barred().Revoked(auth.Key{Credential: vouchedBy}) {
		return false
	}
	if r.dispute.Met = r.Wall().UnixMilli(); r.dispute.With != peer {
		r.Log.Error("met another log, so nothing is called final here", "peer", peer, "commit", at)
		r.dispute.With, r.dispute.Commit = peer, min(at, cmp.Or(r.dispute.Commit, at))
		r.saveDispute()
	}
	r.dispute.calmSince = r.awake
	return true
}

func (r *Replica) saveDispute() {
	notes.Save(r.Tail, notes.Dispute, r.dispute)
	r.disk.Tail.Sync()
}

func (r *Replica) endDispute() {
	r.Log.Info("the other log is gone, and results are called final again", "peer", r.dispute.With)
	r.dispute = dispute{}
	r.Tail.DropNote(notes.Dispute)
}

// borneOut reports whether the replica's log is that of a primary. No link lasts between two logs, so it is enough to be in touch.
func (r *Replica) borneOut() bool {
	forked := r.voter != nil && r.voter.group.Err() != nil
	return !r.router.Lost() && r.router.Unproven(r.Now()) == 0 && !forked && !r.surplus.lasts()
}

// PrimaryHas reports whether a primary in reach has this replica's log up to some commit, by its signature or on its own link.
func (r Reporter) PrimaryHas(c bayou.CSN) bool {
	b := r.router.Beacon()
	direct := r.links.findVoter(func(l *Link) bool { return l.hasPrimary() && l.Peer.Hops() == 0 })
	return (b != nil && b.Commit >= c || direct != nil && direct.Peer.Status().Commit >= c) && r.borneOut() && r.Disputed() == ""
}

// doubtsOwnLog reports whether the replica may have the log that is to be given up. It is not enough that a voter has met
// another, or a stray laptop could keep the voters from refilling one without which they can't elect a primary.
func (r *Replica) doubtsOwnLog() bool {
	return r.dispute.With != "" && (!r.isVoter() || r.dispute.Led) && !r.borneOut()
}

// hearOfOtherPrimary takes a Status on a link that is set aside.
func (r *Replica) hearOfOtherPrimary(l *Link, s wire.Status) {
	if d := &r.dispute; s.Primary != "" && r.isVoter() && l.ToVoter() && l.comparison.answered && d.With != "" && !d.Led {
		d.Led = true
		r.saveDispute()
	}
}

// wouldMislead reports whether a peer at some commit would get the disputed ones from here. A voter decides for itself what it fetches from a camp.
func (r *Replica) wouldMislead(l *Link, at bayou.CSN) bool {
	return (!l.ToVoter() || r.isVoter()) && at < min(r.dispute.Commit, r.db.head()) && r.doubtsOwnLog()
}

// relayProof shows a peer the other log. A replica that is in touch tells only its site, and only what it has met itself,
// or the proof could go round the fleet long after that log is gone.
func (r *Replica) relayProof(l *Link) {
	d, c := &r.dispute, &l.comparison
	if d.Proof == nil || c.relayed > d.meetings || r.isVoter() || l.ToVoter() {
		return
	}
	if r.doubtsOwnLog() && (c.relayed == 0 || !l.Peer.Far()) || d.meetings > 0 && !l.Peer.Far() {
		c.relayed = d.meetings + 1
		l.Session.Send(wire.Evidence{Before: d.Proof.Before, Block: d.Proof.Block, Relayed: true})
	}
}

// tickDispute looks for another log, and ends a dispute in time.
func (r *Replica) tickDispute(links []*Link, now time.Duration) {
	r.watchSurplus()
	switch d := &r.dispute; {
	case d.With == "":
	case !r.borneOut():
		d.calmSince = r.awake
	case r.awake-d.calmSince >= disputeLasts:
		r.endDispute()
	}
	if r.dispute.With != "" { // then no link may wait for its turn
		links = r.links.greeted()
	}
	for _, l := range links {
		if l.closed || !l.Peer.Greeted() {
			continue
		} else if r.dispute.With == "" {
			l.comparison.relayed = 0
		}
		r.watchAhead(l, now)
		r.relayProof(l)
		if r.wouldMislead(l, l.Session.Commit()) {
			r.setAside(l)
		}
	}
}

// heedContradiction begins a dispute when the log first belies a result that had come ahead of it.
func (r *Replica) heedContradiction() {
	if !r.contradicted && r.db.log.Contradicted() != nil {
		r.contradicted = true
		r.meetOtherLog("the voter that signed a receipt", schema.Credential{}, r.db.head())
	}
}

// watchAhead shows each new head to a follower that is ahead. It is sent no block, so nothing else would
// tell it that its commit numbers have been given out again.
func (r *Replica) watchAhead(l *Link, now time.Duration) {
	c, status, head := &l.comparison, l.Peer.Status(), r.db.head()
	follows := status.Follow || r.isVoter() && !l.ToVoter()
	c.wasAhead = c.wasAhead || follows && status.Commit > head && l.Peer != r.router.Source()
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
		l.Session.Send(wire.Evidence{Before: before, Block: wire.PackBlock(b.From(at))})
	}
}

// weigh holds a peer's evidence against the log. If they differ, the peer gets this replica's in return.
func (r *Replica) weigh(l *Link, m wire.Evidence) error {
	c := &l.comparison
	last := &c.weighedAt
	if m.Relayed {
		last = &c.relayWeighedAt
	}
	if r.isShutOut(l) || *last != 0 && r.Now()-*last < evidenceGap {
		return nil
	}
	*last = r.Now()
	b, err := wire.UnpackBlock(m.Block)
	if err == nil {
		err = r.members.sealers.CheckBlockAfter(bayou.Point{Commit: b.First - 1, Digest: m.Before}, b)
	}
	if err != nil {
		return err
	}
	at := min(b.Last(), r.db.head())
	if at < b.First-1 || r.db.compare(at, b.DigestAt(at, m.Before)) == nil {
		if !m.Relayed && b.Last() > r.db.head() {
			c.beyond, c.beyondSince = b.Last(), r.awake
		}
		return nil
	}
	holder := l.Key.Name
	if m.Relayed {
		holder = cmp.Or(r.dispute.With, "a replica that "+holder+" has met")
	}
	if r.meetOtherLog(holder, schema.Credential{ID: b.Seal.Sealer}, at) {
		r.keepProof(m)
	}
	if !m.Relayed {
		r.setAside(l)
		r.answerOtherLog(l, at)
	}
	return nil
}

// keepProof saves the first proof of a dispute.
func (r *Replica) keepProof(m wire.Evidence) {
	if !m.Relayed {
		r.dispute.meetings++
	}
	if r.dispute.Proof == nil {
		r.dispute.Proof = &m
		r.saveDispute()
	}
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
