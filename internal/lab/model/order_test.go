package model_test

import (
	"testing"
	"time"

	"emberline/client"
)

var (
	applied = client.Result{Outcome: client.Applied}
	ana     = &client.Author{Name: "ana", Rights: "crew"}
	bob     = &client.Author{Name: "bob", Rights: "crew"}
	desk    = &client.Author{Name: "desk", Rights: "dispatcher"}
)

func rejected(cause client.Cause) client.Result {
	return client.Result{Outcome: client.Rejected, Cause: cause}
}

func plain(w *client.Write, r client.Result) client.Entry { return client.Entry{Write: w, Result: r} }

func by(who *client.Author, e client.Entry) client.Entry {
	e.By = who
	return e
}

func release(id, booking string, at time.Time) *client.Write {
	return &client.Write{ID: id, Release: &client.Release{Booking: booking, At: at}}
}

func relabel(id, booking, crew string) *client.Write {
	return &client.Write{ID: id, Amend: &client.Amend{Booking: booking, Crew: &crew}}
}

type story = []client.Entry

// A trial is a story that goes on from taken. The last entry's result is right, and wrong is not.
type trial struct {
	story
	wrong client.Result
}

func tryAll(t *testing.T, trials map[string]trial) {
	t.Helper()
	for name, c := range trials {
		right, wrong := taken(), taken()
		for i, e := range c.story {
			if err := right.Commit(e); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			if i < len(c.story)-1 {
				_ = wrong.Commit(e) // as above
			} else if e.Result = c.wrong; wrong.Commit(e) == nil {
				t.Errorf("%s: accepted %+v", name, c.wrong)
			}
		}
	}
}

func TestTheOrderOfEdits(t *testing.T) {
	moved, stays, superseded := booked(slot("T-2", 1, 2, 0)), booked(slot("T-1", 14, 18, 0)), rejected(client.Superseded)
	shortened := client.Result{Outcome: client.Applied, Slots: []client.Slot{slot("T-1", 14, 16, 0)}}
	move := func(id string) *client.Write { return amend(id, "first", need("T-2", 1, 2)) }
	both := func(id string) *client.Write {
		w := move(id)
		w.Amend.Crew = new("E-41")
		return w
	}
	putAs := func(id, resource string) *client.Write {
		return &client.Write{ID: id, PutResource: put(resource, 0).PutResource}
	}
	drive := func(id string) *client.Write {
		return &client.Write{ID: id, Move: &client.Move{Resource: "T-1", Lat: 1}}
	}
	on := func(line string, epoch uint64, w *client.Write, r client.Result) client.Entry {
		return client.Entry{Lines: []client.Line{{Line: line, Epoch: epoch}}, Write: w, Result: r}
	}
	tryAll(t, map[string]trial{
		"a lower counter":               {story{plain(move("e41:10"), moved), plain(move("e41:9"), superseded)}, moved},
		"a higher counter":              {story{plain(move("e41:9"), moved), plain(move("e41:10"), moved)}, superseded},
		"another client":                {story{plain(move("e41:10"), moved), plain(move("h7:9"), moved)}, superseded},
		"a counter of 11 digits":        {story{plain(move("e41:99999999999"), moved), plain(move("e41:9"), superseded)}, moved},
		"12 digits":                     {story{plain(move("e41:100000000000"), moved), plain(move("e41:9"), moved)}, superseded},
		"a lower epoch":                 {story{on("s", 2, move("b"), moved), on("s", 1, move("a"), superseded)}, moved},
		"the same epoch":                {story{on("s", 2, move("b"), moved), on("s", 2, move("a"), moved)}, superseded},
		"another line":                  {story{on("s", 2, move("b"), moved), on("t", 1, move("a"), moved)}, superseded},
		"no line":                       {story{on("s", 2, move("b"), moved), plain(move("a"), moved)}, superseded},
		"counters come before epochs":   {story{on("s", 3, move("e41:3"), moved), on("s", 1, move("e41:5"), moved)}, superseded},
		"another's amend":               {story{on("s", 2, move("b"), moved), by(desk, on("s", 1, move("a"), moved))}, superseded},
		"an earlier put":                {story{on("s", 2, putAs("b", "T-1"), applied), on("s", 1, putAs("a", "t-1"), superseded)}, applied},
		"a put of another":              {story{on("s", 2, putAs("b", "T-1"), applied), on("s", 1, putAs("a", "T-2"), applied)}, superseded},
		"a put behind a move":           {story{plain(drive("e41:2"), applied), plain(putAs("e41:1", "T-1"), applied)}, superseded},
		"a move behind a put":           {story{plain(putAs("e41:2", "T-1"), applied), plain(drive("e41:1"), superseded)}, applied},
		"an earlier cancel":             {story{plain(move("e41:2"), moved), plain(cancel("e41:1", "first"), applied)}, superseded},
		"a later amend that failed":     {story{plain(amend("e41:2", "first", need("T-9", 1, 2)), rejected("unknown_resource")), plain(move("e41:1"), moved)}, superseded},
		"a later label spares slots":    {story{plain(relabel("e41:2", "first", "H-7"), stays), plain(both("e41:1"), moved)}, superseded},
		"later slots spare a label":     {story{plain(amend("e41:2", "first", need("T-1", 14, 18)), stays), plain(both("e41:1"), stays)}, moved},
		"an earlier label":              {story{plain(relabel("e41:2", "first", "H-7"), stays), plain(relabel("e41:1", "first", ""), superseded)}, stays},
		"an amend behind a release":     {story{plain(release("e41:2", "first", hour(16)), shortened), plain(amend("e41:1", "first", need("T-2", 15, 20)), booked(slot("T-2", 15, 16, 0)))}, booked(slot("T-2", 15, 20, 0))},
		"one that lies wholly after it": {story{plain(release("e41:2", "first", hour(16)), shortened), plain(amend("e41:1", "first", need("T-2", 17, 20)), superseded)}, booked(slot("T-2", 17, 20, 0))},
		"a release behind an amend":     {story{plain(move("e41:2"), moved), plain(release("e41:1", "first", hour(1)), superseded)}, applied},
		"a release behind a release":    {story{plain(release("e41:2", "first", hour(16)), shortened), plain(release("e41:1", "first", hour(17)), shortened)}, superseded},
		"an amend ahead of its booking": {story{plain(amend("a", "soon", need("T-2", 1, 2)), rejected(client.NotArrived))}, rejected("unknown_booking")},
		"a retry needs its author": {
			story{by(desk, plain(book("first", need("T-1", 14, 18)), client.Result{Outcome: client.Conflict}))}, client.Result{Outcome: client.Duplicate},
		},
	})
}

