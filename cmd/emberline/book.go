package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/fold"
	"emberline/internal/phrase"
)

type bookCmd struct {
	Words []string `arg:"" name:"resource... window" predictor:"resource" help:"Resources such as T-14 or searches such as tender:20km, booked all or none, and then the window in local time."`
	needFlags
	For       string   `env:"-" unshared:"" placeholder:"NAME" help:"For dispatchers: the token's name that is to own the booking, and be told of it."`
	Crew      string   `help:"Which crew it is for, as a label."`
	Incident  string   `help:"Which fire it is for."`
	Request   string   `env:"-" unshared:"" placeholder:"NUMBER" help:"Its number within the incident, such as E-7. One request gets only one booking."`
	Note      string   `help:"Anything else."`
	Divert    []string `env:"-" placeholder:"ID" help:"For dispatchers: a booking or a hold that this one may displace. With ID/VERSION, only that version of the booking."`
	InsteadOf string   `env:"-" xor:"series" placeholder:"ID" predictor:"booking" help:"A booking that is to hold this from now on, if it can be had. It keeps its id, owner, labels and request. With --divert, or for another request or incident, a new booking takes its place."`
	repeatFlags
	writeFlags
}

func (*bookCmd) Help() string {
	return `Examples:
  emberline book T-14 14:00-18:00 --else tender:20km
  emberline book T-14 H-1 "tomorrow 06:00-18:00" --else +1h --wait
  emberline book tender:20km now+4h --near 44.06,-121.31 --count 3
  emberline book T-14 T-22 "tomorrow 06:00-18:00" --repeat 14 --incident Cedar

With --repeat, the hours are those of the local clocks, also when these change. The ids count on from --id.`
}

func (c *bookCmd) Run(ctx context.Context, h home, line *kong.Context) error {
	if c.Repeat != nil && c.ID != "" {
		c.ID = countFrom(c.ID)() // under which the profile keeps the first attempt
	}
	for name, label := range map[string]*string{"crew": &c.Crew, "incident": &c.Incident, "note": &c.Note} {
		if c.InsteadOf != "" && !wasTyped(line, name) { // a setting of the machine must not relabel a booking
			*label = ""
		}
	}
	if c.InsteadOf != "" && !wasTyped(line, "else") {
		c.Else = nil
	}
	return c.at(h, func(d *desk) error {
		var typed phrase.Typed
		needs, err := c.needs(ctx, d, c.Words, func(text string) (phrase.Window, error) {
			typed, _ = phrase.ParseWindow(text) // which fails again below
			return d.window(text)
		})
		if err != nil {
			return err
		}
		if c.InsteadOf == "" {
			if err := checkPlace(ctx, d, needs, c.Incident); err != nil {
				return err
			}
		}
		book := &client.Book{Needs: needs, For: c.For, Crew: c.Crew, Incident: c.Incident, Request: c.Request, Note: c.Note, Override: c.Override}
		if err := d.divert(ctx, book, c.Divert); err != nil {
			return err
		}
		book.Keep, book.HoldFirst = c.wishes()
		if n := len(d.profile.Writes); n > 0 && c.ID == "" && (d.profile.Writes[n-1].Books || d.profile.Writes[n-1].Plans) && d.profile.Writes[n-1].Unanswered {
			fmt.Fprintf(os.Stderr, "emberline: warning: your last booking, %s, has had no answer and may be stored. This one is another.\n", d.profile.Writes[n-1].Told.ID)
		}
		defer warnOfUnknown(ctx, d, c.Divert) // afterwards, so that it delays no booking
		defer warnOfUnknownOwner(ctx, d, c.For)
		defer warnOfUnknownFallbacks(ctx, d, needs)
		if c.Repeat != nil {
			return c.repeat(ctx, d, *book, typed)
		}
		w := client.Write{Book: book}
		if c.InsteadOf != "" {
			if w, err = insteadOf(ctx, d, c.InsteadOf, book); err != nil {
				return err
			}
		}
		return c.submit(ctx, d, w)
	})
}

// wasTyped reports whether a flag is on the command line, and not just among the settings.
func wasTyped(line *kong.Context, flag string) bool {
	return slices.ContainsFunc(line.Path, func(p *kong.Path) bool { return p.Flag != nil && p.Flag.Name == flag && !p.Resolved })
}

// checkPlace refuses a search that has nowhere to measure from, which would be stored and refused. A replica that can't say must still take the write.
func checkPlace(ctx context.Context, d *desk, needs []client.Need, incident string) error {
	i := slices.IndexFunc(needs, func(n client.Need) bool { return n.Resource == "" && n.Else[0].Near == nil })
	if i < 0 {
		return nil
	}
	advice := "add --near LAT,LON, --near RESOURCE or the --incident of a registered one"
	if incident != "" {
		all, err := d.current.Incidents(ctx, client.Timeout(0))
		if err != nil || slices.ContainsFunc(all, func(i client.Incident) bool { return fold.Same(i.Name, incident) }) {
			return nil
		}
		advice = fmt.Sprintf("%q is not among those that `emberline incident` lists, so check its name, or add --near LAT,LON or --near RESOURCE", incident)
	}
	return invalidIf(fmt.Errorf("the search for a %s needs a place to measure from; %s", needs[i].Else[0].Kind, advice))
}

