package state

import (
	"emberline/internal/mem/prefetch"
	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/intern"
)

// A Coming is what is known of a write that is about to be decided.
type Coming struct {
	ID, Booking string        // the latter if it is an edit
	Slots       []schema.Slot // that it is likely to try
}

// ComingMax is how many writes Expect takes at a time.
const ComingMax = 16

type comingID struct {
	ids.Lookup
	id  string
	key ids.Key
}

type comingSlot struct {
	hash     intern.Hash
	resource fleet.Number
	start    schema.Minute
}

// An Expecter is a state that can be told which writes are coming.
type Expecter interface {
	Reader
	// Expect fetches what deciding some writes is likely to touch. It changes nothing.
	Expect(writes []Coming)
}

// Expect implements Expecter.
func (t *Tables) Expect(writes []Coming) { t.expect(writes, nil) }

// Expect implements Expecter.
func (o *Overlay) Expect(writes []Coming) { o.base.expect(writes, o.calendars) }

// expect also takes the calendars of an overlay. Each pass takes one link for all the writes.
func (t *Tables) expect(writes []Coming, above []*ownCalendar) {
	q, idTable, resources := new(prefetch.Batch), t.names.ids, t.fleet
	own, edits, slots := make([]ids.Lookup, 0, ComingMax), make([]comingID, 0, ComingMax), make([]comingSlot, 0, 4*ComingMax)
	for i := range writes {
		w := &writes[i]
		own = append(own, ids.Lookup{})
		own[i].Begin(w.ID)
		if idTable.FetchEntry(q, &own[i]); w.Booking != "" {
			edits = append(edits, comingID{id: w.Booking})
			edits[len(edits)-1].Begin(w.Booking)
			idTable.FetchEntry(q, &edits[len(edits)-1].Lookup)
		}
		for _, s := range w.Slots {
			slots = append(slots, comingSlot{hash: intern.HashOf(s.Resource), start: s.Start})
			resources.FetchEntry(q, slots[len(slots)-1].hash)
		}
	}
	q.Send()
	for i := range own {
		idTable.FetchClient(q, &own[i])
	}
	q.Send()
	for i := range edits {
		idTable.FetchClient(q, &edits[i].Lookup)
	}
	known := slots[:0]
	q.Send()
	for _, s := range slots {
		var ok bool
		if s.resource, ok = resources.FetchID(q, s.hash); ok {
			known = t.fetchSlot(q, known, s)
		}
	}
	q.Send()
	for i := range own {
		idTable.FindClient(&own[i])
		idTable.FetchPage(q, &own[i], true)
	}
	known = t.fetchBookings(q, edits, known)
	keys := make([]ids.Key, 0, ComingMax) // that the writes will get
	q.Send()
	for i := range own {
		if k := idTable.LikelyKey(&own[i]); k != ids.None {
			t.ledger.FetchPage(q, k)
			keys = append(keys, k)
		}
	}
	t.fetchCalendars(q, known)
	fetchOwnCalendars(q, above, known)
	q.Send()
	for _, k := range keys {
		t.ledger.FetchRow(q, k)
	}
	q.Send()
}

func (t *Tables) fetchSlot(q *prefetch.Batch, slots []comingSlot, s comingSlot) []comingSlot {
	t.fetchResource(q, s.resource)
	prefetch.Start(q, &t.fleet.Members()[s.resource])
	return append(slots, s)
}

// fetchBookings goes on from their clients to their rows, and appends the slots that they hold.
func (t *Tables) fetchBookings(q *prefetch.Batch, edits []comingID, slots []comingSlot) []comingSlot {
	idTable := t.names.ids
	q.Send()
	for i := range edits {
		idTable.FindClient(&edits[i].Lookup)
		idTable.FetchPage(q, &edits[i].Lookup, true)
	}
	q.Send()
	for i := range edits {
		idTable.FetchPage(q, &edits[i].Lookup, false)
	}
	found := edits[:0]
	q.Send()
	for _, e := range edits {
		if e.key = idTable.Find(e.id); e.key != ids.None {
			t.ledger.FetchPage(q, e.key)
			found = append(found, e)
		}
	}
	q.Send()
	for i := range found {
		t.ledger.FetchRow(q, found[i].key)
	}
	q.Send()
	for i := range found {
		if held, ok := t.ledger.FetchAnnex(q, found[i].key); ok {
			slots = t.fetchSlot(q, slots, comingSlot{resource: held.Resource, start: held.Start})
		}
	}
	return slots
}

func (t *Tables) fetchCalendars(q *prefetch.Batch, slots []comingSlot) {
	q.Send()
	for _, s := range slots {
		t.calendars[s.resource].FetchBounds(q)
		prefetch.Whole(q, t.fleet.Member(s.resource))
	}
	q.Send()
	for _, s := range slots {
		t.calendars[s.resource].FetchLeaf(q, s.start)
		prefetch.Text(q, t.fleet.Member(s.resource).ID)
	}
}

// fetchOwnCalendars uses the slots up.
func fetchOwnCalendars(q *prefetch.Batch, calendars []*ownCalendar, slots []comingSlot) {
	used := slots[:0]
	for _, s := range slots {
		if int(s.resource) < len(calendars) && calendars[s.resource] != nil {
			prefetch.Whole(q, calendars[s.resource])
			used = append(used, s)
		}
	}
	q.Send()
	for _, s := range used {
		calendars[s.resource].FetchBounds(q)
	}
	q.Send()
	for _, s := range used {
		calendars[s.resource].FetchLeaf(q, s.start)
	}
}
