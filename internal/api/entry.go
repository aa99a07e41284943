package api

import (
	"errors"
	"fmt"
	"strconv"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/replica"
	"emberline/internal/state"
)

// entryOf spells out a committed write. A body that is malformed, or that this release can't read, is left out.
func entryOf(r *replica.Record, withBody bool) client.Entry {
	e := client.Entry{Commit: uint64(r.Commit), Position: positionOf(r.Name), Result: resultOf(&r.Result)}
	if request := r.Request; withBody && request != nil {
		e.Write, e.By, e.Site = writeOf(r.ID, request), authorAsSent(request.By), request.Site
		e.Shown = ShownAsSent(&request.Shown)
		for _, name := range request.After {
			e.After = append(e.After, positionOf(name))
		}
		return e
	}
	for i := range r.Effects {
		if effect := &r.Effects[i]; effect.Kind == state.SwitchHold {
			e.Switched = &client.SwitchHold{ID: effect.Of, InForce: effect.InForce}
		} else if effect.Kind == state.AddFence && r.Outcome != state.Rejected && !r.Outcome.Repeats() || effect.Kind == state.NarrowFence {
			for _, p := range effect.Fence.UpTo {
				e.After = append(e.After, positionOf(bayou.Name{Stream: bayou.Stream(p.Stream), Seq: p.Seq}))
			}
		}
	}
	return e
}

// ShownAsSent returns what a write was shown as the log gives it, or nil.
func ShownAsSent(s *booking.Shown) *client.Shown {
	switch {
	case s.Pending:
		return &client.Shown{Outcome: client.Pending}
	case !s.Known:
		return nil
	case len(s.Slots) == 0:
		return &client.Shown{Outcome: client.Rejected}
	}
	return &client.Shown{Outcome: client.Booked, Slots: slotsOf(s.Slots), Cause: client.Cause(s.Cause.String()), CoveredBy: s.Cover.Hold, HoldOpened: s.Cover.Opened}
}

func shownOf(s *client.Shown) booking.Shown {
	if s.Outcome == client.Pending {
		return booking.Shown{Pending: true}
	}
	shown := booking.Shown{Known: true, Cause: state.CauseNamed(string(s.Cause)), Cover: booking.Cover{Hold: s.CoveredBy, Opened: s.HoldOpened}}
	for _, slot := range s.Slots {
		w := state.Window{Start: state.MinuteOf(slot.Start), End: state.MinuteOf(slot.End)}
		shown.Slots = append(shown.Slots, state.Slot{Resource: slot.Resource, Window: w, Choice: slot.Choice})
	}
	return shown
}

func positionOf(name bayou.Name) client.Position {
	return client.Position{Stream: fmt.Sprintf("%016x", uint64(name.Stream)), Seq: name.Seq}
}

// NameOf returns the name of the write at a position in the log.
func NameOf(p client.Position) (bayou.Name, error) {
	stream, err := strconv.ParseUint(p.Stream, 16, 64)
	return bayou.Name{Stream: bayou.Stream(stream), Seq: p.Seq}, err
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
	if r.Site = e.Site; e.Shown != nil {
		if r.Shown = shownOf(e.Shown); len(r.Shown.Slots) > 0 && !r.CouldFill(r.Shown.Slots) {
			return *r, errors.New("was shown slots that its needs can't get")
		}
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
