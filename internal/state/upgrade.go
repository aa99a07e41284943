package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
)

// Results of rules levels 1 and 2 are signed, and so stay in the log as they are. They give differences and not
// rows. This file reads them, and turns each into the result that says the same of the state that it is applied to.

// The effects that only those results have.
const (
	// MakeBooking makes the write's id a booking that its author owns. It uses Slots, Crew, Incident and Note.
	MakeBooking EffectKind = 0
	// SetSlots replaces the slots of an active booking. It uses Booking and Slots.
	SetSlots EffectKind = 1
	// AddFence says that the author's writes up to some positions were made before this one. It uses Fence.
	AddFence EffectKind = 5

	// These have their row in Note.
	putOldNotices EffectKind = 16
	dropOldNotice EffectKind = 17
	tellOwner     EffectKind = 18
	narrowFence   EffectKind = 19
	recall        EffectKind = 20
)

// IsInNote reports whether an effect of this kind is old, and has nothing but Note.
func (k EffectKind) IsInNote() bool { return putOldNotices <= k && k <= recall }

// A Fence guards a row against one author's writes up to some positions.
type Fence struct {
	Target Target
	UpTo   []Position
}

// PositionsMax is the most positions of a fence.
const PositionsMax = 64

// upgrade replaces the effects of an old result. Its first effect keeps its booking and its slots.
func (v *view) upgrade(c *change) error {
	for i := range len(c.Effects) {
		switch e := &c.Effects[i]; e.Kind {
		case recall:
			v.recall(e.Note)
		case MakeBooking:
			e.Kind, e.Status, e.Changed, e.Known = PutBooking, StatusActive, true, true
		case SetSlots, CancelBooking:
			if err := v.upgradeEdit(c, e); err != nil {
				return err
			}
		}
	}
	for i := range len(c.Effects) {
		switch in := ReadRow(c.Effects[i].Note); c.Effects[i].Kind {
		case putOldNotices:
			for range in.Count(EffectsMax) {
				old := in.oldNotice()
				v.upgradeNotice(c, &old)
			}
		case tellOwner:
			v.upgradeTelling(c, in.Text(), ChangeKind(in.Count(int(Diverted))))
		}
	}
	return nil
}

func (v *view) upgradeEdit(c *change, e *Effect) error {
	row, ok := v.Row(e.Booking)
	if ok = ok && row.Status == StatusActive; !ok && e.Kind == SetSlots {
		return fmt.Errorf("state: booking %q is not active", e.Booking)
	} else if !ok {
		return nil
	}
	if row.Slots, row.Version = e.Slots, c.id; e.Kind == CancelBooking {
		if row.Status = StatusCancelled; c.Outcome == Booked {
			row.Status = StatusDiverted
		}
	}
	e.SetRow(&row, c.id, c.By)
	e.Kind, e.Changed, e.Known = PutBooking, true, row.Owner == c.By
	return nil
}

// An oldNotice is what one value could say of an owner's knowledge.
type oldNotice struct {
	Notice
	was                  []Slot
	unsure, acknowledged bool
	ofBook, ofWrite      bool // what the owner has last learnt is the book's answer, or that of the write with the notice
	trailed              bool // some of its words had no order
	until                Minute
	outages              string
}

func (in *RowReader) oldNotice() (n oldNotice) {
	const (
		unsure, acknowledged, labelled, outages, ofBook, until, asked = 1, 2, 4, 8, 16, 32, 64
		kindSaid, kindTrail, kindReread                               = 1 << 7, 1 << 6, 1 << 5
	)
	n.Booking = in.Text()
	kind, cause, flags := in.Byte(), in.Byte(), in.Byte()
	n.Kind, n.Cause, n.was = ChangeKind(kind%kindReread), Cause(cause), in.anySlots(nil)
	in.Require(n.Kind <= Diverted)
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
		n.until = min(Minute(in.Uint32()), MinuteMax)
	}
	if flags&labelled != 0 {
		n.Crew, n.Incident = in.Text(), in.Text()
	}
	if flags&asked != 0 {
		n.Asked = in.slots(nil)
	}
	return n
}

