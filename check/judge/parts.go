package judge

import (
	"cmp"
	"slices"

	"check/record"
)

// This file has the part of spec/requests.md that lists the time which an amend was shown and has lost, while its booking stands.

// noteCutShort is for a plan that has taken effect. If it has only amended a booking to part of the time that another step was shown, that step has lost the rest.
func (j *judge) noteCutShort(e *entry) {
	done := slices.DeleteFunc(slices.Clone(e.steps), func(step *entry) bool { return !step.tookEffect() })
	if len(done) != 1 || done[0].request.Amend == nil || done[0].request.Needs() == nil {
		return
	}
	for _, step := range e.steps {
		beyond := func(n record.Slot) bool {
			return !slices.ContainsFunc(firstChoices(step.request.Needs()), func(o record.Slot) bool { return o.Start <= n.Start && n.End <= o.End })
		}
		if step.Result.Outcome == "rejected" && step.request.Booking() == done[0].request.Booking() && !slices.ContainsFunc(firstChoices(done[0].request.Needs()), beyond) {
			s := speech{ruling: &ruling{world: j.world, entry: step, owners: j.owners}}
			s.editPart("not_chosen")
		}
	}
}

// editPart follows an edit of a booking, and says whether it has left such a part.
func (s *speech) editPart(cause string) bool {
	r, b := s.request, s.bookings[s.request.Booking()]
	if b == nil || r.Amend != nil && r.Needs() == nil || r.rights == "crew" && r.author != cmp.Or(b.at(s.Commit-1), b.now()).owner {
		return false
	}
	shown := s.Write == nil || s.Shown != nil && len(s.Shown.Slots) > 0
	lost := r.Amend != nil && !s.tookEffect() && (slices.Contains(wantOfSlots, cause) || cause == "not_chosen") && shown && b.now().status == "active"
	if !s.tookEffect() && !lost {
		return false
	}
	s.unsure = s.unsure || lost && s.Write == nil
	for _, part := range slices.Backward(b.parts) {
		outdated := countedBefore(r, part.request)
		if lost && outdated && part.Write != nil {
			return false
		}
		key, rest := s.requestOf(part.request.ID, s.Commit-1), []*want(nil)
		for _, x := range s.openWants(key) {
			left := *x
			switch own := r.author == part.part.owner || r.author == part.request.author; {
			case x.booking != part.request.ID:
			case r.Release != nil:
				left.needs = before(x.needs, s.cut(s.entry))
			case r.Amend != nil && !lost && (outdated || !own):
				left.needs = without(x.needs, b.now().slots)
			default:
				left.needs = nil
			}
			rest = append(rest, &left)
		}
		if s.setWants(key, rest...); !part.mayLackPart {
			break
		}
		s.unsure = true // It is the last only if the one after it has left none.
	}
	if !lost {
		return false
	}
	wanted := firstChoices(r.Needs())
	needs := without(from(wanted, max(record.MinuteOf(s.CommittedAt), s.archived(forever))), b.now().slots)
	for _, other := range without(b.now().slots, wanted) {
		var rest []record.Slot
		for _, n := range needs {
			rest = append(rest, without([]record.Slot{n}, []record.Slot{{Resource: n.Resource, Window: other.Window}})...)
		}
		needs = rest
	}
	if len(needs) > 0 {
		s.part, s.mayLackPart, b.parts = new(b.now().labels), s.unsure, append(b.parts, s.entry)
		s.setWants(ownedKey{keyOf(s.part.incident, r.ID), s.part.owner}, &want{booking: r.ID, needs: needs, cause: cause, urgent: s.Urgent})
	}
	return len(needs) > 0
}
