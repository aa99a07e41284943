package commit

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"emberline/internal/bayou"
	"emberline/internal/commit/quorum"
	"emberline/internal/store"
)

// A seat is what all the parts of a Group share: who this voter is, whom it knows, and where it stands in Raft.
// Any part may read its fields, and only its own methods assign to them.
type seat struct {
	host   Host
	self   Voter
	rand   *rand.Rand
	logger *slog.Logger
	clock  clock
	slack  time.Duration // see Group.SetSlack
	log    *storage

	incarnation uint64 // random: tells this start of the voter from all others

	written store.SyncPoint // of the last change that responses have to wait for
	durable store.SyncPoint
	syncs   syncPace
	ends    logEnds

	decided    Roster          // the newest that it has heard of
	roster     Roster          // that it goes by: the same, or a provisional one (force.go)
	rosterMark store.SyncPoint // once this is durable, the host has kept the roster
	linked     []Voter         // members or not, in the order that their links came up

	// The library's state as of the last drain.
	term   uint64
	leader uint64
	role   raft.StateType
}

// A clock counts the time during which the voter was running. After a pause the leader's
// heartbeats are still in the socket, and its silence means nothing.
type clock struct {
	now  time.Duration
	seen time.Duration // the host's last reading
}

func (c *clock) advance(reading time.Duration) {
	if reading > c.seen {
		c.now += min(reading-c.seen, heartbeatInterval)
		c.seen = reading
	}
}

// due reports whether a timer has run out, and if so sets it again.
func (c *clock) due(at *time.Duration, every time.Duration) bool {
	if c.now < *at {
		return false
	}
	*at = c.now + every
	return true
}

// SetSlack says by how much this machine's load may delay messages just now. The voter waits so much longer before it gives another up.
func (s *seat) SetSlack(d time.Duration) { s.slack = d }

// lenientNow is the time by which others are judged late.
func (s *seat) lenientNow() time.Duration { return s.clock.now - s.slack }

// diskNow is the same for disks, whether its own or another's. Voters may share their storage.
func (s *seat) diskNow() time.Duration { return s.lenientNow() - s.syncs.slack(s.clock.now) }

func (s *seat) stand(term, leader uint64, role raft.StateType) {
	s.term, s.leader, s.role = term, leader, role
}

// reincarnate makes this voter a stranger to all who have answered it so far.
func (s *seat) reincarnate() {
	s.incarnation = s.rand.Uint64()
	s.stand(s.term, raft.None, raft.StateFollower)
}

// save makes a change that later responses wait for.
func (s *seat) save(change store.GroupChange) store.SyncPoint {
	s.written = s.host.Save(change)
	s.ends.waiting = append(s.ends.waiting, logEnd{s.written, s.log.Last()})
	return s.written
}

func (s *seat) saved(m store.SyncPoint, waited time.Duration, over bool) {
	s.durable = max(s.durable, m)
	s.ends.saved(m)
	if s.syncs.note(waited, s.clock.now); over {
		s.syncs.noteWait(waited)
	}
}

func (s *seat) assume(r Roster) { s.roster = r }

func (s *seat) provisional() bool { return s.roster.Epoch != s.decided.Epoch }

// lacks reports whether this voter has a commit neither in its history nor as a proposal.
func (s *seat) lacks(commit bayou.CSN) bool {
	return commit > s.host.Commit() && commit > s.log.LastCSN(s.log.Last().Index)
}

// siteOf returns where a voter stands, or else its name.
func (s *seat) siteOf(v Voter) string {
	return cmp.Or(s.host.SiteOf(v), s.roster.SiteOf(v.Key), v.Name)
}

func (s *seat) adopt(r Roster) {
	if s.decided = r; r.Epoch >= s.roster.Epoch {
		s.roster = r
	}
	s.rosterMark = s.save(s.log.SaveHard())
	s.logger.Info("the roster changed", "epoch", r.Epoch, "voters", quorum.Names(r.Voters), "learners", quorum.Names(r.Learners),
		"absent", quorum.Names(r.VotersBut(r.Present())), "arbiters", len(r.Arbiters))
}

func (s *seat) link(v Voter) {
	if !slices.Contains(s.linked, v) {
		s.linked = append(s.linked, v)
	}
}

func (s *seat) unlink(v Voter) {
	s.linked = slices.DeleteFunc(s.linked, func(o Voter) bool { return o == v })
}

func (s *seat) leading() bool { return s.leader == s.self.ID() }

// unlinked lists the other voters that this one has no link to.
func (s *seat) unlinked() []Voter { return s.roster.VotersBut(append(slices.Clip(s.linked), s.self)) }

func (s *seat) send(to uint64, msg []byte) {
	if v, member := s.roster.WithID(to); member && v != s.self && s.Seated() {
		s.host.Send(v, msg)
	}
}

func (s *seat) broadcast(msg []byte) {
	for _, v := range s.roster.Members() {
		s.send(v.ID(), msg)
	}
}

// Seated reports whether this voter is a member, as far as it knows.
func (s *seat) Seated() bool { return s.roster.Has(s.self) }

func (s *seat) rosterKept() bool { return s.durable >= s.rosterMark }

// keptEpoch is that of the roster, or zero while the host has yet to keep it.
func (s *seat) keptEpoch() uint64 {
	if !s.rosterKept() {
		return 0
	}
	return s.roster.Epoch
}

func (s *seat) arbitrated() bool {
	return !s.log.InForce(s.roster).All(func(r Roster) bool { return !r.Arbitrated() })
}

func (s *seat) turnAfter(leader uint64) time.Duration {
	if !s.roster.Counts(s.self) {
		return electionTimeoutMax // it has no turn, unless it is promoted meanwhile
	}
	return takeoverDelay + time.Duration(s.roster.RankAfter(leader, s.self))*(takeoverStagger+s.slack/8)
}
