package replica

import (
	"bytes"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/store"
	"emberline/internal/trust"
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
	// draftedMax bounds the writes that have their place and are not yet committed.
	draftedMax = 2 * backlogCommits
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
// Leaving a backlog in its sender's connection keeps the primary's queue short, and the camps
// take turns. A camp whose last message has committed needn't wait for the others', which may
// be costly ones.
func (r *Replica) Admits(l *Link, m wire.Message) bool {
	writes, _ := m.(wire.Writes)
	return !r.isVoter() || !isBulk(writes) || r.inGroup(l) || l.closed ||
		r.stranded() || r.log.Uncommitted() < admitBelow || r.log.IsCommitted(l.lastWrite)
}

func isBulk(writes wire.Writes) bool {
	size := 0
	for _, w := range writes {
		size += len(w.ID) + len(w.Body)
	}
	return len(writes) >= bulkWrites || size >= bulkBytes
}

// voting reports whether this replica takes part in the commit group just now.
func (r *Replica) voting() bool { return r.group != nil && r.space == Plenty && r.log.Stopped() == nil }

// lead is what a voter keeps while it is the primary.
type lead struct {
	term     uint64
	draft    *bayou.Draft
	notary   Notary
	key      trust.KeyID
	over     atomic.Bool
	takenAt  time.Duration
	ownDue   bool        // a write was accepted here since then
	waiting  []*Proposal // for room in the commit group
	inFlight []*Proposal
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
	if r.lead == nil && term != 0 && r.log.Stopped() == nil {
		r.lead = &lead{term: term, draft: bayou.NewDraft(r.log, new(booking.Rules), repeatsIn(r.history)), notary: r.cfg.Seals, key: r.sealers.own}
	}
	for l := r.lead; l != nil && len(l.waiting) > 0 && r.voting() && r.group.CanPropose(); {
		p := l.waiting[0]
		l.waiting, l.inFlight = slices.Delete(l.waiting, 0, 1), append(l.inFlight, p)
		r.group.Propose(p.block.First, p.block.Last(), p.packed)
	}
}

func (r *Replica) batchDue() bool {
	l := r.lead
	if l == nil || !r.voting() || !r.group.CanPropose() || l.draft.Ahead() >= draftedMax {
		return false
	}
	n := l.draft.Untaken()
	gap := proposeGap
	if l.ownDue && n <= proposeOwnMax {
		gap = proposeGapOwn
	}
	return n >= proposeBacklog || n > 0 && r.cfg.Now()-l.takenAt >= gap || l.draft.TurnWanted()
}

// A Batch is writes that need their place in the final order, and their results. That takes
// long, so the shell does it outside the replica: it calls Execute, and for each Proposal in
// turn Pack and then Propose. Batches are executed one after another.
type Batch struct {
	lead  *lead
	batch *bayou.Batch
}

// A Proposal is a block on its way to the commit group.
type Proposal struct {
	lead   *lead
	block  bayou.Block
	packed []byte // with its requests
}

// TakeBatch returns the primary's next batch, or nil if none is due.
func (r *Replica) TakeBatch() *Batch {
	if !r.batchDue() {
		return nil
	}
	r.lead.takenAt, r.lead.ownDue = r.cfg.Now(), false
	return &Batch{r.lead, r.lead.draft.Take()}
}

// Execute is safe to call alongside the replica's methods. An error is the disk's, and ends it.
func (b *Batch) Execute() iter.Seq2[*Proposal, error] {
	return func(yield func(*Proposal, error) bool) {
		if b.lead.over.Load() {
			return
		}
		for block, err := range b.batch.Execute() {
			if b.lead.over.Load() || !yield(&Proposal{lead: b.lead, block: block}, err) {
				return
			}
		}
	}
}

// Pack seals and encodes the block. It is safe to call alongside the replica's methods, and
// alongside Execute.
func (p *Proposal) Pack() {
	b := &p.block
	b.Seal.Sealer, b.Seal.Signature = p.lead.key, p.lead.notary.Sign(b.Statement())
	b.Packed = wire.PackBlock(*b)
	p.packed = wire.AppendWithRequests(nil, *b)
}

// Propose queues a block for the commit group. If the lead has been lost meanwhile,
// nobody reads that queue again.
func (r *Replica) Propose(p *Proposal) { p.lead.waiting = append(p.lead.waiting, p) }

// unpack spares the primary the decoding and hashing of a block that it made itself.
func (l *lead) unpack(proposal []byte) (bayou.Block, error) {
	if l != nil {
		if i := slices.IndexFunc(l.inFlight, func(p *Proposal) bool { return bytes.Equal(p.packed, proposal) }); i >= 0 {
			b := l.inFlight[i].block
			l.inFlight = slices.Delete(l.inFlight, 0, i+1)
			return b, nil
		}
	}
	return wire.UnpackWithRequests(proposal)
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
		err = h.r.takeCommits(b)
	}
	if err != nil {
		h.r.raiseAlarm("the commit group", err)
	}
	return err
}
