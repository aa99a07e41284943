package chart

import (
	"strings"
	"testing"

	"emberline/internal/lab/bench"
)

func TestScaleDrawsBothKindsOfHistory(t *testing.T) {
	reports, err := ReadReports(strings.NewReader(`
		{"benchmark": "surge", "replicas": 56, "history": 2000000, "cores_per_replica": 0.1, "rss_mb": 100, "disk_mb": 60}
		{"benchmark": "surge", "replicas": 600, "history": 2000000, "cancelled": 4000000, "rss_mb": 200, "disk_mb": 300}
	`))
	if err != nil {
		t.Fatal(err)
	}
	var svg strings.Builder
	if err := Scale(&svg, reports, reports); err != nil {
		t.Fatal(err)
	}
	for _, label := range []string{"all are live bookings", "2 million are"} {
		if !strings.Contains(svg.String(), label) {
			t.Errorf("no series is called %q", label)
		}
	}
}

func TestReturnDrawsATimeline(t *testing.T) {
	timeline, err := bench.ReadTimeline(strings.NewReader(`seconds,up_bytes,down_bytes,office_commit,camp_commit,camp_tentative,camp_received,camp_unanswered
0.0,0,0,1300000,300000,200000,300000,200000
10.4,2000000,9000000,1550000,1549000,69,1549500,60
`))
	want := bench.Sample{Seconds: 10.4, UpBytes: 2e6, DownBytes: 9e6, OfficeCommit: 1_550_000, CampCommit: 1_549_000, CampTentative: 69, CampReceived: 1_549_500, CampUnanswered: 60}
	if err != nil || len(timeline) != 2 || timeline[1] != want {
		t.Fatalf("read %+v, %v", timeline, err)
	}
	var svg strings.Builder
	if err := Return(&svg, timeline); err != nil || !strings.Contains(svg.String(), "behind the offices") {
		t.Errorf("%v, after:\n%s", err, &svg)
	}
}

func TestAFailedRunIsNotDrawn(t *testing.T) {
	if _, err := ReadReports(strings.NewReader(`{"error": "a write was lost"}`)); err == nil {
		t.Error("it was read")
	}
}
