package api

import (
	"net/http/httptest"
	"testing"
	"time"

	"emberline/internal/node"
)

type deadlineCounter struct {
	*httptest.ResponseRecorder
	set int
}

func (d *deadlineCounter) SetWriteDeadline(time.Time) error { d.set++; return nil }

func TestALongAnswerGetsMoreTimeAsItIsTaken(t *testing.T) {
	w := &deadlineCounter{ResponseRecorder: httptest.NewRecorder()}
	newVoter(t).server.respond(&call{w: w, budget: new(node.Budget), r: httptest.NewRequest("GET", "/", nil)}, make([]int, 1<<20), nil)
	if w.Body.Len() < 2<<20 || w.set < w.Body.Len()/pacedBytes {
		t.Errorf("%d bytes had %d deadlines", w.Body.Len(), w.set)
	}
}
