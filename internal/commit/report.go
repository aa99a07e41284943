package commit

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"emberline/internal/bayou"
	"emberline/internal/store"
)

// A report is what a voter tells the others of itself: before each answer to a poll, and again and
// again while it has no primary, its disk is slow, there is a flood or an administrator's declaration is in force. Unknown fields are skipped.
type report struct {
	Incarnation uint64
	Voters      []Voter // of the roster that it has kept; none while that is not durable
	Empty, Old  bool    // its data folder
	Settled     bool    // it has been running for reconnectTime, and Commit is durable and all that it can apply
	Led         bool    // it has a primary
	Commit      bayou.CSN
	Offered     bayou.CSN // the highest commit that a linked replica may yet deliver
	OfferedBy   string
	Mark        bayou.Point

	Doubt      doubt
	Heard      Heard
	Lacks      Heard  // the same, if its log does not have that commit even as a proposal
	Epoch      uint64 // the highest that it knows to have been used
	Joined     uint64 // the epoch of the roster that it goes by, once it has recovered
	Announced  bool   // a quorum of the camps has replied to this machine, and so shuts out any that it replaces
	Witnessing bool   // it only answers polls

	Order *order // the force that it directs
	Obeys uint64 // the ID of the one that it takes part in
	Sites []Site // while it has no primary

	SlowDisk time.Duration `cbor:",omitempty"` // see Group.SlowDisk

	KnowsLone bool          `cbor:",omitempty"`
	Lone      []Lone        `cbor:",omitempty"` // now and then; see loneLists
	Pace      time.Duration `cbor:",omitempty"` // see pace.go

	Hung time.Duration `cbor:",omitempty"` // how long it has waited for a disk that has stalled; release 0.4.0 doesn't send it

	// Release 0.4.0 sends none of these. See cold.go.
	Cold       doubt     `cbor:",omitempty"`
	Proposed   bayou.CSN `cbor:",omitempty"` // the last in its log, while it has no primary
	ProposedIn uint64    `cbor:",omitempty"` // the term of that
	Visitors   []Lone    `cbor:",omitempty"` // since its last report
}

// A doubt says whether a voter's Record puts it in doubt, or whether it is cold.
type doubt uint8

const (
	doubtUnknown doubt = iota
	doubted
	undoubted
)

type heardReport struct {
	report
	at time.Duration
}

// A reporter paces this voter's reports, and knows how much of its history is durable.
type reporter struct {
	dueAt  time.Duration
	saving bool // a change has been saved since the history reached commit
	commit bayou.CSN
	point  store.SyncPoint
}

func (g *Group) tickReport() {
	l := g.loss
	asked := l.inForce() || g.forcing()
	diskIsSound := g.syncs.slow() == 0 && !g.unsaved.stalled(g.diskNow())
	if !asked && g.leader != raft.None && !g.memory.outrun() && !g.memory.inDoubt() && diskIsSound && g.pacer.pace == 0 || !g.clock.due(&l.reporter.dueAt, askEvery) {
		return
	}
	if asked && g.leader == raft.None && !l.savingHistory() {
		g.dropOverruled()
		l.saveHistory()
	}
	g.publish()
}

func (g *Group) publish() {
	r := g.report()
	if g.clock.now-g.failover.ledAt >= listLoneAfter || g.forcing() || g.memory.cold {
		r.Lone = g.loss.lone.next(r)
	}
	r.Visitors, g.visitors = g.visitors, nil
	g.recovery.call.note(r.Visitors)
	g.loss.note(g.self.ID(), r)
	g.broadcast(encodeMessage(kindReport, r))
}

func (g *Group) report() report {
	m := g.memory
	r := report{
		Incarnation: g.incarnation, Empty: g.log.Empty(), Old: g.recovery.folderIsOld(), Led: g.leader != raft.None, Commit: g.host.Commit(), Mark: m.mark,
		Settled: g.clock.now >= reconnectTime && !g.applier.lags() && g.loss.savingHistory() && g.durable >= g.loss.reporter.point,
		Doubt:   undoubted, Heard: m.Heard, Epoch: max(g.LoggedRoster().Epoch, m.Heard.Epoch), Announced: g.recovery.enoughReply(g.panel.Ever(anyReply)),
	}
	r.KnowsLone, r.Cold = g.host.KnowsLone(), undoubted
	r.Offered, r.OfferedBy = g.host.Offered()
	r.SlowDisk, r.Pace = g.syncs.slow(), g.pacer.told(g.clock.now)
	if g.unsaved.stalled(g.diskNow()) {
		r.Hung = g.unsaved.waited(g.clock.now)
	}
	if g.rosterKept() {
		r.Voters = g.decided.Voters
	}
	if m.inDoubt() {
		r.Doubt = doubted
	}
	if m.cold {
		r.Cold = doubted
	}
	if m.outrun() {
		r.Lacks = m.Heard
	}
	if !g.recovering() {
		r.Joined = g.roster.Epoch
	}
	if g.forcing() {
		r.Obeys = g.force.ID
	}
	if !r.Led {
		r.Sites, r.Proposed, r.ProposedIn = g.host.Sites(), g.log.LastCSN(g.log.Last().Index), g.log.LastProposalTerm()
	}
	for _, req := range g.admin.requests {
		if req.ID == r.Obeys {
			r.Order = &req.order
		}
	}
	return r
}

func (g *Group) stepReport(from uint64, r report) {
	v, _ := g.roster.WithID(from)
	g.loss.note(from, r)
	g.recovery.call.note(r.Visitors)
	if !r.Led && g.roster.Counts(v) && g.leader != raft.None && !g.leading() && g.election.hearLeaderless() {
		must(g.raft.ForgetLeader())
	}
	if g.memory.hearFrom(v, r.Lacks); r.Order != nil {
		g.obey(*r.Order)
	}
}

func (l *loss) note(from uint64, r report) {
	l.lone.note(from, &r)
	l.reports[from] = heardReport{r, l.clock.now}
}

// reportOf returns a voter's last report, and whether that voter still takes part.
func (l *loss) reportOf(v Voter) (report, bool) {
	r, heard := l.reports[v.ID()]
	return r.report, heard && !r.Witnessing && l.clock.now-r.at < declarationLasts
}

// inReach lists the voters that report.
func (l *loss) inReach() []Voter {
	return slices.DeleteFunc(slices.Clone(l.decided.Voters), func(v Voter) bool { _, heard := l.reportOf(v); return !heard })
}

// listsOwed reports whether one of those has yet to list the lone replicas that it knows.
func (l *loss) listsOwed() bool {
	return slices.ContainsFunc(l.inReach(), func(v Voter) bool { return l.lone.owes(v, l.reports[v.ID()].report) })
}

func (l *loss) savingHistory() bool { return l.reporter.saving && l.reporter.commit == l.host.Commit() }

func (l *loss) saveHistory() {
	l.reporter.saving, l.reporter.commit, l.reporter.point = true, l.host.Commit(), l.host.Save(l.log.SaveHard())
}
