package stories

import (
	"cmp"
	"slices"
	"strings"

	"emberline/client"
)

// A record is all that the judge knows of a story.
type record struct {
	calendar
	seed     uint64
	weather  *weather
	bookings []string // the books of the request
	events   []*event
	hours    [hours + 1]hourRecord
}

// An hourRecord says how things stood once everybody had acted and read.
type hourRecord struct {
	worked  []line   // what the crews went by
	unheard []holder // the office has a change for them that they have not read
	office  []line   // what the office showed as final
	sheet   []row    // what the export says in the end
	closed  []row    // what it said at the archive, if one has closed this hour

	wanted  bool             // the request is for time that is still to come, by everybody's last word
	active  []client.Booking // those of the request at the office that have time to come
	listed  bool             // the office lists the request as unfilled
	doubles [][]string       // the bookings that it lists together
}

// A holder is a booking in the hands of one crew.
type holder struct{ booking, owner string }

// A line is one hour of a unit.
type line struct {
	holder
	unit, incident string
}

// A row is a line of the timesheet, under hours if it is paid and otherwise under lost_hours.
type row struct {
	line
	paid bool
	mark string
}

// An event is one copy of a write with its answer, or a change that a crew has read.
type event struct {
	hour int
	by   string
	at   place

	write  client.Write  // without the plan around it
	sent   client.Write  // with that
	answer client.Result // to write; empty if the replica refused it
	stale  bool
	lost   bool   // its author never got the answer
	first  *event // if it is a retry
	before belief // what its author went by until it made the first copy
	bare   bool   // it is a retry with neither a ticket nor a session
	urgent bool

	revoked   bool // its token was revoked before it reached the office
	destroyed bool // it went with its replica's disk
	unheeded  bool // its author's client has sent it again by itself

	change       *client.Change
	acknowledged bool
}

// booking returns the booking that the event makes, edits or tells of.
func (e *event) booking() string {
	switch w := e.write; {
	case e.change != nil:
		return e.change.Booking
	case w.Amend != nil:
		return w.Amend.Booking
	case w.Release != nil:
		return w.Release.Booking
	case w.Cancel != nil:
		return w.Cancel.Booking
	}
	return e.write.ID
}

// names reports whether the event is about a booking, or diverts it.
func (e *event) names(booking string) bool {
	return e.booking() == booking || e.write.Book != nil && slices.Contains(e.write.Book.Divert, booking)
}

func (e *event) needs() []client.Need {
	switch w := e.write; {
	case w.Book != nil:
		return w.Book.Needs
	case w.Amend != nil:
		return w.Amend.Needs
	}
	return nil
}

func (e *event) options() (opts []client.Option) {
	if e.original().urgent {
		opts = append(opts, client.Urgent())
	}
	return opts
}

func (e *event) rewrites() bool { return e.write.Amend != nil && e.write.Amend.Rewrite }

func (e *event) succeeded() bool {
	return e.answer.Outcome == client.Booked || e.answer.Outcome == client.Applied
}

// original returns the first copy of the event's write.
func (e *event) original() *event { return cmp.Or(e.first, e) }

// unitsIn returns the units that some slots have in an hour.
func (c calendar) unitsIn(slots []client.Slot, hour int) (units []string) {
	for _, s := range slots {
		if c.hourOf(s.Start) <= hour && hour < c.hourOf(s.End) {
			units = append(units, strings.ToLower(s.Resource))
		}
	}
	return units
}

// unitsFrom returns those of the first hour, from the given one on, in which the slots have any.
func (c calendar) unitsFrom(slots []client.Slot, hour int) (units []string) {
	for ; units == nil && hour < horizon; hour++ {
		units = c.unitsIn(slots, hour)
	}
	return units
}

// sameFrom reports whether two lists of slots have the same units from an hour on.
func (c calendar) sameFrom(hour int, a, b []client.Slot) bool {
	for ; hour < horizon; hour++ {
		if !slices.Equal(slices.Sorted(slices.Values(c.unitsIn(a, hour))), slices.Sorted(slices.Values(c.unitsIn(b, hour)))) {
			return false
		}
	}
	return true
}
