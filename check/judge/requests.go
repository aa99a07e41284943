package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"check/record"
)

// This file has the first two parts of spec/requests.md: one booking for a request, and the list of those that have none.

type requestKey struct{ incident, number string }

func keyOf(incident, number string) requestKey {
	if !strings.Contains(number, ":") {
		number = record.Key(number)
	}
	return requestKey{record.Key(incident), number}
}

// number gives the request of a book.
func (r *request) number() string { return cmp.Or(r.Book.Request, r.ID) }

// want is what a refusal or a divert has left to be filled. Its span ends when it is withdrawn, replaced or revived.
type want struct {
	span
	key            requestKey
	booking, owner string
	needs          []record.Slot
	cause          string
	urgent         bool
	unsure         bool // The record doesn't show whether there is such a want.
}

// fills gives the request that the write's booking has if the write takes effect.
func (d *ruling) fills() requestKey {
	book, id := d.request, d.request.Booking()
	if book.Book == nil {
		book = d.owners[id].request
	}
	incident := book.Book.Incident
	if d.request.Amend != nil && d.sets&incidentPart != 0 {
		incident = *d.request.Amend.Incident
	} else if b := d.bookings[id]; b != nil {
		incident = b.now().incident
	}
	return keyOf(incident, book.number())
}

// filled says whether the write would give its request a second booking. The steps of a plan are compared after the last.
func (d *ruling) filled() bool {
	return d.left == nil && d.uses(oneBooking, slices.ContainsFunc(d.fillersOf(d.fills()), func(id string) bool { return id != d.request.Booking() }))
}

func (w *world) fillersOf(key requestKey) (ids []string) {
	for _, v := range w.fillers[key] {
		if v.live() && !endedBy(v.slots, w.archived(forever)) {
			ids = append(ids, v.booking)
		}
	}
	return ids
}

// unarchived cuts a span off at the archive that closes all these slots.
func (w *world) unarchived(s span, slots []record.Slot) span {
	for _, a := range w.archives {
		if endedBy(slots, a.before) {
			s.to = min(s.to, a.commit)
		}
	}
	return s
}

// noteRequests follows a write or a plan that has just been applied or rejected.
func (j *judge) noteRequests(e *entry) {
	w := j.world
	if e.Result.Outcome == "rejected" && (slices.Contains(wantOfSlots, e.Result.Cause) || e.Result.Cause == "filled") {
		j.noteRefusal(e)
	}
	for _, step := range e.withSteps() {
		if r := step.request; step.tookEffect() && (r.Cancel != nil || r.Release != nil) {
			j.withdraw(step)
		}
	}
	for _, v := range w.changedAfter(e.Commit - 1) {
		b := w.bookings[v.booking]
		key := keyOf(v.incident, b.made.request.number())
		switch v.status {
		case "active":
			w.fillers[key] = append(w.fillers[key], v)
			if ids := w.fillersOf(key); b.made.request.Book.Request != "" || len(ids) > 1 {
				j.expect(oneBooking, len(ids) <= 1, "after commit %d, %v all fill the request %v", e.Commit, ids, key)
			}
			w.endWant(w.wantOf[v.booking], e)
		case "diverted":
			lost := b.slotsAt(e.Commit - 1)
			for _, s := range v.slots {
				lost = from(lost, s.End)
			}
			if e.request.Book != nil && len(lost) > 0 {
				w.addWant(&want{span: since(e.Commit), key: key, booking: v.booking, owner: v.owner, needs: lost, cause: "diverted"})
			}
		}
	}
}

func (j *judge) noteRefusal(e *entry) {
	add := func(book *request, needs []record.Need, unsure bool) {
		j.world.addWant(&want{since(e.Commit), keyOf(book.Book.Incident, book.number()), book.ID, book.owner(), firstChoices(needs), e.Result.Cause, e.Urgent, unsure || e.Write == nil})
	}
	switch r := e.request; {
	case r.Book != nil:
		add(r, r.Needs(), false)
	case r.Amend != nil && j.world.bookings[r.Booking()] == nil && j.ruling(e).revives():
		add(j.world.lost[r.Booking()].request, r.Needs(), false)
	case r.Plan != nil:
		steps := e.failed
		if e.Shown != nil && e.Shown.Outcome == "applied" {
			steps = e.stepsOf(e.Shown.Alternative)
		}
		if slices.ContainsFunc(steps, func(step *entry) bool { return step.request.Wish() == nil }) {
			return
		}
		for _, step := range e.steps {
			if step.request.Book != nil && (steps == nil || slices.Contains(steps, step)) {
				add(step.request, step.request.Needs(), steps == nil)
			}
		}
	}
}

func (w *world) addWant(x *want) {
	if old := w.wantOf[x.booking]; old != nil {
		old.to = min(old.to, x.from)
	}
	w.wantOf[x.booking], w.wants[x.key] = x, append(w.wants[x.key], x)
	for _, filter := range []string{"owner " + x.owner, "incident " + x.key.incident} {
		w.wantsBy[filter] = append(w.wantsBy[filter], x)
	}
}

