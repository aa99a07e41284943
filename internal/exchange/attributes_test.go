package exchange

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"emberline/client"
)

func TestOtherColumnsBecomeAttributes(t *testing.T) {
	file, err := readAlone(strings.NewReader("#,Unit ID,Kind,Lat,Long,Tank Capacity (gal),State,4WD,Last service,Phone,Rate,attrs.Remarks\n"+
		"1,T-1,tender,44,-121,\"3,000\",IN,no,2027-03-01,'+1 541 555 0100,90,\"kaputt\n seit Montag\"\n"), nil, "rate")
	if err != nil {
		t.Fatal(err)
	}
	want := map[string]string{"tank_capacity_gal": "3,000", "state": "IN", "wd": "no", "last_service": "2027-03-01", "phone": "+1 541 555 0100", "remarks": "kaputt seit Montag"}
	if diff := cmp.Diff(want, file.Rows[0].Attributes); diff != "" {
		t.Error(diff)
	}
	if doubts := strings.Join(file.Doubts, "\n"); len(file.Doubts) != 2 || !strings.Contains(doubts, `"attrs.Remarks" is kept as text, and takes no unit out`) || !strings.Contains(doubts, "may misread") {
		t.Errorf("the doubts are %s", doubts)
	}
	if diff := cmp.Diff([]string{`the column "#"`, `the column "Rate"`}, file.Ignored); diff != "" {
		t.Error(diff)
	}
	for number, doubts := range map[string]int{"4.000": 1, "2\u00a0400.75": 1, "2,5": 1, "4000": 0, "0.125": 0, "541 555 0100": 0} {
		if file, err := readAlone(strings.NewReader("id;kind;lat;lon;litres\nT-1;t;1;1;"+number), nil); err != nil || len(file.Doubts) != doubts {
			t.Errorf("%s gives %v and %q", number, err, file.Doubts)
		}
	}
	for table, cause := range map[string]string{
		"Notes\nT-1,t,1,1," + strings.Repeat("x", 201): `line 2: Notes: has more than 200 bytes`,
		"Vendor\nT-1,t,1,1,Cami\xf3n":                  `another encoding`,
	} {
		if _, err := readAlone(strings.NewReader("id,kind,lat,lon,"+table), nil); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.40q gives %v, want %s", table, err, cause)
		}
	}
}

func TestSpareColumnsOfOneNameAreAllKept(t *testing.T) {
	file, err := readAlone(strings.NewReader("id,kind,lat,lon,Radio,Radio,RADIO\nT-1,t,1,1,a,,c\n"), nil)
	if err != nil || len(file.Doubts) != 2 {
		t.Fatal(file.Doubts, err)
	} else if diff := cmp.Diff(map[string]string{"radio": "a", "radio_2": "", "radio_3": "c"}, file.Rows[0].Attributes); diff != "" {
		t.Error(diff)
	}
}

func TestAnExportedFleetChangesNothing(t *testing.T) {
	unit := client.Resource{ID: "T-1", Kind: " tender", Lat: 1, Lon: 2, Tags: []string{"a ", "b"}, Attributes: map[string]string{"rate_": "1", "a__b": "two  spaces "}}
	var text bytes.Buffer
	if err := WriteFleet(&text, []client.Listing{{Resource: unit}}); err != nil {
		t.Fatal(err)
	}
	file, err := readAlone(&text, nil)
	if err != nil {
		t.Fatal(err)
	} else if rest, left := file.Rows[0].Changes(unit); len(left) != 4 || rest.Attributes != nil {
		t.Errorf("it leaves only %q, and sets %q", left, rest.Attributes)
	}
}

