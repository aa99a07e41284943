package booking

import (
	"runtime"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A write that stopped the rules would stop every voter in turn, and again at each start. So one whose
// result is too large or malformed, or that runs into a slip in the rules, is rejected. That depends
// on the state and the write alone, like any other result.

// Decide returns the encoded result of a write whose id is new to r. It also returns the work
// that it really did, in units of about 100 ns, which is counted and never timed.
func (rs *Rules) Decide(r state.Reader, w *bayou.Write) (result string, work int) {
	if awaitsOrdinaryCopy(r, w) {
		return (&schema.Result{Outcome: schema.Declined, By: nameOf(w.Body)}).Encode(), workPerWrite
	}
	if cause := rs.withholdsID(r, w.ID, w.Body); cause != schema.CauseNone {
		return rs.withoutID(r, w, schema.Result{Outcome: schema.Conflict, Cause: cause, By: nameOf(w.Body)}, nil), workPerWrite
	}
	fault := rs.guard(&result, func() { result, work = rs.judge(r, w, schema.CauseNone) })
	if fault == schema.CauseNone {
		return result, work
	}
	if fault == schema.CauseFaulty { // nobody knows how far it got
		work = WorkMax
	}
	// An ordinary rejection tells the owner, who may have been shown something else.
	if rs.guard(&result, func() { result, _ = rs.judge(r, w, fault) }) != schema.CauseNone {
		rs.result = schema.Result{Outcome: schema.Rejected, Cause: fault, By: nameOf(w.Body), At: rs.now}
		result = rs.result.Encode()
	}
	return result, work
}

// withholdsID returns why a write, or a step of it, may not have an id that is free. A revoked replica can go on
// handing in writes, so if those took their ids it could spoil anybody's, and an honest retry elsewhere would fail.
func (rs *Rules) withholdsID(r state.Reader, id, body string) schema.Cause {
	if rs.IsForeign(r, id, body) {
		return schema.CauseForeignID
	}
	if len(r.Revoked()) > 0 && rs.Level(r) >= 4 && r.ShutsOut(AuthorOf(body).Via) {
		return schema.CauseReplicaRevoked
	}
	return schema.CauseNone
}

// Repeat returns the result of a write whose id is taken, by the same request or by another.
func (rs *Rules) Repeat(r state.Reader, w *bayou.Write, same bool, first func() string) string {
	return rs.withoutID(r, w, repeatOf(w, same), first)
}

// withoutID returns the result of a write that doesn't get its id, given the bare one.
func (rs *Rules) withoutID(r state.Reader, w *bayou.Write, bare schema.Result, first func() string) (result string) {
	if bare.At = rs.now; rs.guard(&result, func() { result = rs.repeat(r, w, bare, first) }) != schema.CauseNone {
		return bare.Encode()
	}
	return result
}

// guard calls decide, which sets the result, and returns what is wrong with that. Any panic but a slip in the
// code goes on, since one such as a failed disk's is no fault of the write.
func (rs *Rules) guard(result *string, decide func()) (fault schema.Cause) {
	defer func() {
		switch p := recover(); p.(type) {
		case nil:
		case runtime.Error:
			rs.merge, fault = merge{offer: rs.merge.offer}, schema.CauseFaulty
		default:
			panic(p)
		}
	}()
	if decide(); len(*result) > schema.SizeLimit(*result) {
		return schema.CauseTooLarge
	} else if rs.decoded.Decode(*result) != nil {
		return schema.CauseFaulty
	}
	return schema.CauseNone
}
