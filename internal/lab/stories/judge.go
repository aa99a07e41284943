package stories

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"emberline/client"
)

// A Kind is a way in which the product can differ from what the people were told.
type Kind string

const (
	// Every hour that a crew went by is in one of the two columns, under that crew.
	Missing   Kind = "an hour is in neither column"
	OtherCrew Kind = "an hour is only under another crew"

	// If the crew has heard all news, the hour is under its incident. It is paid, and to that crew unless somebody disputes it.
	OtherIncident Kind = "an hour is only under another incident"
	Unpaid        Kind = "an hour is only in lost_hours"

	// No hour is paid that neither a crew nor the office was shown, and none is paid twice.
	Overpaid  Kind = "an hour is paid that nobody was given"
	PaidTwice Kind = "an hour is paid twice"

	// What is paid without a mark is what the crew went by, and is the only unit for that part of its request.
	Silent       Kind = "an hour that the crew did not go by is paid without a mark"
	SilentDouble Kind = "two bookings of a request are paid without a mark"

	// A closed season's pay stays as it was.
	Reopened Kind = "the pay of an hour has changed since its archive"

	// A crew that still wants a unit has one, or is listed. If it has two, they are listed together.
	Unlisted       Kind = "a request has no unit and is not listed"
	UnlistedDouble Kind = "two bookings of a request are not listed together"
)

// A Difference is one hour in which a property does not hold.
type Difference struct {
	Seed  uint64
	Hour  int
	Kind  Kind
	What  string
	Limit Limit // empty for a fault
	// Unmarked is set if the sheet gives nobody a reason to ask about that hour.
	Unmarked bool
}

// IsFault reports whether no limit explains the difference, or it lacks a mark though the log has a trace of its cause.
func (d Difference) IsFault() bool { return d.Limit == "" || d.Unmarked && d.Limit.leavesATrace() }

// Class names the sort of difference, for a report.
func (d Difference) Class() string {
	class := "limit: "
	if d.IsFault() {
		class = "fault: "
	}
	return class + cmp.Or(string(d.Limit), string(d.Kind)) + when(d.Unmarked, ", without a mark")
}

func (r *record) judge() (found []Difference) {
	for t := range r.hours {
		report := func(kind Kind, l line) {
			found = append(found, Difference{r.seed, t, kind, r.short(l.String()), r.limit(kind, l, t), r.isUnmarked(kind, l, t)})
		}
		if t < hours {
			r.judgeWorked(t, report)
			r.judgePaid(t, report)
			r.judgeMarks(t, report)
			r.judgeClosed(t, report)
		}
		r.judgeRequest(t, report)
	}
	return found
}

// judgeWorked looks for each hour that a crew went by.
func (r *record) judgeWorked(t int, report func(Kind, line)) {
	h := &r.hours[t]
	for _, l := range h.worked {
		inSheet := func(f func(row) bool) bool {
			return slices.ContainsFunc(h.sheet, func(s row) bool { return s.unit == l.unit && f(s) })
		}
		// A crew that has added an hour afterwards has not said for which incident.
		exactly := func(s row) bool { return s.holder == l.holder && (s.incident == l.incident || l.incident == "") }
		switch {
		case !inSheet(func(s row) bool { return s.booking == l.booking }):
			report(Missing, l)
		case !inSheet(func(s row) bool { return s.holder == l.holder }):
			report(OtherCrew, l)
		case !r.hasHeard(l.holder, t):
		case !inSheet(exactly):
			report(OtherIncident, l)
		case inSheet(func(s row) bool { return s.paid && exactly(s) }):
		case inSheet(func(s row) bool { return s.paid && s.holder == l.holder }):
			report(OtherIncident, l)
		case !inSheet(func(s row) bool { return s.paid }):
			report(Unpaid, l)
		}
	}
}

// judgePaid looks for the grounds of each hour that is paid. So an hour that is paid to another than its crew is disputed, or is reported here.
func (r *record) judgePaid(t int, report func(Kind, line)) {
	h := &r.hours[t]
	paid := slices.DeleteFunc(slices.Clone(h.sheet), func(s row) bool { return !s.paid })
	for i, p := range paid {
		given, most := false, 0
		for _, units := range r.shown(p.holder, t) {
			given, most = given || slices.Contains(units, p.unit), max(most, len(units))
		}
		if !given {
			report(Overpaid, p.line)
		}
		paidAlready := count(paid[:i], func(q row) bool { return q.holder == p.holder })
		// A correction after the archive, or a thief's amend, can show a crew fewer units than are paid. Those are reported above.
		corrected := slices.ContainsFunc(r.events, func(e *event) bool {
			return e.booking() == p.booking && (e.rewrites() && r.comesTooLate(e, PaidTwice, t) || e.by == thiefName && e.needs() != nil && r.isInTheDark(e, t) && r.hasReached(e, p.holder, t))
		})
		if slices.ContainsFunc(paid[:i], func(q row) bool { return q.unit == p.unit }) || most > 0 && paidAlready >= most && !corrected {
			report(PaidTwice, p.line)
		}
	}
}

