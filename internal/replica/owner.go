package replica

import (
	"fmt"

	"emberline/internal/schema"
	"emberline/internal/state"
)

// A NotOwnerError refuses a crew's edit of a booking that the replica knows to be another's.
type NotOwnerError struct {
	Index   int // in the batch
	Booking string
	Field   string // the JSON path that names it
}

func (e *NotOwnerError) Error() string { return fmt.Sprintf("booking %q is another's", e.Booking) }

// checkOwners is a courtesy, and never waits. Whatever it lets pass, the rules judge at commit. A booking can change hands,
// so it refuses nothing that may have been sent before, and nothing in a session that may know better than this replica.
func (sv *Service) checkOwners(c *WriteCall) error {
	if c.Retry || c.First != nil || c.scratch != nil {
		return nil
	}
	var view state.Reader
	for i, w := range c.Writes {
		by := &w.Request.By
		if w.Request.Booking == "" && len(w.Request.Steps) == 0 || by.Rights >= schema.Dispatcher || w.Ticket != "" {
			continue
		}
		if view == nil {
			var behind error
			if view, behind = sv.honour(c.Session, Tentative); behind != nil || !sv.start.ready {
				return nil
			}
		}
		isAnothers := func(id string) bool {
			s := view.Standing(id)
			return s.Taken && s.Owner != by.Name && !view.Standing(w.ID).Taken && isEditable(view, id)
		}
		if r := w.Request; isAnothers(r.Booking) {
			return &NotOwnerError{Index: i, Booking: r.Booking, Field: r.Op.String() + ".booking"}
		}
		for j := range w.Request.Steps { // with another alternative, the plan may take effect all the same
			if s := &w.Request.Steps[j]; len(w.Request.Conditions) == 1 && isAnothers(s.Booking) {
				return &NotOwnerError{Index: i, Booking: s.Booking, Field: w.Request.StepField(j) + "." + s.Op.String() + ".booking"}
			}
		}
	}
	return nil
}

// isEditable reports whether the write with an id has made a booking or a service window.
func isEditable(view state.Reader, id string) bool {
	_, isBooking := view.Booking(id)
	return isBooking || view.ServiceWindow(id) != nil
}
