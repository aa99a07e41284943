package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

// versionFlag is shared by the commands that change a booking.
type versionFlag struct {
	IfVersion string `env:"-" placeholder:"ID" help:"Only if the booking still has this version, as 'show' prints it. The id of your own last change will do, even if that gets no slots."`
}

// A crew that is set for the whole machine is for booking, and must not relabel anything here.
type amendCmd struct {
	Booking string   `arg:"" predictor:"booking" help:"The booking's id."`
	Words   []string `arg:"" optional:"" name:"resource... window" predictor:"resource" help:"What it is to hold, as for book. Without them it keeps what it holds."`
	needFlags
	Rewrite     bool    `env:"-" help:"Also replace the time that is over, to correct the record. Otherwise that stays with the resource that worked it."`
	For         string  `env:"-" unshared:"" placeholder:"NAME" help:"For dispatchers: the token's name that is to own it from now on."`
	Crew        *string `env:"-" unshared:"" help:"Another crew. An empty one erases it."`
	Incident    *string `env:"-" unshared:"" help:"Another incident."`
	BookingNote *string `env:"-" placeholder:"NOTE" help:"Another note on the booking."`
	versionFlag
	notedFlags
}

func (c *amendCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) (err error) {
		amend := &client.Amend{Booking: c.Booking, For: c.For, Crew: c.Crew, Incident: c.Incident, Note: c.BookingNote, IfVersion: c.IfVersion}
		switch {
		case len(c.Words) > 0 || len(c.Else) > 0:
			amend.Needs, err = c.needs(ctx, d, c.Words, func(text string) (phrase.Window, error) { return d.windowFor(ctx, c.Booking, text) })
			if err == nil && !c.Rewrite {
				amend.Needs, err = c.keepWorked(ctx, d, amend.Needs)
			}
			amend.Keep, amend.HoldFirst = c.wishes()
		case c.For == "" && c.Crew == nil && c.Incident == nil && c.BookingNote == nil:
			err = invalidIf(errors.New("give a resource and a window, as in T-14 14:00-18:00, or --for, --crew, --incident or --booking-note"))
		}
		if err != nil {
			return err
		}
		defer warnOfUnknownOwner(ctx, d, c.For)
		defer warnOfUnknownFallbacks(ctx, d, amend.Needs)
		return c.submit(ctx, d, client.Write{Amend: amend})
	})
}

// keepWorked adds what the booking has worked to the typed needs. A repeat of the command adds the same.
func (c *amendCmd) keepWorked(ctx context.Context, d *desk, typed []client.Need) ([]client.Need, error) {
	if d.profile.Find(c.ID) == nil {
		// A book that was lost has worked nothing, and an amend that has overtaken its book must still be sent.
		if slots, stands, _ := d.lastSlots(ctx, c.Booking); stands {
			d.reading.Worked = phrase.Worked(slots, d.reading.Now)
		}
	}
	needs, kept, err := phrase.KeepWorked(typed, d.reading.Worked, time.Local)
	if err != nil {
		return nil, invalidIf(fmt.Errorf("nothing was changed: %w; if the record is wrong, add --rewrite", err))
	} else if kept != nil {
		fmt.Fprintf(os.Stderr, "The booking keeps the time that is over: %s. To replace that too, use --rewrite.\n", phrase.Plain(phrase.Slots(kept, time.Local)))
	}
	return needs, nil
}
