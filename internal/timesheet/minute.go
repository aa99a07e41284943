package timesheet

import (
	"iter"
	"slices"
)

// units returns what a crew has in a minute. Rule 5: that is its latest word while that holds, and otherwise the committed row.
func (s *story) units(name string, m minute) []string {
	if w := s.holdingWord(theSlots, name, m); w != nil {
		return s.unitsBy(w, name, m)
	}
	return s.committedUnits(name, m)
}

// committedUnits returns what the row that was committed by a minute gives a crew then.
func (s *story) committedUnits(name string, m minute) []string {
	if r := s.rowAt(m, anybody); r != nil && r.labels[owner] == name {
		return unitsAt(r.slots, m)
	}
	return nil
}

// label returns the owner, crew or incident under which a crew works in a minute. Rule 6: each goes by itself, as the units do.
func (s *story) label(label aspect, name string, m minute) string {
	if w := s.holdingWord(label, name, m); w != nil {
		return w.labels[label]
	} else if r := s.rowAt(m, name); r != nil {
		return r.labels[label]
	}
	for w := range s.wordsBack(label, name, m) { // the crew has no row, as when its book was lost
		if !w.withdrawn {
			return w.labels[label]
		}
	}
	if r := s.rowAt(m, anybody); r != nil {
		return r.labels[label]
	}
	return s.booked[label]
}

func (s *story) owner(m minute) string { return s.label(owner, anybody, m) }

func (s *story) labels(name string, m minute) labels {
	return labels{name, s.label(crew, name, m), s.label(incident, name, m)}
}

// anybody stands for a name where it doesn't matter whose a word or a row is.
const anybody = ""

// holdingWord returns a crew's latest word about an aspect of a minute if that holds, or else nil.
// A word that is withdrawn by then makes way for the one before it.
func (s *story) holdingWord(a aspect, name string, m minute) *word {
	for w := range s.wordsBack(a, name, m) {
		if s.holds(w, a, m) {
			return w
		} else if !w.withdrawn || m < w.committed {
			break
		}
	}
	return nil
}

// wordsBack yields the words about an aspect that count for a crew in a minute, the latest first.
func (s *story) wordsBack(a aspect, name string, m minute) iter.Seq[*word] {
	return func(yield func(*word) bool) {
		for i := len(s.words) - 1; i >= 0; i-- {
			if w := &s.words[i]; w.speaks(a, name, m) && w.counts(m) && !yield(w) {
				return
			}
		}
	}
}

// counts reports whether a word may decide pay in a minute. If not, it is only listed.
func (w *word) counts(m minute) bool { return w.countFrom <= m && !w.elsewhere }

// speaks reports whether a word tells a crew about an aspect of a minute.
func (w *word) speaks(a aspect, name string, m minute) bool {
	return w.gives.has(a) && w.from <= m && (name == anybody || name == w.to || w.correctsForAll(a, m))
}

// correctsForAll reports whether a word has corrected an aspect of a minute, whoever had the booking then.
// Only a dispatcher can change the units of another crew.
func (w *word) correctsForAll(a aspect, m minute) bool {
	return w.corrects && m < minuteOf(w.made) && (w.dispatcher || a != theSlots)
}

// unitsBy returns what a word gives a crew in a minute. Corrected time goes to whoever owned the booking then.
func (s *story) unitsBy(w *word, name string, m minute) []string {
	if w.correctsForAll(theSlots, m) && s.owner(m) != name {
		return nil
	}
	return unitsAt(w.slots, m)
}

// holds reports whether a word was still waiting in a minute, and no later write of another author had committed a change of that aspect.
// No such commit brings back a crew that has stopped work, and one that leaves the booking with another crew is no news for this one.
func (s *story) holds(w *word, a aspect, m minute) bool {
	return m < w.committed && (w.stops || !slices.ContainsFunc(s.rows, func(r row) bool {
		news := r.labels[owner] == w.to || r.changes.has(owner)
		return news && r.changes.has(a) && (r.by != w.by || w.final <= m) && r.by != w.to && r.made.After(w.made) && minuteOf(r.committed) <= m
	}))
}

// rowAt returns the last row of an owner that was committed by a minute, or nil.
func (s *story) rowAt(m minute, name string) *row {
	for i := len(s.rows) - 1; i >= 0; i-- {
		if r := &s.rows[i]; minuteOf(r.committed) <= m && (name == anybody || r.labels[owner] == name) {
			return r
		}
	}
	return nil
}

// turns returns every minute at which the functions above can give another answer than in the minute before, in order.
func (s *story) turns(more ...minute) []minute {
	edges := func(slots []slot) {
		for _, s := range slots {
			more = append(more, s.start, s.end)
		}
	}
	for _, r := range s.rows {
		more = append(more, minuteOf(r.committed))
		edges(r.slots)
	}
	for _, w := range s.words {
		more = append(more, w.from, w.countFrom, minuteOf(w.made), w.final, w.committed)
		edges(w.slots)
	}
	slices.Sort(more)
	return slices.Compact(more)
}

// names returns everybody who has had the booking, by a row or a word.
func (s *story) names() (names []string) {
	for _, r := range s.rows {
		names = append(names, r.labels[owner])
	}
	for _, w := range s.words {
		names = append(names, w.to)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == anybody })
}
