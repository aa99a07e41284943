package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"emberline/client"
	"emberline/internal/lab/traffic"
)

// carriedOver is the share of a season that its archive leaves open, so that each base has bookings in it.
const carriedOver = 0.02

// SeasonsOptions add to Options.
type SeasonsOptions struct {
	Options
	Seasons int `default:"5" placeholder:"N" help:"Seasons to book and archive. --history is the size of each."`
}

// SeasonsReport holds the figures of Seasons.
type SeasonsReport struct {
	About
	Seasons []SeasonReport `json:"seasons"`
}

// A SeasonReport has a laptop's costs at the end of a season, and once that is archived.
type SeasonReport struct {
	Full     LaptopCosts `json:"full"`
	Archived LaptopCosts `json:"archived"`
	ForgetS  float64     `json:"forget_s"` // from the archive until the camp serves the new season
	VoterMB  float64     `json:"voter_rss_mb"`
}

// LaptopCosts are what an archive is meant to keep level.
type LaptopCosts struct {
	ResidentMB float64 `json:"rss_mb"`
	DiskMB     float64 `json:"disk_mb"`
	StartS     float64 `json:"start_s"`
	StartCPUS  float64 `json:"start_cpu_s"`
	// The first sync is that of a new laptop, from its camp.
	SyncS    float64 `json:"first_sync_s"`
	SyncCPUS float64 `json:"first_sync_cpu_s"`
	SyncMB   float64 `json:"first_sync_mb"`
}

// Seasons books one season after another, a year apart and each with new clients, and archives each.
func Seasons(ctx context.Context, opts SeasonsOptions) (*SeasonsReport, error) {
	size, err := opts.size()
	if err != nil {
		return nil, err
	} else if opts.Cluster != "" {
		return nil, errors.New("seasons runs only on a lab of its own")
	}
	perSeason, open := size.history, time.Duration(float64(size.days)*(1-carriedOver)*24)*time.Hour
	size.voters, size.camps, size.laptops, size.history = 1, 1, 1, 0
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (*SeasonsReport, error) {
		report := &SeasonsReport{About: h.about("seasons")}
		report.History = perSeason
		for year := range opts.Seasons {
			later := time.Duration(year*max(size.days, 365)) * 24 * time.Hour
			season, err := h.liveThrough(ctx, perSeason, later, traffic.SeasonStart.Add(later+open))
			if err != nil {
				return nil, fmt.Errorf("season %d: %w", year+1, err)
			}
			h.say("season %d: %+v", year+1, season)
			report.Seasons = append(report.Seasons, season)
		}
		return report, nil
	})
}

func (h *harness) liveThrough(ctx context.Context, bookings int, later time.Duration, before time.Time) (s SeasonReport, err error) {
	writes := h.world.History(bookings, h.opts.Cancelled)
	for _, w := range writes {
		if w.Book != nil {
			need := &w.Book.Needs[0]
			need.Start, need.End = need.Start.Add(later), need.End.Add(later)
		}
	}
	if err := h.commitAll(ctx, writes); err != nil {
		return s, err
	}
	if s.Full, err = h.laptopCosts(ctx); err != nil {
		return s, err
	}

	voter := h.voters()[0]
	closed, err := voter.api.Submit(ctx, client.Write{Archive: &client.Archive{Before: before}}, client.WaitCommitted(time.Minute))
	if err != nil {
		return s, err
	}
	err = h.awaitStatuses(ctx, "the voters to have the archive", h.voters(), func(all []client.Status) error {
		if i := slices.IndexFunc(all, func(s client.Status) bool { return s.ArchivedAt != closed.Commit }); i >= 0 {
			return fmt.Errorf("%s is at commit %d", all[i].Replica, all[i].Commit)
		}
		return nil
	})
	for _, v := range h.voters() {
		err = errors.Join(err, v.api.Backup(ctx, io.Discard))
	}
	if err != nil {
		return s, err
	}
	began := h.now()
	err = h.awaitStatuses(ctx, "the camp to forget the season", h.at(h.camps...), func(all []client.Status) error {
		if i := slices.IndexFunc(all, func(s client.Status) bool { return s.Floor != closed.Commit || !s.Ready }); i >= 0 {
			return fmt.Errorf("%s starts from commit %d", all[i].Replica, all[i].Floor)
		}
		return nil
	})
	if s.ForgetS = round((h.now() - began).Seconds()); err != nil {
		return s, err
	}
	if _, err := voter.api.Booking(ctx, writes[0].ID); err != nil {
		return s, fmt.Errorf("the voter has lost %s: %w", writes[0].ID, err)
	}
	s.Archived, err = h.laptopCosts(ctx)
	s.VoterMB = round(voter.residentMB())
	return s, err
}

