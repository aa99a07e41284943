package sim

import (
	"slices"
	"strings"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/replica"
	"emberline/internal/replica/clock"
	"emberline/internal/schema"
	"emberline/internal/wire"
)

// clockTolerance is how far a time in the log may be from the true one.
const clockTolerance = 3 * time.Second

// alarmIn returns the alarm in a replica's status, unless it is rightly about its clock: that has been wrong, or two others have.
func (p *process) alarmIn(s replica.Status) string {
	if skewed := p.world.skewed; strings.HasPrefix(s.Alarm, clock.AlarmText) && (skewed[p.machine] || len(skewed) >= 2) {
		return ""
	}
	return s.Alarm
}

// checkDates holds the times in a new write to the true ones, while no clock has been wrong. The rules and
// the model both take them from the log. A retry may be dated by an earlier copy's ticket.
func (p *process) checkDates(a *accepted, came time.Time) {
	w, r := p.world, requestOf(a.Write)
	if len(w.skewed) > 0 || p.machine.stolen() {
		return
	}
	copyHas := func(fits func(accepted uint32) bool) bool {
		return slices.ContainsFunc(w.ledger.copies[a.ID+" "+r.By.Name], func(n bayou.Name) bool {
			return n != a.Name && slices.ContainsFunc(append([]*accepted{w.ledger.writes[n]}, w.ledger.twins[n]...), func(o *accepted) bool {
				return o.ID == a.ID && fits(requestOf(o.Write).Accepted)
			})
		})
	}
	if r.Urgent && copyHas(func(at uint32) bool { return at == r.Accepted }) {
		return // an express copy is dated as its ordinary one
	}
	// All clocks skip hours at once here, while links last. So a reading that was under way can be that much behind.
	if at := time.Unix(int64(r.Accepted), 0); at.Before(came.Add(-clockTolerance-w.skipped)) || at.After(a.trueTime.Add(clockTolerance)) {
		p.violate("time", "says that it accepted %s at %v, though that came at %v and it is now %v", a.ID, at, came, a.trueTime)
	}
	if r.Made != 0 && !copyHas(func(at uint32) bool { return schema.Minute(at/60) == r.Made }) {
		p.violate("time", "says that %s was made at %d, when no copy of it was accepted", a.ID, r.Made)
	}
}

// settleClocks is the operator, who sets the clocks if a status asks for that. One wrong clock beside two right ones must need nobody.
// A voter and its replacements have one name, and so count as one.
func (w *world) settleClocks(s replica.Status) {
	if !strings.HasPrefix(s.Stalled, clock.DisputeText) {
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
