package booking

import (
	"encoding/binary"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// This file has the operations on resources.

// ServiceWindowsMax is the most service windows that one resource can have.
const ServiceWindowsMax = 1024

// A putOp adds a resource, or replaces all of it.
type putOp struct{}

func (putOp) append(b []byte, r *Request) []byte {
	return state.AppendResource(b, &r.Resource)
}

func (putOp) read(in reader, r *Request) bool {
	in.Resource(&r.Resource)
	return in.Done()
}

func (putOp) check(r *Request) *FieldError {
	return first(checkName("id", r.Resource.ID, NameMax), checkName("kind", r.Resource.Kind, NameMax), checkPoint(r.Resource.At), checkTags(r.Resource.Tags))
}

func (putOp) couldGive(r *Request, e *state.Effect) bool {
	return e.Kind == state.PutResource && slices.Equal(state.AppendResource(nil, &e.Resource), state.AppendResource(nil, &r.Resource))
}

func (putOp) target(r *Request) state.Target {
	return state.Target{Table: state.ResourceTable, ID: r.Resource.ID}
}

func (putOp) decide(_ *Rules, r state.Reader, w *bayou.Write, req *Request, res *state.Result) (work int) {
	if superseded(r, w, req) {
		res.Cause = state.CauseSuperseded
	} else if !r.HasRoomFor(req.Resource.ID) {
		res.Cause = state.CauseFleetFull
	} else {
		addPut(res, &req.Resource)
	}
	return 0
}

// A moveOp changes only a position. It has the effect of a put, so releases that don't know it can apply it.
type moveOp struct{}

func (moveOp) append(b []byte, r *Request) []byte {
	return state.AppendPoint(state.AppendText(b, r.Resource.ID), r.Resource.At)
}

func (moveOp) read(in reader, r *Request) bool {
	r.Resource.ID, r.Resource.At = in.Text(), in.Point()
	return in.Done()
}

func (moveOp) check(r *Request) *FieldError {
	return first(checkName("resource", r.Resource.ID, NameMax), checkPoint(r.Resource.At))
}

func (moveOp) couldGive(r *Request, e *state.Effect) bool {
	return e.Kind == state.PutResource && e.Resource.ID == r.Resource.ID && e.Resource.At == r.Resource.At
}

func (moveOp) target(r *Request) state.Target {
	return state.Target{Table: state.ResourceTable, ID: r.Resource.ID}
}

func (moveOp) decide(_ *Rules, r state.Reader, w *bayou.Write, req *Request, res *state.Result) (work int) {
	if resource, _, ok := r.Resource(req.Resource.ID); superseded(r, w, req) {
		res.Cause = state.CauseSuperseded
	} else if !ok {
		res.Cause = state.CauseUnknownResource
	} else {
		resource.At = req.Resource.At
		addPut(res, &resource)
	}
	return 0
}

func addPut(res *state.Result, resource *state.Resource) {
	e := res.Add(state.PutResource)
	tags := append(e.Resource.Tags, resource.Tags...) // both are reused, so they can't share
	e.Resource, res.Outcome = *resource, state.Applied
	e.Resource.Tags = tags
}

// An outOfServiceOp makes a service window, which takes the id of its write.
type outOfServiceOp struct{}

func (outOfServiceOp) append(b []byte, r *Request) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(state.AppendText(b, r.Resource.ID), uint64(r.Window.Start)), uint64(r.Window.End))
}

func (outOfServiceOp) read(in reader, r *Request) bool {
	r.Resource.ID, r.Window = in.Text(), state.Window{Start: state.Minute(in.Uint32()), End: state.Minute(in.Uint32())}
	return in.Done()
}

func (outOfServiceOp) check(r *Request) *FieldError {
	return first(checkName("resource", r.Resource.ID, NameMax), checkWindow(r.Window))
}

func (outOfServiceOp) couldGive(r *Request, e *state.Effect) bool {
	return e.Kind == state.OpenWindow && e.Slots[0] == state.Slot{Resource: r.Resource.ID, Window: r.Window} && e.Note == r.WriteNote
}

func (outOfServiceOp) decide(_ *Rules, r state.Reader, w *bayou.Write, req *Request, res *state.Result) (work int) {
	switch id := req.Resource.ID; {
	case r.Standing(w.ID).IsCancelledFor(req.By.Name):
		res.Cause = state.CauseCancelled
	case r.Obstacle(id, req.Window, "") == state.CauseUnknownResource:
		res.Cause = state.CauseUnknownResource
	case len(r.ServiceWindows(id)) >= ServiceWindowsMax:
		res.Cause = state.CauseTooMany
	default:
		e := res.Add(state.OpenWindow)
		e.Slots, e.Note, res.Outcome = append(e.Slots, state.Slot{Resource: id, Window: req.Window}), req.WriteNote, state.Applied
	}
	return 0
}

// backInService is a cancel that names a service window.
func backInService(req *Request, res *state.Result) {
	if req.By.Rights < state.Dispatcher {
		res.Cause = state.CauseNoRights
		return
	}
	res.Add(state.CloseWindow).Of, res.Outcome = req.Booking, state.Applied
}
