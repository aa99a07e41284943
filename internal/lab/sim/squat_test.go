package sim

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
	"emberline/internal/state"
)

// A crew's book is answered rejected, and a second copy booked, which the crew doesn't hear. The first is then turned away,
// because the CLIENT is another's. That leaves the id free, so the second looks like a new write that has come out as it was shown.
func TestASecondCopyOfABookThatWasTurnedAwayIsListedWhileItWaits(t *testing.T) {
	t.Parallel()
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		const id = "tablet.x:2"
		f := newField(t, seed, 1, 1).begin()
		camp := f.camps()[0]
		laptop := f.laptopsOf(camp)[0]
		book := &client.Book{Needs: []client.Need{{Resource: f.traffic.Fleet()[1].PutResource.ID, Start: epoch, End: epoch.Add(time.Hour)}}}
		send := func(m *machine, name string, w client.Write, want schema.Outcome) {
			var results []replica.Result
			sub := f.requests.private(client.Author{Name: name, Rights: "crew", Issued: epoch}, &w)
			must(w, m.process.submit(session.Session{}, []sent{sub}, wishes{}, func(_ *submission, r []replica.Result) { results = r }))
			if f.until("an answer", time.Minute, func() bool { return results != nil }); results[0].Outcome != want {
				t.Fatalf("setup: %s answers %+v", m.label, results[0])
			}
		}
		camp.cut(forever)
		for _, m := range f.machines {
			f.cuts[[2]*machine{laptop, m}], f.cuts[[2]*machine{m, laptop}] = forever, forever
		}
		send(f.voters()[0], "squatter", client.Write{ID: "tablet.x:1", Cancel: &client.Cancel{Booking: "none"}}, schema.Applied)
		send(camp.server, "other", client.Write{ID: "other:1", Book: book}, schema.Booked)
		send(camp.server, "owner", client.Write{ID: id, Book: book}, schema.Rejected)
		send(camp.server, "other", client.Write{ID: "other:2", Cancel: &client.Cancel{Booking: "other:1"}}, schema.Applied)
		send(laptop, "owner", client.Write{ID: id, Book: book}, schema.Booked)

		camp.cut(0)
		f.until("the first copy to be turned away", time.Minute, func() bool { c := f.ledger.first["other:2"]; return c != 0 && camp.server.process.shown >= c })
		camp.cut(forever)
		clear(f.cuts)
		f.until("the laptop to hear of it", time.Minute, func() bool { return laptop.process.shown == f.ledger.head() })

		var reader state.Reader
		must(f, laptop.process.call(func(sv *replica.Service) (err error) {
			reader, err = sv.Read(new(session.Session), replica.Tentative)
			return err
		}))
		b, _ := reader.Booking(id)
		if len(b.Slots) == 0 || len(f.ledger.foreign[id]) != 1 {
			t.Fatalf("setup: the laptop shows %+v, after the commits %v", b, f.ledger.foreign[id])
		}
		listed := allChanges(reader, state.Filter{Labels: schema.Labels{Owner: "owner"}, Window: allTime})
		if !slices.ContainsFunc(listed, func(c state.Change) bool { return c.Booking == id && schema.SameSlots(c.Now, b.Slots) }) {
			t.Errorf("the crew was answered rejected, the laptop shows %+v, and lists only %+v", b, listed)
		}
	})
}
