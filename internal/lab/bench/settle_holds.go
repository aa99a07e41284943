package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/demand"
	"emberline/internal/lab/traffic"
)

const (
	// rehearsed is how many writes the holds are planned from, as by `emberline hold suggest`.
	rehearsed = 100_000
	// heldPart of the fleet is held for each camp.
	heldPart = 6
	// reliedOnAfter is when a camp begins to rely on its hold, with a little to spare.
	reliedOnAfter = 62 * time.Second
)

// Standing says how well the returning camps' blind books and amends stood, and what that cost.
type Standing struct {
	KeepShown bool `json:"keep_shown,omitzero"`
	Held      int  `json:"held,omitzero"` // resources, for the returning camps

	BlindChangedPct      float64              `json:"blind_changed_pct"`
	BlindPendingPct      float64              `json:"blind_pending_pct"` // the part of that which was acknowledged with no result
	BlindCoveredPct      float64              `json:"blind_covered_pct"`
	CoveredBroken        map[client.Cause]int `json:"covered_broken"`
	ConnectedRejectedPct float64              `json:"connected_rejected_pct"`

	// These are of books, as they committed.
	BlindRejectedPct        float64 `json:"blind_rejected_pct"`
	BlindFirstChoicePct     float64 `json:"blind_first_choice_pct"`
	ConnectedFirstChoicePct float64 `json:"connected_first_choice_pct"`
	// IdlePct is how much of the season those resources end up without a booking. Without
	// holds it is of the ones that would have been held.
	IdlePct float64 `json:"hold_idle_pct"`
}

// planHolds works out each camp's hold from other traffic than the run's, and with --holds makes them.
func (s *absenceRun) planHolds(ctx context.Context) error {
	var tally demand.Tally
	for i, camp := range s.camps {
		rehearsal := s.world.Rehearsal(i)
		for range int(rehearsed * s.world.CampShare(i)) {
			tally.Add(client.Entry{Site: camp, Write: new(rehearsal.Next())})
		}
	}
	var puts []client.Write
	s.holds = map[string]*client.PutHold{}
	for _, camp := range s.camps {
		s.holds[camp] = &client.PutHold{
			ID: "for-" + camp, Site: camp, Resources: demand.Resources(tally.Suggest(camp, len(s.world.Fleet())/heldPart)),
			Start: traffic.SeasonStart.AddDate(0, 0, -1), End: traffic.SeasonStart.AddDate(0, 0, s.size.days+1), When: client.CutOff,
		}
		puts = append(puts, client.Write{ID: "plan-" + camp, PutHold: s.holds[camp]})
	}
	if s.ledger.keepShown = s.variant.KeepShown || s.variant.Holds; !s.variant.Holds {
		return nil
	}
	for _, r := range s.replicas {
		for _, sender := range r.senders {
			sender.requests.Name += ".by=lab" // no other ids are covered
		}
	}
	return s.send(ctx, s.voters()[0].senders[0], historyPhase, bundle{writes: puts}, nil, time.Minute)
}

// awaitHolds lets the first minute of the cut pass. It stands for 36 hours, of which that is nothing.
func (s *absenceRun) awaitHolds(ctx context.Context) error {
	if !s.variant.Holds {
		return nil
	}
	s.say("waiting for the holds to come into force")
	if err := s.awaitSilence(ctx); err != nil {
		return err
	}
	if err := sleep(ctx, reliedOnAfter); err != nil {
		return err
	}
	holds, err := client.Collect(s.voters()[0].api.Holds(ctx, "", client.View(client.Committed)))
	for _, h := range holds {
		if h.InForce != slices.Contains(s.away, h.Site) {
			return fmt.Errorf("after a minute, whether the hold of %s is in force is %t", h.Site, h.InForce)
		}
	}
	return err
}

// awaitStandDown waits for the primary's last writes, which would otherwise commit during the check.
func (s *absenceRun) awaitStandDown(ctx context.Context) error {
	if !s.variant.Holds {
		return nil
	}
	voter := filter(s.voters(), func(r *replica) bool { return !r.killed })[0]
	return s.await(ctx, "the holds to stand down", time.Second, func() error {
		holds, err := client.Collect(voter.api.Holds(ctx, "", client.View(client.Committed)))
		for _, h := range holds {
			if h.InForce {
				return fmt.Errorf("the hold of %s is in force", h.Site)
			}
		}
		return err
	})
}

// wish sets keep on the books and amends of a run that asks for it.
func (h *harness) wish(writes []client.Write) {
	for _, w := range writes {
		if h.ledger.keepShown && w.Book != nil {
			w.Book.Keep = new(true)
		} else if h.ledger.keepShown && w.Amend != nil {
			w.Amend.Keep = new(true)
		}
	}
}

