package booking

import (
	"cmp"
	"encoding/binary"
	"slices"

	"emberline/internal/fold"
	"emberline/internal/schema"
)

// Shown is what a replica answered a book or an edit of a booking with. It is part of the signed write, so every
// replica knows what the crew was told. A cancel that was applied records nothing, and nor does a release that left nothing.
type Shown struct {
	// Pending is set if the replica had no answer to give. Its first real result is then a change.
	Pending bool
	Known   bool          // it was a rejection, or had slots
	Slots   []schema.Slot // one for each need, and then any that the booking keeps
	Cause   schema.Cause  // why they were not the first choice
	Cover   Cover
	At      schema.Minute // from which some were cut short, or a release gives time back
	Code    string        // see Ticket
	// Unsettled is the worked time that the booking had only by writes which were still waiting; see regain.
	Unsettled []schema.Slot

	// Stands is set if it was a rejection that the crew has taken for final. It then has a Cause, which is about this need or step.
	Stands bool
	Need   uint8
}

// granted reports whether the answer was that the write had taken effect.
func (s *Shown) granted(op Op) bool { return len(s.Slots) > 0 || !op.books() && !s.Known && !s.Pending }

// shownOf returns the outcome and the slots of a result as an answer.
func shownOf(op Op, res *schema.Result) Shown {
	slots := slices.Clone(res.Slots())
	return Shown{Known: op.books() || res.Outcome != schema.Applied || len(slots) > 0, Slots: slots}
}

// is reports whether the answer has the outcome and the slots of a result.
func (s *Shown) is(op Op, res *schema.Result) bool {
	other := shownOf(op, res)
	return !s.Pending && s.Known == other.Known && schema.SameSlots(s.Slots, other.Slots)
}

// mayStand reports whether a refusal with this cause can stand. One for time that is over may have had a wrong clock.
func mayStand(c schema.Cause) bool {
	return c == schema.CauseUnmet || c == schema.CauseIDTaken ||
		schema.CauseNone < c && c <= schema.CauseOverLimit && c != schema.CausePast && c != schema.CauseForeignID && c != schema.CauseAboveLevel
}

// A Cover names the hold that an answer said it was covered by, if any.
type Cover struct {
	Hold   string
	Opened uint64 // the hold's own, as the replica knew it
}

// Pick says which slot a need got, in the need's own terms.
type Pick struct {
	Choice   int
	Step     int    // from 0; only for a fallback that shifts in steps
	Resource string // only for a search
}

// Fallback returns how the need's choice departs from the wanted slot, which choice 0 doesn't.
func (n *Need) Fallback(choice int) *Fallback {
	if choice == 0 {
		return &noFallback
	}
	return &n.Else[choice-1]
}

var noFallback Fallback

// Slot returns the slot that a pick stands for, if the need could get it.
func (n *Need) Slot(p Pick) (slot schema.Slot, ok bool) {
	if p.Choice < 0 || p.Choice > len(n.Else) {
		return slot, false
	}
	f := n.Fallback(p.Choice)
	if p.Step < 0 || p.Step >= f.steps() {
		return slot, false
	}
	if slot = (schema.Slot{Resource: p.Resource, Choice: p.Choice}); !f.Searches() {
		slot.Resource = cmp.Or(f.Resource, n.Resource)
	}
	slot.Window, ok = n.Shifted(f.Shift * int32(p.Step+1))
	return slot, ok && slot.Resource != "" && len(slot.Resource) <= NameMax
}

// Pick is the inverse of Slot. The slot may have been cut short at its start, and have another spelling.
func (n *Need) Pick(slot schema.Slot) (p Pick, ok bool) {
	if p.Choice = slot.Choice; p.Choice < 0 || p.Choice > len(n.Else) {
		return p, false
	}
	f := n.Fallback(p.Choice)
	if f.Searches() {
		p.Resource = slot.Resource
	}
	if f.Shift != 0 {
		p.Step = int((int64(slot.End)-int64(n.End))/int64(f.Shift)) - 1
	}
	again, ok := n.Slot(p)
	again, _ = from(again, slot.Start)
	return p, ok && again.Window == slot.Window && fold.Same(again.Resource, slot.Resource)
}

// CouldFill reports whether the request's needs could get these slots in some state. An amend may keep more.
func (r *Request) CouldFill(slots []schema.Slot) bool {
	return r.couldPick(slots) || r.Op == Amend && len(r.Needs) > 0 && r.couldRefill(slots)
}

// couldPick reports whether the slots are a pick for each need, some of them cut short at one minute, and then any that an amend keeps.
func (r *Request) couldPick(slots []schema.Slot) bool {
	cut := r.cutOf(slots)
	if len(slots) > len(r.Needs) && r.Op == Amend && (cut != 0 || len(r.Needs) == 0) {
		slots = slots[:len(r.Needs)]
	}
	return slices.EqualFunc(r.Needs, slots, func(n Need, slot schema.Slot) bool {
		_, ok := n.Pick(slot)
		return ok && (slot.End-slot.Start == n.End-n.Start || slot.Start == cut)
	})
}

