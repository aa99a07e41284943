package phrase

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // for Windows, and for small systems that have no zones of their own
)

// Zone returns the time zone that a value of TZ names. Package time takes one that it can't read for UTC, and on Windows ignores all.
func Zone(tz string) (zone *time.Location, err error) {
	if name := strings.TrimPrefix(tz, ":"); filepath.IsAbs(name) {
		var data []byte
		if data, err = os.ReadFile(name); err == nil {
			zone, err = time.LoadLocationFromTZData(name, data)
		}
	} else {
		zone, err = time.LoadLocation(name)
	}
	if err != nil || zone == time.Local {
		return nil, fmt.Errorf("TZ: %q names no time zone; give one such as America/Los_Angeles", tz)
	}
	return zone, nil
}

// A day is a date in no zone, so every one has 24 hours. It is kept as its midnight in UTC.
type day struct{ midnight time.Time }

func dayOf(t time.Time) day {
	return day{time.Date(t.Year(), t.Month(), t.Day(), 0, 0, 0, 0, time.UTC)}
}

func (d day) plus(days int) day { return day{d.midnight.AddDate(0, 0, days)} }

// A Moment is a time, such as one end of a window, as it was typed.
type Moment struct {
	text  string
	exact time.Time // if it has its own offset

	local bool
	day   string // a date, one of relativeDays, or empty
	clock time.Duration
}

var (
	relativeDays = map[string]int{"yesterday": -1, "today": 0, "tomorrow": 1}
	localTime    = regexp.MustCompile(`(?i)^(?:(yesterday|today|tomorrow|\d{4}-\d\d-\d\d)[T ])?(?:([01]?\d|2[0-4]):|([01]\d|2[0-4]))([0-5]\d)(?: ?hrs?)?$`)
)

// ParseMoment reads now, a time in RFC 3339, or a local time such as 06:00 or 0600, with or without its day.
func ParseMoment(text string) (Moment, error) {
	if exact, err := time.Parse(time.RFC3339, text); err == nil || text == "now" {
		return Moment{text: text, exact: exact}, nil
	}
	parts := localTime.FindStringSubmatch(text)
	if parts == nil {
		return Moment{}, fmt.Errorf("%q is not a time", text)
	}
	hour, _ := strconv.Atoi(parts[2] + parts[3]) // with a colon or without; all are digits, by the pattern
	minute, _ := strconv.Atoi(parts[4])
	return Moment{text: text, local: true, day: strings.ToLower(parts[1]), clock: time.Duration(60*hour+minute) * time.Minute}, nil
}

// Local reports whether the moment's meaning depends on the time zone.
func (m Moment) Local() bool { return m.local }

// Dayless reports whether the moment is only a time of day.
func (m Moment) Dayless() bool { return m.local && m.day == "" }

// Within returns the moment in now's zone. One without a day is on the only day that puts it within a window, or at its end.
func (m Moment) Within(w Window, now time.Time) (t time.Time, err error) {
	if !m.Dayless() {
		return m.on(day{}, now)
	}
	found := 0
	for d := dayOf(w.Start.In(now.Location())).plus(-1); found < 2; d = d.plus(1) { // 24:00 is on the day before
		at, atErr := m.on(d, now)
		if at.After(w.End) {
			break
		} else if !at.Before(w.Start) {
			t, err, found = at, atErr, found+1
		}
	}
	if found != 1 {
		return t, fmt.Errorf("%s is %s %s; name the day, as in YYYY-MM-DDT%[1]s", m.text, []string{0: "not within", 2: "more than once within"}[found], w.In(now.Location()))
	}
	return t, err
}

// on returns the moment in now's zone, and on the given day if it names none.
func (m Moment) on(d day, now time.Time) (time.Time, error) {
	days, relative := relativeDays[m.day]
	switch {
	case m.text == "now":
		return now.Truncate(time.Minute), nil
	case !m.local:
		return m.exact, nil
	case relative:
		d = dayOf(now).plus(days)
	case m.day != "":
		var err error
		if d.midnight, err = time.Parse(time.DateOnly, m.day); err != nil {
			return time.Time{}, fmt.Errorf("%s is not a day", m.day)
		}
	}
	return WhenClocksShow(d.midnight.Add(m.clock), now.Location())
}

// WhenClocksShow returns the time at which a zone's clocks show what those of UTC show at wall. If they
// do so never or twice, it returns an error beside the latest time that could be meant.
func WhenClocksShow(wall time.Time, zone *time.Location) (time.Time, error) {
	const shown = "15:04 on 2006-01-02"
	byOffsetAt := func(near time.Time) (t time.Time, right bool) {
		_, offset := near.In(zone).Zone()
		t = wall.Add(-time.Duration(offset) * time.Second).In(zone)
		return t, t.Format(shown) == wall.Format(shown)
	}
	before, beforeIsRight := byOffsetAt(wall.Add(-longestDay))
	after, afterIsRight := byOffsetAt(wall.Add(longestDay))
	switch {
	case beforeIsRight && afterIsRight && !before.Equal(after):
		return after, fmt.Errorf("the clocks show %s twice, at %s and at %s", wall.Format(shown), before.Format(time.RFC3339), after.Format(time.RFC3339))
	case afterIsRight:
		return after, nil
	case beforeIsRight:
		return before, nil
	}
	return before, fmt.Errorf("the clocks skip %s", wall.Format(shown))
}
