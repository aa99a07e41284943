package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"
)

// aftermath is how long after the fault is reported apart.
const aftermath = 10 * time.Second

// SurgeOptions choose a variant of Surge.
type SurgeOptions struct {
	Options

	Duration time.Duration `placeholder:"T" help:"How long the sites write, instead of the size's."`
	Fault    string        `default:"kill" enum:"kill,cut,office,power" help:"Halfway: kill the primary, cut off its office for a while, kill every voter in that office, or have it lose power."`
	Office   string        `placeholder:"SITE" help:"The office that --fault strikes, in place of the primary's."`
	Phones   int           `placeholder:"N" help:"Phones with the page open at the first camp's server."`
}

// SurgeReport holds the figures of Surge.
type SurgeReport struct {
	About
	Rate      int      `json:"rate"`
	DurationS float64  `json:"duration_s"`
	Fault     string   `json:"fault"`
	Killed    []string `json:"killed,omitzero"`

	Checked
	Roles map[string]RoleCost `json:"roles"` // before the fault, as are the pages
	Pages *PhonesReport       `json:"pages,omitzero"`
	Rig
	AfterKill Period `json:"after_kill"`
	Period           // before the kill
	Footprint

	// NeedlessElections counts changes of primary before the fault.
	NeedlessElections uint64  `json:"needless_elections"`
	IdleBytesPerS     float64 `json:"idle_bytes_per_s"`
	QuietS            float64 `json:"quiet_s"`
	FailoverS         float64 `json:"failover_s"`
	// FinalsAgainS is from the fault until every truck has the final result of a booking that it took just after.
	FinalsAgainS float64 `json:"finals_again_s,omitzero"`
}

// A Period describes a part of a surge.
type Period struct {
	CommitsPerS float64 `json:"commits_per_s"`
	Answers
	Finals
}

// Footprint describes the median laptop and the worst. The disks of other
// machines are not measured.
type Footprint struct {
	Cores        float64 `json:"cores_per_replica"`
	WorstCores   float64 `json:"worst_cores_per_replica"`
	RSSMB        float64 `json:"rss_mb"`
	WorstRSSMB   float64 `json:"worst_rss_mb"`
	DiskMB       float64 `json:"disk_mb"`
	WorstDiskMB  float64 `json:"worst_disk_mb"`
	PrimaryCores float64 `json:"primary_cores"`
}

// A surgeRun is one run of Surge.
type surgeRun struct {
	*harness
	fault    string
	office   string // to strike; empty for the primary's
	duration time.Duration
	readyCmd string
	report   SurgeReport

	monitor *monitor
	laptops []*replica
	cutSite string
	doomed  *replica // see awaitKill
}

// Surge has all sites write at once, and takes the primary away halfway.
func Surge(ctx context.Context, opts SurgeOptions) (*SurgeReport, error) {
	size, err := opts.size()
	if err != nil {
		return nil, err
	}
	if size.phones = opts.Phones; size.phones < 0 {
		return nil, errors.New("--phones can't be negative")
	}
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (*SurgeReport, error) {
		if len(h.camps) == 0 {
			return nil, errors.New("the cluster lists no camp")
		}
		s := newSurge(h, opts)
		if err := inTurn(ctx, s.surge, s.revive, s.idle); err != nil {
			return nil, err
		}
		audit, err := h.check(ctx)
		if err != nil {
			return nil, err
		}
		s.report.Checked = audit.Checked
		return &s.report, nil
	})
}

func newSurge(h *harness, opts SurgeOptions) *surgeRun {
	s := &surgeRun{harness: h, office: opts.Office, fault: cmp.Or(opts.Fault, "kill"), duration: cmp.Or(opts.Duration, h.size.surge)}
	s.laptops = filter(h.replicas, func(r *replica) bool { return r.Role == "laptop" })
	s.report = SurgeReport{About: h.about("surge"), Rate: h.size.rate, DurationS: seconds(s.duration), Fault: s.fault}
	return s
}

