package client

import (
	"context"
	"iter"
)

// Filled is the cause for a write that would give a request a second active booking.
const Filled Cause = "filled"

// Unfilled is a request that was refused, lost or diverted, and that no active booking fills.
type Unfilled struct {
	Request  string `json:"request" doc:"Its number, or else the id of its book. To fill it, book with this request and incident, for the owner."`
	Incident string `json:"incident"`
	Owner    string `json:"owner"`
	Crew     string `json:"crew"`
	Needs    []Need `json:"needs" doc:"The first choice of each need, or the slots that a divert took. The booking's history has the fallbacks."`
	Urgent   bool   `json:"urgent" doc:"It was sent as urgent."`
	Cause    Cause  `json:"cause" doc:"The cause of its rejection, or diverted."`
	Booking  string `json:"booking" doc:"The id of the book. A cancel of that withdraws the request."`
	State    State  `json:"state" enum:"tentative,committed"`
}

// UnfilledPage is one page of requests: the urgent ones first, and then the soonest.
type UnfilledPage struct {
	Requests []Unfilled `json:"requests"`
	Next     string     `json:"next,omitzero"`
}

// An UnfilledFilter selects requests. What is left zero matches anything.
type UnfilledFilter struct {
	Owner, Crew, Incident string
	Kind                  string // of the first choice of any need
	Mine                  bool   // the owner is the caller
}

// Unfilled yields the requests that still need a unit: the urgent ones first, and then the soonest.
func (c *Client) Unfilled(ctx context.Context, f UnfilledFilter, opts ...Option) iter.Seq2[Unfilled, error] {
	r := get("/v1/unfilled", opts).setFilter(Filter{Owner: f.Owner, Crew: f.Crew, Incident: f.Incident, Mine: f.Mine})
	if f.Kind != "" {
		r.query.Set("kind", f.Kind)
	}
	return pages(ctx, c, r, func(p UnfilledPage) ([]Unfilled, string) { return p.Requests, p.Next })
}
