package state

import "encoding/binary"

// These attributes of a result say at which minute an edit has divided a booking's time, where its slots don't.

// SetLabelsFrom records that the booking's time before a minute stays under the labels that it had.
func (r *Result) SetLabelsFrom(m Minute) { r.setMinute(tagLabels, m) }

// LabelsFrom returns what SetLabelsFrom has recorded. Zero means that any new labels are for all the booking's time.
func (r *Result) LabelsFrom() Minute { return minuteIn(r.attribute(tagLabels)) }

// SetBound records the minute of a release that found nothing to give back, or of an amend that found all the booking's time over. An earlier amend may yet come, and must end there.
func (r *Result) SetBound(m Minute) { r.setMinute(tagBound, m) }

// boundPrefix starts the name of the key that has a booking's bound. It is kept as a sighting is. No id has a slash.
const boundPrefix = "bound/"

// Bound implements Reader.
func (v *view) Bound(booking string) Minute {
	return minuteIn(v.rows.extra(sightings, v.keyOf(boundPrefix+booking)))
}

func (v *view) noteBound(c *change, booking string) {
	if at := c.attribute(tagBound); at != "" {
		v.rows.setExtra(sightings, v.names.ids.intern(boundPrefix+booking), []byte(at))
	}
}

func (r *Result) setMinute(tag uint8, m Minute) {
	r.Attributes = WithAttribute(r.Attributes, tag, string(binary.AppendUvarint(nil, uint64(m))))
}

func minuteIn(row string) Minute { return Minute(new(ReadRow(row)).Uint32()) }
