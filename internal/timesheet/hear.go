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
	rows    []row
	words   []word
	inTouch map[string][]minute // as in the Sheet
}

func (t *Sheet) story(b *record) story {
	s, said := story{record: b, inTouch: t.inTouch}, withFirstAnswersDated(b.said)
	for _, w := range said {
		t.fleet.respell(w.slots)
	}
	if len(said) > 1 {
		said = withCopiesInOrder(inOrderOfMaking(withRetriesJoined(s.untilHeard(said))))
	}
	for _, w := range said {
		s.rows = b.rows[:w.rowsBefore] // its author knew of no later one
		s.hear(w)
	}
	s.rows = b.rows
	return s
}

// withFirstAnswersDated takes a write to have been answered when it was made. If its first copy is lost, the log has that answer only from a ticket.
func withFirstAnswersDated(said []word) []word {
	words := slices.Clone(said)
	for i, w := range said {
		earlier := func(o word) bool { return o.write == w.write && o.answered.Before(w.answered) }
		if w.answered.Sub(w.made) > promptly && !slices.ContainsFunc(said, earlier) {
			made := w.made.Add(time.Minute - time.Second) // a ticket has only the minute, and nothing in that is known to be newer
			words[i].made, words[i].answered, words[i].waited = made, made, true
		}
	}
	return words
}

// untilHeard lets a word go on waiting past its commit, until the next acknowledgement or the next sign that its site is in touch.
// Its write may have left on a stick or a laptop, with no answer coming back. Only a late acknowledgement suggests that,
// and it matters only to a crew that has been at that site. An heir may never have been.
func (s *story) untilHeard(said []word) []word {
	words := slices.Clone(said)
	for i, w := range said {
		crewWasThere := func(o word) bool {
			return !o.dispatcher && o.by == o.to && o.site == w.site && minuteOf(o.answered) < w.committed
		}
		if !w.waited || w.gives.has(owner) || !slices.ContainsFunc(said, crewWasThere) {
			continue
		}
		heard := never
		for _, later := range said[i+1:] {
			if at := minuteOf(later.made); later.acknowledges && at >= w.committed {
				heard = min(heard, at)
			}
		}
		if heard == never {
			continue
		}
		_, next := s.signsAround(w.site, w.committed)
		words[i].committed = min(heard, next)
	}
	return words
}

// signsAround returns the last minute before m in which a site has been in touch, or dawn, and the first from m on, or never.
func (s *story) signsAround(site string, m minute) (last, next minute) {
	signs := s.inTouch[site]
	i, _ := slices.BinarySearch(signs, m)
	if last, next = dawn, never; i > 0 {
		last = signs[i-1]
	}
	if i < len(signs) {
		next = signs[i]
	}
	return last, next
}

// withRetriesJoined makes one write of all its copies.
func withRetriesJoined(said []word) []word {
	words, copies := slices.Clone(said), map[string][]*word{}
	for i, w := range said {
		if w.write != "" && w.countFrom != never {
			copies[w.write] = append(copies[w.write], &said[i])
		}
	}
	for i := range words {
		w := &words[i]
		for _, other := range copies[w.write] {
			w.final = min(w.final, other.final)
			switch later := !other.answered.Before(w.answered); {
			case later && w.dispatcher: // the crew is shown this copy wherever the dispatcher has gone
			// If the clocks don't say which came first, a crew that has stopped work is taken to stay so.
			case later && other.refused != dawn && !(w.pending && other.pending) && (other.answered.After(w.answered) || !w.stops):
				w.committed, w.withdrawn = min(w.committed, other.refused), true
			case later: // the crew could hear the outcome where it had gone to
				w.committed = min(w.committed, other.committed)
			case other.gives != 0 || w.from >= minuteOf(other.made):
				*w = w.retriedAt(w.answered)
			default: // it has spoken of the past from the first, and the crew had nothing in between
				w.slots = without(w.slots, minuteOf(other.answered), minuteOf(w.answered))
			}
			// Nobody knows which answer has reached the crew, unless all were granted and the log says which came last.
			tied := other.answered.Equal(w.answered) && !slices.Equal(other.slots, said[i].slots)
			w.certain = w.certain && other.certain && other.refused == dawn && !tied
		}
	}
	return words
}

