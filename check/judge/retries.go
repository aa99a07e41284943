package judge

import (
	"slices"

	"check/record"
)

// This file holds a write to the first answer that its client really got, and not to what the log says that it was shown.

// firstAnswer gives the tentative answer to a request's first sending, if every other copy must be decided by that.
func (r *request) firstAnswer() *record.Result {
	answer := r.sends[0].result
	if answer == nil || answer.Committed() || answer.Outcome == "conflict" || slices.ContainsFunc(r.sends[1:], func(s send) bool { return !s.ticketed && !s.inToken }) {
		return nil
	}
	return answer
}

// judgeTickets sees that the copies of a write which was sent again with its ticket are all decided alike.
func (j *judge) judgeTickets(r *request) {
	answer := r.firstAnswer()
	if answer == nil || answer.Ticket == "" || len(r.sends) == 1 || j.only(r.ID) == nil {
		return
	}
	site := j.replicas[r.sends[0].Replica].Site
	late, slots := r.lateRetries(), answer.Slots
	for _, step := range answer.Steps {
		slots = slices.Concat(slots, step.Slots)
	}
	for _, e := range r.entries {
		if e.Write == nil {
			continue
		}
		inHold := slices.ContainsFunc(slots, func(s record.Slot) bool { // Elsewhere the site decides nothing.
			return j.world.heldFor(site, s, e.Commit) && j.world.heldFor(site, s, j.statusAt(r.sends[0].Replica, r.sent()).Commit)
		})
		shown := r.Booking() == "" && r.Plan == nil || e.Shown != nil && (sameOutcome(*e.Shown, *answer) && e.Shown.CoveredBy == answer.CoveredBy || answer.Pending() && r.sends[0].Wait)
		alike := shown && (e.Site == site || !inHold) && (r.first().Write == nil || slices.Equal(j.ownLines(e), j.ownLines(r.first())))
		if i := slices.IndexFunc(late, func(s send) bool { return e.Site == j.replicas[s.Replica].Site && s.mayIgnoreTicket(e) }); !alike && i >= 0 && e != r.first() {
			late = slices.Delete(late, i, i+1) // A retry of what has committed decides nothing.
			continue
		}
		j.expect(tickets, alike,
			"%v was answered %v, and every retry had that ticket. Commit %d was shown %v at %s with the lines %v, and the first entry has %v",
			r.sends[0].Call, *answer, e.Commit, e.Shown, e.Site, e.Lines, r.first().Lines)
	}
}

// lateRetries gives those that a replica may have taken after the request's commit, once for each copy that they can have left.
func (r *request) lateRetries() (late []send) {
	for _, s := range r.sends[1:] {
		if r.first() == nil || s.End <= r.first().sent || !s.stored() {
			continue
		}
		late = append(late, s)
		if s.express() {
			late = append(late, s)
		}
	}
	return late
}

// mayIgnoreTicket says whether such a retry can have left this entry. A replica that knows of the commit gives no tentative result.
// One that doesn't is behind any session whose token has dropped the ticket.
func (s send) mayIgnoreTicket(e *entry) bool {
	untold := s.result == nil || s.result.Pending() || s.result.Committed()
	return untold && (e.Shown == nil || e.Shown.Pending()) || !s.ticketed && s.StaleOK && (s.Stale || s.result == nil)
}

func (s send) refusalStands(r *request) bool {
	return r.Keeps() && !s.Wait && s.result != nil && s.result.Outcome == "rejected" && s.result.Cause != "past"
}

// judgeRefusal sees that a refusal stands if the crew was given one, and only if it may have been.
func (j *judge) judgeRefusal(d *ruling) {
	r := d.request
	outdated := d.Result.Cause == "changed" && r.Amend != nil && d.active(r.Booking()) && d.changed(d.bookings[r.Booking()].now().by)
	if answer := r.firstAnswer(); answer != nil && r.sends[0].refusalStands(r) && j.only(r.ID) != nil {
		j.expect(refusals, d.Result.Outcome == "rejected" && (d.Result.Cause == answer.Cause || d.late() || outdated), "%v has keep and was answered %v, but it is %v", r.sends[0].Call, *answer, d.Result)
	}
	if d.stands() {
		given := slices.ContainsFunc(r.sends, func(s send) bool { return s.refusalStands(r) || r.Keeps() && !s.Wait && s.result == nil })
		j.expect(refusals, given && d.Shown.Cause != "past" && (d.Result.Cause == d.Shown.Cause || d.late() || outdated),
			"%v is %v, by the refusal %v, which no client that went on to something else was given", r.sends[0].Call, d.Result, d.Shown)
	}
}

