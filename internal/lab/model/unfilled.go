package model

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"emberline/client"
)

// A want is what one owner needs under a request's number.
type want struct {
	client.Unfilled          // it has no needs once it is withdrawn
	spelling        string   // of its incident, if it was withdrawn or moved away and has no labels
	movedTo         *labels  // if it has been given another incident or owner
	words           []spoken // that have counted
}

// An ownedRequest names a want.
type ownedRequest struct {
	request
	owner string
}

// spoken is a write that has said what a request needs. A release has cut that at some minute, and any other has replaced it.
type spoken struct {
	edit
	author string
	until  minute
}

const always = minute(math.MaxInt64)

func (m *Model) keyOf(b *booking, l labels) ownedRequest {
	return ownedRequest{request{m.fleet.fold(l.incident), m.numberOf(b)}, l.owner}
}

// setWant is how wants change, so that a plan's trial can be undone.
func (m *Model) setWant(key ownedRequest, w want) {
	if was, had := m.wants[key]; m.trial != nil && had {
		m.undoWants = append(m.undoWants, func() { m.wants[key] = was })
	} else if m.trial != nil {
		m.undoWants = append(m.undoWants, func() { delete(m.wants, key) })
	}
	if m.wants[key] = w; w.Needs != nil {
		b := m.record(w.Booking)
		if was := b.listedUnder; m.trial != nil {
			m.undoWants = append(m.undoWants, func() { b.listedUnder = was })
		}
		b.listedUnder = key
	}
}

// labelsOfRequest returns the labels under which the request of a booking now is.
func (m *Model) labelsOfRequest(b *booking) labels {
	if w := m.wants[m.record(b.id).listedUnder]; w.Booking == b.id && w.reaches(m.open) && b.status != active {
		return labels{owner: w.Owner, crew: w.Crew, incident: w.Incident}
	}
	l := b.labels
	for moves := 0; moves < 8 && b.status != active && m.wants[m.keyOf(b, l)].movedTo != nil; moves++ {
		l = *m.wants[m.keyOf(b, l)].movedTo
	}
	return l
}

func (w want) reaches(now minute) bool {
	return slices.ContainsFunc(w.Needs, func(n client.Need) bool { return minuteOf(n.End) > now })
}

func leavesWant(cause client.Cause) bool {
	return slices.Contains(slotCauses, cause) || cause == client.Ambiguous || cause == client.Filled
}

// noteWant follows the first write under an id, which has found its booking as it was. A step of a rejected plan has that one's cause.
func (m *Model) noteWant(e *client.Entry, was booking, outcome client.Outcome, cause client.Cause) {
	if b := m.records[targetOf(e.Write)]; b == nil || b.status == noBooking {
		return
	} else if e.Write.Book != nil {
		m.noteBook(e, b, cause)
	} else if by := authorOf(e); by.Rights != crewRights || by.Name == was.owner {
		m.noteWithdrawal(e, &was, outcome)
		m.noteEditOfRequest(e, &was, b, outcome, cause)
		m.noteEditOfPart(e, b, outcome, cause)
	}
}

func (m *Model) noteBook(e *client.Entry, b *record, cause client.Cause) {
	by, key, meant := authorOf(e), m.keyOf(&b.booking, b.labels), b.meant.labels
	elsewhere := m.fleet.fold(meant.incident) != key.incident
	named := cmp.Or(m.records[b.request], new(record))
	repeats := (named.status == active || named.status == cancelled) && by.Rights != crewRights && by.Name != named.owner && (b.owner == by.Name || b.owner == named.owner)
	wants := leavesWant(cause) || m.misjudged || m.forestalls && cause == "no_rights" || cause == "no_rights" && e.Shown != nil && e.Shown.Stands && m.hasRights(by, e.Write)
	wants = wants && e.Write.Book.IfUnfilled == nil
	switch w := m.wants[key]; {
	case b.cancelled && m.isFill(e, b, w):
	case b.cancelled || slices.Contains(b.cancelledBy, b.owner) || slices.Contains(b.cancelledBy, by.Name):
		if wants || cause == cancelledCause || b.status == cancelled {
			m.cutWant(e, b, key, 0)
			for _, d := range m.recalled(b) {
				listed := m.record(m.wants[key].Booking)
				earlier := listed.status == refused && listed.author == b.owner && CountedBefore(listed.id, m.orderID(d.Entry))
				if d.Write.Cancel != nil && d.outcome == client.Applied && d.author() == b.owner && (earlier || !m.wants[key].reaches(m.open)) {
					m.cutWant(d.Entry, b, key, 0)
				}
			}
		}
	case b.status == active && elsewhere:
		m.moveWant(&b.booking, meant, labels{owner: meant.owner, crew: m.wants[m.keyOf(&b.booking, meant)].Crew, incident: b.incident})
	case b.status == active && w.movedTo != nil && b.request != "":
		w.movedTo = nil
		m.setWant(key, w)
	case b.status == active, !wants, cause == client.Filled && (elsewhere && meant.owner != b.owner || repeats || strings.HasPrefix(b.request, "shift:")):
	case cause == client.Filled && elsewhere:
		key = m.keyOf(&b.booking, meant)
		as := listedAs(b, cause)
		as.Incident = cmp.Or(m.wants[key].Incident, m.wants[key].spelling, meant.incident)
		m.askFor(e, b, key, as, e.Write.Book.Needs)
	default:
		if elsewhere && meant.owner == b.owner {
			m.moveWant(&b.booking, meant, b.labels)
		}
		m.askFor(e, b, key, listedAs(b, cause), e.Write.Book.Needs)
	}
}

