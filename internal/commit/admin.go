package commit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
)

// An Op is something that an administrator may ask of the group.
type Op uint8

const (
	Promote  Op = iota + 1 // make a learner a voter
	Remove                 // take a member out, for good
	HandOver               // make a voter the primary; with no name, any other voter
	// RemoveLost takes out members that will never come back, and needs no primary to begin with.
	RemoveLost
	// Force has the voters in reach elect a primary on an administrator's word; see force.go.
	Force
	// Leave asks that commits can go on without this voter, which must then stop; see roll.leave.
	Leave
)

// ErrNoMember marks a name that is not in the roster.
var ErrNoMember = errors.New("no such member")

// A Refusal says why the group won't do what it was asked. Nothing has changed.
type Refusal string

func (r Refusal) Error() string { return string(r) }

const noPrimary Refusal = "there is no primary in reach"

const (
	requestsMax = 16
	askEvery    = 50 * time.Millisecond
	// A refusal must stand for this long, since a voter that is slow, or has just started,
	// looks for a moment like one that is gone.
	refusalPatience = 1500 * time.Millisecond
)

// An AdminRequest is an Op under way. Its voter asks whoever is the primary, again and again,
// until it sees the result or is refused. It names a key, so a late repeat does no harm.
type AdminRequest struct {
	request
	from      uint64 // the leader when it began
	askAt     time.Duration
	term      uint64 // in which it last asked
	refused   bool
	refusedAt time.Duration // first
	refusal   error         // once it has stood

	// Allowed may be set to what says whether the administrator still has the right. It is asked
	// again and again, since the commits that this voter fetches may revoke that. It must not call the Group.
	Allowed   func() error
	caughtUp  bool
	declareAt time.Duration
	cleared   bool // the voters have met the conditions, and have had a primary

	// Of Leave.
	granted bool

	// Of RemoveLost.
	lost []Voter

	// Of Force.
	order     order
	awaited   string
	fetchedAt time.Duration // when the last commit came
}

func (req *AdminRequest) noteRefusal(why Refusal, now time.Duration) {
	if !req.refused {
		req.refused, req.refusedAt = true, now
	} else if now-req.refusedAt >= refusalPatience {
		req.refusal = why
	}
}

// A request asks the primary for an AdminRequest's next step. Only a refusal is answered, and a Leave that is granted.
type request struct {
	ID    uint64
	Op    Op
	Voter Voter
}

type refusalMessage struct {
	ID  uint64
	Why Refusal // empty to grant a Leave
}

// An Admin pursues the requests that administrators have made at this voter.
type Admin struct {
	*seat
	group    *Group
	requests []*AdminRequest
}

// Begin starts a request. The caller watches its Outcome, and must End it. RemoveLost takes
// several names, with commas between them, and Force so takes the sites that are given up.
func (a *Admin) Begin(op Op, name string) (*AdminRequest, error) {
	v, found := a.roster.Named(name)
	var lost []Voter
	if op == RemoveLost {
		lost, found = a.roster.AllNamed(strings.Split(name, ","))
	}
	var giveUp []string
	if op == Force {
		giveUp, found = strings.FieldsFunc(name, func(r rune) bool { return r == ',' }), true
	}
	if op == Leave {
		v, found = a.self, true
	}
	anybody := op == HandOver && name == ""
	switch {
	case !a.Seated():
		return nil, Refusal(a.self.Name + " is not in the commit group; ask at a voter that is")
	case !found && !anybody:
		return nil, fmt.Errorf("%w: the group has %s", ErrNoMember, strings.Join(a.roster.Names(), ", "))
	case len(a.roster.Voters) == 1 && (anybody || op == Remove && a.roster.Votes(v)):
		return nil, onlyVoter(a.roster.Voters[0]) // no waiting would change that
	case slices.Contains(lost, a.self):
		return nil, Refusal(a.self.Name + " is answering this request, so it is not lost")
	case op == Force && !a.roster.Votes(a.self):
		return nil, Refusal(a.self.Name + " is a learner; ask at a voter")
	case op == Force && a.primaryElsewhere(giveUp) != "":
		return nil, a.primaryElsewhere(giveUp)
	case op == RemoveLost && tooFewRemain(a.roster, lost) != "":
		return nil, tooFewRemain(a.roster, lost)
	case anybody && a.group.Leader() == "":
		return nil, Refusal("there is no primary to hand over")
	case op == Leave && a.group.recovering():
		return nil, noPrimary
	case len(a.requests) >= requestsMax:
		return nil, Refusal("too many changes are under way")
	}
	req := &AdminRequest{request: request{ID: a.rand.Uint64(), Op: op, Voter: v}, from: a.leader, lost: lost}
	req.order, req.fetchedAt = order{ID: req.ID, GiveUp: giveUp}, a.clock.now
	a.requests = append(a.requests, req)
	return req, nil
}

// Outcome reports whether the request is over, and its Refusal if there was one.
func (a *Admin) Outcome(req *AdminRequest) (over bool, err error) {
	switch {
	case req.Op == Promote && a.roster.Votes(req.Voter), req.Op == Remove && a.roster.HasRemoved(req.Voter.Key):
		return a.rosterKept(), nil // the removed machine may be destroyed at once
	case req.Op == RemoveLost && len(a.stillMembers(req)) == 0:
		return a.group.loss.keptBy(a.roster.Voters, req.lost), nil
	case req.Op == HandOver && a.handedOver(req) && a.group.Current(), req.Op == Force && a.carried(req), req.granted:
		return true, nil
	case !a.Seated():
		return true, Refusal(a.self.Name + " has been removed meanwhile")
	}
	return req.refusal != nil, req.refusal
}

