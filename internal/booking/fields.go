package booking

import (
	"encoding/binary"
	"slices"

	"emberline/internal/changes"
	"emberline/internal/release"
	"emberline/internal/schema"
)

// The fields that were added after an operation's release are attributes at the end of a request's row; see level.go. These are their tags.
const (
	tagNote    = 1 // the text
	tagUntil   = 2 // for each fallback that has it: its need's index, its own index, and the minutes
	tagDivert  = 3 // the names, each as a text
	tagLeave   = 4 // one byte of Parts; it stays among the Attributes, so the columns need not know it
	tagFor     = 5 // the name
	tagLabels  = 6 // one byte of Parts, and a text for each
	tagNumber  = 7 // the text
	tagSighted = 8 // the number

	tagOverride   = 9  // the text
	tagAtIncident = 10 // the byte 1
	tagAttributes = 11 // the byte 1, and the state.Attributes

	tagIfUnfilled = 12 // see Listing
	tagIfVersions = 13 // see appendVersions
	tagLeaveMore  = 14 // one byte of the Parts that tagLeave can't have, and the names of the attributes to erase

	tagWishes     = ReplicaTagsFrom // one byte of flags
	tagShown      = 129             // see appendShown
	tagSecret     = 130             // the bytes
	tagAccepted   = 131             // the number
	tagRest       = 132             // see appendRest
	tagRefusal    = 133             // a byte each for the cause and the need of a refusal that stands
	tagCode       = 134             // the bytes
	tagSpelt      = 135             // see appendSpellings
	tagAgain      = 136             // see appendAgain
	tagLines      = 137
	tagReplaces   = 138
	tagAnswerOf   = 139
	tagView       = 140 // one byte of flags
	tagOutdated   = 141 // the indexes, in rising order
	tagStreams    = 142 // see Follows
	tagMade       = 143 // the minute
	tagRewrite    = 144 // see appendRewrite
	tagInFull     = 145 // the code as a text, and then see appendInFull; it takes the place of tagShown, tagRest, tagCode and tagSpelt
	tagUnsettled  = 146 // the slots
	tagPlaces     = 147 // see appendPlaces; a plan has those of its steps
	tagStepsShown = 150 // for each step of a plan, a text with those of its attributes that say what it was shown
	tagStepHints  = 151 // the same with its other hints
	tagKeeping    = 152 // see Keeping
	tagPending    = 253 // the byte 1

	// These stay among the Attributes.
	tagSending  = 153 // see sending.go
	tagVouchers = 249 // only in an old write; see redeem
	tagPassed   = 251 // see passed.go
	tagWhose    = 252 // only in an old write: whoseAnother stands for OfAnother
)

const whoseAnother = "\xff"

// A client's wishes are hints, although it sent them.
const (
	wishKeep = 1 << iota
	wishSkipHold
	wishUrgent // the accepting replica sets this one, if it grants it
	wishPressing
	wishAll = 1<<iota - 1
)

// The flags of tagView.
const (
	viewOfAnother = 1 << iota
	viewRevives
	viewAll = 1<<iota - 1
)

var addedTags = [...]uint8{
	tagNote, tagUntil, tagDivert, tagFor, tagLabels, tagNumber, tagSighted, tagOverride, tagAtIncident, tagAttributes,
	tagIfUnfilled, tagIfVersions, tagLeaveMore,
	tagWishes, tagShown, tagSecret, tagAccepted, tagRest, tagRefusal,
	tagCode, tagSpelt, tagAgain, tagLines, tagReplaces, tagAnswerOf, tagView, tagOutdated, tagStreams, tagMade, tagRewrite, tagInFull, tagUnsettled,
	tagPlaces, tagStepsShown, tagStepHints, tagKeeping, tagPending,
}

// appendAttributes appends the added fields of r among its other attributes, in the order of their tags.
func (r *Request) appendAttributes(b []byte) []byte {
	others := schema.ReadRow(r.Attributes)
	for _, tag := range addedTags {
		for others.Rest() != "" && others.Rest()[0] < tag {
			b = schema.AppendAttribute(b, others.Byte(), others.Text())
		}
		b = r.appendAttribute(b, tag)
	}
	return append(b, others.Rest()...)
}

