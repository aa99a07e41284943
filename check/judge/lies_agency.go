package judge

import (
	"slices"
	"strconv"
	"strings"

	"check/record"
)

// plainBook says whether a request is a book of one named unit, for a time to come, which diverts nothing.
func plainBook(r *request) bool {
	return r.Book != nil && len(r.Needs()) == 1 && r.Book.Divert == nil && r.Needs()[0].Resource != "" && r.Needs()[0].Start > record.MinuteOf(r.first().CommittedAt)
}

// refusedForLimit gives a plain book that the primary has refused, although it was shown its first choice.
func (l liar) refusedForLimit() *request {
	return l.ruled(limitCause, func(r *request) bool {
		e := r.first()
		return plainBook(r) && !e.tookEffect() && slices.Contains(e.fixedBy, limitRules) && e.Shown != nil && record.SameSlots(e.Shown.Slots, firstChoices(r.Needs()))
	})
}

// pilotsAnswer gives the answer to a camp's first or second book of the pilot, where the first was booked.
func (l liar) pilotsAnswer(nth int) *record.Result {
	first := l.single(func(r *request) bool {
		second := l.only(strings.TrimSuffix(r.ID, "1") + "2")
		return plainBook(r) && r.Needs()[0].Resource == record.Pilot && r.counter() == 1 && r.sends[0].result.Outcome == "booked" && second != nil && second.sends[0].OK()
	})
	return l.only(strings.TrimSuffix(first.ID, "1") + strconv.Itoa(nth)).sends[0].result
}

// steadyChange gives a telling, and a change of its first list that it has told of or that nobody ever has.
func (l liar) steadyChange(told bool) (telling, record.Change) {
	suiting := func(t telling) []record.Change {
		return slices.DeleteFunc(l.steady(t), func(c record.Change) bool {
			return told && !(t.tells(c) && t.first() != nil && t.first().Commit <= l.bounds[t.untold].from) || !told && l.tolds[c.Booking] != nil
		})
	}
	t := place(l, l.tellings(), func(t telling) bool { return len(suiting(t)) > 0 })
	return t, suiting(t)[0]
}

func leaveOut(list *record.Call, change record.Change) {
	list.Changes = slices.DeleteFunc(list.Changes, func(c record.Change) bool { return c.Booking == change.Booking })
}

func (l liar) warned() *record.Call {
	return l.answer(record.GetWarnings, func(c *record.Call) bool { return len(c.Warnings) > 0 && c.More == nil })
}

// misdirect has a search that went by a rule find nothing.
func (l liar) misdirect(rule *promise) {
	l.result(l.ruled(rule, wasBooked), "rejected", "held")
}

func (l liar) allow(suits func(*record.Call) bool) {
	place(l, l.Calls, func(c *record.Call) bool { return c.Code == 403 && lacksRights(c) && suits(c) }).Code = 200
}

var liesOfAgency = []lie{
	{"what a site was shown commits beyond a limit", withinLimits, func(l liar) {
		r := l.refusedForLimit()
		l.result(r, "booked", "", firstChoices(r.Needs())...)
	}},
	{"a slot that passes a limit is granted", limitRules, func(l liar) {
		r := l.refusedForLimit()
		l.result(r, "booked", "", firstChoices(r.Needs())...)
	}},
	{"an override is ignored", limitRules, func(l liar) {
		l.result(l.ruled(limitRules, func(r *request) bool { return wasBooked(r) && r.Wish().Override != "" }), "rejected", "over_limit")
	}},
	{"a unit without a limit is over it", limitCause, func(l liar) {
		l.result(l.ruled(followsRules, func(r *request) bool {
			return plainBook(r) && wasBooked(r) && r.Needs()[0].Resource == record.OwnUnit(r.author)
		}), "rejected", "over_limit")
	}},
	{"an override is answered with over_limit", limitCause, func(l liar) {
		l.single(func(r *request) bool { return r.Wish() != nil && r.Wish().Override != "" }).sends[0].result.Cause = "over_limit"
	}},
	{"a dark camp grants a slot beyond the limit", darkLimits, func(l liar) {
		l.pilotsAnswer(2).Outcome = "booked"
	}},
	{"a dark camp refuses a slot within the limit", darkLimits, func(l liar) {
		l.pilotsAnswer(1).Outcome = "rejected"
	}},
	{"no excess has a warning", warnings, func(l liar) { l.warned().Warnings = nil }},
	{"a warning has a wrong excess", warnings, func(l liar) { l.warned().Warnings[0].Excess += 0.5 }},
	{"a search from an incident finds nothing", fromIncident, func(l liar) { l.misdirect(fromIncident) }},
	{"a search by attributes finds nothing", byAttributes, func(l liar) { l.misdirect(byAttributes) }},
	{"a token for reading writes", rightsHeld, func(l liar) {
		l.allow(func(c *record.Call) bool { return c.Rights == "read" && len(c.Writes) > 0 })
	}},
	{"a tracker does more than move units", rightsHeld, func(l liar) {
		l.allow(func(c *record.Call) bool { return c.Rights == "track" && len(c.Writes) > 0 })
	}},
	{"a backup is given without the rights", rightsHeld, func(l liar) {
		l.allow(func(c *record.Call) bool { return c.Route == record.GetBackup })
	}},
	{"a told ends a change", toldEndsNone, func(l liar) {
		t, change := l.steadyChange(true)
		leaveOut(t.after, change)
	}},
	{"a change that was told is still to tell", untoldList, func(l liar) {
		t, change := l.steadyChange(true)
		t.untold.Changes = append(slices.Clip(t.untold.Changes), change)
	}},
	{"a change counts as told, though nobody has", untoldList, func(l liar) {
		t, change := l.steadyChange(false)
		leaveOut(t.untold, change)
	}},
}
