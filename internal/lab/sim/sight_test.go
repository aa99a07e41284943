package sim

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// If the sight said otherwise, the model would take an edit in such a view to replace an answer that was never open there.
func TestASightOfOnlyAWaitingExpressCopyLacksItsAnswer(t *testing.T) {
	const ordinaryStream, expressStream, retryStream, expressCommit = 1, 2, 3, 10
	request := booking.Request{Op: booking.Cancel, Booking: "e41:1", By: schema.Author{Name: "bo"}}
	copyIn := func(s bayou.Stream, r *booking.Request) *accepted {
		return &accepted{Write: &bayou.Write{Name: bayou.Name{Stream: s, Seq: 1}, ID: "e41:2", Body: r.Encode()}}
	}
	ordinary := copyIn(ordinaryStream, &request)
	express := copyIn(expressStream, request.Express(ordinary.Name, ""))
	request.AnswerOf = schema.Position{Stream: ordinaryStream, Seq: 1}
	retry := copyIn(retryStream, &request)
	express.commit, ordinary.commit, ordinary.sharers = expressCommit, expressCommit+1, []*accepted{express, retry}
	l := &ledger{writes: map[bayou.Name]*accepted{ordinary.Name: ordinary, express.Name: express, retry.Name: retry}}

	for name, c := range map[string]struct {
		sight
		ordinary, express bool
	}{
		"the express copy":               {sight{tips: bayou.Vector{expressStream: 1}}, false, false},
		"both copies":                    {sight{tips: bayou.Vector{ordinaryStream: 1, expressStream: 1}}, true, true},
		"the ordinary copy":              {sight{tips: bayou.Vector{ordinaryStream: 1}}, true, false},
		"a retry that shares the answer": {sight{tips: bayou.Vector{retryStream: 1}}, true, false},
		"the express copy's receipt":     {sight{tips: bayou.Vector{expressStream: 1}, early: expressCommit}, true, true},
		"the express copy's commit":      {sight{tips: bayou.Vector{expressStream: 1}, commit: expressCommit}, false, true},
	} {
		has := c.forModel(l).Has
		if o, e := has(positionOf(ordinary.Name)), has(positionOf(express.Name)); o != c.ordinary || e != c.express {
			t.Errorf("with %s: has the ordinary copy: %v, and the express copy: %v; want %v and %v", name, o, e, c.ordinary, c.express)
		}
	}
}
