package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"emberline/client"
)

// Heard is what the crews of a returning camp notice, each at its own replica.
type Heard struct {
	FirstResultS float64 `json:"first_result_s"`
	OwnResultsS  float64 `json:"own_results_s"`
	UrgentFinalS float64 `json:"urgent_final_s"` // the worst of those that went ahead
	UrgentP50S   float64 `json:"urgent_final_p50_s"`
	Urgent       int     `json:"urgent"`
	// The primary declined the express copies of so many, which then waited for the backlog. They count in the figures above.
	UrgentDeclined      int     `json:"urgent_declined"`
	UrgentExpressFinalS float64 `json:"urgent_express_final_s"` // the worst of the others
	// These were answered that they depend on the backlog, and so must wait for it.
	UrgentQueued       int     `json:"urgent_queued"`
	UrgentQueuedFinalS float64 `json:"urgent_queued_final_s,omitzero"`

	UrgentBookings []UrgentBooking `json:"urgent_bookings,omitzero"`
}

// An UrgentBooking is one of those that are made each second of a return.
type UrgentBooking struct {
	AtS      float64 `json:"at_s"`
	TookS    float64 `json:"took_s"`
	Queued   string  `json:"queued,omitzero"` // the reason that the camp gave
	Declined bool    `json:"declined,omitzero"`
}

// crewPatience outlasts a return on the slowest link.
const crewPatience = 10 * time.Minute

// listeners are crews who wait for their results during a return.
type listeners struct {
	run   *absenceRun
	halt  context.CancelFunc
	group errgroup.Group

	mu     sync.Mutex
	heard  Heard
	urgent timings
	told   []client.Result
}

// listen waits for the oldest blind write and for each replica's last, and makes an urgent booking
// each second until it is halted.
func (s *absenceRun) listen(ctx context.Context) *listeners {
	l := &listeners{run: s}
	for r := range s.ledger.all {
		if r.phase == backlogPhase {
			l.await(ctx, r.replica, r.id, &l.heard.FirstResultS)
			break
		}
	}
	for r, id := range s.lastOfBacklog {
		l.await(ctx, r, id, &s.returner(r.Site).LastResultS)
	}
	booking, halt := context.WithCancel(ctx)
	if l.halt = halt; s.variant.StopWrites {
		return l
	}
	camp := s.at(s.away[0])
	at := camp[len(camp)-1]
	from := s.stayingAt(at, s.token)
	from.requests = s.world.NewClient(slices.Index(s.camps, at.Site))
	from.requests.Elapsed = s.elapsed
	l.group.Go(func() error {
		for due := s.healed; sleep(booking, due-s.now()) == nil; due += time.Second {
			w := from.requests.Next()
			for w.Book == nil {
				w = from.requests.Next()
			}
			l.group.Go(func() error { return l.bookUrgently(ctx, from, w, due) })
		}
		return nil
	})
	return l
}

func (l *listeners) await(ctx context.Context, at *replica, id string, figure *float64) {
	s := l.run
	l.group.Go(func() error {
		for api := s.newSession(at.URL); ; {
			result, err := api.Result(ctx, id, client.WaitCommitted(crewPatience))
			if err == nil && result.State == client.Committed {
				l.mu.Lock()
				defer l.mu.Unlock()
				*figure, l.told = max(*figure, seconds(s.now()-s.healed)), append(l.told, result)
				return nil
			}
			if err := sleep(ctx, closePoll); err != nil { // its replica may have been killed
				return err
			}
		}
	})
}

func (l *listeners) bookUrgently(ctx context.Context, from *sender, w client.Write, due time.Duration) error {
	s, writes := l.run, []client.Write{w}
	s.wish(writes)
	results, err := from.submit(ctx, 0, writes, client.Urgent())
	if s.ledger.enter(from.replica, returningPhase, s.now(), false, writes, results); err != nil {
		return err
	}
	final, err := from.homes[0].Result(ctx, w.ID, client.WaitCommitted(crewPatience))
	if err != nil {
		return err
	}
	done := s.now()
	declined := results[0].Queued == "" && l.isOrdinaryCopy(ctx, final.Commit) // now, before the voter drops the request
	l.mu.Lock()
	defer l.mu.Unlock()
	l.heard.UrgentBookings = append(l.heard.UrgentBookings, UrgentBooking{seconds(due - s.healed), seconds(done - due), results[0].Queued, declined})
	if l.told = append(l.told, final); results[0].Queued == "" {
		l.urgent = append(l.urgent, timing{due: due, done: done})
		if declined {
			l.heard.UrgentDeclined++
		} else {
			l.heard.UrgentExpressFinalS = max(l.heard.UrgentExpressFinalS, seconds(done-due))
		}
	} else {
		l.heard.UrgentQueued++
		l.heard.UrgentQueuedFinalS = max(l.heard.UrgentQueuedFinalS, seconds(done-due))
	}
	return nil
}

// finish waits for the last results, and holds all against a voter's log.
func (l *listeners) finish(ctx context.Context) (Heard, error) {
	if err := l.group.Wait(); err != nil {
		return l.heard, err
	}
	for _, told := range l.told {
		logged, err := l.run.voters()[0].api.Result(ctx, told.ID, client.View(client.Committed), client.WaitCommitted(finalPatience))
		if err != nil || gistOf(logged) != gistOf(told) {
			return l.heard, fmt.Errorf("a crew was told %+v, but the log has %+v (%v)", told, logged, err)
		}
	}
	for _, c := range l.run.returners {
		l.heard.OwnResultsS = max(l.heard.OwnResultsS, c.LastResultS)
	}
	for _, t := range l.urgent {
		l.heard.UrgentFinalS = max(l.heard.UrgentFinalS, seconds(t.done-t.due))
	}
	slices.SortFunc(l.heard.UrgentBookings, func(a, b UrgentBooking) int { return cmp.Compare(a.AtS, b.AtS) })
	l.heard.Urgent, l.heard.UrgentP50S = len(l.urgent), round(l.urgent.latency().p50/1000)
	return l.heard, nil
}

// isOrdinaryCopy reports whether the log shows that a commit is no express copy's.
func (l *listeners) isOrdinaryCopy(ctx context.Context, commit uint64) bool {
	for entry, err := range l.run.voters()[0].api.Log(ctx, commit-1) {
		return err == nil && entry.AnswerOf == nil
	}
	return false
}
