package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/schema"
	"emberline/internal/schema/geo"
)

// EntryOf spells out a committed write. A body that is malformed, or that this release can't read, is left out.
func EntryOf(r *replica.Record, withBody bool) client.Entry {
	e := client.Entry{Commit: uint64(r.Commit), Position: positionOf(r.Name), CommittedAt: timeOf(r.At), Result: resultOf(&r.Result)}
	if e.Bookings = statedBy(r.ID, r.Row()); !withBody {
		e.Bookings = slices.DeleteFunc(e.Bookings, func(b client.Stated) bool { return b.Status == client.Active || len(b.Slots) == 0 })
	}
	request := r.Request
	switched, keepers := HoldEffectsAsSent(r.Effects)
	e.Keepers = keepers
	if !withBody || request == nil {
		e.Lines, e.Switched = linesAsSent(r.Lines), switched
		return e
	}
	e.Write, e.By, e.Site = writeOf(r.ID, request), authorAsSent(request.By), cmp.Or(r.Site, request.Site)
	e.Keeping, e.Places = KeepingAsSent(request.Keeping), PlacesAsSent(request)
	if op := e.Write.SwitchHold; op != nil && op.Act == booking.Answer.String() && e.Result.Outcome == client.Applied {
		op.InForce = switched == nil // only the last answer stands the hold down
	}
	e.Urgent = request.Pressing || request.Urgent && len(request.Needs) > 0
	e.AcceptedAt, e.Lines, e.Shown = timeOf(request.Accepted), linesAsSent(request.Lines), ShownAsSent(request, &request.Shown)
	sending := request.Sending()
	e.Retry, e.WaitSeconds = sending.Retry, uint32(sending.Wait/time.Second)
	if request.Made != 0 {
		e.MadeAt, e.Waited = request.Made.Time(), !request.Ticketed
	}
	if e.Outdated = request.Outdated; answeredOtherwise(request) {
		e.Answered = ShownAsSent(request, request.Answer())
	}
	if of := request.AnswerOf; of.Seq != 0 {
		e.AnswerOf = new(positionOf(bayou.Name{Stream: bayou.Stream(of.Stream), Seq: of.Seq}))
	}
	for _, name := range request.After {
		e.After = append(e.After, positionOf(name))
	}
	return e
}

// answeredOtherwise reports whether a copy's own answer differs from the one that it is decided by.
func answeredOtherwise(r *booking.Request) bool {
	first, own := &r.Shown, r.Answer()
	return own.Pending != first.Pending || own.Known != first.Known || !schema.SameSlots(own.Slots, first.Slots) ||
		slices.ContainsFunc(r.Steps, func(s booking.Step) bool { return answeredOtherwise(&s.Request) })
}

// timeOf gives no time for zero.
func timeOf(seconds uint32) (t time.Time) {
	if seconds != 0 {
		t = time.Unix(int64(seconds), 0).UTC()
	}
	return t
}

// PlacesAsSent returns those that a request knows.
func PlacesAsSent(r *booking.Request) (sent []client.Place) {
	for _, p := range r.Places() {
		if lat, lon := p.At.Degrees(); p.At != (geo.Point{}) {
			sent = append(sent, client.Place{Resource: p.Resource, Point: client.Point{Lat: lat, Lon: lon}})
		}
	}
	return sent
}

func linesAsSent(lines []schema.Line) (sent []client.Line) {
	for _, l := range lines {
		sent = append(sent, client.Line{Line: fmt.Sprintf("%016x", l.ID), Epoch: l.Epoch})
	}
	return sent
}

// ShownAsSent returns one of a request's answers as the log gives it, or nil if it records none.
func ShownAsSent(r *booking.Request, s *booking.Shown) *client.Shown {
	shown := &client.Shown{
		Outcome: client.Applied, Slots: slotsOf(s.Slots), Cause: client.Cause(s.Cause.String()), Stands: s.Stands,
		CoveredBy: s.Cover.Hold, HoldOpened: s.Cover.Opened,
	}
	if s.At != 0 {
		shown.At = min(s.At, schema.MinuteMax).Time() // a logged ticket may have a later one, which means the same
	}
	for i := range shown.Slots {
		shown.Slots[i].Resource = strings.ToValidUTF8(shown.Slots[i].Resource, "?")
	}
	if len(s.Unsettled) > 0 {
		shown.Unsettled = slotsOf(s.Unsettled)
	}
	switch {
	case s.Pending:
		shown.Outcome = client.Pending
	case s.Known && len(s.Slots) == 0:
		shown.Outcome = client.Rejected
	case s.Known && r.Op != booking.Release:
		shown.Outcome = client.Booked
	case r.IsOld() || r.Op != booking.Cancel && r.Op != booking.Release && r.Op != booking.Plan:
		return nil
	}
	addStepsShown(r, s, shown)
	return shown
}

