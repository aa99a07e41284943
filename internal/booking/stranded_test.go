package booking

import (
	"testing"

	"emberline/internal/bayou"
	"emberline/internal/schema"
)

func TestAParkedWriteAwaitsAResultWhateverItRestsOn(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120"), "booked A60-120")
	camp := f.leave("camp")
	camp.send("a:2", ending("a:1", ana), "applied")
	camp.send("a:3", wants("A90-150"), "booked A90-150")
	camp.send("a:4", ending("a:3", ana), "applied")
	awaits := func(w *bayou.Write) bool { return new(Rules).AwaitsResult(f.Tables, w) }
	for _, w := range camp.waiting {
		equal(t, w.ID, awaits(w), true)
	}
	equal(t, "one whose id is taken", awaits(&bayou.Write{ID: "a:1", Body: camp.waiting[1].Body}), false)
	answer := Request{Op: SwitchHold, By: schema.Author{Name: "server", Rights: schema.Admin}, Hold: &schema.HoldTerms{ID: "ridge"}, IfVersion: "put"}
	answer.Keeping = &Keeping{Act: Answer}
	equal(t, "a keeper's answer", awaits(&bayou.Write{ID: "server:1", Body: answer.Encode()}), false)
}
