package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sort"
	"time"

	"emberline/client"
	"emberline/internal/exchange"
	"emberline/internal/fold"
	"emberline/internal/phrase"
)

// A forecast is what a replica says of a table of bookings before any is made.
type forecast struct {
	Bookings  int      `json:"bookings"`  // the rows
	Unchanged int      `json:"unchanged"` // of those, how many are already booked as the file has them
	Blocked   []string `json:"blocked,omitempty"`
	Ignored   []string `json:"ignored,omitempty"`
	Tentative []string `json:"tentative,omitempty"` // the bookings of unchanged rows that are not final
	free      []exchange.Shift
	waiting   []exchange.Shift // the rows of Tentative
}

// importShifts books the rows of a table. It leaves out those that are booked already, so to repeat it is harmless.
func (c *importCmd) importShifts(ctx context.Context, d *desk, file exchange.File) error {
	deadline := time.Now().Add(c.Timeout)
	f, err := forecastOf(ctx, d, file.Shifts)
	if err != nil {
		return fmt.Errorf("nothing was imported from %s:\n%w", c.File.Name(), err)
	}
	if f.Ignored = file.Ignored; len(f.Tentative) > 0 {
		fmt.Fprintf(os.Stderr, "%d of the rows that are already booked are TENTATIVE.\n", len(f.Tentative))
	}
	if err = c.bookFree(ctx, d, f); err != nil || !c.Wait || c.DryRun {
		return err
	}
	for len(f.Tentative) > 0 {
		if !time.Now().Before(deadline) {
			return exitError{exitTentative, fmt.Errorf("%d rows that were booked before are not final after %s; see `emberline status`", len(f.Tentative), c.Timeout)}
		}
		time.Sleep(time.Second)
		if f, err = forecastOf(ctx, d, f.waiting); err != nil {
			return despite(err, "All are stored, but not known to be final.")
		} else if lost := f.Bookings - f.Unchanged; lost > 0 {
			return exitError{exitRejected, fmt.Errorf("%d rows that were booked tentatively have lost their slots; import the file again to see which", lost)}
		}
	}
	return nil
}

// bookFree books the rows that a forecast has found free, and names those that are blocked.
func (c *importCmd) bookFree(ctx context.Context, d *desk, f forecast) error {
	var blocked error
	for _, why := range f.Blocked {
		fmt.Fprintln(os.Stderr, phrase.Plain(why))
		blocked = exitError{exitRejected, fmt.Errorf("%d of the %d rows can't be booked", len(f.Blocked), f.Bookings)}
	}
	s := seriesOf(f.free, client.NameIn(d.file.Bearer))
	if c.DryRun || len(f.free) == 0 || c.AllOrNone && blocked != nil {
		line := fmt.Sprintf("Nothing was booked. Of %d rows, %d are already booked as the file has them, and %d are free", f.Bookings, f.Unchanged, len(f.free))
		if len(f.free) > 0 {
			line += " here. The first is " + needInWords(f.free[0].Need)
		}
		return cmp.Or(c.print(d, f, []string{line + "."}), blocked)
	} else if f.Unchanged > 0 {
		fmt.Fprintf(os.Stderr, "%d rows are already booked as the file has them.\n", f.Unchanged)
	}
	if c.AllOrNone {
		return s.runAsPlan(ctx, d, "", c.waitFlags, c.jsonFlag)
	}
	return cmp.Or(s.run(ctx, d, c.waitFlags, c.jsonFlag), blocked)
}

// seriesOf makes a booking of each shift. Only one booking can fill a request, so shifts that differ only in their slots share that.
func seriesOf(shifts []exchange.Shift, user string) *series {
	s, filling := &series{again: "Importing again is harmless."}, map[[2]string]*client.Book{}
	for _, shift := range shifts {
		labels := shift.RequestKey()
		if book := filling[labels]; book != nil && shift.Request != "" {
			book.Needs = append(book.Needs, shift.Need)
			fmt.Fprintf(os.Stderr, "line %d joins the booking of an earlier row with the request %q, so you get all of those rows or none\n", shift.Line, shift.Request)
			continue
		}
		book := &client.Book{Needs: []client.Need{shift.Need}, Crew: shift.Crew, Incident: shift.Incident, Request: shift.Request, Note: shift.Note}
		if filling[labels] = book; shift.Owner != user { // a crew may name no owner, not even itself
			book.For = shift.Owner
		}
		book.Request = cmp.Or(book.Request, shiftRequest(*book, user))
		s.add(client.Write{Book: book}, fmt.Sprintf("line %d, %s", shift.Line, needInWords(shift.Need)))
	}
	return s
}

// A prospect is what stands in a shift's slot: the very same booking, an obstacle, or neither.
type prospect struct {
	exchange.Shift
	booked    bool
	tentative string // that booking, unless it is final
	obstacle  string
}

