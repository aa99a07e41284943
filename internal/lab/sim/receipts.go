package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/antientropy"
	"emberline/internal/bayou"
	"emberline/internal/fold"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/idfilter"
	"emberline/internal/wire"
)

const (
	starvedRetry    = 50 * ms
	finalPatience   = 2 * time.Second
	extraClientsMax = 3 // beyond those of the scenario
	earlyMax        = 16
)

// starve has commits only trickle down to a camp for a while, as they would behind a million others.
// So a small run too has results that stay ahead of the log for long enough to meet other faults.
func (w *world) starve(*machine) bool {
	camp := pick(w.chance, w.camps()...)
	camp.starvedUntil = w.now + w.between(3*time.Second, 15*time.Second)
	if w.oneIn(3) { // and the link goes before the log has come
		w.afterFault(camp.starvedUntil-w.now, func() { w.cutFor(camp, w.spell()) })
	}
	w.afterFault(w.between(0, 2*time.Second), func() { w.handSlotTo(camp) })
	return true
}

// handSlotTo has an office free a slot and make a booking, and a camp then take that slot and amend that
// booking. The camp's receipts so rest on commits that it lacks, which random writes seldom do.
func (w *world) handSlotTo(camp *site) {
	held := calendarsOf(w.ledger.tables)
	if len(held) == 0 || len(w.clients) > w.Clients+extraClientsMax {
		return
	}
	c, name, r := pick(w.chance, held...), fmt.Sprint("relief-", len(w.clients)), w.requests
	slot := []client.Need{{Resource: c.resource, Start: c.Start.Time(), End: c.End.Time()}}
	w.addClient(name+"-desk", pick(w.chance, w.voters()...), 1000).unsure = []sent{
		r.submission(&client.Write{ID: name + ":free", Cancel: &client.Cancel{Booking: c.booking}}),
		r.submission(&client.Write{ID: name + ":make", Book: &client.Book{Needs: r.needs(hoursOfBulk)}}),
	}
	w.afterFault(w.Think+500*ms, func() {
		w.addClient(name, w.anyAt(camp), 1000).unsure = []sent{
			r.submission(&client.Write{ID: name + ":take", Book: &client.Book{Needs: slot}}),
			r.submission(&client.Write{ID: name + ":amend", Amend: &client.Amend{Booking: name + ":make", Needs: r.needs(hoursOfBulk)}}),
		}
	})
}

// starved reports whether commits are to stay unsent for now. Those that do go are cut to one block.
func (e *end) starved(c *antientropy.Commits) bool {
	w, from, to := e.process.world, e.process.machine, e.peer.process.machine
	if from.site == to.site || w.now >= to.site.starvedUntil {
		return false
	}
	c.UpTo = c.After + 1
	return !w.oneIn(20)
}

// tookReceipts runs after a message of receipts. If the replica has kept any, all must be in the log.
func (p *process) tookReceipts(m wire.Receipts) {
	l, had := p.world.ledger, p.receipts
	if p.receipts = p.log().Receipts(); p.receipts == had {
		return
	}
	for _, r := range m.List {
		if r.Commit > l.head() || r != l.receipt(r.Commit) {
			p.violate("P4", "believes a receipt for %s at commit %d, which is not in the log", r.ID, r.Commit)
		}
	}
}

func (l *ledger) receipt(c bayou.CSN) bayou.Receipt {
	e := l.at(c)
	return bayou.Receipt{Commit: c, Entry: bayou.Entry{Name: e.Name, ID: e.id, Result: e.result}}
}

// hasReceipt reports whether a commit's receipt has come, though the log may since have overtaken it.
// A commit of a write in the tail counts as one until the view has it.
func (p *process) hasReceipt(c bayou.CSN) bool {
	l := p.world.ledger
	return c <= l.head() && (p.log().Receipts() > 0 || p.log().Keeps(l.at(c).Name)) && p.log().Final(l.at(c).Stream) >= l.at(c).Seq
}

// keptReceipts are those that a flush of the tail has saved. They follow on from a commit.
type keptReceipts struct {
	after bayou.CSN
	names []bayou.Name
}

