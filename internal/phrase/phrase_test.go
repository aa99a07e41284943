package phrase

import (
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"emberline/client"
)

func TestParseWindow(t *testing.T) {
	zone, err := time.LoadLocation("America/Los_Angeles")
	if err != nil {
		t.Fatal(err)
	}
	now := time.Date(2027, 8, 3, 15, 10, 30, 0, zone)
	for text, want := range map[string]string{ // empty: refused
		"14:00-18:00":                     "Tue 2027-08-03 14:00-18:00 PDT",
		"6:00-9:00":                       "Wed 2027-08-04 06:00-09:00 PDT",
		"today 6:00-9:00":                 "Tue 2027-08-03 06:00-09:00 PDT",
		"22:00-06:00":                     "Tue 2027-08-03 22:00 to Wed 2027-08-04 06:00 PDT",
		"tomorrow 18:00-24:00":            "Wed 2027-08-04 18:00 to Thu 2027-08-05 00:00 PDT",
		"Tomorrow 06:00 – 18:00":          "Wed 2027-08-04 06:00-18:00 PDT",
		"now+90m":                         "Tue 2027-08-03 15:10-16:40 PDT",
		"now-18:00":                       "Tue 2027-08-03 15:10-18:00 PDT",
		"2027-11-07T00:00+4h":             "Sun 2027-11-07 00:00 PDT to 03:00 PST",
		"2027-08-05T14:00:00Z/20:00":      "Thu 2027-08-05 07:00-20:00 PDT",
		"2027-03-14T02:30-04:00":          "",
		"2027-02-30T14:00-18:00":          "",
		"tomorrow 14:00/2027-08-01T14:00": "",
		"14:00":                           "",
		"now+30s":                         "",
		"25:00-26:00":                     "",
	} {
		w, err := next(text, now)
		if (err != nil) != (want == "") || err == nil && w.In(zone) != want {
			t.Errorf("%s: got %s, %v; want %q", text, w.In(zone), err, want)
		}
	}
}

func TestParseFallback(t *testing.T) {
	for text, want := range map[string]client.Fallback{
		"T-15":                         {Resource: "T-15"},
		"T-15,-30m":                    {Resource: "T-15", ShiftMinutes: -30},
		"Tender 3, reserve,+1h":        {Resource: "Tender 3, reserve", ShiftMinutes: 60},
		`tender, heavy:5km,1\,000 gal`: {Kind: "tender, heavy", WithinKM: 5, Tags: []string{"1,000 gal"}},
		"+1h":                          {ShiftMinutes: 60},
		"Tender: 20 KM":                {Kind: "Tender", WithinKM: 20},
		"tender:10mi":                  {Kind: "tender", WithinKM: 16.09344},
		"tender:2.5km,4x4,+1h,where=id in ['a','b']": {
			Kind: "tender", WithinKM: 2.5, Tags: []string{"4x4"}, ShiftMinutes: 60, Where: "id in ['a','b']",
		},
	} {
		got, err := ParseFallback(text)
		if diff := cmp.Diff(want, got); err != nil || diff != "" {
			t.Errorf("%s: %v\n%s", text, err, diff)
		}
	}
	for _, text := range []string{"", "tender:20", "tender:20,4x4", "+soon"} {
		if got, err := ParseFallback(text); err == nil {
			t.Errorf("%q passed as %+v", text, got)
		}
	}
}

func TestPlainDisarmsEscapes(t *testing.T) {
	if got := Plain("a\x1b[2J\tb\n"); got != "a [2J b " {
		t.Errorf("got %q", got)
	}
}

func TestAChangeSaysNoMoreThanIsKnown(t *testing.T) {
	start := time.Date(2027, 8, 3, 14, 0, 0, 0, time.UTC)
	end := start.Add(time.Hour)
	when := Window{start, end}.In(time.UTC)
	for want, c := range map[string]client.Change{
		"archived: holding nothing in open time (this replica has forgotten the rest; ask a voter); it was holding T-14 " + when: {
			Kind: client.ChangeArchived, Cause: client.Archived, Was: []client.Slot{{Resource: "T-14", Start: start, End: end}},
		},
		"lost (taken); it was holding nothing, and asked for T-14 " + when + ", any dozer " + when: {
			Kind: client.ChangeLost, Cause: "held", Asked: []client.Asked{{Resource: "T-14", Start: start, End: end}, {Kind: "dozer", Start: start, End: end}},
		},
	} {
		if got := Change(c, time.UTC); !strings.HasSuffix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAGainThatWasToldHadNothingBefore(t *testing.T) {
	start := time.Date(2027, 8, 3, 14, 0, 0, 0, time.UTC)
	slots := []client.Slot{{Resource: "T-14", Start: start, End: start.Add(time.Hour)}}
	for kind, want := range map[client.ChangeKind]string{client.ChangeGained: "nothing", client.ChangeAmended: Slots(slots, time.UTC)} {
		if was := Was(client.Change{Kind: kind, Was: slots, Now: slots, ToldBy: "dana"}, time.UTC); was != want {
			t.Errorf("a change that is %s had %q; want %q", kind, was, want)
		}
	}
}
