// Package exchange reads and writes the files that dispatch offices already have: a fleet
// comes in as CSV or GeoJSON, and bookings go out as CSV or iCalendar.
package exchange

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/fold"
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
	if r.ID = known.ID; !r.HasTags {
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

// A Fleet is what a file says.
type Fleet struct {
	Rows    []Row
	Ignored []string // the columns, properties and titles that were passed over, in words
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// ReadFleet reads a whole fleet from GeoJSON or CSV. If any row is bad it returns no rows,
// and an error with a line for each such row.
func ReadFleet(r io.Reader) (Fleet, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), fileBytesMax+1))
	if err != nil {
		return Fleet{}, err
	}
	if len(data) > fileBytesMax {
		return Fleet{}, fmt.Errorf("the file is over %d MiB", fileBytesMax>>20)
	}
	data = []byte(lineEnds.Replace(string(data)))

	f := &reading{lines: map[string]int{}, kinds: map[string]string{}, ignored: map[string]bool{}}
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("{")) || bytes.Contains(data, []byte(`"FeatureCollection"`)) {
		f.readGeoJSON(data)
	} else {
		f.readCSV(data)
	}
	switch {
	case f.faultCount > faultsMax:
		err = fmt.Errorf("%w\nand %d more", errors.Join(f.faults...), f.faultCount-faultsMax)
	case f.faultCount > 0:
		err = errors.Join(f.faults...)
	case len(f.Rows) == 0:
		err = errors.New("the file holds no resources")
	}
	if err != nil {
		f.Rows = nil
	}
	return f.Fleet, err
}

// A reading gathers the rows of a file and what is wrong with them.
type reading struct {
	Fleet
	lines      map[string]int    // where each id was first seen, by its key
	kinds      map[string]string // the first spelling of each, by its key without a final period
	ignored    map[string]bool
	faults     []error
	faultCount int
}

func (f *reading) ignore(what string) {
	if !f.ignored[what] {
		f.ignored[what], f.Ignored = true, append(f.Ignored, what)
	}
}

func (f *reading) refuse(line int, err error) {
	if f.faultCount++; f.faultCount <= faultsMax {
		f.faults = append(f.faults, fmt.Errorf("line %d: %w", line, err))
	}
}

// add holds a row to the rules that a replica will, so that none is refused part-way.
func (f *reading) add(line int, r Row) {
	for _, text := range append([]string{r.ID, r.Kind}, r.Tags...) {
		if !utf8.ValidString(text) {
			f.refuse(line, fmt.Errorf("%q is in another encoding than UTF-8; save the file as CSV in UTF-8", text))
			return
		}
	}
	request := booking.Request{Op: booking.Put, Resource: state.Resource{
		ID: r.ID, Kind: r.Kind, At: state.PointAt(r.Lat, r.Lon), Tags: r.Tags,
	}}
	if fault, ok := errors.AsType[*booking.FieldError](request.Validate()); ok {
		fault.Field = strings.TrimPrefix(fault.Field, booking.Put.String()+".")
		f.refuse(line, fault)
		return
	}
	if first, seen := f.lines[fold.Key(r.ID)]; seen {
		f.refuse(line, fmt.Errorf("id: %s is already on line %d, perhaps in another case or spacing", r.ID, first))
		return
	}
	kind := strings.TrimSuffix(fold.Key(r.Kind), ".")
	if f.kinds[kind] = cmp.Or(f.kinds[kind], r.Kind); !fold.Same(f.kinds[kind], r.Kind) {
		f.refuse(line, fmt.Errorf("kind: %q and an earlier row's %q differ by a period, so no search would find both; write them alike", r.Kind, f.kinds[kind]))
		return
	}
	f.lines[fold.Key(r.ID)] = line
	f.Rows = append(f.Rows, r)
}
