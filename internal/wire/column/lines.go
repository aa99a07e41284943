package column

import (
	"slices"

	"emberline/internal/state"
)

// This file codes the lines of an edit. A session stays on its line for as long as any of its edits
// wait. Otherwise each edit begins one, which its replica numbers; see state.LineID.

// lines codes each by its number in the write's stream if it is new, or else by how recently its trail has had it.
// An id without a counter doesn't say whose trail to take, so the stream has one too.
func (m *model) lines(lines []state.Line, t *trail, counted bool) []state.Line {
	const numbered, spelled, inStream, inTrail = 0, 1, 2, 3
	const numberMax = 1 << 32
	m.expand(2 * len(lines))
	stream, memo := uint64(m.lastStream.key), &m.lastStream.memo
	for i := range lines {
		l, code, back := &lines[i], numbered, 0
		if number := state.LineNumber(stream, l.ID); !m.decoding && (number <= memo.line || number >= numberMax) {
			if back = t.find(l.ID); back >= 0 {
				code = inTrail + back
			} else if back = memo.trail.find(l.ID); back >= 0 {
				code = inStream
			} else if number >= numberMax {
				code = spelled
			}
		}
		like := state.Line{Epoch: 1}
		switch code = m.count(colLine.when(counted), code, inTrail+len(t.lines)-1); code {
		case numbered:
			number := m.near(colLineNumber, memo.line+1, state.LineNumber(stream, l.ID))
			like.ID, memo.line = state.LineID(stream, number), max(memo.line, number)
		case spelled:
			like.ID = m.bits(l.ID, 64)
		case inStream:
			like = memo.trail.remove(m.count(colLine.by(2), back, len(memo.trail.lines)))
		default:
			like = t.remove(code - inTrail)
			like.Epoch = max(like.Epoch, memo.trail.remove(memo.trail.find(like.ID)).Epoch)
		}
		*l = state.Line{ID: like.ID, Epoch: m.near(colEpoch.by(2*min(code, inTrail)+oneIf(counted)), like.Epoch, l.Epoch)}
		t.add(m, *l)
		memo.trail.add(m, *l)
	}
	return lines
}

// find returns how far back the trail has a line, or -1.
func (t *trail) find(id uint64) int {
	for i, l := range slices.Backward(t.lines) {
		if l.ID == id {
			return len(t.lines) - 1 - i
		}
	}
	return -1
}

// remove takes out the line that is so far back, if there is one.
func (t *trail) remove(back int) (l state.Line) {
	if at := len(t.lines) - 1 - back; back >= 0 && at >= 0 {
		l = t.lines[at]
		t.lines = slices.Delete(t.lines, at, at+1)
	}
	return l
}

func (t *trail) add(m *model, l state.Line) {
	const lineBytes = 16
	if len(t.lines) >= 2*state.LinesMax {
		t.lines = slices.Delete(t.lines, 0, state.LinesMax)
	}
	t.lines = append(t.lines, l)
	if len(t.lines) > t.peak {
		t.peak, m.learned = len(t.lines), m.learned+lineBytes
	}
}
