package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/session"
	"emberline/internal/state"
)

const (
	clientTimeout = 3 * time.Second
	// refusalsMax is how many reads in a row a client lets fail before it gives up on its
	// missing writes, as after a lost laptop.
	refusalsMax  = 10
	ownWritesMax = 16 // the latest are looked for in every view
	bulkBatchMax = 3000
)

// A crew is a client with a session. It makes one call at a time.
type crew struct {
	world   *world
	name    string
	at      *machine
	roaming int    // it moves before one call in so many
	bulk    int    // writes still to send in large batches
	owner   *owner // usually nil

	session  session.Session
	ids      idStyle
	counter  int
	unsure   []sent // sent without an answer, and so to be sent again
	turn     int    // tells the current call from those that it gave up on
	refusals int
	attempts int      // at those
	last     authored // its last request that can be changed

	// What the session token should stand for, kept apart from it.
	seen  bayou.CSN
	own   []string
	early []bayou.CSN // the latest results that it has been given ahead of the log

	recent []answered // the last first
	stray  bool       // it is sending a request that any client has made
	again  *answered  // if it is sending one of those again
}

func (w *world) startClients() {
	for i := range w.Clients {
		w.addClient(fmt.Sprintf("crew-%d", i+1), pick(w.chance, w.machines...), pick(w.chance, 2, 10, 100))
	}
	w.clients[0].at, w.clients[0].unsure = w.machines[0], w.requests.fleet()
	if w.Costly {
		w.startCostlyBatch()
	}
}

// startBulk has a camp build up a long tail while the offices commit far past it.
func (w *world) startBulk() {
	if w.Bulk == 0 {
		return
	}
	camp := pick(w.chance, w.camps()...)
	w.afterFault(3*time.Second, func() {
		w.cutFor(camp, w.between(8*time.Second, 20*time.Second))
		tail := 14_000 + w.IntN(9000) // too long for a reader to wait for its replay
		w.addClient("bulk-camp", camp.server, 50).bulk = tail
		w.addClient("bulk-office", w.machines[0], 50).bulk = w.Bulk - tail
		w.addClient("resident", w.anyAt(camp), 1000)
	})
}

func (w *world) addClient(name string, at *machine, roaming int) *crew {
	c := &crew{world: w, name: name, at: at, roaming: roaming, ids: pick(w.chance, counted, counted, restarted, random)}
	w.clients = append(w.clients, c)
	c.next(w.Think)
	return c
}

// next gives up on any call in progress after the wait, and makes another.
func (c *crew) next(within time.Duration) {
	w := c.world
	c.turn++
	turn := c.turn
	w.after(w.between(within/4, within), func() {
		if c.turn == turn {
			c.act()
		}
	})
}

func (c *crew) act() {
	w := c.world
	c.next(w.Think)
	if w.oneIn(c.roaming) || c.unsure != nil && c.bulk == 0 && w.oneIn(2) {
		c.at = pick(w.chance, w.machines...)
	}
	switch p := c.at.process; {
	case p == nil || p.paused:
	case c.at.stolen():
		if !w.quiet && c.bulk == 0 {
			c.lose()
		}
	case !w.quiet && c.unsure == nil && c.recent != nil && w.oneIn(15):
		c.resend()
		c.write(p)
	case !w.quiet && (c.unsure != nil || w.oneIn(2)):
		c.write(p)
	default:
		c.read(p)
	}
}

func (c *crew) compose() (subs []sent) {
	if c.owner != nil {
		return c.owner.compose()
	}
	w := c.world
	size, hours := pick(w.chance, 1, 1, 1, 2, 6), hoursContested
	if c.bulk > 0 {
		size, hours = min(c.bulk, 1+w.IntN(bulkBatchMax)), hoursOfBulk
		c.bulk -= size
	} else if w.squatted != nil && w.oneIn(4) {
		return []sent{w.squat()}
	} else if w.requests.agency && w.oneIn(30) {
		return []sent{w.requests.track(c.nextID())}
	} else if w.oneIn(25) {
		subs = append(subs, w.requests.clash())
	} else if w.oneIn(40) {
		return []sent{w.requests.inAnotherName()}
	} else if w.oneIn(12) {
		c.stray = true
		return []sent{w.requests.earlier()}
	}
	for range size {
		subs = append(subs, c.draw(hours))
	}
	return subs
}

// draw returns a new request. Now and then the crew changes its mind about the last one.
func (c *crew) draw(hours int) (sub sent) {
	r := c.world.requests
	if id := c.nextID(); hours == hoursContested && r.plans && r.oneIn(4) {
		return c.drawPlan(id)
	} else if hours == hoursContested && c.last.Write != nil && r.oneIn(4) {
		sub = r.changeAgain(id, c.last)
	} else {
		sub = r.draw(r.coverable(id), hours)
	}
	if w := r.writes[sub]; hours == hoursContested && (w.PutResource != nil || w.Move != nil && r.movers || w.Cancel == nil && targetOf(w.Write) != "") {
		c.last, r.lastWords.made[sub.ID] = w, &madeBy{crew: c, number: c.counter}
	}
	return sub
}

