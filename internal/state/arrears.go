package state

// In a flood a chunk would be shelved several times over, and edits would fetch some of its records back.
// So shelving is put off while many more commits are on their way. One sweep through the chunks makes up for it
// during the last of those, and so before the checkpoint that follows. journal/doing-less-in-a-flood.md has the figures.

// arrears are the shelving that a ledger owes.
type arrears struct {
	expected uint64 // see Foresee
	putOff   bool
	owed     int // commits since shelving was put off
	unswept  int // so many of the first chunks are yet to be looked at
}

const (
	// owedMax bounds the memory of the dead records that wait, at about 15 MB for the usual traffic.
	owedMax = 2 << 20
	// A sweep takes a step, of one chunk, for every so many commits. That doesn't quite double their time.
	commitsPerStep = 24
	// sweepCommits are then enough for the longest.
	sweepCommits, eagerSweepCommits = 128 << 10, 8
)

// Foresee says that the commits up to one are about to be applied. It changes no answer, even if they never come.
func (t *Tables) Foresee(commit uint64) { t.ledger.expected = commit }

// Rest says that no commits are coming. It spends a few milliseconds on any shelving that has been put off.
func (t *Tables) Rest() {
	const steps = 128
	t.Foresee(0)
	t.paceShelving(0)
	t.ledger.sweepSome(t.names.ids, steps)
}

// paceShelving comes before so many commits are applied.
func (t *Tables) paceShelving(commits int) {
	l, margin := &t.ledger, uint64(sweepCommits)
	if l.Eager {
		margin = eagerSweepCommits
	}
	if l.putOff = t.head+margin < l.expected; l.putOff {
		l.owed += commits
	}
	if l.owed >= owedMax || l.owed > 0 && !l.putOff {
		l.beginSweep()
	}
	l.sweepSome(t.names.ids, (int(t.head%commitsPerStep)+commits)/commitsPerStep)
}

// beginSweep leaves out the young chunks, which will be due as they grow old.
func (l *ledger) beginSweep() {
	if l.owed, l.unswept = 0, len(l.chunks); !l.Eager {
		l.unswept = max(l.unswept-youngChunks, 0)
	}
}

// sweepSome shelves some chunks. After the last it closes the gaps that they have left in the arena.
func (l *ledger) sweepSome(ids *idTable, steps int) {
	const stepsPerMove = 8
	for ; steps > 0 && l.unswept > 0; l.unswept-- {
		if c := &l.chunks[l.unswept-1]; c.wantsShelving() || c.dead > 0 && (c.lastBatch == 0 || l.Eager) {
			l.shelve(l.unswept-1, ids)
			steps--
		}
	}
	for steps >= stepsPerMove && l.closeGaps() {
		steps -= stepsPerMove
	}
}