func forecastOf(ctx context.Context, d *desk, shifts []exchange.Shift) (f forecast, err error) {
	byResource, resources := map[string][]exchange.Shift{}, []string{}
	for _, s := range shifts {
		if byResource[s.Resource] == nil {
			resources = append(resources, s.Resource)
		}
		byResource[s.Resource] = append(byResource[s.Resource], s)
	}
	status, statusErr := d.Status(ctx)
	holds, err := client.Collect(d.Holds(ctx, ""))
	if err = cmp.Or(statusErr, err); err != nil {
		return f, err
	}
	holds = slices.DeleteFunc(holds, func(h client.Hold) bool { return !h.InForce || h.Site == status.Site })
	each, err := readEach(ctx, "Reading calendars", resources, func(ctx context.Context, id string) ([]prospect, error) {
		return prospectsOf(ctx, d, byResource[id], holds, status.ArchivedBefore)
	})
	all := slices.Concat(each...)
	slices.SortFunc(all, func(a, b prospect) int { return cmp.Compare(a.Line, b.Line) })
	blockedAt := map[[2]string]int{}
	for _, p := range slices.Backward(all) {
		if !p.booked && p.obstacle != "" && p.Request != "" {
			blockedAt[p.RequestKey()] = p.Line
		}
	}
	for _, p := range all {
		if line := blockedAt[p.RequestKey()]; line != 0 && p.obstacle == "" {
			p.obstacle = fmt.Sprintf("it is one booking with line %d, which can't be had", line)
		}
		switch f.Bookings++; {
		case p.booked:
			if f.Unchanged++; p.tentative != "" {
				f.Tentative, f.waiting = append(f.Tentative, p.tentative), append(f.waiting, p.Shift)
			}
		case p.obstacle != "":
			f.Blocked = append(f.Blocked, fmt.Sprintf("line %d, %s: %s", p.Line, needInWords(p.Need), p.obstacle))
		default:
			f.free = append(f.free, p.Shift)
		}
	}
	return f, err
}

// prospectsOf looks at the shifts of one resource, given the holds that keep this site out, and the end of archived time.
func prospectsOf(ctx context.Context, d *desk, shifts []exchange.Shift, holds []client.Hold, archivedBefore time.Time) ([]prospect, error) {
	id, from, to := shifts[0].Resource, shifts[0].Start, shifts[0].End
	prospects := make([]prospect, len(shifts))
	for i, s := range shifts {
		prospects[i] = prospect{Shift: s, obstacle: "the fleet has no such resource"}
		from, to = slices.MinFunc([]time.Time{from, s.Start}, time.Time.Compare), slices.MaxFunc([]time.Time{to, s.End}, time.Time.Compare)
	}
	resource, err := d.Resource(ctx, id)
	if absent(err) {
		return prospects, nil
	} else if err != nil {
		return nil, fmt.Errorf("line %d: %w", shifts[0].Line, err)
	}
	if from.Before(archivedBefore) { // which this replica may have forgotten
		from, to = archivedBefore, slices.MaxFunc([]time.Time{to, archivedBefore.Add(time.Minute)}, time.Time.Compare)
	}
	claims, claimsErr := client.Collect(d.Claims(ctx, id, from, to))
	outages, err := d.ServiceWindows(ctx, id, from, to)
	if err = cmp.Or(claimsErr, err); err != nil {
		return nil, err
	}
	for i := range prospects {
		p := &prospects[i]
		at := sort.Search(len(claims), func(i int) bool { return claims[i].End.After(p.Start) })
		out := func(w client.ServiceWindow) bool { return w.Start.Before(p.End) && p.Start.Before(w.End) }
		kept := slices.IndexFunc(holds, func(h client.Hold) bool {
			return h.Start.Before(p.End) && p.Start.Before(h.End) && slices.Contains(h.Resources, resource.ID)
		})
		switch p.obstacle = ""; {
		case p.Start.Before(archivedBefore):
			p.obstacle = "that time is archived"
		case at < len(claims) && claims[at].Start.Before(p.End):
			if p.obstacle = "it is held by " + claims[at].ID; !claims[at].Start.After(p.Start) && !claims[at].End.Before(p.End) {
				if err := p.compare(ctx, d, claims[at].ID, resource.ID); err != nil {
					return nil, err
				}
			}
		case !resource.InService || slices.ContainsFunc(outages, out):
			p.obstacle = "it is out of service"
		case kept >= 0:
			p.obstacle = fmt.Sprintf("the hold %s keeps it for %s", holds[kept].ID, holds[kept].Site)
		}
	}
	return prospects, nil
}

// compare finds out whether the booking that has a shift's slot is the shift's own. An export may have divided that slot.
func (p *prospect) compare(ctx context.Context, d *desk, booking, resource string) error {
	b, err := d.Booking(ctx, booking)
	if err != nil && !absent(err) {
		return err
	}
	matches := func(s exchange.Stint) bool {
		return s.Slots[s.Slot].Resource == resource && s.Start.Equal(p.Start) && s.End.Equal(p.End) &&
			fold.Same(s.Crew, p.Crew) && fold.Same(s.Incident, p.Incident) && s.Owner == cmp.Or(p.Owner, client.NameIn(d.file.Bearer)) &&
			(p.Request == "" || fold.Same(cmp.Or(b.Request, b.ID), p.Request))
	}
	if p.booked = slices.ContainsFunc(exchange.Whole(b), matches); !p.booked && d.mayBeDivided(b) {
		sheet, err := d.sheetOf(ctx, b.ID)
		if err != nil {
			return err
		}
		p.booked = sheet != nil && slices.ContainsFunc(exchange.Stints(b, sheet.Periods(b.ID)), matches)
	}
	if p.booked && !p.AgreesWithNote(b.Note) {
		p.booked, p.obstacle = false, fmt.Sprintf("it is booked as %s with another note, which `emberline amend --note` can change", b.ID)
	}
	if b.State != client.Committed {
		p.tentative = b.ID
	}
	return nil
}
