package replica

import (
	"slices"
	"sync/atomic"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/topology"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// A primary is what a voter keeps for one term as the leader. It works in three stages, on three
// cores: a job executes writes on the draft, another hashes, seals and encodes the blocks, and Step
// proposes and applies them.
type primary struct {
	*env
	db     *database
	group  *commit.Group
	term   uint64
	sealer trust.KeyID
	draft  *bayou.Draft
	median *medianClock
	over   atomic.Bool

	takenAt  time.Duration
	ownTaken bayou.Name // the last write that had been accepted here by then
	waiting  []proposal // for room in the commit group
	inFlight *proposals

	beacons  uint64
	beaconAt time.Duration
}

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
	draftedMax = 16384
	// inFlightBytesMax bounds what a heartbeat may have to wait behind.
	inFlightBytesMax = 2 << 20
)

func newPrimary(e *env, db *database, group *commit.Group, inFlight *proposals, median *medianClock, sealer trust.KeyID) *primary {
	draft := bayou.NewDraft(db.log, &booking.Rules{FirstLevel: e.FirstLevel}, past{e.History})
	inFlight.list = nil // what earlier primaries have left can never commit
	return &primary{inFlight: inFlight, env: e, db: db, group: group, term: group.LeadTerm(), sealer: sealer, draft: draft, median: median}
}

// conclude proposes the blocks that are ready, and gives the draft more writes if they are due.
func (p *primary) conclude() {
	for len(p.waiting) > 0 && p.hasRoom() {
		next := p.waiting[0]
		b, _ := next.block()
		p.waiting = slices.Delete(p.waiting, 0, 1)
		p.inFlight.add(next)
		p.group.Propose(b.First, b.Last(), next.packed)
	}
	for p.batchDue() {
		p.takenAt, p.ownTaken = p.Now(), p.db.log.Own()
		batch := p.draft.Take(p.median.read())
		p.out.start(Job{Lane: Drafting, Run: func(emit func(Input) bool) error { return p.execute(batch, emit) }})
		if batch.Len() == 0 {
			return
		}
	}
}

func (p *primary) hasRoom() bool {
	return p.group.CanPropose() && p.inFlight.bytes() < inFlightBytesMax
}

func (p *primary) batchDue() bool {
	if !p.hasRoom() || p.draft.Ahead() >= draftedMax || p.db.holdsDisowned {
		return false
	}
	n, gap := p.draft.Untaken(), proposeGap
	if p.db.log.Own().Seq > p.ownTaken.Seq && n <= proposeOwnMax {
		gap = proposeGapOwn
	}
	due := n >= proposeBacklog || n > 0 && p.Now()-p.takenAt >= gap || p.draft.TurnWanted()
	return due && !p.median.unsure()
}

// execute runs alongside Step.
func (p *primary) execute(batch *bayou.Batch, emit func(Input) bool) error {
	if p.over.Load() {
		return nil
	}
	for block, err := range batch.Decide() {
		pack := Job{Lane: Packing, Run: func(emit func(Input) bool) error {
			packed := p.pack(block)
			emit(then(func(*Replica) { p.waiting = append(p.waiting, packed) }))
			return nil
		}}
		if err != nil || p.over.Load() || !emit(pack) {
			return err
		}
	}
	return nil
}

// pack runs alongside Step.
func (p *primary) pack(b bayou.Block) proposal {
	b = p.draft.Hash(b)
	b.Seal.Sealer, b.Seal.Signature = p.sealer, p.Seals.Sign(b.Statement())
	b.Packed, b.PackedRequests = wire.PackBlock(b), wire.PackRequests(b.Requests)
	return proposal{wire.AppendWithRequests(nil, b), func() (bayou.Block, error) { return b, nil }}
}

// beaconIfDue returns a new beacon at the start of the term, and then at intervals.
func (p *primary) beaconIfDue() *wire.Beacon {
	if p.beacons > 0 && p.Now()-p.beaconAt < topology.BeaconEvery {
		return nil
	}
	p.beacons, p.beaconAt = p.beacons+1, p.Now()
	b := &wire.Beacon{Term: p.term, Count: p.beacons, Commit: p.db.head(), Time: p.Wall().Unix(), Sealer: p.sealer}
	b.Signature = p.Seals.Sign(b.Statement())
	return b
}
