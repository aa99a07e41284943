package state

import (
	"emberline/internal/schema"
)

// A Filter selects bookings. A label that is empty matches any.
type Filter struct {
	schema.Labels
	schema.Window

	// Joined is only for a list of changes, which then has one for each request that was lost and has been filled again.
	Joined bool
	// These are only for a list of changes too. It leaves out those that a dispatcher has told, and goes by the priority of incidents first.
	Untold, ByPriority bool

	// These are only for a list of bookings.
	Resources []string // if there are any, only their slots count
	Steady    bool     // the list is in an order that no amend changes, and not by start
}
