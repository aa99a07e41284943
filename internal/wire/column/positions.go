package column

import (
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

// This file codes the positions that a write of an earlier release came after, and those of its fence.
// A session repeats nearly the same ones in each change, at whichever replica, for as long as they wait.

// A trail is what some session had last.
type trail struct {
	positions []bayou.Name
	lines     []schema.Line // the latest last
	peak      int           // the most of those that there have been

	// Its last list of many lines.
	listedIn     *stream
	list, listed int // where in the stream's lists it begins, and its length
}

// trailOf goes by the client, which is mostly one session, or for an id without one by the author.
func trailOf(from *sender, id idForm) *trail {
	if id == idCounted {
		return &from.key.client.memo.trail
	}
	return &from.key.author.memo
}

// positions codes names as runs of a trail, which they then become. The first of a run may have moved on.
func (m *model) positions(names []bayou.Name, limit int, t *trail) []bayou.Name {
	const nameBytes = 16
	last := t.positions
	names = resize(names, m.count(colPositions, len(names), limit))
	for rest := names; len(rest) > 0; rest = rest[1:] {
		at := 1 + slices.IndexFunc(last, func(n bayou.Name) bool { return n.Stream == rest[0].Stream })
		if at = m.count(colPositions, at, len(last)); at == 0 {
			rest[0] = m.position(rest[0])
			continue
		}
		like := last[at-1:]
		rest[0] = bayou.Name{Stream: like[0].Stream, Seq: m.near(colPositionStep, like[0].Seq, rest[0].Seq)}
		same, most := 0, min(len(rest), len(like))-1
		for same < most && rest[1+same] == like[1+same] {
			same++
		}
		same = most - m.count(colPositionRun, most-same, most)
		copy(rest[1:], like[1:1+same])
		rest = rest[same:]
	}
	if !m.full() {
		m.learned += nameBytes * max(len(names)-len(last), 0)
		t.positions = slices.Clone(names)
	}
	return names
}
