package phrase

import (
	"strings"
	"testing"
	"time"
)

func next(text string, now time.Time) (Window, error) {
	typed, err := ParseWindow(text)
	if err != nil {
		return Window{}, err
	}
	return typed.Next(now)
}

func clock(t *testing.T, tz, wall string) time.Time {
	zone, err := Zone(tz)
	if err != nil {
		t.Fatal(err)
	}
	now, err := time.ParseInLocation("2006-01-02 15:04", wall, zone)
	if err != nil {
		t.Fatal(err)
	}
	return now
}

func expect(t *testing.T, c any, w Window, err error, zone *time.Location, want string) {
	t.Helper()
	if got := w.In(zone); err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("%v: got %s, %v", c, got, err)
	}
}

func TestATimeOfDayAtNightAndWhenTheClocksChange(t *testing.T) {
	const pacific = "America/Los_Angeles"
	for _, c := range []struct{ zone, now, text, want string }{
		{pacific, "2027-08-04 02:47", "22:00-08:00", "Tue 2027-08-03 22:00 to Wed 2027-08-04 08:00 PDT"},
		{pacific, "2027-08-04 02:47", "today 22:00-08:00", "Wed 2027-08-04 22:00 to Thu 2027-08-05 08:00 PDT"},
		{pacific, "2027-08-04 02:47", "22:00-02:00", "Wed 2027-08-04 22:00 to Thu 2027-08-05 02:00 PDT"},
		{pacific, "2027-08-04 05:30", "06:00-06:00", "Wed 2027-08-04 06:00 to Thu 2027-08-05 06:00 PDT"},
		{pacific, "2027-08-04 10:00", "14:00+72h", "Wed 2027-08-04 14:00 to Sat 2027-08-07 14:00 PDT"},
		{pacific, "2027-08-04 10:00", "yesterday 06:00-18:00", "Tue 2027-08-03 06:00-18:00 PDT"},
		{pacific, "2027-08-04 02:47", "0600-1800", "Wed 2027-08-04 06:00-18:00 PDT"},
		{pacific, "2027-08-04 02:47", "2027-08-09 1830-0600 hrs", "Mon 2027-08-09 18:30 to Tue 2027-08-10 06:00 PDT"},
		{pacific, "2027-08-04 02:47", "tomorrow 0030+90m", "Thu 2027-08-05 00:30-02:00 PDT"},
		{pacific, "2027-08-04 02:47", "2027-08-09T0600/2027-08-10T2400", "Mon 2027-08-09 06:00 to Wed 2027-08-11 00:00 PDT"},
		{pacific, "2027-08-04 02:47", "600-1800", `"600" is not a time`},
		{pacific, "2027-08-04 02:47", "0600-1860", `"1860" is not a time`},
		{pacific, "2027-03-13 20:00", "22:00-06:00", "Sat 2027-03-13 22:00 PST to Sun 2027-03-14 06:00 PDT"},
		{pacific, "2027-03-13 20:00", "22:00-02:30", "the clocks skip 02:30 on 2027-03-14"},
		{pacific, "2027-03-14 20:00", "22:00-02:30", "Sun 2027-03-14 22:00 to Mon 2027-03-15 02:30 PDT"},
		{pacific, "2027-03-14 20:00", "02:30-04:00", "Mon 2027-03-15 02:30-04:00 PDT"},
		{pacific, "2027-11-06 20:00", "06:00-06:00", "Sat 2027-11-06 06:00 PDT to Sun 2027-11-07 06:00 PST"},
		{pacific, "2027-11-06 20:00", "22:00-01:30", "twice, at 2027-11-07T01:30:00-07:00 and at 2027-11-07T01:30:00-08:00"},
		{pacific, "2027-11-07 20:00", "22:00-01:30", "Sun 2027-11-07 22:00 to Mon 2027-11-08 01:30 PST"},
		{pacific, "2027-11-06 20:00", "2027-11-07T08:45:00Z/2027-11-07T09:15:00Z", "Sun 2027-11-07 01:45 PDT to 01:15 PST"},
		{"America/Santiago", "2027-09-04 00:30", "tomorrow 06:00-18:00", "Sun 2027-09-05 06:00-18:00 -03"}, // which has no 00:30
		{"Australia/Lord_Howe", "2027-10-02 12:00", "tomorrow 02:15-06:00", "the clocks skip"},
	} {
		now := clock(t, c.zone, c.now)
		w, err := next(c.text, now)
		expect(t, c, w, err, now.Location(), c.want)
	}
}

