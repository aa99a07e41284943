package api

import (
	"cmp"
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/node"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/state"
)

// A namedFeed tells how some writes and bookings stand: first all of them, and then each one
// that differs from what it last sent. It looks at the state and not at the writes, so it makes
// no difference who caused a change, or whether the client was connected at the time.
type namedFeed struct {
	*streamer
	view        replica.View
	by          string // the reader's name
	session     session.Session
	stale       bool
	writes      []string // that it has not sent as committed
	bookings    []string
	watch       listWatch
	owner       *subscription // nil unless the watch is of one owner
	sendsStatus bool

	lookAt, statusAt time.Time       // when each is next due
	moved            <-chan struct{} // nil unless any move of the node calls for a look
	cost             time.Duration   // of the last look
	meter            costMeter

	sentResults  map[string]client.Result
	sentBookings map[string]client.Booking
}

const (
	// lookGapMin is long, because each look reads everything that is named.
	lookGapMin = 100 * time.Millisecond
	lookGapMax = client.KeepAlive
	// busyGap is the pause after a look that has found the queue of long reads full.
	busyGap = time.Second
	// readCost is about what a read costs the node, beside what it looks at.
	readCost = 5 * time.Microsecond
	// pollShare is the time that must pass for each unit of time that such looks hold the node's lock.
	pollShare = 20
)

// A costMeter tells what a look costs from how long it took. A machine that stalls in the middle of one would
// otherwise hold the next back many times as long, so it goes by the shorter of the last two.
type costMeter struct{ last time.Duration }

func (m *costMeter) charge(took time.Duration) (cost time.Duration) {
	cost, m.last = min(took, m.last), took
	return cost
}

// A pollBudget keeps the looks that any move of the node calls for to a small share of its lock. More
// streams, or longer lists, make their events later and never slow the commits.
type pollBudget struct {
	mu   sync.Mutex
	free time.Time // when the next look may start
}

// reserve returns the time for a look of some cost.
func (b *pollBudget) reserve(cost time.Duration) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	turn := time.Now().Add(min(max(time.Until(b.free), lookGapMin), lookGapMax))
	b.free = turn.Add(pollShare * cost)
	return turn
}

func (f *namedFeed) wait(ctx context.Context, deadline time.Time) {
	var woken chan struct{}
	if f.owner != nil {
		woken = f.owner.wake
	}
	rest := min(time.Until(deadline), time.Until(f.lookAt))
	if f.sendsStatus {
		rest = min(rest, time.Until(f.statusAt))
	}
	select {
	case <-woken:
		f.lookAt = time.Time{}
	case <-f.moved:
		f.lookAt, f.moved = f.polls.reserve(f.cost), nil
	case <-time.After(rest):
	case <-ctx.Done():
	}
}

func (f *namedFeed) step(ctx context.Context, out *stream) (more bool, err error) {
	if time.Until(f.lookAt) <= 0 {
		f.watcher.turn.Lock()
		f.lookAt, f.moved = time.Now().Add(lookGapMax), f.node.Moved() // taken first, so that nothing slips in before the wait
		f.watcher.turn.Unlock()
		clock := f.reads.clock()
		nextMinute := time.Now().Add(max(clock.Truncate(time.Minute).Add(time.Minute).Sub(clock), lookGapMin))
		if err := f.look(ctx, out); err == node.ErrBusy {
			f.lookAt, f.moved = time.Now().Add(busyGap), nil
		} else if err != nil && !isBehind(err) {
			return false, err
		} else if err == nil && f.owner != nil && !f.stale && len(f.writes)+len(f.bookings) == 0 {
			f.moved = nil
		}
		if f.watch.ages() && nextMinute.Before(f.lookAt) {
			f.lookAt = nextMinute
		}
	}
	return false, f.sendStatus(out)
}

// sendStatus does so if that is due.
func (f *namedFeed) sendStatus(out *stream) error {
	if !f.sendsStatus || time.Until(f.statusAt) > 0 {
		return nil
	}
	f.statusAt = time.Now().Add(statusEvery)
	status, err := f.status.get()
	if err != nil {
		return err
	}
	return out.add(client.EventStatus, status)
}

// keepTalking sends the status and the keep-alives from another goroutine, until stop is called.
func (f *namedFeed) keepTalking(out *stream) (stop func() error) {
	stopped, ended := make(chan struct{}), make(chan error, 1)
	go func() {
		var err error
		defer func() { ended <- err }()
		for ticks := time.Tick(statusEvery / 4); err == nil; {
			select {
			case <-ticks:
				err = cmp.Or(f.sendStatus(out), out.flush(), out.keepAlive())
			case <-stopped:
				return
			}
		}
	}()
	return func() error { close(stopped); return <-ended }
}

// look sends results before bookings, so that the last word on a booking is how it stands now.
func (f *namedFeed) look(ctx context.Context, out *stream) error {
	var news uint64
	if f.cost = readCost * time.Duration(1+len(f.writes)); f.owner != nil {
		news = f.owner.news.Load()
		defer func() { f.owner.cost.Store(int64(f.cost)) }()
	}
	for _, id := range f.writes {
		if err := f.sendResult(out, id); err != nil {
			return err
		}
	}
	f.writes = slices.DeleteFunc(f.writes, func(id string) bool { return f.sentResults[id].State == client.Committed })
	changed, err := f.read(ctx, out)
	if err != nil {
		return err
	}
	for i := range changed {
		out.follow(f.session)
		if err := out.add(client.EventBooking, &changed[i]); err != nil {
			return err
		}
	}
	return f.watch.send(out, f.session, news)
}

func (f *namedFeed) sendResult(out *stream, id string) error {
	if f.sentResults[id].State == client.Committed {
		return nil
	}
	record, err := f.node.ResultFor(noWait(context.Background()), &f.session, f.view, id, f.by)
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

// read returns the named bookings that differ from what was sent, and lets the watch look.
func (f *namedFeed) read(ctx context.Context, out *stream) (changed []client.Booking, err error) {
	endTurn, stopTalking := func() {}, func() error { return nil }
	if f.owner != nil || !f.watch.changes { // a list of many owners' changes may be long, and the pollBudget spaces those out
		f.watcher.turn.Lock()
		endTurn = sync.OnceFunc(f.watcher.turn.Unlock)
	}
	ctx, budget := f.node.WithBudget(ctx)
	budget.BeforeWaiting = func() { endTurn(); stopTalking = f.keepTalking(out) } // a long look holds up no other stream, nor this one's signs of life
	defer func() {
		endTurn()
		budget.End()
		err = cmp.Or(stopTalking(), err)
	}()
	stands := make([]client.Booking, len(f.bookings))
	err = f.node.Read(noWait(ctx), &f.session, f.view, func(view state.Reader) {
		began, now := time.Now(), f.reads.now()
		for i, id := range f.bookings {
			b, _ := view.Booking(id)
			stands[i] = standingOf(view, b, now)
		}
		f.watch.look(view, now)
		f.cost += f.meter.charge(time.Since(began))
	})
	for i := 0; i < len(stands) && err == nil; i++ {
		if id, b := f.bookings[i], stands[i]; b.ID == "" {
			delete(f.sentBookings, id)
		} else if !reflect.DeepEqual(b, f.sentBookings[id]) {
			f.sentBookings[id], changed = b, append(changed, b)
		}
	}
	return changed, err
}
