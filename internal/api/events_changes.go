package api

import (
	"context"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/state"
)

var changesParam = param{name: "changes", schema: yes,
	doc: "give true to be told when to look at /v1/changes; the other parameters of that route select the list"}

// A changesWatch tells a stream's client when its list of changes differs: first at once, and then
// whenever it has. The event has only the counts, since the list is state and can always be read.
type changesWatch struct {
	reads  *reader
	budget *watchBudget
	filter state.Filter
	sent   bool
	sum    uint64
}

// watchOf returns nil unless the call asks for such events.
func (st *streamer) watchOf(c *call) *changesWatch {
	if !c.query.flag(changesParam) {
		return nil
	}
	return &changesWatch{reads: st.reads, budget: &st.watches, filter: c.changesFilter()}
}

func (w *changesWatch) step(ctx context.Context, out *stream, session *session.Session, view replica.View) error {
	if err := w.budget.await(ctx); err != nil {
		return err
	}
	var list state.ChangeList
	err := w.reads.node.Read(noWait, session, view, func(r state.Reader) {
		defer w.budget.charge(time.Now())
		list = r.Changes(w.filter, w.reads.now(), state.Cursor{}, 0)
	})
	if err != nil || w.sent && list.Sum == w.sum {
		return err
	}
	out.follow(*session)
	w.sent, w.sum = true, list.Sum
	return out.add(client.EventChanges, tallyOf(&list))
}

// watchShare is the time that must pass for each unit of time that watches hold the node's lock.
const watchShare = 20

// A watchBudget keeps all of a server's watches together to a small share of the node's lock. More
// streams, or longer lists, make their events later and never slow the commits.
type watchBudget struct {
	mu   sync.Mutex
	free time.Time     // when the next look may start
	cost time.Duration // of a look, lately
}

// await reserves a turn of the usual length, and waits for it.
func (b *watchBudget) await(ctx context.Context) error {
	b.mu.Lock()
	wait := max(time.Until(b.free), 0)
	b.free = time.Now().Add(wait + watchShare*b.cost)
	b.mu.Unlock()
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (b *watchBudget) charge(began time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cost += (time.Since(began) - b.cost) / 8
}
