package api

import (
	"fmt"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

func TestWritesCommitInTheMiddleOfALongReadWhichDoesNotSeeThem(t *testing.T) {
	s, ctx := newVoter(t), t.Context()
	must(s.SubmitBatch(ctx, []client.Write{book("a:1", "T-1", 1, 2), book("a:2", "T-2", 1, 2)}, final))
	all := state.Filter{Window: schema.Window{End: schema.MinuteMax}}
	for i, view := range []replica.View{replica.Committed, replica.Tentative} {
		var written chan struct{}
		calls, counts, gaveUp := 0, map[int]bool{}, false
		err := s.server.Node.Read(ctx, new(session.Session), view, func(r state.Reader) {
			if calls++; calls == 2 { // the first is cut short
				written = make(chan struct{})
				go func() {
					defer close(written)
					must(s.Submit(ctx, book(fmt.Sprint("b:", i), "T-1", 3+i, 4+i), final))
				}()
			}
			for done, began := false, time.Now(); !done && !gaveUp; gaveUp = time.Since(began) > time.Minute {
				select {
				case <-written:
					done = true
				default:
				}
				page, _ := r.Bookings(all, paging.Cursor{}, 10)
				counts[len(page)] = true
			}
		})
		same(t, []any{err, calls, gaveUp, counts}, []any{nil, 2, false, map[int]bool{2 + i: true}})
	}
}