// appendAttribute appends one of those, if r has it.
func (r *Request) appendAttribute(b []byte, tag uint8) []byte {
	if (tag == tagShown || tag == tagRest || tag == tagCode || tag == tagSpelt) && r.isShownInFull() {
		return b
	}
	row, start := schema.BeginText(append(b, tag))
	if row = r.appendField(row, tag); len(row) > start || tag == tagShown && r.Shown.Known {
		return schema.EndText(row, start)
	}
	return row[:len(b)]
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
			b = schema.AppendText(b, name)
		}
	case tagFor:
		return append(b, r.For...)
	case tagLabels:
		b = appendUnlessZero(b, byte(r.Sets))
		for i, label := range r.labels() {
			if r.Sets&(CrewPart<<i) != 0 {
				b = schema.AppendText(b, *label)
			}
		}
	case tagNumber:
		return append(b, r.Number...)
	case tagSighted:
		if r.Sighted != 0 {
			return binary.AppendUvarint(b, uint64(r.Sighted))
		}
	case tagOverride:
		return append(b, r.Override...)
	case tagAtIncident:
		return appendUnlessZero(b, flagIf(r.AtIncident, 1))
	case tagAttributes:
		if r.Describes {
			return append(append(b, 1), r.Resource.Attributes...)
		}
	case tagIfUnfilled:
		if r.IfUnfilled != nil {
			return r.IfUnfilled.append(b)
		}
	case tagIfVersions:
		return appendVersions(b, r.IfVersions)
	case tagLeaveMore:
		b = appendUnlessZero(b, byte(r.LeavesMore))
		for _, name := range r.Erases {
			b = schema.AppendText(b, name)
		}
	case tagWishes:
		return appendUnlessZero(b, flagIf(r.Keep, wishKeep)|flagIf(r.SkipHold, wishSkipHold)|flagIf(r.Urgent, wishUrgent)|flagIf(r.Pressing, wishPressing))
	default:
		return r.appendHint(b, tag)
	}
	return b
}

// appendHint is appendField for what the accepting replica adds.
func (r *Request) appendHint(b []byte, tag uint8) []byte {
	switch {
	case tag == tagShown:
		return r.appendShown(b)
	case tag == tagSecret:
		return append(b, r.Secret...)
	case tag == tagAccepted && r.Accepted != 0:
		return binary.AppendUvarint(b, uint64(r.Accepted))
	case tag == tagRest:
		return r.appendRest(b)
	case tag == tagRefusal && r.Shown.Stands:
		return append(b, byte(r.Shown.Cause), r.Shown.Need)
	case tag == tagCode:
		return append(b, r.Shown.Code...)
	case tag == tagSpelt:
		return r.appendSpellings(b)
	case tag == tagAgain && r.Ticketed:
		return r.appendAgain(b)
	case tag == tagLines && len(r.Lines) > 0:
		return schema.AppendLines(b, r.Lines)
	case tag == tagReplaces && !r.Replaces.IsZero():
		return r.Replaces.Append(b)
	case tag == tagAnswerOf && r.AnswerOf.Seq != 0:
		return binary.AppendUvarint(binary.AppendUvarint(b, r.AnswerOf.Stream), r.AnswerOf.Seq)
	case tag == tagView:
		return appendUnlessZero(b, flagIf(r.OfAnother, viewOfAnother)|flagIf(r.Revives, viewRevives))
	case tag == tagOutdated:
		for _, i := range r.Outdated {
			b = binary.AppendUvarint(b, uint64(i))
		}
	case tag == tagStreams:
		return append(b, r.Streams...)
	case tag == tagMade && r.Made != 0 && r.Made != r.acceptedMinute():
		return binary.AppendUvarint(b, uint64(r.Made))
	case tag == tagRewrite:
		return r.appendRewrite(b)
	case tag == tagInFull && r.isShownInFull():
		return r.appendInFull(schema.AppendText(b, r.Shown.Code))
	case tag == tagUnsettled && len(r.Shown.Unsettled) > 0:
		return schema.AppendSlots(b, r.Shown.Unsettled)
	case tag == tagPlaces:
		return r.appendPlaces(b)
	case tag == tagStepsShown:
		return r.appendOfSteps(b, isShown)
	case tag == tagStepHints:
		return r.appendOfSteps(b, isStepHint)
	case tag == tagKeeping && r.Keeping != nil:
		return r.Keeping.append(b)
	case tag == tagPending:
		return appendUnlessZero(b, flagIf(r.Shown.Pending, 1))
	}
	return b
}

