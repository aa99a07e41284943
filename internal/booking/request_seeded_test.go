package booking

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"emberline/internal/long"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// A requestDevice has one session. It takes a new CLIENT at each restart, and goes from camp to camp.
type requestDevice struct {
	by             schema.Author
	session        int
	start, counter int
}

// A requestRun makes writes at random at an office and two cut-off camps, and holds each commit against a requestModel.
type requestRun struct {
	*fire
	rng      *rand.Rand
	model    requestModel
	desks    []*desk
	follower *state.Tables // forgets what each archive closes

	books   []saying
	said    map[string]saying
	ahead   map[string][]saying   // by book, the cancels that came before it
	answers map[string][]answered // by booking, those of its owner that have committed
	met     map[string]int
}

type answered struct{ id, slots string }

func TestRequestsFollowTheirModel(t *testing.T) {
	long.Only(t)
	met := map[string]int{}
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := newFire(t)
			r := requestRun{
				fire: f, rng: rand.New(rand.NewPCG(seed, 50)), desks: []*desk{f.office, f.leave("ridge"), f.leave("gulch")}, follower: f.Fork(),
				model: requestModel{needs: map[askedFor]*modelNeed{}, bookings: map[string]*modelBooking{}},
				said:  map[string]saying{}, ahead: map[string][]saying{}, answers: map[string][]answered{}, met: met,
			}
			r.run()
		})
	}
	for _, what := range []string{"listed", "filled", "held", "cancelled", "unknown_booking", "not_chosen", "duplicate", "diverted", "told", "archives"} {
		if met[what] < 20 {
			t.Errorf("the runs met %q only %d times", what, met[what])
		}
	}
}

func (r *requestRun) run() {
	devices := []*requestDevice{{by: ana, session: 1}, {by: ana, session: 2}, {by: ben, session: 3}, {by: dispatcher, session: 4}}
	for range 100 {
		switch d := oneOf(r.rng, r.desks...); {
		case r.rng.IntN(8) == 0:
			r.commitAll(d)
		case r.rng.IntN(60) == 0:
			r.archive()
		default:
			if r.speak(oneOf(r.rng, devices...), d); d == r.office {
				r.commitAll(d)
			}
		}
	}
	for _, d := range r.desks {
		r.commitAll(d)
	}
}

func (r *requestRun) archive() {
	r.model.closed += 100
	r.follower = r.baseAt(schema.Minute(r.model.closed))
	r.met["archives"]++
}

// draw makes up a device's next word.
func (r *requestRun) draw(v *requestDevice, verb string) (saying, Request) {
	v.counter++
	start := 100 * (1 + r.rng.IntN(4))
	s := saying{verb: verb, id: fmt.Sprintf("s%d-%d:%d", v.session, v.start, v.counter), by: v.by.Name, session: v.session, place: v.counter, hours: hours{start, start + 40 + 20*r.rng.IntN(3)}}
	s.unit = oneOf(r.rng, "A", "B")
	req := wants(fmt.Sprintf("%s%d-%d", s.unit, s.start, s.end))
	known := slices.DeleteFunc(slices.Clone(r.books), func(b saying) bool { return b.owner != s.by && v.by.Rights == schema.Crew })
	if verb == "book" || len(known) == 0 {
		s.verb, s.booking, s.owner, s.incident = "book", s.id, s.by, "Cedar"
		if req.Number = oneOf(r.rng, "", "E-1", "E-2", "E-3"); v.by.Rights != schema.Crew {
			s.owner = oneOf(r.rng, ana, ben).Name
			if req.For = s.owner; len(known) > 0 {
				req.Divert = []string{oneOf(r.rng, known...).id}
			}
			if claims := r.Claims(req.Needs[0].Resource, req.Needs[0].Window, 1); len(claims) > 0 && r.rng.IntN(2) == 0 {
				req.Divert = []string{claims[0].Booking}
			}
		}
		s.number, req.Incident = cmp.Or(req.Number, s.id), s.incident
		return s, req.from(v.by)
	}
	book := oneOf(r.rng, known[max(len(known)-6, 0):]...)
	switch s.booking = book.id; verb {
	case "cancel":
		s.hours, req = hours{}, cancelOf(book.id)
	case "release":
		s.end = book.start + 20*r.rng.IntN(3)
		req = releaseOf(book.id, schema.Minute(s.end))
	case "correct":
		s.verb, s.incident = "amend", "Oak "+s.id
		req = Request{Op: Amend, Booking: book.id, Sets: IncidentPart, Incident: s.incident}
	default:
		req = req.of(book.id)
	}
	return s, req.from(v.by)
}

// speak has a desk accept a write. If its answer is lost, another desk gets it too.
func (r *requestRun) speak(v *requestDevice, d *desk) {
	if r.rng.IntN(5) == 0 {
		v.start++
	}
	s, req := r.draw(v, oneOf(r.rng, "book", "book", "book", "cancel", "cancel", "release", "amend", "amend", "correct"))
	id, sayings := s.id, []saying{s}
	if s.verb == "book" && v.by.Rights == schema.Crew && r.rng.IntN(5) == 0 {
		next, other := r.draw(v, "book")
		id, sayings = "plan-"+s.id, append(sayings, next)
		req = Request{Op: Plan, By: v.by, Keep: true, Conditions: []string{""}, Steps: []Step{{ID: s.id, Request: req}, {ID: next.id, Request: other}}}
	}
	if req.HasLines(PastLevel) {
		req.Lines = []schema.Line{{ID: uint64(1000 + v.session), Epoch: uint64(1 + v.start)}}
	}
	for _, s := range sayings {
		if r.said[s.id] = s; s.verb == "book" {
			r.books = append(r.books, s)
		}
	}
	if d.answer(id, req); r.rng.IntN(6) == 0 {
		if other := oneOf(r.rng, r.desks[1:]...); other != d {
			other.answer(id, req)
		}
	}
}

