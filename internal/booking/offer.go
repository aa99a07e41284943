package booking

import (
	"cmp"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/changes"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// The answer that a write is given is the one that its copy records. This file is what the accepting replica does for that.

// A Setting is what an answer depends on besides the view.
type Setting struct {
	Reach    Reach
	MayCover bool // nothing suggests an earlier copy that the view lacks
	SharedID bool // another name could take the id, and with it a covered write's place
	Waits    bool // the client waits for the final result, so a refusal is not its last word
	// Entitled reports whether a hold will wait for a cover that this replica gives. If it is nil, any will.
	Entitled func(*state.Hold) bool
	// SiteOf returns the site of the waiting write with an id, or "". It may be nil.
	SiteOf func(id string) string
	// Heard names the session's earlier answers about a booking. It is nil unless the view may lack some.
	Heard func(author, booking string) []bayou.Name
	// Committed is the state under the view, if that is known.
	Committed state.Reader

	// These are set if the view has the id: its result there, and the copy that has got it if that is at hand.
	First     string
	FirstCopy *bayou.Write
}

// Offer answers a request that is about to be accepted under a name, on a view that has all the writes before it.
// It fills in what the copy records, and returns the result that Decide gives for that copy. If the view has the id,
// the answer is s.First instead. If the write must be answered as pending, the result is empty.
func (rs *Rules) Offer(view state.Reader, name bayou.Name, id string, req *Request, s Setting) (result string, work int) {
	req.setAnswer(Shown{})
	req.Replaces, req.AnswerOf = changes.Scope{}, schema.Position{}
	req.situate(view, uint64(name.Stream))
	req.locate(view)
	req.addNextHint(rs.Level(view))
	req.keepsPast = rs.Level(view) >= PastLevel
	if req.Ticketed && req.Shown.Pending && req.Keep { // the first copy may decide the id, and would keep no answer
		req.Pend(view)
		return "", 0
	}
	if _, taken := view.Lookup(id); taken {
		return req.offerAgain(view, name, id, s), 0
	}
	w, res := &rs.offered, &rs.answer
	*w = bayou.Write{Name: name, ID: id, Body: req.Encode()}
	if !req.Op.shows() {
		return rs.Decide(view, w)
	}

	setting := offer{choosing: true, reach: s.Reach}
	if !req.Ticketed {
		rs.merge.offer = setting
	}
	result, work = rs.Decide(view, w)
	rs.merge.offer = offer{}
	if res.Decode(result) != nil || res.Outcome.Repeats() || res.Cause == schema.CauseAboveLevel || res.Cause == schema.CauseForgotten ||
		MayRepeatArchived(view, id, res.Cause) || s.outsiderInTheWay(view, req, res) || !req.record(view, name, res, s) {
		req.Pend(view)
		return "", work
	}
	holds := len(req.Needs) > 0 && view.HoldCount() > 0
	if holds && s.MayCover && !req.Ticketed {
		cover := setting.coverFor(view, req, s.Entitled)
		if req.Uncoverable = cover.Hold != "" && s.SharedID; !req.Uncoverable {
			req.Shown.Cover = cover
		}
	}

	// The rules fill the needs otherwise only if they now go by what was shown. If not, that work is done.
	rs.merge.repeats = req.Op != Plan && !holds && (req.Ticketed || !req.Keep || res.Outcome != schema.Booked)
	w.Body = req.Encode()
	result, again := rs.Decide(view, w)
	if rs.merge.repeats = false; res.Decode(result) != nil || !req.isAnsweredWith(res) {
		req.Pend(view) // as when a slot in the hold has left a later need without one
		return "", work + again
	}
	if res.Outcome == schema.Rejected && !req.Ticketed && !req.Shown.Stands && req.record(view, name, res, s) && req.Shown.Stands {
		w.Body = req.Encode() // without its own hold it has failed for another cause, which stands
		result, _ = rs.Decide(view, w)
	}
	return result, work + again
}

// OfferedBody returns the encoded request, after an Offer that has given a result to a new id.
func (rs *Rules) OfferedBody() string { return rs.offered.Body }

// offerAgain answers a copy whose id the view has.
func (r *Request) offerAgain(view state.Reader, name bayou.Name, id string, s Setting) (result string) {
	var first schema.Result
	if !r.Op.shows() {
		return s.First
	} else if first.Decode(s.First) != nil || !r.record(view, name, &first, s) {
		r.Pend(view)
		return ""
	}
	if r.Op == Plan {
		earlier, _ := r.sameAnswers(view, &first, s.FirstCopy)
		r.editSteps(func(s *Step) {
			if name := earlier[cmp.Or(s.Booking, s.ID)]; name.Seq != 0 {
				s.AnswerOf, s.Replaces = name, changes.Scope{}
			}
		})
	} else if earlier, ok := r.sameAnswer(view, id, &first, s.FirstCopy); ok {
		r.AnswerOf, r.Replaces = earlier, changes.Scope{}
	}
	return s.First
}

// HasAnswered reports whether to answer a retry with the result that its id has in the view would only repeat an open answer.
func HasAnswered(view state.Reader, id string, req *Request, s Setting) bool {
	var first schema.Result
	if first.Decode(s.First) != nil {
		return false
	} else if req.Op == Plan {
		_, all := req.sameAnswers(view, &first, s.FirstCopy)
		return all
	}
	_, ok := req.sameAnswer(view, id, &first, s.FirstCopy)
	return ok || !req.Op.shows()
}

// sameAnswer returns the name of an open answer to the request that says what a result does.
func (r *Request) sameAnswer(view state.Reader, id string, res *schema.Result, firstCopy *bayou.Write) (name schema.Position, ok bool) {
	answer := shownOf(r.Op, res)
	says, slots := r.says(&answer)
	n := view.Notice(cmp.Or(r.Booking, id), r.By.Name)
	for _, a := range n.Answers {
		if (r.Op == Book && a.OfBook || r.Op != Book && a.Request == schema.NameHash(id)) && a.Says == says && schema.SameSlots(a.Slots, slots) && a.Seq != 0 {
			return a.Position, true
		}
	}

	// No notice has the answer of a write that changed nothing, or that was about somebody else's booking.
	var copied Request
	owner := view.Standing(n.Booking).Owner
	unrecorded := says == schema.SaysNoEffect || owner != "" && owner != r.By.Name
	if unrecorded && firstCopy != nil && copied.Decode(firstCopy.Body) == nil && copied.Answer().is(r.Op, res) {
		return cmp.Or(copied.AnswerOf, positionOf(firstCopy.Name)), true
	}
	return name, false
}

// situate notes what a view says of the bookings that a request names.
func (r *Request) situate(view state.Reader, stream uint64) {
	r.editSteps(func(s *Step) { s.situate(view, stream) })
	if r.Op.IsStep() && r.Op != Book {
		row, _ := view.Row(r.Booking)
		r.OfAnother, r.Revives = row.Owner != "" && row.Owner != r.By.Name, row.Status == schema.StatusLost && r.Op != Cancel
	}
	r.Outdated = nil
	for i := range r.Marks {
		if m := &r.Marks[i]; r.Op == Seen && stream != 0 && m.IsOutdated(view, stream, view.Notice(m.Booking, r.By.Name)) {
			r.Outdated = append(r.Outdated, i)
		}
	}
}

// record makes a result this copy's answer, if the request could have got it.
func (r *Request) record(view state.Reader, name bayou.Name, res *schema.Result, s Setting) bool {
	answer := shownOf(r.Op, res)
	if len(r.Needs) > 0 && len(answer.Slots) > 0 {
		if !r.CouldFill(answer.Slots) {
			return false
		}
		answer.Cause, answer.At = res.Cause, r.cutOf(answer.Slots)
	}
	if (r.Op == Amend || r.Op == Release) && len(answer.Slots) == 0 {
		if row, _ := view.Row(r.Booking); row.IsDisplaced() {
			return false
		}
	}
	if (r.Op.books() || r.Op == Plan) && res.Outcome == schema.Rejected && r.Keep && !s.Waits && mayStand(res.Cause) {
		answer.Stands, answer.Cause, answer.Need = true, res.Cause, max(res.Need, res.FailedStep())
	}
	if r.keepsPast && r.Booking != "" && s.Committed != nil {
		answer.Unsettled = r.unsettled(view, s.Committed)
	}
	if r.setAnswer(answer); r.Op == Plan {
		return r.recordSteps(view, name, res, Setting{Waits: true, Heard: s.Heard, Committed: s.Committed}) // only the plan's refusal stands
	}
	if r.Replaces = (changes.Scope{}); r.Op != Book && answer.granted(r.Op) {
		open := view.Notice(r.Booking, r.By.Name).Answers
		if len(answer.Slots) > 0 {
			open = slices.DeleteFunc(open, changes.IsOfLabels)
		}
		// The head is higher than need be, but is the same for a whole backlog and so costs the link nothing.
		if r.Replaces = changes.ScopeOf(open, view.Head(), uint64(name.Stream)); r.Replaces.Through != 0 {
			r.Replaces.Through = view.Head()
		}
		if s.Heard != nil {
			for _, earlier := range s.Heard(r.By.Name, r.Booking) {
				if p := positionOf(earlier); p.Seq > view.Passed(p.Stream) {
					r.Replaces.Add(p)
				}
			}
		}
	}
	return true
}

// Pend records that the request is answered as pending. It may follow an Offer that is taken back.
func (r *Request) Pend(committed state.Reader) {
	r.locate(committed)
	if r.situate(committed, 0); r.Op.shows() {
		r.setAnswer(Shown{Pending: true})
	}
	r.Replaces, r.AnswerOf, r.Revives = changes.Scope{}, schema.Position{}, false
	r.editSteps(func(s *Step) { s.Pend(committed) })
}

// setAnswer leaves the steps of a plan rejected, or pending.
func (r *Request) setAnswer(answer Shown) {
	r.editSteps(func(s *Step) {
		s.setAnswer(Shown{Pending: answer.Pending, Known: !answer.Pending})
		s.Replaces, s.AnswerOf = changes.Scope{}, schema.Position{}
	})
	if r.Ticketed {
		r.Again = Shown{Pending: answer.Pending, Known: answer.Known, Slots: answer.Slots}
	} else {
		r.Shown = answer
	}
}

// RestsOnKeep reports whether a request asks to keep slots that another copy might pass over though they are free, and needs its
// record of them for nothing else. A need without fallbacks has one slot in any copy, and only a record opens the site's hold.
// It is also true of a refusal, which can stand only if this copy decides the id.
func (r *Request) RestsOnKeep(view state.Reader) bool {
	if r.Shown.Known && len(r.Shown.Slots) == 0 && (r.Op.books() || r.Op == Plan) {
		return r.Keep && !r.Ticketed
	}
	if r.Op == Plan {
		return r.planRestsOnKeep(view)
	}
	m := merge{reader: view, req: r}
	return r.Keep && !r.Ticketed && len(r.Shown.Slots) > 0 &&
		slices.ContainsFunc(r.Needs, func(n Need) bool { return len(n.Else) > 0 }) && !slices.ContainsFunc(r.Shown.Slots, m.meetsOwnHold)
}
