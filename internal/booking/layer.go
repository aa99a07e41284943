package booking

import (
	"container/heap"
	"math"
	"slices"
)

// A Position is a tentative write's place in the order, most significant word first.
// No write has the lowest or the highest.
type Position = [3]uint64

var (
	beginning = Position{}
	end       = Position{math.MaxUint64, math.MaxUint64, math.MaxUint64}
)

func precedes(a, b Position) bool {
	if a[0] != b[0] {
		return a[0] < b[0]
	}
	return a[1] < b[1] || a[1] == b[1] && a[2] < b[2]
}

// A stretch is the positions that see one version of something: those after its
// writer, up to and including the next writer.
type stretch struct{ after, upTo Position }

func (s stretch) has(p Position) bool { return precedes(s.after, p) && !precedes(s.upTo, p) }

// A Layer holds tentative writes over a committed State, which they leave alone.
//
// It keeps every version that they make of an id's record (layer_ids.go) and of a
// resource (layer_fleet.go), so a write can run at any position and sees just what plain
// execution in order would show it. It also keeps what each write read. When a write is
// added or removed, or a commit is applied, those whose reads no longer hold are touched.
// Once Redo has run them all again, in order, the layer is clean and may be read.
type Layer struct {
	base *State

	chains map[key]chain
	layerFleet
	pages       []*writePage
	revocations []writeRevocation
	touched     writeHeap
	writes      int
	last        Position    // no write is later
	watched     resourceSet // by committed number; has every resource that a write found free or held

	executing *tentativeWrite
	steps     int // through the indexes, since the work was last reported
	request   scratchRequest
	verdict   Verdict
	merge     merge
	was, is   []grant
}

// A tentativeWrite is a write in a layer, with the result of its last execution.
type tentativeWrite struct {
	at            Position
	body, verdict string
	own, target   use     // of its id, and of the booking that it amends or cancels
	slots         []grant // never modified
	put           *member
	marks         []markRef
	page          *writePage
	resource      resourceNumber // that it put
	execution     uint32
	queued        int32 // its index among the touched, plus one
	searched      bool
	revokes       bool  // it is among the layer's revocations
	barred        Cause // by those before it
}

// The layer's own costs, in the units of WorkMax. They are reported but never charged to a merge.
const (
	workPerExecution = 15
	stepsPerWork     = 16
)

// Layer returns an empty layer over s. From then on s must take its commits through the
// layer, and have nothing executed in place whenever the layer is used.
func (s *State) Layer() *Layer {
	return &Layer{base: s, chains: map[key]chain{}, layerFleet: newLayerFleet(&s.fleet)}
}

// Add runs a new write at its position. Like Execute, it returns the verdict and its work.
func (l *Layer) Add(at Position, id, body string) (verdict string, work int) {
	tw := &tentativeWrite{at: at, body: body}
	l.link(&tw.own, tw, l.base.ids.intern(id))
	l.enpage(tw)
	l.writes++
	if precedes(l.last, at) {
		l.last = at
	}
	return l.execute(tw)
}

// Touched returns the position of the first write that must run again, unless the layer is clean.
func (l *Layer) Touched() (Position, bool) {
	if len(l.touched) == 0 {
		return Position{}, false
	}
	return l.touched[0].at, true
}

// Redo runs the first touched write again.
func (l *Layer) Redo() (verdict string, work int) {
	return l.execute(heap.Pop(&l.touched).(*tentativeWrite))
}

// Verdict returns the result of the last execution of a write that is in the layer.
func (l *Layer) Verdict(at Position, id string) string { return l.find(at, id).verdict }

// Remove takes out a write that is in the layer. If its commit has just been applied,
// and went as the layer had it, nothing is touched.
func (l *Layer) Remove(at Position, id string) (work int) {
	tw := l.find(at, id)
	l.forgetExecution(tw)
	l.publish(tw, effect{})
	l.unlink(&tw.own)
	l.unlink(&tw.target)
	l.unpage(tw)
	if tw.queued > 0 {
		heap.Remove(&l.touched, int(tw.queued-1))
	}
	if l.writes--; l.writes == 0 {
		l.chains = map[key]chain{} // maps don't shrink, and a backlog may have passed through
		l.last = beginning
	}
	return l.takeWork()
}

func (l *Layer) takeWork() int {
	work := l.steps / stepsPerWork
	l.steps %= stepsPerWork
	return work
}

// An effect is what one execution leaves behind. A zero entry is not written.
type effect struct {
	own, target entry
	slots       []grant // of the one that is active
	put         *member
	revocation  *Revocation
}

