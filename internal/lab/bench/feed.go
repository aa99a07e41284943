package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	historyBatch = 4000
	historyLanes = 6
	laneDepth    = 16
	// uncommittedMax keeps untimed writes from piling up as a long tentative tail.
	uncommittedMax = 30_000
)

// loadHistory commits the fleet and the plain bookings at the primary, and leaves
// the links unshaped for the rest of the set-up.
func (h *harness) loadHistory(ctx context.Context) error {
	if commit, err := h.converge(ctx, h.replicas); err != nil {
		return err
	} else if commit > 0 {
		return fmt.Errorf("the cluster already has %d commits; only an empty one can be checked", commit)
	}
	if err := h.liftLinks(); err != nil {
		return err
	}
	primary, err := h.primary(ctx)
	if err != nil {
		return err
	}
	h.say("loading the fleet and %d reservations", h.size.history)
	history := h.world.History(h.size.history, h.opts.Cancelled)
	h.makeSenders()
	clones := h.toBeCloned()
	if err := h.stop(clones); err != nil {
		return err
	}

	loader := h.stayingAt(primary, h.token)
	fleet := bundle{writes: h.world.Fleet()}
	if err := h.send(ctx, loader, historyPhase, fleet, nil, time.Minute); err != nil {
		return err
	}
	// Waiting for each write's commit would cost the primary more than the writes do.
	admit, progress := h.asCommitted(uint64(len(fleet.writes))), h.progress("history", len(history))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(historyLanes)
	sent, size, crews := 0, historyBatch, h.phones.crews
	if len(crews) > 0 {
		size = min(size, max(2, len(history)/len(crews)&^1)) // even, as History asks
	}
	for batch := range slices.Chunk(history, size) {
		if err := admit(groupCtx, sent); err != nil {
			return errors.Join(err, group.Wait())
		}
		author := loader
		if len(crews) > 0 {
			author = h.stayingAt(primary, crews[sent/size%len(crews)].own(batch))
		}
		group.Go(func() error { return h.send(groupCtx, author, historyPhase, bundle{writes: batch}, nil, 0) })
		sent += len(batch)
		progress(len(batch))
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if rules := h.world.Rules(); rules != nil {
		if err := h.send(ctx, loader, historyPhase, bundle{writes: rules}, nil, time.Minute); err != nil {
			return err
		}
	}
	if _, err = h.converge(ctx, h.running()); err != nil || len(clones) == 0 {
		return err
	}
	return h.clone(ctx, clones)
}

// progress returns a function that counts, and now and then shows the count.
func (h *harness) progress(what string, total int) func(more int) {
	done, said := 0, h.now()
	return func(more int) {
		if done += more; h.now()-said > sayEvery {
			said = h.now()
			h.say("%s: %d of %d", what, done, total)
		}
	}
}

// A feed is untimed mixed traffic, made by the clients of some replicas. Each
// client's writes arrive in its own order.
type feed struct {
	what     string
	phase    phase
	replicas []*replica
	count    int
	beside   int // the writes that other feeds make meanwhile
	// batch is how many writes of one replica's clients go in a request. With 1,
	// each client sends its own.
	batch int
	// admit blocks until more may be sent, given how many writes have been.
	admit func(ctx context.Context, sent int) error
}

func (h *harness) feed(ctx context.Context, f feed) error {
	type order struct {
		sender *sender
		bundle
	}
	group, ctx := errgroup.WithContext(ctx)
	lanes := map[*sender]chan order{}
	laneOf := func(s *sender) chan<- order {
		if lanes[s] == nil {
			lane := make(chan order, laneDepth)
			lanes[s] = lane
			group.Go(func() error {
				for o := range lane {
					for waiting := len(lane); h.opts.Quick && f.phase != livePhase && waiting > 0; waiting-- {
						next := <-lane
						o.writes, o.again = append(o.writes, next.writes...), append(o.again, next.again...)
					}
					if err := h.send(ctx, o.sender, f.phase, o.bundle, nil, 0); err != nil {
						return err
					}
				}
				return nil
			})
		}
		return lanes[s]
	}

	group.Go(func() error {
		defer func() {
			for _, lane := range lanes {
				close(lane)
			}
		}()
		rng, crowd, progress := h.rng(f.phase, f.replicas[0]), crowdAt(f.replicas), h.progress(f.what, f.count)
		for sent := 0; sent < f.count; sent += f.batch {
			if err := f.admit(ctx, sent); err != nil {
				return err
			}
			drawn := crowd.draw(rng)
			authors := []*sender{drawn}
			if f.batch > 1 {
				authors = drawn.replica.senders
			}
			select {
			case laneOf(authors[0]) <- order{drawn, pack(rng, min(f.batch, f.count-sent), h.elapsed+sent+sent*f.beside/f.count, authors...)}:
				progress(f.batch)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return group.Wait()
}

// atRate admits a feed's writes at a steady rate from now.
func (h *harness) atRate(perSecond int) func(context.Context, int) error {
	start := h.now()
	return func(ctx context.Context, sent int) error {
		return sleep(ctx, start+time.Duration(sent)*time.Second/time.Duration(perSecond)-h.now())
	}
}

// asCommitted admits a feed's writes as fast as they commit, after a given commit.
func (h *harness) asCommitted(base uint64) func(context.Context, int) error {
	committed := 0
	return func(ctx context.Context, sent int) error {
		return h.await(ctx, "commits", 10*time.Millisecond, func() error {
			if sent-committed <= uncommittedMax {
				return nil
			}
			status, err := h.voters()[0].api.Status(ctx)
			if err != nil {
				return err
			}
			committed = int(max(status.Commit, status.Horizon) - base) // what it serves may lag behind a long tail
			return fmt.Errorf("%d of %d writes have committed %s", committed, sent, status.Stalled)
		})
	}
}

// setClocks makes the accept stamps of replicas jump, and then run at a rate.
func (h *harness) setClocks(ctx context.Context, replicas []*replica, jump time.Duration, rate float64) error {
	setting := fmt.Sprintf(`{"offset_ms": %d, "rate": %f}`, jump.Milliseconds(), rate)
	return each(replicas, func(r *replica) error {
		_, err := h.ask(ctx, r, http.MethodPut, "/lab/clock", setting)
		return err
	})
}
