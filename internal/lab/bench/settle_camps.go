package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"emberline/internal/lab/link"
)

// CampReport describes the return of one camp. All times count from the moment that the links return.
type CampReport struct {
	Camp        string  `json:"camp"`
	Link        string  `json:"link"`
	Backlog     int     `json:"backlog"`
	FloorS      float64 `json:"floor_s"`
	LastResultS float64 `json:"last_result_s"`
	// CaughtUpS ends when all its replicas serve its own writes and those of the sites that stayed. No other
	// camp's backlog is needed for that, as it is for SettledS.
	CaughtUpS float64 `json:"caught_up_s"`
	SettledS  float64 `json:"settled_s"`

	link link.Profile
}

// planCamps gives each returning camp its backlog and its link. The last of a list holds for all further camps.
func (o SettleOptions) planCamps(size size) ([]*CampReport, error) {
	camps := make([]*CampReport, max(1, o.Returning))
	if max(len(o.Backlog), len(o.ReturningLink)) > len(camps) {
		return nil, fmt.Errorf("--backlog and --returning-link can't list more than the %d camps of --returning", len(camps))
	}
	for i := range camps {
		c := &CampReport{Backlog: nth(o.Backlog, i, size.backlog), Link: nth(o.ReturningLink, i, cmp.Or(o.Link, "geo"))}
		if c.Backlog < 0 {
			return nil, fmt.Errorf("--backlog can't be %d", c.Backlog)
		}
		var err error
		if c.link, err = o.linkNamed(c.Link); err != nil {
			return nil, err
		}
		camps[i] = c
	}
	return camps, nil
}

func nth[T any](list []T, i int, otherwise T) T {
	if len(list) == 0 {
		return otherwise
	}
	return list[min(i, len(list)-1)]
}

// returner returns nil for a site that has stayed.
func (s *absenceRun) returner(site string) *CampReport {
	if i := slices.Index(s.away, site); i >= 0 {
		return s.returners[i]
	}
	return nil
}

// shapeReturners gives the returning camps their links, with another uplink if that is not zero.
func (s *absenceRun) shapeReturners(upBits int64) error {
	return each(s.returners, func(c *CampReport) error {
		p := c.link
		p.UpBits = cmp.Or(upBits, p.UpBits)
		return s.lab.SetLink(c.Camp, p)
	})
}

// reportSettling works out from the log when each camp had settled, and returns when the given replicas all had.
func (s *absenceRun) reportSettling(running []*replica) (settled time.Duration, err error) {
	last := map[*replica]uint64{}
	for r := range s.ledger.all {
		if r.acked && r.at < s.healed && r.fate.commit > last[r.replica] {
			last[r.replica] = r.fate.commit
		}
	}
	var all uint64
	own := map[*CampReport]uint64{}
	for r, commit := range last {
		c := s.returner(r.Site)
		all, own[c] = max(all, commit), max(own[c], commit)
	}
	serving := func(replicas []*replica, needed uint64) time.Duration {
		at, missed := s.monitor.reached(replicas, func(p progress) bool { return p.commit >= needed })
		if missed != nil {
			err = fmt.Errorf("settling takes commit %d: %w", needed, missed)
		}
		return at
	}
	for _, c := range s.returners {
		camp := filter(running, func(r *replica) bool { return r.Site == c.Camp })
		c.CaughtUpS, c.SettledS = seconds(serving(camp, max(own[c], own[nil]))-s.healed), seconds(serving(camp, all)-s.healed)
	}
	settled = serving(running, all)
	s.reportPhases(own, all, settled)
	return settled, err
}

// reportLinks counts a write as having crossed once the camp serves its commit:
// upward if the camp made it, and otherwise downward.
func (s *absenceRun) reportLinks(settled time.Duration) {
	commits := map[string][]uint64{} // by the site that made the write
	for r := range s.ledger.all {
		if r == r.fate.first && r.fate.commit > s.position {
			commits[r.replica.Site] = append(commits[r.replica.Site], r.fate.commit)
		}
	}
	for _, made := range commits {
		slices.Sort(made)
	}
	r := &s.report
	for _, c := range s.returners {
		link := s.monitor.carriedAt(c.Camp, settled).since(s.linksAtHeal[c.Camp])
		c.FloorS = max(ratio(8*link.up, c.link.UpBits), ratio(8*link.down, c.link.DownBits))
		r.UpBytes, r.DownBytes, r.LinkFloorS = r.UpBytes+link.up, r.DownBytes+link.down, max(r.LinkFloorS, c.FloorS)
		_, served := s.monitor.commitsAt(s.at(c.Camp), settled)
		for site, made := range commits {
			if crossed, _ := slices.BinarySearch(made, served+1); site == c.Camp {
				r.UpWrites += uint64(crossed)
			} else {
				r.DownWrites += uint64(crossed)
			}
		}
	}
	r.UpBytesPerWrite, r.DownBytesPerWrite = ratio(r.UpBytes, r.UpWrites), ratio(r.DownBytes, r.DownWrites)
}
