package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/fold"
	"emberline/internal/phrase"
)

type fillCmd struct {
	Request   string   `arg:"" optional:"" help:"The request's number or its booking, as \"emberline unfilled\" lists them."`
	Resources []string `arg:"" optional:"" predictor:"resource" help:"A unit for each of its needs that are still to come. Default: the one that it wanted, or else the nearest like it."`
	All       bool     `env:"-" help:"Fill every request that the other flags select, and that can be filled."`
	DryRun    bool     `env:"-" help:"Only show what each request would get."`
	Gaps      bool     `env:"-" help:"Give a crew most of the unit that it wanted, even if nothing can fill the gap. The gap is then no longer listed."`
	Kind      string   `env:"-" help:"Only the requests for this kind of unit."`
	Note      string   `env:"-" help:"A note for the booking."`
	Divert    []string `env:"-" placeholder:"ID" help:"For dispatchers: a booking or a hold that this one may displace. With ID/VERSION, only that version of the booking."`
	overrideFlag
	labelFlags
	reachFlag
	writeFlags
}

func (*fillCmd) Help() string {
	return `This books what is left of a request's time, for its owner and under its labels. A crew uses it to rebook what it has lost.

Each request gets the unit that it wanted, or else the nearest that is as capable. Urgent requests choose first, then those of a higher priority, and then the soonest. If a long booking has lost only a little of its time, it keeps the rest, and another unit fills the gap.

Repeating the command is harmless. If somebody fills the same request elsewhere, the later booking is rejected as filled. If the request is withdrawn meanwhile, or gets other hours, it is rejected as changed.`
}

func (c *fillCmd) check() error {
	switch {
	case c.All == (c.Request != ""):
		return errors.New("give either a request, or --all")
	case c.All && (c.ID != "" || c.Urgent || len(c.Divert) > 0 || c.Override != ""):
		return errors.New("--id, --urgent, --divert and --override are for one request")
	case c.DryRun && (len(c.Resources) > 0 || len(c.Divert) > 0 || c.Override != ""):
		return errors.New("--dry-run shows which units Emberline would choose, so it takes no unit, no --divert and no --override")
	}
	return nil
}

func (c *fillCmd) Run(ctx context.Context, h home) error {
	if err := c.check(); err != nil {
		return invalidIf(err)
	}
	return c.at(h, func(d *desk) (err error) {
		if c.All || c.DryRun {
			return c.fillAll(ctx, d)
		}
		if d.reading.Of(append([]string{c.Request, c.Incident}, c.Resources...)...); d.reading.Fills == nil { // a repeat would find that its first attempt has filled the request
			if d.reading.Fills, err = c.bookOne(ctx, d); err != nil {
				return err
			}
		}
		return c.submit(ctx, d, client.Write{Book: d.reading.Fills})
	})
}

func (c *fillCmd) offers(ctx context.Context, d *desk) (client.Offers, error) {
	filter := client.UnfilledFilter{Owner: c.Owner, Crew: c.Crew, Incident: c.Incident, Kind: c.Kind, Mine: c.Mine}
	all, err := d.Offers(ctx, client.OfferTerms{UnfilledFilter: filter, Request: c.Request, WithinKM: &c.Within, Gaps: c.Gaps})
	switch found := all.Offers; {
	case err != nil || c.All:
	case len(found) == 0:
		err = exitError{exitNotFound, fmt.Errorf("this replica has no unfilled request %q that you may fill; it may have been filled or withdrawn, or be over", c.Request)}
	case len(found) > 1:
		err = invalidIf(fmt.Errorf("the incidents %q and %q both have a request %s; choose one with --incident", found[0].Incident, found[1].Incident, c.Request))
	}
	return all, err
}

func (c *fillCmd) bookOne(ctx context.Context, d *desk) (*client.Book, error) {
	all, err := c.offers(ctx, d)
	if err != nil {
		return nil, err
	}
	o := all.Offers[0]
	switch {
	case len(c.Resources) > 0 || len(c.Divert) > 0 || c.Override != "":
		if o.Book, err = c.bookAsNamed(ctx, d, o.Unfilled); err != nil {
			return nil, err
		}
	case o.Divert != nil:
		return nil, exitError{exitRejected, errors.New(phrase.Plain("it gets " + offerWords(o)))}
	case o.Book == nil && o.Cause == client.OverLimit:
		return nil, exitError{exitRejected, fmt.Errorf("nothing was booked: within %v km nothing as capable is free and within its duty limits; book shorter parts, give a wider --within, or as a dispatcher --override WHY", c.Within)}
	case o.Book == nil:
		return nil, exitError{exitRejected, fmt.Errorf("nothing was booked: nothing as capable is free within %v km; give a wider --within, or name a unit", c.Within)}
	case o.KeepsRest:
		fmt.Fprintln(os.Stderr, phrase.Plain(offerWords(o)))
	}
	if len(o.MayBeFilledBy) > 0 {
		fmt.Fprintf(os.Stderr, "%s %s. Cancel one of the two if the crew needs only one unit.\n", phrase.Plain(o.Request), phrase.Plain(mayBeFilled(o.Unfilled)))
	}
	o.Book.Keep, o.Book.Note, c.Urgent = nil, c.Note, c.Urgent || o.Urgent // the client sets keep
	return o.Book, nil
}

