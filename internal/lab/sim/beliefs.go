package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/changes"
	"emberline/internal/fold"
	"emberline/internal/lab/model"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// A crew remembers what it takes each of its bookings to hold: from the answers that any of its devices has heard, and
// from the changes that they have acknowledged. P9 says that whenever a view differs from that, the view lists a change.
// This check knows nothing of how changes are kept.

// A belief is what a crew takes one booking to hold. Whatever was said last counts; see ledger.tick.
type belief struct {
	slots                     []client.Slot
	given, pendingAt, refused int
	strayed                   int // like refused, once some replica has accepted such a write all the same

	waited   string        // an id whose final result it has heard since, if its copy has recorded another answer
	copies   []bayou.Name  // as in a model.Belief
	stranded []client.Slot // those of the changes with an outage that it has sent a mark of
	givenUp  []string      // the ids of its writes that were refused, which a stray client may still send in its name
	own      bool          // it has had an answer to the book
}

func (h *household) belief(id string) *belief {
	if h.beliefs[id] == nil {
		h.beliefs[id] = new(belief)
	}
	return h.beliefs[id]
}

// hear takes what was said at some time, unless the crew knows of something later.
func (b *belief) hear(given int, slots []client.Slot) {
	if given > b.given {
		b.slots, b.given, b.waited = slots, given, ""
	}
}

// learn takes the answer to the write in flight. A repeated answer dates from when it was first given.
func (o *owner) learn(s *submission, r replica.Result) {
	l, w := o.world.ledger, o.flight
	own := l.writes[s.copies[0]]
	parts := partsAsAccepted(own.Write)
	copiesAbout := func(id string) []bayou.Name {
		shares := func(p booking.Step) bool { return cmp.Or(p.Booking, p.ID) == id && p.AnswerOf != (schema.Position{}) }
		if own.tick < s.tick || slices.ContainsFunc(parts, shares) {
			return append(l.honest(l.copies[w.ID+" "+o.by.Name]), own.Name)
		}
		return []bayou.Name{own.Name}
	}
	for _, c := range o.acks {
		b := o.belief(c.Booking)
		b.copies = append(b.copies, copiesAbout(w.ID)...)
		b.hear(o.readAt, l.spelt(c.Now))
		o.world.tally["changes acknowledged"]++
	}
	if o.flight, o.acks = nil, nil; w.Seen != nil {
		return
	}
	for _, id := range targetsOf(w) {
		b, copies, contradicted := o.belief(id), copiesAbout(id), false
		given := min(l.writes[copies[0]].tick, own.tick)
		b.copies = append(b.copies, copies...)
		for _, part := range parts {
			if cmp.Or(part.Booking, part.ID) != id {
				continue
			}
			said := resultOfPart(r, part.ID)
			switch b.own, contradicted = b.own || part.Op == booking.Book, contradicted || contradicts(said, part.Answer()); {
			case r.Pending:
				l.tally["owners answered pending"]++
				b.pendingAt = max(b.pendingAt, given)
			case part.Op == booking.Book || said.Outcome == schema.Booked || said.Outcome == schema.Applied:
				b.hear(given, l.spelt(slotsAsSent(said.Slots)))
			}
		}
		if r.Commit != 0 && given >= b.given && contradicted {
			b.waited = w.ID
		}
	}
}

// resultOfPart returns what the result of a write says of one of its parts.
func resultOfPart(r replica.Result, id string) replica.Result {
	for _, part := range append(slices.Clip(r.Steps), r) {
		if part.ID == id {
			return part
		}
	}
	return replica.Result{ID: id, Outcome: schema.Rejected}
}

// contradicts reports whether a result says something else than a copy's answer. A cancel's says nothing unless it was rejected.
func contradicts(r replica.Result, answer *booking.Shown) bool {
	refused := answer.Known && len(answer.Slots) == 0
	return !answer.Pending && (!schema.SameSlots(answer.Slots, r.Slots) || refused != (r.Outcome == schema.Rejected))
}

// spelt gives slots the ids that their resources have in the log. A view that lacks one may know it by another spelling.
func (l *ledger) spelt(slots []client.Slot) []client.Slot {
	slots = slices.Clone(slots)
	for i := range slots {
		if r, known := l.model.Resource(slots[i].Resource); known {
			slots[i].Resource = r.ID
		}
	}
	return slots
}

