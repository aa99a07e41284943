package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/lab/link"
)

// VotersOptions choose a variant of Voters.
type VotersOptions struct {
	Options

	Voters     int           `placeholder:"N" help:"Voters, instead of the size's."`
	Sites      int           `default:"58" help:"Stand-ins for the camps that return."`
	Backlog    []int         `default:"200000,20000" help:"Writes of each. The last of a list holds for the remaining sites."`
	Missed     *int          `placeholder:"N" help:"Commits that they have missed, instead of the size's."`
	OfficeMbit int64         `placeholder:"N" help:"Cap each office's link at so many Mbit/s."`
	LoseOffice time.Duration `placeholder:"T" help:"The primary's office loses power this long into the return."`
	Cores      []string      `sep:"none" placeholder:"CPUS" help:"Confine the primary to these processors, such as 0-3. Repeat it for each other voter, and last for emberlab. Needs taskset."`

	Withhold map[string]int `placeholder:"VOTER=PERCENT" help:"Pause a voter for this share of every 20 ms of the return, as a busy host does. It must outlive --lose-office."`
}

// VotersReport holds the figures of Voters.
type VotersReport struct {
	About
	Checked
	Rig
	Finals
	Sites     int      `json:"sites"`
	Backlog   int      `json:"backlog"` // of all
	Killed    []string `json:"killed,omitzero"`
	FailoverS float64  `json:"failover_s,omitzero"`
	// Committed is when the sites' backlogs had, and Fed when the sites had been sent the log up to there.
	Committed   Progress          `json:"backlogs_committed"`
	Fed         Progress          `json:"sites_fed"`
	Stages      map[string]Stages `json:"us_per_commit,omitzero"`
	ByTheSecond []uint64          `json:"commits_by_second"`
	OfficeP99   []float64         `json:"office_final_p99_ms_by_second"`
	VoterUS     []float64         `json:"voter_us_per_commit"` // the first primary's first
	CommitsPerS float64           `json:"commits_per_s"`
}

type votersRun struct {
	*harness
	variant VotersOptions
	sites   []*standIn
	report  VotersReport
}

// Voters times a mass return at real voters. The camps are stand-ins, whose links have no limit unless one is named.
func Voters(ctx context.Context, opts VotersOptions) (*VotersReport, error) {
	size, err := opts.size()
	if err != nil {
		return nil, err
	}
	if opts.Sites < 1 || len(opts.Backlog) == 0 || slices.Min(opts.Backlog) < 1 || given(opts.Missed, 0) < 0 || opts.OfficeMbit < 0 {
		return nil, errors.New("--sites and --backlog must be at least 1, and --missed and --office-mbit can't be negative")
	}
	size.voters, size.camps = cmp.Or(opts.Voters, size.voters), 0
	if err := checkStandIns(opts.Options, size, opts.Cores); err != nil {
		return nil, err
	}
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (*VotersReport, error) {
		v := &votersRun{harness: h, variant: opts, report: VotersReport{About: h.about("voters"), Sites: opts.Sites}}
		v.report.Link = cmp.Or(opts.Link, "none")
		for _, step := range []func(context.Context) error{v.enrol, v.writeApart, v.shapeLinks, v.timeReturn, v.conclude} {
			if err := step(ctx); err != nil {
				return nil, err
			}
		}
		return &v.report, nil
	})
}

func (v *votersRun) writeApart(ctx context.Context) error {
	missed := given(v.variant.Missed, v.size.missed)
	for i := range v.variant.Sites {
		v.report.Backlog += nth(v.variant.Backlog, i, 0)
	}
	v.say("%d stand-ins accept %d writes, and the offices commit %d", v.variant.Sites, v.report.Backlog, missed)
	position, err := v.converge(ctx, v.replicas)
	if err != nil {
		return err
	}
	accepted := make(chan error, 1)
	go func() { accepted <- v.acceptBacklogs(missed + v.report.Backlog) }()
	apart := feed{what: "missed writes", phase: missedPhase, replicas: v.replicas, count: missed, beside: v.report.Backlog, batch: 10 * missedBatch, admit: v.asCommitted(position)}
	if err := errors.Join(v.feed(ctx, apart), <-accepted); err != nil {
		return err
	}
	v.elapsed += missed + v.report.Backlog
	_, err = v.converge(ctx, v.replicas)
	return err
}

func (v *votersRun) acceptBacklogs(writtenApart int) error {
	return each(v.sites, func(s *standIn) error {
		return s.accept(nth(v.variant.Backlog, slices.Index(v.sites, s), 0), 0, writtenApart, absence)
	})
}

