package bench

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/cluster/clustertest"
	"emberline/internal/long"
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

func TestAQuickRefusalIsAMiss(t *testing.T) {
	var all timings
	for i := range 100 {
		all = append(all, timing{kind: ack, done: time.Millisecond, missed: i < 2}, timing{kind: read, done: time.Millisecond, missed: i < 3})
	}
	got := all.answers()
	if got.AckP99MS != 1 || got.ReadP99MS != 1 || got.StrictAckP99MS != 30_000 || got.StrictReadP99MS != 30_000 || got.PendingAcks != 2 || got.RefusedReads != 3 {
		t.Errorf("got %+v", got)
	}
}

func TestEveryOfficeClientHasAHomeInAnotherOffice(t *testing.T) {
	var voters []*replica
	for _, site := range "aaabb" {
		voters = append(voters, &replica{Replica: cluster.Replica{Site: string(site)}})
	}
	for i, r := range voters {
		if homes := homesOf(r, voters); homes[0] != r || !slices.ContainsFunc(homes[:], func(home *replica) bool { return home.Site != r.Site }) {
			t.Errorf("the clients of voter %d can't outlive its office", i+1)
		}
	}
}

func TestARunWaitsOutAHandover(t *testing.T) {
	var asked atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var status client.Status
		if asked.Add(1) > 2 {
			status.Primary = "voter-1"
		}
		w.Header().Set(client.ReleaseHeader, "0.4.0")
		json.NewEncoder(w).Encode(status)
	}))
	defer server.Close()
	voter := &replica{Replica: cluster.Replica{Name: "voter-1", Role: "voter"}, api: client.New(client.Config{URLs: []string{server.URL}})}
	if primary, err := (&harness{replicas: []*replica{voter}, started: time.Now()}).primary(t.Context()); primary != voter {
		t.Errorf("it finds no primary: %v", err)
	}
}

func TestBadOptionsAreRefusedBeforeAnythingStarts(t *testing.T) {
	for want, opts := range map[string]SettleOptions{
		"can't list more": {Backlog: []int{1, 2}},
		"can't be -1":     {Returning: 2, Backlog: []int{1, -1}},
		"unknown link":    {ReturningLink: []string{"pigeon"}},
		"unknown mix":     {Options: Options{Variant: Variant{MixName: "calm"}}},
		"negative":        {Phones: -1},
		"leave out":       {KillPrimary: true, LoseOffice: true},
		"not empty":       {Record: "."},
	} {
		opts.Size = "smoke"
		if _, err := Settle(t.Context(), opts); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("wanted %q, and got %v", want, err)
		}
	}
}

