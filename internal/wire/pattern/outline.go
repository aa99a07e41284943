package pattern

import (
	"math"

	"emberline/internal/schema"
	"emberline/internal/schema/numbered"
)

// An outliner takes texts apart into patterns and their fields. It is all that knows how effects are laid out, and only an encoder has use for it.
// It takes a text that it can't read for one hole, so a change of a layout costs bytes and nothing else.
type outliner struct {
	pattern []byte
	fields  []string // one for each step

	rest    schema.RowReader // the pieces that are to come
	effects int              // among those
	wanted  bool             // a shortage has had slots
	whole   bool             // the head of a result comes first

	in     schema.RowReader // the piece at hand
	taken  string           // what was left of it at the last call of keep or leave
	stepAt int              // where the length of the step at hand is
	unfit  bool
}

// noCredentials is how an answer says that it has none.
const noCredentials = "\x00\x00"

func (o *outliner) reset(text string) {
	o.pattern, o.fields, o.stepAt, o.unfit = append(o.pattern[:0], 0), o.fields[:0], 0, false
	o.read(text)
}

func (o *outliner) read(text string) { o.in, o.taken = schema.ReadRow(text), text }

// take returns what has been read since its last call.
func (o *outliner) take() (text string) {
	text, o.taken = o.taken[:len(o.taken)-len(o.in.Rest())], o.in.Rest()
	return text
}

// keep makes what has been read a part of the pattern.
func (o *outliner) keep() { o.pattern = append(o.pattern, o.take()...) }

// leave makes a hole of what has been read.
func (o *outliner) leave(h hole, detail int) {
	size := len(o.pattern) - o.stepAt - 1
	o.pattern[o.stepAt], o.unfit = byte(size), o.unfit || size > math.MaxUint8
	o.pattern, o.fields = append(o.pattern, byte(h), byte(detail), 0), append(o.fields, o.take())
	o.stepAt = len(o.pattern) - 1
}

// leaveRest makes a hole of all that is yet to be read, if there is any.
func (o *outliner) leaveRest(h hole) {
	if rest := o.in.Rest(); rest != "" {
		o.in = schema.ReadRow("")
		o.leave(h, 0)
	}
}

// end ends the pattern of a piece. If that has not been read to its end without a failure, all of it becomes one hole.
func (o *outliner) end(piece string, more bool) {
	if o.keep(); !o.in.Done() || o.unfit || len(o.pattern)-o.stepAt > math.MaxUint8 || len(o.pattern) > patternBytesMax-2 {
		o.reset(piece)
		o.wanted = false
		o.leaveRest(holeText)
	}
	o.leave(holeLast+hole(oneIf(more)), 0)
	o.pattern = o.pattern[:o.stepAt]
}

// byte reads one that the pattern keeps.
func (o *outliner) byte() byte {
	v := o.in.Byte()
	o.keep()
	return v
}

// text reads one that the pattern keeps if it is empty.
func (o *outliner) text(h hole, detail, limit int) {
	if text := o.in.Text(); text == "" {
		o.keep()
	} else {
		o.in.Require(len(text) <= limit)
		o.leave(h, detail)
	}
}

func (o *outliner) person() { o.text(holePerson, 0, numbered.TermBytesMax) }

// These are the circumstances of ids.
const (
	idOfNotice = iota
	idOfRow
	idOfShortage
	idNoted
	idVersion
	idOfRequest
	idOfAttribute
)

func (o *outliner) id(h hole, circumstance int) { o.text(h, circumstance, numbered.TermBytesMax) }

func (o *outliner) labels() {
	if crew, incident := o.in.Text(), o.in.Text(); crew == "" && incident == "" {
		o.keep()
	} else {
		o.in.Require(max(len(crew), len(incident)) <= numbered.TermBytesMax)
		o.leave(holeLabels, 0)
	}
}

// These are the circumstances of slots.
const (
	slotsOfRow = iota
	slotsAsked
	slotsWanted
	slotsOfAnswer // and up
)

// slots returns how many name no unit.
func (o *outliner) slots(circumstance int) (count, searches int) {
	count = o.in.Count(schema.SlotsMax)
	for range count {
		o.in.Require(len(o.in.Text()) <= numbered.TermBytesMax)
		o.in.Uint32()
		o.in.Uint32()
		searches += oneIf(o.in.Count(schema.ChoiceMax) != 0)
	}
	if count == 0 {
		o.keep()
	} else {
		o.leave(holeSlots, circumstance<<slotCountBits|count*oneIf(count == 1))
	}
	return count, searches
}

// credentials reads some, and reports whether they are any.
func (o *outliner) credentials() bool {
	var a schema.Author
	o.in.Author(&a)
	o.in.Require(a.Name == "" && a.Rights == 0)
	return a != schema.Author{}
}

// tail outlines the end of a commit's first effect.
func (o *outliner) tail(text string, of *numbered.Outline) {
	if o.reset(text); of.Put {
		o.in.Text()
		o.keep()
		o.in.Point()
		o.leave(holeMoved, 0)
		o.in.Tags(make([]string, 0, schema.TagsMax))
		o.in.Byte()
	} else {
		o.rowTail(of.RowFlags)
	}
	o.end(text, false)
}

