package judge

import (
	"slices"
	"time"

	"check/record"
)

// clockSlack allows for whole seconds, and for what the primary last heard of the others' clocks.
const clockSlack = 4 * time.Second

// judgeClocks holds the log's times to the true ones, since results turn on them.
// Of the voters and camp servers, one may have a wrong clock without effect.
func (j *judge) judgeClocks() {
	i := slices.IndexFunc(j.Steps, func(s *record.Step) bool { return s.Kind == record.Began })
	if i < 0 {
		return
	}
	began, _ := time.Parse(time.RFC3339Nano, j.Steps[i].Target)
	within := func(t time.Time, p period) bool {
		return p.begin-clockSlack <= t.Sub(began) && t.Sub(began) <= p.end+clockSlack
	}
	wrong := j.wrongClocks()
	for _, e := range j.log {
		possible, faulty := period{e.sent, e.read}, 0
		for name, periods := range wrong {
			if j.replicas[name].Role != "laptop" && slices.ContainsFunc(periods, possible.overlaps) {
				faulty++
			}
		}
		if faulty < 2 {
			j.expect(trueTimes, within(e.CommittedAt, possible), "commit %d has the time %v, which is not within %v of the run", e.Commit, e.CommittedAt.Sub(began), possible)
		}
		if r := e.request; e.Write != nil && r != nil && len(r.sends) == 1 && r.sends[0].OK() {
			if call := r.sends[0].Call; !slices.ContainsFunc(wrong[call.Replica], during(call).overlaps) {
				j.expect(trueTimes, within(e.AcceptedAt, during(call)), "%v is said to have been accepted at %v", call, e.AcceptedAt.Sub(began))
			}
		}
	}
}

// wrongClocks gives, by replica, the time from each setting of its clock until others have heard of its next start.
func (j *judge) wrongClocks() map[string][]period {
	const heardWithin = 30 * time.Second
	wrong := map[string][]period{}
	for _, call := range j.Calls {
		if call.Route != record.PutClock {
			continue
		}
		p := period{call.Begin, never}
		if i := slices.IndexFunc(j.faults.down[call.Replica], func(down period) bool { return down.begin > call.End }); i >= 0 {
			p.end = j.faults.down[call.Replica][i].begin + heardWithin
		}
		wrong[call.Replica] = append(wrong[call.Replica], p)
	}
	return wrong
}
