package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/origin/origintest"
	"emberline/internal/state"
	"emberline/internal/store"
	"emberline/internal/store/storetest"
	"emberline/internal/wire"
)

// careless is the state of a primary that grants every request its first choice.
type careless struct{ *booking.State }

func (c careless) Fork() careless { return careless{c.State.Fork()} }

func (c careless) Detach() careless { return careless{c.State.Detach()} }

func (c careless) Execute(id, body string) (verdict string, work int) {
	verdict, work = c.State.Execute(id, body)
	var v booking.Verdict
	if v.Decode(verdict) == nil && v.Cause == state.CauseHeld {
		v = booking.Verdict{Outcome: state.Booked, Picks: []booking.Pick{{}}}
	}
	return v.Encode(), work
}

func TestRestoreInBulkGivesTheSameState(t *testing.T) {
	t.Run("sound", func(t *testing.T) { testRestore(t, booking.NewState()) })
	t.Run("with results that clash", func(t *testing.T) { testRestore(t, careless{booking.NewState()}) })
}

func testRestore[S bayou.State[S, *booking.Layer]](t *testing.T, empty S) {
	g, disk := &rig{t: t}, new(storetest.Memory)
	history, err := store.OpenHistory(disk, 10)
	g.must(err)
	primary, rng := bayou.NewLog(new(rules), empty, 1, nil, nil), rand.New(rand.NewPCG(1, 2))
	draft := primary.NewDraft(new(rules))
	for i := range 3*bayou.BlockEntriesMax + 100 {
		primary.Accept(fmt.Sprint("a:", i), randomRequest(rng, i).Encode(), time.Unix(1e9, 0))
		b := slices.Collect(draft.Execute(primary.Take(draft, wire.BatchBytesMax)))[0]
		b, trimmed, err := primary.Commit(b)
		g.must(err)
		history.Append(b, trimmed)
	}
	_, _, err = history.Flush()
	g.must(err)

	history, err = store.OpenHistory(disk, 10)
	g.must(err)
	tail, err := store.OpenTail(new(storetest.Memory))
	g.must(err)
	r, err := New(Config{
		Proofs: origintest.Notary{Name: "self"},
		Self:   wire.Member{Name: "self", Role: wire.Laptop}, Seals: anyLaptop,
		Now: func() time.Duration { return 0 }, Wall: time.Now, Rand: rng, Log: slog.New(slog.DiscardHandler),
	}, tail, history)
	g.must(err)
	for b, err := range history.Replay(0, bayou.Digest{}) {
		g.must(err)
		g.must(r.Restore(b))
	}
	if got, want := r.log.Head(), primary.Head(); got != want {
		t.Errorf("restored to %+v, not %+v", got, want)
	}
}

// randomRequest returns the i-th request of a client whose IDs are a:0, a:1 and so on.
func randomRequest(rng *rand.Rand, i int) *booking.Request {
	const tenders = 5
	if i < tenders {
		return &booking.Request{Op: booking.Put, By: state.Author{Rights: state.Dispatcher}, Resource: state.Resource{ID: fmt.Sprint("T-", i), Kind: "tender", InService: true}}
	}
	start := state.Minute(30_000_000 + rng.IntN(200_000))
	needs := []booking.Need{{Resource: fmt.Sprint("T-", rng.IntN(tenders)), Window: state.Window{Start: start, End: start + 90}}}
	switch earlier := fmt.Sprint("a:", rng.IntN(i)); rng.IntN(4) {
	case 0:
		return &booking.Request{Op: booking.Cancel, Booking: earlier}
	case 1:
		return &booking.Request{Op: booking.Amend, Booking: earlier, Needs: needs}
	}
	return &booking.Request{Op: booking.Book, Needs: needs, Crew: "crew"}
}
