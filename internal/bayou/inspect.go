package bayou

// What is here lets a checker see more of a log than a client can.

// AcceptedAfter returns the writes accepted here, beyond seq, that are still in the tail.
func (l *Log[S, L]) AcceptedAfter(seq uint64) (writes []*Write) {
	for _, h := range beyond(l.tail.streams[l.own.Stream], seq) {
		writes = append(writes, h.Write)
	}
	return writes
}

// Len returns the number of tentative writes in the view.
func (r Reading[S, L]) Len() int {
	if r.l.pinned != nil {
		return len(r.l.pinned.done)
	}
	return r.l.follower.len
}

// An Execution is a tentative write with its verdict.
type Execution struct {
	*Write
	Verdict string
}

// Executions returns the tentative writes of the view, in order. It returns false if some
// must run again before anybody is shown the view.
func (r Reading[S, L]) Executions() (all []Execution, clean bool) {
	layer, layered := r.Layer()
	if layered && r.l.touched() != nil {
		return nil, false
	}
	for h := range r.l.shownWrites() {
		if layered {
			all = append(all, Execution{h.Write, layer.Verdict(h.position(), h.ID)})
		} else {
			all = append(all, Execution{h.Write, r.l.pinned.done[len(all)].verdict})
		}
	}
	return all, true
}
