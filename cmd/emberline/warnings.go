package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

type warningsCmd struct {
	selectionFlags
	jsonFlag
	clientFlags
}

func (*warningsCmd) Help() string {
	return `Without --during this looks at all the time to come. A unit is beyond a limit if a dispatcher has overridden that, if a hold covered its booking, or if it was booked before the limit was set.

Two slots are too far apart if the unit can't get from one registered incident to the next in a straight line, at 100 km/h or at its attribute speed_kmh.`
}

func (c *warningsCmd) Run(ctx context.Context, h home) error {
	window, err := c.window()
	if err != nil {
		return err
	}
	return c.at(h, func(d *desk) error {
		found, err := d.Warnings(ctx, window.Start, window.End, c.view(), client.PageSize(client.BatchMax))
		if err != nil {
			return err
		} else if found.More > 0 {
			fmt.Fprintf(os.Stderr, "%d later warnings are not listed; give --during.\n", found.More)
		}
		rows := [][]string{{"No warnings."}}
		if len(found.Warnings) > 0 {
			rows = [][]string{{"WARNING", "BOOKINGS"}}
		}
		for _, w := range found.Warnings {
			rows = append(rows, []string{phrase.Warning(w, time.Local), strings.Join(w.Bookings, " ")})
		}
		return c.print(d, found.Warnings, rows...)
	})
}

// tellWarnings prints those of some results and of their steps, each once.
func tellWarnings(results ...client.Result) {
	told := map[string]bool{}
	for _, r := range results {
		for _, part := range append([]client.Result{r}, r.Steps...) {
			for _, w := range part.Warnings {
				if !told[w.Text] {
					told[w.Text] = true
					fmt.Fprintln(os.Stderr, "emberline: warning:", phrase.Warning(w, time.Local))
				}
			}
		}
	}
}
