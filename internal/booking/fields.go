package booking

import (
	"encoding/binary"

	"emberline/internal/release"
	"emberline/internal/state"
)

// The fields of level 2 are attributes at the end of a request's row; see level.go. These are their tags.
const (
	tagNote   = 1 // the text
	tagUntil  = 2 // for each fallback that has it: its need's index, its own index, and the minutes
	tagDivert = 3 // the names, each as a text
	tagLeave  = 4 // one byte of Parts; it stays among the Attributes, so the columns need not know it

	tagWishes = ReplicaTagsFrom // one byte of flags
	tagShown  = tagWishes + 1   // see appendShown
	tagSecret = tagWishes + 2   // the bytes

	tagAfter    = 248 // see WithSession. It stays among the Attributes
	tagVouchers = 249 // see WithVouchers. It stays among the Attributes
	tagSession  = 250 // see WithSession. It stays among the Attributes
	tagPassed   = 251 // see passed.go. It stays among the Attributes
	tagWhose    = 252 // see WithOwnership. It stays among the Attributes
	tagPending  = 253 // the byte 1
)

// A client's wishes are hints, although it sent them. Clients ask for keep unless told not to, and
// their writes must still be good in a cluster that is at level 1.
const (
	wishKeep = 1 << iota
	wishSkipHold
	wishUrgent // the accepting replica sets this one, if it grants it
	wishAll    = 1<<iota - 1
)

var addedTags = [...]uint8{tagNote, tagUntil, tagDivert, tagWishes, tagShown, tagSecret, tagPending}

// appendAttributes appends the added fields of r among its other attributes, in the order of their tags.
func (r *Request) appendAttributes(b []byte) []byte {
	others := state.ReadRow(r.Attributes)
	for _, tag := range addedTags {
		for others.Rest() != "" && others.Rest()[0] < tag {
			b = state.AppendAttribute(b, others.Byte(), others.Text())
		}
		row, start := state.BeginText(append(b, tag))
		if row = r.appendField(row, tag); len(row) > start || tag == tagShown && r.Shown.Known {
			b = state.EndText(row, start)
		}
	}
	return append(b, others.Rest()...)
}

func (r *Request) appendField(b []byte, tag uint8) []byte {
	switch tag {
	case tagNote:
		return append(b, r.WriteNote...)
	case tagUntil:
		for i := range r.Needs {
			for j := range r.Needs[i].Else {
				if until := r.Needs[i].Else[j].Until; until != 0 {
					b = binary.AppendVarint(append(b, byte(i), byte(j)), int64(until))
				}
			}
		}
	case tagDivert:
		for _, name := range r.Divert {
			b = state.AppendText(b, name)
		}
	case tagWishes:
		if wishes := flagIf(r.Keep, wishKeep) | flagIf(r.SkipHold, wishSkipHold) | flagIf(r.Urgent, wishUrgent); wishes != 0 {
			return append(b, wishes)
		}
	case tagShown:
		return r.appendShown(b)
	case tagSecret:
		return append(b, r.Secret...)
	case tagPending:
		if r.Shown.Pending {
			return append(b, 1)
		}
	}
	return b
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// readAttributes moves the fields that this release knows out of r.Attributes, if they are of this
// level or a lower one. A hint that makes no sense stays there, and is ignored.
func (r *Request) readAttributes(level release.Level) error {
	var others []byte
	for in := state.ReadRow(r.Attributes); in.Rest() != ""; {
		tag, value := in.Byte(), in.Text()
		switch known, sound := r.readField(tag, value, level); {
		case known && !sound && tag < ReplicaTagsFrom:
			return errBody
		case !sound:
			others = state.AppendAttribute(others, tag, value)
		}
	}
	r.Attributes = string(others)
	return nil
}

// readField accepts only what appendField makes.
func (r *Request) readField(tag uint8, value string, level release.Level) (known, sound bool) {
	if fieldLevels[tag] > level {
		return false, false
	}
	in := state.ReadRow(value)
	switch tag {
	case tagNote:
		r.WriteNote = value
		return true, value != ""
	case tagUntil:
		for last := -1; in.Rest() != ""; {
			i, j, until := int(in.Byte()), int(in.Byte()), in.Int32()
			if until == 0 || i<<8|j <= last || i >= len(r.Needs) || j >= len(r.Needs[i].Else) {
				return true, false
			}
			r.Needs[i].Else[j].Until, last = until, i<<8|j
		}
		return true, value != "" && in.Done()
	case tagDivert:
		for in.Rest() != "" && len(r.Divert) < DivertMax {
			r.Divert = append(r.Divert, in.Text())
		}
		return true, value != "" && in.Done() && r.Op == Book
	case tagWishes:
		wishes := in.Count(wishAll)
		if sound = wishes != 0 && in.Done() && (r.Op.books() || wishes == wishUrgent && r.Op.mayBeUrgent()); sound {
			r.Keep, r.SkipHold, r.Urgent = wishes&wishKeep != 0, wishes&wishSkipHold != 0, wishes&wishUrgent != 0
		}
		return true, sound
	case tagSecret:
		if sound = r.Op == PutHold && len(value) == holdSecretBytes; sound {
			r.Secret = value
		}
		return true, sound
	case tagPending:
		r.Shown.Pending = value == "\x01" && r.Op.books() && !r.Shown.Known
		return true, r.Shown.Pending
	case tagShown:
		return true, r.Op.shows() && r.readShown(&in)
	}
	return false, false
}