func (p *process) noteReceiptsKept(flushTakes time.Duration) {
	if !p.loaded || p.log().Receipts() == 0 {
		return
	}
	kept := keptReceipts{after: p.head}
	for _, tip := range p.log().Tips() {
		if tip.Seq = p.log().Final(tip.Stream); !p.log().IsCommitted(tip) {
			kept.names = append(kept.names, tip)
		}
	}
	p.after(flushTakes+1, func() { p.machine.disk.receipts = kept })
}

// checkReceiptsKept runs once a replica has read its disk.
func (p *process) checkReceiptsKept() {
	kept := p.machine.disk.receipts
	if p.receipts = p.log().Receipts(); p.head < kept.after {
		p.machine.disk.receipts = keptReceipts{}
		return
	}
	for _, name := range kept.names {
		if p.log().Final(name.Stream) < name.Seq {
			p.violate("P4", "has lost the receipt of %v, which it had saved", name)
		} else if !p.log().IsCommitted(name) {
			p.world.tally["receipts kept over a restart"]++
		}
	}
}

// takeReceipt applies a step's result from the ledger.
func (r *plainReplay) takeReceipt(step int, w *bayou.Write, result string) {
	p, l := r.p, r.p.world.ledger
	c, had := l.writes[w.Name].commit, r.have[w.Stream] >= w.Seq
	before := bayou.Name{Stream: w.Stream, Seq: w.Seq - 1}
	if c <= p.viewed || r.final[w.Stream] != before.Seq && !r.isCommitted(before) || !p.log().View().Mixed() && (c <= r.lastReceipt || r.previous != nil) {
		p.violate("view", "shows the receipt of %s %v, commit %d, after commit %d or without the write before it", w.ID, w.Name, c, r.lastReceipt)
		return
	}
	r.sinceReceipt = nil
	e, overtaken := l.at(c), c < r.lastReceipt
	if overtaken {
		r.checkCalendars()
	}
	r.lastReceipt, r.final[w.Stream], r.have[w.Stream] = max(r.lastReceipt, c), w.Seq, max(r.have[w.Stream], w.Seq)
	switch {
	case r.overlay.ApplyEarly(uint64(c), uint64(w.Stream), w.Seq, e.id, e.result):
		if r.calendars != nil {
			r.giveWay(e)
		}
		return
	case l.first[e.ID] == c && !overtaken:
		p.violate("view", "can't show the receipt of %s%s", e.ID, p.storyOf(append(targetsOf(l.requests.writes[submissionOf(e.Write)].Write), e.ID)...))
	case !had && new(schema.Result).Decode(result) == nil: // it is a later copy, which the view has executed in the place of the first
		r.calendars = nil
		r.overlay.Undo(step)
		r.overlay.Apply(uint64(w.Stream), w.Seq, w.ID, p.decide(r.overlay, w))
	case !had:
		if r.overlay.ShowCopy(); r.calendars != nil {
			r.giveWay(e)
		}
	}
	r.overlay.MarkUnshown(e.id, uint64(c))
	r.overlay.MarkStepsUnshown(e.result, uint64(c))
}

// checkCalendars runs once, when the first receipts have been applied in their order.
func (r *plainReplay) checkCalendars() {
	if r.calendars == nil {
		return
	}
	if got, want := calendarsOf(r.overlay).sorted(), r.calendars.sorted(); !slices.Equal(got, want) {
		var stories string
		for _, c := range slices.Concat(got, want) {
			if slices.Contains(got, c) != slices.Contains(want, c) {
				stories += r.p.world.ledger.storyOf(c.booking) + r.p.tailOf(c.booking)
			}
		}
		r.p.violate("view", "has its receipts give the calendars %v, but the model gives %v%s", got, want, stories)
	}
	r.calendars = nil
}

// calendars are a plain model of who holds what.
type calendars []claim

type claim struct {
	resource string
	schema.Window
	booking string
}

func calendarsOf(r state.Reader) calendars {
	all := calendars{}
	for n := range fleetSize {
		for _, c := range r.Claims(storedID(r, resourceID(n)), allTime, 1<<20) {
			all = append(all, claim{resourceID(n), c.Window, c.Booking})
		}
	}
	return all
}

func (cs calendars) sorted() calendars {
	slices.SortFunc(cs, func(a, b claim) int {
		return cmp.Or(cmp.Compare(a.resource, b.resource), cmp.Compare(a.Start, b.Start))
	})
	return cs
}

