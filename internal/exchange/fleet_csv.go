package exchange

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
)

const (
	separators  = ",;\t|"
	preambleMax = 50 // rows above the header, such as a title
)

var (
	requiredColumns = []field{fieldID, fieldKind, fieldLat, fieldLon}
	allColumns      = append(slices.Clip(requiredColumns), fieldTags, fieldService)
)

// A record is a row of a table that isn't blank.
type record struct {
	line  int
	cells []string
	err   error
}

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

func records(data []byte, separator rune) iter.Seq[record] {
	return func(yield func(record) bool) {
		rows := csv.NewReader(bytes.NewReader(data))
		rows.Comma, rows.FieldsPerRecord = separator, -1
		rows.TrimLeadingSpace = separator != '\t' // or it would take an empty cell for space
		for {
			var r record
			if r.cells, r.err = rows.Read(); r.err == io.EOF {
				return
			}
			if malformed, ok := errors.AsType[*csv.ParseError](r.err); ok {
				r = record{line: malformed.StartLine, err: fmt.Errorf(`%w; put the cell in quotes, and write "" for a quote inside it`, malformed.Err)}
			} else if blank(r.cells) {
				continue
			} else {
				r.line, _ = rows.FieldPos(0)
			}
			if !yield(r) {
				return
			}
		}
	}
}

// A header is the row that names a table's columns.
type header struct {
	layout
	line      int
	separator rune
	err       error
}

// findHeader returns the early row that names the most fields, under any separator.
func findHeader(data []byte) (best header) {
	for _, separator := range separators {
		seen := 0
		for r := range records(data, separator) {
			if l, err := layoutOf(r.cells, allColumns...); len(l.at) > len(best.at) || best.line == 0 {
				best = header{l, r.line, separator, cmp.Or(r.err, err)}
			}
			if seen++; seen > preambleMax {
				break
			}
		}
	}
	for _, f := range requiredColumns {
		if _, ok := best.at[f]; !ok && best.err == nil {
			best.err = fmt.Errorf("no column is named %s among %.40q; the header needs id, kind, lat and lon, separated by commas, semicolons or tabs", f, best.headings[:min(len(best.headings), faultsMax)])
		}
	}
	return best
}

func (f *reading) readCSV(data []byte) {
	h := findHeader(data)
	switch {
	case h.line == 0:
		return
	case h.err != nil && bytes.IndexByte(data, 0) >= 0:
		f.refuse(1, errors.New("this is a workbook, or text in an unknown encoding; save it as CSV in UTF-8"))
		return
	case h.err != nil:
		f.refuse(h.line, h.err)
		return
	}
	for i, heading := range h.headings {
		if heading = strings.TrimSpace(heading); heading != "" && h.ignores(i) {
			f.ignore(fmt.Sprintf("the column %q", heading))
		}
	}
	whole := bytes.Count(data, []byte("\n")) // a line after these may have been cut short
	for r := range records(data, h.separator) {
		if r.line <= whole && h.onlyLacksItsEnd(r.cells) {
			r.cells = append(r.cells, make([]string, len(h.headings)-len(r.cells))...)
		}
		switch {
		case r.line < h.line:
			if _, _, err := h.position(r.cells); err == nil { // as after sorting a sheet with its header
				f.refuse(r.line, fmt.Errorf("a resource stands above the header, which is on line %d", h.line))
			}
			f.ignore(fmt.Sprintf("line %d, above the header", r.line))
		case r.err != nil:
			f.refuse(r.line, r.err)
		case !slices.Equal(r.cells, h.headings):
			f.readRecord(h, r)
		}
	}
}

// onlyLacksItsEnd reports whether a row is short because a program has left out its last, empty cells. It then has all the required
// ones, with the position last among them, and no word on service has slipped into another column.
func (h header) onlyLacksItsEnd(cells []string) bool {
	position := max(h.at[fieldLat], h.at[fieldLon])
	if len(cells) >= len(h.headings) || len(cells) <= position || position < max(h.at[fieldID], h.at[fieldKind]) {
		return false
	}
	service, hasService := h.at[fieldService]
	for i := position + 1; i < len(cells); i++ {
		if _, understood := serviceWord("", cells[i]); understood && (!hasService || i < service) {
			return false
		}
	}
	return true
}

func (f *reading) readRecord(h header, r record) {
	// A cell too many or too few may have moved the others, unless it is an empty one at the end.
	if n := min(len(r.cells), len(h.headings)); !blank(r.cells[n:]) || !blank(h.headings[n:]) {
		f.refuse(r.line, fmt.Errorf("wrong number of cells: %d in the row that begins %.40q, and %d in the header; a cell with %q in it needs quotes",
			len(r.cells), r.cells[0], len(h.headings), string(h.separator)))
		return
	}
	for i := range min(len(r.cells), len(h.headings)) {
		if blank(h.headings[i:i+1]) && !blank(r.cells[i:i+1]) {
			f.ignore(fmt.Sprintf("column %d, which has no heading", i+1))
		}
	}
	row, err := h.row(r.cells)
	if err == nil && (row.ID == "" || row.Kind == "") {
		err = fmt.Errorf("%s: is missing in the row %.80q; delete the row if it is no resource, as a total or a note is not",
			map[bool]field{true: fieldID, false: fieldKind}[row.ID == ""], strings.Join(r.cells, string(h.separator)))
	}
	if err == nil {
		row.Lat, row.Lon, err = h.position(r.cells)
	}
	if err != nil {
		f.refuse(r.line, err)
		return
	}
	f.add(r.line, row)
}

func (h header) position(cells []string) (lat, lon float64, err error) {
	lat, latErr := h.degrees(cells, fieldLat)
	lon, lonErr := h.degrees(cells, fieldLon)
	return lat, lon, cmp.Or(latErr, lonErr)
}
