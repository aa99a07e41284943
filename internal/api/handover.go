package api

import (
	"context"
	"math"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/handover"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
)

var (
	sinceTimeParam = param{name: "since", required: true, schema: huma.Schema{Type: huma.TypeString, Format: "date-time"}, doc: "give an RFC 3339 time, as in 2027-08-03T18:00:00Z"}
	unitParam      = param{name: "resource", schema: text, doc: "give the id of a resource, or leave it out for all"}
)

// A sessionLog is a replica's log for a session that the view is known to honour. It reads commits in a session of its own, or it
// would wait for the log to reach the results that have come ahead of it, as Waiting gives them.
type sessionLog struct {
	ctx     context.Context
	node    *node.Node
	session *session.Session
	floor   bayou.CSN
	view    replica.View
}

func (l *sessionLog) Log(after bayou.CSN, limit int) ([]replica.Record, error) {
	if after < l.floor {
		return nil, nil
	}
	var own session.Session
	records, err := l.node.Log(l.ctx, &own, after, limit, false)
	l.session.Saw(own.Commit)
	return records, err
}

func (l *sessionLog) Waiting(visit func([]replica.WaitingWrite, bayou.CSN) bool) error {
	if l.view == replica.Committed {
		return nil
	}
	return l.node.Waiting(l.ctx, l.session, visit)
}

func (l *sessionLog) Rows(bookings []string) (rows []schema.Row, err error) {
	rows = make([]schema.Row, len(bookings))
	err = l.node.Read(l.ctx, new(session.Session), replica.Committed, func(view state.Reader) {
		for i, id := range bookings {
			rows[i], _ = view.Row(id)
		}
	})
	return rows, err
}

// workPerHistory is about what it takes to find a booking's commits, in the units of a state.Meter.
const workPerHistory = 200

func (l *sessionLog) Commits(bookings []string) (commits [][]uint64, err error) {
	commits = make([][]uint64, len(bookings))
	err = l.node.Read(l.ctx, new(session.Session), replica.Committed, func(view state.Reader) {
		for i, id := range bookings {
			commits[i] = view.History(id)
			view.Spend(workPerHistory)
		}
	})
	return commits, err
}

func (rd *reader) listHappenings(c *call) (any, error) {
	since, err := time.Parse(time.RFC3339, c.query.text(sinceTimeParam))
	if err != nil {
		c.query.refuse(sinceTimeParam)
	}
	q := handover.Query{Since: uint32(min(max(since.Unix(), 1), math.MaxUint32)), Labels: c.filter().Labels}
	unit, after, limit := c.query.name(unitParam), bayou.CSN(c.query.count(afterCommitParam, 63)), c.query.limit()
	var floor, head bayou.CSN
	var closed schema.Minute
	err = rd.read(c, func(view state.Reader) {
		if floor, head, closed = bayou.CSN(view.Base()), bayou.CSN(view.Head()), view.Season().Before; unit != "" {
			q.Resource = c.query.resource(view, unitParam, unit)
		}
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := c.patience()
	defer cancel()
	var found handover.Page
	err = rd.inSession(ctx, c, func(ctx context.Context, s *session.Session) (err error) {
		source, from := &sessionLog{ctx, rd.node, s, floor, c.query.view}, max(after, floor)
		if after == 0 {
			from, err = handover.LastBefore(source, q.Since, floor, head)
		}
		if err == nil {
			for again := true; again; again = err == node.ErrViewMoved && ctx.Err() == nil {
				found, err = handover.Read(source, q, from, limit)
			}
		}
		if floor != 0 && (from == floor || found.Unsure) {
			c.w.Header().Set(client.ForgottenHeader, closed.Time().Format(time.RFC3339))
		}
		return err
	})
	page := &client.HappeningsPage{Commit: uint64(found.Through), Next: uint64(found.Next)}
	for i := range found.Items {
		page.Happenings = append(page.Happenings, happeningOf(&found.Items[i]))
	}
	return page, err
}

func happeningOf(item *handover.Item) client.Happening {
	h := client.Happening{
		At: timeOf(item.At), State: stateOf(item.Commit == 0), Commit: uint64(item.Commit), What: string(item.What), Booking: item.ID, Write: item.Write,
		By: item.By, Owner: item.Owner, Crew: item.Crew, Incident: item.Incident, Request: item.Request,
		Now: slotsOf(item.Slots), Cause: client.Cause(item.Cause.String()), Note: item.Note, Reason: item.Reason, Override: item.Override, Rewrite: item.Rewrites(),
	}
	ifOther := func(was, now string) *string {
		if was == now {
			return nil
		}
		return &was
	}
	h.WasOwner, h.WasCrew, h.WasIncident = ifOther(item.Formerly.Owner, h.Owner), ifOther(item.Formerly.Crew, h.Crew), ifOther(item.Formerly.Incident, h.Incident)
	if item.What == handover.Refused {
		h.Asked = askedOf(item.Was)
	} else {
		h.Was = slotsOf(item.Was)
	}
	return h
}
