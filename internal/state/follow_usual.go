package state

import (
	"emberline/internal/mem"
	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/names"
)

// Nine commits in ten give a new id its record and change one booking's row, with at most an order, a notice and a shortage of that booking.
// For those a follower goes from numbers straight to the booking's entry, past the forty calls that view.apply makes.
// journal/applying-in-half-the-time.md has the figures.
//
// This is a second statement of what view.apply, putBooking and replaceRow do for such a commit, and whoever changes those must look here.
// It gives up, with nothing changed, at anything else. TestTheShortCutAgreesOnDrawnResults compares the two.

// A usualCommit is what has been read of one.
type usualCommit struct {
	commit          uint64
	by, id, booking string // the last is empty for a book
	grants          []fleet.Slot
	labels          names.Owner
	source          names.SourceNumber
	attributes      string
	tail            schema.Effect // the row from its note on

	hasOrder, hasShortage bool
	parts                 schema.Parts
	lines                 []schema.Line
	notice                packedNotice // without a row if there is none
	shortage              schema.Shortage

	// Scratch space.
	entry                ledger.Entry
	had                  []fleet.Slot
	slots                []schema.Slot
	spelled              []schema.Line
	edit, orders, wanted []byte
}

// applyUsual reports false if it has left the commit alone.
func (f *follower) applyUsual(s *followStep, commit uint64) bool {
	u, l := &f.usual, &f.ledger
	if s.Row&schema.RowChanged == 0 || s.Outcome >= schema.Duplicate || !l.IsBlank(s.own) || !f.readUsual(s, commit) {
		return false
	}
	e, status := &u.entry, schema.Status(s.Row&schema.StatusFlags)
	own := ledger.Record{Order: uint32(commit), Bits: ledger.Known}
	if e.Reset(); u.booking == "" {
		e.Record = own
	} else if own = f.ownRecord(own, s.Outcome, s.Cause, u.by); status == schema.StatusRefused || !f.loadUsual(s.key, e) {
		return false
	}
	if f.firstTaken(s.key, u.grants) >= 0 {
		return false
	}

	r := e.Record
	u.had = f.appendHeld(u.had[:0], r, e.Part(ledger.FurtherSlots))
	if r.Status == schema.StatusActive && status == schema.StatusActive && fleet.IsWithin(u.grants, u.had) {
		own.SetVersion(f.taker(s.key, r))
	}
	r.SetRow(u.labels, status, s.key, s.own)
	notices := e.Part(ledger.Notices)
	if s.Row&schema.RowKnown != 0 {
		r.Source, r.Seq, notices = u.source, uint32(s.Seq), ""
	}
	if len(u.notice.row) > 0 {
		notices = mem.Frozen(u.notice.row)
	}
	f.countSlots(or(u.booking, u.id), u.had, u.grants)
	if f.moveClaims(e, s.key, r, u.had, u.grants); len(u.notice.row) > 0 {
		l.RaiseReach(e, u.notice.reach, fleet.EndOf(u.grants))
	}
	if notices != "" || e.Part(ledger.Notices) != "" {
		f.noteNotices(s.key, e.Part(ledger.Notices), notices)
		e.SetPart(ledger.Notices, notices)
	}
	if r.Is(ledger.Cancelled) && e.Part(ledger.Orders) != "" {
		u.orders = appendDropped(u.orders[:0], e.Part(ledger.Orders))
		e.SetPart(ledger.Orders, mem.Frozen(u.orders))
	}
	if e.SetPart(ledger.Requests, u.tail.Request); u.hasOrder || u.hasShortage {
		f.addWord(s, e)
	}

	if l.Store(s.key, e); u.booking != "" {
		l.StoreNew(s.own, &own)
		f.writes.Key(s.own)
		f.noteEdit(s.key, commit)
	}
	if l.Close(); status == schema.StatusActive && (u.tail.Request != "" || !rowIsCounted(&s.Commit.Shape)) && fleet.EndOf(u.grants) > f.season.Before {
		f.nameRequest(or(u.booking, u.id), f.from.Dictionary().Text(numbered.IncidentTerm, s.Incident), u.tail.Request)
	}
	if u.hasOrder {
		f.recordOrder(schema.Target{Table: schema.BookingTable, ID: u.booking}, u.by, u.id, u.parts, u.lines)
	}
	if u.hasShortage {
		c := &f.current
		c.Attributes = u.attributes
		f.hearShortage(c, or(u.booking, u.id), &u.shortage, schema.Word{By: u.by, ID: u.id, Lines: u.lines})
	}
	f.noteClient(s)
	return true
}

