// Package phrase turns the short phrases of the command line, such as 14:00-18:00 and
// tender:20km, into the API's terms, and results back into words. docs/cli.md has the grammar.
package phrase

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const windowForms = `write 14:00-18:00, "tomorrow 06:00-18:00", 2027-08-03T14:00+4h, now+90m or START/END`

// A Window is a half-open stretch of whole minutes.
type Window struct{ Start, End time.Time }

// ParseWindow reads a window in now's time zone. One without a day is the next that isn't
// over yet, and an end that is only a time of day is the first such time after the start.
func ParseWindow(text string, now time.Time) (Window, error) {
	w, err := windowOn(text, now, now)
	if err == nil && !w.End.After(now) {
		w, err = windowOn(text, now, now.AddDate(0, 0, 1))
	}
	if err == nil && !w.End.After(w.Start) {
		err = errors.New("it doesn't end after it starts")
	}
	if err != nil {
		return Window{}, fmt.Errorf("window %q: %w; %s", text, err, windowForms)
	}
	return w, nil
}

// windowOn reads a window whose start, if it names no day, is on the given one.
func windowOn(text string, now, day time.Time) (w Window, err error) {
	separator := "-"
	if strings.Contains(text, "/") {
		separator = "/"
	} else if strings.Contains(text, "+") {
		separator = "+"
	}
	i := strings.LastIndex(text, separator)
	if i < 0 {
		return w, errors.New("it has no end")
	}
	start, end := text[:i], text[i+1:]
	if w.Start, err = parseTime(start, now, day); err != nil {
		return w, err
	}
	if separator == "+" {
		length, err := parseMinutes(end)
		return Window{w.Start, w.Start.Add(length)}, err
	}
	if w.End, err = parseTime(end, now, w.Start); err == nil && !w.End.After(w.Start) {
		w.End, err = parseTime(end, now, w.Start.AddDate(0, 0, 1))
	}
	return w, err
}

var localTime = regexp.MustCompile(`^(?:(today|tomorrow|\d{4}-\d\d-\d\d)[T ])?([01]?\d|2[0-4]):([0-5]\d)$`)

func parseTime(text string, now, day time.Time) (time.Time, error) {
	if text == "now" {
		return now.Truncate(time.Minute), nil
	}
	if t, err := time.Parse(time.RFC3339, text); err == nil {
		return t, nil
	}
	parts := localTime.FindStringSubmatch(text)
	if parts == nil {
		return time.Time{}, fmt.Errorf("%q is not a time", text)
	}
	switch parts[1] {
	case "":
		day = day.In(now.Location())
	case "today":
		day = now
	case "tomorrow":
		day = now.AddDate(0, 0, 1)
	default:
		var err error
		if day, err = time.Parse(time.DateOnly, parts[1]); err != nil {
			return time.Time{}, fmt.Errorf("%s is not a day", parts[1])
		}
	}
	hour, _ := strconv.Atoi(parts[2]) // both are digits, by the pattern
	minute, _ := strconv.Atoi(parts[3])
	t := time.Date(day.Year(), day.Month(), day.Day(), hour, minute, 0, 0, now.Location())
	if t.Hour() != hour%24 {
		return time.Time{}, fmt.Errorf("the clocks skip %s that night", text)
	}
	return t, nil
}

func parseMinutes(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if err != nil || d%time.Minute != 0 {
		return 0, fmt.Errorf("%q is not whole minutes or hours, such as 90m or 4h", text)
	}
	return d, nil
}

// In words the window in a time zone, naming the day of its end only if that is another.
func (w Window) In(zone *time.Location) string {
	const dayAndTime = "Mon 2006-01-02 15:04"
	start, end := w.Start.In(zone), w.End.In(zone)
	if start.Format(time.DateOnly) == end.Format(time.DateOnly) {
		return start.Format(dayAndTime) + end.Format("-15:04 MST")
	}
	return start.Format(dayAndTime) + " to " + end.Format(dayAndTime+" MST")
}
