package exchange

import (
	"cmp"
	"slices"
	"time"

	"emberline/client"
)

// A crew goes by what it is shown, from then until it next speaks of the booking's slots or can hear the final result.
// This file marks the part of that time which the booking doesn't hold.

// answer takes what a write about the booking was first answered.
func (b *timedBooking) answer(e *client.Entry) {
	answer := cmp.Or(e.Answered, e.Shown)
	if answer == nil || answer.Outcome != client.Booked && answer.Outcome != client.Applied {
		return
	}
	from := speaksFrom(e)
	shown := since(answer.Slots, from)
	if a := e.Write.Amend; e.Result.Outcome == client.Duplicate || a != nil && len(a.Needs) == 0 {
		b.markLost(e, without(shown, b.given)) // it asks for nothing new, so other writes have settled the rest
		return
	}
	b.endLosses(e, from, nil)
	b.markLost(e, shown)
}

// endLosses ends at some time what was shown before e was made, but for the slots that e's author still goes by.
func (b *timedBooking) endLosses(e *client.Entry, at time.Time, kept []client.Slot) {
	for i := range b.losses {
		l := &b.losses[i]
		if l.mark == shownThenLost && b.speaksFor(e.By.Name, l) && !madeAt(e).Before(l.made) && !e.AcceptedAt.After(l.heard) {
			l.slots = without(l.slots, without(since(l.slots, at), kept))
		}
	}
}

// speaksFor reports whether a name's word ends a loss. A new owner's doesn't reach a crew that had not heard of the handover.
func (b *timedBooking) speaksFor(name string, l *loss) bool {
	return name == l.by || name == b.now().Owner && !l.disowned
}

// markLost takes some slots that the author of e was shown.
func (b *timedBooking) markLost(e *client.Entry, shown []client.Slot) {
	l := loss{mark: shownThenLost, by: e.By.Name, disowned: e.Result.Denied == client.DeniedOwner, made: madeAt(e), heard: e.CommittedAt}
	if end, overtaken := b.overtakenAt(e, func(o *edit) bool { return o.ofSlots && b.speaksFor(o.by, &l) }); overtaken {
		shown = until(shown, end)
	}
	if l.slots = until(without(shown, b.slots), e.CommittedAt); len(l.slots) > 0 {
		b.losses = append(b.losses, l)
	}
	b.given = append(b.given, without(shown, b.given)...)
}

// labelsOf returns the labels under which a loss counts. What a former owner was shown stays under its last.
func (b *timedBooking) labelsOf(l loss) []labelled {
	for i, label := range slices.Backward(b.labels) {
		if l.disowned && label.Owner == l.by {
			return b.labels[:i+1]
		}
	}
	return b.labels
}

// speaksFrom returns the time from which a write's answer takes the place of earlier ones. That is zero if it is about all time.
func speaksFrom(e *client.Entry) time.Time {
	switch w := e.Write; {
	case w.Book != nil:
	case e.Result.Denied != "": // a thief's must hide nothing that was worked
		return madeAt(e)
	case w.Amend != nil && w.Amend.Rewrite, w.Cancel != nil && w.Cancel.Rewrite:
	case w.Release != nil && !w.Release.At.IsZero():
		return w.Release.At
	default:
		return madeAt(e)
	}
	return time.Time{}
}

// hear takes an acknowledgement of a change that showed the booking with some slots. It says nothing of the loss of those.
// It may be the only record of a unit, as after a pending answer.
func (b *timedBooking) hear(e *client.Entry, shown []client.Slot) {
	if news := without(shown, b.given); len(news) > 0 && e.By.Name == b.now().Owner {
		if slices.ContainsFunc(b.losses, func(l loss) bool { return l.mark == shownThenLost }) {
			news = since(news, madeAt(e)) // until then the crew went by an answer
		}
		b.endLosses(e, madeAt(e), shown)
		b.markLost(e, news)
	}
	for i, l := range b.losses {
		known := without(l.slots, shown)
		if l.by != e.By.Name || !l.heard.IsZero() || len(known) == 0 || e.AcceptedAt.Before(l.made) {
			continue
		}
		b.losses[i].slots, b.losses[i].heard = known, e.AcceptedAt
		if l.slots = without(l.slots, known); len(l.slots) > 0 {
			b.losses = append(b.losses, l)
		}
	}
}
