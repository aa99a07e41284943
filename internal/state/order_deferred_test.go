package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"emberline/internal/expect"
	"emberline/internal/schema"
	"emberline/internal/state/ledger"
)

// An overlay defers nothing. The rules count the entries that they look at as work, so those must agree too.
func TestDeferredEditsLeaveTheOrderThatImmediateOnesDo(t *testing.T) {
	rng, s := rand.New(rand.NewPCG(3, 4)), New()
	commit(t, s, put("T"))
	var bookings []string
	slotOf := func(n int) schema.Slot {
		return schema.Slot{Resource: "T", Window: schema.Window{Start: schema.Minute(200 + 10*n), End: schema.Minute(205 + 10*n)}, Choice: 0}
	}
	for n := range 40 {
		bookings = append(bookings, commit(t, s, book(slotOf(n))))
	}
	immediate := s.Fork().Overlay()
	draw := func() (lines []schema.Line) {
		set := rand.New(rand.NewPCG(rng.Uint64N(30), 0)) // so that sets come again
		for _, id := range set.Perm(100)[:expect.OneOf(set, 0, 1, 1, 2, 3, 20, schema.LinesMax)] {
			lines = append(lines, schema.Line{ID: uint64(id), Epoch: set.Uint64N(5)})
		}
		return lines
	}
	targetOf := func(n int) schema.Target {
		if n == len(bookings) {
			return theTender
		}
		return schema.Target{Table: schema.BookingTable, ID: bookings[n]}
	}
	compare := func(s *Tables, n int) {
		id, lines := fmt.Sprint("c", rng.IntN(4), ":", rng.IntN(3000)), draw()
		for i := range lines {
			lines[i].Epoch = max(lines[i].Epoch, min(s.Base(), 1)) // see firstEdits
		}
		parts, looked := s.Superseded(targetOf(n), "ana", id, lines)
		wantParts, wantLooked := immediate.Superseded(targetOf(n), "ana", id, lines)
		expect.Equal(t, fmt.Sprint("the order of row ", n), []int{int(parts), looked}, []int{int(wantParts), wantLooked})
		if labels := (schema.Labels{Owner: "ana"}); s.Base() == 0 {
			got, want := s.Request(targetOf(n).ID, labels), immediate.Request(targetOf(n).ID, labels)
			expect.Equal(t, fmt.Sprint("the words of request ", n), append([]schema.KeptWord(nil), got.Words...), append([]schema.KeptWord(nil), want.Words...))
		}
	}
	deferred := 0
	for step := range uint64(3000) {
		n, order := rng.IntN(1+rng.IntN(len(bookings)+1)), schema.Effect{Kind: schema.Order, Parts: schema.Parts(1 << rng.IntN(3)), Lines: draw()}
		var result string
		if rng.IntN(8) == 0 {
			n, result = len(bookings), resultOf(put("T"), order)
		} else if n %= len(bookings); rng.IntN(6) == 0 {
			order.Parts = 0
			result = resultOf(edit(bookings[n]), order, schema.Effect{Kind: schema.PutShortage})
		} else {
			result = resultOf(edit(bookings[n], slotOf(n)), order)
		}
		id := expect.OneOf(rng, fmt.Sprint("c", rng.IntN(4), ":", step), fmt.Sprint("uuid-", step))
		expect.Equal(t, "error", s.Apply(s.Passed(1)+1, 1, s.Passed(1)+1, id, result), nil)
		immediate.Apply(2, 1+step, id, result)
		if isDeferred(s.extra(ledger.Orders, s.keyOf(targetOf(n).ID))) {
			deferred++
		}
		if rng.IntN(30) == 0 {
			compare(expect.OneOf(rng, s, s.Fork()), n)
		}
	}
	expect.Equal(t, "most edits were deferred", deferred > 1500, true)
	for _, s := range everyForm(t, s) {
		for n := range len(bookings) + 1 {
			for i := 0; i < 20 && (s.Base() == 0 || s.Standing(targetOf(n).ID).Active); i++ {
				compare(s, n)
			}
		}
	}
}
