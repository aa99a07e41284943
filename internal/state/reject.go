package state

import "emberline/internal/schema"

// No write may stop whoever decides it: it would stop the next primary too, and each of them at every start.
// So a result that the state can't take is replaced by one that it always can.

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
		o.reads.All()
		result = schema.WithoutEffects(result)
		o.Apply(stream, seq, id, result)
	}
	return result
}