func TestVersions(t *testing.T) {
	moved, changed := booked(slot("T-2", 1, 2, 0)), rejected(client.Changed)
	move := func(id, ifVersion string) *client.Write {
		w := amend(id, "first", need("T-2", 1, 2))
		w.Amend.IfVersion = ifVersion
		return w
	}
	drop := func(ifVersion string) *client.Write {
		return &client.Write{ID: "c", Cancel: &client.Cancel{Booking: "first", IfVersion: ifVersion}}
	}
	failed := plain(amend("f", "first", need("T-9", 1, 2)), rejected("unknown_resource"))
	tryAll(t, map[string]trial{
		"the first version is the id":  {story{plain(move("a", "first"), moved)}, changed},
		"an amend is a version":        {story{plain(move("a", ""), moved), plain(drop("a"), applied)}, changed},
		"an amend of an old version":   {story{plain(move("a", ""), moved), plain(move("b", "first"), changed)}, moved},
		"a cancel of an old version":   {story{plain(move("a", ""), moved), plain(drop("first"), changed)}, applied},
		"the cause is judged":          {story{plain(move("a", "other"), changed)}, rejected("held")},
		"a rejection is no version":    {story{failed, plain(drop("first"), applied)}, changed},
		"one's own failed amend":       {story{failed, plain(move("a", "f"), moved)}, changed},
		"another's failed amend":       {story{failed, by(desk, plain(move("a", "f"), changed))}, moved},
		"an edit since the failed one": {story{failed, by(desk, plain(move("d", ""), moved)), plain(move("a", "f"), changed)}, moved},
		"one that failed otherwise":    {story{plain(move("a", "other"), changed), plain(move("b", "a"), changed)}, moved},
	})
}
