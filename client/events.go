package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

// KeepAlive is the longest that a healthy event stream stays silent.
const KeepAlive = 10 * time.Second

// FollowMax is the most writes, and the most bookings, that one stream can name.
const FollowMax = 1000

// openingMax is how long a stream may take to open, and still start at the replica's present.
const openingMax = 3 * time.Second

// errReopen ends a connection that has not failed, as at another replica once the first is back.
var errReopen = errors.New("the stream is to be opened again")

// EventKind says what an event tells of.
type EventKind string

const (
	// EventCommitted comes for each entry of the log, in order. While a site is catching up, it also
	// comes ahead of that for the site's own writes.
	EventCommitted EventKind = "committed"
	// EventChanged gives a tentative result that has changed. It may come more than once.
	EventChanged EventKind = "changed"
	// EventBooking gives a booking that Follow.Bookings names, without its crew, incident, note and author.
	EventBooking EventKind = "booking"
	// EventChanges says that the list which Follow.Changes selects is not as it was: read it again.
	EventChanges EventKind = "changes"
	// EventOwned says that a booking of the caller may not be as it was: read them again.
	EventOwned EventKind = "owned"
	// EventStatus gives the replica's status.
	EventStatus EventKind = "status"
)

// An Event tells of a result or a booking that changed or became final.
type Event struct {
	Kind    EventKind
	Result  Result
	Booking Booking // in place of the result, for EventBooking
	Tally   Tally   // likewise, for EventChanges
	Status  *Status // likewise, for EventStatus
	// Position resumes the stream after this event, at any replica. It begins with the number of
	// the last commit that the stream has covered. The client adds it to its session, so
	// that no later read goes back on the event.
	Position string
	// Stale is set if the replica was behind the session; see Client.AllowStale.
	Stale bool
}

// Follow selects events.
type Follow struct {
	After  string // a Position, or "0" for the whole log; if empty, from now on
	Prefix string // only writes whose id starts so, such as a client's name

	// Writes and Bookings name all that is followed, in place of the log. The stream first says
	// how each one stands, and again whenever that changes, whoever has changed it.
	Writes, Bookings []string
	// Changes, if set, also takes the place of the log. The stream has an EventChanges at its start,
	// and whenever Client.Changes would yield something else for this filter.
	Changes *Filter
	// Owned asks for an EventOwned likewise, and Status for an EventStatus once a second.
	Owned, Status bool

	// Interrupted, if set, is told why each time that the stream breaks or can't be opened.
	Interrupted func(error)
}

// Events yields events until ctx ends, reconnecting and resuming as needed. It yields an
// error only if a replica refuses the request, and then stops.
func (c *Client) Events(ctx context.Context, follow Follow, opts ...Option) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		r := get("/v1/events", opts)
		r.lastEvent = follow.After
		r.query.Set("ahead", "true")
		for name, value := range map[string]string{
			"client": follow.Prefix, "writes": JoinList(follow.Writes), "bookings": JoinList(follow.Bookings),
		} {
			if value != "" {
				r.query.Set(name, value)
			}
		}
		if follow.Changes != nil {
			r.setFilter(*follow.Changes).query.Set("changes", "true")
		}
		if follow.Owned {
			r.query.Set("owned", "true")
		}
		if follow.Status {
			r.query.Set("status", "true")
		}
		if follow.After == "" && len(follow.Writes)+len(follow.Bookings) == 0 && follow.Changes == nil && !follow.Owned && !follow.Status {
			r.asked = time.Now()
		}
		pause, atReplica := newBackOff(), c.walk()
		for {
			err := atReplica(func(url string) error { return c.listen(ctx, url, r, yield) })
			if err == nil {
				return
			}
			if p, ok := errors.AsType[*Problem](err); ok && p.Field == "waited" && !r.asked.IsZero() { // a replica of 0.4.0
				r.asked, err = time.Time{}, errReopen
			}
			if err == errReopen {
				atReplica = c.walk()
				continue
			}
			forAVoter := r.hasOthers && errors.Is(err, ErrTruncated)
			if err == errNoReplica || Refused(err) && !forAVoter {
				yield(Event{}, err)
				return
			}
			if follow.Interrupted != nil && ctx.Err() == nil {
				follow.Interrupted(err)
			}
			select {
			case <-time.After(pause.NextBackOff()):
			case <-ctx.Done():
				return
			}
		}
	}
}

// listen yields the events of one connection and keeps r's position. It returns nil when
// the caller wants no more.
func (c *Client) listen(ctx context.Context, url string, r *request, yield func(Event, error) bool) error {
	_, returns := c.start.current()
	began, waited := time.Now(), time.Duration(0)
	if r.query.Del("waited"); !r.asked.IsZero() && began.Sub(r.asked) > openingMax {
		waited = (began.Sub(r.asked) + r.opening).Round(time.Millisecond) // the replica counts back from when it gets the request
		Waited(waited)(r)
	}
	r.hasOthers = !slices.Contains(r.gone, url) && len(r.gone)+1 < len(c.urls)
	connection, hangUp := context.WithCancel(ctx)
	defer hangUp()
	silence := time.AfterFunc(r.wait+c.patience, hangUp)
	defer silence.Stop()
	body, err := c.send(connection, url, r)
	if err != nil {
		if errors.Is(err, ErrTruncated) {
			r.gone = append(r.gone, url)
		}
		return err
	}
	defer body.Close()

	lines := bufio.NewScanner(body)
	lines.Buffer(nil, answerBytesMax)
	var shown string // the position of the last event, which the next one covers
	for {
		silence.Reset(KeepAlive + c.patience)
		event, err := readEvent(lines)
		silence.Stop() // the caller may take its time
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		if _, now := c.start.current(); now > returns && url != c.urls[0] {
			return errReopen // without this event, which could take the session past the first replica
		}
		slow := !r.asked.IsZero() && time.Since(r.asked) > waited+openingMax
		if r.lastEvent = cmp.Or(event.Position, r.lastEvent); slow {
			r.opening = time.Since(began)
			return errReopen // this time saying how long it has waited
		}
		r.asked, r.gone = time.Time{}, nil
		if event.Kind != "" {
			c.session.advance([]string{shown}, event.Position)
			shown, event.Stale = event.Position, r.stale
			if !yield(event, nil) {
				return nil
			}
		}
		c.lookBack(url, false)
	}
}

// readEvent reads up to a blank line. A keep-alive has no Kind.
func readEvent(lines *bufio.Scanner) (Event, error) {
	var event Event
	for lines.Scan() {
		if len(lines.Bytes()) == 0 {
			return event, nil
		}
		name, value, _ := bytes.Cut(lines.Bytes(), []byte(": "))
		switch string(name) {
		case "id":
			event.Position = string(value)
		case "event":
			event.Kind = EventKind(value)
		case "data":
			var data any = &event.Result
			switch event.Kind {
			case EventBooking:
				data = &event.Booking
			case EventChanges:
				data = &event.Tally
			case EventStatus:
				data = &event.Status
			}
			if err := json.Unmarshal(value, data); err != nil {
				return Event{}, fmt.Errorf("event: %w", err)
			}
		}
	}
	if err := lines.Err(); err != nil {
		return Event{}, err
	}
	return Event{}, io.ErrUnexpectedEOF
}
