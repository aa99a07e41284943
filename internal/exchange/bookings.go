package exchange

import (
	"io"
	"strconv"
	"time"

	"emberline/client"
)

// WriteCSV writes a row for each stint of the bookings, with times in UTC.
func WriteCSV(w io.Writer, bookings []client.Booking, divide Divider) error {
	rows := [][]string{{"booking", "state", "status", "resource", "start", "end", "out_of_service", "crew", "incident", "note", "by", "owner"}}
	for _, b := range bookings {
		for _, s := range divide(b) {
			rows = append(rows, []string{
				inert(b.ID), string(b.State), string(b.Status), inert(s.resource()),
				s.Start.UTC().Format(time.RFC3339), s.End.UTC().Format(time.RFC3339), strconv.FormatBool(s.isOut()),
				inert(s.Crew), inert(s.Incident), inert(b.Note), inert(b.By), inert(s.Owner),
			})
		}
	}
	return writeSheet(w, rows)
}
