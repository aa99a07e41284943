package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"emberline/client"
	"emberline/internal/bayou"
	"emberline/internal/lab/cluster"
	"emberline/internal/lab/link"
	"emberline/internal/lab/standin"
	"emberline/internal/trust"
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
	// Committed is when the sites' backlogs had, and Fed when the sites had been sent about all of the log up to there.
	Committed   Progress          `json:"backlogs_committed"`
	Fed         Progress          `json:"sites_fed"`
	Stages      map[string]Stages `json:"us_per_commit,omitzero"`
	ByTheSecond []uint64          `json:"commits_by_second"`
	VoterUS     []float64         `json:"voter_us_per_commit"` // the first primary's first
	CommitsPerS float64           `json:"commits_per_s"`
}

type votersRun struct {
	*harness
	variant VotersOptions
	sites   []*standIn
	report  VotersReport
}

type standIn struct {
	*standin.Site
	proxy string
	last  string // id
}

// Voters times a mass return at real voters. The camps are stand-ins, whose links have no limit unless one is named.
func Voters(ctx context.Context, opts VotersOptions) (*VotersReport, error) {
	size, err := opts.size()
	if err != nil {
		return nil, err
	}
	if opts.Cluster != "" || opts.Build != "" || opts.Packets {
		return nil, errors.New("stand-ins need a lab in this process, so leave out --cluster, --build and --packets")
	}
	if opts.Sites < 1 || len(opts.Backlog) == 0 || slices.Min(opts.Backlog) < 1 || given(opts.Missed, 0) < 0 || opts.OfficeMbit < 0 {
		return nil, errors.New("--sites and --backlog must be at least 1, and --missed and --office-mbit can't be negative")
	}
	size.voters, size.camps = cmp.Or(opts.Voters, size.voters), 0
	if n := len(opts.Cores); n != 0 && n != size.voters+1 {
		return nil, fmt.Errorf("give --cores %d times: for each voter, and for emberlab", size.voters+1)
	}
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (*VotersReport, error) {
		v := &votersRun{harness: h, variant: opts, report: VotersReport{About: h.about("voters"), Sites: opts.Sites}}
		v.report.Link = cmp.Or(opts.Link, "none")
		for _, step := range []func(context.Context) error{v.writeApart, v.shapeLinks, v.timeReturn, v.conclude} {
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
	authority, err := trust.LoadAuthority(filepath.Join(v.labDir, cluster.AuthorityDir))
	if err != nil {
		return err
	}
	var work []func() error
	fleet, working := v.world.Fleet(), make(chan struct{}, runtime.GOMAXPROCS(0))
	for i := range v.variant.Sites {
		site, err := standin.New(authority, fmt.Sprint("camp-", i+1), v.token)
		if err != nil {
			return err
		}
		s, requests := &standIn{Site: site}, v.world.NewClient(i%campsOfOffices)
		v.sites, work = append(v.sites, s), append(work, func() error {
			working <- struct{}{}
			defer func() { <-working }()
			writes := make([]client.Write, nth(v.variant.Backlog, i, 0))
			for n := range writes {
				requests.Elapsed = n * writtenApart / len(writes)
				writes[n] = requests.Next()
			}
			s.last = writes[len(writes)-1].ID
			v.ledger.enterHeld(&replica{Replica: cluster.Replica{Name: s.Name, Site: s.Name}}, writes)
			return s.Accept(fleet, writes, absence)
		})
	}
	return each(work, func(do func() error) error { return do() })
}

// shapeLinks keeps the stand-ins out of the emulated network where that would hold nothing back, since it costs cores.
func (v *votersRun) shapeLinks(ctx context.Context) (err error) {
	office, err := link.Named("wan")
	if err != nil {
		return err
	}
	office.UpBits, office.DownBits = v.variant.OfficeMbit*1e6, v.variant.OfficeMbit*1e6
	if err := v.shape(office, v.offices()...); err != nil || v.opts.Link == "" && v.variant.OfficeMbit == 0 {
		return err
	}
	var camp link.Profile
	if v.opts.Link != "" {
		camp = v.link
	}
	for _, s := range v.sites {
		if s.proxy, err = v.lab.(*cluster.Cluster).AddCamp(s.Name, camp); err != nil {
			return err
		}
	}
	return nil
}

func (v *votersRun) timeReturn(ctx context.Context) error {
	voters, primary := v.replicas, v.replicas[0]
	if _, err := primary.api.HandOver(ctx, primary.Name); err != nil { // so that the options can name the survivors
		return err
	}
	if err := v.confine(ctx, voters); err != nil {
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
	for i, s := range v.sites {
		var addrs []string
		for n := range voters {
			addrs = append(addrs, voters[(i+n)%len(voters)].Peer)
		}
		sites.Go(func() { s.Return(linked, s.proxy, addrs) })
	}
	if after := v.variant.LoseOffice; after > 0 {
		if err := sleep(ctx, after); err != nil {
			return err
		}
		if struck, err = v.now(), v.cutPower(primary.Site); err != nil {
			return err
		}
	}

	lasts, err := v.awaitBacklogs(ctx)
	if err != nil {
		return err
	}
	after, needed := v.usage(ctx, voters), slices.Max(lasts)
	profiler.halt()
	fed, err := v.awaitFed(ctx, needed)
	err = errors.Join(err, release())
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
	if struck != 0 {
		r.FailoverS = seconds(monitor.longestGap(struck, ended))
	}
	r.Stages, err = profiler.stages(monitor)
	return err
}

func (v *votersRun) confine(ctx context.Context, voters []*replica) error {
	pids := []int{}
	for _, voter := range voters {
		pids = append(pids, voter.PID)
	}
	pids = append(pids, os.Getpid())
	for i, cores := range v.variant.Cores {
		if err := confine(ctx, pids[i], cores); err != nil {
			return err
		}
	}
	return nil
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

// awaitFed returns when each site was seen to be within a frame of a commit.
func (v *votersRun) awaitFed(ctx context.Context, commit uint64) (fed []time.Duration, err error) {
	hungry := slices.Clone(v.sites)
	err = v.await(ctx, "the sites to be sent the log", closePoll, func() error {
		hungry = slices.DeleteFunc(hungry, func(s *standIn) bool { return s.Commit()+bayou.BlockEntriesMax >= commit })
		for len(fed)+len(hungry) < len(v.sites) {
			fed = append(fed, v.now())
		}
		if len(hungry) > 0 {
			return fmt.Errorf("%s has about %d of %d commits", hungry[0].Name, hungry[0].Commit(), commit)
		}
		return nil
	})
	return fed, err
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
