package exchange

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"emberline/client"
)

var (
	pacific, _ = time.LoadLocation("America/Los_Angeles")
	twoPM      = time.Date(2027, 8, 3, 14, 0, 0, 0, pacific)
)

func TestAnExportIsReadBackAsItWas(t *testing.T) {
	need := client.Need{Resource: "-14", Start: twoPM.UTC(), End: twoPM.Add(time.Hour).UTC()}
	var file strings.Builder
	WriteCSV(&file, []client.Booking{{ID: "a:1", Status: client.Active, Crew: "=1+1", Incident: "'Cedar', \"east\"", Note: "two\nlines", Owner: "e41", By: "hq",
		Slots: []client.Slot{{Resource: need.Resource, Start: need.Start, End: need.End}}}}, Whole)
	got, err := readAlone(strings.NewReader(file.String()), nil)
	want := File{Shifts: []Shift{{Line: 2, Need: need, Crew: "=1+1", Incident: "'Cedar', \"east\"", Note: "two\nlines", Owner: "e41"}}}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestEverySpellingOfAShiftMeansTheSame(t *testing.T) {
	for _, file := range []string{
		"resource,start,end\nT-14,2027-08-03 14:00,2027-08-03 24:00\n",
		"\ufeffPlan for Cedar\r\n\r\nUnit;From;Until;Crew\r\n T-14 ;2027.8.3 14:00:00;2027.08.04 0:00\r\n",
		"end\tstart\tresource\n2027/8/4 12:00 am\t\"Aug 3, 2027, 2:00\u202fPM PDT\"\tT-14\n",
		"resource,start,end\nT-14,2027-08-03 1400,2027-08-03 2400\n",
		"resource,start,end\nT-14,3 Aug 2027 1400 hrs,'2027-08-04T0700Z\n",
		"Resource,Start (UTC),End (UTC)\nT-14,2027-08-03 21:00,2027-08-04T00:00:00.000-0700\n",
		"resource,start,end,status\nT-14,2027-08-03T21:00Z,4-Aug-2027 07:00 UTC,Active\nT-14,2027-08-03T21:00Z,2027-08-04T07:00Z,cancelled\n",
	} {
		got, err := readAlone(strings.NewReader(file), pacific)
		if err != nil || len(got.Shifts) != 1 || got.Shifts[0].Resource != "T-14" || !got.Shifts[0].Start.Equal(twoPM) || !got.Shifts[0].End.Equal(twoPM.Add(10*time.Hour)) {
			t.Errorf("%q gave %+v, %v", file, got, err)
		}
	}
}

func TestADoubtfulShiftIsRefusedWithItsLine(t *testing.T) {
	const good = "resource,start,end,crew\nT-14,2027-08-03 14:00,2027-08-03 18:00,\n"
	for file, cause := range map[string]string{
		good + "T-22,8/3/2027 14:00,8/3/2027 18:00,\n":                             `line 3: start: "8/3/2027 14:00": dates in this form put the day first`,
		good + "T-22,13.8.2027 14:00,9.8.2027 18:00,\n":                            `line 3: end: "9.8.2027 18:00": dates in this form`,
		good + "T-22,14:00,18:00,\n":                                               "line 3: start: \"14:00\": this is not a date",
		good + "T-22,2027-08-03 14:00:30,2027-08-03 18:00,\n":                      "whole minutes",
		good + "T-22,2027-08-03 0600-1000,2027-08-03 2200,\n":                      "a shift's hours",
		good + "T-22,2027-08-03 600,2027-08-03 1800,\n":                            "not a date and a time",
		good + "T-22,2027-08-03 0660,2027-08-03 1800,\n":                           "no such day or time",
		good + "T-22,3 Aug 2027,4 Aug 2027,\n":                                     "line 3: start:",
		good + "T-22,2027-02-30 14:00,2027-08-03 18:00,\n":                         "no such day",
		good + "T-22,2027-08-03 14:00 EDT,2027-08-03 18:00,\n":                     "it is in EDT",
		good + "T-22,2027-11-07 01:30,2027-11-07 18:00,\n":                         "twice",
		good + "T-22,2027-08-03 18:00,2027-08-03 14:00,\n":                         "line 3: end: is not after start",
		good + "T-22,2027-08-03 14:00,2027-08-03 18:00,#REF!\n":                    "line 3: crew:",
		good + "T-22,2027-08-03 14:00,2027-08-03 18:00,Pe\xf1a\n":                  "UTF-8",
		good + "t-14,2027-08-03 06:00,2027-08-03 14:01,\n":                         "line 3: line 2 already books T-14",
		good + "Total,,,1\n":                                                       "line 3: the row",
		"resource,start\nT-14,2027-08-03 14:00\n":                                  "no column is named end",
		"resource,start (EST),end (EST)\nT-14,2027-08-03 14:00,2027-08-03 18:00\n": "it is in EST",
		"T-22,2027-08-03 14:00,2027-08-03 18:00,\n" + good:                         "a booking stands above the header",
	} {
		if got, err := readAlone(strings.NewReader(file), pacific); err == nil || got.Shifts != nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gave %v, and not %q", file, err, cause)
		}
	}
}

func FuzzReadShifts(f *testing.F) {
	f.Add("resource,start (UTC),end,crew\nT-14,2027-08-03 14:00,3 Aug 2027 6:00 PM -07:00,'=a\n")
	f.Fuzz(func(t *testing.T, file string) {
		got, _ := readAlone(strings.NewReader(file), pacific)
		for _, s := range got.Shifts {
			if s.Resource == "" || !s.End.After(s.Start) || s.Start.Unix()%60 != 0 {
				t.Fatalf("%q gave %+v", file, s)
			}
		}
	})
}
