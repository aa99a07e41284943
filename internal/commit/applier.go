package commit

import (
	"fmt"
	"iter"

	"emberline/internal/bayou"
	"emberline/internal/commit/raftlog"
)

// An applier hands the log's committed proposals to the host, at the host's pace. A voter acknowledges what its disk has,
// however far behind it is in applying. So one that is short of processor time holds no commit up, until unappliedMax wait.
type applier struct {
	*seat
	appliable uint64           // the highest index that is committed and on this disk
	applied   raftlog.Position // of the last entry dealt with
	wanted    bayou.CSN        // what anti-entropy has to bring before a snapshot or proposal fits
	err       error            // from Apply; it stops the group
}

// unappliedMax bounds the committed entries that wait for the host. In a flood they are a million commits, and about 100 MB.
const unappliedMax = 1024

func (a *applier) allow(index uint64) { a.appliable = index }

func (a *applier) want(commit bayou.CSN) { a.wanted = commit }

// skipToBase follows a snapshot.
func (a *applier) skipToBase() { a.applied = a.log.Base() }

// rewind follows a log that has been dropped.
func (a *applier) rewind() { a.applied, a.appliable, a.wanted = a.log.Base(), 0, 0 }

// lags reports whether committed entries wait for the host.
func (a *applier) lags() bool { return a.hasNext() && a.wanted <= a.host.Commit() }

func (a *applier) hasNext() bool {
	return a.applied.Index < a.appliable && !a.log.JumpIsNews(a.log.Hard().GetCommit())
}

// overlapping yields the proposals that have yet to be applied and overlap some commits, each with its first CSN.
func (a *applier) overlapping(from, to bayou.CSN) iter.Seq2[bayou.CSN, []byte] {
	return func(yield func(bayou.CSN, []byte) bool) {
		for index := a.applied.Index + 1; index <= a.log.Last().Index; index++ {
			if first, last, proposal := raftlog.ProposalIn(a.log.Entry(index)); first != 0 && first <= to && last >= from && !yield(first, proposal) {
				return
			}
		}
	}
}

// apply hands committed proposals to the host, up to the first that doesn't fit yet or that the host puts off.
func (a *applier) apply() {
	for a.hasNext() {
		e := a.log.Entry(a.applied.Index + 1)
		first, last, proposal := raftlog.ProposalIn(e)
		if first > a.host.Commit()+1 {
			a.wanted = first - 1
			break
		}
		if last > a.host.Commit() && a.appliable-a.applied.Index <= unappliedMax && !a.host.MayApply(int(last-first+1)) {
			break
		}
		if first != 0 && first <= a.host.Commit() {
			a.host.Overtaken(first, proposal)
		}
		if last > a.host.Commit() {
			if err := a.host.Apply(proposal); err != nil {
				a.err = fmt.Errorf("applying commits %d to %d: %w", first, last, err)
				return
			}
		}
		a.applied = raftlog.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		a.log.NoteApplied(e)
	}
	if change, needed := a.log.Trim(a.applied.Index, a.roster); needed {
		a.host.Save(change)
	}
}
