package state

import (
	"cmp"
	"fmt"

	"emberline/internal/schema"
	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// Results of rules levels 1 and 2 are signed, and so stay in the log as they are. They give differences and not
// rows. This file reads them, and turns each into the result that says the same of the state that it is applied to.

// upgrade replaces the effects of an old result. Its first effect keeps its booking and its slots.
func (v *view) upgrade(c *change) error {
	for i := range len(c.Effects) {
		switch e := &c.Effects[i]; e.Kind {
		case schema.Recall:
			v.recall(e.Note)
		case schema.MakeBooking:
			e.Kind, e.Status, e.Changed, e.Known = schema.PutBooking, schema.StatusActive, true, true
		case schema.SetSlots, schema.CancelBooking:
			if err := v.upgradeEdit(c, e); err != nil {
				return err
			}
		}
	}
	for i := range len(c.Effects) {
		switch in := schema.ReadRow(c.Effects[i].Note); c.Effects[i].Kind {
		case schema.PutOldNotices:
			for range in.Count(schema.EffectsMax) {
				old := readOldNotice(&in)
				v.upgradeNotice(c, &old)
			}
		case schema.TellOwner:
			v.upgradeTelling(c, in.Text(), schema.ChangeKind(in.Count(int(schema.Diverted))))
		}
	}
	return nil
}

func (v *view) upgradeEdit(c *change, e *schema.Effect) error {
	row, ok := v.Row(e.Booking)
	if ok = ok && row.Status == schema.StatusActive; !ok && e.Kind == schema.SetSlots {
		return fmt.Errorf("state: booking %q is not active", e.Booking)
	} else if !ok {
		return nil
	}
	if row.Slots, row.Version = e.Slots, c.id; e.Kind == schema.CancelBooking {
		if row.Status = schema.StatusCancelled; c.Outcome == schema.Booked {
			row.Status = schema.StatusDiverted
		}
	}
	e.SetRow(&row, c.id, c.By)
	e.Kind, e.Changed, e.Known = schema.PutBooking, true, row.Owner == c.By
	return nil
}

// An oldNotice is what one value could say of an owner's knowledge.
type oldNotice struct {
	schema.Notice
	was                  []schema.Slot
	unsure, acknowledged bool
	ofBook, ofWrite      bool // what the owner has last learnt is the book's answer, or that of the write with the notice
	trailed              bool // some of its words had no order
	until                schema.Minute
	outages              string
}

func readOldNotice(in *schema.RowReader) (n oldNotice) {
	const (
		unsure, acknowledged, labelled, outages, ofBook, until, asked = 1, 2, 4, 8, 16, 32, 64
		kindSaid, kindTrail, kindReread                               = 1 << 7, 1 << 6, 1 << 5
	)
	n.Booking = in.Text()
	kind, cause, flags := in.Byte(), in.Byte(), in.Byte()
	n.Kind, n.Cause, n.was = schema.ChangeKind(kind%kindReread), schema.Cause(cause), in.Slots(nil)
	in.Require(n.Kind <= schema.Diverted)
	n.unsure, n.acknowledged = flags&unsure != 0, flags&acknowledged != 0
	learnt := n.Booking
	if flags&ofBook == 0 {
		learnt = in.Text()
	}
	n.ofBook, n.ofWrite = learnt == n.Booking, learnt == ""
	if kind&kindSaid != 0 {
		in.Text()
	}
	if n.trailed = kind&kindTrail != 0; n.trailed {
		in.Uint64()
	}
	if flags&outages != 0 {
		n.outages = in.Text()
	}
	if flags&until != 0 {
		n.until = min(schema.Minute(in.Uint32()), schema.MinuteMax)
	}
	if flags&labelled != 0 {
		n.Crew, n.Incident = in.Text(), in.Text()
	}
	if flags&asked != 0 {
		n.Asked = in.Slots(nil)
		in.Require(len(n.Asked) > 0)
	}
	return n
}

// answer returns the one open answer that an old notice becomes. If the owner's own write came out otherwise
// than it was shown, the owner may have waited for that result.
func (n *oldNotice) answer() schema.Answer {
	a := schema.Answer{Slots: n.was, Until: n.until, OfBook: n.ofBook && !n.acknowledged && !n.unsure, Stands: n.Kind == schema.Unchanged}
	if n.unsure && n.Kind != schema.Unchanged {
		a.Says = schema.SaysUnknown
	}
	a.Doubtful = n.Kind.IsChange() && n.Cause != schema.CauseEdited && !n.acknowledged
	return a
}

func (n *oldNotice) namesNoSlot() bool { return n.Kind.HoldsNothing() && len(n.was) == 0 }

// upgradeNotice adds the effect for an old notice, which left out what the one before it had said.
func (v *view) upgradeNotice(c *change, old *oldNotice) {
	k := v.keyOf(cmp.Or(old.Booking, c.id))
	before, n := v.notice(k, c.By), old.Notice
	if old.Cause == schema.CauseNone && n.Kind.IsChange() {
		old.Cause, n.Cause, n.By = before.Cause, before.Cause, before.By
	} else if !n.Kind.IsChange() {
		n.Cause = schema.CauseNone
	}
	if n.Crew == "" && n.Incident == "" {
		n.Crew, n.Incident = before.Crew, before.Incident
	}
	if !old.namesNoSlot() {
		n.Asked = nil
	} else if len(n.Asked) == 0 {
		n.Asked = before.Asked
	}
	a := old.answer()
	if old.unsure || old.namesNoSlot() {
		a.Until = max(a.Until, v.changeEnds(k, c.By))
	}
	if old.unsure {
		a.Until = max(a.Until, before.Lasts())
	}
	// A notice may stand for answers that other replicas gave. It must not then have the write's name, which the next edit in that stream replaces.
	if a.Own = old.ofWrite && !(old.unsure && (old.trailed || c.Outcome.Repeats())); a.Own {
		a.OfBook = old.ofBook && !old.acknowledged
	}
	n.Answers = []schema.Answer{a}
	e := c.Add(schema.PutNotice)
	e.Notice, e.Outages = n, v.oldOutages(k, old.outages)
}

// upgradeTelling adds the effect for another's edit of a booking. The owner goes on knowing what it knew.
func (v *view) upgradeTelling(c *change, booking string, kind schema.ChangeKind) {
	if row, _ := v.Row(booking); row.Status == schema.StatusActive { // a cancel that found nothing to end has this effect too
		n := v.Notice(booking, row.Owner)
		if n.Kind, n.Cause, n.By = kind, schema.CauseEdited, c.By; n.Answers[0].Doubtful || n.Answers[0].Says == schema.SaysUnknown {
			n.Answers[0].Until = max(n.Answers[0].Until, v.changeEnds(v.keyOf(booking), row.Owner))
		}
		c.Add(schema.PutNotice).Notice = n
	}
}

// oldOutages returns the outages that an old mark or notice named. Of many it gave a zero, a hash of the slots,
// and a commit that stood for all their service windows up to there.
func (v *view) oldOutages(k ids.Key, named string) []uint32 {
	words := schema.OldOutages(named)
	if len(words) < 3 || words[0] != 0 {
		return words
	}
	through, outages := words[2], words[3:]
	v.eachOutage(v.slotsOf(k, v.rows.record(k)), func(o fleet.Outage, w *schema.ServiceWindow) {
		if w == nil {
			return
		} else if _, r := v.find(w.ID); r.Is(ledger.Known) && !r.Is(ledger.Tentative) && r.Order <= through {
			outages = append(outages, o.Hash)
		}
	})
	return outages
}

// upgradeFence turns a fence into the order that it stood for. An old write's stream and number act as its line and epoch.
func (v *view) upgradeFence(f *schema.Fence, by, id string) {
	const allParts, partTables = 15, 32 // a table from there on is a resource's, less some parts
	target, parts := f.Target, schema.Parts(1)
	switch {
	case target.Table == schema.ResourceTable:
		parts = allParts
	case target.Table&^allParts == partTables:
		target.Table, parts = schema.ResourceTable, allParts&^schema.Parts(target.Table)
	case target.Table > schema.HoldTable:
		return
	}
	var lines []schema.Line
	for _, p := range f.UpTo {
		if p.Seq > v.rows.Passed(p.Stream) {
			lines = append(lines, schema.Line{ID: p.Stream, Epoch: p.Seq + 1})
		}
	}
	if len(lines) > 0 {
		v.recordOrder(target, by, id, parts, lines)
	}
}

// changeEnds returns the end of the time that a name's change of k is about. Its owner may have heard of any slot that the booking has had meanwhile.
func (v *view) changeEnds(k ids.Key, name string) schema.Minute {
	h, _ := v.headOf(v.rows.posting(k), name)
	return h.span.End
}
