package schema

import "encoding/binary"

// The attributes of a result.
const (
	tagBreach     = 1 // of a committed result that was covered, and is not as it was shown
	tagSite       = 4 // of a write that a ticket has given another site than its replica's
	TagBooking    = 5 // of an edit whose effects don't name its booking
	TagSighted    = 6 // of a move that says when the unit was seen
	tagLabels     = 7 // of an amend that has given new labels to a booking with worked time
	tagKeepsSlots = 8 // of a write whose slots are those of a booking that has ended
	// Release 0.3.1 has used 10.
	TagPlaces   = 12 // of a result with a PutShortage
	tagRevision = 11 // of a committed result in which a mended rule had a say
)

// CoveredBy returns the id of the hold that covers a tentative result, or "".
func (r *Result) CoveredBy() string {
	for i := range r.Effects {
		if e := &r.Effects[i]; e.Kind == Cover {
			return e.Of
		}
	}
	return ""
}

// SetRevision records the revision of the rules that have decided the write.
func (r *Result) SetRevision(revision uint8) {
	r.Attributes = WithAttribute(r.Attributes, tagRevision, string([]byte{revision}))
}

// Revision returns what SetRevision has recorded, or zero.
func (r *Result) Revision() uint8 { return new(ReadRow(r.Attribute(tagRevision))).Byte() }

// SetBreach records why a covered result has not committed as it was shown.
func (r *Result) SetBreach(why Cause) {
	r.Attributes = WithAttribute(r.Attributes, tagBreach, string([]byte{byte(why)}))
}

// Breach returns what SetBreach has recorded, or CauseNone.
func (r *Result) Breach() Cause {
	in := ReadRow(r.Attribute(tagBreach))
	return Cause(in.Byte())
}

// SetSite records that the write was decided as one of a site where it was not accepted.
func (r *Result) SetSite(site string) {
	r.Attributes = WithAttribute(r.Attributes, tagSite, site)
}

// Site returns what SetSite has recorded, if anything.
func (r *Result) Site() string { return r.Attribute(tagSite) }

// Attribute returns the value with a tag, or "".
func (r *Result) Attribute(wanted uint8) string { return AttributeIn(r.Attributes, wanted) }

// AttributeIn is Result.Attribute for encoded attributes.
func AttributeIn(attributes string, wanted uint8) string {
	for in := ReadRow(attributes); in.Rest() != ""; {
		if tag, value := in.Byte(), in.Text(); tag == wanted {
			return value
		}
	}
	return ""
}

// SetSighted records that time in the result of a move, in seconds since 1970.
func (r *Result) SetSighted(at uint32) {
	r.Attributes = WithAttribute(r.Attributes, TagSighted, string(binary.AppendUvarint(nil, uint64(at))))
}

// SetBooking records which booking an edit is about, where no effect says so.
func (r *Result) SetBooking(id string) { r.Attributes = WithAttribute(r.Attributes, TagBooking, id) }

// SetPlaces records where the units of the result's PutShortage were. The effect has no places, which would cost every camp's
// link their bytes. Mostly they are where its units are at that commit, and only otherwise does the result have them.
func (r *Result) SetPlaces(places string) {
	r.Attributes = WithAttribute(r.Attributes, TagPlaces, places)
}

// These attributes of a result say what its row doesn't about a booking's worked time.

// SetLabelsFrom records that the booking's time before a minute stays under the labels that it had.
func (r *Result) SetLabelsFrom(m Minute) { r.setMinute(tagLabels, m) }

// LabelsFrom returns what SetLabelsFrom has recorded. Zero means that any new labels are for all the booking's time.
func (r *Result) LabelsFrom() Minute { return minuteIn(r.Attribute(tagLabels)) }

// SetKeepsSlots records that the result has the slots of its booking, though that has ended. A cancel's has none.
func (r *Result) SetKeepsSlots() { r.Attributes = WithAttribute(r.Attributes, tagKeepsSlots, "\x01") }

func (r *Result) setMinute(tag uint8, m Minute) {
	r.Attributes = WithAttribute(r.Attributes, tag, string(binary.AppendUvarint(nil, uint64(m))))
}

func minuteIn(row string) Minute { return Minute(new(ReadRow(row)).Uint32()) }

// tagFailed is the attribute of a rejected plan whose cause is about another step than its first. No attribute has a higher tag.
const tagFailed = 16

// SetFailedStep records which of all its steps a plan's cause is about.
func (r *Result) SetFailedStep(index uint8) {
	if index != 0 {
		r.Attributes += string(AppendAttribute(nil, tagFailed, string([]byte{index})))
	}
}

// FailedStep returns what SetFailedStep has recorded.
func (r *Result) FailedStep() uint8 { return new(ReadRow(r.Attribute(tagFailed))).Byte() }