// giveWay adds a commit that has come early. Each booking that it states has just what it says, whoever held that before.
// If it is active, a missing commit must have ended any other booking of its request.
func (r *plainReplay) giveWay(e *entry) {
	w := r.p.world
	for _, row := range e.rows() {
		r.stated[row.ID] = row
		rivals := r.rivalsOf(&row)
		r.calendars = slices.DeleteFunc(r.calendars, func(c claim) bool {
			taken := slices.ContainsFunc(row.Slots, func(s schema.Slot) bool { return s.Overlaps(c.Window) && fold.Same(s.Resource, c.resource) })
			if taken && c.booking != row.ID {
				w.tally["bookings that gave way to a receipt"]++
			}
			return taken || c.booking == row.ID || slices.Contains(rivals, c.booking)
		})
		for _, s := range row.Slots {
			r.calendars = append(r.calendars, claim{usualID(s.Resource), s.Window, row.ID})
		}
	}
}

// rivalsOf names the other bookings that have open time for the request which a row fills.
func (r *plainReplay) rivalsOf(row *schema.Row) (ids []string) {
	m := r.p.world.ledger.model
	for _, c := range r.calendars {
		if row.Status != schema.StatusActive || r.overlay.Season().Archives(row.Slots) || c.booking == row.ID || c.End <= r.overlay.Season().Before {
			continue
		}
		other, known := r.stated[c.booking]
		if !known {
			other, _ = r.p.reference.Row(c.booking)
			r.stated[c.booking] = other
		}
		if other.Status == schema.StatusActive && (row.Request != "" || other.Request != "") && m.RequestOf(other.ID, other.Incident, other.Request) == m.RequestOf(row.ID, row.Incident, row.Request) {
			ids = append(ids, c.booking)
		}
	}
	return ids
}

// usualID undoes a misspelling.
func usualID(resource string) string {
	for n := range fleetSize {
		if fold.Same(resource, resourceID(n)) {
			return resourceID(n)
		}
	}
	return resource
}

// checkClaims holds all the calendars of a view with receipts to P8, and to its bookings.
func (p *process) checkClaims(reader state.Reader) {
	for n := range fleetSize {
		id := storedID(reader, resourceID(n))
		p.checkCalendar(reader, id)
		for _, c := range reader.Claims(id, allTime, holdsCheckedMax) {
			b, _ := reader.Booking(c.Booking)
			if !slices.ContainsFunc(b.Slots, func(s schema.Slot) bool { return s.Resource == id && s.Window == c.Window }) {
				p.violate("P8", "has %+v in the calendar of %s, but the booking is %+v", c, id, b)
			}
		}
	}
}

// given takes a result that the crew has been given.
func (c *crew) given(p *process, r replica.Result) {
	switch first := c.world.ledger.first[r.ID]; {
	case r.Commit > p.shown:
		c.world.tally["results given early"]++
		c.sawEarly(r.Commit)
	case r.Commit == 0 && !r.Pending && r.Outcome != schema.Conflict && slices.Contains(c.early, first):
		p.violate("P4", "calls %s tentative, which %s has been given as committed", r.ID, c.name)
	default:
		c.seen = max(c.seen, r.Commit)
	}
}

func (c *crew) sawEarly(commit bayou.CSN) {
	if l := c.world.ledger; l.first[l.at(commit).ID] == commit {
		c.early = append(c.early[max(0, len(c.early)+1-earlyMax):], commit)
	}
}

// sawReceipts runs when the crew has read the tentative state, which may show it any of them.
func (c *crew) sawReceipts(p *process) {
	if view := p.log().View(); view.Receipts() > 0 {
		w, _ := view.Execution(view.ReceiptSteps()[c.world.IntN(view.Receipts())])
		c.sawEarly(c.world.ledger.writes[w.Name].commit)
	}
}

// checkEarly runs when the crew has been answered from a view. That must have all that it was given early.
func (c *crew) checkEarly(p *process, view replica.View) {
	reader := p.log().View().Tentative()
	if view == replica.Committed {
		reader = p.log().View().Committed()
	}
	c.checkEarlyIn(p, reader)
}

