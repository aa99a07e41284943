package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/knownbug"
	"emberline/internal/lab/link"
	"emberline/internal/replica"
	"emberline/internal/state"
)

// An urgent book has reached the primary, and the cancel that frees its slot is behind a long backlog. Then the link goes again.
func urgentBookAheadOfItsCancel(t *testing.T, seed uint64) (*field, *client.Book) {
	f := newField(t, seed, 1, 0).begin()
	camp := f.camps()[0]
	camp.Profile = must(link.Named("thin"))
	camp.cut(forever)
	book := &client.Book{Needs: []client.Need{{Resource: f.traffic.Fleet()[1].PutResource.ID, Start: epoch, End: epoch.Add(time.Hour)}}}
	send := func(m *machine, w client.Write, wishes wishes) {
		sub := f.requests.submissionBy(authorOf("crew:1"), &w)
		must(w, m.process.submit(session.Session{}, []sent{sub}, wishes, func(session.Session, []replica.Result) {}))
		f.run(time.Second)
	}
	send(f.voters()[0], client.Write{ID: "crew:1", Book: book}, wishes{})
	f.writeLongNotes(camp.server)
	send(camp.server, client.Write{ID: "crew:2", Cancel: &client.Cancel{Booking: "crew:1"}}, wishes{})
	send(camp.server, client.Write{ID: "crew:3", Book: book}, wishes{urgent: true})

	camp.cut(0)
	f.until("the voters to have it", time.Minute, func() bool {
		return f.ledger.first["crew:3"] != 0 || slices.ContainsFunc(f.voters(), func(m *machine) bool { return m.process.log().FindTentative("crew:3") != nil })
	})
	f.run(5 * time.Second)
	camp.cut(forever)
	return f, book
}

// The test below demands this wait, since the voters can't tell a camp that is gone from one that is cut off.
func TestVotersSettleWithoutTheCampOfAnUrgentBook(t *testing.T) {
	t.Parallel()
	f, _ := urgentBookAheadOfItsCancel(t, 1)
	var symptom error
	if f.run(settleMax); f.ledger.first["crew:3"] == 0 {
		symptom = errors.New("a write that the voters hold is still tentative")
	}
	knownbug.Stands(t, "xorder-6", symptom)
}

func TestAnUrgentBookWaitsForItsCancelUnlessThatIsLost(t *testing.T) {
	t.Parallel()
	for fate, want := range map[string]state.Outcome{"late": state.Booked, "late, and a stranger names the book": state.Booked, "lost": state.Rejected} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 3, func(t *testing.T, seed uint64) {
				f, book := urgentBookAheadOfItsCancel(t, seed)
				camp := f.camps()[0]
				if strings.Contains(fate, "stranger") {
					nameAtOffice(t, f, "crew:3", book.Needs)
				}
				if f.run(3 * time.Minute); f.ledger.first["crew:3"] != 0 {
					t.Fatal("it has committed without the cancel")
				}
				limit := 3 * time.Minute
				if fate == "lost" {
					if limit = time.Minute; !f.wipe(camp.server) {
						t.Fatal("setup: the disk was not wiped")
					}
				}
				camp.cut(0)
				f.until("its commit", limit, func() bool { return f.ledger.first["crew:3"] != 0 })
				if got := f.ledger.at(f.ledger.first["crew:3"]).outcome; got != want {
					t.Errorf("it is %v", got)
				}
			})
		})
	}
}

// nameAtOffice has a crew amend and cancel a booking that is not its own. Neither write may be held up.
func nameAtOffice(t *testing.T, f *field, id string, needs []client.Need) {
	stranger := authorOf("crew:1")
	stranger.Name, stranger.Rights = "stranger", "crew"
	for _, w := range []client.Write{{ID: "stranger:1", Amend: &client.Amend{Booking: id, Needs: needs}}, {ID: "stranger:2", Cancel: &client.Cancel{Booking: id}}} {
		sub := f.requests.submissionBy(stranger, &w)
		must(w, f.voters()[0].process.submit(session.Session{}, []sent{sub}, wishes{}, func(session.Session, []replica.Result) {}))
		if f.run(5 * time.Second); f.ledger.first[w.ID] == 0 {
			t.Fatalf("%s has not committed", w.ID)
		}
	}
}
