package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
	"emberline/internal/profile"
)

// waitFlags are shared by the commands that can wait for a commit.
type waitFlags struct {
	Wait    bool          `help:"Wait for the final result."`
	Timeout time.Duration `default:"2m" help:"The longest that --wait waits. Default: ${default}."`
}

// await returns a write's final result, or its tentative one once the time is up.
func (f waitFlags) await(ctx context.Context, d *desk, r client.Result) (client.Result, error) {
	return f.repeat(r, func(wait client.Option) (client.Result, error) { return d.Result(ctx, r.ID, wait) })
}

// awaitOwn is await for a write at hand. It asks by sending that again, since the id alone
// gives the result of whichever write has come first under it.
func (f waitFlags) awaitOwn(ctx context.Context, d *desk, w client.Write, r client.Result) (client.Result, error) {
	w.ID = r.ID
	r, err := f.repeat(r, func(wait client.Option) (client.Result, error) { return d.Submit(ctx, w, wait) })
	if errors.Is(err, client.ErrConflict) { // the other write got here between two of our requests
		return client.Result{ID: r.ID, State: client.Tentative, Outcome: client.Conflict}, nil
	}
	return r, err
}

// follow remembers a write that has been stored, and returns the result to report.
func (f waitFlags) follow(ctx context.Context, d *desk, w client.Write, r client.Result) (client.Result, error) {
	made := profile.Write{Books: w.Book != nil, Told: r}
	if w.Amend != nil {
		made.Changes = w.Amend.Booking
	} else if w.Cancel != nil {
		made.Changes = w.Cancel.Booking
	}
	d.remember(func(p *profile.Profile) { p.Add(made) })
	if !f.Wait || r.State == client.Committed {
		return r, nil
	}
	fmt.Fprintln(os.Stderr, phrase.Result(r, time.Local), "- waiting for the final result")
	r, err := f.awaitOwn(ctx, d, w, r)
	if err == nil {
		d.told(r)
	}
	return r, err
}

func (f waitFlags) repeat(r client.Result, ask func(wait client.Option) (client.Result, error)) (client.Result, error) {
	// A replica holds an answer for a limited time, so a long wait takes several.
	for deadline := time.Now().Add(f.Timeout); r.State != client.Committed && time.Now().Before(deadline); {
		next, err := ask(client.WaitCommitted(max(time.Until(deadline), 0)))
		if err != nil {
			return r, err
		}
		r = next
	}
	return r, nil
}

// failureOf turns a result into the command's exit code.
func (f waitFlags) failureOf(r client.Result) error {
	switch {
	case r.Outcome == client.Conflict:
		return exitError{exitRejected, fmt.Errorf("a different write has taken the id %s; make this one again under another", r.ID)}
	case f.Wait && r.State != client.Committed:
		return exitError{exitTentative, fmt.Errorf("%s is stored, but not final after %s; see `emberline status`", r.ID, f.Timeout)}
	case r.Outcome != client.Rejected:
		return nil
	case r.State == client.Committed:
		return exitError{exitRejected, errors.New("rejected")}
	}
	return exitError{exitRejected, errors.New("rejected for now; it is stored, and could yet succeed when it commits")}
}

// writeFlags are shared by the commands that make one write.
type writeFlags struct {
	ID     string `env:"-" help:"The write's id. Repeating a command with the same id takes effect once."`
	Urgent bool   `env:"-" help:"Let a book, an amend or a cancel pass the writes that are waiting at this site."`
	waitFlags
	jsonFlag
	clientFlags
}

// notedFlags are writeFlags for an operation that has no note of its own.
type notedFlags struct {
	Note string `env:"-" help:"Why you are doing this. It is kept in the log."`
	writeFlags
}

func (f *notedFlags) submit(ctx context.Context, d *desk, w client.Write) error {
	w.Note = f.Note
	return f.writeFlags.submit(ctx, d, w)
}

// submit sends a write and reports its result.
func (f *writeFlags) submit(ctx context.Context, d *desk, w client.Write) error {
	w.ID = f.ID
	var opts []client.Option
	if f.Urgent {
		opts = append(opts, client.Urgent())
	}
	r, err := d.Submit(ctx, d.number(w)[0], opts...)
	if err != nil {
		if p, answered := errors.AsType[*client.Problem](err); !answered || errors.Is(p, client.ErrBehind) {
			fmt.Fprintf(os.Stderr, "The write may have been stored. To be sure of one copy, repeat the command with --id %s\n", r.ID)
		}
		return err
	}
	if r.Queued != "" {
		fmt.Fprintf(os.Stderr, "It is stored, but must wait its turn: %s.\n", r.Queued)
	}
	if r, err = f.follow(ctx, d, w, r); err != nil {
		return err
	}
	if err := f.print(r, []string{phrase.Result(r, time.Local)}); err != nil {
		return err
	}
	if r.Outcome == client.Pending && !f.Stale {
		fmt.Fprintf(os.Stderr, "It is stored, but this replica is too far behind to say what it gets. For its best guess: emberline show %s --stale\n", r.ID)
	}
	if r.CoveredBy != "" && !f.JSON {
		fmt.Fprintln(os.Stderr, "Your site's hold keeps this for you. `emberline watch` tells you when it is final.")
	} else if r.State != client.Committed && !f.JSON {
		fmt.Fprintln(os.Stderr, "This may still change. `emberline watch` tells you if it does, and when it is final.")
	}
	return f.failureOf(r)
}
