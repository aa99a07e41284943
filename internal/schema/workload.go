package schema

import (
	"cmp"
	"slices"
	"sort"
)

// DutyReach returns all the time that shares a window of some length with w. It leaves out what has been archived.
func DutyReach(w Window, per, archived Minute) Window {
	return Window{max(w.Start-min(w.Start, per-1), archived), min(w.End, MinuteMax-per) + per - 1}
}

// A Workload is the times for which a unit is booked, in order. None overlaps or touches another.
type Workload []Window

// WorkloadOf puts some times in order, and leaves out what lies outside a window. It reuses their memory.
func WorkloadOf(times []Window, within Window) Workload {
	slices.SortFunc(times, func(a, b Window) int { return cmp.Compare(a.Start, b.Start) })
	d := times[:0]
	for _, w := range times {
		if w = (Window{max(w.Start, within.Start), min(w.End, within.End)}); w.Start >= w.End {
			continue
		} else if n := len(d); n > 0 && d[n-1].End >= w.Start {
			d[n-1].End = max(d[n-1].End, w.End)
		} else {
			d = append(d, w)
		}
	}
	return d
}

// Around returns the stretches that share a window of some length with w.
func (d Workload) Around(w Window, per Minute) Workload {
	reach := DutyReach(w, per, 0)
	d = d[sort.Search(len(d), func(i int) bool { return d[i].End > reach.Start }):]
	return d[:sort.Search(len(d), func(i int) bool { return d[i].Start >= reach.End })]
}

// Peak returns the most time that the workload has in any window of some length that overlaps w, and the first such window.
func (d Workload) Peak(w Window, per Minute) (most Minute, in Window) {
	// A window loses nothing if it is moved to begin where a stretch does, or as near to that as it may.
	first, last := int64(w.Start)-int64(per)+1, int64(w.End)-1
	var passed, reached int64 // the time in d[:from] and d[:to]
	from, to := 0, 0
	for _, stretch := range d {
		start := min(max(int64(stretch.Start), first), last)
		end := start + int64(per)
		for ; from < len(d) && int64(d[from].End) <= start; from++ {
			passed += int64(d[from].End - d[from].Start)
		}
		for ; to < len(d) && int64(d[to].Start) < end; to++ {
			reached += int64(d[to].End - d[to].Start)
		}
		if from >= to {
			continue
		}
		load := reached - passed - max(start-int64(d[from].Start), 0) - max(int64(d[to-1].End)-end, 0)
		if load > int64(most) {
			most, in = Minute(load), Window{Minute(start), Minute(min(end, int64(MinuteMax)))}
		}
	}
	return most, in
}