func (m *Model) noteEditOfRequest(e *client.Entry, was *booking, b *record, outcome client.Outcome, cause client.Cause) {
	w, at := e.Write, m.labelsOfRequest(was)
	old, stored := m.wants[m.keyOf(was, at)]
	if by := authorOf(e).Name; (was.status == refused || was.status == diverted && w.Cancel != nil) && by != was.owner && old.Booking != "" && old.Booking != was.id {
		if triedHerself := m.record(old.Booking).author == by && b.author != by; w.Cancel == nil || !triedHerself {
			return
		}
	}
	if was.owner != b.owner && (was.status != lost || old.reaches(m.open) && old.Booking != b.id) {
		return
	}
	if (stored || was.request != "") && (m.fleet.fold(was.incident) != m.fleet.fold(b.incident) || was.owner != b.owner) {
		to := b.labels
		if was.status != lost {
			to.owner, to.crew = at.owner, old.Crew
		}
		m.moveWant(was, at, to)
		at = to
	}
	key := m.keyOf(was, at)
	old, stored = m.wants[key]
	made := was.status == active || was.status == cancelled
	shown := e.Shown != nil && len(e.Shown.Slots) > 0
	withPlan := e.Result.Cause == client.NotChosen && cause != e.Result.Cause
	switch open := old.reaches(m.open); {
	case made && was.request == "" && !stored && !(w.Cancel != nil && followingLines(e) != nil):
	case w.Release != nil && (outcome == client.Applied || cause == cancelledCause || cause == unknownBooking):
		m.cutWant(e, b, key, max(m.changesFrom(e), 1))
	case w.Cancel != nil && outcome == client.Applied && (!made && was.status != lost || was.owner == authorOf(e).Name || old.Booking == b.id):
		m.cutWant(e, b, key, 0)
	case w.Amend == nil || w.Amend.Needs == nil:
	case shown && b.status == lost && leavesWant(cause):
		m.askFor(e, b, key, listedAs(b, cause), w.Amend.Needs)
	case open && outcome == client.Booked && b.status == active && cause != client.Superseded,
		open && shown && (b.status == lost || b.status == refused) && (cause == unknownBooking || withPlan),
		open && shown && b.status == diverted && (cause == cancelledCause || withPlan):
		m.askFor(e, b, key, old.Unfilled, w.Amend.Needs)
	case shown && b.status == refused && (cause == unknownBooking || withPlan) && old.Booking != b.id &&
		b.made != nil && b.made.Result.Cause == client.NotChosen && !b.cancelled && b.cancelledBy == nil:
		m.askFor(e, b, key, listedAs(b, client.NotChosen), w.Amend.Needs)
	}
}

// isFill reports whether a dispatcher was shown slots for another's want, whose own book has none.
func (m *Model) isFill(e *client.Entry, b *record, w want) bool {
	return b.owner != authorOf(e).Name && e.Shown != nil && len(e.Shown.Slots) > 0 && w.reaches(m.open) && m.record(w.Booking).status != active
}

func listedAs(b *record, cause client.Cause) client.Unfilled {
	return client.Unfilled{Request: cmp.Or(b.request, b.id), Incident: b.incident, Owner: b.owner, Crew: b.crew, Cause: cause, Booking: b.id, State: client.Committed}
}

// followingLines returns the lines on which a write comes after one of another CLIENT.
func followingLines(e *client.Entry) (lines []client.Line) {
	for _, l := range e.Lines {
		if l.Epoch > 1 {
			lines = append(lines, l)
		}
	}
	return lines
}

