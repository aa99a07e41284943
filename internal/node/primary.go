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
func (sh *shell) takeBatches() {
	for len(sh.stages.taken) < stageQueueMax {
		batch := sh.replica.TakeBatch()
		if batch == nil {
			return
		}
		sh.stages.taken <- batch
	}
}

func (sh *shell) draft() {
	for batch := range receive(sh, sh.stages.taken) {
		for p, err := range batch.Execute() {
			if err != nil {
				sh.fail(err)
				return
			}
			sh.pass(p, sh.stages.drafted)
		}
	}
}

func (sh *shell) pack() {
	for p := range receive(sh, sh.stages.drafted) {
		p.Pack()
		sh.pass(p, sh.stages.packed)
	}
}

func (sh *shell) propose() {
	for p := range receive(sh, sh.stages.packed) {
		sh.tell(func() {
			sh.replica.Propose(p)
			for len(sh.stages.packed) > 0 {
				sh.replica.Propose(<-sh.stages.packed)
			}
		})
	}
}

func (sh *shell) pass(p *replica.Proposal, to chan<- *replica.Proposal) {
	select {
	case to <- p:
	case <-sh.ctx.Done():
	}
}

// receive yields what comes on a queue until the shell ends.
func receive[T any](sh *shell, queue <-chan T) iter.Seq[T] {
	return func(yield func(T) bool) {
		for {
			select {
			case item := <-queue:
				if !yield(item) {
					return
				}
			case <-sh.ctx.Done():
				return
			}
		}
	}
}
