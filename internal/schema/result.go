package schema

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
)

// A Result is what the rules decided about a write. It can be applied and reported without
// the write's body.
type Result struct {
	Outcome Outcome
	Cause   Cause
	Need    uint8  // the need that Cause is about
	By      string // the author's name
	At      uint32 // when it was committed, in seconds since 1970; zero while it is tentative
	// Given is set if the write's answer has replaced another, so that a revocation can find it.
	Given   Credentials
	Effects []Effect
	// Old is set in a result of rules level 1 or 2, which has neither At nor Given; see old.go.
	Old bool

	// Attributes are the fields of later releases, as AppendAttribute wrote them.
	Attributes string
}

// A Position is a write's place in its stream.
type Position struct{ Stream, Seq uint64 }

// Limits on a result.
const (
	ResultMax  = 16 << 10 // bytes in its row
	EffectsMax = 1024     // a seen has two for each mark
	NeedsMax   = 32       // of one write
	SlotsMax   = 64       // of one booking, with its worked time; below rules level 4 it has at most NeedsMax
	ChoiceMax  = 31
)

// ErrUnknownEffect is the error for a well-formed result with an effect of a later release.
var ErrUnknownEffect = errors.New("state: the result has an effect that this release doesn't know")

var errResult = errors.New("state: malformed result")

// row returns the effect that states the booking which the write has made or named, or nil. Those that it has displaced come before.
func (r *Result) row() (last *Effect) {
	for i := range r.Effects {
		if e := &r.Effects[i]; e.Kind == PutBooking || e.Kind == MakeBooking || e.Kind == SetSlots || e.Kind == CancelBooking {
			last = e
		}
	}
	return last
}

// Slots returns the slots that the write was granted or has left to its booking, if any; see SetKeepsSlots. They are not a copy.
func (r *Result) Slots() []Slot {
	if e := r.row(); e != nil && (e.Kind != PutBooking || e.Changed && e.Version == "" && (e.Status == StatusActive || r.Attribute(tagKeepsSlots) != "")) {
		return e.Slots
	}
	return nil
}

// Booking returns the booking that an edit is about, if the result says. It is empty for a book, and means nothing for a seen.
func (r *Result) Booking() string {
	if e := r.row(); e != nil {
		return cmp.Or(e.Booking, r.Attribute(TagBooking)) // a step may have only the row of its lost part
	} else if len(r.Effects) > 0 && r.Effects[0].Kind == PutNotice {
		return r.Effects[0].Notice.Booking
	}
	return r.Attribute(TagBooking)
}

// Note returns the note that the write gave its booking.
func (r *Result) Note() string {
	if e := r.row(); e != nil {
		return e.Note
	}
	return ""
}

// Lines returns the lines in which the write supersedes earlier ones.
func (r *Result) Lines() []Line {
	for i := range r.Effects {
		if e := &r.Effects[i]; e.Kind == Order {
			return e.Lines
		}
	}
	return nil
}

// Add appends an empty effect and returns it. It reuses the slices of an effect that was
// there before r.Effects was shortened.
func (r *Result) Add(kind EffectKind) *Effect {
	r.Effects = slices.Grow(r.Effects, 1)[:len(r.Effects)+1]
	e := &r.Effects[len(r.Effects)-1]
	slots, tags, lines, answers := e.Slots[:0], e.Resource.Tags[:0], e.Lines[:0], e.Notice.Answers[:0]
	*e = Effect{}
	e.Kind, e.Slots, e.Resource.Tags, e.Lines, e.Notice.Answers = kind, slots, tags, lines, answers
	return e
}

// OutcomeOf returns the outcome of an encoded result, without decoding the rest.
func OutcomeOf(result string) Outcome {
	if result == "" {
		return Rejected
	}
	return Outcome(result[0])
}

// CauseOf is the same for the cause.
func CauseOf(result string) Cause {
	if len(result) < 2 {
		return CauseNone
	}
	return Cause(result[1])
}

// IsOld returns Old of an encoded result, without decoding the rest.
func IsOld(result string) bool { return len(result) < 3 || result[2]&ResultTimed == 0 }

// Encode returns the row of r.
func (r *Result) Encode() string { return string(r.Append(make([]byte, 0, 256))) }

// These are set beside a result's need.
const (
	ResultTimed = 1 << 7 // it is not old
	ResultGiven = 1 << 6
)

func (r *Result) flags() byte {
	return flagIf(!r.Old, ResultTimed) | flagIf(!r.Old && r.Given != Credentials{}, ResultGiven)
}

// Append appends the row of r to b. That is a byte each for the outcome, the cause and the need,
// then By, At, Given, the effects and the attributes. An effect is its kind and one text.
func (r *Result) Append(b []byte) []byte {
	if b = AppendText(append(b, byte(r.Outcome), byte(r.Cause), r.Need|r.flags()), r.By); !r.Old {
		b = binary.AppendUvarint(b, uint64(r.At))
	}
	if r.flags()&ResultGiven != 0 {
		b = AppendCredentials(b, r.Given)
	}
	return append(appendEffects(binary.AppendUvarint(b, uint64(len(r.Effects))), r.Effects), r.Attributes...)
}