// warnOfOtherKinds is for the levels at which a request asks for what its last book did, even if that was refused.
func (c *fillCmd) warnOfOtherKinds(ctx context.Context, d *desk, u client.Unfilled) {
	kindOf := func(unit string) string {
		r, _ := d.Resource(ctx, unit) // the book reports a unit that is unknown
		return r.Kind
	}
	for i, unit := range c.Resources {
		var wanted string
		if n := u.Needs[i]; n.Resource != "" {
			wanted = kindOf(n.Resource)
		} else if len(n.Else) > 0 {
			wanted = n.Else[0].Kind
		}
		if named := kindOf(unit); named != "" && wanted != "" && !fold.Same(named, wanted) {
			fmt.Fprintln(os.Stderr, phrase.Plain(fmt.Sprintf("emberline: warning: %s is of the kind %s, and %s asks for %s. Even if this is refused, the request is now for %[2]s. "+
				"If it is refused, a fill with a unit of the kind %[4]s undoes that.", unit, named, u.Request, wanted)))
		}
	}
}

// bookAsNamed asks for the units that the user has named, or else for the request's own.
func (c *fillCmd) bookAsNamed(ctx context.Context, d *desk, u client.Unfilled) (*client.Book, error) {
	book := &client.Book{Request: u.Request, Incident: u.Incident, Crew: u.Crew, Override: c.Override}
	listed := u.Listed()
	if len(c.Resources) != len(u.Needs) {
		u.Needs = slices.DeleteFunc(slices.Clone(u.Needs), func(n client.Need) bool { return !n.End.After(d.reading.Now) })
	}
	if len(c.Resources) > 0 && len(c.Resources) != len(u.Needs) {
		return nil, invalidIf(fmt.Errorf("give a unit for each of the %d needs of %s that are still to come, or none", len(u.Needs), u.Request))
	}
	if d.hasMends(ctx) {
		book.IfUnfilled = listed
	} else {
		c.warnOfOtherKinds(ctx, d, u)
	}
	if d.isAnothers(u.Owner) {
		book.For = u.Owner
	}
	for i, n := range u.Needs {
		if len(c.Resources) > 0 {
			n.Resource, n.Else = c.Resources[i], nil
		} else if n.Resource != "" {
			n.Else = nil
		}
		if n, ahead := stillToCome(n, d.reading.Now); ahead {
			book.Needs = append(book.Needs, n)
		}
	}
	return book, d.divert(ctx, book, c.Divert)
}

func (c *fillCmd) fillAll(ctx context.Context, d *desk) error {
	all, err := c.offers(ctx, d)
	if err != nil {
		return err
	} else if all.More {
		fmt.Fprintf(os.Stderr, "Only the first %d requests were looked at. Choose an incident for the rest.\n", len(all.Offers))
	} else if len(all.Offers) == 0 {
		d.warnOfUnknownIncident(ctx, c.Incident)
	}
	if c.DryRun {
		summary := []string{fmt.Sprintf("%d of %d requests can be filled. Nothing was booked.", all.Fillable, len(all.Offers))}
		return c.print(d, all, append(offerRows(all.Offers, nil), summary)...)
	}
	for _, o := range all.Offers {
		if o.Book != nil {
			o.Book.Note = c.Note
		}
	}
	results, err := d.Fill(ctx, all.Offers)
	if err != nil && len(results) == 0 && !client.MayBeStored(err) {
		return err
	} else if err != nil {
		return despite(err, fmt.Sprintf("%d of %d books are known to be stored, and more may be. Repeating the command is harmless.", len(results), all.Fillable))
	}
	if !c.JSON {
		defer tellWarnings(results...)
	}
	if deadline := time.Now().Add(c.Timeout); c.Wait {
		results, err = readEach(ctx, "Waiting for the final results", results, func(ctx context.Context, r client.Result) (client.Result, error) {
			return waitFlags{Timeout: time.Until(deadline)}.await(ctx, d, r)
		})
		if err != nil {
			return err
		}
	}
	return c.report(d, all, results)
}

