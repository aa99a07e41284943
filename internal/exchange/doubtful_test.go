package exchange

import (
	"strings"
	"testing"
)

func TestAnIgnoredColumnThatCallsAUnitBrokenRefusesItsRow(t *testing.T) {
	for _, c := range []struct{ heading, broken, sound string }{
		{"Out of Service Y/N", "Y", "N"},
		{"Broken", "yes", "no"},
		{"Is unavailable", "TRUE", "FALSE"},
		{"OOS flag", "x", ""},
		{"Condition", "Down", "Good"},
		{"Vehicle Status", "In shop", "Available"},
		{"Remarks", "Out of service - brakes", "serviced in May"},
		{"Condition", "Needs repair", "Fair"},
		{"State", "down", "OR"},
		{"Ready", "no", "yes"},
		{"In maintenance", "yes", "no"},
		{"Maintenance", "TRUE", "2027-03-01"},
		{"Serviceable", "✗", "✓"},
		{"Remarks", "kaputt", "new pump"},
		{"Notes", "OOS", "new pump"},
	} {
		table := "id,kind,lat,lon," + c.heading + "\nT-1,tender,44,-121,"
		if _, err := readAlone(strings.NewReader(table+c.broken), nil); err == nil || !strings.Contains(err.Error(), "line 2: \""+c.heading) {
			t.Errorf("%s: %s gives %v, want a refusal that names the column", c.heading, c.broken, err)
		}
		if fleet, err := readAlone(strings.NewReader(table+c.sound), nil, strings.ToUpper(c.heading)); err != nil || fleet.Rows[0].HasService {
			t.Errorf("%s: %s gives %+v and %v, want a row that says nothing of service", c.heading, c.sound, fleet.Rows, err)
		}
	}
}

func TestAPositionIsNotReadWithoutItsSign(t *testing.T) {
	for table, want := range map[string]string{
		"id,kind,Latitude (N),Longitude (W)\nT-1,tender,44,121":   "no minus sign",
		"id,kind,lat [°S],lon\nT-1,tender,33.9,151.2":             "no minus sign",
		"id,kind,lat,lon\nT-1,tender,4°5,-121":                    "not a number",
		"id,kind,lat (WGS84),lon (deg West)\nT-1,tender,44°,-121": "",
	} {
		if _, err := readAlone(strings.NewReader(table), nil); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", table, err, want)
		}
	}
}
