package judge

import (
	"cmp"
	"slices"
	"strings"

	"check/record"
)

// This file has the part of spec/requests.md that says what a request needs: the last word of its owner or a dispatcher.

type ownedKey struct {
	requestKey
	owner string
}

// requestRow is one owner's request as it is now.
type requestRow struct {
	wants   []*want // One, or none once it is withdrawn. There are more only if the record leaves open which is true.
	movedTo *ownedKey
	words   []word
	endedBy string // The book whose edit has last left it no want.
}

// word is a write that has counted. A release has cut the need at some minute, and any other has replaced it.
type word struct {
	*entry
	until record.Minute
}

// speech is a book or an edit of a booking, just after its commit.
type speech struct {
	*ruling
	key    ownedKey
	unsure bool // The record doesn't show whether it counts.
}

func (w *world) row(key ownedKey) *requestRow {
	w.rows[key] = cmp.Or(w.rows[key], &requestRow{})
	return w.rows[key]
}

// openWants leaves out those that lie in archived time.
func (w *world) openWants(key ownedKey) []*want {
	if w.rows[key] == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(w.rows[key].wants), func(x *want) bool { return endedBy(x.needs, w.archived(forever)) })
}

// bookAt gives the key and the status that a book has at a head. The status is empty if the id is no book's.
func (d *ruling) bookAt(id string, head int) (ownedKey, string) {
	made := d.owners[id]
	if made != nil && made.part != nil && made.Commit <= head {
		return ownedKey{keyOf(made.part.incident, id), made.part.owner}, "refused"
	}
	if made == nil || made.Commit > head || made.request == nil || made.request.Book == nil {
		return ownedKey{}, ""
	}
	l, status := labels{owner: made.request.owner(), incident: made.request.Book.Incident}, "refused"
	if v := d.bookings[id].at(head); v != nil {
		l, status = v.labels, v.status
	} else if lost := d.lost[id]; lost != nil && head < lost.relabelled {
		l = lost.former
	} else if lost != nil {
		l = lost.labels
	}
	return ownedKey{keyOf(l.incident, made.request.number()), l.owner}, status
}

// requestOf follows the request of a book to where it has moved.
func (d *ruling) requestOf(id string, head int) ownedKey {
	key, status := d.bookAt(id, head)
	if x := d.wantOf[id]; status != "active" && x != nil && x.live() && !endedBy(x.needs, d.archived(forever)) {
		return ownedKey{x.key, x.owner}
	}
	for moves := 0; moves < 8 && status != "active" && d.rows[key] != nil && d.rows[key].movedTo != nil; moves++ {
		key = *d.rows[key].movedTo
	}
	return key
}

// meant gives the request that a book is for. The load gives a number only with an incident, and only the id of a book that has no number.
func (d *ruling) meant() ownedKey {
	r := d.request
	typed := ownedKey{keyOf(r.Book.Incident, r.number()), r.owner()}
	if _, status := d.bookAt(r.Book.Request, d.Commit-1); status != "" && r.doubled == "" && strings.Contains(r.Book.Request, ":") && len(d.openWants(typed)) == 0 {
		if named := d.requestOf(r.Book.Request, d.Commit-1); named.owner == r.author || r.rights != "crew" {
			return named
		}
	}
	return typed
}

// unknownNote stands for the note of a need of which the record is unsure.
const unknownNote = "\x00"

func (l labels) hasNote(note string) bool { return l.note == note || l.note == unknownNote }

// inheritNotes finds, before a write is applied, the note of the need that each of its books is for.
func (j *judge) inheritNotes(e *entry) {
	for _, part := range e.withSteps() {
		if part.request.Book == nil || part.request.Book.Request == "" {
			continue
		}
		d := &ruling{world: j.world, entry: part, owners: j.owners}
		switch x := last(d.openWants(d.meant())); {
		case x == nil:
		case x.unsure:
			part.inherited = unknownNote
		case j.owners[x.booking].part != nil:
			part.inherited = j.owners[x.booking].part.note
		case d.bookings[x.booking] != nil:
			part.inherited = d.bookings[x.booking].now().note
		case d.lost[x.booking] != nil:
			part.inherited = d.lost[x.booking].labels.note
		default:
			part.inherited = cmp.Or(j.owners[x.booking].request.Book.Note, j.owners[x.booking].inherited)
		}
	}
}

// hear takes a write or a step, with its own cause or that of its plan.
func (j *judge) hear(e *entry, cause string, unsure bool) {
	s := speech{ruling: &ruling{world: j.world, entry: e, owners: j.owners}, unsure: unsure}
	if e.request.Book != nil {
		s.book(cause)
		return
	}
	if s.editBooking(cause) {
		j.met["wants withdrawn"]++
	}
	if s.unsure = unsure; s.editPart(cause) {
		j.met["lost parts of bookings"]++
	}
}

