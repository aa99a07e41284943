package exchange

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"strings"
	"testing"
	"time"

	"emberline/client"
)

func oClock(h int) time.Time { return time.Date(2027, 8, 3, h, 0, 0, 0, time.UTC) }

// hours reads slots such as "A6-12 B12-18".
func hours(text string) (slots []client.Slot) {
	for word := range strings.FieldsSeq(text) {
		var from, to int
		if _, err := fmt.Sscanf(word[1:], "%d-%d", &from, &to); err != nil {
			panic(err)
		}
		slots = append(slots, client.Slot{Resource: word[:1], Start: oClock(from), End: oClock(to)})
	}
	return slots
}

// A logged is a write about the booking "b", which is e41's.
type logged struct {
	client.Write
	by              string // if not e41
	made, committed int
	shown, holds    string
	outcome         client.Outcome // unless it has taken effect
	denied          client.Denial
	incident        string // if not Cedar
	crew, owner     string
	labelsFrom      time.Time
}

func (l logged) entry(n int) *client.Entry {
	e := &client.Entry{
		Write: &l.Write, By: &client.Author{Name: cmp.Or(l.by, "e41")}, AcceptedAt: oClock(l.made), CommittedAt: oClock(max(l.made, l.committed)),
		Shown: &client.Shown{Outcome: client.Applied, Slots: hours(l.shown)}, Result: client.Result{Outcome: cmp.Or(l.outcome, client.Applied), Denied: l.denied},
	}
	if l.ID = "b"; l.Book == nil {
		l.ID, e.Result.Booking = fmt.Sprint("w:", n), "b"
	}
	if l.outcome == "" && l.Seen == nil {
		e.Bookings = []client.Stated{{ID: "b", Version: l.ID, Slots: hours(l.holds), Owner: cmp.Or(l.owner, "e41"), Crew: l.crew, Incident: cmp.Or(l.incident, "Cedar"), LabelsFrom: l.labelsFrom}}
	}
	return e
}

