package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"emberline/client"
	"emberline/internal/fold"
	"emberline/internal/phrase"
)

// insteadOf returns the amend by which a booking gets the needs and labels of a book. Its version keeps the second
// of two people who replace one booking from undoing the first.
func insteadOf(ctx context.Context, d *desk, id string, book *client.Book) (client.Write, error) {
	refuse := func(why string) (client.Write, error) {
		return client.Write{}, invalidIf(fmt.Errorf("--instead-of: %s %s", id, why))
	}
	if d.reading.Replaced == nil { // a repeat would find what its first attempt has left
		old, err := d.Booking(ctx, id, client.Timeout(lagPatience))
		if err != nil {
			return client.Write{}, fmt.Errorf("--instead-of: %w", err)
		} else if !slices.ContainsFunc(old.Slots, func(s client.Slot) bool { return s.End.After(d.reading.Now) }) {
			return refuse("holds nothing that is still to come")
		}
		d.reading.Replaced = &old
		if d.replacesPast(ctx) {
			d.reading.Worked = d.over(old.Slots)
		}
	}
	old := d.reading.Replaced
	for _, n := range book.Needs {
		if !n.End.After(d.minute()) {
			return refuse("can't be given a window that is over")
		} else if n.Start.Before(d.minute()) && n.Start.After(phrase.Span(old.Slots).Start) {
			return refuse("keeps its time until now, so start the window with now; if the new unit took over earlier, use `amend --rewrite`")
		}
	}
	otherRequest := book.Request != "" && !fold.Same(book.Request, old.Request) || old.Request != "" && book.Incident != "" && !fold.Same(book.Incident, old.Incident)
	if len(book.Divert) > 0 || otherRequest {
		return bookAnew(d, old, book), nil
	}
	needs, err := d.restating(book.Needs, d.reading.Worked)
	return client.Write{Amend: &client.Amend{
		Booking: id, IfVersion: old.Version, Needs: needs, For: book.For, Keep: book.Keep, HoldFirst: book.HoldFirst, Override: book.Override,
		Crew: ifGiven(book.Crew), Incident: ifGiven(book.Incident), Note: ifGiven(book.Note),
	}}, err
}

// bookAnew returns the plan that releases a booking only if a book succeeds. It is for a divert or another request, which no amend can make.
func bookAnew(d *desk, old *client.Booking, book *client.Book) client.Write {
	book.Crew, book.Incident, book.Note = cmp.Or(book.Crew, old.Crew), cmp.Or(book.Incident, old.Incident), cmp.Or(book.Note, old.Note)
	if book.For == "" && old.Owner != client.NameIn(d.file.Bearer) {
		book.For = old.Owner
	}
	if len(d.over(old.Slots)) > 0 { // it keeps its request, and the time that is over
		for i, n := range book.Needs {
			book.Needs[i], _ = stillToCome(n, d.minute())
		}
	} else if fold.Same(book.Incident, old.Incident) { // in another, its number is somebody else's
		book.Request = cmp.Or(book.Request, old.Request)
	}
	w := client.AllOrNone(client.Step{Book: book}, client.Step{Release: &client.Release{Booking: old.ID, IfVersion: old.Version}})
	w.Keep = book.Keep
	return w
}

func ifGiven(label string) *string {
	if label == "" {
		return nil
	}
	return &label
}
