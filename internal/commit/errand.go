package commit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"emberline/internal/commit/quorum"
)

// An Op is something that an administrator may ask of the group.
type Op uint8

const (
	Promote  Op = iota + 1 // make a learner a voter
	Remove                 // take a member out, for good
	HandOver               // make a voter the primary; with no name, any other voter
	// RemoveLost takes out members that will never come back, and needs no primary to begin with.
	RemoveLost
	// Force has the voters in reach elect a primary without the arbiters; see loss.go.
	Force
)

// ErrNoMember marks a name that is not in the roster.
var ErrNoMember = errors.New("no such member")

// A Refusal says why the group won't do what it was asked. Nothing has changed.
type Refusal string

func (r Refusal) Error() string { return string(r) }

const (
	errandsMax = 16
	askEvery   = 50 * time.Millisecond
	// A refusal must stand for this long, since a voter that is slow, or has just started,
	// looks for a moment like one that is gone.
	refusalPatience = 1500 * time.Millisecond
)

// An Errand is an Op under way. Its voter asks whoever is the primary, again and again,
// until it sees the result or is refused. It names a key, so a late repeat does no harm.
type Errand struct {
	request
	from      uint64 // the leader when it began
	askAt     time.Duration
	term      uint64 // in which it last asked
	refused   bool
	refusedAt time.Duration // first
	refusal   error         // once it has stood

	// Of RemoveLost and Force.
	lost      []Voter
	declareAt time.Duration
	cleared   bool // the remaining voters have met the conditions, and there is a primary
}

func (e *Errand) noteRefusal(why Refusal, now time.Duration) {
	if !e.refused {
		e.refused, e.refusedAt = true, now
	} else if now-e.refusedAt >= refusalPatience {
		e.refusal = why
	}
}

// A request asks the primary for an errand's next step. Only a refusal is answered.
type request struct {
	ID    uint64
	Op    Op
	Voter Voter
}

type refusalMessage struct {
	ID  uint64
	Why Refusal
}

// Begin starts an errand. The caller watches its Outcome, and must End it. RemoveLost takes
// several names, with commas between them.
func (g *Group) Begin(op Op, name string) (*Errand, error) {
	v, found := g.roster.Named(name)
	var lost []Voter
	if op == RemoveLost {
		lost, found = g.roster.AllNamed(strings.Split(name, ","))
	}
	if op == Force {
		lost, found = g.unlinked(), true
	}
	anybody := op == HandOver && name == ""
	switch {
	case !g.Seated():
		return nil, Refusal(g.self.Name + " is not in the commit group; ask at a voter that is")
	case !found && !anybody:
		return nil, fmt.Errorf("%w: the group has %s", ErrNoMember, strings.Join(g.roster.Names(), ", "))
	case len(g.roster.Voters) == 1 && (anybody || op == Remove && g.roster.Votes(v)):
		return nil, onlyVoter(g.roster.Voters[0]) // no waiting would change that
	case slices.Contains(lost, g.self):
		return nil, Refusal(g.self.Name + " is answering this request, so it is not lost")
	case op == Force && g.refusalToForce() != "":
		return nil, g.refusalToForce()
	case op == RemoveLost && tooFewRemain(g.roster, lost) != "":
		return nil, tooFewRemain(g.roster, lost)
	case anybody && g.Leader() == "":
		return nil, Refusal("there is no primary to hand over")
	case len(g.errands) >= errandsMax:
		return nil, Refusal("too many changes are under way")
	}
	e := &Errand{request: request{ID: g.rand.Uint64(), Op: op, Voter: v}, from: g.leader, lost: lost}
	g.errands = append(g.errands, e)
	return e, nil
}

