package api

import (
	"cmp"

	"emberline/client"
	"emberline/internal/schema"
)

var statusNames = map[schema.Status]client.BookingStatus{
	schema.StatusActive: client.Active, schema.StatusCancelled: client.Cancelled, schema.StatusDiverted: client.Diverted,
}

// statedBy returns the bookings that the write with an id has made or changed, as its encoded result leaves them.
func statedBy(id, result string) (bookings []client.Stated) {
	var res schema.Result
	if res.Decode(result) != nil {
		return nil
	}
	for i := range res.Effects {
		e := &res.Effects[i]
		b := client.Stated{ID: cmp.Or(e.Booking, id), Version: id, Status: client.Active, Slots: slotsOf(e.Slots)}
		switch {
		case e.Kind == schema.Step:
			bookings = append(bookings, statedBy(e.Of, e.Note)...)
			continue
		case e.Kind == schema.PutBooking && e.Changed && statusNames[e.Status] != "":
			b.Status, b.Owner, b.Crew, b.Incident, b.Request = statusNames[e.Status], cmp.Or(e.Owner, res.By), e.Crew, e.Incident, e.Request
		case e.Kind == schema.MakeBooking:
			b.Owner, b.Crew, b.Incident = res.By, e.Crew, e.Incident
		case e.Kind == schema.SetSlots:
		case e.Kind == schema.CancelBooking && res.Old && res.Outcome == schema.Booked:
			b.Status = client.Diverted
		case e.Kind == schema.CancelBooking && res.Old:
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
