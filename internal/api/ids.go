package api

import (
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"emberline/client"
	"emberline/internal/replica"
)

// An idSeries gives ids to writes that come without. They have the form CLIENT:COUNTER, which is
// cheap on the link and in memory, and 60 random bits keep those of two series apart.
type idSeries struct {
	prefix string
	last   atomic.Uint64
}

func newIDSeries(name string) *idSeries {
	random := strings.ToLower(rand.Text())
	return &idSeries{prefix: client.OwnedBy("auto."+random[:6]+"."+random[6:12], name) + ":"}
}

// seriesMax is how many names' series are kept. A name that has lost its own starts another.
const seriesMax = 1024

// seriesByName has the present series of each name.
type seriesByName struct {
	mu     sync.Mutex
	series map[string]*idSeries
}

// of returns a name's series, which is a new one in the place of spoilt.
func (all *seriesByName) of(name string, spoilt *idSeries) *idSeries {
	all.mu.Lock()
	defer all.mu.Unlock()
	if s := all.series[name]; s != nil && s != spoilt {
		return s
	}
	if all.series == nil || len(all.series) >= seriesMax {
		all.series = map[string]*idSeries{}
	}
	all.series[name] = newIDSeries(name)
	return all.series[name]
}

func (s *idSeries) next() string { return s.prefix + strconv.FormatUint(s.last.Add(1), 10) }

// submitNamed gives an id to each write that lacks one, and submits them all. A thief who has seen one id
// of a series can take the next for a while. The writes then start a new series, which nobody has seen.
func (wr *writer) submitNamed(c *call, in *intake, patience time.Duration) ([]replica.Result, error) {
	for series := (*idSeries)(nil); ; {
		if len(in.unnamed) > 0 {
			series = wr.ids.of(c.caller.Name, series)
		}
		for _, i := range in.unnamed {
			in.subs[i].ID = series.next()
		}
		results, err := wr.node.Submit(c.r.Context(), &c.session, in.subs, patience)
		conflict, ok := errors.AsType[*replica.ConflictError](err)
		if !ok || !slices.ContainsFunc(in.unnamed, func(i int) bool { return in.subs[i].ID == conflict.ID }) {
			return results, err
		}
	}
}
