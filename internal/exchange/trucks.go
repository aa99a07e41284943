package exchange

import (
	"bytes"
	"fmt"
	"io"
	"strings"
)

const fieldTruck field = "truck"

// ReadTrucks reads the names of lone replicas: a table with a column such as truck, name or id, or a plain list with one on each line.
// It calls each for every name. If any row is bad, or each refuses it, the error has a line for that row. It returns what it has passed over, in words.
func ReadTrucks(r io.Reader, each func(name string) error) (ignored []string, err error) {
	data, err := readText(r)
	if err != nil {
		return nil, err
	}
	h := findHeader(data, "give the names under that heading, or alone with one on each line", []field{fieldTruck})
	if _, headed := h.at[fieldTruck]; !headed && bytes.IndexByte(data, 0) < 0 {
		h = plainList(data, h)
	}
	return (&nameReader{field: fieldTruck, each: func(name string, _ header, _ record) error { return each(name) }}).read(data, h)
}

// plainList returns the header that a list of one column has left out, or else the one that was found.
// One word among numbered names is more likely a heading that is not known.
func plainList(data []byte, found header) header {
	separator := ','
	if i := bytes.IndexAny(data, separators); i >= 0 {
		separator = rune(data[i])
	}
	var words []record
	count := 0
	for r := range records(data, separator) {
		if count++; r.err != nil {
			continue
		} else if !blank(r.cells[1:]) {
			return found
		} else if !strings.ContainsAny(r.cells[0], "0123456789") {
			words = append(words, r)
		}
	}
	if len(words) == 1 && count > 1 {
		return header{line: words[0].line, err: fmt.Errorf("%.80q alone has no number, and may be a heading or a total; delete it if so, or else put the heading truck on top", words[0].cells[0])}
	}
	l, _ := layoutOf([]string{string(fieldTruck)}, fieldTruck)
	return header{layout: l, line: -1, separator: separator}
}

// WriteCodes writes a table that ReadTrucks reads, with each truck's invitation beside it.
func WriteCodes(w io.Writer, names, codes []string) error {
	rows := [][]string{{string(fieldTruck), "code"}}
	for i, name := range names {
		rows = append(rows, []string{name, codes[i]})
	}
	return writeSheet(w, rows)
}
