package state

// Spilling only frees memory, and takes a tenth of the time of a flood. So it is put off while a camp waits for its
// results, and one sweep through the chunks makes up for it. journal/doing-less-in-a-flood.md has the figures.

// arrears are the spilling that a ledger owes.
type arrears struct {
	putOff  bool
	calmAt  uint64 // the last commit before the flood, or zero
	unswept int    // so many of the first chunks are yet to be looked at
}

// putOffMax commits of the usual traffic leave about 45 MB of dead records.
const putOffMax = 4 << 20

// PaceSpilling is to be called several times a second, and changes no answer. In a flood of commits it puts
// spilling off. Otherwise it spends a few milliseconds on any that is owed.
func (t *Tables) PaceSpilling(flood bool) {
	l := &t.ledger
	if !flood || l.calmAt == 0 {
		l.calmAt = t.head
	}
	wasPutOff := l.putOff
	if l.putOff = flood && t.head < l.calmAt+putOffMax; l.putOff {
		return
	} else if wasPutOff {
		l.beginSweep()
	}
	l.sweepSome(t.names.ids.DropSpilled)
}

// beginSweep leaves out the young chunks, which will be due as they grow old.
func (l *ledger) beginSweep() {
	if l.unswept = len(l.chunks); !l.Eager {
		l.unswept = max(l.unswept-youngChunks, 0)
	}
}

// sweepSome spills some chunks. After the last it closes the gaps that they have left in the arena.
func (l *ledger) sweepSome(onSpill spilledFunc) {
	const chunksEach, chunksPerMove = 128, 8
	left := chunksEach
	for ; left > 0 && l.unswept > 0; l.unswept-- {
		if c := &l.chunks[l.unswept-1]; c.wantsSpilling() || c.dead > 0 && (c.lastBatch == 0 || l.Eager) {
			l.spill(l.unswept-1, onSpill)
			left--
		}
	}
	for left >= chunksPerMove && l.closeGaps() {
		left -= chunksPerMove
	}
}
