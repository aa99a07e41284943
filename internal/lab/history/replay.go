package history

import (
	"cmp"
	"reflect"
	"slices"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"emberline/client"
	"emberline/internal/lab/model"
)

// replayLog checks the final log against what was sent and against the booking rules, and builds the timeline.
func (c *checker) replayLog() {
	rules := model.New()
	c.report.Commits = len(c.log)
	for i, entry := range c.log {
		commit, result := uint64(i+1), entry.Result
		r := c.request(result.ID)
		c.report.Outcomes[result.Outcome]++
		if r.entries++; r.entries == 1 {
			r.commit = commit
		}
		if len(r.bodies) == 0 {
			c.timeline.extend(0)
			c.fail(ExactlyOnce, &Event{}, ids(r.id), "commit %d is %s, which nobody sent", commit, r.id)
			continue
		}
		c.timeline.extend(r.firstCall)
		sent := &Event{At: r.firstCall}
		if r.entries > r.copies() {
			c.fail(ExactlyOnce, sent, ids(r.id), "commit %d is entry %d for %s, of which only %d copies can have been stored", commit, r.entries, r.id, r.copies())
		}
		if r.entries > 1 {
			c.replayLater(sent, r, commit, result)
			continue
		}
		if !c.findWinner(sent, r, result) {
			continue
		}
		c.apply(sent, r, result)
		if rules == nil {
			continue
		}
		logged := client.Entry{Position: entry.Position, After: entry.After, Write: r.winner.write, Result: result.forModel()}
		if err := rules.Commit(logged); err != nil {
			c.fail(Rules, sent, ids(r.id, target(r.winner.write)), "%v", err)
			rules = nil // it no longer follows the log
		}
	}
}

// replayLater checks an entry that is not the first under its id.
func (c *checker) replayLater(sent *Event, r *request, commit uint64, result Result) {
	switch result.Outcome {
	case Duplicate:
		if r.winner != nil && r.entries-len(r.conflicts) > r.winner.copies {
			c.fail(ExactlyOnce, sent, ids(r.id), "commit %d calls a different write under %s a duplicate", commit, r.id)
		}
	case Conflict:
		r.conflicts = append(r.conflicts, commit)
		if r.winner != nil && len(r.conflicts) > r.copies()-r.winner.copies {
			c.fail(ExactlyOnce, sent, ids(r.id), "commit %d calls a retry of %s a conflict", commit, r.id)
		}
	default:
		c.fail(ExactlyOnce, sent, ids(r.id), "%s took effect as commit %d and again as commit %d", r.id, r.commit, commit)
	}
}

// findWinner works out from a result which of the writes sent under its id it belongs to, because the log
// drops the writes themselves. Workloads must give the writes under one id different windows or outcomes.
// Then only a rejection can fit several, and that changes nothing whichever it was.
func (c *checker) findWinner(sent *Event, r *request, result Result) bool {
	var fitting []*body
	for _, b := range r.bodies {
		if b.copies > 0 && fits(b.write, result) {
			fitting = append(fitting, b)
		}
	}
	switch len(fitting) {
	case 0:
		c.fail(ExactlyOnce, sent, ids(r.id), "the first result for %s fits no write that was stored under that id: %s", r.id, show(result))
	case 1:
		r.winner = fitting[0]
	}
	return r.winner != nil
}

func fits(w *client.Write, result Result) bool {
	needs := needsOf(w)
	switch result.Outcome {
	case Applied:
		return needs == nil && len(result.Slots) == 0
	case Rejected:
		return (needs != nil || result.Cause == client.Superseded || result.Cause == client.Changed) && len(result.Slots) == 0
	case Booked:
		return needs != nil && slices.EqualFunc(needs, result.Slots, fills)
	}
	return false
}

func fills(need client.Need, slot Slot) bool {
	if slot.Choice < 0 || slot.Choice > len(need.Else) {
		return false
	}
	var shift Minute
	if slot.Choice > 0 {
		shift = Minute(need.Else[slot.Choice-1].ShiftMinutes)
	}
	return slot.Window == Window{MinuteOf(need.Start) + shift, MinuteOf(need.End) + shift}
}

func needsOf(w *client.Write) []client.Need {
	switch {
	case w.Book != nil:
		return w.Book.Needs
	case w.Amend != nil:
		return w.Amend.Needs
	}
	return nil
}

// apply puts a recorded result on the timeline, right or wrong.
func (c *checker) apply(sent *Event, r *request, result Result) {
	w := r.winner.write
	booking := c.request(cmp.Or(target(w), r.id))
	switch {
	case result.Outcome == Rejected:
	case w.PutResource != nil:
		if _, known := c.timeline.enlisted[w.PutResource.ID]; !known {
			c.timeline.enlisted[w.PutResource.ID] = r.commit
		}
	case w.Cancel != nil && len(booking.versions) > 0:
		c.timeline.revise(booking, version{from: r.commit, cancelled: true})
	case result.Outcome == Booked:
		if other := c.timeline.revise(booking, version{from: r.commit, slots: result.Slots}); other != nil {
			c.fail(NoDoubleBook, sent, ids(r.id, other.id), "commit %d gives %s a slot that %s holds: %s", r.commit, booking.id, other.id, show(result))
		}
	}
}

func (r Result) forModel() client.Result {
	out := client.Result{ID: r.ID, Commit: r.Commit, Outcome: client.Outcome(r.Outcome), Cause: r.Cause}
	for _, s := range r.Slots {
		out.Slots = append(out.Slots, client.Slot{Resource: s.Resource, Start: s.Start.Time(), End: s.End.Time(), Choice: s.Choice})
	}
	return out
}

// sameWrite compares a write as sent with the log's account of it, whose degrees have seven decimals.
func sameWrite(sent, logged *client.Write) bool {
	return reflect.DeepEqual(sent, logged) || gocmp.Equal(sent, logged, cmpopts.EquateEmpty(), cmpopts.EquateApprox(0, 1e-7))
}
