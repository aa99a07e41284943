package booking

import (
	"cmp"
	"fmt"
	"math"

	"emberline/internal/booking/condition"
	"emberline/internal/release"
	"emberline/internal/schema"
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

// fieldLevels gives the level of each field by its tag. Zero means that this release doesn't know it.
var fieldLevels = [256]release.Level{
	tagNote: 2, tagUntil: 2, tagDivert: 2, tagLeave: 2, tagWishes: 2, tagShown: 2, tagSecret: 2, tagPassed: 2, tagPending: 2,
	tagFor: 3, tagLabels: 3, tagNumber: 3, tagSighted: 3, tagAccepted: 3, tagRest: 3, tagRefusal: 3, tagCode: 3, tagSpelt: 3, tagAgain: 3, tagLines: 3,
	tagReplaces: 3, tagAnswerOf: 3, tagView: 3, tagOutdated: 3, tagStreams: 3, tagStepsShown: 3, tagStepHints: 3,
	tagMade: 4, tagRewrite: 4, tagInFull: 4, tagUnsettled: 4,
	tagKeeping: 4, tagPlaces: 4, tagSending: 4,
	tagOverride: AgencyLevel, tagAtIncident: AgencyLevel, tagAttributes: AgencyLevel,
}

// AgencyLevel is the rules level of incidents, attributes, duty limits, told and a tracker's rights.
const AgencyLevel release.Level = 5

// MendsLevel is the rules level of those mends of release 0.4.1 that a replica of 0.4.0 could not follow.
const MendsLevel release.Level = 6

// AgencyField returns the path of a field for which a request needs AgencyLevel, or "". Below that level no replica accepts such a request.
func (r *Request) AgencyField() string {
	switch op := r.Op.String(); {
	case r.By.Rights == schema.Track:
		return "Authorization"
	case operations[r.Op].level == AgencyLevel:
		return op
	case r.Override != "":
		return op + ".override"
	case r.Describes:
		return op + ".attributes"
	case r.AtIncident:
		return op + ".needs"
	}
	for i := range r.Needs {
		for j := range r.Needs[i].Else {
			if where := r.Needs[i].Else[j].Where; where != "" && condition.ReadsAttributes(where) {
				return fmt.Sprintf("%s.needs[%d].else[%d].where", r.Op, i, j)
			}
		}
	}
	for i := range r.Steps {
		if field := r.Steps[i].AgencyField(); field != "" {
			return r.StepField(i) + "." + field
		}
	}
	return ""
}

func (r *Request) hasAgencyStep() bool {
	for i := range r.Steps {
		if r.Steps[i].Override != "" || r.Steps[i].AtIncident {
			return true
		}
	}
	return false
}

// levelUnknown is above every level that can be in force.
const levelUnknown release.Level = math.MaxUint8

// LevelOf returns the lowest level at which a body can have an effect. That is above
// release.LevelMax if this release can't read all that the client asked for.
func LevelOf(body string) release.Level { return levelOf(OpOf(body), split(body).attributes()) }

func levelOf(op Op, attributes string) release.Level {
	level := cmp.Or(operations[op].level, levelUnknown)
	for in := schema.ReadRow(attributes); in.Rest() != ""; in.Text() {
		if tag := in.Byte(); tag < ReplicaTagsFrom {
			level = max(level, cmp.Or(fieldLevels[tag], levelUnknown))
		}
	}
	return level
}

// Level returns the level in force in a state. Tentative writes don't count.
func (rs *Rules) Level(r state.Reader) release.Level {
	return max(cmp.Or(rs.FirstLevel, release.LevelMax), release.LevelMin, r.Level())
}

// Field returns an added field, if the request has it and its level is in force. The value may
// be any bytes, since a relay of an earlier release passes on what it can't check.
func (r *Request) Field(tag uint8, inForce release.Level) (value string, ok bool) {
	for in := schema.ReadRow(r.Attributes); in.Rest() != ""; {
		if found, value := in.Byte(), in.Text(); found == tag {
			return value, fieldLevels[tag] <= inForce
		}
	}
	return "", false
}
