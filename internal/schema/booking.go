package schema

import (
	"cmp"
	"encoding/binary"

	"emberline/internal/fold"
)

// Labels are what bookings are listed by.
type Labels struct{ Owner, Crew, Incident string }

// SameRequester reports whether a number names one row under both labels.
func (l Labels) SameRequester(o Labels) bool {
	return l.Owner == o.Owner && fold.Same(l.Incident, o.Incident)
}

// A Status says whether a booking stands, and if not why. The numbers are stored.
type Status uint8

const (
	StatusActive    Status = 1 + iota
	StatusCancelled        // it holds only the time that had passed by then
	StatusDiverted         // likewise
	StatusLost             // its book was answered booked and lost a clash, so an amend may yet make it
	StatusRefused          // its book was rejected for good

	// StatusUnfilled is for the record of an amend that found no slots, or whose book had found none. It belongs to no row.
	StatusUnfilled
)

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
	// Request is the number that its book gave, if any; see request.go.
	Request string
}

// These are the flags in the first byte of a booking's row.
const (
	RowChanged = 1 << (3 + iota) // the status is below these
	RowKnown
	RowRare // the fields that are mostly empty follow
	RowNumbered
)

// StatusFlags are the bits of a row's flags that have its Status.
const StatusFlags = RowChanged - 1

// RowFits reports whether a row can have these flags and so many slots.
func RowFits(flags byte, slots int) bool {
	status := Status(flags % RowChanged)
	return StatusActive <= status && status <= StatusRefused && flags&(RowChanged|RowKnown) != RowKnown &&
		(status.HasEnded() || (status == StatusActive) == (slots > 0))
}

// HasEnded reports whether the booking has been cancelled or diverted.
func (s Status) HasEnded() bool { return s == StatusCancelled || s == StatusDiverted }

// IsDisplaced reports whether a result ahead of the log has taken all the slots of a booking that has not ended. Only
// a missing commit or a new replay can say what it holds now, so no result may state such a row.
func (r *Row) IsDisplaced() bool { return r.Status == StatusActive && len(r.Slots) == 0 }

// LabelSum returns a hash of the crew, the incident and which write gave the note. It is never zero.
func (r *Row) LabelSum() uint32 {
	return NameHash(string(AppendText(AppendText(AppendText(nil, r.Crew), r.Incident), r.Noted))) | 1
}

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

func (e *Effect) rowFlags() byte {
	return byte(e.Status) | flagIf(e.Changed, RowChanged) | flagIf(e.Known, RowKnown) |
		flagIf(e.Owner != "" || e.Maker != "" || e.Noted != "" || e.Version != "" || e.Made != 0, RowRare) | flagIf(e.Request != "", RowNumbered)
}

// SetRowFlags sets the fields that the first byte of a booking's row stands for.
func (e *Effect) SetRowFlags(flags byte) {
	e.Status, e.Changed, e.Known = Status(flags%RowChanged), flags&RowChanged != 0, flags&RowKnown != 0
}

func (e *Effect) appendRow(b []byte) []byte {
	b = AppendSlots(AppendText(append(b, e.rowFlags()), e.Booking), e.Slots)
	return e.appendRowTail(AppendText(AppendText(b, e.Crew), e.Incident))
}

// appendRowTail appends a row from its note on.
func (e *Effect) appendRowTail(b []byte) []byte {
	if b = AppendText(b, e.Note); e.rowFlags()&RowRare != 0 {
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
	e.SetRowFlags(flags)
	e.Booking, e.Slots, e.Crew, e.Incident = in.Text(), in.Slots(e.Slots), in.Text(), in.Text()
	in.BookingTail(e, flags)
}

// BookingTail reads a row from its note on. The fields that the flags leave out must be empty.
func (in *RowReader) BookingTail(e *Effect, flags byte) {
	if e.Note = in.Text(); flags&RowRare != 0 {
		e.Owner, e.Maker, e.Noted, e.Version, e.Made = in.Text(), in.Text(), in.Text(), in.Text(), in.Uint32()
	}
	if flags&RowNumbered != 0 {
		e.Request = in.Text()
	}
	in.Require(flags == e.rowFlags() && RowFits(flags, len(e.Slots)))
}

// RequestKey is the same for all rows that are for one request.
func (r *Row) RequestKey() string {
	return string(AppendRequestName(nil, r.Incident, cmp.Or(r.Request, r.ID)))
}
