package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"emberline/internal/lab/standin"
)

// SitesOptions choose a variant of Sites.
type SitesOptions struct {
	Options

	Voters     int           `placeholder:"N" help:"Voters, instead of the size's."`
	Sites      int           `default:"2000" help:"Stand-ins for trucks. Each takes two open files."`
	Steady     time.Duration `default:"20s" help:"How long to time steady traffic."`
	Kill       string        `default:"primary" enum:"primary,follower,none" help:"The voter whose office loses power: ${enum}."`
	Dark       int           `default:"900000" help:"Writes that are made while all trucks are dark. With 0 they never are."`
	Idle       time.Duration `default:"24s" help:"How long to count bytes while nobody writes."`
	OfficeMbit int64         `default:"1000" help:"Cap each office's link at so many Mbit/s."`
	Stall      time.Duration `placeholder:"T" help:"Slow the last voter to a tenth for so long as the trucks return, so that it lags."`
	Dialing    int32         `default:"256" help:"Dials that all stand-ins together may have under way, or 0 for any number. Their handshakes can starve the emulated links."`
	QUIC       bool          `name:"quic" help:"Link by QUIC, as real trucks do. Each stand-in then takes about twenty open files."`
	Profiled   string        `default:"steady" enum:"linking,steady,dark" help:"The part that --profile covers: ${enum}."`
	Cores      []string      `sep:"none" placeholder:"CPUS" help:"Confine the primary to these processors, such as 0-3. Repeat it for each other voter, and last for emberlab. Needs taskset."`
}

// SitesReport holds the figures of Sites.
type SitesReport struct {
	About
	Checked
	Sites      int   `json:"sites"`
	OfficeMbit int64 `json:"office_mbit"`
	QUIC       bool  `json:"quic"`

	Linking struct {
		Stretch
		AllS float64 `json:"all_have_two_links_s"`
	} `json:"linking"`
	Steady Stretch `json:"steady"`
	Killed struct {
		Stretch
		Voter   string  `json:"voter"`
		FinalsS float64 `json:"finals_again_s"` // the longest that any truck then waited for one
		EvenS   float64 `json:"shares_even_after_its_return_s"`
	} `json:"killed,omitzero"`
	Dark struct {
		Stretch
		Own            Progress `json:"own_results"`
		Fed            Progress `json:"everything"`
		BytesPerCommit float64  `json:"bytes_per_commit"` // as one site gets them that follows the log
		FloorS         float64  `json:"uplinks_need_s"`   // to send every truck those
		OverFloor      float64  `json:"over_floor"`
	} `json:"dark,omitzero"`
	Away struct {
		Missed uint64  `json:"missed_commits"`
		OwnS   float64 `json:"own_results_s"`
	} `json:"away"`
	IdleMBPerDay float64 `json:"idle_mb_per_day,omitzero"` // both ways, for the mean truck
}

// A Stretch describes one part of a run of Sites. Its lists have the first primary first.
type Stretch struct {
	Finals
	Rig
	Cores      []float64 `json:"voter_cores"`
	ResidentMB []float64 `json:"voter_resident_mb"`
	UplinkMbit []float64 `json:"office_uplink_mbit"`
	Shares     []int     `json:"sites_at_each_voter"`
	Dials      int       `json:"dials"`
}

const (
	trucksShare = 0.75 // of the writes
	// A truck that is away has sent awaySent writes whose results it has not had, and then makes awayWrites.
	awaySent, awayWrites, awayFor = 3, 500, 7 * 24 * time.Hour
	// The stretch after a kill lasts for killedFor.
	killedFor = 10 * time.Second
	// Shares may stay uneven for minutes if a voter lags, so the wait for them ends after evenMax.
	evenMax = time.Minute
)

type sitesRun struct {
	*harness
	variant SitesOptions
	report  SitesReport

	ranked        []*replica // the voters, the first primary first
	trucks        []*standIn
	witness, away *standIn
	unlink        func() // the trucks
}

