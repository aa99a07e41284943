package state

import (
	"slices"

	"emberline/internal/state/fleet"
	"emberline/internal/state/ids"
	"emberline/internal/state/ledger"
)

// A redoLog has the rows that one step of an overlay has set. To set them again needs no result decoded, no name looked
// up and nothing from the tables, whose rows are seldom in any cache.
type redoLog struct {
	rows   []rowChange
	grants []fleet.Slot // those that each has released, and then those that it has granted
	sum    uint64       // that it has added to the state's
	whole  bool         // the step has done nothing else
}

type rowChange struct {
	kind              rowChangeKind
	extra             ledger.PartKind
	released, granted uint8
	key               ids.Key
	record            ledger.Record
	deed              deed
	ownerBit          uint64
	text              string
	crowd             *crowd
	member            *fleet.Member
}

type rowChangeKind uint8

const (
	setsRecord rowChangeKind = iota
	setsBooking
	setsDeed
	setsNotices
	setsExtra
	setsMember
)

// logChange notes a change that the step at hand is making.
func (o *Overlay) logChange(c rowChange, released, granted []fleet.Slot) {
	if log := &o.tracing.redo; o.writes != nil {
		o.writes.Booking(c.key, released, granted)
		c.released, c.granted = uint8(len(released)), uint8(len(granted))
		log.rows, log.grants = append(log.rows, c), append(append(log.grants, released...), granted...)
	}
}

// redoLogOfStep returns a copy of the last step's log, unless that step has also changed one of the rarer rows.
func (o *Overlay) redoLogOfStep() redoLog {
	log, u := &o.tracing.redo, &o.undo
	if u.len() != o.tracing.step+1 || len(u.steps) == 0 { // a trace that was left open may have met a receipt, whose step is frozen
		return redoLog{}
	}
	last := u.steps[len(u.steps)-1]
	unlogged := len(u.reversals) - int(last.reversals)
	for i := range log.rows {
		if log.rows[i].kind >= setsNotices {
			unlogged--
		}
	}
	if unlogged != 0 {
		return redoLog{}
	}
	return redoLog{slices.Clone(log.rows), slices.Clone(log.grants), o.sum - last.sum, true}
}

// Redo is TryApply for a write whose footprint a Drift spares.
func (o *Overlay) Redo(stream, seq uint64, id, result string, f *Footprint) bool {
	if !f.redo.whole {
		return o.TryApply(stream, seq, id, result)
	}
	depth, grants := uint32(o.undo.len()), f.redo.grants
	o.beginStep(stream)
	for i := range f.redo.rows {
		switch c := &f.redo.rows[i]; c.kind {
		case setsRecord:
			o.setRecord(c.key, o.renumbered(c.key, c.record, depth))
		case setsBooking:
			released, granted := grants[:c.released], grants[c.released:][:c.granted]
			o.taken.Forget(released)
			o.setBooking(c.key, o.renumbered(c.key, c.record, depth), released, granted)
			grants = grants[len(released)+len(granted):]
		case setsDeed:
			o.versions.change(c.key).deed = c.deed
		case setsNotices:
			o.putNotices(posting{Key: c.key, notices: c.text, crowd: c.crowd}, c.ownerBit)
		case setsExtra:
			o.extras.set(o, extraKey{c.extra, c.key}, c.text)
		case setsMember:
			o.putMember(c.member)
		}
	}
	o.sum, o.passed[stream] = o.sum+f.redo.sum, seq
	return true
}

// renumbered gives a record of an earlier overlay the depth that its id has in this one, if the step at hand has the given one.
func (o *Overlay) renumbered(k ids.Key, r ledger.Record, depth uint32) ledger.Record {
	if r.Is(ledger.Tentative) {
		if v := o.version(k); v != nil && v.Is(ledger.Tentative) {
			depth = v.Order
		}
		r.Order = depth
	}
	return r
}
