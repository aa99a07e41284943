package history

import (
	"net/http"
	"slices"
	"time"

	"emberline/client"
)

// The judge follows what each owner believes of its bookings, from the answers that it really got and
// the marks that it sent back. A list of changes must name every booking that stands otherwise.

// A picture is what an owner believes of one booking.
type picture struct {
	booking *request
	client  int
	// slots lists all that it may take the booking to hold. There are several if two answers disagree, and
	// none after pending.
	slots  [][]Slot
	since  time.Duration // the last word that replaced them
	words  []*request    // the owner's writes about it
	outage bool          // it has acknowledged a resource out of service
	// unknown is set if the owner can't know what it has done itself: a write got no answer, or was lost with a disk.
	unknown bool
}

// A reading is a change as a client has read it.
type reading struct {
	Change
	read  time.Duration // when it asked
	fresh bool          // the view had all its writes
}

type owners struct {
	pictures map[*request]*picture
	byName   map[string][]*picture
	marks    map[string]reading
	listed   map[int]map[string]bool // by client: the pages so far of a list
}

func newOwners() *owners {
	return &owners{map[*request]*picture{}, map[string][]*picture{}, map[string]reading{}, map[int]map[string]bool{}}
}

// tellOwner takes a write and its answer, if it got one.
func (c *checker) tellOwner(e *Event, i int) {
	op := e.Op
	w, r := &op.Writes[i], c.request(op.Writes[i].ID)
	var got *Result
	if op.Code == http.StatusOK && i < len(op.Results) {
		got = &op.Results[i]
	}
	if w.Seen != nil {
		for _, sent := range w.Seen.Marks {
			c.acknowledge(e, r, c.owners.marks[sent], got != nil)
		}
		return
	}
	if w.Book != nil && len(r.bodies) == 1 && c.owners.pictures[r] == nil {
		p := &picture{booking: r, client: op.Client}
		c.owners.pictures[r], c.owners.byName[op.Author] = p, append(c.owners.byName[op.Author], p)
	}
	p := c.owners.pictures[r]
	if w.Book == nil {
		p = c.owners.pictures[c.request(target(w))]
	}
	if p == nil || p.booking.bodies[0].author != op.Author || op.Code/100 == 4 {
		return
	}
	told := slices.ContainsFunc(r.acks, func(a ack) bool { return a.answered < e.At })
	latest := !slices.Contains(p.words, r) || p.words[len(p.words)-1] == r && !told
	if p.words = append(p.words, r); len(r.acks) == 0 || r.commit == never || len(r.bodies) > 1 || op.Client != p.client {
		p.unknown = true
	}
	if _, kept := c.faults.keeper(ack{replica: op.Replica, call: op.Call, answered: e.At}); got != nil && !kept && r.entries < r.copies() {
		p.unknown = true // the copy that recorded this answer may be the one that is missing
	}
	switch {
	case got == nil:
	case got.Outcome == Rejected && w.Book == nil: // which changes nothing
	case w.Cancel != nil && latest && c.inOrder(p, e):
		p.slots, p.since = [][]Slot{nil}, e.At
	case w.Cancel != nil:
		p.slots = append(p.slots, nil)
	case got.Outcome == Pending:
		if latest && c.inOrder(p, e) && !p.cancelled() {
			p.slots, p.since = nil, e.At
		}
	case latest && c.inOrder(p, e) && !p.cancelled():
		p.slots, p.since = [][]Slot{got.Slots}, e.At
	default:
		p.slots = append(p.slots, got.Slots)
	}
}

// inOrder reports whether the session in e covers all the owner's words. After a reset it may not,
// and an earlier one that commits later is then a change that the owner has made itself.
func (c *checker) inOrder(p *picture, e *Event) bool {
	return !slices.ContainsFunc(p.words, func(r *request) bool {
		return r.last() > c.session(e.Op).floor && anyBetween(c.changes.resets[p.client], r.firstCall, e.At)
	})
}

func (p *picture) cancelled() bool {
	return slices.ContainsFunc(p.words, func(r *request) bool { return r.bodies[0].write.Cancel != nil })
}

// acknowledge takes one mark of a seen. It replaces what the owner believed only if it was read afterwards.
func (c *checker) acknowledge(e *Event, seen *request, m reading, answered bool) {
	p := c.owners.pictures[c.request(m.Booking)]
	if p == nil || p.booking.bodies[0].author != e.Op.Author {
		return // only the owner's counts
	}
	if answered && seen.commit != never && m.fresh && m.read > p.since && c.inOrder(p, e) && !p.cancelled() {
		p.slots, p.since = nil, e.At
	}
	if p.slots, p.outage = append(p.slots, m.Now), p.outage || m.OutOfService; seen.commit != never {
		p.words = append(p.words, seen)
	}
	c.report.Met["acknowledged change"]++
}

// last is the commit of the request's last entry.
func (r *request) last() uint64 {
	if n := len(r.later); n > 0 {
		return r.later[n-1]
	}
	return r.commit
}

