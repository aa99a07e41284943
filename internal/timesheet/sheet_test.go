package timesheet

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"emberline/client"
	"emberline/internal/changes"
	"emberline/internal/schema"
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

// A logged is a write about the booking "b", which is e41's. Crews are in the camp, and the dispatcher hq is at the office.
type logged struct {
	client.Write
	by, site, booking string // if not those
	made, committed   int
	second            int // of the hours in which it was accepted and committed
	firstMade         int // by its ticket
	shownAt           int // likewise, for a release
	shown, holds      string
	answer            client.Outcome // unless it was granted
	answered          string         // to a retry with a ticket, or "-" if that was refused
	outcome           client.Outcome // unless it has taken effect
	denied            client.Denial
	cause             client.Cause
	lines             []client.Line
	incident          string // if not Cedar
	crew, owner       string
	labelsFrom        time.Time
	retry             bool
	waited            bool   // firstMade is by its client, and not by a ticket
	waits             uint32 // seconds
	bare, undated     bool   // the log lacks its request, or its times
}

func (l logged) entry(n int) *client.Entry {
	id, by := cmp.Or(l.booking, "b"), client.Author{Name: cmp.Or(l.by, "e41"), Rights: "crew"}
	e := &client.Entry{
		Write: &l.Write, Lines: l.lines, By: &by, Site: cmp.Or(l.site, "camp"), AcceptedAt: oClock(l.made), CommittedAt: oClock(max(l.made, l.committed)),
		Retry: l.retry, Waited: l.waited, WaitSeconds: l.waits,
		Shown:  &client.Shown{Outcome: cmp.Or(l.answer, client.Applied), Slots: hours(l.shown)},
		Result: client.Result{Outcome: cmp.Or(l.outcome, client.Applied), Denied: l.denied, Cause: l.cause, Slots: hours(l.holds)},
	}
	past := time.Duration(l.second) * time.Second
	e.AcceptedAt, e.CommittedAt = e.AcceptedAt.Add(past), e.CommittedAt.Add(past)
	if l.by == "hq" {
		by.Rights, e.Site = "dispatcher", cmp.Or(l.site, "office")
	}
	if l.firstMade != 0 {
		e.MadeAt = oClock(l.firstMade)
	}
	if l.shownAt != 0 {
		e.Shown.At = oClock(l.shownAt)
	}
	if l.answered == "-" {
		e.Answered = &client.Shown{Outcome: client.Rejected}
	} else if l.answered != "" {
		e.Answered = &client.Shown{Outcome: client.Booked, Slots: hours(l.answered)}
	}
	l.ID = cmp.Or(l.ID, fmt.Sprint("w", n))
	switch {
	case l.Book != nil:
		l.ID = id
	case l.Amend != nil:
		amend := *l.Amend
		amend.Booking, l.Amend = id, &amend
	case l.Cancel != nil:
		l.Cancel = &client.Cancel{Booking: id, Rewrite: l.Cancel.Rewrite}
	case l.Release != nil:
		l.Release = &client.Release{Booking: id, At: l.Release.At}
	case l.Seen != nil:
		mark := changes.AckToken{Booking: id, Owner: schema.NameHash(cmp.Or(l.owner, "e41"))}
		if l.incident != "" {
			mark.Labelled = (&schema.Row{Labels: schema.Labels{Incident: l.incident}, Noted: id}).LabelSum()
		}
		for _, s := range hours(l.shown) {
			mark.Slots = append(mark.Slots, schema.Slot{Resource: s.Resource, Window: schema.Window{Start: schema.MinuteOf(s.Start), End: schema.MinuteOf(s.End)}})
		}
		l.Seen = &client.Seen{Marks: []string{base64.RawURLEncoding.EncodeToString(mark.Append(nil))}}
	}
	if e.Result.ID = l.ID; l.outcome == "" && (l.Book != nil || l.Amend != nil || l.Cancel != nil || l.Release != nil) {
		e.Bookings = []client.Stated{{ID: id, Version: l.ID, Slots: hours(l.holds), Owner: cmp.Or(l.owner, "e41"), Crew: l.crew, Incident: cmp.Or(l.incident, "Cedar"), LabelsFrom: l.labelsFrom}}
	}
	if l.bare {
		e.Write, e.By, e.Shown, e.Site, e.AcceptedAt = nil, nil, nil, "", time.Time{}
	}
	if l.undated {
		e.AcceptedAt, e.CommittedAt = time.Time{}, time.Time{}
	}
	return e
}

// A sample is a log, and its sheet at 23:00.
type sample struct {
	log  []logged
	want string
}

// check compares each sheet, by incident and time, in the form "Cedar A6-8". Any other owner than e41, a crew and a mark follow.
func check(t *testing.T, firstLevel uint8, samples map[string]sample) {
	for name, c := range samples {
		sheet := Sheet{FirstLevel: firstLevel}
		for i, l := range c.log {
			sheet.Follow(l.entry(i))
		}
		checkSheet(t, name, &sheet, c.want)
	}
}

func checkSheet(t *testing.T, name string, sheet *Sheet, want string) {
	lines := sheet.Lines(oClock(23))
	slices.SortStableFunc(lines, func(a, b Line) int { return cmp.Or(strings.Compare(a.Incident, b.Incident), a.Start.Compare(b.Start)) })
	var got []string
	for _, l := range lines {
		if l.Paid != (l.Mark == "" || l.Mark == "out_of_service" || l.Mark == "in_doubt") {
			t.Errorf("%s: the sheet has %+v", name, l)
		}
		text := fmt.Sprintf("%s %s%d-%d %s %s %s", l.Incident, l.Resource, l.Start.Hour(), l.End.Hour(), strings.TrimPrefix(l.Owner, "e41"), l.Crew, l.Mark)
		got = append(got, strings.Join(strings.Fields(text), " "))
	}
	if got := strings.Join(got, ", "); got != want {
		t.Errorf("%s:\nthe sheet has %q,\n         want %q", name, got, want)
	}
}