// commitAll keeps the writes out of the ledger, which would hold every season in memory. Digests check them.
func (h *harness) commitAll(ctx context.Context, writes []client.Write) error {
	base, err := h.converge(ctx, h.running())
	if err != nil {
		return err
	}
	admit, progress, voter := h.asCommitted(base), h.progress("season", len(writes)), h.voters()[0]
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(historyLanes)
	for sent := 0; sent < len(writes) && err == nil; sent += historyBatch {
		batch := writes[sent:min(sent+historyBatch, len(writes))]
		if err = admit(groupCtx, sent); err == nil {
			group.Go(func() error { _, err := h.newSession(voter.URL).SubmitBatch(groupCtx, batch); return err })
			progress(len(batch))
		}
	}
	return cmp.Or(group.Wait(), err)
}

func (h *harness) laptopCosts(ctx context.Context) (c LaptopCosts, err error) {
	laptop, err := h.firstLaptop()
	if err != nil {
		return c, err
	}
	commit, err := h.converge(ctx, h.running())
	if err = cmp.Or(err, sleep(ctx, h.size.idle/2)); err != nil { // for it to calm down
		return c, err
	}
	h.notePIDs()
	c.ResidentMB, c.DiskMB = round(laptop.residentMB()), round(laptop.diskMB())

	if err := h.lab.Kill(laptop.Name); err != nil {
		return c, err
	}
	began := h.now()
	if err := h.lab.Start(ctx, laptop.Name); err != nil {
		return c, err
	}
	if c.StartS, c.StartCPUS, err = h.untilServing(ctx, laptop, commit, began); err != nil {
		return c, err
	}

	began = h.now()
	listed, err := h.lab.AddLaptop(ctx, laptop.Site)
	if err != nil {
		return c, err
	}
	newcomer := h.add(listed)
	if c.SyncS, c.SyncCPUS, err = h.untilServing(ctx, newcomer, commit, began); err != nil {
		return c, err
	}
	if c.SyncMB, err = newcomer.receivedMB(ctx); err != nil {
		return c, err
	}
	if _, err := h.converge(ctx, h.running()); err != nil {
		return c, err
	}
	return c, errors.Join(h.stop([]*replica{newcomer}), os.RemoveAll(newcomer.Dir))
}

// untilServing returns the time since a moment, and the processor time that the replica has had.
func (h *harness) untilServing(ctx context.Context, r *replica, commit uint64, since time.Duration) (seconds, cpu float64, err error) {
	err = h.await(ctx, "reads", restartPollEvery, func() error {
		status, err := r.api.Status(ctx)
		if err == nil && (!status.Ready || status.Commit < commit) {
			return fmt.Errorf("%s has %d of %d commits, ready %v", r.Name, status.Commit, commit, status.Ready)
		}
		return err
	})
	seconds = round((h.now() - since).Seconds())
	h.notePIDs()
	return seconds, round(cpuSeconds(r.PID)), err
}

// linkEnded matches what a replica logs of each link's bytes. Those of its open links are in its status.
var linkEnded = regexp.MustCompile(`msg="a link ended".* received=(\d+)`)

// receivedMB counts the bytes that came on all of a replica's links. Adopting a base ends those that brought it.
func (r *replica) receivedMB(ctx context.Context) (float64, error) {
	status, err := r.api.Status(ctx)
	log, unread := os.ReadFile(filepath.Join(r.Dir, "..", "..", "logs", r.Name+".log"))
	var total uint64
	for _, l := range status.Links {
		total += l.Received
	}
	for _, match := range linkEnded.FindAllSubmatch(log, -1) {
		bytes, _ := strconv.ParseUint(string(match[1]), 10, 64) // they are digits
		total += bytes
	}
	return round(float64(total) / megabyte), errors.Join(err, unread)
}
