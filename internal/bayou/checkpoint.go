package bayou

import (
	"cmp"
	"fmt"
	"maps"
)

// A Checkpoint is what some commits have led to. A log can go on from one without them.
type Checkpoint[S any] struct {
	State  S
	Commit CSN
	Digest Digest
	Vector Vector

	movedAt map[Stream]CSN // as in Log; where it is not known, Commit will do
}

// Checkpoint returns that of the head. Its State is the log's own.
func (l *Log[S, L]) Checkpoint() Checkpoint[S] {
	return Checkpoint[S]{l.HeadState(), l.head.Commit, l.head.Digest, l.HeadVector(), maps.Clone(l.movedAt)}
}

// ResumeAt takes a log without commits to a checkpoint, which is not used again.
func (l *Log[S, L]) ResumeAt(c Checkpoint[S]) {
	if l.head.Commit != 0 {
		panic(fmt.Sprintf("bayou: resuming a log that is at commit %d", l.head.Commit))
	}
	l.state, l.committed, l.head = c.State, c.Vector, Point{c.Commit, c.Digest, c.State.Sum()}
	for s := range c.Vector {
		l.movedAt[s] = cmp.Or(c.movedAt[s], c.Commit)
		l.stir(s)
	}
	l.follower = nil // it stands on the old state
	l.showHeadIfCheap()
}
