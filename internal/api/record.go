package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/trust"
)

// This file serves a booking's history, and the feed of changed bookings.

var sinceParam = param{name: "since", schema: afterCommitParam.schema,
	doc: "give 0, or the commit of the last answer, for each booking that has changed since; it goes with no filter"}

func (rd *reader) recordRoutes() []route {
	return []route{{
		method: http.MethodGet, path: "/v1/bookings/{id}/history", rights: trust.Read, serve: rd.getHistory,
		name: "get-history", summary: "At a voter: every committed write that made, changed or tried to change a booking, in order",
		params: []param{idParam, afterCommitParam, limitParam, staleParam, timeoutParam}, answer: client.LogPage{},
		problems: []int{http.StatusNotFound, http.StatusGone},
	}, {
		method: http.MethodGet, path: "/v1/history", rights: trust.Read, serve: rd.listHappenings,
		name: "list-happenings", summary: "What has become of bookings since some time, for a handover",
		params: reading(sinceTimeParam, unitParam, ownerParam, mineParam, crewParam, incidentParam, afterCommitParam, limitParam), answer: client.HappeningsPage{},
		problems: []int{http.StatusGone},
	}}
}

// keepIndexed spares the first list after a start, or after a return, the wait for its index. It holds the lock for a tenth of the time at most.
func (rd *reader) keepIndexed(ctx context.Context, role string) {
	const floodRate = 10_000 // commits a second; a camp then has no processor time to spare
	for pause, head := time.Duration(0), uint64(0); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		usual := uint64(floodRate * max(pause, time.Second/10).Seconds())
		pause = time.Second
		_ = rd.node.Read(ctx, new(session.Session), replica.Committed, func(view state.Reader) { // a replica that serves no reads needs no index
			last := head
			if head = view.Head(); role != trust.Voter && head > last+usual {
				return
			}
			if began := time.Now(); !view.IndexShortages(rd.now()) || role == trust.Voter && !view.IndexEdits() {
				pause = 9 * time.Since(began)
			}
		})
	}
}

func (rd *reader) getHistory(c *call) (any, error) {
	id, after, limit := c.r.PathValue("id"), bayou.CSN(c.query.count(afterCommitParam, 63)), c.query.limit()
	if c.query.err != nil {
		return nil, c.query.err
	}
	ctx, cancel := c.patience()
	defer cancel()
	var records []replica.Record
	err := rd.inSession(ctx, c, func(ctx context.Context, s *session.Session) (err error) {
		records, err = rd.node.History(ctx, s, id, after, limit+1)
		return err
	})
	switch {
	case errors.Is(err, replica.ErrNoHistory):
		return nil, problem(http.StatusGone, "", err.Error(), "ask at an office server")
	case errors.Is(err, replica.ErrUnknown):
		return nil, notFound("committed booking", id)
	case err != nil:
		return nil, err
	}
	records, more := cut(records, limit)
	page := &client.LogPage{Entries: make([]client.Entry, len(records))}
	for i := range records {
		page.Entries[i] = EntryOf(&records[i], true)
	}
	if more {
		page.Next = uint64(records[limit-1].Commit)
	}
	return page, nil
}

// listChanged serves the list of bookings when it has a since.
func (rd *reader) listChanged(c *call) (any, error) {
	q := &c.query
	since, limit := bayou.CSN(max(q.count(sinceParam, 63), q.cursor().Rank)), q.limit()
	for _, p := range []param{ownerParam, mineParam, crewParam, incidentParam, fromParam, toParam, onParam, steadyParam} {
		if given := q.text(p); given != "" && (given != "false" || p.schema.Type != yes.Type) {
			q.fail(invalid(p.name, "can't be given with since", "filter the answer yourself, or you would not hear of a booking that no longer matches"))
		}
	}
	if q.view = replica.Committed; q.err != nil {
		return nil, q.err
	}
	ctx, cancel := c.patience()
	defer cancel()
	var feed node.Feed[client.Booking]
	now := rd.now()
	err := rd.inSession(ctx, c, func(ctx context.Context, s *session.Session) (err error) {
		feed, err = node.ReadFeed(ctx, rd.node, s, since, limit, func(view state.Reader, b state.Booking) client.Booking { return labelledOf(view, b, now) })
		return err
	})
	page := &client.BookingsPage{Bookings: feed.Bookings, Commit: new(uint64(feed.Through))}
	for i, note := range feed.Notes {
		page.Bookings[i].Note = note
	}
	if feed.More {
		page.Next = nextOf(&paging.Cursor{Rank: *page.Commit})
	}
	return page, err
}
