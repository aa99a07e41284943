package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"emberline/client"
	"emberline/internal/api"
	"emberline/internal/schema"
	"emberline/internal/state"
	"emberline/internal/state/paging"
)

// This file gives books the numbers of requests, and judges the list of unfilled requests and the histories of bookings.

// number now and then makes a book one for a request that another book may have too.
func (r *requests) number(b *client.Book) {
	if r.oneIn(4) {
		b.Incident = r.label()
	}
	if r.oneIn(5) {
		b.Request = pick(r.chance, r.recentID(), r.misspell(fmt.Sprint("E-", len(r.made)/50+r.IntN(3))))
	}
}

// sighting returns a time for a move, which may be absent, long past or still to come.
func (r *requests) sighting() time.Time {
	return pick(r.chance, time.Time{}, epoch.Add(time.Duration(r.IntN(240)-120)*time.Second), epoch.AddDate(0, 0, r.IntN(800)-400))
}

// unfilledOf reads a whole list in pages of some size, and spells each request out.
func unfilledOf(r state.Reader, f state.UnfilledFilter, pageSize int) (list []client.Unfilled) {
	for after := new(paging.Cursor); after != nil; {
		var page []state.Unfilled
		page, after = r.Unfilled(f, noTimeHasPassed, *after, pageSize)
		for _, u := range page {
			u.Tentative = false
			list = append(list, api.UnfilledOf(&u))
		}
	}
	return list
}

// otherRequest returns the first difference between two lists, if there is any.
func otherRequest(got, want []client.Unfilled, storyOf func(ids ...string) string) error {
	for i := range max(len(got), len(want)) {
		a, b := got[min(i, len(got)):min(i+1, len(got))], want[min(i, len(want)):min(i+1, len(want))]
		if listed, due := must(json.Marshal(a)), must(json.Marshal(b)); string(listed) != string(due) {
			var stories string
			for _, u := range slices.Concat(a, b) {
				stories += storyOf(u.Booking, u.Request)
			}
			return fmt.Errorf("has %s as unfilled request %d, and should have %s%s", listed, i, due, stories)
		}
	}
	return nil
}

// checkUnfilled holds the ledger's list to the model's. It does so less often as the log grows.
func (l *ledger) checkUnfilled() error {
	if head := int(l.head()); head%(1+head/8) != 0 {
		return nil
	}
	return l.listsAsModel(l.tables)
}

func (l *ledger) listsAsModel(r state.Reader) error {
	want := l.model.Unfilled(schema.Minute(noTimeHasPassed).Time())
	l.tally["unfilled requests judged"] += len(want)
	return otherRequest(unfilledOf(r, state.UnfilledFilter{}, 3+len(want)/3), want, l.storyOf)
}

// checkRequests holds a view's list to that of a plain replay, and demands that no two of its bookings fill one request.
func (p *process) checkRequests(view, plain state.Reader) {
	l := p.world.ledger
	if p.world.tally["views replayed"]%(8+int(l.head())/100) != 0 {
		return
	}
	if err := otherRequest(unfilledOf(view, state.UnfilledFilter{}, 1<<20), unfilledOf(plain, state.UnfilledFilter{}, 1<<20), p.storyOf); err != nil {
		p.violate("unfilled", "in its tentative view %v", err)
	}
	bookings, _ := view.Bookings(openTime(view.Season().Before), paging.Cursor{}, 1<<20)
	fillers := map[[2]string]string{}
	for _, b := range bookings {
		request := l.model.RequestOf(b.ID, b.Incident, b.Request)
		if other := fillers[request]; !b.Cancelled && other != "" {
			p.violate("unfilled", "shows both %s and %s for the request %q%s%s", b.ID, other, request, l.storyOf(b.ID), l.storyOf(other))
		} else if !b.Cancelled {
			fillers[request] = b.ID
		}
	}
}

// checkRecord runs once all has settled.
func (w *world) checkRecord() {
	l, histories := w.ledger, map[string][]uint64{}
	for _, e := range l.entries {
		for _, part := range partsAsSent(l.requests.writes[submissionOf(e.Write)].Write) {
			if e.of(part.ID).outcome >= schema.Duplicate || part.Seen != nil || part.Told != nil {
				continue
			}
			named := []string{targetOf(part)}
			for _, row := range e.of(part.ID).rows() {
				named = append(named, row.ID)
			}
			for _, id := range named {
				histories[id] = slices.Compact(append(histories[id], uint64(e.commit)))
			}
		}
	}
	for _, m := range w.honest() {
		p := m.process
		if err := l.listsAsModel(p.log().Tables()); err != nil {
			p.violate("unfilled", "%v", err)
		}
		if l.requests.agency {
			p.checkTellings()
		}
	}
	p := w.voters()[0].process
	isSeen := func(c uint64) bool { return len(requestOf(l.entries[c-1].Write).Marks) > 0 }
	for _, e := range l.entries {
		for _, part := range partsOfResult(e.ID, e.result) {
			if _, isBook := l.tables.Row(part.ID); isBook && p != nil {
				if got := slices.DeleteFunc(p.log().Tables().History(part.ID), isSeen); !slices.Equal(got, histories[part.ID]) {
					p.violate("history", "has the commits %v for %s, and should have %v%s", got, part.ID, histories[part.ID], l.storyOf(part.ID))
				}
			}
		}
	}
}
