package model_test

import (
	"testing"

	"emberline/client"
)

func keep(w *client.Write) *client.Write {
	if w.Book != nil {
		w.Book.Keep = new(true)
	} else {
		w.Amend.Keep = new(true)
	}
	return w
}

func shown(r client.Result, e client.Entry) client.Entry {
	e.Shown = &client.Shown{Outcome: r.Outcome, Slots: r.Slots, Cause: r.Cause}
	return e
}

func at(h int, e client.Entry) client.Entry {
	e.CommittedAt = hour(h)
	return e
}

func outage(resource string) client.Entry {
	return plain(&client.Write{ID: "out", OutOfService: &client.Downtime{Resource: resource, Start: hour(0), End: hour(23)}}, applied)
}

func TestTimeThatIsOver(t *testing.T) {
	other, search := client.Fallback{Resource: "T-2"}, client.Fallback{Kind: "tender", WithinKM: 3}
	rest, whole := booked(slot("T-2", 16, 18, 1)), booked(slot("T-2", 14, 18, 1))
	extend := func() *client.Write { return amend("a", "first", need("T-1", 14, 20, other)) }
	extended := booked(slot("T-2", 16, 20, 1), slot("T-1", 14, 16, 0))
	kept := at(17, shown(extended, plain(keep(extend()), extended)))
	kept.AcceptedAt = hour(16)
	divert := func() *client.Write {
		w := book("d", need("T-1", 14, 18))
		w.Book.Divert = []string{"first"}
		return w
	}
	diverted := at(16, plain(divert(), booked(slot("T-1", 16, 18, 0))))
	left := func(end int) client.Result {
		return client.Result{Outcome: client.Applied, Slots: []client.Slot{slot("T-1", 14, end, 0)}}
	}
	now := plain(&client.Write{ID: "r", Release: &client.Release{Booking: "first"}}, left(15))
	now.AcceptedAt, now.CommittedAt = hour(15), hour(17)
	tryAll(t, map[string]trial{
		"another unit gets the rest":     {story{at(16, plain(book("b", need("T-1", 14, 18, other)), rest))}, whole},
		"so does a search":               {story{at(16, plain(book("b", need("T-1", 14, 18, search)), rest))}, whole},
		"no time is left":                {story{at(18, plain(book("b", need("T-1", 14, 18, other)), rejected(client.Past)))}, rejected("held")},
		"past needs such a fallback":     {story{at(18, plain(book("b", need("T-1", 14, 18)), rejected("held")))}, rejected(client.Past)},
		"the wanted unit may be past":    {story{at(20, plain(book("b", need("T-2", 1, 2)), booked(slot("T-2", 1, 2, 0))))}, rejected(client.Past)},
		"and so may what is kept":        {story{at(20, shown(whole, plain(keep(book("b", need("T-1", 14, 18, other))), whole)))}, rejected(client.Past)},
		"an amend keeps worked time":     {story{outage("T-1"), at(16, plain(extend(), extended))}, booked(slot("T-2", 16, 20, 1))},
		"keep keeps the moment too":      {story{outage("T-1"), kept}, booked(slot("T-2", 16, 20, 1), slot("T-1", 14, 17, 0))},
		"time is given back in any case": {story{outage("T-1"), plain(amend("a", "first", need("T-1", 14, 16)), booked(slot("T-1", 14, 16, 0)))}, rejected("out_of_service")},
		"the same slots find a fallback": {story{outage("T-1"), plain(amend("a", "first", need("T-1", 14, 18, other)), whole)}, booked(slot("T-1", 14, 18, 0))},
		"or else stay":                   {story{outage("T-1"), plain(amend("a", "first", need("T-1", 14, 18)), booked(slot("T-1", 14, 18, 0)))}, rejected("out_of_service")},
		"but none is added":              {story{outage("T-1"), plain(amend("a", "first", need("T-1", 13, 16)), rejected("out_of_service"))}, booked(slot("T-1", 13, 16, 0))},
		"a divert starts now":            {story{diverted}, booked(slot("T-1", 14, 18, 0))},
		"a divert of what is over":       {story{at(18, plain(divert(), rejected(client.Past)))}, booked(slot("T-1", 14, 18, 0))},
		"the diverted keep their past":   {story{diverted, plain(book("b", need("T-1", 14, 15)), rejected("held"))}, booked(slot("T-1", 14, 15, 0))},
		"and take no more edits":         {story{diverted, plain(amend("a", "first", need("T-2", 1, 2)), rejected("cancelled"))}, booked(slot("T-2", 1, 2, 0))},
		"a release keeps what is before": {story{plain(release("r", "first", hour(16)), left(16))}, applied},
		"a release of all cancels":       {story{plain(release("r", "first", hour(1)), applied), plain(relabel("a", "first", "x"), rejected("cancelled"))}, booked()},
		"a release is as of acceptance":  {story{now}, left(17)},
	})
}

