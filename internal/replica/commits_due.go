package replica

import (
	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// CommitsDue is commits that a peer is to be sent. They may have to come from the disk,
// so the shell calls Message outside the replica, and then Sent.
type CommitsDue struct {
	history     *store.History
	after, upTo bayou.CSN
	far         bool
	toVoter     bool
}

func (r *Replica) nextCommits(l *Link) *CommitsDue {
	return &CommitsDue{history: r.history, after: l.peer.Commit(), upTo: r.head(), far: l.far, toVoter: r.inGroup(l)}
}

// Costly reports whether the message will take milliseconds to make and encode, and many
// more like it follow.
func (d *CommitsDue) Costly() bool { return d.far && d.upTo-d.after > 2*backlogCommits }

// Message reads the commits and returns them with the last CSN among them. It is safe to
// call alongside the replica's methods.
func (d *CommitsDue) Message() (wire.Commits, bayou.CSN, error) {
	var b bayou.Block
	var err error
	switch {
	case d.toVoter:
		b, err = d.withRequests()
	case d.far:
		b, err = d.joined()
	default: // a neighbour gets the stored bytes, so that they are encoded once for the whole site
		packed, last, err := d.history.ReadPacked(d.after + 1)
		return wire.Commits{Block: bayou.Block{Packed: packed}}, last, err
	}
	return wire.Commits{Block: b}, b.Last(), err
}

// joined returns as much of a segment as there is, since a longer message compresses better.
func (d *CommitsDue) joined() (bayou.Block, error) {
	var blocks []bayou.Block
	var size bayou.Size
	for next, ended := d.after+1, false; next <= d.upTo && !ended; {
		b, err := d.history.Read(next)
		if err != nil {
			return bayou.Block{}, err
		}
		b = b.From(next)
		if size = size.Plus(b.Entries...); !size.FitsBlock() {
			break
		}
		blocks, next, ended = append(blocks, b), b.Last()+1, b.Seal.EndsSegment
	}
	return bayou.Join(blocks), nil
}

func (d *CommitsDue) withRequests() (bayou.Block, error) {
	b, err := d.history.Read(d.after + 1)
	if err != nil {
		return b, err
	}
	b = b.From(d.after + 1)
	b.Requests = make([]bayou.Request, len(b.Entries))
	for i := 0; i < len(b.Requests) && err == nil; i++ {
		b.Requests[i], err = d.history.Request(b.First + bayou.CSN(i))
	}
	return b, err
}

// Sent records that the commits up to last are on their way.
func (r *Replica) Sent(l *Link, last bayou.CSN) { l.peer.Reached(last) }
