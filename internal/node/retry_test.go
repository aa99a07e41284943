package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/session"
)

// A client that has lost its records sends old writes again, and they lie all over the history.
func TestRetriesOfOldWritesHoldNobodyUp(t *testing.T) {
	n, _, history := startLoneVoter(t)
	cancel := booking.Request{Op: booking.Cancel, Booking: "e40:1"}
	old := make([]replica.Write, 4*bayou.BlockEntriesMax)
	for i := range old {
		old[i] = replica.Write{ID: fmt.Sprint("e42:", i), Request: &cancel}
	}
	first, err := n.Submit(t.Context(), &replica.WriteCall{Writes: old, Session: new(session.Session), Wait: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	saved := func(r replica.Reporter) (bool, error) { return r.Status().Unsaved == 0, nil }
	if err := n.shell.Load().poll(t.Context(), saved); err != nil {
		t.Fatal(err)
	}

	picks := rand.New(rand.NewPCG(1, 1)).Perm(len(old))[:1000]
	var again []replica.Write
	for _, i := range picks {
		again = append(again, old[i])
	}
	reads := 0
	history.onRead.Store(new(func() {
		reads++
		served := make(chan replica.Status, 1)
		go func() { served <- n.Status() }()
		select {
		case <-served:
		case <-time.After(30 * time.Second):
			t.Error("nobody else is served while the disk is read")
			history.onRead.Store(nil)
		}
	}))
	results, err := n.Submit(t.Context(), &replica.WriteCall{Writes: again, Session: new(session.Session)})
	if history.onRead.Store(nil); err != nil || reads == 0 || reads > len(again)/10 {
		t.Fatalf("%d retries took %d reads, and gave %v", len(again), reads, err)
	}
	for at, i := range picks {
		if results[at].Commit != first[i].Commit || results[at].Outcome != first[i].Outcome {
			t.Fatalf("got %+v, and the first time %+v", results[at], first[i])
		}
	}
}