func (w *world) endWant(x *want, by *entry) {
	if x != nil {
		x.to = min(x.to, by.Commit)
	}
}

// withdraw takes a cancel or a release.
func (j *judge) withdraw(e *entry) {
	w, r := j.world, e.request
	end := func(key requestKey, suits func(*want) bool) {
		for _, x := range w.wants[key] {
			if x.live() && suits(x) {
				j.met["wants withdrawn"]++
				w.endWant(x, e)
			}
		}
	}
	b := w.bookings[r.Booking()]
	was := b.at(e.Commit - 1)
	if was == nil {
		refused := j.owners[r.Booking()]
		if refused != nil && refused.Commit < e.Commit && refused.request.Book != nil && (r.author == refused.request.owner() || r.rights != "crew") {
			end(keyOf(refused.request.Book.Incident, refused.request.number()), func(x *want) bool { return x.owner == refused.request.owner() })
		}
		return
	}
	key := keyOf(was.incident, b.made.request.number())
	if b.made.request.Book.Request != "" && r.author == was.owner || was.status == "diverted" && (r.author == was.owner || r.rights != "crew") {
		end(key, func(x *want) bool { return x.owner == was.owner })
	} else if key.number == r.Booking() && was.status == "active" && b.now().status == "cancelled" {
		end(key, func(x *want) bool { return x.cause == "filled" })
	}
}

// compare orders wants as the list does.
func (x *want) compare(o *want) int {
	soonest := func(x *want) record.Minute {
		return slices.MinFunc(x.needs, func(a, b record.Slot) int { return cmp.Compare(a.Start, b.Start) }).Start
	}
	switch {
	case x.urgent == o.urgent:
		return cmp.Compare(soonest(x), soonest(o))
	case x.urgent:
		return -1
	}
	return 1
}

func listedWant(u record.Unfilled) *want {
	return &want{key: keyOf(u.Incident, u.Request), booking: u.Booking, owner: u.Owner, needs: firstChoices(u.Needs), cause: u.Cause, urgent: u.Urgent}
}

// timesOfUnfilled gives the heads at which a list of unfilled requests is just as shown.
func (v view) timesOfUnfilled() spans {
	shown, previous := map[requestKey]*want{}, (*want)(nil)
	for _, u := range v.Unfilled {
		x := listedWant(u)
		if !v.expect(unfilled, shown[x.key] == nil && len(x.needs) > 0 && (previous == nil || previous.compare(x) <= 0), "%v has %+v twice, out of order or without needs", v.Call, u) {
			return always
		}
		shown[x.key], previous = x, x
	}
	if !v.exact {
		return always
	}
	v.met["unfilled requests judged"] += len(shown)
	filter := "owner " + v.ID
	if v.Incident != "" {
		filter = "incident " + record.Key(v.Incident)
	}
	now, explained := v.clockAt(v.Replica, during(v.Call)), map[requestKey][]span{}
	var wrong []span
	for _, x := range v.world.wantsBy[filter] {
		open := union(v.world.unarchived(x.span, x.needs))
		if !open.meets(v.bounds) || endedBy(x.needs, now.Start) {
			continue
		}
		for _, filler := range v.world.fillers[x.key] {
			open = open.and(union(v.world.unarchived(filler.span, filler.slots)).not())
		}
		switch listed := shown[x.key]; {
		case listed != nil && listed.booking == x.booking && listed.owner == x.owner && record.SameSlots(listed.needs, x.needs) && listed.cause == x.cause && (x.unsure || listed.urgent == x.urgent):
			explained[x.key] = append(explained[x.key], open...)
		case x.unsure || endedBy(x.needs, now.End):
		case listed == nil && v.Next == nil, listed != nil && x.compare(listed) < 0:
			if wrong = append(wrong, open...); open.covers(v.bounds) {
				*v.amiss += fmt.Sprintf("it lacks %+v. ", *x)
			}
		}
	}
	for key, x := range shown {
		if wrong = append(wrong, union(explained[key]...).not()...); !union(explained[key]...).meets(v.bounds) {
			*v.amiss += fmt.Sprintf("it has %+v, where the log leaves %+v. ", *x, v.world.wantOf[x.booking])
		}
	}
	return union(wrong...).not()
}

// judgeOneEach sees that no list of bookings, not even a tentative one, has two for one request.
func (v view) judgeOneEach() {
	fillers := map[requestKey]record.Booking{}
	for _, b := range v.Bookings {
		if key := keyOf(b.Incident, cmp.Or(b.Request, b.ID)); b.Status == "active" {
			other, twice := fillers[key]
			v.expect(oneShown, !twice, "%v has both %s (%s) and %s (%s) for the request %v", v.Call, other.ID, other.State, b.ID, b.State, key)
			fillers[key] = b
		}
	}
}
