package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"emberline/client"
	"emberline/internal/demand"
	"emberline/internal/phrase"
	"emberline/internal/schema"
)

type holdCmd struct {
	List    holdListCmd    `cmd:"" default:"withargs" help:"List the holds."`
	Put     holdPutCmd     `cmd:"" help:"Make a hold, or replace the one with this name."`
	End     holdEndCmd     `cmd:"" help:"End a hold. The bookings in it stay."`
	Suggest holdSuggestCmd `cmd:"" help:"Say which resources a site has wanted more than any other site has. Ask at a voter."`
}

func (*holdCmd) Help() string {
	return `Examples:
  emberline hold put ridge-tenders camp-1 now+72h T-14 T-22 --wait
  emberline hold suggest camp-1 --quiet | emberline hold put ridge camp-1 now+72h -
  emberline hold end ridge-tenders`
}

type holdListCmd struct {
	Site string `env:"-" name:"for" placeholder:"SITE" help:"Only this site's."`
	viewFlag
	jsonFlag
	clientFlags
}

func (c *holdListCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		holds, err := client.Collect(d.Holds(ctx, c.Site, c.view()))
		if err != nil {
			return err
		}
		const namedMax = 6
		rows := [][]string{{"HOLD", "STATE", "SITE", "WHEN", "NOW", "WINDOW", "RESOURCES"}}
		for _, hold := range holds {
			now, resources := "dormant", strings.Join(hold.Resources[:min(len(hold.Resources), namedMax)], " ")
			if !hold.End.After(time.Now()) {
				now = "over"
			} else if hold.InForce {
				now = "IN FORCE"
			}
			if more := len(hold.Resources) - namedMax; more > 0 {
				resources += fmt.Sprintf(" and %d more", more)
			}
			window := phrase.Window{Start: hold.Start, End: hold.End}.In(time.Local)
			rows = append(rows, []string{hold.ID, phrase.State(hold.State), hold.Site, string(hold.When), now, window, resources})
		}
		return c.print(d, holds, rows...)
	})
}

type holdPutCmd struct {
	Hold      string   `arg:"" help:"A name for the hold."`
	Site      string   `arg:"" help:"The site that it is for, as 'status' at a voter lists it."`
	Window    string   `arg:"" help:"The times of the slots that it covers, in local time."`
	Resources []string `arg:"" predictor:"resource" help:"What to hold. - reads them from standard input, one on each line."`
	Always    bool     `env:"-" help:"Keep other sites out even while this one is connected."`
	notedFlags
}

func (c *holdPutCmd) Run(ctx context.Context, h home) error {
	if slices.Equal(c.Resources, []string{"-"}) {
		text, err := io.ReadAll(os.Stdin)
		if err != nil {
			return err
		}
		if c.Resources = strings.FieldsFunc(string(text), unicode.IsControl); len(c.Resources) == 0 { // which would end the hold
			return exitError{exitInvalid, errors.New("standard input names no resources")}
		}
	}
	return c.at(h, func(d *desk) error {
		window, err := d.window(c.Window)
		if err != nil {
			return err
		}
		hold := &client.PutHold{ID: c.Hold, Site: c.Site, Resources: c.Resources, Start: window.Start, End: window.End, When: client.CutOff}
		if c.Always {
			hold.When = client.Always
		}
		warnOfUnknownSite(ctx, d, c.Site)
		return c.submit(ctx, d, client.Write{PutHold: hold})
	})
}

// warnOfUnknownSite catches a typo. A site that doesn't exist is cut off for ever.
func warnOfUnknownSite(ctx context.Context, d *desk, site string) {
	replicas, err := d.Replicas(ctx)
	for _, r := range replicas.Replicas {
		if r.Site == site {
			return
		}
	}
	if err == nil {
		fmt.Fprintf(os.Stderr, "This replica has heard of no site %q. If there is none, the hold will keep everybody out.\n", site)
	}
}

type holdEndCmd struct {
	Hold  string `arg:"" help:"The hold's name."`
	Force bool   `env:"-" help:"End it even if this replica hasn't heard of it yet."`
	notedFlags
}

func (c *holdEndCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		// It is always applied, so a mistyped name would pass for success. A replica that can't say must still take the write.
		if !c.Force && d.profile.Find(c.ID) == nil {
			known, err := d.knowsHold(ctx, c.Hold)
			if warnIfBehind(err, c.Hold); err == nil && !known {
				return exitError{exitNotFound, fmt.Errorf("this replica knows no hold %q; `emberline hold` lists them, and --force ends it unseen", c.Hold)}
			}
		}
		return c.submit(ctx, d, client.Write{PutHold: client.EndHold(c.Hold)})
	})
}

func (d *desk) knowsHold(ctx context.Context, id string) (bool, error) {
	holds, err := client.Collect(d.Holds(ctx, "", client.Timeout(0)))
	return slices.ContainsFunc(holds, func(h client.Hold) bool { return h.ID == id }), err
}

type holdSuggestCmd struct {
	Site   string `arg:"" help:"The site to hold resources for."`
	Most   int    `env:"-" help:"Suggest at most this many. Default: a sixth of the fleet."`
	Recent uint64 `env:"-" default:"100000" help:"Look at this many of the latest commits. Default: ${default}."`
	Quiet  bool   `env:"-" help:"Print only the resources, one on each line, for 'hold put'."`
	jsonFlag
	clientFlags
}

func (c *holdSuggestCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		uses, err := c.suggest(ctx, d)
		if err != nil {
			return err
		}
		if c.Quiet {
			return c.print(d, demand.Resources(uses), slices.Collect(slices.Chunk(demand.Resources(uses), 1))...)
		}
		rows := [][]string{{"RESOURCE", "WANTED BY " + c.Site, "BY OTHERS"}}
		for _, u := range uses {
			rows = append(rows, []string{u.Resource, strconv.Itoa(u.Own), strconv.Itoa(u.Others)})
		}
		return c.print(d, uses, rows...)
	})
}

func (c *holdSuggestCmd) suggest(ctx context.Context, d *desk) ([]demand.Use, error) {
	status, err := d.Status(ctx)
	if err != nil {
		return nil, err
	} else if status.Role != "voter" {
		return nil, exitError{exitInvalid, errors.New("only a voter keeps the requests of all sites; give --url of one")}
	}
	fleet, err := fleetIDs(ctx, d)
	if err != nil {
		return nil, err
	}
	var tally demand.Tally
	tally.Know(fleet)
	for e, err := range d.Log(ctx, max(status.Truncated, status.Commit-min(status.Commit, c.Recent))) {
		if err != nil {
			return nil, err
		}
		tally.Add(e)
	}
	if c.Most <= 0 {
		c.Most = (len(fleet) + 5) / 6
	}
	known := map[string]bool{}
	for _, id := range fleet {
		known[id] = true
	}
	uses := slices.DeleteFunc(tally.Suggest(c.Site, math.MaxInt), func(u demand.Use) bool { return !known[u.Resource] })
	return uses[:min(len(uses), c.Most, schema.HoldResourcesMax)], nil
}
