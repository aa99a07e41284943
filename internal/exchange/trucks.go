package exchange

import (
	"bytes"
	"errors"
	"io"
	"strings"
)

const fieldTruck field = "truck"

// ReadTrucks reads the names of lone replicas: a table with a column such as truck, name or id, or a plain list with one on each line.
// It calls each for every name. If any row is bad, or each refuses it, the error has a line for that row.
func ReadTrucks(r io.Reader, each func(name string) error) error {
	data, err := readText(r)
	if err != nil {
		return err
	}
	f, rows := &findings{ignored: map[string]bool{}}, &truckReader{each: each}
	h := findHeader(data, "give the names under that heading, or alone with one on each line", []field{fieldTruck})
	if _, headed := h.at[fieldTruck]; headed || bytes.ContainsAny(data, separators+"\x00") {
		f.readTable(data, h, rows)
	} else {
		for r := range records(data, ',') {
			if r.err == nil {
				r.err = rows.take(unguarded(strings.TrimSpace(r.cells[0])))
			}
			if r.err != nil {
				f.refuse(r.line, r.err)
			}
		}
	}
	if err = f.err(); err == nil && !rows.any {
		return errors.New("the file holds no names")
	}
	return err
}

type truckReader struct {
	each func(string) error
	any  bool
}

func (*truckReader) onlyLacksItsEnd(h header, cells []string) bool {
	return len(cells) > h.at[fieldTruck]
}

func (*truckReader) holds(header, []string) string { return "" } // any title could be a name

func (t *truckReader) readRow(h header, r record) error { return t.take(h.cell(r.cells, fieldTruck)) }

func (t *truckReader) take(name string) error {
	t.any = true
	return t.each(name)
}

// WriteCodes writes a table that ReadTrucks reads, with each truck's invitation beside it.
func WriteCodes(w io.Writer, names, codes []string) error {
	rows := [][]string{{string(fieldTruck), "code"}}
	for i, name := range names {
		rows = append(rows, []string{name, codes[i]})
	}
	return writeSheet(w, rows)
}
