package timesheet

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"emberline/internal/fold"
)

// The marks of time that is paid.
const (
	outOfService = "out_of_service" // the unit was out of service
	inDoubt      = "in_doubt"       // the crew may have gone by something else
)

// The marks of time that is not paid.
const (
	shownThenLost = "shown_then_lost" // an answer gave it, but another crew is paid for it, or a commit or a later answer took it back
	takenUnseen   = "taken_unseen"    // somebody else took it away, and the crew had not acknowledged that
	heldUnseen    = "held_unseen"     // the booking holds it, but nobody had been told so by then
)

// A Line is some time of one booking on one unit, under one owner, crew and incident.
type Line struct {
	Booking, Request, Resource string
	Owner, Crew, Incident      string
	Start, End                 time.Time
	Paid                       bool
	Mark                       string // why it is not paid, or why somebody should ask though it is
}

// A line is a Line in the making.
type line struct {
	slot
	booking *record
	labels  labels
	mark    string
	rank    rank
	waits   bool // no row had its unit and incident in that minute
	told    bool // its crew has had a word of the booking for certain
}

func (l line) isPaid() bool { return l.mark == "" || l.mark == outOfService || l.mark == inDoubt }

// markDuring gives a mark to the part of a line that lies in the time of some slots. It returns that part, and the rest.
func (l line) markDuring(slots []slot, mark string) (marked, rest []line) {
	inside, outside := l.divide(slots)
	for _, l.slot = range outside {
		rest = append(rest, l)
	}
	l.mark = mark
	for _, l.slot = range inside {
		marked = append(marked, l)
	}
	return marked, rest
}

// A rank orders the lines that want pay for the same minute of a unit. The lowest gets it, so each flag outweighs those above it.
type rank uint8

const (
	notCommitted rank = 1 << iota // the committed row of that minute lacks the unit
	notOwner                      // the booking was another crew's by then
	notHeld                       // the booking doesn't hold that minute in the end
)

// claims returns what the booking's crews had, which wants pay, and what else they may have had until now.
func (s story) claims(now minute) (lines []line) {
	turns, names := s.turns(now), s.names()
	var held []slot
	if len(s.rows) > 0 {
		held = s.rows[len(s.rows)-1].slots
	}
	for i, m := range turns[:len(turns)-1] {
		first, row := len(lines), cmp.Or(s.rowAt(m, anybody), &row{labels: s.booked})
		add := func(name, unit, mark string) {
			if slices.ContainsFunc(lines[first:], func(l line) bool { return l.unit == unit && (l.labels[owner] == name || mark == heldUnseen) }) {
				return
			}
			l := line{slot: slot{unit, m, turns[i+1]}, booking: s.record, labels: s.labels(name, m), mark: mark, told: s.lastCertain(name, m) >= 0}
			if !slices.Contains(unitsAt(row.slots, m), unit) {
				l.rank |= notCommitted
			}
			l.waits = l.rank&notCommitted != 0 || l.labels[incident] != row.labels[incident]
			if name != row.labels[owner] {
				l.rank |= notOwner
			}
			if !slices.Contains(unitsAt(held, m), unit) {
				l.rank |= notHeld
			}
			lines = append(lines, l)
		}
		for _, name := range names {
			var versions [][]string
			if m < now {
				versions = s.versions(name, m)
			}
			for _, unit := range s.units(name, m) {
				lacks := func(units []string) bool { return !slices.Contains(units, unit) }
				if slices.ContainsFunc(versions, lacks) || m < now && (s.mayDiffer(crew, name, m) || s.mayDiffer(incident, name, m)) {
					add(name, unit, inDoubt)
				} else {
					add(name, unit, "")
				}
			}
			for _, unit := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(versions...)))) {
				add(name, unit, s.markOf(name, unit, m))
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
	byUnit := t.settle(maps.Values(t.records), max(minuteOf(now), t.last))
	for unit := range t.closed.lines {
		if byUnit[unit] == nil {
			byUnit[unit] = []line{}
		}
	}
	lines = make([]Line, 0, len(t.records))
	for _, unit := range slices.Sorted(maps.Keys(byUnit)) {
		for _, l := range joined(t.closed.keep(unit, byUnit[unit])) {
			lines = append(lines, Line{
				Booking: l.booking.id, Request: l.booking.request, Resource: unit, Owner: l.labels[owner], Crew: l.labels[crew], Incident: l.labels[incident],
				Start: l.start.time(), End: l.end.time(), Paid: l.isPaid(), Mark: l.mark,
			})
		}
		delete(byUnit, unit)
	}
	return lines
}

