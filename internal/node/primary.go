package node

import (
	"iter"

	"emberline/internal/replica"
)

// The primary works in three stages, on three cores: draft executes writes, pack seals and
// encodes the blocks, and the replica, under its lock, proposes and applies them. Applying
// keeps the lock busy, so the first two stages never wait for it.

// stages holds the queues between them.
type stages struct {
	taken           chan *replica.Batch
	drafted, packed chan *replica.Proposal
}

// stageQueueMax is about what the primary may have drafted and not yet committed.
const stageQueueMax = 8

func newStages() stages {
	return stages{
		taken:   make(chan *replica.Batch, stageQueueMax),
		drafted: make(chan *replica.Proposal, stageQueueMax),
		packed:  make(chan *replica.Proposal, stageQueueMax),
	}
}

// takeBatches runs under the lock. What finds no room is taken after a later call.
func (r *run) takeBatches() {
	for len(r.stages.taken) < stageQueueMax {
		batch := r.replica.TakeBatch()
		if batch == nil {
			return
		}
		r.stages.taken <- batch
	}
}

func (r *run) draft() {
	for batch := range receive(r, r.stages.taken) {
		for p := range batch.Execute() {
			r.pass(p, r.stages.drafted)
		}
	}
}

func (r *run) pack() {
	for p := range receive(r, r.stages.drafted) {
		p.Pack()
		r.pass(p, r.stages.packed)
	}
}

func (r *run) propose() {
	for p := range receive(r, r.stages.packed) {
		r.tell(func() {
			r.replica.Propose(p)
			for len(r.stages.packed) > 0 {
				r.replica.Propose(<-r.stages.packed)
			}
		})
	}
}

func (r *run) pass(p *replica.Proposal, to chan<- *replica.Proposal) {
	select {
	case to <- p:
	case <-r.ctx.Done():
	}
}

// receive yields what comes on a queue until the run ends.
func receive[T any](r *run, queue <-chan T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for {
			select {
			case item := <-queue:
				if !yield(item) {
					return
				}
			case <-r.ctx.Done():
				return
			}
		}
	}
}
