package stories

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
)

// storyOf finds a story by the name of one of its units or people, which all have its seed after the first dash.
func (f *fire) storyOf(name string) *story {
	name, _, _ = strings.Cut(name, "@")
	_, digits, _ := strings.Cut(name, "-")
	seed, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return nil
	}
	return f.stories[seed-f.stories[0].seed]
}

// readOffice notes what the office shows in this hour: its bookings, the crews that have yet to look, and the requests.
func (f *fire) readOffice(ctx context.Context) error {
	c, opts := f.admin(office), []client.Option{client.View(client.Committed), client.PageSize(1000)}
	for b, err := range c.Bookings(ctx, client.Filter{From: f.calendar.at(f.hour)}, opts...) {
		if err != nil {
			return err
		} else if s := f.storyOf(b.Owner); s != nil {
			h := &s.hours[f.hour]
			for _, unit := range f.calendar.unitsIn(b.Slots, f.hour) {
				h.office = append(h.office, line{holder{b.ID, b.Owner}, unit, b.Incident})
			}
			if b.Status == client.Active && slices.Contains(s.bookings, b.ID) && f.calendar.unitsFrom(b.Slots, f.hour) != nil {
				h.active = append(h.active, b)
			}
		}
	}
	changes := map[string][]client.Change{} // by owner
	for change, err := range c.Changes(ctx, client.Filter{Apart: true}, opts...) {
		if err != nil {
			return err
		}
		changes[change.Owner] = append(changes[change.Owner], change)
	}
	for _, s := range f.stories {
		for _, p := range s.crews() {
			s.hours[f.hour].unheard = append(s.hours[f.hour].unheard, f.unheard(p, changes[p.name])...)
		}
	}
	for request, err := range c.Unfilled(ctx, client.UnfilledFilter{}, opts...) {
		if err != nil {
			return err
		} else if s := f.storyOf(request.Owner); s != nil && request.Owner != s.rival.name {
			s.hours[f.hour].listed = true
		}
	}
	doubles, _, err := c.Doubles(ctx, client.UnfilledFilter{}, opts...)
	for _, double := range doubles {
		var ids []string
		for _, b := range double.Bookings {
			ids = append(ids, b.ID)
		}
		h := &f.storyOf(double.Owner).hours[f.hour]
		h.doubles = append(h.doubles, ids)
	}
	return err
}

// unheard returns the bookings that the crew has yet to read, given the office's list of its changes.
func (f *fire) unheard(p *person, listed []client.Change) (news []holder) {
	for _, c := range listed {
		if read, ok := p.read[c.Booking]; !ok || read.Incident != c.Incident || !f.calendar.sameFrom(0, read.Now, c.Now) {
			news = append(news, holder{c.Booking, p.name})
		}
	}
	for _, id := range p.doubts {
		news = append(news, holder{id, p.name})
	}
	for id, read := range p.read {
		if read.State == client.Committed && !slices.ContainsFunc(listed, func(c client.Change) bool { return c.Booking == id }) {
			news = append(news, holder{id, p.name})
		}
	}
	return news
}

// saveLog writes the log as lines of JSON, for whoever has to explain a difference.
func (f *fire) saveLog(ctx context.Context, path string) error {
	var lines bytes.Buffer
	for entry, err := range f.admin(office).Log(ctx, 0) {
		if err := errors.Join(err, json.MarshalWrite(&lines, &entry), lines.WriteByte('\n')); err != nil {
			return err
		}
	}
	return os.WriteFile(path, lines.Bytes(), 0o644)
}

// exportHours runs the export, and gives each story its rows of the hours before one.
func (f *fire) exportHours(ctx context.Context, before int, give func(*hourRecord, row)) error {
	export := exec.CommandContext(ctx, f.lab.Binary(), "export", "--format", "hours", "--home", filepath.Join(f.dir, "home"), "--url", f.urls[office])
	var warnings bytes.Buffer
	export.Env, export.Stderr = append(os.Environ(), "EMBERLINE_TOKEN="+f.lab.Token, "TZ=UTC"), &warnings
	out, err := export.Output()
	if err != nil {
		return fmt.Errorf("export: %w: %s", err, &warnings)
	}
	table, err := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(out, []byte("\uFEFF")))).ReadAll()
	if err != nil || len(table) == 0 {
		return fmt.Errorf("the export is no table: %v", err)
	}
	for _, cells := range table[1:] {
		cell := map[string]string{}
		for i, column := range table[0] {
			cell[column] = cells[i]
		}
		s := f.storyOf(cell["resource"])
		if s == nil {
			continue // a total
		}
		start, _ := time.Parse(time.RFC3339, cell["start"])
		end, _ := time.Parse(time.RFC3339, cell["end"])
		if length, err := strconv.ParseFloat(cell["hours"]+cell["lost_hours"], 64); err != nil || math.Abs(length-end.Sub(start).Hours()) > .01 {
			return fmt.Errorf("the hours of a row are not its length: %q", cells)
		}
		for t := max(f.calendar.hourOf(start), 0); t < min(f.calendar.hourOf(end), before); t++ {
			l := line{holder{cell["booking"], cell["owner"]}, strings.ToLower(cell["resource"]), cell["incident"]}
			give(&s.hours[t], row{l, cell["hours"] != "", cell["mark"]})
		}
	}
	return nil
}
