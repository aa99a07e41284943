package replica

import (
	"slices"

	"emberline/internal/auth"
	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// Voters that go on without a primary first fetch the camps' commits. A camp that has started from a base no longer
// has those up to it, but a voter's log may have them as proposals. Any part of the base proves which they are: a voter
// has signed its digest after it had committed them. A bare claim would not do, since a thief can work out the digest
// of a proposal that was overruled. A voter's mark is as good a proof as a base.
// Cold voters fetch nothing, and would wait for good if too few of them still held such a proposal. They go by the peers' seals too.

// A proof is what a peer's base has shown a voter.
type proof struct {
	base      wire.BaseID // of the last part that was checked, whether or not it was genuine
	committed bayou.Point // until the group's log has been held to it
}

// wantsProofFrom reports whether a voter is to ask for the base of a peer that can't deliver its next commit.
func (r *Replica) wantsProofFrom(l *Link) bool {
	base := l.Session.Offered()
	return base.Commit > r.db.head() && base != l.proof.base && r.voter.salvaging()
}

// receiveProof never ends the link, since the voters wait for a camp's commits only while they have one to it.
func (r *Replica) receiveProof(from *Link, p wire.Part) {
	if p.BaseID == from.proof.base || p.BaseID != from.Session.Offered() || p.Commit <= r.db.head() {
		return
	}
	if from.proof = (proof{base: p.BaseID}); r.members.sealers.CheckPart(p) == nil && !auth.Disowned(p.Sealer, r.db.log.Tables(), r.members.roster) {
		from.proof.committed = bayou.Point{Commit: p.Commit, Digest: p.Digest}
		r.voter.hearSealed(from, from.proof.committed, p.Sealer)
	}
}

// takeProvenProposals takes them just as if a voter had sent them as commits.
func (r *Replica) takeProvenProposals() {
	cold := r.voter.voting() && len(r.voter.group.AwaitedSites()) > 0
	if !cold && (!r.voter.voting() || !r.voter.salvaging()) {
		return
	}
	ends := r.voter.group.Marks()
	for _, l := range r.links.open {
		if ends, l.proof.committed = append(ends, l.proof.committed), (bayou.Point{}); cold {
			ends, l.lead.sealed = append(ends, l.lead.sealed), bayou.Point{}
		}
	}
	for _, end := range ends {
		if end.Commit <= r.db.head() {
			continue
		}
		for _, b := range r.voter.proposalsTo(end) {
			if err := r.receiveCommits(wire.Voter, b); err != nil {
				r.Log.Warn("can't take a proposal that is shown to be committed", "commit", b.Last(), "error", err)
				break
			}
		}
	}
}

// proposalsTo returns the blocks in the group's log that lead from the head to a point, or none if they don't end there.
func (v *voter) proposalsTo(end bayou.Point) (blocks []bayou.Block) {
	at := v.db.log.Head()
	for _, proposal := range v.group.Proposals(at.Commit+1, end.Commit) {
		b, err := wire.UnpackProposal(proposal)
		if err == nil && b.First <= at.Commit+1 && b.Last() > at.Commit && b.From(at.Commit+1).Continues(at.Digest) {
			blocks, at = append(blocks, b), bayou.Point{Commit: b.Last(), Digest: b.Digest}
		}
	}
	if at != end {
		return nil
	}
	return blocks
}

// lateBlocksMax bounds what a voter puts aside for one link. A further block ends the link.
const lateBlocksMax = 64

// A lateBlock is packed afresh, to 205 KiB at most. As it was decoded, it may point into a frame of 48 MiB.
type lateBlock struct {
	last   bayou.CSN
	packed []byte
}

// putsAside keeps a block that a voter had asked a camp for, and that comes after it has stopped fetching.
// The camp won't send it again on this link, and the voter may have to fetch again before the others bring it.
func (r *Replica) putsAside(from *Link, b bayou.Block) bool {
	if !r.isVoter() || from.ToVoter() || !from.Peer.Used() || r.voter.salvaging() || len(from.late) >= lateBlocksMax {
		return false
	}
	from.late = append(from.late, lateBlock{b.Last(), wire.PackBlock(b)})
	return true
}

// takeLate takes the blocks that were put aside as if they had come only now, if the voter is fetching again.
func (r *Replica) takeLate(from *Link) error {
	for len(from.late) > 0 && r.voter.salvaging() {
		b, err := wire.UnpackBlock(from.late[0].packed)
		if err != nil {
			return err
		}
		from.late = slices.Delete(from.late, 0, 1)
		if err := r.receiveCommits(from.Key.Role, b); err != nil {
			return err
		}
	}
	return nil
}

// resumeSalvage takes the late blocks that are needed after all, and lets go of those that the voters have brought.
func (r *Replica) resumeSalvage(links []*Link) {
	if !r.voter.voting() {
		return
	}
	for _, l := range links {
		l.late = slices.DeleteFunc(l.late, func(b lateBlock) bool { return b.last <= r.db.head() })
		if err := r.blame(l, r.takeLate(l)); err != nil {
			r.Log.Warn("dropping a link whose commits can't be taken", "peer", l.Key.Name, "error", err)
			r.hangUp(l)
		}
	}
}