// judgeChanges takes a page of one owner's changes, or of everybody's. The pages of one list follow each other.
func (c *checker) judgeChanges(e *Event) {
	op := e.Op
	floor, reach := c.floor(op), c.timeline.reach(e.At)
	if op.Cursor == "" {
		c.owners.listed[op.Client] = map[string]bool{}
	}
	listed := c.owners.listed[op.Client]
	for _, change := range op.Changes {
		listed[change.Booking] = true
		if change.Mark != "" {
			c.owners.marks[change.Mark] = reading{change, op.Call, !op.Stale && !op.CommittedView}
		}
		c.report.Met["change: "+change.Kind]++
		r := c.request(change.Booking)
		switch {
		case op.Key != "" && change.Owner != op.Key, op.CommittedView && change.State != Committed:
			c.fail(Contract, e, ids(r.id), "%s does not belong in this list", show(change))
		case change.State == Committed && len(r.bodies) == 1 &&
			!r.stood(c.floorOf(op, row{booking: r.id}), reach, func(v version) bool { return sameSlots(v.slots, change.Now) }):
			c.fail(Informed, e, ids(r.id), "%s lists %s, but the booking did not stand so between commits %d and %d", op.Replica, show(change), floor, reach)
		}
	}
	if op.Next != "" || op.Cursor != "" && floor < reach { // between two pages a change may have moved
		return
	}
	for name, pictures := range c.owners.byName {
		if op.Key == "" || op.Key == name {
			for _, p := range pictures {
				c.judgePicture(e, p, listed[p.booking.id], floor, reach)
			}
		}
	}
}

// judgePicture checks that a booking is listed if, at every commit that the list may reflect, it stands otherwise
// than its owner believes.
func (c *checker) judgePicture(e *Event, p *picture, listed bool, floor, reach uint64) {
	op, r := e.Op, p.booking
	// A book that was refused with its batch is no word, and nothing is listed about an id that no write has.
	if p.unknown || len(p.words) == 0 || r.commit > floor || slices.ContainsFunc(p.words, func(word *request) bool { return word.last() > floor }) {
		return
	}
	believed := func(v version) bool {
		return slices.ContainsFunc(p.slots, func(slots []Slot) bool { return sameSlots(slots, v.slots) })
	}
	// A tentative write may have ended the booking, or put its resource back in service.
	asBelieved := r.stood(floor, reach, believed) || !op.CommittedView && believed(version{})
	stranded := op.CommittedView && !p.outage && !r.stood(floor, reach, func(v version) bool { return !c.timeline.stranded(v.slots, floor, reach) })
	switch {
	case asBelieved && !stranded:
	case listed:
		c.report.Met["owed change"]++
	default:
		p.unknown = true // once is enough
		c.fail(Informed, &Event{At: e.At}, append(ids(r.id), p.words[len(p.words)-1].id),
			"%s lists no change of %s for client %d. Its owner was last told %s, and at commit %d it holds %s (out of service: %t)",
			op.Replica, r.id, op.Client, show(p.slots), floor, show(r.versionAt(floor).slots), stranded)
	}
}

// stood reports whether the booking passed a test at any commit from low to high. It has the zero version until it is made.
func (r *request) stood(low, high uint64, test func(version) bool) bool {
	return test(r.versionAt(low)) || slices.ContainsFunc(r.versions, func(v version) bool { return low < v.from && v.from <= high && test(v) })
}

// stranded reports whether one of the slots was out of service at every commit from low to high.
func (t *timeline) stranded(slots []Slot, low, high uint64) bool {
	return slices.ContainsFunc(slots, func(s Slot) bool {
		puts := t.puts[s.Resource]
		usable := slices.ContainsFunc(puts[currentPut(puts, low):], func(p put) bool { return p.from <= high && p.resource.InService })
		return !usable || slices.ContainsFunc(t.downtimes[s.Resource], func(d *tenure) bool {
			return d.from <= low && high < d.until && d.window.overlaps(s.Window)
		})
	})
}

// applyToFleet puts the writes that change no booking on the timeline.
func (c *checker) applyToFleet(r *request, w *client.Write) {
	t := c.timeline
	switch {
	case w.PutResource != nil:
		t.puts[w.PutResource.ID] = append(t.puts[w.PutResource.ID], put{r.commit, w.PutResource})
	case w.Move != nil && len(t.puts[w.Move.Resource]) > 0:
		puts := t.puts[w.Move.Resource]
		moved := *puts[len(puts)-1].resource
		moved.Lat, moved.Lon = w.Move.Lat, w.Move.Lon
		t.puts[moved.ID] = append(puts, put{r.commit, &moved})
	case w.PutHold != nil:
		c.holds.put(r.commit, w.PutHold)
	case w.OutOfService != nil:
		r.downtime = &tenure{r, Window{MinuteOf(w.OutOfService.Start), MinuteOf(w.OutOfService.End)}, r.commit, never}
		t.downtimes[w.OutOfService.Resource] = append(t.downtimes[w.OutOfService.Resource], r.downtime)
	case w.Cancel != nil:
		if d := c.request(w.Cancel.Booking).downtime; d != nil {
			d.until = min(d.until, r.commit)
		}
	}
}
