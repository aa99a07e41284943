package client

import (
	"context"
	"slices"
	"time"
)

// An Offer is an unfilled request, with the units that it could have.
type Offer struct {
	Unfilled
	Note      string        `json:"note,omitzero" doc:"The crew's note. Only the first 100 urgent requests have it, but any book takes it over."`
	Units     []OfferedUnit `json:"units" doc:"Empty if nothing as capable is free within reach, or if the request may be filled already."`
	KeepsRest bool          `json:"keeps_rest,omitzero" doc:"The unit that it wanted is free for most of the time. It would keep that, and have another in the gap."`
	Gaps      []Gap         `json:"gaps,omitempty" doc:"Only with gaps=true: the times for which it would have nothing. They are not listed as unfilled afterwards."`
	Book      *Book         `json:"book,omitzero" doc:"Takes those units, or the nearest like any that has gone meanwhile. Send it as urgent if the request is."`
	Divert    *Diversion    `json:"divert,omitzero" doc:"For dispatchers, if nothing is free: units that incidents of a lower priority have."`
}

// A Diversion is advice, which Fill never takes.
type Diversion struct {
	Units    []OfferedUnit `json:"units"`
	Bookings []Booking     `json:"bookings" doc:"Those that would lose the rest of their time."`
	Book     Book          `json:"book" doc:"Carries it out."`
}

// An OfferedUnit is a unit that is free for some of a request's time.
type OfferedUnit struct {
	Resource   string    `json:"resource"`
	Start      time.Time `json:"start"`
	End        time.Time `json:"end"`
	DistanceKM float64   `json:"distance_km" doc:"From where the crew asked."`
}

// A Gap is a time for which an offer has no unit.
type Gap struct {
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// Offers has the urgent requests first, then goes by priority, and then has the soonest.
type Offers struct {
	Offers     []Offer `json:"offers"`
	Fillable   int     `json:"fillable" doc:"How many requests have an offer, listed or not."`
	Unfillable int     `json:"unfillable" doc:"How many have none."`
	More       bool    `json:"more,omitzero" doc:"Over 50,000 requests are selected, and the later ones were not looked at."`
}

// OfferTerms select requests, and say what may be offered to them.
type OfferTerms struct {
	UnfilledFilter
	Request  string   // only the requests with this number or booking
	WithinKM *float64 // from where the crew asked; 100 if nil
	Gaps     bool     // offer a crew most of its unit even if nothing can fill the rest
	Most     int      // list only so many with an offer, and as many without; all if zero
}

// Offers proposes units for the unfilled requests, and none twice for one time. It stores nothing.
func (c *Client) Offers(ctx context.Context, t OfferTerms, opts ...Option) (Offers, error) {
	r := t.request("/v1/offers", opts)
	if t.Request != "" {
		r.query.Set("request", t.Request)
	}
	if t.WithinKM != nil {
		r.setNumber("within_km", *t.WithinKM)
	}
	if t.Most != 0 {
		r.setNumber("most", float64(t.Most))
	}
	if t.Gaps {
		r.query.Set("gaps", "true")
	}
	return call[Offers](ctx, c, r)
}

// DryRun returns what a batch of books would be answered now, and stores nothing.
func (c *Client) DryRun(ctx context.Context, books []Write, opts ...Option) ([]Result, error) {
	answer, err := post[Results](ctx, c, "/v1/dry-run", &Batch{Writes: books}, opts)
	return answer.Results, err
}

// fillBatchMax keeps a batch of offers within the 1 MiB that proxies commonly allow.
const fillBatchMax = 100

// Fill takes the offers that have a book, and returns their results in order: after an error, those so far.
// It is safe to repeat, here or elsewhere, since a request that has its booking refuses another as Filled.
func (c *Client) Fill(ctx context.Context, offers []Offer, opts ...Option) (results []Result, err error) {
	offers = slices.DeleteFunc(slices.Clone(offers), func(o Offer) bool { return o.Book == nil })
	for len(results) < len(offers) {
		rest := offers[len(results):]
		if rest[0].Urgent { // a batch can't be
			r, err := c.Submit(ctx, Write{Book: rest[0].Book}, append(slices.Clip(opts), Urgent())...)
			if err != nil {
				return results, err
			}
			results = append(results, r)
			continue
		}
		var batch []Write
		for i := 0; i < min(len(rest), fillBatchMax) && !rest[i].Urgent; i++ {
			batch = append(batch, Write{Book: rest[i].Book})
		}
		more, err := c.SubmitBatch(ctx, batch, opts...)
		if err != nil {
			return results, err
		}
		results = append(results, more...)
	}
	return results, nil
}
