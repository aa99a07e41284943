// Package fill proposes a unit for each unfilled request.
//
// A proposal is advice. It stores nothing, and is carried out by ordinary books under the requests' own numbers, so the
// rules refuse a second unit for a request however often that is done. The work has two stages. [Take] copies what is
// needed from a view, under the replica's lock but in metered slices. [Stock.Offers] then chooses without any lock.
//
// The offers hold to this:
//   - They are made in the order of the list of unfilled requests, and a later one never takes from an earlier.
//   - No unit is offered twice for one minute, or for a minute in which the view has it booked, out of service or held for another site.
//   - No unit is offered for time that would take it past a duty limit.
//   - A request gets all its needs or none, unless the caller allows gaps.
//   - A request that gets nothing leaves the stock as it was.
//   - A request whose conditions have used up their work gets no unit that they have yet to admit.
//
// journal/filling-after-a-return.md has the reasons and the figures.
package fill

import (
	"context"
	"slices"

	"emberline/internal/booking"
	"emberline/internal/schema"
)

// Terms say what may be offered.
type Terms struct {
	Now     schema.Minute
	WithinM uint32 // from where the crew asked; a request's own search may reach farther
	Site    string // that would book, and so may use its own holds
	CutOff  bool   // the site prefers what its holds cover, as the rules then do
	Gaps    bool   // a crew may keep most of its unit even if nothing can fill the rest
}

// An Offer is what one request could have.
type Offer struct {
	Parts  []Part          // in the order of the needs, and empty if the request can't be filled
	Gaps   []schema.Window // for which it would have nothing
	Keeps  bool            // the unit that it wanted works most of some need, but not all
	Divert *Diversion      // only without parts: what a dispatcher could do instead
}

// A Part is one unit for some time.
type Part struct {
	Unit   string
	Metres uint32
	Need   booking.Need // what to book, with a search in case the unit is taken first
}

const (
	// wholeMax is the longest need, in minutes, for which one other unit is better than two changes of unit.
	wholeMax = 24 * 60
	// A crew keeps its unit if the gaps are no more than this part of the need.
	gapShare = 4
)

// Offers returns one for each of the stock's requests. It uses the stock up.
func (s *Stock) Offers(ctx context.Context) ([]Offer, error) {
	s.arrange()
	offers := make([]Offer, len(s.requests))
	for i, needs := range s.requests {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		s.withinBudget(i, func() { offers[i] = s.offerFor(needs) })
	}
	if s.ranked {
		s.suggestDiversions(offers)
	}
	return offers, nil
}

func (s *Stock) offerFor(needs []need) Offer {
	d := draft{Stock: s}
	for n := range needs {
		if !d.fill(&needs[n], len(needs)-n-1) {
			d.backTo(0)
			return Offer{}
		}
	}
	return d.Offer
}

// The conditions of one request may cost what those of a write may. Those of one owner may cost a few times that,
// and the usual amount for each of its requests, so that no crew's requests can take the offers from the rest.
const ownerWorkMax, workPerRequest = 4 * booking.WorkMax, 1000

// withinBudget runs a request's searches, unless it has a condition and its owner has used up its work.
func (s *Stock) withinBudget(request int, search func()) {
	owner := s.owners[request]
	s.spent[owner] -= workPerRequest
	allowed := min(booking.WorkMax, ownerWorkMax-s.spent[owner])
	if allowed > 0 || !slices.ContainsFunc(s.requests[request], func(n need) bool { return n.search.Where != "" }) {
		s.screen.Start("", allowed)
		search()
		s.spent[owner] += allowed - s.screen.Left()
	}
}

// A draft is an offer that is being made.
type draft struct {
	*Stock
	Offer
	taken []*unit // of each part
}

// fill finds units for a need, after which the request has so many more.
func (d *draft) fill(n *need, later int) bool {
	if n.pool == nil {
		return false
	}
	q := d.queryFor(n)
	if q.own != nil && q.own.isFree(n.Window) && !d.terms.CutOff {
		return d.give(q, q.own, n.Window)
	}
	whole := func() bool { return d.give(q, q.best(n.Window), n.Window) }
	if n.End-n.Start <= wholeMax && whole() || d.keepTheRest(q, later, false) {
		return true
	}
	return n.End-n.Start > wholeMax && whole() || d.terms.Gaps && d.keepTheRest(q, later, true)
}

// keepTheRest gives a need its own unit wherever that is free, and others in the gaps.
func (d *draft) keepTheRest(q *query, later int, leaveGaps bool) bool {
	if q.own == nil {
		return false
	}
	gaps, lost := q.own.busy.within(q.Window), schema.Minute(0)
	for _, gap := range gaps {
		lost += gap.End - gap.Start
	}
	if lost == 0 || lost > (q.End-q.Start)/gapShare {
		return false
	}
	before, from, unfilled := len(d.Parts), q.Start, []schema.Window(nil)
	kept := true
	keepUntil := func(end schema.Minute) {
		if w := (schema.Window{Start: from, End: end}); from < end {
			kept = kept && q.own.isFree(w) && d.give(q, q.own, w)
		}
	}
	for _, gap := range gaps {
		if keepUntil(gap.Start); !d.give(q, q.best(gap), gap) {
			unfilled = append(unfilled, gap)
		}
		from = gap.End
	}
	if keepUntil(q.End); !kept || len(unfilled) > 0 && !leaveGaps || len(d.Parts)+later > booking.NeedsMax {
		d.backTo(before)
		return false
	}
	d.Gaps, d.Keeps = append(d.Gaps, unfilled...), true
	return true
}

// give adds a part, unless there is no unit.
func (d *draft) give(q *query, u *unit, w schema.Window) bool {
	if u == nil {
		return false
	}
	part := Part{Unit: u.ID, Metres: q.from.DistanceTo(u.position).Metres(), Need: booking.Need{Window: w, Else: []booking.Fallback{q.fallback}}}
	if q.condition == "" { // if the book were refused, a unit in front would replace the request's condition
		part.Need.Resource = u.ID
	}
	if u.busy.add(w); len(u.limits) > 0 {
		u.workload.add(w)
	}
	d.Parts, d.taken = append(d.Parts, part), append(d.taken, u)
	return true
}

// backTo takes back all parts but the first so many.
func (d *draft) backTo(parts int) {
	for i, u := range d.taken[parts:] {
		u.busy.remove(d.Parts[parts+i].Need.Window)
		u.workload.remove(d.Parts[parts+i].Need.Window)
		u.pool.forgetClash(u)
	}
	d.Parts, d.taken = slices.Clip(d.Parts[:parts]), d.taken[:parts]
}
