package exchange

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"emberline/internal/phrase"
)

// dottedLayout means one thing only if its day can be no other month.
const dottedLayout = "2.1.2006"

var (
	// dateAndTime takes a cell apart into its date, its time of day, a half of the day and a zone.
	dateAndTime = regexp.MustCompile(`^(.+?)(?:T|,? )(\d\d?:\d\d|\d{4})(?::00(?:[.,]0+)?)?(?: ?HRS?)? ?([AP]M)? ?([A-Z]{1,5}|[+-]\d\d(?::?\d\d)?)?$`)
	// Only these dates mean the same in every country.
	dateLayouts = []string{"2006-1-2", "2006/1/2", "2006.1.2", "2 Jan 2006", "2-Jan-2006", "2 January 2006", "Jan 2, 2006", "January 2, 2006", dottedLayout}
	// twoClocks ends as a shift's hours are often written, which is also how a time with a western offset can be.
	twoClocks = regexp.MustCompile(` (\d\d?:|\d\d)\d\d-\d\d(:?\d\d)?$`)
	yearLast  = regexp.MustCompile(`^\d\d?[/-]\d\d?[/-]\d\d(\d\d)?\b`)
)

// time reads a cell's date and time. Its zone is the cell's own, or else that of its heading, or else the given one.
func (h header) time(cells []string, f field, zone *time.Location) (time.Time, error) {
	cell := h.cell(cells, f)
	t, err := parseTime(cell, h.zoneOf(f), zone)
	if err == nil && t.Unix() < 0 {
		err = errors.New("that is before 1970")
	}
	if err != nil {
		return t, fmt.Errorf("%s: %q: %w", f, cell, err)
	}
	return t, nil
}

// zoneOf returns the remark in a column's heading. All of it counts as the name of a zone, so that one which is not understood is refused.
func (h header) zoneOf(f field) string {
	name := strings.Trim(remark.FindString(strings.ToUpper(norm.NFKC.String(h.headings[h.at[f]]))), "()[] ")
	if name = strings.TrimSuffix(name, " TIME"); name == "LOCAL" {
		return ""
	}
	return name
}

func parseTime(cell, headingsZone string, local *time.Location) (time.Time, error) {
	const forms = "under both start and end, write 2027-08-03 14:00, or 2027-08-03T21:00:00Z with its offset"
	text := strings.Join(strings.Fields(strings.ToUpper(norm.NFKC.String(cell))), " ")
	parts := dateAndTime.FindStringSubmatch(text)
	twoReadings := errors.New("dates in this form put the day first in some countries, and the month in others; " + forms)
	if yearLast.MatchString(text) {
		return time.Time{}, twoReadings
	} else if twoClocks.MatchString(text) {
		return time.Time{}, errors.New("this could be a shift's hours, or a time and its offset; " + forms)
	} else if parts == nil {
		return time.Time{}, errors.New("this is not a date and a time in whole minutes; " + forms)
	}
	date, clock, half, named := parts[1], parts[2], parts[3], parts[4]
	if !strings.Contains(clock, ":") {
		clock = clock[:2] + ":" + clock[2:]
	}
	clockLayout, days := "15:04", 0
	if half != "" {
		clockLayout = "3:04PM"
	} else if clock == "24:00" {
		clock, days = "00:00", 1
	}
	for _, layout := range dateLayouts {
		if wall, err := time.Parse(layout+" "+clockLayout, date+" "+clock+half); err == nil {
			if layout == dottedLayout && wall.Day() <= 12 && wall.Day() != int(wall.Month()) {
				return time.Time{}, twoReadings
			} else if named == "" {
				named = headingsZone
			}
			return inZone(wall.AddDate(0, 0, days), named, local)
		}
	}
	return time.Time{}, errors.New("there is no such day or time; " + forms)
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
