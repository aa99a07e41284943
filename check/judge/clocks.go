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
	began, wrong := j.began, j.wrongClock
	if began.IsZero() {
		return
	}
	within := func(t time.Time, p period) bool {
		return p.begin-clockSlack <= t.Sub(began) && t.Sub(began) <= p.end+clockSlack
	}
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
			if call := r.sends[0].Call; !slices.ContainsFunc(wrong[call.Replica], during(call).overlaps) || j.inTouch(call) {
				j.expect(trueTimes, within(e.AcceptedAt, during(call)), "%v is said to have been accepted at %v", call, e.AcceptedAt.Sub(began))
			}
		}
	}
}

// inTouch says that a call's replica is known to have had right clocks in reach, whatever its own said.
func (j *judge) inTouch(call *record.Call) bool {
	return slices.ContainsFunc(j.Steps, func(s *record.Step) bool {
		return s.Kind == record.InTouch && s.Target == call.Replica && s.Begin <= call.Begin && call.End <= s.End
	})
}

func (j *judge) gatherClocks() {
	if i := slices.IndexFunc(j.Steps, func(s *record.Step) bool { return s.Kind == record.Began }); i >= 0 {
		j.began, _ = time.Parse(time.RFC3339Nano, j.Steps[i].Target)
	}
	j.wrongClock = j.wrongClocks()
}

// clockAt gives the earliest and the latest minute that a replica may have taken for the present.
func (j *judge) clockAt(replica string, p period) record.Window {
	if slices.ContainsFunc(j.wrongClock[replica], p.overlaps) {
		return allTime
	}
	return record.Window{Start: record.MinuteOf(j.began.Add(p.begin - clockSlack)), End: record.MinuteOf(j.began.Add(p.end + clockSlack))}
}

// mayDoubtClock reports whether a replica's own clock had been set wrong by some time, or two others, which can outvote it.
func (j *judge) mayDoubtClock(replica string, by time.Duration) bool {
	others := 0
	for name, periods := range j.wrongClock {
		if periods[0].begin > by {
			continue
		}
		if others++; name == replica {
			return true
		}
	}
	return others >= 2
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
