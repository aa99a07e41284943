package booking

import (
	"cmp"
	"iter"
	"slices"
)

// A mark is something that one execution of a write read or wrote about a window.
type mark struct {
	Window
	write     *tentativeWrite
	execution uint32
}

func (m *mark) current() bool { return m.execution == m.write.execution }

// A timeline finds marks by their windows, which may overlap.
type timeline struct {
	periods []period // in order, and none empty
	longest Minute   // of the windows
}

const periodMinutes = 2048

// A period has the marks that start in it. Those of past executions are swept out once they
// are the majority, so that removal is cheap even where every write wants the same slot.
type period struct {
	number uint32
	past   int32
	marks  []mark
}

func (t *timeline) rank(m Minute) (int, bool) {
	return slices.BinarySearchFunc(t.periods, uint32(m/periodMinutes), func(p period, n uint32) int { return cmp.Compare(p.number, n) })
}

// add marks w for the write's present execution.
func (t *timeline) add(w Window, tw *tentativeWrite) {
	i, ok := t.rank(w.Start)
	if !ok {
		t.periods = slices.Insert(t.periods, i, period{number: uint32(w.Start / periodMinutes)})
	}
	p := &t.periods[i]
	p.marks = append(p.marks, mark{w, tw, tw.execution})
	t.longest = max(t.longest, w.End-w.Start)
	tw.marks = append(tw.marks, markRef{t, w.Start})
}

// A markRef is how a write remembers where it left a mark.
type markRef struct {
	timeline *timeline
	start    Minute
}

// retire notes that the mark's execution is over.
func (r markRef) retire() {
	t := r.timeline
	i, ok := t.rank(r.start)
	if !ok {
		return // swept out with another mark of the same execution
	}
	p := &t.periods[i]
	if p.past++; 2*int(p.past) <= len(p.marks) {
		return
	}
	p.marks, p.past = slices.DeleteFunc(p.marks, func(m mark) bool { return !m.current() }), 0
	if len(p.marks) == 0 {
		t.periods = slices.Delete(t.periods, i, i+1)
	}
	if len(t.periods) == 0 {
		t.longest = 0
	}
}

// overlapping yields the current marks that overlap w, and counts the steps that it takes.
func (t *timeline) overlapping(w Window, steps *int) iter.Seq[*mark] {
	return func(yield func(*mark) bool) {
		from, _ := t.rank(w.Start - min(w.Start, t.longest))
		for _, p := range t.periods[from:] {
			if p.number > uint32(w.End/periodMinutes) {
				return
			}
			*steps += len(p.marks)
			for i := range p.marks {
				if m := &p.marks[i]; m.Overlaps(w) && m.current() && !yield(m) {
					return
				}
			}
		}
	}
}
