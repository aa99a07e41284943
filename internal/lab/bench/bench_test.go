package bench

import (
	"encoding/json"
	"testing"

	"emberline/client"
	"emberline/internal/lab/cluster/clustertest"
)

// requireFigures checks that a report has some fields under their fixed names,
// and that something was measured for each.
func requireFigures(t *testing.T, report any, names ...string) {
	t.Helper()
	encoded, err := json.Marshal(report)
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%s", encoded)
	var fields map[string]any
	if err := json.Unmarshal(encoded, &fields); err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if figure, ok := fields[name].(float64); !ok || figure <= 0 {
			t.Errorf("%s is %v", name, fields[name])
		}
	}
}

func TestSmoke(t *testing.T) {
	if testing.Short() {
		t.Skip("starts real replicas")
	}
	binary, err := clustertest.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	smoke := func(t *testing.T) Options {
		return Options{Size: "smoke", Seed: 1, Binary: binary, Dir: t.TempDir(), Progress: t.Output()}
	}

	t.Run("settle", func(t *testing.T) {
		t.Parallel()
		report, err := Settle(t.Context(), SettleOptions{Options: smoke(t)})
		if err != nil {
			t.Fatal(err)
		}
		requireFigures(t, report, "settle_s", "link_floor_s", "up_bytes_per_write", "down_bytes_per_write",
			"camp_final_p99_ms", "office_final_p99_ms", "ack_p99_ms", "redo_per_write", "changed_results", "quiet_s",
			"blind_changed_pct", "connected_rejected_pct")
		if !report.Truncated {
			t.Error("the others had not truncated past the camp")
		}
	})
	t.Run("seasons", func(t *testing.T) {
		t.Parallel()
		report, err := Seasons(t.Context(), SeasonsOptions{Options: smoke(t), Seasons: 1})
		if err != nil {
			t.Fatal(err)
		}
		requireFigures(t, report.Seasons[0].Archived, "rss_mb", "disk_mb", "start_s", "first_sync_s", "first_sync_mb")
	})
	t.Run("holds", func(t *testing.T) {
		t.Parallel()
		report, err := Settle(t.Context(), SettleOptions{Options: smoke(t), Holds: true})
		if err != nil {
			t.Fatal(err)
		}
		requireFigures(t, report, "held", "blind_covered_pct", "blind_changed_pct", "connected_rejected_pct", "hold_idle_pct")
		if broken := report.CoveredBroken; broken[""]+broken[client.BreachGap]+broken[client.BreachReleased] > 0 {
			t.Errorf("covered results were broken by %v", broken)
		}
	})
	t.Run("surge", func(t *testing.T) {
		t.Parallel()
		report, err := Surge(t.Context(), SurgeOptions{Options: smoke(t)})
		if err != nil {
			t.Fatal(err)
		}
		requireFigures(t, report, "commits_per_s", "ack_p99_ms", "camp_final_p99_ms", "office_final_p99_ms",
			"failover_s", "cores_per_replica", "rss_mb", "disk_mb", "quiet_s")
	})
	t.Run("memory", func(t *testing.T) {
		t.Parallel()
		report, err := Memory(t.Context(), MemoryOptions{Options: smoke(t), Mixed: 2000})
		if err != nil {
			t.Fatal(err)
		}
		requireFigures(t, report, "live_bookings", "laptop_disk_mb")
		requireFigures(t, report.Followed, "rss_mb", "worst_rss_mb")
		requireFigures(t, report.Restart, "serves_reads_s")
	})
	t.Run("restart", func(t *testing.T) {
		t.Parallel()
		report, err := Restart(t.Context(), smoke(t))
		if err != nil {
			t.Fatal(err)
		}
		requireFigures(t, report.InCamp, "takes_writes_s", "serves_reads_s")
		requireFigures(t, report.Alone, "takes_writes_s", "serves_reads_s")
	})
}
