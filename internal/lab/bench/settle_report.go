package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"emberline/client"
)

// SettleReport holds the figures of Settle.
type SettleReport struct {
	About
	Returning    int     `json:"returning"`
	Backlog      int     `json:"backlog"`
	BacklogSpanH float64 `json:"backlog_span_h"`
	Missed       int     `json:"missed"`
	Truncated    bool    `json:"truncated_past_camp"`
	Rate         int     `json:"rate"`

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
	var needed uint64
	for r := range s.ledger.all {
		if r.acked && r.at < s.healed {
			needed = max(needed, r.fate.commit)
		}
	}
	settled, err := s.monitor.reached(running, func(p progress) bool { return p.commit >= needed })
	if err != nil {
		return fmt.Errorf("settling takes commit %d: %w", needed, err)
	}

	r := &s.report
	r.Checked = audit.Checked
	r.SettleS = seconds(settled - s.healed)
	r.Finals = s.others.timings.dueIn(s.healed, settled).finals()
	r.Answers = s.camp.timings.dueIn(s.healed, settled).answers()
	if s.variant.ReturningLink != "" {
		r.Before = new(s.others.timings.dueIn(s.healed-calmBefore, s.healed).finals())
	}
	if r.Thrash != nil {
		r.Thrash.Answers = s.camp.timings.dueIn(r.Thrash.from, r.Thrash.to).answers()
	}
	s.reportLinks(audit, settled)
	s.reportStanding(audit)
	return s.monitor.writeTimeline(s.away[0], s.healed, settled)
}

// reportLinks counts a write as having crossed once the camp serves its commit:
// upward if the camp made it, and otherwise downward.
func (s *absenceRun) reportLinks(audit *audit, settled time.Duration) {
	r := &s.report
	served := map[string]uint64{}
	for _, camp := range s.away {
		_, served[camp] = s.monitor.commitsAt(s.at(camp), settled)
		link := s.monitor.carriedAt(camp, settled).since(s.linksAtHeal[camp])
		r.UpBytes += link.up
		r.DownBytes += link.down
		r.LinkFloorS = max(r.LinkFloorS, ratio(8*link.up, s.awayLink.UpBits), ratio(8*link.down, s.awayLink.DownBits))
	}
	for _, f := range audit.fates {
		for camp, commit := range served {
			switch {
			case f.commit <= s.position || f.commit > commit:
			case f.first.replica.Site == camp:
				r.UpWrites++
			default:
				r.DownWrites++
			}
		}
	}
	r.UpBytesPerWrite, r.DownBytesPerWrite = ratio(r.UpBytes, r.UpWrites), ratio(r.DownBytes, r.DownWrites)
}
