package antientropy

import (
	"emberline/internal/antientropy/chain"
	"emberline/internal/bayou"
	"emberline/internal/store"
	"emberline/internal/wire"
)

// Commits are those that a peer is to be sent next. They may have to come from the disk, so the
// shell reads them outside the replica.
type Commits struct {
	History     *store.History
	After, UpTo bayou.CSN
	Kind        Kind

	// These are set on a far link.
	reader *chain.Reader
	due    chain.Due // but for After and UpTo
	last   bool      // no more are to follow unasked
}

// Costly reports whether the message will take milliseconds to make and encode, and many
// more like it follow.
func (d *Commits) Costly() bool { return d.Kind == Far && d.UpTo-d.After > 2*bayou.BlockEntriesMax }

// Uncoded returns the same commits, to be read from the history and not from the coded log.
func (d *Commits) Uncoded() *Commits {
	if d == nil {
		return nil
	}
	return &Commits{History: d.History, After: d.After, UpTo: d.UpTo, Kind: d.Kind, last: d.last}
}

// Rest returns what may follow o, which has ended with the commit last, though the session is not asked again.
// That is nothing unless more receipts are due, or the peer is still far from the head. Another voter's heartbeats must not wait at all.
//
// No commit goes while receipts are due. At one message for each turn at a busy voter's lock, those of a long backlog would always be.
func (o Outgoing) Rest(last bayou.CSN) Outgoing {
	if e := o.Excerpt; e != nil && e.after < e.upTo {
		return Outgoing{Excerpt: e}
	}
	if o.Commits == nil || o.Commits.Kind == Group || o.Commits.last || last <= o.Commits.After || last+chain.ShortMax >= o.Commits.UpTo {
		return Outgoing{}
	}
	rest := *o.Commits
	rest.After = last
	return Outgoing{Commits: &rest}
}

// Message reads the commits and returns them with the last CSN among them. It is safe to
// call alongside the replica's methods.
func (d *Commits) Message() (wire.Commits, bayou.CSN, error) {
	var b bayou.Block
	var err error
	switch d.Kind {
	case Group:
		b, err = d.withRequests()
	case Far:
		b, err = chain.Joined(d.History, d.After, d.UpTo)
	default: // a neighbour gets the stored bytes, so that they are encoded once for the whole site
		packed, last, err := d.History.ReadPacked(d.After + 1)
		return wire.Commits{Block: packed}, last, err
	}
	return wire.Commits{Block: b}, b.Last(), err
}

func (d *Commits) withRequests() (bayou.Block, error) {
	b, err := d.History.Read(d.After + 1)
	if err != nil {
		return b, err
	}
	return addRequests(d.History, b.From(d.After+1))
}

// fetchedBytesMax bounds the requests that cross a camp's link in one message, unless a single block has more.
const fetchedBytesMax = 192 << 10

// ForVoter returns the first of some commits as one block with its requests.
func ForVoter(history *store.History, after, upTo bayou.CSN) (bayou.Block, error) {
	var blocks []bayou.Block
	var requests []bayou.Request
	var size bayou.Size
	for bytes, ended := 0, false; after < upTo && !ended && bytes < fetchedBytesMax; {
		b, err := (&Commits{History: history, After: after}).withRequests()
		if err != nil {
			return b, err
		}
		if size = size.Plus(b.Entries...); !size.FitsBlock() {
			break
		}
		for _, request := range b.Requests {
			bytes += len(request.Hash) + len(request.Body)
		}
		blocks, requests, after, ended = append(blocks, b), append(requests, b.Requests...), b.Last(), b.Seal.EndsSegment
	}
	joined := bayou.Join(blocks)
	joined.Requests = requests
	return joined, nil
}

func addRequests(history *store.History, b bayou.Block) (_ bayou.Block, err error) {
	b.Requests = make([]bayou.Request, len(b.Entries))
	for i := 0; i < len(b.Requests) && err == nil; i++ {
		b.Requests[i], err = history.Request(b.First + bayou.CSN(i))
	}
	return b, err
}
