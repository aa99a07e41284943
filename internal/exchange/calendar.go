package exchange

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
	"unicode"

	ics "github.com/arran4/golang-ical"

	"emberline/client"
	"emberline/internal/phrase"
)

// eventLife is how long after its end an event is still followed, once exports no longer select it.
const eventLife = 30 * 24 * time.Hour

// sequenceEpoch starts the seconds that SEQUENCE counts, which fit its 31 bits until 2094. With a clock in place of a count,
// an export from any machine supersedes the earlier ones.
var sequenceEpoch = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)

// An Event is a stint of a booking, as it was last exported.
type Event struct {
	Booking string `json:"booking"`
	Slot    int    `json:"slot"`
	Part    int    `json:"part,omitzero"`
	content
	Revised int64 `json:"revised"`          // Unix time, like Start and End
	Strayed bool  `json:"strayed,omitzero"` // it has changed since an export last selected it

	// WasFrom and WasUntil span the times from which it has moved. The calendars of several windows share one record,
	// so an export that selects the new time doesn't settle the move for a calendar that has only an old one.
	WasFrom  int64 `json:"was_from,omitzero"`
	WasUntil int64 `json:"was_until,omitzero"`
}

type content struct {
	Start       int64            `json:"start"`
	End         int64            `json:"end"`
	Status      ics.ObjectStatus `json:"status"`
	Title       string           `json:"title"`
	Description string           `json:"description"`
}

func (e Event) uid() string {
	if e.Part > 0 {
		return fmt.Sprintf("%s/%d.%d@emberline", e.Booking, e.Slot, e.Part)
	}
	return fmt.Sprintf("%s/%d@emberline", e.Booking, e.Slot)
}

// A Calendar is the events that exports of one selection of bookings have had. Programs merge
// calendars by UID, so an event that has gone must be exported as cancelled, and not just left out.
type Calendar []Event

// Unlisted returns the ids of the bookings that the calendar has, and that are not among these.
func (c Calendar) Unlisted(listed []client.Booking) (ids []string) {
	known := map[string]bool{}
	for _, b := range listed {
		known[b.ID] = true
	}
	for _, e := range c {
		if !known[e.Booking] {
			known[e.Booking], ids = true, append(ids, e.Booking)
		}
	}
	return ids
}

// Revise returns the events to export now, and the calendar to keep for the next time. All of listed is exported, and
// what has changed of others or has left the window.
// A booking that is neither active nor diverted has gone. Of one that is in neither list nothing is known, or said.
func (c Calendar) Revise(listed, others []client.Booking, divide Divider, during phrase.Window, now time.Time) (export, keep Calendar) {
	earlier, known := map[string]Event{}, map[string]bool{}
	for _, e := range c {
		earlier[e.uid()] = e
	}
	add := func(e Event, wanted bool) {
		old, had := earlier[e.uid()]
		delete(earlier, e.uid())
		changed := had && old.content != e.content
		if e.Revised = old.Revised; changed || !had {
			e.Revised = max(now.Unix(), old.Revised+1, sequenceEpoch.Unix())
		}
		e.Strayed = !wanted && (changed || old.Strayed)
		if e.WasFrom, e.WasUntil = old.WasFrom, old.WasUntil; had && (old.Start != e.Start || old.End != e.End) {
			e.WasFrom, e.WasUntil = min(cmp.Or(old.WasFrom, old.Start), old.Start), max(old.WasUntil, old.End)
		}
		left := e.WasFrom < during.End.Unix() && during.Start.Unix() < e.WasUntil
		if wanted || e.Strayed || left || e.Status == ics.ObjectStatusCancelled { // these are repeated, in case an export is never imported
			export = append(export, e)
		}
		if wanted || had && now.Sub(time.Unix(e.End, 0)) < eventLife {
			keep = append(keep, e)
		}
	}
	for i, b := range slices.Concat(listed, others) {
		if known[b.ID] = true; b.Status == client.Active || b.Status == client.Diverted || b.Status == client.Cancelled { // which keep the time before that
			for _, s := range divide(b) {
				add(eventOf(s), i < len(listed))
			}
		}
	}
	for _, e := range c {
		if _, left := earlier[e.uid()]; left {
			if known[e.Booking] {
				e.Status = ics.ObjectStatusCancelled
			}
			add(e, false)
		}
	}
	return export, keep
}

func eventOf(s Stint) Event {
	e := Event{Booking: s.ID, Slot: s.Slot, Part: s.Part, content: content{
		Start: s.Start.Unix(), End: s.End.Unix(), Status: ics.ObjectStatusConfirmed,
		Title: joinText(" for ", s.resource(), s.Crew), Description: joinText("\n", "Booking "+s.ID, s.Incident, s.Note),
	}}
	if s.isOut() {
		e.Title += " (out of service)"
	}
	if s.State == client.Tentative {
		e.Status = ics.ObjectStatusTentative
	}
	return e
}

// Write writes the calendar as RFC 5545 has it.
func (c Calendar) Write(w io.Writer) error {
	calendar := ics.NewCalendarFor("Emberline")
	for _, e := range c {
		event := calendar.AddEvent(e.uid())
		event.SetDtStampTime(time.Unix(e.Revised, 0))
		event.SetLastModifiedAt(time.Unix(e.Revised, 0))
		event.SetSequence(int(e.Revised - sequenceEpoch.Unix()))
		event.SetStartAt(time.Unix(e.Start, 0))
		event.SetEndAt(time.Unix(e.End, 0))
		if e.Status != ics.ObjectStatusConfirmed { // many calendars don't show the status
			e.Title = string(e.Status) + ": " + e.Title
		}
		event.SetSummary(e.Title)
		event.SetDescription(e.Description)
		event.SetStatus(e.Status)
	}
	if len(c) == 0 { // a calendar must have some component, and this one shows nothing
		utc := calendar.AddTimezone("UTC").AddStandard()
		utc.SetProperty(ics.ComponentPropertyDtStart, "19700101T000000")
		utc.SetProperty(ics.ComponentProperty(ics.PropertyTzoffsetfrom), "+0000")
		utc.SetProperty(ics.ComponentProperty(ics.PropertyTzoffsetto), "+0000")
	}
	return calendar.SerializeTo(w, ics.WithNewLineWindows)
}

// joinText joins the parts that aren't empty. iCalendar has no escape for control characters
// other than the newline.
func joinText(separator string, parts ...string) string {
	return strings.Map(func(c rune) rune {
		if c != '\n' && unicode.IsControl(c) {
			return ' '
		}
		return c
	}, strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), separator))
}
