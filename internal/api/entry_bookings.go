package api

import (
	"cmp"

	"emberline/client"
	"emberline/internal/state"
)

var statusNames = map[state.Status]client.BookingStatus{
	state.StatusActive: client.Active, state.StatusCancelled: client.Cancelled, state.StatusDiverted: client.Diverted,
}

// statedBy returns the bookings that the write with an id has made or changed, as its encoded result leaves them.
func statedBy(id, result string) (bookings []client.Stated) {
	var res state.Result
	if res.Decode(result) != nil {
		return nil
	}
	for i := range res.Effects {
		e := &res.Effects[i]
		b := client.Stated{ID: cmp.Or(e.Booking, id), Version: id, Status: client.Active, Slots: slotsOf(e.Slots)}
		switch {
		case e.Kind == state.Step:
			bookings = append(bookings, statedBy(e.Of, e.Note)...)
			continue
		case e.Kind == state.PutBooking && e.Changed && statusNames[e.Status] != "":
			b.Status, b.Owner, b.Crew, b.Incident, b.Request = statusNames[e.Status], cmp.Or(e.Owner, res.By), e.Crew, e.Incident, e.Request
		case e.Kind == state.MakeBooking:
			b.Owner, b.Crew, b.Incident = res.By, e.Crew, e.Incident
		case e.Kind == state.SetSlots:
		case e.Kind == state.CancelBooking && res.Old && res.Outcome == state.Booked:
			b.Status = client.Diverted
		case e.Kind == state.CancelBooking && res.Old:
			b.Status = client.Cancelled
		default:
			continue
		}
		if from := res.LabelsFrom(); from != 0 {
			b.LabelsFrom = from.Time()
		}
		bookings = append(bookings, b)
	}
	return bookings
}
