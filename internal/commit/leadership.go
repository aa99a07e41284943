package commit

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"emberline/internal/bayou"
	"emberline/internal/commit/quorum"
	"emberline/internal/commit/raftlog"
	"emberline/internal/trust"
)

// A leadership is what a voter keeps track of while it leads a term.
type leadership struct {
	*seat
	began     time.Duration
	termStart uint64    // index of its first entry
	proposed  uint64    // of its last proposal
	changed   uint64    // of its last roster
	unlogged  bayou.CSN // what a member must have before it is sent entries; see force.go

	markers map[uint64]*marker       // by polling voter
	heardAt map[uint64]time.Duration // by member, in this term and in its present incarnation
	busyAt  map[uint64]time.Duration // by member; see Group.Busy
	leaving map[uint64]bool          // the members that are about to stop
	tendAt  time.Duration

	applied  [fitSamples]uint64 // the index that it had applied at the last samples, the latest first
	sampleAt time.Duration

	disks diskTrial

	heir      uint64 // to whom it is handing over, until heirUntil
	heirUntil time.Duration
	heirTold  bool // to campaign
}

func newLeadership(s *seat) *leadership {
	return &leadership{seat: s, markers: map[uint64]*marker{}, heardAt: map[uint64]time.Duration{}, busyAt: map[uint64]time.Duration{}, leaving: map[uint64]bool{}}
}

// reset follows a change of term or leader.
func (l *leadership) reset() {
	l.proposed, l.changed, l.heirUntil, l.disks = 0, 0, 0, diskTrial{}
	clear(l.markers)
	clear(l.heardAt)
	clear(l.busyAt)
	clear(l.leaving)
	if l.leading() {
		l.began, l.termStart = l.clock.now, l.log.Last().Index
	}
}

func (l *leadership) noteUnlogged() { l.unlogged = l.log.LastUnlogged(l.host.Commit()) }

func (l *leadership) noteProposal(index uint64) { l.proposed = index }

func (l *leadership) noteChange(index uint64) { l.changed = index }

func (l *leadership) hear(member uint64) { l.heardAt[member] = l.clock.now }

func (l *leadership) noteBusy(member uint64) { l.busyAt[member] = l.clock.now }

func (l *leadership) noteLeaving(member uint64) { l.leaving[member] = true }

// lastSign returns when a member last showed that it follows this leader.
func (l *leadership) lastSign(member uint64) (at time.Duration, answered bool) {
	at, answered = l.heardAt[member]
	return max(at, l.busyAt[member]), answered
}

// forget follows the end of a member's link, or its restart.
func (l *leadership) forget(member uint64) {
	delete(l.heardAt, member)
	delete(l.leaving, member)
}

// stays reports whether a member is in reach, and not about to stop.
func (l *leadership) stays(key trust.KeyID) bool {
	return !l.leaving[idOf(key)] && (key == l.self.Key || quorum.SetOf(l.linked...)(key))
}

// tendingDue paces the changes of the roster that need no administrator.
func (l *leadership) tendingDue() bool { return l.clock.due(&l.tendAt, tendEvery) }

// A marker is an empty entry that a leader appended after a voter's poll.
type marker struct {
	poll      poll
	index     uint64
	confirmed bool // the voter has been told that it is committed
}

// notePoll reports whether a poll needs a new marker.
func (l *leadership) notePoll(from uint64, p poll) bool {
	l.forget(from)
	if m := l.markers[from]; m != nil && m.poll.Incarnation == p.Incarnation {
		m.confirmed = false // the confirmation may have been lost
		return false
	}
	return !l.handingOver() && (l.log.Hard().GetCommit() >= l.termStart || l.term < raftlog.JumpMin) // see JumpIsNews
}

func (l *leadership) noteMarker(from uint64, p poll, index uint64) {
	l.markers[from] = &marker{poll: p, index: index}
}

