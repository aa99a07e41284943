package commit

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// Raft trusts the later of two logs to have all that the other has committed. But a restore passes over
// the logs of its day, and a snapshot of a voter's machine can bring one back. Its terms may well be the
// later ones, since the restored voters had only their clocks to leap by (restored.go).
//
// So a log remembers each leap of its terms for ever, and an answer to a poll lists them. No floor is taken
// from a log that lacks a leap which a voter has committed. Nobody can tell which of the two has been
// passed over, so it takes a primary's marker or an administrator to go on.
//
// model/passed.pml checks these rules.

const (
	leapMin  = 1 << 16 // a rise in the terms of a log that elections alone don't make
	leapsMax = 512     // so that an answer stays below cborBytesMax

	missedTermsMax = 1 << 8 // that a voter may lag by, and still take another's log for a continuation of its own
)

// A lineage tells which restores a log has come through.
type lineage struct {
	_     struct{} `cbor:",toarray"`
	Since uint64   // leaps up to this term are unknown, since release 0.1.0 keeps none
	Leaps []uint64 // the terms that they led to
}

// extended adds an entry's term, given that of the entry before.
func (l lineage) extended(before, term uint64) lineage {
	if term-before >= leapMin {
		l.Leaps = append(slices.Clip(l.Leaps), term)
	}
	if len(l.Leaps) > leapsMax {
		l.Since, l.Leaps = l.Leaps[0], l.Leaps[1:]
	}
	return l
}

func (l lineage) lacksAny(leaps []uint64) bool {
	return slices.ContainsFunc(leaps, func(term uint64) bool { return term > l.Since && !slices.Contains(l.Leaps, term) })
}

// skips reports whether a log of this lineage that ends in one term has leapt over another, and over the leap that led to it.
func (l lineage) skips(term, last uint64) bool {
	leadsThere := func(from uint64) bool { return from <= term && term-from < leapMin }
	return term >= leapMin && term+leapMin <= last && term >= l.Since+leapMin && !slices.ContainsFunc(l.Leaps, leadsThere)
}

// lineageUpTo is that of the log's entries up to an index.
func (l *raftLog) lineageUpTo(index uint64) lineage {
	found := l.baseLineage
	for i := l.base.Index; i < index; i++ {
		found = found.extended(l.termAt(i), l.termAt(i+1))
	}
	return found
}

func (l *raftLog) committedLeaps() []uint64 { return l.lineageUpTo(l.hard.GetCommit()).Leaps }

// leaptAt returns the term of the last committed leap, or a later one if release 0.1.0 has dropped that, or zero.
func (l *raftLog) leaptAt() uint64 {
	found := l.lineageUpTo(l.hard.GetCommit())
	if term := slices.Max(append(slices.Clip(found.Leaps), found.Since)); term >= leapMin {
		return term
	}
	return 0
}

// leapIsNews reports whether a leap is committed, but a majority may not know that, and so not vouch for it. They do once
// two entries of one term are committed, since a leader makes its second only after its first is. Until then nothing is applied.
func (l *raftLog) leapIsNews(commit uint64) bool {
	for i := commit; i > l.base.Index; i-- {
		if rise := l.termAt(i) - l.termAt(i-1); rise == 0 || rise >= leapMin {
			return rise != 0
		}
	}
	return false
}

// tickLeap makes that second entry.
func (g *Group) tickLeap() {
	if commit := g.log.hard.GetCommit(); g.leading() && !g.handingOver && commit == g.log.last().Index && g.log.leapIsNews(commit) {
		g.appendEntry(nil)
		g.drain()
	}
}

// awaitsSecondEntry is false under a primary of release 0.1.0, which would not make one.
func (g *Group) awaitsSecondEntry() bool {
	leader, _ := g.roster.withID(g.leader)
	return g.log.leapIsNews(g.log.hard.GetCommit()) && !g.host.RunsFirstRelease(leader)
}

// hideCommit keeps a member from taking the entries before such a leap for committed while it lacks the leap itself.
func (g *Group) hideCommit(m *pb.Message) {
	reaches := m.GetType() == pb.MsgApp && m.GetIndex()+uint64(len(m.GetEntries())) >= m.GetCommit()
	if m.GetCommit() > 0 && !reaches && g.log.leapIsNews(min(g.raft.BasicStatus().GetCommit(), g.log.last().Index)) {
		m.Commit = nil
	}
}

