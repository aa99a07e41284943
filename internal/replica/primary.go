package replica

import (
	"bytes"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/store"
	"emberline/internal/wire"
)

const (
	// proposeGap spaces small blocks out, since every replica pays for each block. A
	// write that finds the primary idle doesn't wait, and nor does a backlog.
	proposeGap     = 25 * time.Millisecond
	proposeBacklog = 1024
	// The primary's own clients' writes reach no other machine until they are proposed. If it
	// dies first, those clients can read nowhere else. So they wait less, unless so many
	// writes come that small blocks would cost throughput.
	proposeGapOwn = 3 * time.Millisecond
	proposeOwnMax = 64
	// proposeBytesMax is well above a full block of ordinary writes. Heartbeats wait behind a block,
	// and a megabyte of long notes would outlast the election timeout on a slow office link.
	proposeBytesMax = 256 << 10
	// draftedMax bounds the writes that have their place and are not yet committed.
	draftedMax = 2 * bayou.RangeSize
)

// A voter takes in more of a backlog only while it has fewer than admitBelow writes waiting.
const (
	admitBelow = draftedMax
	// A message that is half full, by either measure, is part of a backlog.
	bulkWrites = offerWritesMax / 2
	bulkBytes  = offerBytesMax / 2
)

// Admits reports whether the shell should pass a message to Receive now, or wait until
// something has moved and ask again.
//
// A fresh booking commits after all that the primary held before it. Leaving a backlog in
// its sender's connection keeps that queue short, and the camps take turns.
func (r *Replica) Admits(l *Link, m wire.Message) bool {
	if _, commits := m.(wire.Commits); commits {
		return !r.log.Applying() // or the rest of the last block would be applied in one go
	}
	writes, _ := m.(wire.Writes)
	return !r.isVoter() || !isBulk(writes) || r.inGroup(l) || l.closed ||
		r.stranded() || r.log.Uncommitted() < admitBelow
}

func isBulk(writes wire.Writes) bool {
	size := 0
	for _, w := range writes {
		size += len(w.ID) + len(w.Body)
	}
	return len(writes) >= bulkWrites || size >= bulkBytes
}

// voting reports whether this replica takes part in the commit group just now.
func (r *Replica) voting() bool { return r.group != nil && r.space == Plenty }

// lead is what a voter keeps while it is the primary.
type lead struct {
	term     uint64
	draft    *bayou.Draft
	sealer   sealer // Pack's
	over     atomic.Bool
	takenAt  time.Duration
	ownDue   bool          // a write was accepted here since then
	waiting  []bayou.Block // for room in the commit group
	inFlight []bayou.Block
}

// followLead starts and ends this voter's time as the primary, and proposes what is waiting.
func (r *Replica) followLead() {
	if r.group == nil {
		return
	}
	term := r.group.LeadTerm()
	if r.lead != nil && r.lead.term != term {
		r.lead.over.Store(true)
		r.lead = nil
	}
	if r.lead == nil && term != 0 {
		r.lead = &lead{term: term, draft: r.log.NewDraft(new(rules)), sealer: r.newSealer()}
	}
	for l := r.lead; l != nil && len(l.waiting) > 0 && r.voting() && r.group.CanPropose(); {
		b := l.waiting[0]
		l.waiting, l.inFlight = slices.Delete(l.waiting, 0, 1), append(l.inFlight, b)
		r.group.Propose(b.First, b.Last(), b.Packed)
	}
}

func (r *Replica) batchDue() bool {
	l := r.lead
	if l == nil || !r.voting() || !r.group.CanPropose() || l.draft.Last() >= r.head()+draftedMax {
		return false
	}
	n := r.log.Untaken(l.draft)
	gap := proposeGap
	if l.ownDue && n <= proposeOwnMax {
		gap = proposeGapOwn
	}
	return n >= proposeBacklog || n > 0 && r.cfg.Now()-l.takenAt >= gap
}

// A Batch is writes that have their place in the final order, and need their results.
// That takes long, so the shell does it outside the replica: it calls Execute, and for
// each Proposal in turn Pack and then Propose. Batches are executed one after another.
type Batch struct {
	lead   *lead
	writes []*bayou.Write
}

// A Proposal is a block on its way to the commit group.
type Proposal struct {
	lead  *lead
	block bayou.Block
}

// TakeBatch returns the primary's next batch, or nil if none is due.
func (r *Replica) TakeBatch() *Batch {
	if !r.batchDue() {
		return nil
	}
	r.lead.takenAt, r.lead.ownDue = r.cfg.Now(), false
	return &Batch{r.lead, r.log.Take(r.lead.draft, proposeBytesMax)}
}

// Execute is safe to call alongside the replica's methods.
func (b *Batch) Execute() iter.Seq[*Proposal] {
	return func(yield func(*Proposal) bool) {
		for block := range b.lead.draft.Execute(b.writes) {
			if b.lead.over.Load() || !yield(&Proposal{b.lead, block}) {
				return
			}
		}
	}
}

// Pack seals and encodes the block, and so must take proposals in order. It is safe to
// call alongside the replica's methods, and alongside Execute.
func (p *Proposal) Pack() {
	p.block.Seal = p.lead.sealer.seal(p.block)
	p.block.Packed = wire.PackBlock(p.block)
}

// Propose queues a block for the commit group. If the lead has been lost meanwhile,
// nobody reads that queue again.
func (r *Replica) Propose(p *Proposal) { p.lead.waiting = append(p.lead.waiting, p.block) }

// unpack spares the primary the decoding and hashing of a block that it made itself.
func (l *lead) unpack(proposal []byte) (bayou.Block, error) {
	if l != nil {
		if i := slices.IndexFunc(l.inFlight, func(b bayou.Block) bool { return bytes.Equal(b.Packed, proposal) }); i >= 0 {
			b := l.inFlight[i]
			l.inFlight = slices.Delete(l.inFlight, 0, i+1)
			return b, nil
		}
	}
	return wire.UnpackBlock(proposal)
}

// groupHost is the replica as the commit group sees it.
type groupHost struct{ r *Replica }

func (h groupHost) Commit() bayou.CSN { return h.r.head() }

func (h groupHost) Send(to commit.Voter, msg []byte) {
	if l := h.r.linkToVoter(to); l != nil && l.greeted {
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