// lose sends writes to the thief, who gives no answer. They will be tried elsewhere.
func (c *crew) lose() {
	if c.unsure == nil {
		c.unsure = c.compose()
	}
	c.world.thief.swallow(c.unsure)
}

func (c *crew) write(p *process) {
	w := c.world
	if c.unsure == nil {
		c.unsure = c.compose()
	}
	w.trace.detailf(c.name, "sends %d writes from %s to %s", len(c.unsure), c.unsure[0].ID, p.machine.label)
	c.next(clientTimeout)
	turn, wishes, offered := c.turn, c.wish(), false
	wishes.offered = func(scratch *state.Overlay) {
		if offered = true; c.turn == turn && scratch != nil {
			c.checkScratch(p, scratch, c.unsure[0].ID)
		} else if c.turn == turn {
			c.checkHas(p, c.unsure[0].ID)
		}
	}
	wishes.refused = func(err error) {
		if c.turn != turn {
			return
		}
		if !errors.Is(err, replica.ErrDiskFull) {
			if c.unsure, c.again, c.stray, c.attempts = nil, nil, false, 0; c.owner != nil {
				c.owner.giveUp()
			}
		}
		c.next(w.Think)
	}
	wishes.accepted = func() { // by now the replica has planned any replay that the rest of the batch needs
		_ = p.call(func(*replica.Service) error {
			if offered && p.log().View().Look() {
				p.checkTentative()
			}
			return nil
		})
	}
	_ = p.submit(c.session, w.via(p.machine, c.unsure), wishes, func(s *submission, results []replica.Result) {
		if c.turn != turn {
			return
		}
		if !w.oneIn(15) { // or else the answer is lost
			c.answered(p, s, results, offered)
		}
		c.next(c.pace())
	})
}

// checkHas runs when a write's answer is taken from the tentative view. For a new write that is as
// it is accepted, and otherwise once it is on disk.
func (c *crew) checkHas(p *process, id string) {
	c.checkSession(p, replica.Tentative)
	c.checkEarly(p, replica.Tentative)
	if !p.hasOrForgot(p.log().View().Tentative(), id) && !c.mayHaveLost(p, id) {
		p.violate("P5", "answers %s from a view without its write %s%s%s", c.name, id, p.world.ledger.storyOf(id), p.tailOf(id))
	}
}

// checkScratch is checkHas for an answer that a busy voter has found without its view. It asks the same of that state.
func (c *crew) checkScratch(p *process, scratch *state.Overlay, id string) {
	p.checkNotOld()
	p.world.tally["answers from a scratch overlay"]++
	if at := bayou.CSN(scratch.Head()); at < c.seen || at != p.log().Head().Commit {
		p.violate("P5", "answers %s from a scratch overlay on commit %d, after it saw %d", c.name, at, c.seen)
	}
	c.checkEarlyIn(p, scratch)
	for _, id := range append(slices.Clip(c.own), id) {
		if !p.hasOrForgot(scratch, id) && !c.mayHaveLost(p, id) {
			p.violate("P5", "answers %s from a scratch overlay without its write %s", c.name, id)
		}
	}
}

func (c *crew) pace() time.Duration {
	if c.bulk > 0 {
		return min(c.world.Think, 200*ms)
	}
	return c.world.Think
}

func (c *crew) answered(p *process, s *submission, results []replica.Result, offered bool) {
	c.world.trace.detailf(c.name, "is answered %+v, with session %v", results[0], *s.call.Session)
	if c.again == nil && !c.stray {
		c.remember(s, results)
	}
	if c.session, c.unsure, c.again, c.stray, c.attempts = *s.call.Session, nil, nil, false, 0; c.owner != nil {
		c.owner.learn(s, results[0])
	}
	for _, r := range results {
		for _, step := range r.Steps {
			c.own = append(c.own, step.ID)
		}
		c.own = append(c.own, r.ID)
	}
	c.own = c.own[max(0, len(c.own)-ownWritesMax):]
	switch {
	case s.final && results[0].Commit > p.shown: // from a receipt, and so from no view
	case s.final && c.session.Commit >= c.seen && slices.EqualFunc(results, s.copies, c.world.ledger.isCommitOf): // a receipt could have given the same
	case offered && s.call.Scratch() != nil && !s.final: // checkScratch has judged the state that it is from
	case offered || s.final:
		c.checkSession(p, replica.Committed)
	case !results[0].Pending:
		c.checkHas(p, results[0].ID)
		p.checkTentative()
	}
	for _, r := range results {
		c.given(p, r)
	}
}

// isCommitOf reports whether a result is the final one of this very copy.
func (l *ledger) isCommitOf(r replica.Result, copy bayou.Name) bool {
	return r.Commit != 0 && r.Commit == l.writes[copy].commit
}

