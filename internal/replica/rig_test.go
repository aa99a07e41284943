package replica

import (
	"crypto/sha512"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/commit/quorum"
	"emberline/internal/origin/origintest"
	"emberline/internal/replica/flush"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/topology"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A rig is the least shell that a replica can run in: a disk in memory, a clock that the test
// moves, and a list of jobs. A Go test plays the peers of one rig. A transcript joins several.
type rig struct {
	tellsClocks bool // the test does, and so a server says nothing of the time as its link opens

	*Replica
	t   testing.TB
	cfg Config
	now time.Duration

	tailDisk, historyDisk storetest.Memory

	jobs    []Job
	held    [LaneCount]bool // the lanes whose jobs don't run for now
	dials   []topology.Target
	moved   bool
	observe func(Output) // if set, it sees the output of every step
	beside  func()       // if set, it plays a peer after every tick
	beacons uint64       // that the test has signed
}

var (
	self      = wire.Member{Name: "self", Site: "here", Role: wire.Laptop}
	neighbour = wire.Member{Name: "neighbour", Site: "here", Role: wire.Laptop}
	thief     = wire.Member{Name: "thief", Site: "here", Role: wire.Laptop}
	server    = wire.Member{Name: "server", Site: "here", Role: wire.Camp}
	office    = wire.Member{Name: "office", Site: "afar", Role: wire.Voter, Addr: "office"}

	cancelBody = (&booking.Request{Op: booking.Cancel, Booking: "e41:1"}).Encode()
)

func keyOf(name string) trust.KeyID { return trust.KeyIDOf([]byte(name)) }

func certified(m wire.Member) auth.Key {
	return auth.Key{Name: m.Name, Role: m.Role, Credential: schema.Credential{ID: keyOf(m.Name)}}
}

// install prepares a machine that has yet to start. If it is a voter, the founders are its group.
func install(t testing.TB, m wire.Member, founders ...string) *rig {
	g := &rig{t: t}
	g.cfg = Config{
		Self: m, Credential: certified(m).Credential, Seals: anyLaptop, Claims: named(m.Name), Proofs: origintest.Notary{Name: m.Name, Voter: m.Role == wire.Voter},
		Files: keyFolder{g: g}, Rand: rand.New(rand.NewPCG(1, uint64(keyOf(m.Name)[0]))), Log: slog.New(slog.DiscardHandler),
		Now:  func() time.Duration { return g.now },
		Wall: func() time.Time { return time.Unix(1e9, 0).Add(g.now) },
	}
	if m.Role == wire.Voter {
		g.cfg.Seals = enrolled(m.Name, trust.Voter)
		var voters []commit.Voter
		for _, name := range founders {
			voters = append(voters, commit.Voter{Name: name, Key: keyOf(name)})
		}
		history := must(store.OpenHistory(&g.historyDisk, 10))
		history.SaveGroup(commit.Genesis(quorum.FirstRoster(voters...)))
		_, _, err := history.Flush()
		g.must(err)
	}
	return g
}

// A named signs claims for the key of that name. Anybody could forge them.
type named string

func (n named) Certificates() []byte { return []byte(n) }

func (n named) Sign(statement []byte) [trust.SignatureSize]byte {
	return sha512.Sum512(append([]byte(n), statement...))
}

func (named) Voter(certificate []byte) (trust.VoterKey, error) {
	n := named(certificate)
	return trust.VoterKey{ID: keyOf(string(n)), Signed: func(statement []byte, signature [trust.SignatureSize]byte) bool {
		return n.Sign(statement) == signature
	}}, nil
}

type noFiles struct{}

func (noFiles) SaveRoster(commit.Roster) error                     { return nil }
func (noFiles) SaveCheckpoint(func(io.Writer) error) error         { return nil }
func (noFiles) LoadCheckpoint(func(*io.LimitedReader) error) error { return fs.ErrNotExist }

// A keyFolder keeps a voter's Succession for its next start.
type keyFolder struct {
	noFiles
	g *rig
}

func (f keyFolder) SaveSuccession(s Succession) error {
	f.g.cfg.Succession = s
	return nil
}

// boot starts a new process on what has reached the disk. It has yet to read its history.
func (g *rig) boot() (err error) {
	g.cfg.Tail, g.cfg.History = must(store.OpenTail(&g.tailDisk)), must(store.OpenHistory(&g.historyDisk, 10))
	g.jobs, g.dials = nil, nil
	if g.Replica, err = New(g.cfg); err == nil {
		g.step(SpaceLeft(flush.Plenty))
	}
	return err
}

// load reads the history, and makes the seals of somePrimary good.
func (g *rig) load() *rig {
	g.work()
	g.must(g.members.learnSealers([][]byte{somePrimary.Certificates()}, nil))
	return g
}

func (g *rig) switchOn() *rig {
	g.must(g.boot())
	return g.load()
}

// restart keeps all that the tail was given, as an orderly stop would.
func (g *rig) restart() {
	must(g.Tail.Flush())
	g.switchOn()
}

func newLaptop(t testing.TB) *rig { return install(t, self).switchOn() }

// newVoterAmong starts a voter whose group also has these others.
func newVoterAmong(t testing.TB, others ...string) *rig {
	return install(t, wire.Member{Name: self.Name, Site: self.Site, Role: wire.Voter}, append([]string{self.Name}, others...)...).switchOn()
}

// setWall gives a running replica another wall clock.
func (g *rig) setWall(wall func() time.Time) { g.Wall, g.local.Wall = wall, wall }

func (g *rig) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *rig) step(in Input) Output {
	out := g.Step(in)
	g.jobs, g.dials, g.moved = append(g.jobs, out.Jobs...), append(g.dials, out.Dial...), g.moved || out.Moved
	if out.Counter != nil {
		g.cfg.Counter = *out.Counter
	}
	if g.observe != nil {
		g.observe(out)
	}
	return out
}

