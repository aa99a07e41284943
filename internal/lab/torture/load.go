package torture

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/history"
	"emberline/internal/lab/traffic"
)

const (
	// The fleet is small and the season as long as keeps it busy, so that many bookings clash in a run of any length.
	aircraft          = 100
	tenders           = 500
	writesPerDay      = 4 * (aircraft + tenders)
	contestedCount    = 3
	contestedDayLasts = 2 * time.Second

	overheardMax = 4096
	// lateMax is how far the crews may fall behind the rate before turns are dropped.
	lateMax = 5 * time.Second
)

// A load is the crews of a run and what they have in common.
type load struct {
	replicas  []cluster.Replica
	fleet     []client.Write
	resources []string
	days      int
	rate      int
	began     time.Time
	crews     []*crew

	latest      [overheardMax]atomic.Pointer[client.Write] // of all crews
	latestCount atomic.Uint64
}

func crewsFor(rate int) int { return max(32, rate/2) }

func newLoad(cfg Config, replicas []cluster.Replica, l *line) *load {
	const camps = 2
	ld := &load{replicas: replicas, rate: cfg.Rate, began: time.Now()}
	ld.days = 2 + int(cfg.Duration.Seconds())*cfg.Rate/writesPerDay
	world := traffic.NewWorld(traffic.Config{Seed: cfg.Seed, Camps: camps, Aircraft: aircraft, Tenders: tenders, Days: ld.days})
	ld.fleet = world.Fleet()
	for _, w := range ld.fleet {
		ld.resources = append(ld.resources, w.PutResource.ID)
	}
	for i := range crewsFor(cfg.Rate) {
		c := &crew{
			caller: caller{line: l, number: i + 1},
			load:   ld,
			rng:    rand.New(rand.NewPCG(cfg.Seed, uint64(i+1))),
			writes: world.NewClient(i % camps),
		}
		c.roam()
		ld.crews = append(ld.crews, c)
	}
	return ld
}

// contested draws a resource and a start that everybody wants just now.
func (l *load) contested(rng *rand.Rand) (resource string, start time.Time) {
	const quartersPerDay = 96
	day := int(time.Since(l.began)/contestedDayLasts) % l.days
	start = traffic.SeasonStart.AddDate(0, 0, day).Add(time.Duration(rng.IntN(quartersPerDay)) * 15 * time.Minute)
	return l.resources[rng.IntN(contestedCount)], start
}

func (l *load) share(w client.Write) { l.latest[l.latestCount.Add(1)%overheardMax].Store(&w) }

// overheard returns a recent write of any crew.
func (l *load) overheard(rng *rand.Rand) client.Write {
	if w := l.latest[rng.Uint64N(min(l.latestCount.Load()+1, overheardMax))].Load(); w != nil {
		return *w
	}
	return l.fleet[0]
}

// enlist puts the fleet in service.
func (l *load) enlist(ctx context.Context) error {
	for _, to := range l.replicas {
		op := l.crews[0].do(ctx, to, &history.Op{Kind: history.Submit, Writes: l.fleet}, url.Values{})
		if op.Code == http.StatusOK {
			return nil
		}
	}
	return errors.New("no replica took the fleet")
}

// run gives turns to idle crews at the set rate, however slow the answers, until stop is closed.
// It returns how many turns found no crew in time.
func (l *load) run(ctx context.Context, stop <-chan struct{}) (dropped int) {
	turns := make(chan struct{}, l.rate*int(lateMax.Seconds()))
	var crews sync.WaitGroup
	for _, c := range l.crews {
		crews.Go(func() {
			for range turns {
				c.turn(ctx)
			}
		})
	}
	defer crews.Wait()
	defer close(turns)

	tick := time.NewTicker(2 * time.Millisecond)
	defer tick.Stop()
	for began, given := time.Now(), 0; ; {
		select {
		case <-stop:
			return dropped + drain(turns)
		case <-tick.C:
		}
		for due := int(time.Since(began).Seconds() * float64(l.rate)); given < due; given++ {
			select {
			case turns <- struct{}{}:
			default:
				dropped++
			}
		}
	}
}

func drain(turns chan struct{}) (n int) {
	for {
		select {
		case <-turns:
			n++
		default:
			return n
		}
	}
}

// lastLook has every crew read again once the cluster has settled. Each starts from the end of the log,
// so that only the final state is a right answer.
func (l *load) lastLook(ctx context.Context, commit uint64) {
	const readsEach = 8
	var crews sync.WaitGroup
	for _, c := range l.crews {
		if len(c.recent) == 0 {
			continue
		}
		crews.Go(func() {
			c.send(ctx, &history.Op{Kind: history.ReadLog, Key: resultsRoute, After: commit - 1}, url.Values{})
			for range readsEach {
				c.read(ctx)
			}
		})
	}
	crews.Wait()
}
