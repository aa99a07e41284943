package api

import (
	"context"
	"errors"
	"reflect"
	"time"

	"emberline/client"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/state"
)

// A namedFeed tells how some writes and bookings stand: first all of them, and then each one
// that differs from what it last sent. It looks at the state and not at the writes, so it makes
// no difference who caused a change, or whether the client was connected at the time.
type namedFeed struct {
	*reader
	view     replica.View
	by       string // the reader's name
	session  session.Session
	writes   []string
	bookings []string
	watch    *changesWatch // or nil

	sentResults  map[string]client.Result
	sentBookings map[string]client.Booking
}

func newNamedFeed(rd *reader, view replica.View, by string, session session.Session, writes, bookings []string, watch *changesWatch) *namedFeed {
	return &namedFeed{
		reader: rd, view: view, by: by, session: session, writes: writes, bookings: bookings, watch: watch,
		sentResults: map[string]client.Result{}, sentBookings: map[string]client.Booking{},
	}
}

// pause is long, because each step reads everything that is named.
func (*namedFeed) pause() time.Duration { return 100 * time.Millisecond }

// step sends results before bookings, so that the last word on a booking is how it stands now.
func (f *namedFeed) step(ctx context.Context, out *stream) (more bool, err error) {
	for i := 0; i < len(f.writes) && err == nil; i++ {
		err = f.sendResult(out, f.writes[i])
	}
	if err == nil {
		err = f.sendBookings(out)
	}
	if err == nil && f.watch != nil {
		err = f.watch.step(ctx, out, &f.session, f.view)
	}
	if isBehind(err) {
		return false, nil // the node says when it has moved
	}
	return false, err
}

func (f *namedFeed) sendResult(out *stream, id string) error {
	if f.sentResults[id].State == client.Committed {
		return nil
	}
	record, err := f.node.ResultFor(noWait, &f.session, f.view, id, f.by)
	if errors.Is(err, replica.ErrUnknown) || errors.Is(err, replica.ErrArchived) || isBehind(err) { // which must not hold up the others
		return nil
	}
	result := resultOf(&record.Result)
	if err != nil || reflect.DeepEqual(result, f.sentResults[id]) {
		return err
	}
	out.follow(f.session)
	f.sentResults[id] = result
	delete(f.sentBookings, id) // later writes may have left it other than this result says
	return out.addResult(&record.Result)
}

func (f *namedFeed) sendBookings(out *stream) error {
	var changed []client.Booking
	err := f.node.Read(noWait, &f.session, f.view, func(view state.Reader) {
		now := f.now()
		for _, id := range f.bookings {
			if b, found := bookingOf(view, id, now); !found {
				delete(f.sentBookings, id)
			} else if !reflect.DeepEqual(b, f.sentBookings[id]) {
				f.sentBookings[id], changed = b, append(changed, b)
			}
		}
	})
	for i := 0; i < len(changed) && err == nil; i++ {
		out.follow(f.session)
		err = out.add(client.EventBooking, &changed[i])
	}
	return err
}