// giveUp takes a refusal of the write in flight. An earlier copy of it may be under way, whose answer nobody will hear.
func (o *owner) giveUp() {
	for _, id := range o.inFlight() {
		b := o.belief(id)
		b.refused, b.givenUp = o.world.ledger.tick(), append(b.givenUp, o.flight.ID)
	}
	o.flight, o.acks = nil, nil
}

// expects returns what a state owes the crew about a booking, and what the crew has of it there.
func (h *household) expects(reader state.Reader, id string) (b model.Belief, now state.Booking) {
	known, l := h.belief(id), h.devices[0].world.ledger
	for _, refused := range known.givenUp {
		if copies := l.copies[refused+" "+h.by.Name]; len(copies) > 0 { // nobody of the crew hears the answer to the first
			known.strayed = max(known.strayed, known.refused, l.writes[copies[0]].tick)
			known.refused = known.strayed
		}
	}
	b, taken := model.Belief{Slots: known.slots, Pending: known.pendingAt > known.given, Void: known.refused > max(known.given, known.pendingAt)}, reader.Standing(id)
	if now, _ = reader.Booking(id); now.Owner != h.by.Name {
		now = state.Booking{}
	}
	_, isBook := reader.Row(id)
	b.Pending = b.Pending && (isBook || taken.Owner == h.by.Name || !taken.Taken) // another's write of some other sort leaves nothing to tell of
	b.Void = b.Void || !taken.Taken && !known.own || slices.ContainsFunc(h.devices, func(o *owner) bool { return slices.Contains(o.inFlight(), id) })
	b.Outage = slices.ContainsFunc(known.stranded, func(was client.Slot) bool {
		return slices.ContainsFunc(now.Slots, func(s schema.Slot) bool { return fold.Same(s.Resource, was.Resource) })
	})
	for _, n := range known.copies {
		b.Copies = append(b.Copies, positionOf(n))
	}
	return b, now
}

var noTimeHasPassed schema.Minute

func allChanges(r state.Reader, f state.Filter) []state.Change {
	return r.Changes(f, noTimeHasPassed, paging.Cursor{}, 1<<20).Changes
}

// asListed is a change with its mark, as a client reads it.
func (p *process) asListed(c *state.Change, view replica.View) client.Change {
	var readAt bayou.Stream
	if shown := p.log().View(); view == replica.Tentative && shown.Has(p.log().Own()) {
		readAt = p.log().Own().Stream
	}
	return api.ChangeOf(c, readAt)
}

// look reads the crew's changes from a view that honours the device's session.
func (o *owner) look(p *process, reader state.Reader, view replica.View) {
	if w := o.world; o.flight == nil && (view == replica.Tentative || w.oneIn(4)) {
		listed := allChanges(reader, state.Filter{Labels: schema.Labels{Owner: o.by.Name}, Window: allTime})
		o.unseen, o.readIn, o.readAt = nil, p.sightIn(view).forModel(w.ledger), w.ledger.tick()
		for _, i := range w.Perm(len(listed)) {
			if listed[i].Kind != schema.Pending { // there is nothing to acknowledge yet
				o.unseen = append(o.unseen, p.asListed(&listed[i], view))
			}
		}
		if w.requests.agency && w.oneIn(4) {
			o.radio()
		}
	}
	o.checkBeliefs(p, reader)
}

