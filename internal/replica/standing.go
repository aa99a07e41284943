package replica

import "emberline/internal/commit"

// A Standing is what the holder of a voter's certificate is to the commit group.
type Standing string

const (
	Primary Standing = "primary"
	Voting  Standing = "voter"
	Learner Standing = "learner"
	Waiting Standing = "waiting" // to become a learner
	Removed Standing = "removed"
)

// VoterStatus describes a member of the commit group, or another voter in reach.
type VoterStatus struct {
	commit.Voter
	Site     string
	Standing Standing
	Obstacle string // why it is no member
	Linked   bool   // to this replica, or it is this one
	Commit   uint64 // if linked
}

func (r *Replica) voterStatuses() (list []VoterStatus) {
	roster := r.roster
	voters := roster.Members()
	if r.isVoter() && !roster.Has(r.self()) {
		voters = append(voters, r.self())
	}
	for _, l := range r.links {
		if r.inGroup(l) && !roster.Has(l.voter()) {
			voters = append(voters, l.voter())
		}
	}
	for _, v := range voters {
		s := VoterStatus{Voter: v, Standing: r.standingOf(v), Site: r.dir.SiteOf(v.Name)}
		if !roster.Has(v) {
			s.Obstacle = roster.Obstacle(v)
		}
		if l := r.linkToVoter(v); l != nil && l.greeted {
			s.Linked, s.Site, s.Commit = true, l.member.Site, uint64(l.status.Commit)
		} else if v == r.self() {
			s.Linked, s.Site, s.Commit = true, r.cfg.Self.Site, uint64(r.head())
		}
		list = append(list, s)
	}
	return list
}

func (r *Replica) standingOf(v commit.Voter) Standing {
	switch {
	case r.roster.Votes(v) && v.Name == r.route.primary:
		return Primary
	case r.roster.Votes(v):
		return Voting
	case r.roster.Has(v):
		return Learner
	case r.roster.HasRemoved(v.Key):
		return Removed
	}
	return Waiting
}
