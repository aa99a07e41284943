package booking

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/state"
)

// doubtForgotten is the last step in deciding a write at a replica with a base. Whether a word ends or makes a change turns
// on its owner's other words. If the replica may have forgotten one, it lists the booking as archived until the write commits.
func doubtForgotten(r state.Reader, w *bayou.Write, req *Request, res *state.Result) {
	if r.Base() == 0 {
		return
	}
	if req.Op.shows() && req.Booking != w.ID {
		e := edit{r: r, w: w, req: req, res: res, id: cmp.Or(req.Booking, w.ID)}
		if restsOnForgotten(r, w, res, e.id) || e.repeatsBesideForgotten() {
			e.keepInDoubt()
		}
	}
	if req.Op != Seen {
		return
	}
	retried := res.Outcome == state.Duplicate || MayRepeatArchived(r, w.ID, res.Cause)
	if res.Outcome == state.Rejected && !retried {
		return
	}
	for i := range req.Marks {
		m := &req.Marks[i]
		b, _ := owned(r, m.Booking, res.By)
		// At a voter a retry counts only where its first copy may have wiped out a later word. Only a voter has all
		// the fences that show this for a forgotten booking.
		forgotten := r.Forgot(m.Booking) == state.Likely || b.ID == "" && r.Forgot(m.Booking) != state.No
		if m.Owner != state.NameHash(res.By) || retried && !forgotten && len(slippedPast(r, w, req, m.Booking)) == 0 {
			continue
		}
		if retried && (forgotten || r.Forgot(w.ID) != state.No) {
			keepInDoubt(r, w, res, m.Booking, state.MinuteMax, m.Crew, m.Incident)
			continue
		}
		n := knowledge(r, &b, m.Booking, res.By)
		// A voter too ends a change by the very mark that it lists.
		asListed := n.Kind.IsChange() && !n.Forgotten && m.Learnt == n.Learnt && m.Version == cmp.Or(b.Version, m.Booking) && readAfterAllSaid(m, &n)
		if !asListed && (restsOnForgotten(r, w, res, m.Booking) || ordersForgotten(r, m, &n) || r.Forgot(m.Version) == state.Likely) {
			keepInDoubt(r, w, res, m.Booking, state.EndOf(m.Slots), m.Crew, m.Incident)
		}
	}
}

// repeatsBesideForgotten reports whether this is a retry of which the replica can't say if its first copy came before the owner's last word.
func (e *edit) repeatsBesideForgotten() bool {
	if place(e.r, e.w.ID) > e.r.Base() {
		return false
	}
	n, noticed := e.r.Notice(e.id, e.req.By.Name)
	return noticed && e.r.Forgot(n.Learnt) == state.Likely
}

// keepInDoubt passes over an edit only if the booking is known to be another's.
func (e *edit) keepInDoubt() {
	until, s := e.promisedUntil(), e.r.Standing(e.id)
	repeats := e.res.Outcome.Repeats() || e.r.Forgot(e.w.ID) != state.No
	// As in doubt, this may be the owner's last word, or its first copy may have wiped that out. Only a voter has all the fences that show it.
	if e.req.Op != Book && (repeats || e.revoked() && e.pending()) {
		until = state.MinuteMax
	}
	// A retry of the book that was answered rejected names no time, and its owner goes by a word that may be forgotten.
	if _, noticed := e.r.Notice(e.id, e.req.By.Name); noticed && repeats && until == 0 {
		until = state.MinuteMax
	}
	hint, _ := e.req.Field(tagWhose, tellLevel)
	unowned := (s.Owner == "" || onlyRepeated(e.r, e.id)) && hint != whoseAnother
	if !e.isOfAnother(s) || unowned && countsOnForgotten(e.r, e.id, until) {
		crew, incident := e.req.hintedLabels()
		if e.req.Op == Book {
			crew, incident = e.req.Crew, e.req.Incident
		}
		keepInDoubt(e.r, e.w, e.res, e.id, until, crew, incident)
	}
}

// keepInDoubt has a result leave an unsure and flagged notice of a booking, if its author may count on open time there.
// The write speaks of slots that end by until, and may name a crew and an incident, for which a voter may list the change.
func keepInDoubt(r state.Reader, w *bayou.Write, res *state.Result, id string, until state.Minute, crew, incident string) {
	b, _ := owned(r, id, res.By)
	old, now := knowledge(r, &b, id, res.By), b.Slots
	if tookEffect(res) {
		now = res.Slots()
	}
	n := noticeIn(res, w, id)
	if n != nil {
		n.Forgotten, until = true, max(until, n.Until, state.EndOf(n.Was))
	}
	until = max(until, old.Until, state.EndOf(old.Was), state.EndOf(now))
	early := res.Outcome != state.Booked && id != w.ID && !r.Standing(id).Taken && r.Forgot(id) == state.No && isEarly(r, &old, res.By)
	if !early && !old.Kind.IsChange() && (n == nil || !n.Kind.IsChange()) && until <= r.Season().Before {
		return
	}
	if n == nil {
		res.Effects = slices.DeleteFunc(res.Effects, func(e state.Effect) bool { return e.Kind == state.DropNotice })
		at := slices.IndexFunc(res.Effects, func(e state.Effect) bool { return e.Kind == state.PutNotices })
		if at < 0 {
			at = len(res.Effects)
			res.Add(state.PutNotices)
		}
		addNotice(&res.Effects[at], w, old, now)
		n = noticeIn(res, w, id)
	}
	n.Unsure, n.Forgotten, n.Until = true, true, until
	if !n.Labelled() && b.ID == "" { // a booking has its own, and a seen of many has no room to spare
		n.Crew, n.Incident = crew, incident
	}
	if n.Kind == state.Unchanged {
		n.Was = append(n.Was[:0], now...)
	}
	if n.Kind, n.Cause = kindOf(n, now, state.Lost, false), state.CauseArchived; early {
		n.Kind, n.Cause = state.Early, state.CauseNone
	}
}

// noticeIn returns the notice that a write's result puts on a booking, if any.
func noticeIn(res *state.Result, w *bayou.Write, id string) *state.Notice {
	for _, e := range res.Effects {
		for i := 0; e.Kind == state.PutNotices && i < len(e.Notices); i++ {
			if cmp.Or(e.Notices[i].Booking, w.ID) == id {
				return &e.Notices[i]
			}
		}
	}
	return nil
}