func TestSmoke(t *testing.T) {
	if !long.Sweeps() {
		t.Skip("starts real replicas")
	}
	binary, err := clustertest.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	smoke := func(t *testing.T) Options {
		return Options{Size: "smoke", Seed: 1, Binary: binary, Dir: t.TempDir(), Progress: t.Output()}
	}

	t.Run("trucks", func(t *testing.T) {
		t.Parallel()
		opts := TrucksOptions{Options: smoke(t), Duration: 8 * time.Second, Dark: 4000}
		opts.Trucks = 5
		report, err := Trucks(t.Context(), opts)
		if err != nil {
			t.Fatal(err)
		}
		requireFigures(t, report, "truck_final_p99_ms", "finals_again_s", "idle_mb_per_day", "own_results_s", "settle_s", "offices_floor_s", "checked_commits")
	})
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
	t.Run("all camps", func(t *testing.T) {
		t.Parallel()
		opts := SettleOptions{Options: smoke(t), Returning: 2, Backlog: []int{3000, 300}, ReturningLink: []string{"geo", "leo"}, LoseOffice: true, Record: t.TempDir()}
		opts.MixName, opts.Laptops = "bad-day", 1
		report, err := Settle(t.Context(), opts)
		if err != nil {
			t.Fatal(err)
		}
		requireFigures(t, report, "settle_s", "failover_s", "laptop_cpu_s_per_million", "ack_p99_strict_ms")
		for i, camp := range report.Camps {
			requireFigures(t, camp, "floor_s", "last_result_s", "caught_up_s", "settled_s")
			if camp.Backlog != opts.Backlog[i] || camp.Link != opts.ReturningLink[i] || camp.CaughtUpS > camp.SettledS || camp.SettledS > report.SettleS {
				t.Errorf("camp %d is %+v", i, camp)
			}
		}
		for _, role := range []string{"primary", "voter", "returning_camp", "returning_laptop"} {
			requireFigures(t, report.Roles[role], "cpu_s", "start_mb")
		}
		if len(report.Camps) != 2 || len(report.Killed) != 1 || report.UpWrites < 3300 || report.Mix.Cancel > 3 {
			t.Error("the options were not followed")
		}
		writes, err := os.ReadFile(filepath.Join(opts.Record, "writes.jsonl"))
		if folders, _ := filepath.Glob(filepath.Join(opts.Record, "*", "*", "emberline.json")); len(folders) != 6 || bytes.Count(writes, []byte(`"phase":"backlog"`)) != 3300 {
			t.Errorf("the recording has %v and %d bytes of writes (%v)", folders, len(writes), err)
		}
	})
	t.Run("voters", func(t *testing.T) {
		t.Parallel()
		report, err := Voters(t.Context(), VotersOptions{Options: smoke(t), Sites: 4, Backlog: []int{3000, 500}, OfficeMbit: 100, LoseOffice: time.Millisecond, Withhold: map[string]int{"voter-3": 20}})
		if err != nil {
			t.Fatal(err)
		}
		if requireFigures(t, report, "commits_per_s", "failover_s"); report.Commits < 20_000+10_000+4500 || len(report.Killed) != 1 {
			t.Error("the options were not followed")
		}
	})
	t.Run("sites", func(t *testing.T) {
		t.Parallel()
		report, err := Sites(t.Context(), SitesOptions{Options: smoke(t), Sites: 12, Steady: time.Second, Kill: "primary", Dark: 12_000, Idle: time.Second, OfficeMbit: 100})
		if err != nil {
			t.Fatal(err)
		}
		if d := report.Dark; report.Steady.AtCamps == 0 || report.Killed.FinalsS == 0 || d.Own.LastS == 0 || d.FloorS == 0 || report.Away.Missed < 12_000 || report.Away.OwnS <= 0 {
			t.Errorf("figures are missing: %+v", report)
		}
	})
	t.Run("phones", func(t *testing.T) {
		t.Parallel()
		opts := SurgeOptions{Options: smoke(t), Phones: 10, Fault: "power"}
		opts.Camps, opts.Laptops = 1, 1
		report, err := Surge(t.Context(), opts)
		if err != nil {
			t.Fatal(err)
		}
		if requireFigures(t, report.Pages, "requests", "request_p99_ms", "cancels", "told_p99_ms", "server_ack_p99_ms"); report.Pages.Untold == report.Pages.Cancels {
			t.Error("no page was seen to list a cancel")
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
		report, err := Memory(t.Context(), MemoryOptions{Options: smoke(t), Mixed: 2000, Backlog: 500})
		if err != nil {
			t.Fatal(err)
		}
		requireFigures(t, report, "live_bookings", "laptop_disk_mb")
		requireFigures(t, report.Followed, "rss_mb", "worst_rss_mb")
		requireFigures(t, report.Restart, "serves_reads_s")
	})
	t.Run("readers", func(t *testing.T) {
		t.Parallel()
		report, err := Readers(t.Context(), ReadersOptions{Options: smoke(t), Readers: 2, Duration: 300 * time.Millisecond})
		if err != nil {
			t.Fatal(err)
		}
		requireFigures(t, report.Office, "worst_ack_p99_ms")
		requireFigures(t, report.Camp, "worst_ack_p99_ms")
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
