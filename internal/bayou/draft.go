package bayou

import (
	"fmt"
	"iter"
	"maps"
)

// A Draft is the primary's log as it will be once all that it has proposed is committed.
// It has a copy of the state to itself, so the next block waits neither for the last to
// commit nor for anything else that the log is doing. A primary that is deposed throws
// its draft away.
type Draft struct {
	// These three are the log's side; the rest is Execute's.
	taken Vector
	round Vector // see Take
	last  CSN    // that the writes taken so far will get

	rules Rules
	state interface {
		Execute(id, body string) (verdict string, work int)
		Keep()
	}
	commit CSN
	digest Digest
}

const (
	takeWritesMax = 1024
	// blockWorkMax ends a block early, so that cheap writes don't wait for costly ones after them.
	blockWorkMax = 300_000
)

// NewDraft returns a draft that starts at the head. Nothing else may use its rules.
func (l *Log[S, L]) NewDraft(rules Rules) *Draft {
	return &Draft{
		taken: maps.Clone(l.committed), last: l.head.Commit,
		rules: rules, state: l.HeadState().Detach(), commit: l.head.Commit, digest: l.head.Digest,
	}
}

// Last returns the CSN of the last write that was taken into the draft.
func (d *Draft) Last() CSN { return d.last }

// Untaken counts the writes that Take could give the draft.
func (l *Log[S, L]) Untaken(d *Draft) int {
	if l.HasParked() {
		return 0
	}
	return l.Uncommitted() - int(d.last-min(d.last, l.head.Commit))
}

// Take is the step that decides the final order: it returns the next writes that the draft
// lacks, of at most about bytesMax. They must all be passed to Execute.
//
// Writes are taken in rounds: all that were held when the round began, in the tentative
// order. So a write follows whatever its origin had seen, and a backlog that keeps coming
// can't hold up a fresh booking, for all its older stamps.
func (l *Log[S, L]) Take(d *Draft, bytesMax int) (writes []*Write) {
	if l.HasParked() {
		return nil
	}
	for h := range l.inRounds(d) {
		bytesMax -= len(h.ID) + len(h.Body)
		if len(writes) == takeWritesMax || (bytesMax < 0 && len(writes) > 0) {
			break
		}
		writes = append(writes, h.Write)
		d.taken[h.Stream] = h.Seq
	}
	d.last += CSN(len(writes))
	l.counters.Executions += uint64(len(writes))
	return writes
}

// inRounds yields the untaken writes of the draft's round, and then starts the next round.
func (l *Log[S, L]) inRounds(d *Draft) iter.Seq[*held] {
	untaken := func() runs { return l.tail.runs(func(s Stream) uint64 { return d.taken[s] }) }
	return func(yield func(*held) bool) {
		for h := range untaken().upTo(d.round).inOrder() {
			if !yield(h) {
				return
			}
		}
		next := untaken()
		d.round = next.tips()
		next.inOrder()(yield)
	}
}

// Execute runs writes from Take, and yields them with their verdicts as the next blocks.
// Readers see nothing of a block until it comes back through Commit. Execute may run
// alongside the log's methods.
func (d *Draft) Execute(writes []*Write) iter.Seq[Block] {
	return func(yield func(Block) bool) {
		for len(writes) > 0 {
			b := d.nextBlock(writes)
			if writes = writes[len(b.Entries):]; !yield(b) {
				return
			}
		}
	}
}

func (d *Draft) nextBlock(writes []*Write) Block {
	b := Block{First: d.commit + 1, Entries: make([]Entry, 0, len(writes))}
	work := 0
	for _, w := range writes {
		verdict, spent := d.state.Execute(w.ID, w.Body)
		b.Entries = append(b.Entries, Entry{Name: w.Name, ID: w.ID, Body: w.Body, Verdict: verdict})
		if work += spent; work > blockWorkMax || b.Last() == b.First.RangeEnd() {
			break
		}
	}
	d.state.Keep()

	trimmed, err := trim(d.rules, b.Entries)
	if err != nil {
		panic(fmt.Sprintf("the rules can't trim their own verdict after commit %d: %v", d.commit, err))
	}
	b.Digest, b.verified = d.digest.chain(trimmed), &verification{d.digest, trimmed}
	d.commit, d.digest = b.Last(), b.Digest
	return b
}
