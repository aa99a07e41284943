package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

// zoneFault says why TZ can't be used. A local time is then refused, and times are shown in UTC.
var zoneFault error

// adoptZone must run before anything reads the local time.
func adoptZone() {
	if tz, set := os.LookupEnv("TZ"); set {
		zone, err := phrase.Zone(tz)
		if zoneFault = invalidIf(err); err != nil {
			zone = time.UTC
		}
		time.Local = zone
	}
}

var warnOfZone = sync.OnceFunc(func() {
	if zoneFault != nil {
		fmt.Fprintf(os.Stderr, "emberline: warning: %v. Times are shown in UTC.\n", zoneFault)
	}
})

func invalidIf(err error) error {
	if err != nil {
		return exitError{exitInvalid, err}
	}
	return nil
}

func typedWindow(text string) (phrase.Typed, error) {
	typed, err := phrase.ParseWindow(text)
	if err == nil && typed.Local() {
		return typed, zoneFault
	}
	return typed, invalidIf(err)
}

// window reads the window of a write.
func (d *desk) window(text string) (phrase.Window, error) {
	return windowAt(text, d.reading.Now.Local())
}

func parseWindow(text string) (phrase.Window, error) { return windowAt(text, time.Now()) }

func windowAt(text string, now time.Time) (phrase.Window, error) {
	typed, err := typedWindow(text)
	if err != nil {
		return phrase.Window{}, err
	}
	window, err := typed.Next(now)
	if err == nil && typed.Dayless() && window.Start.Before(now) && window.Start.Day() != now.Day() {
		fmt.Fprintf(os.Stderr, "%s is taken to have begun yesterday. For the next one, write \"today %[1]s\".\n", text)
	}
	return window, invalidIf(err)
}

// windowFor reads the window of an amend, whose day is that of its booking unless it names one.
func (d *desk) windowFor(ctx context.Context, booking, text string, rewrite bool) (phrase.Window, error) {
	typed, err := typedWindow(text)
	if err != nil {
		return phrase.Window{}, err
	}
	var held phrase.Window
	if typed.Dayless() {
		if held, err = d.held(ctx, booking, text); err != nil {
			return held, err
		}
	}
	read := typed.Replacing
	if rewrite {
		read = typed.Correcting
	}
	window, err := read(held, d.reading.Now.Local())
	return window, invalidIf(err)
}

// timeIn reads a time, which lies within a booking unless it names its day.
func (d *desk) timeIn(ctx context.Context, booking, text string) (time.Time, error) {
	return d.timeWithin(text, func() (phrase.Window, error) { return d.held(ctx, booking, text) })
}

// timeWithin reads a time. If that has no day, it lies within a window.
func (d *desk) timeWithin(text string, window func() (phrase.Window, error)) (time.Time, error) {
	moment, err := phrase.ParseMoment(text)
	if err != nil {
		return time.Time{}, invalidIf(err)
	} else if moment.Local() && zoneFault != nil {
		return time.Time{}, zoneFault
	}
	var held phrase.Window
	if moment.Dayless() {
		if held, err = window(); err != nil {
			return time.Time{}, err
		}
	}
	t, err := moment.Within(held, d.reading.Now.Local())
	return t, invalidIf(err)
}

// held returns the span of a booking, which is to give a day to some text. A repeat of the command gets the same.
// No stale answer will do, since nothing in the write would show that the booking had moved to another day.
func (d *desk) held(ctx context.Context, id, text string) (phrase.Window, error) {
	if d.reading.HeldFrom.IsZero() {
		b, err := d.current.Booking(ctx, id, client.Timeout(lagPatience))
		if len(b.Slots) == 0 && (err == nil || absent(err)) { // it has been lost, and an edit may yet make it
			b.Slots = d.lastTold(id)
		}
		if len(b.Slots) == 0 {
			if errors.Is(err, client.ErrBehind) { // whose usual advice is --stale
				err = exitError{exitUnavailable, errors.New("this replica is behind")}
			}
			err = cmp.Or(err, invalidIf(errors.New("it holds nothing")))
			return phrase.Window{}, fmt.Errorf("the day of %s is not known here, so name the day that it is on, as in YYYY-MM-DDT%s: %w", id, text, err)
		}
		span := phrase.Current(b.Slots, d.reading.Now)
		d.reading.HeldFrom, d.reading.HeldUntil = span.Start, span.End
	}
	return phrase.Window{Start: d.reading.HeldFrom, End: d.reading.HeldUntil}, nil
}

// lastTold returns what a booking that was made from this home was last seen to hold.
func (d *desk) lastTold(id string) []client.Slot {
	own := d.profile.Find(id)
	if own == nil {
		return nil
	} else if own.Holds != nil {
		return own.Holds.Slots
	}
	return own.Told.Slots
}
