package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"emberline/client"
)

type planCmd struct {
	File   *os.File `arg:"" help:"A JSON list of alternatives, or - for standard input."`
	NoKeep bool     `help:"Take the best alternative at the time of the commit, even if the first answer could stand."`
	notedFlags
}

func (*planCmd) Help() string {
	return `The first alternative whose "if" is true, and all of whose steps succeed, takes effect whole. If there is none, nothing changes. A step is a book, an amend, a cancel or a release, as the HTTP API has them:

  [{"if": "stands('e41:7')",
    "do": [{"cancel": {"booking": "e41:5"}}, {"book": {"needs": [...]}}]},
   {"do": [{"book": {"needs": [...]}}]}]

A condition is CEL, and can call stands(booking), holds(booking, resource), free(resource, start, end) and units(incident, kind, start, end).`
}

func (c *planCmd) Run(ctx context.Context, h home) error {
	defer c.File.Close()
	w := client.Write{Keep: new(!c.NoKeep)}
	text := transform.NewReader(c.File, unicode.BOMOverride(transform.Nop))
	if err := json.UnmarshalRead(text, &w.Plan, json.RejectUnknownMembers(true)); err != nil {
		return invalidIf(fmt.Errorf("%s is not a JSON list of alternatives, as in --help: %w", c.File.Name(), err))
	} else if len(w.Plan) == 0 {
		return invalidIf(fmt.Errorf("%s has no alternative", c.File.Name()))
	}
	return c.at(h, func(d *desk) error { return c.submit(ctx, d, w) })
}

type swapCmd struct {
	Booking string `arg:"" predictor:"booking" help:"The id of one booking."`
	Other   string `arg:"" predictor:"booking" help:"That of the other."`
	notedFlags
}

func (*swapCmd) Help() string {
	return `Each booking keeps its hours, and gets the other's resource for those that are still to come. If either can't, or somebody changes one meanwhile, both stay as they are.`
}

func (c *swapCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) (err error) {
		if d.reading.Of(c.Booking, c.Other); d.reading.Swaps != nil { // a repeat would find what its first attempt has left
			return c.submit(ctx, d, client.AllOrNone(d.reading.Swaps...))
		}
		var bookings [2]client.Booking
		var units [2]string
		for i, id := range [...]string{c.Booking, c.Other} {
			if bookings[i], err = d.Booking(ctx, id); err != nil {
				return err
			} else if c.ID != "" && bookings[i].Version == fmt.Sprint(c.ID, ".", i) { // the same words would now swap them back
				return (&showCmd{ID: c.ID, waitFlags: c.waitFlags, jsonFlag: c.jsonFlag}).show(ctx, d)
			} else if units[i], err = unitToCome(bookings[i], d.reading.Now); err != nil {
				return invalidIf(fmt.Errorf("nothing was swapped: %s %w", id, err))
			}
		}
		if units[0] == units[1] {
			return invalidIf(fmt.Errorf("nothing was swapped: both have %s", units[0]))
		}
		d.reading.Swaps = []client.Step{takeOver(ctx, d, bookings[0], units[1]), takeOver(ctx, d, bookings[1], units[0])}
		return c.submit(ctx, d, client.AllOrNone(d.reading.Swaps...))
	})
}

// unitToCome returns the one resource that a booking has from now on.
func unitToCome(b client.Booking, now time.Time) (unit string, err error) {
	for _, s := range b.Slots {
		if !s.End.After(now) {
			continue
		} else if unit != "" && unit != s.Resource {
			return "", fmt.Errorf("has both %s and %s; say what each is to hold with `emberline plan`", unit, s.Resource)
		}
		unit = s.Resource
	}
	if unit == "" {
		return "", errors.New("holds nothing that is still to come")
	}
	return unit, nil
}

// takeOver returns the amend by which a resource works all that a booking has left.
func takeOver(ctx context.Context, d *desk, b client.Booking, unit string) client.Step {
	amend := &client.Amend{Booking: b.ID, IfVersion: b.Version}
	for _, s := range b.Slots {
		if s.End.After(d.reading.Now) {
			s.Resource = unit
		}
		amend.Needs = append(amend.Needs, client.Need{Resource: s.Resource, Start: s.Start, End: s.End})
	}
	if d.replacesPast(ctx) {
		amend.Needs, _ = d.restating(amend.Needs, d.over(b.Slots)) // some are still to come
	}
	return client.Step{Amend: amend}
}