// answer returns the one open answer that an old notice becomes. If the owner's own write came out otherwise
// than it was shown, the owner may have waited for that result.
func (n *oldNotice) answer() Answer {
	a := Answer{Slots: n.was, Until: n.until, OfBook: n.ofBook && !n.acknowledged && !n.unsure, Stands: n.Kind == Unchanged}
	if n.unsure && n.Kind != Unchanged {
		a.Says = SaysUnknown
	}
	a.Doubtful = n.Kind.IsChange() && n.Cause != CauseEdited && !n.acknowledged
	return a
}

func (n *oldNotice) namesNoSlot() bool { return n.Kind.holdsNothing() && len(n.was) == 0 }

// upgradeNotice adds the effect for an old notice, which left out what the one before it had said.
func (v *view) upgradeNotice(c *change, old *oldNotice) {
	k := v.keyOf(cmp.Or(old.Booking, c.id))
	before, n := v.notice(k, c.By), old.Notice
	if old.Cause == CauseNone && n.Kind.IsChange() {
		old.Cause, n.Cause, n.By = before.Cause, before.Cause, before.By
	} else if !n.Kind.IsChange() {
		n.Cause = CauseNone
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
		a.Until = max(a.Until, before.lasts())
	}
	// A notice may stand for answers that other replicas gave. It must not then have the write's name, which the next edit in that stream replaces.
	if a.Own = old.ofWrite && !(old.unsure && (old.trailed || c.Outcome.Repeats())); a.Own {
		a.OfBook = old.ofBook && !old.acknowledged
	}
	n.Answers = []Answer{a}
	e := c.Add(PutNotice)
	e.Notice, e.Outages = n, v.oldOutages(k, old.outages)
}

// upgradeTelling adds the effect for another's edit of a booking. The owner goes on knowing what it knew.
func (v *view) upgradeTelling(c *change, booking string, kind ChangeKind) {
	if row, _ := v.Row(booking); row.Status == StatusActive { // a cancel that found nothing to end has this effect too
		n := v.Notice(booking, row.Owner)
		if n.Kind, n.Cause, n.By = kind, CauseEdited, c.By; n.Answers[0].Doubtful || n.Answers[0].Says == SaysUnknown {
			n.Answers[0].Until = max(n.Answers[0].Until, v.changeEnds(v.keyOf(booking), row.Owner))
		}
		c.Add(PutNotice).Notice = n
	}
}

// oldOutages returns the outages that an old mark or notice named. Of many it gave a zero, a hash of the slots,
// and a commit that stood for all their service windows up to there.
func (v *view) oldOutages(k key, named string) []uint32 {
	words := OldOutages(named)
	if len(words) < 3 || words[0] != 0 {
		return words
	}
	through, outages := words[2], words[3:]
	v.eachOutage(v.slotsOf(k, v.rows.record(k)), func(o outage, w *ServiceWindow) {
		if w == nil {
			return
		} else if _, r := v.find(w.ID); r.is(known) && !r.is(tentative) && r.order <= through {
			outages = append(outages, o.hash)
		}
	})
	return outages
}

// OldOutages returns the words in which an old mark names outages.
func OldOutages(named string) (words []uint32) {
	for word := range slices.Chunk([]byte(named[:len(named)/4*4]), 4) {
		words = append(words, binary.BigEndian.Uint32(word))
	}
	return words
}

// upgradeFence turns a fence into the order that it stood for. An old write's stream and number act as its line and epoch.
func (v *view) upgradeFence(f *Fence, by, id string) {
	const allParts, partTables = 15, 32 // a table from there on is a resource's, less some parts
	target, parts := f.Target, Parts(1)
	switch {
	case target.Table == ResourceTable:
		parts = allParts
	case target.Table&^allParts == partTables:
		target.Table, parts = ResourceTable, allParts&^Parts(target.Table)
	case target.Table > HoldTable:
		return
	}
	var lines []Line
	for _, p := range f.UpTo {
		if p.Seq > v.rows.Passed(p.Stream) {
			lines = append(lines, Line{p.Stream, p.Seq + 1})
		}
	}
	if len(lines) > 0 {
		v.recordOrder(target, by, id, parts, lines)
	}
}

// changeEnds returns the end of the time that a name's change of k is about. Its owner may have heard of any slot that the booking has had meanwhile.
func (v *view) changeEnds(k key, name string) Minute {
	for h := range heads(v.rows.notices(k)) {
		if v.names.owners.name(h.owner) == name {
			return h.span.End
		}
	}
	return 0
}
