package state

import (
	"testing"

	"emberline/internal/schema"
	"emberline/internal/state/paging"
)

// oldLog applies results of rules level 2 to a fleet of one tender, A.
type oldLog struct {
	*testing.T
	*Tables
	commits uint64
}

func newOldLog(t *testing.T) *oldLog {
	l := &oldLog{T: t, Tables: New()}
	l.add("d:1", "desk", schema.Applied, schema.Effect{Kind: schema.PutResource, Resource: schema.Resource{ID: "A", Kind: "tender", InService: true}})
	return l
}

func (l *oldLog) add(id, by string, outcome schema.Outcome, effects ...schema.Effect) {
	l.Helper()
	l.commits++
	res := schema.Result{Old: true, Outcome: outcome, By: by, Effects: effects}
	if err := l.Apply(l.commits, 1, l.commits, id, res.Encode()); err != nil {
		l.Fatal(err)
	}
}

func (l *oldLog) changesFrom(m schema.Minute) []Change {
	return l.Changes(Filter{Window: schema.Window{Start: m, End: schema.MinuteMax}}, 0, paging.Cursor{}, 10).Changes
}

func oldTelling(booking string, kind schema.ChangeKind) schema.Effect {
	return schema.Effect{Kind: schema.TellOwner, Note: string(append(schema.AppendText(nil, booking), byte(kind)))}
}

func hourFrom(m schema.Minute) []schema.Slot {
	return []schema.Slot{{Resource: "A", Window: schema.Window{Start: m, End: m + 60}}}
}

func TestAnOldCancelThatEndedNothingLeavesTheChange(t *testing.T) {
	l := newOldLog(t)
	cancel := schema.Effect{Kind: schema.CancelBooking, Booking: "a:1"}
	l.add("a:1", "ana", schema.Booked, schema.Effect{Kind: schema.MakeBooking, Slots: hourFrom(60)})
	l.add("d:2", "desk", schema.Booked, cancel, schema.Effect{Kind: schema.MakeBooking, Slots: hourFrom(60)}, oldTelling("a:1", schema.Diverted))
	l.add("b:1", "ben", schema.Applied, cancel, oldTelling("a:1", schema.Cancelled))
	if got := l.changesFrom(0); len(got) != 1 || got[0].Kind != schema.Diverted || got[0].By != "desk" {
		t.Errorf("got %+v, want a:1 diverted by desk", got)
	}
}

func TestAnOldChangeLastsAsLongAsAnySlotThatItsOwnerMayHaveHeardOf(t *testing.T) {
	const unsure, ofBook = 1, 16
	notice := func(booking string) schema.Effect {
		row := append(schema.AppendText([]byte{1}, booking), byte(schema.Gained), byte(schema.CauseWasPending), unsure|ofBook, 0)
		return schema.Effect{Kind: schema.PutOldNotices, Note: string(row)}
	}
	for by, told := range map[string]schema.Effect{"desk": oldTelling("a:1", schema.Gained), "ana": notice("a:1")} {
		l := newOldLog(t)
		l.add("a:1", "ana", schema.Booked, schema.Effect{Kind: schema.MakeBooking, Slots: hourFrom(1000)}, notice(""))
		l.add(by+":2", by, schema.Booked, schema.Effect{Kind: schema.SetSlots, Booking: "a:1", Slots: hourFrom(60)}, told)
		if got := l.changesFrom(500); len(got) != 1 {
			t.Errorf("after an amend by %s, got %+v, want a change", by, got)
		}
	}
}

func TestAnOldChangeWithoutSlotsIsNotDatedByARequestThatWasAcknowledged(t *testing.T) {
	const unsure, acknowledged, ofBook, asked = 1, 2, 16, 64
	notice := func(booking string, kind schema.ChangeKind, flags byte, rest ...byte) schema.Effect {
		row := append(schema.AppendText([]byte{1}, booking), byte(kind), byte(schema.CauseUndone), flags|ofBook, 0)
		return schema.Effect{Kind: schema.PutOldNotices, Note: string(append(row, rest...))}
	}
	l := newOldLog(t)
	l.add("a:1", "ana", schema.Rejected, notice("", schema.Lost, unsure|asked, schema.AppendSlots(nil, hourFrom(60))...))
	l.add("a:2", "ana", schema.Applied, notice("a:1", schema.Unchanged, acknowledged))
	l.add("a:3", "ana", schema.Applied, notice("a:1", schema.Lost, unsure|acknowledged))
	if got := l.changesFrom(500); len(got) != 1 || got[0].Asked != nil {
		t.Errorf("got %+v, want a change that is for any time", got)
	}
}
