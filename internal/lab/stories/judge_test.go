package stories

import (
	"slices"
	"testing"
	"time"

	"emberline/client"
)

var (
	crew    = holder{"e41:1", "e41"}
	onA     = line{crew, "a", "F"}
	onB     = line{crew, "b", "F"}
	rivalsA = line{holder{"e52:1", "e52"}, "a", "R"}
	rivalsB = line{rivalsA.holder, "b", "R"}
	second  = line{holder{"e41:2", "e41"}, "b", "F"}
)

func paid(l line) row   { return row{l, true, "in_doubt"} }
func silent(l line) row { return row{l, true, ""} }
func lost(l line) row   { return row{l, false, "shown_then_lost"} }

// workedHour is a story whose crew works unit a in hour 1, while ridge is dark until hour 3.
func workedHour(sheet ...row) *record {
	r := &record{calendar: calendar{time.Date(2027, 8, 3, 6, 0, 0, 0, time.UTC)}, weather: &weather{}}
	r.weather[1].dark[ridge], r.weather[2].dark[ridge] = true, true
	r.events = []*event{{by: crew.owner, at: office, write: client.Write{ID: crew.booking, Book: &client.Book{}}, answer: client.Result{Outcome: client.Booked}}}
	r.hours[1] = hourRecord{worked: []line{onA}, sheet: sheet}
	return r
}

func (r *record) slot(unit string, start, end int) []client.Slot {
	return []client.Slot{{Resource: unit, Start: r.at(start), End: r.at(end)}}
}

// amend adds a move of the crew's booking to unit b, in hour 1.
func (r *record) amend(by string, at place, id string, outcome client.Outcome) *event {
	e := &event{hour: 1, by: by, at: at, write: client.Write{ID: id, Amend: &client.Amend{Booking: crew.booking}}, answer: client.Result{Outcome: outcome, Slots: r.slot("b", 1, 2)}}
	r.events = append(r.events, e)
	return e
}

func (r *record) read(acknowledged bool) {
	r.events = append(r.events, &event{hour: 1, by: crew.owner, at: ridge, change: &client.Change{Booking: crew.booking, State: client.Tentative}, acknowledged: acknowledged})
}

func (r *record) twoBookings(secondStart int) {
	r.hours[1].active = []client.Booking{{ID: "1", Owner: "e41", Slots: r.slot("a", 1, 3)}, {ID: "2", Owner: "e41", Slots: r.slot("b", secondStart, 5)}}
}