// Sites times real voters with thousands of stand-ins for lone replicas.
func Sites(ctx context.Context, opts SitesOptions) (*SitesReport, error) {
	opts.Link = cmp.Or(opts.Link, "leo")
	size, err := opts.size()
	if err != nil {
		return nil, err
	}
	size.voters, size.camps = cmp.Or(opts.Voters, size.voters), 0
	if err := checkStandIns(opts.Options, size, opts.Cores); err != nil {
		return nil, err
	}
	if opts.Sites < 1 || opts.OfficeMbit < 1 || size.rate < 4 || opts.Steady <= 0 || opts.Dark < 0 || size.voters < 3 {
		return nil, errors.New("it takes a site, a cap on the offices, a --steady time, 4 writes a second and 3 voters, and --dark can't be negative")
	}
	return run(ctx, opts.Options, size, func(ctx context.Context, h *harness) (*SitesReport, error) {
		s := &sitesRun{harness: h, variant: opts, unlink: func() {}}
		s.report = SitesReport{About: h.about("sites"), Sites: opts.Sites, OfficeMbit: opts.OfficeMbit, QUIC: opts.QUIC}
		if err := s.enrol(ctx); err != nil {
			return nil, err
		}
		defer s.link(ctx, s.witness)()
		defer func() { s.unlink() }()
		for _, step := range []func(context.Context) error{s.sendAway, s.timeLinking, s.timeSteady, s.timeKill, s.countIdle, s.timeDark, s.timeAway} {
			if err := step(ctx); err != nil {
				return nil, err
			}
		}
		s.unlink()
		audit, err := s.check(ctx)
		if err != nil {
			return nil, err
		}
		s.report.Checked = audit.Checked
		return &s.report, nil
	})
}

func (s *sitesRun) enrol(ctx context.Context) error {
	crowd, err := s.newCrowd()
	if err != nil {
		return err
	}
	crowd.DialingMax, s.witness = s.variant.Dialing, new(standIn)
	if s.trucks, err = s.newStandIns(crowd, s.variant.Sites+1, true, &s.harness.link, s.variant.QUIC); err != nil {
		return err
	}
	s.trucks, s.away = s.trucks[:s.variant.Sites], s.trucks[s.variant.Sites]
	if s.witness.Site, err = crowd.NewWitness(); err != nil {
		return err
	}
	if s.ranked, err = s.confineVoters(ctx, s.variant.Cores); err != nil {
		return err
	}
	return s.capOffices(s.variant.OfficeMbit)
}

// link runs some sites until unlink is called.
func (s *sitesRun) link(ctx context.Context, sites ...*standIn) (unlink func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	for _, site := range sites {
		running.Go(func() { site.Run(ctx) })
	}
	return func() { cancel(); running.Wait() }
}

// sendAway gives all trucks the history, as enrolment would. One then loses power with a few results on their way.
func (s *sitesRun) sendAway(ctx context.Context) error {
	head, err := s.converge(ctx, s.replicas)
	if err == nil {
		_, err = s.awaitFed(ctx, []*standIn{s.witness}, head)
	}
	if err != nil {
		return err
	}
	for _, truck := range s.trucks {
		truck.StandAt(s.witness.Mark())
	}
	before := s.witness.Mark()
	s.away.StandAt(before)
	unlink := s.link(ctx, s.away)
	err = errors.Join(s.away.accept(awaySent, 0, 0, 0), s.awaitFinals(ctx, s.away))
	unlink()
	s.away.StandAt(before)
	return err
}

func (s *sitesRun) awaitFinals(ctx context.Context, sites ...*standIn) error {
	return s.awaitSites(ctx, "the trucks' final results", sites, func(s standin.State) bool { return s.Waiting > 0 })
}

// measure describes what happens while a part runs. The offices write throughout, and the trucks if they are live.
func (s *sitesRun) measure(ctx context.Context, name string, live bool, part func() error) (r Stretch, trucks timings, err error) {
	runtime.GC()
	profiler := &profiler{halt: func() {}}
	if name == s.variant.Profiled {
		if profiler, err = s.startProfiler(ctx, ""); err != nil {
			return r, nil, err
		}
	}
	trucksRate := int(trucksShare * float64(s.size.rate))
	offices, finishTrucks := s.startLoad(ctx, livePhase, s.ranked, s.size.rate-trucksRate, 1), func() (timings, error) { return nil, nil }
	if live {
		finishTrucks = s.startTrucks(ctx, trucksRate)
	}
	before, carried, dials := s.usage(ctx, s.ranked), s.uplinks(), s.dials()
	err = part()
	after := s.usage(ctx, s.ranked)
	r.Shares, r.Dials = s.shares(), s.dials()-dials
	for i, bytes := range s.uplinks() {
		r.Cores = append(r.Cores, round(after.cores(before, s.ranked[i])))
		r.ResidentMB = append(r.ResidentMB, round(s.ranked[i].residentMB()))
		r.UplinkMbit = append(r.UplinkMbit, ratio(8e-6*float64(bytes-carried[i]), (after.at-before.at).Seconds()))
	}
	profiler.halt()
	err = errors.Join(err, offices.finish())
	trucks, failed := finishTrucks()
	profiler.finish(ctx)
	all := append(offices.timings, trucks...)
	s.elapsed += int(float64(s.size.rate) * (after.at - before.at).Seconds())
	r.Finals, r.Rig = all.finals(), s.rig(before, after, all)
	s.say("%s: p99 %.0f ms at the offices and %.0f at the trucks; the voters have %v sites, %v cores, %.0f MB and %.0f Mbit/s; %d dials; emberlab has %.1f cores",
		name, r.OfficeP99MS, r.CampP99MS, r.Shares, r.Cores, r.ResidentMB, r.UplinkMbit, r.Dials, r.GeneratorCores)
	return r, trucks, errors.Join(err, failed)
}

