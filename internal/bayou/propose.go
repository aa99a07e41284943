package bayou

import (
	"fmt"
	"maps"
)

// A draft is the primary's log as it will be once all that it has proposed is committed.
// It has a fork of the state to itself, so that the next block needn't wait for the last.
type draft[S any] struct {
	state    S
	commit   CSN
	digest   Digest
	proposed Vector
}

// Limits on one block, so that no writes, however many or costly, hold the primary up.
const (
	proposalWritesMax = 1024
	proposalWorkMax   = 300_000
)

// Propose is the primary's step: it executes the oldest writes that it has not proposed
// yet, and returns them with their verdicts as the next block, of at most about bytesMax.
// Readers see nothing of it until it comes back through Commit.
func (l *Log[S, L]) Propose(bytesMax int) (Block, bool) {
	rs := l.unproposed()
	if len(rs) == 0 || l.HasParked() {
		return Block{}, false
	}
	if l.draft == nil {
		l.draft = &draft[S]{l.state.Fork(), l.head.Commit, l.head.Digest, maps.Clone(l.committed)}
	}
	d := l.draft
	b := Block{First: d.commit + 1, follows: new(d.digest)}
	last, work, size := min(d.commit+proposalWritesMax, b.First.RangeEnd()), 0, 0
	for h := range rs.inOrder() {
		size += len(h.ID) + len(h.Body)
		if len(b.Entries) > 0 && (size > bytesMax || work > proposalWorkMax || b.Last() == last) {
			break
		}
		verdict, spent := d.state.Execute(h.ID, h.Body)
		l.executed(h, spent)
		work += spent
		d.proposed[h.Stream] = h.Seq
		b.Entries = append(b.Entries, Entry{Name: h.Name, ID: h.ID, Body: h.Body, Verdict: verdict})
	}
	d.state.Keep()

	trimmed, err := l.trim(b.Entries)
	if err != nil {
		panic(fmt.Sprintf("the rules can't trim their own verdict after commit %d: %v", d.commit, err))
	}
	b.Digest = d.digest.chain(trimmed)
	d.commit, d.digest = b.Last(), b.Digest
	return b, true
}

// Resign forgets what has been proposed and not committed. The next proposal, if this
// replica becomes the primary again, follows the head.
func (l *Log[S, L]) Resign() { l.draft = nil }

// Unproposed counts the writes that Propose has yet to return.
func (l *Log[S, L]) Unproposed() int { return l.unproposed().writes() }

func (l *Log[S, L]) unproposed() runs {
	if l.draft == nil {
		return l.uncommitted()
	}
	return l.tail.runs(func(s Stream) uint64 { return l.draft.proposed[s] })
}
