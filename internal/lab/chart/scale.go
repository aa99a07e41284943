package chart

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"gonum.org/v1/plot/plotter"

	"emberline/internal/lab/bench"
)

type report = bench.SurgeReport

// ReadReports reads what runs of surge printed. It refuses the output of one that failed.
func ReadReports(r io.Reader) (reports []report, err error) {
	for lines := json.NewDecoder(r); lines.More(); {
		var next report
		if err := lines.Decode(&next); err != nil {
			return nil, err
		}
		if next.Benchmark != "surge" {
			return nil, fmt.Errorf("report %d is not that of a finished surge", len(reports)+1)
		}
		reports = append(reports, next)
	}
	return reports, nil
}

// Scale draws a laptop's cost against replicas and against history.
func Scale(w io.Writer, byReplicas, byHistory []report) error {
	cores, worstCores := func(r report) float64 { return r.Cores }, func(r report) float64 { return r.WorstCores }
	memory, worstMemory := func(r report) float64 { return r.RSSMB }, func(r report) float64 { return r.WorstRSSMB }
	disk := func(r report) float64 { return r.DiskMB }
	return writePage(w,
		againstReplicas("A laptop's cores", byReplicas, cores, worstCores),
		againstReplicas("A laptop's memory, MB", byReplicas, memory, worstMemory),
		againstHistory("A laptop's memory, MB", byHistory, memory),
		againstHistory("A laptop's disk, MB", byHistory, disk))
}

// A figure is one number of a report.
type figure func(report) float64

func againstReplicas(title string, reports []report, median, worst figure) panel {
	replicas := func(r report) float64 { return float64(r.Replicas) }
	return panel{title: title, xLabel: "replicas, at one total rate of writes", series: []series{
		seriesOf("median", reports, replicas, median),
		seriesOf("worst", reports, replicas, worst),
	}}
}

// againstHistory tells histories that grow by live bookings from those that grow by
// cancelled ones. The second series starts on the first.
func againstHistory(title string, reports []report, y figure) panel {
	writes := func(r report) float64 { return float64(r.History+2*r.Cancelled) / 1e6 }
	hasCancels := func(r report) bool { return r.Cancelled > 0 }
	p := panel{title: title, xLabel: "million writes in the history", series: []series{
		seriesOf("all are live bookings", slices.DeleteFunc(slices.Clone(reports), hasCancels), writes, y),
	}}
	if i := slices.IndexFunc(reports, hasCancels); i >= 0 {
		live := reports[i].History
		alike := slices.DeleteFunc(slices.Clone(reports), func(r report) bool { return r.History != live })
		p.series = append(p.series, seriesOf(fmt.Sprintf("%g million are", float64(live)/1e6), alike, writes, y))
	}
	return p
}

func seriesOf(name string, reports []report, x, y figure) series {
	s := series{name: name}
	for _, r := range reports {
		s.points = append(s.points, plotter.XY{X: x(r), Y: y(r)})
	}
	slices.SortFunc(s.points, func(a, b plotter.XY) int { return cmp.Compare(a.X, b.X) })
	return s
}
