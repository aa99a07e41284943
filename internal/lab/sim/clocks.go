package sim

import (
	"strings"
	"time"

	"emberline/internal/replica"
	"emberline/internal/wire"
)

// alarmIn returns the alarm in a replica's status, unless it is rightly about its clock: that has been wrong, or two others have.
func (p *process) alarmIn(s replica.Status) string {
	if skewed := p.world.skewed; strings.HasPrefix(s.Alarm, replica.ClockAlarm) && (skewed[p.machine] || len(skewed) >= 2) {
		return ""
	}
	return s.Alarm
}

// settleClocks is the operator, who sets the clocks if a status asks for that. One wrong clock beside two right ones must need nobody.
// A voter and its replacements have one name, and so count as one.
func (w *world) settleClocks(s replica.Status) {
	if !strings.HasPrefix(s.Stalled, replica.ClocksDiffer) {
		return
	}
	var wrong []*machine
	right := map[string]bool{}
	for _, m := range w.machines {
		if m.role == wire.Laptop {
			continue
		} else if m.wallError.Abs() < time.Minute/2 {
			right[m.name] = true
		} else {
			wrong = append(wrong, m)
		}
	}
	if len(wrong) > 1 || len(right) < 2 {
		for _, m := range wrong {
			m.wallError = 0
		}
	}
}
