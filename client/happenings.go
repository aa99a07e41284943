package client

import (
	"context"
	"iter"
	"strconv"
	"time"
)

// A Happening is what one write did to one booking.
type Happening struct {
	At       time.Time `json:"at" doc:"When it became final. While it is tentative: when it was accepted."`
	State    State     `json:"state" enum:"tentative,committed"`
	Commit   uint64    `json:"commit,omitzero"`
	What     string    `json:"what" enum:"booked,amended,cancelled,diverted,refused,withdrawn" doc:"A release is amended, or cancelled if it leaves nothing. A book that was lost is refused. A request that had no unit can be withdrawn."`
	Booking  string    `json:"booking"`
	Write    string    `json:"write" doc:"The id of the write, or of the step of its plan."`
	By       string    `json:"by" doc:"Who made that write."`
	Owner    string    `json:"owner"`
	Crew     string    `json:"crew,omitzero"`
	Incident string    `json:"incident,omitzero"`
	Request  string    `json:"request,omitzero"`
	Was      []Slot    `json:"was" doc:"What the booking held before."`
	Now      []Slot    `json:"now" doc:"What the write left it."`
	Asked    []Asked   `json:"asked,omitempty" doc:"What a refused book wanted."`
	Cause    Cause     `json:"cause,omitzero" doc:"Why the write did not get its first choice."`
	Note     string    `json:"note,omitzero" doc:"The note that the write gave its own booking."`
	Reason   string    `json:"reason,omitzero" doc:"The write's own note, such as why it cancels. Once it is final, only a voter is sure to have that."`
	Override string    `json:"override,omitzero" doc:"Why the write set the duty limits aside. It is known where reason is."`
	Rewrite  bool      `json:"rewrite,omitzero" doc:"The write has corrected time that was over, as one with rewrite or a release with an earlier at does. A cancel then erases it. It is known where reason is."`

	WasOwner    *string `json:"was_owner,omitzero" doc:"The booking's owner before, if that was another."`
	WasCrew     *string `json:"was_crew,omitzero" doc:"Likewise. It may be empty."`
	WasIncident *string `json:"was_incident,omitzero" doc:"Likewise."`
}

// HappeningsPage is a part of what has happened since some time. The last page also has all that is still tentative.
type HappeningsPage struct {
	Happenings []Happening `json:"happenings"`
	Commit     uint64      `json:"commit" doc:"How far the log has been read. To hear of more, give it as after, and drop the happenings that are tentative or have a later commit."`
	Next       uint64      `json:"next,omitzero" doc:"Give it as after for the next page. A page may be short, or empty, and still have one."`
}

// A HistoryFilter selects happenings by what the booking had before or after. What is left zero matches anything.
type HistoryFilter struct {
	Owner, Crew, Incident, Resource string
	Mine                            bool // the owner is the caller
}

// HistorySince yields what has become of bookings from a time on: what is final in its order, and then what is tentative. Any replica has that.
func (c *Client) HistorySince(ctx context.Context, since time.Time, f HistoryFilter, opts ...Option) iter.Seq2[Happening, error] {
	r := get("/v1/history", opts).setFilter(Filter{Owner: f.Owner, Crew: f.Crew, Incident: f.Incident, Mine: f.Mine})
	if r.query.Set("since", since.UTC().Format(time.RFC3339)); f.Resource != "" {
		r.query.Set("resource", f.Resource)
	}
	return pages(ctx, c, r, func(p HappeningsPage) ([]Happening, string) {
		if p.Next == 0 {
			return p.Happenings, ""
		}
		return p.Happenings, strconv.FormatUint(p.Next, 10)
	})
}
