package booking

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// neverComing returns as many names as a write can have, each as long as a name can be.
func neverComing(n int) (after []bayou.Name) {
	for i := range AfterMax {
		after = append(after, bayou.Name{Stream: bayou.Stream(math.MaxUint64 - uint64(n*AfterMax+i)), Seq: 1 << 50})
	}
	return after
}

func TestFailedCancelsAndDuplicatesFillNoRowBeyondItsCeiling(t *testing.T) {
	s, stale, amend := newTelling(t), cancelling(state.Applied), asking("a:1", "X", "X")
	s.write(t, "a:1", asking("", "A", "A"))
	s.dispatch("d:1", "a:1", "B")
	s.write(t, "twice", amend)
	send := func(id string, r Request, after []bayou.Name) *state.Result {
		w := s.accept(id, r)
		w.Body = WithSession(w.Body, after)
		e, _ := s.commit(t, w)
		return decoded(t, e.result)
	}
	for n := range 500 {
		equal(t, "a stale cancel", send(fmt.Sprint("uuid-", n), stale, neverComing(n%8)).Outcome, state.Rejected)
		amend.After = neverComing(n % 8)
		s.retry("twice", amend)
	}
	size := s.FenceSize(state.Target{Table: state.NoticeTable, ID: "a:1"}, ana.Name)
	if size == 0 || size > state.FencersMax*AfterMax+state.FencedStreamsMax {
		t.Errorf("the row has %d positions", size)
	}
	longest := Request{Op: Cancel, By: ana, Booking: "a:1", WriteNote: strings.Repeat("n", WriteNoteMax)}
	equal(t, "a cancel for which the row has no room", send("last", longest, neverComing(9)).Outcome, state.Applied)
}

// A relay of an earlier release passes on any hint.
func TestNoSessionHintChangesTheOutcomeOfACancel(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	v, _ := onAnasBooking(t)
	v.dispatch("d:1", "a:1", "B")
	for range 2000 {
		after := make([]bayou.Name, rng.IntN(AfterMax+3))
		for i := range after {
			after[i] = bayou.Name{Stream: bayou.Stream(rng.Uint64() >> rng.IntN(65)), Seq: rng.Uint64() >> rng.IntN(65)}
		}
		hint := appendNames(nil, after)
		hint = hint[:max(len(hint)-rng.IntN(2), 0)]
		for _, r := range []Request{cancelling(state.Applied), {Op: Cancel, By: ana, Booking: "a:1"}} {
			plain := v.accept("a:2", r)
			hinted := &bayou.Write{Name: plain.Name, ID: plain.ID, Body: withHint(plain.Body, tagAfter, string(hint))}
			equal(t, "its hash", hashOf(hinted.Body), hashOf(plain.Body))
			equal(t, "its body at level 1", WithHints(hinted.Body, 1), plain.Body)
			decide := func(rules *Rules, w *bayou.Write) string {
				result, _ := rules.Decide(v.Tables, w)
				return result
			}
			equal(t, "its result at level 1", decide(&Rules{FirstLevel: 1}, hinted), decide(&Rules{FirstLevel: 1}, plain))
			got, want := decoded(t, decide(new(Rules), hinted)), decoded(t, decide(new(Rules), plain))
			equal(t, "its outcome and cause", []any{got.Outcome, got.Cause}, []any{want.Outcome, want.Cause})
		}
	}
}
