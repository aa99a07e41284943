package timesheet

import (
	"cmp"
	"slices"
)

// closedTime is the sheet of the time that has been archived. Rule 11: each part is as the log had it at the archive that closed it.
type closedTime struct {
	before minute
	lines  map[string][]line // by unit
}

// close settles the time that an archive adds.
func (t *Sheet) close(before minute) {
	season := slot{start: t.closed.before, end: before}
	if season.isEmpty() {
		return
	} else if t.closed.lines == nil {
		t.closed.lines = map[string][]line{}
	}
	open := func(yield func(*record) bool) {
		for _, b := range t.records {
			if b.reaches(season.start) && !yield(b) {
				return
			}
		}
	}
	for unit, lines := range t.settle(open, t.last) {
		for _, l := range lines {
			closed, _ := l.markDuring([]slot{season}, l.mark)
			t.closed.lines[unit] = append(t.closed.lines[unit], closed...)
		}
	}
	t.closed.before = before
}

// reaches reports whether any row or word of the booking has time from a minute on.
func (b *record) reaches(m minute) bool {
	later := func(s slot) bool { return s.end > m }
	return slices.ContainsFunc(b.rows, func(r row) bool { return slices.ContainsFunc(r.slots, later) }) ||
		slices.ContainsFunc(b.said, func(w word) bool { return slices.ContainsFunc(w.slots, later) })
}

// keep puts the closed lines of a unit in place of those that the whole log gives for that time. The season may have been billed,
// so what the later commits say of it can only mark its lines, and list others.
func (c closedTime) keep(unit string, whole []line) (lines []line) {
	if c.before == dawn {
		return whole
	}
	closed := map[*record][]line{}
	for _, l := range c.lines[unit] {
		closed[l.booking] = append(closed[l.booking], l)
	}
	borneOut := map[*record][]line{}
	for _, l := range whole {
		mark := l.mark
		if l.isPaid() {
			mark = shownThenLost
		}
		late, open := l.markDuring([]slot{{end: c.before}}, mark)
		if lines = append(lines, open...); late == nil {
			continue
		} else if l.mark == "" {
			borneOut[l.booking] = append(borneOut[l.booking], l)
		}
		_, news := late[0].markDuring(timeOf(closed[l.booking], func(o line) bool { return o.labels[owner] == l.labels[owner] }), "")
		lines = append(lines, news...)
	}
	for _, l := range c.lines[unit] {
		mark := l.mark
		l.mark = cmp.Or(mark, inDoubt)
		same, other := l.markDuring(timeOf(borneOut[l.booking], func(o line) bool { return o.labels == l.labels }), mark)
		lines = append(append(lines, same...), other...)
	}
	return lines
}

// timeOf returns the slots of the lines that pass a test.
func timeOf(lines []line, test func(line) bool) (slots []slot) {
	for _, l := range lines {
		if test(l) {
			slots = append(slots, l.slot)
		}
	}
	return slots
}