func (s *speech) book(cause string) {
	r := s.request
	for _, v := range s.changedAfter(s.Commit - 1) {
		if id, b := v.booking, s.bookings[v.booking]; v.by == s.entry && v.status == "diverted" {
			lost := b.slotsAt(s.Commit - 1)
			for _, kept := range b.now().slots {
				lost = from(lost, kept.End)
			}
			if s.key, _ = s.bookAt(id, s.Commit); len(lost) > 0 && b.at(s.Commit-1).status == "diverted" && len(s.openWants(s.key)) > 0 {
				s.addEarlier(lost)
			} else if len(lost) > 0 {
				s.replace(&want{booking: id, needs: lost, cause: "diverted"})
			}
		}
	}
	s.key = ownedKey{keyOf(r.Book.Incident, r.number()), r.owner()}
	meant := s.meant()
	elsewhere := meant.incident != s.key.incident
	named, status := s.bookAt(r.Book.Request, s.Commit)
	radioedIn := (status == "active" || status == "cancelled") && r.rights != "crew" && r.author != named.owner && (r.owner() == r.author || r.owner() == named.owner)
	needs := leavesNeed(cause) || cause == "no_rights" && s.stands() && status != "" && r.Book.For == "" && r.Book.Divert == nil
	switch {
	case s.isFill() && slices.ContainsFunc(s.ahead[r.ID], func(cancel *request) bool { return cancel.rights != "crew" }):
	case s.cancelledAhead():
		if needs || cause == "cancelled" || s.tookEffect() {
			s.cutAt(0)
			for _, o := range s.history() {
				if o.request.Cancel != nil && o.tookEffect() && o.request.author == r.owner() && s.onlyEarlierThan(o) {
					cancel := *o // Its word counts from this commit.
					cancel.Commit = s.Commit
					(&speech{&ruling{world: s.world, entry: &cancel, owners: s.owners}, s.key, s.unsure || o.Write == nil}).cutAt(0)
				}
			}
		}
	case s.tookEffect() && elsewhere:
		s.move(meant, ownedKey{s.key.requestKey, meant.owner})
	case s.tookEffect() && s.rows[s.key] != nil && r.Book.Request != "":
		s.rows[s.key].movedTo = nil
	case s.tookEffect(), !needs, cause == "filled" && (elsewhere && meant.owner != s.key.owner || radioedIn):
	case cause == "filled" && elsewhere:
		s.key = meant
		s.ask(r.ID, cause)
	default:
		if meant.owner == s.key.owner {
			s.move(meant, s.key)
		}
		s.ask(r.ID, cause)
	}
}

// addEarlier is for the time that a second divert takes. The need keeps what it had.
func (s *speech) addEarlier(lost []record.Slot) {
	var longer []*want
	for _, old := range s.openWants(s.key) {
		x, first := *old, slices.MinFunc(old.needs, func(a, b record.Slot) int { return cmp.Compare(a.Start, b.Start) })
		x.needs = slices.Concat(before(lost, first.Start), old.needs)
		longer = append(longer, &x)
	}
	s.setWants(s.key, longer...)
}

