package sim

import (
	"fmt"
	"reflect"
	"slices"

	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
)

// Clients send a write again in two ways: because its answer was lost, and long after they have had one.

// wishes are what a client may ask for along with its writes.
type wishes struct {
	urgent bool
	waits  bool // for its final result

	retry   bool              // it is declared as one
	first   *session.Session  // with which it was first sent
	tickets map[string]string // of earlier answers, by id

	// For the checks.
	inOrder  bool                         // the call is where its client's order puts it
	ticketOf bayou.Name                   // the copy that gave the ticket, if that is known
	offered  func(scratch *state.Overlay) // is called, if it is set, as the first write is accepted and answered

	refused  func(error) // if it is set, it is called in place of the reply
	accepted func()      // likewise, after the step that has accepted the writes
}

// An answered is a single write that a crew may send again.
type answered struct {
	sent
	first  session.Session
	ticket string
	copy   bayou.Name // that gave the ticket, if it was a new one
}

const answeredMax = 4

func (c *crew) wish() wishes {
	w, single := c.world, len(c.unsure) == 1
	wishes := wishes{urgent: single && w.oneIn(5), waits: single && w.oneIn(8), inOrder: c.again == nil && !c.stray}
	if c.attempts++; c.again == nil {
		if wishes.retry = c.attempts > 1 && !w.oneIn(3); wishes.retry && w.oneIn(2) {
			wishes.first = new(c.session.Clone())
		}
		return wishes
	}
	wishes.urgent, wishes.retry = w.oneIn(2), w.oneIn(4)
	if c.again.ticket != "" && !w.oneIn(3) {
		wishes.tickets, wishes.ticketOf, wishes.inOrder = map[string]string{c.again.ID: c.again.ticket}, c.again.copy, true
		w.tally["retries with a ticket"]++
	} else if w.oneIn(2) {
		wishes.first = new(c.again.first.Clone())
	}
	return wishes
}

// resend picks a write that has had its answer, mostly the last.
func (c *crew) resend() {
	c.again = &c.recent[max(c.world.IntN(2*len(c.recent))-len(c.recent), 0)]
	if c.unsure = []sent{c.again.sent}; c.owner != nil {
		c.owner.flight = c.world.requests.writes[c.again.sent].Write
	}
}

// remember takes the first answer to a call.
func (c *crew) remember(s *submission, results []replica.Result) {
	l := c.world.ledger
	for i, name := range s.copies {
		for _, part := range partsAsSent(l.requests.writes[s.subs[i]].Write) {
			if made := l.requests.lastWords.made[part.ID]; made != nil && made.crew == c && l.writes[name].tick > s.tick {
				made.heard = requestOf(l.writes[name].Write).Lines
			}
		}
	}
	if len(results) > 1 || l.requests.writes[c.unsure[0]].Seen != nil {
		return
	}
	a := answered{sent: c.unsure[0], first: c.session, ticket: results[0].Ticket}
	if l.writes[s.copies[0]].tick > s.tick {
		a.copy = s.copies[0]
	}
	c.recent = slices.Insert(slices.Clone(c.recent[:min(len(c.recent), answeredMax-1)]), 0, a)
}

// checkTicket holds a new copy to the one whose ticket it came with.
func (p *process) checkTicket(again, first *bayou.Write) {
	a, b := requestOf(again), requestOf(first)
	p.checkTerms(again.ID, a, b)
	for i := range a.Steps {
		p.checkTerms(a.Steps[i].ID, &a.Steps[i].Request, &b.Steps[i].Request)
	}
}

func (p *process) checkTerms(id string, a, b *booking.Request) {
	if b.Op == booking.Release && b.At == 0 && b.Shown.At == 0 {
		b.Shown.At = schema.Minute(b.Accepted / 60)
	}
	if a.Shown.Code = b.Shown.Code; !reflect.DeepEqual(a.Shown, b.Shown) || !slices.Equal(a.Lines, b.Lines) {
		p.violate("retry", "takes %s as shown %+v with the lines %v, but its ticket is of a copy that has %+v and %v", id, a.Shown, a.Lines, b.Shown, b.Lines)
	}
}

// checkRecorded holds a tentative answer to what its copy records.
func (p *process) checkRecorded(s *submission, own bayou.Name, r replica.Result) {
	w := p.world.ledger.writes[own]
	request := requestOf(w.Write)
	if r.Commit != 0 || r.Pending || w.tick < s.tick || targetsOf(p.world.requests.writes[submissionOf(w.Write)].Write) == nil {
		return
	}
	for _, step := range request.Steps {
		if step.Answer().Pending || contradicts(resultOfPart(r, step.ID), step.Answer()) {
			p.violate("P9", "answers %+v, but its step %s records %+v", r, step.ID, step.Answer())
		}
	}
	said, cover := api.ShownAsSent(request, request.Answer()), request.Shown.Cover.Hold
	keeps := request.Needs != nil || request.Op == booking.Plan
	stands := request.Keep && keeps && r.Outcome == schema.Rejected && r.Cause != schema.CausePast && !s.waits
	switch {
	case said == nil || string(said.Outcome) != r.Outcome.String() || !slices.Equal(r.Slots, request.Answer().Slots):
		p.violate("P9", "answers %+v, but the write records %+v", r, said)
	case r.CoveredBy != cover && (r.CoveredBy != "" || !request.Ticketed):
		p.violate("holds", "answers %+v, but the write says that it was shown %+v", r, request.Shown)
	case !request.Ticketed && keeps && request.Shown.Stands != stands:
		p.violate("keep", "answers %+v, and it is %t that this stands%s%s", r, request.Shown.Stands, p.world.ledger.storyOf(request.Booking), p.tailOf(request.Booking))
	}
}

// idStyle says how a client draws its ids.
type idStyle uint8

const (
	counted   idStyle = iota
	restarted         // it takes a new CLIENT every few writes
	random
)

func (c *crew) nextID() string {
	w := c.world
	switch c.counter++; {
	case c.owner != nil && w.squatted != nil:
		return c.owner.idOf(c.counter)
	case c.ids == random:
		return fmt.Sprintf("%08x-%04x-4%03x-8%03x-%012x", w.Uint32(), w.IntN(1<<16), w.IntN(1<<12), w.IntN(1<<12), w.Uint64N(1<<48))
	case c.ids == restarted:
		return fmt.Sprintf("%s-%d:%d", c.name, c.counter/3, c.counter)
	}
	return fmt.Sprintf("%s:%d", c.name, c.counter)
}
