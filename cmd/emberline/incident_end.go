package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/fold"
	"emberline/internal/phrase"
)

// endingsNamedMax is how many bookings the question names.
const endingsNamedMax = 30

// incidentFlags let a cancel or a release end many bookings.
type incidentFlags struct {
	Incident string `env:"-" unshared:"" help:"In place of an id: all the bookings of this incident. You are asked first."`
	Crew     string `env:"-" unshared:"" help:"With --incident: only this crew's."`
	Mine     bool   `env:"-" unshared:"" help:"With --incident: only those that your token's name owns."`
	During   string `env:"-" unshared:"" placeholder:"WINDOW" help:"With --incident: only those that overlap this window."`
	Yes      bool   `env:"-" unshared:"" help:"With --incident: don't ask."`
}

// check refuses a command that names both a booking and an incident, or neither.
func (f incidentFlags) check(booking string, version versionFlag, write writeFlags) error {
	switch byIncident := f.Incident != ""; {
	case byIncident == (booking != ""):
		return invalidIf(errors.New("give either the id of a booking, or --incident"))
	case !byIncident && f != incidentFlags{}:
		return invalidIf(errors.New("--crew, --mine, --during and --yes go with --incident"))
	case byIncident && fold.Key(f.Incident) == "":
		return invalidIf(errors.New("--incident: the name is blank"))
	case byIncident && (version.IfVersion != "" || write.ID != "" || write.Urgent):
		return invalidIf(errors.New("--if-version, --id and --urgent are for one booking"))
	}
	return nil
}

// An ending is the time from which an incident's bookings give their units back. What was worked before always stays.
type ending struct {
	from   time.Time
	stated bool // otherwise it is the present, and goes by the replica's clock
}

// write returns what ends a booking, provided that it is still as the user was shown it. A release that leaves nothing cancels.
func (e ending) write(b client.Booking) (w client.Write, verb string) {
	if w.Release = (&client.Release{Booking: b.ID, IfVersion: b.Version}); e.stated {
		w.Release.At = e.from
	}
	if phrase.Span(b.Slots).Start.Before(e.from) {
		return w, "release"
	}
	return w, "cancel"
}

// end ends the selected bookings, once the user has seen them and agreed.
func (f incidentFlags) end(ctx context.Context, d *desk, e ending, flags *notedFlags) error {
	selection := selectionFlags{During: f.During}
	filter, err := labelFlags{Incident: f.Incident, Crew: f.Crew, Mine: f.Mine}.filter(selection)
	if err != nil {
		return err
	}
	bookings, err := selection.selected(ctx, d, filter)
	if err != nil {
		return err
	}
	bookings = slices.DeleteFunc(bookings, func(b client.Booking) bool {
		return b.Status != client.Active || !phrase.Span(b.Slots).End.After(e.from)
	})
	if len(bookings) == 0 {
		return exitError{exitNotFound, fmt.Errorf("nothing was changed: this replica knows no such booking of %q with time to give back", f.Incident)}
	}
	// The list of changes has only what differs for a booking's owner, so it lacks a dispatcher's cancel that has not stood.
	s, verbs := series{again: "Repeating the command is harmless.", later: "`emberline watch` tells you if one is rejected after all. Its booking then stays in `emberline list --incident`"}, map[string]int{}
	for i, b := range bookings {
		if span := phrase.Span(b.Slots); span.Start.Before(d.minute()) && (!span.Start.Before(e.from) || !span.End.After(d.minute())) {
			return invalidIf(fmt.Errorf("nothing was changed: --at %s would erase time that %s has worked (%s); name a later time with its day, or release that booking by its id",
				e.from.Local().Format("2006-01-02T15:04"), b.ID, span.In(time.Local)))
		}
		w, verb := e.write(b)
		w.Note = flags.Note
		s.add(w, verb+" "+b.ID)
		if verbs[verb]++; i < endingsNamedMax && !f.Yes {
			fmt.Fprintln(os.Stderr, phrase.Plain(fmt.Sprintf("%-7s  %s  %s  %s", verb, b.ID, phrase.Booking(b, time.Local), b.Crew)))
		} else if i == endingsNamedMax && !f.Yes {
			fmt.Fprintf(os.Stderr, "and %d more\n", len(bookings)-i)
		}
	}
	what := fmt.Sprintf("This cancels %d bookings of %q, and releases %d from %s.", verbs["cancel"], f.Incident, verbs["release"], e.from.Local().Format("Mon 2006-01-02 15:04 MST"))
	if !f.Yes && (flags.JSON || !confirm(what+" Go on?")) {
		return invalidIf(errors.New("nothing was changed. " + what + " If you mean that, give --yes"))
	}
	if err = s.run(ctx, d, flags.waitFlags, flags.jsonFlag); errors.Is(err, client.ErrDenied) && !f.Mine {
		return fmt.Errorf("%w\nWith --mine the command takes only your own bookings", err)
	}
	// The writes are made, so a list that can't be read is no failure.
	if open, _ := client.Collect(d.Unfilled(ctx, client.UnfilledFilter{Incident: f.Incident, Crew: f.Crew, Mine: f.Mine})); len(open) > 0 {
		fmt.Fprintf(os.Stderr, "The incident still has unfilled requests (%d). `emberline unfilled` lists them, and `emberline cancel BOOKING` withdraws one.\n", len(open))
	}
	return err
}
