package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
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
	return `A request is listed if it was refused, lost or diverted, no active booking fills it, and its time is not over. FREE has the units that "emberline fill --all" would book.

"emberline fill REQUEST" books one, "emberline fill --all" as many as it can, and "emberline cancel BOOKING" withdraws it.

Below those come the doubles: bookings with one owner and number, at the same time. Cancel the one that is spare, with --keeping and the other.`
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
	if !c.JSON && len(requests) > 0 {
		all, err := d.Offers(ctx, client.OfferTerms{UnfilledFilter: filter, WithinKM: &c.Within, Most: len(requests)}, c.view())
		if p, refused := errors.AsType[*client.Problem](err); err != nil && !(refused && p.Status == http.StatusForbidden) { // a crew gets only its own
			return err
		}
		free := map[string]string{}
		for _, o := range all.Offers {
			if free[o.Booking] = "none"; o.Book != nil {
				free[o.Booking] = offerWords(o)
			} else if len(o.MayBeFilledBy) > 0 {
				free[o.Booking] = ""
			}
		}
		for i := range requests {
			rows = append(rows, rowsOf(&requests[i], cmp.Or(free[requests[i].Booking], "-"))...)
		}
	}
	if len(requests) == 0 {
		d.warnOfUnknownIncident(ctx, c.Incident)
		rows = [][]string{{"No unfilled requests."}}
	}
	return c.print(d, requests, rows...)
}

// rowsOf returns a row for each run of equal needs in a request. The first says what is free for them all.
func rowsOf(u *client.Unfilled, free string) (rows [][]string) {
	for needs := u.Needs; len(needs) > 0; {
		n, count := needs[0], 1
		for count < len(needs) && reflect.DeepEqual(needs[count], n) {
			count++
		}
		when := phrase.Window{Start: n.Start, End: n.End}.In(time.Local)
		rows = append(rows, []string{u.Request, withPriority(u.Incident, u.Priority), wantedBy(n, count), when, free, whyUnfilled(*u, count), phrase.State(u.State), u.Owner, u.Crew, u.Booking})
		needs, free = needs[count:], ""
	}
	return rows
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

// isUnfilled reports whether a cancel of an id would withdraw a request.
func isUnfilled(ctx context.Context, d *desk, id string) bool {
	all, _ := client.Collect(d.Unfilled(ctx, client.UnfilledFilter{}, client.Timeout(0))) // the caller then says that it knows of none
	return slices.ContainsFunc(all, func(u client.Unfilled) bool { return u.Booking == id || u.Request == id })
}
