package timesheet

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A story is a booking's record with its words in the order of their making, each addressed to the crew that it is for.
type story struct {
	*record
	rows  []row
	words []word
}

func (b *record) story() story {
	s := story{record: b}
	for _, w := range inOrderOfMaking(withRetriesJoined(b.said)) {
		s.rows = b.rows[:w.rowsBefore] // its author knew of no later one
		s.hear(w)
	}
	s.rows = b.rows
	return s
}

// withRetriesJoined makes one write of all its copies. That has waited only until the first of them committed, and
// the answer that was given first counts until the next was given.
func withRetriesJoined(said []word) []word {
	words := slices.Clone(said)
	for i, w := range said {
		for _, twin := range said {
			if w.write == "" || twin.write != w.write || twin.countFrom == never {
				continue
			}
			if words[i].committed = min(words[i].committed, twin.committed); twin.gives != 0 && twin.made.Before(w.made) {
				words[i] = words[i].retriedAt(minuteOf(w.made))
			}
		}
	}
	return words
}

// inOrderOfMaking goes by the clocks, except where the order is known without them: a book comes before its edits, and
// the writes of one client come by their counters.
func inOrderOfMaking(words []word) []word {
	if len(words) < 2 {
		return words
	}
	type placed struct {
		word
		client  string
		counter uint64
		at      time.Time
	}
	places := make([]placed, len(words))
	for i, w := range words {
		places[i] = placed{word: w, client: w.write, at: w.made}
		if colon := strings.LastIndexByte(w.write, ':'); colon >= 0 {
			if n, err := strconv.ParseUint(w.write[colon+1:], 10, 64); err == nil {
				places[i].client, places[i].counter = w.write[:colon], n
			}
		}
	}
	for i := range places {
		p := &places[i]
		for j := range places {
			if q := &places[j]; q.client != "" && q.client == p.client && q.counter >= p.counter && q.by == p.by && q.made.Before(p.at) {
				p.at = q.made
			}
		}
		if p.books {
			p.at = time.Time{}
		}
	}
	slices.SortStableFunc(places, func(p, q placed) int {
		if order := p.at.Compare(q.at); order != 0 || p.client != q.client {
			return order
		}
		return cmp.Or(cmp.Compare(p.counter, q.counter), p.made.Compare(q.made))
	})
	for i, p := range places {
		words[i] = p.word
	}
	return words
}

// hear adds the next word, for whom it is meant.
func (s *story) hear(w word) {
	now := minuteOf(w.made)
	if w.dispatcher {
		// Rule 4. A dispatcher can tell the crew at once only where that is. From elsewhere, her edit counts from its commit.
		if w.to = s.owner(now); w.to != w.by && !w.corrects && s.lastSiteOf(w.to) != w.site {
			w.countFrom = never
		}
	} else if !s.mayOwn(w.to) {
		return
	}
	w.certain = w.certain && (w.to == w.by || w.by == "")
	if w.acknowledges && slices.ContainsFunc(s.rows, func(r row) bool { return minuteOf(r.committed) <= now && slices.Equal(r.slots, w.slots) }) {
		w.from, w.committed = now, now // it shows a committed row, and so says nothing that the rows don't
	}
	if heir := w.labels[owner]; w.gives.has(owner) && heir != w.to {
		// A handover leaves one crew with nothing, and tells the other what the first had.
		for _, label := range []aspect{crew, incident} {
			if !w.gives.has(label) && !w.corrects {
				w.set(label, s.label(label, w.to, now))
			}
		}
		left := w
		left.gives, left.slots, left.corrects = only(theSlots), nil, false
		s.words = append(s.words, left)
		w.to, w.certain = heir, heir == w.by
	}
	s.words = append(s.words, w)
}

// lastSiteOf returns where a crew had its latest word.
func (s *story) lastSiteOf(name string) string {
	for _, w := range slices.Backward(s.words) {
		if w.to == name && w.countFrom != never {
			return w.site
		}
	}
	return ""
}

// mayOwn reports whether a name was ever given the booking, if only by an answer.
func (s *story) mayOwn(name string) bool {
	return name == s.booked[owner] ||
		slices.ContainsFunc(s.record.rows, func(r row) bool { return r.labels[owner] == name }) ||
		slices.ContainsFunc(s.words, func(w word) bool { return w.to == name })
}
