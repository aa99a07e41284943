package state

import "testing"

// oldLog applies results of rules level 2 to a fleet of one tender, A.
type oldLog struct {
	*testing.T
	*Tables
	commits uint64
}

func newOldLog(t *testing.T) *oldLog {
	l := &oldLog{T: t, Tables: New()}
	l.add("d:1", "desk", Applied, Effect{Kind: PutResource, Resource: Resource{ID: "A", Kind: "tender", InService: true}})
	return l
}

func (l *oldLog) add(id, by string, outcome Outcome, effects ...Effect) {
	l.Helper()
	l.commits++
	res := Result{Old: true, Outcome: outcome, By: by, Effects: effects}
	if err := l.Apply(l.commits, 1, l.commits, id, res.Encode()); err != nil {
		l.Fatal(err)
	}
}

func (l *oldLog) changesFrom(m Minute) []Change {
	return l.Changes(Filter{Window: Window{m, MinuteMax}}, 0, Cursor{}, 10).Changes
}

func oldTelling(booking string, kind ChangeKind) Effect {
	return Effect{Kind: tellOwner, Note: string(append(AppendText(nil, booking), byte(kind)))}
}

func hourFrom(m Minute) []Slot { return []Slot{{Resource: "A", Window: Window{m, m + 60}}} }

func TestAnOldCancelThatEndedNothingLeavesTheChange(t *testing.T) {
	l := newOldLog(t)
	cancel := Effect{Kind: CancelBooking, Booking: "a:1"}
	l.add("a:1", "ana", Booked, Effect{Kind: MakeBooking, Slots: hourFrom(60)})
	l.add("d:2", "desk", Booked, cancel, Effect{Kind: MakeBooking, Slots: hourFrom(60)}, oldTelling("a:1", Diverted))
	l.add("b:1", "ben", Applied, cancel, oldTelling("a:1", Cancelled))
	if got := l.changesFrom(0); len(got) != 1 || got[0].Kind != Diverted || got[0].By != "desk" {
		t.Errorf("got %+v, want a:1 diverted by desk", got)
	}
}

func TestAnOldChangeLastsAsLongAsAnySlotThatItsOwnerMayHaveHeardOf(t *testing.T) {
	const unsure, ofBook = 1, 16
	notice := func(booking string) Effect {
		row := append(AppendText([]byte{1}, booking), byte(Gained), byte(CauseWasPending), unsure|ofBook, 0)
		return Effect{Kind: putOldNotices, Note: string(row)}
	}
	for by, told := range map[string]Effect{"desk": oldTelling("a:1", Gained), "ana": notice("a:1")} {
		l := newOldLog(t)
		l.add("a:1", "ana", Booked, Effect{Kind: MakeBooking, Slots: hourFrom(1000)}, notice(""))
		l.add(by+":2", by, Booked, Effect{Kind: SetSlots, Booking: "a:1", Slots: hourFrom(60)}, told)
		if got := l.changesFrom(500); len(got) != 1 {
			t.Errorf("after an amend by %s, got %+v, want a change", by, got)
		}
	}
}

func TestAnOldChangeWithoutSlotsIsNotDatedByARequestThatWasAcknowledged(t *testing.T) {
	const unsure, acknowledged, ofBook, asked = 1, 2, 16, 64
	notice := func(booking string, kind ChangeKind, flags byte, rest ...byte) Effect {
		row := append(AppendText([]byte{1}, booking), byte(kind), byte(CauseUndone), flags|ofBook, 0)
		return Effect{Kind: putOldNotices, Note: string(append(row, rest...))}
	}
	l := newOldLog(t)
	l.add("a:1", "ana", Rejected, notice("", Lost, unsure|asked, appendSlots(nil, hourFrom(60))...))
	l.add("a:2", "ana", Applied, notice("a:1", Unchanged, acknowledged))
	l.add("a:3", "ana", Applied, notice("a:1", Lost, unsure|acknowledged))
	if got := l.changesFrom(500); len(got) != 1 || got[0].Asked != nil {
		t.Errorf("got %+v, want a change that is for any time", got)
	}
}
