package judge

import (
	"cmp"
	"slices"
	"strings"

	"check/record"
)

// This file has the rules of spec/edits.md, "Time that is over". Of the load's edits, only cancels ask for a rewrite.

// made gives the minute in which the log says that a write was made.
func (e *entry) made() record.Minute {
	var shown record.Minute
	if e.Shown != nil && e.request.Amend == nil {
		shown = e.Shown.At
	}
	return cmp.Or(e.MadeAt, shown, record.MinuteOf(cmp.Or(e.AcceptedAt, e.CommittedAt)))
}

// believed gives the minute of the commit in place of one that only a fast clock can have had.
func (e *entry) believed(t record.Minute) record.Minute {
	if committed := record.MinuteOf(e.CommittedAt); t > committed+1 {
		return committed
	}
	return t
}

// cut gives the first minute that an edit may change.
func (w *world) cut(e *entry) record.Minute {
	t := e.believed(e.made())
	if r := e.request.Release; r != nil && r.At != 0 {
		t = r.At
	} else if e.request.rewrites() {
		t = 0
	} else {
		t = max(t, e.delayed)
	}
	return max(t, w.archived(forever))
}

func (r *request) rewrites() bool { return r.Cancel != nil && r.Cancel.Rewrite }

// corrects says whether the write asks to change time that may be over.
func (r *request) corrects() bool { return r.rewrites() || r.Release != nil && r.Release.At != 0 }

// correctEnded takes a cancel or a release of a booking that is not active.
func (w *world) correctEnded(e *entry) {
	r, b := e.request, w.bookings[e.request.Booking()]
	if b == nil || r.rights == "crew" && r.author != b.now().owner {
		return
	}
	changes := without(b.now().slots, e.leaves) != nil
	if e.Write == nil {
		changes = e.stated(r.Booking(), nil) != nil || changes && r.corrects()
	}
	if changes {
		w.edit(r.Booking(), e, b.now().status, e.stated(r.Booking(), e.leaves))
	}
}

// expected gives what the crew of an amended booking goes on with.
func (e *entry) expected() []record.Slot {
	if e.Shown != nil && len(e.Shown.Slots) > 0 {
		return e.Shown.Slots
	}
	return firstChoices(e.request.Needs())
}

// wasRefused says whether the first answer to an edit, or to its plan, left the booking as it was.
func (e *entry) wasRefused() bool {
	return e.request.Book == nil && e.Shown != nil && e.Shown.Outcome == "rejected" && e.instead == nil
}

// spared gives the passed time that an edit leaves its booking, whatever its moment.
func (d *ruling) spared() []record.Slot {
	var kept []record.Slot
	if d.wasRefused() {
		kept = d.held
	} else if d.instead != nil && d.instead != d.Shown {
		kept = d.instead.Slots
	}
	return append(d.givenSince(), before(from(kept, d.made()), record.MinuteOf(d.CommittedAt))...)
}

// delay gives the moment of an edit that is late, or else zero.
func (w *world) delay(e *entry) (until record.Minute) {
	r, b := e.request, w.bookings[e.request.Booking()]
	if r.Book != nil || r.Booking() == "" {
		return 0
	} else if committed := record.MinuteOf(e.CommittedAt); e.wasRefused() && e.made() < committed {
		return committed
	} else if b == nil || r.rights == "crew" || r.corrects() || b.now().owner == r.author {
		return 0
	}
	now := b.now()
	taken := now.slots
	if a := r.Amend; a != nil {
		if taken = without(taken, e.expected()); a.Needs == nil {
			return 0
		}
	}
	heard := min(record.MinuteOf(e.AcceptedAt), record.MinuteOf(e.CommittedAt))
	if taken = from(taken, e.made()); b.unheard(e, taken) {
		heard = record.MinuteOf(e.CommittedAt)
	}
	for _, s := range before(taken, heard) {
		until = max(until, s.End)
	}
	return until
}

// unheard says whether some time that a write would take has passed, at a crew that can't have heard of the write.
func (b *booking) unheard(e *entry, taken []record.Slot) bool {
	owner, gave := b.now().owner, b.versions[0].by
	for i, v := range b.versions[1:] {
		for _, s := range v.slots {
			if !slices.ContainsFunc(b.versions[i].slots, func(had record.Slot) bool { return had.Resource == s.Resource && had.Contains(s.Window) }) {
				gave = v.by
			}
		}
	}
	if b.now().status != "active" {
		gave = b.made
	}
	_, home, _ := strings.Cut(owner, "@")
	elsewhere := cmp.Or(home, e.Site) != e.Site || b.made.Site != e.Site || gave.Site != e.Site
	return owner != e.request.author && elsewhere && before(taken, record.MinuteOf(e.CommittedAt)) != nil
}

