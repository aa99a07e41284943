package commit

import (
	"slices"

	"emberline/internal/commit/raftlog"
)

// Raft trusts the later of two logs to have all that the other has committed. But a restore passes over
// the logs of its day, and a snapshot of a voter's machine can bring one back. Its terms may well be the
// later ones, since the restored voters had only their clocks to leap by (restored.go).
//
// So a log remembers each leap of its terms for ever, and an answer to a poll lists them. No floor is taken
// from a log that lacks a leap which a voter has committed. Nobody can tell which of the two has been
// passed over, so it takes a primary's marker or an administrator to go on.
//
// model/passed.pml checks these rules.

// tickLeap makes a second entry after a leap, since nothing is applied until one is committed; see raftlog.LeapIsNews.
func (g *Group) tickLeap() {
	if commit := g.log.Hard().GetCommit(); g.leading() && !g.leadership.handingOver() && commit == g.log.Last().Index && g.log.LeapIsNews(commit) {
		g.raft.appendEntry(nil)
		g.drain()
	}
}

// A past goes with an answer, if the log has leapt or has a roster that may have been decided.
type past struct {
	_       struct{} `cbor:",toarray"`
	Lineage raftlog.Lineage
	Vouched []uint64 // the leaps that are committed, even at a restored voter: it may have helped to commit since
	Rosters []Roster // after the one that is known
}

func (r *recovery) past() past {
	return past{Lineage: r.log.LineageUpTo(r.log.Last().Index), Vouched: r.log.CommittedLeaps(), Rosters: r.log.InForce(r.roster)[1:]}
}

// isPassedOver judges this log by a primary's fresh marker, whose log has all that is committed.
func (r *recovery) isPassedOver(marker testimony) bool {
	return !r.log.Last().Before(marker.Last) || marker.past.Lineage.LacksAny(r.log.CommittedLeaps())
}

// atOdds names the voter with the latest log, and those that vouch for a leap which it lacks, if any do.
// Where a log can't name its leaps, the term up to which they are unknown stands for them.
func (r *recovery) atOdds(answers map[uint64]testimony) (latest Voter, others []Voter) {
	of := func(v Voter) testimony {
		if v == r.self {
			return testimony{answer{Term: r.log.Hard().GetTerm(), Last: r.log.Last()}, r.past()}
		}
		return answers[v.ID()]
	}
	members := append(slices.DeleteFunc(r.roster.Present(), func(v Voter) bool { _, answered := answers[v.ID()]; return !answered }), r.self)
	latest = slices.MaxFunc(members, func(a, b Voter) int { return of(a).Last.Compare(of(b).Last) })
	whole := of(latest)
	return latest, slices.DeleteFunc(members, func(v Voter) bool {
		p := of(v).past
		return !whole.past.Lineage.LacksAny(p.Vouched) && !whole.past.Lineage.Skips(p.Lineage.Since, whole.Last.Term)
	})
}
