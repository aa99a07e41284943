package sim

import (
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/lab/link"
	"emberline/internal/long"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/session"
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
		must(w, m.process.submit(session.Session{}, []sent{sub}, wishes, func(*submission, []replica.Result) {}))
		f.run(time.Second)
	}
	send(f.voters()[0], client.Write{ID: "crew:1", Book: book}, wishes{})
	f.writeLongNotes(camp.server)
	send(camp.server, client.Write{ID: "crew:2", Cancel: &client.Cancel{Booking: "crew:1"}}, wishes{})
	send(camp.server, client.Write{ID: "crew:3", Book: book}, wishes{urgent: true})

	camp.cut(0)
	express := camp.server.process.log().Urgent()
	f.until("the express copy to commit", time.Minute, func() bool { return f.voters()[0].process.log().IsCommitted(express) })
	f.run(5 * time.Second)
	camp.cut(forever)
	return f, book
}

// The voters can't tell a camp that is gone from one that is cut off, so they must neither wait nor decide the book.
func TestVotersSettleWithoutTheCampOfAnUrgentBook(t *testing.T) {
	t.Parallel()
	f, _ := urgentBookAheadOfItsCancel(t, 1)
	f.run(settleMax)
	for _, m := range f.voters() {
		if n := m.process.log().Uncommitted(); n > 0 {
			t.Errorf("%d writes are still tentative at %s", n, m.label)
		}
	}
	if f.ledger.first["crew:3"] != 0 {
		t.Error("the book has committed without its cancel")
	}
}

func TestAnUrgentBookThatWasDeclinedCommitsAfterItsCancel(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, fate := range []string{"late", "late, and a stranger names the book"} {
		t.Run(fate, func(t *testing.T) {
			t.Parallel()
			eachSeed(t, 3, func(t *testing.T, seed uint64) {
				f, book := urgentBookAheadOfItsCancel(t, seed)
				if strings.Contains(fate, "stranger") {
					nameAtOffice(t, f, "crew:3", book.Needs)
				}
				if f.run(3 * time.Minute); f.ledger.first["crew:3"] != 0 {
					t.Fatal("it has committed without the cancel")
				}
				f.camps()[0].cut(0)
				f.until("its commit", 3*time.Minute, func() bool { return f.ledger.first["crew:3"] != 0 })
				if got := f.ledger.at(f.ledger.first["crew:3"]).outcome; got != schema.Booked {
					t.Errorf("it is %v", got)
				}
			})
		})
	}
}

// The ordinary copy is lost with its disk, like any write that had yet to leave. The id must be free for the client's retry.
func TestAnUrgentBookThatWasDeclinedCanBeSentAgainOnceItsCampIsLost(t *testing.T) {
	t.Parallel()
	eachSeed(t, 3, func(t *testing.T, seed uint64) {
		f, book := urgentBookAheadOfItsCancel(t, seed)
		if !f.wipe(f.camps()[0].server) {
			t.Fatal("setup: the disk was not wiped")
		}
		sub := f.requests.submissionBy(authorOf("crew:1"), &client.Write{ID: "crew:3", Book: book})
		must(sub, f.voters()[0].process.submit(session.Session{}, []sent{sub}, wishes{retry: true}, func(*submission, []replica.Result) {}))
		if f.settle(); f.err != nil {
			t.Fatal(f.err)
		}
		if c := f.ledger.first["crew:3"]; c == 0 || f.ledger.at(c).outcome != schema.Rejected || f.tally["express copies declined"] != 1 {
			t.Errorf("without its cancel, the book has come to%s", f.ledger.storyOf("crew:3"))
		}
	})
}

// nameAtOffice has a crew amend and cancel a booking that is not its own. Neither write may be held up.
func nameAtOffice(t *testing.T, f *field, id string, needs []client.Need) {
	stranger := authorOf("crew:1")
	stranger.Name, stranger.Rights = "stranger", "crew"
	for _, w := range []client.Write{{ID: "stranger:1", Amend: &client.Amend{Booking: id, Needs: needs}}, {ID: "stranger:2", Cancel: &client.Cancel{Booking: id}}} {
		sub := f.requests.submissionBy(stranger, &w)
		must(w, f.voters()[0].process.submit(session.Session{}, []sent{sub}, wishes{}, func(*submission, []replica.Result) {}))
		if f.run(5 * time.Second); f.ledger.first[w.ID] == 0 {
			t.Fatalf("%s has not committed", w.ID)
		}
	}
}
