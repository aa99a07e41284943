package model_test

import (
	"testing"

	"emberline/client"
)

// A write that loses its id may be listed whatever it was answered. That must not excuse silence about a real change.
func TestAWriteThatLosesItsIDExcusesNoSilence(t *testing.T) {
	crew := &client.Author{Name: "ana", Rights: "crew"}
	held, moved, lost := booked(slot("T-2", 1, 2, 0)), booked(slot("T-3", 1, 2, 0)), client.Result{Outcome: client.Conflict}
	shown := &client.Shown{Outcome: client.Booked, Slots: held.Slots}
	stay := func(id string) *client.Write { return amend(id, "b", need("T-2", 1, 2)) }
	for name, story := range map[string][]client.Entry{
		"an amend": {{By: crew, Write: stay("first"), Shown: shown, Result: lost}},
		"a seen that overtakes an amend": {
			{By: crew, Write: &client.Write{ID: "first", Seen: &client.Seen{}}, After: []client.Position{{Stream: "camp", Seq: 1}}, Result: lost},
			{By: crew, Position: client.Position{Stream: "camp", Seq: 1}, Write: stay("a"), Shown: shown, Result: held},
		},
	} {
		m := taken()
		story = append([]client.Entry{{By: crew, Write: book("b", need("T-2", 1, 2)), Shown: shown, Result: held}}, story...)
		for _, e := range append(story, client.Entry{Write: amend("d", "b", need("T-3", 1, 2)), Result: moved}) {
			if err := m.Commit(e); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		if booking, _ := m.CheckChanges(nil); booking != "b" { // it names the first that is untold
			t.Errorf("after %s, the model accepts a list without the move", name)
		}
	}
}

func TestACancelThatLosesItsIDAfterARejectedOneExcusesNoSilence(t *testing.T) {
	crew, held := &client.Author{Name: "ana", Rights: "crew"}, booked(slot("T-2", 1, 2, 0))
	applied, m := client.Result{Outcome: client.Applied}, taken()
	m.NoteChange(client.Change{Booking: "b", Owner: "ana", Mark: "m", Now: held.Slots}, true)
	for i, e := range []client.Entry{
		{By: crew, Write: book("b", need("T-2", 1, 2)), Shown: &client.Shown{Outcome: client.Booked, Slots: held.Slots}, Result: held},
		{Write: cancel("d", "b"), Result: applied},
		{By: crew, Write: &client.Write{ID: "c", Cancel: &client.Cancel{Booking: "b", IfVersion: "b"}}, Result: client.Result{Outcome: client.Rejected}},
		{By: crew, Write: cancel("first", "b"), Result: client.Result{Outcome: client.Conflict}},
		{By: crew, Write: &client.Write{ID: "s", Seen: &client.Seen{Marks: []string{"m"}}}, Result: applied},
	} {
		if err := m.Commit(e); err != nil {
			t.Fatal(err)
		}
		if booking, _ := m.CheckChanges(nil); i > 0 && booking != "b" {
			t.Errorf("after %s, the model accepts a list without the cancel", e.Write.ID)
		}
	}
}

// A cancel that loses its id leaves the doubt to a later one, unless it is revoked: then only a seen ends it.
func TestOnlyASeenEndsADoubtAfterARevokedCancelThatLostItsID(t *testing.T) {
	crew, applied := &client.Author{Name: "ana", Rights: "crew"}, client.Result{Outcome: client.Applied}
	lost := client.Change{Booking: "b", Owner: "ana", Kind: client.ChangeLost, Mark: "m"}
	for token, listed := range map[string]bool{"good": false, "stolen": true} {
		m := taken()
		m.NoteChange(lost, true)
		demands := func(listed bool, story ...client.Entry) {
			t.Helper()
			for _, e := range story {
				if err := m.Commit(e); err != nil {
					t.Fatal(err)
				}
			}
			without, _ := m.CheckChanges(nil)
			with, _ := m.CheckChanges([]client.Change{lost})
			if (without == "b") != listed || (with == "b") == listed {
				t.Errorf("with a %s token, the model objects to silence: %t, and to the change: %t", token, without == "b", with == "b")
			}
		}
		demands(listed,
			client.Entry{By: crew, Write: book("b", need("T-9", 1, 2)), Result: client.Result{Outcome: client.Rejected}},
			client.Entry{Write: &client.Write{ID: "r", Revoke: &client.Revoke{Token: "stolen"}}, Result: applied},
			client.Entry{By: &client.Author{Name: "ana", Rights: "crew", Token: token}, Write: cancel("first", "b"), Result: client.Result{Outcome: client.Conflict}},
			client.Entry{By: crew, Write: cancel("c", "b"), Result: applied})
		demands(false, client.Entry{By: crew, Write: &client.Write{ID: "s", Seen: &client.Seen{Marks: []string{"m"}}}, Result: applied})
	}
}

// If the session has made the amend after the cancel, the owner goes by the amend's answer. It must be told in any case.
func TestARejectedCancelThatAnAmendHasFollowedExcusesNoSilence(t *testing.T) {
	crew, held, moved := &client.Author{Name: "ana", Rights: "crew"}, booked(slot("T-2", 1, 2, 0)), booked(slot("T-3", 1, 2, 0))
	at, asBooked := client.Position{Stream: "camp", Seq: 1}, &client.Shown{Outcome: client.Booked, Slots: moved.Slots}
	changes := []client.Change{{Kind: client.ChangeGained}, {Kind: client.ChangeMoved, Was: held.Slots}, {Kind: client.ChangeAmended, Was: moved.Slots}}
	for name, story := range map[string]struct {
		after []client.Position
		shown *client.Shown
		want  client.ChangeKind
	}{
		"pending":           {[]client.Position{at}, nil, client.ChangeMoved},
		"booked":            {[]client.Position{at}, asBooked, client.ChangeAmended},
		"rejected":          {[]client.Position{at}, &client.Shown{Outcome: client.Rejected}, client.ChangeGained},
		"without a session": {nil, asBooked, client.ChangeGained},
	} {
		m := taken()
		for _, e := range []client.Entry{
			{By: crew, Write: book("b", need("T-2", 1, 2)), Shown: &client.Shown{Outcome: client.Booked, Slots: held.Slots}, Result: held},
			{By: crew, Write: amend("a", "b", need("T-3", 1, 2)), After: story.after, Shown: story.shown, Result: moved},
			{By: crew, Position: at, Write: &client.Write{ID: "c", Cancel: &client.Cancel{Booking: "b", IfVersion: "b"}}, Result: client.Result{Outcome: client.Rejected}},
		} {
			if err := m.Commit(e); err != nil {
				t.Fatal(err)
			}
		}
		if booking, _ := m.CheckChanges(nil); booking != "b" {
			t.Errorf("%s: the model accepts a list without the booking", name)
		}
		for _, c := range changes {
			c.Booking, c.Owner, c.Now = "b", "ana", moved.Slots
			booking, _ := m.CheckChanges([]client.Change{c})
			if accepted := booking != "b"; accepted != (c.Kind == story.want) {
				t.Errorf("%s: it is %t that the model accepts %v as what the owner knew", name, accepted, c.Was)
			}
		}
	}
}

// The book is the owner's first word, whatever its counter. Counters still order the amends among themselves.
func TestAnAmendIsALaterWordThanItsPendingBook(t *testing.T) {
	crew, held, moved := &client.Author{Name: "ana", Rights: "crew"}, booked(slot("T-2", 1, 2, 0)), booked(slot("T-3", 1, 2, 0))
	pending, asBooked := &client.Shown{Outcome: client.Pending}, &client.Shown{Outcome: client.Booked, Slots: moved.Slots}
	other := &client.Shown{Outcome: client.Booked, Slots: []client.Slot{slot("T-4", 1, 2, 1)}}
	move := func(id string, shown *client.Shown) client.Entry {
		return client.Entry{By: crew, Write: amend(id, "a:25", need("T-3", 1, 2, client.Fallback{Resource: "T-4"})), Shown: shown, Result: moved}
	}
	refused, rejected := &client.Shown{Outcome: client.Rejected}, client.Result{Outcome: client.Rejected}
	idle := client.Entry{By: crew, Write: amend("a:30", "a:25", need("T-9", 1, 2)), Shown: refused, Result: rejected}
	failed := func(id string, shown *client.Shown) client.Entry {
		return client.Entry{By: crew, Write: &client.Write{ID: id, Cancel: &client.Cancel{Booking: "a:25", IfVersion: "none"}}, Shown: shown, Result: rejected}
	}
	dispatch := func(id, tender string) client.Entry {
		return client.Entry{Write: amend(id, "a:25", need(tender, 1, 2)), Result: booked(slot(tender, 1, 2, 0))}
	}
	astray := client.Entry{By: crew, Write: amend("a:10", "a:25", need("T-9", 1, 2, client.Fallback{Resource: "T-2"}, client.Fallback{Resource: "T-3"})),
		Shown: &client.Shown{Outcome: client.Booked, Slots: []client.Slot{slot("T-3", 1, 2, 2)}}, Result: booked(slot("T-2", 1, 2, 1))}
	lists := map[string][]client.Change{
		"nothing": nil,
		"gained":  {{Kind: client.ChangeGained}},
		"moved":   {{Kind: client.ChangeMoved, Was: other.Slots}},
		"amended": {{Kind: client.ChangeAmended, Was: moved.Slots, Cause: "edited"}},
	}
	for name, story := range map[string]struct {
		amends []client.Entry
		want   string
	}{
		"as shown":                     {[]client.Entry{move("a:10", asBooked)}, "nothing"},
		"otherwise than shown":         {[]client.Entry{move("a:10", other)}, "moved"},
		"pending":                      {[]client.Entry{move("a:10", pending)}, "gained"},
		"answered rejected":            {[]client.Entry{move("a:10", &client.Shown{Outcome: client.Rejected})}, "gained"},
		"before a pending amend":       {[]client.Entry{move("a:30", pending), move("a:10", asBooked)}, "gained"},
		"before a lower pending one":   {[]client.Entry{move("a:15", pending), move("a:10", asBooked)}, "gained"},
		"before one answered rejected": {[]client.Entry{move("a:30", &client.Shown{Outcome: client.Rejected}), move("a:10", asBooked)}, "gained"},
		"and then a pending one":       {[]client.Entry{move("a:10", asBooked), move("a:15", pending)}, "amended"},

		"before an idle amend":           {[]client.Entry{idle, move("a:10", asBooked)}, "nothing"},
		"before an idle cancel":          {[]client.Entry{failed("a:30", refused), move("a:10", asBooked)}, "nothing"},
		"otherwise, before an idle one":  {[]client.Entry{idle, move("a:10", other)}, "moved"},
		"pending, before an idle one":    {[]client.Entry{idle, move("a:10", pending)}, "gained"},
		"before one with the same slots": {[]client.Entry{move("a:15", asBooked), move("a:10", asBooked)}, "nothing"},
		"before one with other slots":    {[]client.Entry{move("a:15", other), move("a:10", asBooked)}, "moved"},
		"pending, before a booked one":   {[]client.Entry{move("a:15", asBooked), move("a:10", pending)}, "amended"},
		"after a late idle cancel":       {[]client.Entry{move("a:15", asBooked), failed("a:10", refused)}, "nothing"},
		"after a late failed cancel":     {[]client.Entry{move("a:15", asBooked), failed("a:10", nil)}, "amended"},
		"moved away and back":            {[]client.Entry{move("a:10", asBooked), dispatch("d:1", "T-4"), dispatch("d:2", "T-3")}, "nothing"},
		"moved to what it was shown":     {[]client.Entry{astray, dispatch("d:1", "T-3")}, "amended"},
	} {
		m := taken()
		first := client.Entry{By: crew, Write: book("a:25", need("T-2", 1, 2)), Shown: pending, Result: held}
		for _, e := range append([]client.Entry{first}, story.amends...) {
			if err := m.Commit(e); err != nil {
				t.Fatalf("%s: %v", name, err)
			}
		}
		for listed, changes := range lists {
			for i := range changes {
				changes[i].Booking, changes[i].Owner, changes[i].Now = "a:25", "ana", moved.Slots
			}
			booking, _ := m.CheckChanges(changes)
			if accepted := booking != "a:25"; accepted != (listed == story.want) {
				t.Errorf("%s: it is %t that the model accepts a list with %s", name, accepted, listed)
			}
		}
	}
}

// The owner goes by the amend that followed its failed cancel, so it knows of slots, and its next amend is no earlier word.
func TestAnAmendEndsTheChangeOfARejectedCancelThatAnotherHasFollowed(t *testing.T) {
	crew, at, m := &client.Author{Name: "ana", Rights: "crew"}, client.Position{Stream: "camp", Seq: 1}, taken()
	asShown := func(w *client.Write, tender string, after ...client.Position) client.Entry {
		result := booked(slot(tender, 1, 2, 0))
		return client.Entry{By: crew, Write: w, After: after, Shown: &client.Shown{Outcome: client.Booked, Slots: result.Slots}, Result: result}
	}
	last := asShown(amend("next", "b", need("T-4", 1, 2)), "T-4")
	for _, e := range []client.Entry{
		asShown(book("b", need("T-2", 1, 2)), "T-2"),
		asShown(amend("a", "b", need("T-3", 1, 2)), "T-3", at),
		{By: crew, Position: at, Write: &client.Write{ID: "c", Cancel: &client.Cancel{Booking: "b", IfVersion: "b"}}, Result: client.Result{Outcome: client.Rejected}},
		last,
	} {
		if err := m.Commit(e); err != nil {
			t.Fatal(err)
		}
	}
	if booking, err := m.CheckChanges(nil); booking == "b" {
		t.Error(err)
	}
	stale := client.Change{Booking: "b", Owner: "ana", Kind: client.ChangeMoved, Was: []client.Slot{slot("T-3", 1, 2, 0)}, Now: last.Result.Slots}
	if booking, _ := m.CheckChanges([]client.Change{stale}); booking != "b" {
		t.Error("the model accepts a change that the last amend has ended")
	}
}

// In each story the booking must be listed, and one listing that looks like the right one must not pass.
func TestWhatMustBeListedIsHeldToItsCauseAndItsWas(t *testing.T) {
	crew, at := &client.Author{Name: "ana", Rights: "crew"}, client.Position{Stream: "camp", Seq: 1}
	first, second := booked(slot("T-2", 1, 2, 0)), booked(slot("T-3", 1, 2, 0))
	shown := func(r client.Result) *client.Shown { return &client.Shown{Outcome: r.Outcome, Slots: r.Slots} }
	made := client.Entry{By: crew, Write: book("b", need("T-2", 1, 2)), Shown: shown(first), Result: first}
	move := func(id string, shown *client.Shown, result client.Result, after ...client.Position) client.Entry {
		return client.Entry{By: crew, Write: amend(id, "b", need("T-3", 1, 2)), After: after, Shown: shown, Result: result}
	}
	rejected := client.Result{Outcome: client.Rejected}
	for name, story := range map[string]struct {
		entries      []client.Entry
		right, wrong client.Change
	}{
		"another's edit restores the slots": {
			[]client.Entry{made, move("a", shown(rejected), second), {Write: amend("d", "b", need("T-2", 1, 2)), Result: first}},
			client.Change{Kind: client.ChangeAmended, Cause: "edited", Was: first.Slots, Now: first.Slots},
			client.Change{Kind: client.ChangeAmended, Cause: "undone", Was: first.Slots, Now: first.Slots},
		},
		"a seen comes before the amend that follows a failed cancel": {
			[]client.Entry{made,
				{By: crew, Write: &client.Write{ID: "s", Seen: &client.Seen{Marks: []string{"m"}}}, Result: client.Result{Outcome: client.Applied}},
				move("a", shown(rejected), second, at),
				{By: crew, Position: at, Write: &client.Write{ID: "c", Cancel: &client.Cancel{Booking: "b", IfVersion: "b"}}, Result: rejected}},
			client.Change{Kind: client.ChangeGained, Now: second.Slots},
			client.Change{Kind: client.ChangeMoved, Was: first.Slots, Now: second.Slots},
		},
		"an amend that was set aside is retried": {
			[]client.Entry{made, move("a:2", nil, second), move("a:1", shown(second), second), move("b:1", nil, second), move("a:1", shown(second), client.Result{Outcome: client.Duplicate})},
			client.Change{Kind: client.ChangeMoved, Was: first.Slots, Now: second.Slots},
			client.Change{Kind: client.ChangeMoved, Was: first.Slots, Now: first.Slots},
		},
	} {
		m := taken()
		m.NoteChange(client.Change{Booking: "b", Owner: "ana", Mark: "m", Now: first.Slots}, true)
		for _, e := range story.entries {
			if err := m.Commit(e); err != nil {
				t.Fatal(name, err)
			}
		}
		accepts := func(list ...client.Change) bool {
			for i := range list {
				list[i].Booking, list[i].Owner = "b", "ana"
			}
			booking, _ := m.CheckChanges(list)
			return booking != "b"
		}
		if silence, right, wrong := accepts(), accepts(story.right), accepts(story.wrong); silence || !right || wrong {
			t.Errorf("%s: the model accepts silence: %t, the right change: %t, the wrong one: %t", name, silence, right, wrong)
		}
	}
}