func (f *follower) noteClient(s *followStep) {
	if s.Has(numbered.FormCounted) && !f.meanings.clients[s.Client].noted {
		f.meanings.clients[s.Client].noted = f.clients.note(f.usual.id, f.usual.by, s.Cause)
	}
}

// loadUsual reports whether a booking has a row, and no part that an edit would have to look into.
func (f *follower) loadUsual(k ids.Key, e *ledger.Entry) bool {
	if f.ledger.IsSpilled(k) {
		return false
	} else if f.ledger.Load(k, e); !e.HasRow() || e.Part(ledger.Needs) != "" {
		return false
	} else if notices := e.Part(ledger.Notices); notices != "" {
		all := schema.ReadRow(notices)
		first := schema.ReadRow(all.Text())
		o := names.Owner(first.Uint64())
		return all.Done() && (o == f.usual.labels || f.names.owners.Name(o) == f.usual.by)
	}
	return true
}

// addWord puts the order and the shortage into the booking's entry if that is all which they change. Otherwise it leaves them for later.
func (f *follower) addWord(s *followStep, e *ledger.Entry) {
	u := &f.usual
	client, counter := f.clientHash(s), s.Counter
	var entries int
	u.edit, entries = f.names.lines.appendEdit(u.edit[:0], client, counter, u.by, u.lines)
	if u.hasOrder = u.hasOrder && u.booking != ""; u.hasOrder {
		if row, ok := f.orderWith(f.row[:0], e.Part(ledger.Orders), u.parts, u.edit, entries); ok {
			f.row, u.hasOrder = row, false
			e.SetPart(ledger.Orders, mem.Frozen(row))
		}
	}
	if !u.hasShortage || u.tail.Request != "" || u.tail.Maker != "" || u.tail.Noted != "" {
		return
	}
	id, labels := or(u.booking, u.id), schema.Labels{Owner: u.by, Incident: f.from.Dictionary().Text(numbered.IncidentTerm, s.Incident)}
	if (rowIsCounted(&s.Commit.Shape) || schema.NumberKey(id) == id) && f.namedHome(id, labels) == ids.None {
		f.locate(&u.shortage, u.attributes)
		if u.shortage.Cause == schema.CauseDiverted || u.booking == "" {
			u.edit = u.edit[:0]
		}
		u.wanted, u.hasShortage = appendFirstShortage(u.wanted[:0], s.key, u.labels, u.edit, &u.shortage), false
		if e.SetPart(ledger.Needs, mem.Frozen(u.wanted)); len(u.shortage.Asked) > 0 {
			f.listShortageOf(s.key, u.labels, &u.shortage)
		}
	}
}

// clientHash is the first that HashClient returns.
func (f *follower) clientHash(s *followStep) uint32 {
	if !s.Has(numbered.FormCounted) {
		return 0
	}
	m := &f.meanings.clients[s.Client]
	if m.orderHash == 0 || m.author != s.Author {
		m.author = s.Author
		m.orderHash, _ = schema.HashClient(f.usual.by, f.usual.id)
	}
	return m.orderHash
}

func (f *follower) readUsual(s *followStep, commit uint64) bool {
	u, n := &f.usual, f.from
	if t := &u.tail; s.Has(numbered.FormTail) || s.Row >= schema.RowRare || t.Status != 0 {
		t.Note, t.Owner, t.Maker, t.Noted, t.Version, t.Made, t.Request, t.Status = "", "", "", "", "", 0, "", 0
		if !f.readUsualTail(s) {
			return false
		}
	}
	f.ids = n.AppendIDOf(f.ids[:0], s.Commit)
	if u.id, u.booking = mem.Frozen(f.ids), ""; s.Has(numbered.FormTarget) {
		f.ids = n.AppendBookingOf(f.ids, s.Commit)
		u.booking = mem.Frozen(f.ids[len(u.id):])
	}
	if s.Has(numbered.FormTarget) == (s.key == s.own) {
		return false
	}
	if u.commit, u.by, u.grants, u.source = commit, f.by(s), f.grantsOf(s), f.source(s); u.tail.Maker == "" && u.tail.Noted == "" {
		u.labels = f.ownerOf(s)
	} else {
		u.labels = f.names.owners.Label(names.Labels{Labels: f.labelsOf(s), Maker: u.tail.Maker, Noted: u.tail.Noted})
	}
	u.hasOrder, u.hasShortage, u.parts, u.lines, u.notice.row = s.Has(numbered.FormOrder), false, s.Parts, n.LinesOf(s.Commit), u.notice.row[:0]
	if s.Has(numbered.FormRest) || s.Effects != s.NumberedEffects() {
		return f.readUsualRest(s) && u.parts&schema.ByPlan == 0
	}
	u.attributes = ""
	return u.parts&schema.ByPlan == 0
}

