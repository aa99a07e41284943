package bench

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"
)

const (
	timelineStep   = 100 * time.Millisecond
	timelineHeader = "seconds,up_bytes,down_bytes,office_commit,camp_commit,camp_tentative,camp_received,camp_unanswered"
)

// A Sample is one row of the CSV that --timeline writes about a camp.
type Sample struct {
	Seconds            float64
	UpBytes, DownBytes uint64 // since the first row
	OfficeCommit       uint64 // the highest
	CampCommit         uint64 // the lowest
	CampTentative      int    // the longest tail
	CampReceived       uint64 // the lowest commit that is there, served or not
	CampUnanswered     int    // the most tentative writes that have neither a commit nor a receipt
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
		tentative, received, unanswered := 0, uint64(math.MaxUint64), 0
		for _, r := range replicas {
			p := m.progressAt(r, at)
			tentative, received, unanswered = max(tentative, p.tentative), min(received, p.received), max(unanswered, p.unanswered)
		}
		fmt.Fprintf(csv, "%.1f,%d,%d,%d,%d,%d,%d,%d\n", (at - from).Seconds(), link.up, link.down, officeCommit, campCommit, tentative, received, unanswered)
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
		_, err := fmt.Sscanf(lines.Text(), "%f,%d,%d,%d,%d,%d,%d,%d", &s.Seconds, &s.UpBytes, &s.DownBytes, &s.OfficeCommit, &s.CampCommit, &s.CampTentative, &s.CampReceived, &s.CampUnanswered)
		if err != nil {
			return nil, fmt.Errorf("line %d of the timeline: %w", len(samples)+2, err)
		}
		samples = append(samples, s)
	}
	return samples, lines.Err()
}
