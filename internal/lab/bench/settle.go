package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"emberline/client"
	"emberline/internal/lab/link"
)

const (
	absence = 36 * time.Hour
	// backlogRate is slow enough for a laptop's disk to keep, so that the stamps
	// span about as long as planned.
	backlogRate = 5000
	missedBatch = 20
	// returningRate is the writes a second of the returning camps together.
	returningRate = 100
	// warmUp lets a load reach its steady state before anything is timed.
	warmUp = 2 * time.Second
)

// SettleOptions choose a variant of Settle.
type SettleOptions struct {
	Options

	Missed        *int   `placeholder:"N" help:"Commits that the camp misses, instead of the size's."`
	Backlog       *int   `placeholder:"N" help:"Writes that each cut-off camp accepts, instead of the size's."`
	Returning     int    `placeholder:"N" help:"Camps that are cut off and return together (default 1)."`
	ReturningLink string `placeholder:"NAME" help:"The returning camps' link, if not that of the others."`
	Drops         int    `placeholder:"N" help:"Drop the link this often during the return."`
	CrashServer   bool   `help:"Crash and restart the camp server halfway through the return."`
	KillPrimary   bool   `help:"Kill the primary halfway through the return."`
	Thrash        bool   `help:"Starve the camp's uplink for a while, as commits keep landing ahead of its tail."`
	Join          bool   `help:"Afterwards, add an empty laptop to the camp."`
}

// An absenceRun is one run of Settle.
type absenceRun struct {
	*harness
	variant         SettleOptions
	missed, backlog int
	away            []string // the camps that are cut off
	awayLink        link.Profile
	position        uint64              // their commit
	lastOfBacklog   map[*replica]string // the id that each acknowledged last
	report          SettleReport

	monitor      *monitor
	others, camp *load
	healed       time.Duration
	linksAtHeal  map[string]carried
}

// Settle cuts camps off, lets both sides write, and times their return.
func Settle(ctx context.Context, opts SettleOptions) (*SettleReport, error) {
	size, err := opts.size()
	if err != nil {
		return nil, err
	}
	s := &absenceRun{variant: opts, missed: given(opts.Missed, size.missed), backlog: given(opts.Backlog, size.backlog)}
	if min(s.missed, s.backlog, opts.Returning, opts.Drops) < 0 {
		return nil, errors.New("--missed, --backlog, --returning and --drops can't be negative")
	}
	if s.awayLink, err = link.Named(cmp.Or(opts.ReturningLink, opts.Link, "geo")); err != nil {
		return nil, err
	}
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (*SettleReport, error) {
		s.harness = h
		for _, step := range []func(context.Context) error{s.cutOff, s.writeBacklog, s.writeMissed, s.timeReturn, s.join, s.conclude} {
			if err := step(ctx); err != nil {
				return nil, err
			}
		}
		return &s.report, nil
	})
}

// cutOff takes the last camps, so that the busiest go on writing.
func (s *absenceRun) cutOff(ctx context.Context) (err error) {
	returning := max(1, s.variant.Returning)
	if returning > len(s.camps) {
		return fmt.Errorf("%d camps can't return to a cluster that has %d", returning, len(s.camps))
	}
	s.away = s.camps[len(s.camps)-returning:]
	s.report = SettleReport{About: s.about("settle"), Returning: returning, Backlog: s.backlog, Missed: s.missed, Rate: s.size.rate}
	if s.position, err = s.converge(ctx, s.replicas); err != nil {
		return err
	}
	s.say("cutting off %v at commit %d", s.away, s.position)
	return each(s.away, s.lab.Cut)
}

// writeBacklog runs the camps' clocks fast while they accept their writes, and
// then moves everybody else's forward to match.
func (s *absenceRun) writeBacklog(ctx context.Context) error {
	if s.backlog == 0 {
		return nil
	}
	s.say("each accepts %d writes", s.backlog)
	rate := max(1, backlogRate/len(s.away))
	speed := absence.Seconds() * float64(rate) / float64(s.backlog)
	start := s.now()
	if err := s.setClocks(ctx, s.at(s.away...), 0, speed); err != nil {
		return err
	}
	err := each(s.away, func(camp string) error {
		return s.feed(ctx, feed{what: camp, phase: backlogPhase, replicas: s.at(camp), count: s.backlog, batch: 1, admit: s.atRate(rate)})
	})
	if err != nil {
		return err
	}
	if err := s.setClocks(ctx, s.at(s.away...), 0, 1); err != nil {
		return err
	}
	span := time.Duration(float64(s.now()-start) * speed)
	s.lastOfBacklog = map[*replica]string{}
	for r := range s.ledger.all {
		if r.phase == backlogPhase {
			s.lastOfBacklog[r.replica] = r.id
		}
	}
	s.report.BacklogSpanH = round(span.Hours())
	if err := s.setClocks(ctx, s.notAt(s.away...), span, 1); err != nil {
		return err
	}
	return s.awaitStatuses(ctx, "the backlog to spread in its camp", s.at(s.away...), func(all []client.Status) error {
		for _, status := range all {
			if status.Tentative < s.backlog {
				return fmt.Errorf("%s has %d of %d writes", status.Replica, status.Tentative, s.backlog)
			}
		}
		return nil
	})
}

func (s *absenceRun) writeMissed(ctx context.Context) error {
	s.say("everybody else commits %d writes", s.missed)
	present := s.notAt(s.away...)
	missed := feed{what: "missed writes", phase: missedPhase, replicas: present, count: s.missed, batch: missedBatch, admit: s.asCommitted(s.position)}
	if err := s.feed(ctx, missed); err != nil {
		return err
	}
	if _, err := s.converge(ctx, present); err != nil {
		return err
	}
	// A variant that misses less needn't be truncated, and the report says whether it was.
	return s.awaitStatuses(ctx, "truncation", present, func(all []client.Status) error {
		i := slices.IndexFunc(all, func(status client.Status) bool { return status.Truncated <= s.position })
		if s.report.Truncated = i < 0; i >= 0 && s.missed >= s.size.missed {
			return fmt.Errorf("%s has truncated only to %d", all[i].Replica, all[i].Truncated)
		}
		return nil
	})
}

// awaitSilence waits until both ends have given up every connection across the cut.
func (s *absenceRun) awaitSilence(ctx context.Context) error {
	return s.awaitStatuses(ctx, "old connections to time out", s.running(), func(all []client.Status) error {
		for _, status := range all {
			for _, l := range status.Links {
				if l.Site != status.Site && (slices.Contains(s.away, l.Site) || slices.Contains(s.away, status.Site)) {
					return fmt.Errorf("%s is still connected to %s", status.Replica, l.Peer)
				}
			}
		}
		return nil
	})
}
