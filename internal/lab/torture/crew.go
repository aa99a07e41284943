package torture

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
	"emberline/internal/lab/traffic"
)

const (
	recentMax   = 8
	attemptsMax = 4
	batchMax    = 8
	// readWait is how long a read may wait for a replica to catch up with the session.
	readWait   = "300ms"
	commitWait = "1s"
	// refusalsMax is how many reads in a row a crew sees refused before it gives up on its missing writes.
	refusalsMax = 4

	logRoute     = "/v1/log"
	resultsRoute = "/v1/results"
)

// A crew is a client that does what is hardest on the promises: it roams with its session, retries
// elsewhere, reuses ids, and looks at once for what it has just written or seen.
type crew struct {
	*caller
	*load
	rng    *rand.Rand
	writes *traffic.Client

	at       cluster.Replica
	job      *job           // nil unless it is a rover
	home     *residence     // nil unless it is a resident
	staleOK  bool           // it has been refused here, and has chosen stale answers
	recent   []client.Write // its own, newest last
	seen     string         // the newest write that it has seen committed
	commit   uint64         // about where it thinks the log ends
	refusals int
	reused   []string // ids under which it has sent a rival write
}

func (c *crew) chance(percent int) bool { return c.rng.IntN(100) < percent }

func (c *crew) roam() {
	among := c.replicas
	if c.home != nil && !c.chance(3) {
		among = c.within(c.home.site)
	}
	c.at, c.staleOK = among[c.rng.IntN(len(among))], false
}

// turn sends about one write, and sometimes reads.
func (c *crew) turn(ctx context.Context) {
	if c.chance(5) {
		c.roam()
	}
	if c.job != nil && c.chance(70) {
		c.rove(ctx)
		return
	}
	if c.home != nil && c.chance(50) {
		c.reside(ctx)
		return
	}
	batch := []client.Write{c.next()}
	if c.chance(2) {
		for range 1 + c.rng.IntN(batchMax-1) {
			batch = append(batch, c.next())
		}
	}
	c.submit(ctx, batch)
	switch roll := c.rng.IntN(1000); {
	case roll < 15:
		c.roam()
		c.submit(ctx, []client.Write{c.pick()})
	case roll < 26:
		c.reuseID(ctx)
	}
	for c.chance(25) {
		c.read(ctx)
	}
}

func (c *crew) next() client.Write {
	w := c.writes.Next()
	if w.Book != nil {
		c.harden(w.Book)
	}
	c.wish(&w)
	c.remember(w)
	return w
}

// harden turns some bookings into those that clash, or that cost much time or many bytes.
func (c *crew) harden(b *client.Book) {
	switch roll := c.rng.IntN(10_000); {
	case roll < 5:
		b.Needs = []client.Need{longSearch(c.rng)}
	case roll < 100:
		b.Needs = []client.Need{vainSearch(c.rng.IntN(reserveSize))}
	case roll < 300:
		b.Note = longNote(c.rng)
	case roll < 1300 || c.listener != nil && roll < 6000:
		need := &b.Needs[0]
		length := need.End.Sub(need.Start)
		need.Resource, need.Start = c.contested(c.rng)
		need.End = need.Start.Add(length)
	}
}

func (c *crew) remember(w client.Write) {
	c.recent = append(c.recent, w)
	c.recent = c.recent[max(0, len(c.recent)-recentMax):]
	c.share(w)
}

// pick returns a recent write, mostly the last.
func (c *crew) pick() client.Write {
	if c.chance(50) {
		return c.recent[len(c.recent)-1]
	}
	return c.recent[c.rng.IntN(len(c.recent))]
}

// submit sends writes, and tries other replicas while it gets no answer.
func (c *crew) submit(ctx context.Context, writes []client.Write) {
	for range attemptsMax {
		op, timeout := &history.Op{Kind: history.Submit, Writes: writes, StaleOK: c.staleOK}, unusedWait
		op.Urgent = len(writes) == 1 && c.chance(2) && (c.home != nil || c.chance(5))
		if c.chance(3) || op.Urgent && c.chance(50) {
			op.Waited, timeout = true, commitWait
		}
		if c.send(ctx, op, url.Values{"timeout": {timeout}}).Code != 0 {
			return
		}
	}
}

