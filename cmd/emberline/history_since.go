package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

// handOver lists what has become of bookings since a time.
func (c *historyCmd) handOver(ctx context.Context, d *desk) error {
	since, err := d.pastTime(c.Since)
	if err != nil {
		return fmt.Errorf("--since: %w", err)
	} else if c.Subject != "" {
		if _, err := d.Resource(ctx, c.Subject); err != nil {
			return err
		}
	}
	filter := client.HistoryFilter{Owner: c.Owner, Crew: c.Crew, Incident: c.Incident, Mine: c.Mine, Resource: c.Subject}
	partial := false
	all, err := client.Collect(d.HistorySince(ctx, since, filter, client.PageSize(10_000), client.OnForgotten(func(time.Time) { partial = true })))
	if err != nil {
		return err
	} else if partial {
		fmt.Fprintln(os.Stderr, "This list may have gaps, since this replica has forgotten what happened before the last archive. Ask a voter.")
	}
	const layout = "Mon 2006-01-02 15:04"
	rows := [][]string{{"WHEN", "STATE", "BY", "WHAT", "NOW", "WAS", "OWNER", "CREW", "INCIDENT", "BOOKING", "WHY"}}
	for _, h := range all {
		was := phrase.Was(client.Change{Was: h.Was, Asked: h.Asked}, time.Local)
		what, why := happeningWords(&h)
		rows = append(rows, []string{h.At.Local().Format(layout), phrase.State(h.State), h.By, what, phrase.Slots(h.Now, time.Local), was, h.Owner, h.Crew, h.Incident, h.Booking, why})
	}
	if len(all) == 0 {
		d.warnOfUnknownIncident(ctx, c.Incident)
		all, rows = []client.Happening{}, [][]string{{fmt.Sprintf("Nothing since %s.", since.Local().Format(layout+" MST"))}}
	}
	return c.print(d, all, rows...)
}

func happeningWords(h *client.Happening) (what, why string) {
	if what = h.What; h.Rewrite && what == "cancelled" {
		what = "erased"
	} else if h.Rewrite {
		what = "corrected"
	}
	if why = strings.ReplaceAll(string(h.Cause), "_", " "); why != "" && len(h.Now) > 0 {
		why = "first choice: " + why
	}
	for i, was := range [...]*string{h.WasOwner, h.WasCrew, h.WasIncident} {
		if was != nil {
			why += fmt.Sprintf(" (the %s was %s)", [...]string{"owner", "crew", "incident"}[i], cmp.Or(*was, "none"))
		}
	}
	return what, strings.Join(strings.Fields(why+" "+h.Reason+" "+h.Note+overrideWords(h.Override)), " ")
}

// pastTime reads a length of time before now, or a time. One without a day is within the last 24 hours.
func (d *desk) pastTime(text string) (time.Time, error) {
	now := d.reading.Now
	if ago, err := phrase.Length(text); err == nil && ago > 0 {
		return now.Add(-ago), nil
	}
	return d.timeWithin(text, func() (phrase.Window, error) {
		return phrase.Window{Start: now.Add(time.Minute - 24*time.Hour), End: now}, nil
	})
}
