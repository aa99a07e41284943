package booking

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/changes"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// nameLoss is for a write that may have taken time from somebody else's booking. An owner can read its booking without
// acknowledging it, and so may count on slots that no open answer says. The change then shows those as the old ones.
func nameLoss(r state.Reader, w *bayou.Write, req *Request, n *schema.Notice, before, after *schema.Row) {
	_, had := standingFor(before, n.Owner)
	status, now := standingFor(after, n.Owner)
	if !req.keepsPast || len(without(had, now)) == 0 || !n.Differs(status, now) {
		return
	}
	last := lastAboutSlots(n)
	if last != nil {
		last.Until = max(last.Until, schema.EndOf(last.Slots), schema.EndOf(had))
	}
	namesLoss := func(slots []schema.Slot) bool { return schema.EndOf(without(slots, now)) > req.countsFrom() }
	switch {
	case last != nil && last.Says == schema.SaysUnknown:
		last.Slots = slices.Clone(had)
	case last != nil && !last.Differs(status, now): // the owner has heard of this very loss, while it was tentative
	case status != schema.StatusActive && namesLoss(had) && !namesLoss(n.Was(now)):
		// A booking that is still active may be put back as its owner knows it, and is then no change. So only one that has ended gets a new answer.
		unheard := schema.Answer{Position: cmp.Or(req.AnswerOf, positionOf(w.Name)), Says: schema.SaysUnknown, Slots: slices.Clone(had)}
		changes.Record(n, changes.Word{Answer: unheard}, positionOf(w.Name), r)
	}
}

// lastAboutSlots returns the latest open answer that says what the name holds, or that this is unknown. It may be nil.
func lastAboutSlots(n *schema.Notice) *schema.Answer {
	for i, a := range slices.Backward(n.Answers) {
		if !a.Aside && (a.Says == schema.SaysSlots || a.Says == schema.SaysUnknown) {
			return &n.Answers[i]
		}
	}
	return nil
}

// withdrawsAnothers reports whether the write is a dispatcher's cancel of the book under which a crew's request is listed.
func (t *decided) withdrawsAnothers() bool {
	row := &t.before
	if t.req.Op != Cancel || t.res.Outcome != schema.Applied || !t.req.storesRequests() || t.req.instead != nil ||
		t.req.By.Rights < schema.Dispatcher || row.Status < schema.StatusDiverted || row.Owner == t.res.By {
		return false
	}
	q := requestOf(t.r, row)
	_, filled := t.r.Rival(&schema.Row{Labels: q.Labels, Request: q.Number}, true)
	return q.Booking == row.ID && q.IsOpen(t.r.Season().Before) && !filled
}

// tellOfWithdrawal gives the owner a change, even if it has acknowledged the loss. It may be waiting for dispatch to send a unit.
func (t *decided) tellOfWithdrawal() {
	n, word, asked := t.r.Notice(t.id, t.before.Owner), t.unknown(), requestOf(t.r, &t.before).Asked
	word.Until = schema.EndOf(asked)
	nameLoss(t.r, t.w, t.req, &n, &t.before, &t.after)
	changes.Record(&n, word, positionOf(t.w.Name), t.r)
	n.Cause, n.By, n.Asked = schema.CauseCancelled, t.res.By, asked
	addNotice(t.res, t.w, n, &t.after, false)
}
