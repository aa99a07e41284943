package exchange

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"emberline/internal/phrase"
)

const (
	fieldName    field = "name"
	fieldRights  field = "rights"
	fieldExpires field = "expires"
)

// A Person is a row of a table of those who have tokens. All but the name may be empty.
type Person struct {
	Name, Rights, Expires string

	zone string // that the heading of Expires names
}

// ReadPeople reads a table with the column name, and perhaps rights and expires. It calls each for every row.
// If any row is bad, or each refuses it, the error has a line for that row. It returns what it has passed over, in words.
func ReadPeople(r io.Reader, each func(Person) error) (ignored []string, err error) {
	data, err := readText(r)
	if err != nil {
		return nil, err
	}
	h := findHeader(data, "it may also have rights and expires", []field{fieldName}, fieldRights, fieldExpires)
	_, expires := h.at[fieldExpires]
	if i := slices.IndexFunc(h.keys, func(key string) bool { return strings.HasPrefix(key, "expir") }); i >= 0 && !expires && h.err == nil {
		h.err = fmt.Errorf(`the column %q would not be read; name it "expires" or, with a time zone, "expires (UTC)", or delete it`, h.headings[i])
	}
	return (&nameReader{field: fieldName, each: func(name string, h header, r record) error {
		p := Person{Name: name, Rights: strings.ToLower(h.cell(r.cells, fieldRights)), Expires: h.cell(r.cells, fieldExpires)}
		if minutesOrMonths.MatchString(p.Expires) {
			return fmt.Errorf("expires: %q could be minutes or months; write days or hours, as in 180d or 0h30m", p.Expires)
		} else if p.Expires != "" {
			p.zone = h.zoneOf(fieldExpires)
		}
		return each(p)
	}}).read(data, h)
}

var minutesOrMonths = regexp.MustCompile(`(?i)^\d+ ?m$`)

// Expiry reads Expires, which is a length, a day or a time. Zero is for ever. With a nil zone it refuses local times.
func (p Person) Expiry(now time.Time, local *time.Location) (time.Time, error) {
	lasts, err := phrase.Length(cmp.Or(p.Expires, "0"))
	if err == nil && lasts == 0 || strings.EqualFold(p.Expires, "never") {
		return time.Time{}, nil
	}
	expires := now.Add(lasts)
	if err != nil {
		forms := "give a length such as 30d or 720h, or a day such as " + now.AddDate(0, 6, 0).Format(time.DateOnly)
		if expires, err = parseTime(p.Expires, p.zone, local, forms); err != nil && !strings.Contains(p.Expires, ":") {
			expires, err = parseTime(p.Expires+" 00:00", p.zone, local, forms)
		}
	}
	if err == nil && !expires.After(now) {
		err = errors.New("that has passed")
	}
	if err != nil {
		return expires, fmt.Errorf("expires: %q: %w", p.Expires, err)
	}
	return expires, nil
}

// ReadLeavers is ReadPeople for those whose tokens are to be revoked, and reads only their names.
// That can't be undone, so it refuses a table in which another column seems to pick some rows out.
func ReadLeavers(r io.Reader, each func(name string) error) (ignored []string, err error) {
	data, err := readText(r)
	if err != nil {
		return nil, err
	}
	var first record
	refused := map[int]bool{}
	return (&nameReader{field: fieldName, exact: true, each: func(name string, h header, r record) error {
		if first.line == 0 {
			first = r
		}
		for i := range min(len(first.cells), len(r.cells), len(h.headings)) {
			if a, b := first.cells[i], r.cells[i]; h.ignores(i) && !refused[i] && picksOut(a, b) {
				refused[i] = true
				return fmt.Errorf("%q has %.40q here and %.40q on line %d, but every row would be revoked; keep only the rows that are meant, and delete that column", h.headings[i], b, a, first.line)
			}
		}
		return each(name)
	}}).read(data, findHeader(data, "put that heading above the names", []field{fieldName}))
}

// picksOut reports whether two cells of a column differ as answers do, or as marks that have no letter or digit.
func picksOut(a, b string) bool {
	if keyOf(a) == "" && keyOf(b) == "" {
		return strings.TrimSpace(a) != strings.TrimSpace(b)
	}
	return keyOf(a) != keyOf(b) && (isAnswer(a) || isAnswer(b))
}

// isAnswer reports whether a cell says yes or no, or is ticked.
func isAnswer(cell string) bool {
	_, understood := serviceWord("", cell)
	return understood || keyOf(cell) == "x"
}

// WriteTokens writes a table that ReadPeople reads, with each person's token and its id beside.
func WriteTokens(w io.Writer, people []Person, ids, tokens []string) error {
	rows := [][]string{{string(fieldName), string(fieldRights), string(fieldExpires), "token_id", "token"}}
	for i, p := range people {
		rows = append(rows, []string{p.Name, p.Rights, p.Expires, ids[i], tokens[i]})
	}
	return writeSheet(w, rows)
}