func TestTheJudge(t *testing.T) {
	const dispatcher = dispatcherPrefix + "0"
	right := []row{paid(onA)}
	for _, c := range []struct {
		name  string
		sheet []row
		also  func(*record)
		kinds []Kind
		limit Limit
	}{
		{name: "right", sheet: right},
		{name: "and without a mark", sheet: []row{silent(onA)}},
		{name: "left out", kinds: []Kind{Missing}},
		{name: "under the relief", sheet: []row{lost(line{holder{crew.booking, "h7"}, "a", "F"})}, kinds: []Kind{OtherCrew}},
		{name: "under another incident", sheet: []row{paid(line{crew, "a", "G"})}, kinds: []Kind{OtherIncident}},
		{name: "paid by another incident, and listed under its own", sheet: []row{paid(line{crew, "a", "G"}), lost(onA)}, kinds: []Kind{OtherIncident}},
		{name: "only listed", sheet: []row{lost(onA)}, kinds: []Kind{Unpaid}},
		{name: "disputed", sheet: []row{lost(onA), paid(rivalsA)}, also: func(r *record) { r.hours[1].office = []line{rivalsA} }},
		{name: "paid to a rival who was never given it", sheet: []row{lost(onA), paid(rivalsA)}, kinds: []Kind{Overpaid}},
		{name: "paid to both", sheet: []row{paid(onA), paid(rivalsA)}, also: func(r *record) { r.hours[1].office = []line{rivalsA} }, kinds: []Kind{PaidTwice}},
		{name: "paid for the crew's unit and the office's", sheet: []row{paid(onA), paid(onB)}, also: func(r *record) { r.hours[1].office = []line{onB} }, kinds: []Kind{PaidTwice}},
		{name: "two units", sheet: []row{paid(onA), paid(onB)}, also: func(r *record) { r.hours[1].worked = []line{onA, onB} }},

		{name: "unread news excuses the column", sheet: []row{lost(onA)}, also: func(r *record) { r.hours[1].unheard = []holder{crew} }},
		{name: "but not the line", also: func(r *record) { r.hours[1].unheard = []holder{crew} }, kinds: []Kind{Missing}},
		{name: "a dispatcher in the dark may have radioed", sheet: []row{lost(onA), paid(onB)}, also: func(r *record) { r.amend(dispatcher, ridge, "hq:1", client.Booked) }},
		{name: "the crew has acknowledged that", sheet: []row{lost(onA)}, also: func(r *record) { r.amend(dispatcher, ridge, "hq:1", client.Booked); r.read(true) }, kinds: []Kind{Unpaid}},
		{name: "the office lists all edits that it has", sheet: []row{lost(onA)}, also: func(r *record) { r.amend(dispatcher, office, "hq:1", client.Booked) }, kinds: []Kind{Unpaid}},
		{name: "unless it lacks the book", sheet: []row{lost(onA)}, also: func(r *record) {
			r.events[0].at, r.events[0].hour = ridge, 1
			r.amend(dispatcher, office, "hq:1", client.Booked)
		}},
		{name: "acknowledged in a camp that lacks an edit", sheet: []row{lost(onA)}, also: func(r *record) { r.amend(dispatcher, office, "hq:1", client.Booked); r.read(true) }},

		{name: "pending", sheet: []row{lost(onA)}, also: func(r *record) { r.amend("e41", ridge, "e41:2", client.Pending) }, kinds: []Kind{Unpaid}, limit: PendingRead},
		{name: "pending, and committed since", sheet: []row{lost(onA)}, also: func(r *record) { r.amend("e41", office, "e41:2", client.Pending) }, kinds: []Kind{Unpaid}},
		{name: "pending excuses no missing line", also: func(r *record) { r.amend("e41", ridge, "e41:2", client.Pending) }, kinds: []Kind{Missing}},
		{name: "unless the crew has read of it", also: func(r *record) { r.amend("e41", ridge, "e41:2", client.Pending); r.read(false) }, kinds: []Kind{Missing}, limit: PendingRead},
		{name: "and not said so", also: func(r *record) { r.amend("e41", ridge, "e41:2", client.Pending); r.read(true) }, kinds: []Kind{Missing}},
		{name: "refused, and granted as a retry", sheet: []row{lost(onA)}, also: func(r *record) { r.retried(client.Rejected) }, kinds: []Kind{Unpaid}, limit: TwoAnswers},
		{name: "which excuses no missing line", also: func(r *record) { r.retried(client.Rejected) }, kinds: []Kind{Missing}},
		{name: "granted twice", sheet: []row{lost(onA)}, also: func(r *record) { r.retried(client.Booked) }, kinds: []Kind{Unpaid}},
		{name: "granted twice, with another unit", sheet: []row{lost(onA)}, also: func(r *record) { r.grantedAFirst() }, kinds: []Kind{Unpaid}, limit: TwoAnswers},
		{name: "whose later one is paid", sheet: []row{paid(onB), lost(onA)}, also: func(r *record) { r.grantedAFirst() }, kinds: []Kind{Unpaid, Overpaid}, limit: TwoAnswers},
		{name: "but not a third", sheet: []row{paid(line{crew, "c", "F"})}, also: func(r *record) { r.grantedAFirst(); r.hours[1].worked = nil }, kinds: []Kind{Overpaid}},
		{name: "a dark crew works on", sheet: []row{lost(onA)}, also: func(r *record) { r.changedUnheard() }, kinds: []Kind{Unpaid}, limit: DarkDispatch},
		{name: "which excuses no missing line either", also: func(r *record) { r.changedUnheard() }, kinds: []Kind{Missing}},
		{name: "nor a unit that dispatch has left it", sheet: []row{lost(onA)}, also: func(r *record) { r.changedUnheard(); r.hours[1].office = []line{onA} }, kinds: []Kind{Unpaid}},
		{name: "nor an edit that its camp has", sheet: []row{lost(onA)}, also: func(r *record) { r.changedUnheard(); r.events[1].hour = 0 }, kinds: []Kind{Unpaid}},
		{name: "a dispatcher's edit that the crew has read in the dark", sheet: []row{paid(onA), paid(line{crew, "c", "F"})}, also: func(r *record) {
			r.hours[1].worked = append(r.hours[1].worked, onB)
			r.hours[1].sheet = append(r.hours[1].sheet, lost(onB))
			r.amend(dispatcher, ridge, "hq:1", client.Booked)
			r.read(false)
		}, kinds: []Kind{Overpaid}, limit: DarkDispatch},
		{name: "a fast laptop", also: func(r *record) { r.weather[1].misdated = true; r.amend("e41", ridge, "e41:2", client.Booked) }, kinds: []Kind{Missing}, limit: FastLaptop},
		{name: "in another camp", also: func(r *record) { r.weather[1].misdated = true; r.amend("e41", creek, "e41:2", client.Booked) }, kinds: []Kind{Missing}},
		{name: "a bare resend after another CLIENT's edit", also: func(r *record) { r.resendAfter("phone:1") }, kinds: []Kind{Missing}, limit: BareResend},
		{name: "after its own", also: func(r *record) { r.resendAfter("e41:3") }, kinds: []Kind{Missing}},

		{name: "another unit in silence", sheet: []row{silent(onB), lost(onA)}, also: func(r *record) { r.unheardOf(onB) }, kinds: []Kind{Silent}},
		{name: "another incident in silence", sheet: []row{silent(line{crew, "a", "G"})}, also: func(r *record) { r.unheardOf(onA) }, kinds: []Kind{Silent}},
		{name: "with a mark", sheet: []row{paid(onB), lost(onA)}, also: func(r *record) { r.unheardOf(onB) }},
		{name: "a crew that was never told may have had it by radio", sheet: []row{silent(onA), silent(rivalsB)}, also: func(r *record) { r.hours[1].office = []line{rivalsB} }},
		{name: "two bookings of the request in silence", sheet: []row{silent(onA), silent(second)}, also: func(r *record) { r.bookedTwice() }, kinds: []Kind{SilentDouble}},
		{name: "unless both are final", sheet: []row{silent(onA), silent(second)}, also: func(r *record) { r.bookedTwice(); r.hours[1].office = []line{onA, second} }},

		{name: "closed as it is", sheet: right, also: func(r *record) { r.closed(silent(onA)) }},
		{name: "closed pay is gone", sheet: right, also: func(r *record) { r.closed(silent(onA), silent(rivalsB)) }, kinds: []Kind{Reopened}},
		{name: "or is new", sheet: right, also: func(r *record) { r.closed() }, kinds: []Kind{Reopened}},
		{name: "a write comes after the archive", sheet: []row{lost(onA)}, also: func(r *record) { r.closed(); r.amend("e41", ridge, "e41:2", client.Booked) }, kinds: []Kind{Unpaid}, limit: Closed},
		{name: "and must be listed", also: func(r *record) { r.closed(); r.amend("e41", ridge, "e41:2", client.Booked) }, kinds: []Kind{Missing}},
		{name: "one that came before it", sheet: []row{lost(onA)}, also: func(r *record) { r.closed(); r.amend("e41", office, "e41:2", client.Booked) }, kinds: []Kind{Unpaid}},
		{name: "the crew's write is revoked", sheet: []row{lost(onA)}, also: func(r *record) { r.amend("e41", ridge, "e41:2", client.Booked).revoked = true }, kinds: []Kind{Unpaid}, limit: Revoked},
		{name: "a thief's excuses nothing", sheet: []row{lost(onA)}, also: func(r *record) { r.amend(thiefName, ridge, "t:1", client.Booked).revoked = true }, kinds: []Kind{Unpaid}},
		{name: "unless the crew has read there", sheet: []row{lost(onA)}, also: func(r *record) {
			r.amend(thiefName, ridge, "t:1", client.Booked).revoked = true
			r.read(false)
		}, kinds: []Kind{Unpaid}, limit: Revoked},
		{name: "a destroyed answer that its ticket brings back excuses nothing", also: func(r *record) { r.amend("e41", ridge, "e41:2", client.Booked).destroyed = true }, kinds: []Kind{Missing}},
		{name: "one that no log has", also: func(r *record) {
			e := r.amend("e41", ridge, "e41:2", client.Booked)
			e.destroyed, e.lost = true, true
		}, kinds: []Kind{Missing}, limit: Destroyed},

		{name: "no unit", sheet: right, also: func(r *record) { r.hours[1].wanted = true }, kinds: []Kind{Unlisted}},
		{name: "listed", sheet: right, also: func(r *record) { r.hours[1].wanted, r.hours[1].listed = true, true }},
		{name: "the office can't know yet", sheet: right, also: func(r *record) { r.hours[1].wanted = true; r.amend("e41", ridge, "e41:2", client.Booked) }},
		{name: "a double", sheet: right, also: func(r *record) { r.twoBookings(2) }, kinds: []Kind{UnlistedDouble}},
		{name: "that is listed", sheet: right, also: func(r *record) { r.twoBookings(2); r.hours[1].doubles = [][]string{{"2", "1"}} }},
		{name: "one after the other", sheet: right, also: func(r *record) { r.twoBookings(3) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := workedHour(c.sheet...)
			if c.also != nil {
				c.also(r)
			}
			found := r.judge()
			if !slices.EqualFunc(found, c.kinds, func(d Difference, k Kind) bool { return d.Kind == k && d.Limit == c.limit }) {
				t.Errorf("got %+v; want %q with the limit %q", found, c.kinds, c.limit)
			}
		})
	}
}

