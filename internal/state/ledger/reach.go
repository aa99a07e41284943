package ledger

import (
	"encoding/binary"

	"emberline/internal/schema"
)

// Reach returns the end of a booking's former slots and its answers, if those have outlasted the slots that it had.
// A dead record has that in itself, and so takes it to the spill file.
func (r Record) Reach(extra string) schema.Minute {
	end := schema.Minute(new(schema.ReadRow(extra)).Uint64())
	if r.IsDead() {
		return max(end, r.Start)
	}
	return end
}

// RaiseReach records that a booking whose slots end at now has had an answer that lasts until end.
func (l *Ledger) RaiseReach(e *Entry, end, now schema.Minute) {
	if end <= now || end <= e.Reach(e.parts[Reaches]) {
		return
	} else if e.IsDead() {
		e.Start = end
	} else {
		l.setReach(e, end)
	}
}

func (l *Ledger) setReach(e *Entry, end schema.Minute) {
	e.SetPart(Reaches, l.keep(binary.AppendUvarint(l.texts, uint64(end))))
}

// keepReach is for an entry that is about to exchange its slots for others, given when each end.
func (l *Ledger) keepReach(e *Entry, had, now schema.Minute) {
	if e.IsDead() {
		had = e.Start
	}
	if had <= now {
		return
	} else if end := max(had, e.Reach(e.parts[Reaches])); now != 0 {
		l.setReach(e, end)
	} else {
		e.Start = end
		e.SetPart(Reaches, "")
	}
}