// confirm returns a voter's marker if that is committed, and the voter has yet to be told.
func (l *leadership) confirm(voter uint64) *marker {
	m := l.markers[voter]
	if m == nil || m.confirmed || m.index > l.log.Hard().GetCommit() {
		return nil
	}
	m.confirmed = true
	return m
}

// A member is fit if the leader has just heard from it, and it lacks only a few of the commits, or only
// recent ones: a busy primary makes many in one round trip to a far office, or in one sync of a slow disk.
const (
	fitSilenceMax = electionTimeoutMin
	fitLagMax     = 32
	fitLagTime    = time.Second
	fitSamples    = 12
)

func (l *leadership) sample(applied uint64) {
	if l.clock.due(&l.sampleAt, fitLagTime) {
		copy(l.applied[1:], l.applied[:])
		l.applied[0] = applied
	}
}

// fit returns the members that the leader can count on just now. An absent voter gets no allowance
// for a disk so slow that the leader would soon go on without it again.
func (l *leadership) fit(held matches, applied uint64, syncTime func(Voter) time.Duration) quorum.Set {
	return func(key trust.KeyID) bool {
		v, _ := l.roster.WithID(idOf(key))
		wait := syncTime(v)
		if wait >= diskPatience && !l.roster.Counts(v) {
			wait = 0
		}
		recent := l.applied[min(1+int((wait+fitLagTime-1)/fitLagTime), fitSamples-1)]
		heardAt, heard := l.heardAt[idOf(key)]
		match := held.of(idOf(key))
		return key == l.self.Key || heard && !l.leaving[idOf(key)] && l.clock.now-heardAt <= fitSilenceMax && match != 0 && (match+fitLagMax >= applied || match > max(recent, l.termStart))
	}
}

// handingOver reports whether this leader makes no entries, so that its heir can catch up and win. It leads on if that falls silent.
func (l *leadership) handingOver() bool {
	if l.clock.now >= l.heirUntil {
		return false
	}
	at, answered := l.lastSign(l.heir)
	return answered && l.lenientNow()-at <= fitSilenceMax
}

// beginHandOver stops taking proposals, until the heir's log is up to date and it has campaigned.
func (g *Group) beginHandOver(heir Voter) {
	l := g.leadership
	l.heir, l.heirTold, l.heirUntil = heir.ID(), false, l.clock.now+answerPatience+2*g.syncTime(heir)
}

// takeHeir returns the heir once, when it holds the whole log. An entry made before its request for votes has come would cost it the election.
func (l *leadership) takeHeir(held matches) (heir uint64) {
	if l.heirTold || held.of(l.heir) != l.log.Last().Index {
		return raft.None
	}
	l.heirTold, l.heirUntil = true, l.clock.now+roundTripMax
	return l.heir
}

// matchOf returns what the leader believes that a follower holds. Links are FIFO, so by
// the time a poll arrives no acknowledgement from an earlier incarnation is left to raise it.
func (l *leadership) matchOf(follower uint64, held matches) raftlog.Position {
	match := raftlog.Position{Index: held.of(follower)}
	if match.Index >= l.termStart {
		match.Term = l.term
	} else if term, err := l.log.Term(match.Index); err == nil {
		match.Term = term // otherwise it matches no entry, which at worst costs an election
	}
	return match
}

// withholds reports whether a message would bring entries to a member that lacks commits which no entry has.
func (l *leadership) withholds(m *pb.Message) bool {
	if l.unlogged == 0 || m.GetType() != pb.MsgApp && m.GetType() != pb.MsgSnap {
		return false
	}
	member, _ := l.roster.WithID(m.GetTo())
	return l.host.CommitAt(member) < l.unlogged
}

// isFromLearnerAhead reports whether a learner claims entries beyond this leader's log. Restored
// voters have forgotten those, and since nobody polls a learner, they use the places again.
func (l *leadership) isFromLearnerAhead(m *pb.Message) bool {
	from, _ := l.roster.WithID(m.GetFrom())
	return l.leading() && m.GetTerm() == l.term && m.GetType() == pb.MsgAppResp && m.GetIndex() > l.log.Last().Index && !l.roster.Counts(from)
}
