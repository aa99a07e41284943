package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sort"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/exchange"
	"emberline/internal/fold"
	"emberline/internal/phrase"
)

// A forecast is what a replica says of a table of bookings before any is made.
type forecast struct {
	Bookings  int              `json:"bookings"`  // the rows
	Unchanged int              `json:"unchanged"` // of those, how many are already booked as the file has them
	Blocked   []string         `json:"blocked,omitempty"`
	Ignored   []string         `json:"ignored,omitempty"`
	Tentative []string         `json:"tentative,omitempty"` // the bookings of unchanged rows that are not final
	Warnings  []client.Warning `json:"warnings,omitempty"`
	free      []exchange.Shift
	waiting   []exchange.Shift // the rows of Tentative
}

// importShifts books the rows of a table. It leaves out those that are booked already, so to repeat it is harmless.
func (c *importCmd) importShifts(ctx context.Context, d *desk, file exchange.File) error {
	deadline := time.Now().Add(c.Timeout)
	f, err := findBooked(ctx, d, file.Shifts)
	if err == nil {
		err = f.tryTheRest(ctx, d)
	}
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
		if f, err = findBooked(ctx, d, f.waiting); err != nil {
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
	s := &series{again: "Importing again is harmless."}
	for _, b := range booksOf(f.free, client.NameIn(d.file.Bearer)) {
		s.add(client.Write{Book: b.Book}, rowInWords(b.rows[0]))
		for _, row := range b.rows[1:] {
			fmt.Fprintf(os.Stderr, "line %d joins the booking of an earlier row with the request %q, so you get all of those rows or none\n", row.Line, row.Request)
		}
	}
	if c.DryRun || len(f.free) == 0 || c.AllOrNone && blocked != nil {
		line := fmt.Sprintf("Nothing was booked. Of %d rows, %d are already booked as the file has them, and %d are free", f.Bookings, f.Unchanged, len(f.free))
		if len(f.free) > 0 {
			line += " here. The first is " + needInWords(f.free[0].Need)
		}
		if !c.JSON {
			tellWarnings(client.Result{Warnings: f.Warnings})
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

func rowInWords(s exchange.Shift) string {
	return fmt.Sprintf("line %d, %s", s.Line, needInWords(s.Need))
}

// A rowsBook is the book of one or more rows.
type rowsBook struct {
	*client.Book
	rows []exchange.Shift
}

// booksOf makes a book of each shift. Only one booking can fill a request, so shifts that differ only in their slots share that.
func booksOf(shifts []exchange.Shift, user string) (books []*rowsBook) {
	filling := map[[2]string]*rowsBook{}
	for _, shift := range shifts {
		if b := filling[shift.RequestKey()]; b != nil && shift.Request != "" {
			b.Needs, b.rows = append(b.Needs, shift.Need), append(b.rows, shift)
			continue
		}
		book := &client.Book{Needs: []client.Need{shift.Need}, Crew: shift.Crew, Incident: shift.Incident, Request: shift.Request, Note: shift.Note}
		if shift.Owner != user { // a crew may name no owner, not even itself
			book.For = shift.Owner
		}
		book.Request = cmp.Or(book.Request, shiftRequest(*book, user))
		filling[shift.RequestKey()] = &rowsBook{book, []exchange.Shift{shift}}
		books = append(books, filling[shift.RequestKey()])
	}
	return books
}

// tryTheRest asks the replica's rules about the rows that are not booked yet, and leaves only those as free that they would book.
func (f *forecast) tryTheRest(ctx context.Context, d *desk) error {
	books := booksOf(f.free, client.NameIn(d.file.Bearer))
	results, err := dryRun(ctx, d, books)
	if err != nil {
		return err
	}
	f.free = nil
	for _, b := range books {
		r := results[b]
		if r.Outcome == client.Booked {
			f.free = append(f.free, b.rows...)
			for _, w := range r.Warnings {
				if !slices.ContainsFunc(f.Warnings, func(o client.Warning) bool { return o.Text == w.Text }) {
					f.Warnings = append(f.Warnings, w)
				}
			}
			continue
		} else if r.Booking != "" && b.rows[0].Request == "" { // which is the very shift, since its request is named after it
			if rival, err := d.peek(ctx, r.Booking); err == nil && rival.Version != rival.ID {
				fmt.Fprintln(os.Stderr, phrase.Plain(rowInWords(b.rows[0])+": it is booked as "+rival.ID+", which has been changed since, and stays so"))
				f.Unchanged++
				continue
			}
		}
		f.Blocked = append(f.Blocked, rowInWords(b.rows[0])+": "+r.Reason)
		for _, row := range b.rows[1:] {
			f.Blocked = append(f.Blocked, fmt.Sprintf("%s: it is one booking with line %d, which can't be had", rowInWords(row), b.rows[0].Line))
		}
	}
	slices.SortFunc(f.free, func(a, b exchange.Shift) int { return cmp.Compare(a.Line, b.Line) })
	return nil
}

// dryRunMax keeps a request within the 1 MiB that proxies commonly allow.
const dryRunMax = 2000

// dryRun sends the books of one unit together, since a duty limit counts them together.
func dryRun(ctx context.Context, d *desk, books []*rowsBook) (map[*rowsBook]client.Result, error) {
	unit := func(b *rowsBook) string { return fold.Key(b.Needs[0].Resource) }
	results := map[*rowsBook]client.Result{}
	if books = slices.Clone(books); len(books) > dryRunMax {
		slices.SortStableFunc(books, func(a, b *rowsBook) int { return strings.Compare(unit(a), unit(b)) })
	}
	for len(books) > 0 {
		var batch []client.Write
		for i := 0; i < min(len(books), client.BatchMax) && (i < dryRunMax || unit(books[i]) == unit(books[i-1])); i++ {
			book := *books[i].Book
			book.Note = ""
			batch = append(batch, client.Write{Book: &book})
		}
		some, err := d.DryRun(ctx, batch)
		if p, ok := errors.AsType[*client.Problem](err); ok && p.Status == http.StatusNotFound {
			return nil, errors.New("this replica runs an earlier release, which can't try the rows first; upgrade it, or give the --url of another")
		} else if err != nil {
			return nil, err
		} else if len(some) != len(batch) {
			return nil, errors.New("what has answered is no replica; check --url, and any proxy on the way")
		}
		for i, r := range some {
			results[books[i]] = r
		}
		books = books[len(batch):]
	}
	return results, nil
}

// A prospect says whether a shift's slot has the very same booking.
type prospect struct {
	exchange.Shift
	booked    bool
	tentative string // that booking, unless it is final
	obstacle  string // why it is not the same after all
}

// findBooked sets apart the shifts that are booked already. It takes all the others for free.
func findBooked(ctx context.Context, d *desk, shifts []exchange.Shift) (f forecast, err error) {
	byResource, resources := map[string][]exchange.Shift{}, []string{}
	for _, s := range shifts {
		if byResource[s.Resource] == nil {
			resources = append(resources, s.Resource)
		}
		byResource[s.Resource] = append(byResource[s.Resource], s)
	}
	each, err := readEach(ctx, "Reading calendars", resources, func(ctx context.Context, id string) ([]prospect, error) {
		return prospectsOf(ctx, d, byResource[id])
	})
	all := slices.Concat(each...)
	slices.SortFunc(all, func(a, b prospect) int { return cmp.Compare(a.Line, b.Line) })
	for _, p := range all {
		switch f.Bookings++; {
		case p.booked:
			if f.Unchanged++; p.tentative != "" {
				f.Tentative, f.waiting = append(f.Tentative, p.tentative), append(f.waiting, p.Shift)
			}
		case p.obstacle != "":
			f.Blocked = append(f.Blocked, rowInWords(p.Shift)+": "+p.obstacle)
		default:
			f.free = append(f.free, p.Shift)
		}
	}
	return f, err
}

// prospectsOf looks at the shifts of one resource.
func prospectsOf(ctx context.Context, d *desk, shifts []exchange.Shift) ([]prospect, error) {
	from := slices.MinFunc(shifts, func(a, b exchange.Shift) int { return a.Start.Compare(b.Start) }).Start
	to := slices.MaxFunc(shifts, func(a, b exchange.Shift) int { return a.End.Compare(b.End) }).End
	claims, err := client.Collect(d.Claims(ctx, shifts[0].Resource, from, to))
	if err != nil && !absent(err) {
		return nil, fmt.Errorf("line %d: %w", shifts[0].Line, err)
	}
	prospects := make([]prospect, len(shifts))
	for i, s := range shifts {
		prospects[i].Shift = s
		at := sort.Search(len(claims), func(i int) bool { return claims[i].End.After(s.Start) })
		if at < len(claims) && !claims[at].Start.After(s.Start) && !claims[at].End.Before(s.End) {
			if err := prospects[i].compare(ctx, d, claims[at].ID); err != nil {
				return nil, err
			}
		}
	}
	return prospects, nil
}

// compare finds out whether the booking that has a shift's slot is the shift's own. An export may have divided that slot.
func (p *prospect) compare(ctx context.Context, d *desk, booking string) error {
	b, err := d.Booking(ctx, booking)
	if err != nil && !absent(err) {
		return err
	}
	matches := func(s exchange.Stint) bool {
		return fold.Same(s.Slots[s.Slot].Resource, p.Resource) && s.Start.Equal(p.Start) && s.End.Equal(p.End) &&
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