// needCauses are the reasons for which a need can get another slot than its first choice.
var needCauses = [256]bool{
	schema.CauseHeld: true, schema.CauseOutOfService: true, schema.CauseUnknownResource: true, schema.CauseOwnNeed: true,
	schema.CauseNoneNearby: true, schema.CauseTooCostly: true, schema.CauseOnHold: true, schema.CauseOwnHold: true,
	schema.CausePast: true, schema.CauseOverLimit: true,
}

// appendShown appends the picks, and the cover if there is one. That is two bytes for most writes. A rejection has none.
func (r *Request) appendShown(b []byte) []byte {
	return r.Shown.Cover.append(r.appendPicks(b))
}

// appendPicks appends the cause, and the pick of each need.
func (r *Request) appendPicks(b []byte) []byte {
	if len(r.Shown.Slots) == 0 || len(r.Needs) == 0 {
		return b
	}
	b = append(b, byte(r.Shown.Cause))
	for i := range r.Needs {
		p, _ := r.Needs[i].Pick(r.Shown.Slots[i])
		f := r.Needs[i].Fallback(p.Choice)
		if b = append(b, byte(p.Choice)); f.Until != 0 {
			b = binary.AppendUvarint(b, uint64(p.Step))
		}
		if f.Searches() {
			b = schema.AppendText(b, p.Resource)
		}
	}
	return b
}

// appendRest appends what the picks leave out, if anything: At, a bit for each need that was cut short, and the further slots.
func (r *Request) appendRest(b []byte) []byte {
	s, cut := &r.Shown, uint64(0)
	further := s.Slots[min(len(r.Needs), len(s.Slots)):]
	if s.At == 0 && len(further) == 0 {
		return b
	}
	for i, slot := range s.Slots[:len(s.Slots)-len(further)] {
		if n := &r.Needs[i]; slot.End-slot.Start < n.End-n.Start {
			cut |= 1 << i
		}
	}
	return schema.AppendSlots(binary.AppendUvarint(binary.AppendUvarint(b, uint64(s.At)), cut), further)
}

func (r *Request) readRest(in *schema.RowReader) bool {
	at, cut, further := schema.Minute(in.Uint32()), in.Uint64(), in.Slots(nil)
	slots := slices.Clone(r.Shown.Slots)
	in.Require(r.Op.IsStep() && r.Op != Cancel && cut>>len(slots) == 0 && (at != 0 || len(further) > 0) && (at != 0) == (cut != 0 || r.Op == Release && at != 0))
	for i := range slots {
		if cut>>i&1 != 0 {
			in.Require(slots[i].Start < at && at < slots[i].End)
			slots[i].Start = at
		}
	}
	slots = append(slots, further...)
	in.Require(len(further) == 0 || r.Shown.Known && len(slots) <= schema.SlotsMax && (r.Op == Release || r.couldPick(slots) && len(r.Shown.Slots) == len(r.Needs)))
	in.Require(haveNames(further))
	if in.Done() {
		r.Shown.At, r.Shown.Slots = at, slots
	}
	return in.Done()
}

// appendAgain appends the answer of a copy that came with a ticket: a byte for its sort, and its slots unless they are as shown.
func (r *Request) appendAgain(b []byte) []byte {
	a := &r.Again
	if b = append(b, flagIf(a.Pending, 1)|flagIf(a.Known, 2)|flagIf(r.againAsShown(), 4)); a.Known && !r.againAsShown() {
		b = schema.AppendSlots(b, a.Slots)
	}
	return b
}

func (r *Request) againAsShown() bool {
	return len(r.Again.Slots) > 0 && slices.Equal(r.Again.Slots, r.Shown.Slots)
}

func (r *Request) readAgain(in *schema.RowReader) bool {
	var a Shown
	switch in.Byte() {
	case 0:
	case 1:
		a.Pending = true
	case 2:
		a.Known, a.Slots = true, in.Slots(nil)
		in.Require(len(a.Slots) == 0 || r.Op != Cancel && r.Op != Plan && !slices.Equal(a.Slots, r.Shown.Slots))
		in.Require(haveNames(a.Slots))
	case 2 | 4:
		a.Known, a.Slots = true, r.Shown.Slots
		in.Require(len(a.Slots) > 0)
	default:
		return false
	}
	if in.Require(r.Op.shows()); in.Done() {
		r.Ticketed, r.Again = true, a
	}
	return in.Done()
}

func (r *Request) readShown(in *schema.RowReader) bool {
	if in.Rest() == "" {
		r.Shown.Known = true
		return true
	}
	shown := Shown{Known: true, Slots: r.Shown.Slots[:0], Cause: schema.Cause(in.Byte())}
	in.Require(len(r.Needs) > 0 && (shown.Cause == schema.CauseNone || needCauses[shown.Cause]))
	for i := range r.Needs {
		n := &r.Needs[i]
		p := Pick{Choice: in.Count(len(n.Else))}
		f := n.Fallback(p.Choice)
		if f.Until != 0 {
			p.Step = in.Count(StepsMax)
		}
		if f.Searches() {
			p.Resource = in.Text()
		}
		slot, ok := n.Slot(p)
		in.Require(ok)
		shown.Slots = append(shown.Slots, slot)
	}
	if shown.Cover = readCover(in); in.Done() {
		r.Shown = shown
	}
	return in.Done()
}