func (g *Group) refusalToForce() Refusal {
	inReach := quorum.SetOf(g.unlinked()...).Not()
	switch _, enough := g.roster.Failover(inReach); {
	case g.leader != raft.None:
		return Refusal(g.Leader() + " is the primary, so there is nothing to force")
	case g.campsHavePrimary():
		return "the camps are in touch with a primary, so commits go on elsewhere; mend the link to the other voters"
	case !g.arbitrated():
		return "only a wait for the camps can be ended by force, and these voters don't ask the camps"
	case !enough && !g.roster.Suffices(inReach):
		return Refusal("the voters in reach may lack commits that " + listed(g.unlinked()) + " made without them; bring one of those back, or restore it")
	}
	return ""
}

// Outcome reports whether the errand is over, and its Refusal if there was one.
func (g *Group) Outcome(e *Errand) (over bool, err error) {
	switch {
	case e.Op == Promote && g.roster.Votes(e.Voter), e.Op == Remove && g.roster.HasRemoved(e.Voter.Key):
		return g.rosterKept(), nil // the removed machine may be destroyed at once
	case e.Op == RemoveLost && len(g.stillMembers(e)) == 0:
		return g.loss.keptBy(g.roster.Voters, e.lost), nil
	case e.Op == HandOver && g.handedOver(e) && g.Current(), e.Op == Force && g.Current():
		return true, nil
	case !g.Seated():
		return true, Refusal(g.self.Name + " has been removed meanwhile")
	}
	return e.refusal != nil, e.refusal
}

// Awaited says what a RemoveLost or a Force that is not over is waiting for.
func (g *Group) Awaited(e *Errand) string {
	switch {
	case e.Op == Force:
		return cmp.Or(g.gatheringDelay(), "the voters in reach are electing a primary")
	case len(g.stillMembers(e)) == 0:
		return "the removal is committed, but not every remaining voter has confirmed it"
	case e.cleared:
		return "the primary has yet to commit the removal"
	}
	return cmp.Or(string(g.loss.refusal(g.roster, e.lost, g.clock.now)), g.loss.delay(g.roster.VotersBut(e.lost)), "the remaining voters are electing a primary")
}

// End stops the asking. A change that the primary has already begun may still come about.
func (g *Group) End(e *Errand) {
	g.errands = slices.DeleteFunc(g.errands, func(o *Errand) bool { return o == e })
}

func (g *Group) handedOver(e *Errand) bool {
	if e.Voter == (Voter{}) {
		return g.leader != e.from
	}
	return g.leader == e.Voter.ID()
}

func (g *Group) stillMembers(e *Errand) []Voter {
	return slices.DeleteFunc(slices.Clone(e.lost), func(v Voter) bool { return !g.roster.Has(v) })
}

// tickDeclarations keeps the declaration of each RemoveLost and Force alive at all members, and
// judges their reports. It runs while this voter is still recovering, too.
func (g *Group) tickDeclarations() {
	now := g.clock.now
	for _, e := range g.errands {
		if e.Op != RemoveLost && (e.Op != Force || g.Current()) || e.refusal != nil || now < e.declareAt {
			continue
		}
		if e.declareAt = now + askEvery; e.Op == Force {
			g.force(e.lost)
			g.broadcast(encodeMessage(kindForce, e.lost))
			continue
		}
		g.loss.declare(e.lost, now)
		g.broadcast(encodeMessage(kindDeclaration, e.lost))
		if e.cleared {
			continue
		}
		if why := g.loss.refusal(g.roster, e.lost, now); why != "" {
			e.noteRefusal(why, now)
		} else {
			e.refused, e.cleared = false, g.leader != raft.None
		}
	}
}

func (g *Group) tickErrands() {
	for _, e := range g.errands {
		if over, _ := g.Outcome(e); over || g.clock.now < e.askAt || e.Op == Force || e.Op == HandOver && g.handedOver(e) {
			continue
		}
		if e.Op == RemoveLost {
			left := g.stillMembers(e)
			if !e.cleared || len(left) == 0 {
				continue
			}
			if e.Voter != left[0] {
				e.Voter, e.refused = left[0], false // a roster changes by one voter at a time
			}
		}
		if e.askAt = g.clock.now + askEvery; e.term != g.term {
			e.term, e.refused = g.term, false // a new primary has yet to hear from everybody
		}
		if !g.leading() {
			g.send(g.leader, encodeMessage(kindRequest, e.request))
		} else if why := g.serve(e.request); why != "" {
			e.noteRefusal(why, g.clock.now)
		}
		g.drain()
	}
}

