package history

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"emberline/client"
	"emberline/internal/lab/model"
)

// replayLog checks the final log against what was sent and against the booking rules, and builds the timeline.
func (c *checker) replayLog() {
	rules := model.New()
	rules.FromResults = true
	for _, r := range c.requests {
		for _, b := range r.bodies {
			rules.NoteSent(b.write)
		}
	}
	follow := func(sent *Event, logged client.Entry) {
		if rules == nil {
			return
		}
		rules.Unseen = c.unseenBy(c.requests[logged.Result.ID])
		if err := rules.Commit(logged); err != nil {
			c.fail(Rules, sent, ids(logged.Result.ID, target(cmp.Or(logged.Write, &client.Write{}))), "%v", err)
			rules = nil // it no longer follows the log
		}
	}
	refused, acceptors := refusals{}, c.acceptors()
	c.report.Commits = len(c.log)
	slices.Sort(c.expressCalls)
	for i, entry := range slices.Backward(c.log) {
		if entry.Result.Outcome != Declined {
			c.request(entry.Result.ID).commit = uint64(i + 1)
		}
	}
	for i, entry := range c.log {
		commit, result := uint64(i+1), entry.Result
		if c.report.Outcomes[result.Outcome]++; result.Outcome == Declined {
			c.replayDeclined(commit)
			follow(&Event{}, client.Entry{Commit: commit, Result: result.forModel()})
			continue
		}
		r := c.request(result.ID)
		if r.entries++; r.byPrimary() && r.entries == 1 {
			c.timeline.extend(0)
			r.firstCall = 0
			follow(&Event{}, c.replaySwitch(entry))
			continue
		}
		if len(r.bodies) == 0 {
			c.timeline.extend(0)
			c.fail(ExactlyOnce, &Event{}, ids(r.id), "commit %d is %s, which nobody sent", commit, r.id)
			continue
		}
		c.timeline.extend(r.firstCall)
		sent := &Event{At: r.firstCall}
		if r.entries > r.entriesMax() {
			c.fail(ExactlyOnce, sent, ids(r.id), "commit %d is entry %d for %s, of which only %d copies can have been stored", commit, r.entries, r.id, r.entriesMax())
		}
		if r.entries > 1 {
			c.replayLater(sent, r, commit, result)
			continue
		}
		if result.Cause == "" && !result.firstChoice() {
			c.fail(Contract, sent, ids(r.id), "commit %d is not the first choice, and has no cause: %s", commit, show(result))
		}
		// A write without an operation tells the model only that its id is taken.
		logged := client.Entry{Position: entry.Position, CommittedAt: entry.CommittedAt, Lines: entry.Lines, Write: &client.Write{ID: r.id}, Result: client.Result{Outcome: Rejected}}
		if b := c.findWinner(sent, r, result, acceptors[entry.Stream]); b != nil {
			c.judgeChange(sent, r, b, result)
			c.apply(sent, r, b.write, result)
			if !refused.repeats(r, b.write, result) {
				logged.Write, logged.By, logged.Result = b.write, &client.Author{Name: b.author, Rights: "dispatcher"}, result.forModel()
				c.asAccepted(&logged, r, b, result)
			}
		}
		follow(sent, logged)
	}
}

// unseenBy rules out the positions that were sent after a request had been answered, or that had been replaced at
// its replicas before it was sent. It returns nil unless every copy was answered.
func (c *checker) unseenBy(r *request) func(write, resource string) bool {
	if r == nil || len(r.acks) == 0 || len(r.acks) < r.copies() {
		return nil
	}
	had, answered := uint64(never), time.Duration(0)
	for _, a := range r.acks {
		had, answered = min(had, c.logOf(a.replica, a.call, a.answered)), max(answered, a.answered)
	}
	return func(write, resource string) bool {
		moved := c.request(write)
		return moved.firstCall > answered || slices.ContainsFunc(c.timeline.puts[resource], func(p put) bool { return moved.commit < p.from && p.from <= had })
	}
}

