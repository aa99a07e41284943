package timesheet

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// A Line is some time of one booking on one unit, under one owner, crew and incident.
type Line struct {
	Booking, Request, Resource string
	Owner, Crew, Incident      string
	Start, End                 time.Time
	Paid                       bool
	Mark                       string // why it is not paid, or that the unit was out of service
}

// A line is a Line in the making.
type line struct {
	slot
	booking *record
	labels  labels
	mark    string
	rank    rank
}

// A rank orders the lines that want pay for the same minute of a unit. The lowest gets it, so each flag outweighs those above it.
type rank uint8

const (
	notCommitted rank = 1 << iota // the committed row of that minute lacks the unit
	notOwner                      // the booking was another crew's by then
	notHeld                       // the booking doesn't hold that minute in the end
)

// claims returns what the booking's crews had, without a mark, and what they may have had until now, with one.
func (b *record) claims(now minute) (lines []line) {
	s := b.story()
	turns, names := s.turns(now), s.names()
	var held []slot
	if len(s.rows) > 0 {
		held = s.rows[len(s.rows)-1].slots
	}
	for i, m := range turns[:len(turns)-1] {
		first, row := len(lines), cmp.Or(s.rowAt(m, anybody), &row{labels: b.booked})
		add := func(name, unit, mark string) {
			if slices.ContainsFunc(lines[first:], func(l line) bool { return l.unit == unit && (l.labels[owner] == name || mark == heldUnseen) }) {
				return
			}
			l := line{slot: slot{unit, m, turns[i+1]}, booking: b, labels: s.labels(name, m), mark: mark}
			if !slices.Contains(unitsAt(row.slots, m), unit) {
				l.rank |= notCommitted
			}
			if name != row.labels[owner] {
				l.rank |= notOwner
			}
			if !slices.Contains(unitsAt(held, m), unit) {
				l.rank |= notHeld
			}
			lines = append(lines, l)
		}
		for _, name := range names {
			for _, unit := range s.units(name, m) {
				add(name, unit, "")
			}
			if m < now {
				for _, unit := range s.doubtful(name, m) {
					add(name, unit, s.markOf(name, unit, m))
				}
			}
		}
		for _, unit := range unitsAt(held, m) {
			add(s.owner(m), unit, heldUnseen)
		}
	}
	return lines
}

// Lines returns the whole sheet, by unit. Time to come is paid as it is booked, and only time before now can be in doubt.
func (t *Sheet) Lines(now time.Time) (lines []Line) {
	byUnit := map[string][]line{}
	for _, b := range t.records {
		for _, l := range b.claims(max(minuteOf(now), t.last)) {
			byUnit[l.unit] = append(byUnit[l.unit], l)
		}
	}
	lines = make([]Line, 0, len(t.records))
	for _, unit := range slices.Sorted(maps.Keys(byUnit)) {
		for _, l := range joined(paidOnce(byUnit[unit], t.fleet.outages(unit))) {
			lines = append(lines, Line{
				Booking: l.booking.id, Request: l.booking.request, Resource: unit, Owner: l.labels[owner], Crew: l.labels[crew], Incident: l.labels[incident],
				Start: l.start.time(), End: l.end.time(), Paid: l.mark == "" || l.mark == outOfService, Mark: l.mark,
			})
		}
		delete(byUnit, unit)
	}
	return lines
}

// paidOnce settles the claims to one unit. Rule 7: each minute is paid once, and first to the booking that holds it in the end.
func paidOnce(claims []line, outages []slot) (lines []line) {
	slices.SortFunc(claims, func(a, b line) int { return cmp.Or(cmp.Compare(a.rank, b.rank), compareLines(a, b)) })
	var paid []slot
	add := func(l line, parts []slot, mark string) {
		for _, l.slot = range parts {
			l.mark = mark
			lines = append(lines, l)
		}
	}
	for _, l := range claims {
		if l.mark != "" {
			lines = append(lines, l)
			continue
		}
		taken, free := []slot(nil), []slot{l.slot}
		if l.rank >= notOwner { // the booking rules keep the others apart
			taken, free = l.divide(paid)
		}
		add(l, taken, shownThenLost)
		for _, s := range free {
			out, in := s.divide(outages)
			add(l, out, outOfService)
			add(l, in, "")
		}
		paid = append(paid, free...)
	}
	return lines
}

// compareLines orders the lines of a unit by all that they say, and last by time.
func compareLines(a, b line) int {
	return cmp.Or(strings.Compare(a.booking.id, b.booking.id), slices.Compare(a.labels[:], b.labels[:]), strings.Compare(a.mark, b.mark), cmp.Compare(a.start, b.start))
}

// joined makes one of the lines of a unit that follow each other and differ in nothing else.
func joined(parts []line) (lines []line) {
	slices.SortFunc(parts, compareLines)
	for _, l := range parts {
		if n := len(lines) - 1; n >= 0 && lines[n].booking == l.booking && lines[n].labels == l.labels && lines[n].mark == l.mark && lines[n].end == l.start {
			lines[n].end = l.end
		} else {
			lines = append(lines, l)
		}
	}
	return lines
}

// A Period is the time from some minute on in which a booking has the same labels.
type Period struct {
	From                  time.Time // zero in the first
	Owner, Crew, Incident string
}

// Periods divides a booking's time where its labels changed. It returns none if the log doesn't have the booking.
func (t *Sheet) Periods(booking string) (periods []Period) {
	if t.records[booking] == nil {
		return nil
	}
	s, last := t.records[booking].story(), labels{}
	for _, m := range s.turns(dawn) {
		if l := s.labels(s.owner(m), m); m == dawn || l != last {
			periods, last = append(periods, Period{m.time(), l[owner], l[crew], l[incident]}), l
		}
	}
	return periods
}
