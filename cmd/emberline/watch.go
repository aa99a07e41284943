package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"emberline/client"
	"emberline/internal/phrase"
	"emberline/internal/profile"
)

// profilePoll is how often watch looks for writes that other commands have made.
const profilePoll = 250 * time.Millisecond

// changesLevel is the rules level from which replicas keep changes.
const changesLevel = 2

type watchCmd struct {
	All  bool `help:"Follow everybody's writes."`
	Seen bool `env:"-" help:"Acknowledge each change once it is printed. Use it only if somebody is reading."`
	jsonFlag
	clientFlags

	news news
}

func (c *watchCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		status, err := d.Status(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "Watching %s. Press Ctrl-C to stop.\n", status.Replica)
		c.news.printed = map[string]client.Change{}
		streams, ctx := errgroup.WithContext(ctx)
		streams.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = c.at(h, func(d *desk) error { return c.followOwn(ctx, d, status.Level >= changesLevel) })
			}
			return err
		})
		if c.All {
			streams.Go(func() error { return c.followOthers(ctx, d, status.Commit) })
		}
		return streams.Wait()
	})
}

// followOwn tells of the user's writes and bookings, starting with what changed while nobody
// was watching. It returns when another command makes a write, to be called again at a desk
// whose profile and session have that write.
func (c *watchCmd) followOwn(ctx context.Context, d *desk, changes bool) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		for ctx.Err() == nil && !d.outdated() {
			time.Sleep(profilePoll)
		}
		stop()
	}()
	follow := client.Follow{Interrupted: explainSilence()}
	if follow.Writes, follow.Bookings = d.profile.Open(); changes {
		follow.Changes = &ownChanges
	} else if len(follow.Writes)+len(follow.Bookings) == 0 {
		<-ctx.Done()
		return nil
	}
	for event, err := range d.Events(ctx, follow) {
		switch {
		case err != nil:
		case event.Kind == client.EventBooking:
			err = c.reportBooking(ctx, d, event)
		case event.Kind == client.EventChanges:
			err = c.reportChanges(ctx, d, event)
			if _, refused := errors.AsType[*client.Problem](err); err != nil && (!refused || errors.Is(err, client.ErrBehind)) {
				time.Sleep(profilePoll)
				return nil // a new stream starts with this event again
			}
		default:
			err = c.reportResult(d, event)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// outdated reports whether another command has made a write since the desk was opened.
func (d *desk) outdated() bool {
	now, err := d.file.Load()
	return err != nil || now.Newest() != d.profile.Newest()
}

func (c *watchCmd) reportResult(d *desk, event client.Event) error {
	r := event.Result
	own, err := d.own(r.ID)
	if own == nil || own.Told.State == client.Committed {
		return err
	}
	line := phrase.Result(r, time.Local)
	if profile.Changed(own.Told, r) {
		line = "CHANGED  " + line + "; it was " + phrase.Outcome(own.Told, time.Local)
	} else if r.State != client.Committed {
		return nil
	}
	return c.tell(d, event, r, line, func(p *profile.Profile) { p.Tell(r) })
}

func (c *watchCmd) reportBooking(ctx context.Context, d *desk, event client.Event) error {
	b := event.Booking
	own, err := d.own(b.ID)
	if own == nil || own.Holds == nil {
		return err // the user was last told that there is no booking, and its result will say otherwise
	}
	state := b.State
	if b.ServiceTentative {
		state = client.Tentative
	}
	now, was := phrase.Booking(b, time.Local), phrase.Booking(*own.Holds, time.Local)
	line := fmt.Sprintf("%s  %s  %s", b.ID, phrase.State(state), now)
	if now != was {
		// The user may have changed it, with a command that is only now saving the profile.
		if time.Sleep(profilePoll); d.outdated() {
			return nil
		}
		line = "CHANGED  " + line + "; it was " + was + c.news.why(ctx, d, b.ID)
	} else if !own.Unsettled || state != client.Committed {
		return nil
	}
	return c.tell(d, event, b, line, func(p *profile.Profile) {
		if w := p.Find(b.ID); w != nil {
			w.Holds, w.Unsettled = &b, state != client.Committed
		}
	})
}

// tell prints news of the user's own. It saves the session first, so that no other command goes
// back on the news, and the news itself last, so that an interrupt can repeat it but not lose it.
func (c *watchCmd) tell(d *desk, event client.Event, value any, line string, told func(*profile.Profile)) error {
	d.remember(nothing)
	if err := c.printEvent(event, value, line); err != nil {
		return err
	}
	d.remember(told)
	return nil
}

func (c *watchCmd) printEvent(event client.Event, value any, line string) error {
	if event.Stale {
		line = "STALE  " + line
	}
	return c.print(value, []string{line})
}

// followOthers prints the results of the writes that followOwn leaves out.
func (c *watchCmd) followOthers(ctx context.Context, d *desk, after uint64) error {
	var savedAt time.Time
	for event, err := range d.Events(ctx, client.Follow{After: strconv.FormatUint(after, 10), Interrupted: explainSilence()}) {
		if err != nil {
			return err
		}
		if time.Since(savedAt) > profilePoll { // there can be thousands of events a second
			d.remember(func(p *profile.Profile) { d.profile = *p })
			savedAt = time.Now()
		}
		r := event.Result
		if r.Outcome == client.Duplicate || r.Outcome == client.Conflict || d.profile.Find(r.ID) != nil {
			continue
		}
		if err := c.printEvent(event, r, phrase.Result(r, time.Local)); err != nil {
			return err
		}
	}
	return nil
}

// explainSilence returns a function that says, once, that a replica is behind the session. The
// stream keeps trying, and without a word the user would take its silence for good news.
func explainSilence() func(error) {
	var once sync.Once
	return func(err error) {
		if p, ok := errors.AsType[*client.Problem](err); ok && p.Missing != "" {
			once.Do(func() { fmt.Fprintln(os.Stderr, "Waiting:", withExitCode(err)) })
		}
	}
}

// own returns what the user was last told of a write, by any command, or nil if it is forgotten.
func (d *desk) own(id string) (*profile.Write, error) {
	current, err := d.file.Load()
	return current.Find(id), err
}