// commitAll brings a desk's link back.
func (r *requestRun) commitAll(d *desk) {
	for _, w := range d.waiting {
		r.rules.Tick(r.now.Time())
		var sent Request
		must(r, sent.Decode(w.Body))
		res := r.pass(w)
		entry{w, res.Encode()}.applyTo(r.T, r.follower, r.commits)
		if res.Outcome == schema.Duplicate {
			r.met["duplicate"]++
		} else if sent.Op != Plan {
			r.follow(w.ID, &sent, res, res.Cause)
		} else {
			for i, step := range schema.StepsOf(res.Encode()) {
				r.follow(step.ID, &sent.Steps[i].Request, decoded(r, step.Result), res.Cause)
			}
		}
		r.compare(w.ID)
	}
	d.waiting = nil
	d.returns()
}

// follow tells the model of a write or a step. The cause is that of its plan.
func (r *requestRun) follow(id string, sent *Request, res *schema.Result, cause schema.Cause) {
	s, m, done := r.said[id], &r.model, res.Outcome != schema.Rejected
	s.shown = len(sent.Shown.Slots) > 0
	r.Logf("%v: %s", s, outline(res)) // shown if the seed fails
	r.met[res.Cause.String()]++
	switch b := m.bookings[s.booking]; {
	case s.verb == "book":
		if victim, _ := r.Row(cmp.Or(sent.Divert...)); victim.Version == id {
			s.diverts = victim.ID
			r.met["diverted"]++
		}
		k := askedFor{s.owner, s.incident, s.number}
		if filled := len(m.fillers(k)) > 0; filled && done || !filled && res.Cause == schema.CauseFilled && !sent.Shown.Stands {
			r.Fatalf("%s is %s, and its request has the bookings %v", id, outline(res), m.fillers(k))
		} else if !done && !leavesWant(cause) && res.Cause != schema.CauseCancelled {
			m.bookings[id] = &modelBooking{askedFor: k, hours: s.hours}
		} else {
			m.book(s, done, r.ahead[id])
		}
		m.bookings[id].by, m.bookings[id].inPlan = s.by, res.Cause == schema.CauseNotChosen && r.ahead[id] == nil
	case b == nil:
		if s.verb == "cancel" {
			r.ahead[s.booking] = append(r.ahead[s.booking], s)
		}
		return
	case cause != schema.CauseArchived && cause != schema.CauseSuperseded:
		row, _ := r.Row(s.booking)
		m.edit(s, done || row.Incident != b.incident)
		m.editPart(s, done, res.Cause.AboutSlots())
	}
	// Which hours a write leaves its booking is for the other tests.
	row, _ := r.Row(s.booking)
	b := m.bookings[s.booking]
	if b.status = [...]string{1: "active", "cancelled", "diverted", "lost", "refused"}[row.Status]; len(row.Slots) > 0 {
		b.hours = hours{int(row.Slots[0].Start), int(schema.EndOf(row.Slots))}
	}
	if s.by == b.owner && (s.shown || s.verb == "cancel" || s.verb == "release" && s.end <= b.start) {
		r.answers[s.booking] = append(r.answers[s.booking], answered{id, spell(sent.Shown.Slots)})
	}
}

// compare holds the lists of a voter and of a replica that forgets against the model.
func (r *requestRun) compare(after string) {
	for _, crew := range []schema.Author{ana, ben} {
		want := r.model.unfilled(crew.Name)
		r.met["listed"] += len(want)
		for _, tables := range []*state.Tables{r.Tables, r.follower} {
			var got []string
			page, _ := tables.Unfilled(state.UnfilledFilter{Labels: schema.Labels{Owner: crew.Name}}, r.now, paging.Cursor{}, 1000)
			for _, u := range page {
				got = append(got, fmt.Sprint(askedFor{u.Owner, u.Incident, u.Request}, hours{int(u.Asked[0].Start), int(schema.EndOf(u.Asked))}, u.Booking))
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				r.Fatalf("after %+v the unfilled requests are\n     %v,\nwant %v", r.said[after], got, want)
			}
		}
		r.compareChanges(crew)
	}
}

// compareChanges demands that a crew is told of each booking without a unit, unless it has given that up or never had one.
func (r *requestRun) compareChanges(crew schema.Author) {
	changes := changesOf(r.Tables, crew)
	for id, answers := range r.answers {
		b := r.model.bookings[id]
		if b.owner != crew.Name || b.status == "active" || r.ahead[id] != nil || slices.ContainsFunc(answers, func(a answered) bool { return a.slots == "" }) {
			continue
		}
		if r.met["told"]++; !slices.ContainsFunc(changes, func(c listed) bool { return c.Booking == id && len(c.Now) == 0 }) {
			r.Fatalf("%s is %s after the answers %v, and is not among the changes", id, b.status, answers)
		}
	}
}