// warnOfUnknown only warns, because a replica that is cut off may lack what the dispatcher has heard of by radio.
func warnOfUnknown(ctx context.Context, d *desk, diverted []string) {
	for _, id := range diverted {
		if _, err := d.Booking(ctx, id, client.Timeout(0)); !absent(err) {
			continue
		}
		if known, err := d.knowsHold(ctx, id); err == nil && !known {
			fmt.Fprintf(os.Stderr, "emberline: warning: --divert: this replica knows no booking or hold %q\n", id)
		}
	}
}

// warnOfUnknownFallbacks catches a mistyped choice, which passes for a resource and would fail only once it is needed.
func warnOfUnknownFallbacks(ctx context.Context, d *desk, needs []client.Need) {
	if len(needs) == 0 {
		return
	}
	for _, f := range needs[0].Else {
		if f.Resource != "" && !d.knowsResource(ctx, f.Resource) {
			fmt.Fprintf(os.Stderr, "emberline: warning: --else: this replica knows no resource %q. A search is written as tender:20km, and a later time as +1h.\n", f.Resource)
		}
	}
}

// warnOfUnknownOwner catches a mistyped name, under which no crew would be told. No replica has a list of the names that tokens have.
func warnOfUnknownOwner(ctx context.Context, d *desk, name string) {
	if name == "" || name == client.NameIn(d.file.Bearer) {
		return
	}
	for b, err := range d.Bookings(ctx, client.Filter{Owner: name}, client.Timeout(0)) {
		if err != nil || b.By == name {
			return
		}
	}
	fmt.Fprintf(os.Stderr, "emberline: warning: --for: this replica knows no booking that %q has made. Only a token of exactly that name is told of this one.\n", name)
}

// needFlags say more of what a booking needs than its words do.
type needFlags struct {
	Else  []string `sep:"none" placeholder:"CHOICE" predictor:"resource" help:"A fallback: T-15, tender:20km, tender:20km,4x4, +1h or +30m..4h. Repeat it for more, best first."`
	Near  string   `placeholder:"PLACE" predictor:"resource" help:"Where searches measure from, as LAT,LON, a resource or a registered incident. Default: the booking's incident if that is registered, or else the wanted resource."`
	Count int      `default:"1" help:"Book this many of each."`

	overrideFlag

	NoKeep      bool `help:"Take the best choice at the time of the commit, even if the first answer is still free."`
	NoHoldFirst bool `help:"At a site that is cut off, don't prefer the choices inside its hold."`
}

type overrideFlag struct {
	Override string `env:"-" unshared:"" placeholder:"WHY" help:"For dispatchers: let no duty limit bind this, for a reason that is kept in the log."`
}

// wishes leaves open what the user has, which the client and the replica then take as a yes.
func (a *needFlags) wishes() (keep, holdFirst *bool) {
	if a.NoKeep {
		keep = new(false)
	}
	if a.NoHoldFirst {
		holdFirst = new(false)
	}
	return keep, holdFirst
}

func (a *needFlags) needs(ctx context.Context, d *desk, words []string, windowOf func(string) (phrase.Window, error)) ([]client.Need, error) {
	last := len(words) - 1
	if last > 1 { // a day that is not in quotes with its times would pass for a resource
		if _, err := phrase.ParseWindow(words[last-1] + " " + words[last]); err == nil {
			words, last = append(slices.Clone(words[:last-1]), words[last-1]+" "+words[last]), last-1
		}
	}
	if last < 1 {
		return nil, exitError{exitInvalid, errors.New("give a resource and then a window, as in T-14 14:00-18:00")}
	}
	if a.Count < 1 || a.Count > booking.NeedsMax {
		return nil, exitError{exitInvalid, fmt.Errorf("--count: give a number from 1 to %d", booking.NeedsMax)}
	}
	window, err := windowOf(words[last])
	if err != nil {
		return nil, err
	}
	var near *client.Point
	if a.Near != "" {
		if near, err = locate(ctx, d, a.Near); err != nil {
			return nil, err
		}
	}
	needs, err := phrase.Needs(slices.Repeat(words[:last], a.Count), a.Else, window, near)
	if err != nil {
		return nil, exitError{exitInvalid, err}
	}
	for _, f := range needs[0].Else {
		if strings.Contains(f.Resource, ",") && !d.knowsResource(ctx, f.Resource) {
			return nil, exitError{exitInvalid, fmt.Errorf("--else: this replica knows no resource %q; repeat the flag for each choice", f.Resource)}
		}
	}
	return needs, nil
}

func (d *desk) knowsResource(ctx context.Context, id string) bool {
	_, err := d.AllowStale(func() {}).Resource(ctx, id, client.Timeout(0))
	return !absent(err)
}

// locate reads a place: coordinates, a resource for where that is now, or a registered incident.
func locate(ctx context.Context, d *desk, place string) (*client.Point, error) {
	if point, ok := phrase.ParsePoint(place); ok {
		return &point, nil
	}
	if place == "" || place != d.reading.Place {
		r, err := d.AllowStale(warnStale).Resource(ctx, place) // a replica that is behind must still take the write
		if absent(err) {
			if incident, _ := d.incident(ctx, place); incident.Name != "" {
				r.Lat, r.Lon, err = incident.Lat, incident.Lon, nil
			}
		}
		if err != nil {
			return nil, fmt.Errorf("the place %q: %w", place, err)
		}
		d.reading.Place, d.reading.Point = place, client.Point{Lat: r.Lat, Lon: r.Lon}
	}
	return new(d.reading.Point), nil
}
