package replica

import (
	"sync/atomic"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/commit"
	"emberline/internal/replica/clock"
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
	clock  *clock.Clock
	over   atomic.Bool
	form   proposalForm

	heldBack bool // by package holds
	takenAt  time.Duration
	ownTaken bayou.Name             // the last write that had been accepted here by then
	waiting  map[bayou.CSN]proposal // for their turn, and for room in the commit group; by their first commits
	proposed bayou.CSN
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
	// While fewer than proposeFew blocks are under way, two such writes don't wait at all.
	proposeFew = 4
	// The gap is at least this long for each block that is under way. Each costs every voter a sync, and once
	// commits are slow, small blocks would take all the room in the commit group and make them slower still.
	proposeGapEach = 4 * time.Millisecond
	// draftedMax bounds the writes that have their place and are not yet applied. That is a second of a flood.
	draftedMax = 65536
	// inFlightBytesMax bounds what a heartbeat may have to wait behind. Twice as much may be under way while no link is
	// the limit, since it then waits for a voter's disk.
	inFlightBytesMax = 2 << 20
)

func newPrimary(e *env, db *database, group *commit.Group, inFlight *proposals, clock *clock.Clock, sealer trust.KeyID) *primary {
	rules := &booking.Rules{FirstLevel: e.FirstLevel}
	draft := bayou.NewDraft(db.log, rules, past{e.History})
	draft.UseLanes(e.DraftLanes, rules)
	inFlight.drop(len(inFlight.list)) // what earlier primaries have left can never commit
	return &primary{
		env: e, db: db, group: group, term: group.LeadTerm(), sealer: sealer, draft: draft, clock: clock,
		waiting: map[bayou.CSN]proposal{}, proposed: db.head(), inFlight: inFlight,
	}
}

// conclude proposes the blocks that are ready, and gives the draft more writes if they are due.
func (p *primary) conclude() {
	for next, ok := p.waiting[p.proposed+1]; ok && p.hasRoom(); next, ok = p.waiting[p.proposed+1] {
		b, _ := next.block()
		delete(p.waiting, b.First)
		p.proposed = b.Last()
		p.inFlight.add(next)
		p.group.Propose(b.First, b.Last(), next.packed)
	}
	for p.batchDue() {
		p.takenAt, p.ownTaken = p.Now(), p.db.log.Own()
		batch := p.draft.Take(p.clock.CommitTime())
		p.out.start(Job{Lane: Drafting, Run: func(emit func(Input) bool) error { return p.execute(batch, emit) }})
		if batch.Len() == 0 {
			return
		}
	}
}

func (p *primary) hasRoom() bool {
	limit := 2 * inFlightBytesMax
	if p.form.columns.Load() {
		limit = inFlightBytesMax
	}
	return p.group.CanPropose() && p.inFlight.bytesAfter(p.group.Unapplied()) < limit
}

func (p *primary) batchDue() bool {
	if !p.hasRoom() || p.draft.Ahead() >= draftedMax || p.db.holdsDisowned || p.db.holdsStranded {
		return false
	}
	n, gap, underWay := p.draft.Untaken(), proposeGap, max(len(p.inFlight.list)-p.group.Unapplied(), 0)+len(p.waiting)
	if p.db.log.Own().Seq > p.ownTaken.Seq && n <= proposeOwnMax {
		gap = proposeGapOwn
		if p.db.log.Own().Seq > p.ownTaken.Seq+1 && underWay < proposeFew { // or a crash would strand a second client
			gap, underWay = 0, 0
		}
	}
	gap = max(gap, proposeGapEach*time.Duration(underWay))
	due := n >= proposeBacklog || n > 0 && p.Now()-p.takenAt >= gap || p.draft.TurnWanted()
	return due && !p.heldBack && !p.clock.Unsure()
}

// execute runs alongside Step.
func (p *primary) execute(batch *bayou.Batch, emit func(Input) bool) error {
	if p.over.Load() {
		return nil
	}
	for block, err := range batch.Decide() {
		pack := Job{Lane: Packing, Run: func(emit func(Input) bool) error {
			emit(p.pack(block))
			return nil
		}}
		if err != nil || p.over.Load() || !emit(pack) {
			return err
		}
	}
	return nil
}

// pack seals and encodes the next block, or leaves that to another job. It runs alongside Step.
func (p *primary) pack(b bayou.Block) Input {
	b = p.draft.Hash(b)
	b.Seal.Sealer, b.Seal.Signature = p.sealer, p.Seals.Sign(b.Statement())
	if !p.form.wantsColumns(b) {
		return p.offer(b, nil)
	}
	return Job{Lane: p.inFlight.nextLane(), Run: func(emit func(Input) bool) error {
		emit(p.offer(b, wire.ProposalAsColumns(b)))
		return nil
	}}
}

// offer returns what has a block proposed, as these columns or else as rows.
func (p *primary) offer(b bayou.Block, packed []byte) Input {
	if b = packForStore(b); packed == nil {
		packed = wire.AppendWithRequests(nil, b)
	}
	b = p.History.NumberAhead(b)
	return then(func(*Replica) { p.waiting[b.First] = proposal{packed, func() (bayou.Block, error) { return b, nil }} })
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
