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
	// Waiting gives visit the writes that the tentative view has beyond a commit, a few at a time and with that commit, until it returns false.
	Waiting(visit func(writes []replica.WaitingWrite, beyond bayou.CSN) bool) error
	// Rows returns the committed row of each of some bookings, which is zero if there is none.
	Rows(bookings []string) ([]schema.Row, error)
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
	Refused   What = "refused"   // a book got nothing, whatever it was first answered
	Withdrawn What = "withdrawn" // a request that had no unit needs none any more
)

// An Item is one write's effect on one booking.
type Item struct {
	What What
	schema.Row
	Was      []schema.Slot // what the booking held before, or what a refused book asked for
	Formerly schema.Labels // the booking's labels before
	Write    string        // the id of the write or the step
	Cause    schema.Cause
	By       string

	Commit       bayou.CSN // zero while tentative
	At           uint32    // when it was committed, or else accepted, in seconds since 1970
	Note, Reason string    // that the write gave its booking, and itself

	// Like Reason, these are known only where the write's request is.
	Override string        // why it set the duty limits aside
	Corrects schema.Window // the time that was over when it was made, and that it changes all the same
}

// Rewrites reports whether the write has changed time that its booking had, or now has, and that was over.
func (i *Item) Rewrites() bool {
	corrected := func(s schema.Slot) bool { return s.Overlaps(i.Corrects) }
	return i.Corrects.Start < i.Corrects.End && (len(i.Was) == 0 || slices.ContainsFunc(i.Was, corrected) || slices.ContainsFunc(i.Slots, corrected))
}

// changesRow reports whether the item says how its booking stands.
func (i *Item) changesRow() bool { return i.What != Refused && i.What != Withdrawn }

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
	Through bayou.CSN // how far the log has been read; the items of later commits have come ahead of it
	Next    bayou.CSN // zero on the last page, which has all the tentative items
	Unsure  bool      // what some booking had before was not found, so an item may lack Was, or be missing from a filter by it
}

// Read returns a page of about limit items after a commit.
func Read(source Source, q Query, after bayou.CSN, limit int) (Page, error) {
	p := reading{Query: q, Page: Page{Through: after}, source: source, limit: limit, latest: map[string]mention{}}
	err := p.readLog()
	if err == nil && p.Next == 0 {
		err = p.readWaiting()
	}
	if err == nil {
		err = p.lookBack()
	}
	if err != nil {
		return Page{}, err
	}
	for _, c := range p.candidates {
		if p.Unsure = p.Unsure || c.unsure; p.selects(c) {
			p.Items = append(p.Items, c.Item)
		}
	}
	return p.Page, nil
}

// A reading gathers one page.
type reading struct {
	Query
	Page
	source     Source
	limit      int
	latest     map[string]mention // by booking, the last write so far that has changed it
	candidates []*candidate
	sure       int // how many of those are selected, whatever came before
	skimmed    []Item
	decoded    schema.Result
	lacking    []*candidate // those whose booking was last changed before the page
}

// A write is one of the log, or one that waits.
type write struct {
	id, result string
	commit     bayou.CSN
	request    func() *booking.Request // is slow, and may return nil
}

// A mention is one of the items of a write. It takes far less memory than the item.
type mention struct {
	id, result string
	item       int
}

// readLog goes on until the page is full, and then sets Next, or until the end of the log.
func (p *reading) readLog() error {
	for upTo := p.Through + pageCommitsMax; ; {
		records, err := p.source.Log(p.Through, chunk)
		for i := range records {
			if p.addCommit(&records[i]); p.sure >= p.limit || p.Through >= upTo {
				p.Next = p.Through
				return nil
			}
		}
		if err != nil || len(records) == 0 { // a short part may have been cut off by a fault, which the next one meets
			return err
		}
	}
}

// A candidate is an item that the query selects, or may once it is known what its booking had before.
type candidate struct {
	Item
	earlier []uint64 // the commits in which to look for that
	unsure  bool     // that has not been found
}

