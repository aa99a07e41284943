package judge

import (
	"slices"

	"check/record"
)

// This file has spec/changes.md, "Telling a crew". One dispatcher does all the telling, each time from the list that it has just read.

const teller = "teller"

// telling is a told, with the lists that its author read before it and the two after it. Those two may be nil.
type telling struct {
	*request
	before, untold, after *record.Call
}

func (j *judge) tellings() (all []telling) {
	var calls []*record.Call
	for _, call := range j.Calls {
		if call.Client == teller {
			calls = append(calls, call)
		}
	}
	calls = append(calls, nil, nil)
	for i, call := range calls {
		if call != nil && len(call.Writes) > 0 {
			all = append(all, telling{j.only(call.Writes[0].ID), calls[i-1], calls[i+1], calls[i+2]})
		}
	}
	return all
}

func (t telling) tells(change record.Change) bool { return slices.Contains(t.Told.Marks, change.Mark) }

// steady gives the changes of the first list that nothing but tolds can have touched until the last, all in the committed view.
func (c changes) steady(t telling) []record.Change {
	if !complete(t.before, record.GetChanges) || !complete(t.untold, record.GetUntold) || !complete(t.after, record.GetChanges) || !t.before.Final || t.after.Forgotten || t.before.Forgotten {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(t.before.Changes), func(change record.Change) bool {
		return c.world.outagesOf(change.Now...) != nil || slices.ContainsFunc(c.history(change.Booking, t.after), func(r *request) bool {
			return !c.whole(r) || last(r.entries).Commit > c.bounds[t.before].from
		}) || slices.ContainsFunc(c.tolds[change.Booking], func(o toldChange) bool {
			return o.request != t.request && o.sent() < t.after.End && (o.first() == nil || o.first().Commit > c.bounds[t.before].from)
		})
	})
}

func lists(call *record.Call, booking string) bool {
	return slices.ContainsFunc(call.Changes, func(change record.Change) bool { return change.Booking == booking })
}

func (c changes) judgeTellings() {
	toldSlots := map[string][][]record.Slot{} // By booking.
	for _, t := range c.tellings() {
		for _, change := range t.before.Changes {
			if t.tells(change) {
				toldSlots[change.Booking] = append(toldSlots[change.Booking], change.Now)
			}
		}
		for _, change := range c.steady(t) {
			id := change.Booking
			if t.tells(change) && t.first() != nil && t.first().Commit <= c.bounds[t.untold].from {
				c.expect(toldEndsNone, lists(t.after, id), "%v lacks %s, of which a dispatcher has only told", t.after, id)
				c.expect(untoldList, !lists(t.untold, id), "%v has %s, though %s told of it: %v", t.untold, id, t.ID, change)
			} else if !slices.ContainsFunc(toldSlots[id], func(slots []record.Slot) bool { return record.SameSlots(slots, change.Now) }) {
				c.expect(untoldList, lists(t.untold, id), "%v lacks %s, though nobody has told of it: %v", t.untold, id, change)
			}
		}
	}
}
