package exchange

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"emberline/client"
	"emberline/internal/booking"
	"emberline/internal/fold"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// A Row is what a file says of one resource. A position list may well say nothing of
// tags or of service, and that must not be taken for "none" and "in service".
type Row struct {
	client.Resource     // as it would be if it is new: without tags and in service, unless the file says otherwise
	HasTags, HasService bool
	Seen                bool // its position is a tracker's report, as a map has it
	Line                int
}

// Over returns the resource that the row makes of a known one. That keeps the attributes for which the file has no column.
func (r Row) Over(known client.Resource) client.Resource {
	if r.ID = known.ID; !r.HasTags {
		r.Tags = known.Tags
	}
	if !r.HasService {
		r.InService = known.InService
	}
	if r.Attributes == nil {
		r.Attributes = known.Attributes
		return r.Resource
	}
	attributes := map[string]string{}
	maps.Copy(attributes, known.Attributes)
	maps.Copy(attributes, r.Attributes)
	r.Attributes = schema.AttributesOf(attributes).Map()
	return r.Resource
}

// Changes returns the row less all that is just as a known resource has it, and the fields which it then says nothing of.
func (r Row) Changes(known client.Resource) (rest Row, left []string) {
	if isSavedAs(r.Kind, known.Kind) {
		r.Kind, left = known.Kind, append(left, "kind")
	}
	if geo.PointAt(r.Lat, r.Lon) == geo.PointAt(known.Lat, known.Lon) {
		left = append(left, "position")
	}
	r.HasTags = r.HasTags && !slices.EqualFunc(r.Tags, known.Tags, isSavedAs)
	r.HasService = r.HasService && r.InService != known.InService
	r.Attributes = maps.Clone(r.Attributes)
	maps.DeleteFunc(r.Attributes, func(name, value string) bool { return isSavedAs(value, known.Attributes[name]) })
	if len(r.Attributes) == 0 {
		r.Attributes = nil
	}
	return r, append(left, r.LeftOut()...)
}

// isSavedAs reports whether a cell is what a file or a spreadsheet makes of some text: with other spaces, in another
// Unicode form, or a whole number with a mark for thousands or with decimals.
func isSavedAs(cell, text string) bool {
	cell, text = norm.NFC.String(plainSpaces(cell)), norm.NFC.String(plainSpaces(text))
	if inThousands.MatchString(cell) {
		return cell == text || keyOf(cell) == text
	}
	return cell == text || wholeNumber(cell) == text
}

// LeftOut returns the fields that a row says nothing of.
func (r Row) LeftOut() (fields []string) {
	if !r.HasTags {
		fields = append(fields, string(fieldTags))
	}
	if !r.HasService {
		fields = append(fields, string(fieldService))
	}
	return fields
}

// A reading gathers the resources of a file.
type reading struct {
	*findings
	lines map[string]int    // where each id was first seen, by its key
	kinds map[string]string // the first spelling of each, by its key without a final period
}

// add holds a row to the rules that a replica will, so that none is refused part-way.
func (f *reading) add(line int, r Row) {
	if err := checkEncoding(append([]string{r.ID, r.Kind}, r.Tags...)...); err != nil {
		f.refuse(line, err)
		return
	}
	request := booking.Request{Op: booking.Put, Describes: true, Resource: schema.Resource{
		ID: r.ID, Kind: r.Kind, At: geo.PointAt(r.Lat, r.Lon), Tags: r.Tags, Attributes: schema.AttributesOf(r.Attributes),
	}}
	if fault, ok := errors.AsType[*booking.FieldError](request.Validate()); ok {
		fault.Field = strings.TrimPrefix(fault.Field, booking.Put.String()+".")
		f.refuse(line, fault)
		return
	}
	if first, seen := f.lines[fold.Key(r.ID)]; seen {
		f.refuse(line, fmt.Errorf("id: %s is already on line %d, perhaps in another case or spacing", r.ID, first))
		return
	}
	kind := strings.TrimSuffix(fold.Key(r.Kind), ".")
	if f.kinds[kind] = cmp.Or(f.kinds[kind], r.Kind); !fold.Same(f.kinds[kind], r.Kind) {
		f.refuse(line, fmt.Errorf("kind: %q and an earlier row's %q differ by a period, so no search would find both; write them alike", r.Kind, f.kinds[kind]))
		return
	}
	f.lines[fold.Key(r.ID)], r.Line = line, line
	f.Rows = append(f.Rows, r)
}