func (s *surgeRun) surge(ctx context.Context) error {
	if err := errors.Join(s.restoreLinks(), s.phones.open(ctx, s.camps[0])); err != nil {
		return err
	}
	runtime.GC() // now, rather than in the middle of the surge
	s.say("all sites write %d a second for %v", s.size.rate, s.duration)
	s.monitor = s.watch(ctx, s.camps[0])
	load := s.startLoad(ctx, livePhase, s.replicas, s.size.rate, 1)
	if err := sleep(ctx, warmUp); err != nil {
		return err
	}

	profiler, err := s.startProfiler(ctx, s.camps[0])
	if err != nil {
		return err
	}
	start := s.now()
	end := start + s.duration
	before, after, err := s.steadyHalf(ctx, start+s.duration/2)
	if err != nil {
		return err
	}
	waited, err := s.awaitKill(ctx)
	if err != nil {
		return err
	}
	struck, end := s.now(), end+waited
	recovered := min(struck+aftermath, end)
	if err := errors.Join(s.strike(ctx, recovered), s.probeTrucks(ctx, struck), s.runUntil(ctx, end), load.finish()); err != nil {
		return err
	}
	s.elapsed = load.elapsed
	profiler.halt()
	quiet, err := s.monitor.quiet(ctx, load.lastDue)
	if err := errors.Join(err, s.monitor.stop(), s.phones.close(ctx)); err != nil {
		return err
	}

	// A request that was under way at the fault belongs to the time after it. A
	// cut-off office can have no final results, and is left out then.
	steady := load.timings.dueIn(start, struck).where(func(t timing) bool { return t.done < struck })
	upset := load.timings.dueIn(start, recovered).where(func(t timing) bool {
		return t.done >= struck && (t.kind != final || t.replica.Site != s.cutSite)
	})
	r := &s.report
	r.Period, r.AfterKill = s.period(steady, start, struck), s.period(upset, struck, recovered)
	r.Rig, r.Pages, r.Killed = s.rig(before, after, steady), s.phones.report(start, struck, steady), s.killedNames()
	r.QuietS, r.FailoverS = seconds(quiet), seconds(s.monitor.longestGap(start, end))
	costs := s.costs(ctx, s.laptops)
	r.RSSMB, r.WorstRSSMB = medianAndWorst(s.laptops, func(r *replica) float64 { return costs[r].residentMB })
	r.DiskMB, r.WorstDiskMB = medianAndWorst(s.laptops, (*replica).diskMB)
	profiler.finish(ctx)
	return s.monitor.writeTimeline(s.camps[0], start, end)
}

// steadyHalf measures the cost of the load until the fault.
func (s *surgeRun) steadyHalf(ctx context.Context, until time.Duration) (before, after usage, err error) {
	primary, err := s.primary(ctx)
	if err != nil {
		return before, after, err
	}
	// A timeline needs the laptops' progress, whatever that costs them.
	s.monitor.sparing.Store(s.opts.Timeline == "")
	defer s.monitor.sparing.Store(false)
	before = s.usage(ctx, s.replicas)
	first, errFirst := primary.api.Status(ctx)
	errRun := s.runUntil(ctx, until)
	last, errLast := primary.api.Status(ctx)
	after = s.usage(ctx, s.replicas)

	r := &s.report
	r.NeedlessElections = last.PrimaryChanges - first.PrimaryChanges
	r.Cores, r.WorstCores = medianAndWorst(s.laptops, func(r *replica) float64 { return after.cores(before, r) })
	r.PrimaryCores, r.Roles = round(after.cores(before, primary)), costByRole(before, after, primary, nil)
	return before, after, errors.Join(errFirst, errRun, errLast)
}

// strike takes the primary away. A cut lasts until the given time; the killed
// stay dead for the rest of the surge.
func (s *surgeRun) strike(ctx context.Context, until time.Duration) error {
	if s.doomed != nil {
		return s.kill(s.doomed)
	}
	primary, err := s.primary(ctx)
	if err != nil {
		return err
	}
	office := cmp.Or(s.office, primary.Site)
	switch s.fault {
	case "kill":
		return s.kill(primary)
	case "office":
		return s.kill(s.at(office)...)
	case "power":
		return s.cutPower(office)
	case "cut":
		s.cutSite = office
		s.say("cutting off %s", s.cutSite)
		return errors.Join(s.lab.Cut(s.cutSite), s.runUntil(ctx, until), s.lab.Heal(s.cutSite))
	}
	return fmt.Errorf("unknown fault %q: use kill, cut, office or power", s.fault)
}

// runUntil lets the load run, and shows how it goes.
func (s *surgeRun) runUntil(ctx context.Context, until time.Duration) error {
	for s.now()+sayEvery < until {
		if err := sleep(ctx, sayEvery); err != nil {
			return err
		}
		servers := filter(s.running(), func(r *replica) bool { return r.Role != "laptop" })
		lowest, highest := s.monitor.commitsAt(servers, s.now())
		s.say("commit %d; the slowest server is %d behind", highest, highest-lowest)
	}
	return sleep(ctx, until-s.now())
}

func (s *surgeRun) period(requests timings, from, to time.Duration) Period {
	voters := filter(s.replicas, (*replica).office)
	_, first := s.monitor.commitsAt(voters, from)
	_, last := s.monitor.commitsAt(voters, to)
	return Period{ratio(last-first, (to - from).Seconds()), requests.answers(), requests.finals()}
}

func (s *surgeRun) idle(ctx context.Context) error {
	if _, err := s.converge(ctx, s.replicas); err != nil {
		return err
	}
	s.say("nobody writes")
	errSettle := sleep(ctx, s.size.idle/2) // for the news of the last commit and restart to pass
	before, errBefore := s.carried(s.camps[0])
	errIdle := sleep(ctx, s.size.idle)
	after, errAfter := s.carried(s.camps[0])
	link := after.since(before)
	s.report.IdleBytesPerS = ratio(link.up+link.down, link.at.Seconds())
	return errors.Join(errSettle, errBefore, errIdle, errAfter)
}
