package api

import (
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"emberline/internal/replica"
)

// An idSeries gives ids to writes that come without. They have the form CLIENT:COUNTER, which is
// cheap on the link and in memory, and 60 random bits keep those of two series apart.
type idSeries struct {
	prefix string
	last   atomic.Uint64
}

func newIDSeries() *idSeries {
	return &idSeries{prefix: "auto." + strings.ToLower(rand.Text()[:12]) + ":"}
}

func (s *idSeries) next() string { return s.prefix + strconv.FormatUint(s.last.Add(1), 10) }

// submitNamed gives an id to each write that lacks one, and submits them all. Whoever has seen one id
// of a series can take the next. The writes then start a new series, which nobody has seen.
func (wr *writer) submitNamed(c *call, in *intake, patience time.Duration) ([]replica.Result, error) {
	old := wr.ids.Load()
	for series := old; ; series = newIDSeries() {
		for _, i := range in.unnamed {
			in.subs[i].ID = series.next()
		}
		results, err := wr.node.Submit(c.r.Context(), &c.session, in.subs, patience)
		conflict, ok := errors.AsType[*replica.ConflictError](err)
		if !ok || !slices.ContainsFunc(in.unnamed, func(i int) bool { return in.subs[i].ID == conflict.ID }) {
			wr.ids.CompareAndSwap(old, series)
			return results, err
		}
	}
}
