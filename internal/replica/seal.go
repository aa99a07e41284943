package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/booking"
	"emberline/internal/trust"
	"emberline/internal/wire"
)

// The primary seals each block before it proposes it. Only voters see a proposal, so a
// seal that has reached anybody else is that of a commit.

// errForged marks commits that no voter is known to stand behind. It ends a link, but is
// no cause for alarm: any thief can bring it about.
var errForged = errors.New("unproven commits")

// noticesOff is how long a replica asks for whole entries after a notice has misled it. That
// costs a link, so a thief must not be able to bring it about often.
const noticesOff = 10 * time.Minute

// A sealer seals one primary's blocks, in order.
type sealer struct {
	notary  Notary
	key     [8]byte
	details bayou.Details // at the end of the last block
}

func (r *Replica) newSealer() sealer {
	return sealer{notary: r.cfg.Seals, key: r.sealers.own, details: r.details}
}

func (s *sealer) seal(b bayou.Block) bayou.Seal {
	s.details = s.details.Extend(b, new(rules))
	return bayou.Seal{Sealer: s.key, Details: s.details, Signature: s.notary.Sign(s.details.Statement(b.Last(), b.Digest))}
}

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

// disowns reports whether a voter's key has been removed, and revoked at or before the head.
// It has then sealed no later commit, unless it was revoked first and was still the primary.
// For that case its seals stay good when a server passes them on.
func (r *Replica) disowns(key trust.KeyID) bool {
	if !r.Roster().HasRemoved(key) {
		return false
	}
	revoked := r.log.NewestState().Revocations()
	return revoked.Bars(&booking.Author{Via: booking.Credential{ID: key}}) != booking.CauseNone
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

// Vet returns a check for the blocks of a history that comes from elsewhere, given the
// certificates that came with it. It must see each range's blocks in order. Digests are
// left to the next start, which follows their chain anyway.
func Vet(notary Notary, certificates [][]byte) (func(bayou.Block) (bayou.Block, error), error) {
	known := newSealers(notary)
	if _, err := known.learn(certificates); err != nil {
		return nil, err
	}
	var before bayou.Details
	return func(b bayou.Block) (bayou.Block, error) {
		if err := known.check(b.Last(), b.Digest, b.Seal); err != nil {
			return b, err
		}
		confirmed, err := before.Confirm(b)
		if err != nil {
			return b, fmt.Errorf("%w: %d to %d: %w", errForged, b.First, b.Last(), err)
		}
		before = b.Seal.Details
		return confirmed, nil
	}, nil
}
