package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"emberline/client"
)

const (
	absence = 36 * time.Hour
	// backlogRate is the most writes a second that the cut-off camps take together.
	backlogRate = 10_000
	quickFactor = 3 // on that, with --quick
	// backlogLegs is how often a camp's clocks are adjusted to the rate it really keeps.
	backlogLegs = 20
	missedBatch = 20
)

// writtenApart is how many writes the two sides of the cut make in all.
func (s *absenceRun) writtenApart() int { return s.missed + s.backlog }

// writeApart has both sides of the cut write at once. Everybody else's clocks jump
// to the end of the absence, while the camps' run fast through it.
func (s *absenceRun) writeApart(ctx context.Context) error {
	if s.backlog == 0 {
		return s.writeMissed(ctx)
	}
	present := s.notAt(s.away...)
	if err := s.setClocks(ctx, present, absence, 1); err != nil {
		return err
	}
	s.say("they accept %d writes", s.backlog)
	spans := make([]time.Duration, len(s.away))
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.writeMissed(groupCtx) })
	for i, camp := range s.returners {
		group.Go(func() (err error) {
			spans[i], err = s.writeBacklog(groupCtx, camp)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}

	s.lastOfBacklog = map[*replica]string{}
	for r := range s.ledger.all {
		if r.phase == backlogPhase {
			s.lastOfBacklog[r.replica] = r.id
		}
	}
	// No camp's clocks may be left ahead of the others'.
	span := slices.Max(spans)
	s.report.BacklogSpanH = round(span.Hours())
	return s.setClocks(ctx, present, max(0, span-absence), 1)
}

// writeBacklog has one camp accept its writes, and returns how long their stamps span.
func (s *absenceRun) writeBacklog(ctx context.Context, camp *CampReport) (span time.Duration, err error) {
	replicas, rate := s.at(camp.Camp), max(1, backlogRate*camp.Backlog/s.backlog)
	if s.opts.Quick {
		rate *= quickFactor
	}
	paced, leg := s.atRate(rate), max(1, camp.Backlog/backlogLegs)
	start, speed := s.now(), 0.0
	adjusted := start
	setSpeed := func(ctx context.Context, to float64) error {
		now := s.now()
		span += time.Duration(float64(now-adjusted) * speed)
		adjusted, speed = now, to
		return s.setClocks(ctx, replicas, 0, speed)
	}
	admit := func(ctx context.Context, sent int) error {
		if err := paced(ctx, sent); err != nil || sent%leg != 0 {
			return err
		}
		kept := float64(rate)
		if sent > 0 {
			kept = min(kept, float64(sent)/(s.now()-start).Seconds())
		}
		left := absence - span - time.Duration(float64(s.now()-adjusted)*speed)
		return setSpeed(ctx, max(1, left.Seconds()*kept/float64(camp.Backlog-sent)))
	}
	if err := s.feed(ctx, feed{what: camp.Camp, phase: backlogPhase, replicas: replicas, count: camp.Backlog, beside: s.writtenApart() - camp.Backlog, batch: 1, admit: admit}); err != nil {
		return 0, err
	}
	if err := setSpeed(ctx, 1); err != nil {
		return 0, err
	}
	return span, s.awaitSpread(ctx, replicas, camp.Backlog)
}

func (s *absenceRun) writeMissed(ctx context.Context) error {
	s.say("everybody else commits %d writes", s.missed)
	present := s.notAt(s.away...)
	missed := feed{what: "missed writes", phase: missedPhase, replicas: present, count: s.missed, beside: s.writtenApart() - s.missed, batch: missedBatch, admit: s.asCommitted(s.position)}
	if err := s.feed(ctx, missed); err != nil {
		return err
	}
	if _, err := s.converge(ctx, present); err != nil {
		return err
	}
	// A variant that misses less needn't be truncated, and the report says whether it was.
	return s.awaitStatuses(ctx, "truncation", present, func(all []client.Status) error {
		i := slices.IndexFunc(all, func(status client.Status) bool { return status.Truncated <= s.position })
		if s.report.Truncated = i < 0; i >= 0 && s.missed >= s.size.missed && s.size.keepLog > 0 {
			return fmt.Errorf("%s has truncated only to %d", all[i].Replica, all[i].Truncated)
		}
		return nil
	})
}