var (
	book    = client.Write{Book: &client.Book{Incident: "Cedar", Needs: []client.Need{{Resource: "A", Start: oClock(6), End: oClock(18)}}}}
	amend   = client.Write{Amend: &client.Amend{Needs: []client.Need{{Resource: "B", Start: oClock(8), End: oClock(18)}}}}
	rewrite = client.Write{Amend: &client.Amend{Needs: amend.Amend.Needs, Rewrite: true}}
	note    = client.Write{Amend: &client.Amend{Note: new("north gate")}}
	cancel  = client.Write{Cancel: &client.Cancel{}}
	erase   = client.Write{Cancel: &client.Cancel{Rewrite: true}}
	release = client.Write{Release: &client.Release{}}
	seen    = client.Write{Seen: &client.Seen{}}

	booked   = logged{Write: book, made: 1, shown: "A6-18", holds: "A6-18"}
	lost     = logged{Write: book, made: 1, committed: 20, shown: "A6-18", outcome: client.Rejected}
	rivals   = logged{Write: book, by: "e9", owner: "e9", booking: "r", site: "office", made: 2, shown: "A12-13", holds: "A12-13"}
	taken    = logged{Write: release, by: "hq", made: 8, shown: "A6-8", holds: "A6-8"}
	handover = logged{Write: handTo("h7"), by: "hq", made: 10, shown: "A6-18", holds: "A6-18", owner: "h7", labelsFrom: oClock(10)}
)

func handTo(name string) client.Write { return client.Write{Amend: &client.Amend{For: name}} }

func moveTo(incident string) client.Write {
	return client.Write{Amend: &client.Amend{Incident: &incident}}
}

func releaseAt(h int) client.Write { return client.Write{Release: &client.Release{At: oClock(h)}} }

func withID(id string, w client.Write) client.Write {
	w.ID = id
	return w
}

func archive(before, made int) logged {
	return logged{Write: client.Write{Archive: &client.Archive{Before: oClock(before)}}, by: "hq", made: made}
}

func TestTheHoursOfABooking(t *testing.T) {
	lostChange := logged{Write: amend, made: 8, committed: 15, shown: "B8-18 A6-8", outcome: client.Rejected}
	handover := logged{Write: client.Write{Amend: &client.Amend{For: "h7", Incident: new("Pine")}}, by: "hq", made: 10, shown: "A6-18", holds: "A6-18", owner: "h7", incident: "Pine", labelsFrom: oClock(10)}
	disowned := lostChange
	disowned.denied = client.DeniedOwner
	strangers := disowned
	strangers.by = "e9"
	toPine := logged{Write: moveTo("Pine"), made: 14, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(14)}
	correction := logged{Write: client.Write{Amend: &client.Amend{Incident: new("Oak"), Rewrite: true}}, made: 12, committed: 20, shown: "A6-18", holds: "A6-18", incident: "Pine"}
	check(t, 0, map[string]sample{
		"time that is taken is lost until the crew has seen that": {[]logged{booked, taken, {Write: seen, shown: "A6-8", made: 11}}, "Cedar A6-8, Cedar A8-11 taken_unseen"},
		"a mark from before the loss says nothing of it":          {[]logged{booked, taken, {Write: seen, shown: "A6-18", made: 9, committed: 20}}, "Cedar A6-8, Cedar A8-18 taken_unseen"},
		"a release revives a lost book":                           {[]logged{lost, {Write: release, made: 11, committed: 20, shown: "A6-11", holds: "A6-11"}}, "Cedar A6-11"},
		"a cancel of a lost book hides nothing that was worked":   {[]logged{lost, {Write: cancel, made: 11, committed: 20, outcome: client.Applied}}, "Cedar A6-11"},
		"unless it rewrites":                                      {[]logged{lost, {Write: erase, made: 11, committed: 20, outcome: client.Applied}}, ""},
		"a revocation":                                            {[]logged{{Write: book, made: 1, committed: 12, shown: "A6-18", outcome: client.Rejected, denied: client.DeniedToken}}, "Cedar A6-18 shown_then_lost"},
		"a second amend leaves the hours of a lost extension": {[]logged{
			booked, {Write: amend, made: 17, committed: 23, shown: "A6-22", outcome: client.Rejected}, {Write: amend, made: 20, committed: 23, shown: "B20-22 A6-20", holds: "B20-22 A6-18"},
		}, "Cedar A6-20, Cedar B20-22"},
		"an overtaken extension loses nothing that its crew had given up": {[]logged{
			booked, {Write: cancel, made: 20, holds: "A6-18"}, {Write: amend, made: 17, committed: 23, shown: "A6-22", holds: "A6-20"},
		}, "Cedar A6-20"},
		"an overtaken label counts until the next": {[]logged{
			booked, {Write: moveTo("Pine"), made: 14, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(14)},
			{Write: client.Write{Amend: &client.Amend{Incident: new("Oak"), Note: new("north gate")}}, made: 10, committed: 20, shown: "A6-18", holds: "A6-18", incident: "Pine"},
		}, "Cedar A6-10, Oak A10-14, Pine A14-18"},
		"a late copy of the book undoes no release": {[]logged{
			booked, {Write: release, made: 8, shown: "A6-8", holds: "A6-8"}, {Write: book, made: 1, committed: 20, shown: "A6-18", outcome: client.Duplicate},
		}, "Cedar A6-8"},
		"another incident has only the later hours": {[]logged{booked, {Write: moveTo("Pine"), made: 9, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(9)}}, "Cedar A6-9, Pine A9-18"},
		"a late change of the crew moves no hours to a later incident": {[]logged{
			booked, {Write: moveTo("Pine"), made: 12, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(12)}, {Write: client.Write{Amend: &client.Amend{Crew: new("relief")}}, made: 9, committed: 13, shown: "A6-18", holds: "A6-18", crew: "relief", incident: "Pine", labelsFrom: oClock(9)},
		}, "Cedar A6-9, Cedar A9-12 relief, Pine A12-18 relief"},
		"time that was given since an old release is only listed": {[]logged{
			booked, {Write: amend, by: "hq", made: 10, shown: "B10-18 A6-10", holds: "B10-18 A6-10"}, {Write: release, made: 8, committed: 15, shown: "A6-8", holds: "A6-8"},
		}, "Cedar A6-8, Cedar B10-18 shown_then_lost"},
		"unless the owner's other device asked for it": {[]logged{
			booked, {Write: amend, made: 10, shown: "A6-18 B10-12", holds: "A6-18 B10-12"}, {Write: amend, made: 11, shown: "A6-18 B10-12 C12-14", holds: "A6-18 B10-12 C12-14"}, {Write: release, made: 8, committed: 15, shown: "A6-8", holds: "A6-8"},
		}, "Cedar A6-8, Cedar A10-15, Cedar B10-12, Cedar C12-14, Cedar A15-18 shown_then_lost"},
		"a cancel that overtakes its book ends its hours": {[]logged{{Write: cancel, made: 11, outcome: client.Applied}, lost}, "Cedar A6-11"},
		"a former owner's unit is listed from the handover on, whatever the new one does": {[]logged{
			booked, handover, {Write: amend, by: "h7", made: 11, shown: "A6-18", holds: "A6-18", owner: "h7", incident: "Pine"}, disowned,
		}, "Cedar A6-8, Cedar A8-10 held_unseen, Cedar B8-10, Cedar B10-18 shown_then_lost, Pine A10-18 h7"},
		"a dispatcher's amend is the crew's, though the dispatcher first had the booking": {[]logged{
			{Write: book, by: "hq", owner: "hq", made: 1, shown: "A6-18", holds: "A6-18"}, {Write: client.Write{Amend: &client.Amend{For: "e41", Incident: new("Pine")}}, by: "hq", made: 7, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(7)},
			{Write: amend, by: "hq", made: 8, committed: 15, shown: "B8-18 A6-8", outcome: client.Rejected}, {Write: release, made: 11, committed: 15, shown: "B8-11 A6-8", holds: "A6-11", incident: "Pine"},
		}, "Cedar A6-7 hq, Pine A7-8, Pine A8-11 shown_then_lost, Pine B8-11 in_doubt"},
		"a stranger has no hours":                      {[]logged{booked, strangers, {Write: seen, shown: "B6-18", by: "e9", made: 9}}, "Cedar A6-18"},
		"a note doesn't end the hours of a lost amend": {[]logged{booked, lostChange, {Write: note, made: 9, committed: 16, shown: "A6-18", holds: "A6-18"}}, "Cedar A6-8, Cedar A8-15 held_unseen, Cedar B8-15, Cedar A15-18 in_doubt, Cedar B15-18 shown_then_lost"},
		"nor does an earlier amend":                    {[]logged{booked, lostChange, {Write: amend, made: 7, committed: 16, shown: "A6-19", holds: "A6-19"}}, "Cedar A6-8, Cedar A8-15 held_unseen, Cedar B8-15, Cedar A15-19 in_doubt, Cedar B15-18 shown_then_lost"},
		"a note claims no hours that were released": {[]logged{
			booked, {Write: release, made: 8, shown: "A6-8", holds: "A6-8"}, {Write: note, made: 9, committed: 15, shown: "A6-18", holds: "A6-8"},
		}, "Cedar A6-8"},
		"a cancel that overtakes its book ends those of an amend too": {[]logged{
			{Write: cancel, made: 11, outcome: client.Applied}, lost, {Write: amend, made: 8, committed: 20, shown: "B8-18 A6-8", outcome: client.Rejected},
		}, "Cedar A6-8, Cedar B8-11"},
		"an acknowledged unit of a pending book":              {[]logged{{Write: book, made: 6, committed: 15, answer: client.Pending, holds: "B15-18"}, {Write: seen, shown: "B6-18", made: 7, committed: 15}}, "Cedar A6-7 shown_then_lost, Cedar B6-7 shown_then_lost, Cedar B7-18"},
		"after an answer, it counts from the acknowledgement": {[]logged{lost, {Write: seen, shown: "B6-18", made: 9, committed: 20}}, "Cedar A6-9 in_doubt, Cedar B6-9 shown_then_lost, Cedar B9-18"},
		"an overtaken correction counts from the start":       {[]logged{booked, toPine, correction}, "Oak A6-14, Pine A14-18"},
		"or from the end of a closed season": {[]logged{
			booked, toPine, archive(8, 15), correction,
		}, "Cedar A6-8 in_doubt, Oak A8-14, Pine A14-18"},
		"until the record is corrected": {[]logged{
			booked, {Write: moveTo("Pine"), made: 9, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(9)}, {Write: client.Write{Amend: &client.Amend{Incident: new("Pine"), Rewrite: true}}, made: 10, holds: "A6-18", incident: "Pine", labelsFrom: oClock(0)},
		}, "Pine A6-18"},
	})
}

