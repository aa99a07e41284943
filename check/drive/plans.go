package drive

import (
	"slices"
	"time"

	"check/record"
)

// plan sends a plan about some of these bookings.
func (p *person) plan(bookings []string) {
	if len(bookings) == 0 {
		return
	}
	w := p.newPlan(bookings)
	result := p.submit(w)
	if result == nil {
		return
	}
	for _, step := range result.Steps {
		if step.Booking != "" {
			p.slots[step.Booking] = step.Slots
		} else {
			p.slots[step.ID] = step.Slots
			p.gossip.add(step.ID)
		}
	}
	if p.percent(30) {
		p.read(record.Request{Route: record.GetResult, ID: pick(p.dice, w.Steps()).ID, Wait: p.percent(30)})
	}
}

// newPlan makes one to three alternatives, which often edit the same two bookings.
func (p *person) newPlan(bookings []string) record.Write {
	a, b := pickRecent(p.dice, bookings), pickRecent(p.dice, bookings)
	var alternatives []record.Alternative
	for range 1 + p.IntN(3) {
		alternative := record.Alternative{Do: p.newSteps(a, b)}
		if p.percent(50) {
			alternative.If = p.term(a, b).String()
			for n := 0; n < 2 && p.percent(30); n++ {
				alternative.If += pick(p.dice, []string{" && ", " || "}) + p.term(a, b).String()
			}
		}
		alternatives = append(alternatives, alternative)
	}
	return p.asPlan(alternatives...)
}

// asPlan gives a plan and all its steps the same keep, and has no step name another.
func (c *client) asPlan(alternatives ...record.Alternative) record.Write {
	w := record.Write{ID: c.newID(), Plan: alternatives, Keep: c.percent(60)}
	steps := w.Steps()
	for _, step := range steps {
		if wish := step.Wish(); wish != nil {
			wish.Keep = w.Keep
		}
		if named := step.IfVersion(); named != nil && slices.ContainsFunc(steps, func(o record.Write) bool { return o.ID == *named }) {
			*named = ""
		}
	}
	return w
}

func (p *person) newSteps(a, b string) (steps []record.Write) {
	if a != b && p.percent(25) {
		p.readBooking(a)
		p.readBooking(b)
		if len(p.slots[a]) > 0 && len(p.slots[b]) > 0 {
			return []record.Write{p.newAmendTo(a, p.slots[b]), p.newAmendTo(b, p.slots[a])}
		}
	}
	if len(p.slots[a]) > 0 && p.percent(30) { // It wants a slot that a later step gives up.
		w := p.newBook()
		w.Book.Needs = needsFor(p.slots[a])
		return []record.Write{w, pick(p.dice, []func(string) record.Write{p.newCancel, p.newCancel, p.newAmend, p.newRelease})(a)}
	}
	for _, booking := range slices.Compact([]string{a, b}) {
		if p.percent(40) {
			steps = append(steps, pick(p.dice, []func(string) record.Write{p.newCancel, p.newAmend, p.newTouchUp})(booking))
		}
	}
	for len(steps) == 0 || len(steps) < 5 && p.percent(45) {
		w := pick(p.dice, []func() record.Write{p.newBook, p.newBook, p.newNumberedBook})()
		if p.rights == "dispatcher" && p.percent(30) {
			w.Book.For = pick(p.dice, p.crews)
		}
		steps = append(steps, w)
	}
	return steps
}

func needsFor(slots []record.Slot) (needs []record.Need) {
	for _, slot := range slots {
		needs = append(needs, record.Need{Resource: slot.Resource, Window: slot.Window})
	}
	return needs
}

func (p *person) newAmendTo(booking string, slots []record.Slot) record.Write {
	w := p.newBareAmend(booking)
	w.Amend.Needs = needsFor(slots)
	return w
}

func (p *person) term(a, b string) record.Term {
	booking, unit, window := pick(p.dice, []string{a, b}), pickHot(p.dice, p.units()), p.window()
	t := record.Term{Not: p.percent(25), Function: pick(p.dice, []string{"stands", "holds", "free", "units"})}
	switch t.Function {
	case "stands":
		t.Args = []string{booking}
	case "holds":
		if slots := p.slots[booking]; len(slots) > 0 {
			unit.ID = slots[0].Resource
		}
		t.Args = []string{booking, p.spell(unit.ID)}
	case "free":
		t.Args = []string{p.spell(pick(p.dice, p.units()).ID), window.Start.String(), window.End.String()}
	case "units":
		t.Args, t.Below = []string{p.incident(), p.spell(unit.Kind), window.Start.String(), (window.End + record.Day).String()}, 1+p.IntN(5)
	}
	return t
}

// convoy books, moves, swaps and cancels two units together, at any replica. Whoever looks must find both or neither at each hour.
func (r *run) convoy() {
	c, onlooker := r.newClient("convoy", "crew"), r.newClient("onlooker", "crew")
	r.enlist(c)
	var bookings []string
	units, start, at := slices.Clone(record.Convoy), season.End-record.Hour, r.Replicas[0]
	for sleep(r.busy, c.seconds(0, 0.3)) {
		if c.percent(40) {
			slices.Reverse(units)
		} else {
			start -= record.Hour
		}
		var steps []record.Write
		ends := len(bookings) > 0 && c.percent(15)
		for i, unit := range units {
			w, wish := record.Write{ID: c.newID()}, record.Wish{Needs: []record.Need{{Resource: unit, Window: record.Window{Start: start, End: start + 30}}}}
			switch {
			case len(bookings) == i:
				w.Book, bookings = &record.Book{Wish: wish}, append(bookings, w.ID)
			case ends:
				w.Cancel = &record.Cancel{Booking: bookings[i]}
			default:
				w.Amend = &record.Amend{Booking: bookings[i], Wish: wish}
			}
			steps = append(steps, w)
		}
		if ends || c.percent(10) {
			bookings = nil
		}
		if c.percent(25) {
			at = pick(c.dice, r.Replicas)
		}
		q := record.Request{Route: record.PostWrite, Writes: []record.Write{c.asPlan(record.Alternative{Do: steps})}, StaleOK: c.percent(70)}
		for !c.call(at, q).OK() && sleep(r.busy, 100*time.Millisecond) {
			at = pick(c.dice, r.Replicas)
		}
		for _, where := range []*replica{at, pick(c.dice, r.Replicas)} {
			onlooker.call(where, record.Request{Route: record.GetTimeline, Names: record.Convoy, NoSession: true, Timeout: 50 * time.Millisecond,
				During: record.Window{Start: start, End: start + 200*record.Hour}})
		}
	}
}
