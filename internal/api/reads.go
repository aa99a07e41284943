package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/booking/condition"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/state/idfilter"
	"emberline/internal/warn"
)

// A reader serves the routes that show the state or the log within a client's session.
type reader struct {
	node *node.Node
	lab  *LabClock // or nil
}

// read runs f on the view that the call asked for, once that view satisfies its session.
// It holds the node's lock meanwhile. A call with a bad parameter reads nothing.
func (rd *reader) read(c *call, f func(state.Reader)) error {
	if c.query.err != nil {
		return c.query.err
	}
	ctx, cancel := c.patience()
	defer cancel()
	err := rd.inSession(ctx, c, func(ctx context.Context, s *session.Session) error {
		return rd.node.ReadForMarks(ctx, s, c.query.view, func(view state.Reader, own bayou.Stream) { c.readAt = own; f(view) })
	})
	return cmp.Or(err, c.query.err) // the view may show that a name is ambiguous
}

// readDuring is read for a list of what lies in a window. A replica that has forgotten part of that time says so,
// and one that has forgotten all of it gives no list.
func (rd *reader) readDuring(c *call, w schema.Window, f func(state.Reader)) error {
	var before schema.Minute
	err := rd.read(c, func(view state.Reader) {
		if view.Base() != 0 {
			before = view.Season().Before
		}
		f(view)
	})
	if w.Start < before {
		c.w.Header().Set(client.ForgottenHeader, before.Time().Format(time.RFC3339))
	}
	if err == nil && w.End <= before {
		return replica.ErrArchived
	}
	return err
}

// record reads a write and its result, as read does the state.
func (rd *reader) record(ctx context.Context, c *call, id string) (record replica.Record, err error) {
	err = rd.inSession(ctx, c, func(ctx context.Context, session *session.Session) (err error) {
		record, err = rd.node.ResultFor(ctx, session, c.query.view, id, c.caller.Name)
		return err
	})
	return record, err
}

func (rd *reader) getWrite(c *call) (any, error) {
	ctx, cancel := c.patience()
	defer cancel()
	id := c.r.PathValue("id")
	if c.query.wait {
		_ = rd.node.AwaitCommit(ctx, id, c.caller.Name) // failing that, the answer is the result as it stands
		if c.query.view == replica.Tentative {
			c.query.view = replica.Earliest
		} else { // if it was a receipt that came, the session now has it, and the read waits for the log
			_, _ = rd.node.Result(noWait(ctx), &c.session, replica.Earliest, id)
		}
	}
	record, err := rd.record(ctx, c, id)
	if errors.Is(err, replica.ErrUnknown) {
		return nil, notFound("write", id)
	}
	return new(resultOf(&record.Result)), err
}

func (rd *reader) getBooking(c *call) (any, error) {
	id := c.r.PathValue("id")
	var answer client.Booking
	var b state.Booking
	var found, forgotten, ahead bool
	err := rd.read(c, func(view state.Reader) {
		forgotten = view.Forgot(id) != idfilter.No
		if b, found = view.Booking(id); found {
			answer = labelledOf(view, b, rd.now())
			answer.Warnings = warningsOf(warn.OfBooking(view, id))
			// A waiting write may have lost its id, so it can't give its note to a booking that is final.
			noted, taken := view.Lookup(b.Noted)
			ahead = !taken && view.Forgot(b.Noted) == idfilter.No || taken && noted.Commit == 0 && !b.Tentative
		}
	})
	switch {
	case err != nil:
		return nil, err
	case !found && forgotten:
		return nil, replica.ErrArchived
	case !found:
		return nil, notFound("booking", id)
	case ahead && c.query.staleOK:
		c.stale = true
		return &answer, nil
	}

	// The note stays with the result of the write that gave it, since no rule reads it.
	ctx, cancel := c.patience()
	defer cancel()
	if ahead {
		next := &session.Session{Commit: max(c.session.Early.Commit, c.session.Commit+1)}
		if err := rd.node.Read(ctx, next, replica.Committed, func(state.Reader) {}); isBehind(err) {
			return nil, &replica.BehindError{Missing: "the commit that gave this booking its note, and has only a later edit of it"}
		} else if err != nil {
			return nil, err
		}
		return rd.getBooking(c)
	}
	noted, err := rd.record(ctx, c, b.Noted)
	if errors.Is(err, replica.ErrUnknown) {
		return nil, notFound("booking", id)
	}
	answer.Note = noted.Note
	return &answer, err
}

func (rd *reader) getResource(c *call) (any, error) {
	id := c.r.PathValue("id")
	var answer *client.Listing
	err := rd.read(c, func(view state.Reader) {
		if r, _, found := view.Resource(c.query.resource(view, idParam, id)); found {
			answer = new(listingOf(view, r))
		}
	})
	if err == nil && answer == nil {
		return nil, notFound("resource", id)
	}
	return answer, err
}

// cut drops the extra item that was asked for to learn whether a list goes on.
func cut[T any](items []T, limit int) (page []T, more bool) {
	return items[:min(limit, len(items))], len(items) > limit
}

