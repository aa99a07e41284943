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
func (r *request) number() string { return cmp.Or(r.storedNumber(), r.ID) }

// storedNumber gives that which its booking shows, if any.
func (r *request) storedNumber() string {
	return cmp.Or(r.doubled, cmp.Or(r.Book, &record.Book{}).Request)
}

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

// rivals gives the other bookings of the write's request, both where that is and where the write would take it.
func (d *ruling) rivals() []string {
	ids, id := d.fillersOf(d.fills()), d.request.Booking()
	if d.request.Book != nil {
		ids = append(d.fillersOf(d.meant().requestKey), ids...)
	} else if !d.active(id) {
		ids = append(ids, d.fillersOf(d.requestOf(id, d.Commit-1).requestKey)...)
	}
	return slices.DeleteFunc(ids, func(other string) bool { return other == id })
}

// isCoveredBook says whether the write is a book that was shown a cover.
func (d *ruling) isCoveredBook() bool {
	return d.request.Book != nil && d.Shown != nil && d.Shown.CoveredBy != ""
}

// doubles says whether such a book still has its cover, and so stands beside the booking that has its request.
func (d *ruling) doubles() bool {
	return d.isCoveredBook() && !slices.ContainsFunc(d.holds[d.Shown.CoveredBy], func(h *holdState) bool { return h.released && h.from > d.Shown.HoldOpened }) &&
		slices.ContainsFunc(d.fill(), func(r record.Result) bool { return record.SameSlots(r.Slots, d.Shown.Slots) })
}

// numberDouble gives a book that has done so the first marked number that is free. It comes before the book is applied.
func (d *ruling) numberDouble() {
	r := d.request
	if r.Book == nil || !d.tookEffect() || d.caughtUp() || len(d.rivals()) == 0 || d.Write != nil && !d.doubles() {
		return
	}
	plain, _, _ := strings.Cut(r.number(), " (double ")
	for n := 1; n == 1 || len(d.fillersOf(keyOf(r.Book.Incident, r.doubled))) > 0; n++ {
		r.doubled = fmt.Sprintf("%s (double %d)", plain, n)
	}
}

// filled says whether the write would give its request a second booking. The steps of a plan are compared after the last.
func (d *ruling) filled() bool {
	return d.left == nil && d.uses(oneBooking, len(d.rivals()) > 0) && !d.doubles()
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
	for _, v := range w.changedAfter(e.Commit - 1) {
		b := w.bookings[v.booking]
		key := keyOf(v.incident, b.made.request.number())
		if v.status == "active" {
			w.fillers[key] = append(w.fillers[key], v)
			if ids := w.fillersOf(key); b.made.request.storedNumber() != "" || len(ids) > 1 {
				j.expect(oneBooking, len(ids) <= 1, "after commit %d, %v all fill the request %v", e.Commit, ids, key)
			}
		}
	}
	if e.request.Plan != nil && e.Result.Outcome == "rejected" && leavesNeed(e.Result.Cause) {
		j.noteRefusedPlan(e)
	}
	for _, part := range e.withSteps() {
		if part.request.Plan == nil && part.request.Booking() != "" && (part == e || part.tookEffect()) {
			j.hear(part, part.Result.Cause, false)
		}
	}
	j.noteCutShort(e)
}

func leavesNeed(cause string) bool { return slices.Contains(wantOfSlots, cause) || cause == "filled" }

func (j *judge) noteRefusedPlan(e *entry) {
	steps := e.failed
	if e.Shown != nil && e.Shown.Outcome == "applied" {
		steps = e.stepsOf(e.Shown.Alternative)
	}
	if slices.ContainsFunc(steps, func(step *entry) bool { return step.request.Wish() == nil }) {
		return
	}
	for _, step := range e.steps {
		if step.request.Wish() != nil && (steps == nil || slices.Contains(steps, step)) {
			j.hear(step, e.Result.Cause, steps == nil || e.Write == nil)
		}
	}
}

// compare orders wants as the list does. The load never changes a priority.
func (w *world) compare(x, o *want) int {
	priority := func(x *want) int { return cmp.Or(w.incidents[x.key.incident].Priority, 6) }
	soonest := func(x *want) record.Minute {
		return slices.MinFunc(x.needs, func(a, b record.Slot) int { return cmp.Compare(a.Start, b.Start) }).Start
	}
	switch {
	case x.urgent == o.urgent:
		return cmp.Or(cmp.Compare(priority(x), priority(o)), cmp.Compare(soonest(x), soonest(o)))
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
		if !v.expect(unfilled, shown[x.key] == nil && len(x.needs) > 0 && (previous == nil || v.world.compare(previous, x) <= 0), "%v has %+v twice, out of order or without needs", v.Call, u) {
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
		case listed == nil && v.Next == nil, listed != nil && v.world.compare(x, listed) < 0:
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
