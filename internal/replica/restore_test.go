package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

func TestRestoreGivesTheSameState(t *testing.T) {
	g := newLaptop(t)
	primary, rng := newTestPrimary(), rand.New(rand.NewPCG(1, 2))
	for i := range 3*bayou.BlockEntriesMax + 100 {
		if primary.Accept(fmt.Sprint("a:", i), randomRequest(rng, i).Encode(), time.Unix(1e9, 0)); i%4 == 3 {
			for _, b := range primary.commitAll() {
				g.History.Append(b)
			}
		}
	}
	_, _, err := g.History.Flush()
	g.must(err)

	g.restart()
	if got, want := g.db.log.Head(), primary.Head(); got != want || g.db.log.Tables().Sum() != primary.Tables().Sum() {
		t.Errorf("restored to %+v, not %+v", got, want)
	}
}

// randomRequest returns the i-th request of a client whose IDs are a:0, a:1 and so on.
func randomRequest(rng *rand.Rand, i int) *booking.Request {
	const tenders = 5
	if i < tenders {
		return &booking.Request{Op: booking.Put, By: schema.Author{Rights: schema.Dispatcher}, Resource: schema.Resource{ID: fmt.Sprint("T-", i), Kind: "tender", InService: true}}
	}
	start := schema.Minute(30_000_000 + rng.IntN(200_000))
	needs := []booking.Need{{Resource: fmt.Sprint("T-", rng.IntN(tenders)), Window: schema.Window{Start: start, End: start + 90}}}
	switch earlier := fmt.Sprint("a:", rng.IntN(i)); rng.IntN(4) {
	case 0:
		return &booking.Request{Op: booking.Cancel, Booking: earlier}
	case 1:
		return &booking.Request{Op: booking.Amend, Booking: earlier, Needs: needs}
	}
	return &booking.Request{Op: booking.Book, Needs: needs, Crew: "crew"}
}
