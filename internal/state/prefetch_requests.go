package state

// A Coming is what is known of a write that is about to be decided.
type Coming struct {
	ID, Booking string // the latter if it is an edit
	Slots       []Slot // that it is likely to try
}

// ComingMax is how many writes Expect takes at a time.
const ComingMax = 16

type comingID struct {
	idLookup
	key key
}

type comingSlot struct {
	hash     textHash
	resource resourceNumber
	start    Minute
}

// Expect fetches what deciding some writes is likely to touch. Each pass takes one link for all of them. It changes nothing.
func (t *Tables) Expect(writes []Coming) {
	ids, resources := t.names.ids, &t.fleet.numbers
	own, edits, slots := make([]idLookup, 0, ComingMax), make([]comingID, 0, ComingMax), make([]comingSlot, 0, 4*ComingMax)
	for i := range writes {
		w := &writes[i]
		own = append(own, idLookup{})
		own[i].begin(w.ID)
		if ids.fetchEntry(&own[i]); w.Booking != "" {
			edits = append(edits, comingID{})
			edits[len(edits)-1].begin(w.Booking)
			ids.fetchEntry(&edits[len(edits)-1].idLookup)
		}
		for _, s := range w.Slots {
			slots = append(slots, comingSlot{hash: hashText(s.Resource), start: s.Start})
			resources.fetchEntry(slots[len(slots)-1].hash)
		}
	}
	for i := range own {
		ids.fetchClient(&own[i])
	}
	for i := range edits {
		ids.fetchClient(&edits[i].idLookup)
	}
	known := slots[:0]
	for _, s := range slots {
		var ok bool
		if s.resource, ok = resources.fetchText(s.hash); ok {
			known = t.fetchSlot(known, s)
		}
	}
	for i := range own {
		ids.findClient(&own[i])
		ids.fetchPage(&own[i], true)
	}
	known = t.fetchBookings(edits, known)
	keys := make([]key, 0, ComingMax) // that the writes will get
	for i := range own {
		if k, _ := ids.paged(&own[i], own[i].counter); k != noKey {
			t.ledger.fetchPage(k)
			keys = append(keys, k)
		}
	}
	t.fetchCalendars(known)
	for _, k := range keys {
		t.ledger.fetchRow(k)
	}
}

func (t *Tables) fetchSlot(slots []comingSlot, s comingSlot) []comingSlot {
	t.fetchResource(s.resource)
	fetch(&t.fleet.members[s.resource])
	return append(slots, s)
}

// fetchBookings goes on from their clients to their rows, and appends the slots that they hold.
func (t *Tables) fetchBookings(edits []comingID, slots []comingSlot) []comingSlot {
	ids := t.names.ids
	for i := range edits {
		ids.findClient(&edits[i].idLookup)
		ids.fetchPage(&edits[i].idLookup, true)
	}
	for i := range edits {
		ids.fetchPage(&edits[i].idLookup, false)
	}
	found := edits[:0]
	for _, e := range edits {
		if e.key = ids.find(e.id); e.key != noKey {
			t.ledger.fetchPage(e.key)
			found = append(found, e)
		}
	}
	for i := range found {
		t.ledger.fetchRow(found[i].key)
	}
	for i := range found {
		if held, ok := t.ledger.fetchAnnex(found[i].key); ok {
			slots = t.fetchSlot(slots, comingSlot{resource: held.resource, start: held.start})
		}
	}
	return slots
}

func (t *Tables) fetchCalendars(slots []comingSlot) {
	for _, s := range slots {
		t.calendars[s.resource].fetchBounds()
		fetchAll(t.fleet.members[s.resource])
	}
	for _, s := range slots {
		t.calendars[s.resource].fetchLeaf(s.start)
		fetchText(t.fleet.members[s.resource].ID)
	}
}
