package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"emberline/client"
	"emberline/internal/lab/cluster"
	"emberline/internal/phrase"
	"emberline/internal/trust"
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

	// The names in their tokens.
	engine     = "e41"
	hotshots   = "h7"
	planner    = "div-c"
	dispatcher = "dispatch"

	engineTender, engineHelicopter, engineAirtanker    = "e41-tablet.by=e41:207", "e41-tablet.by=e41:208", "e41-tablet.by=e41:209"
	hotshotTender, hotshotHelicopter, hotshotAirtanker = "h7-laptop:88", "h7-laptop:89", "h7-laptop:90"
	plannersPlan                                       = "div-c:12"
)

type story struct {
	Config
	lab    *cluster.Cluster
	tokens map[string]string         // by name
	at     map[string]*client.Client // by replica, each for whoever sits there
	began  time.Time
	day    time.Time // of the bookings
}

func newStory(cfg Config, lab *cluster.Cluster, dir string) (*story, error) {
	const day = 24 * time.Hour
	s := &story{Config: cfg, lab: lab, tokens: map[string]string{}, at: map[string]*client.Client{}, began: time.Now()}
	s.day = s.began.UTC().Truncate(day).Add(day)
	authority, err := trust.LoadAuthority(filepath.Join(dir, "authority"))
	if err != nil {
		return nil, err
	}
	for name, rights := range map[string]trust.Rights{engine: trust.Crew, hotshots: trust.Crew, planner: trust.Crew, dispatcher: trust.Dispatcher} {
		if s.tokens[name], err = authority.Token(name, rights, time.Time{}); err != nil {
			return nil, err
		}
	}
	users := map[string]string{engineLaptop: engine, hotshotLaptop: hotshots}
	for _, r := range lab.Replicas() {
		s.at[r.Name] = client.New(client.Config{URLs: []string{r.URL}, Token: s.tokens[cmp.Or(users[r.Name], dispatcher)], Name: r.Name})
	}
	return s, nil
}

