package column

import (
	"slices"

	"emberline/internal/schema"
)

// This file codes the lines of an edit. A session stays on its line for as long as any of its edits
// wait. Otherwise each edit begins one, which its replica numbers; see state.LineID.

// lineNumberMax is above the number of any line in the stream that began it.
const lineNumberMax = 1 << 32

// lines codes each by its number in the write's stream if it is new, or else by how recently its trail has had it.
// An id without a counter doesn't say whose trail to take, so the stream has one too.
func (m *model) lines(lines []schema.Line, outline uint8, t *trail, counted bool) []schema.Line {
	if m.v4 && outline > 1 {
		return m.manyLines(lines, t)
	}
	lines = resize(lines, int(outline))
	const numbered, spelled, inStream, inTrail = 0, 1, 2, 3
	m.expand(2 * len(lines))
	stream, memo := uint64(m.lastStream.key), &m.lastStream.memo
	for i := range lines {
		l, code, back := &lines[i], numbered, 0
		if number := schema.LineNumber(stream, l.ID); !m.decoding && (number <= memo.line || number >= lineNumberMax) {
			if back = t.find(l.ID); back >= 0 {
				code = inTrail + back
			} else if back = memo.trail.find(l.ID); back >= 0 {
				code = inStream
			} else if number >= lineNumberMax {
				code = spelled
			}
		}
		like := schema.Line{Epoch: 1}
		switch code = m.count(colLine.when(counted), code, inTrail+len(t.lines)-1); code {
		case numbered:
			number := m.near(colLineNumber, memo.line+1, schema.LineNumber(stream, l.ID))
			like.ID, memo.line = schema.LineID(stream, number), max(memo.line, number)
		case spelled:
			like.ID = m.bits(l.ID, 64)
		case inStream:
			like = memo.trail.remove(m.count(colLine.by(2), back, len(memo.trail.lines)))
		default:
			like = t.remove(code - inTrail)
			like.Epoch = max(like.Epoch, memo.trail.remove(memo.trail.find(like.ID)).Epoch)
		}
		*l = schema.Line{ID: like.ID, Epoch: m.near(colEpoch.by(2*min(code, inTrail)+oneIf(counted)), like.Epoch, l.Epoch)}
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
func (t *trail) remove(back int) (l schema.Line) {
	if at := len(t.lines) - 1 - back; back >= 0 && at >= 0 {
		l = t.lines[at]
		t.lines = slices.Delete(t.lines, at, at+1)
	}
	return l
}

func (t *trail) add(m *model, l schema.Line) {
	const lineBytes = 16
	if len(t.lines) >= 2*schema.LinesMax {
		t.lines = slices.Delete(t.lines, 0, schema.LinesMax)
	}
	t.lines = append(t.lines, l)
	if len(t.lines) > t.peak {
		t.peak, m.learned = len(t.lines), m.learned+lineBytes
	}
}

// A session whose requests overlap gathers many lines. Its edits then repeat much the same list, and raise all its epochs together.

// lists has the latest of those that a stream has had, one after another.
type lists struct {
	lines   []schema.Line
	dropped int // lines, from its front
	latest  int // where that begins, counting the dropped ones
}

const listedLinesMax = 16 * schema.LinesMax

// outlineOfLines returns what a head says of so many.
func (m *model) outlineOfLines(n int) uint8 {
	if m.v4 {
		n = min(n, 2)
	}
	return uint8(n)
}

// manyLines codes a list as runs of earlier ones.
func (m *model) manyLines(lines []schema.Line, t *trail) []schema.Line {
	stream, memo := uint64(m.lastStream.key), &m.lastStream.memo
	known := &memo.lists
	if t.listedIn != m.lastStream || t.list < known.dropped {
		t.list = known.latest
	}
	count := m.near(colLineCount, uint64(t.listed), uint64(len(lines)))
	if m.require(count <= schema.LinesMax, "too many lines"); m.err != nil {
		return lines[:0]
	}
	lines = resize(lines, int(count))
	m.expand(2 * len(lines))
	const first, afterRun, afterNew = 0, 1, 2
	next, rise, step, repeats := max(t.list-known.dropped, 0), uint64(0), first, false
	for rest := lines; len(rest) > 0 && m.err == nil; {
		var from, n int
		if !m.decoding {
			from, n = longestRun(known.lines, rest, next)
		}
		if n = m.runLength(colLineRun.by(step), n, len(rest)); n == 0 {
			number := m.near(colLineNumber.by(1), memo.line, schema.LineNumber(stream, rest[0].ID))
			rest[0] = schema.Line{ID: schema.LineID(stream, number), Epoch: m.number(colEpoch.by(8), rest[0].Epoch)}
			if rest, step = rest[1:], afterNew; number < lineNumberMax {
				memo.line = max(memo.line, number)
			}
			continue
		}
		at := m.near(colLineRun.by(3+step), uint64(next), uint64(from))
		if m.require(at < listedLinesMax && int(at)+n <= len(known.lines), "no such lines"); m.err != nil {
			break
		}
		run := known.lines[at:][:n]
		rise = m.near(colEpoch.by(9+step), rise, rest[0].Epoch-run[0].Epoch)
		for i, l := range run {
			rest[i] = schema.Line{ID: l.ID, Epoch: l.Epoch + rise}
		}
		repeats, t.list = n == len(lines) && rise == 0, known.dropped+int(at)
		rest, next, step = rest[n:], int(at)+n, afterRun
	}
	if !repeats {
		t.list = known.add(m, lines)
	}
	t.listedIn, t.listed, known.latest = m.lastStream, len(lines), t.list
	return lines
}

// runLength codes a number up to most, which it often is.
func (m *model) runLength(col column, n, most int) int {
	if n = m.count(col, (n+1)%(most+1), most); n == 0 {
		return most
	}
	return n - 1
}

// longestRun finds the most lines with which a list begins, and whose epochs have all risen alike. It prefers the likely place, and then later ones.
func longestRun(known, lines []schema.Line, likely int) (from, n int) {
	try := func(at int) {
		run, same := known[at:], 0
		for same < min(len(run), len(lines)) && run[same].ID == lines[same].ID && lines[same].Epoch-run[same].Epoch == lines[0].Epoch-run[0].Epoch {
			same++
		}
		if same > n {
			from, n = at, same
		}
	}
	try(min(likely, len(known)))
	for at := len(known) - 1; at >= 0 && n < len(lines); at-- {
		if known[at].ID == lines[0].ID {
			try(at)
		}
	}
	return from, n
}

// add returns where the lines begin.
func (l *lists) add(m *model, lines []schema.Line) int {
	const lineBytes = 16
	if len(l.lines)+len(lines) > listedLinesMax {
		l.lines, l.dropped = slices.Delete(l.lines, 0, listedLinesMax/2), l.dropped+listedLinesMax/2
	} else if l.dropped == 0 {
		m.learned += lineBytes * len(lines)
	}
	l.lines = append(l.lines, lines...)
	return l.dropped + len(l.lines) - len(lines)
}