// judgeKeep sees that a write gets the slots of its first real answer, if those are free.
// Where two replicas have each taken it for new, only one answer can be kept, and judgeOpenAnswers sees that the crew is told.
func (j *judge) judgeKeep(d *ruling) {
	r := d.request
	if !r.Keeps() || r.Needs() == nil || j.unclear[r.ID] || d.barred() || d.filled() || r.Amend != nil && d.sets&slotsPart == 0 {
		return
	}
	answer := r.firstAnswer()
	if answer == nil || answer.Pending() {
		answer = j.answerOfOneDisk(r)
	}
	if answer == nil || answer.Outcome != "booked" || !d.canKeep(d.choicesIn(answer.Slots)) {
		return
	}
	p := kept
	if r.sends[0].result.Pending() || d.Shown != nil && d.Shown.Pending() {
		p = keptRetry
	}
	same := record.SameSlots(answer.Slots, d.Result.Slots)
	if r.Amend != nil {
		same = d.among(d.bounded([]record.Result{d.booked(d.choicesIn(answer.Slots))}))
	}
	j.expect(p, same,
		"%v has keep and was answered %v, which was still free, but it is %v", r.sends[0].Call, *answer, d.Result)
}

// answerOfOneDisk gives the first real answer to a request, if all went to one disk and was answered.
func (j *judge) answerOfOneDisk(r *request) (answer *record.Result) {
	for _, s := range r.sends {
		if s.result == nil || s.Replica != r.sends[0].Replica || j.faults.lostDisk(s.Replica, period{r.sent(), s.End}) {
			return nil
		}
		if answer == nil && !s.result.Pending() && !s.result.Committed() {
			answer = s.result
		}
	}
	return answer
}

const (
	// ticketsInToken is how many of a session's latest writes must have their tickets in its token.
	ticketsInToken = 30
	// roomyToken is the length up to which a token has surely lost no ticket for want of room. The documents say 1,000 bytes.
	roomyToken = 900
	// pendingInToken is how many of its latest writes with keep must stay pending, whatever the token's length.
	pendingInToken = 32
)

// markRetries notes the retries whose session token must have had the ticket of the first answer.
func (j *judge) markRetries() {
	before, after := j.countWrites(func(record.Write) bool { return true })
	for _, r := range j.requests {
		i := slices.IndexFunc(r.sends, func(s send) bool { return s.result != nil })
		for n := i + 1; i >= 0 && n < len(r.sends); n++ {
			first, s := r.sends[i], &r.sends[n]
			s.inToken = s.continues(first) && after[s.Call]-before[first.Call] <= ticketsInToken &&
				(s.TokenBytes < roomyToken || first.result.CoveredBy != "")
		}
	}
}

// judgePendingRetries looks at the writes with keep whose first answer was pending. That copy may decide the id,
// so no replica may give a tentative answer to a retry that comes with the ticket or the token.
func (j *judge) judgePendingRetries() {
	before, after := j.countWrites(record.Write.Keeps)
	for _, r := range j.requests {
		acks := r.acknowledged()
		if !r.Keeps() || len(acks) == 0 || !acks[0].result.Pending() {
			continue
		}
		for _, s := range acks[1:] {
			if s.ticketed || s.continues(acks[0]) && after[s.Call]-before[acks[0].Call] <= pendingInToken {
				j.expect(pendingAgain, s.result.Pending() || s.result.Committed() || s.result.Outcome == "conflict",
					"%v has keep and was answered pending, and its retry at %s was answered %v", acks[0].Call, s.Replica, *s.result)
			}
		}
	}
}

// continues says whether a sending had a token that descends from the answer to an earlier one.
func (s send) continues(first send) bool {
	return s.Client == first.Client && !first.NoSession && !s.NoSession && !s.FirstToken
}

// countWrites gives how many suitable writes each call's client had sent, before it and with it. A client makes one call at a time.
func (j *judge) countWrites(suits func(record.Write) bool) (before, after map[*record.Call]int) {
	sent, before, after := map[string]int{}, map[*record.Call]int{}, map[*record.Call]int{}
	for _, c := range j.Calls {
		before[c] = sent[c.Client]
		for _, w := range c.Writes {
			if suits(w) {
				sent[c.Client]++
			}
		}
		after[c] = sent[c.Client]
	}
	return before, after
}
