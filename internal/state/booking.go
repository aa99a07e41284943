package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// A Status says whether a booking stands, and if not why. The numbers are stored.
type Status uint8

const (
	StatusActive    Status = 1 + iota
	StatusCancelled        // it holds only the time that had passed by then
	StatusDiverted         // likewise
	StatusLost             // its book was answered booked and lost a clash, so an amend may yet make it
	StatusRefused          // its book was rejected for good

	// statusUnfilled is for the record of an amend that found no slots, or whose book had found none. It belongs to no row.
	statusUnfilled
)

func (s Status) hasEnded() bool { return s == StatusCancelled || s == StatusDiverted }

// A Row is all that the state knows of a booking, or of a book that was rejected. A result about a
// booking states its row whole. So it can be applied to any state: one that has every earlier commit,
// one that has yet to get some, and one that has forgotten the booking.
type Row struct {
	ID string
	Labels
	By      string // the name that made it
	Noted   string // the id of the write whose result has its note
	Status  Status
	Version string // the id of the last write that changed it, which at first is ID
	Slots   []Slot
	// Made is the commit of its book, but only if that came before the last archive, so that a replica may have forgotten it.
	Made uint32
	// Request is the number that its book gave, if any; see requests.go.
	Request string
}

// IsDisplaced reports whether a result ahead of the log has taken all the slots of a booking that has not ended. Only
// a missing commit or a new replay can say what it holds now, so no result may state such a row.
func (r *Row) IsDisplaced() bool { return r.Status == StatusActive && len(r.Slots) == 0 }

// LabelSum returns a hash of the crew, the incident and which write gave the note. It is never zero.
func (r *Row) LabelSum() uint32 {
	return NameHash(string(AppendText(AppendText(AppendText(nil, r.Crew), r.Incident), r.Noted))) | 1
}

// PutBooking states a row. It uses Booking, Owner, Crew, Incident, Maker, Noted, Status, Version, Slots, Made and Request,
// which SetRow fills in, and also Changed, Known and Note.
const PutBooking EffectKind = 22

// SetRow makes e state a row in the result of a write. What is as usual is left empty.
func (e *Effect) SetRow(row *Row, id, author string) {
	unless := func(usual, s string) string {
		if s == usual {
			return ""
		}
		return s
	}
	e.Booking, e.Version, e.Noted = unless(id, row.ID), unless(id, row.Version), unless(row.ID, row.Noted)
	e.Owner, e.Maker, e.Made, e.Request = unless(author, row.Owner), unless(row.Owner, row.By), row.Made, row.Request
	e.Crew, e.Incident, e.Status, e.Slots = row.Crew, row.Incident, row.Status, append(e.Slots[:0], row.Slots...)
}

// Row is the inverse of SetRow. The slots are not a copy.
func (e *Effect) Row(id, author string) Row {
	booking, owner := cmp.Or(e.Booking, id), cmp.Or(e.Owner, author)
	return Row{booking, Labels{owner, e.Crew, e.Incident}, cmp.Or(e.Maker, owner), cmp.Or(e.Noted, booking), e.Status, cmp.Or(e.Version, id), e.Slots, e.Made, e.Request}
}

const (
	rowChanged = 1 << (3 + iota) // the status is below these
	rowKnown
	rowRare // the fields that are mostly empty follow
	rowNumbered
)

const statusFlags = rowChanged - 1

func (e *Effect) rowFlags() byte {
	return byte(e.Status) | flagIf(e.Changed, rowChanged) | flagIf(e.Known, rowKnown) |
		flagIf(e.Owner != "" || e.Maker != "" || e.Noted != "" || e.Version != "" || e.Made != 0, rowRare) | flagIf(e.Request != "", rowNumbered)
}

func (e *Effect) setRowFlags(flags byte) {
	e.Status, e.Changed, e.Known = Status(flags%rowChanged), flags&rowChanged != 0, flags&rowKnown != 0
}

