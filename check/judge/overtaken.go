package judge

import (
	"slices"

	"check/record"
)

// This file has the rules of spec/edits.md, "Writes that are overtaken", and those of if_version.

// ownMoment gives the moment of an edit, unless it is late.
func (e *entry) ownMoment() record.Minute {
	if r := e.request.Release; r != nil && r.At != 0 {
		return r.At
	} else if e.request.rewrites() {
		return 0
	} else if e.wasRefused() {
		return max(e.believed(e.made()), record.MinuteOf(e.CommittedAt))
	}
	return e.believed(e.made())
}

// caughtUp says whether the write has taken effect although it was overtaken.
func (e *entry) caughtUp() bool { return e.tookEffect() && e.Result.Cause == "superseded" }

func (e *entry) cameTooLate() bool {
	return e.Result.Outcome == "rejected" && (e.Result.Cause == "superseded" || e.Result.Cause == "cancelled")
}

func (e *entry) madeBefore(o *entry) bool {
	return e.request.author == o.request.author && e.precedes(o)
}

// history gives the earlier first copies of the edits of the write's booking, and of the books that have diverted it, in order.
func (d *ruling) history() []*entry {
	return slices.DeleteFunc(slices.Clone(d.deeds[d.request.Booking()]), func(o *entry) bool { return o.Commit >= d.Commit })
}

// leftBy gives the version that an entry has made, or nil. b may be nil.
func (b *booking) leftBy(e *entry) *version {
	for i := 0; b != nil && i < len(b.versions); i++ {
		if b.versions[i].by == e {
			return b.versions[i]
		}
	}
	return nil
}

// laterEdits gives the amends and releases of the write's session that bound it.
func (d *ruling) laterEdits() []*entry {
	return slices.DeleteFunc(d.history(), func(o *entry) bool {
		return o.request.Amend == nil && o.request.Release == nil || !d.madeBefore(o) || !o.tookEffect() && !o.cameTooLate()
	})
}

// spanEnd gives the minute until which an overtaken write counts.
func (d *ruling) spanEnd(owner string) record.Minute {
	var ends []record.Minute
	for _, o := range d.laterEdits() {
		if o.request.Release != nil || o.request.Needs() != nil {
			ends = append(ends, o.ownMoment())
		}
	}
	for _, o := range d.history() {
		v, r := d.bookings[d.request.Booking()].leftBy(o), o.request
		ended := v != nil && v.status != "active" && !o.caughtUp() && !(r.Release != nil && o.madeBefore(d.entry))
		if !ended && (r.Cancel == nil || !o.tookEffect() || r.rights == "crew" && r.author != owner) {
			continue
		}
		var end record.Minute
		if r.Book == nil && r.author != owner && o.Site != d.Site && !r.corrects() {
			end = record.MinuteOf(o.CommittedAt)
		} else if r.Book == nil {
			end = o.ownMoment()
		}
		for i := 0; v != nil && i < len(v.slots); i++ {
			end = max(end, v.slots[i].End)
		}
		if d.believed(d.made()) >= end {
			return 0
		}
		ends = append(ends, end)
	}
	if ends == nil {
		return 0
	}
	return slices.Min(ends)
}

