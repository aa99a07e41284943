package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"emberline/client"
	"emberline/internal/exchange"
	"emberline/internal/fold"
	"emberline/internal/phrase"
)

type incidentCmd struct {
	List   incidentListCmd   `cmd:"" default:"withargs" help:"List the registered incidents, by priority."`
	Put    incidentPutCmd    `cmd:"" help:"Register an incident, or change its place or its priority."`
	Remove incidentRemoveCmd `cmd:"" help:"Take an incident out of the register. Its bookings stay."`
}

func (*incidentCmd) Help() string {
	return `The searches of a registered incident's bookings measure from its place, unless they have --near. Its priority orders the lists and suggests diverts, and never changes a result.

Examples:
  emberline incident put Cedar 44.06,-121.31 --priority 1
  emberline incident put Cedar --priority 3`
}

type incidentListCmd struct {
	viewFlag
	jsonFlag
	clientFlags
}

func (c *incidentListCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		incidents, err := d.Incidents(ctx, c.view())
		if err != nil {
			return err
		}
		rows := [][]string{{"INCIDENT", "PRIORITY", "PLACE", "STATE"}}
		for _, i := range incidents {
			priority := "-"
			if i.Priority != 0 {
				priority = fmt.Sprint(i.Priority)
			}
			rows = append(rows, []string{i.Name, priority, fmt.Sprintf("%.4f,%.4f", i.Lat, i.Lon), phrase.State(i.State)})
		}
		return c.print(d, incidents, rows...)
	})
}

type incidentPutCmd struct {
	Incident string `arg:"" help:"Its name, as bookings give it."`
	Place    string `arg:"" optional:"" predictor:"resource" help:"Where it is, as LAT,LON or a resource that is there. Default: where it was."`
	Priority *int32 `env:"-" unshared:"" help:"1 is the highest, 5 the lowest, and 0 is none. Default: as it was."`
	Far      bool   `env:"-" unshared:"" help:"Take a place that looks like a mistake: 0,0, or one that is thousands of km from the fleet."`
	notedFlags
}

func (c *incidentPutCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		old, err := d.incident(ctx, c.Incident)
		if err != nil {
			return err
		} else if old.Name == "" && c.Place == "" {
			return invalidIf(fmt.Errorf("%q is not registered here, so give its place too", c.Incident))
		} else if c.Place == "" && c.Priority == nil {
			return invalidIf(errors.New("give a new place or --priority"))
		}
		var left []string
		if (c.Place == "" || c.Priority == nil) && d.hasMends(ctx) { // this replica may not have heard of a change to the other field
			old, left = client.Incident{}, []string{"priority"}
			if c.Place == "" {
				left[0] = "position"
			}
		} else if c.Place == "" || c.Priority == nil {
			_, _ = d.AllowStale(warnStale).Incidents(ctx, client.Timeout(0)) // only to warn that the other field may be an old one
		}
		put := &client.PutIncident{Name: c.Incident, Lat: old.Lat, Lon: old.Lon, Priority: *cmp.Or(c.Priority, &old.Priority)}
		if c.Place != "" {
			at, err := locate(ctx, d, c.Place)
			if err != nil {
				return err
			}
			fleet, _, _ := d.fleet(ctx) // if the replica can't be read, the write reports that
			if err := exchange.AreaOf(fleet, nil).Doubt(*at); err != nil && !c.Far {
				return invalidIf(fmt.Errorf("%s was not registered: %w; give --far if it is really there", c.Incident, err))
			}
			put.Lat, put.Lon = at.Lat, at.Lon
		}
		return c.submit(ctx, d, client.Write{PutIncident: put, Leave: left})
	})
}

type incidentRemoveCmd struct {
	Incident string `arg:"" help:"Its name."`
	notedFlags
}

func (c *incidentRemoveCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		if known, err := d.incident(ctx, c.Incident); err != nil {
			return err
		} else if known.Name == "" && d.profile.Find(c.ID) == nil {
			return exitError{exitNotFound, fmt.Errorf("%q is not registered here; `emberline incident` lists those that are", c.Incident)}
		}
		return c.submit(ctx, d, client.Write{PutIncident: &client.PutIncident{Name: c.Incident, Remove: true}})
	})
}

// incident returns the registered one of a name, even from a replica that is behind. It has no name if there is none.
func (d *desk) incident(ctx context.Context, name string) (client.Incident, error) {
	all, err := d.AllowStale(func() {}).Incidents(ctx, client.Timeout(0))
	if i := slices.IndexFunc(all, func(i client.Incident) bool { return fold.Same(i.Name, name) }); i >= 0 {
		return all[i], nil
	}
	return client.Incident{}, err
}

func (d *desk) registersIncidents(ctx context.Context) bool {
	all, _ := d.Incidents(ctx, client.Timeout(0)) // a replica that can't say gives no ground for a warning
	return len(all) > 0
}

// warnOfUnknownIncident is for a selection by incident that has found nothing, which may be for a slip in its name.
func (d *desk) warnOfUnknownIncident(ctx context.Context, name string) {
	if name == "" {
		return
	} else if known, err := d.incident(ctx, name); err != nil || known.Name != "" {
		return
	}
	for range d.Bookings(ctx, client.Filter{Incident: name}, client.PageSize(1), client.Timeout(0)) {
		return // it has a booking, or the replica can't say
	}
	fmt.Fprintf(os.Stderr, "emberline: warning: no incident %q is registered here, and none has a booking; check its spelling\n", name)
}

// withPriority adds an incident's priority to its name.
func withPriority(incident string, priority int32) string {
	if priority == 0 {
		return incident
	}
	return fmt.Sprintf("%s (P%d)", incident, priority)
}
