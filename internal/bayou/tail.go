package bayou

import (
	"cmp"
	"container/heap"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// held is a tentative write with what readers have been shown of it.
type held struct {
	*Write
	told    string // its result, as readers could last see it
	toldAt  uint64 // the number in the changeLog at which it got that result
	receipt *Receipt
	// These are set if the write has committed beyond the state that readers are shown.
	commit CSN
	entry  *Entry
	owed   bool // some reader lacks that result, so its next execution is news in any case
	// displaced is set if it was answered as the last write, and then executed in an earlier place.
	displaced bool
	squats    bool // its ID is another name's, so it is no copy of that request
	express   bool // it is an express copy, and another copy stands for it in byID
	sentAhead bool // it is that other copy
}

// tail holds the tentative writes.
//
// While readers are shown an older commit than the log's head, the tail keeps the
// writes committed since, and a stream can have a hole where commits overtook it.
type tail struct {
	streams map[Stream][]*held // by Seq, and so by Stamp; never empty
	byID    map[string]*held   // the copy of each request that was accepted here, or else came first
	rules   Rules
	widest  int // the most streams that the map has had
	len     int
	weight  int    // of all its writes
	added   uint64 // writes ever added, which tells a view whether it has seen them all
}

func newTail(rules Rules) tail {
	return tail{rules: rules, streams: map[Stream][]*held{}, byID: map[string]*held{}}
}

func (t *tail) add(w *Write) {
	if last := t.last(w.Stream); last != nil && (w.Seq <= last.Seq || w.Stamp < last.Stamp) {
		panic(fmt.Sprintf("bayou: write %v with stamp %d follows %v with stamp %d", w.Name, w.Stamp, last.Name, last.Stamp))
	}
	h := &held{Write: w, squats: t.rules.Squats(w)}
	t.streams[w.Stream] = append(t.streams[w.Stream], h)
	if !h.squats {
		t.index(h)
	}
	t.len, t.weight = t.len+1, t.weight+w.Weight()
	t.added++
}

// index adds a write to byID. An express copy gives way to an ordinary one, which outlasts it if it is declined.
func (t *tail) index(h *held) {
	switch first := t.byID[h.ID]; {
	case first == nil:
		t.byID[h.ID] = h
	case t.rules.IsUrgent(h.Write):
		h.express, first.sentAhead = true, true
	case t.rules.IsUrgent(first.Write):
		first.express, h.sentAhead, t.byID[h.ID] = true, true, h
	}
}

// last returns a stream's newest write, or nil.
func (t *tail) last(s Stream) *held {
	if run := t.streams[s]; len(run) > 0 {
		return run[len(run)-1]
	}
	return nil
}

// fit returns w as it can follow its stream's newest write, since stamps never fall there.
// One that needs no proof gets the later stamp, and for any other the result is then nil.
func (t *tail) fit(w *Write) *Write {
	switch last := t.last(w.Stream); {
	case last == nil || last.Stamp <= w.Stamp:
		return w
	case w.Proof == nil || w.HasOnlyPapers():
		return &Write{Name: w.Name, Stamp: last.Stamp, ID: w.ID, Body: w.Body, Proof: w.Proof}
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
	t.forget(gone)
}

// forget takes dropped writes out of the count and out of byID.
func (t *tail) forget(gone runs) {
	n := gone.writes()
	if t.len -= n; n > t.len {
		// A backlog has committed. Deleting each ID would take long, and maps don't shrink.
		t.byID = t.stillIndexed()
	} else {
		for _, run := range gone {
			for _, h := range run {
				if !h.squats && !h.express {
					delete(t.byID, h.ID)
				}
			}
		}
	}
	for _, run := range gone {
		for _, h := range run {
			t.weight -= h.Weight()
		}
		clear(run)
	}
}

// stillIndexed returns the part of byID that is about writes in the tail.
func (t *tail) stillIndexed() map[string]*held {
	byID := make(map[string]*held, t.len)
	for _, run := range t.streams {
		for _, h := range run {
			if t.byID[h.ID] == h {
				byID[h.ID] = h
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
	return slices.DeleteFunc(rs, func(run []*held) bool { return !likes(run[0].Write) })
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
func (rs runs) Less(i, j int) bool { return rs[i][0].Compare(rs[j][0].Write) < 0 }
func (rs runs) Swap(i, j int)      { rs[i], rs[j] = rs[j], rs[i] }
func (rs *runs) Push(run any)      { *rs = append(*rs, run.([]*held)) }
func (rs *runs) Pop() any          { *rs = (*rs)[:len(*rs)-1]; return nil }
