package exchange

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
)

func TestATableWithTwoReadingsIsRefused(t *testing.T) {
	const row = "\nT-14,2027-08-03 14:00,2027-08-03 18:00"
	long := "resource,start,end,request"
	for unit := range 33 {
		long += fmt.Sprintf("\nT-%d,2027-08-03 14:00,2027-08-03 18:00,E-7", unit)
	}
	for file, cause := range map[string]string{
		"resource,start (UTC -7),end (UTC -7)" + row:                        "it is in UTC -7",
		"resource,start (Mountain),end (Mountain)" + row:                    "it is in MOUNTAIN",
		"resource,start (UTC),end" + row:                                    "different time zones",
		"resource,start,end,State" + row + ",Cancelled":                     `line 2: "State"`,
		"resource,start,end,On" + row + ",✗":                                `line 2: "On"`,
		"resource,start,end," + row + ",✗":                                  `--ignore "column 4"`,
		"resource,start,end,status" + row + ",(cancelled)":                  `line 2: status`,
		"resource,start,end,status" + row + ",❌":                            `line 2: status`,
		"resource,start,end,status" + row + ",Active (cancelled 8 Jan)":     `line 2: status`,
		"resource,start,end\nT-14,2027-08-03 06:00-08:00,2027-08-04T18:00Z": `line 2: start`,
		"resource,start,end\nT-14,2027-08-03T06:00-18:00,2027-08-04T18:00Z": `line 2: start`,
		"resource,start,end,Cancelled" + row + ",yes":                       `line 2: "Cancelled"`,
		"Unit ID,start,end,kind,lat,lon" + row + ",tender,44,-1":            "both a fleet and bookings",
		"resource,Shift Start,Shift End" + row:                              "no column is named start",
		long:                                                                "line 34: request",
	} {
		if _, err := readAlone(strings.NewReader(file), pacific); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.60q gave %v, and not %q", file, err, cause)
		}
	}
}

func TestAnEventThatHasLeftTheSelectionIsRepeated(t *testing.T) {
	at := func(start time.Time) []client.Booking {
		return []client.Booking{{ID: "a:1", Status: client.Active, Slots: []client.Slot{{Resource: "T-14", Start: start, End: start.Add(time.Hour)}}}}
	}
	_, kept := Calendar{}.Revise(at(twoPM), nil, Whole, phrase.Window{}, twoPM)
	later := twoPM.AddDate(0, 0, 7)
	_, kept = kept.Revise(nil, at(later), Whole, phrase.Window{}, twoPM)
	if export, _ := kept.Revise(nil, at(later), Whole, phrase.Window{}, twoPM); len(export) != 1 || export[0].Start != later.Unix() {
		t.Errorf("the second export has %+v", export)
	}
}
