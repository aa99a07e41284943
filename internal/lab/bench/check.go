package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"emberline/client"
	"emberline/internal/lab/model"
	"emberline/internal/lab/traffic"
)

const (
	resultsPage  = 10_000
	pagesAhead   = 18
	calendarPage = 1000

	sampledReplicas  = 6
	sampledCalendars = 100
)

// Checked says how much was found to be right. A run with anything wrong fails.
type Checked struct {
	Commits    uint64 `json:"checked_commits"`
	Duplicates int    `json:"duplicates"` // later copies of a write, in the log
	Declined   int    `json:"declined"`   // express copies that were left to their ordinary ones
	Calendars  int    `json:"checked_calendars"`
	Live       int    `json:"live_bookings"`
	Changed    int    `json:"changed_results"`
	// WithoutModel says that the model judged nothing: a --build has other rules, or --no-model was given.
	WithoutModel bool `json:"without_model,omitzero"`
	Lists
	Mix traffic.Mix `json:"mix"`
}

// An audit compares the ledger, the committed log and the model.
type audit struct {
	Checked
	rules *model.Model
	tally traffic.Tally
	fates map[string]*fate // by id

	judged    *receipt // of the write at hand
	keepShown bool
	standing  standingTally
}

// A fate is what became of a write.
type fate struct {
	first, again *receipt
	gist
	repeated bool // the log has a later copy too
}

// check verifies a finished run. All replicas must be running and in touch.
func (h *harness) check(ctx context.Context) (*audit, error) {
	commits, err := h.converge(ctx, h.replicas)
	if err != nil {
		return nil, err
	}
	h.say("checking %d commits against the model", commits)
	var readings []*reading
	var meanwhile errgroup.Group
	meanwhile.Go(func() (err error) {
		readings, err = h.readCalendars(ctx)
		return err
	})
	a := newAudit(&h.ledger)
	if a.WithoutModel, err = h.hasOtherRules(ctx); err != nil {
		return nil, err
	}
	a.WithoutModel = a.WithoutModel || h.opts.NoModel
	progress := h.progress("checked", int(commits))
	for page := range a.fetchLog(ctx, h.voters(), commits) {
		if err := a.replay(<-page); err != nil {
			return nil, err
		}
		progress(resultsPage)
	}
	if a.Commits != commits {
		return nil, fmt.Errorf("the results end at commit %d of %d", a.Commits, commits)
	}
	if err := a.checkReceipts(&h.ledger); err != nil {
		return nil, err
	}
	a.Mix = h.world.Mix(&a.tally)
	if err := meanwhile.Wait(); err != nil {
		return nil, err
	}
	if err := a.checkCalendars(readings); err != nil {
		return nil, err
	}
	if a.Lists, err = h.timeLists(ctx); err != nil {
		return nil, err
	}
	if a.WithoutModel {
		h.say("all other checks have passed, but the model has judged nothing")
	} else {
		h.say("every answer is right")
	}
	return a, nil
}

func newAudit(l *ledger) *audit {
	a := &audit{rules: model.New(), fates: make(map[string]*fate, l.len()), keepShown: l.keepShown}
	a.rules.FromResults, a.rules.Unlikely = true, a.isUnlikely
	a.standing.broken = map[string]client.Cause{}
	for r := range l.all {
		if w := new(client.Write); bytes.Contains(r.write, []byte(`"put_resource"`)) && json.Unmarshal(r.write, w) == nil {
			a.rules.NoteSent(w)
		}
		if r.fate = a.fates[r.id]; r.fate == nil {
			r.fate = &fate{first: r}
			a.fates[r.id] = r.fate
		} else {
			r.fate.again = r
		}
	}
	return a
}