func (l *Layer) execute(tw *tentativeWrite) (verdict string, work int) {
	l.forgetExecution(tw)
	l.executing, tw.barred = tw, l.bars(tw)
	l.verdict = Verdict{Picks: l.verdict.Picks[:0]}
	l.merge.start(l, noKey)
	e := l.decide(tw)
	l.keepSearches(tw)
	l.publish(tw, e)
	tw.verdict = l.verdict.Encode()
	return tw.verdict, workPerExecution + l.merge.spent() + l.takeWork()
}

// decide is Execute without the changes in place.
func (l *Layer) decide(tw *tentativeWrite) (e effect) {
	r, v := &l.request.Request, &l.verdict
	own, print := l.entryBefore(&tw.own), Fingerprint(tw.body)
	if own.is(known) {
		v.Outcome = repeated(own.print, print)
		return e
	}
	e.own = entry{flags: known, print: print}
	if l.request.loadChecked(tw.body) != nil {
		v.Outcome, v.Cause = Rejected, CauseMalformed
		return e
	}
	s := subject{own, tw.own.key, l.base.ledger.names}
	if r.Op == Amend || r.Op == Cancel {
		if s.key, s.entry = l.base.ids.intern(r.Booking), e.own; s.key != tw.own.key {
			l.link(&tw.target, tw, s.key)
			s.entry = l.entryBefore(&tw.target)
		}
	}
	l.merge.judge(r, s, tw.barred, v)
	switch {
	case v.Outcome == Rejected:
	case r.Op == Book:
		e.own.flags, e.own.owner, e.slots = known|active, s.names.intern(r.By.Name), slices.Clone(l.merge.grants)
	case r.Op == Amend:
		e.target, e.slots = s.entry, slices.Clone(l.merge.grants)
	case r.Op == Cancel && cancellable(s.flags):
		e.target = s.names.afterCancel(s.entry, r.By.Name, v.Cause)
	case r.Op == Put:
		e.put = l.memberFor(tw, &r.Resource)
	case r.Op == Revoke:
		e.revocation = &r.Revocation
	}
	return e
}

// publish replaces the write's effect, and touches those to whom that makes a difference.
func (l *Layer) publish(tw *tentativeWrite, e effect) {
	if precedes(tw.at, l.last) {
		own, target := l.versionAfter(&tw.own), l.versionAfter(&tw.target)
		tw.own.entry, tw.target.entry, tw.slots = e.own, e.target, e.slots
		l.spread(tw.own.next, tw.at, own, l.versionAfter(&tw.own))
		l.spread(tw.target.next, tw.at, target, l.versionAfter(&tw.target))
	} else {
		tw.own.entry, tw.target.entry, tw.slots = e.own, e.target, e.slots
	}
	for _, g := range tw.slots {
		l.resources[g.resource].holds.add(g.Window, tw)
	}
	l.setPut(tw, e.put)
	l.setRevocation(tw, e.revocation)
}

// forgetExecution drops what the write's last execution left in the indexes.
func (l *Layer) forgetExecution(tw *tentativeWrite) {
	tw.execution++
	for _, m := range tw.marks {
		m.retire()
	}
	tw.marks = tw.marks[:0]
	l.dropSearches(tw)
}

func (l *Layer) touch(tw *tentativeWrite) {
	if tw.queued == 0 {
		heap.Push(&l.touched, tw)
	}
}

func (l *Layer) touchAll() {
	for _, c := range l.chains {
		for u := c.first; u != nil; u = u.next {
			l.touch(u.write)
		}
	}
	l.steps += l.writes * stepsPerWork
}

// touchReaders touches the writes within s that have marked some of w.
func (l *Layer) touchReaders(t *timeline, w Window, s stretch) {
	for m := range t.overlapping(w, &l.steps) {
		if s.has(m.write.at) {
			l.touch(m.write)
		}
	}
}

// A writeHeap has the earliest write on top.
type writeHeap []*tentativeWrite

func (h writeHeap) Len() int           { return len(h) }
func (h writeHeap) Less(i, j int) bool { return precedes(h[i].at, h[j].at) }

func (h writeHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].queued, h[j].queued = int32(i+1), int32(j+1)
}

func (h *writeHeap) Push(item any) {
	tw := item.(*tentativeWrite)
	*h = append(*h, tw)
	tw.queued = int32(len(*h))
}

func (h *writeHeap) Pop() any {
	last := len(*h) - 1
	tw := (*h)[last]
	(*h)[last], tw.queued = nil, 0
	*h = (*h)[:last]
	return tw
}
