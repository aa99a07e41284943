package api

import (
	"emberline/client"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

var (
	changesParam = param{name: "changes", schema: yes,
		doc: "give true to be told when to look at /v1/changes; the other parameters of that route select the list"}
	ownedParam = param{name: "owned", schema: yes, doc: "give true to be told when to read your own bookings again, or those of the owner that is given"}
)

// A listWatch tells a stream's client when to read its lists: first at once, and then whenever
// they differ. An event has no more than counts, since a list is state and can always be read.
type listWatch struct {
	filter         state.Filter
	changes, owned bool // what the client has asked for

	list     state.ChangeList
	sentList bool
	sentSum  uint64
	sentPast int
	sentNews uint64
}

func watchOf(c *call) (w listWatch) {
	if w.changes, w.owned = c.query.flag(changesParam), c.query.flag(ownedParam); w.changes || w.owned {
		w.filter = c.changesFilter()
		w.filter.SumsBlame = true
	}
	if w.owned && w.filter.Owner == "" {
		w.filter.Owner = c.caller.Name
	}
	return w
}

func (w *listWatch) look(view state.Reader, now schema.Minute) {
	if w.changes {
		w.list = view.Changes(w.filter, now, paging.Cursor{}, 0)
	}
}

// ages reports whether the list has a change that may be past at the next minute.
func (w *listWatch) ages() bool {
	listed := 0
	for _, n := range w.list.Counts {
		listed += n
	}
	return listed > w.list.Past
}

// send is given the subscription's count of news from before the look.
func (w *listWatch) send(out *stream, seen session.Session, news uint64) (err error) {
	if w.changes && (!w.sentList || w.list.Sum != w.sentSum || w.list.Past != w.sentPast) {
		w.sentList, w.sentSum, w.sentPast = true, w.list.Sum, w.list.Past
		out.follow(seen)
		err = out.add(client.EventChanges, tallyOf(&w.list))
	}
	if err == nil && w.owned && news != w.sentNews {
		w.sentNews = news
		out.follow(seen)
		err = out.add(client.EventOwned, struct{}{})
	}
	return err
}