// judgeMarks looks at each hour that is paid without a mark. A crew that has never been told of a booking may have it by radio.
func (r *record) judgeMarks(t int, report func(Kind, line)) {
	h := &r.hours[t]
	silent := slices.DeleteFunc(slices.Clone(h.sheet), func(s row) bool { return s.mark != "" || !s.paid })
	for i, p := range silent {
		if r.wasTold(p.holder, t) && !slices.ContainsFunc(h.worked, func(l line) bool { return l == p.line || l == line{p.holder, p.unit, ""} }) {
			report(Silent, p.line)
		}
		final := func(s row) bool {
			return slices.ContainsFunc(h.office, func(o line) bool { return o.booking == s.booking && o.unit == s.unit && o.incident == s.incident })
		}
		if slices.ContainsFunc(silent[:i], func(q row) bool {
			return q.booking != p.booking && q.incident == p.incident && slices.Contains(r.bookings, p.booking) && slices.Contains(r.bookings, q.booking) && !(final(p) && final(q))
		}) {
			report(SilentDouble, p.line)
		}
	}
}

// wasTold reports whether a crew has had an answer or read a change of a booking by an hour. If all it has is a waiting change,
// and it has since looked for the booking at a replica that has yet to get that, it knows no more than one that was never told.
func (r *record) wasTold(who holder, t int) (told bool) {
	logged := false
	for _, e := range r.events {
		if e.by != who.owner || e.booking() != who.booking || e.hour > t || e.lost {
			continue
		}
		logged = logged || e.acknowledged || e.succeeded()
		if e.change != nil {
			told = logged || e.change.Kind != unlisted || len(e.change.Now) > 0
		} else {
			told = told || e.succeeded() || e.write.Book != nil
		}
	}
	return told
}

// judgeClosed compares what an hour pays in the end with what it paid at its archive.
func (r *record) judgeClosed(t int, report func(Kind, line)) {
	h := &r.hours[t]
	pays := func(sheet []row, l line) bool {
		return slices.ContainsFunc(sheet, func(s row) bool { return s.paid && s.line == l })
	}
	for _, s := range slices.Concat(h.closed, h.sheet) {
		if r.weather.closedAt(t) != 0 && s.paid && pays(h.closed, s.line) != pays(h.sheet, s.line) {
			report(Reopened, s.line)
		}
	}
}

// isUnmarked reports whether the sheet has no mark for the booking of a difference in pay, or pays that very unit without one.
func (r *record) isUnmarked(kind Kind, l line, t int) bool {
	sheet := r.hours[t].sheet
	return kind != Unlisted && kind != UnlistedDouble && (!slices.ContainsFunc(sheet, func(s row) bool { return s.booking == l.booking && s.mark != "" }) ||
		slices.ContainsFunc(sheet, func(s row) bool { return s.holder == l.holder && s.unit == l.unit && s.mark == "" }))
}

// shown returns the units that the crew and the office each took a booking to have in an hour. It adds
// those that a dispatcher was answered with in a camp that is still dark, since that is the office there.
func (r *record) shown(who holder, t int) (views [][]string) {
	for _, lines := range [][]line{r.hours[t].worked, r.hours[t].office} {
		var units []string
		for _, l := range lines {
			if l.holder == who {
				units = append(units, l.unit)
			}
		}
		views = append(views, units)
	}
	for _, e := range r.events {
		if e.byDispatcher() && e.booking() == who.booking && e.succeeded() && r.isInTheDark(e, t) {
			views = append(views, r.unitsIn(e.answer.Slots, t))
		}
	}
	return views
}

// hasHeard reports whether a crew has had all news of a booking by an hour. The office has no change that it has not read.
// And if the crew has acknowledged a change in a camp that is still dark, that camp had all that others have written about the booking.
// Otherwise the office has all that, and has the book if any of it took effect.
func (r *record) hasHeard(who holder, t int) bool {
	var read *event
	var others []*event
	for _, e := range r.events {
		switch {
		case e.hour > t || !e.names(who.booking):
		case e.by == who.owner && e.acknowledged && t < r.weather.linked(e.at, e.hour):
			read = e
		case e.by != who.owner && e.by != thiefName && e.change == nil && e.answer.Outcome != "":
			others = append(others, e)
		}
	}
	return !slices.Contains(r.hours[t].unheard, who) && !slices.ContainsFunc(others, func(e *event) bool {
		if read != nil && slices.Index(r.events, e) < slices.Index(r.events, read) {
			return !r.weather.reaches(e.at, e.hour, read.at, read.hour)
		}
		return r.waits(e, t) || e.succeeded() && r.bookWaits(who.booking, t)
	})
}

