package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/api"
)

// With Options.Plans, some of the clients' writes are plans. This file draws them, and steps.go lets the judges see their steps.

// A planner is a client as it makes a plan.
type planner struct {
	by     client.Author
	nextID func() string
	step   func(id string) *client.Write // a write of any sort
	some   func() (booking string, slots []client.Slot)
	hours  int
}

// plan returns a valid one.
func (r *requests) plan(id string, p planner) *client.Write {
	for {
		w := &client.Write{ID: id, Keep: pick(r.chance, nil, nil, new(true), new(true), new(false))}
		for range pick(r.chance, 1, 2, 2, 3) {
			w.Plan = append(w.Plan, client.Alternative{If: r.condition(p), Do: r.steps(p, w.Steps())})
		}
		if request, err := api.RequestOf(client.Entry{Write: w, By: &p.by}); err == nil && request.WellFormed() && request.ValidateUnder(id) == nil {
			for _, s := range w.Steps() {
				r.remember(s.ID)
			}
			return w
		}
	}
}

// steps returns those of an alternative, given those of the earlier ones.
func (r *requests) steps(p planner, earlier []client.Step) (steps []client.Step) {
	add := func(w client.Write) {
		w.ID = p.nextID()
		steps = append(steps, w.Step())
	}
	needsOf := func(slots []client.Slot) (needs []client.Need) {
		for _, s := range slots {
			needs = append(needs, client.Need{Resource: s.Resource, Start: s.Start, End: s.End, Else: pick(r.chance, nil, []client.Fallback{r.fallback()})})
		}
		return needs
	}
	a, ofA := p.some()
	b, ofB := p.some()
	switch n := r.IntN(8); {
	case n == 0 && len(ofA) > 0 && len(ofB) > 0 && a != b: // a swap
		add(client.Write{Amend: &client.Amend{Booking: a, Needs: needsOf(ofB)}})
		add(client.Write{Amend: &client.Amend{Booking: b, Needs: needsOf(ofA)}})
	case n < 3 && len(ofA) > 0: // a book in the place of another
		add(client.Write{Book: &client.Book{Needs: needsOf(ofA), Request: pick(r.chance, "", a)}})
		add(pick(r.chance, client.Write{Cancel: &client.Cancel{Booking: a}}, client.Write{Amend: &client.Amend{Booking: a, Needs: r.needs(p.hours)}},
			client.Write{Release: &client.Release{Booking: a, At: ofA[0].Start.Add(pick(r.chance, 0, 30*time.Minute))}}))
	case n == 3 && len(earlier) > 0: // the same again
		add(pick(r.chance, earlier...).Write())
	}
	for len(steps) == 0 || r.oneIn(3) {
		if w := p.step(p.nextID()); targetOf(w) != "" {
			steps = append(steps, w.Step())
		}
	}
	r.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	return steps
}

func (r *requests) condition(p planner) string {
	id, slots := p.some()
	need := r.needs(p.hours)[0]
	if len(slots) > 0 && r.oneIn(2) {
		need.Resource, need.Start, need.End = slots[0].Resource, slots[0].Start, slots[0].End
	}
	window := fmt.Sprintf("'%s', '%s'", need.Start.Format(time.RFC3339), need.End.Format(time.RFC3339))
	switch not := pick(r.chance, "", "", "!"); r.IntN(10) {
	case 0, 1:
		return fmt.Sprintf("%sstands('%s')", not, id)
	case 2:
		return fmt.Sprintf("%sholds('%s', '%s')", not, id, need.Resource)
	case 3:
		return fmt.Sprintf("%sfree('%s', %s)", not, need.Resource, window)
	case 4:
		return fmt.Sprintf(pick(r.chance, "%s < 1", "%s < 2", "2 / %s > 0"), fmt.Sprintf("units('%s', '%s', %s)", r.label(), r.misspell("tender"), window))
	}
	return ""
}

// drawPlan is for a crew that edits anybody's bookings.
func (c *crew) drawPlan(id string) sent {
	r, l := c.world.requests, c.world.ledger
	p := planner{by: authorOf(id), hours: max(hoursContested, r.hours)}
	p.step = func(id string) *client.Write { return r.invent(id, hoursContested) }
	p.nextID = func() string {
		id := c.nextID()
		r.lastWords.made[id] = &madeBy{crew: c, number: c.counter}
		return id
	}
	p.some = func() (id string, slots []client.Slot) {
		if id = r.recentID(); c.last.Write != nil && r.oneIn(2) {
			id = cmp.Or(targetOf(c.last.Write), id)
		}
		b, _ := l.model.Booking(id)
		return id, b.Slots
	}
	if c.last.Write != nil && r.oneIn(2) {
		p.by = c.last.by
	}
	w := r.plan(id, p)
	if last := pick(r.chance, w.Steps()...).Write(); last.Cancel == nil {
		c.last = authored{&last, p.by}
	}
	r.remember(id)
	return r.submissionBy(p.by, w)
}

// drawPlan is for an owner, who edits only some of its own.
func (o *owner) drawPlan(id string, own []string) *client.Write {
	r := o.world.requests
	p := planner{by: o.by, nextID: o.nextID, hours: hoursOfOwners}
	p.step = func(id string) *client.Write {
		w := &client.Write{ID: id}
		if len(own) > 0 && r.oneIn(2) {
			o.edit(w, pick(r.chance, own...))
		} else {
			w.Book = &client.Book{Needs: r.needs(hoursOfOwners), Crew: o.by.Name}
		}
		return w
	}
	p.some = func() (string, []client.Slot) {
		if len(own) == 0 {
			return r.recentID(), nil
		}
		id := pick(r.chance, own...)
		return id, o.belief(id).slots
	}
	w := r.plan(id, p)
	for _, s := range slices.DeleteFunc(w.Steps(), func(s client.Step) bool { return s.Book == nil }) {
		o.booked = append(o.booked, s.ID)
	}
	return w
}