// report fails only for a request that had an offer, and has no booking now.
func (c *fillCmd) report(d *desk, all client.Offers, results []client.Result) error {
	count := func(is func(client.Result) bool) int {
		return len(slices.DeleteFunc(slices.Clone(results), func(r client.Result) bool { return !is(r) }))
	}
	booked, tentative := count(func(r client.Result) bool { return r.Outcome == client.Booked }), count(isTentative)
	refused := count(func(r client.Result) bool { return r.Outcome == client.Rejected && r.Cause != client.Filled })
	summary := fmt.Sprintf("Filled %d of %d requests.", booked, len(all.Offers))
	if others := count(func(r client.Result) bool { return r.Cause == client.Filled }); others > 0 {
		summary += fmt.Sprintf(" %d had been filled meanwhile.", others)
	}
	if changed := count(func(r client.Result) bool { return r.Cause == client.Changed }); changed > 0 {
		summary += fmt.Sprintf(" %d had been withdrawn or changed meanwhile.", changed)
	}
	if tentative > 0 {
		summary += fmt.Sprintf(" %d books are TENTATIVE, and `emberline unfilled` lists any that are lost.", tentative)
	}
	if err := c.print(d, client.Results{Results: results}, append(offerRows(all.Offers, results), []string{summary})...); err != nil {
		return err
	} else if c.Wait && tentative > 0 {
		return exitError{exitTentative, fmt.Errorf("all are stored, but not all are final after %s; see `emberline status`", c.Timeout)}
	} else if refused > 0 {
		return exitError{exitRejected, fmt.Errorf("%d of %d were rejected; repeat the command for new offers", refused, len(results))}
	}
	return nil
}

// offerRows takes the results of the offers that have a book, or none.
func offerRows(offers []client.Offer, results []client.Result) (rows [][]string) {
	if len(offers) > 0 {
		rows = append(rows, []string{"REQUEST", "INCIDENT", "OWNER", "CREW", "WANTED", "WHEN", "GETS"})
	}
	for _, o := range offers {
		gets := offerWords(o)
		if o.Book != nil && len(results) > 0 {
			if !isAsOffered(o, results[0]) {
				gets = phrase.Outcome(results[0], time.Local)
			}
			results = results[1:]
		}
		var wanted []string
		when := phrase.Window{Start: o.Needs[0].Start, End: o.Needs[0].End}
		for _, n := range o.Needs {
			if wanted = append(wanted, wantedBy(n, 1)); n.End.After(when.End) {
				when.End = n.End
			}
		}
		if o.Urgent {
			o.Request += " URGENT"
		}
		rows = append(rows, []string{o.Request, withPriority(o.Incident, o.Priority), o.Owner, o.Crew, strings.Join(slices.Compact(wanted), ", "), when.In(time.Local), gets})
	}
	return rows
}

func isAsOffered(o client.Offer, r client.Result) bool {
	return slices.EqualFunc(o.Units, r.Slots, func(u client.OfferedUnit, s client.Slot) bool { return u.Resource == s.Resource })
}

func offerWords(o client.Offer) string {
	if o.Book == nil && len(o.MayBeFilledBy) > 0 {
		return "nothing, since it " + mayBeFilled(o.Unfilled)
	}
	if o.Divert != nil {
		return noneFree(o) + "; " + diversionWords(o)
	}
	var kept, words []string
	for _, u := range o.Units {
		unit := fmt.Sprintf("%s (%.0f km)", u.Resource, u.DistanceKM)
		if !o.KeepsRest {
			words = append(words, unit)
		} else if slices.ContainsFunc(o.Needs, func(n client.Need) bool { return n.Resource == u.Resource }) {
			kept = append(kept, u.Resource)
		} else {
			words = append(words, unit+" for "+phrase.Window{Start: u.Start, End: u.End}.In(time.Local))
		}
	}
	for _, gap := range o.Gaps {
		words = append(words, "NOTHING for "+phrase.Window{Start: gap.Start, End: gap.End}.In(time.Local))
	}
	others := strings.Join(slices.Compact(words), ", ")
	if len(kept) > 0 {
		return "keeps " + strings.Join(slices.Compact(kept), ", ") + ", with " + others
	}
	return cmp.Or(others, noneFree(o))
}

func noneFree(o client.Offer) string {
	if o.Cause == client.OverLimit {
		return "nothing, since none as capable is free and within its duty limits"
	}
	return "nothing, since none as capable is free"
}

// diversionWords ends with the command that would carry it out.
func diversionWords(o client.Offer) string {
	var units, losers, flags []string
	for _, u := range o.Divert.Units {
		units = append(units, shellWord(u.Resource))
	}
	for _, b := range o.Divert.Bookings {
		losers, flags = append(losers, fmt.Sprintf("%s (%s)", cmp.Or(b.Crew, b.Owner), cmp.Or(b.Incident, "no incident"))), append(flags, "--divert "+b.ID+versionMark+b.Version)
	}
	return fmt.Sprintf("to take from %s: emberline fill %s %s", strings.Join(losers, " and "), o.Booking, strings.Join(append(units, flags...), " "))
}

var plainWord = regexp.MustCompile(`^[\w.@:+=/][\w.@:+=/-]*$`)

// shellWord quotes a user's text for a command that may be pasted.
func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
