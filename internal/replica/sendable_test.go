package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/schema"
)

// padded returns a ticket for the same request, with each of its parts at its own limit.
func padded(ticket string, first schema.Slot) string {
	const head, tagInFull, tagUnsettled = 7, 145, 146
	slots := []schema.Slot{first}
	lines := make([]schema.Line, schema.LinesMax)
	for n := range lines {
		lines[n] = schema.Line{ID: math.MaxUint64 - uint64(n), Epoch: 1 << 63}
		slots = append(slots, schema.Slot{Resource: fmt.Sprintf("%0128d", n), Window: schema.Window{Start: 3 << 30, End: 3<<30 + 1<<29}})
	}
	spell := func(b []byte, slots []schema.Slot) string {
		b = binary.AppendUvarint(b, uint64(len(slots)))
		for _, s := range slots {
			b = append(binary.AppendUvarint(binary.AppendUvarint(schema.AppendText(b, s.Resource), uint64(s.Start)), uint64(s.End-s.Start)), 0)
		}
		return string(b)
	}
	b := schema.AppendAttribute(schema.AppendLines([]byte(ticket[:head]), lines), tagInFull, spell([]byte{0, 0}, slots[:64]))
	return string(schema.AppendAttribute(b, tagUnsettled, spell(nil, slots[1:9])))
}

func TestARetryWithAPaddedTicketIsStoredAsPeersTakeIt(t *testing.T) {
	n := founded(t, "hq voter office\nserver camp ridge\nlaptop laptop ridge\n")
	hq, server, laptop := n.machine("hq"), n.machine("server"), n.machine("laptop")
	amend := booking.Request{Op: booking.Amend, Booking: "e41:1"}
	for i := range booking.NeedsMax {
		unit := fmt.Sprintf("CA-TGU Water Tender %04d", i)
		n.accepts(hq, fmt.Sprint("unit:", i), booking.Request{Op: booking.Put, Resource: schema.Resource{ID: unit, Kind: "tender", InService: true}})
		need := hourOfT14(1)[0]
		need.Resource, need.Else = unit, []booking.Fallback{{Kind: "tender", WithinM: 20_000, Where: fmt.Sprintf("id != %q", strings.Repeat("x", 80))}}
		amend.Needs = append(amend.Needs, need)
	}
	n.accepts(hq, "e41:1", booking.Request{Op: booking.Book, Needs: amend.Needs[:1]})
	n.run(5 * time.Second)
	n.cut(true, "ridge", "office")
	amend.By = schema.Author{Name: "dispatcher", Rights: schema.Dispatcher, Via: laptop.Credential}
	for amend.WriteNote = strings.Repeat("n", booking.WriteNoteMax); amend.Validate() != nil; {
		amend.WriteNote = amend.WriteNote[1:]
	}
	first := laptop.submit(new(Session), Submission{ID: "e41:2", Body: amend.Encode()}).writes[0]
	n.run(5 * time.Second)

	amend.By.Via = server.Credential
	retry := server.submit(new(Session), Submission{ID: "e41:2", Body: amend.Encode(), Ticket: padded(string(first.ticket), first.answer.Slots[0])}).writes[0]
	if err := CheckWrites([]*bayou.Write{server.db.log.Find(retry.copy)}); err != nil || retry.offered() {
		t.Fatalf("the retry is answered %q, and a peer says: %v", retry.answer.Outcome, err)
	}
	n.accepts(server, "e7:1", booking.Request{Op: booking.Book, Needs: hourOfT14(5)})
	n.cut(false, "ridge", "office")
	n.run(20 * time.Second)
	hq.mustHaveOutcomes("e41:2", schema.Booked, schema.Duplicate)
	hq.mustHaveOutcomes("e7:1", schema.Booked)
}

// Release 0.4.0 stored such a write if it was started with a long site.
func TestWritesBehindASavedWriteThatNoPeerTakesAreSent(t *testing.T) {
	g := newLaptop(t)
	bad := &booking.Request{Needs: hourOfT14(1), By: schema.Author{Name: "e41", Via: certified(self).Credential}}
	bad.Site = strings.Repeat("r", booking.NameMax+1)
	g.commit(someLog.blocks[0])
	out := must(g.service.newCopier(&WriteCall{Writes: []Write{{Request: bad}}}, false))
	out.add("e41:1", bad.Encode(), bad.By)
	out.finish()
	g.submit(new(Session), Submission{ID: "e41:2", Body: cancelVia(self.Name)})
	g.work()
	g.restart()
	g.pass(2*aloneAfter, nil)
	if ids := g.offeredOn(g.greeted(server)); fmt.Sprint(ids) != "[e41:2]" {
		t.Errorf("it sends %v", ids)
	}
}
