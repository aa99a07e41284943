package exchange

import (
	"cmp"
	"slices"
	"time"

	"emberline/client"
)

// A Timesheet follows a voter's log. It takes what each booking holds as the log states it, and works out only
// what time a booking has lost that its crew may have worked all the same.
type Timesheet struct {
	// Marked returns the booking that the mark of a change is about, and the slots that the change showed it to have.
	Marked   func(mark string) (booking string, slots []client.Slot)
	bookings map[string]*timedBooking
	ahead    map[string][]client.Entry // the cancels that have come before their bookings
	closed   time.Time                 // no rewrite reaches before this
}

type timedBooking struct {
	slots  []client.Slot
	labels []labelled // by time, and never empty; the first has no start
	owners []string   // all that it has ever had
	losses []loss
	given  []client.Slot // all that it has ever held or been answered with
	gains  []gain
	edits  []edit // that have taken effect, or been overtaken
}

// A gain is the time that an edit has added to a booking.
type gain struct {
	slots []client.Slot
	made  time.Time
}

// A labelled has a booking's id, request, owner, crew and incident from some time on.
type labelled struct {
	client.Booking
	from time.Time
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
	disowned bool      // and its write was rejected, since the booking was another's by then
	made     time.Time // when the write that took them was, or the one that was answered with them
	heard    time.Time // zero if that is yet to come
}

// Follow takes the next entry of the log. One without its write can show no loss.
func (t *Timesheet) Follow(entry *client.Entry) {
	if t.bookings == nil {
		t.bookings, t.ahead = map[string]*timedBooking{}, map[string][]client.Entry{}
	}
	for _, e := range entry.Parts() {
		for _, stated := range entry.Bookings {
			if e.Write == nil || stated.Version == e.Write.ID {
				t.take(&e, stated)
			}
		}
		switch w, r := e.Write, e.Result; {
		case w == nil || r.Outcome == client.Declined || r.Denied == client.DeniedRights:
		case r.Denied == client.DeniedOwner:
			if b := t.bookings[r.Booking]; b != nil && slices.Contains(b.owners, e.By.Name) { // it may not have heard of the handover
				b.answer(&e)
			}
		case w.Archive != nil && r.Outcome == client.Applied:
			t.closed = slices.MaxFunc([]time.Time{t.closed, w.Archive.Before}, time.Time.Compare)
		case w.Seen != nil && r.Outcome == client.Applied:
			for _, mark := range w.Seen.Marks {
				if id, shown := t.Marked(mark); t.bookings[id] != nil {
					t.bookings[id].hear(&e, shown)
				}
			}
		case w.Book != nil:
			key := w.ID
			if r.Outcome == client.Conflict {
				key += " " + e.By.Name // the id is another write's
			}
			t.booking(key, client.Booking{ID: w.ID, Request: w.Book.Request, Owner: cmp.Or(w.Book.For, e.By.Name), Crew: w.Book.Crew, Incident: w.Book.Incident}).answer(&e)
			for i := range t.ahead[key] {
				t.bookings[key].answer(&t.ahead[key][i])
				t.bookings[key].noteEdit(&t.ahead[key][i], t.closed)
			}
		case t.bookings[r.Booking] != nil:
			t.bookings[r.Booking].answer(&e)
			t.bookings[r.Booking].noteEdit(&e, t.closed)
		case w.Cancel != nil:
			t.ahead[r.Booking] = append(t.ahead[r.Booking], e)
		}
	}
}

// booking returns the one under a key. If it is new, it has these labels.
func (t *Timesheet) booking(key string, labels client.Booking) *timedBooking {
	if t.bookings[key] == nil {
		t.bookings[key] = &timedBooking{labels: []labelled{{Booking: labels}}, owners: []string{labels.Owner}}
	}
	return t.bookings[key]
}

func (b *timedBooking) now() client.Booking { return b.labels[len(b.labels)-1].Booking }

