// Package phrase turns the short phrases of the command line, such as 14:00-18:00 and
// tender:20km, into the API's terms, and results back into words. docs/cli.md has the grammar.
package phrase

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"emberline/client"
)

const windowForms = `write 14:00-18:00, "tomorrow 06:00-18:00", 2027-08-03T14:00+4h, now+90m or START/END`

// longestDay is that on which the clocks go back.
const longestDay = 25 * time.Hour

// A Window is a half-open stretch of whole minutes.
type Window struct{ Start, End time.Time }

// Overlap is the time that two windows share.
func (w Window) Overlap(other Window) time.Duration {
	return max(0, min(w.End.Sub(w.Start), w.End.Sub(other.Start), other.End.Sub(w.Start), other.End.Sub(other.Start)))
}

// In words the window in a time zone. It names the day of its end only if that is another, and likewise the zone of its start.
func (w Window) In(zone *time.Location) string {
	const dayAndTime = "Mon 2006-01-02 15:04"
	start, end := w.Start.In(zone), w.End.In(zone)
	from, to := dayAndTime, " to "+dayAndTime+" MST"
	sameDay := start.Format(time.DateOnly) == end.Format(time.DateOnly)
	if sameDay {
		to = "-15:04 MST"
	}
	if start.Format("-0700") != end.Format("-0700") {
		if from += " MST"; sameDay {
			to = " to 15:04 MST"
		}
	}
	return start.Format(from) + end.Format(to)
}

// A Typed is a window as it was typed, which may leave its day open.
type Typed struct {
	text       string
	start, end Moment
	length     time.Duration // in place of end
}

// ParseWindow reads a start, and an end or a length.
func ParseWindow(text string) (Typed, error) {
	t, separator := Typed{text: text}, "-"
	text = strings.ReplaceAll(text, "–", "-") // as the page prints it
	if strings.Contains(text, "/") {
		separator = "/"
	} else if strings.Contains(text, "+") {
		separator = "+"
	}
	i := strings.LastIndex(text, separator)
	if i < 0 {
		return t, t.fault(errors.New("it has no end"))
	}
	var startErr, endErr error
	if t.start, startErr = ParseMoment(strings.TrimSpace(text[:i])); separator == "+" {
		t.length, endErr = parseMinutes(text[i+1:])
	} else {
		t.end, endErr = ParseMoment(strings.TrimSpace(text[i+1:]))
	}
	return t, t.fault(cmp.Or(startErr, endErr))
}

func (t Typed) fault(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("window %q: %w; %s", t.text, err, windowForms)
}

// Local reports whether the window's meaning depends on the time zone.
func (t Typed) Local() bool { return t.start.local || t.end.local }

// Dayless reports whether the window's start is only a time of day.
func (t Typed) Dayless() bool { return t.start.Dayless() }

// Next returns the window in now's time zone. One without a day is the next that isn't over. That may be
// yesterday's, as with a night shift after midnight, if it began nearer to now than today's will.
func (t Typed) Next(now time.Time) (Window, error) {
	today := dayOf(now)
	w, err := t.on(today, now)
	endMoves := t.end == (Moment{}) || t.end.Dayless() // otherwise yesterday's start only makes the window a day longer
	if last, lastErr := t.on(today.plus(-1), now); (endMoves || !w.End.After(w.Start)) && last.End.After(now) && now.Sub(last.Start) < w.Start.Sub(now) {
		w, err = last, lastErr
	} else if !w.End.After(now) {
		w, err = t.on(today.plus(1), now)
	}
	return w, t.fault(err)
}

// Replacing is Correcting, except that it moves to no other time that is over.
func (t Typed) Replacing(held Window, now time.Time) (Window, error) {
	w, err := t.Correcting(held, now)
	if w != (Window{}) && w.Overlap(held) == 0 && !w.End.After(now) {
		return t.Next(now)
	}
	return w, err
}

// Correcting returns the window that is to take the place of one that is held. Without a day it is on the day when that starts,
// or on the next or the last if it there mostly coincides with it.
func (t Typed) Correcting(held Window, now time.Time) (Window, error) {
	if !t.Dayless() {
		return t.Next(now)
	}
	if held.End.Sub(held.Start) > longestDay {
		return Window{}, fmt.Errorf("window %q: the booking spans several days, %s; name the day, as in %sT%[1]s",
			t.text, held.In(now.Location()), held.Start.In(now.Location()).Format(time.DateOnly))
	}
	first := dayOf(held.Start.In(now.Location()))
	w, err := t.on(first, now)
	for _, day := range []day{first.plus(1), first.plus(-1)} {
		other, otherErr := t.on(day, now)
		if shared := other.Overlap(held); shared > w.Overlap(held) && 2*shared >= min(other.End.Sub(other.Start), held.End.Sub(held.Start)) {
			w, err = other, otherErr
		}
	}
	return w, t.fault(err)
}

// on returns the window whose start, if it names no day, is on the given one. An end that is only a time of day is the first
// such time after the start. Beside an error it returns a window that is near enough to choose among days.
func (t Typed) on(first day, now time.Time) (w Window, err error) {
	var endErr error
	w.Start, err = t.start.on(first, now)
	if w.End = w.Start.Add(t.length); t.end != (Moment{}) {
		first = dayOf(w.Start.In(now.Location()))
		if w.End, endErr = t.end.on(first, now); !w.End.After(w.Start) {
			w.End, endErr = t.end.on(first.plus(1), now)
		}
	}
	if err = cmp.Or(err, endErr); err == nil && !w.End.After(w.Start) {
		err = errors.New("it doesn't end after it starts")
	}
	return w, err
}

func parseMinutes(text string) (time.Duration, error) {
	d, err := time.ParseDuration(text)
	if err != nil || d%time.Minute != 0 {
		return 0, fmt.Errorf("%q is not whole minutes or hours, such as 90m or 4h", text)
	}
	return d, nil
}

// Span returns the least window that contains some slots.
func Span(slots []client.Slot) (w Window) {
	for i, s := range slots {
		if i == 0 || s.Start.Before(w.Start) {
			w.Start = s.Start
		}
		if s.End.After(w.End) {
			w.End = s.End
		}
	}
	return w
}

// Current is Span without the shifts that are over and apart from the rest, unless all are over.
func Current(slots []client.Slot, now time.Time) Window {
	slots = slices.SortedFunc(slices.Values(slots), func(a, b client.Slot) int { return b.End.Compare(a.End) })
	for i, s := range slots {
		if later := Span(slots[:i]); later.End.After(now) && !s.End.After(now) && s.End.Before(later.Start) {
			return later
		}
	}
	return Span(slots)
}

// DaysLater returns the window whose ends the clocks of a zone show so many days after they show w's.
func (w Window) DaysLater(days int, zone *time.Location) (Window, error) {
	if days == 0 {
		return w, nil // even in the hour that repeats
	}
	later := func(t time.Time) (time.Time, error) {
		t = t.In(zone)
		return WhenClocksShow(time.Date(t.Year(), t.Month(), t.Day()+days, t.Hour(), t.Minute(), 0, 0, time.UTC), zone)
	}
	start, startErr := later(w.Start)
	end, endErr := later(w.End)
	return Window{start, end}, cmp.Or(startErr, endErr)
}

// DaysLater repeats first, which was read from t. A length that was typed stays, even if the clocks change.
func (t Typed) DaysLater(first Window, days int, zone *time.Location) (Window, error) {
	if t.length == 0 {
		return first.DaysLater(days, zone)
	}
	w, err := Window{first.Start, first.Start}.DaysLater(days, zone)
	return Window{w.Start, w.Start.Add(t.length)}, err
}
