package model

import (
	"cmp"
	"slices"

	"emberline/client"
)

// The causes that package client has no name for.
const (
	unknownBooking client.Cause = "unknown_booking"
	notOwner       client.Cause = "not_owner"
	cancelledCause client.Cause = "cancelled"
)

// slotCauses are those of a write whose needs could not be filled. The last says that no time was left.
var slotCauses = []client.Cause{"held", "out_of_service", "unknown_resource", "own_need", "none_nearby", client.OnHold, client.OverLimit, "too_costly", client.Past}

type status uint8

const (
	noBooking status = iota // the id is free, or its write is no book
	active
	cancelled
	diverted
	refused   // the book was rejected, for good
	lost      // it was shown slots and then rejected, so an amend may bring it back
	maybeLost // it was rejected, and the caller doesn't know what it was shown
)

type labels struct{ owner, crew, incident, note string }

// A booking is what a book and the edits of it have left.
type booking struct {
	id, request string
	labels
	status  status
	version string // empty if the book was rejected
	slots   []slot
	filled  *record // of the last book or amend that gave it more than it had
	widened *record // likewise, but a slot that spans two which it had counts as more
	moved   *record // of the last that had needs
}

// A touch is a booking that the write at hand has changed, with its labels until then.
type touch struct {
	*record
	before  labels
	revived bool
}

// A Booking is the model's account of one.
type Booking struct {
	Status                      client.BookingStatus
	Owner, Crew, Incident, Note string
	Version                     string
	Slots                       []client.Slot
}

// Booking returns the booking under an id, if there is one.
func (m *Model) Booking(id string) (Booking, bool) {
	b := m.records[id]
	if b == nil || b.version == "" {
		return Booking{}, false
	}
	status := map[status]client.BookingStatus{active: client.Active, cancelled: client.Cancelled, diverted: client.Diverted}[b.status]
	return Booking{status, b.owner, b.crew, b.incident, b.note, b.version, asSent(b.slots)}, true
}

func keeps(w *client.Write) bool {
	return w.Book != nil && w.Book.Keep != nil && *w.Book.Keep || w.Amend != nil && w.Amend.Keep != nil && *w.Amend.Keep
}

// targetOf returns the booking that a write makes or edits, if any.
func targetOf(w *client.Write) string {
	switch {
	case w.Book != nil:
		return w.ID
	case w.Amend != nil:
		return w.Amend.Booking
	case w.Cancel != nil:
		return w.Cancel.Booking
	case w.Release != nil:
		return w.Release.Booking
	}
	return ""
}

// ownerNamedIn returns who is to own what a write makes.
func ownerNamedIn(e *client.Entry) string {
	if e.Write.Book != nil && e.Write.Book.For != "" && authorOf(e).Rights != crewRights {
		return e.Write.Book.For
	}
	return authorOf(e).Name
}

func (m *Model) book(e *client.Entry, own *record, choose chooser) verdict {
	m.ask(e)
	if m.rivalOfBook(e) != nil && m.trial == nil {
		if !isCovered(e) || !m.isStillCovered(e) || !same(m.ways(e, e.Write.Book.Needs, nil)[0], m.shownTo(e)) {
			return rejected(client.Filled)
		}
		m.numberAsDouble(&own.meant, e.Write.Book.Incident)
	}
	aside := m.setAside(e, own.diverts)
	granted := choose(m.ways(e, e.Write.Book.Needs, nil))
	if m.displace(e, aside, granted); granted == nil {
		return m.unfilled()
	}
	m.claim(own, granted)
	own.filled, own.widened, own.moved = own, own, own
	return verdict{outcome: client.Booked, slots: granted}
}

// conclude takes the verdict on a record's book.
func (b *record) conclude(e *client.Entry, v verdict) {
	op := e.Write.Book
	b.labels, b.request = labels{ownerNamedIn(e), op.Crew, op.Incident, cmp.Or(op.Note, b.meant.note)}, b.meant.request
	b.cameLate = slices.Contains(v.causes, cancelledCause)
	switch {
	case v.outcome == client.Booked && slices.Contains(v.causes, client.Superseded):
		b.status, b.version = cancelled, b.id
	case v.outcome == client.Booked:
		b.status, b.version = active, b.id
	case !b.noSlots || e.Shown == nil:
		b.status = refused
	case e.Shown.Outcome == "":
		b.status = maybeLost
	case e.Shown.Outcome == client.Booked:
		b.status = lost
	default:
		b.status = refused
	}
}