// checkBeliefs holds any view to P9.
func (o *owner) checkBeliefs(p *process, reader state.Reader) {
	w, name := o.world, o.by.Name
	filter := state.Filter{Labels: schema.Labels{Owner: name}, Window: allTime}
	listed := allChanges(reader, filter)
	ids := slices.Collect(maps.Keys(o.beliefs))
	assigned, _ := reader.Bookings(filter, paging.Cursor{}, 1<<20)
	for _, b := range assigned {
		ids = append(ids, b.ID)
	}
	slices.Sort(ids)
	lacks := func(n bayou.Name) bool { return reader.Passed(uint64(n.Stream)) < n.Seq }
	for _, id := range slices.Compact(ids) {
		b, now := o.expects(reader, id)
		if b.Void || slices.ContainsFunc(o.beliefs[id].copies, lacks) {
			continue
		}
		if known, _ := reader.Lookup(o.beliefs[id].waited); o.beliefs[id].waited != "" && known.Commit == 0 && reader.IsTentative() {
			continue // no view can know what the crew has heard before it has that result
		}
		open := reader.Season().Before
		if schema.EndOf(now.Slots) <= open && endOf(b.Slots) <= open && (p.mayLack(id) || p.turnedAwayBeforeFloor(id) || len(now.Slots) > 0) {
			continue // neither the booking nor the belief is in open time
		}
		if b.Pending && p.retriedWhenArchived(o.beliefs[id].copies, id) {
			if b.Pending = false; o.beliefs[id].given == 0 {
				continue // the crew has heard no other answer, and so believes nothing
			}
		}
		b.Pending = b.Pending && !p.decidedUnderAnothersID(o.beliefs[id].copies, id, name)
		stands := model.Booking{Slots: w.ledger.spelt(slotsAsSent(now.Slots))}
		if now.Diverted {
			stands.Status = client.Diverted
		} else if now.Cancelled {
			stands.Status = client.Cancelled
		}
		differs := b.Differs(stands, now.OutOfService)
		switch i := slices.IndexFunc(listed, func(c state.Change) bool { return c.Booking == id }); {
		case i >= 0 && !schema.SameSlots(listed[i].Now, now.Slots):
			p.violate("P9", "tells %s of %+v, but the booking holds %v", name, listed[i], now.Slots)
		case i >= 0 && differs && o.beliefs[id].strayed <= o.beliefs[id].given && lapsesEarly(reader, filter, id, endOf(b.Slots)):
			p.violate("P9", "takes %+v for past while %s still counts on %v%s%s", listed[i], name, b.Slots, w.ledger.storyOf(id), p.tailOf(id))
		case i >= 0 && differs:
			w.tally["changes told: "+listed[i].Kind.String()]++
		case i >= 0:
			w.tally["changes told needlessly"]++
		case differs:
			p.violate("P9", "lists no change of %s, which is %+v, while %s believes %+v%s%s", id, now, name, b, w.ledger.storyOf(id), p.tailOf(id))
		}
	}
}

// retriedWhenArchived reports whether the view has the receipt of the crew's last pending copy about a booking, and that is a
// duplicate which committed after the booking was archived. It then records no answer, though the view may lack that archive.
func (p *process) retriedWhenArchived(copies []bayou.Name, id string) bool {
	l := p.world.ledger
	last := l.lastPending(copies)
	c := l.writes[last].commit
	if !p.log().View().IsFinal(last) || l.at(c).outcome != schema.Duplicate {
		return false
	}
	for at, s := range l.seasons {
		if b, _ := s.whole.Booking(id); at < c && len(b.Slots) > 0 && schema.EndOf(b.Slots) <= s.before && !s.live[id] {
			return true
		}
	}
	return false
}

// decidedUnderAnothersID reports whether the view has the receipt of that copy, but lacks an earlier commit in which another's
// write of some other sort took the booking's id. As in any view with that commit, there is then nothing to tell of.
func (p *process) decidedUnderAnothersID(copies []bayou.Name, id, owner string) bool {
	l := p.world.ledger
	last, first := l.lastPending(copies), l.first[id]
	_, isBook := l.tables.Row(id)
	return !isBook && l.tables.Standing(id).Owner != owner && p.log().View().IsFinal(last) &&
		p.log().View().Point().Commit < first && first < l.writes[last].commit
}

// lastPending returns the last of some copies that was answered pending, or else the last of all.
func (l *ledger) lastPending(copies []bayou.Name) bayou.Name {
	for _, n := range slices.Backward(copies) {
		if slices.ContainsFunc(partsAsAccepted(l.writes[n].Write), func(s booking.Step) bool { return s.Op.IsStep() && s.Answer().Pending }) {
			return n
		}
	}
	return copies[len(copies)-1]
}

func endOf(slots []client.Slot) (end schema.Minute) {
	for _, s := range slots {
		end = max(end, schema.MinuteOf(s.End))
	}
	return end
}

// lapsesEarly reports whether a change is past before the slots that its owner counts on have ended.
func lapsesEarly(reader state.Reader, filter state.Filter, id string, end schema.Minute) bool {
	return end > 0 && slices.ContainsFunc(reader.Changes(filter, end-1, paging.Cursor{}, 1<<20).Changes, func(c state.Change) bool {
		return c.Booking == id && c.Past
	})
}

