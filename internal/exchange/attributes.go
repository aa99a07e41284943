package exchange

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/fold"
)

// attributeMark stands before the heading of an attribute that would otherwise be taken for a field, or refused as free text.
const attributeMark = "attrs."

// attributeOf returns the attribute that a column of a fleet holds, or "" if it is a field, has no usable heading or is to be ignored.
func (f *findings) attributeOf(l layout, column int) string {
	heading := strings.TrimSpace(l.headings[column])
	if !l.ignores(column) || column >= len(l.headings)-l.unread || f.harmless[fold.Key(heading)] {
		return ""
	}
	if name, marked := strings.CutPrefix(heading, attributeMark); marked && booking.IsAttributeName(name) {
		return name
	}
	return booking.AttributeName(strings.TrimPrefix(heading, attributeMark))
}

var (
	// aboutService matches the key of a heading under which a mere yes or no may say that a unit is out of service.
	aboutService = regexp.MustCompile(`^inse|status|servi[cs]|svc|avail|operati|condition|state|activ|ready|usable|working|enabled|disabled|broken|down|repair|maint|shop|ground|retired|oos|^out$|^ok$`)
	callsOff     = regexp.MustCompile(`(?i)\b(out[ _-]*of[ _-]*(service|svc|order|action)|not? (in[ _-]*service|available|operational|ready|working|usable)|un(available|serviceable|usable)|in(active|operable|operative)|` +
		`(in_?service|available)"?: *false|oos|u/s|broken?|damaged|wrecked|grounded|decommissioned|retired|(in|at) (the )?(work)?shop|(in|under|needs|awaiting) (repairs?|maintenance)|do not (use|dispatch|book))\b`)
	// freeText matches the key of a heading under which people say anything, in words that can't be foreseen.
	freeText = regexp.MustCompile(`remark|note|comment|status|condition`)
	// groupedNumber matches 3,000, 3.000, 3 000 and 2,5. Some may have thousands or decimals, so all stay text.
	groupedNumber = regexp.MustCompile(`^\d+(,\d+)+(\.\d+)?$|^[1-9]\d{0,2}([.' ]\d{3})+([.,]\d+)?$`)
)

// mayCallOff reports whether a cell may say that its unit is out of service, under a heading with this key.
func mayCallOff(key, cell string) bool {
	_, understood := serviceWord(key, cell)
	isMark := understood && !slices.Contains(inWords, keyOf(cell)) || strings.EqualFold(cell, "x")
	return callsOff.MatchString(cell) || slices.Contains(outWords, keyOf(cell)) || isMark && aboutService.MatchString(key) || key == "status" || key == "inservice"
}

func plainSpaces(text string) string { return strings.Join(strings.Fields(withoutControls(text)), " ") }

// readAttributes gives a row its other columns. An empty cell erases an attribute.
func (f *findings) readAttributes(line int, l layout, cells []string, r *Row) error {
	for i, cell := range cells[:min(len(cells), len(l.headings))] {
		heading, name := cmp.Or(strings.TrimSpace(l.headings[i]), fmt.Sprint("column ", i+1)), f.attributeOf(l, i)
		undecoded := checkEncoding(heading, cell)
		cell = plainSpaces(typed(cell))
		switch key := fold.Key(heading); {
		case !l.ignores(i) || cell == "" || r.HasService || f.harmless[key] || f.settled[key]:
		case mayCallOff(l.keys[i], cell):
			f.settled[key] = true
			f.refuse(line, fmt.Errorf("%q has %.40q, which may mean that the unit is out of service; say that under %s, or give --ignore %[1]q", heading, cell, fieldService))
		case freeText.MatchString(l.keys[i]) && !strings.HasPrefix(heading, attributeMark):
			f.settled[key] = true
			f.refuse(line, fmt.Errorf("%q has %.40q; if that can take a unit out of service, say so under %s, and otherwise call the column %q or give --ignore %[1]q",
				heading, cell, fieldService, attributeMark+heading))
		}
		if _, twice := r.Attributes[name]; twice {
			name = numbered(name, r.Attributes)
			f.doubt(fmt.Sprintf("%q has the name of an earlier column, and is kept as %s", heading, name))
		}
		if name == "" {
			continue
		} else if len(cell) > booking.AttributeValueMax {
			return fmt.Errorf("%s: has more than %d bytes; shorten it, or give --ignore %[1]q", heading, booking.AttributeValueMax)
		} else if undecoded != nil {
			return undecoded
		} else if r.Attributes == nil {
			r.Attributes = map[string]string{}
		}
		if r.Attributes[name] = cell; !slices.Contains(f.Attributes, name) && len(f.Attributes) < faultsMax {
			f.Attributes = append(f.Attributes, name)
		}
		if groupedNumber.MatchString(cell) {
			f.doubt(fmt.Sprintf("%q has numbers that a condition may misread; write them as in 3000 or 2.5, with no mark for thousands and a point for decimals", heading))
		}
		if cell != "" && !r.HasService && freeText.MatchString(l.keys[i]) {
			f.doubt(fmt.Sprintf("%q is kept as text, and takes no unit out of service; if it means that, say so under %s", heading, fieldService))
		}
	}
	return nil
}

// numbered returns an attribute's name with the first number, from 2, that makes it a new one.
func numbered(name string, taken map[string]string) string {
	for n := 2; ; n++ {
		suffix := fmt.Sprint("_", n)
		next := name[:min(len(name), booking.AttributeNameMax-len(suffix))] + suffix
		if _, has := taken[next]; !has {
			return next
		}
	}
}

func (f *findings) doubt(what string) {
	if len(f.Doubts) < faultsMax && !slices.Contains(f.Doubts, what) {
		f.Doubts = append(f.Doubts, what)
	}
}

// WriteFleet writes resources in the form that Read reads, with a column for each attribute that any of them has.
func WriteFleet(w io.Writer, fleet []client.Listing) error {
	used := map[string]bool{}
	for _, r := range fleet {
		for name := range r.Attributes {
			used[name] = true
		}
	}
	names := slices.Sorted(maps.Keys(used))
	fields := []field{fieldID, fieldKind, fieldLat, fieldLon, fieldTags, fieldService}
	rows := make([][]string, 1)
	for _, f := range fields {
		rows[0] = append(rows[0], string(f))
	}
	for _, name := range names {
		if l, _ := layoutOf([]string{name}, append(fields, fieldResource, fieldStart, fieldEnd)...); len(l.at) > 0 || booking.AttributeName(name) != name {
			name = attributeMark + name
		}
		rows[0] = append(rows[0], name)
	}
	degrees := func(x float64) string { return strconv.FormatFloat(x, 'f', -1, 64) }
	for _, r := range fleet {
		tags := strings.Join(r.Tags, ";")
		if slices.ContainsFunc(r.Tags, func(tag string) bool { return strings.ContainsAny(tag, ",;[(") }) {
			list, _ := json.Marshal(r.Tags) // they are valid text
			tags = string(list)
		}
		row := []string{inert(r.ID), inert(r.Kind), degrees(r.Lat), degrees(r.Lon), inert(tags), map[bool]string{true: "yes", false: "no"}[r.InService]}
		for _, name := range names {
			row = append(row, inert(r.Attributes[name]))
		}
		rows = append(rows, row)
	}
	return writeSheet(w, rows)
}
