package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"emberline/client"
)

const (
	// returningRate is the writes a second of the returning camps together.
	returningRate = 100
	// warmUp lets a load reach its steady state before anything is timed.
	warmUp = 2 * time.Second
)

// SettleOptions choose a variant of Settle.
type SettleOptions struct {
	Options

	Missed        *int          `placeholder:"N" help:"Commits that the camp misses, instead of the size's."`
	Backlog       []int         `placeholder:"N" help:"Writes that each cut-off camp accepts, instead of the size's. The last of a list holds for the remaining camps."`
	Returning     int           `placeholder:"N" help:"Camps that are cut off and return together (default 1)."`
	ReturningLink []string      `placeholder:"NAME" help:"The returning camps' links, if not that of the others. The last of a list holds for the remaining camps."`
	Drops         int           `placeholder:"N" help:"Drop the link this often during the return."`
	CrashServer   bool          `help:"Crash and restart the camp server halfway through the return."`
	KillPrimary   bool          `help:"Kill the primary halfway through the return."`
	LoseOffice    bool          `help:"The primary's office loses power halfway through the return."`
	Office        string        `placeholder:"SITE" help:"With --lose-office, that office in place of the primary's."`
	KillAfter     time.Duration `placeholder:"T" help:"Kill the primary or lose the office this long into the return, in place of halfway."`
	ReadyCmd      string        `placeholder:"CMD" help:"With --cluster, a command to wait for just before the clock starts."`
	Once          bool          `help:"Leave out resent_percent, which takes a second run without the faults."`
	Phones        int           `placeholder:"N" help:"Phones with the page open, spread over the returning camps' servers."`
	StopWrites    bool          `help:"Stop all writes when the link returns."`
	Starve        string        `placeholder:"CPUS" help:"Confine the returning camps to these processors, such as 0-2, when the link returns. Needs taskset."`
	Thrash        bool          `help:"Starve the camp's uplink for a while, as commits keep landing ahead of its tail."`
	Join          bool          `help:"Afterwards, add an empty laptop to the camp."`
	KeepShown     bool          `help:"Send every book and amend with keep."`
	Holds         bool          `help:"That, and give every camp a hold for when it is cut off."`
	Record        string        `placeholder:"DIR" help:"Keep the folders of three replicas from before and after the return, and all writes. Voters then truncate nothing."`
}

// An absenceRun is one run of Settle.
type absenceRun struct {
	*harness
	variant       SettleOptions
	overstay      time.Duration // how much longer the link stays down, once the others write
	missed        int
	returningRate int                        // in place of the usual
	backlog       int                        // of all camps together
	away          []string                   // the camps that are cut off
	returners     []*CampReport              // those camps, in the same order
	position      uint64                     // their commit
	lastOfBacklog map[*replica]string        // the id that each acknowledged last
	holds         map[string]*client.PutHold // as planned, by camp
	report        SettleReport

	monitor      *monitor
	others, camp *load
	healed       time.Duration
	struck       time.Duration // when the primary was killed
	linksAtHeal  map[string]carried
}

// Settle cuts camps off, lets both sides write, and times their return.
func Settle(ctx context.Context, opts SettleOptions) (*SettleReport, error) {
	report, err := settleOnce(ctx, opts, 0)
	if err != nil || !opts.disturbed() || opts.Once || opts.Cluster != "" { // only an empty cluster can be used
		return report, err
	}
	return report, report.compareWithUndisturbed(ctx, opts)
}

func settleOnce(ctx context.Context, opts SettleOptions, overstay time.Duration) (*SettleReport, error) {
	size, err := opts.size()
	if err != nil {
		return nil, err
	}
	s := &absenceRun{variant: opts, overstay: overstay, missed: given(opts.Missed, size.missed)}
	if size.phones = opts.Phones; min(s.missed, opts.Returning, opts.Drops, opts.Phones) < 0 {
		return nil, errors.New("--missed, --returning, --drops and --phones can't be negative")
	}
	if opts.KillPrimary && opts.LoseOffice {
		return nil, errors.New("--lose-office kills the primary too, so leave out --kill-primary")
	}
	if opts.KillAfter != 0 && !opts.KillPrimary && !opts.LoseOffice || opts.ReadyCmd != "" && opts.Cluster == "" {
		return nil, errors.New("--kill-after needs --kill-primary or --lose-office, and --ready-cmd needs --cluster")
	}
	if s.returners, err = opts.planCamps(size); err != nil {
		return nil, err
	}
	if opts.Record != "" {
		if opts.Cluster != "" {
			return nil, errors.New("--record can't reach the folders of --cluster")
		}
		if entries, _ := os.ReadDir(opts.Record); len(entries) > 0 {
			return nil, fmt.Errorf("%s is not empty; give --record a new folder", opts.Record)
		}
		size.keepLog = 0
	}
	if len(opts.ReturningLink) > 0 {
		s.overstay += size.idle // the other sites are measured so long beforehand
	}
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (*SettleReport, error) {
		s.harness = h
		if err := inTurn(ctx, s.planHolds, s.cutOff, s.awaitHolds, s.writeApart, s.timeReturn, s.awaitStandDown, s.join, s.conclude, s.recordEnd); err != nil {
			return nil, err
		}
		return &s.report, nil
	})
}

// cutOff takes the last camps, so that the busiest go on writing.
func (s *absenceRun) cutOff(ctx context.Context) (err error) {
	returning := len(s.returners)
	if returning > len(s.camps) {
		return fmt.Errorf("%d camps can't return to a cluster that has %d", returning, len(s.camps))
	}
	s.away = s.camps[len(s.camps)-returning:]
	for i, c := range s.returners {
		c.Camp, s.backlog = s.away[i], s.backlog+c.Backlog
	}
	s.report = SettleReport{Camps: s.returners, About: s.about("settle"), Returning: returning, Backlog: s.backlog / returning, Missed: s.missed, Rate: s.size.rate}
	if s.position, err = s.converge(ctx, s.replicas); err != nil {
		return err
	}
	s.say("cutting off %s to %s at commit %d", s.away[0], s.away[returning-1], s.position)
	return each(s.away, s.lab.Cut)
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
