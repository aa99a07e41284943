package exchange

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	ics "github.com/arran4/golang-ical"

	"emberline/client"
	"emberline/internal/phrase"
)

var august = time.Date(2027, 8, 3, 14, 0, 0, 0, time.UTC)

func holding(id string, resources ...string) client.Booking {
	b := client.Booking{ID: id, Status: client.Active, State: client.Committed}
	for _, r := range resources {
		b.Slots = append(b.Slots, client.Slot{Resource: r, Start: august, End: august.Add(time.Hour)})
	}
	return b
}

// A diary merges as RFC 5545 has it: an event replaces one with its UID only if its SEQUENCE is higher.
type diary struct {
	titles    map[string]string
	sequences map[string]int
}

func (d diary) merge(t *testing.T, c Calendar) {
	var text strings.Builder
	if err := c.Write(&text); err != nil {
		t.Fatal(err)
	}
	parsed, err := ics.ParseCalendar(strings.NewReader(text.String()))
	if err != nil || len(parsed.Components) == 0 {
		t.Fatalf("%v\n%s", err, &text)
	}
	for _, e := range parsed.Events() {
		if n, _ := strconv.Atoi(e.GetProperty(ics.ComponentPropertySequence).Value); n > d.sequences[e.Id()] {
			d.sequences[e.Id()], d.titles[e.Id()] = n, e.GetProperty(ics.ComponentPropertySummary).Value
			if e.GetProperty(ics.ComponentPropertyStatus).Value == "CANCELLED" {
				delete(d.titles, e.Id())
			}
		}
	}
}

func TestMergedExportsShowWhatStands(t *testing.T) {
	type bookings = []client.Booking
	gone := client.Booking{ID: "a:1", Status: client.Cancelled}
	var kept Calendar
	d := diary{map[string]string{}, map[string]int{}}
	for _, step := range []struct {
		name           string
		listed, others bookings
		skipped        bool
		want           string
	}{
		{name: "nothing yet"},
		{name: "booked", listed: bookings{holding("a:1", "T-1"), holding("a:2", "T-2", "T-3")}, want: "T-1 T-2 T-3"},
		{name: "a replica that lacks one", listed: bookings{holding("a:2", "T-2", "T-3")}, want: "T-1 T-2 T-3"},
		{name: "never imported", listed: bookings{holding("a:2", "T-3")}, others: bookings{gone}, skipped: true, want: "T-1 T-2 T-3"},
		{name: "cancelled and amended", listed: bookings{holding("a:2", "T-3")}, others: bookings{gone}, want: "T-3"},
		{name: "moved out of the window", others: bookings{gone, holding("a:2", "T-4")}, want: "T-4"},
		{name: "back after all", listed: bookings{holding("a:1", "T-1")}, others: bookings{holding("a:2", "T-4")}, want: "T-1 T-4"},
	} {
		var export Calendar
		if export, kept = kept.Revise(step.listed, step.others, Whole, phrase.Window{}, august); !step.skipped {
			d.merge(t, export)
		}
		if got := strings.Join(slices.Sorted(maps.Values(d.titles)), " "); got != step.want {
			t.Errorf("%s: the diary has %q, want %q", step.name, got, step.want)
		}
	}

	same := bookings{holding("a:1", "T-1")}
	if export, _ := kept.Revise(same, nil, Whole, phrase.Window{}, august.Add(time.Hour)); export[0] != kept[0] {
		t.Errorf("%+v is revised to %+v", kept[0], export[0])
	}
	if _, kept = kept.Revise(same, nil, Whole, phrase.Window{}, august.AddDate(0, 2, 0)); len(kept) != 1 {
		t.Errorf("long after their end, it still keeps %+v", kept)
	}
}

func TestACalendarsLinesAreShortAndKeepTheirText(t *testing.T) {
	b := holding("a:1", `T-1; a\b, c`)
	b.Note = strings.Repeat("Camión 消防 ", 30) + "\nend"
	export, _ := Calendar{}.Revise([]client.Booking{b}, nil, Whole, phrase.Window{}, august)
	var text strings.Builder
	if err := export.Write(&text); err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(text.String()) {
		if !strings.HasSuffix(line, "\r\n") || len(line) > 75+2 || !utf8.ValidString(line) {
			t.Errorf("the line %q", line)
		}
	}
	unfolded := strings.ReplaceAll(text.String(), "\r\n ", "")
	for _, want := range []string{`SUMMARY:T-1\; a\\b\, c` + "\r\n", strings.Replace(b.Note, "\n", `\n`, 1) + "\r\n"} {
		if !strings.Contains(unfolded, want) {
			t.Errorf("%q is not in\n%s", want, unfolded)
		}
	}
}

func TestNoCellIsAFormula(t *testing.T) {
	for cell, want := range map[string]string{"=1+1": "'=1+1", " @A1": "' @A1", "＝1": "'＝1", "\n-1": "\n'-1", "T-14": "T-14", "": ""} {
		if got := inert(cell); got != want {
			t.Errorf("%q becomes %q", cell, got)
		}
	}
}