// complete adds to an entry of /v1/results what the model needs to know of the write. What it was
// shown is taken from the client's answer, so the model also checks that the two are the same.
// A second copy was sent with the first one's ticket, so the first answer decides whichever commits.
func (a *audit) complete(e *client.Entry, known *fate) {
	r := known.first
	if e.Site = r.replica.Site; e.Write.Book == nil && e.Write.Amend == nil {
		return
	}
	switch result := &e.Result; {
	case result.Outcome == client.Duplicate:
		result.Breach = ""
		return
	case r.phase == historyPhase: // it was sent without keep
		return
	case r.acked && r.told.commit == 0:
		e.Shown = r.shown
		e.Shown.Stands = e.Shown.Outcome == client.Rejected
	default: // the client never saw it
		e.Shown = &client.Shown{Slots: result.Slots}
		if result.Breach = ""; result.Outcome == client.Rejected && !r.waits {
			e.Shown = &client.Shown{Outcome: client.Rejected, Cause: result.Cause, Stands: true}
		}
	}
	e.Shown.Stands = e.Shown.Stands && !r.waits && e.Shown.Cause != client.Past
}

// switchOf returns the primary's own write that an entry stands for, if it is one.
func switchOf(e *client.Entry) *client.Write {
	if !strings.HasPrefix(e.Result.ID, "hold.") {
		return nil
	}
	w := &client.Write{ID: e.Result.ID, SwitchHold: e.Switched}
	if w.SwitchHold == nil { // it was rejected, or has changed only the hold's keepers
		w.SwitchHold, e.Result.Outcome, e.Result.Cause = new(client.SwitchHold), client.Rejected, client.Changed
	}
	return w
}

// A standingTally counts the first commits of books and amends.
type standingTally struct {
	blind, changed, covered int
	pending                 int                     // of those that changed
	broken                  map[string]client.Cause // by id
	books                   [missedPhase + 1]struct{ all, rejected, first int }
}

func (t *standingTally) add(r *receipt, e *client.Entry) {
	if r.phase > missedPhase || e.Write.Book == nil && e.Write.Amend == nil {
		return
	}
	if books := &t.books[r.phase]; e.Write.Book != nil {
		books.all++
		books.rejected += count(e.Result.Outcome == client.Rejected)
		books.first += count(e.Result.Outcome == client.Booked && e.Result.Cause == "")
	}
	if r.phase != backlogPhase {
		return
	}
	changed, covered := r.slots != slotsSum(e.Result), r.shown != nil && r.shown.CoveredBy != ""
	t.blind, t.changed, t.covered = t.blind+1, t.changed+count(changed), t.covered+count(covered)
	t.pending += count(changed && r.pending)
	if covered && changed {
		t.broken[r.id] = e.Result.Breach
	}
}

// addCopy takes a later copy of a write. If a resent one committed first, it is this that has the cause.
func (t *standingTally) addCopy(r client.Result) {
	if cause, broken := t.broken[r.ID]; broken && cause == "" {
		t.broken[r.ID] = r.Breach
	}
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

func (s *absenceRun) reportStanding(a *audit) {
	percent := func(part, whole int) float64 { return ratio(100*uint64(part), uint64(whole)) }
	t := &a.standing
	blind, connected := t.books[backlogPhase], t.books[missedPhase]
	s.report.Standing = Standing{
		KeepShown: s.ledger.keepShown, BlindPendingPct: percent(t.pending, t.blind),
		BlindChangedPct: percent(t.changed, t.blind), BlindCoveredPct: percent(t.covered, t.blind), CoveredBroken: map[client.Cause]int{},
		BlindRejectedPct: percent(blind.rejected, blind.all), BlindFirstChoicePct: percent(blind.first, blind.all),
		ConnectedRejectedPct: percent(connected.rejected, connected.all), ConnectedFirstChoicePct: percent(connected.first, connected.all),
	}
	for _, cause := range t.broken {
		s.report.CoveredBroken[cause]++
	}
	var held, booked int
	for _, camp := range s.away {
		for _, resource := range s.holds[camp].Resources {
			held++
			for _, claim := range a.rules.Calendar(resource) {
				booked += int(claim.End.Sub(claim.Start).Minutes())
			}
		}
	}
	if s.report.IdlePct = round(100 - percent(booked, held*int(s.world.Season().Minutes()))); s.variant.Holds {
		s.report.Held = held
	}
	if a.WithoutModel {
		s.report.IdlePct = 0
	}
}
