package torture

import (
	"context"
	"errors"
	"fmt"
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
	"emberline/internal/trust"
)

const (
	// The fleet is small and the season as long as keeps it busy, so that many bookings clash in a run of any length.
	aircraft          = 100
	tenders           = 500
	writesPerDay      = 4 * (aircraft + tenders)
	contestedCount    = 3
	contestedDayLasts = 2 * time.Second

	// Of the crews, this many follow their events, and about as many residents, and one in so many is a rover.
	listenersMax = 16
	roverEvery   = 10

	overheardMax = 4096
	// lateMax is how far the crews may fall behind the rate before turns are dropped.
	lateMax = 5 * time.Second
)

// A load is the crews of a run and what they have in common.
type load struct {
	line      *line
	authority *trust.Authority // nil for somebody else's cluster, where all write under one name
	replicas  []cluster.Replica
	fleet     []client.Write
	resources []string
	held      []string // the residents' fleet
	holds     []*client.PutHold
	days      int
	rate      int
	began     time.Time
	crews     []*crew

	latest      [overheardMax]atomic.Pointer[client.Write] // of all crews
	latestCount atomic.Uint64
	neighbours  atomic.Pointer[client.Write] // a recent book of any resident

	mu        sync.Mutex
	callers   int
	listeners []*listener
}

func crewsFor(rate int) int { return max(32, rate/2) }

func newLoad(cfg Config, replicas []cluster.Replica, l *line, authority *trust.Authority) *load {
	const camps = 2
	ld := &load{line: l, authority: authority, replicas: replicas, rate: cfg.Rate, began: time.Now()}
	ld.days = 2 + int(cfg.Duration.Seconds())*cfg.Rate/writesPerDay
	world := traffic.NewWorld(traffic.Config{Seed: cfg.Seed, Camps: camps, Aircraft: aircraft, Tenders: tenders, Days: ld.days})
	ld.fleet = world.Fleet()
	for _, w := range ld.fleet {
		ld.resources = append(ld.resources, w.PutResource.ID)
	}
	ld.fleet = append(ld.fleet, reserve(rand.New(rand.NewPCG(cfg.Seed, 0)))...)
	ld.fleet = append(ld.fleet, ld.holdFleet()...)
	for i := range crewsFor(cfg.Rate) {
		c := &crew{
			caller: ld.newCaller(),
			load:   ld,
			rng:    rand.New(rand.NewPCG(cfg.Seed, uint64(i+1))),
			writes: world.NewClient(i % camps),
		}
		c.name = c.writes.Name
		if i%residentEvery == 1 {
			c.home, c.writes.Name = &residence{site: replicas[0].Site}, c.ownIDs()
			if len(ld.holds) > 0 {
				c.home.site = ld.holds[c.rng.IntN(len(ld.holds))].Site
			}
		}
		c.roam()
		if i%roverEvery == 0 {
			ld.fleet = append(ld.fleet, c.takeJob()...)
		}
		ld.crews = append(ld.crews, c)
	}
	return ld
}

// newCaller returns a session with a name and a bearer token of its own.
func (l *load) newCaller() *caller {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.callers++
	own := *l.line
	c := &caller{line: &own, number: l.callers, name: fmt.Sprintf("caller-%d", l.callers)}
	if l.authority != nil {
		token, err := l.authority.Token(c.name, trust.Dispatcher, time.Time{})
		if err != nil {
			panic(fmt.Sprintf("the lab's authority gives %s no token: %v", c.name, err))
		}
		own.token, own.author = token, c.name
	}
	return c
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
	office := l.newCaller()
	for _, to := range l.replicas {
		if office.write(ctx, to, l.fleet...).Code == http.StatusOK {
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
	for i, c := range l.crews {
		if i < min(listenersMax, len(l.crews)/4) {
			l.listen(ctx, c.caller, l.replicas, nil)
		} else if c.home != nil && i < residentEvery*listenersMax {
			l.listen(ctx, c.caller, l.within(c.home.site), nil)
		}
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
			for _, id := range c.reused {
				// The booking's author and note tell the checker which of the writes won.
				c.do(ctx, c.at, &history.Op{Kind: history.ReadBooking, Key: id, CommittedView: true, Aside: true}, url.Values{})
			}
		})
	}
	crews.Wait()
}
