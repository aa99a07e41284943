package judge

import (
	"cmp"
	"math"
	"slices"

	"check/record"
)

// This file has the duty limits of spec/agency.md twice over: as a rule that fills needs, and as what must be true after each commit.

type limitState struct {
	span
	record.Limit
}

func minutes(hours float64) record.Minute { return record.Minute(math.Round(hours * 60)) }

func (w *world) putLimit(e *entry) {
	limit := *e.request.PutLimit
	for _, old := range w.limits {
		if old.ID == limit.ID {
			old.to = min(old.to, e.Commit)
		}
	}
	if !limit.Remove {
		w.limits = append(w.limits, &limitState{since(e.Commit), limit})
	}
}

// limitsOn gives those that bind a unit at a head.
func (w *world) limitsOn(unit string, head int) (limits []record.Limit) {
	for _, r := range w.resources[unit] {
		for i := 0; r.has(head) && i < len(w.limits); i++ {
			if l := w.limits[i]; l.has(head) && (l.Kind != "" && sameName(l.Kind, r.Kind) || l.Tag != "" && hasName(r.Tags, l.Tag)) {
				limits = append(limits, l.Limit)
			}
		}
	}
	return limits
}

// calendar gives the slots of a unit at a head.
func (w *world) calendar(unit string, head int) (slots []record.Slot) {
	for _, l := range w.lines[unit] {
		if l.has(head) {
			slots = append(slots, l.Slot)
		}
	}
	return from(slots, w.archived(head))
}

// load counts the minutes of a window that any of the slots has.
func load(slots []record.Slot, window record.Window) (sum record.Minute) {
	slots = before(from(slots, window.Start), window.End)
	slices.SortFunc(slots, func(a, b record.Slot) int { return cmp.Compare(a.Start, b.Start) })
	reached := window.Start
	for _, s := range slots {
		sum, reached = sum+max(s.End-max(s.Start, reached), 0), max(reached, s.End)
	}
	return sum
}

// exceeds says whether some added time lies in a window that is booked for longer than a limit allows. All slots are of one unit.
func exceeds(limit record.Limit, booked, added []record.Slot) bool {
	length := minutes(limit.InHours)
	return slices.ContainsFunc(added, func(a record.Slot) bool {
		first, last := a.Start-length+1, a.End-1
		near, starts := before(from(booked, first), last+length), []record.Minute{first, last}
		for _, s := range near { // The load is largest in a window that begins or ends with a slot, or in an outermost one.
			starts = append(starts, s.Start, s.End-length)
		}
		return slices.ContainsFunc(starts, func(t record.Minute) bool {
			return first <= t && t <= last && load(near, record.Window{Start: t, End: t + length}) > minutes(limit.Hours)
		})
	})
}

func on(unit string, slots []record.Slot) []record.Slot {
	return slices.DeleteFunc(slices.Clone(slots), func(s record.Slot) bool { return s.Resource != unit })
}

// excuse says why no limit binds a slot of a write whose booking had held some, or gives "".
func (w *world) excuse(e *entry, slot record.Slot, held []record.Slot) string {
	if wish := e.request.Wish(); wish != nil && wish.Override != "" {
		return "an override"
	}
	if e.Shown == nil || without([]record.Slot{slot}, e.Shown.Slots) != nil {
		return ""
	}
	if e.Shown.CoveredBy != "" && !slices.ContainsFunc(w.holds[e.Shown.CoveredBy], func(h *holdState) bool { return h.released && h.from > e.Shown.HoldOpened && h.from < e.Commit }) {
		return "a cover"
	}
	if before(without(e.Shown.Slots, held), record.MinuteOf(e.CommittedAt)) != nil {
		return "work that had begun"
	}
	return ""
}

// overLimit says whether a slot fails the check for a duty limit, after the write's earlier needs have taken theirs.
func (d *ruling) overLimit(slot record.Slot, taken []record.Slot) bool {
	limits := d.limitsOn(slot.Resource, d.Commit)
	if limits == nil {
		return false
	}
	id, now := d.request.Booking(), record.MinuteOf(d.CommittedAt)
	held, own := d.bookings[id].slotsAt(d.Commit), on(slot.Resource, append(slices.Clip(taken), slot))
	adds := now
	if d.Shown != nil && d.Shown.Outcome != "pending" {
		adds = min(now, d.made())
	}
	added := from(without(own, held), adds)
	if from(without([]record.Slot{slot}, held), adds) == nil {
		return false
	}
	booked := slices.Concat(own, before(held, now), without(held, without(held, firstChoices(d.request.Needs()))))
	for _, l := range d.lines[slot.Resource] {
		if _, edited := d.left[l.booking]; !l.live() || edited || l.booking == id {
			continue
		}
		if slices.Contains(d.passing, l.booking) && clash(d.bookings[l.booking].now().slots, []record.Slot{slot}) {
			booked = append(booked, before([]record.Slot{l.Slot}, now)...)
		} else {
			booked = append(booked, l.Slot)
		}
	}
	for other, slots := range d.left {
		if other != id {
			booked = append(booked, slots...)
		}
	}
	booked = from(on(slot.Resource, booked), d.archived(forever))
	if !slices.ContainsFunc(limits, func(l record.Limit) bool { return exceeds(l, booked, added) }) {
		return false
	}
	excuse := d.excuse(d.entry, slot, held)
	return d.uses(limitRules, true) && (excuse == "" || excuse != "an override" && without(without(on(slot.Resource, taken), d.Shown.Slots), before(held, now)) != nil)
}

