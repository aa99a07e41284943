package chain

import (
	"time"

	"emberline/internal/bayou"
	"emberline/internal/wire"
)

const (
	// A site with so many waiting writes has a backlog, until it has under a quarter as many.
	backlogMin = 1024
	// A read ends with the frame that brings its new bytes to readBytesMax, since no receipt can pass those.
	readBytesMax = 8 << 10
)

// Due is what a peer lacks.
type Due struct {
	After, UpTo bayou.CSN
	Link        uint16        // the version of its link
	Waiting     uint32        // its tentative writes
	NextBeat    time.Duration // all far links keep one beat, which is also the chain's clock
}

// A Reader is one link's place in a Chain. Only the goroutine that sends on the link uses it.
type Reader struct {
	chain   *Chain
	after   bayou.CSN // the last commit that its peer has, or has been sent
	sealer  [8]byte   // of the last frame
	backlog bool

	span *span // nil between spans
	next int   // frame of that
}

// NewReader returns the reader for a new link.
func (c *Chain) NewReader() *Reader { return &Reader{chain: c} }

// Read returns the next commits, and the last among them. It returns none if they are to gather for the next beat.
//
// A site that returns alone gets plain commits, for its link to code. Only that can leave out the
// receipts which have gone ahead, and code results against the requests that the site has sent.
func (r *Reader) Read(due Due) (messages []wire.Message, last bayou.CSN, err error) {
	r.chain.expire(due.NextBeat)
	if due.After != r.after { // the link is new, or its peer got commits elsewhere
		r.after, r.span = due.After, nil
	}
	r.backlog = due.Waiting >= backlogMin || r.backlog && due.Waiting >= backlogMin/4
	if !r.backlog || !r.chain.noteBacklog(r, due.NextBeat) {
		return r.readShared(due)
	}
	b, err := Joined(r.chain.history, r.after, due.UpTo)
	if err != nil {
		return nil, 0, err
	}
	r.after, r.sealer, r.span = b.Last(), b.Seal.Sealer, nil
	return []wire.Message{wire.Commits{Block: b}}, r.after, nil
}

func (r *Reader) readShared(due Due) (messages []wire.Message, last bayou.CSN, err error) {
	for bytes := 0; r.after < min(due.UpTo, due.After+ShortMax) && bytes < readBytesMax; {
		if r.span == nil {
			r.span, r.next = r.chain.join(r.after, due.Link, due.NextBeat), 0
		}
		f, ok, err := r.chain.frame(r.span, r.next, due)
		if err != nil && len(messages) == 0 {
			return nil, 0, err
		}
		if !ok || f.Last > due.UpTo && f.Sealer != r.sealer { // a new sealer's certificate may have yet to be sent
			break
		}
		if f.Last > r.after {
			bytes += f.Size()
		}
		messages, r.after, r.sealer, r.next = append(messages, f.Shared), max(r.after, f.Last), f.Sealer, r.next+1
		if f.ends {
			r.span = nil
		}
	}
	return messages, r.after, nil
}