func (c *crew) checkEarlyIn(p *process, reader state.Reader) {
	for _, commit := range c.early {
		e := c.world.ledger.at(commit)
		if k, _ := reader.Lookup(e.ID); k.Commit != uint64(commit) && !(p.mayLack(e.ID) && reader.Forgot(e.ID) != idfilter.No) {
			p.violate("P4", "answers %s from a view without commit %d, %s, which it has been given%s%s", c.name, commit, e.ID, c.world.ledger.storyOf(e.ID), p.tailOf(e.ID))
		}
		for _, part := range partsAsAccepted(e.Write) {
			id := cmp.Or(part.Booking, part.ID)
			b, ok := reader.Booking(id)
			if b.Cancelled && b.Made.Commit == 0 && !slices.ContainsFunc(e.rows(), func(r schema.Row) bool { return r.ID == id }) {
				continue // the cancel has committed ahead of the book, which is still tentative here
			}
			if ok && b.Tentative && b.Version == part.ID && c.world.ledger.first[part.ID] == commit && !c.world.ledger.changedSince(id, commit) {
				p.violate("P4", "shows %s the booking %+v as tentative, by a write that it has been given as committed%s%s", c.name, b, c.world.ledger.storyOf(id), p.tailOf(id))
			}
		}
	}
}

// changedSince reports whether a later commit has changed a booking. Only then can a receipt take its slots.
func (l *ledger) changedSince(id string, c bayou.CSN) bool {
	b, _ := l.tables.Booking(id)
	return l.first[b.Version] > c
}

// errAnsweredEarly ends a read that was answered from a receipt, and so from no view.
var errAnsweredEarly = errors.New("answered from a receipt")

// readEarliest asks as a client does that waits for a write, and reports whether a receipt answered.
func (c *crew) readEarliest(p *process, sv *replica.Service, id string) bool {
	if p.reporter().CommitOf(id) <= p.shown {
		return false
	}
	rec, err := sv.Record(&c.session, replica.Earliest, id)
	if err == nil {
		p.checkResult(rec.Result)
		c.given(p, rec.Result)
	}
	return err == nil
}

// genuineReceipts are what any voter would sign for the thief: those of some streams, from any point on.
func (t *thief) genuineReceipts(e *end) (m wire.Receipts, ok bool) {
	w, l := t.world, t.world.ledger
	voter := pick(w.chance, w.voters()...).process
	if voter == nil || voter.head == 0 {
		return m, false
	}
	first := min(e.peer.process.head+1, voter.head)
	first = pick(w.chance, first, first, first, 1+bayou.CSN(w.IntN(int(voter.head))))
	streams := w.Uint64()
	for c := first; c <= min(voter.head, first+100); c++ {
		if streams>>(l.at(c).Stream%64)&1 == 1 {
			m.List = append(m.List, l.receipt(c))
		}
	}
	m.Sealer, m.Signature = voter.notary.keyID(), voter.notary.Sign(m.Statement())
	return m, len(m.List) > 0
}

func (t *thief) replayReceipts(e *end) wire.Message {
	if m, ok := t.genuineReceipts(e); ok {
		return m
	}
	return nil
}

// forgeReceipts changes genuine ones, and keeps their signature or signs them himself.
func (t *thief) forgeReceipts(e *end) wire.Message {
	w := t.world
	m, ok := t.genuineReceipts(e)
	if !ok {
		return nil
	}
	switch r := &m.List[len(m.List)-1]; w.IntN(4) {
	case 0:
		r.Result = w.ledger.at(1 + bayou.CSN(w.IntN(int(r.Commit)))).result
	case 1:
		r.ID += "x"
	case 2:
		r.Commit++
	case 3:
		r.Name = bayou.Name{Stream: bayou.Stream(w.Uint64()), Seq: 1}
	}
	if own := t.process.notary; w.oneIn(2) {
		m.Sealer, m.Signature = pick(w.chance, m.Sealer, own.keyID(), t.key), own.Sign(m.Statement())
	}
	return m
}

func (t *thief) ask(*end) wire.Message {
	streams := namesIn(t.world.ledger.committed)
	return wire.Ask{Names: t.falseNames(streams[t.world.IntN(len(streams)+1):])}
}
