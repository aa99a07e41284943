// Package chart draws what the benchmarks measure, as SVG.
package chart

import (
	"image/color"
	"io"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// A panel is one plot of a page, with one or two series.
type panel struct {
	title, xLabel string
	series        []series
	sampled       bool // the points are too many to mark
}

type series struct {
	name   string
	points plotter.XYs
}

const (
	columns                 = 2
	panelWidth, panelHeight = 310, 220
	roomForLegend           = 1.3
)

// The series of a panel differ in more than their colour.
var (
	colours = []color.Color{color.RGBA{0x1d, 0x4e, 0xd8, 0xff}, color.RGBA{0xc2, 0x41, 0x0c, 0xff}, color.RGBA{0x15, 0x80, 0x3d, 0xff}}
	glyphs  = []draw.GlyphDrawer{draw.CircleGlyph{}, draw.BoxGlyph{}, draw.PyramidGlyph{}}
	dashes  = [][]vg.Length{nil, {5, 2}, {1, 2}}
)

func writePage(w io.Writer, panels ...panel) error {
	rows := (len(panels) + columns - 1) / columns
	tiles := draw.Tiles{Rows: rows, Cols: columns, PadX: 20, PadY: 20, PadTop: 8, PadBottom: 8, PadLeft: 8, PadRight: 16}
	canvas := vgsvg.New(columns*panelWidth, vg.Length(rows)*panelHeight)
	page := draw.New(canvas)
	page.SetColor(color.White)
	page.Fill(page.Path())
	for i, panel := range panels {
		p, err := panel.plot()
		if err != nil {
			return err
		}
		p.Draw(tiles.At(page, i%columns, i/columns))
	}
	_, err := canvas.WriteTo(w)
	return err
}

func (pn panel) plot() (*plot.Plot, error) {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Legend.Top = pn.title, pn.xLabel, true
	p.Add(plotter.NewGrid())
	for i, s := range pn.series {
		line, marks, err := plotter.NewLinePoints(s.points)
		if err != nil {
			return nil, err
		}
		line.Color, line.Width = colours[i], vg.Points(1.5)
		p.Add(line)
		if pn.sampled {
			line.Dashes = dashes[i]
			p.Legend.Add(s.name, line)
			continue
		}
		marks.Color, marks.Shape = colours[i], glyphs[i]
		p.Add(marks)
		p.Legend.Add(s.name, line, marks)
	}
	p.X.Min, p.Y.Min, p.Y.Max = 0, 0, p.Y.Max*roomForLegend
	return p, nil
}