func TestACrewIsPaidForWhatItWasTold(t *testing.T) {
	divert := client.Write{Book: &client.Book{For: "e9", Incident: "Pine", Divert: []string{"b"}, Needs: book.Book.Needs}}
	both := logged{Write: book, made: 1, shown: "A6-18 B6-18", holds: "A6-18 B6-18"}
	check(t, 0, map[string]sample{
		"a lost book has all but the rival's hour": {[]logged{rivals, lost}, "Cedar A6-12, Cedar A12-13 shown_then_lost, Cedar A12-13 e9, Cedar A13-18"},
		"and its new incident":                     {[]logged{lost, {Write: moveTo("Pine"), made: 9, committed: 20, shown: "A6-18", outcome: client.Rejected}}, "Cedar A6-9, Pine A9-18"},
		"and a release for later ends it":          {[]logged{lost, {Write: releaseAt(11), made: 8, committed: 20, shown: "A6-11", outcome: client.Rejected}}, "Cedar A6-11"},
		"a rival that is lost too has the time that the office had shown": {[]logged{
			rivals, {Write: erase, by: "hq", booking: "r", owner: "e9", made: 12, committed: 12, answer: client.Rejected, outcome: client.Rejected}, lost,
		}, "Cedar A6-12, Cedar A12-13 shown_then_lost, Cedar A12-13 e9, Cedar A13-18"},
		"a refusal is not paid for having turned out well": {[]logged{{Write: book, made: 1, committed: 12, answer: client.Rejected, holds: "A6-18"}}, "Cedar A6-12 held_unseen, Cedar A12-18 in_doubt"},
		"a pending book is paid as it came out":            {[]logged{{Write: book, made: 20, answer: client.Pending, holds: "A6-18"}}, "Cedar A6-18"},
		"and only listed if it was rejected":               {[]logged{{Write: book, made: 1, committed: 20, answer: client.Pending, outcome: client.Rejected}}, "Cedar A6-18 shown_then_lost"},
		"a pending amend counts from its commit": {[]logged{booked, {Write: amend, made: 8, committed: 15, answer: client.Pending, holds: "B8-18 A6-8"}, {Write: seen, shown: "B8-18 A6-8", made: 15}},
			"Cedar A6-8, Cedar A8-15 in_doubt, Cedar B8-15 shown_then_lost, Cedar B15-18"},
		"or from its acknowledgement": {[]logged{booked, {Write: amend, made: 8, committed: 15, answer: client.Pending, holds: "B8-18 A6-8"}, {Write: seen, shown: "B8-18 A6-8", made: 8, committed: 15}},
			"Cedar A6-8, Cedar B8-18"},
		"a pending incident counts though it is rejected for want of its book": {[]logged{
			{Write: moveTo("Pine"), site: "office", made: 9, answer: client.Pending, outcome: client.Rejected}, {Write: book, made: 1, committed: 12, shown: "A6-18", holds: "A6-18"},
		}, "Cedar A6-9, Cedar A12-18 in_doubt, Pine A9-12 in_doubt"},
		"unless it is a dispatcher's": {[]logged{
			{Write: moveTo("Pine"), by: "hq", site: "camp", made: 9, answer: client.Pending, outcome: client.Rejected}, {Write: book, made: 1, committed: 12, shown: "A6-18", holds: "A6-18"},
		}, "Cedar A6-18"},
		"a pending release needs no answer":         {[]logged{booked, {Write: release, made: 9, committed: 20, answer: client.Pending, holds: "A6-9"}}, "Cedar A6-9"},
		"a dispatcher in the camp is heard at once": {[]logged{booked, {Write: amend, by: "hq", site: "camp", made: 8, committed: 15, shown: "B8-18 A6-8", holds: "B8-18 A6-8"}}, "Cedar A6-8, Cedar A8-18 taken_unseen, Cedar B8-18 in_doubt"},
		"one elsewhere counts from her commit": {[]logged{
			booked, {Write: amend, by: "hq", site: "ridge", made: 8, committed: 15, shown: "B8-18 A6-8", holds: "B15-18 A6-15"}, {Write: seen, shown: "B15-18 A6-15", made: 15},
		}, "Cedar A6-8, Cedar A8-15 in_doubt, Cedar B8-15 shown_then_lost, Cedar B15-18"},
		"or from when the crew acknowledges it there": {[]logged{
			booked, {Write: moveTo("Pine"), by: "hq", site: "ridge", made: 8, committed: 15, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(15)},
			{Write: seen, site: "ridge", shown: "A6-18", made: 9, committed: 15},
		}, "Cedar A6-8, Cedar A8-9 in_doubt, Pine A9-18"},
		"which holds for a handover too": {[]logged{
			booked, {Write: handTo("h7"), by: "hq", site: "ridge", made: 8, committed: 15, shown: "A6-18", holds: "A6-18", owner: "h7", labelsFrom: oClock(15)},
			{Write: seen, site: "ridge", made: 8, committed: 15}, {Write: seen, by: "h7", owner: "h7", site: "ridge", shown: "A6-18", made: 8, committed: 15},
		}, "Cedar A6-8, Cedar A6-8 h7 shown_then_lost, Cedar A8-18 h7"},
		"or once the heir writes there": {[]logged{
			booked, {Write: handTo("h7"), by: "hq", site: "ridge", made: 7, committed: 20, shown: "A6-18", outcome: client.Rejected},
			{Write: amend, by: "h7", site: "ridge", made: 8, committed: 20, shown: "B8-12 A6-8", outcome: client.Rejected},
			{Write: amend, by: "hq", site: "ridge", made: 9, committed: 20, shown: "B8-14 A6-8", outcome: client.Rejected},
		}, "Cedar A6-7, Cedar A7-18 in_doubt, Cedar A7-8 h7 shown_then_lost, Cedar B8-12 h7, Cedar B12-14 h7 in_doubt"},
		"a row that stood for a moment may have been read": {[]logged{
			booked, {Write: handTo("h7"), by: "hq", site: "ridge", made: 2, committed: 10, answer: client.Rejected, holds: "A6-18", owner: "h7", labelsFrom: oClock(10)},
			{Write: seen, made: 10}, {Write: cancel, by: "hq", made: 10, holds: "A6-10", owner: "h7"},
		}, "Cedar A6-10, Cedar A10-18 h7 taken_unseen"},
		"a later commit of a dispatcher ends a waiting word": {[]logged{
			booked, {Write: amend, by: "hq", made: 10, shown: "C10-18 A6-10", holds: "C10-18 A6-10"}, {Write: amend, made: 8, committed: 20, shown: "B8-18 A6-8", holds: "B8-18 C10-18 A6-8"},
		}, "Cedar A6-8, Cedar B8-10, Cedar B10-18 shown_then_lost, Cedar C10-18 in_doubt"},
		"an overtaken handover counts until the next": {[]logged{
			booked, {Write: handTo("e9"), by: "hq", made: 12, shown: "A6-18", holds: "A6-18", owner: "e9", labelsFrom: oClock(12)},
			{Write: handTo("h7"), by: "hq", site: "camp", made: 9, committed: 13, shown: "A6-18", outcome: client.Rejected},
			{Write: seen, made: 9, committed: 13}, {Write: seen, by: "h7", owner: "h7", made: 13},
		}, "Cedar A6-9, Cedar A9-12 h7, Cedar A12-18 e9, Cedar A12-13 h7 shown_then_lost"},
		"each of several units is settled by itself": {[]logged{
			rivals, {Write: book, made: 1, committed: 20, shown: "A6-14 B6-18", outcome: client.Rejected},
		}, "Cedar A6-12, Cedar B6-18, Cedar A12-13 shown_then_lost, Cedar A12-13 e9, Cedar A13-14"},
		"a divert in the camp ends them all, though it is then rejected": {[]logged{
			both, {Write: divert, by: "hq", site: "camp", booking: "r", made: 9, committed: 20, shown: "A9-12", outcome: client.Rejected}, {Write: seen, shown: "A6-9 B6-9", made: 10, committed: 20},
		}, "Cedar A6-9, Cedar B6-9, Cedar A9-10 shown_then_lost, Cedar B9-10 shown_then_lost, Cedar A10-18 held_unseen, Cedar B10-18 held_unseen, Pine A9-12 e9"},
		"unless the booking was not in its way": {[]logged{
			both, {Write: divert, by: "hq", site: "camp", booking: "r", made: 9, committed: 20, shown: "C9-12", outcome: client.Rejected},
		}, "Cedar A6-18, Cedar B6-18, Pine C9-12 e9"},
		"a fast clock doesn't put a client's amend after its release": {[]logged{
			booked, {Write: withID("e41:3", release), made: 9, shown: "A6-9", holds: "A6-9"}, {Write: withID("e41:2", amend), made: 12, committed: 20, shown: "B12-18 A6-12", outcome: client.Rejected},
		}, "Cedar A6-9"},
		"nor a book after its cancel": {[]logged{{Write: book, made: 12, committed: 20, shown: "A6-18", holds: "A6-18"}, {Write: cancel, made: 9, committed: 20, holds: "A6-9"}}, "Cedar A6-9"},
	})
}

