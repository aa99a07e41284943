package commit

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/bayou"
	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/quorum"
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
	mark      bayou.Point // it once had the commits up to here
	pending   bool        // it has not caught up with a primary since the folder went back
	successor bool        // it has taken the key over from another machine, which may yet go on with the arbiters

	commit    bayou.CSN // the host's at the start
	started   time.Time
	leaptTo   uint64     // the term of its last leap, if it has made one since it started or started over
	leapSaved store.Mark // once this is durable, the disk has that term, and later says that the log's last leap is committed

	doubted, doubtedTerm uint64 // the last leader whose log contradicted this one

	ledAt  time.Duration // when it last had a primary, or was still recovering, or was whole
	freeAt time.Duration // since when it has had no primary, though it could take part in an election
}

// Restored reports whether the host must still set Config.Restored at the next start.
func (g *Group) Restored() bool { return g.restoration.pending }

// Successor does the same for Config.Successor.
func (g *Group) Successor() bool { return g.restoration.successor }

// noteSuccession ends a successor's abstention, without which the other office would not have to ask the arbiters. The
// machine that it replaces can't go on with those if no office can, or once a leader has committed without either's vote.
func (g *Group) noteSuccession() {
	if r := &g.restoration; r.successor && g.recovery.held {
		alone := slices.ContainsFunc(g.log.InForce(g.roster), func(r Roster) bool { return r.TwoOffices() || r.Alone() })
		r.successor = alone && g.log.TermAt(g.log.Hard().GetCommit()) < g.term
	}
}

// mayBeTwin reports whether this voter abstains for that reason.
func (g *Group) mayBeTwin() bool {
	return g.restoration.successor && (g.roster.TwoOffices() || g.roster.Alone())
}

// isOutrun reports whether this log is the latest of those that count, and yet others have commits beyond it. Then voters
// that went on alone have all gone back in time.
func (g *Group) isOutrun() bool {
	_, elsewhere := g.panel.Highest(g.roster.Arbiters, func(r arbiter.Reply) uint64 { return uint64(r.View.Commit) })
	for _, v := range g.roster.VotersBut(g.roster.Present()) {
		elsewhere = max(elsewhere, uint64(g.host.CommitAt(v)))
	}
	last := g.log.Last()
	return !last.Before(g.recovery.floor.last) && bayou.CSN(elsewhere) > max(g.log.LastCSN(last.Index), g.restoration.commit)
}

// Whole reports whether this voter's folder is as good as any other voter's, as far as it knows.
func (g *Group) Whole() bool { return !g.restoration.pending && !g.shortOfMark() && !g.log.Empty() }

// mayElect reports whether this voter's past lets it help a candidate, which may be itself.
func (g *Group) mayElect(candidate uint64) bool {
	// Where voters have gone on alone, one of them must be intact, and lead.
	if (g.mayBeTwin() || g.restoration.pending && g.roster.Alone() && candidate == g.self.ID()) && !g.loss.forced(g.clock.now) {
		return false
	}
	if g.shortOfMark() || !g.restoration.pending {
		return !g.shortOfMark()
	}
	v, _ := g.roster.WithID(candidate)
	_, reported := g.loss.reportOf(v, g.clock.now)
	return reported && g.gathered() && g.restoration.leaptTo != 0
}

// gathered reports whether the voters in reach have fetched all that there is to fetch.
func (g *Group) gathered() bool {
	allHeard := g.clock.now-g.restoration.ledAt >= gatherAfter+declarationLasts // that are in reach
	return allHeard && g.gatheringDelay() == ""
}

const (
	termsPerSecond = 1 << 20
	leapSecondsMax = 1 << 33 // in the year 2242, which leaves terms far below counterMax
)

// leap takes the term from the time, so that it is beyond those of every earlier restore. Chance keeps
// it apart from them even if the clock is wrong. It would depose a primary, so it comes last.
func (g *Group) leap() {
	seconds := uint64(min(max(g.restoration.started.Unix(), 0), leapSecondsMax))
	term := max(g.term, seconds*termsPerSecond) + raftlog.LeapMin + g.rand.Uint64N(termsPerSecond)
	g.restoration.leaptTo = term
	g.enterTerm(term)
	g.drain()
	g.restoration.leapSaved = g.written
}

// enterTerm makes up a message, since the library takes a term only from one. It ignores a term that is not higher than its own.
func (g *Group) enterTerm(term uint64) {
	must(g.raft.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(g.self.ID()), To: new(g.self.ID()), Term: &term}))
}

// inheritsLeap reports whether the term is a leap beyond the log's, and none of this voter's choosing. It may then
// have come from a learner or a snapshot that a restore has passed over, and the terms after it may have been used.
func (g *Group) inheritsLeap() bool {
	return g.term-g.log.Last().Term >= raftlog.LeapMin && g.term != g.restoration.leaptTo
}

func (g *Group) shortOfMark() bool { return g.host.Commit() < g.restoration.mark.Commit }