func (o *outliner) rowTail(flags byte) {
	if o.text(holeNote, 0, wordBytesMax); flags&schema.RowRare != 0 {
		o.person()
		o.person()
		o.id(holeID, idNoted)
		o.id(holeID, idVersion)
		if o.in.Uint32() == 0 {
			o.keep()
		} else {
			o.leave(holeText, 0)
		}
	}
	if flags&schema.RowNumbered != 0 {
		o.id(holeID, idOfRequest)
	}
}

// begin takes the rest of a commit, for next.
func (o *outliner) begin(rest string, of *numbered.Outline) {
	o.rest, o.effects, o.whole, o.wanted = schema.ReadRow(rest), int(of.RestEffects), of.Whole, false
}

// next outlines the head of a whole result, an effect or an attribute.
func (o *outliner) next() {
	all := o.rest.Rest()
	if o.reset(all); o.whole {
		o.head()
		o.rest, o.whole = o.in, false
		rest := o.in.Rest()
		if rest != "" {
			o.read("")
		}
		o.end(all[:len(all)-len(rest)], rest != "")
		return
	}
	kind, fields := o.rest.Byte(), o.rest.Text()
	rest := o.rest.Rest()
	if o.effects--; rest == "" && !o.rest.Done() {
		o.end(all, false)
		return
	}
	piece := all[:len(all)-len(rest)]
	if o.read(piece); o.byte() == schema.TagBooking && o.effects < 0 {
		o.id(holeID, idOfAttribute)
	} else if o.leave(holeOpen, 0); o.effects < 0 {
		o.read(fields)
		o.attribute(kind)
	} else {
		o.read(fields)
		o.effect(schema.EffectKind(kind))
	}
	o.end(piece, rest != "")
}

func (o *outliner) head() {
	o.byte()
	o.byte()
	flags := o.byte()
	if o.person(); flags&schema.ResultTimed != 0 {
		o.in.Uint32()
		o.leave(holeTime, 0)
	}
	if flags&schema.ResultGiven != 0 {
		o.in.Require(o.credentials())
		o.leave(holeGiven, 0)
	}
	o.effects = o.in.Count(schema.EffectsMax)
	o.keep()
}

func (o *outliner) effect(kind schema.EffectKind) {
	switch kind {
	case schema.PutBooking:
		flags := o.byte()
		o.id(holeSubject, idOfRow)
		o.slots(slotsOfRow)
		o.labels()
		o.rowTail(flags)
	case schema.PutNotice:
		o.notice()
	case schema.PutShortage:
		o.want()
	case schema.PutRequest:
		o.id(holeID, idOfRequest)
		o.person()
		o.labels()
		o.in.Require(o.byte() == 0) // it has not moved
		o.in.KeptWords(make([]schema.KeptWord, 0, schema.KeptWordsMax))
		o.leave(holeKeptWords, 0)
		o.in.Require(o.byte() == 0) // nor has it other wants
		o.want()
	case schema.Order:
		o.byte()
		o.leave(holeLines, len(o.in.Lines(make([]schema.Line, 0, schema.LinesMax))))
	case schema.CancelBooking:
		o.id(holeSubject, idOfRow)
		o.byte()
	default:
		o.leaveRest(holeText)
	}
}

func (o *outliner) notice() {
	o.id(holeSubject, idOfNotice)
	o.person()
	o.labels()
	kind, cause := schema.ChangeKind(o.byte()), schema.Cause(o.byte())
	o.person()
	o.slots(slotsAsked)
	for range o.byte() {
		o.in.Uint64()
		o.in.Uint64()
		o.leave(holePosition, 0)
	}
	for range o.byte() % schema.NoticeGivesUp {
		flags := o.byte()
		own := oneIf(flags&schema.AnswerOwn != 0)
		if own == 0 {
			o.in.Uint64()
			given := o.credentials()
			o.in.Uint64()
			o.in.Uint64()
			o.leave(holeAnswered, oneIf(given))
		}
		if flags&schema.AnswerRequest != 0 {
			for range 4 {
				o.in.Byte()
			}
			o.leave(holeHash, own)
		}
		if flags&schema.AnswerUntil != 0 {
			if schema.Minute(o.in.Uint32()) == schema.MinuteMax {
				o.keep()
			} else {
				o.leave(holeUntil, int(flags%4))
			}
		}
		if flags&schema.AnswerStands == 0 {
			o.slots(slotsOfAnswer + own*(1+oneIf(kind == schema.Moved)+oneIf(cause == schema.CauseBetterChoice)))
		}
	}
	if o.in.Rest() == "\x00" { // no outages
		o.byte()
	}
	o.leaveRest(holeText)
}

func (o *outliner) want() {
	o.id(holeID, idOfShortage)
	o.byte()
	o.byte()
	count, searches := o.slots(slotsWanted)
	if o.wanted = o.wanted || count > 0; searches == 0 {
		o.places(count)
	}
	o.leaveRest(holeText)
}

func (o *outliner) places(most int) {
	for i := 0; i < most && o.in.Rest() != ""; i++ {
		o.in.Point()
		o.leave(holeWanted, i)
	}
}

func (o *outliner) attribute(tag byte) {
	const keptMax, nameMax = 2, 64
	switch size := len(o.in.Rest()); {
	case tag == schema.TagPlaces && o.wanted:
		o.places(schema.SlotsMax)
	case tag == schema.TagSighted:
		o.in.Uint32()
		o.leave(holeTime, 1)
	case size <= keptMax:
		for range size {
			o.in.Byte()
		}
	case size <= nameMax:
		o.leaveRest(holeName)
	default:
		o.leaveRest(holeText)
	}
}