// checkOwners runs once all has settled, on the committed state. It returns everybody's changes.
func (p *process) checkOwners(reader state.Reader) (listed []client.Change) {
	w := p.world
	w.ledger.noteLostWrites()
	p.checkChanges(reader, w.ledger.tables)
	for _, c := range allChanges(reader, state.Filter{Window: allTime}) {
		listed = append(listed, p.asListed(&c, replica.Committed))
	}
	for _, c := range w.clients {
		if o := c.owner; o != nil {
			o.look(p, reader, replica.Committed)
			for id := range o.beliefs {
				b, _ := o.expects(reader, id)
				w.ledger.model.NoteBelief(model.Party{Booking: id, Name: o.by.Name}, b)
			}
		}
	}
	w.checkList(listed)
	return listed
}

// noteLostWrites tells the model of the writes that have replaced answers in some view, and have never committed.
func (l *ledger) noteLostWrites() {
	for name, w := range l.writes {
		if w.commit != 0 {
			continue
		}
		note := func(id string, s changes.Scope) {
			lost := model.LostWrite{Position: positionOf(name), Through: s.Through}
			for _, at := range s.Named {
				lost.Named = append(lost.Named, positionOf(bayou.Name{Stream: bayou.Stream(at.Stream), Seq: at.Seq}))
			}
			l.model.NoteLost(model.Party{Booking: id, Name: booking.AuthorOf(w.Body).Name}, lost)
		}
		for _, part := range partsAsAccepted(w.Write) {
			if a := part.Answer(); part.Booking != "" && !a.Pending && (!a.Known || len(a.Slots) > 0) {
				note(part.Booking, part.Replaces)
			}
			for _, m := range part.Marks {
				if part.Op == booking.Seen {
					note(m.Booking, m.Replaces)
				}
			}
		}
	}
}

func (w *world) checkList(listed []client.Change) {
	if id, err := w.ledger.model.CheckChanges(listed); err != nil {
		w.violate("P9", "%v%s", err, w.ledger.storyOf(id))
	}
}

// acknowledgedMax bounds the changes that are acknowledged at the end of a run.
const acknowledgedMax = 400

// acknowledgeAll has every name acknowledge what a replica has listed once all had settled. That must clear the list.
func (p *process) acknowledgeAll(listed []client.Change) {
	w, l := p.world, p.world.ledger
	byName, read := map[string][]client.Change{}, l.head()
	for _, c := range listed[:min(len(listed), acknowledgedMax)] {
		byName[c.Owner] = append(byName[c.Owner], c)
		l.model.NoteBelief(model.Party{Booking: c.Booking, Name: c.Owner}, model.Belief{Slots: c.Now, Outage: c.OutOfService})
	}
	for _, c := range w.clients {
		c.owner = nil // their beliefs are out of date from here on
	}
	var ids []string
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		unseen, by := byName[name], client.Author{Name: name, Rights: "crew", Issued: epoch.AddDate(1, 0, 0)}
		for _, write := range client.SeenWrites(unseen) {
			write.ID = fmt.Sprint("at-last:", len(ids)+1)
			l.model.NoteSeen(write.ID, name, unseen[:len(write.Seen.Marks)], model.Sight{Commit: uint64(read)})
			ids, unseen = append(ids, write.ID), unseen[len(write.Seen.Marks):]
			must(write, p.submit(session.Session{}, w.via(p.machine, []sent{w.requests.private(by, &write)}), wishes{}, func(*submission, []replica.Result) {}))
		}
	}
	w.await("P7", func() error {
		if i := slices.IndexFunc(ids, func(id string) bool { return l.first[id] == 0 }); i >= 0 {
			for _, m := range w.honest() { // clocks may come into dispute only now, as the last voters link
				w.settleClocks(m.process.reporter().Status())
			}
			return fmt.Errorf("%s has not committed", ids[i])
		}
		return nil
	})
	var left []client.Change
	for _, c := range allChanges(l.tables, state.Filter{Window: allTime}) {
		again := slices.ContainsFunc(byName[c.Owner], func(seen client.Change) bool { return seen.Booking == c.Booking })
		if left = append(left, p.asListed(&c, replica.Committed)); again && l.head() == read+bayou.CSN(len(ids)) {
			w.violate("P9", "%+v is still listed after its acknowledgement%s", c, l.storyOf(c.Booking))
		}
	}
	w.tally["changes listed at the end"] += len(listed)
	w.checkList(left)
}
