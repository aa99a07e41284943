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

// checkOwner lets a crew amend and cancel only the bookings that it made. With a problem
// it returns the index of the write at fault.
//
// This is judged here, once, and not again at commit. A booking that this replica has not
// heard of is therefore refused: it may be anybody's.
func (s *Server) checkOwner(c *call, subs []replica.Submission) (int, *client.Problem) {
	if c.caller.Rights >= trust.Dispatcher {
		return 0, nil
	}
	ctx, cancel := c.patience()
	defer cancel()
	var request booking.Request
	earlier := map[string]bool{} // the ids of this batch so far
	for i, sub := range subs {
		if err := errors.Join(request.Decode(sub.Body), c.r.Context().Err()); err != nil {
			return i, s.problemOf(c.r, err)
		}
		if field, changes := targetFields[request.Op]; changes {
			if p := s.checkTarget(ctx, c, field, request.Booking, earlier[request.Booking]); p != nil {
				return i, p
			}
		}
		earlier[sub.ID] = true
	}
	return 0, nil
}

var targetFields = map[booking.Op]string{booking.Amend: "amend.booking", booking.Cancel: "cancel.booking"}

func (s *Server) checkTarget(ctx context.Context, c *call, field, id string, inBatch bool) *client.Problem {
	// Look without the session first: what else it is waiting for doesn't matter here.
	// And look even if the id is in the batch, which may be repeating somebody else's write.
	made, err := s.Node.Result(ctx, new(replica.Session), replica.Tentative, id)
	if errors.Is(err, replica.ErrUnknown) {
		if inBatch {
			return nil
		}
		made, err = s.Node.Result(ctx, &c.session, replica.Tentative, id)
	}
	switch {
	case errors.Is(err, replica.ErrUnknown):
		return problem(http.StatusForbidden, field, "this replica has not heard of "+quote(id)+", so it can't tell whose it is",
			"try again when it has arrived, or where it was made, or ask a dispatcher")
	case err != nil:
		return s.problemOf(c.r, err)
	case made.Commit != 0 && made.Outcome == booking.Rejected:
		return nil // it keeps no owner, and there is no booking to harm
	case made.Request.By.Name != c.caller.Name:
		return problem(http.StatusForbidden, field, quote(id)+" was not made by "+c.caller.Name, "ask whoever made it, or a dispatcher")
	}
	return nil
}
