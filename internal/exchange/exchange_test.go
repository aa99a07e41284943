package exchange

import (
	"strings"
	"testing"
	"time"

	ics "github.com/arran4/golang-ical"
	"github.com/google/go-cmp/cmp"

	"emberline/client"
	"emberline/internal/phrase"
)

const (
	goodCSV = "\uFEFFID,Kind,Owner,Latitude,Longitude,Tags,In Service\r\n" +
		"T-14,tender,county,44.06,-121.31,type1; 4x4,\r\n7,dozer,,0,0,,no\r\n"
	goodGeoJSON = `{"type": "FeatureCollection", "features": [
		{"geometry": {"type": "Point", "coordinates": [-121.31, 44.06, 1100]},
		 "properties": {"id": "T-14", "kind": "tender", "tags": "type1,4x4"}},
		{"id": 7, "geometry": {"type": "Point", "coordinates": [0, 0]}, "properties": {"kind": "dozer", "in_service": false}}]}`
)

func TestReadFleet(t *testing.T) {
	want := []client.Resource{
		{ID: "T-14", Kind: "tender", Lat: 44.06, Lon: -121.31, Tags: []string{"type1", "4x4"}, InService: true},
		{ID: "7", Kind: "dozer"},
	}
	for _, file := range []string{goodCSV, goodGeoJSON} {
		rows, err := readAlone(strings.NewReader(file), nil, "Owner")
		var got []client.Resource
		for _, row := range rows.Rows {
			got = append(got, row.Resource)
		}
		if diff := cmp.Diff(want, got); err != nil || diff != "" {
			t.Errorf("%v\n%s", err, diff)
		}
	}
}

func TestRowKeepsWhatTheFileLeavesOut(t *testing.T) {
	point := func(properties string) string {
		return `{"type": "FeatureCollection", "features": [{"id": "A", "geometry": {"type": "Point", "coordinates": [2, 1]},
			"properties": {"kind": "t"` + properties + `}}]}`
	}
	broken := client.Resource{ID: "A", Kind: "old", Tags: []string{"type1"}}
	moved := client.Resource{ID: "A", Kind: "t", Lat: 1, Lon: 2, Tags: broken.Tags}
	bare := client.Resource{ID: "A", Kind: "t", Lat: 1, Lon: 2, InService: true}
	for file, want := range map[string]client.Resource{
		"id,kind,lat,lon\nA,t,1,2\n":                      moved,
		"id,kind,lat,lon,in_service\nA,t,1,2,\n":          moved,
		"id,kind,lat,lon,tags,in_service\nA,t,1,2,,yes\n": bare,
		point(""): moved,
		point(`, "tags": null, "in_service": null`): moved,
		point(`, "tags": "", "in_service": true`):   bare,
	} {
		rows, err := readAlone(strings.NewReader(file), nil)
		if err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(want, rows.Rows[0].Over(broken)); diff != "" {
			t.Errorf("%s\n%s", file, diff)
		}
	}
}

func TestBadRowsGetTheirLines(t *testing.T) {
	for file, faults := range map[string][]string{
		"id,kind,lat,lon\nA,t,1,1\n\nB,t,north,1\nA,t,1,1\nC,t,1\nD,,1,1\nE,t,NaN,1\n": {
			"line 4: lat", "line 5: id: A is already on line 2", "line 6: wrong number", "line 7: kind", "line 8: lat",
		},
		"id,kind,lat\n": {"line 1: no column is named lon"},
		strings.Replace(goodGeoJSON, "[0, 0]", "[0, null]", 1):                 {"line 4: /features/1: the geometry"},
		strings.Replace(goodGeoJSON, "-121.31, 44.06", "44.06, -121.31", 1):    {"line 2: lat"},
		strings.Replace(goodGeoJSON, `"kind": "tender"`, `"kind": true`, 1):    {"line 2: /features/0: kind has the wrong type"},
		strings.Replace(goodGeoJSON, `"kind": "tender"`, `"kind" "tender"`, 1): {"line 3: malformed JSON"},
	} {
		got, err := readAlone(strings.NewReader(file), nil)
		for _, fault := range faults {
			if got.Rows != nil || err == nil || !strings.Contains(err.Error(), fault) {
				t.Errorf("got %v and %v, want %s", got, err, fault)
			}
		}
	}
}

func FuzzReadFleet(f *testing.F) {
	f.Add(goodCSV)
	f.Add(goodGeoJSON)
	f.Fuzz(func(t *testing.T, file string) {
		if got, err := readAlone(strings.NewReader(file), nil); (err == nil) == (got.Rows == nil && got.Shifts == nil) {
			t.Errorf("got %v and %v", got, err)
		}
	})
}

func TestExportsDisarmText(t *testing.T) {
	start := time.Date(2027, 8, 3, 14, 0, 0, 0, time.UTC)
	bookings := []client.Booking{{
		ID: "e41:1", Status: client.Active, State: client.Tentative, Crew: "=1+1", Note: "east\r\nSTATUS:CONFIRMED",
		Slots: []client.Slot{{Resource: "T-14", Start: start, End: start.Add(time.Hour)}},
	}}
	var sheet, calendar strings.Builder
	if err := WriteCSV(&sheet, bookings, Whole); err != nil || !strings.Contains(sheet.String(), ",'=1+1,") {
		t.Errorf("%v\n%s", err, &sheet)
	}
	events, _ := Calendar{}.Revise(bookings, nil, Whole, phrase.Window{}, start)
	if err := events.Write(&calendar); err != nil {
		t.Fatal(err)
	}
	parsed, err := ics.ParseCalendar(strings.NewReader(calendar.String()))
	if err != nil {
		t.Fatal(err)
	}
	if status := parsed.Events()[0].GetProperties(ics.ComponentPropertyStatus); len(status) != 1 || status[0].Value != "TENTATIVE" {
		t.Errorf("the status is lost:\n%s", &calendar)
	}
}
