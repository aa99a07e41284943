package booking

import (
	"encoding/binary"
	"slices"

	"emberline/internal/schema"
)

// This file has the rows of the hints that belong to PastLevel. An earlier release passes them on unread.

// appendRewrite appends the byte 1 if the request has Rewrite, or for a plan the index of each step that has.
// A step's own hints can't say so, since an earlier release ignores them all if it doesn't know one.
func (r *Request) appendRewrite(b []byte) []byte {
	for i := range r.Steps {
		if r.Steps[i].Rewrite {
			b = append(b, byte(i))
		}
	}
	return appendUnlessZero(b, flagIf(r.Rewrite, 1))
}

func (r *Request) readRewrite(value string) bool {
	if r.Op != Plan {
		return setIf(&r.Rewrite, true, value == "\x01" && r.Op.mayRewrite())
	}
	steps := slices.Clone(r.Steps)
	for n, i := range []byte(value) {
		if int(i) >= len(steps) || !steps[i].Op.mayRewrite() || n > 0 && i <= value[n-1] {
			return false
		}
		steps[i].Rewrite = true
	}
	r.Steps = steps
	return true
}

func (o Op) mayRewrite() bool { return o == Amend || o == Cancel }

// isShownInFull reports whether an amend was shown slots that a pick for each need can't describe.
func (r *Request) isShownInFull() bool {
	return r.Op == Amend && len(r.Needs) > 0 && len(r.Shown.Slots) > 0 && !r.couldPick(r.Shown.Slots)
}

// appendInFull appends the cause, the slots and any cover of such an answer.
func (r *Request) appendInFull(b []byte) []byte {
	return r.Shown.Cover.append(schema.AppendSlots(append(b, byte(r.Shown.Cause)), r.Shown.Slots))
}

func (r *Request) readInFull(in *schema.RowReader) bool {
	shown := Shown{Known: true, Code: in.Text(), Cause: schema.Cause(in.Byte()), Slots: in.Slots(nil), Cover: readCover(in)}
	sound := in.Done() && !r.Shown.Known && r.Op == Amend && (shown.Cause == schema.CauseNone || needCauses[shown.Cause]) &&
		(shown.Code == "" || len(shown.Code) == codeBytes) && haveNames(shown.Slots) && r.CouldFill(shown.Slots) && !r.couldPick(shown.Slots)
	return setIf(&r.Shown, shown, sound)
}

func (r *Request) readUnsettled(in *schema.RowReader) bool {
	slots := in.Slots(nil)
	sound := in.Done() && r.Op.IsStep() && r.Op != Book && len(slots) > 0 && len(slots) <= unsettledMax && haveNames(slots)
	return setIf(&r.Shown.Unsettled, slots, sound)
}

func haveNames(slots []schema.Slot) bool {
	return !slices.ContainsFunc(slots, func(s schema.Slot) bool { return checkName("", s.Resource, NameMax) != nil })
}

func (c Cover) append(b []byte) []byte {
	if c.Hold == "" {
		return b
	}
	return binary.AppendUvarint(schema.AppendText(b, c.Hold), c.Opened)
}

func readCover(in *schema.RowReader) (c Cover) {
	if in.Rest() != "" {
		c = Cover{in.Text(), in.Uint64()}
		in.Require(checkID("", c.Hold) == nil)
	}
	return c
}
