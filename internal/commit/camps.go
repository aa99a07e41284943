package commit

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/quorum"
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
	*seat
	panel *arbiter.Panel

	last           arbiter.Question
	since, askedAt time.Duration
	askers         map[uint64]uint64 // by voter: the incarnation that asked last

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

// campsInTouch names the camps that say that they have a primary.
func (in *inquiry) campsInTouch() []string {
	return in.camps(in.panel.Any(func(r arbiter.Reply) bool { return r.View.InTouch }))
}

// darkCamps names the camps whose arbiters have not replied.
func (in *inquiry) darkCamps() string {
	return strings.Join(in.camps(quorum.Set(in.panel.Replied).Not()), ", ")
}

func (in *inquiry) camps(servers quorum.Set) (sites []string) {
	for _, a := range in.roster.Arbiters {
		if servers(a.Key) {
			sites = append(sites, a.Site)
		}
	}
	slices.Sort(sites)
	return sites
}

// StepCamp takes a message from a camp server. After an error the host ends that link.
func (g *Group) StepCamp(from trust.KeyID, msg []byte, now time.Duration) error {
	r := relayedReply{Camp: from}
	if err := decodeCBOR(msg, &r.Reply); err != nil {
		return fmt.Errorf("bad reply from an arbiter: %w", err)
	}
	if g.clock.advance(now); g.panel.Hear(from, r.Reply) {
		g.inquiry.relay(r)
		g.drain()
	}
	return nil
}

// relay passes a reply from one of this voter's own camps to the voter that asked.
func (in *inquiry) relay(r relayedReply) {
	for _, v := range in.linked {
		if asker, asked := in.askers[v.ID()]; asked && asker == r.Reply.Asker {
			in.send(v.ID(), encodeMessage(kindReply, r))
		}
	}
	in.stepReply(r)
}

func (in *inquiry) stepReply(r relayedReply) {
	if r.Reply.Asker == in.incarnation {
		in.panel.Note(r.Camp, r.Reply, in.clock.now)
	}
}

// stepQuestion passes a question on to this voter's own camps.
func (in *inquiry) stepQuestion(from uint64, q arbiter.Question) {
	in.askers[from] = q.Asker
	in.panel.Ask(q)
}

func (in *inquiry) ask(q arbiter.Question) {
	in.broadcast(encodeMessage(kindQuestion, q))
	in.stepQuestion(in.self.ID(), q)
}

// repeat asks a new question at once, and a standing one from time to time.
func (in *inquiry) repeat(q arbiter.Question, asking bool) {
	now, every := in.clock.now, askArbitersEvery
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
		in.ask(q)
	}
}

// brief sends a primary's briefing once it is committed, and reports whether other arbiters need a new one.
func (in *inquiry) brief() (needed bool) {
	switch {
	case in.entry.Term == in.term && len(in.unbriefed) > 0:
		if in.entry.Index <= in.log.Hard().GetCommit() {
			for _, incarnation := range in.unbriefed {
				in.ask(arbiter.Question{Asker: in.incarnation, Kind: arbiter.Brief, Last: in.entry, For: incarnation})
			}
			in.unbriefed = nil
		}
	case in.clock.now-in.briefedAt >= briefEvery:
		in.briefedAt, in.unbriefed = in.clock.now, in.panel.Unbriefed()
		return len(in.unbriefed) > 0
	}
	return false
}

func (in *inquiry) noteBriefing(index uint64) {
	in.entry = raftlog.Position{Term: in.term, Index: index}
}

func (g *Group) tickCamps() {
	if own, due := g.panel.Tick(g.clock.now, len(g.roster.Arbiters) > 0); due {
		g.broadcast(encodeMessage(kindCamps, own))
	}
	g.inquiry.repeat(g.failover.question(g.raft.matches, g.forcing()))
	if g.CanPropose() && g.inquiry.brief() {
		g.inquiry.noteBriefing(g.raft.appendEntry(nil))
		g.drain()
	}
}
