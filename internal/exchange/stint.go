package exchange

import (
	"slices"
	"time"

	"emberline/client"
)

// A Stint is as much of one slot as lies under one owner, crew and incident. It is never empty.
type Stint struct {
	client.Booking     // with those labels
	Slot, Part     int // which slot, and which part of that, both from 0
	Start, End     time.Time
}

func (s Stint) resource() string { return s.Slots[s.Slot].Resource }

func (s Stint) isOut() bool { return slices.Contains(s.SlotsOut, s.Slot) }

// A Divider gives the stints that an export is to have of a booking.
type Divider func(client.Booking) []Stint

// Whole is the Divider for bookings whose history is unknown.
func Whole(b client.Booking) []Stint { return new(Timesheet).Stints(b) }

// Stints divides a booking's slots where its labels changed. The last labels are the booking's own, which may be tentative.
func (t *Timesheet) Stints(b client.Booking) (stints []Stint) {
	labels := []labelled{{}}
	if known := t.bookings[b.ID]; known != nil {
		labels = known.labels
	}
	for slot, s := range b.Slots {
		part := 0
		for i, l := range labels {
			then, times := b, since([]client.Slot{s}, l.from)
			if i+1 < len(labels) {
				then.Owner, then.Crew, then.Incident, then.SlotsOut = l.Owner, l.Crew, l.Incident, nil
				times = until(times, labels[i+1].from)
			}
			if len(times) > 0 {
				stints, part = append(stints, Stint{then, slot, part, times[0].Start, times[0].End}), part+1
			}
		}
	}
	return stints
}