func (g *Group) tickRestoration() {
	r, now := &g.restoration, g.clock.now
	if g.leader != raft.None || g.recovering() {
		r.freeAt = now
	}
	switch {
	case g.leader != raft.None:
		r.pending, r.ledAt = r.pending && (!g.Current() || g.durable < r.leapSaved), now
	case g.recovering() || !g.Seated() || !r.pending && !g.shortOfMark():
		r.ledAt = now
	case now-r.ledAt >= gatherAfter && now >= g.reporter.dueAt:
		r.pending = true
		g.loss.declare(nil, now)
		g.broadcast(encodeMessage(kindDeclaration, []Voter{}))
	}
	if r.pending && r.leaptTo == 0 && g.roster.Votes(g.self) && g.Salvaging() && g.gathered() {
		g.leap()
	}
}

// expectsPrimary reports whether this voter has a primary, or has yet to give an election its time.
func (g *Group) expectsPrimary() bool {
	return g.leader != raft.None || g.clock.now-g.restoration.freeAt < gatherAfter
}

// majorityLacksPrimary reports whether enough voters for an election say that they need one. Otherwise
// the camps' commits may well be a primary's, which has their hashes too.
func (g *Group) majorityLacksPrimary() bool {
	leaderless := slices.DeleteFunc(slices.Clone(g.roster.Voters), func(v Voter) bool {
		r, heard := g.loss.reportOf(v, g.clock.now)
		return !heard || r.Led
	})
	_, enough := g.roster.Failover(quorum.SetOf(leaderless...))
	return enough || g.roster.Suffices(quorum.SetOf(leaderless...))
}

// offered returns the highest commit that this voter knows to have been made, and who vouches for it.
func (g *Group) offered() (bayou.CSN, string) {
	commit, by := g.host.Offered()
	if g.shortOfMark() && commit < g.restoration.mark.Commit {
		return g.restoration.mark.Commit, "the mark of " + g.self.Name
	}
	return commit, by
}

// Marks lists the commits that the reporting voters once had, and that this one lacks. A proposal that leads
// to the digest of one is that commit, whichever primary made it, and the host may take it for that.
func (g *Group) Marks() (marks []bayou.Point) {
	for _, v := range g.roster.Members() {
		if r, heard := g.loss.reportOf(v, g.clock.now); heard && r.Mark.Commit > g.host.Commit() {
			marks = append(marks, r.Mark)
		}
	}
	return marks
}

// withholds reports whether a message would bring entries to a member that lacks commits which no entry has.
func (g *Group) withholds(m *pb.Message) bool {
	if g.unlogged == 0 || m.GetType() != pb.MsgApp && m.GetType() != pb.MsgSnap {
		return false
	}
	member, _ := g.roster.WithID(m.GetTo())
	return g.host.CommitAt(member) < g.unlogged
}

// isFromLearnerAhead reports whether a learner claims entries beyond this leader's log. Restored
// voters have forgotten those, and since nobody polls a learner, they use the places again.
func (g *Group) isFromLearnerAhead(m *pb.Message) bool {
	from, _ := g.roster.WithID(m.GetFrom())
	return g.leading() && m.GetTerm() == g.term && m.GetType() == pb.MsgAppResp && m.GetIndex() > g.log.Last().Index && !g.roster.Counts(from)
}

// isAstray reports whether a leader's log.Contradicts this member's as Raft never lets it. Then one of the two
// is a log that restored voters have forgotten: a learner's that was away, or one from a backup that they did not use.
func (g *Group) isAstray(m *pb.Message) bool {
	if m.GetTerm() < g.term {
		return false
	}
	known := m.GetTerm() == g.restoration.doubtedTerm
	switch m.GetType() {
	case pb.MsgHeartbeat:
		return known
	case pb.MsgSnap:
		return known || g.log.RulesOutSnapshot(m.GetSnapshot())
	case pb.MsgApp:
		return known || g.log.RulesOut(raftlog.Position{Term: m.GetLogTerm(), Index: m.GetIndex()}) || slices.ContainsFunc(m.GetEntries(), g.log.Contradicts)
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
	g.restoration.doubted, g.restoration.doubtedTerm = leader, term
	g.sendPoll(leader)
}

func (g *Group) doubting() bool { return g.restoration.doubtedTerm >= max(g.term, 1) }

func (g *Group) stepStartOver(from uint64) {
	if from == g.leader && !g.roster.Counts(g.self) {
		g.startOver(g.term)
	}
}

// startOver drops such a log, and leaves the member as if it had been restored to the group's first day. Its commits stay.
// It takes the leader's term, since to go on from a forgotten one would use those after it again.
func (g *Group) startOver(term uint64) {
	g.logger.Warn("dropping the group's log, which the voters have forgotten in a restore")
	g.written = g.host.Save(g.log.Rewind(g.roster, term))
	g.recoverAnew()
	g.applied, g.appliable, g.wanted = g.log.Base(), 0, 0
	g.restoration.pending, g.restoration.leaptTo, g.restoration.doubtedTerm, g.oldFolder = true, 0, 0, true
}

// recoverAnew leaves Raft, as a new incarnation.
func (g *Group) recoverAnew() {
	g.raft, g.unsaved, g.recovery = nil, nil, newRecovery(g.rand.Uint64())
	g.leader, g.role = raft.None, raft.StateFollower
	g.panel.Forget()
}

// gatheringDelay says what the voters that report still have to fetch, or returns "".
func (g *Group) gatheringDelay() string {
	return g.loss.delay(slices.DeleteFunc(g.roster.Members(), func(v Voter) bool {
		_, heard := g.loss.reportOf(v, g.clock.now)
		return !heard
	}))
}
