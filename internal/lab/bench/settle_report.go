package bench

import (
	"context"
	"slices"

	"emberline/client"
)

// SettleReport holds the figures of Settle.
type SettleReport struct {
	About
	Returning    int           `json:"returning"`
	Backlog      int           `json:"backlog"` // the mean
	BacklogSpanH float64       `json:"backlog_span_h"`
	Missed       int           `json:"missed"`
	Truncated    bool          `json:"truncated_past_camp"`
	Rate         int           `json:"rate"`
	Camps        []*CampReport `json:"camps"`

	Phases Phases            `json:"phases"`
	Stages map[string]Stages `json:"us_per_commit,omitzero"`

	Checked
	Standing
	Rig
	Finals  // at the other sites
	Answers // at the returning camp
	Heard

	Before  *Finals       `json:"before,omitzero"` // at the other sites, while the camp was away
	Thrash  *ThrashReport `json:"thrash,omitzero"`
	Join    *JoinReport   `json:"join,omitzero"`
	OutageS float64       `json:"outage_s,omitzero"` // the part of settle_s that drops took
	*Resent
	Pages     *PhonesReport `json:"pages,omitzero"`
	Killed    []string      `json:"killed,omitzero"` // voters
	FailoverS float64       `json:"failover_s,omitzero"`

	SetUpS              float64             `json:"set_up_s"`
	SetUpCPUS           float64             `json:"set_up_cpu_s"` // of the replicas and the generator
	Roles               map[string]RoleCost `json:"roles"`
	LaptopCPUPerMillion float64             `json:"laptop_cpu_s_per_million"`

	RedoPerWrite     float64 `json:"redo_per_write"`
	RedoWorstAt      string  `json:"redo_worst_at"`
	CampRedoPerWrite float64 `json:"camp_redo_per_write"`

	UpBytes           uint64  `json:"up_bytes"`
	DownBytes         uint64  `json:"down_bytes"`
	UpWrites          uint64  `json:"up_writes"`
	DownWrites        uint64  `json:"down_writes"`
	UpBytesPerWrite   float64 `json:"up_bytes_per_write"`
	DownBytesPerWrite float64 `json:"down_bytes_per_write"`
	LinkFloorS        float64 `json:"link_floor_s"`
	QuietS            float64 `json:"quiet_s"`
	SettleS           float64 `json:"settle_s"`
}

func (s *absenceRun) counters(ctx context.Context) (map[*replica]client.Status, error) {
	replicas := s.running()
	all, err := statuses(ctx, replicas)
	counters := map[*replica]client.Status{}
	for i, r := range replicas {
		counters[r] = all[i]
	}
	return counters, err
}

func (s *absenceRun) reportRedo(before, after map[*replica]client.Status) {
	for _, r := range s.running() {
		start, end := before[r], after[r]
		if r.restarted {
			start = client.Status{} // the tail that it loaded is in its new count
		}
		redo := ratio(end.Executions-start.Executions, uint64(start.Tentative)+end.TentativeSeen-start.TentativeSeen)
		if redo > s.report.RedoPerWrite {
			s.report.RedoPerWrite, s.report.RedoWorstAt = redo, r.Name
		}
		if slices.Contains(s.away, r.Site) {
			s.report.CampRedoPerWrite = max(s.report.CampRedoPerWrite, redo)
		}
	}
}

// conclude checks the run, and works out when it had settled and what that cost.
func (s *absenceRun) conclude(ctx context.Context) error {
	running := filter(s.monitor.watched, func(r *replica) bool { return !r.killed })
	if err := s.revive(ctx); err != nil {
		return err
	}
	audit, err := s.check(ctx)
	if err != nil {
		return err
	}
	settled, err := s.reportSettling(running)
	if err != nil {
		return err
	}

	r := &s.report
	r.Checked = audit.Checked
	r.sumUpUrgent(&s.ledger)
	r.SettleS = seconds(settled - s.healed)
	r.Finals = s.others.timings.dueIn(s.healed, settled).finals()
	r.Answers = s.camp.timings.dueIn(s.healed, settled).answers()
	r.Pages = s.phones.report(s.healed, settled, s.camp.timings.dueIn(s.healed, settled))
	if len(r.Killed) > 0 {
		r.FailoverS = seconds(s.monitor.longestGap(s.struck, settled))
	}
	if len(s.variant.ReturningLink) > 0 {
		r.Before = new(s.others.timings.dueIn(s.healed-s.size.idle, s.healed).finals())
	}
	if r.Thrash != nil {
		r.Thrash.Answers = s.camp.timings.dueIn(r.Thrash.from, r.Thrash.to).answers()
	}
	s.reportLinks(settled)
	s.reportStanding(audit)
	return s.monitor.writeTimeline(s.away[0], s.healed, settled)
}

// reportCosts takes what was used until the given statuses were read.
func (s *absenceRun) reportCosts(from, to usage, primary *replica, after map[*replica]client.Status) {
	spent := from.own
	for _, c := range from.replicas {
		spent += c.cpuSeconds
	}
	s.report.SetUpS, s.report.SetUpCPUS = seconds(from.at), round(spent)
	s.report.Roles = costByRole(from, to, primary, s.away)
	laptops := filter(s.at(s.away...), func(r *replica) bool { return r.Role == "laptop" })
	s.report.LaptopCPUPerMillion, _ = medianAndWorst(laptops, func(r *replica) float64 {
		return ratio(1e6*to.spent(from, r), after[r].Commit-s.position)
	})
}