func (rd *reader) listResources(c *call) (any, error) {
	after, limit, bare := c.query.text(afterParam), c.query.limit(), c.query.flag(bareParam)
	var page client.FleetPage
	var resources []schema.Resource
	var more bool
	err := rd.read(c, func(view state.Reader) {
		resources, more = cut(view.Resources(after, limit+1), limit)
		page.Resources = make([]client.Listing, len(resources))
		for i, r := range resources {
			r.Attributes = "" // every page reads the fleet, which is a brief read if they are spelt out afterwards
			page.Resources[i] = listingOf(view, r)
		}
	})
	for i := 0; i < len(resources) && err == nil && !bare; i++ {
		page.Resources[i].Resource = resourceOf(resources[i])
	}
	if more {
		page.Next = resources[limit-1].ID
	}
	return &page, err
}

func (rd *reader) listClaims(c *call) (any, error) {
	id := c.r.PathValue("id")
	window, limit := c.query.window(fromParam, toParam), c.query.limit()
	// Claims never overlap, so the next page starts where the last one ended.
	window.Start = max(window.Start, schema.Minute(c.query.count(afterNumberParam, 32)))
	var page client.ClaimsPage
	var found bool
	err := rd.readDuring(c, window, func(view state.Reader) {
		id := c.query.resource(view, idParam, id)
		if _, _, found = view.Resource(id); !found || window.Start >= window.End {
			return
		}
		claims, more := cut(view.Claims(id, window, limit+1), limit)
		page.Bookings = claimsOf(view, claims)
		if more {
			page.Next = strconv.FormatUint(uint64(claims[limit-1].End), 10)
		}
	})
	if err == nil && !found {
		return nil, notFound("resource", id)
	}
	return &page, err
}

// conditionWorkMax is what the condition of one search may cost. It is a few times a write's, since a list goes on after the first unit.
const conditionWorkMax = 4 * booking.WorkMax

func (rd *reader) listFree(c *call) (any, error) {
	q := &c.query
	kind, tags := q.name(kindParam), q.names(tagsParam)
	at, p := pointOf(q.number(latParam), q.number(lonParam))
	q.fail(p)
	metres, p := metresOf(q.number(withinParam))
	q.fail(p)
	window := q.window(startParam, endParam)
	after, limit := rankOf(q), q.limit()

	where := q.text(whereParam)
	if where != "" && q.err == nil {
		if fault := booking.CheckWhere(where); fault != nil {
			q.fail(fieldProblem(fault))
		}
	}

	site, now := rd.node.Site(), rd.now()
	var page client.NearbyPage
	var screen condition.Screen
	if q.err == nil {
		screen.Start(where, conditionWorkMax)
	}
	err := rd.read(c, func(view state.Reader) {
		search := state.Query{Kind: kind, Tags: tags, Near: &at, WithinM: metres, Window: window}
		open := available(view, site, window)
		fits := func(r *schema.Resource, distance geo.Distance) bool {
			if !open(r, distance) {
				return false
			}
			admits, work := screen.Admits(r, distance)
			view.Spend(work)
			return admits && booking.LimitInWay(view, r.ID, window, now) == nil
		}
		free, more := cut(view.Free(search, fits, after, limit+1), limit)
		page.Resources = make([]client.Nearby, len(free))
		for i, f := range free {
			page.Resources[i] = client.Nearby{Listing: listingOf(view, f.Resource), DistanceKM: kilometresOf(f.Metres)}
		}
		if more {
			last := free[limit-1].Rank
			page.Next = fmt.Sprintf("%d-%x", last.Distance, last.ID)
		}
	})
	if err == nil && screen.Left() < 0 {
		return nil, invalid(whereParam.name, "is too costly to test on so many units", "use a smaller radius or a simpler condition")
	}
	return &page, err
}

// rankOf reads where a page of free resources begins. That is after the last one listed, and not after
// a count, which would skip one if another had been booked meanwhile.
func rankOf(q *query) state.Rank {
	text := q.text(afterRankParam)
	if text == "" {
		return state.Rank{}
	}
	digits, letters, found := strings.Cut(text, "-")
	distance, badDistance := strconv.ParseUint(digits, 10, 64)
	id, badID := hex.DecodeString(letters)
	if !found || badDistance != nil || badID != nil {
		q.refuse(afterRankParam)
	}
	return state.Rank{Distance: geo.Distance(distance), ID: string(id)}
}

var rowsParam = param{name: "rows", schema: yes, doc: "give true for the effects of each commit, or leave it out"}

func (rd *reader) listLog(c *call) (any, error)     { return rd.logPage(c, true) }
func (rd *reader) listResults(c *call) (any, error) { return rd.logPage(c, false) }

func (rd *reader) logPage(c *call, bodies bool) (*client.LogPage, error) {
	after, limit := bayou.CSN(c.query.count(afterCommitParam, 63)), c.query.limit()
	rows := c.query.flag(rowsParam)
	if c.query.err != nil {
		return nil, c.query.err
	}
	ctx, cancel := c.patience()
	defer cancel()
	var records []replica.Record
	err := rd.inSession(ctx, c, func(ctx context.Context, session *session.Session) (err error) {
		records, err = rd.node.Log(ctx, session, after, limit, bodies)
		return err
	})
	if err != nil {
		return nil, err
	}
	page := &client.LogPage{Entries: make([]client.Entry, len(records))}
	for i := range records {
		if page.Entries[i] = EntryOf(&records[i], bodies); rows {
			page.Entries[i].Row = opaque.EncodeToString([]byte(records[i].PublicRow()))
			page.Entries[i].Body = publicBody(&records[i], page.Entries[i])
		}
	}
	if last := after + bayou.CSN(len(records)); last < rd.node.Reach().Commit {
		page.Next = uint64(last)
	}
	return page, nil
}
