package store

import "emberline/internal/bayou"

// Flush makes all that is buffered durable. It returns the mark of that, and the highest
// seq of each stream among the entries that it made durable.
func (h *History) Flush() (Mark, bayou.Vector, error) {
	h.flushing.Lock()
	defer h.flushing.Unlock()
	if h.err != nil {
		return 0, nil, h.err
	}
	batch := h.takeBatch()
	if batch.mark == h.flushed {
		return batch.mark, nil, nil
	}
	if h.err = asDamage(h.kv.Commit(batch.edits())); h.err != nil {
		return 0, nil, h.err
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	h.flushed, h.durable = batch.mark, batch.to
	h.evict()
	return batch.mark, batch.moved, nil
}

// A historyBatch is what one Flush writes, to take the disk from one extent to another.
type historyBatch struct {
	mark        Mark
	from, to    extent
	ranges, log []*unit
	moved       bayou.Vector
	changes     []GroupChange
	sealers     []Edit
}

// takeBatch leaves the units where readers find them until they are durable.
func (h *History) takeBatch() *historyBatch {
	h.mu.Lock()
	defer h.mu.Unlock()
	batch := &historyBatch{
		mark:    h.mark,
		from:    h.durable,
		to:      extent{last: h.last, truncated: h.truncated, group: h.durable.group},
		ranges:  h.ranges.after(h.durable.last),
		log:     h.log.after(h.durable.last),
		moved:   h.moved,
		changes: h.changes,
		sealers: h.sealers,
	}
	h.moved, h.changes, h.sealers = bayou.Vector{}, nil, nil
	return batch
}

// edits encodes the batch, and completes b.to as it goes.
func (b *historyBatch) edits() []Edit {
	edits := b.sealers
	for _, u := range b.ranges {
		edits = append(edits, u.edit(rangePrefix))
	}
	for _, u := range b.log {
		edits = append(edits, u.edit(logPrefix))
	}
	// The log is cut a range at a time, which keeps deletions few.
	if from, to := wholeRanges(b.from.truncated), wholeRanges(b.to.truncated); from < to {
		edits = append(edits, Edit{Key: key(logPrefix, uint64(from+1)), End: key(logPrefix, uint64(to+1))})
	}
	for _, c := range b.changes {
		edits = b.to.group.apply(edits, c)
	}
	return append(edits, b.to.edit())
}
