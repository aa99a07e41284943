package state

// No write may stop whoever decides it: it would stop the next primary too, and each of them at every start.
// So a result that the state can't take is replaced by one that it always can.

// WithoutEffects returns the result that stands in for a faulty one. It is a rejection, unless the id was taken.
func WithoutEffects(result string) string {
	in := ReadRow(result)
	r := Result{Outcome: Outcome(in.Byte())}
	if r.Cause = Cause(in.Byte()); !r.isForeign() { // which without its cause would not fit a free id
		r.Cause = CauseNone
	}
	timed := in.Byte()&resultTimed != 0
	if r.By = in.Text(); len(r.By) > ResultMax/2 {
		r.By = ""
	}
	if timed {
		r.At = in.Uint32()
	}
	if !r.Outcome.Repeats() {
		r.Outcome, r.Cause = Rejected, CauseFaulty
	}
	return r.Encode()
}

// TryApply is Apply for a result that may not fit. Then it reports false, and changes nothing.
func (o *Overlay) TryApply(stream, seq uint64, id, result string) bool {
	fits := o.try(stream, seq, id, result) == nil
	if !fits {
		o.Undo(o.undo.len() - 1)
	}
	return fits
}

// ApplyOrReject is Apply for a result that may be faulty. It returns the result that it has carried out.
func (o *Overlay) ApplyOrReject(stream, seq uint64, id, result string) string {
	if !o.TryApply(stream, seq, id, result) {
		o.reads.all()
		result = WithoutEffects(result)
		o.Apply(stream, seq, id, result)
	}
	return result
}
