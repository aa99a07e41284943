package bench

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

const (
	timelineStep   = 100 * time.Millisecond
	timelineHeader = "seconds,up_bytes,down_bytes,office_commit,camp_commit,camp_tentative"
)

// A Sample is one row of the CSV that --timeline writes about a camp.
type Sample struct {
	Seconds            float64
	UpBytes, DownBytes uint64 // since the first row
	OfficeCommit       uint64 // the highest
	CampCommit         uint64 // the lowest
	CampTentative      int    // the longest tail
}

// writeTimeline writes the file of --timeline, about one watched camp.
func (m *monitor) writeTimeline(camp string, from, to time.Duration) error {
	if m.h.opts.Timeline == "" {
		return nil
	}
	csv := bytes.NewBufferString(timelineHeader + "\n")
	voters, base := filter(m.watched, (*replica).office), m.carriedAt(camp, from)
	replicas := filter(m.watched, func(r *replica) bool { return r.Site == camp })
	for at := from; at < to+timelineStep; at += timelineStep {
		link := m.carriedAt(camp, at).since(base)
		_, officeCommit := m.commitsAt(voters, at)
		campCommit, _ := m.commitsAt(replicas, at)
		tentative := 0
		for _, r := range replicas {
			tentative = max(tentative, m.progressAt(r, at).tentative)
		}
		fmt.Fprintf(csv, "%.1f,%d,%d,%d,%d,%d\n", (at - from).Seconds(), link.up, link.down, officeCommit, campCommit, tentative)
	}
	return os.WriteFile(m.h.opts.Timeline, csv.Bytes(), 0o644)
}

// ReadTimeline reads the file of --timeline.
func ReadTimeline(r io.Reader) (samples []Sample, err error) {
	lines := bufio.NewScanner(r)
	if !lines.Scan() || lines.Text() != timelineHeader {
		return nil, errors.Join(lines.Err(), errors.New("this is not a file from --timeline"))
	}
	for lines.Scan() {
		var s Sample
		_, err := fmt.Sscanf(lines.Text(), "%f,%d,%d,%d,%d,%d", &s.Seconds, &s.UpBytes, &s.DownBytes, &s.OfficeCommit, &s.CampCommit, &s.CampTentative)
		if err != nil {
			return nil, fmt.Errorf("line %d of the timeline: %w", len(samples)+2, err)
		}
		samples = append(samples, s)
	}
	return samples, lines.Err()
}
