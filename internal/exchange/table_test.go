package exchange

import (
	"strings"
	"testing"
	"time"
)

func TestStrayQuotesSwallowNoRow(t *testing.T) {
	table := func(text string) string {
		return strings.ReplaceAll(text, "TIMES", "2027-08-03 14:00,2027-08-03 18:00")
	}
	for file, want := range map[string]string{
		"resource,start,end,note\nA,TIMES,north\nB,TIMES,\"\nC,TIMES,\"\n":                     "line 3: a quote opens here and doesn't close, so a booking on line 4",
		"resource,start,end,note\n\nA,TIMES,\"Big Red\n\nB,TIMES,\nC,TIMES,hose 2.5\"\n":       "line 3: a quote opens here and doesn't close, so a booking on line 5",
		"resource,crew,start,end\nA,\",TIMES\nB,\",TIMES\n":                                    "a booking on line 3",
		"crew,resource,start,end,note\n\"E, 1\",A,TIMES,\"\n\"E, 2\",B,TIMES,\"\n":             "line 2:",
		"crew,resource,start,end,note\n\"E, 1\",A,TIMES,\"\nE2,B,TIMES,\"\n":                   "a booking on line 3",
		"resource,start,end,\"\nA,TIMES,\"\nB,TIMES,\n":                                        "line 1: a quote opens here and doesn't close, so a booking on line 2",
		"id;kind;lat;lon;tags\r\nA;tender;44,5;-121;\"\r\nB;tender;44,6;-121;\"\r\n":           "a resource on line 3",
		"resource,start,end,incident\nA,TIMES,Cedar\nB,TIMES,\"\"\"\"\n":                       `line 3: incident: " is a ditto mark`,
		"id,kind,lat,lon\nA,tender,44,-121\nB,〃,44,-121\n":                                     "line 3: kind: 〃 is a ditto mark",
		"resource,start,end,note\nA,TIMES,\"north gate,\nthen left, right, and up\"\n":         "",
		"resource,note,start,end\nA,\"north gate\nthen left, and up\",TIMES\nB,\"\"\"\",TIMES": "",
	} {
		if _, err := readAlone(strings.NewReader(table(file)), pacific); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", file, err, want)
		}
	}
}

func TestStrayQuotesSwallowNoRowWhoseTimesAreWrong(t *testing.T) {
	const table = "resource,start,end,note\nT-1,2027-08-03 06:00,2027-08-03 18:00,\"\nT-2,2027-08-33 06:00,2027-08-03 18:00,\"\n"
	if file, err := readAlone(strings.NewReader(table), time.UTC); err == nil || !strings.Contains(err.Error(), "a booking on line 3 would be lost") {
		t.Errorf("got %v and %v", file.Shifts, err)
	}
}
