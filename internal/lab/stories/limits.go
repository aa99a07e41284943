package stories

import (
	"slices"
	"strings"

	"emberline/client"
)

// A Limit is a case of spec/limits.md in which two histories leave the same log, so that no program can be right about both.
// A difference has one only because of what has happened in its story, and never because of what the product made of that.
type Limit string

const (
	FastLaptop   Limit = "a fast laptop after a power cut"
	BareResend   Limit = "a bare resend under another CLIENT"
	DarkDispatch Limit = "dispatch changes a dark crew's booking"
	TwoAnswers   Limit = "two replicas answer one write differently"
	PendingRead  Limit = "a pending answer that is never acknowledged"
	Carried      Limit = "a file takes a camp's writes, and no answer comes back"
	Closed       Limit = "a write commits after the archive of its time"
	Revoked      Limit = "a crew goes by a write that is rejected for a revocation"
	Destroyed    Limit = "a crew goes by an answer that went with a disk"
)

// leavesATrace reports whether the log shows that there is a doubt. A wrong time looks like a right one, and a destroyed answer is not there.
func (l Limit) leavesATrace() bool { return l != FastLaptop && l != Destroyed }

// limit returns the limit that explains a difference, if there is one. None explains an hour that is paid twice, a double, or a change of closed pay.
// Only one of which the log has no trace explains an hour that is paid in silence.
func (r *record) limit(kind Kind, l line, t int) Limit {
	who := l.holder
	events := slices.DeleteFunc(slices.Clone(r.events), func(e *event) bool { return kind != Unlisted && !e.names(who.booking) })
	switch {
	case slices.Contains([]Kind{PaidTwice, UnlistedDouble, Reopened}, kind):
		return ""
	case kind != Unlisted && slices.ContainsFunc(events, func(e *event) bool { return r.leavesNoTrace(e) && r.hasReached(e, who, t) }):
		return Destroyed
	case slices.ContainsFunc(events, func(e *event) bool { return r.weather[e.hour].misdated && e.at.site() == ridge && e.hour <= t }):
		return FastLaptop
	case kind == Silent || kind == SilentDouble:
		return ""
	}
	// Unless the crew has read what no answer shows, both histories can be listed, and only what to pay is in doubt.
	listed := kind != Missing && kind != OtherCrew
	if listed && slices.ContainsFunc(events, func(e *event) bool { return r.comesTooLate(e, kind, t) }) {
		return Closed
	}
	if listed && slices.ContainsFunc(events, func(e *event) bool { return e.revoked && e.by == who.owner && e.rewrites() }) {
		return Revoked
	}
	events = slices.DeleteFunc(events, func(e *event) bool { return e.hour > t })
	if listed && slices.ContainsFunc(events, func(e *event) bool {
		return e.revoked && (kind == Unlisted && e.by != thiefName || r.hasReached(e, who, t) && r.isInTheDark(e, t))
	}) {
		return Revoked
	}
	for i, e := range events {
		if e.bare && slices.ContainsFunc(events[slices.Index(events, e.first):i], func(later *event) bool {
			return later.by == e.by && later.change == nil && clientOf(later.write.ID) != clientOf(e.write.ID)
		}) {
			return BareResend
		}
	}
	if kind == Unlisted {
		return ""
	}
	// The log shows that a crew has read a change only if it has acknowledged that.
	for i, e := range slices.Backward(events) {
		if e.by == who.owner && e.acknowledged {
			events = events[i+1:]
			break
		}
	}
	for i, e := range events {
		readTentative := slices.ContainsFunc(events[i:], func(read *event) bool {
			return read.by == who.owner && read.change != nil && read.change.State == client.Tentative
		})
		own, waits := e.by == who.owner, r.isInTheDark(e, t) || r.isInTheDark(e.original(), t)
		switch {
		case own && e.answer.Outcome == client.Pending && (readTentative || listed && (waits || r.bookWaits(who.booking, t))):
			return PendingRead
		case own && e.first != nil && e.succeeded() != e.first.succeeded() && listed && waits:
			return TwoAnswers
		case own && e.first != nil && waits && r.answersDiffer(e, kind, l, t):
			return TwoAnswers
		case e.byDispatcher() && (readTentative && listed && waits || kind == Unpaid && e.succeeded() && r.worksOnUnheard(e, l, t)):
			return DarkDispatch
		case own && listed && r.isInTheDark(e, t) && !r.waits(e, t):
			return Carried
		}
	}
	return ""
}

// hasReached reports whether a write is a crew's own, or the crew has had word of the booking by an hour where that write was waiting.
func (r *record) hasReached(e *event, who holder, t int) bool {
	return e.change == nil && slices.ContainsFunc(r.events[slices.Index(r.events, e):], func(word *event) bool {
		return word.by == who.owner && word.booking() == who.booking && word.hour <= t && word.at.site() == e.at.site() && r.isInTheDark(e, word.hour)
	})
}

// leavesNoTrace reports whether a copy of a write was destroyed, and its answer is in no log. Nobody had its ticket,
// or another copy had committed before that came back.
func (r *record) leavesNoTrace(e *event) bool {
	return e.destroyed && (e.lost || e.by == thiefName || slices.ContainsFunc(r.events, func(o *event) bool {
		return o.change == nil && o.original() == e.original() && !o.destroyed && o.hour < r.weather.linked(creek, e.hour) && r.weather.arrival(o.at, o.hour) <= r.weather.linked(creek, e.hour)
	}))
}

// comesTooLate reports whether a write about a closed hour has reached the office after that hour's archive.
// For a request, that is a book or an amend which begins in closed time.
func (r *record) comesTooLate(e *event, kind Kind, t int) bool {
	if kind == Unlisted {
		if e.needs() == nil || e.hour > t {
			return false
		}
		t = r.hourOf(e.needs()[0].Start)
	} else if e.hour > t && !e.rewrites() {
		return false
	}
	closed := r.weather.closedAt(t)
	return closed != 0 && e.change == nil && e.by != thiefName && r.weather.arrival(e.at, e.hour) >= closed
}

// answersDiffer reports whether a retry was granted other units for an hour than its first copy, and a difference is about
// just that: the later copy's unit is paid, or the unit that only one copy was given is listed.
func (r *record) answersDiffer(retry *event, kind Kind, l line, t int) bool {
	first, later := r.unitsIn(retry.first.answer.Slots, t), r.unitsIn(retry.answer.Slots, t)
	inFirst, inLater := slices.Contains(first, l.unit), slices.Contains(later, l.unit)
	return retry.succeeded() && retry.first.succeeded() && inFirst != inLater && (kind == Unpaid || kind == Overpaid && inLater)
}

// worksOnUnheard reports whether a crew has last written in a camp that is still dark and lacks a dispatcher's edit, and works a unit that the office doesn't show.
func (r *record) worksOnUnheard(edit *event, l line, t int) bool {
	var last *event
	for _, e := range r.events {
		if e.by == l.owner && e.hour <= t && e.names(l.booking) {
			last = e
		}
	}
	shown := slices.ContainsFunc(r.hours[t].office, func(o line) bool { return o.holder == l.holder && o.unit == l.unit })
	return last != nil && r.isInTheDark(last, t) && !shown && !r.weather.reaches(edit.at, edit.hour, last.at, t)
}

func clientOf(id string) string {
	name, _, _ := strings.Cut(id, ":")
	return name
}
