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
	tagIfUnfilled: MendsLevel, tagIfVersions: MendsLevel, tagLeaveMore: MendsLevel,
}

// AgencyLevel is the rules level of incidents, attributes, duty limits, told and a tracker's rights.
const AgencyLevel release.Level = 5

// MendsLevel is the rules level of those mends of release 0.4.1 that a replica of 0.4.0 could not follow.
const MendsLevel release.Level = 6

// FieldAbove returns the path of a field for which a request needs a higher level than the one in force, and that level.
// It knows those from AgencyLevel on, which no replica accepts below their level. Otherwise the path is empty.
func (r *Request) FieldAbove(inForce release.Level) (path string, needs release.Level) {
	if inForce >= MendsLevel {
		return "", 0
	}
	switch op := r.Op.String(); {
	case r.IfUnfilled != nil:
		return op + ".if_unfilled", MendsLevel
	case len(r.IfVersions) > 0:
		return op + ".if_versions", MendsLevel
	case r.LeavesMore != 0:
		return "leave", MendsLevel
	case inForce < AgencyLevel:
		if path = r.agencyField(); path != "" {
			return path, AgencyLevel
		}
	}
	for i := range r.Steps {
		if path, needs = r.Steps[i].FieldAbove(inForce); path != "" {
			return r.StepField(i) + "." + path, needs
		}
	}
	return "", 0
}

func (r *Request) agencyField() string {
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
	return ""
}

// hasStepAbove reports whether a step has a field of a higher level.
func (r *Request) hasStepAbove(level release.Level) bool {
	for i := range r.Steps {
		if s := &r.Steps[i]; level < AgencyLevel && (s.Override != "" || s.AtIncident) || level < MendsLevel && (s.IfUnfilled != nil || len(s.IfVersions) > 0) {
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