// isUnlikely guesses that the write at hand was accepted without another: that came later, or on the other side of a cut.
func (a *audit) isUnlikely(id string) bool {
	other, own := a.fates[id].first, a.judged
	if own == nil || other.phase == historyPhase {
		return false
	}
	apart := own.phase == backlogPhase || own.phase == missedPhase && other.phase == backlogPhase
	return other.at > own.at+time.Second || apart && other.replica.Site != own.replica.Site
}

// A logPage is a run of results, with the writes that the ledger has for them.
type logPage struct {
	entries []client.Entry
	fates   []*fate // one for each entry; nil if nobody sent it
	err     error
}

// fetchLog gives the pages of the log in order, and fetches ahead from the voters in turn.
func (a *audit) fetchLog(ctx context.Context, voters []*replica, commits uint64) <-chan chan logPage {
	pages := make(chan chan logPage, pagesAhead)
	go func() {
		defer close(pages)
		for i := 0; uint64(i)*resultsPage < commits; i++ {
			page := make(chan logPage, 1)
			select {
			case pages <- page:
				go func() { page <- a.fetchPage(ctx, voters[i%len(voters)], uint64(i)*resultsPage) }()
			case <-ctx.Done():
				return
			}
		}
	}()
	return pages
}

func (a *audit) fetchPage(ctx context.Context, from *replica, after uint64) logPage {
	page := logPage{entries: make([]client.Entry, 0, resultsPage)}
	for entry, err := range from.api.Results(ctx, after, client.PageSize(resultsPage)) {
		if err != nil {
			return logPage{err: fmt.Errorf("results after %d at %s: %w", after, from.Name, err)}
		}
		known := a.fates[entry.Result.ID]
		page.fates = append(page.fates, known)
		if known != nil {
			if err := json.Unmarshal(known.first.write, &entry.Write); err != nil {
				return logPage{err: err}
			}
		}
		if page.entries = append(page.entries, entry); len(page.entries) == resultsPage {
			break
		}
	}
	page.err = page.addPlaces(ctx, from, after)
	return page
}

// addPlaces says where the searches measure from, as far back as the voter has kept the writes.
func (p *logPage) addPlaces(ctx context.Context, from *replica, after uint64) error {
	status, err := from.api.Status(ctx)
	if err != nil || status.Truncated >= after+uint64(len(p.entries)) {
		return err
	}
	for entry, err := range from.api.Log(ctx, max(after, status.Truncated), client.PageSize(resultsPage)) {
		if errors.Is(err, client.ErrTruncated) {
			break
		} else if err != nil {
			return fmt.Errorf("the log after %d at %s: %w", after, from.Name, err)
		}
		i := int(entry.Commit - after - 1)
		if i < len(p.entries) {
			p.entries[i].Places = entry.Places
		}
		if i+1 >= len(p.entries) {
			break
		}
	}
	return nil
}

func (a *audit) replay(page logPage) error {
	for i, entry := range page.entries {
		if a.Commits++; entry.Commit != a.Commits || entry.Result.State != client.Committed {
			return fmt.Errorf("in place of commit %d the log has %+v", a.Commits, entry)
		}
		known := page.fates[i]
		if known == nil {
			if entry.Write = switchOf(&entry); entry.Result.Outcome == client.Declined {
				a.Declined++
			} else if entry.Write == nil {
				return fmt.Errorf("commit %d is %s, which nobody sent", entry.Commit, entry.Result.ID)
			}
			if err := a.judge(entry); err != nil {
				return err
			}
			continue
		}
		if a.judged = known.first; known.commit == 0 {
			a.standing.add(known.first, &entry)
		} else {
			a.standing.addCopy(entry.Result)
		}
		if a.keepShown {
			a.complete(&entry, known)
		}
		// The model also insists that a second copy is logged as a duplicate.
		if err := a.judge(entry); err != nil {
			return fmt.Errorf("%w; the write is %s, in stream %s; its answers were %v and %v", err, known.first.write, entry.Stream, known.first, known.again)
		}
		if known.commit != 0 {
			if entry.Result.Outcome != client.Duplicate && a.WithoutModel {
				return fmt.Errorf("%s is both commit %d and commit %d", entry.Result.ID, known.commit, entry.Commit)
			}
			a.Duplicates, known.repeated = a.Duplicates+1, true
			continue
		}
		known.gist = gist{commit: entry.Commit, sum: gistOf(entry.Result).sum}
		if known.first.phase != historyPhase {
			a.tally.Add(entry.Write, entry.Result)
		}
	}
	return page.err
}