// overLimitWithHoldsOpen says whether a refused write would meet a limit with a unit that it wanted, if its own site's holds were open to it.
func (d *ruling) overLimitWithHoldsOpen() bool {
	open := *d
	open.holdsOpen, open.rules, open.wantedOverLimit = true, nil, false
	return !d.tookEffect() && d.among(open.fill()) && open.wantedOverLimit
}

// judgeDuty sees that no commit has added time beyond a limit without an excuse. It goes only by the slots before and after.
func (j *judge) judgeDuty() {
	w := j.world
	for _, v := range w.versions {
		held := w.bookings[v.booking].slotsAt(v.from - 1)
		for _, slot := range from(without(v.slots, held), record.MinuteOf(v.by.CommittedAt)) {
			for _, limit := range w.limitsOn(slot.Resource, v.from) {
				over := exceeds(limit, w.calendar(slot.Resource, v.from), []record.Slot{slot})
				if excuse := w.excuse(v.by, slot, held); over && excuse != "" {
					j.met["limits passed for "+excuse]++
				} else if v.by.Write != nil {
					j.expect(withinLimits, !over, "commit %d gives %s %v, and so passes %+v. It is %v, was shown %v at %s, and is %v",
						v.from, v.booking, slot, limit, v.by.Result, v.by.Shown, v.by.Site, v.by.Write)
				}
			}
		}
	}
}

// judgeRefusalsForLimits judges the cause over_limit in tentative answers, and all answers for the pilot.
func (j *judge) judgeRefusalsForLimits() {
	var asked []*request
	for _, r := range j.requests {
		if len(r.Needs()) == 1 && r.Needs()[0].Resource == record.Pilot {
			asked = append(asked, r)
		}
		for _, s := range r.acknowledged() {
			if r.Wish() != nil && r.Wish().Override != "" {
				j.expect(limitCause, s.result.Cause != "over_limit", "%v has an override, and was answered %v", s.Call, s.result)
			}
		}
	}
	for _, r := range asked {
		s, slot := r.sends[0], firstChoices(r.Needs())
		if s.result == nil {
			continue
		}
		atMost, atLeast := slices.Clone(slot), slices.Clone(slot)
		for _, o := range asked {
			if o.sent() < s.End {
				atMost = append(atMost, firstChoices(o.Needs())...)
			}
			if first := o.sends[0]; o.author == r.author && first.result != nil && first.End < s.Begin { // Only as long a slot can displace it.
				atLeast = append(atLeast, first.result.Slots...)
			}
		}
		switch s.result.Outcome {
		case "rejected":
			j.expect(darkLimits, s.result.Cause == "over_limit" && exceeds(record.PilotLimit, atMost, slot), "%v was answered %v, with only %v asked for", s.Call, s.result, atMost)
		case "booked":
			j.expect(darkLimits, !exceeds(record.PilotLimit, atLeast, slot), "%v was answered %v, and so has %v", s.Call, s.result, atLeast)
			if r.first() != nil && r.first().Result.Cause == "over_limit" {
				j.met["limits that two dark camps passed together"]++
			}
		}
	}
}

// timesOverLimit gives the heads within some bounds at which a free slot would pass a limit.
func (w *world) timesOverLimit(slot record.Slot, bounds span) (when []span) {
	heads := []int{bounds.from}
	note := func(s span) {
		heads = append(heads, slices.DeleteFunc([]int{s.from, s.to}, func(head int) bool { return !bounds.has(head) })...)
	}
	for _, l := range w.lines[slot.Resource] {
		if l.Overlaps(record.Window{Start: slot.Start - 31*record.Day, End: slot.End + 31*record.Day}) {
			note(l.span)
		}
	}
	for _, l := range w.limits {
		note(l.span)
	}
	for _, r := range w.resources[slot.Resource] {
		note(r.span)
	}
	for _, a := range w.archives {
		note(since(a.commit))
	}
	slices.Sort(heads)
	heads = append(slices.Compact(heads), bounds.to)
	for i, head := range heads[:len(heads)-1] {
		if slices.ContainsFunc(w.limitsOn(slot.Resource, head), func(l record.Limit) bool {
			return exceeds(l, append(w.calendar(slot.Resource, head), slot), []record.Slot{slot})
		}) {
			when = append(when, span{head, heads[i+1]})
		}
	}
	return when
}

// judgeWarnings takes those of the kind over_limit, after the replicas have settled.
func (v view) judgeWarnings() {
	w, head := v.world, v.bounds.from
	for unit := range w.resources {
		booked := w.calendar(unit, head)
		for _, limit := range w.limitsOn(unit, head) {
			warned := slices.ContainsFunc(v.Warnings, func(x record.Warning) bool { return x.Resource == unit && x.Limit == limit.ID })
			v.expect(warnings, warned || v.More != nil || !exceeds(limit, booked, booked), "%v doesn't say that %s passes %+v", v.Call, unit, limit)
		}
	}
	for _, x := range v.Warnings {
		v.expect(warnings, slices.ContainsFunc(w.limitsOn(x.Resource, head), func(l record.Limit) bool {
			booked, total := w.calendar(x.Resource, head), minutes(l.Hours)+minutes(x.Excess)
			worked := append(on(x.Resource, w.shownAndOver), booked...) // It may count hours that were worked under a lost booking.
			return l.ID == x.Limit && x.End-x.Start <= minutes(l.InHours) && x.Excess > 0 && load(booked, x.Window) <= total && total <= load(worked, x.Window)
		}), "%v has %+v, which is not so", v.Call, x)
	}
}
