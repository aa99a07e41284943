package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"emberline/client"
	"emberline/internal/phrase"
	"emberline/internal/profile"
)

// seriesKeptMax is how many writes of a series the profile remembers, so that they don't push all others out of it.
const seriesKeptMax = 400

// A series is many writes that one command makes, each with a result of its own.
type series struct {
	writes []client.Write
	about  []string // each write in words
	again  string   // what to do if they may or may not have been stored
	later  string   // how to learn of a tentative one that turns out otherwise, if not from the list of changes
}

func (s *series) add(w client.Write, about string) {
	s.writes, s.about = append(s.writes, w), append(s.about, about)
}

var countedID = regexp.MustCompile(`^(.+:)([1-9]\d{0,9})$`)

// countFrom returns a source of the ids that count on from a first, to which it adds a counter if that has none.
func countFrom(first string) (next func() string) {
	prefix, counter := first+":", int64(1)
	if parts := countedID.FindStringSubmatch(first); parts != nil {
		prefix = parts[1]
		counter, _ = strconv.ParseInt(parts[2], 10, 64) // these are a few digits, by the pattern
	}
	return func() string {
		counter++
		return fmt.Sprint(prefix, counter-1)
	}
}

// run sends a series, waits if it is to, and reports the results.
func (s *series) run(ctx context.Context, d *desk, wait waitFlags, out jsonFlag) error {
	s.writes = d.number(s.writes...)
	for i := range s.writes {
		if s.writes[i].ID == "" {
			s.writes[i].ID = d.NewID()
		}
	}
	var opts []client.Option
	if wait.Wait { // or a tentative refusal would stand
		opts = append(opts, client.WaitCommitted(min(wait.Timeout, firstWait)))
	}
	results, err := s.send(ctx, d, opts...)
	for deadline := time.Now().Add(wait.Timeout); err == nil && wait.Wait && slices.ContainsFunc(results, isTentative) && time.Now().Before(deadline); {
		if results, err = sendInBatches(ctx, d, s.writes, client.WaitCommitted(max(time.Until(deadline), 0))); err != nil {
			err = despite(err, "All are stored, but not known to be final.")
		}
		d.told(results[:min(len(results), seriesKeptMax)]...)
	}
	if err != nil {
		return err
	}
	return s.report(d, results, wait, out)
}

func isTentative(r client.Result) bool { return r.State != client.Committed }

// send is desk.send for a series.
func (s *series) send(ctx context.Context, d *desk, opts ...client.Option) ([]client.Result, error) {
	defer d.file.Sending()()
	kept, earlier := s.writes[:min(len(s.writes), seriesKeptMax)], d.profile.Find(s.writes[0].ID)
	entries, isNew := make([]profile.Write, len(kept)), make([]bool, len(kept))
	for i, w := range kept {
		entries[i] = d.entryOf(w, client.Result{ID: w.ID})
		first := d.profile.Find(w.ID)
		if isNew[i] = first == nil; first != nil && first.First.Sum == entries[i].First.Sum {
			kept[i].Ticket = first.First.Ticket
		}
		entries[i].OnlyAt = d.onlyAt
	}
	d.remember(func(p *profile.Profile) {
		for _, entry := range entries {
			p.Keep(entry)
		}
	})
	results, err := sendInBatches(ctx, d, s.writes, append(opts, d.retryOf(earlier)...)...)
	mayBeStored := len(results) > 0 || client.MayBeStored(err)
	d.remember(func(p *profile.Profile) {
		for i, entry := range entries {
			if i < len(results) {
				entry.Told = results[i]
				p.Add(entry)
			} else if isNew[i] && !mayBeStored {
				p.Drop(entry.Told.ID)
			}
		}
	})
	if err != nil && mayBeStored {
		err = despite(err, fmt.Sprintf("%d of %d writes are known to be stored, and more may be. %s", len(results), len(s.writes), s.again))
	} else if err != nil && earlier != nil && !errors.Is(err, client.ErrConflict) {
		err = despite(err, "An earlier command may have stored these writes. "+s.again)
	}
	return results, err
}

// sendInBatches sends as few batches as it can. Beside an error it returns the results so far.
func sendInBatches(ctx context.Context, d *desk, writes []client.Write, opts ...client.Option) (results []client.Result, err error) {
	for size := client.WarnedBatchMax; len(results) < len(writes) && err == nil; {
		batch := writes[len(results):min(len(results)+size, len(writes))]
		var more []client.Result
		if more, err = d.SubmitBatch(ctx, batch, opts...); isTooLarge(err) && len(batch) > 1 {
			size, err = len(batch)/2, nil
		}
		results = append(results, more...)
	}
	return results, err
}

// isTooLarge reports whether a batch was refused for its size, as a proxy may do.
func isTooLarge(err error) bool {
	p, ok := errors.AsType[*client.Problem](err)
	return ok && p.Status == http.StatusRequestEntityTooLarge && !client.MayBeStored(err)
}

// report prints a line for each write that did not simply get what it asked for, and sums all up.
func (s *series) report(d *desk, results []client.Result, wait waitFlags, out jsonFlag) error {
	if !out.JSON {
		defer tellWarnings(results...)
	}
	var rows [][]string
	outcomes, tentative, moved := map[client.Outcome]int{}, 0, 0
	for i, r := range results {
		outcomes[r.Outcome]++
		if isTentative(r) {
			tentative++
		}
		fallback := r.Outcome == client.Booked && r.Cause != ""
		if fallback {
			moved++
		}
		if fallback || r.Outcome != client.Booked && r.Outcome != client.Applied {
			rows = append(rows, []string{s.about[i] + ":", phrase.Result(r, time.Local)})
		}
	}
	var sum []string
	for _, outcome := range []client.Outcome{client.Booked, client.Applied, client.Pending, client.Rejected, client.Conflict} {
		if n := outcomes[outcome]; n > 0 {
			sum = append(sum, fmt.Sprint(n, " ", outcome))
		}
	}
	if moved > 0 {
		sum[0] += fmt.Sprintf(" (%d on a fallback)", moved)
	}
	state := "All are final."
	if tentative > 0 {
		state = fmt.Sprintf("%d of %d are TENTATIVE, and %s.", tentative, len(results), cmp.Or(s.later, "`emberline changes` lists any that turn out otherwise"))
	}
	if err := out.print(d, client.Results{Results: results}, append(rows, []string{strings.Join(sum, ", ") + ". " + state})...); err != nil {
		return err
	}
	if failed := outcomes[client.Rejected] + outcomes[client.Conflict]; wait.Wait && tentative > 0 {
		return exitError{exitTentative, fmt.Errorf("all are stored, but not all are final after %s; see `emberline status`", wait.Timeout)}
	} else if failed > 0 {
		return exitError{exitRejected, fmt.Errorf("%d of %d were rejected", failed, len(results))}
	}
	return nil
}

// runAsPlan makes one write of a series, which then takes effect all or none.
func (s *series) runAsPlan(ctx context.Context, d *desk, id string, wait waitFlags, out jsonFlag) error {
	if len(s.writes) > client.PlanStepsMax {
		return invalidIf(fmt.Errorf("--all-or-none: at most %d bookings can be made so, and these are %d", client.PlanStepsMax, len(s.writes)))
	}
	steps := make([]client.Step, len(s.writes))
	for i, w := range s.writes {
		steps[i] = w.Step()
	}
	plan := client.AllOrNone(steps...)
	plan.Keep, d.again = steps[0].Book.Keep, s.again
	return (&writeFlags{ID: id, waitFlags: wait, jsonFlag: out}).submit(ctx, d, plan)
}
