package replica

import (
	"fmt"
	"math/rand"
	"slices"
	"testing"

	"emberline/internal/booking"
)

// An item may be missing only if the list has no room for it beside all that may have come after it.
func TestOverlappingRequestsNeverPushAnItemOutForAnEarlierOne(t *testing.T) {
	type request struct {
		sent           []*request // whose tokens it went with
		token          Session
		first, n       int // its items
		asked, replied int
	}
	const voucherBytes = VoucherBytesMax / UnshownMax // so that both lists have room for as many
	voucher := func(i int) booking.Voucher { return booking.Voucher(fmt.Sprintf("%*d", voucherBytes, i)) }
	join := func(requests []*request) (s Session) {
		var tokens []Session
		for _, q := range requests {
			tokens = append(tokens, q.token)
		}
		s.Join(tokens...)
		return s
	}
	book := keeping(1, bookingT14)
	for seed := range int64(1500) {
		r, items, most := rand.New(rand.NewSource(seed)), 0, 2+int(seed%4)
		var all, open, held []*request
		for now := 1; now < 60; now++ {
			if len(open) == 0 || len(open) < most && r.Intn(2) == 0 {
				q := &request{sent: slices.Clone(held), token: join(held), first: items, n: []int{0, 1, 1, 2, 5, 20, 32, 45}[r.Intn(8)], asked: now}
				for ; items < q.first+q.n; items++ {
					book.ID = fmt.Sprint(items)
					q.token.addUnshown(book)
					q.token.keep(voucher(items))
				}
				all, open = append(all, q), append(open, q)
				continue
			}
			at := r.Intn(len(open))
			q := open[at]
			q.replied, open = now, slices.Delete(open, at, at+1)
			held = append(slices.DeleteFunc(held, func(o *request) bool { return slices.Contains(q.sent, o) }), q)
			s := join(held)
			for _, q := range all {
				room := UnshownMax
				for _, o := range all {
					if o != q && (o.replied == 0 || o.replied > q.asked) {
						room -= o.n
					}
				}
				for i := q.first + max(q.n-room, 0); q.replied != 0 && i < q.first+q.n; i++ {
					if !slices.Contains(s.Unshown, checksumOf(fmt.Sprint(i))) || !slices.Contains(s.Vouchers, voucher(i)) {
						t.Fatalf("seed %d, step %d: item %d of %d is lost", seed, now, i, items)
					}
				}
			}
		}
	}
}

// A header has room for the tokens of all open requests only if each stamp is a small step from the one before.
func TestWhatOneListGainsLeavesNoGapInTheStampsOfTheOther(t *testing.T) {
	var s Session
	for i := range 3 {
		s.keep(booking.Voucher(fmt.Sprintf("%14d", i)))
		sub := keeping(1, bookingT14)
		sub.ID = fmt.Sprint("c:", i)
		s.addUnshown(sub)
	}
	if want := []uint64{1, 2, 3}; !slices.Equal(s.Stamps.Vouchers, want) || !slices.Equal(s.Stamps.Unshown, want) {
		t.Errorf("the stamps are %+v", s.Stamps)
	}
}
