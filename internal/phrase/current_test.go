package phrase

import (
	"testing"
	"time"

	"emberline/client"
)

func TestAShiftThatIsOverGivesAnAmendNoDay(t *testing.T) {
	hour := func(h int) time.Time { return time.Date(2027, time.August, 3, h, 0, 0, 0, time.UTC) }
	slots := []client.Slot{{Start: hour(33), End: hour(42)}, {Start: hour(6), End: hour(12)}, {Start: hour(30), End: hour(33)}}
	for now, start := range map[int]int{11: 6, 12: 30, 35: 30, 50: 6} {
		if got := Current(slots, hour(now)); got != (Window{hour(start), hour(42)}) {
			t.Errorf("at hour %d: %s", now, got.In(time.UTC))
		}
	}
}
