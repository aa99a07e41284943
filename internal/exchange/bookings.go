package exchange

import (
	"io"
	"slices"
	"strconv"
	"time"

	"emberline/client"
)

// WriteCSV writes a row for each slot of the bookings, with times in UTC.
func WriteCSV(w io.Writer, bookings []client.Booking) error {
	rows := [][]string{{"booking", "state", "status", "resource", "start", "end", "out_of_service", "crew", "incident", "note", "by", "owner"}}
	for _, b := range bookings {
		for i, s := range b.Slots {
			rows = append(rows, []string{
				inert(b.ID), string(b.State), string(b.Status), inert(s.Resource),
				s.Start.UTC().Format(time.RFC3339), s.End.UTC().Format(time.RFC3339), strconv.FormatBool(slices.Contains(b.SlotsOut, i)),
				inert(b.Crew), inert(b.Incident), inert(b.Note), inert(b.By), inert(b.Owner),
			})
		}
	}
	return writeSheet(w, rows)
}
