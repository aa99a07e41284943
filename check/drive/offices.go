package drive

import (
	"slices"
	"strings"
	"time"

	"check/record"
)

// This file has the faults of a cluster whose voters stand in two offices.

const (
	// drillLength is how long an office stays lost in a drill. The other must go on within 10 s.
	drillLength = 13 * time.Second
	// rejoinLimit is how long a drill waits for the lost office to count again.
	rejoinLimit = 65 * time.Second
)

func (l *lab) offices() (sites []string) {
	for _, r := range l.voters() {
		if !slices.Contains(sites, r.Site) {
			sites = append(sites, r.Site)
		}
	}
	return sites
}

// drills lose each office in turn, under full load but before any other fault, so that the judge can time the failover.
// One loses power and the other its link. The second goes while all camps return with backlogs.
func (r *run) drills() {
	s, offices := scene{r, r.diceFor("drills")}, r.offices()
	s.Shuffle(len(offices), func(a, b int) { offices[a], offices[b] = offices[b], offices[a] })
	byPower := s.percent(50)
	for n, office := range offices {
		s.await(rejoinLimit, s.outlivesEitherOffice)
		if s.rest(2, 4); n == 1 {
			s.massReturn()
		}
		s.note(record.Drill, office)
		s.loseOffice(office, drillLength, byPower == (n == 0))
	}
	s.await(rejoinLimit, s.outlivesEitherOffice)
}

// massReturn ends when the camps are back in touch, and their backlogs are on the way.
func (s scene) massReturn() {
	s.toCamps("cut")
	for _, server := range s.servers() {
		s.flood(server, s.Flood, 1000)
	}
	s.toCamps("heal")
	s.rest(0.5, 1.5)
}

func (s scene) await(limit time.Duration, holds func() bool) bool {
	for began := time.Now(); !holds(); {
		if time.Since(began) > limit || !sleep(s.busy, 100*time.Millisecond) {
			return false
		}
	}
	return true
}

func (l *lab) everyVoter(says func(*record.Status) bool) bool {
	return !slices.ContainsFunc(l.voters(), func(r *replica) bool {
		status := r.status.Load()
		return status == nil || !status.Ready || !says(status)
	})
}

func (l *lab) outlivesEitherOffice() bool {
	return l.everyVoter(func(s *record.Status) bool { return s.OutlivesEach(l.offices()...) })
}

// bothOfficesCount says whether neither is going on alone. One that is has the only copies of its commits.
func (l *lab) bothOfficesCount() bool {
	return l.everyVoter(func(s *record.Status) bool {
		return !slices.ContainsFunc(l.offices(), func(office string) bool { return !strings.Contains(s.Outlives, office) })
	})
}

func (s scene) loseOffice(office string, length time.Duration, byPower bool) {
	if !byPower {
		s.play("cut-off office", []string{office}, func() {
			s.do("cut", office)
			sleep(s.busy, length)
			s.do("heal", office)
		})
		return
	}
	voters := s.inSite(office)
	s.play("office without power", names(voters...), func() {
		s.each("kill", voters)
		for _, r := range voters {
			s.keep(r, s.save(r, record.Copy))
		}
		sleep(s.busy, length)
		s.revive(voters...)
	})
}

// hurtOffices goes on beside the other faults.
func (r *run) hurtOffices() {
	s := scene{r, r.diceFor("offices")}
	for sleep(r.busy, s.seconds(3, 15)) {
		office := pick(s.dice, r.offices())
		s.choose(
			choice{1, func() { s.loseOffice(office, s.seconds(4, 16), true) }},
			choice{1, func() { s.loseOffice(office, s.seconds(4, 16), false) }},
			choice{2, func() { s.loseOfficeDisks(r.inSite(office)...) }},
		)
	}
}

// loseOfficeDisks gives some voters of one office old or empty disks at once, at a time when the other office has every commit.
func (s scene) loseOfficeDisks(voters ...*replica) {
	if !s.stage.officeDisks.TryLock() {
		return
	}
	title, lost := "lost disk", false
	if len(voters) == len(s.inSite(voters[0].Site)) {
		title = "office with lost disks"
	}
	all := append(names(s.voters()...), s.offices()...)
	for _, name := range all {
		if s.await(time.Minute, func() bool { return s.take(name) }) {
			continue
		}
		s.release(all[:slices.Index(all, name)]...)
		return
	}
	sleep(s.busy, time.Second) // For the statuses to be later than the last fault.
	if lost = s.await(5*time.Second, s.bothOfficesCount) && s.busy.Err() == nil; lost {
		s.note(record.Scene, title)
		s.each("kill", voters)
		for _, r := range voters {
			s.replaceDisk(r, s.takeSaved(r))
		}
		s.rest(0, 3)
		s.revive(voters...)
	}
	s.release(all...)
	for _, r := range voters {
		if lost {
			s.awaitRecovery(r)
		}
	}
	if s.busy.Err() == nil {
		s.stage.officeDisks.Unlock()
	}
}