// startTrucks has them write in an open loop. Its finish waits for every final result.
func (s *sitesRun) startTrucks(ctx context.Context, rate int) (finish func() (timings, error)) {
	type sent struct {
		truck     *standIn
		write     int
		due, sent time.Duration
	}
	const lanes = 4 // each has trucks of its own
	var all [lanes][]sent
	var failures [lanes]error
	var writers sync.WaitGroup
	writing, halt := context.WithCancel(ctx)
	for lane, trucks := range slices.Collect(slices.Chunk(s.trucks, (len(s.trucks)+lanes-1)/lanes)) {
		rng, began, elapsed := rand.New(rand.NewPCG(s.opts.Seed, uint64(s.elapsed+lane))), s.now(), s.elapsed
		meanGap := float64(time.Second) / float64(rate) * float64(len(s.trucks)) / float64(len(trucks))
		writers.Go(func() {
			for due := began; failures[lane] == nil && sleep(writing, due-s.now()) == nil; due += time.Duration(rng.ExpFloat64() * meanGap) {
				truck := trucks[int(float64(len(trucks))*rng.Float64()*rng.Float64())] // a few are far busier than the rest
				all[lane] = append(all[lane], sent{truck, truck.State().Writes, due, s.now()})
				failures[lane] = truck.accept(1, elapsed+int(float64(s.size.rate)*(due-began).Seconds()), 0, 0)
			}
		})
	}
	return func() (ts timings, err error) {
		halt()
		writers.Wait()
		err = errors.Join(errors.Join(failures[:]...), s.awaitFinals(ctx, s.trucks...))
		for _, w := range slices.Concat(all[:]...) {
			ts = append(ts, timing{kind: final, replica: w.truck.listed, due: w.due, sent: w.sent, done: w.truck.FinalAt(w.write)})
		}
		return ts, err
	}
}

// uplinks returns the bytes that each voter's office has sent.
func (s *sitesRun) uplinks() (bytes []uint64) {
	for _, voter := range s.ranked {
		up, _, _ := s.lab.Traffic(voter.Site) // the lab has that site
		bytes = append(bytes, up)
	}
	return bytes
}

func (s *sitesRun) dials() (n int) {
	for _, truck := range s.trucks {
		n += truck.State().Dials
	}
	return n
}

func (s *sitesRun) shares() []int {
	shares := make([]int, len(s.ranked))
	for _, truck := range s.trucks {
		source := truck.State().Source
		if i := slices.IndexFunc(s.ranked, func(r *replica) bool { return r.Name == source }); i >= 0 {
			shares[i]++
		}
	}
	return shares
}

func (s *sitesRun) timeLinking(ctx context.Context) (err error) {
	s.say("%d trucks dial at once, each with a new key", len(s.trucks))
	r := &s.report.Linking
	r.Stretch, _, err = s.measure(ctx, "linking", false, func() error {
		began := s.now()
		s.unlink = s.link(ctx, s.trucks...)
		err := s.awaitSites(ctx, "two links each", s.trucks, func(s standin.State) bool { return s.Links < 2 || s.Source == "" })
		r.AllS = seconds(s.now() - began)
		return errors.Join(err, sleep(ctx, warmUp))
	})
	return err
}

func (s *sitesRun) timeSteady(ctx context.Context) (err error) {
	s.report.Steady, _, err = s.measure(ctx, "steady", true, func() error { return sleep(ctx, s.variant.Steady) })
	return err
}

func (s *sitesRun) timeKill(ctx context.Context) error {
	if s.variant.Kill == "none" {
		return nil
	}
	victim, err := s.primary(ctx)
	if err != nil {
		return err
	}
	if s.variant.Kill == "follower" {
		victim = filter(s.ranked, func(r *replica) bool { return r.Site != victim.Site })[0]
	}
	var struck time.Duration
	var trucks timings
	r := &s.report.Killed
	r.Voter = victim.Name
	if r.Stretch, trucks, err = s.measure(ctx, "killed", true, func() error {
		err := sleep(ctx, warmUp)
		struck = s.now()
		return errors.Join(err, s.cutPower(victim.Site), sleep(ctx, min(killedFor, s.variant.Steady)))
	}); err != nil {
		return err
	}
	for _, t := range trucks {
		r.FinalsS = max(r.FinalsS, seconds(t.done-max(t.due, struck)))
	}
	if err := s.revive(ctx); err != nil {
		return err
	}
	began, mean := s.now(), len(s.trucks)/len(s.ranked)
	err = s.await(ctx, "even shares", 250*time.Millisecond, func() error {
		if shares := s.shares(); slices.Max(shares) > mean+2+mean/10 && s.now()-began < evenMax {
			return fmt.Errorf("they are %v", shares)
		}
		return nil
	})
	r.EvenS = seconds(s.now() - began)
	return err
}