// replayDeclined takes an express copy that was left to its ordinary one. It has no id, so all that can be said
// is that as many urgent writes had been sent.
func (c *checker) replayDeclined(commit uint64) {
	n := c.report.Outcomes[Declined]
	if n > len(c.expressCalls) {
		c.timeline.extend(0)
		c.fail(ExactlyOnce, &Event{}, nil, "commit %d declines an express copy, but only %d were sent", commit, len(c.expressCalls))
		return
	}
	c.timeline.extend(c.expressCalls[n-1])
}

// refusals holds the needs that the rules have rejected since the state last changed. A search that finds
// nothing in a large fleet takes the model milliseconds, and a backlog has thousands that are alike.
type refusals map[string]bool

// repeats takes the next result of the log, and reports whether the model would only say again what it has just said.
func (f refusals) repeats(r *request, w *client.Write, result Result) bool {
	if result.Outcome != Rejected {
		clear(f)
		return false
	}
	if w.Book == nil || len(r.changes) > 0 { // a cancel may have come first, which says nothing about the needs
		return false
	}
	if keeps(w) || w.Book.Divert != nil || result.Breach != "" || result.Cause == "on_hold" {
		return false
	}
	needs := show(w.Book.Needs)
	again := f[needs]
	f[needs] = true
	return again
}

// replayLater checks an entry that is not the first under its id.
func (c *checker) replayLater(sent *Event, r *request, commit uint64, result Result) {
	r.later = append(r.later, commit)
	switch result.Outcome {
	case Duplicate:
		if r.winner != nil && r.entries-len(r.conflicts) > r.winner.entriesMax() {
			c.fail(ExactlyOnce, sent, ids(r.id), "commit %d calls a different write under %s a duplicate", commit, r.id)
		}
	case Conflict:
		r.conflicts = append(r.conflicts, commit)
		if r.winner != nil && len(r.conflicts) > r.entriesMax()-r.winner.entriesMax() {
			c.fail(ExactlyOnce, sent, ids(r.id), "commit %d calls a retry of %s a conflict", commit, r.id)
		}
	default:
		c.fail(ExactlyOnce, sent, ids(r.id), "%s took effect as commit %d and again as commit %d", r.id, r.commit, commit)
	}
}

// findWinner works out from a result which of the writes sent under its id it belongs to, because the log
// drops the writes themselves. Workloads must give the writes under one id different windows or outcomes, or
// else read the booking, which has an author and a note. Then only a rejection can fit several, and that
// changes no row whichever it was. If the booking could not be read, the replica that accepted the entry
// tells whose it is, and so from which site. It returns the write to replay, if any.
func (c *checker) findWinner(sent *Event, r *request, result Result, acceptor string) *body {
	var fitting []*body
	for _, b := range r.bodies {
		if b.copies > 0 && fits(b.write, result) && (r.made == nil || b.made(r.made)) {
			fitting = append(fitting, b)
		}
	}
	switch len(fitting) {
	case 0:
		c.fail(ExactlyOnce, sent, ids(r.id), "the first result for %s fits no write that was stored under that id: %s", r.id, show(result))
	case 1:
		r.winner = fitting[0]
	default:
		if result.Outcome != Rejected {
			// Where even that doesn't tell, the first will do, since they all ask for these slots.
			return fitting[max(0, slices.IndexFunc(fitting, func(b *body) bool { return r.mayHaveSent(b, acceptor) }))]
		}
		fitting = slices.DeleteFunc(fitting, func(b *body) bool { return !r.mayHaveSent(b, acceptor) })
		if acceptor != "" && len(fitting) == 1 && fitting[0].write.Amend != nil { // its id may serve as a version
			r.winner = fitting[0]
		}
	}
	return r.winner
}

// acceptors names the replica behind each stream of the log that has a write which was sent only once.
func (c *checker) acceptors() map[string]string {
	replicas := map[string]string{}
	for _, entry := range c.log {
		if replicas[entry.Stream] != "" {
			continue
		}
		if r := c.request(entry.Result.ID); r.copies() == 1 && len(r.acks) == 1 {
			replicas[entry.Stream] = r.acks[0].replica
		}
	}
	return replicas
}