func (r *record) resendAfter(id string) {
	first := r.amend("e41", ridge, "e41:2", client.Booked)
	r.amend("e41", office, id, client.Booked)
	again := r.amend("e41", office, "e41:2", client.Booked)
	again.first, again.bare = first, true
}

func (r *record) retried(firstAnswer client.Outcome) {
	first := r.amend("e41", office, "e41:2", firstAnswer)
	r.amend("e41", ridge, "e41:2", client.Booked).first = first
}

func (r *record) grantedAFirst() {
	r.retried(client.Booked)
	r.events[1].answer.Slots = r.slot("a", 1, 2)
}

// changedUnheard has dispatch amend the booking, and the crew write in its dark camp.
func (r *record) changedUnheard() {
	r.amend(dispatcherPrefix+"0", office, "hq:1", client.Booked)
	r.amend("e41", ridge, "e41:2", client.Booked)
}

// unheardOf has the office show a line, of which the crew has yet to read.
func (r *record) unheardOf(l line) {
	r.hours[1].office, r.hours[1].unheard = []line{l}, []holder{crew}
}

func (r *record) bookedTwice() {
	r.bookings, r.hours[1].worked = []string{crew.booking, second.booking}, []line{onA, second}
}

// closed has an archive close hour 1 as hour 2 begins, with some rows.
func (r *record) closed(rows ...row) { r.weather[2].closes, r.hours[1].closed = 2, rows }

func TestADifferenceAtALimitNeedsAMark(t *testing.T) {
	for fault, sheet := range map[bool][]row{false: {paid(line{crew, "a", "G"})}, true: {silent(line{crew, "a", "G"})}} {
		r := workedHour(sheet...)
		r.amend("e41", ridge, "e41:2", client.Pending)
		if found := r.judge(); len(found) == 0 || found[0].Limit != PendingRead || found[0].IsFault() != fault {
			t.Errorf("got %+v, want a difference after pending whose being a fault is %v", found, fault)
		}
	}
}