// editBooking says whether it has ended a need.
func (s *speech) editBooking(cause string) (withdrew bool) {
	r, id := s.request, s.request.Booking()
	was, status := s.bookAt(id, s.Commit-1)
	if status == "" || r.rights == "crew" && r.author != was.owner {
		return false
	}
	numbered, made := s.owners[id].request.storedNumber() != "", status == "active" || status == "cancelled"
	s.key = s.requestOf(id, s.Commit-1)
	now, _ := s.bookAt(id, s.Commit)
	wasLost := status == "refused" && s.lost[id] != nil && (!s.lost[id].givenUp || s.lost[id].endedBy == r) && !s.lost[id].maybeGivenUp
	if r.author != was.owner && (status == "refused" && !wasLost || status == "diverted" && r.Cancel != nil) {
		misses, sure := s.missesNeed(id)
		if sure = sure && (!misses || s.lost[id] == nil || !s.lost[id].maybeGivenUp); misses && sure {
			return false
		}
		s.unsure = s.unsure || !sure
	}
	doubted := s.unsure && r.author != was.owner
	if open := s.openWants(s.key); now.owner != was.owner && (status != "refused" || len(open) > 0 && last(open).booking != id) {
		return false
	}
	if (numbered || s.rows[s.key] != nil) && (now.incident != was.incident || status == "refused" && now != was) {
		if status != "refused" {
			now.owner = s.key.owner
		}
		s.move(s.key, now)
	}
	open, isLost := s.openWants(s.key), s.bookings[id] == nil && s.lost[id] != nil && !s.lost[id].givenUp
	shown := s.Write == nil || s.Shown != nil && len(s.Shown.Slots) > 0
	withPlan := s.Result.Cause == "not_chosen" && cause != s.Result.Cause
	switch {
	case made && !numbered && s.rows[s.key] == nil && !(r.Cancel != nil && slices.ContainsFunc(s.Lines, followsAnother)):
	case r.Release != nil && (s.tookEffect() || cause == "cancelled" || cause == "unknown_booking"):
		s.cutAt(max(s.cut(s.entry), 1))
	case r.Cancel != nil && s.tookEffect() && (!made && !wasLost || r.author == was.owner || len(open) > 0 && last(open).booking == id):
		s.unsure = s.unsure || r.author != was.owner && s.lost[id] != nil && s.lost[id].maybeGivenUp && len(open) > 0 && last(open).booking != id
		s.cutAt(0)
	case r.Amend == nil || r.Needs() == nil:
	case len(open) > 0 && s.tookEffect() && s.active(id) && cause != "superseded":
		s.unsure = last(open).unsure
		s.ask(last(open).booking, last(open).cause)
	case shown && isLost && leavesNeed(cause):
		s.unsure = s.Write == nil
		s.ask(id, cause)
	case len(open) > 0 && shown && (status == "refused" && (cause == "unknown_booking" || withPlan) || status == "diverted" && (cause == "cancelled" || withPlan)):
		s.unsure = doubted || s.Write == nil || last(open).unsure
		s.ask(last(open).booking, last(open).cause)
	case shown && status == "refused" && !isLost && (cause == "unknown_booking" || withPlan) && !s.lastSpokeOf(id) &&
		s.owners[id].Result.Cause == "not_chosen" && len(s.ahead[id]) == 0:
		s.unsure = doubted || s.Write == nil
		s.ask(id, "not_chosen")
	}
	return len(open) > 0 && len(s.openWants(s.key)) == 0
}

// missesNeed says whether a dispatcher's edit of a book without a unit is no word, because the request is about another book by now.
func (s *speech) missesNeed(id string) (misses, sure bool) {
	row := cmp.Or(s.rows[s.key], &requestRow{})
	listed := row.endedBy
	if x := last(row.wants); x != nil {
		listed = x.booking
	}
	sure = !slices.ContainsFunc(row.wants, func(x *want) bool { return x.unsure && (x.booking != id || listed != id) })
	byHer := func(id string) bool {
		return s.owners[id] != nil && s.owners[id].request != nil && s.owners[id].request.author == s.request.author
	}
	return listed != "" && listed != id && !(s.request.Cancel != nil && byHer(listed) && !byHer(id)), sure
}

// lastSpokeOf says whether the request's last word was about a book.
func (s *speech) lastSpokeOf(id string) bool {
	words := s.row(s.key).words
	return len(words) > 0 && words[len(words)-1].request.Booking() == id
}

// onlyEarlierThan says whether the request has no want, or that of a refused book which a write's CLIENT made before it.
func (s *speech) onlyEarlierThan(o *entry) bool {
	x := last(s.openWants(s.key))
	if x == nil {
		return true
	}
	book, lost := s.owners[x.booking].request, s.lost[x.booking]
	return s.bookings[x.booking] == nil && (lost == nil || lost.givenUp) && book.author == o.request.author && countedBefore(book, o.request)
}

// isFill says whether a dispatcher was shown slots for another's want, whose own book has none.
func (s *speech) isFill() bool {
	open := s.openWants(s.key)
	return s.key.owner != s.request.author && s.Shown != nil && len(s.Shown.Slots) > 0 && len(open) > 0 && !s.active(last(open).booking)
}

func followsAnother(l record.Epoch) bool { return l.Epoch > 1 }

// speak gives the minute at which the author's later words end this one. With zero it doesn't count.
func (s *speech) speak(until record.Minute) record.Minute {
	row, limit := s.row(s.key), record.Minute(forever)
	if b := s.bookings[s.key.number]; b != nil && s.request.Booking() != s.key.number && b.now().status == "cancelled" && b.now().owner == s.request.author && s.key.owner == s.request.author {
		if end := b.now().by.request; sameClient(s.request, end) && s.request.counter() < end.counter() {
			return 0
		}
	}
	if x := last(s.openWants(s.key)); x != nil && x.cause == "diverted" && x.booking != s.request.Booking() {
		if b := s.bookings[x.booking]; b != nil && b.now().status == "diverted" && b.made.request.author == s.request.author {
			if s.precedes(b.made) {
				return 0
			}
			s.unsure = s.unsure || !sameClient(s.request, b.made.request) && (s.Write == nil || b.made.Write == nil)
		}
	}
	for _, later := range row.words {
		if later.request.author != s.request.author {
			continue
		} else if same := sameClient(s.request, later.request); s.precedes(later.entry) && (same || slices.ContainsFunc(later.Lines, followsAnother)) {
			limit = min(limit, later.until)
		} else if !same && (s.Write == nil || later.Write == nil) {
			s.unsure = true
		}
	}
	row.words = append(row.words, word{s.entry, until})
	return limit
}