func TestRefusalsAndLostBooks(t *testing.T) {
	free, held, unknown := booked(slot("T-2", 1, 2, 0)), rejected("held"), rejected("unknown_booking")
	stands := func(w *client.Write, cause client.Cause, r client.Result) client.Entry {
		e := shown(rejected(cause), plain(w, r))
		e.Shown.Stands = true
		return e
	}
	loss := func(answer client.Result) client.Entry {
		return by(ana, shown(answer, plain(keep(book("b", need("T-1", 14, 18))), held)))
	}
	lost := loss(booked(slot("T-1", 14, 18, 0)))
	again := func(who *client.Author, r client.Result) client.Entry {
		return by(who, plain(keep(amend("a", "b", need("T-2", 1, 2))), r))
	}
	tryAll(t, map[string]trial{
		"a refusal stands":            {story{stands(keep(book("b", need("T-2", 1, 2))), "held", held)}, free},
		"with its cause":              {story{stands(keep(book("b", need("T-2", 1, 2))), "held", held)}, rejected("on_hold")},
		"not if its client waited":    {story{shown(held, plain(keep(book("b", need("T-2", 1, 2))), free))}, held},
		"an amend outlives its book":  {story{lost, again(ana, free)}, unknown},
		"not one that was refused":    {story{loss(held), again(ana, unknown)}, free},
		"not without keep":            {story{lost, by(ana, plain(amend("a", "b", need("T-2", 1, 2)), unknown))}, free},
		"not another's":               {story{lost, again(desk, unknown)}, free},
		"not after a cancel":          {story{lost, by(ana, plain(cancel("c", "b"), applied)), again(ana, unknown)}, free},
		"but after a stranger's":      {story{lost, by(bob, plain(cancel("c", "b"), applied)), again(ana, free)}, unknown},
		"not after a release":         {story{lost, by(desk, plain(release("r", "b", hour(1)), applied)), again(ana, unknown)}, free},
		"the revived booking is real": {story{lost, again(ana, free), plain(book("x", need("T-2", 1, 2)), held)}, free},
	})
	for name, e := range map[string]client.Entry{
		"without keep": stands(book("b", need("T-2", 1, 2)), "held", held),
		"for past":     stands(keep(book("b", need("T-2", 1, 2))), client.Past, rejected(client.Past)),
	} {
		if taken().Commit(e) == nil {
			t.Errorf("a refusal stands %s", name)
		}
	}

	for result, right := range map[*client.Result]bool{&unknown: true, &free: false} {
		m := taken()
		m.NoteChange(client.Change{Booking: "b", Owner: "ana", Mark: "m"})
		_, _ = m.Commit(lost), m.Commit(by(ana, plain(&client.Write{ID: "s", Seen: &client.Seen{Marks: []string{"m"}}}, applied)))
		if err := m.Commit(again(ana, *result)); (err == nil) != right {
			t.Errorf("after the loss was acknowledged, the model says %v of %+v", err, result)
		}
	}
}

func TestOwnersAndNames(t *testing.T) {
	free, moved := booked(slot("T-2", 1, 2, 0)), booked(slot("T-3", 1, 2, 0))
	assign := func(who *client.Author, r client.Result) client.Entry {
		w := book("b", need("T-2", 1, 2))
		w.Book.For = "ana"
		return by(who, plain(w, r))
	}
	handOver := by(desk, plain(&client.Write{ID: "h", Amend: &client.Amend{Booking: "b", For: "bob"}}, free))
	move := func(who *client.Author, r client.Result) client.Entry {
		return by(who, plain(amend("a", "b", need("T-3", 1, 2)), r))
	}
	foam := client.Fallback{Kind: " TENDER", WithinKM: 20, Tags: []string{"4ＷＤ"}}
	tryAll(t, map[string]trial{
		"for takes a dispatcher":     {story{assign(bob, rejected("no_rights"))}, free},
		"the owner may edit":         {story{assign(desk, free), move(ana, moved)}, rejected("not_owner")},
		"no other crew may":          {story{assign(desk, free), move(bob, rejected("not_owner"))}, moved},
		"nor a former owner":         {story{assign(desk, free), handOver, move(ana, rejected("not_owner"))}, moved},
		"the owner cancels ahead":    {story{by(ana, plain(cancel("c", "b"), applied)), assign(desk, rejected("cancelled"))}, free},
		"an id in lower case":        {story{plain(book("b", need("t-2 ", 1, 2)), free)}, booked(slot("t-2 ", 1, 2, 0))},
		"no twin can be added":       {story{plain(put("t-1", 0), applied), plain(book("b", need("t-1", 14, 18)), rejected("held"))}, booked(slot("t-1", 14, 18, 0))},
		"kinds and tags match alike": {story{plain(book("b", need("T-1", 14, 18, foam)), booked(slot("T-5", 14, 18, 1)))}, rejected("held")},
	})
}

func TestAnArchiveSparesAHoldInForce(t *testing.T) {
	hold := func(when client.PutHold) client.Entry {
		when.ID, when.Site, when.Resources, when.Start, when.End = "h", "camp", []string{"T-2"}, hour(1), hour(9)
		return plain(&client.Write{ID: "hold", PutHold: &when}, applied)
	}
	archive := &client.Write{ID: "z", Archive: &client.Archive{Before: hour(5)}}
	tryAll(t, map[string]trial{
		"in force": {story{hold(client.PutHold{When: client.Always}), plain(archive, rejected(client.OnHold))}, applied},
		"dormant":  {story{hold(client.PutHold{When: client.CutOff}), plain(archive, applied)}, rejected(client.OnHold)},
	})
}

func TestOnlyAnExpressCopyThatWouldLoseIsDeclined(t *testing.T) {
	ordinary := &client.Position{Stream: "camp", Seq: 9}
	for name, c := range map[string]struct {
		resource string
		answerOf *client.Position
		right    bool
	}{"it would lose": {"T-1", ordinary, true}, "its slot is free": {"T-2", ordinary, false}, "it is the only copy": {"T-1", nil, false}} {
		m, w := taken(), book("u", need(c.resource, 14, 18))
		if err := m.Commit(client.Entry{Write: w, AnswerOf: c.answerOf, Result: client.Result{Outcome: client.Declined}}); (err == nil) != c.right {
			t.Errorf("%s: the model says %v", name, err)
		}
		if got := m.Decide(w).Outcome; got == client.Duplicate {
			t.Errorf("%s: the declined copy has taken the id", name)
		}
	}
}
