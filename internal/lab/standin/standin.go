// Package standin plays a site at a small part of its cost, so that one machine can bring a whole mass return, or
// thousands of trucks, to real voters.
//
// A stand-in has a key of its own, and answers its writes by the real rules, on a view that has only the fleet
// beneath it. It dials and chooses its voters with the real topology.Policy and Router, and sends over real links.
// It reads the log without decoding it, so it says nothing about what following costs.
package standin

import (
	"cmp"
	"fmt"
	"runtime"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/peer"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/topology"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A Crowd is what some stand-ins have in common.
type Crowd struct {
	// DialingMax bounds the dials under way, unless it is zero. Each takes this process a millisecond
	// or two, and thousands at once would hold up the emulated links between the voters.
	DialingMax int32
	dialing    atomic.Int32

	authority *trust.Authority
	token     string
	voters    []wire.Member
	began     time.Time
	desks     []*desk
	sites     int

	// commits has those of each stream's writes, as far as a witness has read them.
	mu      sync.RWMutex
	commits map[bayou.Stream][]bayou.CSN
}

// NewCrowd returns one whose writes are made with an access token, and are about a fleet. Its times count from began.
func NewCrowd(authority *trust.Authority, token string, voters []wire.Member, fleet []client.Write, began time.Time) (*Crowd, error) {
	c := &Crowd{authority: authority, token: token, voters: voters, began: began, commits: map[bayou.Stream][]bayou.CSN{}}
	for range runtime.GOMAXPROCS(0) {
		d, err := newDesk(fleet)
		if err != nil {
			return nil, err
		}
		c.desks = append(c.desks, d)
	}
	return c, nil
}

func (c *Crowd) now() time.Duration { return time.Since(c.began) }

// A Site is one stand-in.
type Site struct {
	Name string

	crowd     *Crowd
	self      wire.Member
	id        *trust.Identity
	transport *peer.Transport
	witness   bool

	desk   *desk // which guards the next three
	author schema.Author
	view   *state.Overlay
	signer *origin.Signer

	mu       sync.Mutex // guards the rest
	writes   []*bayou.Write
	prepared *upload
	final    int // of those, as far as it can know
	commit   bayou.CSN
	digest   bayou.Digest
	sealers  uint64 // as a voter last summed them up
	arrivals []arrival
	receipts map[bayou.CSN]time.Duration
	router   *topology.Router
	links    []*link
	dials    int
	logBytes int
}

// An arrival is a moment at which the log had come up to some commit.
type arrival struct {
	at     time.Duration
	commit bayou.CSN
}

// NewSite enrols a truck's lone replica, or else a camp's server.
func (c *Crowd) NewSite(name string, lone bool, network peer.Options) (*Site, error) {
	subject, role := trust.Subject{Name: name + "-server", Role: trust.Camp, Site: name}, wire.Camp
	if lone {
		subject, role = trust.Subject{Name: name, Role: trust.Laptop}, wire.Laptop
	}
	id, err := c.authority.EnrolAt(subject)
	if err != nil {
		return nil, fmt.Errorf("enrol %s: %w", subject.Name, err)
	}
	access, err := id.Verify(c.token)
	if err != nil {
		return nil, err
	}
	c.sites++
	return &Site{
		Name: name, crowd: c, self: wire.Member{Name: subject.Name, Site: name, Role: role, Addr: "127.0.0.1:1", Since: 1}, id: id,
		transport: peer.NewTransport(id, network), desk: c.desks[c.sites%len(c.desks)],
		author: id.Author(access), signer: origin.NewSigner(origin.NotaryOf(id), 1, false), receipts: map[bayou.CSN]time.Duration{},
	}, nil
}

// NewWitness returns a site that writes nothing, and decodes the log for the rest. Without one that runs, they can't tell their own commits.
func (c *Crowd) NewWitness() (*Site, error) {
	s, err := c.NewSite("witness", true, peer.Options{TCPOnly: true})
	if err == nil {
		s.witness = true
	}
	return s, err
}

func (c *Crowd) note(b bayou.Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, e := range b.Entries {
		if known := c.commits[e.Stream]; e.Seq == uint64(len(known)+1) {
			c.commits[e.Stream] = append(known, b.First+bayou.CSN(i))
		}
	}
}

func (s *Site) ownCommits() []bayou.CSN {
	s.crowd.mu.RLock()
	defer s.crowd.mu.RUnlock()
	return s.crowd.commits[s.signer.Stream()]
}

// A State is how far a site has come.
type State struct {
	Commit          uint64 // up to which it has been sent the log
	Writes, Waiting int    // the latter have no final result there yet
	Source          string // empty if it has no way to the primary
	Links           int    // that have been answered
	Dials, LogBytes int    // so far
}

// State returns the site's.
func (s *Site) State() State {
	s.mu.Lock()
	defer s.mu.Unlock()
	state := State{Commit: uint64(s.commit), Writes: len(s.writes), Waiting: s.waiting(), Dials: s.dials, LogBytes: s.logBytes}
	for _, l := range s.links {
		if l.answered {
			state.Links++
		}
		if l.peer == s.router.Source() && !s.router.Lost() {
			state.Source = l.peer.Name
		}
	}
	return state
}

// waiting counts the writes whose results have come neither in the log nor ahead of it.
func (s *Site) waiting() int {
	for commits := s.ownCommits(); s.final < len(commits) && (commits[s.final] <= s.commit || s.receipts[commits[s.final]] != 0); {
		s.final++
	}
	return len(s.writes) - s.final
}

// ReachedAt returns when the site was sent a commit in the log, or zero.
func (s *Site) ReachedAt(commit uint64) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reachedAt(bayou.CSN(commit))
}

func (s *Site) reachedAt(commit bayou.CSN) time.Duration {
	if i := sort.Search(len(s.arrivals), func(i int) bool { return s.arrivals[i].commit >= commit }); i < len(s.arrivals) {
		return s.arrivals[i].at
	}
	return 0
}

// FinalAt returns when the site was sent the result of its write with some index, or zero.
func (s *Site) FinalAt(write int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	commits := s.ownCommits()
	if write >= len(commits) {
		return 0
	}
	inLog, ahead := s.reachedAt(commits[write]), s.receipts[commits[write]]
	return min(cmp.Or(inLog, ahead), cmp.Or(ahead, inLog))
}

// LastFinalAt returns when the site had the results of all its writes.
func (s *Site) LastFinalAt() (at time.Duration) {
	for write := range s.ownCommits() {
		at = max(at, s.FinalAt(write))
	}
	return at
}

// LastCommit returns that of the last of its writes that has one. There must be some.
func (s *Site) LastCommit() uint64 {
	commits := s.ownCommits()
	return uint64(commits[len(commits)-1])
}

// Mark returns how far the site has the log.
func (s *Site) Mark() bayou.Point {
	s.mu.Lock()
	defer s.mu.Unlock()
	return bayou.Point{Commit: s.commit, Digest: s.digest}
}

// StandAt gives a site that is not running just so much of the log, and no receipts.
func (s *Site) StandAt(mark bayou.Point) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.commit, s.digest, s.final, s.arrivals = mark.Commit, mark.Digest, 0, nil
	clear(s.receipts)
}
