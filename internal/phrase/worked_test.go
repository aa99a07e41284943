package phrase

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"emberline/client"
)

func TestAnAmendKeepsWhatWasWorked(t *testing.T) {
	hour := func(h int) time.Time { return time.Date(2027, time.August, 3, h, 0, 0, 0, time.UTC) }
	parse := func(text string) (slots []client.Slot) {
		for word := range strings.FieldsSeq(text) {
			var from, to int
			if _, err := fmt.Sscanf(word[1:], "%d-%d", &from, &to); err != nil {
				t.Fatal(err)
			}
			slots = append(slots, client.Slot{Resource: word[:1], Start: hour(from), End: hour(to)})
		}
		return slots
	}
	for _, c := range []struct{ name, held, typed, want string }{ // all at noon
		{"nothing has begun", "A14-18", "B6-20", "B6-20"},
		{"another unit", "A6-18", "B6-20", "B12-20 A6-12"},
		{"one that came at ten", "A6-18", "B10-20", "B10-20 A6-10"},
		{"one that comes later", "A6-18", "B14-20", "B14-20 A6-12"},
		{"the relief stays longer", "B9-18 A6-9", "B6-20", "B9-20 A6-9"},
		{"the same, by its own hours", "B9-18 A6-9", "b9-20", "b9-20 A6-9"},
		{"the first unit is back", "B9-18 A6-9", "A6-20", "A12-20 B9-12 A6-9"},
		{"a unit left early", "A6-18", "A6-11", "A6-11"},
		{"a unit came early", "A6-18 B6-18", "A5-18", "A5-18 B6-12"},
		{"one of two goes", "A6-18 B6-18", "A8-20", "A8-20 B6-12"},
		{"one of two is relieved", "A6-18 B6-18", "A6-18 C6-18", "A6-18 C12-18 B6-12"},
		{"a second unit in hindsight", "A6-18", "A6-18 B6-18", "A6-18 B6-18"},
		{"the next shift", "A2-5 A14-18", "A15-20", "A15-20 A2-5"},
		{"all of it is over", "A6-10", "B6-10", "that time is over, and was worked by A Tue 2027-08-03 06:00-10:00 UTC"},
	} {
		var typed []client.Need
		for _, s := range parse(c.typed) {
			typed = append(typed, client.Need{Resource: s.Resource, Start: s.Start, End: s.End})
		}
		needs, _, err := KeepWorked(typed, Worked(parse(c.held), hour(12).Add(time.Second)), time.UTC)
		var got []string
		for _, n := range needs {
			got = append(got, fmt.Sprintf("%s%d-%d", n.Resource, n.Start.Hour(), n.End.Hour()))
		}
		if err != nil {
			got = append(got, err.Error())
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want %s", c.name, got, c.want)
		}
	}
}

func TestAShiftThatIsOverGivesAnAmendNoDay(t *testing.T) {
	hour := func(h int) time.Time { return time.Date(2027, time.August, 3, h, 0, 0, 0, time.UTC) }
	slots := []client.Slot{{Start: hour(33), End: hour(42)}, {Start: hour(6), End: hour(12)}, {Start: hour(30), End: hour(33)}}
	for now, start := range map[int]int{11: 6, 12: 30, 35: 30, 50: 6} {
		if got := Current(slots, hour(now)); got != (Window{hour(start), hour(42)}) {
			t.Errorf("at hour %d: %s", now, got.In(time.UTC))
		}
	}
}
