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
			f.rules.Recall(func(c bayou.CSN) (string, string, string) { return "", "", log[c] })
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

func TestLabelsThatWereAcknowledgedAndThenUndoneAreTold(t *testing.T) {
	for _, amend := range []Request{noting("a:1", "north gate"), {Op: Amend, Booking: "a:1", Sets: IncidentPart, Incident: "Pine Gulch"}} {
		acknowledged := func(f *fire) *desk {
			f.do("a:1", wants("A60-120"), "booked A60-120")
			camp := f.leave("camp")
			camp.send("d:1", amend.from(dispatcher).with(func(r *Request) { r.By.Token = stolenToken }), "booked A60-120")
			camp.send("a:2", seenAt(camp, ana), "applied")
			equal(f.T, "the camp's list", changesOf(camp.view, ana), nil)
			return camp
		}
		fireStories(t, map[string]func(f *fire){
			"they stand": func(f *fire) {
				acknowledged(f).returns("booked A60-120", "applied")
				f.tells(ana)
			},
			"they are undone": func(f *fire) {
				camp := acknowledged(f)
				revokeStolen(f.telling)
				camp.returns("rejected token_revoked", "applied")
				f.tells(ana, "a:1 amended A60-120>A60-120 undone")
			},
		})
	}
}

func TestAFillTakesOverTheNoteOfItsRequest(t *testing.T) {
	noted := func(r Request, note string) Request { r.Note = note; return r }
	for own, want := range map[string]string{"": "bridge is out", "north gate": "north gate"} {
		f := newFire(t)
		f.do("a:1", noted(wants("X60-120").numbered("E-7"), "bridge is out"), "rejected unknown_resource")
		f.do("a:2", wants("Y60-120").numbered("E-7"), "rejected unknown_resource")
		f.forget(30)
		f.do("hq:1", noted(wants("A60-120").numbered("E-7").byDispatchFor(ana), own), "booked A60-120")
		b, _ := f.Booking("hq:1")
		giver, _ := f.Lookup(b.Noted)
		equal(t, "the note", decoded(t, f.log[bayou.CSN(giver.Commit)].result).Note(), want)
	}
}

func TestAFillTakesTheNoteOfARefusedRebooking(t *testing.T) {
	f := newFire(t)
	f.do("a:1", wants("A60-120", "A200-300").numbered("E-7").with(func(r *Request) { r.Note = "use the bridge" }), "booked A60-120+A200-300")
	f.do("hq:1", takingFrom("a:1", "A60-120"), "booked A60-120")
	f.do("a:2", wants("X60-120").numbered("E-7").with(func(r *Request) { r.Note = "the bridge is out" }), "rejected unknown_resource")
	f.do("hq:2", wants("B60-120").numbered("E-7").byDispatchFor(ana), "booked B60-120")
	b, _ := f.Booking("hq:2")
	equal(t, "the write that has its note", b.Noted, "a:2")
}