// mayOutlive reports whether an edit is by somebody for whom it can make a booking whose book was lost.
func mayOutlive(e *client.Entry, b *record) bool {
	by := authorOf(e)
	return by.Name == b.owner || by.Name == b.author || by.Rights != crewRights && wasShownSlots(e)
}

// wasShownSlots goes by the result if the caller doesn't know the answer.
func wasShownSlots(e *client.Entry) bool {
	if e.Shown != nil && e.Shown.Outcome == "" {
		return e.Result.Cause != unknownBooking
	}
	return e.Shown != nil && len(e.Shown.Slots) > 0
}

// wasShownRefusal does likewise.
func wasShownRefusal(e *client.Entry) bool {
	if e.Shown == nil || e.Shown.Outcome == "" {
		return e.Result.Cause == cancelledCause
	}
	return e.Shown.Outcome == client.Rejected
}

// revives reports whether an amend is tried although its book was rejected.
func (m *Model) revives(e *client.Entry, b *record) bool {
	if b.status != lost && b.status != maybeLost || !keeps(e.Write) || e.Write.Amend.Needs == nil || !mayOutlive(e, b) {
		return false
	}
	return b.status == lost && !m.unread[b.owner] || e.Result.Cause != unknownBooking
}

func (m *Model) amend(e *client.Entry, by client.Author, b *record, choose chooser) verdict {
	op, about := e.Write.Amend, subject{by.Name, ofBooking, b.id}
	asked := partsOf(op)
	sets := asked &^ m.overtaken(about, e, asked)
	released := m.overtaken(about, e, shortenedPart) != 0
	sets &^= slotsPart.when(released)
	ended, mayEdit := b.status == cancelled || b.status == diverted, by.Rights != crewRights || b.owner == by.Name
	had, moved := b.booking, false
	if b.status == refused && b.cameLate && mayEdit && op.Needs != nil && before(m.shownTo(e), minuteOf(e.CommittedAt)+1) != nil {
		if moved, sets = m.catchUp(e, b, b.owner, op.IfVersion, false); !moved {
			return rejected(unknownBooking)
		}
		m.touch(b, e.Write.ID, cancelled)
		b.relabel(op, sets)
		return caughtUp(client.Booked, b)
	}
	switch {
	case b.write == nil && b.id != e.Write.ID:
		return rejected(client.NotArrived)
	case b.version == "" && !m.revives(e, b):
		wasRefused := e.Shown != nil && e.Shown.Outcome == client.Rejected
		if b.status == lost && op.Needs == nil && !wasRefused && mayEdit && sets != 0 && !m.changed(e, b, b.id) {
			m.touched = append(m.touched, touch{b, b.labels, false})
			b.relabel(op, sets)
			m.noteEdit(about, e, sets)
		}
		return rejected(unknownBooking)
	case ended && !mayEdit:
		return rejected(cancelledCause)
	case !mayEdit:
		return rejected(notOwner)
	case ended:
		if moved, sets = m.catchUp(e, b, b.owner, op.IfVersion, false); !moved && sets == 0 {
			return rejected(cancelledCause)
		}
	case asked&^sets&slotsPart != 0 && b.version != "":
		moved, _ = m.catchUp(e, b, b.owner, op.IfVersion, released)
	}
	end, cancelledAhead := m.cancelOfNewOwner(e, b)
	if cancelledAhead = cancelledAhead && !ended && sets&ownerPart != 0; cancelledAhead && e.Result.Outcome == client.Booked {
		choose = func(ways [][]slot) []slot { // the result has only what that cancel leaves
			return ways[max(0, slices.IndexFunc(ways, func(way []slot) bool { return way != nil && slices.Equal(before(way, end), slotsOf(e.Result.Slots)) }))]
		}
	}
	switch {
	case ended:
	case !moved && (sets == 0 || b.version == "" && sets&slotsPart == 0):
		return rejected(client.Superseded)
	case !moved && m.changed(e, b, cmp.Or(b.version, b.id)):
		return rejected(client.Changed)
	case sets&incidentPart != 0 && m.isFilled(&b.booking, *op.Incident), sets&incidentPart == 0 && m.isFilled(&b.booking, b.incident):
		if moved {
			m.release(b)
			b.booking = had
			m.claim(b, had.slots)
		}
		return rejected(client.Filled)
	case sets&slotsPart != 0:
		m.ask(e)
		held := m.release(b)
		regained := m.withRegained(e, b, held)
		m.asker.begun = without(before(m.asker.shown, m.asker.now), held) != nil
		granted := choose(m.amendWays(e, regained))
		if granted == nil {
			m.claim(b, held)
			return m.unfilled()
		}
		m.claim(b, granted)
		if b.moved = m.record(e.Write.ID); !within(granted, held) {
			b.filled = b.moved
		}
		m.noteWidened(e, b, held)
		b.status = active
	}
	if cancelledAhead {
		m.claim(b, before(m.release(b), end))
		b.status, moved = cancelled, true
	}
	m.touch(b, e.Write.ID, b.status)
	b.relabel(op, sets)
	if m.noteEdit(about, e, sets|slotsPart.when(moved)); moved || ended {
		return caughtUp(client.Booked, b)
	}
	return verdict{outcome: client.Booked, slots: b.slots}
}