// speak adds a word to a want, and returns the minute at which its author's later words end it. With zero it doesn't count.
func (m *Model) speak(e *client.Entry, b *record, w *want, until minute) (limit minute) {
	word := spoken{m.editOf(e), authorOf(e).Name, until}
	if named := m.records[b.request]; named != nil && named.status == cancelled && named.owner == word.author && b.owner == word.author {
		if n, counted := counterOf(named.version, clientOf(named.version)); counted && word.precedes(&edit{client: clientOf(named.version), counter: n}) {
			return 0
		}
	}
	if listed := m.record(w.Booking); w.Cause == client.BreachDiverted && w.reaches(m.open) && listed != b && listed.status == diverted &&
		listed.author == word.author && (CountedBefore(m.orderID(e), listed.id) || !m.lacked(&deed{commit: listed.commit}) && word.precedes(new(m.editOf(listed.made)))) {
		return 0
	}
	limit = always
	for _, later := range w.words {
		if later.author == word.author && word.precedes(&later.edit) {
			limit = min(limit, later.until)
		}
	}
	if word.lines = followingLines(e); e.Write.ID != cmp.Or(b.request, b.id) {
		w.words = append(slices.Clip(w.words), word)
	}
	return limit
}

func (m *Model) askFor(e *client.Entry, b *record, key ownedRequest, as client.Unfilled, needs []client.Need) {
	w := m.wants[key]
	limit := m.speak(e, b, &w, 0)
	if limit == 0 {
		return
	}
	if m.isFill(e, b, w) {
		as.Booking, as.Request = w.Booking, w.Request
	}
	as.Needs, as.Urgent = m.firstChoices(e, needsBefore(needs, limit)), e.Urgent
	if e.Write.Book != nil && w.Cause == client.BreachDiverted && w.reaches(m.open) {
		if all := withRestOf(w.Needs, as.Needs); len(all) > len(as.Needs) && len(all) <= needsMax {
			as.Needs, as.Cause = all, w.Cause
		}
	}
	m.replaceNeeds(key, w, as)
}

// firstChoices returns what a want keeps of a write's needs.
func (m *Model) firstChoices(e *client.Entry, needs []client.Need) []client.Need {
	firsts := slices.Clone(needs)
	for i, n := range needs {
		near := cmp.Or(m.placeOf(m.record(targetOf(e.Write)).incident), m.askedAt(e.Places, n.Resource))
		if j := slices.IndexFunc(n.Else, func(f client.Fallback) bool { return f.Near != nil }); j >= 0 {
			near = n.Else[j].Near
		}
		if firsts[i].Resource, firsts[i].Else = m.fleet.spelling(n.Resource), placed(near); n.Resource == "" {
			firsts[i].Else = n.Else[:1]
		} else {
			firsts[i].Else = append(firsts[i].Else, m.demandOf(n)...)
		}
	}
	return firsts
}

// demandOf returns the search that a want keeps beside a named unit, if any.
func (m *Model) demandOf(n client.Need) (demand []client.Fallback) {
	unit, known := m.fleet.get(n.Resource)
	for _, f := range n.Else {
		if f.Kind == "" || !known || m.fleet.fold(f.Kind) != m.fleet.fold(unit.Kind) {
			continue
		}
		more := f.Where != ""
		for _, tag := range f.Tags {
			more = more || !slices.ContainsFunc(unit.Tags, func(t string) bool { return m.fleet.fold(t) == m.fleet.fold(tag) })
		}
		if demand = nil; more {
			demand = []client.Fallback{{Kind: f.Kind, WithinKM: f.WithinKM, Tags: f.Tags, Where: f.Where}}
		}
	}
	return demand
}

// placed returns the fallbacks in which a want's need for a named unit keeps its place. Its demand may follow.
func placed(near *client.Point) []client.Fallback { return []client.Fallback{{Near: near}} }

// asListed takes those places out of the needs.
func (w *want) asListed() client.Unfilled {
	u, seen := w.Unfilled, map[string]bool{"": true}
	u.Needs = slices.Clone(u.Needs)
	for i, n := range w.Needs {
		if near := n.Else[0].Near; !seen[n.Resource] && near != nil && *near != (client.Point{}) {
			u.Places = append(u.Places, client.Place{Resource: n.Resource, Point: *near})
		}
		if seen[n.Resource] = true; n.Resource != "" {
			u.Needs[i].Else = append([]client.Fallback(nil), n.Else[1:]...)
		}
	}
	return u
}

const needsMax = 32

// withRestOf puts the needs of a rebooking between the lost ones that are over before them and the lost time after them.
func withRestOf(lost, needs []client.Need) []client.Need {
	if !slices.ContainsFunc(needs, func(n client.Need) bool {
		return slices.ContainsFunc(lost, func(l client.Need) bool { return l.Start.Before(n.End) && n.Start.Before(l.End) })
	}) {
		return needs
	}
	start := slices.MinFunc(needs, func(a, b client.Need) int { return a.Start.Compare(b.Start) }).Start
	end := slices.MaxFunc(needs, func(a, b client.Need) int { return a.End.Compare(b.End) }).End
	all := append(slices.DeleteFunc(slices.Clone(lost), func(l client.Need) bool { return l.End.After(start) }), needs...)
	for _, l := range lost {
		if l.End.After(end) {
			l.Start = max(minuteOf(l.Start), minuteOf(end)).time()
			all = append(all, l)
		}
	}
	return all
}

