package drive

import (
	"fmt"
	"strings"

	"check/record"
)

// This file makes the edits of a booking.

// newEditID gives some people's edits an id without a counter. Only their session can order those.
func (p *person) newEditID() string {
	if p.uncounted && p.percent(50) {
		return p.newID() + record.Uncounted
	}
	return p.newID()
}

func (p *person) newAmend(booking string) record.Write {
	w := p.newBareAmend(booking)
	if w.Amend.Wish = p.wish(p.site()); p.percent(10) {
		p.label(w.Amend)
	}
	return w
}

func (p *person) newBareAmend(booking string) record.Write {
	w := record.Write{ID: p.newEditID(), Amend: &record.Amend{Booking: booking, IfVersion: p.ifVersion(booking)}}
	w.Amend.Keep, p.versions[booking] = p.percent(60), w.ID
	return w
}

// label has an amend set or erase at least one label.
func (p *person) label(a *record.Amend) {
	for again := true; again; again = p.percent(30) {
		text := fmt.Sprint("Pine Gulch ", p.IntN(100))
		if p.percent(15) {
			text = ""
		}
		*pick(p.dice, []**string{&a.Crew, &a.Incident, &a.Note}) = &text
	}
}

// newTrim asks for the slots that the booking was last answered with, as they are or shorter or longer. It may take other units.
func (p *person) newTrim(booking string) record.Write {
	if len(p.slots[booking]) == 0 {
		return p.newAmend(booking)
	}
	w := p.newBareAmend(booking)
	for _, slot := range p.slots[booking] {
		need := record.Need{Resource: p.spell(slot.Resource), Window: slot.Window}
		need.End += pick(p.dice, []record.Minute{30, 0, -(slot.End - slot.Start) / 2, -record.Minute(p.IntN(int(slot.End - slot.Start)))})
		if p.percent(50) {
			need.Else = []record.Fallback{{Kind: p.fleet.kind(slot.Resource), WithinKM: 30}}
		}
		w.Amend.Needs = append(w.Amend.Needs, need)
	}
	return w
}

func (p *person) newRelease(booking string) record.Write {
	w := record.Write{ID: p.newEditID(), Release: &record.Release{Booking: booking, IfVersion: p.ifVersion(booking)}}
	if slots := p.slots[booking]; len(slots) > 0 && p.percent(70) {
		w.Release.At = slots[0].Start + record.Minute(p.IntN(int(slots[0].End-slots[0].Start)+10))
	}
	return w
}

func (p *person) newRelabel(booking string) record.Write {
	w := p.newBareAmend(booking)
	p.label(w.Amend)
	return w
}

// newTouchUp makes any edit but a cancel or an amend for other units.
func (p *person) newTouchUp(booking string) record.Write {
	return pick(p.dice, []func(string) record.Write{p.newTrim, p.newTrim, p.newRelease, p.newRelabel})(booking)
}

func (p *person) touchUp() {
	if len(p.bookings) == 0 {
		return
	}
	booking := pickRecent(p.dice, p.bookings)
	p.submit(p.newTouchUp(booking))
	for p.roaming > 0 && p.percent(40) {
		p.goElsewhere()
		p.submit(p.newTouchUp(booking))
	}
}

// adopt notes the bookings that the person has been given, so that it edits those too.
func (p *person) adopt(changes []record.Change) {
	for _, change := range changes {
		if _, known := p.slots[change.Booking]; !known && len(change.Now) > 0 && !strings.HasPrefix(change.Booking, p.name+":") {
			p.bookings, p.slots[change.Booking] = append(p.bookings, change.Booking), change.Now
		}
	}
}
