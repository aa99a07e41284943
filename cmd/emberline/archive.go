package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"emberline/client"
)

type archiveCmd struct {
	Before  string        `required:"" env:"-" placeholder:"DATE" help:"The first day that stays open, such as 2027-12-01, in this machine's time zone. An RFC 3339 time will do too."`
	Yes     bool          `env:"-" help:"Don't ask, even if that is in the future."`
	Timeout time.Duration `default:"2m" help:"How long to wait for the commit."`
	jsonFlag
	clientFlags
}

func (c *archiveCmd) Run(ctx context.Context, h home) error {
	before, err := time.ParseInLocation(time.DateOnly, c.Before, time.Local)
	if err == nil && zoneFault != nil {
		return zoneFault
	} else if err != nil {
		before, err = time.Parse(time.RFC3339, c.Before)
	}
	if err != nil {
		return exitError{exitInvalid, fmt.Errorf("%q is not a date; give one such as 2027-12-01", c.Before)}
	}
	when := before.Format(time.RFC3339)
	if before.After(time.Now()) && !c.Yes && !confirm("Nothing that starts before "+when+" could ever be booked again. Go on?") {
		return exitError{exitInvalid, errors.New(when + " is in the future, and an archive can't be undone; nothing has changed, and --yes goes on all the same")}
	}
	return c.at(h, func(d *desk) error {
		wait, w := waitFlags{Wait: true, Timeout: c.Timeout}, client.Write{Archive: &client.Archive{Before: before}}
		r, err := d.Submit(ctx, w)
		if err != nil {
			return unsure(err)
		}
		r, err = wait.await(ctx, d, r)
		switch {
		case err != nil:
			return err
		case r.State == client.Committed && r.Outcome == client.Rejected:
			return exitError{exitRejected, errors.New("nothing has been archived: " + r.Reason)}
		case r.State != client.Committed:
			return wait.failureOf(r)
		}
		return c.print(d, r, []string{fmt.Sprintf("The time before %s is archived, as of commit %d.", when, r.Commit),
			"Back up the voters again now. Each waits for that before it lets its camps and their laptops forget the old season."})
	})
}
