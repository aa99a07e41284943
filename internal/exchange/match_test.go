package exchange

import (
	"io"
	"strings"
	"testing"
	"time"

	"emberline/client"
)

// matched reads rows of id,lat,lon as a fleet and as a file, and compares them.
func matched(t *testing.T, fleet, file string, far bool) ([]*client.Listing, error) {
	read := func(rows string) []Row {
		f, err := readAlone(strings.NewReader("kind,id,lat,lon\ntender,"+strings.ReplaceAll(rows, " ", "\ntender,")), nil)
		if err != nil && rows != "" {
			t.Fatal(err)
		}
		return f.Rows
	}
	var known []client.Listing
	for _, r := range read(fleet) {
		known = append(known, client.Listing{Resource: r.Resource})
	}
	return Match(read(file), known, far)
}

func TestAPositionThatCanHardlyBeMeantIsRefused(t *testing.T) {
	const oregon = "A,44,-121 B,45,-122 C,43,-120"
	for _, c := range []struct{ fleet, file, want string }{
		{oregon, "A,0,0", "line 2: A: 0,0 is in the ocean"},
		{"", "A,0,0", "line 2: A: 0,0"},
		{"A,5,0.1", "A,0,0", "no fix"},
		{oregon, "B,45,-122 A,44,121.3", "line 3: A: 44,121.3 is over 2000 km from most of the fleet, and may be a slip for 44,-121.3"},
		{oregon, "A,44,121 B,45,122 C,43,120", "line 4: C:"},
		{oregon + " D,44,121", "A,44,121", "slip for 44,-121"},
		{oregon, "N,-44,-121", "slip for 44,-121"},
		{oregon, "A,44,-12.1", "from every unit"},
		{"", oregon + " D,44,121", "line 5: D:"},
		{"A,38,-80", "A,-80,38", "slip for 38,-80"},
		{"A,-33.9,151.2", "A,33.9,151.2", "slip for -33.9,151.2"},

		{oregon, "A,33,-112 N,34,-118", ""},
		{"", oregon + " D,21.3,-157.9 E,28,-81", ""},
		{oregon + " D,28,-81", "A,29,-82", ""},
		{oregon + " D,44,121", "D,44,-121", ""},
		{oregon + " D,44,121", "D,44.1,121", ""},
		{"A,0,0 B,0,0", "A,0,0 B,44,-121", ""},
		{"A,-17,179 B,-17,179.5", "N,-17,-179", ""},
	} {
		if _, err := matched(t, c.fleet, c.file, false); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v gives %v", c, err)
		}
		if _, err := matched(t, c.fleet, c.file, true); err != nil {
			t.Errorf("%+v gives %v, though it is meant to be far", c, err)
		}
	}
}

func TestAnIDMakesNoTwinOfAUnit(t *testing.T) {
	for _, id := range []string{"007", "'007", "’007", "'007'", `"=""007"""`, `"""007"""`, "\t007", "007.0"} {
		if known, err := matched(t, "007,44,-121", id+",44,-121", false); err != nil || known[0] == nil {
			t.Errorf("%s is not the fleet's 007: %v", id, err)
		}
	}
	for file, fleet := range map[string]string{"7": "007", "07": "007", "7.00": "007", "1.407": "1407", "007": "7", "=007": "007", "'T-14": "T-14"} {
		if _, err := matched(t, fleet+",44,-121", file+",44,-121", false); err == nil || !strings.Contains(err.Error(), "line 2: "+file+" may be the fleet's "+fleet) {
			t.Errorf("%s beside %s gives %v", file, fleet, err)
		}
		if _, err := matched(t, fleet+",44,-121", file+",44,-121 "+fleet+",44,-121", false); err != nil {
			t.Errorf("%s and %s can't be two units: %v", file, fleet, err)
		}
	}
}

// readAlone reads a file beside an empty fleet.
func readAlone(r io.Reader, zone *time.Location, harmless ...string) (File, error) {
	return Read(r, zone, func(string) bool { return false }, harmless...)
}

func TestANameThatMayBeKnownAsItIsWrittenStaysSo(t *testing.T) {
	isUnit := func(id string) bool { return id == "7" || id == "7.0" }
	fleet, err := Read(strings.NewReader("id,kind,lat,lon\n7.0,engine,44,-121\n7,engine,44,-121\n8.0,engine,44,-121\n'98 Ford,engine,44,-121\n"), nil, isUnit)
	if err != nil || fleet.Rows[0].ID != "7.0" || fleet.Rows[1].ID != "7" || fleet.Rows[2].ID != "8" || fleet.Rows[3].ID != "'98 Ford" {
		t.Errorf("the fleet is %+v, %v", fleet.Rows, err)
	}
	const hours = ",2027-08-03 06:00,2027-08-03 18:00,"
	plan, err := Read(strings.NewReader("resource,start,end,request,crew,incident\n7.0"+hours+"1001.0,41.0,'24 Complex\n8.0"+hours+",,\n"), time.UTC, isUnit)
	if err != nil {
		t.Fatal(err)
	}
	if s := plan.Shifts[0]; s.Resource != "7.0" || s.Request != "1001.0" || s.Crew != "41.0" || s.Incident != "'24 Complex" || plan.Shifts[1].Resource != "8" {
		t.Errorf("the shifts are %+v", plan.Shifts)
	}
}
