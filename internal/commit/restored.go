package commit

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/bayou"
	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/raftlog"
	"emberline/internal/store"
)

// Recovery (recovery.go) is safe while only a minority of voters has gone back in time. A voter
// that knows its folder to be old or empty can't tell whether it is in such a minority, so it
// abstains: it neither campaigns nor votes. It also starts a new term (recovery.go), or it could
// follow a primary that has slept through all that was forgotten. It votes again once it has
// the commits that it is known to have had, and one of two things holds:
//
//   - It has applied an entry of a primary that was elected without it.
//   - There is no primary, and the voters in reach have fetched every commit that any replica in
//     reach has, or that one of their marks names. This is the fetching that precedes the removal
//     of lost voters (loss.go), with nobody lost. It then votes only for one that has taken part,
//     since a primary goes on from its own last commit.
//
// Such commits are in no Raft log, so Raft would not see that a later candidate lacks them.
// A primary therefore gives its entries only to members that have those commits.
//
// model/restored.pml checks these rules.
//
// Raft takes two entries with the same term and index for the same, and laptops order beacons by
// their terms. A learner, a backup or a camp may hold terms that every voter has forgotten. So
// before it votes without a primary, such a voter leaps to a term that nobody has used.

// gatherAfter is how long a voter that abstains gives the others to elect a primary. It outlasts
// an election, since commits that come from a camp lack their hashes.
const gatherAfter = 2 * time.Second

// A restoration is what a voter knows of its folder's past.
type restoration struct {
	*seat
	loss *loss

	mark      bayou.Point // it once had the commits up to here
	pending   bool        // it has not caught up with a primary since the folder went back
	successor bool        // it has taken the key over from another machine, which may yet go on with the arbiters

	canvassed bool // its vote has been asked for, so its promotion may be in a log that it lacks

	commit    bayou.CSN // the host's at the start
	started   time.Time
	leaptTo   uint64     // the term of its last leap, if it has made one since it started or started over
	leapSaved store.Mark // once this is durable, the disk has that term, and later says that the log's last leap is committed

	doubted, doubtedTerm uint64 // the last leader whose log contradicted this one

	ledAt  time.Duration // when it last had a primary, or was still recovering, or was whole
	freeAt time.Duration // since when it has had no primary, though it could take part in an election
}

func newRestoration(s *seat, loss *loss, cfg Config) *restoration {
	r := &restoration{seat: s, loss: loss, mark: cfg.Mark, started: cfg.Started, successor: cfg.Successor, commit: s.host.Commit()}
	r.pending = cfg.Restored || s.log.Empty() || r.shortOfMark()
	return r
}

// begin has the voter count as one that has just been restored.
func (r *restoration) begin() { r.pending, r.leaptTo = true, 0 }

// awaitDisk has it count as restored at least until the changes so far are durable.
func (r *restoration) awaitDisk() { r.leapSaved = r.written }

func (r *restoration) noteCanvassed() { r.canvassed = true }

// noteDoubt notes the leader of a term whose log contradicts this one. Zeros end the doubt.
func (r *restoration) noteDoubt(leader, term uint64) { r.doubted, r.doubtedTerm = leader, term }

// Restored reports whether the host must still set Config.Restored at the next start.
func (g *Group) Restored() bool { return g.restoration.pending }

// Successor does the same for Config.Successor.
func (g *Group) Successor() bool { return g.restoration.successor }

// noteSuccession ends a successor's abstention, without which the other office would not have to ask the arbiters. The
// machine that it replaces can't go on with those if no office can, or once a leader has committed without either's vote.
func (r *restoration) noteSuccession(floorHeld bool) {
	if r.successor && floorHeld {
		alone := slices.ContainsFunc(r.log.InForce(r.roster), func(r Roster) bool { return r.TwoOffices() || r.Alone() })
		r.successor = alone && r.log.TermAt(r.log.Hard().GetCommit()) < r.term
	}
}

// mayBeTwin reports whether this voter abstains for that reason.
func (r *restoration) mayBeTwin() bool {
	return r.successor && (r.roster.TwoOffices() || r.roster.Alone())
}

// noteOutrun has the voter count as restored if its log is the latest of those that count, and yet others have commits beyond it. Then voters
// that went on alone have all gone back in time.
func (r *restoration) noteOutrun(floor raftlog.Position, panel *arbiter.Panel) {
	_, elsewhere := panel.Highest(r.roster.Arbiters, func(r arbiter.Reply) uint64 { return uint64(r.View.Commit) })
	for _, v := range r.roster.VotersBut(r.roster.Present()) {
		elsewhere = max(elsewhere, uint64(r.host.CommitAt(v)))
	}
	last := r.log.Last()
	r.pending = r.pending || !last.Before(floor) && bayou.CSN(elsewhere) > max(r.log.LastCSN(last.Index), r.commit)
}

// Whole reports whether this voter's folder is as good as any other voter's, as far as it knows.
func (g *Group) Whole() bool {
	return !g.restoration.pending && !g.restoration.shortOfMark() && !g.log.Empty()
}

// mayElect reports whether this voter's past lets it help a candidate, which may be itself.
func (r *restoration) mayElect(candidate uint64) bool {
	// Where voters have gone on alone, one of them must be intact, and lead.
	if (r.mayBeTwin() || r.pending && r.roster.Alone() && candidate == r.self.ID()) && !r.loss.forced() {
		return false
	}
	if r.shortOfMark() || !r.pending {
		return !r.shortOfMark()
	}
	v, _ := r.roster.WithID(candidate)
	_, reported := r.loss.reportOf(v)
	return reported && r.gathered() && r.leaptTo != 0
}

