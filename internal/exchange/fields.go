package exchange

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/go-json-experiment/json"
	"golang.org/x/text/unicode/norm"
)

// A field is something that a file says of each resource or booking, under the heading that the manual gives it.
type field string

const (
	fieldID      field = "id"
	fieldKind    field = "kind"
	fieldLat     field = "lat"
	fieldLon     field = "lon"
	fieldTags    field = "tags"
	fieldService field = "in_service"
)

// synonyms are the other headings of each field, as keys. One counts only if the file lacks the field's own.
var synonyms = map[field][]string{
	fieldID:      {"unitid", "resourceid"},
	fieldLat:     {"latitude"},
	fieldLon:     {"longitude", "lng", "long"},
	fieldTags:    {"tag"},
	fieldService: {"status", "unitstatus", "servicestatus", "isinservice", "outofservice", "oos"},

	fieldResource: {"unit", "unitid", "resourceid"},
	fieldStart:    {"from", "starttime", "starts", "begin", "begins"},
	fieldEnd:      {"until", "to", "endtime", "ends"},
	fieldIncident: {"fire", "incidentname"},
	fieldNote:     {"notes"},
	fieldOwner:    {"for"},
	fieldRequest:  {"requestno", "requestnumber"},

	fieldName: {"user", "username", "login", "names", "users"},
	fieldTruck: {"name", "id", "unit", "unitid", "resourceid", "vehicle", "replica", "trucks", "names", "units", "vehicles",
		"truckid", "truckname", "truckno", "trucknumber", "unitname", "vehicleid", "callsign"},
	fieldExpires: {"expiry", "expiration", "expirydate", "expirationdate", "validuntil", "expireson", "expiresat"},
}

var remark = regexp.MustCompile(`\(.*\)|\[.*\]`)

// keyOf reduces a heading or a keyword to its letters and digits, so that "In-Service (Y/N)" is IN_SERVICE.
func keyOf(text string) string {
	return strings.Map(func(c rune) rune {
		if unicode.IsLetter(c) || unicode.IsDigit(c) {
			return unicode.ToLower(c)
		}
		return -1
	}, remark.ReplaceAllString(norm.NFKC.String(text), ""))
}

// A layout says what the headings of a table, or the properties of a feature, stand for.
type layout struct {
	headings, keys []string
	at             map[field]int
	unread         int // so many of the last are no attributes either
}

// layoutOf finds some fields among headings. If it can't tell which of two is meant, it takes the first and gives an error too.
func layoutOf(headings []string, fields ...field) (l layout, err error) {
	l = layout{headings: headings, at: map[field]int{}}
	for _, heading := range headings {
		l.keys = append(l.keys, keyOf(heading))
	}
	for _, f := range fields {
		own := strings.ReplaceAll(string(f), "_", "")
		names := func(i int) bool { return strings.EqualFold(strings.TrimSpace(headings[i]), string(f)) }
		if len(where(headings, names)) == 0 {
			names = func(i int) bool {
				return l.keys[i] == own || !slices.Contains(l.keys, own) && slices.Contains(synonyms[f], l.keys[i])
			}
		}
		for _, i := range where(headings, names) {
			if first, found := l.at[f]; found {
				err = fmt.Errorf("both %q and %q stand for %s; rename one", headings[first], headings[i], f)
			} else {
				l.at[f] = i
			}
		}
	}
	return l, err
}

// where returns the columns that pass a test.
func where(headings []string, passes func(column int) bool) (columns []int) {
	for i := range headings {
		if passes(i) {
			columns = append(columns, i)
		}
	}
	return columns
}

// ignores reports whether no field is read from a column.
func (l layout) ignores(column int) bool {
	for _, i := range l.at {
		if i == column {
			return false
		}
	}
	return true
}

// names are the fields whose text is the user's own. A request 1001.0 may have been booked as just that.
var names = []field{fieldID, fieldKind, fieldTags, fieldResource, fieldCrew, fieldIncident, fieldRequest, fieldNote, fieldOwner}

// cell returns a field's text, which is empty if the layout lacks the field.
func (l layout) cell(cells []string, f field) string {
	if i, ok := l.at[f]; ok && i < len(cells) {
		if slices.Contains(names, f) {
			return strings.TrimSpace(cells[i])
		}
		return unguarded(strings.TrimSpace(cells[i]))
	}
	return ""
}

// guard matches what keeps a spreadsheet from taking 007 for a number: ="007", '007, or more quotes around it. It also matches
// the 7.0 that data tools make of a 7.
var guard = regexp.MustCompile(`^(?:="([^"]*)"|['’‘]([-+]?\d[^'’]*)['’]?|"(\d+)"|(\d+)\.0)$`)

func unguarded(cell string) string {
	return strings.TrimSpace(guard.ReplaceAllString(cell, "$1$2$3$4"))
}

// yearAndName matches an id such as '98 Ford, whose apostrophe is its own.
var yearAndName = regexp.MustCompile(`^['’‘]\d+ +\pL`)

// unitID takes the guard off a resource's id, unless the fleet has one that is written just so.
func (f *findings) unitID(cell string) string {
	if bare := unguarded(typed(cell)); bare != cell && !yearAndName.MatchString(cell) && !f.isUnit(cell) {
		return bare
	}
	return cell
}

// The words for service, as keys. Yes and no answer the heading, and the others speak for themselves.
var (
	yesWords = []string{"yes", "y", "true", "t", "1", "✓", "✔", "☑", "✅"}
	noWords  = []string{"no", "n", "false", "f", "0", "✗", "✘", "☐", "❌"}
	inWords  = []string{"inservice", "in", "available", "active", "operational", "ready", "ok"}
	outWords = []string{"out", "unavailable", "notavailable", "inactive", "down", "outofservice", "outofsvc", "notinservice", "oos", "broken", "damaged", "inshop", "inrepair", "inoperable"}
)

