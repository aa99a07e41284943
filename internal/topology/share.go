package topology

import (
	"cmp"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// Sites come to the voters by lot, and turn to their standbys when one is lost. That leaves the voters with uneven
// shares, and one that returns with none. A site can't mend that, since it sees only two voters, and all sites would
// act at once. So the voters tell each other their loads, and one that has too much refers some sites to another.
//
// One that lags far more than the rest says that it is overloaded, and all its sites turn to their standbys.
//
// Either is only advice. The site keeps its voter until the other has answered, and for good if it can't be reached.
// See journal/sharing-the-sites.md.

const (
	// ReviewEvery is how often a voter weighs its load.
	ReviewEvery = time.Second
	// referralLasts is more than a site takes to link to another voter over a satellite.
	referralLasts = 5 * time.Second
	// referralsMax sites move at a time, since each costs the voters two handshakes.
	referralsMax = 128
	// A site is referred only once in referAgainAfter on one link.
	referAgainAfter = 10 * time.Minute
	// A site is moved for evenness only once it has been current for currentFor, and so never at the end of a return.
	currentFor = 10 * time.Second
	// calmFor lets the loads show the sites that have just moved.
	calmFor = 2 * ReviewEvery

	// A voter is overloaded once it has lagged by lagMax for lagLasts, and by outpacedBy times the voters' median.
	// So most of them never are. It says so for overloadLasts longer.
	lagMax, lagLasts, overloadLasts = 500 * time.Millisecond, time.Second, 10 * time.Second
	// More than referralsMax sites that leave at once make the next voter lag. So they wait out a flood's
	// usual lags, and don't go at all if only one other voter's uplink is left for them.
	lagLastsWithMany = 10 * time.Second
	// Lag is measured in steps of lagStep, up to lagStepsMax of them.
	lagStep, lagStepsMax = 100 * time.Millisecond, 600

	// A voter takes sites once it has been fit for fitFor, or for restFor if it has had to give up its own.
	fitFor, restFor = 5 * time.Second, 2 * time.Minute
	// It may have unevenMin sites more than the mean, or one in unevenShare if that is more.
	unevenMin, unevenShare = 2, 16
	// Its queue may be queueUnevenMin longer than the mean, or a sixteenth.
	queueUnevenMin = 8
	// It feeds slowly if another has fed a site outpacedBy times as fast as it has fed any in paceReviews. The fastest
	// site counts, since a slow one may have itself or its own link to blame. The other's pace counts for half as
	// long, or the first voter to slow down with all the rest would seem the only one.
	outpacedBy, paceReviews = 3, 10
	// Its own pace counts once it has been measured in so many reviews in a row.
	paceReviewsMin = 3
)

// A Sharer is a voter's part in sharing the sites.
type Sharer struct {
	// Eager is for a simulation, which has few sites. No share is then even enough.
	Eager bool

	load                       wire.Load
	reviewedAt                 time.Duration
	fitAt, takesAt, referralAt time.Duration       // the earliest at which it takes sites that queue, takes others, and refers any
	paces                      [paceReviews]uint32 // the latest first
	pacedInRow                 int

	unapplied              []sighting // of the commits that other voters have claimed, the oldest first
	keptUpAt, overloadEnds time.Duration
	overloaded             bool
}

// A Share is what a voter remembers of one link to a site.
type Share struct {
	Refer string // the voter that the site is to turn to, if any

	referredAt time.Duration
	current    time.Duration // for which it has been
	sent       uint64
	hungry     bool
}

// A Site is one that gets its commits from this voter.
type Site struct {
	*Share
	Sent    uint64 // bytes on its link so far
	Hungry  bool   // the voter has far more for it than it has sent
	Movable bool   // it heeds referrals, and would send none of its writes twice
	Current bool   // it has applied about all commits
	Queues  bool   // it waits for a turn at the voter's uplink
}

// A Colleague is another voter.
type Colleague struct {
	Name string
	wire.Load
}

// Load returns what the other voters are to be told.
func (s *Sharer) Load() wire.Load { return s.load }

// Overloaded reports whether the voter's sites are to leave it.
func (s *Sharer) Overloaded() bool { return s.overloaded }

// Watch takes the voter's last commit and the highest that it has heard of, several times a second.
func (s *Sharer) Watch(now time.Duration, head, claimed bayou.CSN, others []Colleague) {
	s.unapplied = slices.DeleteFunc(s.unapplied, func(seen sighting) bool { return seen.commit <= head })
	if n := len(s.unapplied); claimed > head && (n == 0 || n < lagStepsMax && now-s.unapplied[n-1].at >= lagStep) {
		s.unapplied = append(s.unapplied, sighting{now, claimed})
	}
	if s.load.Lag = 0; claimed <= head {
		s.unapplied = nil // whoever claimed those has gone
	} else {
		s.load.Lag = (now - s.unapplied[0].at).Truncate(lagStep)
	}
	lags := []time.Duration{s.load.Lag}
	for _, c := range others {
		lags = append(lags, c.Lag)
	}
	slices.Sort(lags)
	many, lasts := s.load.Sites > referralsMax, lagLasts
	if many {
		lasts = lagLastsWithMany
	}
	if s.load.Lag < max(lagMax, outpacedBy*lags[len(others)/2]) || many && len(others) == 1 {
		s.keptUpAt = now
	} else if now-s.keptUpAt >= lasts {
		s.overloadEnds = now + overloadLasts
	}
	if s.overloaded = now < s.overloadEnds; s.overloaded && s.load.Sites > 0 {
		s.takesAt, s.load.Takes = now+restFor, false
	}
}

// Due reports whether it is time for a review.
func (s *Sharer) Due(now time.Duration) bool { return now-s.reviewedAt >= ReviewEvery }

// Review weighs the load, and sets or ends referrals. A fit voter has the primary's commits.
func (s *Sharer) Review(now time.Duration, fit bool, sites []Site, others []Colleague) {
	if fit = fit && !s.overloaded; !fit || s.reviewedAt == 0 {
		s.fitAt, s.takesAt = now+fitFor, max(s.takesAt, now+fitFor)
	}
	s.measure(now, sites)
	for _, site := range sites {
		if site.Refer != "" && now-site.referredAt < referralLasts {
			s.referralAt = now + calmFor + ReviewEvery
		} else {
			site.Refer = ""
		}
	}
	queue := slices.DeleteFunc(slices.Clone(sites), func(site Site) bool { return !site.Queues })
	takers := slices.DeleteFunc(slices.Clone(others), func(c Colleague) bool { return !c.Takes })
	switch {
	case !fit || now < s.referralAt:
	case len(queue) > 0 || slices.ContainsFunc(others, func(c Colleague) bool { return c.Queue > 0 }):
		s.evenQueues(now, queue, others)
	case len(takers) > 0 && !s.shedHungry(now, sites, takers):
		s.evenOut(now, sites, takers)
	}
	s.load.Sites, s.load.Takes = uint32(len(sites)), now >= s.takesAt
	s.load.Queue, s.load.Fit = uint32(len(queue)), now >= s.fitAt
}

// evenQueues is the only rule while any voter has a queue, since the offices' uplinks are then the limit. Queues of
// one length keep them all busy to the end, whatever their rates. Even a voter that is resting takes its part.
func (s *Sharer) evenQueues(now time.Duration, queue []Site, others []Colleague) {
	others = slices.DeleteFunc(others, func(c Colleague) bool { return !c.Fit })
	for i := range others {
		others[i].Sites = others[i].Queue
	}
	told := min(len(queue), int(s.load.Queue)) // which is as old as the others' word
	if excess, mean := excessOver(told, others); excess >= max(queueUnevenMin, mean/unevenShare) {
		s.refer(now, queue, excess, others)
	}
}

func excessOver(own int, others []Colleague) (excess, mean int) {
	all := own
	for _, c := range others {
		all += int(c.Sites)
	}
	mean = (all + len(others)) / (len(others) + 1)
	return own - mean, mean
}

func (s *Sharer) measure(now time.Duration, sites []Site) {
	var pace uint32
	for _, site := range sites {
		if site.hungry && site.Hungry {
			pace = max(pace, uint32(float64(site.Sent-site.sent)/(now-s.reviewedAt).Seconds())+1)
		}
		if site.sent, site.hungry, site.current = site.Sent, site.Hungry, site.current+ReviewEvery; !site.Current {
			site.current = 0
		}
	}
	if s.pacedInRow++; pace == 0 {
		s.pacedInRow = 0
	}
	copy(s.paces[1:], s.paces[:])
	s.paces[0], s.reviewedAt = pace, now
	s.load.Pace = slices.Max(s.paces[:paceReviews/2])
}

// shedHungry refers half of the sites that wait for commits, if other voters feed theirs much faster.
// That may be enough, as when the office's uplink is the limit.
func (s *Sharer) shedHungry(now time.Duration, sites []Site, others []Colleague) (slow bool) {
	faster := slices.DeleteFunc(slices.Clone(others), func(c Colleague) bool { return c.Pace/outpacedBy < slices.Max(s.paces[:]) })
	if s.pacedInRow < paceReviewsMin || len(faster) == 0 {
		return false
	}
	hungry := slices.DeleteFunc(slices.Clone(sites), func(site Site) bool { return !site.Hungry })
	s.refer(now, hungry, (len(hungry)+1)/2, faster)
	s.takesAt, s.pacedInRow = now+restFor, 0
	return true
}

// evenOut refers the sites that it has beyond the mean. It picks those that lose nothing by a change.
func (s *Sharer) evenOut(now time.Duration, sites []Site, others []Colleague) {
	excess, mean := excessOver(len(sites), others)
	if s.Eager {
		excess = 1
	} else if excess < max(unevenMin, mean/unevenShare) {
		return
	} else {
		sites = latestComers(sites, excess-1) // one too many is not worth a change
	}
	s.refer(now, slices.DeleteFunc(slices.Clone(sites), func(site Site) bool { return site.current < currentFor }), excess, others)
}

// latestComers returns so many sites that can go, now or soon. A change delays a site's results by a round trip,
// so when another voter stalls, that falls on the sites which have come from there and not on those that stayed.
func latestComers(sites []Site, count int) []Site {
	sites = slices.DeleteFunc(slices.Clone(sites), func(site Site) bool { return !site.Current || !site.Movable && site.current >= currentFor })
	slices.SortStableFunc(sites, func(a, b Site) int { return cmp.Compare(a.current, b.current) })
	return sites[:min(count, len(sites))]
}

// refer names for each of so many sites the voter that then has the fewest.
func (s *Sharer) refer(now time.Duration, sites []Site, count int, others []Colleague) {
	count = min(count, referralsMax)
	for _, site := range sites {
		if count == 0 || !site.Movable || site.referredAt != 0 && now-site.referredAt < referAgainAfter {
			continue
		}
		to := &others[slices.Index(others, slices.MinFunc(others, func(a, b Colleague) int { return cmp.Compare(a.Sites, b.Sites) }))]
		site.Refer, site.referredAt, s.referralAt = to.Name, now, now+calmFor+ReviewEvery
		to.Sites, count = to.Sites+1, count-1
	}
}

// heedReferral turns to the voter that the present one has named, once that is as good a way.
func (r *Router) heedReferral(now time.Duration) {
	from := r.parent
	if from == nil || from.Refers() == "" || from != r.source {
		return
	}
	for _, to := range r.voters {
		if to.Name == from.Refers() && to.far && to.relieves() && !to.lastChoice() && !r.HeldDown(to, now) {
			r.diary.Info("turning to another voter, as advised", "from", from.Name, "to", to.Name)
			r.parent, r.source, r.fedAt = to, to, now
		}
	}
}

// Refers returns the voter that this one would have the site turn to, if any.
func (p *Peer) Refers() string {
	if !p.far || !isVoter(p.Member) {
		return ""
	}
	return p.status.Refer
}

// followReferral dials that voter.
func (s *planning) followReferral() {
	for _, l := range s.links {
		if !l.InUse || l.Refers == "" {
			continue
		}
		s.keep = append(s.keep, l.Refers)
		for _, m := range s.dir.seatedVoters() {
			if m.Name == l.Refers {
				s.dial(m, redialSpare)
			}
		}
	}
}
