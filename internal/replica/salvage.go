package replica

import (
	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// Voters that go on without a primary first fetch the camps' commits. A camp that has started from a base no longer
// has those up to it, but a voter's log may have them as proposals. Any part of the base proves which they are: a voter
// has signed its digest after it had committed them. A bare claim would not do, since a thief can work out the digest
// of a proposal that was overruled.

// A proof is what a peer's base has shown a voter.
type proof struct {
	base      wire.BaseID // of the last part that was checked, whether or not it was genuine
	committed bayou.Point // until the group's log has been held to it
}

// wantsProofFrom reports whether a voter is to ask for the base of a peer that can't deliver its next commit.
func (r *Replica) wantsProofFrom(l *Link) bool {
	base := l.session.Offered()
	return base.Commit > r.db.head() && base != l.proof.base && r.voter.salvaging()
}

// receiveProof never ends the link, since the voters wait for a camp's commits only while they have one to it.
func (r *Replica) receiveProof(from *Link, p wire.Part) {
	if p.BaseID == from.proof.base || p.BaseID != from.session.Offered() || p.Commit <= r.db.head() {
		return
	}
	if from.proof = (proof{base: p.BaseID}); r.members.sealers.CheckPart(p) == nil && !auth.Disowned(p.Sealer, r.db.log.Tables(), r.members.roster) {
		from.proof.committed = bayou.Point{Commit: p.Commit, Digest: p.Digest}
	}
}

// takeProvenProposals takes them just as if the peer had sent them as commits.
func (r *Replica) takeProvenProposals() {
	if !r.voter.voting() || !r.voter.salvaging() {
		return
	}
	for _, l := range r.links.open {
		end := l.proof.committed
		if l.proof.committed = (bayou.Point{}); end.Commit <= r.db.head() {
			continue
		}
		for _, b := range r.voter.proposalsTo(end) {
			if err := r.receiveCommits(l.key.Role, b); err != nil {
				r.Log.Warn("can't take a proposal that a base shows to be committed", "commit", b.Last(), "error", err)
				break
			}
		}
	}
}

// proposalsTo returns the blocks in the group's log that lead from the head to a point, or none if they don't end there.
func (v *voter) proposalsTo(end bayou.Point) (blocks []bayou.Block) {
	at := v.db.log.Head()
	for _, proposal := range v.group.Proposals(at.Commit+1, end.Commit) {
		b, err := wire.UnpackWithRequests(proposal)
		if err == nil && b.First <= at.Commit+1 && b.Last() > at.Commit && b.From(at.Commit+1).Continues(at.Digest) {
			blocks, at = append(blocks, b), bayou.Point{Commit: b.Last(), Digest: b.Digest}
		}
	}
	if at != end {
		return nil
	}
	return blocks
}
