package exchange

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/fold"
	"emberline/internal/schema"
)

// These are the columns of an export that say what to book.
const (
	fieldResource field = "resource"
	fieldStart    field = "start"
	fieldEnd      field = "end"
	fieldCrew     field = "crew"
	fieldIncident field = "incident"
	fieldRequest  field = "request"
	fieldNote     field = "note"
	fieldOwner    field = "owner"
	fieldStatus   field = "status"
	fieldState    field = "state"
)

// A Shift is a row of a table of bookings: one resource for one window.
type Shift struct {
	Line int
	client.Need
	Crew, Incident, Request, Note, Owner string
}

// RequestKey is the same for the shifts of one request.
func (s Shift) RequestKey() [2]string { return [2]string{fold.Key(s.Incident), fold.Key(s.Request)} }

// AgreesWithNote reports whether the shift has no note, or this one as far as a spreadsheet keeps it.
func (s Shift) AgreesWithNote(note string) bool {
	return s.Note == "" || slices.Equal(strings.Fields(withoutControls(s.Note)), strings.Fields(withoutControls(note)))
}

func shiftsHeader(data []byte) header {
	h := findHeader(data, fleetOrShiftsAdvice, []field{fieldResource, fieldStart, fieldEnd}, fieldCrew, fieldIncident, fieldRequest, fieldNote, fieldOwner, fieldStatus,
		"booking", fieldState, "out_of_service", "by") // an export has these too, so they are passed over without a word
	if h.line != 0 && h.err == nil && h.zoneOf(fieldStart) != h.zoneOf(fieldEnd) {
		h.err = fmt.Errorf("%q and %q may be in different time zones; give both the same remark, or none", h.headings[h.at[fieldStart]], h.headings[h.at[fieldEnd]])
	}
	return h
}

func (h header) namesTimes() bool {
	_, start := h.at[fieldStart]
	_, end := h.at[fieldEnd]
	return start || end
}

// A shiftReader gathers the shifts of a table.
type shiftReader struct {
	*findings
	zone       *time.Location
	byResource map[string][]int // indexes of Shifts, in the order of their starts
	byRequest  map[[2]string][]Shift
}

func (s *shiftReader) holds(h header, cells []string) string {
	looksTimed := len(cells) >= len(h.headings) && h.cell(cells, fieldResource) != "" && dateLike.MatchString(h.cell(cells, fieldStart))
	if _, err := s.need(h, cells); err != nil && !looksTimed {
		return ""
	}
	return "a booking"
}

// dateLike matches the start of a date in any order, even one that can't be read.
var dateLike = regexp.MustCompile(`^\d{1,4}[-/.]\w{1,3}[-/.]\d`)

// onlyLacksItsEnd is sure only of a row that ends with its times. Nothing in a label shows that it has slipped into another column.
func (*shiftReader) onlyLacksItsEnd(h header, cells []string) bool {
	return len(cells) == 1+max(h.at[fieldStart], h.at[fieldEnd]) && h.at[fieldResource] < len(cells)
}

// endedWords say that a row is not to be booked.
var endedWords = []string{"cancelled", "canceled", "rejected", "lost"}

func (s *shiftReader) readRow(h header, r record) (err error) {
	// A remark or a symbol may reverse a status, so it is read as it stands.
	switch status := h.cell(r.cells, fieldStatus); {
	case slices.Contains([]string{"", "active", "diverted"}, strings.ToLower(status)):
	case slices.Contains(endedWords, strings.ToLower(status)):
		s.ignore(fmt.Sprintf("the rows whose status is %q", status))
		return nil
	default:
		return fmt.Errorf("status: %q does not say whether to book it; write active or cancelled, or leave it empty", status)
	}
	if state := h.cell(r.cells, fieldState); h.cell(r.cells, fieldStatus) == "" && !slices.Contains([]string{"", "committed", "tentative"}, strings.ToLower(state)) {
		return fmt.Errorf("%q: an export has no state %q; write active or cancelled under status", h.headings[h.at[fieldState]], state)
	}
	shift := Shift{Line: r.line}
	if shift.Need, err = s.need(h, r.cells); err != nil {
		return err
	}
	texts := []struct {
		field
		into *string
	}{{fieldResource, &shift.Resource}, {fieldCrew, &shift.Crew}, {fieldIncident, &shift.Incident}, {fieldRequest, &shift.Request}, {fieldNote, &shift.Note}, {fieldOwner, &shift.Owner}}
	for _, text := range texts {
		cell := h.cell(r.cells, text.field)
		if err := cmp.Or(checkEncoding(cell), checkName(text.field, cell)); err != nil {
			return err
		}
		*text.into = typed(cell)
	}
	shift.Resource = s.unitID(shift.Resource)
	if err := shift.validate(); err != nil {
		return err
	}
	s.refuseUnread(r.line, h.layout, r.cells, fieldStatus)
	return s.add(shift)
}

func (s *shiftReader) need(h header, cells []string) (n client.Need, err error) {
	if h.cell(cells, fieldResource) == "" || h.cell(cells, fieldStart) == "" && h.cell(cells, fieldEnd) == "" {
		return n, fmt.Errorf("the row %.80q lacks a resource or its times; delete it if it is no booking, as a total or a note is not", strings.Join(cells, string(h.separator)))
	}
	if n.Start, err = h.time(cells, fieldStart, s.zone); err == nil {
		n.End, err = h.time(cells, fieldEnd, s.zone)
	}
	return n, err
}

// validate holds a shift to the rules that a replica will, so that none is refused part-way.
func (s Shift) validate() error {
	minute := func(t time.Time) schema.Minute { return schema.Minute(t.Unix() / 60) }
	request := booking.Request{
		Op: booking.Book, For: s.Owner, Crew: s.Crew, Incident: s.Incident, Note: s.Note,
		Needs: []booking.Need{{Resource: s.Resource, Window: schema.Window{Start: minute(s.Start), End: minute(s.End)}}},
	}
	fault, ok := errors.AsType[*booking.FieldError](request.Validate())
	if !ok {
		return nil
	}
	if fault.Field = fault.Field[strings.LastIndex(fault.Field, ".")+1:]; fault.Field == "for" {
		fault.Field = string(fieldOwner)
	}
	return fault
}

// add refuses a shift that overlaps an earlier one of its resource, or that can't share a booking with the others of its request.
func (s *shiftReader) add(shift Shift) error {
	key := fold.Key(shift.Resource)
	others := s.byResource[key]
	at, _ := slices.BinarySearchFunc(others, shift.Start, func(i int, start time.Time) int { return s.Shifts[i].Start.Compare(start) })
	for _, i := range others[max(at-1, 0):min(at+1, len(others))] {
		if other := s.Shifts[i]; other.Start.Before(shift.End) && shift.Start.Before(other.End) {
			return fmt.Errorf("line %d already books %s for some of this time", other.Line, other.Resource)
		}
	}
	if rows := append(s.byRequest[shift.RequestKey()], shift); shift.Request != "" {
		if first := rows[0]; !fold.Same(first.Crew, shift.Crew) || first.Note != shift.Note || first.Owner != shift.Owner {
			return fmt.Errorf("request: line %d has %q too, and one request is one booking; give both rows the same crew, note and owner", first.Line, shift.Request)
		} else if len(rows) > booking.NeedsMax {
			return fmt.Errorf("request: %q has more than %d rows, which is the most that one booking can hold", shift.Request, booking.NeedsMax)
		}
		s.byRequest[shift.RequestKey()] = rows
	}
	s.byResource[key], s.Shifts = slices.Insert(others, at, len(s.Shifts)), append(s.Shifts, shift)
	return nil
}
