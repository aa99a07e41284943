package api

import (
	"cmp"
	"net/http"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/state"
	"emberline/internal/trust"
)

var anyKindParam = param{name: "kind", schema: text, doc: "give a kind of resource, such as tender, or leave it out for all"}

func (rd *reader) unfilledRoutes() []route {
	return []route{{
		method: http.MethodGet, path: "/v1/unfilled", rights: trust.Crew, serve: rd.listUnfilled,
		name: "list-unfilled", summary: "Requests that still need a unit: the urgent ones first, and then the soonest",
		params: reading(ownerParam, mineParam, crewParam, incidentParam, anyKindParam, cursorParam, limitParam), answer: client.UnfilledPage{},
	}}
}

func (rd *reader) listUnfilled(c *call) (any, error) {
	filter := state.UnfilledFilter{Labels: c.filter().Labels, Kind: c.query.name(anyKindParam)}
	after, limit := c.query.cursor(), c.query.limit()
	if c.query.err != nil {
		return nil, c.query.err
	}
	var found []state.Unfilled
	// Each read does a bounded part of the work, and others get the lock in between.
	next := &after
	for next != nil && len(found) < limit {
		err := rd.read(c, func(view state.Reader) {
			if now := rd.now(); view.IndexWants(now) {
				var more []state.Unfilled
				more, next = view.Unfilled(filter, now, *next, limit-len(found))
				found = append(found, more...)
			}
		})
		if err = cmp.Or(err, c.r.Context().Err()); err != nil {
			return nil, err
		}
	}
	page := &client.UnfilledPage{Requests: make([]client.Unfilled, len(found)), Next: nextOf(next)}
	for i := range found {
		page.Requests[i] = UnfilledOf(&found[i])
	}
	return page, nil
}

// UnfilledOf spells out a request.
func UnfilledOf(u *state.Unfilled) client.Unfilled {
	return client.Unfilled{
		Request: u.Request, Incident: u.Incident, Owner: u.Owner, Crew: u.Crew, Needs: needsAsSent(booking.NeedsOf(&u.Want)),
		Urgent: u.Urgent, Cause: client.Cause(u.Cause.String()), Booking: u.Booking, State: stateOf(u.Tentative),
	}
}