// catchUp gives the slots that an overtaken write leaves its booking, or nil if it is not overtaken or changes nothing.
func (d *ruling) catchUp() []record.Slot {
	r, b := d.request, d.bookings[d.request.Booking()]
	start, owner, ended := max(d.ownMoment(), d.archived(forever)), "", b != nil && b.now().status != "active"
	switch {
	case d.late() || d.stands():
		return nil
	case r.Book != nil && d.cancelledAhead():
		start, owner = d.archived(forever), r.owner()
	case r.Needs() != nil && d.Shown != nil && len(d.Shown.Slots) > 0 && b == nil && d.lateBooks[r.Booking()] != nil:
		owner, ended = d.lateBooks[r.Booking()].request.owner(), true
	case b != nil && (r.Amend != nil && ended || r.Needs() != nil && d.sets&slotsPart == 0 || r.Release != nil && !ended && d.sets == 0):
		owner = b.now().owner
	default:
		return nil
	}
	shown, end, committed := d.held, d.spanEnd(owner), record.MinuteOf(d.CommittedAt)
	if ended || r.Book != nil { // A booking that has ended gets no time that is still to come.
		end = min(end, committed+1)
	}
	if r.Needs() != nil {
		shown = d.expected()
	} else if r.Release != nil {
		shown = nil
	}
	relabels := ended && d.sets&^slotsPart != 0 && from(d.held, start) != nil
	leaves := before(from(without(d.held, shown), start), end)
	if b != nil && r.rights != "crew" && !r.corrects() && b.unheard(d.entry, leaves) {
		for _, s := range before(leaves, committed) {
			start = max(start, s.End)
		}
	}
	if end <= start || r.rights == "crew" && r.author != owner || r.ifVersion() != "" && !d.undisturbed(true) {
		return nil
	}
	leaves = without(from(leaves, start), d.spared())
	bare, held := *d, d.held
	if b != nil {
		held = d.withRegained()
	}
	wanted := before(from(without(shown, held), start), end)
	if bare.held, bare.shown, bare.passing = nil, nil, []string{r.Booking()}; d.Shown != nil && len(d.Shown.Slots) > 0 {
		bare.shown = wanted
	}
	var granted []record.Slot
	for _, s := range wanted {
		if bare.passes(s, granted, false) {
			granted = append(granted, s)
		} else {
			leaves = append(before(leaves, s.Start), from(leaves, s.End)...)
		}
	}
	held = slices.Clone(without(held, leaves))
	for _, s := range granted {
		if i := slices.IndexFunc(held, func(h record.Slot) bool { return leadsTo(h)(s) }); i >= 0 {
			s.End, s.Choice = held[i].End, held[i].Choice
			held = slices.Delete(held, i, i+1)
		}
		if i := slices.IndexFunc(held, leadsTo(s)); i >= 0 {
			held[i].End = s.End
		} else {
			held = append(held, s)
		}
	}
	if held == nil || without(held, d.held) == nil && without(d.held, held) == nil {
		if relabels {
			return d.held
		}
		return nil
	}
	rank := func(s record.Slot) int {
		if s.End > end {
			return -1
		}
		return slices.IndexFunc(append(slices.Clip(shown), s), s.Clashes)
	}
	slices.SortStableFunc(held, func(x, y record.Slot) int { return rank(x) - rank(y) })
	return held
}

// forgone gives the write's unsettled time for which the last amend that was shown it has been overtaken.
func (d *ruling) forgone() (forgone []record.Slot) {
	for _, o := range d.history() {
		if o.request.Amend == nil || o.request.Needs() == nil {
			continue
		}
		shown := from(o.expected(), o.ownMoment())
		if forgone = without(forgone, shown); o.cameTooLate() || o.caughtUp() {
			forgone = append(forgone, shown...)
		}
	}
	return without(d.Shown.Unsettled, without(d.Shown.Unsettled, forgone))
}

// givenSince gives the passed time that other sites have given the booking after the edit was made.
func (d *ruling) givenSince() (given []record.Slot) {
	b, committed := d.bookings[d.request.Booking()], record.MinuteOf(d.CommittedAt)
	if b == nil || d.made()+1 >= committed || b.now().by.Result.ID == d.request.ifVersion() {
		return nil
	}
	var had []record.Slot
	for _, v := range b.versions {
		if o := v.by; o.request.Amend != nil && o.believed(o.made()) > d.made()+1 && o.Site != d.Site && !o.madeBefore(d.entry) {
			given = append(given, without(from(v.slots, o.ownMoment()), had)...)
		}
		had = v.slots
	}
	return before(given, committed)
}

