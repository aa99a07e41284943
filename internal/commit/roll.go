package commit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"emberline/internal/commit/quorum"
	"emberline/internal/trust"
)

const (
	// absentAfter outlasts a restart.
	absentAfter = 5 * time.Second
	tendEvery   = 50 * time.Millisecond
)

// A roll is the roster with what the primary knows of its members at one moment. It decides what the next roster is.
type roll struct {
	Roster
	primary Voter
	held    matches
	fit     quorum.Set // the members that the primary can count on
	staying quorum.Set // and those that it soon may
	siteOf  func(Voter) string
}

// A decision is the primary's next step. At most one of its fields is set.
type decision struct {
	next    Roster // to propose
	heir    Voter  // to hand over to
	refusal Refusal
	granted bool // of a Leave
}

// placed fills in the sites of a roster's voters.
func placed(r Roster, siteOf func(Voter) string) Roster {
	var sites []quorum.Place
	for _, v := range r.Voters {
		if site := cmp.Or(siteOf(v), r.SiteOf(v.Key)); len(r.Arbiters) > 0 {
			sites = append(sites, quorum.Place{Key: v.Key, Site: site})
		}
	}
	r.Sites = sites
	return r
}

func among(members []Voter, set quorum.Set) []Voter {
	return slices.DeleteFunc(slices.Clone(members), func(v Voter) bool { return !set(v.Key) })
}

// keepsQuorum reports whether commits would go on under a roster.
func (r roll) keepsQuorum(next Roster) bool { return r.goesOnWith(next, r.fit) }

// goesOnWith reports whether some voters could commit under a roster that the primary may propose. Only a failover leaves
// a minority alone, since a whole cluster is often stopped voter by voter, and only a force leaves one disk.
func (r roll) goesOnWith(next Roster, voters quorum.Set) bool {
	return placed(next, r.siteOf).Suffices(voters) && (!next.Minority() || r.Minority()) && (!next.OneDisk() || len(r.Present()) == 1)
}

// attendance returns the next roster, with the arbiters and the absent voters as they should be. A voter that has fallen silent
// becomes absent, so that the others can restart without it. That takes the arbiters, and so would its standing in
// for another. While too few of those are ready it therefore counts, unless commits would stop.
func (r roll) attendance(arbiters []quorum.Place, ready quorum.Set, silence func(trust.KeyID) time.Duration) (next Roster, changed bool) {
	seated := r.Roster
	seated.Arbiters = arbiters
	seated = placed(seated, r.siteOf)
	if next = seated.Keeping(quorum.SetOf().Not()); seated.Consents(quorum.SetOf(), ready) || !next.Suffices(r.fit) {
		next = seated.Keeping(func(key trust.KeyID) bool {
			return r.fit(key) || !slices.Contains(r.Absent, key) && silence(key) < absentAfter
		})
	}
	return next, !slices.Equal(next.Absent, r.Absent) || !slices.Equal(next.Arbiters, r.Arbiters) || !slices.Equal(next.Sites, r.Sites)
}

// grow promotes a learner or admits a linked voter, whose certificate is leave enough. Learners are promoted only toward
// an odd number of voters, since an even number survives no more failures than one less, and has more.
func (r roll) grow(linked []Voter) decision {
	if ready := among(r.Learners, r.fit); len(ready) > len(r.Voters)%2 && r.keepsQuorum(r.Promoting(ready[0])) {
		return decision{next: r.Promoting(ready[0])}
	}
	for _, v := range linked {
		if !r.Has(v) && r.Obstacle(v) == "" {
			return decision{next: r.Admitting(v)}
		}
	}
	return decision{}
}

// decide returns the next step toward what an administrator has asked.
func (r roll) decide(op Op, v Voter) decision {
	switch op {
	case Promote:
		return r.promote(v)
	case Remove:
		return r.remove(v)
	case RemoveLost:
		// Another removal may have come first.
		if why := tooFewRemain(r.Roster, []Voter{v}); why != "" {
			return decision{refusal: why}
		}
		return r.remove(v)
	case HandOver:
		return r.handOver(v)
	case Leave:
		return r.leave(v)
	}
	return decision{refusal: "the primary knows no such change"}
}

