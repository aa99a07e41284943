package torture

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
	"emberline/internal/lab/traffic"
)

// A resident is a crew that seldom leaves its camp, so it is served there when the camp is cut off or far
// behind. It books from a small fleet that is partly on hold, reads its changes, and meddles with other residents' bookings.
// A residence is what it remembers for that.
type residence struct {
	site   string
	marks  []string // read, and not yet acknowledged
	window string   // its last service window
}

const (
	residentEvery = 8
	// Each camp has two holds of holdSize resources, and as many more are held for nobody.
	holdSize     = 6
	heldKind     = "held"
	heldDayLasts = 10 * time.Second
	marksMax     = 32
)

// heldSeason is a year that other crews don't use.
var heldSeason = traffic.SeasonStart.AddDate(-1, 0, 0)

// holdFleet returns the writes that put that fleet in service and hold it.
func (l *load) holdFleet() (writes []client.Write) {
	enlist := func(group string) (ids []string) {
		for n := range holdSize {
			r := &client.Resource{ID: fmt.Sprintf("H-%s-%d", group, n), Kind: heldKind, Lat: 46 + float64(n)/7, Lon: -118 + float64(len(l.held))/997, InService: true}
			ids, l.held = append(ids, r.ID), append(l.held, r.ID)
			writes = append(writes, client.Write{ID: r.ID, PutResource: r})
		}
		return ids
	}
	enlist("free")
	for _, r := range l.replicas {
		if r.Role != "camp" {
			continue
		}
		for _, when := range []client.When{client.Always, client.CutOff} {
			id := fmt.Sprintf("%s-%s", r.Site, when)
			hold := &client.PutHold{ID: id, Site: r.Site, Resources: enlist(id), Start: heldSeason, End: traffic.SeasonStart.AddDate(9, 0, 0), When: when}
			l.holds = append(l.holds, hold)
			writes = append(writes, client.Write{ID: "put-" + id, PutHold: hold})
		}
	}
	return writes
}

// endHolds keeps the primary from switching one later, while the final log is read.
func (l *load) endHolds(ctx context.Context) {
	c := l.newCaller()
	for _, hold := range l.holds {
		end := client.Write{ID: c.newID(), PutHold: &client.PutHold{ID: hold.ID, Resources: []string{}}}
		c.write(ctx, l.replicas[0], end)
	}
}

// within returns the replicas that began in a site.
func (l *load) within(site string) []cluster.Replica {
	return slices.DeleteFunc(slices.Clone(l.replicas), func(r cluster.Replica) bool { return r.Site != site })
}

// reside takes a turn that only residents have.
func (c *crew) reside(ctx context.Context) {
	w := client.Write{ID: c.newID()}
	other := c.neighbours.Load()
	switch roll := c.rng.IntN(1000); {
	case roll < 250:
		c.readChanges(ctx)
		return
	case roll < 350 && other != nil:
		c.meddle(&w, other)
	case roll < 430 && len(c.recent) > 0 && c.recent[len(c.recent)-1].Book != nil:
		w.Amend = &client.Amend{Booking: c.recent[len(c.recent)-1].ID, Needs: c.heldNeeds()}
	case roll < 440:
		need := c.heldNeeds()[0]
		w.OutOfService, c.home.window = &client.Downtime{Resource: need.Resource, Start: need.Start, End: need.End}, w.ID
	case roll < 445 && c.home.window != "":
		w.Cancel = &client.Cancel{Booking: c.home.window}
	case roll < 460:
		w.Move = &client.Move{Resource: c.held[c.rng.IntN(len(c.held))], Lat: 46 + float64(c.rng.IntN(1e6))/1e6, Lon: -118}
	case roll < 462 && len(c.holds) > 0:
		w.PutHold = c.holds[c.rng.IntN(len(c.holds))]
	default:
		w.Book = &client.Book{Needs: c.heldNeeds(), Crew: c.name}
		if c.chance(20) {
			w.Book.HoldFirst = new(false)
		}
	}
	c.wish(&w)
	if w.Book != nil && (other == nil || c.chance(30)) {
		c.neighbours.Store(&w)
	}
	c.remember(w)
	c.submit(ctx, []client.Write{w})
	for c.chance(30) {
		c.read(ctx)
	}
}