// labels returns the crew, the incident and the note, in the order of their parts.
func (r *Request) labels() [3]*string { return [...]*string{&r.Crew, &r.Incident, &r.Note} }

func appendUnlessZero(b []byte, flags byte) []byte {
	if flags == 0 {
		return b
	}
	return append(b, flags)
}

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// readAttributes moves the fields that this release knows out of r.Attributes, if they are of this
// level or a lower one, or have the one further tag. A hint that makes no sense stays there, and is ignored.
func (r *Request) readAttributes(level release.Level, also uint8) error {
	var others []byte
	for in := schema.ReadRow(r.Attributes); in.Rest() != ""; {
		tag, value := in.Byte(), in.Text()
		known := (fieldLevels[tag] <= level || tag == also) && slices.Contains(addedTags[:], tag)
		if known && r.readField(tag, value) {
			continue
		} else if known && tag < ReplicaTagsFrom {
			return errBody
		}
		others = schema.AppendAttribute(others, tag, value)
	}
	if r.Attributes = string(others); level < PastLevel && r.namesManySlots() {
		return errBody // an earlier release could read neither its result nor its columns
	} else if r.hasStepAbove(level) {
		return errBody // as it is to an earlier release, since the fields of steps lie inside the plan's own
	}
	return nil
}

// readField accepts only what appendField makes.
func (r *Request) readField(tag uint8, value string) (sound bool) {
	in := schema.ReadRow(value)
	switch tag {
	case tagNote:
		r.WriteNote = value
	case tagUntil:
		for last := -1; in.Rest() != ""; {
			i, j, until := int(in.Byte()), int(in.Byte()), in.Int32()
			if until == 0 || i<<8|j <= last || i >= len(r.Needs) || j >= len(r.Needs[i].Else) {
				return false
			}
			r.Needs[i].Else[j].Until, last = until, i<<8|j
		}
		return value != "" && in.Done()
	case tagDivert:
		for in.Rest() != "" && len(r.Divert) < DivertMax {
			r.Divert = append(r.Divert, in.Text())
		}
		return value != "" && in.Done() && r.Op == Book
	case tagFor:
		r.For = value
		return value != "" && r.Op.books()
	case tagLabels:
		r.Sets = Parts(in.Byte())
		for i, label := range r.labels() {
			if r.Sets&(CrewPart<<i) != 0 {
				*label = in.Text()
			}
		}
		return in.Done() && r.Op == Amend && r.Sets != 0 && r.Sets&^labelParts == 0
	case tagNumber:
		r.Number = value
		return value != "" && r.Op == Book
	case tagSighted:
		r.Sighted = in.Uint32()
		return in.Done() && r.Sighted != 0 && r.Op == Move
	case tagOverride:
		r.Override = value
		return value != "" && r.Op.books()
	case tagAtIncident:
		r.AtIncident = true
		return value == "\x01" && r.Op.books()
	case tagAttributes:
		r.Describes, r.Resource.Attributes = in.Byte() == 1, schema.Attributes(in.Rest())
		return r.Describes && r.Op == Put && r.Resource.Attributes.IsSound()
	case tagIfUnfilled:
		return r.readListing(&in)
	case tagIfVersions:
		return r.readVersions(&in)
	case tagLeaveMore:
		for r.LeavesMore = Parts(in.Byte()); in.Rest() != "" && len(r.Erases) < AttributesMax; {
			r.Erases = append(r.Erases, in.Text())
		}
		return in.Done() && r.LeavesMore != 0 && (r.Op == Put || r.Op == PutIncident && r.Erases == nil)
	case tagWishes:
		wishes := in.Count(wishAll)
		if sound = wishes != 0 && in.Done() && (r.Op.books() || r.Op == Plan && wishes == wishKeep || wishes == wishUrgent && r.Op.mayBeUrgent()); sound {
			r.Keep, r.SkipHold, r.Urgent, r.Pressing = wishes&wishKeep != 0, wishes&wishSkipHold != 0, wishes&wishUrgent != 0, wishes&wishPressing != 0
		}
		return sound
	default:
		return (value != "" || tag == tagShown) && r.readHint(tag, value)
	}
	return value != ""
}

