package booking

import (
	"fmt"
	"testing"

	"emberline/internal/bayou"
)

func TestANoteThatIsGivenAgainIsNoChange(t *testing.T) {
	for _, first := range []string{"", "north gate"} {
		for _, inPlan := range []bool{false, true} {
			f, log := newFire(t), map[bayou.CSN]string{}
			f.rules.Recall(func(c bayou.CSN) string { return log[c] })
			commit := func(client string, r Request) {
				id := client + "1"
				if inPlan {
					id, r = client+"0", planning(client, anyway(r)).from(r.By)
				}
				d := f.leave("office")
				d.answer(id, r)
				result := f.pass(d.waiting[0]).Encode()
				log[bayou.CSN(f.Head())] = result
			}
			commit("a:", wants("A60-120").with(func(r *Request) { r.Note = first }))
			had := first
			for i, note := range []string{first, "south gate", "south gate", "", "", "south gate"} {
				commit(fmt.Sprint("d", i, ":"), noting("a:1", note).from(dispatcher))
				listed := len(changesOf(f.Tables, ana)) > 0
				if equal(t, fmt.Sprintf("%q after %q is listed", note, had), listed, note != had); listed {
					f.acknowledges(ana)
				}
				had = note
			}
		}
	}
}
