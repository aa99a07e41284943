package state

import "encoding/binary"

// These attributes of a result say what its row doesn't about a booking's worked time.

// SetLabelsFrom records that the booking's time before a minute stays under the labels that it had.
func (r *Result) SetLabelsFrom(m Minute) { r.setMinute(tagLabels, m) }

// LabelsFrom returns what SetLabelsFrom has recorded. Zero means that any new labels are for all the booking's time.
func (r *Result) LabelsFrom() Minute { return minuteIn(r.attribute(tagLabels)) }

// SetKeepsSlots records that the result has the slots of its booking, though that has ended. A cancel's has none.
func (r *Result) SetKeepsSlots() { r.Attributes = WithAttribute(r.Attributes, tagKeepsSlots, "\x01") }

func (r *Result) setMinute(tag uint8, m Minute) {
	r.Attributes = WithAttribute(r.Attributes, tag, string(binary.AppendUvarint(nil, uint64(m))))
}

func minuteIn(row string) Minute { return Minute(new(ReadRow(row)).Uint32()) }