// readHint is readField for what the accepting replica adds. It changes nothing unless the value is sound.
func (r *Request) readHint(tag uint8, value string) bool {
	in := schema.ReadRow(value)
	switch tag {
	case tagShown:
		return r.Op.shows() && r.readShown(&in)
	case tagRest:
		return r.readRest(&in)
	case tagSpelt:
		return r.readSpellings(&in)
	case tagAgain:
		return r.readAgain(&in)
	case tagSecret:
		return setIf(&r.Secret, value, r.Op == PutHold && len(value) == holdSecretBytes)
	case tagAccepted:
		at := in.Uint32()
		return setIf(&r.Accepted, at, in.Done() && at != 0)
	case tagRefusal:
		s := Shown{Known: true, Slots: r.Shown.Slots, Stands: true, Cause: schema.Cause(in.Byte()), Need: in.Byte()}
		refused := (r.Op.books() || r.Op == Plan) && r.Shown.Known && len(s.Slots) == 0
		return setIf(&r.Shown, s, in.Done() && refused && mayStand(s.Cause) && int(s.Need) < max(len(r.Needs), len(r.Steps), 1))
	case tagCode:
		return setIf(&r.Shown.Code, value, len(value) == codeBytes && (len(r.Shown.Slots) > 0 || r.Op == Plan))
	case tagLines:
		lines := in.Lines(r.Lines)
		return setIf(&r.Lines, lines, in.Done() && len(lines) > 0 && r.HasLines(PastLevel))
	case tagReplaces:
		scope := changes.ReadScope(&in)
		return setIf(&r.Replaces, scope, in.Done() && !scope.IsZero() && r.Op.shows())
	case tagAnswerOf:
		name := schema.Position{Stream: in.Uint64(), Seq: in.Uint64()}
		return setIf(&r.AnswerOf, name, in.Done() && name.Seq != 0 && r.Op.shows())
	case tagView:
		flags := in.Count(viewAll)
		sound := in.Done() && flags != 0 && r.Op.shows()
		return setIf(&r.OfAnother, flags&viewOfAnother != 0, sound) && setIf(&r.Revives, flags&viewRevives != 0, sound)
	case tagOutdated:
		var marks []int
		for in.Rest() != "" {
			i := in.Count(MarksMax)
			in.Require(i < len(r.Marks) && (len(marks) == 0 || marks[len(marks)-1] < i))
			marks = append(marks, i)
		}
		return setIf(&r.Outdated, marks, in.Done())
	case tagStreams:
		return setIf(&r.Streams, value, len(value) <= 2*sessionStreamsMax)
	case tagMade:
		made := schema.Minute(in.Uint32())
		return setIf(&r.Made, made, in.Done() && made != 0 && made <= schema.MinuteMax && r.Op.shows())
	case tagRewrite:
		return r.readRewrite(value)
	case tagInFull:
		return r.readInFull(&in)
	case tagUnsettled:
		return r.readUnsettled(&in)
	case tagPlaces:
		return r.readPlaces(value)
	case tagStepsShown:
		return r.readOfSteps(&in, isShown)
	case tagStepHints:
		return r.readOfSteps(&in, isStepHint)
	case tagKeeping:
		return r.readKeeping(&in)
	case tagPending:
		return setIf(&r.Shown.Pending, true, value == "\x01" && r.Op.shows() && !r.Shown.Known)
	}
	return false
}

func setIf[T any](field *T, value T, sound bool) bool {
	if sound {
		*field = value
	}
	return sound
}
