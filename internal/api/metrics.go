package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"emberline/client"
	"emberline/internal/commit"
	"emberline/internal/release"
	"emberline/internal/replica"
	"emberline/internal/trust"
)

func (o *operator) getMetrics(*call) (any, error) { return rawAnswer(o.metrics().ServeHTTP), nil }

func (o *operator) newMetrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { collect(o.node.Status(), out) }),
		prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { collectAwaited(o.node.AwaitedSites(), out) }),
	)
	if o.identity.Role == trust.Voter {
		registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { collectFleet(o.replicas(), out) }))
	}
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError})
}

// collect derives every metric from one Status, so a scrape is consistent and the node
// needs no knowledge of Prometheus.
func collect(st replica.Status, out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64, labels prometheus.Labels) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("emberline_"+name, help, nil, labels), kind, value)
	}
	gauge := func(name, help string, value float64) { emit(prometheus.GaugeValue, name, help, value, nil) }
	counter := func(name, help string, value float64) { emit(prometheus.CounterValue, name, help, value, nil) }

	emit(prometheus.GaugeValue, "info", "Names the replica.", 1, prometheus.Labels{"replica": st.Replica, "site": st.Site, "role": st.Role})
	gauge("commit", "The highest commit number served.", float64(st.Commit))
	gauge("horizon", "The highest commit number heard of.", float64(st.Horizon))
	gauge("commit_lag", "Commits heard of but not yet served.", float64(st.Horizon-min(st.Commit, st.Horizon)))
	gauge("unsaved_commits", "Commits that are here but not yet on disk.", float64(st.Unsaved))
	gauge("truncated", "The highest commit whose write has been dropped.", float64(st.Truncated))
	gauge("tentative_writes", "Writes that await their commit.", float64(st.Tentative))
	gauge("oldest_tentative_age_seconds", "Age of the oldest write that awaits its commit; 0 if none does.", st.OldestTentative.Seconds())
	gauge("disk_low", "1 if the disk is so full that only this replica's own writes are stored.", oneIf(st.DiskLow))
	gauge("ready", "1 if reads are served.", oneIf(st.Ready))
	gauge("primary", "1 if this replica is the primary.", oneIf(st.Leads))
	gauge("stalled", "1 if commits are stalled; /v1/status says why.", oneIf(st.Stalled != ""))
	gauge("alarm", "1 if an operator is needed; /v1/status says why.", oneIf(st.Alarm != ""))
	gauge("out_of_touch_seconds", "Time since the primary was last in reach.", st.OutOfTouch.Seconds())
	gauge("links", "Live connections to peers.", float64(len(st.Links)+st.LoneLinks))
	counter("tentative_seen_total", "Tentative writes accepted or received.", float64(st.TentativeSeen))
	counter("executions_total", "Executions of tentative writes, replays included.", float64(st.Executions))
	counter("rollbacks_total", "Rollbacks of tentative writes.", float64(st.Rollbacks))
	counter("replay_seconds_total", "Time spent in rollback and replay.", st.ReplayTime.Seconds())
	counter("primary_changes_total", "Changes of primary seen.", float64(st.PrimaryChanges))
	byName := map[string]replica.LinkStatus{} // a machine and the one that has replaced it may share a name
	for _, l := range st.Links {
		byName[l.Peer] = replica.LinkStatus{Sent: byName[l.Peer].Sent + l.Sent, Received: byName[l.Peer].Received + l.Received}
	}
	for name, l := range byName {
		peer := prometheus.Labels{"peer": name}
		emit(prometheus.CounterValue, "link_sent_bytes_total", "Bytes sent over a live link.", float64(l.Sent), peer)
		emit(prometheus.CounterValue, "link_received_bytes_total", "Bytes received over a live link.", float64(l.Received), peer)
	}
}

func collectAwaited(sites []string, out chan<- prometheus.Metric) {
	desc := prometheus.NewDesc("emberline_awaited_sites", "Sites that this voter waits for after a cold start.", []string{"sites"}, nil)
	out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(len(sites)), strings.ToValidUTF8(commit.NameSites(sites), "?"))
}

// loneSeriesMax bounds the lone replicas that have series of their own.
const loneSeriesMax = 200

// collectFleet lets one scrape of a voter show every replica. Lone ones are summed up, and are shown by name only while they have problems or would stop after an upgrade.
func collectFleet(fleet []client.Replica, out chan<- prometheus.Metric) {
	var count, silent, troubled, tentative float64
	fleet = slices.DeleteFunc(fleet, func(r client.Replica) bool {
		if r.Lone && !r.Retired {
			count, silent, troubled, tentative = count+1, silent+oneIf(isSilent(&r)), troubled+oneIf(r.Problems != nil), tentative+float64(r.Tentative)
		}
		return r.Lone && r.Problems == nil && (r.Retired || r.LevelMax >= uint8(release.LevelMax))
	})
	sum := func(name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("emberline_lone_"+name, help, nil, nil), prometheus.GaugeValue, value)
	}
	sum("replicas", "Replicas that are each a site by themselves.", count)
	sum("silent", "Those of which no voter has word, as when they are switched off.", silent)
	sum("troubled", "Those that need somebody.", troubled)
	sum("tentative_writes", "Writes that awaited their commit at each one's last contact.", tentative)
	fleet = limitLone(fleet, loneSeriesMax)
	slices.Reverse(fleet) // namesakes would have the same labels, so the one that was heard longest ago stands for them
	fleet = slices.CompactFunc(fleet, func(a, b client.Replica) bool { return a.Name == b.Name })
	gauge := func(name, help string, value func(client.Replica) float64) {
		desc := prometheus.NewDesc("emberline_replica_"+name, help, []string{"replica", "site", "role", "version"}, nil)
		for _, r := range fleet {
			// It fails only for a label that is no UTF-8, and a peer mustn't spoil the scrape.
			if m, err := prometheus.NewConstMetric(desc, prometheus.GaugeValue, value(r), r.Name, r.Site, r.Role, r.Version); err == nil {
				out <- m
			}
		}
	}
	gauge("silent_seconds", "Time since the last word of a replica.", func(r client.Replica) float64 { return r.SilentS })
	gauge("commit_lag", "Commits that it was not known to have.", func(r client.Replica) float64 { return float64(r.Lag) })
	gauge("tentative_writes", "Writes that then awaited their commit there.", func(r client.Replica) float64 { return float64(r.Tentative) })
	gauge("waited_seconds", "Age of the oldest of those then.", func(r client.Replica) float64 { return r.WaitedS })
	gauge("level_max", "The highest rules level that it supports; 0 if unknown.", func(r client.Replica) float64 { return float64(r.LevelMax) })
	problems := prometheus.NewDesc("emberline_replica_problems", "The reasons for which it needs somebody, which the label names.", []string{"replica", "site", "role", "problems"}, nil)
	for _, r := range fleet {
		var kinds []string
		for _, p := range r.Problems {
			kinds = append(kinds, p.Kind)
		}
		if m, err := prometheus.NewConstMetric(problems, prometheus.GaugeValue, float64(len(kinds)), r.Name, r.Site, r.Role, strings.Join(kinds, ",")); err == nil {
			out <- m
		}
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