func (b *booking) relabel(op *client.Amend, sets parts) {
	if sets&ownerPart != 0 {
		b.owner = op.For
	}
	if sets&crewPart != 0 {
		b.crew = *op.Crew
	}
	if sets&incidentPart != 0 {
		b.incident = *op.Incident
	}
	if sets&notePart != 0 {
		b.note = *op.Note
	}
}

// noteWidened takes an edit that has left a booking its slots in place of some others.
func (m *Model) noteWidened(e *client.Entry, b *record, had []slot) {
	for _, s := range b.slots {
		if !slices.ContainsFunc(had, func(h slot) bool { return within([]slot{s}, []slot{h}) }) {
			b.widened = m.record(e.Write.ID)
		}
	}
	b.filled = cmp.Or(b.filled, b.widened)
}

func partsOf(op *client.Amend) parts {
	return slotsPart.when(op.Needs != nil) | ownerPart.when(op.For != "") |
		crewPart.when(op.Crew != nil) | incidentPart.when(op.Incident != nil) | notePart.when(op.Note != nil)
}

// touch gives a booking its next version.
func (m *Model) touch(b *record, version string, s status) {
	m.touched = append(m.touched, touch{b, b.labels, b.version == ""})
	b.version, b.status = version, s
}

// regains returns what a release was shown to leave of a lost book, if it can have all of that.
func (m *Model) regains(e *client.Entry, b *record) []slot {
	unsure := b.status == maybeLost || m.unread[b.owner]
	if b.status != lost && b.status != maybeLost || !mayOutlive(e, b) || unsure && e.Result.Outcome == client.Applied && len(e.Result.Slots) == 0 {
		return nil
	}
	m.ask(e)
	m.asker.shown = before(m.asker.shown, m.changesFrom(e))
	for i, s := range m.asker.shown {
		if !m.passes(s, m.asker.shown[:i]) || m.isFilled(&b.booking, b.incident) {
			return nil
		}
	}
	return m.asker.shown
}

func (m *Model) releaseTime(e *client.Entry, by client.Author, b *record) verdict {
	op, about := e.Write.Release, subject{by.Name, ofBooking, b.id}
	regained := m.regains(e, b)
	switch {
	case b.write == nil && b.id != e.Write.ID:
		return rejected(client.NotArrived)
	case b.status == noBooking:
		return rejected(unknownBooking)
	case b.status != active && len(regained) == 0:
		return m.endAgain(e, b)
	case by.Rights == crewRights && b.owner != by.Name:
		return rejected(notOwner)
	case m.overtaken(about, e, releasedPart) != 0, m.overtaken(about, e, shortenedPart) != 0 && m.isFollowedByAmend(e, b):
		if moved, _ := m.catchUp(e, b, b.owner, op.IfVersion, false); moved {
			m.touch(b, e.Write.ID, active)
			m.noteEdit(about, e, releasedPart)
			return caughtUp(client.Applied, b)
		}
		return rejected(client.Superseded)
	case m.changed(e, b, cmp.Or(b.version, b.id)):
		return rejected(client.Changed)
	case b.status == active && b.version != b.id && op.At.After(e.AcceptedAt) && endOf(b.slots) <= minuteOf(e.AcceptedAt) && wasShownRefusal(e):
		return rejected(cancelledCause)
	}
	had := m.release(b)
	m.claim(b, m.left(e, m.withRegained(e, b, slices.Concat(had, before(regained, m.changesFrom(e))))))
	m.noteWidened(e, b, had)
	if m.touch(b, e.Write.ID, active); b.slots == nil {
		b.status = cancelled
	}
	m.noteEdit(about, e, releasedPart)
	return verdict{outcome: client.Applied, slots: b.slots}
}

// cancelsAheadMax is how many crews may cancel one id before its booking comes.
const cancelsAheadMax = 8

