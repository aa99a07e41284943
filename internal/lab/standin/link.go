package standin

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/peer"
	"emberline/internal/release"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// planEvery and planEveryFed are a real replica's.
const planEvery, planEveryFed = 100 * time.Millisecond, 250 * time.Millisecond

// A link is guarded by its site's lock.
type link struct {
	peer *topology.Peer
	conn *peer.Conn
	wake chan struct{}
	end  context.CancelFunc

	answered, asked bool
	sent            int // of the site's writes, or held by the voter
	told            wire.Status
	toldAt          time.Duration
}

// routersLog shows the router a site whose lock is held.
type routersLog struct{ *Site }

func (s routersLog) Head() bayou.Point           { return bayou.Point{Commit: s.commit} }
func (s routersLog) Tips() []bayou.Name          { return nil }
func (s routersLog) IsCommitted(bayou.Name) bool { return true }

// Run keeps the site linked until the context ends.
func (s *Site) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	dir := topology.NewDirectory(s.self, s.crowd.voters)
	policy := topology.NewPolicy(dir, nil, rand.New(rand.NewPCG(uint64(s.signer.Stream()), 0)), s.crowd.now())
	s.mu.Lock()
	s.router = topology.NewRouter(dir, routersLog{s}, slog.New(slog.DiscardHandler), s.crowd.now())
	s.mu.Unlock()
	for next := time.NewTimer(rand.N(planEvery)); ; {
		select {
		case <-ctx.Done():
			return
		case <-next.C:
		}
		dials, lost := s.plan(policy)
		for _, target := range dials {
			tasks.Go(func() { s.dial(ctx, target) })
		}
		if next.Reset(planEveryFed); lost {
			next.Reset(planEvery)
		}
	}
}

func (s *Site) plan(policy *topology.Policy) (dials []topology.Target, lost bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.choose()
	var links []topology.Link
	for _, l := range s.links {
		links = append(links, s.router.Link(l.peer, l.answered, now))
	}
	plan := policy.Plan(now, s.router.OutOfTouch(now), links)
	for _, l := range s.links {
		if slices.Contains(plan.Drop, l.peer.Name) {
			l.end()
		}
	}
	s.dials += len(plan.Dial)
	return plan.Dial, s.router.Lost()
}

func (s *Site) choose() (now time.Duration) {
	now, parent, source := s.crowd.now(), s.router.Parent(), s.router.Source()
	if s.router.Choose(now, topology.Needs{}); parent != s.router.Parent() || source != s.router.Source() {
		s.wakeLinks()
	}
	return now
}

func (s *Site) wakeLinks() {
	for _, l := range s.links {
		l.raise()
	}
}

func (l *link) raise() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// dial runs one connection to its end.
func (s *Site) dial(ctx context.Context, target topology.Target) {
	conn, err := s.connect(ctx, target.Addr)
	if err != nil {
		return
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { conn.Close() })
	l := &link{conn: conn, end: end, wake: make(chan struct{}, 1)}
	l.peer = topology.NewPeer(wire.Member{Name: conn.Name, Role: conn.Role}, conn.Credential.ID, &target, s.crowd.now())
	l.peer.Silence = conn.Silence
	greeting := s.open(l)
	if greeting == nil {
		return
	}
	defer s.close(l)
	conn.SetFar(true)
	conn.SetSilence(antientropy.Far.Pace().Silence)
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { s.write(ctx, l, greeting) })
	s.read(l)
	end()
}

// connect gives up at once while the crowd has as many handshakes under way as it may.
func (s *Site) connect(ctx context.Context, addr string) (*peer.Conn, error) {
	c := s.crowd
	defer c.dialing.Add(-1)
	if c.dialing.Add(1) > c.DialingMax && c.DialingMax > 0 {
		return nil, peer.ErrSurplus
	}
	return s.transport.Dial(ctx, addr, false)
}

// open returns the first messages of a link, or nil if it is not wanted.
func (s *Site) open(l *link) []wire.Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.ContainsFunc(s.links, func(o *link) bool { return o.peer.Name == l.peer.Name }) || s.router.Surplus(l.peer, s.crowd.now()) {
		return nil
	}
	s.links = append(s.links, l)
	s.router.Add(l.peer, s.crowd.now())
	s.choose()
	hello := wire.Hello{Self: s.self, Commit: s.commit, Digest: s.digest, Build: release.This(), Stream: s.signer.Stream(), Sealers: s.sealers}
	if s.waiting() > 0 {
		hello.Tips = []bayou.Name{s.writes[len(s.writes)-1].Name}
	}
	greeting := []wire.Message{hello, s.tell(l), wire.Have{}}
	if s.self.Role == wire.Camp {
		greeting = append(greeting, wire.Clocks{{Milli: time.Now().UnixMilli()}})
	}
	return greeting
}