func (s *story) tell(ctx context.Context) error {
	for _, step := range []func(context.Context) error{
		s.enterFleet, s.hold, s.cut, s.engineBooks, s.engineBooksAircraft, s.plan, s.hotshotsBook, s.heal, s.summarize,
		s.limitDuty, s.longOutage, s.fillLosses,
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

// hold is in force at once, since one that waits for the outage would keep the audience waiting a minute.
func (s *story) hold(ctx context.Context) error {
	s.say("Camp 1's link is shaky, so dispatch holds helicopter H-1 for it.")
	hold := client.PutHold{ID: "cedar-ridge", Site: cutCamp, Resources: []string{"H-1"}, Start: s.day, End: s.day.AddDate(0, 0, 1), When: client.Always}
	if _, err := s.at[office].Submit(ctx, client.Write{PutHold: &hold}); err != nil {
		return err
	}
	return s.settle(ctx, len(fleet())+1)
}

func (s *story) cut(context.Context) error {
	s.say("Camp 1 loses its satellite link.")
	return s.lab.Cut(cutCamp)
}

func (s *story) engineBooks(ctx context.Context) error {
	s.say("In camp 1, Engine 41 books tender T-14 for 14:00-18:00 UTC.")
	s.add("Failing that it wants T-15, or else the nearest tender within 20 km.")
	need := s.need("T-14", 14, 18, client.Fallback{Resource: inWorkshop}, client.Fallback{Kind: "tender", WithinKM: 20})
	if err := s.book(ctx, engineLaptop, engineTender, need); err != nil {
		return err
	}

	// Engine 41's session makes the next laptop wait until it has heard of the booking.
	neighbour, err := s.lab.Replica(engineNeighbour)
	if err != nil {
		return err
	}
	result, err := s.at[engineLaptop].At(neighbour.URL).Result(ctx, engineTender, client.Timeout(stepTimeout))
	if err != nil {
		return err
	}
	s.show(engineNeighbour, result)
	s.add("It is on disk and the camp knows of it, but nobody else does.")
	return nil
}

func (s *story) engineBooksAircraft(ctx context.Context) error {
	s.say("It also books H-1 and airtanker AT-101, with no fallbacks.")
	if err := s.book(ctx, engineLaptop, engineHelicopter, s.need("H-1", 14, 18)); err != nil {
		return err
	}
	return s.book(ctx, engineLaptop, engineAirtanker, s.need("AT-101", 16, 17))
}

func (s *story) plan(ctx context.Context) error {
	s.say("Division C, in the same camp, sends a plan for the evening. It wants AT-101 with tender T-61,")
	s.add("or else helicopter H-5 with T-62. A tender without its aircraft would be of no use.")
	laptop, err := s.lab.Replica(engineNeighbour)
	if err != nil {
		return err
	}
	w := client.Write{ID: plannersPlan}
	for _, units := range [][]string{{"AT-101", "T-61"}, {"H-5", "T-62"}} {
		var both client.Alternative
		for _, unit := range units {
			both.Do = append(both.Do, client.Step{Book: &client.Book{Needs: []client.Need{s.need(unit, 18, 20)}, Crew: "Division C", Incident: "Mill Butte"}})
		}
		w.Plan = append(w.Plan, both)
	}
	result, err := client.New(client.Config{URLs: []string{laptop.URL}, Token: s.tokens[planner]}).Submit(ctx, w)
	if err == nil {
		s.show(engineNeighbour, result)
	}
	return err
}

func (s *story) hotshotsBook(ctx context.Context) error {
	s.say("In camp 2, Hotshots 7 want the same three for 15:00-19:00 UTC, and would take another helicopter.")
	err := errors.Join(
		s.book(ctx, hotshotLaptop, hotshotTender, s.need("T-14", 15, 19)),
		s.book(ctx, hotshotLaptop, hotshotHelicopter, s.need("H-1", 15, 19, client.Fallback{Kind: "helicopter", WithinKM: 50})),
		s.book(ctx, hotshotLaptop, hotshotAirtanker, s.need("AT-101", 15, 19)))
	if err != nil {
		return err
	}
	if err := s.showFinal(ctx, hotshotLaptop, hotshotTender, hotshotHelicopter, hotshotAirtanker); err != nil {
		return err
	}
	s.add("Their link is up, so that is final. The hold kept them off H-1, but two crews now count on T-14 and AT-101.")
	return nil
}

func (s *story) heal(ctx context.Context) error {
	s.say("Camp 1's link comes back.")
	if err := s.lab.Heal(cutCamp); err != nil {
		return err
	}
	healed := time.Now()
	if err := s.showFinal(ctx, engineLaptop, engineTender, engineHelicopter, engineAirtanker); err != nil {
		return err
	}
	s.add("That took %.1f s. A fallback found another tender, and the hold saved the helicopter.", time.Since(healed).Seconds())
	if err := s.showFinal(ctx, engineNeighbour, plannersPlan); err != nil {
		return err
	}
	s.add("AT-101 was taken, so the plan's second alternative has taken effect whole, and T-61 is free again.")
	return s.settle(ctx, len(fleet())+8)
}

func (s *story) summarize(ctx context.Context) error {
	tally, err := s.at[engineLaptop].CountChanges(ctx, client.Filter{Mine: true})
	if err != nil {
		return err
	}
	s.say("Engine 41 sees one summary, on any device, until it acknowledges it: %d lost, %d moved.",
		tally.Counts[client.ChangeLost], tally.Counts[client.ChangeMoved])
	s.add("Its page offers the nearest free airtanker that is as large.")
	return nil
}

func (s *story) need(resource string, fromHour, toHour time.Duration, fallbacks ...client.Fallback) client.Need {
	return client.Need{Resource: resource, Start: s.day.Add(fromHour * time.Hour), End: s.day.Add(toHour * time.Hour), Else: fallbacks}
}

// book books for the crew at a laptop, and shows the answer.
func (s *story) book(ctx context.Context, laptop, id string, need client.Need) error {
	book := &client.Book{Needs: []client.Need{need}, Crew: "Engine 41", Incident: "Cedar Ridge"}
	if laptop == hotshotLaptop {
		book.Crew, book.Incident = "Hotshots 7", "Pole Creek"
	}
	result, err := s.at[laptop].Submit(ctx, client.Write{ID: id, Book: book})
	if err == nil {
		s.show(laptop, result)
	}
	return err
}

func (s *story) showFinal(ctx context.Context, replica string, ids ...string) error {
	for _, id := range ids {
		result, err := s.at[replica].Result(ctx, id, client.WaitCommitted(stepTimeout))
		if err != nil {
			return fmt.Errorf("waiting at %s for %s to commit: %w", replica, id, err)
		}
		s.show(replica, result)
	}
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
		line += fmt.Sprintf(" %s %s-%s", slot.Resource, slot.Start.UTC().Format("15:04"), slot.End.UTC().Format("15:04 MST"))
		if slot.Choice > 0 {
			line += fmt.Sprintf(", fallback %d", slot.Choice)
		}
	}
	if r.Alternative != nil {
		line += fmt.Sprint(", alternative ", *r.Alternative)
	}
	if r.CoveredBy != "" {
		line += ", covered by the hold " + r.CoveredBy
	}
	s.add("  > %s", line)
	if r.Reason != "" {
		s.add("  > %-15s  because %s", "", r.Reason)
	}
	for _, w := range r.Warnings {
		s.add("  > %-15s  %s", "", phrase.Warning(w, time.UTC))
	}
	for _, step := range r.Steps {
		s.show("", step)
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
