package exchange

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"emberline/internal/trust"
)

// A nameReader reads a table in which each row stands for one name, of a person or a truck.
type nameReader struct {
	field field
	exact bool // E41 and e41 may both be there
	each  func(name string, h header, r record) error

	lines map[string]int // where each name was first seen
	last  string
}

// read returns what it has passed over, in words. If any row is bad, the error has a line for it.
func (n *nameReader) read(data []byte, h header) (ignored []string, err error) {
	f := &findings{ignored: map[string]bool{}}
	n.lines = map[string]int{}
	f.readTable(data, h, n)
	if err = f.err(); err == nil && len(n.lines) == 0 {
		err = errors.New("the file holds no names")
	}
	return f.Ignored, err
}

func (n *nameReader) onlyLacksItsEnd(h header, cells []string) bool {
	return len(cells) > h.at[n.field]
}

// holds takes a title of one word for a name too, since nothing tells them apart.
func (n *nameReader) holds(h header, cells []string) string {
	if name := h.cell(cells, n.field); len(cells) >= len(h.headings) && trust.IsName(name) {
		return fmt.Sprintf("the name %q", name)
	}
	return ""
}

// aboutTotals matches the key of a cell that begins a row of totals.
var aboutTotals = regexp.MustCompile(`^((grand|sub)?totals?|sum|count|average|summe|gesamt)$`)

func (n *nameReader) readRow(h header, r record) error {
	name := h.cell(r.cells, n.field)
	key, word := strings.ToLower(name), keyOf(name)
	if n.exact {
		key = name
	}
	counts := name == strconv.Itoa(len(n.lines)) && n.last != "" && !rowNumber.MatchString(n.last)
	switch first, seen := n.lines[key]; {
	case name == "":
		return fmt.Errorf("%s: is missing in the row %.80q; delete the row if it is a total or a note", n.field, strings.Join(r.cells, string(h.separator)))
	case counts || aboutTotals.MatchString(word):
		return fmt.Errorf("%s: %q seems to be a total; delete the row, or give that name by itself", n.field, name)
	case word == string(n.field) || slices.Contains(synonyms[n.field], word):
		return fmt.Errorf("%s: %q seems to be a heading; keep one header, and put it on top", n.field, name)
	case seen:
		return fmt.Errorf("%s: %q is already on line %d", n.field, name, first)
	}
	n.lines[key], n.last = r.line, name
	if err := cmp.Or(checkEncoding(name), checkName(n.field, name)); err != nil {
		return err
	}
	return n.each(name, h, r)
}
