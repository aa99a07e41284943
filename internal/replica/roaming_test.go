package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/session"
)

// Each crew edits its booking three times with stale=ok, and moves between two camps that are cut off.
func TestARoamingCrewIsToldJustWhatItHasNotHeard(t *testing.T) {
	const crews = 200
	rng, codec := rand.New(rand.NewPCG(34, 0)), session.NewCodec("cluster")
	minute := func(n int) []booking.Need {
		return []booking.Need{{Resource: "T-14", Window: schema.Window{Start: schema.Minute(60 + n), End: schema.Minute(61 + n)}}}
	}
	primary, camps := newTestPrimary(), []*rig{newLaptop(t).early(), newLaptop(t)}
	camps[1].restart() // for a stream of its own
	camps[1].early()
	primary.Accept("T-14", byAdmin(putOfT14), time.Unix(1e9, 0))
	for crew := range crews {
		primary.Accept(fmt.Sprint("e", crew, ":1"), byAdmin(booking.Request{Op: booking.Book, Needs: minute(crew), Copy: booking.Copy{
			Accepted: 1, Shown: booking.Shown{Known: true, Slots: []schema.Slot{{Resource: "T-14", Window: minute(crew)[0].Window}}},
		}}), time.Unix(1e9, 0))
	}
	for _, b := range primary.commitAll() {
		for _, camp := range camps {
			camp.commit(b)
			camp.run()
		}
	}

	heard := map[string][]schema.Slot{}
	for crew := range crews {
		id, at, token := fmt.Sprint("e", crew, ":1"), rng.IntN(2), ""
		for edit := range 3 {
			if rng.IntN(10) < 3 {
				at = 1 - at
			}
			r := booking.Request{Op: booking.Amend, Booking: id, Needs: minute((edit+1)*crews + crew)}
			if edit == 2 && crew%5 == 0 {
				r = booking.Request{Op: booking.Cancel, Booking: id}
			} else if edit == 2 && crew%5 == 1 { // the office has given that away
				primary.Accept(fmt.Sprint("office:", crew), byAdmin(booking.Request{Op: booking.Book, Needs: r.Needs}), time.Unix(1e9, 0))
			}
			sub, s := keeping(byte(at+1), r), must(codec.Decode(token))
			sub.ID, sub.StaleOK = fmt.Sprint("e", crew, ":", edit+2), true
			answer := camps[at].send(&s, sub)
			if heard[id], token = answer.Slots, codec.Encode(s); answer.Pending || answer.Outcome == schema.Rejected {
				t.Fatalf("setup: the answer is %+v", answer)
			}
		}
	}
	primary.commitAll()
	for _, camp := range camps {
		must(primary.Receive(bayou.NewPeer(), camp.db.log.AcceptedAfter(0)))
		primary.commitAll()
	}

	tables, needless, untold := primary.Tables(), 0, 0
	for id, slots := range heard {
		row, _ := tables.Row(id)
		switch listed, differs := tables.Notice(id, "ada").Kind.IsChange(), !schema.SameSlots(row.Slots, slots); {
		case listed && !differs:
			needless++
		case differs && !listed:
			untold++
		}
	}
	if needless+untold > 0 {
		t.Errorf("of %d bookings, %d are listed needlessly, and %d go untold", crews, needless, untold)
	}
}