func (m *Model) cancel(e *client.Entry, by client.Author, b *record) verdict {
	isCrew := by.Rights == crewRights
	switch {
	case b.down != "" && m.trial != nil:
		m.trial.windows = append(m.trial.windows, b)
	case b.down != "":
		m.putBackInService(b)
	case b.write == nil && !isCrew:
		b.cancelled = true
	case b.write == nil && (b.cancelled || slices.Contains(b.cancelledBy, by.Name)):
	case b.write == nil && len(b.cancelledBy) == cancelsAheadMax:
		return rejected("cancels_ahead")
	case b.write == nil:
		b.cancelledBy = append(b.cancelledBy, by.Name)
	case b.status == lost && (!isCrew || b.owner == by.Name) && m.withRegained(e, b, nil) != nil:
		m.claim(b, m.withRegained(e, b, nil))
		m.touch(b, e.Write.ID, cancelled)
	case b.status != active:
		return m.endAgain(e, b)
	case isCrew && b.owner != by.Name:
		return rejected(notOwner)
	case m.changed(e, b, b.version):
		return rejected(client.Changed)
	default:
		m.claim(b, m.left(e, m.withRegained(e, b, m.release(b))))
		m.touch(b, e.Write.ID, cancelled)
	}
	return verdict{outcome: client.Applied}
}

// endAgain takes a cancel or a release of what is no active booking.
func (m *Model) endAgain(e *client.Entry, b *record) verdict {
	by := authorOf(e)
	if m.changed(e, b, b.version) {
		return rejected(client.Changed)
	}
	if by.Rights != crewRights || by.Name == b.owner {
		taken := without(b.slots, m.left(e, b.slots))
		for _, d := range m.recalled(b) {
			if op := d.Write.Amend; e.Write.Release != nil && op != nil && op.Needs != nil && m.bounds(d, e) {
				taken = before(taken, m.ownMoment(d.Entry))
			}
		}
		if taken != nil {
			m.claim(b, without(m.release(b), taken))
			if m.touch(b, e.Write.ID, b.status); e.Write.Release != nil {
				return verdict{outcome: client.Applied, slots: b.slots}
			}
		} else if cause := m.whyNothingIsKept(e, b); cause != "" {
			return rejected(cause)
		}
		if e.Shown == nil || len(e.Shown.Slots) == 0 {
			b.giveUp()
		}
	}
	return verdict{outcome: client.Applied}
}

// whyNothingIsKept returns the cause for a release whose author counts on a unit until its time, if the booking has none.
func (m *Model) whyNothingIsKept(e *client.Entry, b *record) client.Cause {
	unknown := e.Shown == nil || e.Shown.Outcome == ""
	switch op := e.Write.Release; {
	case op == nil || op.At.IsZero() || minuteOf(op.At) <= minuteOf(e.AcceptedAt):
	case b.version != "":
		return cancelledCause
	case !unknown && e.Shown.Outcome == client.Applied && len(e.Shown.Slots) == 0:
	case !unknown, e.Result.Cause == unknownBooking:
		return unknownBooking
	}
	return ""
}

// giveUp sees to it that no amend brings a lost booking back.
func (b *record) giveUp() {
	if b.status == lost || b.status == maybeLost {
		b.status = refused
	}
}

// NoteChange tells the model what a mark that is about to be sent stands for, since marks are opaque.
// After any other mark of an owner's, an amend may or may not bring its lost booking back.
func (m *Model) NoteChange(c client.Change) { m.marks[c.Mark] = c }

func (m *Model) acknowledge(name string, marks []string) {
	for _, mark := range marks {
		c, noted := m.marks[mark]
		switch b := m.record(c.Booking); {
		case !noted:
			m.unread[name] = true
		case len(c.Now) > 0:
		case b.owner == name && b.status == lost && slices.Contains(m.outdated, mark):
			b.status = maybeLost
		case b.owner == name && !slices.Contains(m.outdated, mark):
			b.giveUp()
		}
	}
}

// unclaimed reports whether no booking has any part of some slots.
func (m *Model) unclaimed(slots []slot) bool {
	return !slices.ContainsFunc(slots, func(s slot) bool { return !m.calendars[s.resource].free(s.window) })
}

func (m *Model) claim(b *record, slots []slot) {
	if m.trial != nil && !m.unclaimed(slots) {
		b.slots, m.trial.lifted[b] = slots, true
		return
	}
	for _, s := range slots {
		if m.calendars[s.resource] == nil {
			m.calendars[s.resource] = &calendar{}
		}
		m.calendars[s.resource].add(b.id, s.window)
	}
	b.slots = slots
}

func (m *Model) release(b *record) []slot {
	slots := b.slots
	if b.slots = nil; m.trial != nil && m.trial.lifted[b] {
		delete(m.trial.lifted, b)
		return slots
	}
	for _, s := range slots {
		m.calendars[s.resource].remove(s.window)
	}
	return slots
}