// takeJobs removes the waiting jobs of the lanes that are not held.
func (g *rig) takeJobs() (jobs []Job) {
	g.jobs = slices.DeleteFunc(g.jobs, func(j Job) bool {
		if !g.held[j.Lane] {
			jobs = append(jobs, j)
		}
		return !g.held[j.Lane]
	})
	return jobs
}

func (g *rig) do(job Job) {
	g.must(job.Run(func(in Input) bool {
		if next, ok := in.(Job); ok {
			g.jobs = append(g.jobs, next)
		} else {
			g.must(g.step(in).Err)
		}
		return true
	}))
}

// work does jobs until none is left that may run.
func (g *rig) work() {
	for jobs := g.takeJobs(); len(jobs) > 0; jobs = g.takeJobs() {
		for _, job := range jobs {
			g.do(job)
		}
	}
}

// doOne does the first job of a lane, held or not, and reports whether there was any.
func (g *rig) doOne(lane Lane) bool {
	i := slices.IndexFunc(g.jobs, func(j Job) bool { return j.Lane == lane })
	if i >= 0 {
		job := g.jobs[i]
		g.jobs = slices.Delete(g.jobs, i, i+1)
		g.do(job)
	}
	return i >= 0
}

// pass lets time go by in ticks, and calls each after every one.
func (g *rig) pass(d time.Duration, each func()) {
	for end := g.now + d; g.now < end; {
		g.now += planEvery
		if g.step(Tick{}); g.beside != nil {
			g.beside()
		}
		if g.work(); each != nil {
			each()
		}
	}
}

// run lets a few seconds pass. What the replica sends meanwhile goes nowhere.
func (g *rig) run() {
	for range 8 {
		g.now += 600 * time.Millisecond
		g.pass(planEvery, nil)
		for _, l := range slices.Clone(g.links.open) {
			g.sent(l)
		}
	}
}

// dialed returns the addresses that the replica has dialed since the last call.
func (g *rig) dialed() (addrs []string) {
	for _, target := range g.dials {
		addrs = append(addrs, target.Addr)
	}
	g.dials = nil
	return addrs
}

// These make a client's calls.

type Session = session.Session

// A Submission is a write and how it is sent. It has a body, as those that a test gives to a primary do.
type Submission struct {
	ID, Body, Ticket string

	// Those of the first write count for its whole call.
	Token                  string
	Urgent, StaleOK, Retry bool
	First                  *Session
}

func callOf(s *Session, subs ...Submission) *WriteCall {
	how := subs[0]
	c := &WriteCall{Session: s, Token: how.Token, Urgent: how.Urgent, StaleOK: how.StaleOK, Retry: how.Retry, First: how.First}
	for _, sub := range subs {
		r := new(booking.Request)
		c.Writes = append(c.Writes, Write{ID: sub.ID, Request: must(r, r.Decode(sub.Body)), Ticket: sub.Ticket})
	}
	return c
}

// call steps f, which may also reach into the replica's parts.
func (g *rig) call(f func()) { g.step(Call(func(*Service) error { f(); return nil })) }

// submit has writes accepted at once, and leaves the rest of their way to the test.
func (g *rig) submit(s *Session, subs ...Submission) *acceptance {
	c := callOf(s, subs...)
	g.call(func() { g.must(g.service.admit(c)) })
	return c.accepted
}

// send takes a write all the way to its answer.
func (g *rig) send(s *Session, sub Submission) Result {
	c, came := callOf(s, sub), g.now
	for {
		var wait Wait
		if g.call(func() { wait = must(g.service.Advance(c, g.now-came)) }); wait.For == Answered {
			return must(c.End(nil))[0]
		}
		g.pass(planEvery, nil)
	}
}

func (g *rig) read(s Session, view View) (err error) {
	g.call(func() { _, err = g.service.Read(&s, view) })
	return err
}

func (g *rig) report() Reporter { return Reporter{g.Replica} }

