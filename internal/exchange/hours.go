package exchange

import (
	"cmp"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/fold"
)

// A timesheetLine is some time of one booking on one resource.
type timesheetLine struct {
	client.Booking
	client.Slot
	mark        string // empty for time that the booking holds
	incidentKey string
}

// WriteHours writes a row for each slot that a booking holds or may have worked, by incident, and after each incident a row with its totals.
// It counts only the part of a slot that clip returns, and leaves out one of which that is empty.
func (t *Timesheet) WriteHours(w io.Writer, now time.Time, clip func(client.Booking, client.Slot) client.Slot) error {
	var lines []timesheetLine
	for _, b := range t.bookings {
		add := func(labels []labelled, slots []client.Slot, mark string) {
			for _, l := range slices.Backward(labels) {
				for _, s := range since(slots, l.from) {
					if s = clip(l.Booking, s); s.Start.Before(s.End) {
						lines = append(lines, timesheetLine{l.Booking, s, mark, fold.Key(l.Incident)})
					}
				}
				slots = until(slots, l.from)
			}
		}
		counted := b.slots
		add(b.labels, counted, "")
		for _, l := range b.losses {
			slots := without(until(l.slots, cmp.Or(l.heard, now)), counted)
			add(b.labelsOf(l), slots, l.mark)
			counted = append(slices.Clip(counted), slots...)
		}
	}
	slices.SortFunc(lines, func(a, b timesheetLine) int {
		return cmp.Or(strings.Compare(a.incidentKey, b.incidentKey), a.Start.Compare(b.Start), strings.Compare(a.Resource, b.Resource), strings.Compare(a.ID, b.ID))
	})

	rows := [][]string{{"incident", "request", "booking", "resource", "crew", "owner", "start", "end", "hours", "lost_hours", "mark", "total_hours", "total_lost_hours"}}
	var held, lost int64 // seconds, since a mistyped year would overflow a Duration
	for i, l := range lines {
		length := l.End.Unix() - l.Start.Unix()
		cells := []string{hoursOf(length), ""}
		if l.mark == "" {
			held += length
		} else {
			cells, lost = []string{"", hoursOf(length)}, lost+length
		}
		rows = append(rows, []string{
			inert(l.Incident), inert(l.Request), inert(l.ID), inert(l.Resource), inert(l.Crew), inert(l.Owner),
			l.Start.UTC().Format(time.RFC3339), l.End.UTC().Format(time.RFC3339), cells[0], cells[1], l.mark, "", "",
		})
		if i+1 == len(lines) || lines[i+1].incidentKey != l.incidentKey {
			rows = append(rows, []string{inert(l.Incident), 10: "total", hoursOf(held), hoursOf(lost)})
			held, lost = 0, 0
		}
	}
	return writeSheet(w, rows)
}

func hoursOf(seconds int64) string { return strconv.FormatFloat(float64(seconds)/3600, 'f', 2, 64) }
