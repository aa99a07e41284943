package drive

import (
	"context"
	"fmt"
	"time"

	"check/record"
)

// This file has what Options.Wide adds: the kinds of request and fault behind bugs that the usual load never makes.
// Its actors have dice of their own, so a seed's usual choices stay as they are.

const (
	drifters = 8
	pairs    = 6
	lookouts = 4
)

// newDrifter makes a crew that roams all the time, books for much later days too, retries with old tokens, and mostly leaves its changes unseen.
// Some of its ids have no counter. Its name has a dot, as the CLIENT of a library has.
func (r *run) newDrifter(n int) *person {
	p := r.newPerson(fmt.Sprint("drifter.", n), "crew", r.Replicas[len(r.Replicas)-1-n%len(r.Replicas)], 40)
	p.drifts, p.careless, p.firstTokens = true, n%4 != 0, map[string]string{}
	return p
}

func spareUnit(pair int) string { return fmt.Sprint("spare-", pair) }

// widen starts the actors that are not people.
func (r *run) widen() {
	for n := range pairs {
		r.writers.Go(r.newPair(n).work)
	}
	for n := range lookouts {
		r.idle.Go(func() { r.lookOut(fmt.Sprint("lookout-", n)) })
	}
	r.writers.Go(r.stops)
}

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
		return &client{run: r, name: crew.name + "." + kind, as: crew.name, rights: crew.rights, token: crew.token, firstTokens: map[string]string{}}
	}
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
	if p.Provoke && p.percent(50) {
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
	if !p.Provoke || p.percent(50) {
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

// lookOut follows one owner's changes for a while, and keeps reading that list at the same replica.
func (r *run) lookOut(name string) {
	c := r.newClient(name, "dispatcher")
	for sleep(r.auditing, time.Second) {
		at, owner := pick(c.dice, r.Replicas), pick(c.dice, r.everyOwner()).name
		ctx, cancel := context.WithTimeout(r.auditing, c.seconds(20, 60))
		reader := &client{run: r, name: name, rights: c.rights, token: c.token}
		r.idle.Go(func() {
			for sleep(ctx, time.Second) {
				reader.call(at, record.Request{Route: record.GetChanges, ID: owner, NoSession: true, Timeout: 100 * time.Millisecond})
			}
		})
		c.stream(ctx, at, record.Request{Owner: owner, Plain: c.percent(50)}, "", func(*record.Event) bool { return true })
		cancel()
	}
}

// stops plays the scenes in which a replica is stopped cleanly.
func (r *run) stops() {
	s := scene{r, r.diceFor("stops")}
	for sleep(r.busy, s.seconds(2, 10)) {
		voter := pick(s.dice, []*replica{r.primary(), pick(s.dice, r.voters())})
		s.choose(
			choice{2, func() { s.restart(voter) }},
			choice{1, func() { s.restart(pick(s.dice, r.Replicas)) }},
			choice{2, func() { s.restartBeside(voter, pick(s.dice, r.voters())) }},
		)
	}
}

// restart stops a replica cleanly. A later scene may put back the folder that this leaves.
func (s scene) restart(r *replica) {
	s.play("clean restart", names(r), func() {
		s.stop(r)
		s.keep(r, s.save(r, record.Copy))
		s.rest(0, 2)
		s.revive(r)
	})
}

// restartBeside restarts a voter while another is down.
func (s scene) restartBeside(r, dead *replica) {
	if r == dead {
		return
	}
	s.play("dead voter", names(dead), func() {
		s.do("kill", dead.Name)
		s.rest(0, 3)
		s.restart(r)
		s.rest(2, 5)
		s.revive(dead)
	})
}

// spareHolds tries an archive that spares the holds, first as they are and then after moving them out of its way.
func (s scene) spareHolds(c *client, before record.Minute) {
	at := pick(s.dice, s.Replicas)
	try := func() {
		c.commit(at, record.Write{ID: c.newID(), Archive: &record.Archive{Before: before, SpareHolds: true}})
	}
	try()
	for _, server := range s.servers() {
		for _, hold := range s.fleet.holds[server.Site] {
			hold.Start = before
			c.commit(at, record.Write{ID: c.newID(), PutHold: &hold})
		}
	}
	try()
}
