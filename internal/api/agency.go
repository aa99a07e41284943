package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/state/register"
	"emberline/internal/trust"
	"emberline/internal/warn"
)

// This file has what an agency registers, which is its incidents and its duty limits, and the warnings that follow from those.

var warningKindParam = param{name: "kind", schema: text, doc: "give too_far or over_limit, or leave it out for both"}

func (rd *reader) agencyRoutes() []route {
	return []route{{
		method: http.MethodGet, path: "/v1/incidents", rights: trust.Read, serve: rd.listIncidents,
		name: "list-incidents", summary: "The registered incidents, by priority and then by name",
		params: reading(), answer: client.Incidents{},
	}, {
		method: http.MethodGet, path: "/v1/limits", rights: trust.Read, serve: rd.listLimits,
		name: "list-limits", summary: "The duty limits, by id",
		params: reading(), answer: client.Limits{},
	}, {
		method: http.MethodGet, path: "/v1/warnings", rights: trust.Read, serve: rd.listWarnings,
		name: "list-warnings", summary: "The units that are booked beyond a duty limit, or for slots that are too far apart, by start",
		params: reading(fromParam, toParam, warningKindParam, limitParam), answer: client.Warnings{}, problems: []int{http.StatusGone},
	}}
}

func (rd *reader) listIncidents(c *call) (any, error) {
	var all []*register.Incident
	err := rd.read(c, func(view state.Reader) { all = slices.Clone(view.Incidents()) })
	slices.SortStableFunc(all, func(a, b *register.Incident) int { return cmp.Compare(a.Standing(), b.Standing()) })
	var list client.Incidents
	for _, i := range all {
		lat, lon := i.At.Degrees()
		list.Incidents = append(list.Incidents, client.Incident{Name: i.Name, Lat: lat, Lon: lon, Priority: int32(i.Priority), State: stateOf(i.Tentative)})
	}
	return &list, err
}

func (rd *reader) listLimits(c *call) (any, error) {
	var all []*register.Limit
	err := rd.read(c, func(view state.Reader) { all = view.Limits() })
	var list client.Limits
	for _, l := range all {
		list.Limits = append(list.Limits, client.Limit{ID: l.ID, Kind: l.Kind, Tag: l.Tag, Hours: hoursOf(l.Most), InHours: hoursOf(l.Per), State: stateOf(l.Tentative)})
	}
	return &list, err
}

func (rd *reader) listWarnings(c *call) (any, error) {
	q := &c.query
	window, kind, limit := q.window(fromParam, toParam), warn.Kind(q.text(warningKindParam)), q.limit()
	if q.text(fromParam) == "" {
		window.Start = min(rd.now(), window.End)
	}
	if kind != "" && kind != warn.TooFar && kind != warn.OverLimit {
		q.refuse(warningKindParam)
	}
	var page []warn.Warning
	var more int
	err := rd.readDuring(c, window, func(view state.Reader) { page, more = warn.First(view, window, kind, limit) })
	return &client.Warnings{Warnings: warningsOf(page), More: more}, err
}

func warningsOf(found []warn.Warning) (sent []client.Warning) {
	for _, w := range found {
		one := client.Warning{
			Kind: string(w.Kind), Text: w.Text, Bookings: w.Bookings, Resource: w.Resource,
			Limit: w.Limit, ExcessHours: hoursOf(w.Excess), DistanceKM: kilometresOf(w.Metres), Nearest: w.Nearest,
		}
		if w.End != 0 {
			one.Start, one.End = w.Start.Time(), w.End.Time()
		}
		sent = append(sent, one)
	}
	return sent
}

// A warner adds warnings to the answers to writes. That needs the view to be up to date, so while
// nothing is registered it looks only now and then.
type warner struct {
	idleSince atomic.Pointer[time.Time] // when it last found nothing registered
}

const warnerRest = time.Second

func (wa *warner) rests() bool {
	since := wa.idleSince.Load()
	return since != nil && time.Since(*since) < warnerRest
}

