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

	id string
}

// crewPatience outlasts a return on the slowest link.
const crewPatience = 10 * time.Minute

// listeners are crews who wait for their results during a return.
type listeners struct {
	run   *absenceRun
	halt  context.CancelFunc
	group errgroup.Group

	mu    sync.Mutex
	heard Heard
	told  []client.Result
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
	booking := UrgentBooking{AtS: seconds(due - s.healed), TookS: seconds(s.now() - due), Queued: results[0].Queued, id: w.ID}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.told, l.heard.UrgentBookings = append(l.told, final), append(l.heard.UrgentBookings, booking)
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
	slices.SortFunc(l.heard.UrgentBookings, func(a, b UrgentBooking) int { return cmp.Compare(a.AtS, b.AtS) })
	return l.heard, nil
}

// sumUpUrgent follows the audit. The log has the id of a booking twice, unless it had no express copy or that was declined.
func (h *Heard) sumUpUrgent(sent *ledger) {
	twice := map[string]bool{}
	for r := range sent.all {
		if r.phase == returningPhase && r.fate.repeated {
			twice[r.id] = true
		}
	}
	var ahead []float64
	for i := range h.UrgentBookings {
		b := &h.UrgentBookings[i]
		if b.Queued != "" {
			h.UrgentQueued, h.UrgentQueuedFinalS = h.UrgentQueued+1, max(h.UrgentQueuedFinalS, b.TookS)
			continue
		}
		if ahead, b.Declined = append(ahead, b.TookS), !twice[b.id]; b.Declined {
			h.UrgentDeclined++
		} else {
			h.UrgentExpressFinalS = max(h.UrgentExpressFinalS, b.TookS)
		}
	}
	if slices.Sort(ahead); len(ahead) > 0 {
		h.Urgent, h.UrgentP50S, h.UrgentFinalS = len(ahead), ahead[(len(ahead)-1)/2], ahead[len(ahead)-1]
	}
}
