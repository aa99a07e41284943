package booking

import (
	"testing"

	"emberline/internal/schema"
)

func FuzzAMadeUpTicket(fz *testing.F) {
	requests := []Request{
		wants("AB60-120"), wants("AB60-300", "C400-500").of("a:1"), {Op: Release, By: ana, Booking: "a:1"}, cancelOf("a:1"),
		{Op: Amend, By: ana, Booking: "a:1", Sets: NotePart, Keep: true},
		wants("A60-300").with(func(r *Request) { r.Needs[0].Else = []Fallback{{Kind: "tender", WithinM: 9000, Shift: 10, Until: 50}} }),
		wants("a60-300", "b500-600").with(func(r *Request) { r.Keep = false }),
	}
	setUp := func(t *testing.T) *fire {
		f := newFire(t)
		f.write(t, "a:1", wants("A60-200"))
		f.write(t, "b:1", wants("A250-300").from(ben))
		f.write(t, "h:1", Request{Op: PutHold, By: dispatcher, Copy: Copy{Secret: "0123456789abcdef"}, Hold: &schema.HoldTerms{ID: "h", Site: "camp", Resources: []string{"C"}, Window: schema.Window{Start: 1, End: 900}, Always: true}})
		f.now = 100
		return f
	}
	for i := range requests {
		for _, seed := range []string{"\x00", "\x00\x81\x00", "\x00\x81\x02\x00\x00", "\x00\x81\x03\x01\x01\x00\x84\x08\x64\x01\x01\x01A\x3c\x28\x00", "\x00\x81\x00\x84\x08\x64\x00\x01\x01A\x3c\x28\x00",
			"\x01\x05\x01\x81\x06\x00\x00\x00\x01h\x03\x86\x06abcdef", "\x00\x81\x00\x85\x02\x01\x00", "\x00\xfd\x01\x01", "\x00\x81\x05\x01\x01\x00\x01B", "\x00\x81\x03\x00\x00\x00\x87\x03\x00\x01A"} {
			fz.Add(uint8(i), seed)
		}
	}
	fz.Fuzz(func(t *testing.T, n uint8, rest string) {
		f := setUp(t)
		r, d := requests[int(n)%len(requests)], f.leave([]string{"camp", "other"}[int(n)/128])
		if !r.UseTicket(d.view, "a:2", Ticket("\x01"+ticketCheck("a:2", r.Hash())+rest)) {
			return
		}
		d.answer("a:2", r)
		w := d.waiting[0]
		var again Request
		must(t, again.Decode(w.Body))
		equal(t, "left over", again.Attributes, "")
		equal(t, "the body", again.Encode(), w.Body)
		res := f.pass(w)
		equal(t, "a fault", !r.Shown.Stands && (res.Cause == schema.CauseFaulty || res.Cause == schema.CauseMalformed), false)
		for _, s := range res.Slots() {
			equal(t, "it has the hold's", s.Resource == "C" && d.site != "camp", false)
		}
		f.acknowledgesAll(ana)
	})
}
