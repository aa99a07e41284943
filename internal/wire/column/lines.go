package column

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// This file codes the lines of an edit. A session begins a line with an edit, after which it is
// named, and stays on it for as long as any of its edits wait.

// lines codes each as the one that the write begins, or by how recently its trail has had it.
func (m *model) lines(lines []state.Line, write bayou.Name, t *trail) []state.Line {
	const begun, spelled, recent = 0, 1, 2
	const lineBytes = 16
	m.expand(2 * len(lines))
	for i := range lines {
		l, own := &lines[i], state.LineBegunBy(uint64(write.Stream), write.Seq)
		code := spelled
		if at := slices.IndexFunc(t.lines, func(o state.Line) bool { return o.ID == l.ID }); at >= 0 {
			code = recent + at
		} else if l.ID == own.ID {
			code = begun
		}
		like := own
		switch code = m.count(colLine, code, recent+len(t.lines)-1); code {
		case begun:
		case spelled:
			like.ID = m.bits(l.ID, 64)
		default:
			like = t.lines[code-recent]
			t.lines = slices.Delete(t.lines, code-recent, code-recent+1)
		}
		*l = state.Line{ID: like.ID, Epoch: m.near(colEpoch, like.Epoch, l.Epoch)}
		if code < recent && len(t.lines) < state.LinesMax {
			m.learned += lineBytes
		}
		t.lines = slices.Insert(t.lines[:min(len(t.lines), state.LinesMax-1)], 0, *l)
	}
	return lines
}
