package model

import (
	"slices"
	"strings"

	"emberline/client"
)

// A subject is what one author edits.
type subject struct {
	author string
	topic  topic
	id     string
}

type topic uint8

const (
	ofBooking topic = iota
	ofResource
	ofHold
	ofIncident
	ofLimit
)

// parts are the fields of a subject.
type parts uint16

const (
	slotsPart parts = 1 << iota
	releasedPart
	ownerPart
	crewPart
	incidentPart
	notePart
	positionPart
	kindPart
	tagsPart
	servicePart
	attributesPart
	termsPart
	shortenedPart // what an amend loses to a release
	undatedPart   // the position, as a write that doesn't say when has set it
)

func (p parts) when(given bool) parts {
	if given {
		return p
	}
	return 0
}

// An edit is a write's place in its author's order.
type edit struct {
	client  string
	counter uint64
	lines   []client.Line
	set     parts
}

// orderID returns the plan's id for a step that was given none.
func (m *Model) orderID(e *client.Entry) string {
	id := e.Write.ID
	if plan := m.record(id).plan; isCounted(plan) && !isCounted(id) && plan+"." == id[:strings.LastIndex(id, ".")+1] {
		return plan
	}
	return id
}

func isCounted(id string) bool {
	_, counted := counterOf(id, clientOf(id))
	return counted
}

// CountedBefore reports whether two ids have one CLIENT, and the first has the lower COUNTER.
func CountedBefore(first, second string) bool {
	a, ok := counterOf(first, clientOf(first))
	b, alike := counterOf(second, clientOf(first))
	return ok && alike && a < b
}

// madeBefore reports whether two writes are of one author, and the first is the earlier in its order.
func (m *Model) madeBefore(first, second *client.Entry) bool {
	return authorOf(first).Name == authorOf(second).Name && new(m.editOf(first)).precedes(new(m.editOf(second)))
}

func (m *Model) editOf(e *client.Entry) edit {
	id := m.orderID(e)
	if n, counted := counterOf(id, clientOf(id)); counted {
		return edit{client: clientOf(id), counter: n, lines: e.Lines}
	}
	return edit{client: " " + id, lines: e.Lines} // it is its own CLIENT, and no other
}

func (x *edit) precedes(y *edit) bool {
	if x.client == y.client {
		return x.counter < y.counter
	}
	return slices.ContainsFunc(x.lines, func(a client.Line) bool {
		return slices.ContainsFunc(y.lines, func(b client.Line) bool { return a.Line == b.Line && a.Epoch < b.Epoch && a.Epoch < firstPlace })
	})
}

// A write that was sent again has a line that names its first stream. The epoch is its number there, plus firstPlace.
const firstPlace = 1 << 61

// cameAfter reports whether an edit was sent again, and first followed a place in that stream.
func (y *edit) cameAfter(p client.Position) bool {
	return slices.ContainsFunc(y.lines, func(l client.Line) bool { return l.Line == p.Stream && l.Epoch > firstPlace+p.Seq })
}

func (m *Model) noteEdit(about subject, e *client.Entry, set parts) {
	y := m.editOf(e)
	y.set = set
	m.edits[about] = append(m.edits[about], y)
}

// overtaken returns those of the parts that a write asks for in which an edit that it precedes has taken effect.
func (m *Model) overtaken(about subject, e *client.Entry, asked parts) (lost parts) {
	x, later := m.editOf(e), m.edits[about]
	anyLine := m.FromResults && e.Lines == nil && e.Result.Cause == client.Superseded
	for i := range later {
		if y := &later[i]; x.precedes(y) || y.cameAfter(e.Position) || anyLine && y.client != x.client && y.lines != nil {
			lost |= y.set&^releasedPart | releasedPart.when(y.set&slotsPart != 0) | shortenedPart.when(y.set&releasedPart != 0)
		}
	}
	return lost & asked
}