// add notes what a write has changed, and makes candidates of the items.
func (p *reading) add(w write) {
	var whole []Item
	for i, item := range p.skim(w) {
		before, met := p.latest[item.ID]
		if item.changesRow() {
			p.latest[item.ID] = mention{w.id, w.result, i}
		}
		known := item.What == Booked || !item.changesRow()
		if item.What != Amended && !p.hasLabels(item.Labels) { // only an amend may have had other labels
			continue
		}
		c := &candidate{Item: item}
		if met && !known {
			was := itemsOf(write{id: before.id, result: before.result}, nil)[before.item]
			c.Was, c.Formerly, known = was.Slots, was.Labels, true
		}
		selected := p.selects(c)
		if !selected && known {
			continue
		} else if whole == nil {
			whole = itemsOf(w, w.request())
		}
		if whole[i].Formerly = c.Formerly; item.What != Refused { // what that asked for is only in scratch space
			whole[i].Was = c.Was
		}
		if c.Item = whole[i]; c.At < p.Since {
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

// skim is itemsOf without the request, in scratch space. Most writes of a long backlog are only passed over.
func (p *reading) skim(w write) []Item {
	p.skimmed = appendItems(p.skimmed[:0], Item{}, &noRequest, w.id, w.result, &p.decoded)
	return p.skimmed
}

var noRequest booking.Request

// lookBack finds what the lacking candidates had before, unless the replica has forgotten it. It reads the log in order, since
// to read one commit takes the unpacking of thousands.
func (p *reading) lookBack() error {
	if err := p.lookAtRows(); err != nil {
		return err
	}
	commits, err := p.source.Commits(bookingsOf(p.lacking))
	if err != nil {
		return err
	}
	for i, c := range p.lacking {
		c.earlier = slices.DeleteFunc(commits[i], func(commit uint64) bool { return bayou.CSN(commit) >= cmp.Or(c.Commit, p.Through+1) })
	}
	last := func(c *candidate) uint64 { return c.earlier[len(c.earlier)-1] }
	for {
		if p.lacking = slices.DeleteFunc(p.lacking, func(c *candidate) bool { return len(c.earlier) == 0 }); len(p.lacking) == 0 {
			return nil
		}
		slices.SortFunc(p.lacking, func(a, b *candidate) int { return cmp.Compare(last(a), last(b)) })
		for _, c := range p.lacking {
			records, err := p.source.Log(bayou.CSN(last(c)-1), 1)
			if c.earlier = c.earlier[:len(c.earlier)-1]; err != nil {
				return err
			} else if len(records) == 0 {
				continue
			}
			for _, item := range itemsOf(write{id: records[0].ID, result: records[0].Row()}, nil) { // a commit may name a booking without changing it
				if item.ID == c.ID && item.changesRow() {
					c.Was, c.Formerly, c.earlier, c.unsure = item.Slots, item.Labels, nil, false
				}
			}
		}
	}
}

// lookAtRows spares the tentative candidates the log: what they have found is the committed row, unless more has committed since.
func (p *reading) lookAtRows() error {
	tentative := slices.DeleteFunc(slices.Clone(p.lacking), func(c *candidate) bool { return c.Commit != 0 })
	if len(tentative) == 0 {
		return nil
	}
	rows, err := p.source.Rows(bookingsOf(tentative))
	if err != nil {
		return err
	} else if later, err := p.source.Log(p.Through, 1); err != nil || len(later) > 0 {
		return err
	}
	for i, c := range tentative {
		if rows[i].Status != 0 {
			c.Was, c.Formerly, c.unsure = rows[i].Slots, rows[i].Labels, false
		}
	}
	p.lacking = slices.DeleteFunc(p.lacking, func(c *candidate) bool { return c.Commit == 0 })
	return nil
}

func bookingsOf(candidates []*candidate) (ids []string) {
	for _, c := range candidates {
		ids = append(ids, c.ID)
	}
	return ids
}

func (q *Query) selects(c *candidate) bool {
	onUnit := func(s schema.Slot) bool { return fold.Same(s.Resource, q.Resource) }
	return (q.hasLabels(c.Labels) || q.hasLabels(c.Formerly)) && (q.Resource == "" || slices.ContainsFunc(c.Slots, onUnit) || slices.ContainsFunc(c.Was, onUnit))
}

func (q *Query) hasLabels(l schema.Labels) bool {
	return (q.Owner == "" || q.Owner == l.Owner) && (q.Crew == "" || fold.Same(q.Crew, l.Crew)) && (q.Incident == "" || fold.Same(q.Incident, l.Incident))
}

// itemsOf gives the same items without the request, but for what only that can tell.
func itemsOf(w write, request *booking.Request) []Item {
	common := Item{Commit: w.commit}
	if request == nil {
		request = &noRequest
	} else {
		common.Reason, request = request.WriteNote, request.WithStepIDs(w.id)
	}
	return appendItems(nil, common, request, w.id, w.result, new(schema.Result))
}

// stepOf returns the request of a plan's step, or an empty one if that is not known.
func stepOf(plan *booking.Request, id string) *booking.Request {
	for i := range plan.Steps {
		if plan.Steps[i].ID == id {
			return &plan.Steps[i].Request
		}
	}
	return &noRequest
}

func appendItems(items []Item, common Item, request *booking.Request, id, result string, res *schema.Result) []Item {
	if res.Decode(result) != nil {
		return items
	}
	common.At = cmp.Or(common.At, res.At, request.Accepted)
	common.Write, common.Cause, common.By, common.Note = id, res.Cause, cmp.Or(res.By, common.By), res.Note()
	for i := range res.Effects {
		e, item := &res.Effects[i], common
		if e.Kind == schema.Step {
			items = appendItems(items, common, stepOf(request, e.Of), e.Of, e.Note, new(schema.Result))
		}
		if e.Kind != schema.PutBooking {
			continue
		}
		switch item.Row = e.Row(id, res.By); {
		case item.ID == id && res.Outcome == schema.Rejected:
			item.What, item.Was = Refused, askedIn(res)
		case (!e.Changed || item.Status > schema.StatusDiverted) && item.Status >= schema.StatusDiverted && withdraws(res):
			item.What, item.Slots = Withdrawn, nil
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
		if item.Formerly = item.Labels; item.changesRow() && item.ID == cmp.Or(request.Booking, id) {
			item.Override, item.Corrects = request.Override, correctedBy(request, res.At)
		}
		if item.What != "" && (item.What != Refused || len(item.Was) > 0) {
			items = append(items, item)
		}
	}
	return items
}

// correctedBy returns the time that an edit changes though it was over. The commit is the latest that the edit can have been made.
func correctedBy(r *booking.Request, committed uint32) schema.Window {
	made := cmp.Or(r.Made, schema.Minute(cmp.Or(r.Accepted, committed)/60))
	if r.Rewrite || r.Op == booking.Release && r.At != 0 {
		return schema.Window{Start: r.At, End: made}
	}
	return schema.Window{}
}

// withdraws reports whether a result is that of a cancel or a release which has left its request no need.
func withdraws(res *schema.Result) bool {
	return res.Outcome == schema.Applied && slices.ContainsFunc(res.Effects, func(e schema.Effect) bool {
		return e.Kind == schema.PutShortage && len(e.Shortage.Asked) == 0 || e.Kind == schema.PutRequest && len(e.RequestRow.Asked) == 0
	})
}

// askedIn returns the first choices that a refusal has left unfilled. A fill leaves its request as it is, so for one
// that is lost it returns the slots that its crew had been given.
func askedIn(res *schema.Result) (lost []schema.Slot) {
	for i := range res.Effects {
		switch e := &res.Effects[i]; {
		case e.Kind == schema.PutShortage:
			return e.Shortage.Asked
		case e.Kind == schema.PutRequest && len(e.RequestRow.Asked) > 0:
			return e.RequestRow.Asked
		case e.Kind == schema.PutNotice && (res.Cause == schema.CauseChanged || res.Cause == schema.CauseFilled || res.Cause.AboutSlots()):
			lost = e.Notice.Was(nil)
		}
	}
	return lost
}
