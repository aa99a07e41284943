package commit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"emberline/internal/bayou"
)

// Recovery (recovery.go) is safe while only a minority of voters has gone back in time. A voter
// that knows its folder to be old or empty can't tell whether it is in such a minority, so it
// abstains: it neither campaigns nor votes. That ends once it has the commits that it is known
// to have had, and one of two things holds:
//
//   - The other voters have elected a primary without it.
//   - They have not, and all of them have fetched every commit that any replica in reach has.
//     This is the fetching that precedes the removal of lost voters (loss.go), with nobody lost.
//     It then votes only for one that has taken part, since a primary goes on from its own last commit.
//
// To abstain only prevents elections, so the model needs no rule for it.

// gatherAfter is how long a voter that abstains gives the others to elect a primary. It outlasts
// an election, since commits that come from a camp lack their hashes.
const gatherAfter = 2 * time.Second

// A restoration is what a voter knows of its folder's past.
type restoration struct {
	mark    bayou.CSN // it once had the commits up to here
	pending bool      // there has been no primary since the folder went back

	ledAt time.Duration // when it last had a primary, or was still recovering
}

// Restored reports whether the host must still set Config.Restored at the next start.
func (g *Group) Restored() bool { return g.restoration.pending }

// Whole reports whether this voter's folder is as good as any other voter's, as far as it knows.
func (g *Group) Whole() bool { return !g.restoration.pending && !g.shortOfMark() && !g.log.empty() }

// mayElect reports whether this voter's past lets it help a candidate, which may be itself.
func (g *Group) mayElect(candidate uint64) bool {
	if g.shortOfMark() || !g.restoration.pending {
		return !g.shortOfMark()
	}
	v, _ := g.roster.withID(candidate)
	_, reported := g.loss.reportOf(v, g.clock.now)
	allHeard := g.clock.now-g.restoration.ledAt >= gatherAfter+declarationLasts // that are in reach
	return reported && allHeard && g.gatheringDelay() == ""
}

func (g *Group) shortOfMark() bool { return g.host.Commit() < g.restoration.mark }

func (g *Group) tickRestoration() {
	r, now := &g.restoration, g.clock.now
	switch {
	case g.leader != raft.None:
		r.pending, r.ledAt = false, now
	case g.recovering() || !g.Seated() || !r.pending && !g.shortOfMark():
		r.ledAt = now
	case now-r.ledAt >= gatherAfter && now >= g.reporter.dueAt:
		r.pending = true
		g.loss.declare(nil, now)
		g.broadcast(append([]byte{kindDeclaration}, encodeCBOR([]Voter{})...))
	}
}

// gatheringDelay says what the voters that report still have to fetch, or returns "".
func (g *Group) gatheringDelay() string {
	return g.loss.delay(slices.DeleteFunc(g.roster.Members(), func(v Voter) bool {
		_, heard := g.loss.reportOf(v, g.clock.now)
		return !heard
	}))
}

func (g *Group) explainAbstention() string {
	if g.shortOfMark() {
		return fmt.Sprintf("This voter's data folder is old: it once had the commits up to %d, and has those up to %d. "+
			"It elects no primary until it has fetched the rest, so bring a voter or any other replica that has them in reach. "+
			"If none has them any more, stop this voter and delete identity/mark: those commits are then lost, and their numbers are given out again.",
			g.restoration.mark, g.host.Commit())
	}
	return fmt.Sprintf("This voter was restored or started empty, so it elects no primary until the voters have every commit that a replica in reach has: %s.",
		cmp.Or(g.gatheringDelay(), "they are about to ask"))
}
