package drive

import (
	"fmt"
	"time"

	"check/record"
)

// This file has the load of spec/requests.md: numbered requests, the list of unfilled ones, histories and the feed.

var incidents = []string{"Cedar Ridge", "Two-Mile"}

func (c *client) incident() string { return c.spell(pick(c.dice, incidents)) }

// newNumberedBook takes one of a few numbers that everybody is using just now.
func (p *person) newNumberedBook() record.Write {
	w := p.newBook()
	w.Book.Incident, w.Book.Request = p.incident(), p.spell(fmt.Sprint("E-", int(2*p.out.Now()/time.Second)+p.IntN(8)))
	p.numbered = append(p.numbered, w.ID)
	return w
}

func (p *person) useRequests() {
	if len(p.numbered) == 0 {
		p.submit(p.newNumberedBook())
	}
	booking := pickRecent(p.dice, p.numbered)
	p.choose(
		choice{6, func() { p.spread(p.newNumberedBook()) }},
		choice{1, func() {
			w := p.newBareAmend(booking)
			w.Amend.Incident = new(p.incident())
			p.submit(w)
		}},
		choice{1, func() { p.refill(booking) }},
		choice{4, p.workUnfilled},
		choice{1, func() {
			p.read(record.Request{Route: record.GetIncident, Incident: p.incident(), During: p.nextDays()})
		}},
		choice{2, func() {
			if p.at.Load().Voter() || p.percent(10) {
				p.read(record.Request{Route: record.GetHistory, ID: pickRecent(p.dice, p.bookings), Final: true})
			}
		}},
	)
}

// refill ends a booking and fills its request again, in one plan.
func (p *person) refill(booking string) {
	if call := p.read(record.Request{Route: record.GetBooking, ID: booking}); call.OK() {
		w := p.newBook()
		w.Book.Incident, w.Book.Request = call.Bookings[0].Incident, call.Bookings[0].Request
		p.submit(p.asPlan(record.Alternative{Do: []record.Write{w, p.newCancel(booking)}}))
	}
}

// workUnfilled has a crew read its own requests, or a dispatcher an incident's, and fill or withdraw one.
func (p *person) workUnfilled() {
	q := record.Request{Route: record.GetUnfilled, ID: p.name, Final: p.percent(40)}
	if p.rights == "dispatcher" {
		q.ID, q.Incident = "", p.incident()
	}
	call := p.read(q)
	if len(call.Unfilled) == 0 {
		return
	}
	request := pick(p.dice, call.Unfilled)
	if p.percent(40) {
		p.submit(record.Write{ID: p.newID(), Cancel: &record.Cancel{Booking: request.Booking}})
		return
	}
	for again := true; again; again = p.percent(30) { // It is radioed in as well.
		w := p.newBook()
		if w.Book.Incident, w.Book.Request = request.Incident, request.Request; p.rights == "dispatcher" {
			w.Book.For = request.Owner
		}
		p.spread(w)
		p.goElsewhere()
	}
}

// mirror follows the feed of changed bookings from one replica to the next, in pages of any size.
func (r *run) mirror() {
	c, since := r.newClient("mirror", "crew"), 0
	for sleep(r.auditing, 200*time.Millisecond) {
		q := record.Request{Route: record.GetFeed, NoSession: c.percent(50), Final: true, Timeout: 100 * time.Millisecond}
		for at, more := pick(c.dice, r.Replicas), true; more && r.auditing.Err() == nil; {
			q.After, q.ID = since, pick(c.dice, []string{"1", "7", "100", "1000"})
			call := c.call(at, q)
			if more = call.Next != nil; call.OK() {
				since = call.Commit
			}
		}
	}
}