// settle returns the lines of some bookings by unit, as the log so far has them.
func (t *Sheet) settle(records iter.Seq[*record], now minute) map[string][]line {
	byUnit := map[string][]line{}
	for b := range records {
		for _, l := range t.story(b).claims(now) {
			byUnit[l.unit] = append(byUnit[l.unit], l)
		}
	}
	for unit, claims := range byUnit {
		byUnit[unit] = paidOnce(claims, t.fleet.outages(unit))
	}
	t.compareBookingsOfRequests(byUnit)
	return byUnit
}

// paidOnce settles the claims to one unit. Rule 7: each minute is paid once, and first to the booking that holds it in the end.
func paidOnce(claims []line, outages []slot) (lines []line) {
	slices.SortFunc(claims, func(a, b line) int { return cmp.Or(cmp.Compare(a.rank, b.rank), compareLines(a, b)) })
	var paid []slot
	for _, l := range claims {
		if !l.isPaid() {
			lines = append(lines, l)
			continue
		}
		taken, free := []line(nil), []line{l}
		if l.rank >= notOwner { // the booking rules keep the others apart
			taken, free = l.markDuring(paid, shownThenLost)
		}
		lines = append(lines, taken...)
		for _, l := range free {
			out, in := l.markDuring(outages, outOfService)
			lines, paid = append(append(lines, out...), in...), append(paid, l.slot)
		}
	}
	return lines
}

// compareBookingsOfRequests follows rule 10. The booking rules give a request one booking, but only as its writes commit.
func (t *Sheet) compareBookingsOfRequests(byUnit map[string][]line) {
	byNumber := map[string][]line{} // the paid lines of each request that has one which no row bears out
	for _, lines := range byUnit {
		for _, l := range lines {
			if l.isPaid() && l.waits {
				byNumber[t.numberOf(l.booking)] = nil
			}
		}
	}
	for _, lines := range byUnit {
		for _, l := range lines {
			if others, ok := byNumber[t.numberOf(l.booking)]; ok && l.isPaid() {
				byNumber[t.numberOf(l.booking)] = append(others, l)
			}
		}
	}
	for unit, lines := range byUnit {
		var compared []line
		for _, l := range lines {
			if others := byNumber[t.numberOf(l.booking)]; len(others) > 1 {
				compared = append(compared, l.beside(others, lines)...)
			} else {
				compared = append(compared, l)
			}
		}
		byUnit[unit] = compared
	}
}

// numberOf returns the key of a booking's request. A book may give that as the id of another.
func (t *Sheet) numberOf(b *record) string {
	b = cmp.Or(t.records[b.asked], b)
	return fold.Key(cmp.Or(b.asked, b.request, b.id))
}

// beside marks a paid line where another booking of its request is paid too. It only lists a booking that was made for a crew
// while that was already being shown a waiting book of its own, and that the crew has had no word of.
// A unit that another booking was shown stays paid, since that one has had to give way.
func (l line) beside(sameNumber, sameUnit []line) []line {
	var both, instead []slot
	contests := func(o line) bool { return o.booking != l.booking && o.start < l.end && l.start < o.end }
	for _, o := range sameNumber {
		a, b := l.booking, o.booking
		if !l.isPaid() || !contests(o) {
			continue
		}
		sameRequest := fold.Same(l.labels[incident], o.labels[incident]) || fold.Same(a.booked[incident], b.booked[incident]) || strings.Contains(a.asked+b.asked, ":")
		switch {
		case !sameRequest || !l.waits && !o.waits:
		case !l.waits && !l.told && o.told && o.end <= b.decided && l.labels[owner] == o.labels[owner] && !a.made.Before(b.made) && !slices.ContainsFunc(sameUnit, contests):
			instead = append(instead, o.slot)
		default:
			both = append(both, o.slot)
		}
	}
	lines, rest := l.markDuring(instead, heldUnseen)
	for _, l := range rest {
		marked, plain := l.markDuring(both, cmp.Or(l.mark, inDoubt))
		lines = append(append(lines, marked...), plain...)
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
	s, last := t.story(t.records[booking]), labels{}
	for _, m := range s.turns(dawn) {
		if l := s.labels(s.owner(m), m); m == dawn || l != last {
			periods, last = append(periods, Period{m.time(), l[owner], l[crew], l[incident]}), l
		}
	}
	return periods
}
