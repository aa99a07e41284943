package client

import (
	"context"
	"time"
)

// An Incident is a fire that has been registered. A booking is for it if its incident has the same name, in any case or spacing.
type Incident struct {
	Name     string  `json:"name"`
	Lat      float64 `json:"lat"`
	Lon      float64 `json:"lon"`
	Priority int32   `json:"priority,omitzero" doc:"1 is the highest, and 5 the lowest. An incident without one comes after all those."`
	State    State   `json:"state" enum:"tentative,committed"`
}

// Incidents lists all that are registered, by priority and then by name.
type Incidents struct {
	Incidents []Incident `json:"incidents"`
}

// PutIncident registers an incident, or replaces the one of that name. Its bookings stay as they are.
type PutIncident struct {
	Name     string  `json:"name"`
	Lat      float64 `json:"lat" required:"false" doc:"With lon: where its bookings' searches measure from, unless they have near. Needed except with remove."`
	Lon      float64 `json:"lon" required:"false"`
	Priority int32   `json:"priority,omitzero" doc:"1 is the highest, and 5 the lowest. It orders lists and suggests diverts, and never changes a result."`
	Remove   bool    `json:"remove,omitzero" doc:"Take it out of the register. Only the name counts."`
}

// PutLimit sets a duty limit, or replaces the one with that id. It binds later bookings, and leaves alone those that there are.
type PutLimit struct {
	ID      string  `json:"id"`
	Kind    string  `json:"kind,omitzero" doc:"It is for each unit of this kind. Give this or tag."`
	Tag     string  `json:"tag,omitzero" doc:"It is for each unit with this tag."`
	Hours   float64 `json:"hours,omitzero" doc:"The most for which a unit may be booked in any window, kept to the minute."`
	InHours float64 `json:"in_hours,omitzero" doc:"The length of that window, up to 31 days."`
	Remove  bool    `json:"remove,omitzero" doc:"End the limit. Only the id counts."`
}

// A Limit is a duty limit that is in force.
type Limit struct {
	ID      string  `json:"id"`
	Kind    string  `json:"kind,omitzero"`
	Tag     string  `json:"tag,omitzero"`
	Hours   float64 `json:"hours"`
	InHours float64 `json:"in_hours"`
	State   State   `json:"state" enum:"tentative,committed"`
}

// Limits lists all duty limits, by id.
type Limits struct {
	Limits []Limit `json:"limits"`
}

// OverLimit is the cause for a slot that would take its unit past a duty limit.
const OverLimit Cause = "over_limit"

// A Warning is what a dispatcher should know of bookings that stand all the same. It is worked out when it is read.
type Warning struct {
	Kind        string    `json:"kind" doc:"unknown_incident, too_far or over_limit. A later release may add values."`
	Text        string    `json:"text" doc:"Wording for people, which may change. Its times are in RFC 3339."`
	Bookings    []string  `json:"bookings"`
	Resource    string    `json:"resource,omitzero"`
	Start       time.Time `json:"start,omitzero" doc:"With end: the time between the two slots, or the limit's window in which the excess is largest."`
	End         time.Time `json:"end,omitzero"`
	Limit       string    `json:"limit,omitzero" doc:"The id of the duty limit."`
	ExcessHours float64   `json:"excess_hours,omitzero" doc:"Beyond the limit, or that the journey lacks."`
	DistanceKM  float64   `json:"distance_km,omitzero" doc:"Between the two incidents."`
	Nearest     []string  `json:"nearest,omitempty" doc:"The registered incidents whose names are most alike."`
}

// Warnings lists the soonest, up to the limit.
type Warnings struct {
	Warnings []Warning `json:"warnings"`
	More     int       `json:"more,omitzero" doc:"How many later ones there are."`
}

// Incidents returns all that are registered, by priority and then by name.
func (c *Client) Incidents(ctx context.Context, opts ...Option) ([]Incident, error) {
	list, err := call[Incidents](ctx, c, get("/v1/incidents", opts))
	return list.Incidents, err
}

// Limits returns the duty limits, by id.
func (c *Client) Limits(ctx context.Context, opts ...Option) ([]Limit, error) {
	list, err := call[Limits](ctx, c, get("/v1/limits", opts))
	return list.Limits, err
}

// Warnings returns those about any unit's bookings in a window, up to the size of a page. A zero from is now, and a zero to leaves the end open.
func (c *Client) Warnings(ctx context.Context, from, to time.Time, opts ...Option) (Warnings, error) {
	r := get("/v1/warnings", opts)
	r.setTime("from", from)
	r.setTime("to", to)
	return call[Warnings](ctx, c, r)
}
