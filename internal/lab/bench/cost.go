package bench

import (
	"bytes"
	"context"
	"net/http"
	"slices"

	"github.com/prometheus/common/expfmt"
	prometheus "github.com/prometheus/common/model"
)

// A cost is what a replica's process has taken so far. What can't be read stays zero.
type cost struct {
	cpuSeconds float64
	residentMB float64
	peakMB     float64
}

// cost is for a replica on this machine.
func (r *replica) cost() cost {
	if r.killed {
		return r.ended
	}
	return cost{r.ended.cpuSeconds + cpuSeconds(r.PID), r.residentMB(), r.peakMB()}
}

// costs asks the system about replicas on this machine, and the others for their metrics.
func (h *harness) costs(ctx context.Context, replicas []*replica) map[*replica]cost {
	all := make([]cost, len(replicas))
	_ = each(replicas, func(r *replica) error {
		if i := slices.Index(replicas, r); r.local() {
			all[i] = r.cost()
		} else if !r.killed {
			all[i] = h.scrapeCost(ctx, r)
		}
		return nil
	})
	costs := make(map[*replica]cost, len(replicas))
	for i, r := range replicas {
		costs[r] = all[i]
	}
	return costs
}

func (h *harness) scrapeCost(ctx context.Context, r *replica) (c cost) {
	metrics, err := h.ask(ctx, r, http.MethodGet, "/metrics", "")
	if err != nil {
		return c
	}
	parser := expfmt.NewTextParser(prometheus.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(metrics))
	if err != nil {
		return c
	}
	for _, m := range families["process_cpu_seconds_total"].GetMetric() {
		c.cpuSeconds = m.GetCounter().GetValue()
	}
	for _, m := range families["process_resident_memory_bytes"].GetMetric() {
		c.residentMB = m.GetGauge().GetValue() / megabyte
	}
	return c
}
