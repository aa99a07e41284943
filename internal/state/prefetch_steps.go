package state

import "unsafe"

// ExpectSteps fetches what it takes to compare some steps of an earlier overlay with a Drift, and to make them again.
// It changes nothing.
func (o *Overlay) ExpectSteps(steps []*Footprint) {
	q, slots := &o.base.follower().ahead, make([]comingSlot, 0, 4*ComingMax)
	for _, f := range steps {
		fetchAll(q, f)
	}
	q.send()
	for _, f := range steps {
		fetchList(q, f.touches)
		fetchList(q, f.areas)
		fetchList(q, f.passed)
		fetchList(q, f.redo.rows)
		fetchList(q, f.redo.grants)
	}
	q.send()
	for _, f := range steps {
		for _, g := range f.redo.grants {
			slots = append(slots, comingSlot{resource: g.resource, start: g.Start})
		}
	}
	fetchOwnCalendars(q, o.calendars, slots)
	q.send()
}

func fetchList[T any](q *fetcher, list []T) {
	fetchText(q, unsafe.String((*byte)(unsafe.Pointer(unsafe.SliceData(list))), len(list)*int(unsafe.Sizeof(list[0]))))
}