// enrol keeps the stand-ins out of the emulated network where that would hold nothing back, since it costs cores.
func (v *votersRun) enrol(context.Context) error {
	var camp *link.Profile
	if v.opts.Link != "" {
		camp = &v.link
	} else if v.variant.OfficeMbit > 0 {
		camp = new(link.Profile)
	}
	crowd, err := v.newCrowd()
	if err == nil {
		v.sites, err = v.newStandIns(crowd, v.variant.Sites, false, camp, false)
	}
	return err
}

func (v *votersRun) shapeLinks(context.Context) error { return v.capOffices(v.variant.OfficeMbit) }

func (v *votersRun) timeReturn(ctx context.Context) error {
	voters, err := v.confineVoters(ctx, v.variant.Cores)
	if err != nil {
		return err
	}
	runtime.GC()
	monitor, load := v.watch(ctx), v.startLoad(ctx, livePhase, voters, v.size.rate, 1)
	if err := sleep(ctx, warmUp); err != nil {
		return err
	}
	profiler, err := v.startProfiler(ctx, "")
	if err != nil {
		return err
	}
	var sites sync.WaitGroup
	defer sites.Wait()
	linked, unlink := context.WithCancel(ctx)
	defer unlink()
	release, err := v.withhold(ctx, v.variant.Withhold)
	if err != nil {
		return err
	}
	defer release()
	v.say("the links return")
	before, struck := v.usage(ctx, voters), time.Duration(0)
	for _, s := range v.sites {
		sites.Go(func() { s.Run(linked) })
	}
	if after := v.variant.LoseOffice; after > 0 {
		if err := sleep(ctx, after); err != nil {
			return err
		}
		if struck, err = v.now(), v.cutPower(voters[0].Site); err != nil {
			return err
		}
	}

	lasts, err := v.awaitBacklogs(ctx)
	if err != nil {
		return err
	}
	after, needed := v.usage(ctx, voters), slices.Max(lasts)
	profiler.halt()
	fed, err := v.awaitFed(ctx, v.sites, needed)
	if unlink(); errors.Join(err, load.finish(), monitor.stop()) != nil {
		return errors.Join(err, load.failure, monitor.failure)
	}
	profiler.finish(ctx)

	var committed []time.Duration
	for _, last := range lasts {
		at, err := monitor.reached(v.voters(), func(p progress) bool { return p.commit >= last })
		if committed = append(committed, at); err != nil {
			return err
		}
	}
	r, ended := &v.report, slices.Max(committed)
	commitAt := func(at time.Duration) uint64 { _, highest := monitor.commitsAt(voters, at); return highest }
	commits := commitAt(after.at) - commitAt(before.at)
	r.Committed, r.Fed = progressOver(committed, before.at), progressOver(fed, before.at)
	r.CommitsPerS = ratio(needed-commitAt(before.at), (ended - before.at).Seconds())
	r.ByTheSecond = monitor.commitsBySecond(voters, before.at, ended)
	for _, voter := range voters {
		r.VoterUS = append(r.VoterUS, ratio(1e6*after.spent(before, voter), commits))
	}
	timed := load.timings.dueIn(before.at, ended)
	r.Finals, r.Rig, r.Killed = timed.finals(), v.rig(before, after, timed), v.killedNames()
	if r.OfficeP99 = timed.officeP99BySecond(before.at, ended); struck != 0 {
		r.FailoverS = seconds(monitor.longestGap(struck, ended))
	}
	r.Stages, err = profiler.stages(monitor)
	return err
}

// confine keeps all threads of a process to some processors.
func confine(ctx context.Context, pid int, cores string) error {
	if out, err := exec.CommandContext(ctx, "taskset", "-a", "-c", "-p", cores, strconv.Itoa(pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	return nil
}

// awaitBacklogs returns the commit of each site's last write.
func (v *votersRun) awaitBacklogs(ctx context.Context) ([]uint64, error) {
	lasts, voter := make([]uint64, len(v.sites)), v.voters()[0]
	return lasts, v.await(ctx, "the backlogs to commit", 250*time.Millisecond, func() error {
		waiting := filter(v.sites, func(s *standIn) bool { return lasts[slices.Index(v.sites, s)] == 0 })
		if each(waiting, func(s *standIn) error {
			result, err := v.newSession(voter.URL).Result(ctx, s.last, client.View(client.Committed))
			lasts[slices.Index(v.sites, s)] = result.Commit
			return err
		}) == nil {
			return nil
		}
		status, _ := voter.api.Status(ctx)
		return fmt.Errorf("%s is at commit %d with %d waiting %s", voter.Name, status.Commit, status.Tentative, status.Stalled)
	})
}

func (v *votersRun) conclude(ctx context.Context) error {
	if err := v.revive(ctx); err != nil {
		return err
	}
	audit, err := v.check(ctx)
	if err == nil {
		v.report.Checked = audit.Checked
	}
	return err
}
