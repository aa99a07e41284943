package api

import (
	"cmp"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/fill"
	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/trust"
)

const (
	// offersMax is the most requests that one answer looks at. If there are more, it says so.
	offersMax    = 50_000
	notesMax     = 100     // each takes a look at the log
	reachDefault = 100_000 // metres
)

var (
	incidentPartParam = param{name: "incident_has", schema: text, doc: "give part of an incident's name, in any case or spacing"}
	requestParam      = param{name: "request", schema: text, doc: "give the number of one request, or the id of its book"}
	reachParam        = param{name: "within_km", schema: radius, doc: "give how far from where the crew asked a unit may be, in kilometres; the default is 100"}
	gapsParam         = param{name: "gaps", schema: yes, doc: "give true to offer a crew most of its unit even if nothing can fill the rest, or leave it out"}
	mostParam         = param{name: "most", schema: huma.Schema{Type: huma.TypeInteger, Format: "int32", Minimum: new(0.0)},
		doc: "give how many requests to list with an offer, and as many without one; 0 or nothing lists all"}
)

// An offersCall is what a caller asks of /v1/offers.
type offersCall struct {
	filter       state.UnfilledFilter
	incidentPart string // as a key
	request      string
	terms        fill.Terms
	most         int
}

func (rd *reader) offersCallOf(c *call) offersCall {
	q := &c.query
	asked := offersCall{
		filter:       state.UnfilledFilter{Labels: c.filter().Labels, Kind: q.name(anyKindParam)},
		incidentPart: fold.Key(q.name(incidentPartParam)), request: q.name(requestParam), most: cmp.Or(int(q.count(mostParam, 31)), offersMax),
		terms: fill.Terms{Now: rd.now(), WithinM: reachDefault, Site: rd.node.Site(), CutOff: rd.node.Status().OutOfTouch > 0, Gaps: q.flag(gapsParam)},
	}
	if q.text(reachParam) != "" {
		var p *client.Problem
		asked.terms.WithinM, p = metresOf(q.number(reachParam))
		q.fail(p)
	}
	if !c.oversees() {
		if asked.filter.Owner = cmp.Or(asked.filter.Owner, c.caller.Name); asked.filter.Owner != c.caller.Name {
			q.fail(forbidden(ownerParam.name, trust.Dispatcher))
		}
	}
	return asked
}

// requests returns the first of those that the call selects, and whether there are more.
func (a *offersCall) requests(view state.Reader) (found []state.Unfilled, more bool) {
	passesOver := func(u state.Unfilled) bool {
		view.Spend(1 + fold.Cost(u.Request, u.Incident))
		return a.request != "" && u.Booking != a.request && schema.NumberKey(u.Request) != schema.NumberKey(a.request) ||
			a.incidentPart != "" && !strings.Contains(fold.Key(u.Incident), a.incidentPart)
	}
	next := new(paging.Cursor)
	for next != nil && len(found) < offersMax {
		var page []state.Unfilled
		page, next = view.Unfilled(a.filter, a.terms.Now, *next, offersMax)
		if a.request != "" || a.incidentPart != "" {
			page = slices.DeleteFunc(page, passesOver)
		}
		found = append(found, page...)
	}
	return found[:min(len(found), offersMax)], next != nil || len(found) > offersMax
}

