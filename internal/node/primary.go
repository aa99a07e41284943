package node

import "emberline/internal/replica"

// The primary works in three stages, on three cores: draft executes writes, pack encodes
// the blocks, and the replica, under its lock, proposes and applies them.

func (r *run) draft() error {
	var batch *replica.Batch
	r.tell(func() { batch = r.replica.TakeBatch() })
	if batch == nil {
		return nil
	}
	for p := range batch.Execute() {
		select {
		case r.drafted <- p:
		case <-r.ctx.Done():
			return nil
		}
	}
	return nil
}

func (r *run) pack() {
	for {
		select {
		case p := <-r.drafted:
			p.Pack()
			r.tell(func() { r.replica.Propose(p) })
		case <-r.ctx.Done():
			return
		}
	}
}