// Awaited says what a RemoveLost or a Force that is not over is waiting for.
func (a *Admin) Awaited(req *AdminRequest) string {
	switch {
	case req.Op == Force:
		return cmp.Or(req.awaited, "the voters in reach are electing a primary")
	case len(a.stillMembers(req)) == 0:
		return "the removal is committed, but not every remaining voter has confirmed it"
	case req.cleared:
		return "the primary has yet to commit the removal"
	}
	last := "the remaining voters are electing a primary"
	if sites := a.group.AwaitedSites(); len(sites) > 0 {
		last = "a remaining voter has started cold, so the voters wait for " + NameSites(sites) + "; bring those in reach, or force an election and then remove the lost voters"
	}
	return cmp.Or(string(a.group.loss.refusal(req.lost)), a.group.loss.delay(a.roster.VotersBut(req.lost)), last)
}

// End stops the asking. A change that the primary has already begun may still come about.
func (a *Admin) End(req *AdminRequest) {
	if req.order.Roster != nil && !a.elected(req) {
		req.order.Roster = nil
		a.group.obey(req.order)
		a.group.publish()
	}
	a.requests = slices.DeleteFunc(a.requests, func(o *AdminRequest) bool { return o == req })
}

func (a *Admin) handedOver(req *AdminRequest) bool {
	if req.Voter == (Voter{}) {
		return a.leader != req.from
	}
	return a.leader == req.Voter.ID()
}

func (a *Admin) stillMembers(req *AdminRequest) []Voter {
	return slices.DeleteFunc(slices.Clone(req.lost), func(v Voter) bool { return !a.roster.Has(v) })
}

// tickDeclarations keeps the declaration of each RemoveLost and Force alive at all members, and
// judges their reports. It runs while this voter is still recovering, too.
func (a *Admin) tickDeclarations() {
	now := a.clock.now
	for _, req := range a.requests {
		if req.Op != RemoveLost && req.Op != Force || req.refusal != nil || !a.clock.due(&req.declareAt, askEvery) {
			continue
		}
		if req.Allowed != nil && !req.cleared && !a.elected(req) {
			req.refusal = req.Allowed()
		}
		if req.Op == Force {
			a.direct(req)
		}
		if req.Op == Force || req.refusal != nil {
			continue
		}
		a.group.loss.declare(req.lost)
		a.broadcast(encodeMessage(kindDeclaration, req.lost))
		if req.cleared {
			continue
		}
		if why := a.group.loss.refusal(req.lost); why != "" {
			req.noteRefusal(why, now)
		} else {
			req.refused, req.cleared = false, a.leader != raft.None
		}
	}
}

func (a *Admin) tickRequests() {
	for _, req := range a.requests {
		if over, _ := a.Outcome(req); over || a.clock.now < req.askAt || req.Op == Force || req.Op == HandOver && a.handedOver(req) {
			continue
		}
		if req.Op == RemoveLost {
			left := a.stillMembers(req)
			if !req.cleared || len(left) == 0 {
				continue
			}
			if req.Voter != left[0] {
				req.Voter, req.refused = left[0], false // a roster changes by one voter at a time
			}
		} else if !a.mayAsk(req) {
			continue
		}
		if req.askAt = a.clock.now + askEvery; req.term != a.term {
			req.term, req.refused = a.term, false // a new primary has yet to hear from everybody
		}
		if req.Op == Leave && a.leader == raft.None && a.group.mayElect() {
			req.refused = false // the stop itself may have begun this election, which takes as long as the disks do
		} else if req.Op == Leave && a.leader == raft.None {
			req.noteRefusal(noPrimary, a.clock.now)
		} else if !a.leading() {
			a.send(a.leader, encodeMessage(kindRequest, req.request))
		} else if why := a.group.serve(req.request).refusal; why != "" {
			req.noteRefusal(why, a.clock.now)
		}
		a.group.drain()
	}
}

// mayAsk holds an administrator's request back until this voter has caught up, since an old disk may lack a revocation.
// It waits one tick more, by when Allowed has heard of the last commit.
func (a *Admin) mayAsk(req *AdminRequest) bool {
	if req.Allowed == nil {
		return true
	} else if !req.caughtUp {
		req.caughtUp = a.group.Current()
		return false
	}
	req.refusal = req.Allowed()
	return req.refusal == nil
}

func (a *Admin) stepRequest(from uint64, q request) {
	if d := a.group.serve(q); d.refusal != "" || d.granted {
		a.send(from, encodeMessage(kindRefusal, refusalMessage{ID: q.ID, Why: d.refusal}))
	}
}

func (a *Admin) stepRefusal(r refusalMessage) {
	for _, req := range a.requests {
		if req.ID == r.ID && r.Why == "" {
			req.granted = req.Op == Leave
		} else if req.ID == r.ID {
			req.noteRefusal(r.Why, a.clock.now)
		}
	}
}
