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
	lookouts = 4
)

// newDrifter makes a crew that roams all the time, books for much later days too, retries with old tokens, and mostly leaves its changes unseen.
// Some of its ids have no counter. Its name has a dot, as the CLIENT of a library has.
func (r *run) newDrifter(n int) *person {
	p := r.newPerson(fmt.Sprint("drifter.", n), "crew", r.Replicas[len(r.Replicas)-1-n%len(r.Replicas)], 40)
	p.drifts, p.uncounted, p.careless, p.firstTokens = true, true, n%4 != 0, map[string]string{}
	return p
}

// widen starts the actors that are not people.
func (r *run) widen() {
	for n := range lookouts {
		r.idle.Go(func() { r.lookOut(fmt.Sprint("lookout-", n)) })
	}
	r.writers.Go(r.stops)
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