func TestAnAmendsWindowIsOnItsBookingsDay(t *testing.T) {
	for _, c := range []struct{ now, held, text, want string }{
		{"02:47", "yesterday 22:00-06:00", "22:00-08:00", "Tue 2027-08-03 22:00 to Wed 2027-08-04 08:00 UTC"},
		{"02:47", "yesterday 22:00-06:00", "22:00-02:00", "Tue 2027-08-03 22:00 to Wed 2027-08-04 02:00 UTC"},
		{"02:47", "yesterday 22:00-06:00", "01:00-06:00", "Wed 2027-08-04 01:00-06:00 UTC"},
		{"02:47", "yesterday 22:00-06:00", "06:00-10:00", "Wed 2027-08-04 06:00-10:00 UTC"},
		{"02:47", "today 22:00-06:00", "22:00-08:00", "Wed 2027-08-04 22:00 to Thu 2027-08-05 08:00 UTC"},
		{"09:55", "today 06:00-18:00", "06:00-09:50", "Wed 2027-08-04 06:00-09:50 UTC"},
		{"09:55", "today 06:00-18:00", "22:00-08:00", "Wed 2027-08-04 22:00 to Thu 2027-08-05 08:00 UTC"},
		{"09:55", "yesterday 06:00-18:00", "07:00-17:00", "Tue 2027-08-03 07:00-17:00 UTC"},
		{"09:55", "2027-08-10T14:00-18:00", "08:00-12:00", "Tue 2027-08-10 08:00-12:00 UTC"},
		{"09:55", "2027-08-10T00:00-08:00", "22:00-08:00", "Mon 2027-08-09 22:00 to Tue 2027-08-10 08:00 UTC"},
		{"09:55", "2027-08-10T14:00-18:00", "today 14:00-18:00", "Wed 2027-08-04 14:00-18:00 UTC"},
		{"09:55", "yesterday 06:00+72h", "06:00-20:00", "name the day, as in 2027-08-03T06:00-20:00"},
	} {
		now := clock(t, "UTC", "2027-08-04 "+c.now)
		held, err := next(c.held, now)
		typed, typedErr := ParseWindow(c.text)
		if err != nil || typedErr != nil {
			t.Fatal(err, typedErr)
		}
		w, err := typed.Replacing(held, now)
		expect(t, c, w, err, time.UTC, c.want)
	}
}

func TestZone(t *testing.T) {
	for tz, want := range map[string]string{"": "UTC", ":America/Denver": "America/Denver", "PST8PDT": "PST8PDT"} {
		if zone, err := Zone(tz); err != nil || zone.String() != want {
			t.Errorf("%q is %v, %v", tz, zone, err)
		}
	}
	for _, tz := range []string{"America/Los Angeles", "PDT", "PST8PDT,M3.2.0,M11.1.0", "UTC-7", "Local", t.TempDir()} {
		if zone, err := Zone(tz); err == nil {
			t.Errorf("%q passes for %v", tz, zone)
		}
	}
}

func TestATimeOfDayWithinABooking(t *testing.T) {
	now := clock(t, "UTC", "2027-08-04 02:47")
	for _, c := range []struct{ held, text, want string }{
		{"22:00-06:00", "23:30", "2027-08-03 23:30"},
		{"22:00-06:00", "24:00", "2027-08-04 00:00"},
		{"22:00-06:00", "06:00", "2027-08-04 06:00"},
		{"22:00-06:00", "now", "2027-08-04 02:47"},
		{"22:00-06:00", "15:30", "not within"},
		{"22:00+48h", "23:30", "more than once"},
		{"22:00+48h", "today 23:30", "2027-08-04 23:30"},
	} {
		held, _ := next(c.held, now)
		moment, _ := ParseMoment(c.text)
		if got, err := moment.Within(held, now); err == nil && got.Format("2006-01-02 15:04") != c.want || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%v: got %v, %v", c, got, err)
		}
	}
}

func TestAShiftKeepsItsHoursWhenTheClocksChange(t *testing.T) {
	zone, err := time.LoadLocation("America/Los_Angeles")
	if err != nil {
		t.Fatal(err)
	}
	night := Window{time.Date(2027, 11, 5, 18, 0, 0, 0, zone), time.Date(2027, 11, 6, 6, 0, 0, 0, zone)}
	for days, hours := range map[int]float64{0: 12, 1: 13, 2: 12} {
		w, err := night.DaysLater(days, zone)
		if err != nil || w.Start.In(zone).Hour() != 18 || w.End.In(zone).Hour() != 6 || w.End.Sub(w.Start).Hours() != hours {
			t.Errorf("%d days later the shift is %s: %v", days, w.In(zone), err)
		}
	}
	early := Window{time.Date(2027, 3, 13, 2, 30, 0, 0, zone), time.Date(2027, 3, 13, 6, 0, 0, 0, zone)}
	if w, err := early.DaysLater(1, zone); err == nil {
		t.Errorf("a shift begins at a time that the clocks skip: %s", w.In(zone))
	}
}