// heldNeeds mostly wants a resource that is on hold for the crew's own camp.
func (c *crew) heldNeeds() []client.Need {
	start := heldSeason.AddDate(0, 0, int(time.Since(c.began)/heldDayLasts)).Add(time.Duration(c.rng.IntN(48)) * 30 * time.Minute)
	need := client.Need{Resource: c.held[c.rng.IntN(len(c.held))], Start: start, End: start.Add(time.Hour)}
	for _, hold := range c.holds {
		if hold.Site == c.home.site && c.chance(35) {
			need.Resource = hold.Resources[c.rng.IntN(holdSize)]
		}
	}
	if c.chance(50) {
		need.Else = append(need.Else, client.Fallback{Kind: heldKind, WithinKM: 40})
	}
	if c.chance(30) {
		need.Else = append(need.Else, client.Fallback{ShiftMinutes: 30, UntilMinutes: 120})
	}
	return []client.Need{need}
}

// meddle cancels, amends or diverts what may be somebody else's booking.
func (c *crew) meddle(w, other *client.Write) {
	need := other.Book.Needs[0]
	need.Else = nil
	switch roll := c.rng.IntN(100); {
	case roll < 25:
		w.Cancel = &client.Cancel{Booking: other.ID}
	case roll < 50:
		// It ends off the grid, so that it can't bring a booking back to what its owner was shown.
		need.End = need.End.Add(-time.Duration(1+c.rng.IntN(29)) * time.Minute)
		w.Amend = &client.Amend{Booking: other.ID, Needs: []client.Need{need}}
	default:
		w.Book = &client.Book{Needs: []client.Need{need}, Divert: []string{other.ID}}
		for _, hold := range c.holds {
			if slices.Contains(hold.Resources, need.Resource) && c.chance(70) {
				w.Book.Divert = append(w.Book.Divert, hold.ID)
			}
		}
	}
}

// wish sets keep on some books and amends.
func (c *crew) wish(w *client.Write) {
	switch {
	case w.Book != nil && c.chance(40):
		w.Book.Keep = new(true)
	case w.Amend != nil && c.chance(40):
		w.Amend.Keep = new(true)
	}
}

// readChanges first acknowledges what it read the last time, which may be out of date by now. Often it
// acknowledges the new list at once.
func (c *crew) readChanges(ctx context.Context) {
	if c.author == "" {
		return // all share one name
	}
	c.acknowledge(ctx)
	op := &history.Op{Kind: history.ReadChanges, Key: c.author, CommittedView: c.chance(30), StaleOK: c.staleOK}
	for _, change := range c.send(ctx, op, url.Values{"timeout": {readWait}}).Changes {
		if len(c.home.marks) < marksMax && c.chance(80) {
			c.home.marks = append(c.home.marks, change.Mark)
		}
	}
	if c.chance(50) {
		c.acknowledge(ctx)
	}
}

func (c *crew) acknowledge(ctx context.Context) {
	if marks := c.home.marks; marks != nil {
		c.home.marks = nil
		c.submit(ctx, []client.Write{{ID: c.newID(), Seen: &client.Seen{Marks: marks}}})
	}
}

// lastChanges reads everybody's changes at one replica once all have settled, and each resident's at every one.
func (l *load) lastChanges(ctx context.Context, commit uint64) {
	c := l.newCaller()
	at := l.replicas[len(l.replicas)-1]
	c.do(ctx, at, &history.Op{Kind: history.ReadLog, Key: resultsRoute, After: commit - 1}, url.Values{})
	for op := (&history.Op{Code: http.StatusOK}); op.Code == http.StatusOK && (op.Kind == "" || op.Next != ""); {
		op = &history.Op{Kind: history.ReadChanges, CommittedView: true, Cursor: op.Next, Owed: "the replicas have settled"}
		c.do(ctx, at, op, url.Values{"limit": {"10000"}})
	}
	for _, crew := range l.crews {
		for _, r := range l.replicas {
			if crew.home != nil && crew.author != "" {
				c.do(ctx, r, &history.Op{Kind: history.ReadChanges, Key: crew.author, CommittedView: r.Role == "voter"}, url.Values{})
			}
		}
	}
}
