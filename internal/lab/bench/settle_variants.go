package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"emberline/client"
)

const (
	// starvedBits carries heartbeats, and hardly more writes than the camp goes on making.
	starvedBits = 32_000
	// restartAfter is how long a crashed camp server stays down.
	restartAfter = time.Second
)

// ThrashReport describes the returning camp while its uplink was starved.
type ThrashReport struct {
	Seconds     float64 `json:"seconds"`
	CommitsPerS float64 `json:"commits_per_s"` // landing at its slowest replica
	Tail        int     `json:"tail"`          // the shortest, at the end
	ReplayCores float64 `json:"replay_cores"`  // at its worst replica
	Answers

	from, to time.Duration
}

// JoinReport describes how an empty laptop caught up in an idle camp.
type JoinReport struct {
	Seconds   float64 `json:"seconds"`
	LinkBytes uint64  `json:"link_bytes"` // both ways, heartbeats included
}

// starve confines the returning camps' processes, if the options ask for that.
func (s *absenceRun) starve(ctx context.Context) error {
	if s.variant.Starve == "" {
		return nil
	}
	for _, r := range s.at(s.away...) {
		if !r.local() {
			return fmt.Errorf("%s is not on this machine, and can't be starved", r.Name)
		}
		if err := confine(ctx, r.PID, s.variant.Starve); err != nil {
			return err
		}
	}
	return nil
}

// disturb does to the return what the options ask for.
func (s *absenceRun) disturb(ctx context.Context) (err error) {
	if s.variant.Thrash {
		if err := s.thrash(ctx); err != nil {
			return err
		}
	}
	drops := s.variant.Drops
	for i := range drops {
		if err := s.awaitShare(ctx, float64(i+1)/float64(drops+1)); err != nil {
			return err
		}
		if err := s.drop(ctx); err != nil {
			return err
		}
	}
	if !s.variant.CrashServer && !s.variant.KillPrimary && !s.variant.LoseOffice {
		return nil
	}
	primary, err := s.awaitFault(ctx)
	if err != nil {
		return err
	}
	if s.variant.CrashServer {
		if err := errors.Join(s.kill(s.returningServers()...), sleep(ctx, restartAfter), s.revive(ctx)); err != nil {
			return err
		}
	}
	if !s.variant.KillPrimary && !s.variant.LoseOffice {
		return nil
	}
	if primary == nil {
		if primary, err = s.primary(ctx); err != nil {
			return err
		}
	}
	if s.struck = s.now(); s.variant.LoseOffice {
		err = s.cutPower(cmp.Or(s.variant.Office, primary.Site))
	} else {
		err = s.kill(primary)
	}
	s.report.Killed = s.killedNames()
	return err
}

func (s *absenceRun) returningServers() []*replica {
	return filter(s.at(s.away...), func(r *replica) bool { return r.Role == "camp" })
}

// awaitFault waits until a kill is due. One at a set time may be somebody else's doing, and a voter that
// has fallen silent can't be asked. So it then returns the primary of a second before.
func (s *absenceRun) awaitFault(ctx context.Context) (primary *replica, err error) {
	if s.variant.KillAfter == 0 {
		return nil, s.awaitShare(ctx, 0.5)
	}
	due := s.healed + s.variant.KillAfter
	if err := sleep(ctx, due-time.Second-s.now()); err != nil {
		return nil, err
	}
	primary, err = s.primary(ctx)
	return primary, errors.Join(err, sleep(ctx, due-s.now()))
}

// awaitShare waits until the returning camps have received, on average, a share of the
// commits that the absence calls for.
func (s *absenceRun) awaitShare(ctx context.Context, share float64) error {
	servers := s.returningServers()
	goal := s.position + uint64(share*float64(s.writtenApart()))
	return s.await(ctx, fmt.Sprintf("%.0f%% of the return", 100*share), closePoll, func() error {
		var sum uint64
		for _, server := range servers {
			p := s.monitor.progressAt(server, s.now())
			sum += max(p.commit, p.received) // what it serves stands still until near the end
		}
		if sum < goal*uint64(len(servers)) {
			return s.standing()
		}
		return nil
	})
}

// drop cuts the link for as long as it takes to lose its connections.
func (s *absenceRun) drop(ctx context.Context) error {
	s.say("the link drops")
	start := s.now()
	if err := errors.Join(each(s.away, s.lab.Cut), s.awaitSilence(ctx)); err != nil {
		return err
	}
	s.report.OutageS = round(s.report.OutageS + (s.now() - start).Seconds())
	s.say("the link returns")
	return each(s.away, s.lab.Heal)
}

// thrash lets the camp catch up over its starved link, measures it while only
// live commits arrive, and then gives it its uplink.
func (s *absenceRun) thrash(ctx context.Context) error {
	camp := s.at(s.away...)
	_, missed := s.monitor.commitsAt(s.voters(), s.healed)
	err := s.await(ctx, "the missed commits", closePoll, func() error {
		if lowest, _ := s.monitor.commitsAt(camp, s.now()); lowest < missed {
			return s.standing()
		}
		return nil
	})
	if err != nil {
		return err
	}

	s.say("commits land ahead of the camp's tail for %v", s.size.thrash)
	r := &ThrashReport{from: s.now(), Tail: math.MaxInt}
	before, errBefore := statuses(ctx, camp)
	errSleep := sleep(ctx, s.size.thrash)
	after, errAfter := statuses(ctx, camp)
	if err := errors.Join(errBefore, errSleep, errAfter); err != nil {
		return err
	}
	r.to = s.now()
	r.Seconds = seconds(r.to - r.from)
	for i := range camp {
		r.Tail = min(r.Tail, after[i].Tentative)
		r.ReplayCores = max(r.ReplayCores, ratio(after[i].ReplayS-before[i].ReplayS, r.Seconds))
	}
	first, _ := s.monitor.commitsAt(camp, r.from)
	last, _ := s.monitor.commitsAt(camp, r.to)
	r.CommitsPerS = ratio(last-first, r.Seconds)
	s.report.Thrash = r
	return s.shapeReturners(0)
}

func (s *absenceRun) join(ctx context.Context) error {
	if !s.variant.Join {
		return nil
	}
	camp := s.away[len(s.away)-1]
	commit, err := s.converge(ctx, s.running())
	if err != nil {
		return err
	}
	s.say("an empty laptop joins %s", camp)
	before, err := s.carried(camp)
	if err != nil {
		return err
	}
	listed, err := s.lab.AddLaptop(ctx, camp)
	if err != nil {
		return err
	}
	err = s.awaitStatuses(ctx, "the new laptop", []*replica{s.add(listed)}, func(all []client.Status) error {
		if !all[0].Ready || all[0].Commit < commit {
			return fmt.Errorf("it is at commit %d of %d", all[0].Commit, commit)
		}
		return nil
	})
	if err != nil {
		return err
	}
	after, err := s.carried(camp)
	link := after.since(before)
	s.report.Join = &JoinReport{Seconds: seconds(link.at), LinkBytes: link.up + link.down}
	return err
}