// gathered reports whether the voters in reach have fetched all that there is to fetch.
func (r *restoration) gathered() bool {
	allHeard := r.clock.now-r.ledAt >= gatherAfter+declarationLasts // that are in reach
	return allHeard && r.loss.gatheringDelay() == ""
}

const (
	termsPerSecond = 1 << 20
	leapSecondsMax = 1 << 33 // in the year 2242, which leaves terms far below counterMax
)

// chooseLeap takes the term from the time, so that it is beyond those of every earlier restore. Chance keeps
// it apart from them even if the clock is wrong.
func (r *restoration) chooseLeap() uint64 {
	seconds := uint64(min(max(r.started.Unix(), 0), leapSecondsMax))
	r.leaptTo = max(r.term, seconds*termsPerSecond) + raftlog.LeapMin + r.rand.Uint64N(termsPerSecond)
	return r.leaptTo
}

// leap enters such a term. It would depose a primary, so it comes last.
func (g *Group) leap() {
	g.raft.enterTerm(g.restoration.chooseLeap())
	g.drain()
	g.restoration.awaitDisk()
}

// inheritsLeap reports whether the term is a leap beyond the log's, and none of this voter's choosing. It may then
// have come from a learner or a snapshot that a restore has passed over, and the terms after it may have been used.
func (r *restoration) inheritsLeap() bool {
	return r.term-r.log.Last().Term >= raftlog.LeapMin && r.term != r.leaptTo
}

func (r *restoration) shortOfMark() bool { return r.host.Commit() < r.mark.Commit }

// tick lets time pass, and reports whether it is time to leap.
func (r *restoration) tick(recovering, current bool) bool {
	now := r.clock.now
	if r.leader != raft.None || recovering {
		r.freeAt = now
	}
	switch {
	case r.leader != raft.None:
		r.pending, r.ledAt, r.canvassed = r.pending && (!current || r.durable < r.leapSaved), now, false
	case recovering || !r.Seated() || !r.pending && !r.shortOfMark():
		r.ledAt = now
	case now-r.ledAt >= gatherAfter && now >= r.loss.reporter.dueAt:
		r.pending = true
		r.loss.declare(nil)
		r.broadcast(encodeMessage(kindDeclaration, []Voter{}))
	}
	return r.pending && r.leaptTo == 0 && (r.roster.Votes(r.self) || r.canvassed) && r.loss.salvaging() && r.gathered()
}

// expectsPrimary reports whether this voter has a primary, or has yet to give an election its time.
func (r *restoration) expectsPrimary() bool {
	return r.leader != raft.None || r.clock.now-r.freeAt < gatherAfter
}

// offered returns the highest commit that this voter knows to have been made, and who vouches for it.
func (r *restoration) offered() (bayou.CSN, string) {
	commit, by := r.host.Offered()
	if r.shortOfMark() && commit < r.mark.Commit {
		return r.mark.Commit, "the mark of " + r.self.Name
	}
	return commit, by
}

// Marks lists the commits that the reporting voters once had, and that this one lacks. A proposal that leads
// to the digest of one is that commit, whichever primary made it, and the host may take it for that.
func (g *Group) Marks() (marks []bayou.Point) {
	for _, v := range g.roster.Members() {
		if r, heard := g.loss.reportOf(v); heard && r.Mark.Commit > g.host.Commit() {
			marks = append(marks, r.Mark)
		}
	}
	return marks
}

// isAstray reports whether a leader's log contradicts this member's as Raft never lets it. Then one of the two
// is a log that restored voters have forgotten: a learner's that was away, or one from a backup that they did not use.
func (r *restoration) isAstray(m *pb.Message) bool {
	if m.GetTerm() < r.term {
		return false
	}
	known := m.GetTerm() == r.doubtedTerm
	switch m.GetType() {
	case pb.MsgHeartbeat:
		return known
	case pb.MsgSnap:
		return known || r.log.RulesOutSnapshot(m.GetSnapshot())
	case pb.MsgApp:
		return known || r.log.RulesOut(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) || slices.ContainsFunc(m.GetEntries(), r.log.Contradicts)
	}
	return false
}

// doubt settles whose log is the forgotten one. It may be the leader's, so a voter that knows of no restore, or has
// committed a leap, keeps its own, and heeds that leader no more, until a majority without it has committed a marker there.
func (g *Group) doubt(leader, term uint64) {
	if g.restoration.pending && len(g.log.CommittedLeaps()) == 0 || !g.roster.Counts(g.self) {
		g.startOver(term)
		return
	}
	g.restoration.noteDoubt(leader, term)
	g.recovery.sendPoll(leader)
}

func (r *restoration) doubting() bool { return r.doubtedTerm >= max(r.term, 1) }

func (g *Group) stepStartOver(from uint64) {
	if from == g.leader && !g.roster.Counts(g.self) {
		g.startOver(g.term)
	}
}

// startOver drops such a log, and leaves the member as if it had been restored to the group's first day. Its commits stay.
// It takes the leader's term, since to go on from a forgotten one would use those after it again.
func (g *Group) startOver(term uint64) {
	g.logger.Warn("dropping the group's log, which the voters have forgotten in a restore")
	g.save(g.log.Rewind(g.roster, term))
	g.recoverAnew(true)
	g.applier.rewind()
	g.restoration.begin()
	g.restoration.noteDoubt(raft.None, 0)
}

// recoverAnew leaves Raft, as a new incarnation.
func (g *Group) recoverAnew(oldFolder bool) {
	g.reincarnate()
	g.raft, g.unsaved, g.recovery = nil, nil, newRecovery(g.seat, g.panel, g.loss, oldFolder)
	g.panel.Forget()
}
