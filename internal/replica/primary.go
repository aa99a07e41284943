package replica

import (
	"bytes"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/wire"
)

const (
	// proposeGap spaces small blocks out, since every replica pays for each block. A
	// write that finds the primary idle doesn't wait, and nor does a backlog.
	proposeGap     = 25 * time.Millisecond
	proposeBacklog = 1024
)

// passingGapMax is how long after a commit a voter still counts on the next coming soon.
const passingGapMax = 250 * time.Millisecond

// A voter takes in more of a backlog only while it has fewer than admitBelow writes waiting.
const (
	admitBelow = 3 * offerWritesMax
	bulkWrites = offerWritesMax / 2 // a message of this many is part of a backlog
)

// Admits reports whether the shell should pass a message to Receive now, or wait until
// something has moved and ask again.
//
// The primary commits the oldest stamps first, as it must to keep each write after those
// its origin had seen. So a backlog would go ahead of every fresh booking. Leaving it in
// its sender's connection keeps the queue short, and the camps take turns.
func (r *Replica) Admits(l *Link, m wire.Message) bool {
	writes, _ := m.(wire.Writes)
	return len(writes) < bulkWrites || !r.isVoter() || r.inGroup(l) || l.closed ||
		r.route.lost || r.log.Uncommitted() < admitBelow
}

// voting reports whether this replica takes part in the commit group just now.
func (r *Replica) voting() bool { return r.group != nil && r.space == Plenty }

// lead is what a voter keeps while it is the primary.
type lead struct {
	term       uint64 // zero while it is not
	proposedAt time.Duration
	inFlight   []bayou.Block
}

// propose has the primary give the oldest tentative writes their place and their results.
func (r *Replica) propose() {
	if r.group == nil {
		return
	}
	if term := r.group.LeadTerm(); term != r.lead.term {
		r.lead = lead{term: term}
		r.log.Resign()
	}
	now := r.cfg.Now()
	if !r.voting() || !r.group.CanPropose() || (now-r.lead.proposedAt < proposeGap && r.log.Unproposed() < proposeBacklog) {
		return
	}
	if b, ok := r.log.Propose(wire.BatchBytesMax); ok {
		b.Packed = wire.PackBlock(b)
		r.lead.proposedAt, r.lead.inFlight = now, append(r.lead.inFlight, b)
		r.group.Propose(b.First, b.Last(), b.Packed)
	}
}

// unpack spares the primary the decoding and hashing of a block that it made itself.
func (l *lead) unpack(proposal []byte) (bayou.Block, error) {
	i := slices.IndexFunc(l.inFlight, func(b bayou.Block) bool { return bytes.Equal(b.Packed, proposal) })
	if i < 0 {
		return wire.UnpackBlock(proposal)
	}
	b := l.inFlight[i]
	l.inFlight = slices.Delete(l.inFlight, 0, i+1)
	return b, nil
}

// groupHost is the replica as the commit group sees it.
type groupHost struct{ r *Replica }

func (h groupHost) Commit() bayou.CSN { return h.r.head() }

func (h groupHost) Send(to string, msg []byte) {
	if l := h.r.linkTo(to); l != nil && l.greeted {
		h.r.enqueue(l, wire.Group(msg), len(msg))
	}
}

func (h groupHost) Save(change store.GroupChange) store.Mark {
	h.r.effects.FlushHistory = true
	return h.r.history.SaveGroup(change)
}

func (h groupHost) Apply(proposal []byte) error {
	b, err := h.r.lead.unpack(proposal)
	if err == nil {
		err = h.r.commit(b)
	}
	if err != nil {
		h.r.raiseAlarm("the commit group", err)
	}
	return err
}