// serviceWord reads what a cell under a heading, given as its key, says of service.
func serviceWord(key, cell string) (inService, understood bool) {
	word, negated := cmp.Or(keyOf(wholeNumber(cell)), strings.Trim(cell, " \ufe0f")), slices.Contains(outWords, key)
	switch {
	case strings.ContainsAny(cell, "?([") && !slices.Contains(outWords, word): // as in "ready (from Monday)"
		return false, false
	case slices.Contains(yesWords, word):
		return !negated, true
	case slices.Contains(noWords, word):
		return negated, true
	}
	inService = slices.Contains(inWords, word)
	return inService, inService || slices.Contains(outWords, word)
}

var zeroDecimals = regexp.MustCompile(`^(\d+)[.,]0+$`)

// wholeNumber undoes the 1.0 that data tools make of a 1 in a column with gaps.
func wholeNumber(text string) string { return zeroDecimals.ReplaceAllString(text, "$1") }

// service reads whether a resource is in service, and whether the file says so at all.
func (l layout) service(cells []string) (inService, given bool, err error) {
	if cell := l.cell(cells, fieldService); cell != "" {
		i := l.at[fieldService]
		if inService, given = serviceWord(l.keys[i], cell); !given {
			err = fmt.Errorf("%s: %q does not say whether it is in service; write yes or no", l.headings[i], cell)
		}
		return inService, given, err
	}
	return true, false, nil
}

// No position has thousands, so a comma can only be the decimal one.
var typedNumber = strings.NewReplacer(",", ".", "−", "-")

// southOrWest matches a heading such as "Longitude (°W)", under which degrees are often given without their sign.
var southOrWest = regexp.MustCompile(`(?i)[(\[](deg\w*)?[ °.]*([sw]|south|west)[)\]]`)

func (l layout) degrees(cells []string, f field) (float64, error) {
	cell := l.cell(cells, f)
	x, err := strconv.ParseFloat(strings.TrimSuffix(typedNumber.Replace(norm.NFKC.String(cell)), "°"), 64)
	if err != nil {
		return 0, fmt.Errorf("%s: %q is not a number; give decimal degrees, with a minus sign in front for south and west", f, cell)
	} else if heading := l.headings[l.at[f]]; x > 0 && southOrWest.MatchString(heading) {
		return 0, fmt.Errorf("%s: %q is under %q, but has no minus sign; put one in front for south and west", f, cell, heading)
	}
	return x, nil
}

// countedList matches a list as GDAL writes it into a text field: (2:type1,4x4).
var countedList = regexp.MustCompile(`^\(\d+:(.*)\)$`)

// tags reads a list as it is typed into one cell, or as JSON.
func (l layout) tags(cells []string) (tags []string, err error) {
	cell := countedList.ReplaceAllString(typed(l.cell(cells, fieldTags)), "$1")
	listed := strings.FieldsFunc(cell, func(c rune) bool { return c == ';' || c == ',' || c == '\n' })
	if strings.HasPrefix(cell, "[") && json.Unmarshal([]byte(cell), &listed) != nil {
		return nil, fmt.Errorf("tags: %s is not a list of texts; write them as in type1;4x4", cell)
	}
	for _, tag := range listed {
		if tag = strings.TrimSpace(tag); tag != "" {
			tags = append(tags, tag)
		}
	}
	return tags, nil
}

// spoilt matches what a spreadsheet leaves of a formula that has failed, or of a long number.
var spoilt = regexp.MustCompile(`^(#N/A|#NAME\?|#(DIV/0|REF|VALUE|NUM|NULL|SPILL|CALC|FIELD|BLOCKED|CONNECT|BUSY|UNKNOWN|ERROR|WERT|BEZUG|ZAHL|VALEUR|NOMBRE|VALOR)!|\d[.,]\d+E\+\d\d)$`)

// ditto matches the marks with which a person says "as above".
var ditto = regexp.MustCompile(`^-? ?(["“”„〃″]|'') ?-?$`)

// checkName refuses a cell that stands where a name was, and is none.
func checkName(f field, cell string) error {
	if spoilt.MatchString(cell) {
		return fmt.Errorf("%s: %q is a spreadsheet's error or rounded number; type it as text", f, cell)
	} else if f != fieldNote && ditto.MatchString(cell) {
		return fmt.Errorf("%s: %s is a ditto mark; write out what it stands for", f, cell)
	}
	return nil
}

// row reads all of a resource but its position.
func (l layout) row(cells []string, unitID func(string) string) (r Row, err error) {
	for _, f := range []field{fieldID, fieldKind, fieldTags} {
		if err := checkName(f, l.cell(cells, f)); err != nil {
			return r, err
		}
	}
	r.ID, r.Kind = unitID(l.cell(cells, fieldID)), typed(l.cell(cells, fieldKind))
	for i, cell := range cells[:min(len(cells), len(l.keys))] {
		if slices.Contains(synonyms[fieldID], l.keys[i]) && rowNumber.MatchString(r.ID) && cell != "" && !rowNumber.MatchString(unguarded(strings.TrimSpace(cell))) {
			return r, fmt.Errorf("id: %s seems to be a row number, beside %q under %q; rename or remove one of the two", r.ID, cell, l.headings[i])
		}
	}
	if r.InService, r.HasService, err = l.service(cells); err != nil {
		return r, err
	}
	_, r.HasTags = l.at[fieldTags]
	r.Tags, err = l.tags(cells)
	return r, err
}
