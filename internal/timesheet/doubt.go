package timesheet

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// lastCertain returns the index of the last word about a minute's units that a crew has had for certain, or -1.
func (s *story) lastCertain(name string, m minute) int {
	for i := len(s.words) - 1; i >= 0; i-- {
		if w := &s.words[i]; w.certain && w.to == name && w.speaks(theSlots, name, m) && w.counts(m) {
			return i
		}
	}
	return -1
}

// settled returns when an aspect of a minute was last corrected for all crews, or -1. That ends the doubt about whatever had committed.
func (s *story) settled(a aspect, m minute) minute {
	for i := len(s.words) - 1; i >= 0; i-- {
		if w := &s.words[i]; w.speaks(a, anybody, m) && w.counts(m) && w.correctsForAll(a, m) {
			return minuteOf(w.made)
		}
	}
	return -1
}

// versions returns each list of units that a crew may have gone by in a minute, which may be empty.
// Rule 8: that is the last word that it has had for certain, and every word and row since.
func (s *story) versions(name string, m minute) (versions [][]string) {
	first, since, settled := s.lastCertain(name, m), time.Time{}, s.settled(theSlots, m)
	if first >= 0 {
		since = s.words[first].made
	}
	for w := range s.wordsSince(max(first, 0), name) {
		if w.committed <= settled {
			continue
		}
		if first < 0 && w.books && !w.granted && w.to == name && (w.by == name || w.waited) && minuteOf(w.answered) <= m {
			versions = append(versions, nil) // it may never have heard that the book was granted
		}
		if !w.speaks(theSlots, name, m) {
			continue
		}
		if w.final <= m && m < w.committed { // the crew may have read the result elsewhere
			versions = append(versions, s.committedUnits(name, m))
		}
		// A change may have been read before it was acknowledged. But whatever it takes away, a word or a row says from when.
		if units := s.unitsBy(w, name, m); units != nil || !w.acknowledges || w.counts(m) {
			versions = append(versions, units)
		}
	}
	hasHadIt := first >= 0
	for i, r := range s.rows {
		switch at := minuteOf(r.committed); {
		case at < minuteOf(since) || at > m || at <= settled:
		case r.by == name && (r.committed.Before(since) || s.passesBy(i)):
		case r.labels[owner] == name:
			versions, hasHadIt = append(versions, unitsAt(r.slots, m)), true
		case hasHadIt && r.changes.has(owner):
			versions = append(versions, nil)
		}
	}
	return versions
}

// wordsSince yields the words from one of a crew's on. It adds those of others that were made earlier and answered later, as a retry can be.
func (s *story) wordsSince(first int, name string) iter.Seq[*word] {
	return func(yield func(*word) bool) {
		for i := range s.words {
			if w := &s.words[i]; (i >= first || w.by != name && w.answered.After(s.words[first].answered)) && !yield(w) {
				return
			}
		}
	}
}

// passesBy reports whether its author's next write has replaced a row at once, or was already waiting at the same site.
// The words then say what that author went by.
func (s *story) passesBy(i int) bool {
	if i+1 == len(s.rows) {
		return false
	}
	r, next := s.rows[i], s.rows[i+1]
	return next.by == r.by && (minuteOf(next.committed) <= minuteOf(r.committed) || next.site == r.site && next.made.Before(r.committed))
}

// mayDiffer reports whether a crew may have gone by another crew or incident in a minute than the sheet has. Rule 9.
func (s *story) mayDiffer(label aspect, name string, m minute) bool {
	has, settled := s.label(label, name, m), s.settled(label, m)
	firstWord, firstRow, known := s.lastKnown(label, name, m)
	differs := func(l labels, committed minute) bool { return l[label] != has && committed > settled }
	if w, r := s.holdingWord(label, name, m), s.rowAt(m, name); w != nil && r != nil && w.final <= m && r.labels[label] != has {
		return true // the crew may have read the result elsewhere
	}
	for w := range s.wordsSince(firstWord, name) {
		if w.speaks(label, name, m) && differs(w.labels, w.committed) {
			return true
		}
	}
	return !known && s.booked[owner] == name && differs(s.booked, dawn) ||
		slices.ContainsFunc(s.rows[firstRow:], func(r row) bool {
			return r.labels[owner] == name && minuteOf(r.committed) <= m && differs(r.labels, minuteOf(r.committed))
		})
}

// lastKnown returns the indexes of the first word and the first row that a crew may have taken a label from,
// and whether it has known that for certain since the book. No answer shows labels, but a change does.
func (s *story) lastKnown(label aspect, name string, m minute) (firstWord, firstRow int, known bool) {
	for i := len(s.words) - 1; i >= 0; i-- {
		switch w := &s.words[i]; {
		case w.to != name || !w.certain || !w.counts(m):
		case w.speaks(label, name, m) && w.refused == dawn:
			return i, w.rowsBefore, true
		case w.acknowledges && !w.waited:
			return i, max(w.rowsBefore-1, 0), true
		case w.acknowledges: // its site may have lacked any row, but has shown the words that waited there
			for j := i - 1; j >= 0; j-- {
				if d := &s.words[j]; d.site == w.site && d.committed > minuteOf(w.made) && !d.pending && d.counts(m) && d.speaks(label, name, m) {
					return j, d.rowsBefore, true
				}
			}
		}
	}
	return 0, 0, false
}

// markOf says why a crew is not paid for a unit that it may have gone by.
func (s *story) markOf(name, unit string, m minute) string {
	has := func(r row) bool { return r.labels[owner] == name && slices.Contains(unitsAt(r.slots, m), unit) }
	for i := 1; i < len(s.rows); i++ {
		if has(s.rows[i-1]) && !has(s.rows[i]) && s.rows[i].by != name {
			return takenUnseen
		}
	}
	gave := func(w word) bool { return !w.acknowledges && slices.Contains(unitsAt(w.slots, m), unit) }
	if len(s.rows) > 0 && has(s.rows[len(s.rows)-1]) && has(*cmp.Or(s.rowAt(m, anybody), &row{})) && !slices.ContainsFunc(s.words, gave) {
		return heldUnseen
	}
	return shownThenLost
}