func TestADispatcherSpeaksOfWhatHerSiteShows(t *testing.T) {
	atRidge := logged{Write: handTo("h7"), by: "hq", site: "ridge", made: 8, committed: 15, shown: "A6-18", holds: "A6-18", owner: "h7", labelsFrom: oClock(15)}
	heirHears := logged{Write: seen, by: "h7", owner: "h7", site: "ridge", shown: "A6-18", made: 8, committed: 15}
	relabelled := atRidge
	relabelled.incident = "Pine"
	inTheDark := logged{Write: amend, by: "hq", site: "camp", made: 12, committed: 20, shown: "B12-18 A6-12", outcome: client.Rejected}
	check(t, 0, map[string]sample{
		"an edit is for the heir where the handover waits": {[]logged{
			booked, atRidge, {Write: amend, by: "hq", site: "ridge", made: 10, committed: 15, shown: "B10-18 A6-10", holds: "B15-18 A6-15", owner: "h7"},
		}, "Cedar A6-8, Cedar A8-15 in_doubt, Cedar A8-15 h7 shown_then_lost, Cedar B10-15 h7 shown_then_lost, Cedar A15-18 taken_unseen, Cedar A15-18 h7 taken_unseen, Cedar B15-18 h7 in_doubt"},
		"and for the former owner at the office": {[]logged{
			booked, {Write: amend, by: "hq", made: 10, shown: "B10-12 A6-10", holds: "B10-12 A6-10"},
			{Write: handTo("h7"), by: "hq", site: "ridge", made: 8, committed: 15, shown: "A6-18", outcome: client.Rejected}, heirHears,
		}, "Cedar A6-8, Cedar A6-10 h7 shown_then_lost, Cedar A8-10 in_doubt, Cedar A10-18 taken_unseen, Cedar A10-15 h7, Cedar B10-12 in_doubt, Cedar A15-18 h7 shown_then_lost"},
		"whose release there is no news for the heir": {[]logged{
			booked, {Write: release, site: "office", made: 10, shown: "A6-10", holds: "A6-10"},
			{Write: handTo("h7"), by: "hq", site: "ridge", made: 8, committed: 20, shown: "A6-18", outcome: client.Rejected},
			{Write: seen, by: "h7", owner: "h7", site: "ridge", shown: "A6-18", made: 8, committed: 20},
		}, "Cedar A6-8, Cedar A6-10 h7 shown_then_lost, Cedar A8-10 in_doubt, Cedar A10-18 h7"},
		"an heir has the incident that waits with its handover": {[]logged{
			booked, {Write: moveTo("Pine"), by: "hq", site: "ridge", made: 7, committed: 15, shown: "A6-18", holds: "A6-18", incident: "Pine", labelsFrom: oClock(15)}, relabelled, heirHears,
		}, "Cedar A6-7, Cedar A6-8 h7 shown_then_lost, Cedar A7-15 in_doubt, Pine A8-15 h7 shown_then_lost, Pine A15-18 taken_unseen, Pine A15-18 h7"},
		"a booking that is handed back is not the old row": {[]logged{
			booked, handover, {Write: seen, made: 10}, {Write: release, by: "hq", made: 14, shown: "A6-14", holds: "A6-14", owner: "h7"},
			{Write: handTo("e41"), by: "hq", site: "camp", made: 12, committed: 20, shown: "A6-18", outcome: client.Rejected}, {Write: seen, shown: "A6-18", made: 12, committed: 20},
		}, "Cedar A6-10, Cedar A10-12 taken_unseen, Cedar A10-12 h7, Cedar A12-14 shown_then_lost, Cedar A12-14 h7 in_doubt, Cedar A14-18, Cedar A14-18 h7 taken_unseen"},
		"a dark camp may not know of a handover":          {[]logged{booked, handover, inTheDark}, "Cedar A6-10, Cedar A10-18 taken_unseen, Cedar A10-12 h7, Cedar A12-18 h7 in_doubt, Cedar B12-18 shown_then_lost, Cedar B12-18 h7 shown_then_lost"},
		"which can't mislead a crew that has heard of it": {[]logged{booked, handover, {Write: seen, site: "office", made: 10}, inTheDark}, "Cedar A6-10, Cedar A10-12 h7, Cedar A12-18 h7 in_doubt, Cedar B12-18 h7 shown_then_lost"},
	})
}

