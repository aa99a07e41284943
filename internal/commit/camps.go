package commit

import (
	"fmt"
	"time"

	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/raftlog"
	"emberline/internal/trust"
)

// A camp's server has links to only two voters. So a voter puts each question to its own camps and
// to the other voters, which pass it on to theirs, and pass the replies back.

const (
	// A question is repeated at the first pace, and at the second once it has stood for a while.
	askArbitersEvery, askArbitersSeldom, askArbitersOftenFor = 500 * time.Millisecond, 2 * time.Second, 15 * time.Second
	// briefEvery bounds the entries that a stolen server can have a leader make.
	briefEvery = 500 * time.Millisecond
)

// Arbitrate has a camp's server answer a voter's message.
func Arbitrate(a *arbiter.Arbiter, msg []byte, view arbiter.View) ([]byte, error) {
	var q arbiter.Question
	if err := decodeCBOR(msg, &q); err != nil {
		return nil, fmt.Errorf("bad question to an arbiter: %w", err)
	}
	return encodeCBOR(a.Answer(q, view)), nil
}

// An inquiry is the questions that a voter has asked and passed on.
type inquiry struct {
	last           arbiter.Question
	since, askedAt time.Duration
	askers         map[uint64]uint64 // by voter: the incarnation that asked last
	busyUntil      time.Duration

	// A leader's briefing: an empty entry that it made after it had heard from these incarnations of arbiters.
	entry     raftlog.Position
	unbriefed []uint64
	briefedAt time.Duration
}

// A relayedReply goes from the voter that has the link to the one that asked.
type relayedReply struct {
	_     struct{} `cbor:",toarray"`
	Camp  trust.KeyID
	Reply arbiter.Reply
}

// Camps returns the panel, which the host must tell of its links to camp servers.
func (g *Group) Camps() *arbiter.Panel { return g.panel }

// Inquiring reports whether some voter is waiting for the camps' replies, so that the host must read what they send.
func (g *Group) Inquiring() bool { return g.clock.now < g.inquiry.busyUntil }

func (g *Group) campsHavePrimary() bool {
	return g.panel.TwoSay(g.roster.Arbiters, func(r arbiter.Reply) bool { return r.View.InTouch })
}

// StepCamp takes a message from a camp server. After an error the host ends that link.
func (g *Group) StepCamp(from trust.KeyID, msg []byte, now time.Duration) error {
	r := relayedReply{Camp: from}
	if err := decodeCBOR(msg, &r.Reply); err != nil {
		return fmt.Errorf("bad reply from an arbiter: %w", err)
	}
	if g.clock.advance(now); !g.panel.Hear(from, r.Reply) {
		return nil
	}
	for _, v := range g.linked {
		if asker, asked := g.inquiry.askers[v.ID()]; asked && asker == r.Reply.Asker {
			g.send(v.ID(), encodeMessage(kindReply, r))
		}
	}
	g.stepReply(r)
	g.drain()
	return nil
}

func (g *Group) stepReply(r relayedReply) {
	if r.Reply.Asker == g.recovery.incarnation {
		g.panel.Note(r.Camp, r.Reply, g.clock.now)
	}
}

func (g *Group) stepQuestion(from uint64, q arbiter.Question) {
	if g.inquiry.askers[from] = q.Asker; q.Kind != arbiter.Brief && !g.Current() || q.Kind == arbiter.Record {
		g.inquiry.busyUntil = g.clock.now + askArbitersSeldom
	}
	g.panel.Ask(q)
}

func (g *Group) ask(q arbiter.Question) {
	g.broadcast(encodeMessage(kindQuestion, q))
	g.stepQuestion(g.self.ID(), q)
}

func (g *Group) tickCamps() {
	in, now := &g.inquiry, g.clock.now
	if own, due := g.panel.Tick(now, len(g.roster.Arbiters) > 0); due {
		g.broadcast(encodeMessage(kindCamps, own))
	}
	q, asking := g.question()
	every := askArbitersEvery
	if now-in.since >= askArbitersOftenFor {
		every = askArbitersSeldom
	}
	switch {
	case !asking:
		in.last = arbiter.Question{}
	case q != in.last:
		in.last, in.since = q, now
		fallthrough
	case now-in.askedAt >= every:
		in.askedAt = now
		g.ask(q)
	}
	if g.CanPropose() {
		g.brief()
	}
}

func (g *Group) brief() {
	switch in := &g.inquiry; {
	case in.entry.Term == g.term && len(in.unbriefed) > 0:
		if in.entry.Index <= g.log.Hard().GetCommit() {
			for _, incarnation := range in.unbriefed {
				g.ask(arbiter.Question{Asker: g.recovery.incarnation, Kind: arbiter.Brief, Last: in.entry, For: incarnation})
			}
			in.unbriefed = nil
		}
	case g.clock.now-in.briefedAt >= briefEvery:
		if in.briefedAt, in.unbriefed = g.clock.now, g.panel.Unbriefed(); len(in.unbriefed) > 0 {
			in.entry = raftlog.Position{Term: g.term, Index: g.appendEntry(nil)}
			g.drain()
		}
	}
}