func (a *audit) judge(entry client.Entry) error {
	if a.WithoutModel {
		return nil
	}
	return a.rules.Commit(entry)
}

// checkReceipts compares what clients were told with the log.
func (a *audit) checkReceipts(l *ledger) error {
	for r := range l.all {
		logged := r.fate
		switch {
		case !r.acked:
		case logged.commit == 0:
			return fmt.Errorf("%s was acknowledged to a client of %s, and never committed", r.id, r.replica.Name)
		case r.told.commit != 0 && r.told != logged.gist:
			return fmt.Errorf("a client of %s was given a result of %s as commit %d, which differs from commit %d of the log",
				r.replica.Name, r.id, r.told.commit, logged.commit)
		case r.phase == historyPhase && !r.pending && r.told.sum != logged.sum:
			return fmt.Errorf("%s clashes with nothing, but its result changed when it became commit %d", r.id, logged.commit)
		case r == logged.first && !r.pending && r.told.sum != logged.sum:
			a.Changed++
		}
	}
	return nil
}

// A reading is one calendar as a replica serves it.
type reading struct {
	replica  *replica
	resource string
	holds    []client.Claim
}

// readCalendars reads every calendar at the last replica, which in settle is one
// that returned, and a sample at several others.
func (h *harness) readCalendars(ctx context.Context) ([]*reading, error) {
	var readings []*reading
	fleet, last := h.world.Fleet(), len(h.replicas)-1
	for _, w := range fleet {
		readings = append(readings, &reading{replica: h.replicas[last], resource: w.PutResource.ID})
	}
	for i := range sampledReplicas {
		for range sampledCalendars {
			sampled := fleet[rand.IntN(len(fleet))].PutResource.ID
			readings = append(readings, &reading{replica: h.replicas[i*last/sampledReplicas], resource: sampled})
		}
	}
	return readings, each(readings, func(r *reading) (err error) {
		r.holds, err = client.Collect(r.replica.api.Claims(ctx, r.resource, time.Time{}, time.Time{}, client.PageSize(calendarPage)))
		return r.blame(err)
	})
}

func (r *reading) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("calendar of %s at %s: %w", r.resource, r.replica.Name, err)
}

func (a *audit) checkCalendars(readings []*reading) error {
	live := map[string]bool{}
	for _, r := range readings {
		for _, hold := range r.holds {
			live[hold.ID] = true
		}
	}
	a.Calendars, a.Live = len(readings), len(live)
	return each(readings, func(r *reading) error {
		if a.WithoutModel {
			return r.blame(findOverlap(r.holds))
		}
		return r.blame(compareCalendar(r.holds, a.rules.Calendar(r.resource)))
	})
}

func findOverlap(served []client.Claim) error {
	for i := 1; i < len(served); i++ {
		if served[i].Start.Before(served[i-1].End) {
			return fmt.Errorf("%+v overlaps %+v", served[i], served[i-1])
		}
	}
	return nil
}

func compareCalendar(served []client.Claim, want []model.Claim) error {
	if err := findOverlap(served); err != nil {
		return err
	}
	same := func(s client.Claim, w model.Claim) bool {
		return s.ID == w.Booking && s.Start.Equal(w.Start) && s.End.Equal(w.End) && s.State == client.Committed
	}
	if !slices.EqualFunc(served, want, same) {
		return fmt.Errorf("served %v, but the model has %v", served, want)
	}
	return nil
}
