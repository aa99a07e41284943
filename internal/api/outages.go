package api

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"emberline/client"
	"emberline/internal/schema"
	"emberline/internal/state"
)

// outagesCursor names the last resource of a page, and the minute from which its slots are still to be read.
func outagesCursor(resource string, rest schema.Minute) string {
	return fmt.Sprintf("%d~%s", rest, resource)
}

// listOutages pages by resource: the limit bounds how many it looks at, and a page ends with the one that fills it.
// It also ends after limitMax slots of one resource.
func (rd *reader) listOutages(c *call) (any, error) {
	window, limit := c.query.window(fromParam, toParam), c.query.limit()
	minute, after, _ := strings.Cut(cmp.Or(c.query.text(afterParam), "0"), "~")
	from, err := strconv.ParseUint(minute, 10, 32)
	if err != nil {
		return nil, invalid("after", "is no cursor of this list", "give the next of the last page")
	}
	var page client.OutagesPage
	err = rd.readDuring(c, window, func(view state.Reader) {
		page = client.OutagesPage{Outages: []client.Outage{}}
		resources := view.Resources(after, limit+1)
		if begun, _, known := view.Resource(after); known && schema.Minute(from) < window.End {
			resources = slices.Insert(resources, 0, begun)
		}
		for i, r := range resources {
			if i == limit || len(page.Outages) >= limit {
				page.Next = outagesCursor(resources[i-1].ID, math.MaxUint32)
				return
			}
			unread := window
			if r.ID == after {
				unread.Start = max(window.Start, schema.Minute(from))
			}
			hit, rest := claimsHit(view, r, window, unread)
			for _, claim := range namedClaimsOf(view, hit) {
				page.Outages = append(page.Outages, client.Outage{Claim: claim, Resource: r.ID})
			}
			if rest < window.End {
				page.Next = outagesCursor(r.ID, rest)
				return
			}
		}
	})
	return &page, err
}

// outagesPerWork is how many are passed over in one unit of a state.Meter.
const outagesPerWork = 16

// claimsHit returns the claims that a resource can't serve at some time within a window. It looks at the
// first of those in the unread part of that, and returns the minute from which it has not.
func claimsHit(view state.Reader, r schema.Resource, during, unread schema.Window) (hit []state.Claim, rest schema.Minute) {
	outages := view.ServiceWindows(r.ID)
	if r.InService && len(outages) == 0 {
		return nil, during.End
	}
	claims, rest := slices.Clone(view.Claims(r.ID, unread, limitMax)), during.End
	if len(claims) == limitMax {
		rest = claims[limitMax-1].End
	}
	return slices.DeleteFunc(claims, func(claim state.Claim) bool {
		view.Spend(len(outages) / outagesPerWork)
		return r.InService && !slices.ContainsFunc(outages, func(w *schema.ServiceWindow) bool { return w.Overlaps(during) && w.Overlaps(claim.Window) })
	}), rest
}
