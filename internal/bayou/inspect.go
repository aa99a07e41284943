package bayou

// What is here lets a checker see more of a log than a client can.

// AcceptedAfter returns the writes accepted here, beyond seq, that are still in the tail.
func (l *Log[S]) AcceptedAfter(seq uint64) (writes []*Write) {
	for _, h := range beyond(l.tail.streams[l.own.Stream], seq) {
		writes = append(writes, h.Write)
	}
	return writes
}

// Len returns the number of tentative writes in the view.
func (r Reading[S]) Len() int { return len(r.v.done) }