func (s *sitesRun) countIdle(ctx context.Context) error {
	if s.variant.Idle <= 0 {
		return nil
	}
	carried := func() (bytes uint64) {
		for _, truck := range s.trucks {
			up, down, _ := s.lab.Traffic(truck.Name) // the lab has that site
			bytes += up + down
		}
		return bytes
	}
	err := errors.Join(s.awaitSites(ctx, "two links each", s.trucks, func(s standin.State) bool { return s.Links != 2 }), sleep(ctx, 2*warmUp))
	began, before := s.now(), carried()
	err = errors.Join(err, sleep(ctx, s.variant.Idle))
	s.report.IdleMBPerDay = ratio(float64(carried()-before)/megabyte/float64(len(s.trucks)), (s.now()-began).Hours()/24)
	return err
}

func (s *sitesRun) timeDark(ctx context.Context) error {
	if s.variant.Dark == 0 {
		return nil
	}
	position, err := s.converge(ctx, s.replicas)
	if err == nil {
		_, err = s.awaitFed(ctx, append(slices.Clone(s.trucks), s.witness), position)
	}
	if err != nil {
		return err
	}
	s.unlink()
	perTruck, followed := max(int(trucksShare*float64(s.variant.Dark))/len(s.trucks), 1), s.witness.State().LogBytes
	backlogs := perTruck * len(s.trucks)
	s.say("the trucks are dark, and accept %d writes each", perTruck)
	accepted, elapsed := make(chan error, 1), s.elapsed
	go func() {
		accepted <- each(s.trucks, func(truck *standIn) error {
			defer truck.Prepare()
			return truck.accept(perTruck, elapsed, s.variant.Dark, absence)
		})
	}()
	missed := feed{what: "missed writes", phase: missedPhase, replicas: s.replicas, count: max(s.variant.Dark-backlogs, 1), beside: backlogs, batch: 10 * missedBatch, admit: s.asCommitted(position)}
	if err := errors.Join(s.feed(ctx, missed), <-accepted); err != nil {
		return err
	}
	s.elapsed += s.variant.Dark
	if _, err := s.converge(ctx, s.replicas); err != nil {
		return err
	}
	r := &s.report.Dark
	r.Stretch, _, err = s.measure(ctx, "dark", false, func() error {
		began := s.now()
		s.unlink = s.link(ctx, s.trucks...)
		if err := errors.Join(s.stall(ctx), s.awaitFinals(ctx, s.trucks...)); err != nil {
			return err
		}
		var own []time.Duration
		var needed uint64
		for _, truck := range s.trucks {
			own, needed = append(own, truck.LastFinalAt()), max(needed, truck.LastCommit())
		}
		seen := s.witness.State()
		fed, err := s.awaitFed(ctx, s.trucks, needed)
		r.Own, r.Fed = progressOver(own, began), progressOver(fed, began)
		r.BytesPerCommit = ratio(seen.LogBytes-followed, seen.Commit-position)
		r.FloorS = ratio(8e-6*r.BytesPerCommit*float64(needed-position)*float64(len(s.trucks)), s.variant.OfficeMbit*int64(len(s.offices())))
		r.OverFloor = ratio(r.Fed.LastS, r.FloorS)
		return err
	})
	return err
}

func (s *sitesRun) stall(ctx context.Context) error {
	if s.variant.Stall <= 0 {
		return nil
	}
	release, err := s.withhold(ctx, map[string]int{s.ranked[len(s.ranked)-1].Name: 90})
	if err != nil {
		return err
	}
	return errors.Join(sleep(ctx, s.variant.Stall), release())
}

func (s *sitesRun) timeAway(ctx context.Context) error {
	if err := s.away.accept(awayWrites, 0, s.elapsed, awayFor); err != nil {
		return err
	}
	r := &s.report.Away
	r.Missed = s.witness.State().Commit - s.away.State().Commit
	_, _, err := s.measure(ctx, "away", true, func() error {
		began := s.now()
		defer s.link(ctx, s.away)()
		err := s.awaitFinals(ctx, s.away)
		r.OwnS = seconds(s.away.LastFinalAt() - began)
		return err
	})
	return err
}