func shownOf(s *client.Shown) booking.Shown {
	shown := booking.Shown{
		Pending: s.Outcome == client.Pending, Known: s.Outcome == client.Rejected || len(s.Slots) > 0, Stands: s.Stands,
		Cause: schema.CauseNamed(string(s.Cause)), Cover: booking.Cover{Hold: s.CoveredBy, Opened: s.HoldOpened},
	}
	if !s.At.IsZero() {
		shown.At = schema.MinuteOf(s.At)
	}
	shown.Slots, shown.Unsettled = slotsAsStored(s.Slots), slotsAsStored(s.Unsettled)
	return shown
}

func slotsAsStored(sent []client.Slot) (slots []schema.Slot) {
	for _, slot := range sent {
		w := schema.Window{Start: schema.MinuteOf(slot.Start), End: schema.MinuteOf(slot.End)}
		slots = append(slots, schema.Slot{Resource: slot.Resource, Window: w, Choice: slot.Choice})
	}
	return slots
}

func positionOf(name bayou.Name) client.Position {
	return client.Position{Stream: fmt.Sprintf("%016x", uint64(name.Stream)), Seq: name.Seq}
}

// NameOf returns the name of the write at a position in the log.
func NameOf(p client.Position) (bayou.Name, error) {
	stream, err := strconv.ParseUint(p.Stream, 16, 64)
	return bayou.Name{Stream: bayou.Stream(stream), Seq: p.Seq}, err
}

// publicBody returns the body of a record whose entry shows its write, without what would let a client make a covered ticket.
// It has the site that a ticket's code has given it instead. The codes in an old write can't be told from the rest.
func publicBody(r *replica.Record, e client.Entry) string {
	if e.Write == nil || r.Request.IsOld() {
		return ""
	}
	request := *r.Request
	request.Secret, request.Shown.Code, request.Site = "", "", e.Site
	return opaque.EncodeToString([]byte(request.Encode()))
}

// RequestOf puts an entry's write in the terms of the booking rules, as a replica did to accept it.
func RequestOf(e client.Entry) (booking.Request, error) {
	if e.By == nil {
		return booking.Request{}, errors.New("has no author")
	}
	author, err := authorOf(*e.By)
	if err != nil {
		return booking.Request{}, err
	}
	r, p := translate(e.Write, author) // what is wrong with it is for the rules to say
	if p != nil {
		return *r, p
	}
	if r.Site, r.Pressing = e.Site, e.Urgent; e.Shown != nil {
		if r.Shown = shownOf(e.Shown); len(r.Shown.Slots) > 0 && len(r.Needs) > 0 && !r.CouldFill(r.Shown.Slots) {
			return *r, errors.New("was shown slots that its needs can't get")
		} else if err := takeStepsShown(r, e.Shown); err != nil {
			return *r, err
		}
	}
	var places []booking.Place
	for _, p := range e.Places {
		places = append(places, booking.Place{Resource: p.Resource, At: geo.PointAt(p.Lat, p.Lon)})
	}
	if r.SetPlaces(places); e.Keeping != nil {
		if r.Keeping, err = keepingOf(&e); err != nil {
			return *r, fmt.Errorf("says something unreadable of keepers: %w", err)
		}
		r.InForce = r.InForce && r.Keeping.Act != booking.Answer
	}
	if !e.AcceptedAt.IsZero() {
		r.Accepted = uint32(e.AcceptedAt.Unix())
	}
	if r.Outdated = e.Outdated; !e.MadeAt.IsZero() {
		r.Made = schema.MinuteOf(e.MadeAt)
	}
	for _, l := range e.Lines {
		id, err := strconv.ParseUint(l.Line, 16, 64)
		if err != nil {
			return *r, err
		}
		r.Lines = append(r.Lines, schema.Line{ID: id, Epoch: l.Epoch})
	}
	for _, position := range e.After {
		name, err := NameOf(position)
		if err != nil {
			return *r, err
		}
		r.After = append(r.After, name)
	}
	return *r, nil
}

// RowOf returns the encoded result that an entry has as its Row.
func RowOf(e client.Entry) (string, error) {
	row, err := opaque.DecodeString(e.Row)
	return string(row), err
}

// StoredRequestOf is RequestOf with all the hints that only an entry's Body has, if it has that.
func StoredRequestOf(e client.Entry) (r booking.Request, err error) {
	if e.Body == "" {
		return RequestOf(e)
	}
	body, err := opaque.DecodeString(e.Body)
	err = cmp.Or(err, r.Decode(string(body)))
	return r, err
}
