// Package exchange reads and writes the files that dispatch offices already have: a fleet
// comes in as CSV or GeoJSON, and bookings go out as CSV or iCalendar.
package exchange

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/state"
)

const (
	fileBytesMax = 64 << 20
	faultsMax    = 50 // that are listed; the rest are counted
)

// A Row is what a file says of one resource. A position list may well say nothing of
// tags or of service, and that must not be taken for "none" and "in service".
type Row struct {
	client.Resource     // as it would be if it is new: without tags and in service, unless the file says otherwise
	HasTags, HasService bool
}

// Over returns the resource that the row makes of a known one.
func (r Row) Over(known client.Resource) client.Resource {
	if !r.HasTags {
		r.Tags = known.Tags
	}
	if !r.HasService {
		r.InService = known.InService
	}
	return r.Resource
}

// Same reports whether a replica would store two resources alike.
func Same(a, b client.Resource) bool {
	return a.ID == b.ID && a.Kind == b.Kind && a.InService == b.InService && slices.Equal(a.Tags, b.Tags) &&
		state.PointAt(a.Lat, a.Lon) == state.PointAt(b.Lat, b.Lon)
}

// ReadFleet reads a whole fleet, as GeoJSON if it starts with a brace and otherwise as CSV.
// If any row is bad it returns no resources, and an error with a line for each such row.
func ReadFleet(r io.Reader) ([]Row, error) {
	data, err := io.ReadAll(io.LimitReader(r, fileBytesMax+1))
	if err != nil {
		return nil, err
	}
	if len(data) > fileBytesMax {
		return nil, fmt.Errorf("the file is over %d MiB", fileBytesMax>>20)
	}
	data = bytes.TrimPrefix(data, []byte("\uFEFF")) // spreadsheets begin with this mark

	f := &fleet{lines: map[string]int{}}
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("{")) {
		f.readGeoJSON(data)
	} else {
		f.readCSV(data)
	}
	switch {
	case f.faultCount > faultsMax:
		return nil, fmt.Errorf("%w\nand %d more", errors.Join(f.faults...), f.faultCount-faultsMax)
	case f.faultCount > 0:
		return nil, errors.Join(f.faults...)
	case len(f.resources) == 0:
		return nil, errors.New("the file holds no resources")
	}
	return f.resources, nil
}

// A fleet gathers the rows of a file and what is wrong with them.
type fleet struct {
	resources  []Row
	lines      map[string]int // where each id was first seen
	faults     []error
	faultCount int
}

func (f *fleet) refuse(line int, err error) {
	if f.faultCount++; f.faultCount <= faultsMax {
		f.faults = append(f.faults, fmt.Errorf("line %d: %w", line, err))
	}
}

// add holds a row to the rules that a replica will, so that none is refused part-way.
func (f *fleet) add(line int, r Row) {
	request := booking.Request{Op: booking.Put, Resource: state.Resource{
		ID: r.ID, Kind: r.Kind, At: state.PointAt(r.Lat, r.Lon), Tags: r.Tags,
	}}
	if fault, ok := errors.AsType[*booking.FieldError](request.Validate()); ok {
		fault.Field = strings.TrimPrefix(fault.Field, booking.Put.String()+".")
		f.refuse(line, fault)
		return
	}
	if first, seen := f.lines[r.ID]; seen {
		f.refuse(line, fmt.Errorf("id: %s is already on line %d", r.ID, first))
		return
	}
	f.lines[r.ID] = line
	f.resources = append(f.resources, r)
}

// splitTags reads a list as it is typed into one cell.
func splitTags(cell string) []string {
	var tags []string
	for tag := range strings.FieldsFuncSeq(cell, func(c rune) bool { return c == ';' || c == ',' }) {
		if tag = strings.TrimSpace(tag); tag != "" {
			tags = append(tags, tag)
		}
	}
	return tags
}
