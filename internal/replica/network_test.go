package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/origin"
	"emberline/internal/release"
	"emberline/internal/store"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// A network joins rigs for a transcript. Time moves in beats. A job takes one beat, and so does a
// message, unless it goes to or from a camp by satellite. A dial takes no time.
type network struct {
	t          *testing.T
	now, epoch time.Duration // a transcript's times count from the epoch
	hosts      []*machine
	level      release.Level      // at which the cluster begins
	cuts       map[[2]string]bool // between sites
	streams    map[bayou.Stream]string

	show, at []string // the kinds of event to print, and at which machines if not all
	printed  strings.Builder
}

const (
	beat      = 10 * time.Millisecond
	satellite = 300 * time.Millisecond
)

// A machine is a rig in a network.
type machine struct {
	*rig
	name     string
	up       bool
	tickAt   time.Duration
	ends     []*end
	withheld []string  // what a thief keeps it from sending
	badUpTo  bayou.CSN // it can't read the commits up to here for a peer
	again    bool      // it has asked to be started again
	ended    error     // the damage with which it has asked to stop
	clients  []func() (done bool)
	asked    wire.Laptops // the last that it has sent

	upstream string // as last printed
	ready    bool
}

// An end is one machine's side of a connection.
type end struct {
	at      *machine
	peer    *end
	link    *Link
	closed  bool
	sender  *origin.Sender
	checker *origin.Checker
	encoder *wire.Encoder
	decoder *wire.Decoder

	writeAt, heardAt, silence time.Duration
	sent                      bayou.CSN
	incoming                  []flight
	late                      time.Duration // by which those are held up
	status                    string        // as last printed
}

// A flight is a message on its way. One with no message is the end of the connection.
type flight struct {
	arrives time.Duration
	message wire.Message
}

func (n *network) print(kind string, m *machine, format string, args ...any) {
	if slices.Contains(n.show, kind) && (n.at == nil || slices.Contains(n.at, m.name)) {
		fmt.Fprintf(&n.printed, "%6.2f  %s %s\n", (n.now - n.epoch).Seconds(), m.name, fmt.Sprintf(format, args...))
	}
}

func (n *network) machine(name string) *machine {
	i := slices.IndexFunc(n.hosts, func(m *machine) bool { return m.name == name })
	if i < 0 {
		n.t.Fatalf("there is no replica %q", name)
	}
	return n.hosts[i]
}

func (n *network) add(g *rig) {
	m := &machine{rig: g, name: g.cfg.Self.Name}
	g.cfg.Log = slog.New(warnings{slog.DiscardHandler, n, m})
	g.observe = func(out Output) { n.carryOut(m, out) }
	n.hosts = append(n.hosts, m)
}

func (n *network) start(m *machine) {
	m.up, m.now, m.ready, m.upstream = true, n.now, false, describeUpstream(nil, nil)
	m.must(m.boot())
	n.streams[m.db.log.Own().Stream] = m.name
}

// crash loses what is not on disk. Its peers notice only the silence.
func (n *network) crash(m *machine) { m.up, m.ends, m.clients = false, nil, nil }

func (n *network) carryOut(m *machine, out Output) {
	if errors.Is(out.Err, store.ErrDamaged) {
		m.ended = out.Err
	}
	for _, e := range m.ends {
		if slices.Contains(out.Wake, e.link) {
			e.writeAt = n.now
		}
		if slices.Contains(out.HangUp, e.link) && !e.closed {
			n.print("links", m, "hangs up on %s", e.peer.at.name)
			n.close(e)
		}
	}
	m.again = m.again || out.StartAgain
	if out.NextTick > 0 {
		m.tickAt = n.now + out.NextTick
	}
}

// notice prints what has changed in a replica.
func (n *network) notice(m *machine) {
	if upstream := describeUpstream(m.router.Parent(), m.router.Source()); upstream != m.upstream {
		m.upstream = upstream
		n.print("upstream", m, "%s", upstream)
	}
	if !m.ready && m.start.ready {
		m.ready = true
		n.print("results", m, "serves reads, at commit %d", m.db.head())
	}
}

func (n *network) run(d time.Duration) {
	for until := n.now + d; n.now < until; {
		n.now += beat
		for _, m := range n.hosts {
			m.now = n.now
		}
		for _, m := range n.hosts {
			if m.up {
				n.runBeat(m)
			}
		}
	}
}

func (n *network) runBeat(m *machine) {
	for _, job := range m.takeJobs() {
		n.print("jobs", m, "does a job: %s", laneNames[job.Lane])
		m.do(job)
	}
	if m.db.loaded && n.now >= m.tickAt {
		m.step(Tick{})
	}
	for _, target := range slices.Clone(m.dials) {
		n.dial(m, target)
	}
	m.dials = nil
	n.notice(m)
	for _, e := range m.ends {
		n.read(e)
	}
	n.flush(m)
}

// flush answers a machine's clients, and sends what is due.
func (n *network) flush(m *machine) {
	m.clients = slices.DeleteFunc(m.clients, func(poll func() bool) (done bool) {
		m.call(func() { done = poll() })
		return done
	})
	for _, e := range m.ends {
		for !e.closed && n.now >= e.writeAt {
			n.write(e)
		}
	}
	m.ends = slices.DeleteFunc(m.ends, func(e *end) bool { return e.closed })
}

