package bayou

// A follower is the tentative view of a short tail: a layer over the head. Each commit
// goes through the layer, and only the writes whose reads it touches run again. Nothing
// runs until somebody looks.
type follower[L any] struct {
	layer L
	have  Vector // the highest Seq in the layer
	len   int
	work  int // that running the whole layer again would take
	debt  int // work on touched writes, beyond the allowance

	seen   uint64 // tail.added when the layer last had every write
	filled bool   // that has happened at least once
	putOff bool   // it has all but a passing backlog; see outlook.go
	behind bool   // it has more to do than the last reader could wait for
}

const (
	// followedMax is the longest tail that a layer holds. It has room for a backlog that
	// passes through a voter. What a commit touches grows with the tail, until replaying
	// everything now and then is cheaper; see journal/replay.md.
	followedMax = 4 * RangeSize

	// ordinaryWorkMax is several times the mean of real writes.
	ordinaryWorkMax = 200
	// A follower may spend blockAllowance on what each block touches, which is an eighth
	// of the time between blocks, and ordinaryWorkMax on what each new write does. It is
	// given up when it has overdrawn that by debtMax.
	blockAllowance = 40_000
	debtMax        = 500_000
)

// replayWorkMax is the most that so many writes may cost for readers to be left waiting
// for them, as they are when a change touches them all.
func replayWorkMax(writes int) int { return lookWorkMax + ordinaryWorkMax*writes }

func (f *follower[L]) tooDear() bool { return f.work > replayWorkMax(f.len) }

func (f *follower[L]) overdrawn() bool { return f.debt > debtMax }

func (f *follower[L]) repay(work int) { f.debt = max(f.debt-work, 0) }

// touched returns the first write that must run again before the layer may be read, or nil.
func (l *Log[S, L]) touched() *held {
	if at, ok := l.follower.layer.Touched(); ok {
		return l.tail.find(nameAt(at))
	}
	return nil
}

// followed reports whether advanceFollower has nothing to do.
func (l *Log[S, L]) followed() bool {
	f := l.follower
	return f != nil && f.filled && f.seen == l.tail.added && l.touched() == nil
}

// advanceFollower adds the writes that the layer lacks and runs the touched ones again,
// all in order. When the budget is spent it adds no more, and goes on for a slice, in the
// hope of leaving a clean view of fewer writes.
func (l *Log[S, L]) advanceFollower(budget int) {
	if l.followed() {
		l.follower.behind = false
		return
	}
	defer l.timeReplay(l.now())
	if l.follower == nil {
		l.follower = &follower[L]{layer: l.state.Layer(), have: Vector{}}
	}
	f := l.follower
	all := l.addLacking(&budget)
	for budget += sliceWork; budget > 0 && l.touched() != nil; {
		budget -= l.redo()
	}
	if f.filled = f.filled || all; all && !f.putOff {
		f.seen = l.tail.added
	}
	f.behind = !l.followed()
}

func (l *Log[S, L]) addLacking(budget *int) (all bool) {
	f := l.follower
	lacking, putOff := l.lacking()
	f.putOff = false
	for h := range lacking.inOrder() {
		for t := l.touched(); *budget > 0 && t != nil && t.Compare(h.Write) < 0; t = l.touched() {
			*budget -= l.redo()
		}
		if *budget <= 0 {
			return false
		}
		verdict, work := f.layer.Add(h.position(), h.ID, h.Body)
		f.have[h.Stream], f.len, f.work = h.Seq, f.len+1, f.work+work
		f.repay(ordinaryWorkMax)
		l.executed(h, work)
		l.changes.tell(h, verdict)
		*budget -= work
	}
	f.putOff = putOff
	return true
}

func (l *Log[S, L]) redo() (work int) {
	f, h := l.follower, l.touched()
	verdict, work := f.layer.Redo()
	f.work, f.debt = f.work+work-h.work, f.debt+work
	l.counters.Rollbacks++
	l.executed(h, work)
	l.changes.tell(h, verdict)
	return work
}

// applyFollowed applies entries through the layer, and returns how many: all, unless
// merely finding what they touch takes so long that it drops the follower.
func (l *Log[S, L]) applyFollowed(first CSN, trimmed []Entry) int {
	f := l.follower
	if f.len > 0 {
		defer l.timeReplay(l.now())
	}
	for i := range trimmed {
		if f.debt > 2*debtMax {
			l.follower = nil
			return i
		}
		e := &trimmed[i]
		f.debt += f.layer.Apply(uint64(first)+uint64(i), e.ID, e.Body, e.Verdict, e.Print)
		if f.len > 0 && f.have[e.Stream] >= e.Seq {
			h := l.tail.find(e.Name)
			f.debt += f.layer.Remove(h.position(), h.ID)
			if f.have[e.Stream] == e.Seq {
				delete(f.have, e.Stream)
			}
			if f.len, f.work = f.len-1, f.work-h.work; f.len == 0 {
				f.work, f.debt = 0, 0
			}
		}
	}
	return len(trimmed)
}