func (c *crew) read(p *process) {
	w := c.world
	view := pick(w.chance, replica.Tentative, replica.Tentative, replica.Committed)
	var shown bayou.CSN // as the read ends; the rest of that step may move the view on
	err := p.call(func(sv *replica.Service) error {
		defer func() { shown = p.log().View().Point().Commit }()
		p.checkTold(sv)
		switch w.IntN(4) {
		case 0:
			return c.readRecord(p, sv, view)
		case 1:
			return c.readLog(p, sv)
		}
		return c.readState(p, sv, view)
	})
	w.trace.detailf(c.name, "reads at %s: %v, with session %v", p.machine.label, err, c.session)

	if _, behind := errors.AsType[*replica.BehindError](err); behind {
		if c.refusals++; c.refusals == refusalsMax {
			c.session.GiveUp(c.session.Writes)
			c.session.Writes, c.own, c.refusals = nil, nil, 0
		}
		return
	}
	if err == errAnsweredEarly {
		return
	} else if err != nil {
		p.violate("read", "fails %s: %v", c.name, err)
	}
	w.tally["reads answered"]++
	c.refusals, c.seen = 0, max(c.seen, shown)
}

func (c *crew) readState(p *process, sv *replica.Service, view replica.View) error {
	reader, err := sv.Read(&c.session, view)
	if err != nil {
		return err
	}
	c.world.trace.number(reader.Sum())
	c.checkSession(p, view)
	if c.checkEarly(p, view); view == replica.Tentative {
		c.sawReceipts(p)
	}
	if c.owner != nil {
		c.owner.look(p, reader, view)
	}
	p.checkCalendar(reader, c.world.requests.resource())
	if view == replica.Tentative {
		p.checkTentative()
	} else if reader.Sum() != c.world.ledger.sumAt(p.shown) {
		p.violate("P4", "shows a committed state that is not that of commit %d", p.shown)
	}
	return nil
}

func (c *crew) readRecord(p *process, sv *replica.Service, view replica.View) error {
	id, own := c.world.requests.recentID(), len(c.own) > 0 && c.world.oneIn(2)
	if own {
		id = pick(c.world.chance, c.own...)
	}
	if len(c.early) > 0 && c.world.oneIn(3) {
		id, own = c.world.ledger.at(pick(c.world.chance, c.early...)).ID, false
	}
	if c.world.ledger.foreign[id] != nil && c.world.oneIn(2) {
		return c.readTurnedAway(p, sv, view, id)
	}
	if view == replica.Tentative && c.world.oneIn(2) && c.readEarliest(p, sv, id) {
		return errAnsweredEarly
	}
	rec, err := sv.Record(&c.session, view, id)
	first := c.world.ledger.first[id]
	switch {
	case err == nil && view == replica.Committed && rec.Commit == 0:
		p.violate("P4", "shows tentative %s in its committed view", id)
	case err == nil && rec.Commit == 0 && first != 0 && first <= p.shown:
		p.violate("P4", "shows %s as tentative at commit %d, though it committed at %d", id, p.shown, first)
	case err == nil:
		p.checkResult(rec.Result)
		c.given(p, rec.Result)
	case errors.Is(err, replica.ErrArchived) && c.maySayArchived(p, view, id, own):
		c.world.tally["reads of what may be archived"]++
	case !errors.Is(err, replica.ErrUnknown):
		return err
	case own && view == replica.Tentative && !c.mayHaveLost(p, id), first != 0 && first <= p.shown, slices.Contains(c.early, first):
		p.violate("P5", "tells %s that there is no write %s", c.name, id)
	}
	c.checkSession(p, replica.Committed)
	return nil
}

func (c *crew) readLog(p *process, sv *replica.Service) error {
	w := c.world
	after, bodies := bayou.CSN(w.IntN(int(p.shown)+1)), w.oneIn(2)
	records, err := sv.ReadLog(&c.session, after, 8, bodies)
	if errors.Is(err, replica.ErrTruncated) && bodies || errors.Is(err, replica.ErrArchived) && after < p.floor() {
		err = nil
	} else if err == nil && len(records) == 0 && after < p.shown {
		p.violate("P3", "has no log after commit %d, though it shows %d", after, p.shown)
	}
	if err != nil {
		return err
	}
	for i, rec := range records {
		rightBody := rec.Commit <= p.history.Truncated() // it may have come without any
		if rec.Request != nil {
			rightBody = w.ledger.at(rec.Commit).mayHaveBody(rec.Request.Encode())
		}
		if rec.Commit != after+bayou.CSN(i)+1 || bodies && !rightBody {
			p.violate("P3", "gives %+v as entry %d of its log after commit %d", rec, i, after)
		}
		p.checkFinal(rec.Result)
	}
	c.checkSession(p, replica.Committed)
	return nil
}

// checkSession runs when the client has been answered from a view.
func (c *crew) checkSession(p *process, view replica.View) {
	p.checkNotOld()
	if p.shown < c.seen {
		p.violate("P5", "answers %s from commit %d, after it saw %d", c.name, p.shown, c.seen)
	}
	if view == replica.Committed {
		return
	}
	for _, id := range c.own {
		if !p.hasOrForgot(p.log().View().Tentative(), id) && !c.mayHaveLost(p, id) {
			p.violate("P5", "answers %s from a view without its write %s%s%s", c.name, id, p.world.ledger.storyOf(id), p.tailOf(id))
		}
	}
}