func (wa *warner) findsNothingIn(view state.Reader) bool {
	if len(view.Incidents())+len(view.Limits()) > 0 {
		return false
	}
	wa.idleSince.Store(new(time.Now()))
	return true
}

// wake is for when something has been registered through this replica.
func (wa *warner) wake() { wa.idleSince.Store(nil) }

// glance returns one that files the warnings about a result and its steps under their ids, or nil while the warner rests.
// Those that it can't find in one turn at the lock are left out: the write is stored in any case.
func (wa *warner) glance(found map[string][]warn.Warning) node.Glance {
	if wa.rests() {
		return nil
	}
	return func(view state.Reader, r *replica.Result) {
		if wa.findsNothingIn(view) {
			return
		}
		for _, r := range append([]replica.Result{*r}, r.Steps...) {
			if r.Outcome == schema.Booked && !r.Pending {
				found[r.ID] = warn.OfBooking(view, cmp.Or(r.Booking, r.ID))
			}
		}
	}
}

// addTo gives the results of a batch their warnings. It waits for no view, and leaves them out if there is none.
func (wa *warner) addTo(ctx context.Context, n *node.Node, results []client.Result) {
	var booked []*client.Result
	view := replica.Committed
	for i := range results {
		r := &results[i]
		if r.Outcome == client.Booked {
			booked = append(booked, r)
		}
		for j := range r.Steps {
			if r.Steps[j].Outcome == client.Booked {
				booked = append(booked, &r.Steps[j])
			}
		}
		if r.State == client.Tentative && r.Outcome != client.Pending {
			view = replica.Tentative
		}
	}
	if len(booked) == 0 || wa.rests() {
		return
	}
	costly := false                                                                      // the turn has been cut short at the first that it came to, which is then passed over
	_ = n.ReadInTurns(noWait(ctx), new(session.Session), view, func(view state.Reader) { // the writes are stored in any case
		if costly {
			booked = booked[1:]
		}
		for costly = len(booked) > 0; len(booked) > 0 && !wa.findsNothingIn(view); costly, booked = false, booked[1:] {
			booked[0].Warnings = warningsOf(warn.OfBooking(view, cmp.Or(booked[0].Booking, booked[0].ID)))
		}
	})
}

func incidentOf(op *client.PutIncident) (i *register.Incident, p *client.Problem) {
	if i = (&register.Incident{Name: op.Name}); op.Priority < 0 || op.Priority > register.PriorityMax {
		return i, invalid("priority", "is out of range", fmt.Sprintf("give 1 for the highest, up to %d, or leave it out", register.PriorityMax))
	} else if !op.Remove {
		i.Priority = uint8(op.Priority)
		i.At, p = pointOf(op.Lat, op.Lon)
	}
	return i, p
}

func incidentAsSent(r *booking.Request) *client.PutIncident {
	op := &client.PutIncident{Name: r.Registration.Name, Priority: int32(r.Registration.Priority), Remove: r.Removes}
	if !r.Removes {
		op.Lat, op.Lon = r.Registration.At.Degrees()
	}
	return op
}

// limitOf leaves hours that are out of range as none, which the rules refuse by name.
func limitOf(op *client.PutLimit) *register.Limit {
	minutes := func(hours float64) schema.Minute {
		if hours < 0 || hours*60 > booking.LimitWindowMax {
			return 0
		}
		return schema.Minute(math.Round(hours * 60))
	}
	if op.Remove {
		return &register.Limit{ID: op.ID}
	}
	return &register.Limit{ID: op.ID, Kind: op.Kind, Tag: op.Tag, Most: minutes(op.Hours), Per: minutes(op.InHours)}
}

func limitAsSent(r *booking.Request) *client.PutLimit {
	l := r.Limit
	return &client.PutLimit{ID: l.ID, Kind: l.Kind, Tag: l.Tag, Hours: hoursOf(l.Most), InHours: hoursOf(l.Per), Remove: r.Removes}
}

func hoursOf(m schema.Minute) float64 { return float64(m) / 60 }
