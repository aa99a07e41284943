// Package exchange reads and writes the files that dispatch offices already have: a fleet comes in
// as CSV or GeoJSON, and bookings come in as CSV and go out as CSV or iCalendar.
package exchange

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"emberline/internal/fold"
)

const (
	fileBytesMax = 64 << 20
	faultsMax    = 50 // that are listed; the rest are counted
)

// A File is what a file says. It holds either resources or shifts.
type File struct {
	Rows       []Row
	Shifts     []Shift
	Ignored    []string // the columns, properties and titles that were passed over, in words
	Attributes []string // the names of those that a fleet's other columns have become
	Doubts     []string // about those, in words
}

var lineEnds = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// Read reads a whole fleet, or a table of bookings whose local times are in a zone. With a nil zone it refuses those.
// If any row is bad it returns no rows, and an error with a line for each such row. The user has said that the harmless columns call no row off, and are no attributes.
// isUnit says whether the fleet has an id. It is asked only about one that a spreadsheet may have marked.
func Read(r io.Reader, zone *time.Location, isUnit func(id string) bool, harmless ...string) (File, error) {
	data, err := readText(r)
	if err != nil {
		return File{}, err
	}
	f := &findings{isUnit: isUnit, ignored: map[string]bool{}, harmless: map[string]bool{}, settled: map[string]bool{}}
	for _, heading := range harmless {
		f.harmless[fold.Key(heading)] = true
	}
	fleet, things := &reading{findings: f, lines: map[string]int{}, kinds: map[string]string{}}, "resources"
	if bytes.HasPrefix(bytes.TrimSpace(data), []byte("{")) || bytes.Contains(data, []byte(`"FeatureCollection"`)) {
		fleet.readGeoJSON(data)
	} else if ofFleet, ofShifts := fleetHeader(data), shiftsHeader(data); (ofShifts.namesTimes() || len(ofFleet.at) == 0 && len(ofShifts.at) > 0) && ofFleet.err != nil {
		things = "bookings"
		f.readTable(data, ofShifts, &shiftReader{findings: f, zone: zone, byResource: map[string][]int{}, byRequest: map[[2]string][]Shift{}})
	} else if ofShifts.line != 0 && ofShifts.err == nil {
		f.refuse(ofShifts.line, errors.New("these columns fit both a fleet and bookings; remove kind to book the rows, or the times to import a fleet"))
	} else {
		f.keeps = true
		f.readTable(data, ofFleet, fleet)
	}
	if err = f.err(); err == nil && len(f.Rows)+len(f.Shifts) == 0 {
		err = errors.New("the file holds no " + things)
	}
	if err != nil {
		f.Rows, f.Shifts = nil, nil
	}
	return f.File, err
}

// readText returns a file in UTF-8, with plain line ends.
func readText(r io.Reader) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), fileBytesMax+1))
	if err == nil && len(data) > fileBytesMax {
		err = fmt.Errorf("the file is over %d MiB", fileBytesMax>>20)
	}
	return []byte(lineEnds.Replace(string(data))), err
}

// findings are the rows of a file, and what is wrong with them.
type findings struct {
	File
	isUnit     func(id string) bool
	ignored    map[string]bool
	harmless   map[string]bool // the columns that the user wants ignored, by fold.Key
	settled    map[string]bool // likewise, those that have been refused
	keeps      bool            // the other columns of the table are attributes
	faults     []error
	faultCount int
}

func (f *findings) ignore(what string) {
	if !f.ignored[what] {
		f.ignored[what], f.Ignored = true, append(f.Ignored, what)
	}
}

func (f *findings) refuse(line int, err error) {
	if f.faultCount++; f.faultCount <= faultsMax {
		f.faults = append(f.faults, fmt.Errorf("line %d: %w", line, err))
	}
}

// err lists the faults, or is nil.
func (f *findings) err() error {
	if f.faultCount > faultsMax {
		return fmt.Errorf("%w\nand %d more", errors.Join(f.faults...), f.faultCount-faultsMax)
	}
	return errors.Join(f.faults...)
}

// refuseUnread is for a row that has nothing under the field which would call it off. Any other column may do that instead,
// in words that can't be foreseen. So each is refused, once, unless the user has named it.
func (f *findings) refuseUnread(line int, l layout, cells []string, decisive field) {
	if l.cell(cells, decisive) != "" {
		return
	}
	for i, cell := range cells[:min(len(cells), len(l.headings))] {
		name := cmp.Or(strings.TrimSpace(l.headings[i]), fmt.Sprint("column ", i+1))
		if l.ignores(i) && strings.TrimSpace(cell) != "" && !f.harmless[fold.Key(name)] && !f.settled[fold.Key(name)] {
			f.settled[fold.Key(name)] = true
			f.refuse(line, fmt.Errorf("%q is not read, but has %.40q; if it can call a row off, say that under %s, and otherwise give --ignore %[1]q", name, cell, decisive))
		}
	}
}

func checkEncoding(texts ...string) error {
	for _, text := range texts {
		if !utf8.ValidString(text) {
			return fmt.Errorf("%q is in another encoding than UTF-8; save the file as CSV in UTF-8", text)
		}
	}
	return nil
}