// or is cmp.Or for two texts, in a quarter of the time.
func or(text, usual string) string {
	if text == "" {
		return usual
	}
	return text
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func (e *Effect) appendRow(b []byte) []byte {
	b = appendSlots(AppendText(append(b, e.rowFlags()), e.Booking), e.Slots)
	return e.appendRowTail(AppendText(AppendText(b, e.Crew), e.Incident))
}

// appendRowTail appends a row from its note on.
func (e *Effect) appendRowTail(b []byte) []byte {
	if b = AppendText(b, e.Note); e.rowFlags()&rowRare != 0 {
		b = AppendText(AppendText(AppendText(AppendText(b, e.Owner), e.Maker), e.Noted), e.Version)
		b = binary.AppendUvarint(b, uint64(e.Made))
	}
	if e.Request != "" {
		b = AppendText(b, e.Request)
	}
	return b
}

func (in *RowReader) booking(e *Effect) {
	flags := in.Byte()
	e.setRowFlags(flags)
	e.Booking, e.Slots, e.Crew, e.Incident = in.Text(), in.anySlots(e.Slots), in.Text(), in.Text()
	in.bookingTail(e, flags)
}

// bookingTail reads a row from its note on. The fields that the flags leave out must be empty.
func (in *RowReader) bookingTail(e *Effect, flags byte) {
	if e.Note = in.Text(); flags&rowRare != 0 {
		e.Owner, e.Maker, e.Noted, e.Version, e.Made = in.Text(), in.Text(), in.Text(), in.Text(), in.Uint32()
	}
	if flags&rowNumbered != 0 {
		e.Request = in.Text()
	}
	in.Require(flags == e.rowFlags() && rowFits(flags, len(e.Slots)))
}

// rowFits reports whether a row can have these flags and so many slots.
func rowFits(flags byte, slots int) bool {
	status := Status(flags % rowChanged)
	return StatusActive <= status && status <= StatusRefused && flags&(rowChanged|rowKnown) != rowKnown &&
		(status.hasEnded() || (status == StatusActive) == (slots > 0))
}

// checkRow returns an error if a changed row can't be true of this state.
func (v *view) checkRow(c *change, e *Effect) error {
	if c.booking != c.key && !v.rows.record(c.booking).hasRow() && v.Forgot(e.Booking) == No {
		return fmt.Errorf("state: there is no booking %q", e.Booking)
	}
	return v.checkFree(c, e)
}

func (v *view) checkFree(c *change, e *Effect) error {
	if i := v.firstTaken(c.booking, c.grants); i >= 0 {
		return fmt.Errorf("state: resource %q is already held within minutes %d to %d", e.Slots[i].Resource, c.grants[i].Start, c.grants[i].End)
	}
	return nil
}

// firstTaken returns the first of a booking's new slots that overlaps another booking's or an earlier one of its own, or -1.
func (v *view) firstTaken(k key, grants []grant) int {
	for i, g := range grants {
		clashes := func(o grant) bool { return o.resource == g.resource && o.Overlaps(g.Window) }
		if v.rows.claimant(g.resource, g.Window, k) != noKey || slices.ContainsFunc(grants[:i], clashes) {
			return i
		}
	}
	return -1
}

// putBooking carries out a PutBooking. A row that has not changed matters only to a replica that has
// forgotten it, and only if a notice rests on it.
func (v *view) putBooking(c *change, e *Effect) {
	if !e.Changed && e.Made == 0 {
		return // and its record may be on the shelf
	}
	r := v.rows.record(c.booking)
	lacked := !r.hasRow() && e.Made != 0
	if lacked {
		r.order, r.bits = e.Made, r.bits&contested|known
	}
	if e.Changed {
		had := v.slotsOf(c.booking, r)
		// If an edit leaves a booking only time that it had, the version in the edit's own record names the write which took that time.
		if r.status == StatusActive && e.Status == StatusActive && !c.Old && isWithin(c.grants, had) {
			edit := v.rows.record(c.key)
			edit.setVersion(v.taker(c.booking, r))
			v.rows.setRecord(c.key, edit)
		}
		v.replaceRow(c, e, r, had)
	} else if lacked && len(c.Effects) > 1 && v.checkFree(c, e) == nil {
		sum := v.sum // it has always counted the slots
		v.setRow(c, e, r)
		v.sum = sum
	}
}

// isWithin reports whether each of some slots lies inside one that a booking had.
func isWithin(grants, had []grant) bool {
	for _, g := range grants {
		if !slices.ContainsFunc(had, func(h grant) bool { return h.resource == g.resource && h.Contains(g.Window) }) {
			return false
		}
	}
	return true
}

// taker returns the last write that gave an active booking time which it did not have.
func (v *view) taker(k key, r record) key {
	if r.version == 0 {
		return k
	} else if edit := v.rows.record(key(r.version - 1)); edit.version != 0 {
		return key(edit.version - 1)
	}
	return key(r.version - 1)
}

// TakenBy implements Reader.
func (v *view) TakenBy(booking string) string {
	if k, r := v.find(booking); r.status == StatusActive {
		return v.names.ids.id(v.taker(k, r))
	}
	return booking
}

// setRow gives a record the row of an effect.
func (v *view) setRow(c *change, e *Effect, r record) { v.replaceRow(c, e, r, v.slotsOf(c.booking, r)) }

// replaceRow is setRow, given the slots that the booking has.
func (v *view) replaceRow(c *change, e *Effect, r record, had []grant) {
	labels := v.names.owners.label(labelRow{Labels{or(e.Owner, c.By), e.Crew, e.Incident}, e.Maker, e.Noted})
	if r.setRow(labels, e.Status, c.booking, v.keyIn(c, e.Version)); r.is(cancelled) {
		v.dropOrder(c.booking)
	}
	if e.Known {
		r.source, r.seq = v.names.sources.intern(source{c.Stream, c.Given}), uint32(c.Seq)
		v.dropNotice(c.booking, or(e.Owner, c.By))
	}
	v.rebook(c.booking, or(e.Booking, c.id), r, had, c.grants)
	if v.setRequest(c, e); r.isLostPart() {
		v.noteLostPart(c.booking)
	}
}

// setRow gives the record of k the labels, the status and the version of a row, and no open answer.
func (r *record) setRow(labels owner, status Status, k, version key) {
	r.owner, r.status, r.version, r.source, r.seq = labels, status, 0, 0, 0
	if r.bits &^= cancelled; status.hasEnded() {
		r.bits |= cancelled
	}
	if version != k {
		r.setVersion(version)
	}
}

// Row implements Reader.
func (v *view) Row(id string) (Row, bool) {
	k, r := v.find(id)
	if !r.hasRow() {
		return Row{}, false
	}
	return v.rowOf(id, k, r), true
}

func (v *view) rowOf(id string, k key, r record) Row {
	l := v.names.owners.unpack(r.owner)
	row := Row{id, l.Labels, cmp.Or(l.maker, l.Owner), cmp.Or(l.noted, id), r.status, id, v.export(v.slotsOf(k, r)), 0, strings.Clone(v.rows.extra(requests, k))}
	if !r.is(tentative) && uint64(r.order) <= v.season.Commit {
		row.Made = r.order
	}
	if r.version != 0 {
		row.Version = v.names.ids.id(key(r.version - 1))
	}
	return row
}
