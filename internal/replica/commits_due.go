package replica

import (
	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// CommitsDue is commits that a peer is to be sent. They may have to come from the disk,
// so the shell calls Message outside the replica, and then Sent.
type CommitsDue struct {
	history *store.History
	after   bayou.CSN
	upTo    bayou.CSN
	bodies  bool
	far     bool
	held    bayou.Vector
}

func (r *Replica) nextCommits(l *Link) *CommitsDue {
	due := &CommitsDue{history: r.history, after: l.peer.Commit(), upTo: r.head(), far: l.far}
	// A peer that has already lost its log to truncation has no use for old bodies.
	due.bodies = !l.status.Trimmed || due.upTo-due.after <= 2*bayou.RangeSize
	if l.far && !l.status.Whole {
		due.held = r.log.HeldBy(l.peer)
	}
	return due
}

// Costly reports whether the message will take milliseconds to make and encode, and many
// more like it follow.
func (d *CommitsDue) Costly() bool { return d.far && d.upTo-d.after > 2*bayou.RangeSize }

// Message reads the commits and returns them with the last CSN among them. It is safe to
// call alongside the replica's methods.
func (d *CommitsDue) Message() (wire.Commits, bayou.CSN, error) {
	if !d.far {
		return d.nearMessage()
	}
	// On a far link, send no entry twice, no body that the peer holds, and as much in one
	// message as possible, since longer ones compress better.
	joined, err := d.join(d.upTo)
	if err != nil {
		return wire.Commits{}, 0, err
	}
	joined = joined.WithNotices(d.held)
	if d.upTo-d.after > printsLagMax {
		for i := range joined.Entries {
			joined.Entries[i].Print = 0
		}
	}
	return wire.Commits{Block: joined}, joined.Last(), nil
}

// nearJoinedMax is enough commits to make light of a seal, and few enough to be cheap to
// encode again if long blocks follow a short one.
const nearJoinedMax = 256

// nearMessage sends a block as it is stored, so that it is encoded once for all who follow.
// But a peer that has missed a trickle would have a seal to check for every write.
func (d *CommitsDue) nearMessage() (wire.Commits, bayou.CSN, error) {
	packed, last, err := d.history.ReadPacked(d.after+1, d.bodies)
	if err != nil || last-d.after >= store.ShortBlock || d.upTo < last+store.ShortBlock {
		return wire.Commits{Block: bayou.Block{Packed: packed}}, last, err
	}
	joined, err := d.join(min(d.upTo, d.after+nearJoinedMax))
	return wire.Commits{Block: joined}, joined.Last(), err
}

// join makes one block of those that hold the commits to upTo, or of as many as a message takes.
func (d *CommitsDue) join(upTo bayou.CSN) (bayou.Block, error) {
	joined, size := bayou.Block{First: d.after + 1}, 0
	for b, err := range d.history.Blocks(joined.First, min(upTo, joined.First.RangeEnd()), d.bodies) {
		if err != nil {
			return bayou.Block{}, err
		}
		entries := b.Entries[joined.Last()+1-b.First:]
		if len(joined.Entries) > 0 && joined.Entries[0].Form != entries[0].Form {
			break // truncation has just got here, and a seal can't vouch for a mixture
		}
		joined.Entries, joined.Digest, joined.Seal = append(joined.Entries, entries...), b.Digest, b.Seal
		for i := range entries {
			size += len(entries[i].ID) + len(entries[i].Body)
		}
		if size >= wire.BatchBytesMax {
			break
		}
	}
	return joined, nil
}

// printsLagMax is how far behind a peer may be and still be sent prints. They don't
// compress, and only the commit group can't do without them.
const printsLagMax = 2 * bayou.RangeSize

// Sent records that the commits up to last are on their way.
func (r *Replica) Sent(l *Link, last bayou.CSN) { l.peer.Reached(last) }
