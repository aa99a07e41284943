package api

import (
	"fmt"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/warn"
)

// postDryRun answers some books as a batch of them would be answered now, and stores nothing.
func (s *Server) postDryRun(c *call) (any, error) {
	var books []*booking.Request
	status := s.Node.Status()
	err := newBody(c.r.Body).batch(func(sent *client.Write) *client.Problem {
		w, p := s.writes.convert(c, sent)
		if p != nil {
			return p
		} else if sent.Book == nil {
			return invalid("book", "is missing", "give only books in a dry run")
		} else if field, needs := w.Request.FieldAbove(status.Level); field != "" {
			return aboveLevel(field, needs, status.Level)
		}
		books = append(books, w.Request)
		return nil
	})
	if err != nil {
		return nil, err
	}
	answer, site, now := new(client.Results), s.Node.Site(), uint32(s.reads.clock().Unix())
	return answer, s.reads.read(c, func(view state.Reader) {
		answer.Results = nil
		ofIncident := map[string][]client.Warning{}
		for i, p := range booking.DryRun(view, books, site, status.Level, now) {
			r := client.Result{
				ID: fmt.Sprint(i), State: client.Tentative, Outcome: client.Outcome(p.Outcome.String()), Slots: slotsOf(p.Slots),
				Cause: client.Cause(p.Cause.String()), Reason: p.Reason, Booking: p.Rival,
			}
			if incident := books[i].Incident; p.Outcome == schema.Booked {
				if _, known := ofIncident[incident]; !known {
					ofIncident[incident] = warningsOf(warn.OfIncident(view, incident))
				}
				r.Warnings = ofIncident[incident]
			}
			answer.Results = append(answer.Results, r)
		}
	})
}
