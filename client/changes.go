package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"
)

// A ChangeKind says how a booking differs from what its owner knows. A later release may add more.
type ChangeKind string

const (
	ChangeMoved        ChangeKind = "moved"  // the owner's book or amend got other slots than it was shown
	ChangeLost         ChangeKind = "lost"   // the book was rejected after all
	ChangeGained       ChangeKind = "gained" // it holds slots, though the owner was shown none
	ChangeAmended      ChangeKind = "amended"
	ChangeCancelled    ChangeKind = "cancelled"
	ChangeDiverted     ChangeKind = "diverted"
	ChangeOutOfService ChangeKind = "out_of_service"
	// ChangeRefilled says that the booking was lost, wholly or in part, and that FilledBy now has its request. Now has the slots of both.
	ChangeRefilled ChangeKind = "refilled"
	// ChangeArchived says that the replica can't tell what has changed, since it has forgotten the booking or a write
	// about it. Now has all that the booking holds in open time. A voter has the rest.
	ChangeArchived ChangeKind = "archived"
	// ChangePending says that the booking may have changed, and that the replica has yet to catch up with the commits which
	// say how. Count on neither Was nor Now. It stays listed even if it is acknowledged.
	ChangePending ChangeKind = "pending"
)

// A Change is the difference between what the owner of a booking was last shown or has
// acknowledged, and what the booking is now.
type Change struct {
	Booking      string     `json:"booking"`
	Kind         ChangeKind `json:"kind" enum:"moved,lost,gained,amended,cancelled,diverted,out_of_service,refilled,archived,pending" doc:"With refilled, it was lost and filled_by now has its request: now has the slots of both, and the mark acknowledges both. With pending, this replica is catching up and can't say yet, so look again. With archived, this replica has forgotten too much to say. Then now has only open time, and was, crew and incident may be missing. Ask a voter."`
	Was          []Slot     `json:"was" doc:"What the owner was last shown or has acknowledged."`
	Now          []Slot     `json:"now"`
	Asked        []Asked    `json:"asked,omitempty" doc:"What the owner had asked for. It is given only if was and now are both empty."`
	State        State      `json:"state" enum:"tentative,committed"`
	Cause        Cause      `json:"cause" doc:"What caused it, for programs. A later release may add values."`
	By           string     `json:"by" doc:"Who caused it, or now holds what was shown. Empty if that is nobody, or not known."`
	Mark         string     `json:"mark" doc:"Names this state of the booking. The owner acknowledges it with a seen write."`
	Owner        string     `json:"owner"`
	Crew         string     `json:"crew,omitzero"`
	Incident     string     `json:"incident,omitzero"`
	Request      string     `json:"request,omitzero" doc:"The request that the booking no longer fills, or that of the time which an amend of it has lost. Rebook with this and the incident, so that two devices can't get two units."`
	FilledBy     string     `json:"filled_by,omitzero" doc:"Only with refilled: the booking that the owner has in its place."`
	OutOfService bool       `json:"out_of_service,omitzero" doc:"A resource that it now holds is out of service, whatever the kind, and even if its time is over."`
	SlotsOut     []int      `json:"slots_out_of_service,omitempty" doc:"Which slots of now are out of service for time that is still to come, counted from 0."`
	Past         bool       `json:"past,omitzero" doc:"All its slots, old and new, have ended by this replica's clock."`
	Priority     int32      `json:"priority,omitzero" doc:"That of its incident, in a list that is not one owner's."`
	ToldBy       string     `json:"told_by,omitzero" doc:"The dispatcher who has told the owner of the change as it now stands."`
	ToldAt       time.Time  `json:"told_at,omitzero" doc:"When that became final."`
}

// Asked is the first choice of one need: a resource, or else any of a kind.
type Asked struct {
	Resource string    `json:"resource,omitzero"`
	Kind     string    `json:"kind,omitzero"`
	Start    time.Time `json:"start"`
	End      time.Time `json:"end"`
}

// Tally counts a whole list of changes, whatever the page.
type Tally struct {
	Counts map[ChangeKind]int `json:"counts" doc:"By kind; a kind with none is left out."`
	Past   int                `json:"past" doc:"How many of them are past. Those come last."`
}

// ChangesPage is one page of changes, soonest first.
type ChangesPage struct {
	Changes []Change `json:"changes"`
	Tally
	Next string `json:"next,omitzero"`
}

// BookingsPage is one page of active bookings, by start and without their notes, or one of BookingsSince.
type BookingsPage struct {
	Bookings []Booking `json:"bookings"`
	Commit   *uint64   `json:"commit,omitzero" doc:"Only with since: the commit to go on from."`
	Next     string    `json:"next,omitzero"`
}

// Seen acknowledges changes, by their marks. Only the owner of a booking can.
type Seen struct {
	Marks []string `json:"marks"`
}