func (m *Model) replaceNeeds(key ownedRequest, w want, as client.Unfilled) {
	as.Urgent = as.Urgent || w.Urgent && w.reaches(m.open)
	if as.Owner != key.owner || m.fleet.fold(as.Incident) != key.incident { // its request has moved
		as.Owner, as.Crew, as.Incident = w.Owner, w.Crew, w.Incident
	}
	w.Unfilled, w.movedTo = as, nil
	m.setWant(key, w)
}

func (m *Model) cutWant(e *client.Entry, b *record, key ownedRequest, at minute) {
	if w := m.wants[key]; m.speak(e, b, &w, at) != 0 {
		if m.fleet.fold(b.incident) == key.incident {
			w.spelling = cmp.Or(w.spelling, b.incident)
		}
		if w.Needs = needsBefore(w.Needs, at); !w.reaches(m.open) {
			w.Needs, w.Booking = nil, b.id
		}
		m.setWant(key, w)
	}
}

func needsBefore(needs []client.Need, end minute) (rest []client.Need) {
	for _, n := range needs {
		if minuteOf(n.Start) < end {
			n.End = min(minuteOf(n.End), end).time()
			rest = append(rest, n)
		}
	}
	return rest
}

// moveWant takes the request of a booking from some labels to others. A need that is open there stays.
func (m *Model) moveWant(b *booking, from, to labels) {
	source, target := m.keyOf(b, from), m.keyOf(b, to)
	if source == target {
		return
	}
	old, w := m.wants[source], m.wants[target]
	if w.Owner == "" {
		w.Owner, w.Crew, w.Incident = to.owner, to.crew, cmp.Or(w.spelling, to.incident)
	}
	if w.movedTo = nil; old.reaches(m.open) && !w.reaches(m.open) {
		w.Unfilled = old.Unfilled
		w.Owner, w.Crew, w.Incident = to.owner, to.crew, to.incident
	}
	w.words = slices.Concat(w.words, old.words)
	m.setWant(target, w)
	m.setWant(source, want{spelling: cmp.Or(old.Incident, old.spelling, from.incident), movedTo: &to, words: old.words})
}

// wantDiverted takes the slots that a booking has lost to a divert, and whether it had been diverted already.
func (m *Model) wantDiverted(b *record, lost []slot, again bool) {
	key, as := m.keyOf(&b.booking, b.labels), listedAs(b, client.BreachDiverted)
	for _, s := range lost {
		as.Needs = append(as.Needs, client.Need{Resource: s.resource, Start: s.start.time(), End: s.end.time(), Else: placed(cmp.Or(m.placeOf(b.incident), m.askedAt(nil, s.resource)))})
	}
	if w := m.wants[key]; again && w.reaches(m.open) {
		first := slices.MinFunc(w.Needs, func(a, b client.Need) int { return a.Start.Compare(b.Start) })
		all := slices.Concat(needsBefore(as.Needs, minuteOf(first.Start)), w.Needs)
		as.Booking, as.Request, as.Cause, as.Needs = w.Booking, w.Request, w.Cause, all[max(len(all)-needsMax, 0):]
	}
	m.replaceNeeds(key, m.wants[key], as)
}

func (w *want) compare(o *want) int {
	start := func(w *want) time.Time {
		return slices.MinFunc(w.Needs, func(a, b client.Need) int { return a.Start.Compare(b.Start) }).Start
	}
	switch {
	case w.Urgent == o.Urgent:
		return cmp.Or(start(w).Compare(start(o)), strings.Compare(w.Booking, o.Booking))
	case w.Urgent:
		return -1
	}
	return 1
}

// Unfilled returns the list of unfilled requests. It needs entries that have their causes and what they were shown.
func (m *Model) Unfilled(now time.Time) (list []client.Unfilled) {
	firsts := map[request]*want{}
	for key, w := range m.wants {
		b := m.records[w.Booking]
		if !w.reaches(max(minuteOf(now), m.open)) || b.status == active || m.hasRival(&booking{request: w.Request}, w.Incident) {
			continue
		}
		if first := firsts[key.request]; first == nil || w.compare(first) < 0 {
			firsts[key.request] = &w
		}
	}
	inOrder := func(a, b *want) int {
		_, first := m.priorityOf(a.Incident)
		if _, second := m.priorityOf(b.Incident); a.Urgent == b.Urgent && first != second {
			return cmp.Compare(first, second)
		}
		return a.compare(b)
	}
	for _, w := range slices.SortedFunc(maps.Values(firsts), inOrder) {
		u := w.asListed()
		u.Priority, _ = m.priorityOf(u.Incident)
		list = append(list, u)
	}
	return list
}
