package booking

import (
	"emberline/internal/bayou"
	"emberline/internal/state"
)

// This file has the operations on resources.

// ServiceWindowsMax is the most service windows that one resource can have.
const ServiceWindowsMax = 1024

func put(r state.Reader, w *bayou.Write, req *Request, res *state.Result) {
	if superseded(r, w, req) {
		res.Cause = state.CauseSuperseded
	} else if !r.HasRoomFor(req.Resource.ID) {
		res.Cause = state.CauseFleetFull
	} else {
		addPut(res, &req.Resource)
	}
}

// move has the effect of a put, so releases that don't know the operation can apply it.
func move(r state.Reader, w *bayou.Write, req *Request, res *state.Result) {
	if resource, _, ok := r.Resource(req.Resource.ID); superseded(r, w, req) {
		res.Cause = state.CauseSuperseded
	} else if !ok {
		res.Cause = state.CauseUnknownResource
	} else {
		resource.At = req.Resource.At
		addPut(res, &resource)
	}
}

func addPut(res *state.Result, resource *state.Resource) {
	e := res.Add(state.PutResource)
	tags := append(e.Resource.Tags, resource.Tags...) // both are reused, so they can't share
	e.Resource, res.Outcome = *resource, state.Applied
	e.Resource.Tags = tags
}

func outOfService(r state.Reader, w *bayou.Write, req *Request, res *state.Result) {
	switch id := req.Resource.ID; {
	case cancelledFor(r.Standing(w.ID), req.By.Name):
		res.Cause = state.CauseCancelled
	case r.Obstacle(id, req.Window, "") == state.CauseUnknownResource:
		res.Cause = state.CauseUnknownResource
	case len(r.ServiceWindows(id)) >= ServiceWindowsMax:
		res.Cause = state.CauseTooMany
	default:
		e := res.Add(state.OpenWindow)
		e.Slots, e.Note, res.Outcome = append(e.Slots, state.Slot{Resource: id, Window: req.Window}), req.WriteNote, state.Applied
	}
}

// backInService is a cancel that names a service window.
func backInService(req *Request, res *state.Result) {
	if req.By.Rights < state.Dispatcher {
		res.Cause = state.CauseNoRights
		return
	}
	res.Add(state.CloseWindow).Of, res.Outcome = req.Booking, state.Applied
}
