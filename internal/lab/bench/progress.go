package bench

import (
	"slices"
	"time"
)

// Progress says when half of some sites or machines had finished a phase, when nine in ten had, and when the last had.
type Progress struct {
	HalfS float64 `json:"half_s"`
	MostS float64 `json:"p90_s"`
	LastS float64 `json:"last_s"`
}

func progressOver(ends []time.Duration, start time.Duration) Progress {
	if len(ends) == 0 {
		return Progress{}
	}
	sorted := slices.Sorted(slices.Values(ends))
	at := func(percent int) float64 { return seconds(sorted[(len(sorted)*percent-1)/100] - start) }
	return Progress{at(50), at(90), at(100)}
}

// Phases says where the time of a return has gone. Each is over the returning camps.
type Phases struct {
	Linked   Progress `json:"linked"`         // its server has the first commit that it lacked
	Missed   Progress `json:"missed_commits"` // its server has all that had committed when the link returned
	Own      Progress `json:"own_committed"`  // the voters have committed its backlog
	Told     Progress `json:"own_results"`    // its crews have read their last result
	Received Progress `json:"received"`       // its server has all that settling takes
	Settled  Progress `json:"settled"`
	// ByTheSecond is the commits that the voters made in each second.
	ByTheSecond []uint64 `json:"commits_by_second"`
	// OfficeP99 is the offices' p99 to a final result in each second.
	OfficeP99 []float64 `json:"office_final_p99_ms_by_second"`
}

// reportPhases takes the last commit of each camp's backlog, and the last of all.
func (s *absenceRun) reportPhases(own map[*CampReport]uint64, all uint64, settled time.Duration) {
	voters := filter(s.monitor.watched, (*replica).office)
	_, missed := s.monitor.commitsAt(voters, s.healed)
	over := func(end func(*CampReport) time.Duration) Progress {
		var ends []time.Duration
		for _, c := range s.returners {
			ends = append(ends, max(s.healed, end(c)))
		}
		return progressOver(ends, s.healed)
	}
	received := func(commit uint64) Progress {
		return over(func(c *CampReport) time.Duration { return s.monitor.firstHeld(s.at(c.Camp), commit) })
	}
	after := func(seconds float64) time.Duration { return s.healed + time.Duration(seconds*float64(time.Second)) }
	s.report.Phases = Phases{
		Linked: received(s.position + 1), Missed: received(missed), Received: received(all),
		Own:         over(func(c *CampReport) time.Duration { return s.monitor.firstHeld(voters, own[c]) }),
		Told:        over(func(c *CampReport) time.Duration { return after(c.LastResultS) }),
		Settled:     over(func(c *CampReport) time.Duration { return after(c.SettledS) }),
		ByTheSecond: s.monitor.commitsBySecond(voters, s.healed, settled),
		OfficeP99:   s.others.timings.officeP99BySecond(s.healed, settled),
	}
}

// firstHeld returns when any of some replicas was first seen to have a commit, served or not.
func (m *monitor) firstHeld(replicas []*replica, commit uint64) (at time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range replicas {
		series := m.progress[r]
		if i := slices.IndexFunc(series, func(p progress) bool { return max(p.commit, p.received) >= commit }); i >= 0 && (at == 0 || series[i].at < at) {
			at = series[i].at
		}
	}
	return at
}

func (m *monitor) commitsBySecond(voters []*replica, from, to time.Duration) (commits []uint64) {
	for at := from; at < to; at += time.Second {
		_, before := m.commitsAt(voters, at)
		_, after := m.commitsAt(voters, at+time.Second)
		commits = append(commits, after-min(before, after))
	}
	return commits
}