// inOrderOfMaking goes by the clocks, and within a second by the commits. But some of the order is known without clocks:
// a book comes before its edits, and the writes of one client come by their counters.
func inOrderOfMaking(said []word) (words []word) {
	type place struct {
		*word
		client  string // empty if its id has no counter
		counter uint64
		at      time.Time
	}
	places := make([]place, len(said))
	for i := range said {
		w := &said[i]
		if places[i] = (place{word: w, at: w.made.Add(time.Duration(i))}); w.books {
			places[i].at = places[i].at.AddDate(-1000, 0, 0)
		} else if colon := strings.LastIndexByte(w.write, ':'); colon >= 0 {
			if n, err := strconv.ParseUint(w.write[colon+1:], 10, 64); err == nil {
				places[i].client, places[i].counter = w.write[:colon]+" "+w.by, n
			}
		}
	}
	slices.SortFunc(places, func(p, q place) int {
		return cmp.Or(strings.Compare(p.client, q.client), cmp.Compare(p.counter, q.counter), p.at.Compare(q.at))
	})
	for i := len(places) - 2; i >= 0; i-- {
		if p, next := &places[i], places[i+1]; p.client != "" && p.client == next.client && next.at.Before(p.at) {
			p.at = next.at
		}
	}
	slices.SortStableFunc(places, func(p, q place) int { return p.at.Compare(q.at) })
	for _, p := range places {
		words = append(words, *p.word)
	}
	return words
}

// withCopiesInOrder sorts neighbouring copies of one write by their answers. A ticket gives them the same time of making.
func withCopiesInOrder(words []word) []word {
	for start, end := 0, 0; start < len(words); start = end {
		for end++; end < len(words) && words[end].write != "" && words[end].write == words[start].write; {
			end++
		}
		slices.SortStableFunc(words[start:end], func(a, b word) int { return a.answered.Compare(b.answered) })
	}
	return words
}

// hear adds the next word, for whom it is meant.
func (s *story) hear(w word) {
	now := minuteOf(w.made)
	if w.dispatcher {
		// Rule 4. A dispatcher can tell the crew at once only where that is. From elsewhere, her edit counts from its commit.
		there := s.viewOf(w)
		w.to = there.labels[owner]
		w.elsewhere = w.to != w.by && !w.corrects && s.siteOf(w.to, minuteOf(w.answered)) != w.site
		for _, name := range there.formerOwners {
			if listed := w; name != w.to && w.gives.has(theSlots) && !w.gives.has(owner) && !w.corrects {
				listed.to, listed.countFrom, listed.certain = name, never, false
				s.words = append(s.words, listed)
			}
		}
	} else if !s.mayOwn(w.to) {
		return
	}
	w.certain = w.certain && (w.to == w.by || w.by == "")
	if w.to == w.by && w.gives != 0 && w.countFrom != never {
		for i := range s.words {
			if d := &s.words[i]; d.elsewhere && d.to == w.to && d.site == w.site && now < d.committed { // the crew has come to where it waits
				d.elsewhere, d.countFrom = false, max(d.countFrom, now)
			}
		}
	}
	if told := w; w.acknowledges && w.gives != only(theSlots) { // its labels count even if its slots are no news
		told.gives, told.slots, told.acknowledges = w.gives&^only(theSlots), nil, false
		s.words, w.gives = append(s.words, told), only(theSlots)
	}
	shows := func(r row) bool {
		return minuteOf(r.committed) <= now && r.labels[owner] == w.to && slices.Equal(r.slots, w.slots)
	}
	if w.acknowledges && slices.ContainsFunc(s.rows, shows) && !s.viewOf(w).awaits(w.to, w.slots) {
		w.from, w.committed = now, now // it says nothing that the rows don't
	}
	var doubts []word
	for _, label := range []aspect{crew, incident} {
		if w.gives.has(owner) && !w.gives.has(label) && !w.corrects {
			doubts = append(doubts, s.otherLabels(w, label)...)
		}
	}
	if heir := w.labels[owner]; w.gives.has(owner) && heir != w.to {
		// A handover leaves one crew with nothing, and tells the other what the first had.
		for _, label := range []aspect{crew, incident} {
			if !w.gives.has(label) && !w.corrects {
				w.set(label, s.viewOf(w).labels[label])
			}
		}
		left := w
		left.gives, left.slots, left.corrects = only(theSlots), nil, false
		s.words = append(s.words, left)
		w.to, w.certain = heir, heir == w.by
	}
	s.words = append(append(s.words, w), doubts...)
}

