package replica

import (
	"fmt"

	"emberline/internal/state"
)

// A NotOwnerError refuses a crew's edit of a booking that the replica knows to be another's.
type NotOwnerError struct {
	Index   int // in the batch
	Booking string
}

func (e *NotOwnerError) Error() string { return fmt.Sprintf("booking %q is another's", e.Booking) }

// checkOwners is a courtesy, and never waits. Whatever it lets pass, the rules judge at commit. A booking can change hands,
// so it refuses nothing that may have been sent before, and nothing in a session that may know better than this replica.
func (sv *Service) checkOwners(c *WriteCall) error {
	if c.Retry || c.First != nil {
		return nil
	}
	var view state.Reader
	for i, w := range c.Writes {
		id, by := w.Request.Booking, &w.Request.By
		if id == "" || by.Rights >= state.Dispatcher || w.Ticket != "" {
			continue
		}
		if view == nil {
			var behind error
			if view, behind = sv.honour(c.Session, Tentative); behind != nil || !sv.start.ready {
				return nil
			}
		}
		if s := view.Standing(id); s.Taken && s.Owner != by.Name && !view.Standing(w.ID).Taken && isEditable(view, id) {
			return &NotOwnerError{Index: i, Booking: id}
		}
	}
	return nil
}

// isEditable reports whether the write with an id has made a booking or a service window.
func isEditable(view state.Reader, id string) bool {
	_, isBooking := view.Booking(id)
	return isBooking || view.ServiceWindow(id) != nil
}
