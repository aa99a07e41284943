package api

import (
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
	filter := state.UnfilledFilter{Labels: c.filter().Labels, Kind: c.query.text(anyKindParam)}
	after, limit := c.query.cursor(), c.query.limit()
	var found []state.Unfilled
	var next *state.Cursor
	for indexed := false; !indexed; {
		err := rd.read(c, func(view state.Reader) {
			now := rd.now()
			if indexed = view.IndexWants(now); indexed {
				found, next = view.Unfilled(filter, now, after, limit)
			}
		})
		if err != nil {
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
