package api

import (
	"context"
	"net/http"
	"slices"

	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/state"
)

// A change is an amend or a cancel.
type change struct {
	index   int // in its request
	op      booking.Op
	booking string
}

// checkOwners refuses a crew's change to a booking that this replica knows to be another's.
// That is a courtesy, and never waits. Whatever it lets pass, the rules judge at commit.
func (wr *writer) checkOwners(c *call, in *intake) error {
	for _, ch := range in.changes {
		if err := c.r.Context().Err(); err != nil {
			return err // each look may read the disk
		}
		if wr.isAnothers(c, ch.booking) {
			return in.blame(ch.index, problem(http.StatusForbidden, ch.op.String()+".booking",
				quote(ch.booking)+" was not made by "+c.caller.Name, "ask whoever made it, or a dispatcher"))
		}
	}
	return nil
}

func (wr *writer) isAnothers(c *call, id string) bool {
	now, cancel := context.WithTimeout(c.r.Context(), 0)
	defer cancel()
	made, err := wr.node.Result(now, new(replica.Session), replica.Tentative, id)
	if err == nil && slices.ContainsFunc(made.Effects, func(e state.Effect) bool { return e.Kind == state.OpenWindow }) {
		return made.Commit != 0 && made.By != c.caller.Name
	}
	if err != nil || made.Outcome != state.Booked || made.By == c.caller.Name {
		return false
	}
	// While it is tentative, the caller's own write under that id may be on its way.
	return made.Commit != 0 || wr.node.Read(now, &c.session, replica.Tentative, func(state.Reader) {}) == nil
}