// bookWaits reports whether the office has yet to get a booking's book in an hour. Until then it can list no news of it.
func (r *record) bookWaits(booking string, t int) bool {
	return !slices.ContainsFunc(r.events, func(e *event) bool { return e.write.ID == booking && r.weather.arrival(e.at, e.hour) <= t })
}

// isInTheDark reports whether the event is a write whose camp has been dark from then until an hour.
func (r *record) isInTheDark(e *event, t int) bool {
	return e.change == nil && e.answer.Outcome != "" && e.hour <= t && t < r.weather.linked(e.at, e.hour)
}

// waits reports whether it is, and no file has taken it to the office.
func (r *record) waits(e *event, t int) bool {
	return r.isInTheDark(e, t) && t < r.weather.arrival(e.at, e.hour)
}

func (e *event) byDispatcher() bool { return strings.HasPrefix(e.by, dispatcherPrefix) }

// settled reports whether the office has all of the story's writes in an hour.
func (r *record) settled(t int) bool {
	return !slices.ContainsFunc(r.events, func(e *event) bool { return r.waits(e, t) })
}

func (r *record) judgeRequest(t int, report func(Kind, line)) {
	h := &r.hours[t]
	if h.wanted && r.settled(t) && len(h.active) == 0 && !h.listed {
		report(Unlisted, line{})
	}
	for _, pair := range r.doubles(t) {
		if !slices.ContainsFunc(h.doubles, func(ids []string) bool { return slices.Contains(ids, pair[0].ID) && slices.Contains(ids, pair[1].ID) }) {
			report(UnlistedDouble, line{holder: holder{pair[1].ID, pair[1].Owner}})
		}
	}
}

// doubles returns the pairs of the request's bookings that give one crew units at the same time to come.
func (r *record) doubles(t int) (pairs [][2]client.Booking) {
	active := r.hours[t].active
	for i, a := range active {
		for _, b := range active[:i] {
			for hour := t; hour < horizon && a.Owner == b.Owner; hour++ {
				if r.unitsIn(a.Slots, hour) != nil && r.unitsIn(b.Slots, hour) != nil {
					pairs = append(pairs, [2]client.Booking{a, b})
					break
				}
			}
		}
	}
	return pairs
}

// tally counts what has happened in the story and what was checked, to show that the judge has had something to do.
func (r *record) tally(counts map[string]int) {
	add := func(what string, happened bool) {
		if happened {
			counts[what]++
		}
	}
	for _, e := range r.events {
		add("writes", e.change == nil)
		add("writes in a dark camp", r.waits(e, e.hour))
		add("writes at a laptop whose clock is wrong", e.change == nil && e.at == laptop && r.weather[e.hour].ahead != 0)
		add("writes that a fast laptop has misdated", e.change == nil && e.at.site() == ridge && r.weather[e.hour].misdated)
		add("retries", e.first != nil)
		add("answers that are pending", e.answer.Outcome == client.Pending)
		add("answers that are stale", e.stale)
		add("answers that are covered", e.answer.CoveredBy != "")
		add("urgent writes", e.urgent)
		add("writes of a thief", e.by == thiefName)
		add("writes that a revocation has overtaken", e.revoked && e.by != thiefName && e.change == nil)
		add("writes that a lost disk has destroyed", e.destroyed && e.change == nil)
		add("writes that a file has carried", r.isInTheDark(e, r.weather.arrival(e.at, e.hour)))
		add("answers with a hired unit", slices.ContainsFunc(e.answer.Slots, func(s client.Slot) bool { return s.Resource[0] == 'H' }))
		add("changes read", e.change != nil)
	}
	for t, h := range r.hours[:hours] {
		for _, l := range h.worked {
			add("hours worked", true)
			add("hours worked with all news heard", r.hasHeard(l.holder, t))
		}
		for _, s := range h.sheet {
			worked := slices.ContainsFunc(h.worked, func(l line) bool { return l.holder == s.holder && l.unit == s.unit })
			add("hours paid", s.paid)
			add("hours paid with a mark", s.paid && s.mark != "")
			add("hours paid with a mark that the crew worked just so", s.paid && s.mark != "" && slices.Contains(h.worked, s.line))
			add("hours paid in a closed season", s.paid && r.weather.closedAt(t) != 0)
			add("hours paid that the crew did not work", s.paid && !worked)
			add("hours listed as lost that the crew worked", !s.paid && worked)
			add("hours listed as lost that the crew did not work", !s.paid && !worked)
		}
		add("hours in which a wanted request has no unit", h.wanted && r.settled(t) && len(h.active) == 0)
		add("hours in which a request has two bookings", r.doubles(t) != nil)
	}
}

func (l line) String() string {
	return strings.TrimSpace(fmt.Sprintln(l.owner, l.booking, l.unit, l.incident))
}

func count[T any](items []T, f func(T) bool) (n int) {
	for _, item := range items {
		if f(item) {
			n++
		}
	}
	return n
}
