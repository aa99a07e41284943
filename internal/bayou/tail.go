package bayou

import (
	"cmp"
	"container/heap"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// tail holds the tentative writes.
//
// While readers are shown an older commit than the log's head, the tail keeps the
// writes committed since, and a stream can have a hole where commits overtook it.
type tail struct {
	streams map[Stream][]*held // by Seq, and so by Stamp; never empty
	byID    map[uint64]*held   // by idSum, the copy of each request that was accepted here, or else came first
	byStep  map[string][]*held // those that have a step with each id, as they came
	// others are the ordinary writes that byID has passed over, by idSum. A write can leave without taking its ID:
	// its CLIENT is another name's, or a thief has had a different one committed in its place. The next then stands for the ID.
	others map[uint64][]*held

	rules  Rules
	widest int // the most streams that the map has had
	len    int
	weight int    // of all its writes
	added  uint64 // writes ever added, which tells a view whether it has seen them all

	holding int // len, and the writes that have been parked since any were last dropped
	slab    []held
	paging  Paging
	scratch Scratch // of its writes
	buffer  []byte
}

func newTail(rules Rules) tail {
	return tail{rules: rules, streams: map[Stream][]*held{}, byID: map[uint64]*held{}, byStep: map[string][]*held{}, others: map[uint64][]*held{}}
}

func (t *tail) add(h *held) {
	run := t.streams[h.Stream]
	if n := len(run); n > 0 && (h.Seq <= run[n-1].Seq || h.Stamp < run[n-1].Stamp) {
		panic(fmt.Sprintf("bayou: write %v with stamp %d follows %v with stamp %d", h.Name, h.Stamp, run[n-1].Name, run[n-1].Stamp))
	}
	run = append(run, h)
	if t.streams[h.Stream] = run; !h.squats {
		t.index(h)
	}
	if h.hasSteps { // or else its page need not be read
		t.indexSteps(h)
	}
	t.len, t.weight = t.len+1, t.weight+int(h.weight)
	t.added++
	t.pageOut(run)
}

// withID returns the write that byID has for an ID, or nil.
func (t *tail) withID(id string) *held { return t.byID[sumOf(id)] }

// index adds a write to byID. An express copy gives way to an ordinary one, which outlasts it if it is declined.
func (t *tail) index(h *held) {
	switch first := t.byID[h.idSum]; {
	case first == nil:
		t.byID[h.idSum] = h
	case t.rules.IsUrgent(h.write()):
		h.express, first.sentAhead = true, first.sentAhead || t.askTheSame(h, first)
	case t.rules.IsUrgent(first.write()):
		first.express, h.sentAhead, t.byID[h.idSum] = true, t.askTheSame(h, first), h
	default:
		t.others[h.idSum] = append(t.others[h.idSum], h)
	}
}

// prefer has a write stand for its ID, though another may have come first.
func (t *tail) prefer(h *held) {
	if first := t.byID[h.idSum]; first != nil && first != h {
		t.others[h.idSum] = append(t.others[h.idSum], first)
	}
	t.byID[h.idSum] = h
}

// askTheSame tells two copies of a request from two writes that only share an ID.
func (t *tail) askTheSame(a, b *held) bool {
	return t.rules.Hash(a.write().Body) == t.rules.Hash(b.write().Body)
}

// last returns a stream's newest write, or nil.
func (t *tail) last(s Stream) *held {
	if run := t.streams[s]; len(run) > 0 {
		return run[len(run)-1]
	}
	return nil
}

// fit returns h as it can follow its stream's newest write, since stamps never fall there.
// One that needs no proof gets the later stamp, and for any other the result is then nil.
func (t *tail) fit(h *held) *held {
	last := t.last(h.Stream)
	if last == nil || last.Stamp <= h.Stamp {
		return h
	} else if w := h.write(); w.HasOnlyCredentials() {
		return t.hold(&Write{Name: w.Name, Stamp: last.Stamp, ID: w.ID, Body: w.Body, Proof: w.Proof})
	} else if w.Proof == nil || w.Proof.Spare {
		return t.hold(&Write{Name: w.Name, Stamp: last.Stamp, ID: w.ID, Body: w.Body})
	}
	return nil
}

// find returns the named write, or nil.
func (t *tail) find(n Name) *held {
	if run := beyond(t.streams[n.Stream], n.Seq-1); len(run) > 0 && run[0].Seq == n.Seq {
		return run[0]
	}
	return nil
}

// streamsSlack keeps the ordinary coming and going of streams from rebuilding their map.
const streamsSlack = 256

// drop removes the writes that committed covers.
func (t *tail) drop(committed Vector) {
	t.widest = max(t.widest, len(t.streams))
	var gone runs
	for s, run := range t.streams {
		rest := beyond(run, committed[s])
		if len(rest) < len(run) {
			gone = append(gone, run[:len(run)-len(rest)])
		}
		if t.streams[s] = rest; len(rest) == 0 {
			delete(t.streams, s)
		}
	}
	if t.widest > 4*len(t.streams)+streamsSlack {
		// Every step walks this map, at a cost that follows its largest size.
		t.streams, t.widest = maps.Collect(maps.All(t.streams)), 0
	}
	if len(gone) > 0 {
		t.forgetSteps(committed)
		t.forget(gone, committed)
	}
}

// forget takes dropped writes out of the count and out of byID.
func (t *tail) forget(gone runs, committed Vector) {
	n := gone.writes()
	if t.len -= n; n > t.len {
		// A backlog has committed. Deleting each ID would take long, and maps don't shrink.
		t.byID = t.stillIndexed()
	} else {
		for _, run := range gone {
			for _, h := range run {
				if t.byID[h.idSum] == h {
					delete(t.byID, h.idSum)
				}
			}
		}
	}
	for _, run := range gone {
		for _, h := range run {
			t.weight -= int(h.weight)
			if others := t.others[h.idSum]; others != nil {
				t.succeed(h.idSum, others, committed)
			}
		}
		clear(run)
	}
	if t.holding = t.len; t.pageLen() == 0 {
		t.scratch, t.slab = nil, nil
	}
}

// succeed runs when one of several writes with an ID has been dropped, and sees to it that one of the rest is found.
func (t *tail) succeed(idSum uint64, others []*held, committed Vector) {
	for len(others) > 0 && others[0].Seq <= committed[others[0].Stream] {
		others = others[1:]
	}
	if len(others) > 0 && t.byID[idSum] == nil {
		t.byID[idSum], others = others[0], others[1:]
	}
	if t.others[idSum] = others; len(others) == 0 {
		delete(t.others, idSum)
	}
}

// stillIndexed returns the part of byID that is about writes in the tail.
func (t *tail) stillIndexed() map[uint64]*held {
	byID := make(map[uint64]*held, t.len)
	for _, run := range t.streams {
		for _, h := range run {
			if t.byID[h.idSum] == h {
				byID[h.idSum] = h
			}
		}
	}
	return byID
}

// runs returns, for each stream that goes on from where the cursor stands, its writes
// from there.
func (t *tail) runs(cursor func(Stream) uint64) runs {
	var rs runs
	for s, run := range t.streams {
		rs = rs.with(run, cursor(s))
	}
	return rs
}

// beyond returns the part of a stream's run after seq.
func beyond(run []*held, seq uint64) []*held {
	if len(run) == 0 || run[len(run)-1].Seq <= seq {
		return nil
	}
	if seq < run[0].Seq {
		return run
	}
	if i := seq + 1 - run[0].Seq; i < uint64(len(run)) && run[i].Seq == seq+1 { // few runs have a hole
		return run[i:]
	}
	i, _ := slices.BinarySearchFunc(run, seq+1, func(h *held, seq uint64) int { return cmp.Compare(h.Seq, seq) })
	return run[i:]
}

// runs are non-empty pieces of different streams, in no order.
type runs [][]*held

// with adds what follows seq in a stream's run, if that goes on from there.
func (rs runs) with(run []*held, seq uint64) runs {
	if run = beyond(run, seq); len(run) > 0 && run[0].Seq == seq+1 {
		return append(rs, run)
	}
	return rs
}

func (rs runs) writes() (n int) {
	for _, run := range rs {
		n += len(run)
	}
	return n
}

// upTo cuts the runs off after the vector, using them up.
func (rs runs) upTo(v Vector) runs {
	for i, run := range rs {
		rs[i] = run[:len(run)-len(beyond(run, v[run[0].Stream]))]
	}
	return slices.DeleteFunc(rs, func(run []*held) bool { return len(run) == 0 })
}

// pick keeps the runs that it likes the first write of, using them up.
func (rs runs) pick(likes func(*Write) bool) runs {
	return slices.DeleteFunc(rs, func(run []*held) bool { return !likes(run[0].write()) })
}

func (rs runs) tips() Vector {
	tips := make(Vector, len(rs))
	for _, run := range rs {
		tips[run[0].Stream] = run[len(run)-1].Seq
	}
	return tips
}

// inOrder merges the runs into the tentative order, using them up. A run ends at its
// first hole.
func (rs runs) inOrder() iter.Seq[*held] {
	return func(yield func(*held) bool) {
		heap.Init(&rs)
		for len(rs) > 0 && yield(rs[0][0]) {
			if run := rs[0]; len(run) > 1 && run[1].Seq == run[0].Seq+1 {
				rs[0] = run[1:]
				heap.Fix(&rs, 0)
			} else {
				heap.Pop(&rs)
			}
		}
	}
}

func (rs runs) Len() int           { return len(rs) }
func (rs runs) Less(i, j int) bool { return rs[i][0].compare(rs[j][0]) < 0 }
func (rs runs) Swap(i, j int)      { rs[i], rs[j] = rs[j], rs[i] }
func (rs *runs) Push(run any)      { *rs = append(*rs, run.([]*held)) }
func (rs *runs) Pop() any          { *rs = (*rs)[:len(*rs)-1]; return nil }
