package api

import (
	"context"
	"errors"
	"net/http"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

// checkOwner refuses a crew's amend or cancel of a booking that this replica knows to be
// another's. With a problem it returns the index of the write at fault.
//
// That is a courtesy, and never waits. Whatever it lets pass, the rules judge at commit.
func (s *Server) checkOwner(c *call, subs []replica.Submission) (int, *client.Problem) {
	if c.caller.Rights >= trust.Dispatcher {
		return 0, nil
	}
	var request booking.Request
	for i, sub := range subs {
		field, changes := targetFields[booking.OpOf(sub.Body)]
		if !changes {
			continue
		}
		if err := errors.Join(request.Decode(sub.Body), c.r.Context().Err()); err != nil {
			return i, s.problemOf(c.r, err)
		}
		if s.isAnothers(c, request.Booking) {
			return i, problem(http.StatusForbidden, field, quote(request.Booking)+" was not made by "+c.caller.Name,
				"ask whoever made it, or a dispatcher")
		}
	}
	return 0, nil
}

var targetFields = map[booking.Op]string{booking.Amend: "amend.booking", booking.Cancel: "cancel.booking"}

func (s *Server) isAnothers(c *call, id string) bool {
	now, cancel := context.WithTimeout(c.r.Context(), 0)
	defer cancel()
	made, err := s.Node.Result(now, new(replica.Session), replica.Tentative, id)
	if err != nil || made.Outcome != booking.Booked || made.Request.By.Name == c.caller.Name {
		return false
	}
	// While it is tentative, the caller's own write under that id may be on its way.
	return made.Commit != 0 || s.Node.Read(now, &c.session, replica.Tentative, func(booking.View) {}) == nil
}