func (r roll) promote(v Voter) decision {
	switch next := r.Promoting(v); {
	case r.Votes(v):
		return decision{}
	case !r.Has(v):
		return decision{refusal: Refusal(v.Name + " has been removed")}
	case !r.fit(v.Key):
		return decision{refusal: unfit(v)}
	case !r.keepsQuorum(next):
		return decision{refusal: r.noMajority(next)}
	default:
		return decision{next: next}
	}
}

// replacing returns the next roster without v. A learner that would be promoted right after gets its vote in the same one,
// or three sites would be two offices in between. One of v's own site comes first.
func (r roll) replacing(v Voter) Roster {
	next := r.Removing(v)
	ready := among(next.Learners, r.fit)
	if !r.Votes(v) || len(ready) == 0 || len(next.Voters)%2 == 1 {
		return next
	}
	near := slices.IndexFunc(ready, func(l Voter) bool { return r.siteOf(l) == r.siteOf(v) })
	next = next.Promoting(ready[max(near, 0)])
	next.Epoch = r.Epoch + 1
	return next
}

func (r roll) remove(v Voter) decision {
	switch next := r.replacing(v); {
	case !r.Has(v):
		return decision{}
	case len(r.Voters) == 1 && r.Votes(v):
		return decision{refusal: onlyVoter(v)}
	case !r.keepsQuorum(next):
		return decision{refusal: r.noMajority(next)}
	case v == r.primary:
		return r.handOver(Voter{}) // and its successor is asked in turn
	default:
		return decision{next: next}
	}
}

func (r roll) handOver(to Voter) decision {
	heirs := slices.DeleteFunc(among(r.Present(), r.fit), func(v Voter) bool { return v == r.primary })
	switch {
	case to == r.primary:
		return decision{}
	case to == Voter{} && len(heirs) == 0:
		return decision{refusal: "no other voter is in reach and caught up"}
	case to == Voter{}:
		return decision{heir: slices.MaxFunc(heirs, func(a, b Voter) int { return cmp.Compare(r.held.of(a.ID()), r.held.of(b.ID())) })}
	case !r.Votes(to):
		return decision{refusal: Refusal(to.Name + " does not vote, so it can't be the primary")}
	case !slices.Contains(heirs, to):
		return decision{refusal: unfit(to)}
	default:
		return decision{heir: to}
	}
}

// leave prepares for a voter's stop. If commits need it, it becomes absent while it can still help to decide that,
// which takes no arbiters. While they need one that is catching up, it has to wait.
func (r roll) leave(v Voter) decision {
	mayGoOn := func(rest quorum.Set) bool { return r.goesOnWith(r.Keeping(rest), rest) }
	heir := r.handOver(Voter{}).heir
	switch {
	case v == r.primary && heir != Voter{}:
		return decision{heir: heir} // which is asked in turn
	case v != r.primary && r.Suffices(r.fit):
		return decision{granted: true}
	case v != r.primary && mayGoOn(r.fit):
		return decision{next: r.Keeping(r.fit)}
	case mayGoOn(r.staying):
		return decision{}
	}
	return decision{refusal: Refusal("too few of the other voters are in reach and staying")}
}

func onlyVoter(v Voter) Refusal { return Refusal(v.Name + " is the only voter; add another first") }

func unfit(v Voter) Refusal { return Refusal(v.Name + " is out of reach, or has yet to catch up") }

func (r roll) noMajority(next Roster) Refusal {
	return Refusal(fmt.Sprintf("commits would stop: they would need %s, and the primary can't count on %s (out of reach, or catching up)",
		placed(next, r.siteOf).Needs(), strings.Join(quorum.Names(among(next.Voters, r.fit.Not())), " or ")))
}