func appendEffects(b []byte, effects []Effect) []byte {
	for i := range effects {
		row, start := BeginText(append(b, byte(effects[i].Kind)))
		b = EndText(effects[i].append(row), start)
	}
	return b
}

// Decode sets r from a row that Append made, and accepts no other. It reuses r's slices, and
// r's strings are parts of row. With ErrUnknownEffect r is complete, except that the unknown
// effects have only their Kind.
func (r *Result) Decode(row string) (err error) {
	in := ReadRow(row)
	r.Outcome, r.Cause = Outcome(in.Byte()), Cause(in.Byte())
	flags := in.Byte()
	r.Need, r.Old, r.By, r.At, r.Given = flags%ResultGiven, flags&ResultTimed == 0, in.Text(), 0, Credentials{}
	if !r.Old {
		r.At = in.Uint32()
	}
	if flags&ResultGiven != 0 {
		r.Given = in.Credentials()
	}
	in.Require(flags == r.Need|r.flags())
	r.Effects = r.Effects[:0]
	for range in.Count(EffectsMax) {
		e := r.Add(EffectKind(in.Byte()))
		if fields := ReadRow(in.Text()); fields.Effect(e) {
			in.Require(fields.Done() && r.MayHave(e))
		} else {
			err = ErrUnknownEffect
		}
	}
	if r.Attributes = in.Attributes(); r.HasSteps() {
		in.Require(len(row) <= PlanResultMax && hasSteps(row) && r.stepsAreSound())
	} else {
		in.Require(len(row) <= ResultMax)
	}
	if !in.Done() || r.Outcome > Declined || r.Need >= NeedsMax {
		return errResult
	}
	return err
}

// MayHave reports whether an effect suits the result. A write that doesn't get its id changes no row.
func (r *Result) MayHave(e *Effect) bool {
	switch e.Kind {
	case MakeBooking, SetSlots:
		return r.Old && !r.Outcome.Repeats()
	case AddFence, PutOldNotices, dropOldNotice, TellOwner, narrowFence, Recall:
		return r.Old
	case PutBooking, PutNotice:
		return !r.Old && r.Outcome != Declined && !(e.Changed && r.Outcome.Repeats())
	case Doubt, Unsettle:
		return true
	case Step:
		return r.HasSteps()
	}
	return r.Outcome < Duplicate
}

// IsForeign reports whether the write has lost an id that no write has, and that stays free.
func (r *Result) IsForeign() bool {
	return r.Outcome == Conflict && r.Cause == CauseForeignID || IsShutOut(r.Outcome, r.Cause)
}

// WithoutEffects returns the result that stands in for a faulty one. It is a rejection, unless the id was taken.
func WithoutEffects(result string) string {
	in := ReadRow(result)
	r := Result{Outcome: Outcome(in.Byte())}
	if r.Cause = Cause(in.Byte()); !r.IsForeign() { // which without its cause would not fit a free id
		r.Cause = CauseNone
	}
	timed := in.Byte()&ResultTimed != 0
	if r.By = in.Text(); len(r.By) > ResultMax/2 {
		r.By = ""
	}
	if timed {
		r.At = in.Uint32()
	}
	if !r.Outcome.Repeats() {
		r.Outcome, r.Cause = Rejected, CauseFaulty
	}
	return r.Encode()
}

// Edited returns the booking that the write with an id is about if that is an amend, a release or a cancel, and otherwise "".
// Only a voter keeps the request, and so every replica goes by this. A result of release 0.3.1 may not say.
func (r *Result) Edited(id string) string {
	if booking := r.Attribute(TagBooking); booking != "" {
		return booking
	}
	// A seen only restates rows for the sake of notices, and its answers are those of no request.
	own, onlyTells := NameHash(id), false
	for i := range r.Effects {
		e := &r.Effects[i]
		if e.Changed || e.Kind != PutBooking && !e.Kind.OnNotices() || slices.ContainsFunc(e.Notice.Answers, func(a Answer) bool { return a.Request == own }) {
			return r.Booking()
		}
		onlyTells = onlyTells || e.Kind == PutNotice
	}
	if onlyTells {
		return ""
	}
	return r.Booking()
}

// Changed yields the bookings that the write has made or changed. Its own is empty.
func (r *Result) Changed(yield func(booking string) bool) {
	for i := range r.Effects {
		e := &r.Effects[i]
		old := e.Kind == MakeBooking || e.Kind == SetSlots || e.Kind == CancelBooking && r.Old
		if (old || e.Kind == PutBooking && e.Changed && e.Status <= StatusDiverted) && !yield(e.Booking) {
			return
		}
	}
}
