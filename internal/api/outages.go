package api

import (
	"slices"

	"emberline/client"
	"emberline/internal/state"
)

// listOutages pages by resource: the limit bounds how many it looks at, and a page ends with the one that fills it.
func (rd *reader) listOutages(c *call) (any, error) {
	window, after, limit := c.query.window(fromParam, toParam), c.query.text(afterParam), c.query.limit()
	page := client.OutagesPage{Outages: []client.Outage{}}
	err := rd.readDuring(c, window, func(view state.Reader) {
		resources := view.Resources(after, limit+1)
		for i, r := range resources {
			if i == limit || len(page.Outages) >= limit {
				page.Next = resources[i-1].ID
				return
			}
			for _, claim := range namedClaimsOf(view, claimsHit(view, r, window)) {
				page.Outages = append(page.Outages, client.Outage{Claim: claim, Resource: r.ID})
			}
		}
	})
	return &page, err
}

// claimsHit returns the claims that a resource can't serve at some time within a window.
func claimsHit(view state.Reader, r state.Resource, during state.Window) []state.Claim {
	outages := view.ServiceWindows(r.ID)
	if r.InService && len(outages) == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(view.Claims(r.ID, during, limitMax)), func(claim state.Claim) bool {
		return r.InService && !slices.ContainsFunc(outages, func(w *state.ServiceWindow) bool { return w.Overlaps(during) && w.Overlaps(claim.Window) })
	})
}
