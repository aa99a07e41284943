package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"emberline/internal/booking"
	"emberline/internal/state"
)

var (
	putOfT14    = booking.Request{Op: booking.Put, Resource: state.Resource{ID: "T-14", Kind: "tender", InService: true}}
	bookingT14  = booking.Request{Op: booking.Book, Needs: []booking.Need{{Resource: "T-14", Window: state.Window{Start: 60, End: 120}}}}
	holdOfT14   = booking.Request{Op: booking.PutHold, Hold: &state.HoldTerms{ID: "ridge", Site: self.Site, Resources: []string{"T-14"}, Window: state.Window{End: 1000}, Always: true}}
	cancelOfOld = booking.Request{Op: booking.Cancel, Booking: "old"}
)

func byAdmin(r booking.Request) string {
	r.By = state.Author{Name: "ada", Rights: state.Admin}
	return r.Encode()
}

// laptopAfter returns a laptop at which T-14 and these writes are committed. A book has the id "old".
func laptopAfter(t *testing.T, committed ...booking.Request) *rig {
	g, primary := newLaptop(t), newTestPrimary()
	for _, r := range append([]booking.Request{putOfT14}, committed...) {
		id := r.Op.String()
		if r.Op == booking.Book {
			id = "old"
		} else if r.Op == booking.Put {
			id = r.Resource.ID
		}
		primary.Accept(id, byAdmin(r), time.Unix(1e9, 0))
	}
	for _, b := range primary.commitAll() {
		g.commit(b)
	}
	g.pass(time.Minute, nil)
	return g
}

func TestAnUrgentWriteQueuesForTheWriteThatFreedItsSlot(t *testing.T) {
	for name, c := range map[string]struct {
		committed, waiting []booking.Request
		queues             bool
	}{
		"a committed booking":        {[]booking.Request{bookingT14}, []booking.Request{cancelOfOld}, true},
		"the same, inside a hold":    {[]booking.Request{bookingT14, holdOfT14}, []booking.Request{cancelOfOld}, true},
		"a booking that also waits":  {nil, []booking.Request{bookingT14, cancelOfOld}, true},
		"a cancel that is committed": {[]booking.Request{bookingT14, cancelOfOld, holdOfT14}, []booking.Request{cancelOfOld}, false},
	} {
		g := laptopAfter(t, c.committed...)
		for _, r := range c.waiting {
			id := "waiting"
			if r.Op == booking.Book {
				id = "old"
			}
			g.submit(new(Session), Submission{ID: id, Body: byAdmin(r)})
		}
		ticket := g.submit(new(Session), Submission{ID: "new", Body: byAdmin(bookingT14), Urgent: true})
		if answer := ticket.answers[0]; answer.Outcome != state.Booked || strings.Contains(ticket.Queued(), "T-14") != c.queues {
			t.Errorf("%s: the answer is %+v, and the reason to queue %q", name, answer, ticket.Queued())
		}
	}
}

func TestAnUrgentWriteQueuesIfItWouldFareWorseAhead(t *testing.T) {
	type writes = []booking.Request
	wanting := func(n booking.Need, divert ...string) booking.Request {
		n.Window = state.Window{Start: 60, End: 120}
		return booking.Request{Op: booking.Book, Needs: []booking.Need{n}, Divert: divert}
	}
	var (
		putOfT15 = booking.Request{Op: booking.Put, Resource: state.Resource{ID: "T-15", Kind: "tender", InService: true}}
		held     = booking.Request{Op: booking.PutHold, Hold: &state.HoldTerms{ID: "far", Site: "far", Resources: []string{"T-14"}, Window: state.Window{End: 1000}, Always: true}}
		released = booking.Request{Op: booking.PutHold, Hold: &state.HoldTerms{ID: "far"}}
		down     = booking.Request{Op: booking.OutOfService, Resource: state.Resource{ID: "T-14"}, Window: state.Window{End: 1000}}
		up       = booking.Request{Op: booking.Cancel, Booking: down.Op.String()}
		moved    = booking.Request{Op: booking.Move, Resource: state.Resource{ID: "T-14", At: state.PointAt(10, 10)}}
		nearIt   = booking.Need{Resource: "T-15", Else: []booking.Fallback{{Kind: "tender", WithinM: 1000}}}
		farT15   = booking.Request{Op: booking.Put, Resource: state.Resource{ID: "T-15", Kind: "tender", At: moved.Resource.At}}
		either   = booking.Need{Resource: "T-14", Else: []booking.Fallback{{Resource: "T-15"}}}
	)
	for name, c := range map[string]struct {
		committed, waiting writes
		urgent             booking.Request
		queues             bool
	}{
		"an ended hold":                 {writes{held}, writes{released}, bookingT14, true},
		"a hold that came and went":     {nil, writes{held, released}, bookingT14, true},
		"an ended window, and a divert": {writes{down}, writes{up}, wanting(booking.Need{Resource: "T-14"}, "x"), true},
		"a window that came and went":   {nil, writes{down, up}, bookingT14, true},
		"a new resource, and a divert":  {nil, writes{putOfT15}, wanting(booking.Need{Resource: "T-15"}, "x"), true},
		"a move into reach":             {writes{farT15}, writes{moved}, wanting(nearIt), true},
		"a move that changes nothing":   {nil, writes{moved}, bookingT14, false},
		"a clash that it wins":          {writes{putOfT15}, writes{bookingT14}, wanting(either), false},
		"a divert of what is committed": {writes{bookingT14}, writes{putOfT15}, wanting(booking.Need{Resource: "T-14"}, "old"), false},
	} {
		g := laptopAfter(t, c.committed...)
		for i, r := range c.waiting {
			id := r.Op.String()
			if r.Op != booking.OutOfService {
				id = fmt.Sprint("waiting:", i)
			}
			g.submit(new(Session), Submission{ID: id, Body: byAdmin(r)})
		}
		ticket := g.submit(new(Session), Submission{ID: "new", Body: byAdmin(c.urgent), Urgent: true})
		if answer := ticket.answers[0]; answer.Outcome != state.Booked || (ticket.Queued() != "") != c.queues {
			t.Errorf("%s: the answer is %+v, and the reason to queue %q", name, answer, ticket.Queued())
		}
	}
}

// A copy that was shown nothing is an outsider to the hold, and would be rejected ahead of the original.
func TestACoveredWriteGetsNoUrgentCopyWithoutAnAnswer(t *testing.T) {
	g, sub := laptopAfter(t, holdOfT14), Submission{ID: "new", Body: byAdmin(bookingT14)}
	if answer := g.submit(new(Session), sub).answers[0]; answer.CoveredBy == "" {
		t.Fatalf("the answer is %+v", answer)
	}
	sub.Urgent = true
	for range 2 { // the first of these is recorded as pending, and the second meets that record
		if g.submit(&Session{Commit: 900}, sub).Queued() == "" || g.db.log.Urgent().Seq != 0 {
			t.Fatal("a replica that is behind the session sent a copy ahead")
		}
	}
	if why := g.submit(new(Session), sub).Queued(); why != "" || g.db.log.Urgent().Seq != 1 {
		t.Errorf("a replica that could answer sent no copy: %s", why)
	}
}