// write makes a write that must be taken and answered.
func (g *rig) write(id string) {
	var s Session
	ticket := g.submit(&s, Submission{ID: id, Body: cancelBody})
	g.run()
	if _, _, err := g.service.results(&s, ticket); err != nil || !g.service.Durable(ticket.SyncPoint) || g.service.lacks(ticket.needs.Writes[0]) {
		g.t.Fatalf("%s is not safely here: %v", id, err)
	}
}

// commit gives the replica a block without any link.
func (g *rig) commit(b bayou.Block) { g.call(func() { must(g.db.commit(b)) }) }

// These play a peer.

// connect opens a connection, which the replica has dialed if there is a target. It returns nil if
// the replica refuses it.
func (g *rig) connect(m wire.Member, dialed *topology.Target) *Link {
	l := NewLink(certified(m), dialed)
	if g.step(Opened{l}).Err != nil {
		return nil
	}
	return l
}

func (g *rig) deliver(l *Link, m wire.Message) error { return g.step(Received{l, m}).Err }

// say delivers messages that the replica must take.
func (g *rig) say(l *Link, messages ...wire.Message) *Link {
	g.t.Helper()
	for _, m := range messages {
		g.must(g.deliver(l, m))
	}
	return l
}

func (g *rig) drop(l *Link) { g.step(Closed{l}) }

// opened links a peer that has dialed.
func (g *rig) opened(hello wire.Hello, rest ...wire.Message) *Link {
	l := g.say(g.connect(hello.Self, nil), hello)
	if g.isVoter() && hello.Self.Role != wire.Laptop && !l.closed && !g.tellsClocks {
		g.say(l, wire.Clocks{{Milli: g.Wall().UnixMilli()}})
	}
	return g.say(l, rest...)
}

// helloAt is that of a peer with this replica's log.
func (g *rig) helloAt(m wire.Member, at bayou.CSN) wire.Hello {
	digest, _ := g.db.digestAt(at)
	return wire.Hello{Self: m, Commit: at, Digest: digest}
}

// hear links a peer that has dialed, and says s.
func (g *rig) hear(m wire.Member, s wire.Status) *Link {
	return g.opened(g.helloAt(m, s.Commit), s, wire.Have{})
}

// greeted links a peer that asks for commits.
func (g *rig) greeted(m wire.Member) *Link { return g.hear(m, wire.Status{Follow: true, Hops: 3}) }

// dial opens a connection to a peer that has yet to answer.
func (g *rig) dial(m wire.Member) *Link {
	return g.connect(m, &topology.Target{Addr: m.Addr, Local: m.Site == g.Self.Site})
}

// reach links a peer that the replica has dialed, and that says s.
func (g *rig) reach(m wire.Member, s wire.Status) *Link {
	return g.say(g.dial(m), g.helloAt(m, s.Commit), s, wire.Have{})
}

// beacon returns a new one, in which the primary is at the given commit.
func (g *rig) beacon(at bayou.CSN) *wire.Beacon {
	g.beacons++
	b := &wire.Beacon{Term: 1, Count: g.beacons, Commit: at, Sealer: somePrimaryKey}
	b.Signature = somePrimary.Sign(b.Statement())
	return b
}

// passWithBeacons lets time go by while a peer repeats its status, with a new beacon each time.
func (g *rig) passWithBeacons(d time.Duration, l *Link, primaryAt bayou.CSN) {
	for end := g.now + d; g.now < end; g.pass(time.Second, nil) {
		status := *l.Peer.Status()
		status.Beacon = g.beacon(primaryAt)
		g.say(l, status)
	}
}

// sent returns all that the replica has to send on a link just now.
func (g *rig) sent(l *Link) (messages []wire.Message) {
	for last := bayou.CSN(0); ; {
		out := g.step(Writable{l, last}).Send
		more, upTo, err := out.Read()
		g.must(err)
		if messages, last = append(messages, more...), max(last, upTo); out.Idle > 0 {
			return messages
		}
	}
}

// offeredOn returns the IDs of the writes that a link is sent in the next second. Its peer wants all that it is offered.
func (g *rig) offeredOn(l *Link) (ids []string) {
	g.pass(time.Second, func() {
		messages := g.sent(l)
		ids = append(ids, idsIn(messages...)...)
		for _, offer := range only[wire.Offer](messages) {
			g.say(l, wire.RangeRequest{Range: offer.Range, Skip: make([]uint64, len(offer.Spans))})
		}
	})
	return ids
}

func idsIn(messages ...wire.Message) (ids []string) {
	for _, writes := range only[wire.Writes](messages) {
		for _, w := range writes {
			ids = append(ids, w.ID)
		}
	}
	return ids
}

func only[M wire.Message](messages []wire.Message) (found []M) {
	for _, m := range messages {
		if m, ok := m.(M); ok {
			found = append(found, m)
		}
	}
	return found
}

func nameOf(p *topology.Peer) string {
	if p == nil {
		return "nobody"
	}
	return p.Name
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
