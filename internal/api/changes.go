package api

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
	"emberline/internal/trust"
)

var (
	ownerParam    = param{name: "owner", schema: text, doc: "give the name that owns the bookings"}
	mineParam     = param{name: "mine", schema: yes, doc: "give true for the owner to be the caller, or leave it out"}
	crewParam     = param{name: "crew", schema: text, doc: "give a crew, in any case or spacing"}
	incidentParam = param{name: "incident", schema: text, doc: "give an incident, in any case or spacing"}
	onParam       = param{name: "resources", schema: text, doc: "leave it out for all, or give the ids of up to 1000 resources" + listRemedy}
	steadyParam   = param{name: "steady", schema: yes, doc: "give true for an order that no amend changes, or leave it out for the order by start"}
	apartParam    = param{name: "apart", schema: yes, doc: "give true for each booking's own change, even if it was lost and its request has been filled again; or leave it out"}
	untoldParam   = param{name: "untold", schema: yes, doc: "give true to leave out the changes of which a dispatcher has told the owner, or leave it out"}
	cursorParam   = param{name: "after", schema: huma.Schema{Type: huma.TypeString, Pattern: `^([0-9]{1,18}\..*)?$`}, doc: afterParam.doc}
)

func (rd *reader) listRoutes() []route {
	params := reading(ownerParam, mineParam, crewParam, incidentParam, fromParam, toParam, cursorParam, limitParam)
	return []route{{
		method: http.MethodGet, path: "/v1/bookings", rights: trust.Read, serve: rd.listBookings,
		name: "list-bookings", summary: "Active bookings by owner, crew, incident and time, by start; or all that have changed since a commit",
		params: slices.Concat(params, []param{onParam, steadyParam, sinceParam}), answer: client.BookingsPage{}, problems: []int{http.StatusGone},
	}, {
		method: http.MethodGet, path: "/v1/changes", rights: trust.Read, serve: rd.listChanges,
		name: "list-changes", summary: "What the owners of bookings have yet to acknowledge, soonest first; for several owners, by priority before that",
		params: slices.Concat(params, []param{apartParam, untoldParam}), answer: client.ChangesPage{}, problems: []int{http.StatusGone},
	}}
}

func (c *call) filter() state.Filter {
	q := &c.query
	f := state.Filter{
		Labels: schema.Labels{Owner: q.text(ownerParam), Crew: q.name(crewParam), Incident: q.name(incidentParam)},
		Window: q.window(fromParam, toParam),
	}
	if q.flag(mineParam) && f.Owner == "" {
		f.Owner = c.caller.Name
	}
	return f
}

// changesFilter gives a crew its own changes, unless it asks for others.
func (c *call) changesFilter() state.Filter {
	f := c.filter()
	if f.Joined = !c.query.flag(apartParam); f.Labels == (schema.Labels{}) && !c.oversees() {
		f.Owner = c.caller.Name
	}
	f.Untold, f.ByPriority = c.query.flag(untoldParam), f.Owner == ""
	return f
}

func (q *query) cursor() paging.Cursor {
	given := q.text(cursorParam)
	if given == "" {
		return paging.Cursor{}
	}
	number, tie, found := strings.Cut(given, ".")
	rank, err := strconv.ParseUint(number, 10, 64)
	if !found || err != nil {
		q.refuse(cursorParam)
	}
	// A tie that can't be read starts at the first item of its rank.
	decoded, _ := base64.RawURLEncoding.DecodeString(tie)
	return paging.Cursor{Rank: rank, Tie: string(decoded)}
}

func nextOf(c *paging.Cursor) string {
	if c == nil {
		return ""
	}
	return fmt.Sprint(c.Rank, ".", base64.RawURLEncoding.EncodeToString([]byte(c.Tie)))
}

func (rd *reader) listBookings(c *call) (any, error) {
	if c.query.text(sinceParam) != "" {
		return rd.listChanged(c)
	}
	filter, after, limit := c.filter(), c.query.cursor(), c.query.limit()
	filter.Resources, filter.Steady = c.query.names(onParam), c.query.flag(steadyParam)
	var page client.BookingsPage
	now := rd.now()
	err := rd.readDuring(c, filter.Window, func(view state.Reader) {
		for i, name := range filter.Resources {
			filter.Resources[i] = c.query.resource(view, onParam, name)
		}
		bookings, next := view.Bookings(filter, after, limit)
		page = client.BookingsPage{Bookings: make([]client.Booking, len(bookings)), Next: nextOf(next)}
		for i, b := range bookings {
			page.Bookings[i] = labelledOf(view, b, now)
		}
	})
	return &page, err
}

