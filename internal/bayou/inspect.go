package bayou

// What is here lets a checker see more of a log than a client can.

// AcceptedAfter returns the writes accepted here, beyond seq, that are still in the tail.
func (l *Log[S, L]) AcceptedAfter(seq uint64) (writes []*Write) {
	for _, h := range beyond(l.tail.streams[l.own.Stream], seq) {
		writes = append(writes, h.Write)
	}
	return writes
}

// LastReading returns the tentative view as the last reader left it, with no more replay.
func (l *Log[S, L]) LastReading() Reading[S, L] { return Reading[S, L]{l.shown} }

// Len returns the number of tentative writes in the view.
func (r Reading[S, L]) Len() int { return r.v.len }

// An Execution is a tentative write with its verdict.
type Execution struct {
	*Write
	Verdict string
}

// Executions returns the tentative writes of the shown view, in order. It returns false
// if some are still to be run, or run again, before anybody can be shown the view.
func (l *Log[S, L]) Executions() (all []Execution, clean bool) {
	if !l.shown.laid || l.touched(l.shown) != nil {
		return nil, false
	}
	for _, h := range l.inView(func(*held) bool { return true }) {
		all = append(all, Execution{h.Write, l.shown.layer.Verdict(h.position(), h.ID)})
	}
	return all, true
}
