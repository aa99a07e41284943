package replica

import (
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

// voting reports whether this replica takes part in the commit group just now.
func (r *Replica) voting() bool { return r.group != nil && r.space == Plenty }

// propose has the primary give the oldest tentative writes their place and their results.
func (r *Replica) propose() {
	if !r.voting() || !r.group.CanPropose() {
		return
	}
	now := r.cfg.Now()
	if now-r.proposedAt < proposeGap && r.log.Uncommitted() < proposeBacklog {
		return
	}
	if b, ok := r.log.Propose(wire.BatchBytesMax); ok {
		r.proposedAt = now
		r.group.Propose(b.First, b.Last(), wire.PackBlock(b))
	}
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
	b, err := wire.UnpackBlock(proposal)
	if err == nil {
		err = h.r.commit(b)
	}
	if err != nil {
		h.r.raiseAlarm("the commit group", err)
	}
	return err
}
