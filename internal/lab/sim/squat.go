package sim

import (
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// With Options.Squatters each owner has a CLIENT that can belong to a name, and the other crews write under its
// next ids. Mostly the owner commits first, and keeps them all. Otherwise it loses every write, and must be told.
// With Options.Named its CLIENT says whose it is, and it must never lose one.

// idOf returns the id of an owner's nth write.
func (o *owner) idOf(n int) string {
	if o.world.named {
		return fmt.Sprintf("x%d.by=%s:%d", o.device, o.by.Name, n)
	}
	return fmt.Sprintf("%s.x:%d", o.name, n)
}

func (w *world) startSquatters(named bool) {
	w.named = named
	for _, c := range w.clients {
		if c.owner != nil {
			w.squatted = append(w.squatted, c.owner)
		}
	}
}

// squat returns a request under an id that an owner has just used, or is about to.
func (w *world) squat() sent {
	o := pick(w.chance, w.squatted...)
	id := o.idOf(o.counter + w.IntN(4))
	w.requests.reused[id] = schema.NamedOwner(id) == "" // which would excuse its owner's 409 or conflict
	return w.requests.draw(id, hoursContested)
}

// isForeign reports whether the log has given the CLIENT of a request to another name.
func (l *ledger) isForeign(sub sent) bool {
	return l.rules.IsForeign(l.tables, sub.ID, sub.Body)
}

// squats reports whether a request's id says that it is another name's.
func squats(sub sent) bool {
	return schema.NamesAnother(sub.ID, booking.AuthorOf(sub.Body).Name)
}

// tentatively are tables in which, as in an overlay, every write takes its id unless that names another.
type tentatively struct{ *state.Tables }

func (tentatively) IsForeign(id, by string) bool { return schema.NamesAnother(id, by) }

func (tentatively) ShutsOut(schema.Credential) bool { return false }

// turnedAwayAt returns the first commit at which a name's write has lost an id and left it free, if a replica shows that.
func (p *process) turnedAwayAt(id, by string) bayou.CSN {
	for _, c := range p.world.ledger.foreign[id] {
		e := p.world.ledger.at(c)
		if c <= p.shown && requestOf(e.Write).By.Name == by && e.of(id).cause == schema.CauseForeignID {
			return c
		}
	}
	return 0
}

// turnedAwayBeforeFloor is mayLack for an id that a write has left free.
func (p *process) turnedAwayBeforeFloor(id string) bool {
	lost := p.world.ledger.foreign[id]
	return lost != nil && lost[0] <= p.floor()
}

// readTurnedAway reads an id that a write has lost and left free. Its author must be given that result, and nobody else.
func (c *crew) readTurnedAway(p *process, sv *replica.Service, view replica.View, id string) error {
	l := c.world.ledger
	name := c.name
	if c.owner != nil {
		name = c.owner.by.Name
	}
	by := pick(c.world.chance, name, requestOf(l.at(pick(c.world.chance, l.foreign[id]...)).Write).By.Name)
	rec, err := sv.RecordFor(&c.session, view, id, by)
	switch want := p.turnedAwayAt(id, by); {
	case want != 0 && want <= p.floor() && err == replica.ErrArchived:
		return errAnsweredEarly
	case want != 0 && err == nil && rec.Commit == want:
		c.world.tally["writes read as turned away"]++
		p.checkFinal(rec.Result)
	case want == 0 && err == nil:
		p.checkResult(rec.Result)
	case want == 0 && (err == replica.ErrUnknown || err == replica.ErrArchived):
		return errAnsweredEarly // the ordinary reads judge that
	case err == nil, err == replica.ErrUnknown:
		p.violate("P5", "gives %s %+v, though its write lost that id at commit %d", by, rec.Result, want)
	}
	if err == nil {
		c.given(p, rec.Result)
		return errAnsweredEarly
	}
	return err
}

// leftFree reports whether a write has lost this id and left it free, by a commit or a receipt that the replica has.
func (p *process) leftFree(id string) bool {
	return slices.ContainsFunc(p.world.ledger.foreign[id], func(c bayou.CSN) bool { return c <= p.shown || p.hasReceipt(c) })
}

// mayHaveLost is leftFree for a crew's own write. An owner has one name, so a squatter's loss of its id excuses nothing.
func (c *crew) mayHaveLost(p *process, id string) bool {
	own := func(at bayou.CSN) bool { return requestOf(p.world.ledger.at(at).Write).By.Name == c.owner.by.Name }
	return p.leftFree(id) && (c.owner == nil || slices.ContainsFunc(p.world.ledger.foreign[id], own))
}
