package chart

import (
	"io"

	"gonum.org/v1/plot/plotter"

	"emberline/internal/lab/bench"
)

// Return draws the timeline of a settle: what crossed the camp's link, and what the camp served.
func Return(w io.Writer, timeline []bench.Sample) error {
	over := func(name string, figure func(bench.Sample) float64) series {
		s := series{name: name}
		for _, sample := range timeline {
			s.points = append(s.points, plotter.XY{X: sample.Seconds, Y: figure(sample)})
		}
		return s
	}
	const since = "seconds since the link returned"
	return writePage(w,
		panel{title: "Carried by the camp's link, MB", xLabel: since, sampled: true, series: []series{
			over("down", func(s bench.Sample) float64 { return float64(s.DownBytes) / 1e6 }),
			over("up", func(s bench.Sample) float64 { return float64(s.UpBytes) / 1e6 }),
		}},
		panel{title: "What the camp serves, million writes", xLabel: since, sampled: true, series: []series{
			over("behind the offices", func(s bench.Sample) float64 { return float64(s.OfficeCommit-min(s.CampCommit, s.OfficeCommit)) / 1e6 }),
			over("tentative", func(s bench.Sample) float64 { return float64(s.CampTentative) / 1e6 }),
			over("without a final result", func(s bench.Sample) float64 { return float64(s.CampUnanswered) / 1e6 }),
		}})
}