// A snapshot has its lineage in a field that the library passes on, and release 0.1.0 discards.
const lineageField protowire.Number = 100

func setLineage(s *pb.Snapshot, l lineage) {
	if len(l.Leaps) > 0 {
		s.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, lineageField, protowire.BytesType), encodeCBOR(l)))
	}
}

func lineageIn(s *pb.Snapshot) (lineage, error) {
	l, field := lineage{Since: snapshotPosition(s).Term}, s.ProtoReflect().GetUnknown()
	if number, _, n := protowire.ConsumeTag(field); number == lineageField {
		data, _ := protowire.ConsumeBytes(field[n:])
		if err := decodeCBOR(data, &l); err != nil {
			return l, fmt.Errorf("lineage: %w", err)
		}
	}
	return l, nil
}

// A past goes with an answer, if the log has leapt and the poller can read it.
type past struct {
	_       struct{} `cbor:",toarray"`
	Lineage lineage
	Vouched []uint64 // the leaps that are committed, even at a restored voter: it may have helped to commit since
}

func (g *Group) past() past {
	return past{Lineage: g.log.lineageUpTo(g.log.last().Index), Vouched: g.log.committedLeaps()}
}

// isPassedOver judges this log by a primary's fresh marker, whose log has all that is committed.
func (g *Group) isPassedOver(marker testimony) bool {
	return !g.log.last().before(marker.Last) || marker.past.Lineage.lacksAny(g.log.committedLeaps())
}

// atOdds names the voter with the latest log, and those that vouch for a leap which it lacks, if any do.
// A log that release 0.1.0 has kept can't name its leaps, so the term up to which they are unknown stands for them.
// If it ends a leap beyond all that the voters of today know of, it is at odds with those that are in an open one.
func (g *Group) atOdds(answers map[uint64]testimony) (latest Voter, others []Voter) {
	of := func(v Voter) testimony {
		if v == g.self {
			return testimony{answer{Term: g.log.hard.GetTerm(), Last: g.log.last()}, g.past()}
		}
		return answers[v.id()]
	}
	members := append(g.witnesses(), g.self)
	latest = slices.MaxFunc(members, func(a, b Voter) int { return of(a).Last.compare(of(b).Last) })
	whole := of(latest)
	unheardOf := g.screening.firstRelease[latest.id()] && whole.Last.Term >= g.lastOwnTerm()+leapMin
	return latest, slices.DeleteFunc(members, func(v Voter) bool {
		p := of(v).past
		if unheardOf && !g.screening.firstRelease[v.id()] && of(v).leaping() {
			return false
		}
		return !whole.past.Lineage.lacksAny(p.Vouched) && !whole.past.Lineage.skips(p.Lineage.Since, whole.Last.Term)
	})
}

// A voter of release 0.1.0 takes a floor from anybody, so it is polled before it is answered.
// It tells only where its log ends.
type screening struct {
	firstRelease map[uint64]bool   // by voter, as of its last poll or answer, since its link may be down
	told         map[uint64]answer // the last from each voter, unless it has restarted since
	barred       Voter             // the last whose log did not fit
	barredAt     time.Duration

	followedIn map[uint64]uint64 // by member, the last term in which this leader has put off its acknowledgement

	spared   Voter  // the last that this voter has kept its entries from
	sparedIn uint64 // and in which term
}

func newScreening() screening {
	return screening{firstRelease: make(map[uint64]bool), told: make(map[uint64]answer), followedIn: make(map[uint64]uint64)}
}

func (g *Group) noteAnswer(from uint64, a answer) {
	v, _ := g.roster.withID(from)
	g.screening.firstRelease[from], g.screening.told[from] = g.host.RunsFirstRelease(v), a
}

// ignores notes who polls, and reports whether it must go without an answer for now. The leader is the one
// to judge by. A witness has none, since it would not learn that the last, which may be itself, has been deposed.
func (g *Group) ignores(poller uint64, p poll, leader uint64) bool {
	s := &g.screening
	v, _ := g.roster.withID(poller)
	if s.told[poller].Incarnation != p.Incarnation {
		delete(s.told, poller)
	}
	if s.firstRelease[poller] = g.host.RunsFirstRelease(v); !s.firstRelease[poller] {
		return false
	}
	if leader == raft.None && g.leaping() {
		g.pollOthers()
	}
	return g.holdsBack(v, p) || g.screens(v, leader)
}

