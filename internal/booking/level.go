package booking

import (
	"cmp"
	"math"

	"emberline/internal/release"
	"emberline/internal/state"
)

// Every operation and every added field belongs to a rules level. An added field is an attribute
// at the end of a request's row, and its tag says which of two sorts it is:
//
//   - A field below ReplicaTagsFrom changes what the client asks for. It is never left out, it
//     counts when a retry is compared, and it raises the level of the whole write.
//   - A field from ReplicaTagsFrom on is a hint. A replica leaves it out until its level is in force,
//     and a release that doesn't know it ignores it. Two copies of a request may differ in hints.
//     Either the client or the accepting replica may be the one who gives it.
//
// The rows of an operation that has been released never change, not even by a flag in a fallback.
// Added fields are attributes, since that is all that the columns of link version 1 carry.

// fieldLevels gives the level of each field by its tag. Zero means that this release doesn't know it.
var fieldLevels = [256]release.Level{tagNote: 2, tagUntil: 2, tagDivert: 2, tagLeave: 2, tagWishes: 2, tagShown: 2, tagSecret: 2, tagAfter: tellLevel, tagVouchers: 2, tagSession: 2, tagPassed: 2, tagWhose: tellLevel, tagPending: tellLevel}

// levelUnknown is above every level that can be in force.
const levelUnknown release.Level = math.MaxUint8

// LevelOf returns the lowest level at which a body can have an effect. That is above
// release.LevelMax if this release can't read all that the client asked for.
func LevelOf(body string) release.Level { return levelOf(OpOf(body), split(body).attributes()) }

func levelOf(op Op, attributes string) release.Level {
	level := cmp.Or(operations[op].level, levelUnknown)
	for in := state.ReadRow(attributes); in.Rest() != ""; in.Text() {
		if tag := in.Byte(); tag < ReplicaTagsFrom {
			level = max(level, cmp.Or(fieldLevels[tag], levelUnknown))
		}
	}
	return level
}

// Level returns the level in force in a state. Tentative writes don't count.
func (rs *Rules) Level(r state.Reader) release.Level {
	return max(cmp.Or(rs.FirstLevel, release.LevelMax), r.Level())
}

// Field returns an added field, if the request has it and its level is in force. The value may
// be any bytes, since a relay of an earlier release passes on what it can't check.
func (r *Request) Field(tag uint8, inForce release.Level) (value string, ok bool) {
	for in := state.ReadRow(r.Attributes); in.Rest() != ""; {
		if found, value := in.Byte(), in.Text(); found == tag {
			return value, fieldLevels[tag] <= inForce
		}
	}
	return "", false
}

// WithHints returns a request as the accepting replica stores it: with the hints that it adds, and
// without those whose level is not in force. Level 1 has none. Rules.Offer adds what was shown.
func WithHints(body string, inForce release.Level) string {
	if release.Next && OpOf(body) == Book {
		body = withHint(body, fieldProbed, "hint")
	}
	attributes := split(body).attributes()
	if attributes == "" {
		return body
	}
	kept := []byte(body[:len(body)-len(attributes)])
	for in := state.ReadRow(attributes); in.Rest() != ""; {
		if tag, value := in.Byte(), in.Text(); tag < ReplicaTagsFrom || fieldLevels[tag] <= inForce {
			kept = state.AppendAttribute(kept, tag, value)
		}
	}
	return string(kept)
}

// withHint returns a body with a hint added, unless it would then be too large for earlier
// releases to pass on. Add hints in the order of their tags.
func withHint(body string, tag uint8, value string) string {
	if longer := string(state.AppendAttribute([]byte(body), tag, value)); Check(longer) == nil {
		return longer
	}
	return body
}
