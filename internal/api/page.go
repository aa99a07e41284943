package api

import (
	"net/http"

	"emberline/client"
	"emberline/internal/state"
	"emberline/internal/web"
)

// pageRoutes serve the web page. Its files hold no data, so they need no token.
func pageRoutes() []route {
	serve := func(*call) (any, error) { return rawAnswer(compressing(http.HandlerFunc(web.Serve))), nil }
	return []route{
		{method: http.MethodGet, path: "/{$}", sessionless: true, serve: serve},
		{method: http.MethodGet, path: "/page/{file}", sessionless: true, serve: serve},
	}
}

// These bound the time for which a timeline holds the node's lock.
const (
	timelineRowsMax   = 50
	timelineClaimsMax = 200 // in a row
)

var resourcesParam = param{name: "resources", required: true, schema: filled, doc: "give up to 50 ids" + listRemedy}

func (rd *reader) getTimeline(c *call) (any, error) {
	ids := client.SplitList(c.query.text(resourcesParam))
	if len(ids) > timelineRowsMax {
		c.query.refuse(resourcesParam)
	}
	window := c.query.window(fromParam, toParam)
	var timeline client.Timeline
	err := rd.readDuring(c, window, func(view state.Reader) {
		timeline.Rows = nil
		for _, id := range ids {
			id = c.query.resource(view, resourcesParam, id)
			if r, _, found := view.Resource(id); found {
				claims, more := cut(view.Claims(id, window, timelineClaimsMax+1), timelineClaimsMax)
				row := client.TimelineRow{Resource: listingOf(view, r), Bookings: namedClaimsOf(view, claims), ServiceWindows: serviceWindowsOf(view, id, window), More: more}
				for _, h := range view.HoldsOn(id, window) {
					row.Holds = append(row.Holds, h.ID)
				}
				timeline.Rows = append(timeline.Rows, row)
			}
		}
	})
	return &timeline, err
}

// namedClaimsOf adds to each claim whose it is.
func namedClaimsOf(view state.Reader, claims []state.Claim) []client.Claim {
	named := claimsOf(view, claims)
	for i := range named {
		c := &named[i]
		b, _ := view.Booking(c.ID)
		c.Covered, c.Crew, c.Incident, c.Owner, c.By = isCovered(view, &b), b.Crew, b.Incident, b.Owner, b.By
	}
	return named
}
