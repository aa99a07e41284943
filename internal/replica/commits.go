package replica

import (
	"errors"
	"fmt"
	"slices"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// errForged marks commits that no voter is known to stand behind. It ends a link, but is
// no cause for alarm: any thief can bring it about.
var errForged = errors.New("unproven commits")

// receiveCommits takes a block from a link or a carried file.
func (r *Replica) receiveCommits(l *Link, b bayou.Block) error {
	if !r.mayFollow(l) {
		return errors.New("a voter takes commits from voters only")
	}
	l.peer.Reached(b.Last())
	l.status.Commit = max(l.status.Commit, b.Last())
	if err := r.sealers.check(b); err != nil {
		return err
	}
	switch stale, disowned := b.Last() <= r.head(), l.isLaptop() && r.disowns(b.Seal.Sealer); {
	case disowned && stale:
		return nil
	case disowned:
		return fmt.Errorf("%w: commit %d is sealed by key %x, after its revocation", errForged, b.Last(), b.Seal.Sealer)
	case stale:
		return r.compare(b.Last(), b.Digest)
	}
	if r.isVoter() && l.member.Role != wire.Voter {
		b.Requests = lostRequests(len(b.Entries))
	}
	err := r.takeCommits(b)
	if errors.Is(err, bayou.ErrFork) && l.member.Role != wire.Voter { // a voter alters nothing
		return fmt.Errorf("%w: %d to %d were altered, or are of another history", errForged, b.First, b.Last())
	}
	return err
}

// takeCommits takes a block from a peer or from the commit group. A voter gets each write's body
// or its hash with it. Anybody else keeps only the bodies that it already had.
func (r *Replica) takeCommits(b bayou.Block) error {
	if !r.isVoter() {
		b.Requests = nil
		return r.commit(b)
	}
	if len(b.Requests) != len(b.Entries) || slices.Contains(b.Requests, bayou.Request{}) {
		return fmt.Errorf("commits %d to %d came without their requests", b.First, b.Last())
	}
	for i := range b.Requests {
		if request := &b.Requests[i]; request.Hash == (bayou.BodyHash{}) {
			request.Hash = r.rules.Hash(request.Body)
		}
	}
	return r.commit(b)
}

// commit applies a block and stores it.
func (r *Replica) commit(b bayou.Block) error {
	stopped := r.log.Stopped()
	fresh, err := r.log.Commit(b)
	if err != nil || len(fresh.Entries) == 0 {
		return err
	}
	if err := r.log.Stopped(); err != stopped {
		r.cfg.Log.Error("no longer applying commits", "err", err)
	}
	r.history.Append(fresh)
	r.conflicts = r.conflicts.extend(fresh)
	if r.loaded {
		r.log.Unpark()
		r.checkpointIfDue(fresh)
	}
	r.route.progressed()
	r.flush.committedAt = r.cfg.Now()
	r.effects.Moved = true
	return nil
}

// compare holds a peer's digest at some commit against the head.
func (r *Replica) compare(at bayou.CSN, digest bayou.Digest) error {
	if head := r.log.Head(); at == head.Commit && digest != head.Digest {
		return fmt.Errorf("%w at or before commit %d", bayou.ErrFork, at)
	}
	return nil
}
