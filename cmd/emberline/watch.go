package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
	"emberline/internal/profile"
)

type watchCmd struct {
	All bool `help:"Follow everybody's writes."`
	jsonFlag
	clientFlags
}

func (c *watchCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		// The position is taken first, so that nothing falls between catching up and following.
		status, err := d.Status(ctx)
		if err != nil {
			return err
		}
		if err := c.catchUp(ctx, d); err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "Watching %s. Press Ctrl-C to stop.\n", status.Replica)
		for event, err := range d.Events(ctx, client.Follow{After: strconv.FormatUint(status.Commit, 10)}) {
			if err == nil {
				err = c.report(d, event.Result)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// catchUp reports what became of the user's writes while nobody was watching.
func (c *watchCmd) catchUp(ctx context.Context, d *desk) error {
	for _, w := range d.profile.Writes {
		if w.Told.State == client.Committed {
			continue
		}
		r, err := d.Result(ctx, w.Told.ID)
		if err == nil {
			err = c.report(d, r)
		}
		if err != nil && !absent(err) {
			return err
		}
	}
	return nil
}

func (c *watchCmd) report(d *desk, r client.Result) error {
	if r.Outcome == client.Duplicate || r.Outcome == client.Conflict {
		return nil // a later copy leaves its id's result as it was
	}
	own, err := d.own(r.ID)
	if err != nil {
		return err
	}
	line := phrase.Result(r, time.Local)
	switch {
	case own == nil:
		if !c.All && !d.named(r.ID) {
			return nil
		}
	case phrase.Changed(own.Told, r):
		line = "CHANGED  " + line + "; it was " + phrase.Outcome(own.Told, time.Local)
	case own.Told.State == r.State:
		return nil
	}
	if err := c.print(r, []string{line}); err != nil {
		return err
	}
	if own != nil {
		d.told(r)
	}
	return nil
}

// named reports whether an id was assigned under this desk's name.
func (d *desk) named(id string) bool { return strings.HasPrefix(id, d.name+".") }

// own returns what the user was last told of a write, or nil if it is somebody else's. It
// reads the file again only where another terminal may have added to it.
func (d *desk) own(id string) (*profile.Write, error) {
	if !d.named(id) && d.profile.Find(id) == nil {
		return nil, nil
	}
	current, err := d.file.Load()
	return current.Find(id), err
}
