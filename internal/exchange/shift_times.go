package exchange

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"emberline/internal/phrase"
)

var (
	// dateAndTime takes a cell apart into its date, its time of day, its seconds, a half of the day and a zone.
	dateAndTime = regexp.MustCompile(`^(.+?)(?:T|,? )(\d\d?:\d\d|\d{4})(:\d\d(?:[.,]\d+)?)?(?: ?HRS?)? ?([AP]M)? ?([A-Z]{1,5}|[+-]\d\d(?::?\d\d)?)?$`)
	// The last of these differ between countries. A date is taken only if all that fit it agree.
	dateLayouts = []string{"2006-1-2", "2006/1/2", "2006.1.2", "2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006",
		"2.1.2006", "1.2.2006", "2/1/2006", "1/2/2006", "2-1-2006", "1-2-2006"}
	// twoClocks ends as a shift's hours are often written, which is also how a time with a western offset can be.
	twoClocks = regexp.MustCompile(` (\d\d?:|\d\d)\d\d-\d\d(:?\d\d)?$`)
	shortYear = regexp.MustCompile(`^\d\d?[/-]\d\d?[/-]\d\d\b`)
	// aboutForm matches a heading's remark that shows how to write a time, and so names no zone.
	aboutForm = regexp.MustCompile(`^YYYY-MM-DD([ T]HH:MM)?$`)
)

// time reads a cell's date and time. Its zone is the cell's own, or else that of its heading, or else the given one.
func (h header) time(cells []string, f field, zone *time.Location) (time.Time, error) {
	const forms = "under both start and end, write 2027-08-03 14:00, or 2027-08-03T21:00:00Z with its offset"
	cell := h.cell(cells, f)
	t, err := parseTime(cell, h.zoneOf(f), zone, forms)
	if err == nil && t.Unix() < 0 {
		err = errors.New("that is before 1970")
	} else if err == nil && !t.Equal(t.Truncate(time.Minute)) {
		err = errors.New("this is not a time in whole minutes; " + forms)
	}
	if err != nil {
		return t, fmt.Errorf("%s: %q: %w", f, cell, err)
	}
	return t, nil
}

// zoneOf returns the remark in a column's heading. All of it counts as the name of a zone, so that one which is not understood is refused.
func (h header) zoneOf(f field) string {
	name := strings.Trim(remark.FindString(strings.ToUpper(norm.NFKC.String(h.headings[h.at[f]]))), "()[] ")
	if name = strings.TrimSuffix(name, " TIME"); name == "LOCAL" || aboutForm.MatchString(name) {
		return ""
	}
	return name
}

// parseTime ends its errors with the forms that it is given as advice.
func parseTime(cell, headingsZone string, local *time.Location, forms string) (time.Time, error) {
	text := strings.Join(strings.Fields(strings.ToUpper(norm.NFKC.String(cell))), " ")
	parts := dateAndTime.FindStringSubmatch(text)
	twoReadings := errors.New("dates in this form put the day first in some countries, and the month in others; " + forms)
	if shortYear.MatchString(text) {
		return time.Time{}, twoReadings
	} else if twoClocks.MatchString(text) {
		return time.Time{}, errors.New("this could be a shift's hours, or a time and its offset; " + forms)
	} else if parts == nil {
		return time.Time{}, errors.New("this is not a date and a time; " + forms)
	}
	date, clock, seconds, half, named := parts[1], parts[2], cmp.Or(parts[3], ":00"), parts[4], cmp.Or(parts[5], headingsZone)
	if !strings.Contains(clock, ":") {
		clock = clock[:2] + ":" + clock[2:]
	}
	clockLayout, days := "15:04:05", 0
	if half != "" {
		clockLayout = "3:04:05PM"
	} else if clock == "24:00" {
		clock, days = "00:00", 1
	}
	var readings []time.Time
	for _, layout := range dateLayouts {
		if wall, err := time.Parse(layout+" "+clockLayout, date+" "+clock+seconds+half); err == nil {
			readings = append(readings, wall)
		}
	}
	if len(readings) == 0 {
		return time.Time{}, errors.New("there is no such day or time; " + forms)
	} else if len(slices.CompactFunc(readings, time.Time.Equal)) > 1 {
		return time.Time{}, twoReadings
	}
	return inZone(readings[0].AddDate(0, 0, days), named, local)
}

// inZone returns the time at which the clocks of a named zone show what those of UTC show at wall.
// An abbreviation such as CST has several meanings, so only that of the local zone will do.
func inZone(wall time.Time, named string, local *time.Location) (time.Time, error) {
	if named == "UTC" || named == "GMT" || named == "ZULU" {
		return wall, nil
	}
	for _, layout := range []string{"Z07:00", "Z0700", "Z07"} {
		if offset, err := time.Parse(layout, named); err == nil {
			_, seconds := offset.Zone()
			if seconds < -12*3600 || seconds > 14*3600 {
				return wall, fmt.Errorf("no time zone has the offset %s", named)
			}
			return wall.Add(-time.Duration(seconds) * time.Second), nil
		}
	}
	if local == nil {
		return wall, errors.New("this is a local time, and TZ names no time zone")
	}
	t, err := phrase.WhenClocksShow(wall, local)
	if own, _ := t.Zone(); err == nil && named != "" && named != own {
		err = fmt.Errorf("it is in %s, and this machine's clocks then show %s", named, own)
	}
	if err != nil {
		return t, fmt.Errorf("%w; give the offset, as in %s", err, t.Format(time.RFC3339))
	}
	return t, nil
}
