package booking

import (
	"fmt"
	"testing"

	"emberline/internal/schema"
)

func crewNumber(n int) schema.Author {
	return schema.Author{Name: fmt.Sprint("crew-", n), Rights: schema.Crew}
}

func bookAt(n int, by schema.Author) Request {
	return Request{Op: Book, By: by, Needs: []Need{{Resource: "A", Window: schema.Window{Start: schema.Minute(n), End: schema.Minute(n + 1)}}}}
}

func TestOwnersAreExactBeyondSixteenBits(t *testing.T) {
	const crews = 1<<16 + 512
	p := newPrimary()
	p.write(t, "put", putAt("A", 44, -121))
	for n := range crews {
		p.write(t, fmt.Sprint("b:", n), bookAt(n, crewNumber(n)))
	}
	for _, p := range []*primary{p, {Tables: p.Detach()}, {Tables: throughCheckpoint(t, p.Tables)}} {
		for n := 1<<16 - 3; n < crews; n++ {
			cancel := func(by int) schema.Cause {
				e, _ := p.decide(p.accept("cancel", Request{Op: Cancel, Booking: fmt.Sprint("b:", n), By: crewNumber(by)}))
				return decoded(t, e.result).Cause
			}
			equal(t, "causes", []schema.Cause{cancel(n), cancel(n - 1), cancel(n - 1<<16), cancel(n)},
				[]schema.Cause{schema.CauseNone, schema.CauseNotOwner, schema.CauseNotOwner, schema.CauseNone})
		}
	}
}

func TestCancelsAheadAreBounded(t *testing.T) {
	p := newPrimary()
	cancel := func(id string, by schema.Author) schema.Cause {
		return p.write(t, id, Request{Op: Cancel, Booking: "late", By: by}).Cause
	}
	for n := range CancelsAheadMax {
		equal(t, "a cancel ahead", cancel(fmt.Sprint("c:", n), crewNumber(n)), schema.CauseIfOwn)
	}
	equal(t, "the same crew again", cancel("again", crewNumber(3)), schema.CauseIfOwn)
	equal(t, "one crew too many", cancel("extra", ana), schema.CauseCancelsAhead)
	equal(t, "a dispatcher", cancel("dispatched", dispatcher), schema.CauseNone)
	equal(t, "the booking", p.write(t, "late", bookAt(0, ana)).Cause, schema.CauseCancelled)
}
