package exchange

import (
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"

	ics "github.com/arran4/golang-ical"

	"emberline/client"
)

// WriteCSV writes a row for each slot of the bookings, with times in UTC.
func WriteCSV(w io.Writer, bookings []client.Booking) error {
	rows := [][]string{{"booking", "state", "status", "resource", "start", "end", "out_of_service", "crew", "incident", "note", "by"}}
	for _, b := range bookings {
		for _, s := range b.Slots {
			rows = append(rows, []string{
				inert(b.ID), string(b.State), string(b.Status), inert(s.Resource),
				s.Start.UTC().Format(time.RFC3339), s.End.UTC().Format(time.RFC3339), strconv.FormatBool(b.OutOfService),
				inert(b.Crew), inert(b.Incident), inert(b.Note), inert(b.By),
			})
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// inert keeps a spreadsheet from running a user's text as a formula.
func inert(cell string) string {
	if strings.IndexAny(cell, "=+-@\t\r") == 0 {
		return "'" + cell
	}
	return cell
}

// WriteCalendar writes an iCalendar event for each slot of the bookings. Events keep their
// UIDs from one export to the next, so importing again moves them and adds no copies.
func WriteCalendar(w io.Writer, bookings []client.Booking, now time.Time) error {
	calendar := ics.NewCalendarFor("Emberline")
	for _, b := range bookings {
		for i, s := range b.Slots {
			event := calendar.AddEvent(fmt.Sprintf("%s/%d@emberline", b.ID, i))
			event.SetDtStampTime(now)
			event.SetStartAt(s.Start)
			event.SetEndAt(s.End)
			event.SetSummary(summary(b, s))
			event.SetDescription(joinText("\n", "Booking "+b.ID, b.Incident, b.Note))
			if b.State == client.Tentative {
				event.SetStatus(ics.ObjectStatusTentative)
			} else {
				event.SetStatus(ics.ObjectStatusConfirmed)
			}
		}
	}
	return calendar.SerializeTo(w, ics.WithNewLineWindows)
}

// summary repeats the status in words, because many calendars don't show it.
func summary(b client.Booking, s client.Slot) string {
	text := joinText(" for ", s.Resource, b.Crew)
	if b.OutOfService {
		text += " (a resource is out of service)"
	}
	if b.State == client.Tentative {
		return "TENTATIVE: " + text
	}
	return text
}

// joinText joins the parts that aren't empty. iCalendar has no escape for control characters
// other than the newline.
func joinText(separator string, parts ...string) string {
	var kept []string
	for _, part := range parts {
		if part != "" {
			kept = append(kept, part)
		}
	}
	return strings.Map(func(c rune) rune {
		if c != '\n' && unicode.IsControl(c) {
			return ' '
		}
		return c
	}, strings.Join(kept, separator))
}
