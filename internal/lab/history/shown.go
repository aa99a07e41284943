package history

import (
	"slices"
	"time"

	"emberline/client"
)

// Keep and holds depend on where a write was accepted, and on what it was first answered. The judge
// takes both from the record, and not from the log's own account of them.

// sites follows where each replica stands, while the record is first read.
type sites map[string]stay

type stay struct {
	site, before string
	since        time.Duration
}

func (s sites) learnStatus(replica, site string) {
	if s[replica].site == "" {
		s[replica] = stay{site: site}
	}
}

func (s sites) learnMove(at time.Duration, f *Fault) {
	s[f.Replica] = stay{f.Detail, s[f.Replica].site, at}
}

// addTo adds the sites in which a replica may have taken op.
func (s sites) addTo(list []string, op *Op) []string {
	stay := s[op.Replica]
	if op.Call < stay.since {
		list = append(list, stay.before)
	}
	if !slices.Contains(list, stay.site) {
		list = append(list, stay.site)
	}
	return list
}

// holds follows them along the log.
type holds struct {
	sites    map[string]string   // by resource: whose it was last
	openings map[string][]uint64 // by hold: the commits that put it or stood it down
}

func (h holds) put(commit uint64, op *client.PutHold) {
	h.openings[op.ID] = append(h.openings[op.ID], commit)
	for _, resource := range op.Resources {
		h.sites[resource] = op.Site
	}
}

// openedBy returns the oldest opening of a hold that a replica with this commit can have relied on.
func (h holds) openedBy(id string, commit uint64) (opened uint64) {
	for _, each := range h.openings[id] {
		if opened == 0 || each <= commit {
			opened = each
		}
	}
	return opened
}

// asAccepted fills in an entry's site and what it was shown. If the record doesn't tell, because an answer
// was lost or there are several copies, the write is taken to have been shown what it got.
func (c *checker) asAccepted(logged *client.Entry, r *request, b *body, result Result) {
	if len(b.sites) == 1 {
		logged.Site = b.sites[0]
	}
	for _, slot := range result.Slots {
		if site := c.holds.sites[slot.Resource]; site != "" && slices.Contains(b.sites, site) {
			logged.Site = site
		}
	}
	if needsOf(b.write) == nil {
		return
	}
	if r.copies() != 1 || len(r.acks) != 1 || r.acks[0].shown == nil || len(b.sites) != 1 {
		logged.Shown = &client.Shown{Outcome: client.Outcome(result.Outcome), Slots: result.forModel().Slots}
		if r.mayStand(b, result) && !c.triedAgain(r) {
			logged.Shown.Stands, logged.Shown.Cause = true, result.Cause
		} else if result.Outcome == Rejected {
			logged.Shown.Outcome = "" // it may have been shown slots, and so be lost
		}
		return
	}
	a := r.acks[0]
	logged.Shown = &client.Shown{Outcome: client.Outcome(a.shown.Outcome), Slots: a.shown.forModel().Slots, CoveredBy: a.shown.CoveredBy}
	if logged.Result.Breach = result.Breach; result.Breach == client.BreachReleased {
		logged.Shown.HoldOpened = c.holds.openedBy(a.shown.CoveredBy, c.logOf(a.replica, a.call, a.answered))
	}
	switch {
	case stands(b.write, a.shown):
		logged.Shown.Stands, logged.Shown.Cause = true, a.shown.Cause
		c.report.Met["refusal that stood"]++
	case keeps(b.write) && a.shown.Outcome == Booked:
		c.report.Met["keep"]++
	}
}

// stands reports whether an answer for which the client did not wait is a refusal that the write must commit as.
func stands(w *client.Write, answer *Result) bool {
	return keeps(w) && answer != nil && answer.Outcome == Rejected && answer.Cause != client.Past
}

// mayStand reports whether a result can be the refusal that some copy of b was answered with.
func (r *request) mayStand(b *body, result Result) bool {
	return stands(b.write, &result) && (b.unheard > 0 || slices.ContainsFunc(r.acks, func(a ack) bool {
		return a.body == b && stands(b.write, a.shown) && a.shown.Cause == result.Cause
	}))
}

// triedAgain reports whether the log has looked for slots for an amend of a book that it had rejected.
// Only a book that was shown slots is followed so.
func (c *checker) triedAgain(book *request) bool {
	return slices.ContainsFunc(book.changes, func(amend *request) bool {
		b := amend.bodies[0]
		if b.write.Amend == nil || amend.commit == never || amend.commit < book.commit {
			return false
		}
		result := c.log[amend.commit-1].Result
		return result.Outcome == Booked || result.unfilled() && !amend.mayStand(b, result)
	})
}

func keeps(w *client.Write) bool {
	return w.Book != nil && w.Book.Keep != nil && *w.Book.Keep || w.Amend != nil && w.Amend.Keep != nil && *w.Amend.Keep
}

// replaySwitch takes a write of the primary's own, and returns it as the model needs it.
func (c *checker) replaySwitch(entry Entry) client.Entry {
	logged := client.Entry{Position: entry.Position, Write: &client.Write{ID: entry.Result.ID, SwitchHold: entry.Switched}, Result: entry.Result.forModel()}
	switch op := entry.Switched; {
	case op == nil:
		logged.Result = client.Result{Outcome: Rejected}
	case op.InForce:
		c.report.Met["hold came into force"]++
	default:
		c.report.Met["hold stood down"]++
		c.holds.openings[op.ID] = append(c.holds.openings[op.ID], entry.Commit)
	}
	return logged
}

var breaches = []client.Cause{
	client.BreachDiverted, client.BreachReleased, client.BreachSameSite, client.BreachEdited, client.BreachGap,
	client.BreachRetried, "token_revoked", "replica_revoked",
}

// judgeCover takes a tentative result from any route. If it is covered, it must commit as it is, or else
// name one of the causes. Whether the log bears that cause out is for the model to say.
func (c *checker) judgeCover(e *Event, r *request, got Result) {
	if got.CoveredBy == "" || r.commit == never || len(r.bodies) > 1 {
		return
	}
	switch final := c.log[r.commit-1].Result; {
	case sameSlots(got.Slots, final.Slots):
		c.report.Met["covered result"]++
	case slices.Contains(breaches, final.Breach):
		c.report.Met["covered result, broken by "+string(final.Breach)]++
	case slices.ContainsFunc(r.later, func(commit uint64) bool { return slices.Contains(breaches, c.log[commit-1].Result.Breach) }):
		c.report.Met["covered result, broken by another copy"]++
	default:
		c.fail(Covered, e, ids(r.id), "%s showed %s, but the final log has %s and names no breach", e.Op.Replica, show(got), show(final))
	}
}

func sameSlots(a, b []Slot) bool {
	return slices.EqualFunc(a, b, func(a, b Slot) bool { return a.Resource == b.Resource && a.Window == b.Window })
}

func clash(a, b []Slot) bool {
	return slices.ContainsFunc(a, func(a Slot) bool {
		return slices.ContainsFunc(b, func(b Slot) bool { return a.Resource == b.Resource && a.overlaps(b.Window) })
	})
}
