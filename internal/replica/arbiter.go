package replica

import (
	"cmp"
	"errors"

	"emberline/internal/auth"
	"emberline/internal/commit"
	"emberline/internal/commit/arbiter"
	"emberline/internal/commit/quorum"
	"emberline/internal/schema"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// This file joins the commit group to the camp servers, which are its arbiters.

// linkArbiter tells the group of a link that has opened, if it leads from a voter to a camp's server.
func (v *voter) linkArbiter(l *Link) {
	if l.arbitrates = v != nil && l.Key.Role == wire.Camp; l.arbitrates {
		v.group.Camps().LinkUp(quorum.Place{Key: l.Key.ID, Site: cmp.Or(l.CertifiedSite, l.Peer.Site)})
	}
}

func (v *voter) unlinkArbiter(l *Link) {
	if l.arbitrates {
		l.arbitrates = false
		v.group.Camps().LinkDown(l.Key.ID)
	}
}

func (r *Replica) hearArbitration(l *Link, m wire.Arbitration) error {
	switch {
	case l.arbitrates && r.voter.voting():
		return r.voter.group.StepCamp(l.Key.ID, m, r.Now())
	case l.arbitrates:
		return nil
	case r.arbiter == nil || !l.ToVoter():
		return errors.New("only a voter and a camp's server may arbitrate")
	case r.members.roster.HasRemoved(l.Key.ID):
		return nil
	}
	led := r.links.findVoter((*Link).hasPrimary)
	reply, err := commit.Arbitrate(r.arbiter, m, arbiter.View{Epoch: r.members.roster.Epoch, Commit: max(r.db.head(), r.db.shownAhead()), InTouch: led != nil})
	if err == nil {
		l.Session.Send(wire.Arbitration(reply))
	}
	return err
}

func (h host) Ask(camp trust.KeyID, msg []byte) {
	if l := h.links.byKey[camp]; l != nil && l.arbitrates {
		l.Session.Send(wire.Arbitration(msg))
	}
}

func (h host) SiteOf(v commit.Voter) string {
	if v == h.members.asVoter() {
		return h.Self.Site
	}
	return h.members.dir.SiteOf(v.Name)
}

func (h host) Revoked(camp trust.KeyID) bool {
	return h.db.revocations.Barred().Revoked(auth.Key{Credential: schema.Credential{ID: camp}})
}
