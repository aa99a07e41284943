// Package handover says what has become of bookings since some time, for the dispatcher who takes over.
//
// It reads the results in the log, which every replica has, and then the replica's waiting writes. So it works in a
// cut-off camp, and needs no table of its own. What a booking had before is read from its earlier commit.
package handover

import (
	"cmp"
	"slices"
	"sort"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/fold"
	"emberline/internal/replica"
	"emberline/internal/schema"
)

// A Source is a replica's log and waiting writes.
type Source interface {
	// Log returns up to limit commits after one.
	Log(after bayou.CSN, limit int) ([]replica.Record, error)
	// Waiting returns the writes that the tentative view has beyond a commit, and that commit. One whose final result has come ahead of the log may be there twice.
	Waiting() ([]replica.Record, bayou.CSN, error)
	// Commits returns, for each of some bookings, those that are about it, in order.
	Commits(bookings []string) ([][]uint64, error)
}

// What says what a write did to a booking.
type What string

const (
	Booked    What = "booked"
	Amended   What = "amended"
	Cancelled What = "cancelled"
	Diverted  What = "diverted"
	Refused   What = "refused" // a book got nothing, whatever it was first answered
)

// An Item is one write's effect on one booking.
type Item struct {
	What What
	schema.Row
	Was   []schema.Slot // what the booking held before, or what a refused book asked for
	Write string        // the id of the write or the step
	Cause schema.Cause
	By    string

	Commit       bayou.CSN // zero while tentative
	At           uint32    // when it was committed, or else accepted, in seconds since 1970
	Note, Reason string    // that the write gave its booking, and itself

	// Like Reason, these are known only where the write's request is.
	Override string // why it set the duty limits aside
	Rewrite  bool   // it also changes time that is over
}

// A Query selects items. What is empty matches any.
type Query struct {
	Since uint32 // in seconds since 1970
	schema.Labels
	Resource string // as the fleet spells it
}

const (
	pageCommitsMax = 1 << 15
	chunk          = 1024 // commits that are read at a time
)

// LastBefore returns the last commit that was made before a time, among those after floor up to head.
func LastBefore(source Source, since uint32, floor, head bayou.CSN) (after bayou.CSN, err error) {
	n := sort.Search(int(head-floor), func(i int) bool {
		records, failure := source.Log(floor+bayou.CSN(i), 1)
		err = cmp.Or(err, failure)
		return len(records) == 0 || records[0].At >= since
	})
	return floor + bayou.CSN(n), err
}

// A Page is some items after a commit. It may be short, or empty, and still have more after it.
type Page struct {
	Items   []Item
	Through bayou.CSN // the commit to go on from
	More    bool      // if not, the page also has all the items that are beyond that commit, or tentative
	Unsure  bool      // what some booking had before was not found, so an item may lack Was, or be missing from a filter by it
}

// Read returns a page of about limit items after a commit.
func Read(source Source, q Query, after bayou.CSN, limit int) (Page, error) {
	p, page := reading{Query: q, rows: map[string]schema.Row{}}, Page{Through: after}
	for ended := false; !ended && !page.More; {
		records, err := source.Log(page.Through, chunk)
		if err != nil {
			return Page{}, err
		}
		for i := 0; i < len(records) && !page.More; i++ {
			p.add(&records[i])
			page.Through++
			page.More = p.sure >= limit || page.Through-after >= pageCommitsMax
		}
		ended = len(records) < chunk
	}
	if !page.More {
		waiting, beyond, err := source.Waiting()
		if waiting = eachOnce(waiting); err == nil && beyond > page.Through {
			var meanwhile []replica.Record
			meanwhile, err = source.Log(page.Through, int(beyond-page.Through))
			waiting = append(meanwhile, waiting...)
		}
		if err != nil {
			return Page{}, err
		}
		for i := range waiting {
			p.add(&waiting[i])
		}
	}
	err := p.lookBack(source)
	for _, c := range p.candidates {
		if page.Unsure = page.Unsure || c.unsure; p.selects(c) {
			page.Items = append(page.Items, c.Item)
		}
	}
	return page, err
}

// eachOnce puts the last record of each write in the place of its first.
func eachOnce(records []replica.Record) []replica.Record {
	places, kept := make(map[string]int, len(records)), records[:0]
	for _, r := range records {
		if i, met := places[r.ID]; met {
			kept[i] = r
		} else {
			places[r.ID], kept = len(kept), append(kept, r)
		}
	}
	return kept
}

// A reading gathers one page.
type reading struct {
	Query
	rows       map[string]schema.Row // as the writes so far have left them
	candidates []*candidate
	sure       int          // how many of those are selected, whatever came before
	lacking    []*candidate // those whose booking was last changed before the page
}

// A candidate is an item that the query selects, or may once it is known what its booking had before.
type candidate struct {
	Item
	formerly schema.Labels
	earlier  []uint64 // the commits in which to look for that
	unsure   bool     // that has not been found
}