func TestCorrections(t *testing.T) {
	heard := logged{Write: seen, made: 10}
	check(t, 0, map[string]sample{
		"a dispatcher's leaves no doubt": {[]logged{booked, {Write: rewrite, by: "hq", made: 20, shown: "B8-18", holds: "B8-18"}}, "Cedar B8-18"},
		"but for what she could not know": {[]logged{
			booked, {Write: erase, by: "hq", made: 19}, {Write: amend, made: 8, committed: 20, shown: "B8-18 A6-8", outcome: client.Rejected},
		}, "Cedar B8-18 shown_then_lost"},
		"it goes to whoever had the booking":             {[]logged{booked, handover, heard, {Write: rewrite, by: "hq", made: 20, shown: "B8-18", holds: "B8-18", owner: "h7"}}, "Cedar B8-10, Cedar B10-18 h7"},
		"a crew's takes nothing from the crew before it": {[]logged{booked, handover, heard, {Write: erase, by: "h7", made: 20, owner: "h7"}}, "Cedar A6-10"},
		"but it can correct the incident of both": {[]logged{
			booked, handover, heard, {Write: client.Write{Amend: &client.Amend{Incident: new("Oak"), Rewrite: true}}, by: "h7", made: 20, shown: "A6-18", holds: "A6-18", owner: "h7", incident: "Oak", labelsFrom: oClock(0)},
		}, "Oak A6-10, Oak A10-18 h7"},
		"a corrected owner has all the hours": {[]logged{
			booked, {Write: client.Write{Amend: &client.Amend{For: "h7", Rewrite: true}}, by: "hq", made: 20, shown: "A6-18", holds: "A6-18", owner: "h7", labelsFrom: oClock(0)},
		}, "Cedar A6-18 h7"},
		"a release from an earlier hour is one": {[]logged{booked, {Write: releaseAt(9), by: "hq", made: 20, shown: "A6-9", holds: "A6-9"}}, "Cedar A6-9"},
		"one that was refused at first counts":  {[]logged{booked, {Write: rewrite, made: 20, answer: client.Rejected, holds: "B8-18"}}, "Cedar A6-18 shown_then_lost, Cedar B8-18 in_doubt"},
		"none reaches into a closed season":     {[]logged{booked, archive(10, 19), {Write: erase, made: 20, holds: "A6-10"}}, "Cedar A6-10 in_doubt"},
		"nor is anything more paid there":       {[]logged{archive(10, 19), lost}, "Cedar A6-10 shown_then_lost, Cedar A10-18"},
	})
}