// screens reports whether a poll must go unanswered, since the poller's log may be one that a restore has passed over.
func (g *Group) screens(poller Voter, leader uint64) bool {
	switch {
	case g.leaping() && leader != raft.None:
		return g.log.last().Term != g.term || g.bars(poller, g.fitsLeap) // the leader's entry is the measure
	case g.leaping() && slices.ContainsFunc(g.firstReleaseVoters(), func(v Voter) bool { return g.bars(v, g.fitsLeap) }):
		return true // even if that log is another's, or the poller would take its term and pass that on
	}
	return g.bars(poller, func(p position) bool { return g.admits(p, leader) })
}

// admits needs no leap to see that some logs are of another past, as after a restore that release 0.1.0 made alone.
// A leader has the latest log, and later terms come at later places. Otherwise this voter is behind, which is soon put right.
func (g *Group) admits(p position, leader uint64) bool {
	commit := g.log.hard.GetCommit()
	if leader == g.self.id() && g.log.last().before(p) || p.Index <= commit && p.Term > g.log.termAt(commit) {
		return false
	}
	return g.log.leaptAt() == 0 || g.log.admits(p)
}

// bars reports whether a voter has yet to show a log that fits, and if so polls it.
func (g *Group) bars(v Voter, fits func(position) bool) bool {
	s := &g.screening
	if a, told := s.told[v.id()]; told {
		if fits(a.Last) {
			return false
		}
		if s.barred != v {
			g.logger.Warn("holding back a voter of release 0.1.0 whose log a restore may have passed over", "voter", v.Name)
		}
		s.barred, s.barredAt = v, g.clock.now
	}
	g.sendPoll(v.id())
	return true
}

// admits reports whether a log that ends at p can do no harm beside this one, which has committed a leap. Either it
// has come through that leap and no other, or it can neither win an election nor acknowledge a place that is still open.
func (l *raftLog) admits(p position) bool {
	commit := l.hard.GetCommit()
	if p.Term < l.leaptAt() {
		return p.Index <= commit
	}
	return p.Term <= l.termAt(commit)+missedTermsMax || p.Term == l.last().Term
}

// spares reports whether a message would overwrite a log of release 0.1.0 that ends after a leap which this leader's
// lacks. That release follows anybody, and the leader's may be the log that a restore has passed over. It is not,
// once a majority without such voters has followed it.
func (g *Group) spares(m *pb.Message) bool {
	if m.GetType() != pb.MsgApp && m.GetType() != pb.MsgSnap || m.GetTerm() < leapMin || g.log.termAt(g.log.hard.GetCommit()) == m.GetTerm() {
		return false
	}
	v, _ := g.roster.withID(m.GetTo())
	if !g.host.RunsFirstRelease(v) || g.isFollowed() {
		return false
	}
	s := &g.screening
	a := s.told[v.id()]
	if a.Poll != (poll{Incarnation: g.recovery.incarnation, Round: m.GetTerm()}) {
		g.pollInTerm(v, m.GetTerm())
		return true
	}
	if !g.past().Lineage.skips(a.Last.Term, m.GetTerm()) {
		return false
	}
	s.spared, s.sparedIn = v, m.GetTerm()
	return true
}

func (g *Group) pollInTerm(v Voter, term uint64) {
	g.send(v.id(), encodeFixed(kindPoll, poll{Incarnation: g.recovery.incarnation, Round: term}))
}

func (g *Group) sparing() bool {
	return g.leading() && g.screening.sparedIn == g.term && g.log.hard.GetCommit() < g.termStart && !g.isFollowed()
}

func (g *Group) barring() bool {
	return g.screening.barred != Voter{} && g.clock.now-g.screening.barredAt < floorPatience
}

func (g *Group) explainBarring() string {
	return fmt.Sprintf("%s runs release 0.1.0, and has a log that a restore of the voters may have passed over, so this voter doesn't answer it. "+
		"If that machine was put back to a snapshot or backup, stop it, move its data folder aside, and start it again. Otherwise upgrade it.", g.screening.barred.Name)
}
