package torture

import (
	"context"
	"hash/crc32"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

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
	caller
	*load
	rng    *rand.Rand
	writes *traffic.Client

	at       cluster.Replica
	recent   []client.Write // its own, newest last
	seen     string         // the newest write that it has seen committed
	commit   uint64         // about where it thinks the log ends
	refusals int
}

func (c *crew) chance(percent int) bool { return c.rng.IntN(100) < percent }

func (c *crew) roam() { c.at = c.replicas[c.rng.IntN(len(c.replicas))] }

// turn sends about one write, and sometimes reads.
func (c *crew) turn(ctx context.Context) {
	if c.chance(5) {
		c.roam()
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
	case roll < 20:
		if c.chance(70) {
			c.roam()
		}
		c.submit(ctx, []client.Write{c.imposter(c.pick().ID)})
	}
	for c.chance(25) {
		c.read(ctx)
	}
}

func (c *crew) next() client.Write {
	w := c.writes.Next()
	if w.Book != nil && c.chance(10) {
		need := &w.Book.Needs[0]
		length := need.End.Sub(need.Start)
		need.Resource, need.Start = c.contested(c.rng)
		need.End = need.Start.Add(length)
	}
	c.recent = append(c.recent, w)
	c.recent = c.recent[max(0, len(c.recent)-recentMax):]
	c.share(w)
	return w
}

// pick returns a recent write, mostly the last.
func (c *crew) pick() client.Write {
	if c.chance(50) {
		return c.recent[len(c.recent)-1]
	}
	return c.recent[c.rng.IntN(len(c.recent))]
}

// imposter is a different write under a used id. Its window is off the grid of all other writes, and
// the same for each use of the id, so that a result tells the checker which of them won.
func (c *crew) imposter(id string) client.Write {
	const offGrid = 7 * time.Minute
	sum := crc32.ChecksumIEEE([]byte(id))
	start := traffic.SeasonStart.Add(time.Duration(sum%uint32(c.days*24))*time.Hour + offGrid)
	need := client.Need{Resource: c.resources[sum%uint32(len(c.resources))], Start: start, End: start.Add(time.Hour)}
	return client.Write{ID: id, Book: &client.Book{Needs: []client.Need{need}, Crew: "imposter"}}
}

// submit sends writes, and tries other replicas while it gets no answer.
func (c *crew) submit(ctx context.Context, writes []client.Write) {
	for range attemptsMax {
		op := &history.Op{Kind: history.Submit, Writes: writes, Waited: c.chance(3)}
		if c.send(ctx, op, url.Values{"timeout": {commitWait}}).Code != 0 {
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
	if c.send(ctx, op, query).Code != http.StatusServiceUnavailable {
		c.refusals = 0
	} else if c.refusals++; c.refusals == refusalsMax {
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