func (s *Site) close(l *link) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links = slices.DeleteFunc(s.links, func(o *link) bool { return o == l })
	s.router.Remove(l.peer)
	s.choose()
}

func (s *Site) status(l *link) wire.Status {
	status := wire.Status{Ready: true}
	s.router.Describe(&status, l.peer, false)
	return status
}

func (s *Site) tell(l *link) wire.Status {
	l.told, l.toldAt = s.status(l), s.crowd.now()
	status := l.told
	status.Commit, status.Waiting = s.commit, uint32(s.waiting())
	return status
}

func (s *Site) write(ctx context.Context, l *link, messages []wire.Message) {
	heartbeat := antientropy.Far.Pace().Heartbeat
	var up *upload
	for idle := time.NewTimer(0); ; {
		more, writes := s.due(l, heartbeat)
		if messages = append(messages, more...); len(messages)+len(writes) > 0 {
			data := l.conn.Encode(messages)
			if len(writes) > 0 && up == nil {
				up = s.takeUpload(l.conn.Version, writes)
			}
			if len(writes) > 0 {
				data = up.append(data, writes)
			}
			if messages = nil; l.conn.Send(data) != nil {
				return
			}
			continue
		}
		idle.Reset(l.toldAt + heartbeat - s.crowd.now())
		select {
		case <-l.wake:
		case <-idle.C:
		case <-ctx.Done():
			return
		}
	}
}

// due returns what to send next. As a real site does, it sends writes to its source before that has answered.
func (s *Site) due(l *link, heartbeat time.Duration) (messages []wire.Message, writes wire.Writes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.status(l) != l.told || s.crowd.now()-l.toldAt >= heartbeat {
		messages = append(messages, s.tell(l))
	}
	source, behind := l.peer == s.router.Source(), !l.peer.Greeted() || l.peer.Status().Commit > s.commit+antientropy.ReceiptLagMin
	if source && behind && !l.asked && s.waiting() > 0 {
		l.asked, messages = true, append(messages, wire.Ask{Names: []bayou.Name{{Stream: s.signer.Stream(), Seq: uint64(s.final)}}})
	}
	if (l.peer == s.router.Parent() || source && !l.answered) && s.waiting() > 0 {
		if writes = s.batchAfter(l.sent); len(writes) > 0 {
			l.sent = int(writes[len(writes)-1].Seq)
		}
	}
	return messages, writes
}

func (s *Site) batchAfter(sent int) wire.Writes {
	rest := s.writes[min(max(sent, s.final), len(s.writes)):]
	n := min(len(rest), antientropy.OfferQuota.Writes)
	for n > 0 && !rest[n-1].EndsRun() { // only that has a signature
		n++
	}
	return rest[:n]
}

func (s *Site) read(l *link) {
	for decoder := wire.NewDecoder(); ; {
		frame, err := l.conn.ReceiveFrame()
		if err != nil {
			return
		}
		var m wire.Message
		seen, ofLog := wire.PeekAtLog(frame)
		if !ofLog || s.witness {
			if m, err = decoder.Decode(frame); err != nil {
				return
			}
		}
		if commits, ok := m.(wire.Commits); ok {
			s.crowd.note(commits.Block)
			wire.Release(m)
		}
		if ofLog {
			s.hearLog(l, seen, len(frame))
		} else {
			s.hear(l, m)
		}
	}
}

func (s *Site) hearLog(l *link, seen wire.Glimpse, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.crowd.now()
	if s.logBytes += bytes; seen.Last > s.commit {
		s.commit, s.digest, s.arrivals = seen.Last, seen.Digest, append(s.arrivals, arrival{now, seen.Last})
	}
	for _, r := range seen.Receipts {
		if s.receipts[r.Commit] == 0 {
			s.receipts[r.Commit] = now
		}
	}
	l.peer.Hear(wire.Optional{}, now)
	l.peer.Status().Commit = max(l.peer.Status().Commit, seen.Last)
	s.router.Fed(bytes, now)
}

func (s *Site) hear(l *link, m wire.Message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	l.peer.Hear(m, s.crowd.now())
	switch m := m.(type) {
	case wire.Hello:
		l.peer.Greet(m, true, s.crowd.now())
		s.sealers = m.Sealers
	case wire.Have:
		if i := slices.IndexFunc(m.Names, func(n bayou.Name) bool { return n.Stream == s.signer.Stream() }); i >= 0 {
			l.sent = max(l.sent, int(m.Names[i].Seq))
		}
		l.answered = true
	}
	if s.choose(); l.peer == s.router.Source() {
		l.raise()
	}
}
