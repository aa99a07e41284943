package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

// errForged marks commits that no voter is known to stand behind. It ends a link, but is
// no cause for alarm: any thief can bring it about.
var errForged = errors.New("unproven commits")

// noticesOff is how long a replica asks for whole entries after a notice has misled it. That
// costs a link, so a thief must not be able to bring it about often.
const noticesOff = 10 * time.Minute

// receiveCommits takes a block from a link or a carried file.
func (r *Replica) receiveCommits(l *Link, b bayou.Block) error {
	if !r.mayFollow(l) {
		return errors.New("a voter takes commits from voters only")
	}
	l.peer.Reached(b.Last())
	l.status.Commit = max(l.status.Commit, b.Last())
	if err := r.sealers.check(b.Last(), b.Digest, b.Seal); err != nil {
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
	fresh, err := r.log.Fresh(b)
	if err != nil {
		return err
	}
	if fresh, err = r.details.Confirm(fresh); err == nil {
		err = r.commit(fresh)
	} else if slices.ContainsFunc(b.Entries, func(e bayou.Entry) bool { return e.Form == bayou.Notice }) {
		// Some origin has made two writes of one name, and the other was committed.
		r.wholeUntil = r.cfg.Now() + noticesOff
		r.discredit(l, "its notices don't match their seal")
		return fmt.Errorf("commits %d to %d are not the writes held here; asking for them in full", b.First, b.Last())
	}
	return blame(l.member, b, err)
}

// commit applies a block from a peer, from the commit group or from the disk, and stores it.
func (r *Replica) commit(b bayou.Block) error {
	fresh, trimmed, err := r.log.Commit(b)
	if err != nil || len(trimmed) == 0 {
		return err
	}
	r.history.Append(fresh, trimmed)
	r.details = fresh.Seal.Details
	r.conflicts = r.conflicts.extend(fresh.First, trimmed)
	if r.loaded {
		r.log.Unpark()
		r.snapshotIfDue()
	}
	r.route.progressed()
	r.flush.committedAt = r.cfg.Now()
	r.effects.Moved = true
	return nil
}

// blame decides what it means that a sealed block doesn't continue the log. Either the
// sender changed it or the logs have forked, and a voter changes nothing.
func blame(sender wire.Member, b bayou.Block, err error) error {
	switch altered := errors.Is(err, bayou.ErrAltered); {
	case sender.Role == wire.Voter && altered:
		return fmt.Errorf("%w at or before commit %d", bayou.ErrFork, b.Last())
	case sender.Role != wire.Voter && (altered || errors.Is(err, bayou.ErrFork)):
		return fmt.Errorf("%w: %d to %d were altered, or are of another history", errForged, b.First, b.Last())
	}
	return err
}

// compare holds a peer's digest at some commit against the head.
func (r *Replica) compare(at bayou.CSN, digest bayou.Digest) error {
	if head := r.log.Head(); at == head.Commit && digest != head.Digest {
		return fmt.Errorf("%w at or before commit %d", bayou.ErrFork, at)
	}
	return nil
}
