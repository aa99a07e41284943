package booking

import (
	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
)

// Most of the time that a write takes is spent waiting for memory. So the primary and a long replay have a few
// requests decoded ahead, and the tables fetch what they name together.

// expected are requests that have been decoded ahead.
type expected struct {
	level    release.Level
	next, n  int
	writes   [state.ComingMax]*bayou.Write
	errs     [state.ComingMax]error
	coming   [state.ComingMax]state.Coming
	requests [state.ComingMax]scratchRequest
}

// Expect implements bayou.Rules.
func (rs *Rules) Expect(t state.Expecter, writes []*bayou.Write) {
	e := rs.expecting()
	e.level, e.next, e.n = min(rs.Level(t), release.LevelMax), 0, copy(e.writes[:], writes)
	for i, w := range e.writes[:e.n] {
		req, c := &e.requests[i], &e.coming[i]
		*c = state.Coming{ID: w.ID, Slots: c.Slots[:0]}
		if e.errs[i] = req.load(w.Body, e.level); e.errs[i] == nil {
			c.Booking, c.Slots = req.Booking, req.appendLikely(c.Slots)
		}
	}
	t.Expect(e.coming[:e.n])
}

func (rs *Rules) expecting() *expected {
	if rs.expected == nil {
		rs.expected = new(expected)
	}
	return rs.expected
}

// Subject implements bayou.LaneRules. The row of an edit starts with its booking.
func (*Rules) Subject(w *bayou.Write) string {
	in := schema.ReadRow(split(w.Body).operation)
	if op := Op(in.Byte()); op == Amend || op == Cancel || op == Release {
		return new(schema.ReadRow(in.Text())).Text()
	}
	return w.ID
}

// Moves implements bayou.LaneRules.
func (*Rules) Moves(w *bayou.Write) (resource string, to geo.Point) {
	in := schema.ReadRow(split(w.Body).operation)
	op := Op(in.Byte())
	if op != Move && op != Put {
		return "", to
	}
	in = schema.ReadRow(in.Text())
	if resource = in.Text(); op == Put {
		in.Text() // its kind
	}
	return resource, in.Point()
}

// ExpectOffers is Expect for the first of n requests that are about to be offered on a view of these tables.
func (rs *Rules) ExpectOffers(t *state.Tables, n int, request func(i int) (id string, req *Request)) {
	coming := rs.expecting().coming[:min(n, state.ComingMax)]
	for i := range coming {
		id, req := request(i)
		coming[i] = state.Coming{ID: id, Booking: req.Booking, Slots: req.appendLikely(coming[i].Slots[:0])}
	}
	t.Expect(coming)
}

// appendLikely appends the slots that a request wants first, and any other that it was shown.
func (r *Request) appendLikely(slots []schema.Slot) []schema.Slot {
	for i := range r.Needs {
		slots = append(slots, schema.Slot{Resource: r.Needs[i].Resource, Window: r.Needs[i].Window})
	}
	for _, s := range r.Shown.Slots {
		if s.Choice != 0 {
			slots = append(slots, s)
		}
	}
	if r.Resource.ID != "" {
		slots = append(slots, schema.Slot{Resource: r.Resource.ID})
	}
	return slots
}

// load returns a write's request, which is good until the next call. The rules change it, so each is given out once.
func (rs *Rules) load(w *bayou.Write, level release.Level) (*Request, error) {
	if e := rs.expected; e != nil && e.level == level {
		for i := e.next; i < e.n; i++ {
			if e.writes[i] == w {
				e.next = i + 1
				return &e.requests[i].Request, e.errs[i]
			}
		}
	}
	return &rs.request.Request, rs.request.load(w.Body, level)
}
