package commit

import (
	"slices"

	"go.etcd.io/raft/v3"

	"emberline/internal/bayou"
	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/raftlog"
	"emberline/internal/store"
)

// A Record is what a voter must not forget about its own fitness to vote. The host keeps it beside
// the voter's key, and passes it to New at the next start. Only catching up or a forced election
// lowers it: no timer does, and no link that ends.
type Record struct {
	// Restored says that the data folder has been found old or empty, and Moved that this machine may be
	// a copy of one that still runs. Either puts the voter in doubt.
	Restored, Moved bool
	Heard           Heard
	// GivenUp has the sites that a forced election went on without, until they follow this log again. It is sorted, and never changed in place.
	// The commits that they hold count for nothing.
	GivenUp []string
	// ForcedIn is the term of that election. A voter that has missed a later one doesn't know what was given up.
	ForcedIn uint64
}

// Heard is the furthest that a voter has known the cluster to be ahead of it.
type Heard struct {
	Commit bayou.CSN // by a voter's seal, word or mark
	Site   string    // that had it
	Epoch  uint64    // of a roster, by the word of two camps, and so of an honest one
	Term   uint64    // in which the voter's log ended then
}

func (r Record) inDoubt() bool { return r.Restored || r.Moved }

// Equal reports whether two records say the same.
func (r Record) Equal(o Record) bool {
	shared := len(r.GivenUp) > 0 && len(r.GivenUp) == len(o.GivenUp) && &r.GivenUp[0] == &o.GivenUp[0] // it may be long, and this is asked at every step
	return r.Restored == o.Restored && r.Moved == o.Moved && r.Heard == o.Heard && r.ForcedIn == o.ForcedIn && (shared || slices.Equal(r.GivenUp, o.GivenUp))
}

// A standing says how far a voter takes part. Each allows all that the ones before it do.
type standing uint8

const (
	awaitsVoters standing = iota
	contradicted
	awaitsForce
	awaitsCamps
	awaitsSites
	follows
	votes
	leads
)

// standing decides whether this voter takes part. polling says that it is to be judged by its last poll
// (recovery.go), as after every start until a primary has vouched for it.
//
//	standing      when                                          until
//	awaitsVoters  some voter has not answered its poll          that one does, or is declared lost
//	contradicted  two logs have come through different restores one of them is dropped (lineage.go)
//	awaitsForce   the voters in doubt suffice by themselves,    a force elects
//	              it has heard of a roster that no log has,
//	              or a force is fetching commits
//	awaitsCamps   there are two offices, and no quorum of       a quorum does, or a force
//	              camps says that it knows nothing later
//	awaitsSites   the cold voters suffice by themselves, and    every site has, or a force
//	              a site has yet to show nothing later
//	follows       it is restored, and another voter has more    it has fetched them
//	              commits; or a force has yet to jump
//	votes         its log is below its floor, or lacks a        it has caught up, or a force
//	              commit or roster that it has heard of
//	leads         otherwise
//
// A primary's marker ends each of the first five too. model/standing.pml checks these rules.
func (g *Group) standing(polling bool) standing {
	found, forced := g.recovery.found, g.provisional()
	switch {
	case polling && !found.complete:
		return awaitsVoters
	case polling && len(found.objectors) > 0:
		return contradicted
	case polling && !forced && (len(found.inDoubt) > 0 || found.epoch < g.memory.Heard.Epoch || g.forcing()):
		return awaitsForce
	case polling && !forced && !found.campsAgree:
		return awaitsCamps
	case polling && !forced && len(found.awaited) > 0:
		return awaitsSites
	case forced && !g.force.jumped, !forced && g.memory.fetching():
		return follows
	case !g.recovery.held, !forced && (g.memory.outrun() || g.LoggedRoster().Epoch < g.memory.Heard.Epoch):
		return votes
	}
	return leads
}

// A memory keeps a voter's Record.
type memory struct {
	*seat
	Record
	cold   bool            // see cold.go
	mark   bayou.Point     // it once had the commits up to here
	needed store.SyncPoint // it stays in doubt until this is durable
}

func newMemory(s *seat, cfg Config) *memory {
	m := &memory{seat: s, Record: cfg.Record, cold: !cfg.Counter.fits(s.log.Log), mark: cfg.Mark}
	m.Restored, m.GivenUp = m.Restored || s.log.Empty(), slices.Sorted(slices.Values(m.GivenUp))
	if s.host.Commit() < cfg.Mark.Commit {
		// One that has made up for this mark may have stopped before it applied the proposals.
		m.Restored = m.Restored || m.Heard.Commit < cfg.Mark.Commit || s.lacks(cfg.Mark.Commit)
		m.raise(cfg.Mark.Commit, s.siteOf(s.self))
	}
	return m
}

// Record returns what the host must keep.
func (g *Group) Record() Record { return g.memory.Record }

// Whole reports whether this voter's folder is as good as any other voter's, as far as it knows.
func (g *Group) Whole() bool {
	return !g.memory.inDoubt() && g.host.Commit() >= min(g.memory.mark.Commit, g.memory.Heard.Commit)
}