// withRegained gives what the booking holds, with the worked time that the edit was shown and that is free.
func (d *ruling) withRegained() []record.Slot {
	if d.Shown == nil || d.request.rewrites() {
		return d.held
	}
	shown, held := d.Shown.Unsettled, slices.Clone(d.held)
	if d.bookings[d.request.Booking()] == nil && d.request.Cancel == nil && len(d.Shown.Slots) > 0 {
		shown = d.Shown.Slots
	}
	shown = without(before(shown, min(d.cut(d.entry), d.believed(d.made()))), slices.Concat(held, d.forgone()))
	bare := *d
	bare.held, bare.shown = nil, shown
	for _, s := range shown {
		if !bare.passes(s, held, false) || slices.ContainsFunc(without(d.held, slices.Concat(d.Shown.Slots, d.Shown.Unsettled)), func(o record.Slot) bool { return o.Overlaps(s.Window) }) {
			continue
		} else if i := slices.IndexFunc(held, leadsTo(s)); i >= 0 {
			held[i].End = s.End
		} else {
			held = append(held, s)
		}
	}
	return held
}

func leadsTo(s record.Slot) func(record.Slot) bool {
	return func(o record.Slot) bool { return o.Resource == s.Resource && o.End == s.Start }
}

// open gives the needs of a write that have time left, and the slots that it was shown for them. An amend's are cut to its moment.
func (d *ruling) open() (needs []record.Need, shown []record.Slot) {
	if d.Shown != nil {
		shown = d.Shown.Slots
	}
	if d.request.Amend == nil {
		return d.request.Needs(), shown
	}
	d.floor = d.cut(d.entry)
	d.moment = max(d.moment, d.floor)
	return slices.DeleteFunc(slices.Clone(d.request.Needs()), func(n record.Need) bool { return n.End <= d.floor }), d.choicesIn(shown)
}

// choicesIn gives the slot that an answer has for each open need, from the moment on.
func (d *ruling) choicesIn(answer []record.Slot) (choices []record.Slot) {
	if d.request.Amend == nil {
		return answer
	}
	for _, n := range d.request.Needs() {
		if len(answer) == 0 || n.End <= d.made() && !answer[0].Same(record.Slot{Resource: n.Resource, Window: n.Window}) {
			continue
		}
		s := answer[0]
		start := n.Start + s.End - n.End
		if answer = answer[1:]; s.Choice > 0 {
			start = max(start, d.believed(s.Start))
		}
		if s.Start = max(start, d.floor); n.End > d.floor && s.Start < s.End {
			choices = append(choices, s)
		}
	}
	return choices
}

// booked gives the result of a write whose open needs get these slots.
func (d *ruling) booked(granted []record.Slot) record.Result {
	if d.request.Amend == nil {
		d.uses(timeToCome, cutShort(granted, d.request.Needs()))
		return record.Result{Outcome: "booked", Slots: granted}
	}
	wanted := firstChoices(d.request.Needs())
	worked := without(before(d.held, d.moment), without(from(d.held, d.floor), slices.Concat(d.expected(), d.spared())))
	if d.uses(timeToCome, len(worked) > 0); len(granted) == 0 && without(wanted, worked) != nil {
		d.tooLate, d.mayBeTooLate = true, true
		return rejected
	}
	var slots []record.Slot
	worked = without(worked, granted)
	for _, w := range wanted {
		if restated := []record.Slot{w}; w.End > d.floor {
			slots, granted = append(slots, granted[0]), granted[1:]
		} else if without(restated, worked) == nil {
			slots, worked = append(slots, w), without(worked, restated)
		}
	}
	for i := range slots {
		for slots[i].End > d.floor && slices.ContainsFunc(worked, leadsTo(slots[i])) {
			j := slices.IndexFunc(worked, leadsTo(slots[i]))
			slots[i].Start, worked = worked[j].Start, slices.Concat(worked[:j], worked[j+1:])
		}
	}
	return record.Result{Outcome: "booked", Slots: append(slots, worked...)}
}

// stated gives the slots that the log says a write has left a booking, if its body is missing. Otherwise it gives those of the rules.
func (e *entry) stated(id string, byTheRules []record.Slot) []record.Slot {
	if e.Write != nil {
		return byTheRules
	}
	for _, b := range e.Bookings {
		if b.ID == id && b.Version == e.request.ID {
			return b.Slots
		}
	}
	return nil
}