func TestTheCopiesOfAWriteAreOneWord(t *testing.T) {
	firstCopy := logged{Write: book, made: 1, committed: 20, shown: "A6-18", outcome: client.Duplicate}
	revoked := logged{Write: book, made: 1, committed: 2, shown: "A6-18", outcome: client.Rejected, denied: client.DeniedReplica}
	check(t, 0, map[string]sample{
		"the first answer counts until a retry has committed": {[]logged{
			{Write: book, site: "office", made: 9, answer: client.Rejected, outcome: client.Rejected}, firstCopy, {Write: seen, made: 20},
		}, "Cedar A6-9, Cedar A9-18 shown_then_lost"},
		"or has been given another": {[]logged{{Write: book, site: "ridge", made: 9, committed: 12, shown: "B9-18", holds: "B9-18"}, firstCopy}, "Cedar A6-9, Cedar A9-18 shown_then_lost, Cedar B9-18 in_doubt"},
		"a ticket has both answers": {[]logged{{Write: book, made: 9, committed: 12, shown: "A6-18", answered: "B9-18", holds: "B9-18"}}, "Cedar A6-9, Cedar A9-18 shown_then_lost, Cedar B9-18 in_doubt"},
		"the later answer counts, though its copy commits first": {[]logged{
			{Write: book, firstMade: 6, made: 9, committed: 18, shown: "A6-18", answered: "B9-18", outcome: client.Rejected},
			{Write: book, made: 6, committed: 18, shown: "A6-18", outcome: client.Duplicate},
		}, "Cedar A6-9, Cedar A9-18 shown_then_lost, Cedar B9-18 in_doubt"},
		"a retry undoes no later edit": {[]logged{
			booked, {Write: withID("e41:2", amend), made: 8, shown: "B8-18 A6-8", holds: "B8-18 A6-8"}, {Write: withID("e41:3", release), made: 10, shown: "B8-10 A6-8", holds: "B8-10 A6-8"},
			{Write: withID("e41:2", amend), site: "ridge", made: 12, committed: 20, shown: "B12-18 A6-12", outcome: client.Duplicate},
		}, "Cedar A6-8, Cedar B8-10"},
		"a refused retry leaves the word before it": {[]logged{
			{Write: withID("e41:2", amend), site: "office", made: 9, answer: client.Rejected, outcome: client.Rejected},
			lost, {Write: withID("e41:2", amend), made: 8, committed: 20, shown: "B8-18 A6-8", outcome: client.Duplicate},
		}, "Cedar A6-8, Cedar A8-9 shown_then_lost, Cedar B8-9 in_doubt, Cedar A9-18 in_doubt, Cedar B9-18 shown_then_lost"},
		"also if it was pending at first": {[]logged{
			{Write: withID("e41:2", amend), site: "office", made: 9, answer: client.Pending, outcome: client.Rejected},
			lost, {Write: withID("e41:2", amend), made: 8, committed: 20, shown: "B8-18 A6-8", outcome: client.Duplicate},
		}, "Cedar A6-8, Cedar A8-9 shown_then_lost, Cedar B8-9 in_doubt, Cedar A9-18 in_doubt, Cedar B9-18 shown_then_lost"},
		"and leaves that listed, if the first copy has taken effect": {[]logged{
			booked, {Write: withID("e41:2", release), made: 9, shown: "A6-9", holds: "A6-9"}, {Write: withID("e41:2", release), site: "ridge", made: 9, committed: 20, answer: client.Rejected, outcome: client.Duplicate},
		}, "Cedar A6-9, Cedar A9-18 shown_then_lost"},
		"a dark camp's answer outlasts an earlier refusal": {[]logged{
			{Write: book, site: "office", made: 1, answer: client.Rejected, outcome: client.Rejected}, {Write: book, made: 2, committed: 12, shown: "A6-18", outcome: client.Duplicate},
		}, "Cedar A6-12 in_doubt, Cedar A12-18 shown_then_lost"},
		"nothing is paid between a refusal and its retry": {[]logged{
			{Write: book, site: "office", made: 10, shown: "A6-18", holds: "A6-18"}, {Write: book, made: 8, committed: 20, answer: client.Rejected, outcome: client.Duplicate},
		}, "Cedar A6-8, Cedar A8-10 held_unseen, Cedar A10-18 in_doubt"},
		"a release that is granted only at a late retry corrects nothing": {[]logged{
			booked, {Write: withID("e41:2", releaseAt(9)), site: "office", made: 12, shown: "A6-9", holds: "A6-9"},
			{Write: withID("e41:2", releaseAt(9)), made: 8, committed: 20, answer: client.Rejected, outcome: client.Duplicate},
		}, "Cedar A6-12, Cedar A12-18 shown_then_lost"},
		"a ticket's answer is withdrawn by its own retry": {[]logged{
			{Write: release, site: "office", made: 9, committed: 10, answered: "-", outcome: client.Rejected}, lost,
		}, "Cedar A6-9, Cedar A9-18 in_doubt"},
		"a later retry doesn't say where the crew was before": {[]logged{
			lost, {Write: release, by: "hq", site: "camp", made: 8, committed: 20, shown: "A6-8", outcome: client.Rejected},
			{Write: book, site: "ridge", made: 12, committed: 20, shown: "A6-18", outcome: client.Duplicate},
		}, "Cedar A6-8, Cedar A8-18 shown_then_lost"},
		"a release that was refused at its commit ends no doubt": {[]logged{
			{Write: withID("e41:2", release), site: "office", made: 9, answer: client.Pending, outcome: client.Rejected},
			lost, {Write: withID("e41:2", release), made: 9, committed: 20, shown: "A6-9", outcome: client.Duplicate},
		}, "Cedar A6-9, Cedar A9-18 shown_then_lost"},
		"the crew doesn't hear of a dispatcher's retry": {[]logged{
			{Write: withID("hq:2", release), by: "hq", made: 10, answer: client.Rejected, outcome: client.Rejected},
			lost, {Write: withID("hq:2", release), by: "hq", site: "camp", made: 9, committed: 20, shown: "A6-9", outcome: client.Duplicate},
		}, "Cedar A6-9, Cedar A9-18 shown_then_lost"},
		"a copy from a revoked replica doesn't stand in the way": {[]logged{revoked, {Write: book, made: 20, shown: "A6-18", holds: "A6-18"}}, "Cedar A6-18"},
		"a thief's release hides nothing":                        {[]logged{booked, {Write: erase, made: 9, committed: 20, outcome: client.Rejected, denied: client.DeniedToken}}, "Cedar A6-18 in_doubt"},
		"a book that has lost its id is only listed":             {[]logged{booked, {Write: book, by: "e9", made: 2, committed: 20, shown: "B6-9", outcome: client.Conflict}}, "Cedar A6-18, Cedar B6-9 e9 shown_then_lost"},
	})
}

