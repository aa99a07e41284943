package booking

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/state"
)

// Rules decide the results of writes. The zero value is ready for use by one goroutine.
type Rules struct {
	// FirstLevel is the level at which the cluster began. Zero means the highest, as in a new cluster.
	FirstLevel release.Level

	merge merge

	// Scratch space, so that a write allocates nothing but its result.
	request scratchRequest
	result  state.Result
	row     []byte
}

var _ bayou.Rules = (*Rules)(nil)

// CancelsAheadMax is how many crews may cancel one id before its booking comes. The next
// is rejected, and can cancel again when the booking is there.
const CancelsAheadMax = 8

// workPerWrite is the cost of decoding a write and applying its result.
const workPerWrite = 8

// rightsFor gives the least rights that an operation takes. Anybody may ask for the others.
var rightsFor = [256]state.Rights{Put: state.Dispatcher, Revoke: state.Admin, Upgrade: state.Admin}

// Needs returns the least rights with which the operation can have an effect.
func (o Op) Needs() state.Rights { return max(rightsFor[o], state.Crew) }

// Decide returns the encoded result of a write whose id is new to r. It also returns the work
// that it really did, in units of about 100 ns, which is counted and never timed.
func (rs *Rules) Decide(r state.Reader, w *bayou.Write) (result string, work int) {
	req, res := &rs.request.Request, &rs.result
	*res = state.Result{Outcome: state.Rejected, Effects: res.Effects[:0]}
	// The level comes first, so that a release which can't read the write gives the same result.
	if err := rs.request.loadChecked(w.Body); err != errEnvelope && levelOf(req.Op, req.Attributes) > min(rs.Level(r), release.LevelMax) {
		res.Cause = state.CauseAboveLevel
	} else if err != nil {
		res.Cause = state.CauseMalformed
	}
	if res.Cause != state.CauseNone {
		res.By = nameOf(w.Body)
		return res.Encode(), workPerWrite
	}
	res.By = req.By.Name
	if res.Cause = r.Bars(&req.By); res.Cause == state.CauseNone {
		work = rs.decide(r, w, req, res)
	}
	if res.Outcome == state.Rejected {
		res.Effects = res.Effects[:0]
	} else if len(req.After) > 0 {
		addFence(r, req, res)
	}
	rs.row = res.Append(rs.row[:0])
	return string(rs.row), workPerWrite + work
}

// decide fills in res, which starts out as a rejection.
func (rs *Rules) decide(r state.Reader, w *bayou.Write, req *Request, res *state.Result) (work int) {
	if req.By.Rights < rightsFor[req.Op] {
		res.Cause = state.CauseNoRights
		return 0
	}
	if release.Next {
		decideNext(req, res, rs.Level(r))
	}
	switch req.Op {
	case Book:
		if cancelledFor(r.Standing(w.ID), req.By.Name) {
			res.Cause = state.CauseCancelled
			break
		}
		e := res.Add(state.MakeBooking)
		e.Crew, e.Incident, e.Note = req.Crew, req.Incident, req.Note
		return rs.merge.fill(r, req, res, e)
	case Amend:
		if res.Cause = objectionToAmend(r, w, req); res.Cause != state.CauseNone {
			break
		}
		e := res.Add(state.SetSlots)
		e.Booking = req.Booking
		return rs.merge.fill(r, req, res, e)
	case Cancel:
		cancel(r, w, req, res)
	case Put:
		if superseded(r, w, req) {
			res.Cause = state.CauseSuperseded
		} else if !r.HasRoomFor(req.Resource.ID) {
			res.Cause = state.CauseFleetFull
		} else {
			e := res.Add(state.PutResource)
			tags := append(e.Resource.Tags, req.Resource.Tags...) // both are reused, so they can't share
			e.Resource, res.Outcome = req.Resource, state.Applied
			e.Resource.Tags = tags
		}
	case Revoke:
		e := res.Add(state.AddRevocation)
		e.Revocation, e.Note, res.Outcome = req.Revocation, req.Note, state.Applied
	case Upgrade:
		upgrade(req, res, rs.Level(r))
	}
	return 0
}

// cancelledFor reports whether a cancel that came ahead applies to a booking by this name.
func cancelledFor(s state.Standing, name string) bool {
	return s.Cancelled && (len(s.CancelledFor) == 0 || slices.Contains(s.CancelledFor, name))
}