func TestASpreadsheetsFormOfAValueIsNoChange(t *testing.T) {
	for _, c := range []struct {
		known, cell string
		changes     bool
	}{
		{"4000", "4,000", false}, {"4000", "4 000", false}, {"4000", "4000.0", false}, {"Bas\u00edn", "Basi\u0301n", false},
		{"4,000", "4000", true}, {"4", "4.000", true}, {"7", "007", true}, {"acme", "Acme", true}, {"0", "", true},
	} {
		rest, _ := Row{Resource: client.Resource{Attributes: map[string]string{"a": c.cell}}}.Changes(client.Resource{Attributes: map[string]string{"a": c.known}})
		if (rest.Attributes != nil) != c.changes {
			t.Errorf("%q in place of %q sets %q", c.cell, c.known, rest.Attributes)
		}
	}
}

func TestAMapThatAGISHasSavedSaysOnlyWhatTheUnitsAre(t *testing.T) {
	feature := func(properties string) string {
		return `{"type": "Feature", "geometry": {"type": "Point", "coordinates": [2, 1]}, "properties": {"kind": "t", "tags": [], ` + properties + `}}`
	}
	file, err := readAlone(strings.NewReader(`{"type": "FeatureCollection", "features": [`+
		feature(`"id": "A", "in_service": false, "out_until": "2027/08/03 14:00:00+00", "seen_at": null, "attributes": "{\"state\": \"OR\"}", "booking": null, "state": null, "until": null`)+","+
		feature(`"id": "B", "in_service": false, "out_until": null, "seen_at": "2027-08-03T14:00:00Z", "attributes": null, "booking": "a:1", "state": "committed", "until": "2027-08-03T15:00:00Z"`)+","+
		feature(`"id": "C", "in_service": true, "attributes": "many", "state": "WA", "until": "May", "booking": "by phone"`)+`]}`), nil)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, r := range file.Rows {
		got = append(got, fmt.Sprint(r.HasService, r.InService, r.Seen, r.Attributes))
	}
	if diff := cmp.Diff([]string{"false true false map[state:OR]", "true false true map[]", "true true false map[attributes:many booking:by phone state:WA until:May]"}, got); diff != "" {
		t.Error(diff)
	}
}

func TestAFileChangesOnlyTheAttributesThatItHasColumnsFor(t *testing.T) {
	file, err := readAlone(strings.NewReader("id,kind,lat,lon,phone,vendor\nT-1,tender,44,-121,555,\n"), nil)
	if err != nil {
		t.Fatal(err)
	}
	known := client.Resource{ID: "T-1", Attributes: map[string]string{"gallons": "3000", "phone": "111", "vendor": "Acme"}}
	if diff := cmp.Diff(map[string]string{"gallons": "3000", "phone": "555"}, file.Rows[0].Over(known).Attributes); diff != "" {
		t.Error(diff)
	}
}

func TestAnExportedFleetIsReadAsItWas(t *testing.T) {
	fleet := []client.Resource{
		{ID: "=T, 1", Kind: "@tender", Lat: -44.1234567, Lon: -121, Tags: []string{"-a", "b"}, Attributes: map[string]string{"phone": "+1 555;=2", "kind": "x", "note": "broken pump"}},
		{ID: "7", Kind: "tender", Lat: 1, Lon: 2, Tags: []string{"a,b;c", "[d"}, InService: true, Attributes: map[string]string{"unit_id": "T-7", "from": "'007", "to": "b", "status": "c"}},
		{ID: "T-3", Kind: "tender", Lat: 1, Lon: 2, InService: true},
	}
	var text bytes.Buffer
	if err := WriteFleet(&text, []client.Listing{{Resource: fleet[0]}, {Resource: fleet[1]}, {Resource: fleet[2]}}); err != nil {
		t.Fatal(err)
	} else if strings.Contains(text.String(), ",+") || strings.Contains(text.String(), `"=`) {
		t.Errorf("a spreadsheet would run some of\n%s", &text)
	}
	file, err := readAlone(&text, nil)
	if err != nil || len(file.Rows) != len(fleet) {
		t.Fatal(file.Rows, err)
	}
	for i, row := range file.Rows {
		if diff := cmp.Diff(fleet[i], row.Over(client.Resource{ID: row.ID}), cmpopts.EquateEmpty()); diff != "" {
			t.Error(diff)
		}
	}
}
