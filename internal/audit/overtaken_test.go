package audit

import (
	"testing"
	"time"

	"emberline/client"
)

func TestAnOvertakenWriteGetsOnlyTimeThatItAskedForOrHad(t *testing.T) {
	start := clash()[2].AcceptedAt
	slot := func(resource string, from, to time.Duration) client.Slot {
		return client.Slot{Resource: resource, Start: start.Add(from * time.Minute), End: start.Add(to * time.Minute)}
	}
	book := clash()[2].Write.Book // T-1 or else T-2, for an hour
	amend := &client.Amend{Booking: "a:1", Needs: []client.Need{{Resource: "T-3", Start: start, End: start.Add(2 * time.Hour)}}}
	for name, c := range map[string]struct {
		write      client.Write
		shown, got []client.Slot
		passes     bool
	}{
		"part of a book's first choice":  {client.Write{Book: book}, nil, []client.Slot{slot("T-1", 0, 20)}, true},
		"part of what a book was shown":  {client.Write{Book: book}, clash()[3].Result.Slots, []client.Slot{slot("T-2", 0, 20)}, true},
		"a fallback that was not shown":  {client.Write{Book: book}, nil, []client.Slot{slot("T-2", 0, 20)}, false},
		"time before a book's window":    {client.Write{Book: book}, nil, []client.Slot{slot("T-1", -10, 20)}, false},
		"time after a book's commit":     {client.Write{Book: book}, nil, []client.Slot{slot("T-1", 0, 60)}, false},
		"an amend's unit and the former": {client.Write{Amend: amend}, nil, []client.Slot{slot("T-1", 20, 60), slot("T-3", 0, 20)}, true},
		"more of the former unit":        {client.Write{Amend: amend}, nil, []client.Slot{slot("T-1", 20, 90), slot("T-3", 0, 20)}, false},
		"a unit that nobody has named":   {client.Write{Amend: amend}, nil, []client.Slot{slot("T-9", 0, 20)}, false},
	} {
		log, check := clash()[:4], newChecker()
		log[0].Write, log[2].Bookings = nil, []client.Stated{{ID: "a:1", Slots: log[2].Result.Slots}}
		e := &log[3]
		e.Write, e.CommittedAt, e.Result.Cause, e.Result.Slots = &c.write, start.Add(30*time.Minute), client.Superseded, c.got
		if c.shown != nil {
			e.Shown = &client.Shown{Outcome: client.Booked, Slots: c.shown}
		}
		var err error
		for i := 0; i < len(log) && err == nil; i++ {
			err = check.next(log[i], new(Report))
		}
		if (err == nil) != c.passes {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// A later amend of its session has committed first, so this one sets only the crew.
func TestAnAmendWhoseNeedsAreSupersededIsNoAlarm(t *testing.T) {
	for _, forged := range []bool{false, true} {
		log, check := clash()[:4], newChecker()
		held, need := log[2].Result.Slots, log[2].Write.Book.Needs[0]
		log[0].Write, log[2].Bookings, need.Resource, need.Else = nil, []client.Stated{{ID: "a:1", Slots: held}}, "T-3", nil
		log[3].Write = &client.Write{Amend: &client.Amend{Booking: "a:1", Needs: []client.Need{need}, Crew: new("Engine 41")}}
		if log[3].Result.Cause = ""; !forged {
			log[3].Result.Slots = held
		}
		var err error
		for i := 0; i < len(log) && err == nil; i++ {
			err = check.next(log[i], new(Report))
		}
		if (err != nil) != forged {
			t.Errorf("forged %t: got %v", forged, err)
		}
	}
}