// standingOfTarget returns what an amend or a cancel finds. Its own id counts as taken.
func standingOfTarget(r state.Reader, w *bayou.Write, req *Request) state.Standing {
	if req.Booking == w.ID {
		return state.Standing{Taken: true}
	}
	return r.Standing(req.Booking)
}

func objectionToAmend(r state.Reader, w *bayou.Write, req *Request) state.Cause {
	switch s := standingOfTarget(r, w, req); {
	case !s.Taken:
		return state.CauseNotArrived
	case !s.Active && !s.Cancelled:
		return state.CauseUnknownBooking
	case notOwner(s, req):
		return state.CauseNotOwner
	case superseded(r, w, req):
		return state.CauseSuperseded
	case changed(r, req):
		return state.CauseChanged
	case s.Cancelled:
		return state.CauseCancelled
	}
	return state.CauseNone
}

// cancel frees a booking's slots. It marks an id that no write has yet, so that a booking which
// arrives under it later is rejected: any booking after a dispatcher's cancel, and after a
// crew's only its own.
func cancel(r state.Reader, w *bayou.Write, req *Request, res *state.Result) {
	s := standingOfTarget(r, w, req)
	ifOwn := !s.Taken && req.By.Rights < state.Dispatcher
	switch {
	case notOwner(s, req):
		res.Cause = state.CauseNotOwner
	case changed(r, req):
		res.Cause = state.CauseChanged
	case ifOwn && len(s.CancelledFor) >= CancelsAheadMax && !cancelledFor(s, req.By.Name):
		res.Cause = state.CauseCancelsAhead
	case s.Active || !s.Taken:
		e := res.Add(state.CancelBooking)
		if e.Booking, e.IfOwn, res.Outcome = req.Booking, ifOwn, state.Applied; ifOwn {
			res.Cause = state.CauseIfOwn
		}
	default:
		res.Outcome = state.Applied // there is nothing to free
	}
}

func notOwner(s state.Standing, req *Request) bool {
	return s.Active && req.By.Rights < state.Dispatcher && s.Owner != req.By.Name
}

// changed reports whether the target is a booking with another version than the request asks for.
func changed(r state.Reader, req *Request) bool {
	if req.IfVersion == "" {
		return false
	}
	b, ok := r.Booking(req.Booking)
	return ok && b.Version != req.IfVersion
}

// target returns the row that an amend or a put overwrites.
func (r *Request) target() state.Target {
	if r.Op == Put {
		return state.Target{Table: state.ResourceTable, ID: r.Resource.ID}
	}
	return state.Target{Table: state.BookingTable, ID: r.Booking}
}

// superseded reports whether the author has since overwritten the same row at another replica.
func superseded(r state.Reader, w *bayou.Write, req *Request) bool {
	return r.Fenced(req.target(), req.By.Name, w.ID, state.Position{Stream: uint64(w.Stream), Seq: w.Seq})
}

// addFence keeps the session's earlier writes, where they are still to come, from undoing this one.
func addFence(r state.Reader, req *Request, res *state.Result) {
	f := &res.Add(state.AddFence).Fence
	f.Target = req.target()
	for _, name := range req.After {
		if name.Seq > r.Passed(uint64(name.Stream)) {
			f.UpTo = append(f.UpTo, state.Position{Stream: uint64(name.Stream), Seq: name.Seq})
		}
	}
	if len(f.UpTo) == 0 {
		res.Effects = res.Effects[:len(res.Effects)-1]
	}
}

// Repeat returns the result of a write whose id is taken, by the same request or by another.
func (rs *Rules) Repeat(w *bayou.Write, same bool) string {
	res := state.Result{Outcome: state.Conflict, By: nameOf(w.Body)}
	if same {
		res.Outcome = state.Duplicate
	}
	return res.Encode()
}

// nameOf returns the name of a body's author. It is safe in a result even if the body is malformed.
func nameOf(body string) string {
	name := split(body).name
	return name[:min(len(name), NameMax)]
}

// Hash tells a retry from a different write under the same id. It covers the author's name and
// all that the client sent, but neither the token nor anything that a replica added.
func (*Rules) Hash(body string) bayou.BodyHash {
	p := split(body)
	sum := sha256.Sum256(append(state.AppendText(make([]byte, 0, 512), p.name), cmp.Or(p.sent(), body)...))
	return bayou.BodyHash(sum[:])
}

// Site returns the site at which a write was accepted.
func (*Rules) Site(body string) string { return split(body).site }
