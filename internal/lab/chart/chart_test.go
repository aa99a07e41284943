package chart

import (
	"strings"
	"testing"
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

func TestAFailedRunIsNotDrawn(t *testing.T) {
	if _, err := ReadReports(strings.NewReader(`{"error": "a write was lost"}`)); err == nil {
		t.Error("it was read")
	}
}