func (p *reading) add(r *replica.Record) {
	for _, item := range itemsOf(r) {
		c, known := &candidate{Item: item, formerly: item.Labels}, item.What == Booked || item.What == Refused
		if before, met := p.rows[item.ID]; met && !known {
			c.Was, c.formerly, known = before.Slots, before.Labels, true
		}
		if item.What != Refused {
			p.rows[item.ID] = item.Row
		}
		selected := p.selects(c)
		if item.At < p.Since || !selected && (known || item.What != Amended && !p.hasLabels(item.Labels)) { // only an amend may have had other labels
			continue
		}
		if p.candidates = append(p.candidates, c); selected {
			p.sure++
		}
		if c.unsure = !known; c.unsure {
			p.lacking = append(p.lacking, c)
		}
	}
}

// lookBack finds what the lacking candidates had before, unless the replica has forgotten it. It reads the log in order, since
// to read one commit takes the unpacking of thousands.
func (p *reading) lookBack(source Source) error {
	bookings := make([]string, len(p.lacking))
	for i, c := range p.lacking {
		bookings[i] = c.ID
	}
	commits, err := source.Commits(bookings)
	if err != nil {
		return err
	}
	for i, c := range p.lacking {
		c.earlier = slices.DeleteFunc(commits[i], func(commit uint64) bool { return c.Commit != 0 && bayou.CSN(commit) >= c.Commit })
	}
	last := func(c *candidate) uint64 { return c.earlier[len(c.earlier)-1] }
	for {
		if p.lacking = slices.DeleteFunc(p.lacking, func(c *candidate) bool { return len(c.earlier) == 0 }); len(p.lacking) == 0 {
			return nil
		}
		slices.SortFunc(p.lacking, func(a, b *candidate) int { return cmp.Compare(last(a), last(b)) })
		for _, c := range p.lacking {
			records, err := source.Log(bayou.CSN(last(c)-1), 1)
			if c.earlier = c.earlier[:len(c.earlier)-1]; err != nil {
				return err
			} else if len(records) == 0 {
				continue
			}
			for _, item := range itemsOf(&records[0]) { // a commit may name a booking without changing it
				if item.ID == c.ID && item.What != Refused {
					c.Was, c.formerly, c.earlier, c.unsure = item.Slots, item.Labels, nil, false
				}
			}
		}
	}
}

func (q *Query) selects(c *candidate) bool {
	onUnit := func(s schema.Slot) bool { return fold.Same(s.Resource, q.Resource) }
	return (q.hasLabels(c.Labels) || q.hasLabels(c.formerly)) && (q.Resource == "" || slices.ContainsFunc(c.Slots, onUnit) || slices.ContainsFunc(c.Was, onUnit))
}

func (q *Query) hasLabels(l schema.Labels) bool {
	return (q.Owner == "" || q.Owner == l.Owner) && (q.Crew == "" || fold.Same(q.Crew, l.Crew)) && (q.Incident == "" || fold.Same(q.Incident, l.Incident))
}

func itemsOf(r *replica.Record) (items []Item) {
	common, request := Item{Commit: r.Commit, At: r.At}, new(booking.Request)
	if r.Pending {
		return nil
	} else if r.Request != nil {
		common.At, common.Reason = cmp.Or(r.At, r.Request.Accepted), r.Request.WriteNote
		request = r.Request.WithStepIDs(r.ID)
	}
	return appendItems(nil, common, request, r.ID, r.Row())
}

// stepOf returns the request of a plan's step, or an empty one if that is not known.
func stepOf(plan *booking.Request, id string) *booking.Request {
	for i := range plan.Steps {
		if plan.Steps[i].ID == id {
			return &plan.Steps[i].Request
		}
	}
	return new(booking.Request)
}

func appendItems(items []Item, common Item, request *booking.Request, id, result string) []Item {
	var res schema.Result
	if res.Decode(result) != nil {
		return items
	}
	common.Write, common.Cause, common.By, common.Note = id, res.Cause, cmp.Or(res.By, common.By), res.Note()
	for i := range res.Effects {
		e, item := &res.Effects[i], common
		if e.Kind == schema.Step {
			items = appendItems(items, common, stepOf(request, e.Of), e.Of, e.Note)
		}
		if e.Kind != schema.PutBooking {
			continue
		}
		switch item.Row = e.Row(id, res.By); {
		case item.ID == id && res.Outcome == schema.Rejected:
			item.What, item.Was = Refused, askedIn(&res)
		case !e.Changed || item.Status > schema.StatusDiverted:
		case item.Status == schema.StatusDiverted && item.ID != res.Booking():
			item.What, item.Cause = Diverted, schema.CauseNone
		case item.Status == schema.StatusCancelled:
			item.What = Cancelled
		case item.ID == id:
			item.What = Booked
		default:
			item.What = Amended
		}
		if item.What != Refused && item.ID == cmp.Or(request.Booking, id) {
			item.Override, item.Rewrite = request.Override, request.Rewrite
		}
		if item.What != "" && (item.What != Refused || len(item.Was) > 0) {
			items = append(items, item)
		}
	}
	return items
}

// askedIn returns the first choices that a refusal has left unfilled.
func askedIn(res *schema.Result) []schema.Slot {
	for i := range res.Effects {
		switch e := &res.Effects[i]; {
		case e.Kind == schema.PutShortage:
			return e.Shortage.Asked
		case e.Kind == schema.PutRequest && len(e.RequestRow.Asked) > 0:
			return e.RequestRow.Asked
		}
	}
	return nil
}
