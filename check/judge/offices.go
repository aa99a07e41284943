package judge

import (
	"slices"
	"time"

	"check/record"
)

// failoverLimit is that of promise 83, and nothing is added to it.
const failoverLimit = 10 * time.Second

// judgeDrills looks at each loss of an office in a cluster that was otherwise well.
func (j *judge) judgeDrills() {
	for i, drill := range j.Steps {
		if drill.Kind != record.Drill {
			continue
		}
		lost, back := period{never, 0}, never
		for _, s := range j.Steps[i+1:] {
			if s.Target != drill.Target && j.replicas[s.Target].Site != drill.Target {
				continue
			} else if s.Kind == "kill" || s.Kind == "cut" {
				lost = period{min(lost.begin, s.Begin), max(lost.end, s.End)}
			} else if s.Kind == "start" || s.Kind == "heal" {
				back = s.End
				break
			}
		}
		if back != never {
			j.judgeFailover(drill.Target, lost)
			j.judgeRejoining(drill.Target, back)
		}
	}
}

// firstPoll gives the time from t until a voter's status suits.
func (j *judge) firstPoll(t record.Time, suits func(record.Replica, *record.Status) bool) record.Time {
	took := never
	for _, replica := range j.Replicas {
		for _, call := range j.polls[replica.Name] {
			if replica.Voter() && call.Begin > t && suits(replica, call.Status) {
				took = min(took, call.End-t)
			}
		}
	}
	return took
}

// judgeFailover demands that the other office commits a write which was first sent after the loss.
func (j *judge) judgeFailover(office string, lost period) {
	took := j.firstPoll(lost.begin, func(r record.Replica, s *record.Status) bool { return r.Site != office && s.Commit > j.reach(lost.end) })
	if j.expect(goesOn, took <= failoverLimit, "%s was lost at %.3f s, and the other office committed nothing new for %.1f s", office, lost.begin.Seconds(), took.Seconds()) {
		j.met["seconds to go on without an office"] = max(j.met["seconds to go on without an office"], int(took.Seconds())+1)
	}
}

func (j *judge) judgeRejoining(office string, back record.Time) {
	other := j.Replicas[slices.IndexFunc(j.Replicas, func(r record.Replica) bool { return r.Voter() && r.Site != office })].Site
	took := j.firstPoll(back, func(r record.Replica, s *record.Status) bool {
		return r.Site == office && s.OutlivesEach(office, other)
	})
	j.expect(rejoins, took <= settleLimit, "%s came back at %.3f s, and for %.1f s it could not have gone on without %s", office, back.Seconds(), took.Seconds(), other)
}