// Told names the changes of which a dispatcher has told the owners.
type Told struct {
	Marks []string `json:"marks" doc:"Up to 32. That of a refilled change counts once for each part between its dots."`
}

// toldMarksMax is how many fit in one write.
const toldMarksMax = 32

// A Filter selects bookings or their changes. What is left zero matches anything.
type Filter struct {
	Owner, Crew, Incident string
	Mine                  bool // the owner is the caller
	From, To              time.Time
	Apart                 bool // only for changes: each booking has its own, and none is ChangeRefilled
	Untold                bool // only for changes: leave out those of which a dispatcher has told the owner
}

func (r *request) setFilter(f Filter) *request {
	for name, value := range map[string]string{"owner": f.Owner, "crew": f.Crew, "incident": f.Incident} {
		if value != "" {
			r.query.Set(name, value)
		}
	}
	if f.Mine {
		r.query.Set("mine", "true")
	}
	if f.Apart {
		r.query.Set("apart", "true")
	}
	if f.Untold {
		r.query.Set("untold", "true")
	}
	r.setTime("from", f.From)
	r.setTime("to", f.To)
	return r
}

// Bookings yields the active bookings that a filter selects, by start and without their notes.
// One that is amended between two pages may be missed.
func (c *Client) Bookings(ctx context.Context, f Filter, opts ...Option) iter.Seq2[Booking, error] {
	return pages(ctx, c, get("/v1/bookings", opts).setFilter(f), func(p BookingsPage) ([]Booking, string) { return p.Bookings, p.Next })
}

// SteadyBookings is Bookings in an order that no amend changes. So it misses none that the filter selects throughout,
// though it may yield one twice. Up to FollowMax resources narrow it to those that have a slot on any of them.
func (c *Client) SteadyBookings(ctx context.Context, f Filter, resources []string, opts ...Option) iter.Seq2[Booking, error] {
	r := get("/v1/bookings", opts).setFilter(f)
	r.query.Set("steady", "true")
	if len(resources) > 0 {
		r.query.Set("resources", JoinList(resources))
	}
	return pages(ctx, c, r, func(p BookingsPage) ([]Booking, string) { return p.Bookings, p.Next })
}

// Changes yields the changes that their owners have yet to acknowledge: soonest first, and then those
// that are past. If the filter has no owner, crew or incident, a crew gets its own and a dispatcher everybody's.
func (c *Client) Changes(ctx context.Context, f Filter, opts ...Option) iter.Seq2[Change, error] {
	return pages(ctx, c, get("/v1/changes", opts).setFilter(f), func(p ChangesPage) ([]Change, string) { return p.Changes, p.Next })
}

// CountChanges counts what Changes would yield.
func (c *Client) CountChanges(ctx context.Context, f Filter, opts ...Option) (Tally, error) {
	r := get("/v1/changes", opts).setFilter(f)
	r.query.Set("limit", "1")
	page, err := call[ChangesPage](ctx, c, r)
	return page.Tally, err
}

// seenBytesMax is how much of marks always fits in one write.
const seenBytesMax = 8000

// seenBatchMax keeps a batch of them within the 1 MiB that proxies commonly allow.
const seenBatchMax = 100

// SeenWrites returns as many writes as it takes to acknowledge some changes.
func SeenWrites(changes []Change) (writes []Write) {
	room := 0
	for _, change := range changes {
		if room -= len(change.Mark); room < 0 {
			writes, room = append(writes, Write{Seen: new(Seen)}), seenBytesMax-len(change.Mark)
		}
		seen := writes[len(writes)-1].Seen
		seen.Marks = append(seen.Marks, strings.Split(change.Mark, ".")...) // a refilled change has several, and each counts against the limit of a told
	}
	return writes
}

// Acknowledge says that the owner has seen these changes. It works without a link, like any write.
func (c *Client) Acknowledge(ctx context.Context, changes []Change, opts ...Option) error {
	return c.submitMarks(ctx, SeenWrites(changes), opts)
}

// MarkTold records that a dispatcher has told the owners of these changes, as by radio. It works without a link too.
func (c *Client) MarkTold(ctx context.Context, changes []Change, opts ...Option) error {
	var writes []Write
	for _, w := range SeenWrites(changes) {
		for marks := range slices.Chunk(w.Seen.Marks, toldMarksMax) {
			writes = append(writes, Write{Told: &Told{Marks: marks}})
		}
	}
	return c.submitMarks(ctx, writes, opts)
}

func (c *Client) submitMarks(ctx context.Context, writes []Write, opts []Option) error {
	for batch := range slices.Chunk(writes, seenBatchMax) {
		results, err := c.SubmitBatch(ctx, batch, opts...)
		if err != nil {
			return err
		}
		for _, r := range results {
			if r.Outcome == Rejected || r.Outcome == Conflict {
				return fmt.Errorf("%w: %s", ErrNotAcknowledged, cmp.Or(r.Reason, string(r.Outcome)))
			}
		}
	}
	return nil
}
