package booking

import (
	"cmp"
	"encoding/binary"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/state"
)

// Shown is what the accepting replica answered a book, an amend or a cancel with. It is part of the signed
// write, so every replica knows what the crew was told. A cancel records only a rejection: after any other
// answer its crew takes the booking to be gone.
type Shown struct {
	// Pending is set if the replica had no answer to give. Its first real result is then a change.
	Pending bool
	Known   bool         // otherwise the answer was pending, or came from a replica at level 1
	Slots   []state.Slot // one for each need; none if the answer was a rejection
	Cause   state.Cause  // why they were not the first choice
	Cover   Cover
}

// show records a result as the request's answer.
func (r *Request) show(res *state.Result) {
	if r.Shown = (Shown{Slots: r.Shown.Slots[:0]}); r.Op.books() {
		r.Shown.Known, r.Shown.Slots, r.Shown.Cause = true, append(r.Shown.Slots, res.Slots()...), res.Cause
	} else {
		r.Shown.Known = r.Op == Cancel && res.Outcome == state.Rejected
	}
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
func (n *Need) Slot(p Pick) (slot state.Slot, ok bool) {
	if p.Choice < 0 || p.Choice > len(n.Else) {
		return slot, false
	}
	f := n.Fallback(p.Choice)
	if p.Step < 0 || p.Step >= f.steps() {
		return slot, false
	}
	if slot = (state.Slot{Resource: p.Resource, Choice: p.Choice}); !f.Searches() {
		slot.Resource = cmp.Or(f.Resource, n.Resource)
	}
	slot.Window, ok = n.Shifted(f.Shift * int32(p.Step+1))
	return slot, ok && slot.Resource != "" && len(slot.Resource) <= NameMax
}

// Pick is the inverse of Slot.
func (n *Need) Pick(slot state.Slot) (p Pick, ok bool) {
	if p.Choice = slot.Choice; p.Choice < 0 || p.Choice > len(n.Else) {
		return p, false
	}
	f := n.Fallback(p.Choice)
	if f.Searches() {
		p.Resource = slot.Resource
	}
	if f.Shift != 0 {
		p.Step = int((int64(slot.Start)-int64(n.Start))/int64(f.Shift)) - 1
	}
	again, ok := n.Slot(p)
	return p, ok && again == slot
}

// CouldFill reports whether the request's needs could get these slots in some state.
func (r *Request) CouldFill(slots []state.Slot) bool {
	return slices.EqualFunc(r.Needs, slots, func(n Need, slot state.Slot) bool {
		_, ok := n.Pick(slot)
		return ok
	})
}

// needCauses are the reasons for which a need can get another slot than its first choice.
var needCauses = [256]bool{
	state.CauseHeld: true, state.CauseOutOfService: true, state.CauseUnknownResource: true, state.CauseOwnNeed: true,
	state.CauseNoneNearby: true, state.CauseTooCostly: true, state.CauseOnHold: true, state.CauseOwnHold: true,
}

// appendShown appends the cause, the pick of each need, and the cover if there is one. That is two
// bytes for most writes. A rejection has none.
func (r *Request) appendShown(b []byte) []byte {
	if len(r.Shown.Slots) == 0 {
		return b
	}
	b = append(b, byte(r.Shown.Cause))
	for i, slot := range r.Shown.Slots {
		p, _ := r.Needs[i].Pick(slot)
		f := r.Needs[i].Fallback(p.Choice)
		if b = append(b, byte(p.Choice)); f.Until != 0 {
			b = binary.AppendUvarint(b, uint64(p.Step))
		}
		if f.Searches() {
			b = state.AppendText(b, p.Resource)
		}
	}
	if c := r.Shown.Cover; c.Hold != "" {
		b = binary.AppendUvarint(state.AppendText(b, c.Hold), c.Opened)
	}
	return b
}

func (r *Request) readShown(in *state.RowReader) bool {
	if in.Rest() == "" {
		r.Shown.Known = true
		return true
	}
	shown := Shown{Known: true, Slots: r.Shown.Slots[:0], Cause: state.Cause(in.Byte())}
	in.Require(len(r.Needs) > 0 && (shown.Cause == state.CauseNone || needCauses[shown.Cause]))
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
	if in.Rest() != "" {
		shown.Cover = Cover{in.Text(), in.Uint64()}
		in.Require(checkID("", shown.Cover.Hold) == nil)
	}
	if in.Done() {
		r.Shown = shown
	}
	return in.Done()
}

// Offer decides a write that is about to be accepted, on a state that has all the writes before it.
// It returns the write's body with what it is to be shown, and the result that Decide gives for that
// body. If the write must be answered as pending, as when its body has no room, the result is empty.
func (rs *Rules) Offer(r state.Reader, w *bayou.Write, reach Reach) (body, result string, work int) {
	return rs.answer(r, w, reach, true)
}

// OfferUncovered chooses the same slots as Offer, but claims no cover. It is for a write that may
// have an earlier copy elsewhere, which would decide its id.
func (rs *Rules) OfferUncovered(r state.Reader, w *bayou.Write, reach Reach) (body, result string, work int) {
	return rs.answer(r, w, reach, false)
}

func (rs *Rules) answer(r state.Reader, w *bayou.Write, reach Reach, mayCover bool) (body, result string, work int) {
	setting := offer{choosing: true, reach: reach}
	rs.merge.offer = setting
	result, work = rs.Decide(r, w)
	rs.merge.offer = offer{}
	req, res := &rs.request.Request, &rs.result
	if MayRepeatArchived(r, w.ID, res.Cause) {
		return AsPending(w.Body, rs.Level(r)), "", work
	}
	if !req.Shown.Known { // Decide has put the answer there, if it is to be recorded
		return w.Body, result, work
	}
	holds := req.Op.books() && r.HoldCount() > 0
	if holds && mayCover {
		req.Shown.Cover = setting.coverFor(r, req, req.Shown.Slots)
	}
	rs.row = req.Append(rs.row[:0])
	if body = string(rs.row); len(body) > BodyMax && Check(body) != nil {
		return AsPending(w.Body, rs.Level(r)), "", work
	}
	if !holds && (!req.Keep || res.Outcome != state.Booked) {
		return body, result, work
	}
	result, again := rs.Decide(r, &bayou.Write{Name: w.Name, ID: w.ID, Body: body})
	if !state.SameSlots(req.Shown.Slots, res.Slots()) { // a slot in the hold had left a later need without one
		return AsPending(w.Body, rs.Level(r)), "", work + again
	}
	return body, result, work + again
}

// AsPending returns a body that records that it was accepted without an answer, if the level calls for that.
func AsPending(body string, inForce release.Level) string {
	var req Request
	if !WantsShown(body, inForce) || req.Decode(body) != nil {
		return body
	}
	req.Shown = Shown{Pending: req.Op.books()}
	if longer := req.Encode(); len(longer) <= BodyMax || Check(longer) == nil {
		return longer
	}
	return body
}

// AsAnswered returns a retry's body that records the tentative result of its first copy, or nothing if it
// can't. It also returns the hold that the answer may claim. A body keeps a cover that still stands, but gets
// no new one: either copy may commit first, and this one was never judged against the hold.
func AsAnswered(body, result string) (recorded, coveredBy string) {
	var req Request
	var res state.Result
	if req.Decode(body) != nil || res.Decode(result) != nil || len(res.Slots()) > 0 && !req.CouldFill(res.Slots()) {
		return "", ""
	}
	old := req.Shown
	req.Shown = Shown{}
	req.show(&res)
	if old.Known == req.Shown.Known && slices.Equal(old.Slots, res.Slots()) && (old.Cover.Hold == "" || old.Cover.Hold == res.CoveredBy()) {
		return body, old.Cover.Hold
	}
	if recorded = req.Encode(); len(recorded) > BodyMax && Check(recorded) != nil {
		return "", ""
	}
	return recorded, ""
}

// Shows reports whether books, amends and cancels record their answers at this level.
func Shows(inForce release.Level) bool { return inForce >= fieldLevels[tagShown] }

// WantsShown reports whether a body is one of those, at this level.
func WantsShown(body string, inForce release.Level) bool { return Shows(inForce) && OpOf(body).shows() }

// Keeps reports whether a body asks to keep what it is shown.
func Keeps(body string) bool { return wishesOf(body)&wishKeep != 0 }

// RestsOnKeep reports whether a body asks to keep slots that another copy might pass over though they are free, and needs its
// record of them for nothing else. A need without fallbacks has one slot in any copy, and only a record opens the site's hold.
func RestsOnKeep(r state.Reader, body string) bool {
	var req Request
	if !Keeps(body) || req.Decode(body) != nil || len(req.Shown.Slots) == 0 {
		return false
	}
	m := merge{reader: r, req: &req}
	return slices.ContainsFunc(req.Needs, func(n Need) bool { return len(n.Else) > 0 }) && !slices.ContainsFunc(req.Shown.Slots, m.meetsOwnHold)
}
