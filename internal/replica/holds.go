package replica

import (
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/commit"
	"emberline/internal/origin"
	"emberline/internal/release"
	"emberline/internal/replica/holds"
	"emberline/internal/replica/link"
	"emberline/internal/topology"
	"emberline/internal/wire"
)

// This file joins package holds to the rest of the replica, and routes its messages.

func (r *Replica) loadHolds(signer *origin.Signer) (*holds.Manager, error) {
	of := func(list *linkList) link.List[holds.Link] { return listOf(list, (*Link).forHolds) }
	return holds.Load(holds.Config{
		Env: r.local, Host: holdsHost{r}, Retiring: r.Retiring,
		Links:  holds.Links{Open: of(&r.links.open), Voters: of(&r.links.voters), Listed: of(&r.links.listed), Nearby: of(&r.links.nearby)},
		Writes: r.db.log, Router: r.router, Directory: r.members.dir, Census: r.census, Revocations: r.db.revocations, Contact: &r.touch, Slept: r.clock.Slept,
	}, signer)
}

type holdsHost struct{ *Replica }

func (h holdsHost) Level() release.Level    { return h.db.level() }
func (h holdsHost) KnowsRules() bool        { return h.db.knowsRules() }
func (h holdsHost) Roster() commit.Roster   { return h.members.roster }
func (h holdsHost) KeysMet() auth.Keys      { return h.members.keys }
func (h holdsHost) Owed() []bayou.Name      { return owedLog{h.db.log, h.Self.Site}.Tips() }
func (h holdsHost) Keep(w *bayou.Write)     { h.db.keep([]*bayou.Write{w}) }
func (h holdsHost) ParentLink() *holds.Link { return h.parentLink().forHolds() }

func (l *Link) forHolds() *holds.Link {
	if l == nil {
		return nil
	}
	return &l.holds
}

func (v *voter) holdsSeat() holds.Seat {
	if !v.voting() {
		return holds.Seat{}
	}
	seat := holds.Seat{Voting: true, Leader: v.group.Leader()}
	if v.primary != nil {
		seat.Primary = v.spells
	}
	return seat
}

// heldBack reports whether it is a primary that waits for word of a site, or for a hold to come into force.
func (v *voter) heldBack() bool { return v != nil && v.primary != nil && v.primary.heldBack }

func (r *Replica) tickHolds() {
	if r.holds.Tick(r.horizon(), r.start.oldFolder() != "", r.voter.holdsSeat(), r.clock.AcceptTime()) && r.voter.heldBack() {
		r.voter.primary.draft.PutFirst(r.db.log.Tokenless())
	}
}

func (r Reporter) explainHolds() string {
	switch {
	case r.voter.heldBack():
		return r.holds.Explain()
	case r.voter.voting() && r.voter.primary == nil:
		return r.holds.ExplainUnready()
	}
	return ""
}

func (r *Replica) receivePresence(l *Link, m wire.Presence) {
	if !r.holds.AdmitsWord(&l.holds, m.Term, m.Count) {
		return
	}
	if r.isVoter() {
		r.holds.HearPresence(m)
	} else if up, _ := r.pathUp(l, nil); up != nil && m.Hops < topology.HopsMax {
		m.Hops++
		up.Session.Send(m)
	}
}

func (r *Replica) receiveLaptops(l *Link, m wire.Laptops) {
	var next *Link
	switch {
	case !r.holds.AdmitsWord(&l.holds, m.Term, m.Count):
	case m.Answer && len(m.Path) > 0:
		next, m.Path = r.pathDown(m.Path)
	case m.Answer:
		r.holds.HearNamedLaptops(m)
	case r.isVoter():
		if r.holds.AnswerLaptops(&m) {
			next = l
		}
	default:
		next, m.Path = r.pathUp(l, m.Path)
	}
	if next != nil {
		next.Session.Send(m)
	}
}

// Retire is for a replica whose writes have all committed. It borrows no hold again with this key.
func (sv *Service) Retire() { sv.holds.Retire() }

// HoldToLeave returns a hold that a replica which is being retired has yet to leave, or "".
func (r Reporter) HoldToLeave() string { return r.holds.HoldToLeave() }
