package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

// reachFlag says how far to look for a unit in the place of one that a request could not get.
type reachFlag struct {
	Within float64 `default:"100" env:"-" placeholder:"KM" help:"How far to look for a unit like the one that was wanted. Default: ${default}."`
}

// searchFor returns a search for what is like a need's first choice, from where the crew asked. It has no kind if that is a resource which the fleet lacks.
func (f reachFlag) searchFor(ctx context.Context, d *desk, u *client.Unfilled, n client.Need) (client.Fallback, error) {
	if n.Resource == "" {
		search := n.Else[0]
		search.WithinKM = max(search.WithinKM, f.Within)
		return search, nil
	}
	r, err := d.Resource(ctx, n.Resource)
	if absent(err) {
		return client.Fallback{}, nil
	}
	near := &client.Point{Lat: r.Lat, Lon: r.Lon}
	if i := slices.IndexFunc(u.Places, func(p client.Place) bool { return p.Resource == n.Resource }); i >= 0 {
		near = &u.Places[i].Point
	}
	search := client.Fallback{Kind: r.Kind, Tags: r.Tags, Near: near, WithinKM: f.Within}
	if len(n.Else) > 0 { // the crew has said what it would take instead
		search.Tags, search.Where = n.Else[0].Tags, n.Else[0].Where
	}
	return search, err
}

type unfilledCmd struct {
	Kind    string `env:"-" help:"Only the requests for this kind of unit."`
	Most    int    `env:"-" default:"50" help:"List no more than this many, or all with 0. Default: ${default}."`
	Doubles bool   `env:"-" help:"List only the requests that may have more than one unit."`
	labelFlags
	reachFlag
	viewFlag
	jsonFlag
	clientFlags
}

func (*unfilledCmd) Help() string {
	return `A request is listed if it was refused, lost or diverted, no active booking fills it, and its time is not over. FREE has the nearest units of the same kind and tags.

"emberline fill REQUEST" books one, "emberline fill --all" as many as it can, and "emberline cancel BOOKING" withdraws it.

Below those come the doubles: bookings with one owner and number, at the same time. Cancel the one that is spare.`
}

func (c *unfilledCmd) Run(ctx context.Context, h home) error {
	return c.at(h, func(d *desk) error {
		filter := client.UnfilledFilter{Owner: c.Owner, Crew: c.Crew, Incident: c.Incident, Kind: c.Kind, Mine: c.Mine}
		if c.Doubles {
			return c.listDoubles(ctx, d, filter)
		}
		if err := c.listRequests(ctx, d, filter); err != nil || c.JSON {
			return err
		}
		return c.listDoubles(ctx, d, filter)
	})
}

func (c *unfilledCmd) listRequests(ctx context.Context, d *desk, filter client.UnfilledFilter) error {
	requests, rows := []client.Unfilled{}, [][]string{{"REQUEST", "INCIDENT", "NEEDS", "WHEN", "FREE", "WHY", "STATE", "OWNER", "CREW", "BOOKING"}}
	for u, err := range d.Unfilled(ctx, filter, c.view()) {
		if err != nil {
			return err
		} else if c.Most > 0 && len(requests) == c.Most {
			fmt.Fprintf(os.Stderr, "Only the first %d are listed; --most 0 lists all.\n", c.Most)
			break
		}
		requests = append(requests, u)
	}
	if !c.JSON {
		each, err := readEach(ctx, "Finding free units", requests, func(ctx context.Context, u client.Unfilled) ([][]string, error) {
			return c.rowsOf(ctx, d, &u)
		})
		if err != nil {
			return err
		}
		rows = append(rows, slices.Concat(each...)...)
	}
	if len(requests) == 0 {
		d.warnOfUnknownIncident(ctx, c.Incident)
		rows = [][]string{{"No unfilled requests."}}
	}
	return c.print(d, requests, rows...)
}

// rowsOf returns a row for each run of equal needs in a request.
func (c *unfilledCmd) rowsOf(ctx context.Context, d *desk, u *client.Unfilled) (rows [][]string, _ error) {
	for needs := u.Needs; len(needs) > 0; {
		n, count := needs[0], 1
		for count < len(needs) && reflect.DeepEqual(needs[count], n) {
			count++
		}
		free, err := c.freeFor(ctx, d, u, n)
		if needs = needs[count:]; err != nil {
			return nil, err
		}
		when := phrase.Window{Start: n.Start, End: n.End}.In(time.Local)
		rows = append(rows, []string{u.Request, withPriority(u.Incident, u.Priority), wantedBy(n, count), when, free, whyUnfilled(*u, count), phrase.State(u.State), u.Owner, u.Crew, u.Booking})
	}
	return rows, nil
}

func wantedBy(n client.Need, count int) string {
	wanted := n.Resource
	if wanted == "" {
		if wanted = "any " + n.Else[0].Kind; len(n.Else[0].Tags) > 0 {
			wanted += " (" + strings.Join(n.Else[0].Tags, ", ") + ")"
		}
	}
	if count > 1 {
		return fmt.Sprintf("%d x %s", count, wanted)
	}
	return wanted
}

func whyUnfilled(u client.Unfilled, count int) string {
	why := strings.ReplaceAll(string(u.Cause), "_", " ")
	if u.Cause == "none_nearby" && count > 1 {
		why = "too few nearby"
	}
	if u.Urgent {
		why = "URGENT, " + why
	}
	if len(u.MayBeFilledBy) > 0 {
		why += "; " + mayBeFilled(u)
	}
	return why
}

// stillToCome returns the rest of a need that has begun.
func stillToCome(n client.Need, now time.Time) (rest client.Need, ok bool) {
	if now = now.Truncate(time.Minute).UTC(); n.Start.Before(now) {
		n.Start = now
	}
	return n, n.Start.Before(n.End)
}

// freeFor names the nearest units that could fill a need.
func (c *unfilledCmd) freeFor(ctx context.Context, d *desk, u *client.Unfilled, n client.Need) (string, error) {
	const shown = 3
	like, err := c.searchFor(ctx, d, u, n)
	n, ahead := stillToCome(n, d.reading.Now)
	if err != nil || like.Kind == "" || like.Near == nil || !ahead {
		return "-", err
	}
	var free []string
	search := client.Search{Kind: like.Kind, Near: *like.Near, WithinKM: like.WithinKM, Start: n.Start, End: n.End, Tags: like.Tags, Where: like.Where}
	for r, err := range d.Available(ctx, search, c.view(), client.PageSize(shown)) {
		if p, refused := errors.AsType[*client.Problem](err); refused && p.Field == "where" { // one crew's condition must not hide the other requests
			return "unknown, since its condition is too costly", nil
		} else if err != nil {
			return "", err
		} else if free = append(free, fmt.Sprintf("%s (%.0f km)", r.ID, r.DistanceKM)); len(free) == shown {
			break
		}
	}
	return cmp.Or(strings.Join(free, ", "), "none"), nil
}

// isUnfilled reports whether a cancel of an id would withdraw a request.
func isUnfilled(ctx context.Context, d *desk, id string) bool {
	all, _ := client.Collect(d.Unfilled(ctx, client.UnfilledFilter{}, client.Timeout(0))) // the caller then says that it knows of none
	return slices.ContainsFunc(all, func(u client.Unfilled) bool { return u.Booking == id || u.Request == id })
}
