package sim

import (
	"fmt"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/booking"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
	"emberline/internal/state"
)

// This file passes commits to the model, and holds the rows that they leave to the model's.

func (e *entry) forModel(sent authored, result *schema.Result) client.Entry {
	request := requestOf(e.Write)
	out := client.Entry{
		Commit: uint64(e.commit), Position: positionOf(e.Name), Write: sent.Write, By: &sent.by, Site: request.Site, Urgent: request.Pressing || request.Urgent,
		AcceptedAt: time.Unix(int64(request.Accepted), 0), CommittedAt: time.Unix(int64(result.At), 0),
		Shown: api.ShownAsSent(request, &request.Shown), Answered: api.ShownAsSent(request, request.Answer()),
		Result: e.asSent(), AnswerOf: answerOf(request), Places: api.PlacesAsSent(request),
	}
	for _, s := range result.Steps() {
		if step := e.of(s.ID); step.outcome == schema.Booked || step.outcome == schema.Applied {
			out.Result.Alternative, out.Result.Steps = new(int(result.Need)), append(out.Result.Steps, step.asSent())
		}
	}
	switched, keepers := api.HoldEffectsAsSent(result.Effects)
	if out.Keepers, out.Keeping = keepers, api.KeepingAsSent(request.Keeping); request.Keeping != nil && request.Keeping.Act == booking.Answer {
		out.Write.SwitchHold.InForce = switched == nil
	}
	if request.Made != 0 {
		out.MadeAt = request.Made.Time()
	}
	if result.Site() != "" {
		out.Site = result.Site()
	}
	for _, l := range request.Lines {
		out.Lines = append(out.Lines, client.Line{Line: fmt.Sprintf("%016x", l.ID), Epoch: l.Epoch})
	}
	return out
}

func (e *entry) asSent() client.Result {
	r := client.Result{
		ID: e.id, Commit: uint64(e.commit), Outcome: client.Outcome(e.outcome.String()), Slots: slotsAsSent(e.slots),
		Cause: client.Cause(e.cause.String()), Breach: client.Cause(e.breach.String()),
	}
	if r.IDFree = schema.IsShutOut(e.outcome, e.cause); r.IDFree {
		r.Outcome = client.Rejected
	}
	return r
}

func answerOf(r *booking.Request) *client.Position {
	if r.AnswerOf == (schema.Position{}) {
		return nil
	}
	return &client.Position{Stream: fmt.Sprintf("%016x", r.AnswerOf.Stream), Seq: r.AnswerOf.Seq}
}

// rows returns the bookings that an entry's result states.
func (e *entry) rows() []schema.Row {
	if e.rowsOf != e.result {
		e.rowsOf, e.stated = e.result, e.readRows()
	}
	return e.stated
}

func (e *entry) readRows() (rows []schema.Row) {
	var result schema.Result
	for _, part := range partsOfResult(e.id, e.result) {
		must(e, result.Decode(part.Result))
		for _, effect := range result.Effects {
			if effect.Kind == schema.PutBooking {
				row := effect.Row(part.ID, result.By)
				row.Slots = slices.Clone(row.Slots)
				rows = append(rows, row)
			}
		}
	}
	return rows
}

// A snapshot has the booking and the resource that a write is about.
type snapshot struct {
	booking  state.Booking
	resource schema.Resource
}

func (l *ledger) snapshot(w authored) (s snapshot) {
	s.booking, _ = l.tables.Booking(targetOf(w.Write))
	s.booking.Slots = slices.Clone(s.booking.Slots)
	if r, known := l.model.Resource(w.resource()); known {
		s.resource, _, _ = l.tables.Resource(r.ID)
	}
	return s
}

// checkRows runs after each commit.
func (l *ledger) checkRows(e *entry, w authored) error {
	ids := targetsOf(w.Write)
	for _, row := range e.rows() {
		ids = append(ids, row.ID)
	}
	for _, part := range partsAsAccepted(e.Write) {
		ids = append(ids, part.Divert...)
	}
	for _, id := range ids {
		got, made := l.tables.Booking(id)
		want, exists := l.model.Booking(id)
		if made != exists || got.Owner != want.Owner || got.Crew != want.Crew || got.Incident != want.Incident || got.Version != want.Version ||
			made && (got.Cancelled != (want.Status != client.Active) || got.Diverted != (want.Status == client.Diverted) || l.noteOf(got) != want.Note) ||
			!slices.Equal(slotsAsSent(got.Slots), want.Slots) {
			return fmt.Errorf("has %s leave the booking %+v, but the model has %+v%s", w.ID, got, want, l.storyOf(id))
		}
	}
	if want, known := l.model.Resource(w.resource()); known {
		got, _, _ := l.tables.Resource(want.ID)
		if got.ID != want.ID || got.Kind != want.Kind || got.InService != want.InService || !slices.Equal(got.Tags, want.Tags) || got.At != geo.PointAt(want.Lat, want.Lon) ||
			got.Attributes != schema.AttributesOf(want.Attributes) {
			return fmt.Errorf("has %s leave the resource %+v, but the model has %+v", w.ID, got, want)
		}
	}
	return nil
}

func (l *ledger) noteOf(b state.Booking) string {
	var result schema.Result
	if l.first[b.Noted] != 0 {
		must(b, result.Decode(l.entryOf(b.Noted).result))
	}
	return result.Note()
}