// mayHaveSent reports whether the replica acknowledged b, or a copy of b got no answer.
func (r *request) mayHaveSent(b *body, replica string) bool {
	return b.acks < b.copies || slices.ContainsFunc(r.acks, func(a ack) bool { return a.body == b && a.replica == replica })
}

// made reports whether b can be the write that made a booking.
func (b *body) made(booking *Booking) bool {
	return b.write.Book != nil && b.write.Book.Note == booking.Note && (b.author == "" || b.author == booking.By)
}

func fits(w *client.Write, result Result) bool {
	needs := needsOf(w)
	switch result.Outcome {
	case Applied:
		return needs == nil && len(result.Slots) == 0
	case Rejected:
		return mayReject(w, result.Cause) && len(result.Slots) == 0
	case Booked:
		return needs != nil && slices.EqualFunc(needs, result.Slots, fills)
	}
	return false
}

// mayReject reports whether a write can be rejected for this cause, given that its author may do anything.
func mayReject(w *client.Write, cause client.Cause) bool {
	switch cause {
	case client.Superseded:
		return w.Amend != nil || w.PutResource != nil || w.Move != nil || w.PutHold != nil
	case client.Changed:
		return ifVersion(w) != ""
	}
	return needsOf(w) != nil || w.Move != nil || w.PutHold != nil || w.OutOfService != nil
}

func fills(need client.Need, slot Slot) bool {
	if slot.Choice < 0 || slot.Choice > len(need.Else) || slot.Choice == 0 && slot.Resource != need.Resource {
		return false
	}
	var shift Minute
	if slot.Choice > 0 {
		f := need.Else[slot.Choice-1]
		shift = Minute(f.ShiftMinutes)
		if got := slot.Start - MinuteOf(need.Start); f.UntilMinutes != 0 && got%shift == 0 && 1 <= got/shift && got/shift <= Minute(f.UntilMinutes)/shift {
			shift = got
		}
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
func (c *checker) apply(sent *Event, r *request, w *client.Write, result Result) {
	booking := c.request(cmp.Or(target(w), r.id))
	switch {
	case result.Outcome == Rejected:
	case w.Cancel != nil && len(booking.versions) > 0:
		if !booking.versionAt(r.commit).diverted {
			c.timeline.revise(booking, version{from: r.commit, id: r.id, cancelled: true})
		}
	case result.Outcome != Booked:
		c.applyToFleet(r, w)
	default:
		if w.Book != nil {
			c.divert(r, w.Book.Divert, result.Slots)
		}
		if other := c.timeline.revise(booking, version{from: r.commit, id: r.id, slots: result.Slots}); other != nil {
			c.fail(NoDoubleBook, sent, ids(r.id, other.id), "commit %d gives %s a slot that %s holds: %s", r.commit, booking.id, other.id, show(result))
		}
	}
}

// divert ends those of the named bookings that are in the way. Any other that is would be a double booking.
func (c *checker) divert(r *request, named []string, granted []Slot) {
	for _, id := range named {
		if loser := c.request(id); clash(loser.versionAt(r.commit).slots, granted) {
			c.timeline.revise(loser, version{from: r.commit, id: r.id, cancelled: true, diverted: true})
			c.report.Met["diverted booking"]++
		}
	}
}

func (r Result) firstChoice() bool {
	return r.Outcome != Rejected && !slices.ContainsFunc(r.Slots, func(s Slot) bool { return s.Choice > 0 })
}

func (r Result) forModel() client.Result {
	out := client.Result{ID: r.ID, Commit: r.Commit, Outcome: client.Outcome(r.Outcome), Cause: r.Cause}
	for _, s := range r.Slots {
		out.Slots = append(out.Slots, client.Slot{Resource: s.Resource, Start: s.Start.Time(), End: s.End.Time(), Choice: s.Choice})
	}
	return out
}

// alike compares a write or a resource as sent with a replica's account of it, whose degrees have seven decimals.
func alike[T any](sent, logged *T) bool {
	return reflect.DeepEqual(sent, logged) || gocmp.Equal(sent, logged, cmpopts.EquateEmpty(), cmpopts.EquateApprox(0, 1e-7))
}