func (rd *reader) listChanges(c *call) (any, error) {
	filter, after, limit := c.changesFilter(), c.query.cursor(), c.query.limit()
	var page *client.ChangesPage
	now := rd.now()
	err := rd.readDuring(c, filter.Window, func(view state.Reader) {
		list := view.Changes(filter, now, after, limit)
		page = &client.ChangesPage{Changes: make([]client.Change, len(list.Changes)), Tally: tallyOf(&list), Next: nextOf(list.Next)}
		for i := range list.Changes {
			change, sent := &list.Changes[i], &page.Changes[i]
			if *sent = ChangeOf(change, c.readAt); sent.OutOfService {
				sent.SlotsOut = slotsOut(view, slotsAsStored(sent.Now), now)
			}
			if filter.ByPriority {
				sent.Priority = int32(change.Priority)
			}
			view.Spend(workPerChange)
		}
	})
	return page, err
}

// workPerChange is what it takes to give one its mark, in the units of a state.Meter.
const workPerChange = 10

func (rd *reader) clock() time.Time {
	if rd.lab != nil {
		return rd.lab.Now()
	}
	return time.Now()
}

func (rd *reader) now() schema.Minute { return schema.MinuteOf(rd.clock()) }

func tallyOf(list *state.ChangeList) client.Tally {
	tally := client.Tally{Counts: map[client.ChangeKind]int{}, Past: list.Past}
	for kind, n := range list.Counts {
		if n > 0 {
			tally.Counts[client.ChangeKind(schema.ChangeKind(kind).String())] = n
		}
	}
	return tally
}

// ChangeOf spells out a change, with a mark that names the stream where it was read.
func ChangeOf(c *state.Change, readAt bayou.Stream) client.Change {
	sent := client.Change{
		Booking: c.Booking, Kind: client.ChangeKind(c.Kind.String()), Was: slotsOf(c.Was), Now: slotsOf(c.Now), Asked: askedOf(c.Asked),
		State: stateOf(c.Tentative), Cause: client.Cause(c.Cause.String()), By: c.By, Mark: markAsSent(new(changes.AckTokenOf(c, uint64(readAt)))),
		Owner: c.Owner, Crew: c.Crew, Incident: c.Incident, Request: c.Request, OutOfService: c.OutOfService, Past: c.Past,
	}
	if c.Told != nil {
		sent.ToldBy, sent.ToldAt = c.Told.By, secondOf(c.Told.At)
	}
	if b := c.FilledBy; b != nil {
		sent.Kind, sent.FilledBy, sent.Request, sent.Asked = client.ChangeRefilled, b.ID, "", nil
		sent.Now, sent.OutOfService = append(sent.Now, slotsOf(b.Slots)...), c.OutOfService || b.OutOfService
		was, tentative := slices.Clone(c.Was), c.Tentative || b.Tentative
		for i := range c.Joined {
			other := &c.Joined[i]
			if other.Booking != b.ID || !schema.SameSlots(other.Was, other.Now) { // a refill that was told is no loss
				was = append(was, slices.DeleteFunc(slices.Clone(other.Was), func(s schema.Slot) bool {
					return slices.ContainsFunc(was, func(known schema.Slot) bool { return known.Resource == s.Resource && known.Window == s.Window })
				})...)
			}
			if mark := markAsSent(new(changes.AckTokenOf(other, uint64(readAt)))); len(sent.Mark)+len(mark) < joinedMarkMax {
				sent.Mark += markSeparator + mark
			}
			tentative = tentative || other.Tentative
		}
		sent.Was, sent.State = slotsOf(was), stateOf(tentative)
	}
	return sent
}

// The mark of a refilled change is those of all that it stands for. Any that don't fit one write stay listed.
const markSeparator, joinedMarkMax = ".", 8000

func askedOf(slots []schema.Slot) (asked []client.Asked) {
	for _, s := range slots {
		a := client.Asked{Resource: s.Resource, Start: s.Start.Time(), End: s.End.Time()}
		if s.Choice != 0 {
			a.Resource, a.Kind = "", s.Resource
		}
		asked = append(asked, a)
	}
	return asked
}

// opaque is the form of marks and tickets.
var opaque = base64.RawURLEncoding.Strict()

func markAsSent(m *changes.AckToken) string { return opaque.EncodeToString(m.Append(nil)) }

func seenAsSent(marks []changes.AckToken) *client.Seen {
	seen := &client.Seen{Marks: make([]string, len(marks))}
	for i := range marks {
		seen.Marks[i] = markAsSent(&marks[i])
	}
	return seen
}

func marksOf(operation string, seen *client.Seen) ([]changes.AckToken, *client.Problem) {
	marks := make([]changes.AckToken, 0, len(seen.Marks))
	for i, joined := range seen.Marks {
		for given := range strings.SplitSeq(joined, markSeparator) {
			row, err := opaque.DecodeString(given)
			mark, sound := changes.ReadAckToken(string(row))
			if err != nil || !sound {
				return nil, within(operation, fieldProblem(booking.NotAMark(i)))
			}
			marks = append(marks, mark)
		}
	}
	return marks, nil
}