func TestACommitWithoutItsRequestCountsAsItsRowSays(t *testing.T) {
	bareBook := logged{Write: book, bare: true, made: 20, holds: "A6-18"}
	check(t, 0, map[string]sample{
		"a book":                     {[]logged{bareBook}, "Cedar A6-18"},
		"an amend from a dark camp":  {[]logged{booked, {Write: amend, bare: true, made: 20, holds: "B8-18 A6-8"}}, "Cedar A6-8, Cedar B8-18"},
		"an amend ahead of time":     {[]logged{booked, {Write: amend, bare: true, made: 2, holds: "B8-18"}}, "Cedar B8-18"},
		"a cancel":                   {[]logged{bareBook, {Write: cancel, bare: true, made: 20, holds: "A6-9"}}, "Cedar A6-9"},
		"a handover":                 {[]logged{booked, {Write: note, bare: true, made: 20, holds: "A6-18", owner: "h7", incident: "Pine", labelsFrom: oClock(9)}}, "Cedar A6-9, Pine A9-18 h7"},
		"it leaves the earlier time": {[]logged{lost, {Write: amend, made: 9, committed: 20, shown: "B9-18 A6-9", holds: "B9-18"}, {Write: cancel, bare: true, made: 20, holds: "B9-12"}}, "Cedar A6-9, Cedar B9-12"},
		"an edit needs no book":      {[]logged{{Write: amend, made: 8, committed: 20, shown: "B8-18 A6-8", outcome: client.Rejected}}, "B8-18"},
	})
}

func TestBelowLevelFourAnEditReplacesThePast(t *testing.T) {
	upgrade := logged{Write: client.Write{Upgrade: &client.Upgrade{Level: 4}}, by: "hq", made: 2}
	undated := booked
	undated.undated = true
	check(t, 3, map[string]sample{
		"an amend":                     {[]logged{booked, {Write: amend, made: 10, shown: "B8-18", holds: "B8-18"}}, "Cedar B8-18"},
		"a cancel":                     {[]logged{booked, {Write: cancel, made: 10}}, ""},
		"a label":                      {[]logged{booked, {Write: moveTo("Pine"), made: 10, shown: "A6-18", holds: "A6-18", incident: "Pine"}}, "Pine A6-18"},
		"an owner":                     {[]logged{booked, {Write: handTo("h7"), by: "hq", made: 20, shown: "A6-18", holds: "A6-18", owner: "h7"}}, "Cedar A6-18 h7"},
		"the rest is as at level 4":    {[]logged{booked, taken}, "Cedar A6-8, Cedar A8-18 taken_unseen"},
		"and so is a lost book":        {[]logged{lost}, "Cedar A6-18"},
		"and all after the upgrade":    {[]logged{booked, upgrade, {Write: amend, made: 10, shown: "B10-18 A6-10", holds: "B10-18"}}, "Cedar A6-10, Cedar B10-18"},
		"commits without times":        {[]logged{undated, {Write: amend, undated: true, shown: "C8-18", holds: "B8-18"}}, "Cedar B8-18"},
		"which later ones may shorten": {[]logged{undated, upgrade, {Write: release, made: 9, shown: "A6-9", holds: "A6-9"}}, "Cedar A6-9"},
	})
}

