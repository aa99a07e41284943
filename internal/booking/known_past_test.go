package booking

import (
	"fmt"
	"testing"
	"time"

	"emberline/internal/knownbug"
)

// fallsShort commits what waits at a desk, and returns an error unless a booking then holds some slots.
func (d *desk) fallsShort(id, want string) error {
	d.rules.Tick(d.now.Time().Add(time.Second))
	for _, w := range d.waiting {
		d.pass(w)
	}
	if b, _ := d.Booking(id); spell(b.Slots) != want {
		return fmt.Errorf("%s holds %q, want %q", id, spell(b.Slots), want)
	}
	return nil
}

func TestEditsThatStillGoWrong(t *testing.T) {
	shiftStories(t, map[string]func(f *fire){
		"a cancel overtakes its book": func(f *fire) {
			t := f.T
			camp := f.leave("camp")
			camp.send("a:2", wants("B100-300"), "booked B100-300")
			f.now = 200
			f.do("a:3", cancelOf("a:2"), "applied")
			knownbug.Stands(t, "WORKED-1", camp.fallsShort("a:2", "B100-200"))
		},
		"an old release meets time that was given since": func(f *fire) {
			t := f.T
			camp := f.leave("camp")
			camp.send("a:2", releaseOf("a:1", 0), "applied A60-100")
			f.now = 120
			f.do("d:1", wants("B120-180").of("a:1").from(dispatcher), "booked B120-180+A60-120")
			f.now = 200
			knownbug.Stands(t, "WORKED-2", camp.fallsShort("a:1", "B120-180+A60-100"))
		},
		"a cancel follows the lost addition of a unit": func(f *fire) {
			t := f.T
			camp := f.leave("camp")
			camp.send("a:2", wants("A60-180", "B100-180").of("a:1"), "booked A60-180+B100-180")
			f.do("b:1", wants("B170-180").from(ben), "booked B170-180")
			f.now = 150
			camp.send("a:3", cancelOf("a:1"), "applied")
			knownbug.Stands(t, "WORKED-3", camp.fallsShort("a:1", "A60-150+B100-150"))
		},
		"a cancel overtakes an extension": func(f *fire) {
			t := f.T
			camp := f.leave("camp")
			camp.send("a:2", wants("A60-300").of("a:1"), "booked A60-300")
			f.now = 250
			f.do("a:3", cancelOf("a:1"), "applied")
			knownbug.Stands(t, "WORKED-6", camp.fallsShort("a:1", "A60-250"))
		},
		"a guard names a failed amend of another booking": func(f *fire) {
			t := f.T
			f.do("a:2", wants("B200-300"), "booked B200-300")
			f.do("a:3", wants("A120-180").of("a:2"), "rejected held")
			camp := f.leave("camp")
			camp.answer("a:4", wants("A60-190").of("a:1").with(func(r *Request) { r.IfVersion = "a:3" }))
			knownbug.Stands(t, "WORKED-4", camp.fallsShort("a:1", "A60-180"))
		},
		"a release shortens a diverted booking": func(f *fire) {
			t := f.T
			f.do("d:1", diverting("a:1", wants("A100-180")), "booked A100-180")
			var symptom error
			if got := outline(decoded(f, f.leave("camp").answer("a:2", releaseOf("a:1", 80)))); got != "applied A60-80" {
				symptom = fmt.Errorf("the result is %q, though A60-80 is left", got)
			}
			knownbug.Stands(t, "WORKED-5", symptom)
		},
	})
}
