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
	"emberline/internal/fold"
	"emberline/internal/replica"
	"emberline/internal/state"
)

// A Source is a replica's log and waiting writes.
type Source interface {
	// Log returns up to limit commits after one.
	Log(after bayou.CSN, limit int) ([]replica.Record, error)
	// Waiting returns the writes that the tentative view has beyond a commit, and that commit.
	Waiting() ([]replica.Record, bayou.CSN, error)
	// Commits returns those that are about a booking, in order.
	Commits(booking string) ([]uint64, error)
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
	state.Row
	Was   []state.Slot // what the booking held before, or what a refused book asked for
	Write string       // the id of the write or the step
	Cause state.Cause
	By    string

	Commit       bayou.CSN // zero while tentative
	At           uint32    // when it was committed, or else accepted, in seconds since 1970
	Note, Reason string    // that the write gave its booking, and itself
}

// A Query selects items. What is empty matches any.
type Query struct {
	Since uint32 // in seconds since 1970
	state.Labels
	Resource string // as the fleet spells it
}

// What one page may cost. A look at an earlier commit takes about as long as lookCost commits in order.
const (
	workMax  = 200_000
	lookCost = 50
	chunk    = 1024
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
}

// Read returns a page of about limit items after a commit.
func Read(source Source, q Query, after bayou.CSN, limit int) (Page, error) {
	p := reading{source: source, Query: q, rows: map[string]state.Row{}}
	for {
		records, err := source.Log(after, chunk)
		if err != nil {
			return Page{}, err
		}
		for i := range records {
			if p.add(&records[i]); p.err != nil || len(p.items) >= limit || p.work >= workMax {
				return Page{p.items, records[i].Commit, true}, p.err
			}
			after++
		}
		if len(records) < chunk {
			break
		}
	}
	waiting, beyond, err := source.Waiting()
	if err == nil && beyond > after {
		var meanwhile []replica.Record
		meanwhile, err = source.Log(after, int(beyond-after))
		waiting = append(meanwhile, waiting...)
	}
	for i := range waiting {
		p.add(&waiting[i])
	}
	return Page{p.items, after, false}, cmp.Or(err, p.err)
}

// A reading gathers one page.
type reading struct {
	source Source
	Query
	items []Item
	rows  map[string]state.Row // as the writes so far have left them
	work  int
	err   error
}

func (p *reading) add(r *replica.Record) {
	p.work++
	for _, item := range itemsOf(r) {
		before, known := p.rows[item.ID]
		if item.What == Refused {
			known = true
		} else {
			p.rows[item.ID] = item.Row
		}
		if item.At < p.Since || !p.hasLabels(item.Labels) && !(known && p.hasLabels(before.Labels)) && (known || item.What != Amended) { // only an amend may have had other labels
			continue
		}
		if !known && item.What != Booked {
			before = p.rowBefore(item.ID, item.Commit)
		}
		if item.What != Refused {
			item.Was = before.Slots
		}
		onUnit := func(s state.Slot) bool { return fold.Same(s.Resource, p.Resource) }
		if (p.hasLabels(item.Labels) || p.hasLabels(before.Labels)) && (p.Resource == "" || slices.ContainsFunc(item.Slots, onUnit) || slices.ContainsFunc(item.Was, onUnit)) {
			p.items = append(p.items, item)
		}
	}
}

func (q *Query) hasLabels(l state.Labels) bool {
	return (q.Owner == "" || q.Owner == l.Owner) && (q.Crew == "" || fold.Same(q.Crew, l.Crew)) && (q.Incident == "" || fold.Same(q.Incident, l.Incident))
}

// rowBefore returns a booking as it was before a commit, or for zero as the log has it. That is empty if the replica has forgotten it.
func (p *reading) rowBefore(booking string, commit bayou.CSN) state.Row {
	commits, err := p.source.Commits(booking)
	p.err = cmp.Or(p.err, err)
	for _, c := range slices.Backward(commits) {
		if commit != 0 && bayou.CSN(c) >= commit {
			continue
		}
		records, err := p.source.Log(bayou.CSN(c-1), 1)
		if p.work, p.err = p.work+lookCost, cmp.Or(p.err, err); len(records) == 0 {
			break
		}
		for _, item := range slices.Backward(itemsOf(&records[0])) {
			if item.ID == booking && item.What != Refused {
				return item.Row
			}
		}
	}
	return state.Row{}
}

func itemsOf(r *replica.Record) (items []Item) {
	common := Item{Commit: r.Commit, At: r.At}
	if r.Pending {
		return nil
	} else if r.Request != nil {
		common.At, common.Reason = cmp.Or(r.At, r.Request.Accepted), r.Request.WriteNote
	}
	return appendItems(nil, common, r.ID, r.Row())
}

func appendItems(items []Item, common Item, id, result string) []Item {
	var res state.Result
	if res.Decode(result) != nil {
		return items
	}
	common.Write, common.Cause, common.By, common.Note = id, res.Cause, cmp.Or(res.By, common.By), res.Note()
	for i := range res.Effects {
		e, item := &res.Effects[i], common
		if e.Kind == state.Step {
			items = appendItems(items, common, e.Of, e.Note)
		}
		if e.Kind != state.PutBooking {
			continue
		}
		switch item.Row = e.Row(id, res.By); {
		case item.ID == id && res.Outcome == state.Rejected:
			item.What, item.Was = Refused, askedIn(&res)
		case !e.Changed || item.Status > state.StatusDiverted:
		case item.Status == state.StatusDiverted && item.ID != res.Booking():
			item.What, item.Cause = Diverted, state.CauseNone
		case item.Status == state.StatusCancelled:
			item.What = Cancelled
		case item.ID == id:
			item.What = Booked
		default:
			item.What = Amended
		}
		if item.What != "" && (item.What != Refused || len(item.Was) > 0) {
			items = append(items, item)
		}
	}
	return items
}

// askedIn returns the first choices that a refusal has left unfilled.
func askedIn(res *state.Result) []state.Slot {
	for i := range res.Effects {
		switch e := &res.Effects[i]; {
		case e.Kind == state.PutWant:
			return e.Want.Asked
		case e.Kind == state.PutRequest && len(e.RequestRow.Asked) > 0:
			return e.RequestRow.Asked
		}
	}
	return nil
}
