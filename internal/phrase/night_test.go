package phrase

import (
	"testing"
	"time"
)

func TestANightShiftKeepsItsLength(t *testing.T) {
	zone, _ := time.LoadLocation("America/Los_Angeles")
	for text, now := range map[string]time.Time{
		"22:00/tomorrow 06:00": time.Date(2027, 8, 3, 8, 0, 0, 0, zone),
		"22:00+8h":             time.Date(2027, 11, 6, 20, 0, 0, 0, zone), // the clocks go back that night
	} {
		typed, _ := ParseWindow(text)
		first, _ := typed.Next(now)
		if w, err := typed.DaysLater(first, 1, zone); err != nil || w.End.Sub(w.Start) != 8*time.Hour {
			t.Errorf("the second night of %s is %s, %v", text, w.In(zone), err)
		}
	}
}
