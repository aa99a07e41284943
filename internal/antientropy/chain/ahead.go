package chain

import (
	"slices"
	"time"

	"emberline/internal/bayou"
	"emberline/internal/release"
)

// keptMax spans hold two million commits, in 20 to 60 MB.
const keptMax = 8

// A Coder codes each stretch of the log once that is complete, whether or not any link wants it yet, and has the chain keep the
// latest. Camps that return then cost their voter next to no coding, at a time when it has the least to spare.
type Coder struct {
	chain *Chain
	start bayou.CSN // of the stretch at hand
	span  *span
	next  int // frame of that
}

// NewCoder returns one that begins with the stretch that has some commit.
func (c *Chain) NewCoder(head bayou.CSN) *Coder {
	return &Coder{chain: c, start: head - head%c.stretch}
}

// Step codes up to one frame, and reports whether there is more to do. There is not while any site has a backlog.
func (k *Coder) Step(head bayou.CSN, now time.Duration) (more bool, err error) {
	c := k.chain
	if head < k.start+c.stretch+bayou.BlockEntriesMax || c.hasBacklog(now) {
		return false, nil
	}
	if k.span == nil {
		var before bayou.Block // the segment with which the span before has ended
		if before.First = 1; k.start > 0 {
			if before, err = Joined(c.history, k.start-1, head); err != nil {
				return false, k.skip(err)
			}
		}
		k.span, k.next = c.join(before.Last(), release.LinkMax, now), 0
	}
	f, _, err := c.frame(k.span, k.next, Due{UpTo: head, NextBeat: now})
	if err != nil {
		return false, k.skip(err)
	}
	if k.next++; f.ends {
		c.keep(k.span)
		k.start, k.span = k.start+c.stretch, nil
	}
	return true, nil
}

// skip gives up a stretch that can't be read.
func (k *Coder) skip(err error) error {
	k.start, k.span = k.start+k.chain.stretch, nil
	return err
}

func (c *Chain) hasBacklog(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return now < c.backlogs[0].until
}

func (c *Chain) keep(s *span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept = append(slices.Delete(c.kept, 0, max(len(c.kept)+1-keptMax, 0)), s)
}
