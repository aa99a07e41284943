package client

import (
	"context"
	"net/url"
	"slices"
	"time"
)

// Positions is the body of POST /v1/positions.
type Positions struct {
	Positions []Move `json:"positions" doc:"Of several for one unit, the latest counts. One without at is of now."`
}

// Reported says what has become of some positions.
type Reported struct {
	Results []Result `json:"results" doc:"Of the moves that this request has written, for the units that have gone far enough to matter to a search. A repeat has none."`
	Unknown []string `json:"unknown,omitempty" doc:"The resources that the fleet lacks. Their positions are dropped."`
	NoFix   []string `json:"no_fix,omitempty" doc:"Those that were reported at 0,0, as trackers do without a fix. These are dropped too."`

	Dropped []Dropped `json:"dropped,omitempty" doc:"The other reports that can't be used, as for a time or a place that can't be right."`
}

// A Dropped is a tracker's report that has not been taken.
type Dropped struct {
	Resource string `json:"resource" doc:"Empty if the report has no valid name."`
	Reason   string `json:"reason" doc:"For people to read."`
}

// A FleetMap is a GeoJSON FeatureCollection.
type FleetMap struct {
	Type     string    `json:"type" enum:"FeatureCollection"`
	Features []Feature `json:"features"`
	Cursor   string    `json:"cursor" doc:"Give it as since, to get only the units that have changed."`
	Complete bool      `json:"complete" doc:"These are all the units, so drop any other. That is so without since, and for a cursor of another replica or from before a restart."`
}

// A Feature is one unit on a map.
type Feature struct {
	Type       string   `json:"type" enum:"Feature"`
	ID         string   `json:"id"`
	Geometry   Geometry `json:"geometry"`
	Properties Mapped   `json:"properties"`
}

// A Geometry is a GeoJSON point.
type Geometry struct {
	Type        string    `json:"type" enum:"Point"`
	Coordinates []float64 `json:"coordinates" doc:"The longitude, and then the latitude."`
}

// Mapped is what a map says of a unit. The fields from Booking on are those of the booking that has it now, if any does.
type Mapped struct {
	ID         string            `json:"id"`
	Kind       string            `json:"kind"`
	Tags       []string          `json:"tags"`
	InService  bool              `json:"in_service" doc:"Just now, so it is also false during a service window."`
	OutUntil   time.Time         `json:"out_until,omitzero" doc:"The end of that window, unless the unit is out of service for good."`
	SeenAt     time.Time         `json:"seen_at,omitzero" doc:"When it was seen at this point, if that is known."`
	Attributes map[string]string `json:"attributes,omitzero"`

	Booking  string    `json:"booking,omitzero"`
	State    State     `json:"state,omitzero" enum:"tentative,committed"`
	Crew     string    `json:"crew,omitzero"`
	Incident string    `json:"incident,omitzero"`
	Until    time.Time `json:"until,omitzero"`
}

// positionsBatchMax keeps a request within the 1 MiB that proxies commonly allow.
const positionsBatchMax = 5000

// ReportPositions tells a replica where trackers have seen units. It writes a move only for those that have gone far, so it is safe to repeat.
func (c *Client) ReportPositions(ctx context.Context, positions []Move, opts ...Option) (all Reported, err error) {
	asked := get("", opts)
	ends := time.Now().Add(min(asked.wait, waitMax))
	for some := range slices.Chunk(positions, positionsBatchMax) {
		r, err := post[Reported](ctx, c, "/v1/positions", &Positions{Positions: some}, opts)
		if err != nil {
			return all, err
		}
		all = Reported{append(all.Results, r.Results...), append(all.Unknown, r.Unknown...), append(all.NoFix, r.NoFix...), append(all.Dropped, r.Dropped...)}
	}
	// A repeat of the report would have no results, so the rest of a wait is for their ids.
	for i, r := range all.Results {
		if left := time.Until(ends); asked.query.Has("wait") && isOpen(r) && left > waitSlack {
			wait := &vigil[Result]{ends: ends, latest: &all.Results[i]}
			if r, err = callWithin(ctx, c, get("/v1/writes/"+url.PathEscape(r.ID), []Option{WaitCommitted(left)}), wait); err != nil {
				return all, err
			}
			all.Results[i] = r
		}
	}
	return all, nil
}

// FleetMap returns the units that have changed since an earlier answer's cursor, or with an empty one all of them.
func (c *Client) FleetMap(ctx context.Context, since string, opts ...Option) (FleetMap, error) {
	r := get("/v1/fleet.geojson", opts)
	if since != "" {
		r.query.Set("since", since)
	}
	return call[FleetMap](ctx, c, r)
}
