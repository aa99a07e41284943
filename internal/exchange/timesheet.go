package exchange

import (
	"cmp"
	"slices"
	"time"

	"emberline/client"
)

// A Timesheet follows a voter's log. It knows what each booking holds, and what time it has lost that its crew may have worked all the same.
type Timesheet struct {
	// Marked returns the booking that the mark of a change is about.
	Marked   func(mark string) (booking string)
	bookings map[string]*timedBooking
}

type timedBooking struct {
	client.Booking
	losses []loss
}

// The marks of lost time.
const (
	shownThenLost = "shown_then_lost" // a tentative answer gave it, and it had passed when the final one didn't
	takenUnseen   = "taken_unseen"    // somebody else took it away, and it passed before the owner had acknowledged that
)

// A loss counts as far as it lies before the time when the owner could have heard of it.
type loss struct {
	slots    []client.Slot
	mark, by string    // by was given the answer
	heard    time.Time // zero if that is yet to come
}

// Follow takes the next entry of the log, which must have its write. It returns the bookings that need Relabel,
// since a result doesn't say whether some of an amend's labels were superseded.
func (t *Timesheet) Follow(entry *client.Entry) (relabelled []string) {
	for _, e := range entry.Parts() {
		switch w := e.Write; {
		case w == nil || e.Result.Outcome == client.Declined || e.Result.Outcome == client.Conflict || e.Result.Denied != "":
		case w.Seen != nil:
			for _, mark := range w.Seen.Marks {
				if b := t.bookings[t.Marked(mark)]; b != nil {
					b.hear(&e)
				}
			}
		case w.Book != nil:
			t.book(&e)
		case t.bookings[e.Result.Booking] != nil:
			t.bookings[e.Result.Booking].edit(&e)
			if op := w.Amend; op != nil && e.Result.Outcome == client.Booked && (op.For != "" || op.Crew != nil || op.Incident != nil) {
				relabelled = append(relabelled, op.Booking)
			}
		}
	}
	return relabelled
}

func (t *Timesheet) book(e *client.Entry) {
	op, id := e.Write.Book, e.Write.ID
	if t.bookings == nil {
		t.bookings = map[string]*timedBooking{}
	}
	if t.bookings[id] == nil {
		t.bookings[id] = &timedBooking{Booking: client.Booking{ID: id, Request: op.Request, Owner: cmp.Or(op.For, e.By.Name), Crew: op.Crew, Incident: op.Incident}}
	}
	t.bookings[id].edit(e)
	for _, other := range op.Divert {
		if b := t.bookings[other]; b != nil {
			b.divert(e)
		}
	}
}

// divert leaves a booking only the time that has passed, if it is in the way of a book.
func (b *timedBooking) divert(e *client.Entry) {
	taken := without(b.Slots, without(b.Slots, e.Result.Slots))
	if len(taken) > 0 {
		first := slices.MinFunc(taken, func(a, b client.Slot) int { return a.Start.Compare(b.Start) })
		b.set(e, until(until(b.Slots, first.Start), e.CommittedAt))
	}
}

// edit takes a write about the booking, which may be its book.
func (b *timedBooking) edit(e *client.Entry) {
	if e.Result.Outcome == client.Booked || e.Result.Outcome == client.Applied && b.Status == client.Active {
		b.set(e, e.Result.Slots)
		if op := e.Write.Amend; op != nil {
			b.Owner = cmp.Or(op.For, b.Owner)
		}
	}
	answer := cmp.Or(e.Answered, e.Shown)
	if answer == nil || answer.Outcome != client.Booked && answer.Outcome != client.Applied {
		return
	}
	// Its author has said what it wants now, and could not know of those losses.
	b.losses = slices.DeleteFunc(b.losses, func(l loss) bool {
		return l.mark == shownThenLost && l.by == e.By.Name && !e.AcceptedAt.After(l.heard) && e.Result.Outcome != client.Duplicate
	})
	if lost := until(without(answer.Slots, b.Slots), e.CommittedAt); len(lost) > 0 {
		b.losses = append(b.losses, loss{lost, shownThenLost, e.By.Name, e.CommittedAt})
	}
}

// set gives the booking the slots that a write has left it.
func (b *timedBooking) set(e *client.Entry, slots []client.Slot) {
	if ahead := without(without(b.Slots, slots), until(b.Slots, e.CommittedAt)); e.By.Name != b.Owner && len(ahead) > 0 && !e.CommittedAt.IsZero() {
		b.losses = append(b.losses, loss{slots: ahead, mark: takenUnseen, by: b.Owner})
	}
	if b.Slots, b.Status = slots, client.Active; e.Write.Book != nil && e.Write.ID != b.ID {
		b.Status = client.Diverted
	}
}

// hear takes an acknowledgement of a change to the booking.
func (b *timedBooking) hear(e *client.Entry) {
	for i := range b.losses {
		if l := &b.losses[i]; l.by == e.By.Name {
			l.heard = cmp.Or(l.heard, e.AcceptedAt)
		}
	}
}

// Relabel gives a booking the labels that it has now.
func (t *Timesheet) Relabel(b client.Booking) {
	if known := t.bookings[b.ID]; known != nil {
		known.Owner, known.Crew, known.Incident = b.Owner, b.Crew, b.Incident
	}
}

// until returns the part of some slots that lies before a minute.
func until(slots []client.Slot, end time.Time) (part []client.Slot) {
	for _, s := range slots {
		if end = end.Truncate(time.Minute); end.Before(s.End) {
			s.End = end
		}
		if s.Start.Before(s.End) {
			part = append(part, s)
		}
	}
	return part
}

// without returns the part of some slots that others don't have.
func without(slots, others []client.Slot) []client.Slot {
	for _, o := range others {
		var rest []client.Slot
		for _, s := range slots {
			if s.Resource != o.Resource || !s.Start.Before(o.End) {
				rest = append(rest, s)
			} else if rest = append(rest, until([]client.Slot{s}, o.Start)...); o.End.Before(s.End) {
				s.Start = o.End
				rest = append(rest, s)
			}
		}
		slots = rest
	}
	return slots
}
