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

// A record is a row of a table that isn't blank.
type record struct {
	line  int
	cells []string
	text  []byte // as the file has it, from that line on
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
			start := rows.InputOffset()
			if r.cells, r.err = rows.Read(); r.err == io.EOF {
				return
			}
			if malformed, ok := errors.AsType[*csv.ParseError](r.err); ok {
				r = record{line: malformed.StartLine, err: fmt.Errorf(`%w; put the cell in quotes, and write "" for a quote inside it`, malformed.Err)}
			} else if blank(r.cells) {
				continue
			} else {
				r.line, _ = rows.FieldPos(0)
				r.text = bytes.Trim(data[start:rows.InputOffset()], "\n")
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
	line      int // 0 in an empty file, and -1 if the file leaves its header out
	separator rune
	err       error
}

const fleetOrShiftsAdvice = "the header needs id, kind, lat and lon, separated by commas, semicolons or tabs; " +
	"for bookings it needs resource, start and end, with times such as 2027-08-03 14:00"

// findHeader returns the early row that names the most fields, under any separator. The advice is for one that lacks a required field.
func findHeader(data []byte, advice string, required []field, optional ...field) (best header) {
	for _, separator := range separators {
		seen := 0
		for r := range records(data, separator) {
			if l, err := layoutOf(r.cells, slices.Concat(required, optional)...); len(l.at) > len(best.at) || best.line == 0 {
				best = header{l, r.line, separator, cmp.Or(r.err, err)}
			}
			if seen++; seen > preambleMax {
				break
			}
		}
	}
	for _, f := range required {
		if _, ok := best.at[f]; !ok && best.err == nil {
			best.err = fmt.Errorf("no column is named %s among %.40q; %s", f, best.headings[:min(len(best.headings), faultsMax)], advice)
		}
	}
	return best
}

// A rowReader knows what the rows of one sort of table mean.
type rowReader interface {
	// onlyLacksItsEnd reports whether a short row has lost nothing but its last, empty cells.
	onlyLacksItsEnd(h header, cells []string) bool
	// holds names what some cells would be as a row of the table. It returns nothing for a title or any other text.
	holds(h header, cells []string) (what string)
	readRow(h header, r record) error
}

// readTable gives rows those of a table that fit its header.
func (f *findings) readTable(data []byte, h header, rows rowReader) {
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
		if heading = strings.TrimSpace(heading); heading != "" && h.ignores(i) && (!f.keeps || f.attributeOf(h.layout, i) == "") {
			f.ignore(fmt.Sprintf("the column %q", heading))
		}
	}
	whole := bytes.Count(data, []byte("\n")) // a line after these may have been cut short
	for r := range records(data, h.separator) {
		if r.line <= whole && len(r.cells) < len(h.headings) && rows.onlyLacksItsEnd(h, r.cells) {
			r.cells = append(r.cells, make([]string, len(h.headings)-len(r.cells))...)
		}
		switch line, what := swallowed(h, r, rows); {
		case what != "":
			f.refuse(r.line, fmt.Errorf(`a quote opens here and doesn't close, so %s on line %d would be lost in one cell; remove the quote, or put its cell in quotes and write "" for it`, what, line))
		case r.line < h.line:
			if what := rows.holds(h, r.cells); what != "" { // as after sorting a sheet with its header
				f.refuse(r.line, fmt.Errorf("%s stands above the header, which is on line %d; move the header to the top, and delete any title", what, h.line))
			}
			f.ignore(fmt.Sprintf("line %d, above the header", r.line))
		case r.err != nil:
			f.refuse(r.line, r.err)
		case (h.line < 0 || !slices.Equal(r.cells, h.headings)) && f.fits(h, r):
			if err := rows.readRow(h, r); err != nil {
				f.refuse(r.line, err)
			}
		}
	}
}

// swallowed finds a row that two stray quotes, such as ditto marks, have made part of an earlier row's cell.
func swallowed(h header, r record, rows rowReader) (line int, what string) {
	if bytes.IndexByte(r.text, '\n') < 0 {
		return 0, ""
	}
	for i, text := range strings.Split(string(r.text), "\n") {
		// A line's quotes may be the stray ones, or may be there for a separator in a cell, so it is read both ways.
		lenient := csv.NewReader(strings.NewReader(text))
		lenient.Comma, lenient.LazyQuotes = h.separator, true
		cells, _ := lenient.Read()
		what = cmp.Or(rows.holds(h, cells), rows.holds(h, strings.Split(text, string(h.separator))))
		if i > 0 && what != "" {
			return r.line + i, what
		} else if i == 0 && what == "" && r.line > h.line { // the row goes on after a cell of several lines
			break
		}
	}
	return 0, ""
}

// fits refuses a row whose cells don't line up with the header's.
func (f *findings) fits(h header, r record) bool {
	// A cell too many or too few may have moved the others, unless it is an empty one at the end.
	if n := min(len(r.cells), len(h.headings)); !blank(r.cells[n:]) || !blank(h.headings[n:]) {
		f.refuse(r.line, fmt.Errorf("wrong number of cells: %d in the row that begins %.40q, and %d in the header; a cell with %q in it needs quotes",
			len(r.cells), r.cells[0], len(h.headings), string(h.separator)))
		return false
	}
	for i := range min(len(r.cells), len(h.headings)) {
		if blank(h.headings[i:i+1]) && !blank(r.cells[i:i+1]) {
			f.ignore(fmt.Sprintf("column %d, which has no heading", i+1))
		}
	}
	return true
}
