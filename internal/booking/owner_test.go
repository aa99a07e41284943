package booking

import (
	"fmt"
	"testing"
)

func causeOf(t *testing.T, s *State, id string, r Request) Cause {
	t.Helper()
	row, _ := s.Execute(id, r.Encode())
	var v Verdict
	must(t, v.Decode(row))
	return v.Cause
}

func crewNumber(n int) Author { return Author{Name: fmt.Sprint("crew-", n), Rights: Crew} }

func bookAt(n int, by Author) Request {
	return Request{Op: Book, By: by, Needs: []Need{{Resource: "A", Window: Window{Minute(n), Minute(n + 1)}}}}
}

func TestOwnersAreExactBeyondSixteenBits(t *testing.T) {
	const crews = 1<<16 + 2*chunkSize
	s := NewState()
	causeOf(t, s, "put", putAt("A", "tender", 44, -121))
	for n := range crews {
		causeOf(t, s, fmt.Sprint("b:", n), bookAt(n, crewNumber(n)))
	}
	s.Keep()
	for _, s := range []*State{s, s.Detach(), throughSnapshot(t, s)} {
		for n := 1<<16 - 3; n < crews; n++ {
			cancel := func(by int) Cause {
				defer s.Undo(0)
				return causeOf(t, s, "cancel", Request{Op: Cancel, Booking: fmt.Sprint("b:", n), By: crewNumber(by)})
			}
			equal(t, "causes", []Cause{cancel(n), cancel(n - 1), cancel(n - 1<<16), cancel(n)},
				[]Cause{CauseNone, CauseNotOwner, CauseNotOwner, CauseNone})
		}
	}
}

func TestCancelsAheadAreBounded(t *testing.T) {
	s := NewState()
	cancel := func(id string, by Author) Cause {
		return causeOf(t, s, id, Request{Op: Cancel, Booking: "late", By: by})
	}
	for n := range CancelsAheadMax {
		equal(t, "a cancel ahead", cancel(fmt.Sprint("c:", n), crewNumber(n)), CauseIfOwn)
	}
	equal(t, "the same crew again", cancel("again", crewNumber(3)), CauseIfOwn)
	equal(t, "one crew too many", cancel("extra", ana), CauseCancelsAhead)
	equal(t, "a dispatcher", cancel("dispatched", dispatcher), CauseNone)
	equal(t, "the booking", causeOf(t, s, "late", bookAt(0, ana)), CauseCancelled)
}