// readUsualTail leaves the tail a status if it has read anything. It gives up at a row that is not the author's, or that an earlier write has made so.
func (f *follower) readUsualTail(s *followStep) bool {
	if !s.Has(numbered.FormTail) {
		return s.Row < schema.RowRare
	}
	t, in := &f.usual.tail, schema.ReadRow(f.from.Tail(s.Commit))
	t.SetRowFlags(s.Row)
	t.Slots = mem.Resize(t.Slots, int(s.Slots)) // only their number is checked
	in.BookingTail(t, s.Row)
	return in.Done() && t.Owner == "" && t.Version == "" && (t.Made == 0 || s.Has(numbered.FormTarget))
}

// rowIsCounted reports whether the id of the booking whose row a commit has is a CLIENT:COUNTER.
func rowIsCounted(s *numbered.Shape) bool {
	return s.Has(numbered.FormCountedTarget) || s.Form&(numbered.FormCounted|numbered.FormTarget) == numbered.FormCounted
}

func (f *follower) readUsualRest(s *followStep) bool {
	u, in := &f.usual, schema.ReadRow(f.from.Rest(s.Commit))
	for range s.Effects - s.NumberedEffects() {
		kind, text := schema.EffectKind(in.Byte()), in.Text()
		// It has the texts that follow as well, so that it can read whole words to the end.
		fields := schema.ReadRow(f.from.RestAndBeyond(s.Commit))
		switch fields.Seek(in.Offset() - len(text)); {
		case kind == schema.PutNotice && len(u.notice.row) == 0:
			f.packNotice(s, &fields)
		case kind == schema.Order && !u.hasOrder:
			u.hasOrder, u.parts, u.spelled = true, schema.Parts(fields.Byte()), fields.Lines(u.spelled)
			u.lines = u.spelled
		case kind == schema.PutShortage && !u.hasShortage:
			u.hasShortage, fields = true, schema.ReadRow(in.Span(0, in.Offset())) // a shortage runs to the end of its reader
			fields.Seek(in.Offset() - len(text))
			fields.Shortage(&u.shortage)
			fields.Require(u.shortage.Booking == "")
		default:
			return false
		}
		if in.Failed() || fields.Failed() || fields.Offset() != in.Offset() {
			return false
		}
	}
	if u.attributes = in.Rest(); u.attributes == "" {
		return true
	}
	in.Attributes()
	return in.Done() && (u.booking != "" || schema.AttributeIn(u.attributes, schema.TagBooking) == "")
}

// applyPut is applyUsual for the put of a resource, with at most an order.
func (f *follower) applyPut(s *followStep, commit uint64) bool {
	e, in := &f.put, schema.ReadRow(f.from.Tail(s.Commit))
	if in.ResourceFields(e); !in.Done() || s.Outcome != schema.Applied || s.Effects != s.NumberedEffects() || s.Has(numbered.FormRest) || !f.ledger.IsBlank(s.own) {
		return false
	}
	f.ids = f.from.AppendIDOf(f.ids[:0], s.Commit)
	u, n := &f.usual, f.meanings.resources[s.Target].number-1
	u.id, u.by, e.ID = mem.Frozen(f.ids), f.by(s), f.fleet.Member(n).ID
	f.writes.Key(s.own)
	f.ledger.StoreNew(s.own, &ledger.Record{Order: uint32(commit), Bits: ledger.Known})
	if f.putResourceAt(n, true, e, u.id, u.by); s.Parts&schema.ByPlan != 0 {
		f.recordOrder(schema.Target{Table: schema.ResourceTable, ID: e.ID}, u.by, u.id, s.Parts, f.from.LinesOf(s.Commit))
	} else if s.Has(numbered.FormOrder) {
		var entries int
		u.edit, entries = f.names.lines.appendEdit(u.edit[:0], f.clientHash(s), s.Counter, u.by, f.from.LinesOf(s.Commit))
		f.deferPut(n, s.Parts, u.edit, entries)
	}
	f.noteClient(s)
	return true
}
