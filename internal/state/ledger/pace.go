package ledger

// Spilling only frees memory, and takes a tenth of the time of a flood. So it is put off while a camp waits for its
// results, and one sweep through the chunks makes up for it. journal/doing-less-in-a-flood.md has the figures.

// arrears are the spilling that a ledger owes.
type arrears struct {
	putOff  bool
	calmAt  uint64 // the last commit before the flood, or zero
	unswept int    // so many of the first chunks are yet to be looked at
}

// PutOffMax commits of the usual traffic leave about 45 MB of dead records.
const PutOffMax = 4 << 20

// Pace puts spilling off in a flood, for up to PutOffMax commits. Otherwise it spends a few milliseconds on any that is owed.
// Head is the last commit.
func (l *Ledger) Pace(flood bool, head uint64, onSpill SpilledFunc) {
	if !flood || l.calmAt == 0 {
		l.calmAt = head
	}
	wasPutOff := l.putOff
	if l.putOff = flood && head < l.calmAt+PutOffMax; l.putOff {
		return
	} else if wasPutOff {
		l.beginSweep()
	}
	l.sweepSome(onSpill)
}

// beginSweep leaves out the young chunks, which will be due as they grow old.
func (l *Ledger) beginSweep() {
	if l.unswept = len(l.chunks); !l.Eager {
		l.unswept = max(l.unswept-youngChunks, 0)
	}
}

// sweepSome spills some chunks. After the last it closes the gaps that they have left in the arena.
func (l *Ledger) sweepSome(onSpill SpilledFunc) {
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