func (rd *reader) listOffers(c *call) (any, error) {
	asked := rd.offersCallOf(c)
	var answer client.Offers
	var requests []state.Unfilled
	var mayBeFilledBy [][]client.Booking
	var stock *fill.Stock
	var noted []string // for each of the first requests, while they are urgent: the write that has its note
	// A request that may have its unit already gets an offer only if it is asked for by name.
	inDoubt := func(i int) bool { return len(mayBeFilledBy[i]) > 0 && asked.request == "" }
	err := rd.read(c, func(view state.Reader) {
		requests, answer.More = asked.requests(view)
		mayBeFilledBy = make([][]client.Booking, len(requests))
		doubles, open := view.Doubles(asked.filter.Owner, asked.terms.Now), make([]*state.Unfilled, len(requests))
		for i := range requests {
			if mayBeFilledBy[i], open[i] = bookingsNamed(view, doubles.MayFill(&requests[i]), asked.terms.Now), &requests[i]; inDoubt(i) {
				open[i] = new(state.Unfilled)
			}
		}
		for noted = nil; len(noted) < min(len(requests), notesMax) && requests[len(noted)].Urgent; {
			row, _ := view.Row(requests[len(noted)].Booking)
			noted = append(noted, row.Noted)
		}
		stock = fill.Take(view, open, asked.terms)
	})
	if err != nil {
		return nil, err
	}
	offers, err := stock.Offers(c.r.Context())
	checks := rd.node.Status().Level >= booking.MendsLevel // the books can then say what they count on
	for i := range offers {
		count := &answer.Unfillable
		if len(offers[i].Parts) > 0 {
			count = &answer.Fillable
		}
		if *count++; *count <= asked.most {
			offer := offerOf(&requests[i], &offers[i], c.caller.Name, checks)
			placeSearches(&offer.Unfilled, requests[i].Registered)
			if d := offers[i].Divert; d != nil && c.oversees() {
				offer.Divert = rd.diversionOf(c, &requests[i], d, checks)
			}
			if offer.MayBeFilledBy = mayBeFilledBy[i]; i < len(noted) {
				record, _ := rd.node.Result(noWait(c.r.Context()), &c.session, c.query.view, noted[i]) // the offer is worth having without it
				offer.Note = record.Note
			}
			answer.Offers = append(answer.Offers, offer)
		}
	}
	return &answer, err
}

// diversionOf reads the bookings that would lose. If one has gone meanwhile, the next offer will be another.
func (rd *reader) diversionOf(c *call, u *state.Unfilled, d *fill.Diversion, checks bool) *client.Diversion {
	offer := offerOf(u, &fill.Offer{Parts: d.Parts}, c.caller.Name, checks)
	sent := &client.Diversion{Units: offer.Units, Book: *offer.Book}
	sent.Book.Divert = d.Bookings
	for i, unit := range sent.Units { // without a search, so that it takes just what was shown
		sent.Book.Needs[i] = client.Need{Resource: unit.Resource, Start: unit.Start, End: unit.End}
	}
	err := rd.read(c, func(view state.Reader) { sent.Bookings = bookingsNamed(view, d.Bookings, rd.now()) })
	if err != nil || slices.ContainsFunc(sent.Bookings, func(b client.Booking) bool { return b.ID == "" || b.Status != client.Active }) {
		return nil
	}
	if checks {
		sent.Book.IfVersions = map[string]string{}
		for _, b := range sent.Bookings {
			sent.Book.IfVersions[b.ID] = b.Version
		}
	}
	return sent
}

func offerOf(u *state.Unfilled, o *fill.Offer, caller string, checks bool) client.Offer {
	offer := client.Offer{Unfilled: UnfilledOf(u), KeepsRest: o.Keeps}
	if len(o.Parts) == 0 {
		return offer
	}
	book := booking.Request{Op: booking.Book, Number: u.Request, Incident: u.Incident, Crew: u.Crew, Keep: true}
	book.SkipHold = o.Keeps // or a site that is cut off would give the whole time to a unit that it holds
	if u.Owner != caller {
		book.For = u.Owner
	}
	if checks {
		book.IfUnfilled, _ = listedOf(offer.Listed()) // these hours have passed the rules
	}
	for _, p := range o.Parts {
		book.Needs = append(book.Needs, p.Need)
		offer.Units = append(offer.Units, client.OfferedUnit{Resource: p.Unit, Start: p.Need.Start.Time(), End: p.Need.End.Time(), DistanceKM: kilometresOf(p.Metres)})
	}
	for _, gap := range o.Gaps {
		offer.Gaps = append(offer.Gaps, client.Gap{Start: gap.Start.Time(), End: gap.End.Time()})
	}
	if len(book.Needs) > 1 && book.Validate() != nil { // too large with its searches, and one such book would have a whole batch refused
		for i, p := range o.Parts {
			book.Needs[i] = booking.Need{Resource: p.Unit, Window: p.Need.Window}
		}
	}
	offer.Book = writeOf("", &book).Book
	return offer
}