func (s *speech) ask(booking, cause string) {
	if s.isFill() {
		booking = last(s.openWants(s.key)).booking
	}
	if limit := s.speak(0); limit > 0 {
		x := &want{booking: booking, needs: before(firstChoices(s.request.Needs()), limit), cause: cause, urgent: s.Urgent, unsure: s.Write == nil}
		if old := last(s.openWants(s.key)); s.request.Book != nil && old != nil && old.cause == "diverted" {
			x.keepRestOf(old)
		}
		s.replace(x)
	}
}

// keepRestOf is for a book that asks again for part of what a divert has taken.
func (x *want) keepRestOf(lost *want) {
	start, end, again := record.Minute(forever), record.Minute(0), false
	for _, n := range x.needs {
		start, end = min(start, n.Start), max(end, n.End)
		again = again || slices.ContainsFunc(lost.needs, func(l record.Slot) bool { return l.Overlaps(n.Window) })
	}
	earlier := slices.DeleteFunc(slices.Clone(lost.needs), func(l record.Slot) bool { return l.End > start })
	if all := slices.Concat(earlier, x.needs, from(lost.needs, end)); again && len(all) > len(x.needs) {
		x.needs, x.cause = all, lost.cause
	}
}

func (s *speech) replace(x *want) {
	for _, old := range s.openWants(s.key) {
		x.urgent, x.unsure = x.urgent || old.urgent, x.unsure || old.unsure
	}
	s.setWants(s.key, x)
	s.row(s.key).movedTo = nil
}

func (s *speech) cutAt(at record.Minute) {
	if s.speak(at) == 0 {
		return
	}
	var rest []*want
	for _, x := range s.openWants(s.key) {
		cut := *x
		cut.needs = before(x.needs, at)
		rest = append(rest, &cut)
	}
	s.setWants(s.key, rest...)
	s.row(s.key).endedBy = s.request.Booking()
}

// move takes a request to another key. A need that is open there stays.
func (s *speech) move(source, target ownedKey) {
	if s.key = target; source == target {
		return
	}
	if len(s.openWants(target)) == 0 {
		s.setWants(target, s.openWants(source)...)
	}
	s.setWants(source)
	old, row := s.row(source), s.row(target)
	old.endedBy = ""
	old.movedTo, row.movedTo, row.words = &target, nil, slices.Concat(row.words, old.words)
}

// setWants ends the wants of a row, and begins copies of some others.
func (s *speech) setWants(key ownedKey, wants ...*want) {
	row := s.row(key)
	for _, old := range row.wants {
		old.to = s.Commit
	}
	if s.unsure {
		wants = slices.Concat(row.wants, wants)
	}
	row.wants = nil
	for _, given := range wants {
		if x := new(*given); len(x.needs) > 0 {
			x.span, x.key, x.owner, x.unsure = since(s.Commit), key.requestKey, key.owner, x.unsure || s.unsure
			row.wants, s.wantOf[x.booking] = append(row.wants, x), x
			for _, filter := range []string{"owner " + x.owner, "incident " + x.key.incident} {
				s.wantsBy[filter] = append(s.wantsBy[filter], x)
			}
		}
	}
}

// keepsNothing says whether the write is a release whose author counts on a unit until its time, though the booking has none.
// The release of a rejected book that was shown to leave nothing only withdraws it.
func (d *ruling) keepsNothing() bool {
	r := d.request
	key, status := d.bookAt(r.Booking(), d.Commit-1)
	switch {
	case r.Release == nil || status == "" || status == "active" || r.rights == "crew" && r.author != key.owner:
		return false
	case d.Write == nil:
		return r.Release.At != 0 && !d.tookEffect()
	}
	return r.Release.At > record.MinuteOf(d.AcceptedAt) && (status != "refused" || d.Shown == nil || d.Shown.Outcome != "applied" || len(d.Shown.Slots) > 0)
}

// wasRefusedForLackOfTime says whether a release for later was answered with a refusal, and an edit has left its booking no time to come.
func (d *ruling) wasRefusedForLackOfTime(b *booking) bool {
	accepted := record.MinuteOf(d.AcceptedAt)
	return d.Shown != nil && d.Shown.Outcome == "rejected" && d.request.Release.At > accepted &&
		b.now().status == "active" && b.now().by != b.made && endedBy(d.held, accepted)
}