// send does op where the crew is, and leaves a replica that doesn't answer.
func (c *crew) send(ctx context.Context, op *history.Op, query url.Values) *history.Op {
	c.do(ctx, c.at, op, query)
	if op.Code == 0 {
		c.roam()
	}
	for _, r := range op.Results {
		c.note(r)
	}
	for _, e := range op.Entries {
		c.note(e.Result)
	}
	if op.Status != nil {
		c.commit = op.Status.Commit
	}
	return op
}

func (c *crew) note(r history.Result) {
	if r.Commit > c.commit {
		c.seen, c.commit = r.ID, r.Commit
	}
}

func (c *crew) read(ctx context.Context) {
	if c.chance(25) {
		c.roam()
	}
	query := url.Values{"timeout": {readWait}}
	op := c.question(query)
	if op.Kind == history.ReadLog && c.chance(70) {
		c.send(ctx, &history.Op{Kind: history.ReadStatus}, url.Values{})
		op.After = c.nearEnd()
	}
	op.StaleOK = c.staleOK && c.chance(70)
	if c.chance(15) {
		// Somebody without a session asks the same. Only the replica's own past protects them.
		aside := *op
		aside.Aside, aside.StaleOK = true, false
		c.do(ctx, c.at, &aside, query)
	}
	if c.send(ctx, op, query).Code != http.StatusServiceUnavailable {
		c.refusals = 0
		return
	}
	c.staleOK = c.chance(30)
	if c.refusals++; c.refusals == refusalsMax {
		c.send(ctx, &history.Op{Kind: history.ResetSession}, url.Values{})
	}
}

// question draws a read, about the crew's own writes or anybody's.
func (c *crew) question(query url.Values) *history.Op {
	w := c.pick()
	if c.chance(30) {
		w = c.overheard(c.rng)
	}
	op := &history.Op{CommittedView: c.chance(40)}
	switch roll := c.rng.IntN(100); {
	case roll < 8 && c.seen != "":
		op.Kind, op.Key = history.ReadResult, c.seen
	case roll < 50 && w.PutResource != nil:
		op.Kind, op.Key = history.ReadResource, w.PutResource.ID
	case roll < 35:
		op.Kind, op.Key = history.ReadResult, w.ID
		op.Waited = !op.CommittedView && c.chance(15)
	case roll < 55:
		op.Kind, op.Key = history.ReadBooking, bookingOf(w)
	case roll < 85:
		op.Kind = history.ReadCalendar
		op.Key, op.Window = c.calendarOf(w)
	default:
		op = &history.Op{Kind: history.ReadLog, Key: logRoute, After: c.nearEnd()}
		if c.chance(30) {
			op.Key = resultsRoute
		}
		if c.chance(15) {
			op.After = c.rng.Uint64N(c.commit + 1)
		}
		query.Set("limit", strconv.Itoa(1+c.rng.IntN(8)))
	}
	return op
}

func (c *crew) nearEnd() uint64 { return c.commit - min(c.commit, c.rng.Uint64N(4)) }

func bookingOf(w client.Write) string {
	switch {
	case w.Amend != nil:
		return w.Amend.Booking
	case w.Cancel != nil:
		return w.Cancel.Booking
	}
	return w.ID
}

// calendarOf returns the day around what w wants, or else a contested one.
func (c *crew) calendarOf(w client.Write) (string, history.Window) {
	const halfDay = 12 * 60
	resource, start := c.contested(c.rng)
	switch {
	case w.Book != nil:
		resource, start = w.Book.Needs[0].Resource, w.Book.Needs[0].Start
	case w.Amend != nil:
		resource, start = w.Amend.Needs[0].Resource, w.Amend.Needs[0].Start
	}
	return resource, history.Window{Start: history.MinuteOf(start) - halfDay, End: history.MinuteOf(start) + halfDay}
}
