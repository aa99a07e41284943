package drive

import (
	"fmt"
	"time"

	"check/record"
)

const pairs = 6

func spareUnit(pair int) string { return fmt.Sprint("spare-", pair) }

// pair is one crew's two devices. Each has its own session and CLIENT, and they take turns on a unit that nobody else books.
type pair struct {
	*run
	dice
	tablet, phone *client
	unit          string
	slots         int
}

func (r *run) newPair(n int) *pair {
	crew := r.newClient(fmt.Sprint("pair-", n), "crew")
	device := func(kind string) *client {
		c := &client{run: r, name: crew.name + "." + kind, as: crew.name, rights: crew.rights, token: crew.token, firstTokens: map[string]string{}}
		if n%3 == 0 {
			c.tickets = map[string]string{}
		}
		return c
	}
	r.enlist(crew)
	return &pair{run: r, dice: crew.dice, tablet: device("tablet"), phone: device("phone.by=" + crew.name), unit: spareUnit(n)}
}

func (p *pair) work() {
	for sleep(p.busy, p.seconds(0, 1)) {
		p.choose(choice{2, p.swap}, choice{2, p.retryLate}, choice{1, p.resetAndAmend})
	}
}

func (p *pair) freeSlot() record.Wish {
	p.slots++
	start := season.End - record.Minute(p.slots)*record.Hour
	return record.Wish{Needs: []record.Need{{Resource: p.unit, Window: record.Window{Start: start, End: start + 30}}}, Keep: p.percent(50)}
}

func (p *pair) anywhere() *replica { return pick(p.dice, p.Replicas) }

// send goes from replica to replica until one answers, and gives that one.
func (p *pair) send(device *client, at *replica, w record.Write, q record.Request) *replica {
	q.Route, q.Writes, q.StaleOK = record.PostWrite, []record.Write{w}, p.percent(30)
	for !device.call(at, q).OK() && sleep(p.busy, 100*time.Millisecond) {
		at = p.anywhere()
	}
	return at
}

func (p *pair) book(device *client, at *replica, wish record.Wish, q record.Request) string {
	w := record.Write{ID: device.newID(), Book: &record.Book{Wish: wish}}
	p.send(device, at, w, q)
	return w.ID
}

func (p *pair) amend(device *client, at *replica, booking string) record.Write {
	w := record.Write{ID: device.newID(), Amend: &record.Amend{Booking: booking, Wish: p.freeSlot()}}
	p.send(device, at, w, record.Request{})
	return w
}

// swap frees a slot in a camp, and at once books it again urgently.
func (p *pair) swap() {
	camp, wish, booker := pick(p.dice, p.inCamps()), p.freeSlot(), p.tablet
	if p.percent(50) {
		booker = p.phone // The tablet's session then doesn't show that the camp is behind.
	}
	booking := p.book(booker, pick(p.dice, []*replica{camp, p.anywhere()}), wish, record.Request{Wait: p.percent(50), Timeout: 2 * time.Second})
	if p.percent(60) {
		camp = p.send(p.tablet, camp, record.Write{ID: p.tablet.newID(), Cancel: &record.Cancel{Booking: booking}}, record.Request{})
	} else {
		p.amend(p.tablet, camp, booking)
	}
	p.book(p.tablet, camp, wish, record.Request{Urgent: true})
}

// retryLate has the tablet send an amend again after the phone has made a later one.
func (p *pair) retryLate() {
	booking := p.book(p.tablet, pick(p.dice, p.voters()), p.freeSlot(), record.Request{Wait: true, Timeout: 2 * time.Second})
	earlier, camp := p.amend(p.tablet, p.anywhere(), booking), pick(p.dice, p.inCamps())
	p.amend(p.phone, camp, booking)
	p.book(p.tablet, camp, p.freeSlot(), record.Request{}) // Its session is now past the phone's amend.
	var q record.Request
	if p.percent(50) { // Otherwise it has the session as it is by now.
		q.FirstToken = p.percent(50)
		q.FirstHeader = !q.FirstToken
	}
	p.send(p.tablet, p.anywhere(), earlier, q)
}

// resetAndAmend gives up on an amend that waits in a camp, and amends again elsewhere.
func (p *pair) resetAndAmend() {
	booking := p.book(p.phone, pick(p.dice, p.voters()), p.freeSlot(), record.Request{Wait: true, Timeout: 2 * time.Second})
	p.amend(p.phone, pick(p.dice, p.inCamps()), booking)
	for again := true; again; again = p.percent(40) {
		p.phone.call(p.anywhere(), record.Request{Route: record.PostReset})
		p.amend(p.phone, p.anywhere(), booking)
	}
}
