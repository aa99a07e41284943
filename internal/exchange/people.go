package exchange

import (
	"errors"
	"fmt"
	"io"
	"strings"
)

const (
	fieldName    field = "name"
	fieldRights  field = "rights"
	fieldExpires field = "expires"
)

// A Person is a row of a table of those who have tokens. All but the name may be empty.
type Person struct {
	Name, Rights, Expires string
}

// ReadPeople reads a table with the column name, and perhaps rights and expires. It calls each for every row.
// If any row is bad, or each refuses it, the error has a line for that row. It returns what it has passed over, in words.
func ReadPeople(r io.Reader, each func(Person) error) (ignored []string, err error) {
	data, err := readText(r)
	if err != nil {
		return nil, err
	}
	f := &findings{ignored: map[string]bool{}}
	rows := &peopleReader{each: each, lines: map[string]int{}}
	f.readTable(data, findHeader(data, "it may also have rights and expires", []field{fieldName}, fieldRights, fieldExpires), rows)
	if err = f.err(); err == nil && len(rows.lines) == 0 {
		return nil, errors.New("the file holds no people")
	}
	return f.Ignored, err
}

type peopleReader struct {
	each  func(Person) error
	lines map[string]int // where each name was first seen
}

func (*peopleReader) onlyLacksItsEnd(h header, cells []string) bool {
	return len(cells) > h.at[fieldName]
}

func (*peopleReader) holds(header, []string) string { return "" } // any title could be a name

func (p *peopleReader) readRow(h header, r record) error {
	person := Person{Name: h.cell(r.cells, fieldName), Rights: strings.ToLower(h.cell(r.cells, fieldRights)), Expires: h.cell(r.cells, fieldExpires)}
	if person.Name == "" {
		return errors.New("name: is missing")
	} else if first, seen := p.lines[person.Name]; seen {
		return fmt.Errorf("name: %q is already on line %d", person.Name, first)
	}
	p.lines[person.Name] = r.line
	return p.each(person)
}

// WriteTokens writes a table that ReadPeople reads, with each person's token and its id beside.
func WriteTokens(w io.Writer, people []Person, ids, tokens []string) error {
	rows := [][]string{{string(fieldName), string(fieldRights), string(fieldExpires), "token_id", "token"}}
	for i, p := range people {
		rows = append(rows, []string{p.Name, p.Rights, p.Expires, ids[i], tokens[i]})
	}
	return writeSheet(w, rows)
}
