package judge

import (
	"testing"

	"check/record"
)

// A crew's booking on its own unit must stay as it was booked, until the crew itself sends something that may change it.
func TestAPlanEndsWhatIsKnownOfTheBookingsThatItEdits(t *testing.T) {
	j := &judge{byID: map[string][]*request{}}
	s := j.newSession()
	send := func(r *request) {
		r.author, r.entries = "crew", []*entry{{Entry: record.Entry{Result: record.Result{Outcome: "booked"}}}}
		j.byID[r.ID] = []*request{r}
		s.noteWrites(&record.Call{Request: record.Request{Writes: []record.Write{r.Write}}, Answer: record.Answer{Results: []record.Result{r.first().Result}}})
	}
	book := &record.Book{Wish: record.Wish{Needs: []record.Need{{Resource: record.OwnUnit("crew")}}}}
	send(&request{Write: record.Write{ID: "crew:1", Book: book}})
	send(&request{Write: record.Write{ID: "crew:2", Book: book}})
	cancel := record.Write{ID: "crew:3", Cancel: &record.Cancel{Booking: "crew:1"}}
	send(&request{Write: record.Write{ID: "crew:4", Plan: []record.Alternative{{Do: []record.Write{cancel}}}}, steps: []*request{{Write: cancel}}})

	if s.own["crew:1"] != nil {
		t.Error("the booking that the plan cancels must still be shown as booked")
	}
	if s.own["crew:2"] == nil {
		t.Error("the booking that the plan leaves alone is no longer judged")
	}
}
