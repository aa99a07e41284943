package state

import (
	"emberline/internal/schema"
	"emberline/internal/state/idfilter"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
	"emberline/internal/state/tape"
)

// A base of rules level 2 is signed too, and a replica keeps it until the next archive. This file reads its rows.

// The kinds of those rows.
const (
	oldRowHead   = 0
	oldRowRecord = 1
)

// transferOldFences reads the fences in the head of a base. It needs the passed positions to have been loaded.
func transferOldFences(t *tape.Tape, s *Tables) {
	for range t.Count(0, 4) {
		var f schema.Fence
		var by, id string
		t.Text(&by)
		tape.Word(t, &f.Target.Table)
		t.Text(&f.Target.ID)
		t.Text(&id)
		if tape.List(t, &f.UpTo, func(p *schema.Position) { t.Long(&p.Stream); t.Long(&p.Seq) }); !t.Failed() {
			s.upgradeFence(&f, by, id)
		}
	}
}

// An oldRecord is a row that has been read. Some of it can be understood only beside the other rows.
type oldRecord struct {
	spelledRecord
	outages map[string]string // by owner
}

func (v *view) readOldRecord(in schema.RowReader) (s oldRecord, ok bool) {
	if !v.readIdentity(&in, &s.spelledRecord) {
		return s, false
	}
	if len(s.slots) > 0 {
		s.Status = schema.StatusActive
	} else if s.Is(ledger.Known | ledger.Cancelled) {
		s.Status = schema.StatusCancelled
	}
	for in.Rest() != "" {
		old := readOldNotice(&in)
		n, a := old.Notice, old.answer()
		n.Labels, n.By = v.names.owners.Labels(v.names.owners.FromPortable(in.Text())), v.names.owners.Name(v.names.owners.FromPortable(in.Text()))
		_, end := in.Uint32(), min(schema.Minute(in.Uint32()), schema.MinuteMax)
		// The row doesn't say when the notice was made. A mark must replace it at a voter too, which knows that.
		if a.Commit = max(v.Base(), uint64(s.Order), 1); old.unsure || old.namesNoSlot() {
			a.Until = max(a.Until, end)
		}
		n.Answers = []schema.Answer{a}
		if s.notices = append(s.notices, n); old.outages != "" {
			if s.outages == nil {
				s.outages = map[string]string{}
			}
			s.outages[n.Owner] = old.outages
		}
	}
	return s, in.Done()
}

// finishOldRecord is for when the other rows are in. Only the book that is its version shows that a booking was diverted.
func (v *view) finishOldRecord(s *oldRecord) {
	if r := v.rows.record(s.Key); r.Status == schema.StatusCancelled && r.Version != 0 && v.rows.record(ids.Key(r.Version-1)).IsBooking() {
		r.Status = schema.StatusDiverted
		v.rows.setRecord(s.Key, r)
	}
	for _, n := range s.notices {
		v.acknowledge(s.Key, n.Owner, v.oldOutages(s.Key, s.outages[n.Owner]))
	}
}

// recall restores the forgotten bookings that an old result makes changes of. It has their rows as a base does.
func (v *view) recall(rows string) {
	var restored []oldRecord
	for in := schema.ReadRow(rows); in.Rest() != "" && v.Base() != 0; {
		s, ok := v.readOldRecord(schema.ReadRow(in.Text()))
		had := v.rows.record(s.Key)
		forgotten := uint64(s.Order) <= v.Base() && v.Forgot(v.names.ids.ID(s.Key)) != idfilter.No && !had.HasRow() && !had.Is(ledger.Tentative)
		if ok && (!s.Is(ledger.Known) || forgotten) && v.restore(&s.spelledRecord) {
			restored = append(restored, s)
		}
	}
	for i := range restored {
		v.finishOldRecord(&restored[i])
	}
}
