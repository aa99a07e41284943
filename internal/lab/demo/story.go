package demo

import (
	"context"
	"fmt"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
)

const (
	stepTimeout = time.Minute
	pollEvery   = 50 * time.Millisecond
)

// The cast.
const (
	office          = "voter-1"
	cutCamp         = "camp-1"
	engineLaptop    = "camp-1-laptop-1"
	engineNeighbour = "camp-1-laptop-2"
	hotshotLaptop   = "camp-2-laptop-1"

	engineBooking  = "e41-tablet:207"
	hotshotBooking = "h7-laptop:88"
)

type story struct {
	Config
	lab   *cluster.Cluster
	at    map[string]*client.Client // by replica
	began time.Time
	day   time.Time // of the bookings
}

func newStory(cfg Config, lab *cluster.Cluster) *story {
	const day = 24 * time.Hour
	s := &story{Config: cfg, lab: lab, at: map[string]*client.Client{}, began: time.Now()}
	s.day = s.began.UTC().Truncate(day).Add(day)
	for _, r := range lab.Replicas() {
		s.at[r.Name] = client.New(client.Config{URLs: []string{r.URL}, Token: lab.Token, Name: r.Name})
	}
	return s
}

func (s *story) tell(ctx context.Context) error {
	for _, step := range []func(context.Context) error{
		s.enterFleet, s.cut, s.engineBooks, s.hotshotsBook, s.heal, s.showCalendar,
	} {
		stepCtx, cancel := context.WithTimeout(ctx, stepTimeout)
		err := step(stepCtx)
		cancel()
		if err != nil {
			return err
		}
		if err := sleep(ctx, s.Pace); err != nil {
			return err
		}
	}
	return nil
}

func (s *story) enterFleet(ctx context.Context) error {
	writes := fleet()
	s.say("Dispatch enters %d water tenders, helicopters and airtankers. %s is in the workshop.", len(writes), inWorkshop)
	if _, err := s.at[office].SubmitBatch(ctx, writes); err != nil {
		return err
	}
	return s.settle(ctx, len(writes))
}

func (s *story) cut(context.Context) error {
	s.say("Camp 1 loses its satellite link.")
	return s.lab.Cut(cutCamp)
}

func (s *story) engineBooks(ctx context.Context) error {
	s.say("In camp 1, Engine 41 books tender T-14 for 14:00-18:00.")
	s.add("Failing that it wants T-15, or else the nearest tender within 20 km.")
	need := s.need(14, 18, client.Fallback{Resource: inWorkshop}, client.Fallback{Kind: "tender", WithinKM: 20})
	result, err := s.at[engineLaptop].Submit(ctx, client.Write{
		ID:   engineBooking,
		Book: &client.Book{Needs: need, Crew: "Engine 41", Incident: "Cedar Ridge", Note: "east flank"},
	})
	if err != nil {
		return err
	}
	s.show(engineLaptop, result)

	// Engine 41's session makes the next laptop wait until it has heard of the booking.
	neighbour, err := s.lab.Replica(engineNeighbour)
	if err != nil {
		return err
	}
	result, err = s.at[engineLaptop].At(neighbour.URL).Result(ctx, engineBooking, client.Timeout(stepTimeout))
	if err != nil {
		return err
	}
	s.show(engineNeighbour, result)
	s.add("It is on disk and the camp knows of it, but nobody else does.")
	return nil
}

func (s *story) hotshotsBook(ctx context.Context) error {
	s.say("In camp 2, Hotshots 7 see T-14 free and book it for 15:00-19:00.")
	result, err := s.at[hotshotLaptop].Submit(ctx, client.Write{
		ID:   hotshotBooking,
		Book: &client.Book{Needs: s.need(15, 19), Crew: "Hotshots 7", Incident: "Pole Creek"},
	})
	if err != nil {
		return err
	}
	s.show(hotshotLaptop, result)
	if err := s.showFinal(ctx, hotshotLaptop, hotshotBooking); err != nil {
		return err
	}
	s.add("Their link is up, so the offices have made it final. Two crews now count on T-14.")
	return nil
}

func (s *story) heal(ctx context.Context) error {
	s.say("Camp 1's link comes back.")
	if err := s.lab.Heal(cutCamp); err != nil {
		return err
	}
	healed := time.Now()
	if err := s.showFinal(ctx, engineLaptop, engineBooking); err != nil {
		return err
	}
	s.add("Engine 41's own fallback settled the clash, %.1f s after the link returned.", time.Since(healed).Seconds())
	return nil
}

func (s *story) showCalendar(ctx context.Context) error {
	s.say("Both crews have a tender, and neither booking can change again.")
	if err := s.showFinal(ctx, office, hotshotBooking); err != nil {
		return err
	}
	if err := s.showFinal(ctx, office, engineBooking); err != nil {
		return err
	}
	return s.settle(ctx, len(fleet())+2)
}

func (s *story) need(fromHour, toHour time.Duration, fallbacks ...client.Fallback) []client.Need {
	return []client.Need{{
		Resource: "T-14",
		Start:    s.day.Add(fromHour * time.Hour),
		End:      s.day.Add(toHour * time.Hour),
		Else:     fallbacks,
	}}
}

func (s *story) showFinal(ctx context.Context, replica, id string) error {
	result, err := s.at[replica].Result(ctx, id, client.WaitCommitted(stepTimeout))
	if err != nil {
		return fmt.Errorf("waiting at %s for %s to commit: %w", replica, id, err)
	}
	s.show(replica, result)
	return nil
}

// settle waits until all replicas have committed so many writes and agree on them.
func (s *story) settle(ctx context.Context, writes int) error {
	digests := map[string]bool{}
	var last client.Status
	for _, r := range s.lab.Replicas() {
		var err error
		if last, err = s.awaitCommit(ctx, r.Name, uint64(writes)); err != nil {
			return fmt.Errorf("waiting for %s to reach commit %d: %w", r.Name, writes, err)
		}
		digests[last.Digest] = true
	}
	if len(digests) != 1 {
		return fmt.Errorf("the replicas hold %d different states after %d writes", len(digests), writes)
	}
	s.add("All %d replicas agree: commit %d, digest %.12s.", len(s.at), last.Commit, last.Digest)
	return nil
}

func (s *story) awaitCommit(ctx context.Context, replica string, commit uint64) (client.Status, error) {
	for {
		status, err := s.at[replica].Status(ctx)
		if err != nil || status.Commit >= commit {
			return status, err
		}
		if err := sleep(ctx, pollEvery); err != nil {
			return status, err
		}
	}
}

// say begins a step of the story.
func (s *story) say(format string, args ...any) {
	fmt.Fprintf(s.Out, "\n%5.1fs  %s\n", time.Since(s.began).Seconds(), fmt.Sprintf(format, args...))
}

// add continues a step.
func (s *story) add(format string, args ...any) {
	fmt.Fprintf(s.Out, "%8s%s\n", "", fmt.Sprintf(format, args...))
}

// show prints a replica's answer.
func (s *story) show(replica string, r client.Result) {
	line := fmt.Sprintf("%-15s  %-14s  %-9s  %s", replica, r.ID, r.State, r.Outcome)
	for _, slot := range r.Slots {
		line += fmt.Sprintf(" %s %s-%s", slot.Resource, slot.Start.Format("15:04"), slot.End.Format("15:04"))
		if slot.Choice > 0 {
			line += fmt.Sprintf(", fallback %d", slot.Choice)
		}
	}
	s.add("  > %s", line)
	if r.Reason != "" {
		s.add("  > %-15s  because %s", "", r.Reason)
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
