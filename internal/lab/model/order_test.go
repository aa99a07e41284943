package model_test

import (
	"testing"

	"emberline/client"
)

// Each story goes on from taken. The last entry's result is right, and wrong is not.
func TestTheOrderOfChanges(t *testing.T) {
	applied, moved := client.Result{Outcome: client.Applied}, booked(slot("T-2", 1, 2, 0))
	rejected := func(cause client.Cause) client.Result { return client.Result{Outcome: client.Rejected, Cause: cause} }
	move := func(id, ifVersion string) *client.Write {
		w := amend(id, "first", need("T-2", 1, 2))
		w.Amend.IfVersion = ifVersion
		return w
	}
	drop := func(ifVersion string) *client.Write {
		return &client.Write{ID: "c", Cancel: &client.Cancel{Booking: "first", IfVersion: ifVersion}}
	}
	putAs := func(id, resource string) *client.Write {
		return &client.Write{ID: id, PutResource: put(resource, 0).PutResource}
	}
	plain := func(w *client.Write, r client.Result) client.Entry { return client.Entry{Write: w, Result: r} }
	atCamp := func(seq uint64, w *client.Write, r client.Result) client.Entry {
		return client.Entry{Position: client.Position{Stream: "camp", Seq: seq}, Write: w, Result: r}
	}
	later := func(w *client.Write, r client.Result) client.Entry {
		return client.Entry{After: []client.Position{{Stream: "camp", Seq: 5}}, Write: w, Result: r}
	}
	numbered := func(session string, count uint64, w *client.Write, r client.Result) client.Entry {
		return client.Entry{After: []client.Position{{Stream: session, Seq: 1<<52 + count}}, Write: w, Result: r}
	}
	another := func(e client.Entry) client.Entry {
		e.By = &client.Author{Name: "another", Rights: "dispatcher"}
		return e
	}
	type story = []client.Entry

	for name, c := range map[string]struct {
		story
		wrong client.Result
	}{
		"the first version is the id": {story{plain(move("a", "first"), moved)}, rejected(client.Changed)},
		"an amend is a version":       {story{plain(move("a", ""), moved), plain(drop("a"), applied)}, rejected(client.Changed)},
		"an amend of an old version":  {story{plain(move("a", ""), moved), plain(move("b", "first"), rejected(client.Changed))}, moved},
		"a cancel of an old version":  {story{plain(move("a", ""), moved), plain(drop("first"), rejected(client.Changed))}, applied},
		"the cause is judged":         {story{plain(move("a", "other"), rejected(client.Changed))}, rejected("held")},
		"a rejection is no version": {
			story{plain(amend("a", "first", need("T-9", 1, 2)), rejected("unknown_resource")), plain(drop("first"), applied)}, rejected(client.Changed),
		},
		"an earlier amend":   {story{later(move("b", ""), moved), atCamp(5, move("a", ""), rejected(client.Superseded))}, moved},
		"an earlier put":     {story{later(putAs("b", "T-1"), applied), atCamp(4, putAs("a", "T-1"), rejected(client.Superseded))}, applied},
		"an unanswered copy": {story{later(move("e41:10", ""), moved), plain(move("e41:9", ""), rejected(client.Superseded))}, moved},
		"a higher counter":   {story{later(move("e41:9", ""), moved), plain(move("e41:10", ""), moved)}, rejected(client.Superseded)},
		"another client":     {story{later(move("e41:10", ""), moved), plain(move("h7:9", ""), moved)}, rejected(client.Superseded)},
		"nothing is under way": {
			story{later(move("e41:10", ""), moved), atCamp(5, putAs("p", "T-1"), applied), plain(move("e41:9", ""), moved)}, rejected(client.Superseded),
		},
		"a lower number":  {story{numbered("s", 2, move("b", ""), moved), numbered("s", 1, move("a", ""), rejected(client.Superseded))}, moved},
		"the same number": {story{numbered("s", 2, move("b", ""), moved), numbered("s", 2, move("a", ""), moved)}, rejected(client.Superseded)},
		"another session": {story{numbered("s", 2, move("b", ""), moved), numbered("t", 1, move("a", ""), moved)}, rejected(client.Superseded)},
		"no session":      {story{numbered("s", 2, move("b", ""), moved), plain(move("a", ""), moved)}, rejected(client.Superseded)},
		"a counter of 11 digits": {
			story{later(move("e41:99999999999", ""), moved), plain(move("e41:9", ""), rejected(client.Superseded))}, moved,
		},
		"12 digits":           {story{later(move("e41:100000000000", ""), moved), plain(move("e41:9", ""), moved)}, rejected(client.Superseded)},
		"a put of another":    {story{later(putAs("b", "T-1"), applied), atCamp(4, putAs("a", "T-2"), applied)}, rejected(client.Superseded)},
		"beyond the position": {story{later(move("b", ""), moved), atCamp(6, move("a", ""), moved)}, rejected(client.Superseded)},
		"another's amend":     {story{later(move("b", ""), moved), another(atCamp(5, move("a", ""), moved))}, rejected(client.Superseded)},
		"an earlier cancel":   {story{later(move("b", ""), moved), atCamp(5, drop(""), applied)}, rejected(client.Superseded)},
		"a later amend that failed": {
			story{later(amend("b", "first", need("T-9", 1, 2)), rejected("unknown_resource")), atCamp(5, move("a", ""), moved)}, rejected(client.Superseded),
		},
		"an amend ahead of its booking": {story{later(amend("a", "soon", need("T-2", 1, 2)), rejected(client.NotArrived))}, rejected("unknown_booking")},
		"a retry needs its author": {
			story{another(plain(book("first", need("T-1", 14, 18)), client.Result{Outcome: client.Conflict}))}, client.Result{Outcome: client.Duplicate},
		},
	} {
		right, wrong := taken(), taken()
		for i, e := range c.story {
			if err := right.Commit(e); err != nil {
				t.Errorf("%s: %v", name, err)
			}
			if i == len(c.story)-1 {
				if e.Result = c.wrong; wrong.Commit(e) == nil {
					t.Errorf("%s: accepted %+v", name, c.wrong)
				}
			} else {
				_ = wrong.Commit(e) // as above
			}
		}
	}
}