func (g *Group) stepRequest(from uint64, q request) {
	if why := g.serve(q); why != "" {
		g.send(from, encodeMessage(kindRefusal, refusalMessage{ID: q.ID, Why: why}))
	}
}

func (g *Group) stepRefusal(r refusalMessage) {
	for _, e := range g.errands {
		if e.ID == r.ID {
			e.noteRefusal(r.Why, g.clock.now)
		}
	}
}

// serve takes the next step toward what was asked, or says why not.
func (g *Group) serve(q request) Refusal {
	if !g.mayChange() {
		return ""
	}
	switch q.Op {
	case Promote:
		return g.promote(q.Voter)
	case Remove:
		return g.remove(q.Voter)
	case RemoveLost:
		// Another removal may have come first.
		if why := tooFewRemain(g.roster, []Voter{q.Voter}); why != "" {
			return why
		}
		return g.remove(q.Voter)
	case HandOver:
		return g.handOver(q.Voter)
	}
	return "the primary knows no such change"
}

func (g *Group) promote(v Voter) Refusal {
	switch {
	case g.roster.Votes(v):
		return ""
	case !g.roster.Has(v):
		return Refusal(v.Name + " has been removed")
	case len(g.fit([]Voter{v})) == 0:
		return Refusal(v.Name + " is out of reach, or has yet to catch up")
	}
	next := g.roster.Promoting(v)
	if !g.keepsQuorum(next) {
		return g.noMajority(next)
	}
	g.proposeRoster(next)
	return ""
}

func (g *Group) remove(v Voter) Refusal {
	switch next := g.roster.Removing(v); {
	case !g.roster.Has(v):
	case len(next.Voters) == 0:
		return onlyVoter(v)
	case !g.keepsQuorum(next):
		return g.noMajority(next)
	case v == g.self:
		return g.handOver(Voter{}) // and its successor is asked in turn
	default:
		g.proposeRoster(next)
	}
	return ""
}

func onlyVoter(v Voter) Refusal { return Refusal(v.Name + " is the only voter; add another first") }

func (g *Group) noMajority(r Roster) Refusal {
	fit := g.fit(r.Voters)
	unfit := slices.DeleteFunc(slices.Clone(r.Voters), func(v Voter) bool { return slices.Contains(fit, v) })
	return Refusal(fmt.Sprintf("commits would stop: they would need %s, and the primary can't count on %s (out of reach, or catching up)",
		g.placed(r).Needs(), strings.Join(quorum.Names(unfit), " or ")))
}

// handOver stops taking proposals, brings the successor's log up to date and
// tells it to campaign. If that takes longer than an election timeout, this voter leads on.
func (g *Group) handOver(to Voter) Refusal {
	heirs := slices.DeleteFunc(g.fit(g.roster.Present()), func(v Voter) bool { return v == g.self })
	switch {
	case to == g.self:
	case to == Voter{} && len(heirs) == 0:
		return "no other voter is in reach and caught up"
	case to == Voter{}:
		matches := g.matches()
		g.beginHandOver(slices.MaxFunc(heirs, func(a, b Voter) int { return cmp.Compare(matches.of(a.ID()), matches.of(b.ID())) }))
	case !g.roster.Votes(to):
		return Refusal(to.Name + " does not vote, so it can't be the primary")
	case !slices.Contains(heirs, to):
		return Refusal(to.Name + " is out of reach, or has yet to catch up")
	default:
		g.beginHandOver(to)
	}
	return ""
}
