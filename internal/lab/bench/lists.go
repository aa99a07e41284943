package bench

import (
	"context"
	"iter"
	"time"

	"emberline/client"
)

// Lists is what the last replica's lists hold once a run is over, in which nobody has acknowledged
// anything. The times are the best of three, for a first page of 1,000 through the API.
type Lists struct {
	Listed         int                       `json:"changes_listed"`
	Changes        map[client.ChangeKind]int `json:"changes"`
	ChangesPageMS  float64                   `json:"changes_page_ms"`
	BookingsPageMS float64                   `json:"bookings_page_ms"`
}

func (h *harness) timeLists(ctx context.Context) (l Lists, err error) {
	api := h.replicas[len(h.replicas)-1].api
	tally, err := api.CountChanges(ctx, client.Filter{})
	for _, n := range tally.Counts {
		l.Listed += n
	}
	if l.Changes = tally.Counts; err == nil {
		l.ChangesPageMS, err = firstPageMS(api.Changes(ctx, client.Filter{}))
	}
	if err == nil {
		l.BookingsPageMS, err = firstPageMS(api.Bookings(ctx, client.Filter{}))
	}
	return l, err
}

func firstPageMS[T any](list iter.Seq2[T, error]) (ms float64, err error) {
	best := time.Hour
	for i := 0; i < 3 && err == nil; i++ {
		began := time.Now()
		for _, err = range list {
			break
		}
		best = min(best, time.Since(began))
	}
	return float64(best.Microseconds()) / 1000, err
}