// take gives a booking the slots and the labels that a write has left it.
func (t *Timesheet) take(e *client.Entry, s client.Stated) {
	labels := client.Booking{ID: s.ID, Request: s.Request, Owner: s.Owner, Crew: s.Crew, Incident: s.Incident}
	if s.Owner == "" && t.bookings[s.ID] == nil {
		return // an old cancel that has come ahead of its booking
	}
	b := t.booking(s.ID, labels)
	was := b.now()
	if taken := since(without(b.slots, s.Slots), madeAt(e)); len(taken) > 0 && e.By != nil && e.By.Name != was.Owner && !e.CommittedAt.IsZero() {
		b.losses = append(b.losses, loss{slots: taken, mark: takenUnseen, by: was.Owner, made: madeAt(e)})
	}
	if e.By != nil && e.By.Name == was.Owner && !speaksFrom(e).IsZero() {
		b.loseGainsSince(e, without(b.slots, s.Slots))
	}
	if gained := without(s.Slots, b.slots); len(gained) > 0 && s.Version != s.ID {
		b.gains = append(b.gains, gain{gained, madeAt(e)})
	}
	b.slots, b.given = s.Slots, append(b.given, without(s.Slots, b.given)...)
	if s.Owner == "" {
		return
	}
	if s.Owner != was.Owner {
		b.owners = append(b.owners, s.Owner)
	}
	var named client.Amend // by a rewrite, which also corrects a label that the later hours have already
	if w := e.Write; w != nil && w.Amend != nil && w.Amend.Rewrite {
		named = *w.Amend
	}
	b.relabel(s.Owner != was.Owner || named.For == s.Owner, s.LabelsFrom, func(l *labelled) { l.Owner = s.Owner })
	b.relabel(s.Crew != was.Crew || named.Crew != nil && *named.Crew == s.Crew, s.LabelsFrom, func(l *labelled) { l.Crew = s.Crew })
	b.relabel(s.Incident != was.Incident || named.Incident != nil && *named.Incident == s.Incident, s.LabelsFrom, func(l *labelled) { l.Incident = s.Incident })
}

// loseGainsSince marks what an owner's edit has taken of the time that the booking gained after the edit was made.
func (b *timedBooking) loseGainsSince(e *client.Entry, taken []client.Slot) {
	for _, g := range b.gains {
		if g.made.After(madeAt(e)) {
			b.losses = append(b.losses, loss{slots: without(taken, without(taken, g.slots)), mark: takenUnseen, heard: e.CommittedAt})
		}
	}
}

// relabel sets one label from some time on, if a write has given it. The others stay as they were at each time.
func (b *timedBooking) relabel(given bool, from time.Time, set func(*labelled)) {
	if !given {
		return
	}
	for i := b.divideAt(from); i < len(b.labels); i++ {
		set(&b.labels[i])
	}
	b.joinLabels()
}

// divideAt returns the index of the labels that begin at some time, which it adds if need be.
func (b *timedBooking) divideAt(from time.Time) int {
	i, found := slices.BinarySearchFunc(b.labels, from, func(l labelled, t time.Time) int { return l.from.Compare(t) })
	if !found {
		b.labels = slices.Insert(b.labels, i, labelled{b.labels[i-1].Booking, from})
	}
	return i
}

func (b *timedBooking) joinLabels() {
	b.labels = slices.CompactFunc(b.labels, func(x, y labelled) bool { return x.Owner == y.Owner && x.Crew == y.Crew && x.Incident == y.Incident })
}

// madeAt returns the minute in which a write was made.
func madeAt(e *client.Entry) time.Time {
	made := cmp.Or(e.MadeAt, e.AcceptedAt, e.CommittedAt)
	if made.After(e.CommittedAt) {
		made = e.CommittedAt
	}
	return made.Truncate(time.Minute)
}

// since returns the part of some slots from a time on.
func since(slots []client.Slot, start time.Time) []client.Slot {
	return without(slots, until(slots, start))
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
