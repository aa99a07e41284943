package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/fold"
	"emberline/internal/phrase"
)

// repeatFlags turn one booking into a plan of shifts.
type repeatFlags struct {
	Repeat    *int `env:"-" unshared:"" xor:"series" placeholder:"DAYS" help:"Book the same hours on this many days in a row. Each day and resource is then a booking of its own."`
	AllOrNone bool `env:"-" unshared:"" help:"With --repeat: book none unless all can be had."`
}

// repeat books each of a book's needs by itself, on each day.
func (c *bookCmd) repeat(ctx context.Context, d *desk, book client.Book, typed phrase.Typed) error {
	first, days := phrase.Window{Start: book.Needs[0].Start, End: book.Needs[0].End}, *c.Repeat
	if days < 1 || days > client.BatchMax/len(book.Needs) {
		return invalidIf(fmt.Errorf("--repeat: give from 1 to %d days, since one command makes at most %d bookings", client.BatchMax/len(book.Needs), client.BatchMax))
	} else if c.Urgent || c.Request != "" {
		return invalidIf(errors.New("--urgent and --request are for one booking; book the first shift by itself"))
	}
	id := cmp.Or(c.ID, d.NewID())
	s, next := series{again: "To be sure of one copy of each, repeat the command with --id " + id}, countFrom(id)
	if c.AllOrNone {
		id = next() // a plan comes before its steps, so that its own id repeats it
	}
	var last phrase.Window
	for day := range days {
		window, err := typed.DaysLater(first, day, time.Local)
		if err == nil && day > 0 {
			if err = zoneFault; window.Start.Before(last.End) {
				err = errors.New("the window is longer than a day, so the shifts would overlap")
			}
		}
		if last = window; err != nil {
			return invalidIf(fmt.Errorf("--repeat: %w", err))
		}
		seen := map[string]int{}
		for _, need := range book.Needs {
			one := book
			need.Start, need.End = window.Start, window.End
			one.Needs = []client.Need{need}
			one.Request = shiftRequest(one, client.NameIn(d.file.Bearer))
			if seen[one.Request]++; one.Request != "" && seen[one.Request] > 1 { // as with --count
				one.Request += fmt.Sprint(".", seen[one.Request])
			}
			s.add(client.Write{ID: next(), Book: &one}, needInWords(need))
		}
	}
	if c.AllOrNone {
		return s.runAsPlan(ctx, d, id, c.waitFlags, c.jsonFlag)
	}
	return underGivenID(c.ID, s.run(ctx, d, c.waitFlags, c.jsonFlag))
}

// shiftRequest names the request of a planned shift by its unit, hours and crew. So a shift that is planned twice, on devices
// that can't see each other, gets one unit. The page's shifts.js gives the same name. A crew may well want any tender twice, so that has none.
func shiftRequest(book client.Book, user string) string {
	need, sum := book.Needs[0], fnv.New64a()
	if need.Resource == "" {
		return ""
	}
	fmt.Fprintln(sum, fold.Key(need.Resource), need.Start.Unix(), need.End.Unix(), cmp.Or(fold.Key(book.Crew), book.For, user))
	return fmt.Sprintf("%s%x", booking.ShiftPrefix, sum.Sum64())
}

func needInWords(n client.Need) string {
	if i := slices.IndexFunc(n.Else, func(f client.Fallback) bool { return f.Kind != "" }); n.Resource == "" && i >= 0 {
		n.Resource = "any " + n.Else[i].Kind
	}
	return n.Resource + " " + phrase.Window{Start: n.Start, End: n.End}.In(time.Local)
}