// notTaken gives what a cancel or a release leaves of some slots.
func (d *ruling) notTaken(held []record.Slot) []record.Slot {
	taken := without(from(held, d.cut(d.entry)), d.spared())
	for _, o := range d.laterEdits() {
		if d.request.Release != nil && !d.active(d.request.Booking()) && o.request.Needs() != nil {
			taken = before(taken, o.ownMoment())
		}
	}
	return without(held, taken)
}

// remains gives what a cancel or a release leaves its booking.
func (d *ruling) remains() []record.Slot {
	r, l := d.request, d.lost[d.request.Booking()]
	regains := r.Cancel != nil && l != nil && d.bookings[r.Booking()] == nil && !l.givenUp && (!l.maybeGivenUp || d.Bookings != nil) &&
		(r.rights != "crew" || r.author == l.labels.owner)
	if regains || d.active(r.Booking()) {
		return d.notTaken(d.withRegained())
	}
	return d.notTaken(d.held)
}

// cancelOfNewOwner gives the cancel that has come ahead of the book, and ends the booking that the write hands over.
func (w *world) cancelOfNewOwner(e *entry) *entry {
	r, b := e.request, w.bookings[e.request.Booking()]
	for _, o := range w.deeds[r.Booking()] {
		if r.Amend != nil && e.sets&ownerPart != 0 && w.active(r.Booking()) && o.Commit < b.made.Commit && o.Result.Cause == "if_own" &&
			o.request.author == r.Amend.For && o.believed(o.made())+1 >= e.believed(e.made()) {
			return o
		}
	}
	return nil
}

func countedBefore(a, b *request) bool {
	return a != nil && b != nil && sameClient(a, b) && a.counter() < b.counter()
}

// changed says whether the write's if_version fails on a booking with this version.
func (d *ruling) changed(version *entry) bool {
	named := d.request.ifVersion()
	if named == "" || named == version.Result.ID {
		return false
	}
	own := d.earlier(named)
	if own == nil {
		onItsWay := last(d.byID[named])
		return !countedBefore(onItsWay, d.request) || version.request.ID != d.request.Booking() && !countedBefore(version.request, onItsWay)
	}
	failed := own.foundNothing() && own.Commit >= version.Commit
	return !failed && !countedBefore(version.request, own.request) || !d.undisturbed(false)
}

// foundNothing says whether the entry is an edit that found no slots or no booking, or a step that was not chosen.
func (e *entry) foundNothing() bool {
	return e.request.IfVersion() != nil && (e.Result.Cause == "not_chosen" || e.request.Cancel == nil && (e.unfilled() || e.Result.Cause == "unknown_booking"))
}

// undisturbed says whether only the author's own edits, as far as they may, have changed the booking since the version that the write names.
func (d *ruling) undisturbed(overtaken bool) bool {
	named := d.request.ifVersion()
	for _, o := range slices.Backward(d.history()) {
		v, own := d.bookings[d.request.Booking()].leftBy(o), o.request.author == d.request.author
		if o.request.ID != named {
			earlier := countedBefore(o.request, last(d.byID[named])) || d.earlier(named) != nil && d.earlier(named).Commit == o.Commit
			if v != nil && !(own && (earlier || overtaken && (v.status != "active" || d.madeBefore(o)))) {
				return false
			}
		} else if v != nil || own && o.foundNothing() {
			return true
		} else if !overtaken || !own || !o.cameTooLate() {
			return false
		} else if named = o.request.ifVersion(); named == "" {
			return true
		}
	}
	return named == d.request.Booking()
}

// noteDeed adds the first copy of a write, or of a step, to the histories of its bookings.
func (w *world) noteDeed(e *entry) {
	if r := e.request; r.Book != nil {
		for _, id := range r.Book.Divert {
			if w.bookings[id].leftBy(e) != nil {
				w.deeds[id] = append(w.deeds[id], e)
			}
		}
	} else if r.Booking() != "" {
		w.deeds[r.Booking()] = append(w.deeds[r.Booking()], e)
	}
}