// HearOf takes a commit that a replica of some site has shown a voter's seal on. That replica's log agrees with this
// one up to agreed. If this voter has missed a force after that, the rest may be what the force gave up, and is not heeded.
func (g *Group) HearOf(commit bayou.CSN, site string, agreed bayou.CSN) {
	if commit > max(g.host.Commit(), g.memory.Heard.Commit) && (!g.memory.jumpedSince(g.memory.ForcedIn) || g.log.MadeSinceJump(agreed)) {
		g.memory.hear(commit, site)
	}
}

// Rejoined reports that a site's server, or a lone replica, holds no commit beyond this voter's. Its laptops may,
// but once a commit has been made since the force, they find that they have another log.
func (g *Group) Rejoined(site string) {
	if i, givenUp := slices.BinarySearch(g.memory.GivenUp, site); givenUp && g.Current() && g.log.MadeSinceJump(g.host.Commit()) {
		g.memory.GivenUp = slices.Delete(slices.Clone(g.memory.GivenUp), i, i+1)
	}
}

func (m *memory) hear(commit bayou.CSN, site string) {
	if _, givenUp := slices.BinarySearch(m.GivenUp, site); commit > m.Heard.Commit && !givenUp && m.lacks(commit) {
		m.raise(commit, site)
	}
}

func (m *memory) raise(commit bayou.CSN, site string) {
	if commit > m.Heard.Commit {
		m.Heard.Commit, m.Heard.Site, m.Heard.Term = commit, site, m.log.Last().Term
	}
}

// hearFrom takes what another voter has heard of, unless a force may have given that up.
func (m *memory) hearFrom(v Voter, h Heard) {
	if m.roster.Counts(v) && !m.jumpedSince(h.Term) {
		m.hear(h.Commit, h.Site)
	}
}

// jumpedSince reports whether this log has come through a forced election since a term.
func (m *memory) jumpedSince(then uint64) bool {
	term := m.log.Last().Term
	return max(term, then)-min(term, then) >= raftlog.JumpMin
}

// outrun reports whether this voter has heard of a commit that it could not go on from.
func (m *memory) outrun() bool { return m.lacks(m.Heard.Commit) }

// fetching reports whether this voter is restored, and has yet to catch up with the others.
func (m *memory) fetching() bool {
	return m.Restored && slices.ContainsFunc(m.roster.Present(), func(v Voter) bool { return m.host.CommitAt(v) > m.host.Commit() })
}

// awaitDisk keeps the voter in doubt at least until the changes so far are durable.
func (m *memory) awaitDisk() { m.needed = m.written }

func (m *memory) noteRestored() { m.Restored = true }

// giveUp follows a forced election that this voter took part in.
func (m *memory) giveUp(sites []string) {
	m.Heard, m.GivenUp, m.ForcedIn = Heard{}, slices.Compact(slices.Sorted(slices.Values(sites))), m.term
}

// endDoubt does so once the voter's disk has all that it may have promised, by the word of voters that are not in doubt.
func (g *Group) endDoubt() {
	m, r := g.memory, g.recovery
	if (m.inDoubt() || m.cold) && r.held && g.durable >= max(r.heldMark, m.needed) && (!r.forced || g.Current()) {
		m.Restored, m.Moved, m.cold = false, false, false
	}
}

func (g *Group) tickMemory() {
	m := g.memory
	if g.Current() && m.jumpedSince(m.Heard.Term) {
		m.Heard = Heard{}
	}
	for _, v := range g.roster.Voters {
		if len(m.GivenUp) > 0 && g.host.TakesPart(v) && g.host.CommitAt(v) <= g.host.Commit() {
			g.Rejoined(g.siteOf(v))
		}
	}
	if g.leading() && m.outrun() && !g.provisional() {
		g.logger.Warn("giving up the lead, since there are commits that this voter lacks", "commit", m.Heard.Commit, "site", m.Heard.Site)
		g.raft.enterTerm(g.term + 1)
		g.drain()
	}
	if g.leader != raft.None || g.provisional() || !g.Seated() {
		return
	}
	for _, v := range g.roster.Voters {
		g.HearOf(g.host.CommitAt(v), g.siteOf(v), g.host.Commit())
	}
	_, epoch := g.panel.Highest(g.roster.Arbiters, func(r arbiter.Reply) uint64 { return min(r.View.Epoch, raftlog.CounterMax/2) })
	if epoch > max(m.Heard.Epoch, g.LoggedRoster().Epoch) {
		m.Heard.Epoch, m.Heard.Term = epoch, g.log.Last().Term
	}
	// If no voter that counts has a commit, then those that made it have all gone back in time.
	hasIt := func(v Voter) bool { r, heard := g.loss.reportOf(v); return !heard || r.Lacks.Commit != m.Heard.Commit }
	if m.outrun() && !slices.ContainsFunc(g.roster.Present(), hasIt) {
		if m.noteRestored(); !g.recovering() {
			g.recoverAnew(true)
		}
	}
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
