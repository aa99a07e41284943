package booking

import (
	"fmt"
	"slices"
	"strings"

	"emberline/internal/bayou"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/register"
)

// This file has the operations on incidents and duty limits. place.go and duty.go have what those mean for a booking.

// LimitWindowMax is the longest window of a duty limit, in minutes.
const LimitWindowMax = 31 * 24 * 60

// A putIncidentOp registers an incident, replaces it or removes it.
type putIncidentOp struct{}

// incidentWith returns the row of the request's incident, with some parts taken from another unless that is nil.
func (r *Request) incidentWith(p Parts, other *register.Incident) string {
	if r.Removes {
		return ""
	}
	i := *r.Registration
	if other != nil {
		setIf(&i.At, other.At, p&PlacePart != 0)
		setIf(&i.Priority, other.Priority, p&PriorityPart != 0)
	}
	return i.Row()
}

func (putIncidentOp) append(b []byte, r *Request) []byte {
	return append(schema.AppendText(b, r.Registration.Name), r.incidentWith(0, nil)...)
}

func (putIncidentOp) read(in reader, r *Request) bool {
	name := in.Text()
	if r.Removes = in.Done(); r.Removes {
		r.Registration = &register.Incident{Name: name}
	} else {
		r.Registration = register.ReadIncident(name, in.Rest())
	}
	return r.Registration != nil
}

func (putIncidentOp) check(r *Request) *FieldError {
	i := r.Registration
	if e := checkName("name", i.Name, LabelMax); e != nil {
		return e
	} else if strings.TrimSpace(i.Name) == "" || register.IncidentKey(i.Name) == "" {
		return &FieldError{"name", "is blank", "give the incident's name, such as Cedar"}
	} else if i.Priority > register.PriorityMax {
		return &FieldError{"priority", "is out of range", fmt.Sprintf("give 1 for the highest, up to %d, or leave it out", register.PriorityMax)}
	}
	return checkPoint(i.At)
}

func (putIncidentOp) couldGive(r *Request, e *schema.Effect) bool {
	return e.Kind == schema.PutIncident && e.Of == r.Registration.Name && e.Note == r.incidentWith(r.LeavesMore, register.ReadIncident(e.Of, e.Note))
}

func (putIncidentOp) target(r *Request) schema.Target {
	return schema.Target{Table: schema.IncidentTable, ID: register.IncidentKey(r.Registration.Name)}
}

func (putIncidentOp) decide(_ *Rules, r state.Reader, w *bayou.Write, req *Request, res *schema.Result) (work int) {
	known, later, sets := r.Incident(req.Registration.Name), superseded(r, w, req), wholeRow
	if req.LeavesMore != 0 {
		sets = (PlacePart | PriorityPart) &^ req.LeavesMore
	}
	switch {
	case later&(wholeRow|sets) != 0, later != 0 && req.Removes, sets == wholeRow && later == PlacePart|PriorityPart:
		res.Cause = schema.CauseSuperseded
	case known == nil && req.LeavesMore == PlacePart: // a new priority must not bring back one that has been removed
		res.Cause = schema.CauseChanged
	case known == nil && !req.Removes && len(r.Incidents()) >= register.IncidentsMax:
		res.Cause = schema.CauseTooMany
	default:
		// As with a resource, the put as it was sent comes first even if it doesn't stand.
		for _, row := range slices.Compact([]string{req.incidentWith(req.LeavesMore, known), req.incidentWith(req.LeavesMore|later, known)}) {
			*res.Add(schema.PutIncident) = schema.Effect{Kind: schema.PutIncident, Of: req.Registration.Name, Note: row}
		}
		res.Outcome = schema.Applied
		addOrder(w, req, res, sets)
	}
	return len(r.Incidents()) / entriesPerWork
}

// entriesPerWork is how many rows of the register are copied in one unit of work.
const entriesPerWork = 64

// wholeRow is the part that a put sets if it leaves none.
const wholeRow Parts = 1

// A putLimitOp sets a duty limit, replaces it or removes it. The bookings that there are stay as they are.
type putLimitOp struct{}

func (r *Request) limitRow() string {
	if r.Removes {
		return ""
	}
	return r.Limit.Row()
}

func (putLimitOp) append(b []byte, r *Request) []byte {
	return append(schema.AppendText(b, r.Limit.ID), r.limitRow()...)
}

func (putLimitOp) read(in reader, r *Request) bool {
	id := in.Text()
	if r.Removes = in.Done(); r.Removes {
		r.Limit = &register.Limit{ID: id}
	} else {
		r.Limit = register.ReadLimit(id, in.Rest())
	}
	return r.Limit != nil
}

func (putLimitOp) check(r *Request) *FieldError {
	l := r.Limit
	switch e := checkID("id", l.ID); {
	case e != nil || r.Removes:
		return e
	case l.Kind == "" && l.Tag == "":
		return &FieldError{"kind", "is missing", "give the kind or the tag of the units that the limit is for"}
	case l.Kind != "" && l.Tag != "":
		return &FieldError{"tag", "can't be combined with kind", "make them two limits"}
	case l.Per == 0 || l.Per > LimitWindowMax:
		return &FieldError{"in_hours", "is missing or out of range", fmt.Sprintf("give the length of the window, up to %d hours", LimitWindowMax/60)}
	case l.Most == 0 || l.Most >= l.Per:
		return &FieldError{"hours", "is missing or out of range", "give more than none, and fewer than in_hours"}
	case l.Kind != "":
		return checkName("kind", l.Kind, NameMax)
	}
	return checkName("tag", l.Tag, TagMax)
}

func (putLimitOp) couldGive(r *Request, e *schema.Effect) bool {
	return e.Kind == schema.PutLimit && e.Of == r.Limit.ID && e.Note == r.limitRow()
}

func (putLimitOp) target(r *Request) schema.Target {
	return schema.Target{Table: schema.LimitTable, ID: r.Limit.ID}
}

func (putLimitOp) decide(_ *Rules, r state.Reader, w *bayou.Write, req *Request, res *schema.Result) (work int) {
	full := len(r.Limits()) >= register.LimitsMax && !slices.ContainsFunc(r.Limits(), func(l *register.Limit) bool { return l.ID == req.Limit.ID })
	if superseded(r, w, req) != 0 {
		res.Cause = schema.CauseSuperseded
	} else if full && !req.Removes {
		res.Cause = schema.CauseTooMany
	} else {
		*res.Add(schema.PutLimit), res.Outcome = schema.Effect{Kind: schema.PutLimit, Of: req.Limit.ID, Note: req.limitRow()}, schema.Applied
		addOrder(w, req, res, wholeRow)
	}
	return 0
}
