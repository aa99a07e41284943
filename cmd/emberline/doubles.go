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

// doublesMax is the API's largest page.
const doublesMax = 10_000

func (c *unfilledCmd) listDoubles(ctx context.Context, d *desk, filter client.UnfilledFilter) error {
	doubles, more, err := d.Doubles(ctx, filter, c.view(), client.PageSize(min(cmp.Or(max(c.Most, 0), doublesMax), doublesMax)))
	if err != nil || len(doubles) == 0 && !c.Doubles {
		return err
	} else if len(doubles) == 0 {
		return c.print(d, []client.Double{}, []string{"No request has more than one unit."})
	}
	if !c.Doubles {
		fmt.Println("\nThese requests may have more than one unit. To free one that is spare: emberline cancel BOOKING --keeping OTHER")
	}
	rows := [][]string{{"REQUEST", "INCIDENT", "HAS", "STATE", "OWNER", "CREW", "BOOKING"}}
	for _, double := range doubles {
		for _, b := range double.Bookings {
			rows = append(rows, []string{double.Request, b.Incident, phrase.Slots(b.Slots, time.Local), phrase.State(b.State), b.Owner, b.Crew, b.ID})
		}
	}
	if more > 0 {
		fmt.Fprintf(os.Stderr, "%d later doubles are not listed.\n", more)
	}
	return c.print(d, doubles, rows...)
}

func mayBeFilled(u client.Unfilled) string {
	var bookings []string
	for _, b := range u.MayBeFilledBy {
		bookings = append(bookings, fmt.Sprintf("%s (%s, %s)", b.ID, b.Slots[len(b.Slots)-1].Resource, cmp.Or(b.Incident, "no incident")))
	}
	return "may be filled by " + strings.Join(bookings, " or ")
}
