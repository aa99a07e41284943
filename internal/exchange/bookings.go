package exchange

import (
	"encoding/csv"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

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
	return csv.NewWriter(w).WriteAll(rows)
}

// inert keeps a spreadsheet from running a user's text as a formula. Some trim a cell first, and some take full-width signs.
func inert(cell string) string {
	if strings.IndexAny(cell, "\t\r\n") == 0 || strings.IndexAny(strings.TrimSpace(norm.NFKC.String(cell)), "=+-@") == 0 {
		return "'" + cell
	}
	return cell
}
