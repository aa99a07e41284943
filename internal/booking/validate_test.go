package booking

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

func bookElse(fallbacks ...Fallback) Request {
	return Request{Op: Book, Needs: []Need{{Resource: "T-14", Window: schema.Window{Start: 60, End: 120}, Else: fallbacks}}}
}

func searchWhere(where string) Fallback {
	return Fallback{Kind: "tender", WithinM: WithinMaxM, Where: where}
}

func TestValidateNamesTheField(t *testing.T) {
	needs := bookElse().Needs
	here := Fallback{Kind: "tender", WithinM: 1, Near: &geo.Point{}}
	long := bookElse(slices.Repeat([]Fallback{{Resource: strings.Repeat("x", NameMax)}}, FallbacksMax)...)
	for _, c := range []struct {
		field   string
		request Request
	}{
		{"op(99)", Request{Op: 99}},
		{"book.needs", Request{}},
		{"book.needs", Request{Needs: slices.Repeat(needs, NeedsMax+1)}},
		{"book", Request{Needs: slices.Repeat(long.Needs, 4)}},
		{"book.note", Request{Needs: needs, Note: strings.Repeat("x", NoteMax+1)}},
		{"book.crew", Request{Needs: needs, Crew: "\xff"}},
		{"book.needs[1].end", Request{Needs: []Need{needs[0], {Resource: "T-14", Window: schema.Window{Start: 60, End: 60}, Else: nil}}}},
		{"book.needs[0].end", Request{Needs: []Need{{Resource: "T-14", Window: schema.Window{Start: 60, End: schema.MinuteMax + 1}, Else: nil}}}},
		{"book.needs[0].resource", Request{Needs: []Need{{Resource: "", Window: schema.Window{Start: 0, End: 60}, Else: nil}}}},
		{"book.needs[0].resource", Request{Needs: []Need{{Resource: "T\n14", Window: schema.Window{Start: 0, End: 60}, Else: nil}}}},
		{"book.needs[0].else[1].shift_minutes", Request{Needs: []Need{{Resource: "", Window: schema.Window{Start: 0, End: 60}, Else: []Fallback{here, {Shift: 5}}}}}},
		{"book.needs[0].else[1].near", Request{Needs: []Need{{Resource: "", Window: schema.Window{Start: 0, End: 60}, Else: []Fallback{here, searchWhere("")}}}}},
		{"book.needs[0].else", bookElse(slices.Repeat([]Fallback{here}, FallbacksMax+1)...)},
		{"book.needs[0].else[0]", bookElse(Fallback{})},
		{"book.needs[0].else[0].kind", bookElse(Fallback{WithinM: 5})},
		{"book.needs[0].else[0].kind", bookElse(Fallback{Resource: "T-15", Kind: "tender", WithinM: 5})},
		{"book.needs[0].else[1].within_km", bookElse(here, Fallback{Kind: "tender", WithinM: WithinMaxM + 1})},
		{"book.needs[0].else[0].within_km", bookElse(Fallback{Kind: "tender", WithinM: WithinMaxM + 1})},
		{"book.needs[0].else[0].near.lon", bookElse(Fallback{Kind: "tender", WithinM: 5, Near: new(geo.PointAt(0, 1e9))})},
		{"book.needs[0].else[0].tags[1]", bookElse(Fallback{Kind: "tender", WithinM: 5, Tags: []string{"a", ""}})},
		{"book.needs[0].else[0].shift_minutes", bookElse(Fallback{Shift: math.MinInt32})},
		{"book.needs[0].else[0].where", bookElse(searchWhere("lat >"))},
		{"amend.booking", Request{Op: Amend, Needs: needs}},
		{"amend.needs", Request{Op: Amend, Booking: "a:1"}},
		{"amend.note", Request{Op: Amend, Booking: "a:1", Sets: NotePart, Note: strings.Repeat("x", NoteMax+1)}},
		{"amend.for", Request{Op: Amend, Booking: "a:1", For: "a\nb"}},
		{"release.booking", Request{Op: Release}},
		{"release.at", Request{Op: Release, Booking: "a:1", At: schema.MinuteMax + 1}},
		{"cancel.booking", Request{Op: Cancel, Booking: "a/1"}},
		{"put_resource.kind", Request{Op: Put, Resource: schema.Resource{ID: "T-14"}}},
		{"put_resource.lat", Request{Op: Put, Resource: schema.Resource{ID: "T-14", Kind: "tender", At: geo.PointAt(math.NaN(), 0)}}},
	} {
		e, ok := errors.AsType[*FieldError](c.request.Validate())
		if !ok || e.Field != c.field || e.Problem == "" || e.Remedy == "" {
			t.Errorf("got %v, want a problem and a remedy for %s", e, c.field)
		}
	}
}

func TestValidateID(t *testing.T) {
	for id, valid := range map[string]bool{
		"e41-tablet:207": true, "6f1c0e9a-3b7d-4c55-9d0e-2a8f6b1c7e44": true, strings.Repeat("x", IDMax): true,
		"": false, "..": false, "a b": false, "a/b": false, "a%20": false, "é": false, strings.Repeat("x", IDMax+1): false,
	} {
		if err := ValidateID(id); (err == nil) != valid {
			t.Errorf("%q: got %v, want valid = %v", id, err, valid)
		}
	}
}

func TestMinutes(t *testing.T) {
	equal(t, "MinuteMax", schema.MinuteMax.Time().Format(time.RFC3339), "9999-12-31T23:59:00Z")
	equal(t, "round trip", schema.MinuteOf(schema.MinuteMax.Time().Add(59*time.Second)), schema.MinuteMax)
	equal(t, "before 1970", schema.MinuteOf(time.Time{}), 0)
}
