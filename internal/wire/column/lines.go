package column

import (
	"slices"

	"emberline/internal/state"
)

// This file codes the lines of an edit. A session stays on its line for as long as any of its edits
// wait. Otherwise each edit begins one, which its replica numbers; see state.LineID.

// lines codes each by how recently its trail has had it, or else by its number in the write's stream.
func (m *model) lines(lines []state.Line, t *trail) []state.Line {
	const numbered, spelled, recent = 0, 1, 2
	const lineBytes, numberMax = 16, 1 << 32
	m.expand(2 * len(lines))
	stream, last := uint64(m.lastStream.key), &m.lastStream.memo.line
	for i := range lines {
		l, code := &lines[i], spelled
		if at := slices.IndexFunc(t.lines, func(o state.Line) bool { return o.ID == l.ID }); at >= 0 {
			code = recent + at
		} else if state.LineNumber(stream, l.ID) < numberMax {
			code = numbered
		}
		like := state.Line{Epoch: 1}
		switch code = m.count(colLine, code, recent+len(t.lines)-1); code {
		case numbered:
			*last = m.near(colLineNumber, *last+1, state.LineNumber(stream, l.ID))
			like.ID = state.LineID(stream, *last)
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