func TestTheHoursOfABooking(t *testing.T) {
	book, amend := client.Write{Book: &client.Book{Incident: "Cedar"}}, client.Write{Amend: &client.Amend{Needs: make([]client.Need, 1)}}
	note := client.Write{Amend: &client.Amend{Note: new("north gate")}}
	cancel, release := client.Write{Cancel: &client.Cancel{}}, client.Write{Release: &client.Release{}}
	seen := func(slots string) client.Write { return client.Write{Seen: &client.Seen{Marks: []string{slots}}} }
	booked, lost := logged{Write: book, made: 1, shown: "A6-18", holds: "A6-18"}, logged{Write: book, made: 1, committed: 20, shown: "A6-18", outcome: client.Rejected}
	lostChange := logged{Write: amend, made: 8, committed: 15, shown: "B8-18 A6-8", outcome: client.Rejected}
	handover := logged{Write: note, by: "hq", made: 10, holds: "A6-18", owner: "h7", incident: "Pine", labelsFrom: oClock(10)}
	disowned := lostChange
	disowned.denied = client.DeniedOwner
	strangers := disowned
	strangers.by = "e9"
	toPine := logged{Write: client.Write{Amend: &client.Amend{Incident: new("Pine")}}, made: 14, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(14)}
	correction := logged{Write: client.Write{Amend: &client.Amend{Incident: new("Oak"), Rewrite: true}}, made: 12, committed: 20, shown: "A6-18", holds: "A6-18", incident: "Pine"}
	taken := logged{Write: release, by: "hq", made: 8, shown: "A6-8", holds: "A6-8"}
	for name, c := range map[string]struct {
		log  []logged
		want string
	}{
		"time that is taken is lost until the crew has seen that": {[]logged{booked, taken, {Write: seen("A6-8"), made: 11}}, "Cedar A6-8, Cedar A8-11 taken_unseen"},
		"a mark from before the loss says nothing of it":          {[]logged{booked, taken, {Write: seen("A6-18"), made: 9, committed: 20}}, "Cedar A6-8, Cedar A8-18 taken_unseen"},
		"a release revives a lost book":                           {[]logged{lost, {Write: release, made: 11, committed: 20, shown: "A6-11", holds: "A6-11"}}, "Cedar A6-11"},
		"a cancel of a lost book hides nothing that was worked":   {[]logged{lost, {Write: cancel, made: 11, committed: 20, outcome: client.Applied}}, "Cedar A6-11 shown_then_lost"},
		"unless it rewrites":                                      {[]logged{lost, {Write: client.Write{Cancel: &client.Cancel{Rewrite: true}}, made: 11, committed: 20, outcome: client.Applied}}, ""},
		"a revocation":                                            {[]logged{{Write: book, made: 1, committed: 12, shown: "A6-18", outcome: client.Rejected, denied: client.DeniedToken}}, "Cedar A6-12 shown_then_lost"},
		"a second amend leaves the hours of a lost extension": {[]logged{
			booked, {Write: amend, made: 17, committed: 23, shown: "A6-22", outcome: client.Rejected}, {Write: amend, made: 20, committed: 23, shown: "B20-22 A6-20", holds: "B20-22 A6-18"},
		}, "Cedar A6-18, Cedar A18-20 shown_then_lost, Cedar B20-22"},
		"an overtaken extension loses nothing that its crew had given up": {[]logged{
			booked, {Write: cancel, made: 20, holds: "A6-18"}, {Write: amend, made: 17, committed: 23, shown: "A6-22", holds: "A6-20"},
		}, "Cedar A6-20"},
		"an overtaken label counts until the next": {[]logged{
			booked, {Write: client.Write{Amend: &client.Amend{Incident: new("Pine")}}, made: 14, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(14)},
			{Write: client.Write{Amend: &client.Amend{Incident: new("Oak"), Note: new("north gate")}}, made: 10, committed: 20, shown: "A6-18", holds: "A6-18", incident: "Pine"},
		}, "Cedar A6-10, Oak A10-14, Pine A14-18"},
		"a late copy of the book undoes no release": {[]logged{
			booked, {Write: release, made: 8, shown: "A6-8", holds: "A6-8"}, {Write: book, made: 1, committed: 20, shown: "A6-18", outcome: client.Duplicate},
		}, "Cedar A6-8"},
		"another incident has only the later hours": {[]logged{booked, {Write: amend, made: 9, shown: "A6-18", holds: "A6-18", incident: "=Pine", labelsFrom: oClock(9)}}, "'=Pine A9-18, Cedar A6-9"},
		"a late change of the crew moves no hours to a later incident": {[]logged{
			booked, {Write: amend, made: 12, holds: "A6-18", incident: "Pine", labelsFrom: oClock(12)}, {Write: amend, made: 9, committed: 13, holds: "A6-18", crew: "relief", incident: "Pine", labelsFrom: oClock(9)},
		}, "Cedar A6-9, Cedar A9-12, Pine A12-18"},
		"an old release takes time that was given since": {[]logged{
			booked, {Write: amend, by: "hq", made: 10, holds: "B10-18 A6-10"}, {Write: release, made: 8, committed: 15, shown: "A6-8", holds: "A6-8"},
		}, "Cedar A6-8, Cedar A10-18 taken_unseen, Cedar B10-15 taken_unseen"},
		"or that the owner's other device has added twice": {[]logged{
			booked, {Write: amend, made: 10, holds: "A6-18 B10-12"}, {Write: amend, made: 11, holds: "A6-18 B10-12 C12-14"}, {Write: release, made: 8, committed: 15, shown: "A6-8", holds: "A6-8"},
		}, "Cedar A6-8, Cedar B10-12 taken_unseen, Cedar C12-14 taken_unseen"},
		"a cancel that overtakes its book ends the lost hours": {[]logged{{Write: cancel, made: 11, outcome: client.Applied}, lost}, "Cedar A6-11 shown_then_lost"},
		"a former owner keeps what it was shown, whatever the new one does": {[]logged{
			booked, handover, {Write: amend, by: "h7", made: 11, shown: "A6-18", holds: "A6-18", owner: "h7", incident: "Pine"}, disowned,
		}, "Cedar A6-10, Cedar B8-15 shown_then_lost, Pine A10-18"},
		"a dispatcher's amend is the crew's, though the dispatcher first had the booking": {[]logged{
			{Write: book, by: "hq", owner: "hq", made: 1, shown: "A6-18", holds: "A6-18"}, {Write: note, by: "hq", made: 7, holds: "A6-18", incident: "Pine", labelsFrom: oClock(7)},
			{Write: amend, by: "hq", made: 8, committed: 15, shown: "B8-18 A6-8", outcome: client.Rejected}, {Write: release, made: 11, committed: 15, shown: "B8-11 A6-8", holds: "A6-11", incident: "Pine"},
		}, "Cedar A6-7, Pine A7-11, Pine B8-11 shown_then_lost"},
		"a stranger has no hours":   {[]logged{booked, strangers, {Write: seen("B6-18"), by: "e9", made: 9}}, "Cedar A6-18"},
		"a note ends no lost hours": {[]logged{booked, lostChange, {Write: note, made: 9, committed: 16, shown: "A6-18", holds: "A6-18"}}, "Cedar A6-18, Cedar B8-15 shown_then_lost"},
		"nor does an earlier amend": {[]logged{booked, lostChange, {Write: amend, made: 7, committed: 16, shown: "A6-19", holds: "A6-19"}}, "Cedar A6-19, Cedar B8-15 shown_then_lost"},
		"a note claims no hours that were released": {[]logged{
			booked, {Write: release, made: 8, shown: "A6-8", holds: "A6-8"}, {Write: note, made: 9, committed: 15, shown: "A6-18", holds: "A6-8"},
		}, "Cedar A6-8"},
		"a cancel that overtakes its book ends those of an amend too": {[]logged{
			{Write: cancel, made: 11, outcome: client.Applied}, lost, {Write: amend, made: 8, committed: 20, shown: "B8-18 A6-8", outcome: client.Rejected},
		}, "Cedar A6-8 shown_then_lost, Cedar B8-11 shown_then_lost"},
		"an acknowledged unit of a pending book":              {[]logged{{Write: book, made: 6, committed: 15, holds: "B15-18"}, {Write: seen("B6-18"), made: 7, committed: 15}}, "Cedar B6-15 shown_then_lost, Cedar B15-18"},
		"after an answer, it counts from the acknowledgement": {[]logged{lost, {Write: seen("B6-18"), made: 9, committed: 20}}, "Cedar A6-9 shown_then_lost, Cedar B9-18 shown_then_lost"},
		"an overtaken correction counts from the start":       {[]logged{booked, toPine, correction}, "Oak A6-14, Pine A14-18"},
		"or from the end of a closed season": {[]logged{
			booked, toPine, {Write: client.Write{Archive: &client.Archive{Before: oClock(8)}}, by: "hq", made: 15, outcome: client.Applied}, correction,
		}, "Cedar A6-8, Oak A8-14, Pine A14-18"},
		"until the record is corrected": {[]logged{
			booked, {Write: amend, made: 9, holds: "A6-18", incident: "Pine", labelsFrom: oClock(9)}, {Write: client.Write{Amend: &client.Amend{Incident: new("Pine"), Rewrite: true}}, made: 10, holds: "A6-18", incident: "Pine", labelsFrom: oClock(0)},
		}, "Pine A6-18"},
	} {
		sheet := Timesheet{Marked: func(mark string) (string, []client.Slot) { return "b", hours(mark) }}
		for i, l := range c.log {
			sheet.Follow(l.entry(i))
		}
		var out strings.Builder
		if err := sheet.WriteHours(&out, oClock(23), func(_ client.Booking, s client.Slot) client.Slot { return s }); err != nil {
			t.Fatal(err)
		}
		rows, _ := csv.NewReader(strings.NewReader(out.String())).ReadAll()
		var got []string
		for _, row := range rows[1:] {
			start, _ := time.Parse(time.RFC3339, row[6])
			if end, _ := time.Parse(time.RFC3339, row[7]); row[10] != "total" {
				got = append(got, strings.TrimSpace(fmt.Sprintf("%s %s%d-%d %s", row[0], row[3], start.Hour(), end.Hour(), row[10])))
			}
		}
		if strings.Join(got, ", ") != c.want {
			t.Errorf("%s: the sheet has %q, want %q", name, got, c.want)
		}
	}
}