// otherLabels returns, as words that are only listed, what a handover may have passed on instead. Its site may have gone dark
// before a row came, and has also shown the waiting words that decide no pay.
func (s *story) otherLabels(handover word, label aspect) (listed []word) {
	list := func(l labels) {
		w := handover
		w.to, w.gives, w.labels, w.countFrom, w.certain = w.labels[owner], only(label), l, never, false
		listed = append(listed, w)
	}
	now := minuteOf(handover.answered)
	inTouch, _ := s.signsAround(handover.site, now+1)
	for i, r := range s.rows {
		if at := minuteOf(r.committed); handover.waited && r.changes.has(label) && inTouch < at && at <= now {
			list(s.rows[i-1].labels)
		}
	}
	for _, d := range s.words {
		if d.countFrom == never && d.gives.has(label) && d.site == handover.site && inTouch < d.committed {
			list(d.labels)
		}
	}
	return listed
}

// A view is a booking as one site shows it.
type view struct {
	labels       labels
	formerOwners []string // whom it may show as the owner instead, since the log doesn't say when a site went dark
	waiting      []word
}

// awaits reports whether a word that waits at the site gives a crew some slots.
func (v view) awaits(name string, slots []slot) bool {
	return slices.ContainsFunc(v.waiting, func(w word) bool { return w.to == name && w.gives.has(theSlots) && slices.Equal(w.slots, slots) })
}

// viewOf returns what the site of a word showed when that was given. A site shows the words that wait there,
// on top of the last row that had committed when the first of them began to wait.
func (s *story) viewOf(w word) view {
	now := minuteOf(w.answered)
	dark, waiting := now, []word(nil)
	inTouch, _ := s.signsAround(w.site, now+1)
	if w.committed <= now {
		inTouch = never
	}
	for _, d := range s.words {
		if d.site == w.site && d.countFrom != never && minuteOf(d.answered) <= now && now < d.committed {
			dark, waiting = min(dark, minuteOf(d.answered)), append(waiting, d)
		}
	}
	v := view{labels: s.booked, waiting: waiting}
	for _, r := range s.rows {
		if at := minuteOf(r.committed); at <= dark {
			knows := func(d word) bool {
				return d.to == v.labels[owner] && d.acknowledges && len(d.slots) == 0 && minuteOf(d.made) >= at
			}
			if r.changes.has(owner) && at > inTouch && !slices.ContainsFunc(s.words, knows) {
				v.formerOwners = append(v.formerOwners, v.labels[owner])
			}
			v.labels = r.labels
		}
	}
	for _, d := range waiting {
		for label := range theSlots {
			if d.gives.has(label) {
				v.labels[label] = d.labels[label]
			}
		}
	}
	return v
}

// siteOf returns where a crew had last been given a word by a minute.
func (s *story) siteOf(name string, m minute) string {
	for _, w := range slices.Backward(s.words) {
		if w.to == name && minuteOf(w.answered) <= m && !w.elsewhere && w.countFrom != never {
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
