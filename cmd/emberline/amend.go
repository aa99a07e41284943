package main

import (
	"context"
	"errors"

	"github.com/alecthomas/kong"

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
	Rewrite     bool    `env:"-" help:"Also replace the time that is over, to correct the record. Otherwise that stays with the resource, the crew and the incident that it had."`
	For         string  `env:"-" unshared:"" placeholder:"NAME" help:"For dispatchers: the token's name that is to own it from now on."`
	Crew        *string `env:"-" unshared:"" help:"Another crew. An empty one erases it."`
	Incident    *string `env:"-" unshared:"" help:"Another incident."`
	BookingNote *string `env:"-" placeholder:"NOTE" help:"Another note on the booking."`
	versionFlag
	notedFlags
}

func (c *amendCmd) Run(ctx context.Context, h home, line *kong.Context) error {
	if !wasTyped(line, "else") { // a setting is for new bookings
		c.Else = nil
	}
	return c.at(h, func(d *desk) (err error) {
		amend := &client.Amend{Booking: c.Booking, For: c.For, Crew: c.Crew, Incident: c.Incident, Note: c.BookingNote, IfVersion: c.IfVersion, Rewrite: c.Rewrite, Override: c.Override}
		switch {
		case len(c.Words) > 0 || len(c.Else) > 0:
			amend.Needs, err = c.needs(ctx, d, c.Words, func(text string) (phrase.Window, error) { return d.windowFor(ctx, c.Booking, text, c.Rewrite) })
			if err == nil && !c.Rewrite {
				amend.Needs, err = d.restating(amend.Needs, d.overAtLevel3(ctx, c.ID, c.Booking))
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
