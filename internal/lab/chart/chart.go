// Package chart draws the benchmarks' reports.
package chart

import (
	"cmp"
	"encoding/json"
	"fmt"
	"image/color"
	"io"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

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

// A series is one figure of some reports.
type series struct {
	name    string
	reports []report
	figure  func(report) float64
}

// An axis is what differs between the reports.
type axis struct {
	label string
	of    func(report) float64
}

var (
	replicas = axis{"replicas, at one total rate of writes", func(r report) float64 { return float64(r.Replicas) }}
	history  = axis{"million writes in the history", func(r report) float64 { return float64(r.History+2*r.Cancelled) / 1e6 }}

	colours = []color.Color{color.RGBA{0x1d, 0x4e, 0xd8, 0xff}, color.RGBA{0xc2, 0x41, 0x0c, 0xff}}
	glyphs  = []draw.GlyphDrawer{draw.CircleGlyph{}, draw.BoxGlyph{}}
)

// Scale writes a laptop's cost against replicas and against history, as SVG.
func Scale(w io.Writer, byReplicas, byHistory []report) error {
	medianAndWorst := func(median, worst func(report) float64) []series {
		return []series{{"median", byReplicas, median}, {"worst", byReplicas, worst}}
	}
	cores, worstCores := func(r report) float64 { return r.Cores }, func(r report) float64 { return r.WorstCores }
	memory, worstMemory := func(r report) float64 { return r.RSSMB }, func(r report) float64 { return r.WorstRSSMB }
	disk := func(r report) float64 { return r.DiskMB }

	const columns = 2
	tiles := draw.Tiles{Rows: 2, Cols: columns, PadX: 20, PadY: 20, PadTop: 8, PadBottom: 8, PadLeft: 8, PadRight: 16}
	canvas := vgsvg.New(620, 440)
	page := draw.New(canvas)
	page.SetColor(color.White)
	page.Fill(page.Path())
	for i, panel := range []struct {
		title  string
		axis   axis
		series []series
	}{
		{"A laptop's cores", replicas, medianAndWorst(cores, worstCores)},
		{"A laptop's memory, MB", replicas, medianAndWorst(memory, worstMemory)},
		{"A laptop's memory, MB", history, liveAndCancelled(byHistory, memory)},
		{"A laptop's disk, MB", history, liveAndCancelled(byHistory, disk)},
	} {
		p, err := newPanel(panel.title, panel.axis, panel.series)
		if err != nil {
			return err
		}
		p.Draw(tiles.At(page, i%columns, i/columns))
	}
	_, err := canvas.WriteTo(w)
	return err
}

// liveAndCancelled tells histories that grow by live bookings from those that grow by
// cancelled ones. The second series starts on the first.
func liveAndCancelled(reports []report, figure func(report) float64) []series {
	live := series{"all are live bookings", slices.DeleteFunc(slices.Clone(reports), hasCancels), figure}
	i := slices.IndexFunc(reports, hasCancels)
	if i < 0 {
		return []series{live}
	}
	kept := reports[i].History
	others := slices.DeleteFunc(slices.Clone(reports), func(r report) bool { return r.History != kept })
	return []series{live, {fmt.Sprintf("%g million are", float64(kept)/1e6), others, figure}}
}

func hasCancels(r report) bool { return r.Cancelled > 0 }

func newPanel(title string, x axis, all []series) (*plot.Plot, error) {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Legend.Top = title, x.label, true
	p.Add(plotter.NewGrid())
	for i, s := range all {
		var points plotter.XYs
		for _, r := range s.reports {
			points = append(points, plotter.XY{X: x.of(r), Y: s.figure(r)})
		}
		slices.SortFunc(points, func(a, b plotter.XY) int { return cmp.Compare(a.X, b.X) })
		line, marks, err := plotter.NewLinePoints(points)
		if err != nil {
			return nil, err
		}
		line.Color, line.Width = colours[i], vg.Points(1.5)
		marks.Color, marks.Shape = colours[i], glyphs[i]
		p.Add(line, marks)
		p.Legend.Add(s.name, line, marks)
	}
	const roomForLegend = 1.3
	p.X.Min, p.Y.Min, p.Y.Max = 0, 0, p.Y.Max*roomForLegend
	return p, nil
}
