package booking

import (
	"fmt"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"emberline/internal/booking/condition"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// Limits on a request. Those on text count bytes.
const (
	BodyMax      = 8 << 10 // the row as the client made it, without what a Copy has
	AfterMax     = 64
	IDMax        = 128
	NameMax      = 128  // a resource's id, a kind, a caller's name
	LabelMax     = 200  // crew, incident
	NoteMax      = 1000 // of a booking or a revocation
	WriteNoteMax = 4000
	DivertMax    = 16
	StepsMax     = 100 // of one fallback
	NeedsMax     = schema.NeedsMax
	FallbacksMax = 16 // of one need
	TagsMax      = schema.TagsMax
	TagMax       = 64
	WhereMax     = 512
	WithinMaxM   = 20_016_000    // half way round the Earth, for those who mean "anywhere"
	ShiftMax     = 366 * 24 * 60 // minutes, either way
)

// NumberMax is the most bytes in a request's number with the mark of a double.
const NumberMax = LabelMax + 24

// AcceptedBodyMax is the most bytes in the body of a write. The largest Copy fits beside the largest request.
const AcceptedBodyMax = BodyMax + 12<<10

// A FieldError says what is wrong with a request and how to put it right.
type FieldError struct {
	Field   string // a JSON path, such as book.needs[0].else[1].within_km
	Problem string
	Remedy  string
}

func (e *FieldError) Error() string { return e.Field + ": " + e.Problem + "; " + e.Remedy }

// under puts a parent in front of the path. Paths are built on the way out so that a
// valid request costs no formatting.
func (e *FieldError) under(format string, args ...any) *FieldError {
	parent := fmt.Sprintf(format, args...)
	if e.Field != "" {
		parent += "."
	}
	e.Field = parent + e.Field
	return e
}

// Validate returns a *FieldError if the form or size of r is wrong. Whatever depends on
// state, such as an unknown resource, is left to the result.
func (r *Request) Validate() error {
	if e := r.checkForm(); e != nil {
		return e
	}
	if size := sentBytes(r.Encode()); size > r.sentMax() {
		e := &FieldError{r.Op.String(), fmt.Sprintf("takes %d bytes when encoded, and the limit is %d", size, r.sentMax()),
			"use fewer needs, fallbacks or resources, or shorter conditions and notes"}
		if len(r.Marks) > 0 {
			e.Field, e.Remedy = r.Op.String()+".marks", "send the marks in several writes"
		}
		return e
	}
	if e := r.checkConditions(); e != nil {
		return e
	}
	return nil
}

func (r *Request) checkConditions() *FieldError {
	for n, text := range r.Conditions {
		if text == "" {
			continue
		} else if err := condition.CheckIf(text); err != nil {
			return &FieldError{fmt.Sprintf("plan[%d].if", n), err.Error(), condition.IfRemedy}
		}
	}
	for i := range r.Steps {
		if e := r.Steps[i].checkConditions(); e != nil {
			return e.under("%s", r.StepField(i))
		}
	}
	for i := range r.Needs {
		for j := range r.Needs[i].Else {
			where := r.Needs[i].Else[j].Where
			if where == "" {
				continue
			}
			if e := CheckWhere(where); e != nil {
				return e.under("%s.needs[%d].else[%d]", r.Op, i, j)
			}
		}
	}
	return nil
}

var checkScratch = sync.Pool{New: func() any { return new(scratchRequest) }}

// Check is Validate for a body from a peer, except that it compiles no condition: one
// that doesn't compile just fails every candidate.
//
// A body that fails ends the link, so all releases must agree on which do, and those that earlier ones have
// stored must pass. So of a write above rules level 1 it checks only the envelope, and the rules judge the rest.
func Check(body string) error {
	r := checkScratch.Get().(*scratchRequest)
	defer checkScratch.Put(r)
	if err := r.load(body, 1); err != nil && (err == errEnvelope || levelOf(r.Op, r.Attributes) == 1) {
		return err
	} else if len(body) > AcceptedBodyMax { // only a plan may be so large, and only if all its steps will have a result
		return r.load(body, release.LevelMax)
	}
	return nil
}

// ValidateID returns a *FieldError unless id can name a write.
func ValidateID(id string) error {
	if e := checkID("id", id); e != nil {
		return e
	}
	return nil
}

// WellFormed reports whether the rules will judge r. It is weaker than Validate, which an honest replica asks
// of its clients: a thief's write may have a condition that doesn't compile, and still take effect.
func (r *Request) WellFormed() bool { return r.checkForm() == nil }

func (r *Request) checkForm() *FieldError {
	var e *FieldError
	if op := operations[r.Op].operation; op != nil {
		e = op.check(r)
	} else {
		e = &FieldError{"", "is not an operation", "use one that /openapi.json lists"}
	}
	if e != nil && r.Op == Plan { // which is a list, and has given the whole path
		return e
	} else if e != nil {
		return e.under("%s", r.Op)
	}
	if e = first(checkText("note", r.WriteNote, WriteNoteMax), checkLeave(r)); e != nil || r.By.Name == "" {
		return e
	}
	return checkName("by", r.By.Name, NameMax)
}

func first(errs ...*FieldError) *FieldError {
	for _, e := range errs {
		if e != nil {
			return e
		}
	}
	return nil
}

func checkTarget(r *Request) *FieldError {
	if e := checkID("booking", r.Booking); e != nil || r.IfVersion == "" {
		return e
	}
	return checkID("if_version", r.IfVersion)
}

func checkNeeds(r *Request) *FieldError {
	needs := r.Needs
	if len(needs) == 0 {
		return &FieldError{"needs", "is empty", "give at least one need"}
	}
	if len(needs) > NeedsMax {
		return tooMany("needs", len(needs), NeedsMax)
	}
	for i := range needs {
		if e := checkNeed(&needs[i], r.AtIncident && (r.Op == Amend || r.Incident != "")); e != nil {
			return e.under("needs[%d]", i)
		}
	}
	return nil
}

func checkNeed(n *Need, atIncident bool) *FieldError {
	if n.Resource != "" {
		if e := checkName("resource", n.Resource, NameMax); e != nil {
			return e
		}
	} else if len(n.Else) == 0 || n.Else[0].Near == nil && !(atIncident && n.Else[0].Searches()) {
		return &FieldError{"resource", "is missing", "name a resource, or begin else with kind and within_km, and give near or an incident"}
	}
	if e := checkWindow(n.Window); e != nil {
		return e
	}
	if len(n.Else) > FallbacksMax {
		return tooMany("else", len(n.Else), FallbacksMax)
	}
	for i := range n.Else {
		if e := checkFallback(&n.Else[i], n.Resource != "", atIncident); e != nil {
			return e.under("else[%d]", i)
		}
	}
	return nil
}

func checkWindow(w schema.Window) *FieldError {
	switch {
	case w.End <= w.Start:
		return &FieldError{"end", "is not after start", "end the window at least a minute after it starts"}
	case w.End > schema.MinuteMax:
		return &FieldError{"end", "is after the year 9999", "give an earlier time"}
	}
	return nil
}

func checkFallback(f *Fallback, hasWanted, atIncident bool) *FieldError {
	switch {
	case f.Shift < -ShiftMax || f.Shift > ShiftMax:
		return &FieldError{"shift_minutes", "is more than a year", fmt.Sprintf("shift by at most %d minutes either way", ShiftMax)}
	case f.Until != 0 && checkSteps(f) != nil:
		return checkSteps(f)
	case f.Searches():
		return checkSearch(f, hasWanted || atIncident)
	case f.WithinM != 0 || f.Near != nil || len(f.Tags) != 0 || f.Where != "":
		return &FieldError{"kind", "is missing", "within_km, near, tags and where belong to a search: give its kind, or drop them"}
	case f.Resource != "":
		return checkName("resource", f.Resource, NameMax)
	case f.Shift == 0:
		return &FieldError{"", "offers nothing else", "give resource, kind with within_km, or shift_minutes"}
	case !hasWanted:
		return &FieldError{"shift_minutes", "has no resource to keep, as the need names none", "join it to a resource or a search"}
	}
	return nil
}

func checkSteps(f *Fallback) *FieldError {
	switch {
	case f.Shift == 0:
		return &FieldError{"shift_minutes", "is missing", "until_minutes needs it as the size of a step"}
	case f.Until < -ShiftMax || f.Until > ShiftMax:
		return &FieldError{"until_minutes", "is more than a year", fmt.Sprintf("shift by at most %d minutes either way", ShiftMax)}
	case f.Until/f.Shift < 1:
		return &FieldError{"until_minutes", "is short of the first step", "give at least shift_minutes, with the same sign"}
	case f.Until/f.Shift > StepsMax:
		return &FieldError{"until_minutes", fmt.Sprintf("makes more than %d steps", StepsMax), "take longer steps, or stop sooner"}
	}
	return nil
}

func checkSearch(f *Fallback, hasPlace bool) *FieldError {
	switch {
	case f.Resource != "":
		return &FieldError{"kind", "can't be combined with resource", "make them two fallbacks"}
	case f.WithinM > WithinMaxM:
		return &FieldError{"within_km", "is out of range", fmt.Sprintf("give a radius of up to %d km", WithinMaxM/1000)}
	case f.Near == nil && !hasPlace:
		return &FieldError{"near", "is missing, and the need names no resource to measure from", "give its lat and lon"}
	case f.Near != nil:
		if e := checkPoint(*f.Near); e != nil {
			return e.under("near")
		}
	}
	return first(checkName("kind", f.Kind, NameMax), checkTags(f.Tags), checkText("where", f.Where, WhereMax))
}

func checkPoint(p geo.Point) *FieldError {
	if p.Lat < -90*geo.Degree || p.Lat > 90*geo.Degree {
		return &FieldError{"lat", "is out of range", "give degrees from -90 to 90"}
	}
	if p.Lon < -180*geo.Degree || p.Lon > 180*geo.Degree {
		return &FieldError{"lon", "is out of range", "give degrees from -180 to 180"}
	}
	return nil
}

func checkTags(tags []string) *FieldError {
	if len(tags) > TagsMax {
		return tooMany("tags", len(tags), TagsMax)
	}
	for i, tag := range tags {
		if e := checkName("", tag, TagMax); e != nil {
			return e.under("tags[%d]", i)
		}
	}
	return nil
}

// idPunctuation is what a URL's path carries unescaped, less what servers and shells mangle.
const idPunctuation = "-._~:@+="

func checkID(field, id string) *FieldError {
	for _, c := range []byte(id) {
		plain := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9'
		if !plain && strings.IndexByte(idPunctuation, c) < 0 {
			return &FieldError{field, "has a character that is not URL-safe", "use letters, digits and " + idPunctuation}
		}
	}
	if id == "." || id == ".." {
		return &FieldError{field, "can't be part of a URL", "use an id such as e41-tablet:207"}
	}
	return checkName(field, id, IDMax)
}

func checkName(field, name string, limit int) *FieldError {
	if name == "" {
		return &FieldError{field, "is missing", "give a value"}
	}
	for _, c := range name {
		if unicode.IsControl(c) {
			return &FieldError{field, "has a control character", "remove it"}
		}
	}
	return checkText(field, name, limit)
}

func checkText(field, text string, limit int) *FieldError {
	if len(text) > limit {
		return &FieldError{field, fmt.Sprintf("is %d bytes long", len(text)), fmt.Sprintf("shorten it to %d", limit)}
	}
	if !utf8.ValidString(text) {
		return &FieldError{field, "is not valid UTF-8", "send it as UTF-8"}
	}
	return nil
}

func tooMany(field string, count, limit int) *FieldError {
	return &FieldError{field, fmt.Sprintf("has %d items", count), fmt.Sprintf("give at most %d", limit)}
}

func checkRevocation(r *schema.Revocation) *FieldError {
	switch {
	case r.Replica != schema.KeyID{} && *r == schema.Revocation{Replica: r.Replica, Issued: r.Issued}:
		return nil
	case r.Token != schema.KeyID{} && *r == schema.Revocation{Token: r.Token}:
		return nil
	case r.Name == "" || *r != schema.Revocation{Name: r.Name, Before: r.Before}:
		return &FieldError{"", "must name one thing", "give replica (and perhaps issued), or token, or name with issued_before"}
	case r.Before == 0:
		return &FieldError{"issued_before", "is missing", "give the time now, to revoke the tokens so far"}
	}
	return checkName("name", r.Name, NameMax)
}

// CheckWhere returns what is wrong with a condition on a resource, or nil.
func CheckWhere(text string) *FieldError {
	if e := checkText("where", text, WhereMax); e != nil {
		return e
	} else if err := condition.CheckWhere(text); err != nil {
		return &FieldError{"where", err.Error(), condition.WhereRemedy}
	}
	return nil
}