func sitesOf(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func (n *network) reaches(a, b *machine) bool {
	return !n.cuts[sitesOf(a.cfg.Self.Site, b.cfg.Self.Site)]
}

func (n *network) delay(e *end) time.Duration {
	a, b := e.at.cfg.Self, e.peer.at.cfg.Self
	if a.Site == b.Site || a.Role == wire.Voter && b.Role == wire.Voter {
		return beat
	}
	return satellite
}

func (n *network) dial(from *machine, target topology.Target) {
	if target.Addr == "" {
		return // a peer that the test has played
	}
	to := n.machine(target.Addr)
	if !to.up || !to.db.loaded || !n.reaches(from, to) || slices.Contains(from.withheld, "dials") {
		return
	}
	near, far := n.newEnd(from, to), n.newEnd(to, from)
	near.peer, far.peer = far, near
	if near.link = from.connect(to.cfg.Self, &target); near.link == nil {
		return
	}
	n.print("links", from, "dials %s", to.name)
	from.ends = append(from.ends, near)
	if far.link = to.connect(from.cfg.Self, nil); far.link == nil {
		n.close(far)
		return
	}
	to.ends = append(to.ends, far)
}

func (n *network) newEnd(at, to *machine) *end {
	self, peer := at.cfg.Self, to.cfg.Self
	return &end{
		at: at, encoder: wire.NewEncoder(), decoder: wire.NewDecoder(), heardAt: n.now, silence: SilenceAtFirst(),
		sender: origin.NewSender(at.cfg.Proofs, self.Role, peer.Role), checker: origin.NewChecker(at.cfg.Proofs, self, peer, at.must),
	}
}

func (n *network) close(e *end) {
	e.closed = true
	e.peer.incoming = append(e.peer.incoming, flight{arrives: n.now + n.delay(e)})
}

func (n *network) write(e *end) {
	out := e.at.step(Writable{e.link, e.sent}).Send
	e.writeAt, e.silence, e.encoder.Far = n.now+out.Idle, out.Silence, out.Far
	if out.Commits != nil && out.Commits.After < e.at.badUpTo {
		e.at.step(Damaged{Err: store.ErrDamaged, Commit: out.Commits.After + 1})
		n.close(e)
		e.at.drop(e.link)
		return
	}
	messages, last, err := out.Read()
	e.at.must(err)
	if !slices.Contains(e.at.withheld, "blocks") { // or else they are still to be sent
		e.sent = max(e.sent, last)
	}
	for _, m := range messages {
		if m = withhold(m, e.at.withheld); m == nil {
			continue
		} else if question, ok := m.(wire.Laptops); ok {
			e.at.asked = question
		}
		m = must(e.peer.checker.Check(must(e.peer.decoder.Decode(e.encoder.Encode(e.sender.Prove(m))))))
		n.printMessage(e, m)
		e.peer.incoming = append(e.peer.incoming, flight{n.now + n.delay(e) + e.peer.late, m})
	}
}

// withhold returns what a thief leaves of a message, or nil.
func withhold(m wire.Message, what []string) wire.Message {
	switch m := m.(type) {
	case wire.Status:
		if slices.Contains(what, "beacons") {
			m.Beacon = nil
		}
		if slices.Contains(what, "commits") {
			m.Commit, m.Horizon = 0, 0 // he doesn't own up to them either
		}
		return m
	case wire.Commits, wire.Shared:
		if slices.Contains(what, "commits") || slices.Contains(what, "blocks") {
			return nil
		}
	case wire.Group:
		if slices.Contains(what, "group") {
			return nil
		}
	case wire.Laptops:
		if slices.Contains(what, "laptops") {
			return nil
		}
	case wire.Hashes:
		if slices.Contains(what, "hashes") {
			return nil
		}
	case wire.Writes:
		m = slices.DeleteFunc(m, func(w *bayou.Write) bool { return slices.Contains(what, "writes") || slices.Contains(what, w.ID) })
		if len(m) == 0 {
			return nil
		}
		return m
	}
	return m
}

func (n *network) read(e *end) {
	m := e.at
	for !e.closed && len(e.incoming) > 0 && e.incoming[0].arrives <= n.now && n.reaches(m, e.peer.at) {
		next := e.incoming[0].message
		if next == nil {
			e.closed = true
			m.drop(e.link)
		} else if err := m.deliver(e.link, next); err == ErrLater {
			return
		} else {
			m.must(err)
		}
		e.incoming, e.heardAt = e.incoming[1:], n.now
		n.notice(m)
	}
	if !e.closed && n.now-e.heardAt >= e.silence {
		n.print("links", m, "gives up its silent link to %s", e.peer.at.name)
		n.close(e)
		m.drop(e.link)
		n.notice(m)
	}
}

// warnings is a log that puts its warnings into the transcript.
type warnings struct {
	slog.Handler
	n *network
	m *machine
}

func (warnings) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (w warnings) Handle(_ context.Context, r slog.Record) error {
	var details []string
	r.Attrs(func(a slog.Attr) bool { details = append(details, a.Value.String()); return true })
	w.n.print("upstream", w.m, "warns: %s (%s)", r.Message, strings.Join(details, ": "))
	return nil
}