func TestTimeOutOfServiceIsPaidWithAMark(t *testing.T) {
	put := func(id string, inService bool, made int, leave ...string) logged {
		return logged{Write: client.Write{PutResource: &client.Resource{ID: id, InService: inService}, Leave: leave}, by: "hq", made: made}
	}
	window := logged{Write: client.Write{ID: "pump", OutOfService: &client.Downtime{Resource: "a", Start: oClock(8), End: oClock(12)}}, by: "hq", made: 9}
	end := func(w client.Write) logged {
		return logged{Write: w, by: "hq", booking: "pump", made: 10, outcome: client.Applied}
	}
	known, twin := put("A", true, 0), put("a", true, 0)
	known.undated, twin.undated = true, true
	numbered := func(id string, inService bool, made, committed int, epoch uint64) logged {
		l := put("A", inService, made)
		l.ID, l.committed, l.lines = id, committed, []client.Line{{Line: "1", Epoch: epoch}}
		return l
	}
	superseded, anothers := numbered("hq:1", false, 8, 12, 1), numbered("hq:1", false, 8, 12, 1)
	superseded.outcome, superseded.cause, anothers.by = client.Rejected, client.Superseded, "hq2"
	check(t, 0, map[string]sample{
		"a window":                                          {[]logged{known, booked, window}, "Cedar A6-8, Cedar A8-12 out_of_service, Cedar A12-18"},
		"that is ended early":                               {[]logged{known, booked, window, end(cancel)}, "Cedar A6-8, Cedar A8-10 out_of_service, Cedar A10-18"},
		"or was a mistake":                                  {[]logged{known, booked, window, end(erase)}, "Cedar A6-18"},
		"until further notice":                              {[]logged{known, booked, put("a", false, 9), put("A", true, 10, "in_service"), put("A", true, 14)}, "Cedar A6-9, Cedar A9-14 out_of_service, Cedar A14-18"},
		"an overtaken put counts until the next":            {[]logged{known, booked, numbered("hq:2", true, 10, 10, 1), numbered("hq:1", false, 8, 12, 1)}, "Cedar A6-8, Cedar A8-10 out_of_service, Cedar A10-18"},
		"also if it is rejected for that":                   {[]logged{known, booked, numbered("hq:2", true, 10, 10, 1), superseded}, "Cedar A6-8, Cedar A8-10 out_of_service, Cedar A10-18"},
		"and ends no later outage of its session":           {[]logged{known, booked, numbered("tab:1", false, 10, 10, 2), numbered("hq:7", true, 8, 12, 1)}, "Cedar A6-10, Cedar A10-18 out_of_service"},
		"another author's is not overtaken":                 {[]logged{known, booked, numbered("hq:2", true, 10, 10, 2), anothers}, "Cedar A6-8, Cedar A8-18 out_of_service"},
		"a late put ends a newer outage only at its commit": {[]logged{known, booked, anothers, numbered("hq:1", true, 7, 15, 1)}, "Cedar A6-8, Cedar A8-15 out_of_service, Cedar A15-18"},
		"lost time keeps its own":                           {[]logged{known, booked, taken, window}, "Cedar A6-8, Cedar A8-18 taken_unseen"},
		"a twin is another unit":                            {[]logged{known, twin, booked, put("a", false, 9)}, "Cedar A6-18"},
	})
}

func TestTheLogSaysWhichAnswerACrewHasHeard(t *testing.T) {
	darkBook, pine := logged{Write: book, made: 1, committed: 12, shown: "A6-18", holds: "A6-18"}, withID("e41:2", moveTo("Pine"))
	check(t, 0, map[string]sample{
		"a rejection for which the crew has waited": {[]logged{
			{Write: pine, site: "office", made: 9, waits: 30, answer: client.Pending, outcome: client.Rejected}, darkBook,
		}, "Cedar A6-18"},
		"one that came after the wait": {[]logged{
			{Write: pine, site: "creek", made: 9, committed: 10, waits: 30, answer: client.Pending, outcome: client.Rejected}, darkBook,
		}, "Cedar A6-9, Cedar A12-18 in_doubt, Pine A9-12 in_doubt"},
		"a declared retry in the second of a refusal": {[]logged{
			{Write: pine, site: "office", made: 9, answer: client.Rejected, outcome: client.Rejected}, darkBook,
			{Write: pine, retry: true, made: 9, committed: 12, answer: client.Pending, outcome: client.Duplicate},
		}, "Cedar A6-9, Cedar A12-18 in_doubt, Pine A9-12 in_doubt"},
		"an acknowledged change that shows the old incident": {[]logged{
			booked, {Write: pine, made: 9, committed: 12, answer: client.Pending, outcome: client.Rejected},
			{Write: seen, shown: "A6-18", incident: "Cedar", made: 10, committed: 12},
		}, "Cedar A6-9, Cedar A10-18, Pine A9-10 in_doubt"},
		"a declared retry that commits first": {[]logged{
			{Write: book, retry: true, site: "creek", made: 6, committed: 9, shown: "B6-18", holds: "B9-18"},
			{Write: book, made: 6, committed: 9, shown: "A6-18", outcome: client.Duplicate},
		}, "Cedar A6-18 shown_then_lost, Cedar B6-18 in_doubt"},
		"two answers in an unknown order": {[]logged{
			{Write: book, site: "creek", made: 6, committed: 9, shown: "B6-18", holds: "B9-18"},
			{Write: book, made: 6, committed: 9, shown: "A6-18", outcome: client.Duplicate},
		}, "Cedar A6-9 in_doubt, Cedar B6-9 shown_then_lost, Cedar A9-18 shown_then_lost, Cedar B9-18 in_doubt"},
	})
}

func TestWhatACrewMayHaveReadInADarkCamp(t *testing.T) {
	extended := logged{Write: amend, by: "hq", site: "creek", made: 7, committed: 12, shown: "A6-20", holds: "A6-20"}
	swapped := logged{Write: amend, made: 9, committed: 15, shown: "B9-18 A6-9", holds: "B15-18 A6-15"}
	check(t, 0, map[string]sample{
		"an edit that it had acknowledged doesn't undo its own later one": {[]logged{
			booked, extended, {Write: seen, site: "creek", shown: "A6-20", made: 8, committed: 12}, swapped,
		}, "Cedar A6-9, Cedar A9-12 held_unseen, Cedar B9-12, Cedar A12-20 shown_then_lost, Cedar B12-18 in_doubt"},
	})

	e := logged{Write: book, made: 5, committed: 9, answer: client.Pending, holds: "B9-18"}.entry(0)
	e.Result.Slots[0].Choice = 1
	var sheet Sheet
	sheet.Follow(e)
	lines := sheet.Lines(oClock(23))
	if !slices.ContainsFunc(lines, func(l Line) bool {
		return l.Resource == "B" && !l.Paid && l.Start.Equal(oClock(6)) && l.End.Equal(oClock(9))
	}) {
		t.Errorf("the hours of a pending book's fallback before its commit are not listed: %+v", lines)
	}
}
