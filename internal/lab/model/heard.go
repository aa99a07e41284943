package model

import (
	"slices"

	"emberline/client"
)

// A Belief is what a crew takes a booking to hold. It comes from the last answer that any of the crew's devices
// has heard, or the last change that one has acknowledged. A rejected edit tells it nothing.
type Belief struct {
	Slots   []client.Slot
	Pending bool // it awaits a first result
	Outage  bool // it has acknowledged that the booking is out of service
	// Void is set while a request about the booking has had no answer, or if the last was refused after an attempt that had none.
	Void bool
	// Copies are all that have answered the crew about the booking. A state that lacks one owes it nothing.
	Copies []client.Position
}

// Differs reports whether the crew must be told of a booking that stands so.
func (b Belief) Differs(now Booking, outOfService bool) bool {
	return !b.Void && (b.Pending || misleads(slotsOf(b.Slots), slotsOf(now.Slots), now.Status == client.Diverted || now.Status == client.Cancelled) || outOfService && !b.Outage)
}

// misleads compares what was said of a booking with what it holds. One that has ended has only time that is over, so it is also true to say that it is gone.
func misleads(said, now []slot, ended bool) bool {
	return !same(said, now) && !(ended && len(said) == 0)
}

// NoteBelief says what a crew believes by now.
func (t *Telling) NoteBelief(p Party, b Belief) { t.heard[p] = b }

// lacks returns a test of whether a copy about a booking is missing from the log.
func (t *Telling) lacks(p Party) func(client.Position) bool {
	return func(at client.Position) bool { return t.files[p] == nil || !slices.Contains(t.files[p].copies, at) }
}
