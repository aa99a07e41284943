package booking

import (
	"slices"
	"strconv"

	"emberline/internal/bayou"
	"emberline/internal/release"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// A Prospect is what a book would be answered.
type Prospect struct {
	Outcome schema.Outcome
	Cause   schema.Cause
	Slots   []schema.Slot
	Reason  string
	Rival   string // the booking that fills its request, if that is the cause
}

// DryRun decides some books in order, as a replica of a site would if it accepted them at a level and a time, in seconds since 1970.
// Each sees the slots of the earlier ones, as the steps of a plan do. The view stays as it is.
func DryRun(view state.Reader, books []*Request, site string, level release.Level, now uint32) []Prospect {
	rs := Rules{FirstLevel: level}
	t := &trial{Reader: view, merge: &rs.merge, slots: map[string][]trialSlot{}, rows: map[string]schema.Row{}}
	rs.merge.offer.choosing, rs.merge.trial = true, t
	prospects, filled := make([]Prospect, len(books)), map[string]bool{}
	for i, book := range books {
		s := Step{ID: "dry-run/" + strconv.Itoa(i)} // no write's id has a slash
		w, res := &bayou.Write{ID: s.ID}, &schema.Result{Outcome: schema.Rejected, By: book.By.Name}
		if s.Decode(book.Encode()) != nil { // the rules change the request that they are given
			panic("booking: a valid request can't be read back")
		}
		s.Site, s.Accepted = site, now
		s.locate(view)
		rs.prepare(view, w, &s.Request, res)
		rs.merge.conditions.StartWrite()
		rs.merge.budget = budgetFor(s.Needs)
		t.searches = rs.merge.budget.searches
		row, explainedOn := s.newRow(s.ID, schema.StatusActive), state.Reader(t)
		if rival, fills := s.rival(view, s.ID); fills || filled[row.RequestKey()] {
			res.Cause, explainedOn = schema.CauseFilled, view
			setIf(&prospects[i].Rival, rival, fills)
		} else {
			view.Spend(workPerStep + rs.decide(t, w, &s.Request, res))
		}
		p := &prospects[i]
		if p.Outcome, p.Cause, p.Reason = res.Outcome, res.Cause, Explain(explainedOn, s.ID, &s.Request, res); res.Outcome == schema.Booked {
			p.Slots, filled[row.RequestKey()] = slices.Clone(res.Slots()), t.take(&s, res)
		}
	}
	return prospects
}
